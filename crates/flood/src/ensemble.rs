//! Several floods on one terrain, and the maps of all of them together.
//!
//! In each round every member adds a batch. Their surveys are read together, a round late, so the nodes wait for one
//! value a round, and have a batch of every member to work on meanwhile.

use std::collections::BTreeMap;

use ledgerline::{Error, Flow, Result, Tile};
use ledgerline_flood_io::{Convert, Map, MapKind, Plane, Planes, Rounding, Scenario, Window, write_map_sets};

use crate::clock::Verdict;
use crate::kernel::records::Line;
use crate::solve::{Figures, Opening, Solve};
use crate::survey::Bundle;
use crate::watch::EnsembleWatch;
use crate::{Model, line, recorder};

/// The side of the envelope's pieces. Members may have different blocks.
const SIDE: usize = 256;

/// Solves all members, and gives `watch` the mean of the shares that they have solved.
pub fn solve(flow: &mut Flow, scenario: &Scenario, members: Vec<Model>, watch: impl FnMut(f64)) -> Result<()> {
    let names = Vec::from_iter(members.iter().map(|member| member.name().to_owned()));
    let open = |(member, name): (_, &String)| Opening::new(flow, member).map_err(named(name));
    let openings = members.into_iter().zip(&names).map(open).collect::<Result<Vec<_>>>()?;
    let start = |(opening, name): (Opening, &String)| opening.start(flow).map_err(named(name));
    let mut solves = openings.into_iter().zip(&names).map(start).collect::<Result<Vec<_>>>()?;
    advance(flow, &mut solves, watch)?;
    finish(flow, scenario, solves)
}

/// Takes all members to their ends.
fn advance(flow: &mut Flow, solves: &mut [Solve], mut watch: impl FnMut(f64)) -> Result<()> {
    let mut shown = EnsembleWatch::new(solves);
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
            return Ok(());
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
        watch(shown.show(flow, solves));
        rounds.swap(0, 1);
    }
}

/// Writes the results of each member, and of all together.
fn finish(flow: &mut Flow, scenario: &Scenario, solves: Vec<Solve>) -> Result<()> {
    let (count, end_s) = (solves.len(), solves.iter().map(Solve::time_s).fold(0.0, f64::max));
    let (mut envelope, mut all) = (Envelope { count, pieces: BTreeMap::new() }, Figures::default());
    let has_envelope = solves.iter().any(|solve| solve.model.scenario.maps.contains(&MapKind::MaxDepth));
    let (mut sets, mut layers, mut noted) = (Vec::new(), Vec::new(), Vec::new());
    for solve in solves {
        // A breach makes a notch in its own member's terrain.
        let (name, terrain) = (solve.model.name().to_owned(), solve.model.last_terrain());
        let depths = recorder::record_map(&solve.model, &solve.basin, String::new(), Line::Depth, 0.0).planes;
        layers.push((depths, solve.model.scenario.arrival_depth_m as f32));
        let (Figures { steps, steps_redone, courant, cell_updates, notes }, maps) =
            solve.finish(flow).map_err(named(&name))?;
        (all.steps, all.steps_redone) = (all.steps + steps, all.steps_redone + steps_redone);
        (all.courant, all.cell_updates) = (all.courant.max(courant), all.cell_updates + cell_updates);
        noted.push((name, notes));
        sets.push((terrain, maps));
    }
    Figures { notes: merged(&noted), ..all }.report(flow);
    if has_envelope {
        layers.into_iter().for_each(|(depths, flooded_m)| envelope.add(flow, depths, flooded_m));
        sets.push((scenario.terrain.clone(), envelope.maps(end_s, Rounding::of(scenario))));
    }
    write_map_sets(flow, &Vec::from_iter(sets.iter().map(|(terrain, maps)| (terrain, &maps[..]))))
}

/// The notes of all members. One that they all have is given once.
fn merged(members: &[(String, Vec<String>)]) -> Vec<String> {
    let shared = Vec::from_iter(members[0].1.iter().filter(|note| members.iter().all(|(_, own)| own.contains(note))));
    let mut all = Vec::from_iter(shared.iter().map(|note| format!("every member: {note}")));
    for (name, notes) in members {
        all.extend(notes.iter().filter(|note| !shared.contains(note)).map(|note| format!("member {name:?}: {note}")));
    }
    all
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
    pieces: BTreeMap<(usize, usize), Tile<f32>>,
}

impl Envelope {
    fn add(&mut self, flow: &mut Flow, depths: Planes, flooded_m: f32) {
        let count = self.count as f32;
        for plane in depths.iter() {
            let firsts =
                |cells: std::ops::Range<isize>| (cells.start as usize / SIDE * SIDE..cells.end as usize).step_by(SIDE);
            for (row, col) in firsts(plane.cells.row_range())
                .flat_map(|row| firsts(plane.cells.col_range()).map(move |col| (row, col)))
            {
                let group = flow.group(plane.tile);
                let new = || flow.tile(&format!("envelope {row},{col}"), 3 * SIDE * SIDE, group);
                let (piece, cells) =
                    (*self.pieces.entry((row, col)).or_insert_with(new), Window::new(row, col, SIDE, SIDE));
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

    fn maps(self, time_s: f64, rounding: Option<Rounding>) -> Vec<Map> {
        let map = |file: &str, layer: usize, unit, picture| {
            let plane = |(&(row, col), &tile)| Plane {
                tile,
                cells: Window::new(row, col, SIDE, SIDE),
                start: layer * SIDE * SIDE,
                stride: SIDE,
            };
            let planes = self.pieces.iter().map(plane).collect();
            Map {
                file: file.to_owned(),
                planes,
                absent: 0.0,
                convert: Convert::Same,
                on_terrain: false,
                is_smooth: true,
                rounding: None,
                unit,
                time_s,
                picture,
            }
        };
        let depths = map("max_depth.tif", 0, "m", Some("max_depth.png".to_owned()));
        vec![Map { rounding, ..depths }, map("flooded_share.tif", 2, "1", None)]
    }
}
