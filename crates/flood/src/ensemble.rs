//! Several floods on one terrain, and the maps of all of them together.
//!
//! In each round every member adds a batch. Their surveys are read together, a round late, so the nodes wait for one
//! value a round, and have a batch of every member to work on meanwhile.

use std::collections::BTreeMap;

use ledgerline::{Error, Flow, Group, Result, Tile};
use ledgerline_flood_io::{Map, Plane, Raster, Scenario, Window, write_maps};

use crate::clock::Verdict;
use crate::kernel::records;
use crate::solve::{Figures, Solve};
use crate::survey::Bundle;
use crate::watch::EnsembleWatch;
use crate::{Model, line, recorder};

/// The side of the envelope's pieces. Members may have different blocks.
const SIDE: usize = 256;

/// Solves all members, and gives `watch` the mean of the shares that they have solved.
pub fn solve(flow: &mut Flow, scenario: &Scenario, members: Vec<Model>, mut watch: impl FnMut(f64)) -> Result<()> {
    let count = members.len();
    let end_s = members.iter().map(|member| member.scenario.duration_s).fold(0.0, f64::max);
    let mut solves = Vec::new();
    for member in members {
        let name = member.name().to_owned();
        solves.push(Solve::start(flow, member).map_err(named(&name))?);
    }
    let mut shown = EnsembleWatch::new(scenario, &solves);
    // The surveys of this round and of the last, each with its members' places. One that followed a broken batch has none.
    let mut rounds: [(Bundle, Vec<Option<usize>>); 2] = Default::default();
    loop {
        let [(bundle, places), (last_bundle, last_places)] = &mut rounds;
        let mut added = Vec::new();
        // A member that has to see its newest survey before it goes on sits this round out.
        for (place, solve) in solves.iter_mut().enumerate().filter(|(_, solve)| solve.due().is_none()) {
            added.extend(solve.add_batch(flow).map_err(named(solve.model.name()))?.map(|survey| (place, survey)));
        }
        if added.is_empty() && last_places.is_empty() {
            break;
        }
        *places = added.iter().map(|&(place, _)| Some(place)).collect();
        bundle.pack(flow, added.into_iter().map(|(_, survey)| survey));
        for (place, survey) in last_places.iter().zip(last_bundle.read(flow)?) {
            let Some(place) = *place else { continue };
            let solve = &mut solves[place];
            match solve.judge(flow, &survey).map_err(named(solve.model.name()))? {
                Verdict::Sound => shown.note(place, survey),
                Verdict::Broken => places.iter_mut().filter(|it| **it == Some(place)).for_each(|it| *it = None),
            }
        }
        let running = solves.iter_mut().filter(|solve| solve.time_s() < solve.model.scenario.duration_s);
        line::cut(flow, running.filter_map(|solve| solve.basin.dealer.stretch()).collect());
        watch(shown.show(flow, &solves));
        rounds.swap(0, 1);
    }

    let (mut envelope, mut all) = (Envelope { count, pieces: BTreeMap::new() }, Figures::default());
    for solve in solves {
        let name = solve.model.name().to_owned();
        let depths = recorder::record_map(&solve.model, &solve.basin, String::new(), records::DEPTH, 0.0).planes;
        let flooded_m = solve.model.scenario.arrival_depth_m as f32;
        let Figures { steps, steps_redone, courant, cell_updates, notes } = solve.finish(flow).map_err(named(&name))?;
        envelope.add(flow, depths, flooded_m);
        (all.steps, all.steps_redone) = (all.steps + steps, all.steps_redone + steps_redone);
        (all.courant, all.cell_updates) = (all.courant.max(courant), all.cell_updates + cell_updates);
        all.notes.extend(notes.into_iter().map(|note| format!("member {name:?}: {note}")));
    }
    all.report(flow);
    envelope.write(flow, &scenario.terrain, end_s)
}

/// Says which member an error is of.
pub fn named(name: &str) -> impl Fn(Error) -> Error {
    move |error| error.context(format!("member {name:?}"))
}

/// The greatest depths of all members, and how many of them flooded each cell.
struct Envelope {
    count: usize,
    /// By its first row and column, each piece that a member's block touches. It has three layers: the depths, the
    /// counts, and those as shares.
    pieces: BTreeMap<(usize, usize), (Tile<f32>, Group)>,
}

impl Envelope {
    fn add(&mut self, flow: &mut Flow, depths: Vec<Plane>, flooded_m: f32) {
        let count = self.count as f32;
        for plane in depths {
            let firsts =
                |cells: std::ops::Range<isize>| (cells.start as usize / SIDE * SIDE..cells.end as usize).step_by(SIDE);
            for (row, col) in firsts(plane.cells.row_range())
                .flat_map(|row| firsts(plane.cells.col_range()).map(move |col| (row, col)))
            {
                let new = || (flow.tile(&format!("envelope {row},{col}"), 3 * SIDE * SIDE, plane.group), plane.group);
                let (piece, cells) =
                    (self.pieces.entry((row, col)).or_insert_with(new).0, Window::new(row, col, SIDE, SIDE));
                let part = plane.cells.overlap(cells).expect("the piece was chosen for it");
                flow.task("add to envelope", (plane.tile.read(), piece.update()), move |(records, piece)| {
                    let (depths, rest) = piece.split_at_mut(SIDE * SIDE);
                    let (counts, shares) = rest.split_at_mut(SIDE * SIDE);
                    for (to, from) in cells.spans(part, SIDE).zip(plane.cells.spans(part, plane.stride)) {
                        for (at, &depth) in to.zip(&records[plane.start..][from]) {
                            depths[at] = depths[at].max(depth);
                            counts[at] += f32::from(depth >= flooded_m);
                            shares[at] = counts[at] / count;
                        }
                    }
                });
            }
        }
    }

    fn write(self, flow: &mut Flow, terrain: &Raster, time_s: f64) -> Result<()> {
        let map = |file: &str, layer: usize, unit, picture| {
            let plane = |(&(row, col), &(tile, group))| Plane {
                tile,
                group,
                cells: Window::new(row, col, SIDE, SIDE),
                start: layer * SIDE * SIDE,
                stride: SIDE,
            };
            let planes = self.pieces.iter().map(plane).collect();
            Map {
                file: file.to_owned(),
                planes,
                absent: 0.0,
                convert: |value| value,
                on_terrain: false,
                is_smooth: true,
                unit,
                time_s,
                picture,
            }
        };
        let maps =
            [map("max_depth.tif", 0, "m", Some("max_depth.png".to_owned())), map("flooded_share.tif", 2, "1", None)];
        write_maps(flow, terrain, &maps)
    }
}
