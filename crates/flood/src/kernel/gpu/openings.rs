//! The outline's open faces and the gauges, with a thread for each. It mirrors the CPU's `openings`.

use ledgerline_gpu::ptx::{Float, Long, Place, Word};

use super::memory::state::{COPY, IS_AWAKE, IS_DUE};
use super::memory::{NO_FACE, Site, Trace};
use super::patches::{Scope, any_has, is_judged, states_up_to};
use crate::boundary::Opening;
use crate::edges::{Beside, Law, is_row, outward};
use crate::kernel::momentum::{IN_LINE, MARKS};
use crate::kernel::openings::face_of_cell;
use crate::kernel::{CYCLE, DEPTH, DRAINED_M, FILM_M, U, V};

/// The laws that a GPU applies, given their parameters.
fn laws([first, second, third, fourth]: [f32; 4]) -> [Law; 6] {
    let uniform = |normal| Law::Uniform { slope: first, crest_m: second, normal };
    let (falling, along) = (Law::Falling(first, second), uniform(Some([third, fourth])));
    [Law::Inlet(first, second), falling, Law::Lake(first), Law::Flat(first), uniform(None), along]
}

/// The site of an opening in a tile's `row`, unless its law is the CPU's alone. `cell` numbers the tile's cells.
pub fn site(opening: &Opening, row: usize, cell: impl Fn(usize, usize) -> u32) -> Option<Site> {
    let parameters = match opening.law {
        Law::Lake(first) | Law::Flat(first) => [first, 0.0, 0.0, 0.0],
        Law::Inlet(first, second) | Law::Falling(first, second) => [first, second, 0.0, 0.0],
        Law::Uniform { slope, crest_m, normal } => bytemuck::cast([[slope, crest_m], normal.unwrap_or_default()]),
        Law::Held | Law::Rated { .. } => return None,
    };
    let (&Opening { col, facing, has_inner, has_flanks, manning, .. }, (down, right)) =
        (opening, outward(opening.facing));
    let face = |is_there, (layer, row, col)| if is_there { 2 * cell(row, col) + layer as u32 } else { NO_FACE };
    let flanks = if is_row(facing) { [(U, row, col - 1), (U, row, col)] } else { [(V, row - 1, col), (V, row, col)] };
    let [own, opposite] = [false, true].map(|is_opposite| face_of_cell(facing, (row, col), is_opposite));
    Some(Site {
        faces: [
            face(true, own),
            face(has_inner, opposite),
            face(has_flanks[0], flanks[0]),
            face(has_flanks[1], flanks[1]),
        ],
        cells: [cell(row, col), cell(row.wrapping_add_signed(-down), col.wrapping_add_signed(-right))],
        signs: [(down + right) as f32, (right - down) as f32 * if has_flanks == [true; 2] { 0.5 } else { 1.0 }],
        law: laws(parameters).iter().position(|law| *law == opening.law)? as u32,
        parameters,
        manning,
        unused: [0; 2],
    })
}

/// A site's velocity, its flux, and the step from which it has had those. The depth that it let out before is in its place
/// among the results.
fn open_of(s: &Scope) -> (Place, Place) {
    (array!(opens).at(s.thread, 4), array!(left).at(s.thread, 2))
}

/// Adds what a flux has let out since a step.
fn let_out(s: &Scope, left: Place, flux: Float, since: Word) {
    left.store_long((left.load_long().double() + flux.abs().widen() * (s.step - since).to_float().widen()).bits());
}

/// Calls `work` with the cell of a gauge's thread, and its trace.
fn gauge(s: &Scope, work: impl FnOnce(Word, Long)) {
    let gauge = s.thread - number!(sites_len);
    gauge.lt(number!(gauges_len)).then(|| {
        work(
            array!(gauges).at(gauge, 1).read::<1>()[0],
            array!(traces).at(gauge, size_of::<Trace>() as u32 / 4).array(),
        );
    });
}

/// Updates the openings whose patches are due, or awake if this `is_first`. Then it puts back the flows that `faces` has shut.
pub fn step(s: &Scope, is_first: bool) {
    s.thread.lt(number!(sites_len)).then(|| {
        let (site, (open, left)) = (array!(sites).at(s.thread, 16), open_of(s));
        let ([own, opposite, before, after], [cell, inner, sign, clockwise]) = (site.read(), site.on(4).read());
        let [velocity, flux, since, _] = if is_first { [0; 4].map(Word::of) } else { open.load() };
        let (velocity, flux, sign, states) = (velocity.float(), flux.float(), sign.float(), states_up_to(s, cell >> 4));
        let flows = |face: Word| {
            let [state] = array!(states).at(face >> 5, 1).read();
            array!(flows)
                .at(((face >> 5) << 5) + (state.field(COPY) << 4) + ((face & 31) >> 1), 4)
                .array()
                .at(face & 1, 2)
        };
        (if is_first { is_judged(states) } else { states[0].has(IS_DUE) }).then(|| {
            let wait = if is_first { Float::of(1.0) } else { s.wait(states[0]).to_float() };
            let [now, _, _, lead] = array!(cells).at(cell, 4).read().map(Word::float);
            let (more, none) = (wait * 0.5 * lead, [Word::of(0); 2]);
            let depth = now + more;
            let_out(s, left, flux, since);
            let new = (!depth.le(FILM_M)).then_or(none, || {
                let [arriving, before, after] = [opposite, before, after]
                    .map(|face| face.ne(NO_FACE).then_or([none[0]], || flows(face).load())[0].float());
                let [law, manning] = site.on(12).read();
                let water = Beside {
                    depth,
                    inner_depth: array!(cells).at(inner, 4).read::<1>()[0].float() + more,
                    arriving_m_s: opposite.ne(NO_FACE).select(sign * arriving, 0.0),
                    passing_m_s: before.abs().max(after.abs()),
                    along_m_s: clockwise.float() * (before + after),
                    piped_m2_s: Float::of(0.0),
                    freed: ((depth - DRAINED_M) / FILM_M).min(1.0),
                    manning: manning.float(),
                    cell_m: constant!(cell_m),
                };
                let laws = laws(site.on(8).read().map(|word| word.float().named()));
                let flow = laws.into_iter().zip(0..).fold(none, |flow, (each, number)| {
                    law.eq(number)
                        .then_or(flow, || <[_; 2]>::from(each.flow(water, |_| unreachable!())).map(Float::bits))
                });
                let [m_s, m2_s] = flow.map(Word::float);
                [sign * m_s + 0.0, sign * (m2_s * s.constants.spread).min((depth - DRAINED_M) / wait)].map(Float::bits)
            });
            [velocity.bits(), flux.bits(), since]
                .into_iter()
                .zip([new[0], new[1], s.step])
                .for_each(|(to, it)| to.set(it));
        });
        open.store([velocity.bits(), flux.bits(), since, since]);
        let is_still = flux.eq(0.0);
        let gives = (is_still & !velocity.eq(0.0)) | flux.abs().gt(velocity.abs() * s.constants.least_carrying);
        let marked = (is_still.select(flux.copysign(velocity), flux).bits() & !MARKS) | gives.pick(IN_LINE, 0);
        flows(own).store([velocity.bits(), marked]);
    });
    gauge(s, |cell, trace| {
        let [own, west, north] = states_up_to(s, cell >> 4).map(|state| state.has(IS_DUE));
        let is_new = s.step.eq(0) | own | (west & (cell & 3).eq(0)) | (north & (cell & 12).eq(0));
        trace.at(s.step, 1).store([is_new.pick(array!(cells).at(cell, 4).read::<1>()[0], u32::MAX)]);
    });
}

/// Brings the openings' sums and the gauges' traces to the cycle's end.
pub fn end(s: &Scope) {
    s.thread.lt(number!(sites_len)).then(|| {
        let (open, left) = open_of(s);
        let [_, flux, since, _] = open.read();
        let_out(s, left, flux.float(), since);
    });
    gauge(s, |cell, trace| {
        let has_changed = any_has(states_up_to(s, cell >> 4), IS_AWAKE);
        trace.at(s.step, 1).store([has_changed.pick(array!(cells).at(cell, 4).read::<1>()[0], u32::MAX)]);
        trace.at(CYCLE as u32 + 1, 1).store([s.read(DEPTH, cell).bits()]);
    });
}
