//! All that single cells and faces need beyond the equations: sources, open faces, structures, gauges and sections.
//!
//! A step calls each hook once for a row of patches, in the order in which they stand here. A row that has none of those
//! things calls none. To add a kind of thing, give it a list in [`Boundary`], and a line in the hooks that it needs.

use std::borrow::Cow;
use std::ops::Range;

use ledgerline_flood_io::Edge;

use super::cols::Cols;
use super::culverts::{Barrels, Head, Part};
use super::drifts::Drift;
use super::faces::{Stage, Staged, find};
use super::gauges::Traces;
use super::openings::Open;
use super::pumps::Pumping;
use super::schedule::Waits;
use super::sheet::{self, Extra, Field, Rows, Sheet};
use super::sources::{self, Sources};
use super::vector::SIDE;
use super::weirs::{Crest, Passing};
use super::{Constants, Tiles, Work, drifts, momentum, sections, strips};
use crate::boundary::{Boundary, ByRow};
use crate::subgrid::tables::Tables;
use crate::{GRAVITY, Model, passed};

/// One task's hooks. Their `row` is one of patches, and their `step` is the number of the task's steps that have ended.
pub struct Hooks<'a, 'w> {
    model: &'a Model,
    work: &'a Work<'a>,
    constants: &'a Constants,
    tables: Tables<'a>,
    /// For each row, whether it has anything.
    is_hooked: Vec<bool>,
    sources: Sources<'a>,
    barrels: Option<Barrels<'a>>,
    pumps: Pumping<'a>,
    /// [`Boundary::fed`], the pumps' busy ends, and the manholes that are sources.
    fed: Cow<'a, ByRow<(usize, bool)>>,
    traces: &'a mut Traces<'w>,
    /// In the order of [`Boundary::openings`].
    opens: Vec<Open>,
    /// The depth that the last [`Hooks::pour`] added to each cell of its row. It is empty if there was none.
    pub poured: Vec<f32>,
}

/// What the hooks on one side of a [seam](super::seams) tell those on the other.
#[derive(Default)]
pub struct Across {
    /// The column, velocity and flux of the open faces on the seam whose cells are south of it.
    opens: Vec<(usize, [f32; 2])>,
    /// Of the culverts just south of it.
    heads: Vec<Head>,
    /// Of those just north of it.
    links: Vec<Part>,
}

/// The tile's rows in a row of patches.
fn lines(row: usize) -> Range<usize> {
    row * SIDE..(row + 1) * SIDE
}

impl<'a, 'w> Hooks<'a, 'w> {
    /// Prepares those of some `rows`.
    pub fn new<'t: 'a>(
        model: &'a Model,
        work: &'a Work<'a>,
        constants: &'a Constants,
        (tiles, traces): (&Tiles<'t>, &'a mut Traces<'w>),
        pumps: &Pumping<'a>,
        rows: Range<usize>,
    ) -> Self {
        let Boundary { fed, gauges, sections, weirs, openings, culverts, .. } = work.boundary;
        let mut fed = Cow::Borrowed(fed);
        let mut pumped = pumps.busy().chain(work.trade.sources()).map(|(row, col)| (row, (col, false))).peekable();
        if pumped.peek().is_some() {
            fed = Cow::Owned(fed.all().map(|(row, cell)| (row, *cell)).chain(pumped).collect());
        }
        let is_hooked = (0..rows.end).map(|row| if rows.contains(&row) { lines(row) } else { 0..0 }).map(|rows| {
            // The north faces of a source are those of the row above.
            !rows.is_empty()
                && (fed.any_in(&(rows.start..rows.end + 1))
                    || gauges.any_in(&rows)
                    || work.due.is_any() && sections.any_in(&rows)
                    || weirs.any_in(&rows)
                    || openings.any_in(&rows)
                    || culverts.any_in(&rows))
        });
        Self {
            model,
            work,
            constants,
            tables: tiles.ground.tables,
            is_hooked: is_hooked.collect(),
            sources: Sources::new(model, work),
            barrels: Barrels::new(model, work, &tiles.culverts),
            pumps: pumps.clone(),
            fed,
            traces,
            opens: vec![Open::default(); openings.len()],
            poured: Vec::new(),
        }
    }

    /// Whether a row needs any.
    #[inline(always)]
    pub fn any_in(&self, row: usize) -> bool {
        self.is_hooked[row]
    }

    /// Whether it needs them at every step, even if none of its patches is due.
    #[inline(always)]
    pub fn always_in(&self, row: usize) -> bool {
        self.is_hooked[row]
            && (self.work.boundary.culverts.any_in(&lines(row))
                || self.work.due.is_any() && self.work.boundary.sections.any_in(&lines(row)))
    }

    /// The columns of the patches in a row that have a source.
    pub fn fed(&self, row: usize) -> Cols {
        let fed = &self.fed;
        Cols(lines(row).flat_map(|line| fed.row(line)).fold(0, |cols, &(col, _)| cols | 1 << (col / SIDE)))
    }

    /// Those whose faces a source, a weir or a bridge may [limit](Hooks::limit).
    pub fn limited(&self, row: usize) -> Cols {
        let mut cols = Cols::default();
        for &(col, _) in (row * SIDE..=(row + 1) * SIDE).flat_map(|line| self.fed.row(line)) {
            [col, col.saturating_sub(1)].into_iter().for_each(|col| cols.add(col / SIDE));
        }
        let crests = lines(row).flat_map(|line| self.work.boundary.weirs.row(line));
        crests.filter(|crest| !crest.is_gone(self.work.batch.start_s)).for_each(|crest| cols.add(crest.col / SIDE));
        cols
    }

    /// Those that have a face of the outline that is open.
    pub fn opened(&self, row: usize) -> Cols {
        let openings = lines(row).flat_map(|line| self.work.boundary.openings.row(line));
        Cols(openings.fold(0, |cols, opening| cols | 1 << (opening.col / SIDE)))
    }

    /// Marks the cells that levels hold, and opens the outline, once a row's awake patches have their first fluxes.
    pub fn start(&mut self, row: usize, sheet: &mut Sheet, awake: Cols) {
        for line in lines(row) {
            for held in self.work.boundary.levels.row(line) {
                sheet.set_extra(Extra::Held, line, held.col, sources::refilled_over_m(&self.tables, held, line));
            }
        }
        self.look_north(row, sheet);
        self.open((row, 0), sheet, [awake, Cols::default()], |_| 1);
    }

    /// Before a row's depths take the step that has just ended, finds what sources add to them.
    pub fn pour(&mut self, row: usize, step: usize, sheet: &mut Sheet, tiles: &mut Tiles<'_>) {
        let (Work { block, boundary, steps, .. }, Tiles { rain, moved, discharges, passed, .. }) = (self.work, tiles);
        if !self.fed.any_in(&lines(row)) && self.barrels.is_none() {
            return;
        }
        let (ended, readings) = (steps.start + step - 1, discharges.as_deref_mut().unwrap_or_default());
        if boundary.inflows.any_in(&lines(row))
            || boundary.culverts.has_mouths_in(&lines(row))
            || self.pumps.is_busy_in(&lines(row))
        {
            self.poured.resize(SIDE * block.stride, 0.0);
        }
        for (line, added) in lines(row).zip(self.poured.chunks_mut(block.stride)) {
            self.sources.pour(ended, line, added, moved);
            self.barrels.iter_mut().for_each(|barrels| barrels.pour(line, added));
            if self.pumps.is_busy_in(&(line..line + 1)) {
                self.pumps.pour((ended, line), (sheet, &self.tables), added, (moved, readings));
            }
        }
        for line in lines(row) {
            self.barrels.iter_mut().for_each(|barrels| barrels.carry(ended, line, readings));
            let added = self.poured.get_mut(line % SIDE * block.stride..).unwrap_or_default();
            let falls =
                |col| rain.map_or(self.constants.rain, |rates| rates[line * block.stride + col] * self.constants.dt);
            let brought =
                |col| falls(col) + self.work.trade.gain(line, col) + added.get_mut(col).map_or(0.0, std::mem::take);
            self.sources.hold(ended, line, (sheet, &self.tables, brought), (moved, passed, readings));
        }
    }

    /// Reads a row's new depths.
    pub fn read_depths(&mut self, row: usize, step: usize, sheet: &mut Sheet) {
        let Work { boundary, steps, .. } = self.work;
        self.poured.clear();
        let has_any = boundary.gauges.any_in(&lines(row)) || self.fed.any_in(&lines(row)) || self.barrels.is_some();
        for line in lines(row).filter(|_| has_any) {
            for gauge in
                boundary.gauges.row(line).iter().filter(|it| sheet.get(Field::Since, line, it.col) == step as f32)
            {
                if step > 0 {
                    self.traces.note(gauge.place, step, sheet.get(Field::Depth, line, gauge.col));
                }
            }
            if step < steps.len() {
                // A source's fluxes say nothing of how its depth will change.
                for &(col, _) in self.fed.row(line) {
                    [Field::Gain, Field::Lead].into_iter().for_each(|field| sheet.set(field, line, col, 0.0));
                }
                self.barrels.iter_mut().for_each(|barrels| barrels.step(steps.start + step, line, sheet, &self.tables));
            }
        }
        self.look_north(row, sheet);
    }

    /// Before a row's flows are replaced, adds what they moved in the step that has just ended to the sections.
    pub fn meter(&mut self, row: usize, step: usize, sheet: &Sheet, tiles: &mut Tiles<'_>) {
        let Work { boundary, steps, .. } = self.work;
        if let Some(readings) = tiles.discharges.as_mut().filter(|_| boundary.sections.any_in(&lines(row))) {
            sections::add(self.model, self.work, steps.start + step - 1, lines(row), sheet, readings);
        }
    }

    /// Whether a row has faces that [`Hooks::limit`] may limit.
    pub fn limits(&self, row: usize) -> bool {
        self.fed.any_in(&(row * SIDE..(row + 1) * SIDE + 1)) || self.work.boundary.weirs.any_in(&lines(row))
    }

    /// Lowers the greatest fluxes of some patches' faces, before friction.
    ///
    /// Like a reservoir, a source gives no more than critical flow. Otherwise its water would take the speed of that
    /// which left before, and make a jet out of nothing. The cells of levels are many, so the faces' own loops limit
    /// those. Weirs and bridges have their own limits, and piers slow the water.
    pub fn limit(&self, rows: &Rows<'_>, waits: &Waits<'_>, (row, step): (usize, usize), staged: &mut [Staged<'_>]) {
        let (Work { boundary, batch, steps, .. }, lines) = (self.work, lines(row));
        let cols = staged[0].col * SIDE..(staged[staged.len() - 1].col + 1) * SIDE;
        for line in lines.start..=lines.end {
            for &(col, _) in
                self.fed.row(line).iter().filter(|(col, is_held)| !is_held && (cols.start..=cols.end).contains(col))
            {
                for (layer, line, col, forward) in sources::ways_out(line, col, &lines) {
                    let Some(patch) = find(staged, col) else { continue };
                    let (faces, place) = (&mut staged[patch].layers[layer], sheet::place(line, col));
                    if faces.depth.0[place] > 0.0 && (faces.velocity.0[place] > 0.0) == forward {
                        let (sign, bed_m) =
                            (if forward { 1.0 } else { -1.0 }, rows.beside(Field::Bed, layer, line, col));
                        let behind = (sign * faces.in_line(place)[usize::from(!forward)]).max(0.0);
                        let head = behind * behind * (0.5 / GRAVITY) as f32 + (sign * (bed_m[0] - bed_m[1])).max(0.0);
                        let most2 = &mut faces.most2.0[place];
                        *most2 = most2.min(momentum::critical2(self.constants, faces.depth.0[place] + head));
                    }
                }
            }
        }
        sources::enter(boundary, (rows, lines.clone()), staged);
        for line in lines {
            for crest in boundary.weirs.row(line).iter().filter(|crest| cols.contains(&crest.col)) {
                let Some(patch) = find(staged, crest.col) else { continue };
                let wait = (batch.time_s(steps.start + step), waits.of(crest.col / SIDE) as f32);
                self.cross(rows, (crest, line), wait, &mut staged[patch]);
            }
        }
    }

    /// Applies a weir's or a bridge's law to its face in a `line`, for a wait of some steps that starts at a time.
    fn cross(
        &self,
        rows: &Rows<'_>,
        (crest, line): (&Crest, usize),
        (time_s, wait): (f64, f32),
        patch: &mut Staged<'_>,
    ) {
        let (spread, has_width) = (self.constants.spread, self.tables.are_some() || patch.reaches.is_some());
        let (face, place) = ((crest.layer, line, crest.col), sheet::place(line, crest.col));
        let faces = &mut patch.layers[crest.layer];
        if faces.depth.0[place] <= 0.0 {
            return;
        }
        let both = |field| rows.beside(field, crest.layer, line, crest.col);
        let (beside, drift) = ([Field::Bed, Field::Depth].map(both), crest.span.map(|it| &self.work.drifts[it.place]));
        let impose = |faces: &mut Stage, m_s| {
            drifts::impose((self.constants, (&self.tables, self.work.walls), wait), (faces, face), beside, m_s)
        };
        let width = |faces: &Stage| if has_width { faces.width.0[place] } else { 1.0 };
        if let Some((span, drift)) = crest.span.zip(drift) {
            let speeds = [both(Field::velocity(crest.layer))[0], faces.across.0[place]];
            let s_m = patch.kick.steps * spread * faces.lightness.0[place];
            impose(faces, span.slowed(faces.velocity.0[place], speeds, drift, s_m));
        }
        let Drift { m2_s, heads_m, .. } = drift.copied().unwrap_or_default();
        let (along, driven) = (m2_s * spread, faces.velocity.0[place] * faces.depth.0[place] * spread * width(faces));
        let (in_line_m_s, [flux, _]) = (faces.in_line(place), both(Field::flux(crest.layer)));
        let water = Passing { beside, in_line_m_s, heads_m, flux: flux - along, driven: driven - along };
        let most = crest.limit((&water, strips::heights(&self.tables, face)), time_s, spread, wait);
        let (limit, binds) = (along + most.copysign(water.driven), most < water.driven.abs());
        if along == 0.0 || binds && (0.0..=1.0).contains(&(limit / driven)) {
            faces.most2.0[place] = faces.most2.0[place].min(limit * limit / (width(faces) * width(faces)));
        } else if binds {
            // The drift goes against the fall. The first call finds the water that flows that way.
            impose(faces, limit);
            let per_m_s = faces.depth.0[place] * spread * width(faces);
            impose(faces, if per_m_s > 0.0 { limit / per_m_s } else { 0.0 });
        }
    }

    /// Sets the flows through a row's open faces, after its patches that were `due`, and those of the row `above`, have got
    /// new ones. `wait` gives that of the patch in a column.
    pub fn open(
        &mut self,
        (row, step): (usize, usize),
        sheet: &mut Sheet,
        [due, above]: [Cols; 2],
        wait: impl Fn(usize) -> usize,
    ) {
        let (openings, shut) = (&self.work.boundary.openings, due | due.eastward() | above);
        for line in lines(row) {
            for (opening, open) in openings.row(line).iter().zip(&mut self.opens[openings.places(line)]) {
                let col = opening.col / SIDE;
                if due.has(col) {
                    let piped_m3_s = self.barrels.as_ref().map_or(0.0, |barrels| barrels.given_m3_s(line, opening.col))
                        + self.pumps.given_m3_s(self.work.steps.start + step, line, opening.col)
                        + self.work.trade.m3_s(line, opening.col);
                    let wait = (step, wait(col) as f32);
                    let all = (self.model, self.work.gains, &*sheet, &self.tables);
                    open.update(all, (opening, line), wait, self.constants.spread, piped_m3_s);
                }
                if shut.has(col) {
                    open.write(self.constants, sheet, opening, line);
                }
            }
        }
    }

    /// Says what the row above a seam needs of the `row` after it, once that has a step's depths.
    pub fn put_northward(&self, row: usize, sheet: &Sheet, across: &mut Across) {
        let line = row * SIDE;
        let opens = self.work.boundary.openings.row(line).iter();
        let opens = opens.filter(|it| it.facing == Edge::North && sheet.loaded[row - 1].has(it.col / SIDE));
        let flows = |col| [Field::South, Field::SouthFlux].map(|field| sheet.get(field, line - 1, col));
        across.opens.clear();
        across.opens.extend(opens.map(|opening| (opening.col, flows(opening.col))));
        across.heads.clear();
        across.heads.extend(self.barrels.iter().flat_map(|barrels| barrels.heads(line)));
    }

    /// Takes that in.
    pub fn take_northward(&mut self, row: usize, sheet: &mut Sheet, across: &Across) {
        for &(col, [velocity, flux]) in &across.opens {
            sheet.set(Field::South, row * SIDE - 1, col, velocity);
            sheet.set(Field::SouthFlux, row * SIDE - 1, col, flux);
        }
        self.barrels.iter_mut().for_each(|barrels| barrels.hear_heads(row * SIDE, &across.heads));
    }

    /// Once the row above that seam has the step's depths too, finds the flows of the culverts that cross it.
    pub fn put_southward(&mut self, (row, step): (usize, usize), across: &mut Across) {
        across.links.clear();
        if let Some(barrels) = &mut self.barrels {
            barrels.drive_links(self.work.steps.start + step, row * SIDE - 1, &mut across.links);
        }
    }

    /// Takes those in, and the depths that the sheet has just been given.
    pub fn take_southward(&mut self, row: usize, sheet: &Sheet, across: &Across) {
        self.barrels.iter_mut().for_each(|barrels| barrels.hear_links(row * SIDE - 1, &across.links));
        self.look_north(row, sheet);
    }

    /// Hands in what the task has counted.
    pub fn finish(&self, tiles: &mut Tiles<'_>) {
        self.barrels.iter().for_each(|barrels| barrels.finish(&mut tiles.culverts));
        self.pumps.finish(&mut tiles.pumps);
        for (opening, open) in self.work.boundary.openings.items().iter().zip(&self.opens) {
            if let Some(place) = opening.passed {
                let left_m = open.left_m(self.work.steps.len());
                tiles.moved.outflow_m3[opening.side as usize] += left_m * self.model.cell_m2();
                passed::count(&mut tiles.passed[place], left_m);
            }
        }
    }

    fn look_north(&mut self, row: usize, sheet: &Sheet) {
        let (openings, line) = (&self.work.boundary.openings, row * SIDE);
        for (opening, open) in openings.row(line).iter().zip(&mut self.opens[openings.places(line)]) {
            open.look_north(sheet, opening, line);
        }
    }
}
