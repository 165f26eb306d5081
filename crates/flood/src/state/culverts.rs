//! The water in the culverts at one moment.
//!
//! The summary has each chain's water, and a file of the moment's has their parts. A state from before culverts were
//! chains has no such file. Its water, like that of a chain that has moved, comes out at the nearest mouth.

use std::collections::{HashMap, HashSet, VecDeque};

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Culvert, KeptState, Scenario};
use serde::{Deserialize, Serialize};

use super::forcing;
use crate::culverts::chains::{Chain, Chains};
use crate::kernel::culverts::Part;

/// A moment's file of parts, if the scenario has culverts.
pub const FILE: &str = "culverts.bin";
/// The version of that file, which comes first in it. Version 1 has no [`Built`]s after the rest.
const VERSION: u32 = 2;
/// How many cells beyond its width a culvert's end may have moved, to get off a bank or to its side of a levee.
const MOST_MOVED: f64 = 5.0;
/// Water that has no chain to stay in comes out over this time.
const RELEASE_S: f64 = 120.0;

/// The rows and columns of two mouths.
type Way = [(usize, usize); 2];
/// Some water in a culvert, with where it is on its way from and to.
pub type Transit = (Way, f64);

/// What the file has.
#[derive(Default, Serialize, Deserialize)]
struct Stored {
    initial_m3: f64,
    /// Each chain's mouths and parts, in the order of the summary's water.
    chains: Vec<(Way, Vec<Part>)>,
}

/// A culvert's ends, and a hash of all but its name.
type Built = (Way, u64);

fn built(culvert: &Culvert) -> Built {
    (culvert.ends.map(|cell| (cell.row, cell.col)), forcing::text(&Culvert { name: String::new(), ..culvert.clone() }))
}

/// How many cells apart an end of a culvert and a kept one are, unless that is too far for it to have moved.
fn apart(culvert: &Culvert, end: usize, (row, col): (usize, usize), cell_m: f64) -> Option<usize> {
    let cells = culvert.ends[end].row.abs_diff(row).max(culvert.ends[end].col.abs_diff(col));
    (cells as f64 <= culvert.cells_across(cell_m) + MOST_MOVED).then_some(cells)
}

/// Whether a culvert runs against a kept way, as it does once its ends are swapped.
fn is_reversed(culvert: &Culvert, [from, to]: Way) -> bool {
    let ([first, last], step) = (culvert.ends, |from: usize, to: usize| to as f64 - from as f64);
    step(first.row, last.row) * step(from.0, to.0) + step(first.col, last.col) * step(from.1, to.1) < 0.0
}

/// A chain's parts, as seen from its other end.
fn reversed(parts: &[Part]) -> Vec<Part> {
    let turn = |(at, &Part { m3, m3_s, ends_m: [first_m, last_m] }): (usize, &Part)| {
        let is_link = at % 2 == 1;
        Part { m3, m3_s: if is_link { 0.0 - m3_s } else { m3_s }, ends_m: [last_m, first_m] }
    };
    parts.iter().rev().enumerate().map(turn).collect()
}

fn mouths(chain: &Chain) -> Way {
    chain.mouths().map(|cell| (cell.row, cell.col))
}

/// What the summary has of the parts of all chains, and the bytes of their file.
pub fn keep(culverts: &[Culvert], chains: &Chains, parts: &[Part]) -> Result<(Vec<Transit>, Vec<u8>)> {
    let transit = |chain: &Chain| {
        let [first, last] = mouths(chain);
        let way = if parts[chain.first + chain.middle()].m3_s < 0.0 { [last, first] } else { [first, last] };
        (way, chain.m3(parts))
    };
    let each = chains.all.iter().map(|chain| (mouths(chain), parts[chain.first..][..chain.parts()].to_vec()));
    let stored = Stored { initial_m3: chains.initial_m3, chains: each.collect() };
    Ok((
        chains.all.iter().map(transit).collect(),
        postcard::to_stdvec(&(VERSION, stored, Vec::from_iter(culverts.iter().map(built))))?,
    ))
}

/// The culverts' water that a run continues with.
pub struct KeptCulverts {
    stored: Stored,
    /// The culverts of the run that kept it, if the file has them.
    built: Option<Vec<Built>>,
    /// Each of the summary's volumes, with the culvert and the end that it comes out of if its chain is gone.
    waters: Vec<(f64, Option<(usize, usize)>)>,
}

impl KeptCulverts {
    /// Reads a moment's, given its file's name and what the summary has.
    pub fn open(state: &KeptState, file: &str, transit: &[Transit], scenario: &Scenario) -> Result<Self> {
        let (mut stored, mut built) = (Stored::default(), None);
        if state.has(file) {
            let what =
                format!("{file} is damaged, or from a later version. Fetch or make the first run's results again");
            let is_whole = |(stored, _): &(Stored, _)| stored.chains.len() == transit.len();
            (stored, built) = decode(&state.bytes(file)?).filter(is_whole).ok_or_else(|| state.error(what))?;
        }
        let (grid, mut waters) = (scenario.terrain.grid(), Vec::new());
        for &([_, (row, col)], m3) in transit {
            let ends = scenario.culverts.iter().enumerate().filter(|_| m3 > 0.0).flat_map(|(index, culvert)| {
                [0, 1].map(|end| Some((apart(culvert, end, (row, col), grid.cell_m())?, (index, end))))
            });
            let nearest = ends.flatten().min().map(|(_, end)| end);
            if m3 > 0.0 && nearest.is_none() {
                let (x, y) = grid.centre(Cell { row, col });
                let what = format!("it has water in a culvert that ends at x = {x}, y = {y}. Keep that culvert");
                return Err(state.error(what).into());
            }
            waters.push((m3, nearest));
        }
        Ok(Self { stored, built, waters })
    }

    /// How much more water they hold than they began with.
    pub fn gained_m3(&self) -> f64 {
        self.waters.iter().map(|water| water.0).sum::<f64>() - self.stored.initial_m3
    }

    /// For each culvert, its column among the kept `headings`, and whether that counts the other way. One with no name
    /// of its own goes by its place.
    pub fn columns(&self, scenario: &Scenario, headings: &[String]) -> Vec<Option<(usize, bool)>> {
        let (culverts, cell_m) = (&scenario.culverts, scenario.terrain.grid().cell_m());
        // Version 1 tells the places only if each culvert was one chain.
        let mut kept = self.built.clone().unwrap_or(self.stored.chains.iter().map(|chain| (chain.0, 0)).collect());
        if kept.len() != headings.len() {
            kept.clear();
        }
        let by_heading = |index: usize| {
            let name = &culverts[index].name;
            *name != Culvert::heading(index + 1) || kept.is_empty() && culverts.len() == headings.len()
        };
        let (mut columns, mut pairs) = (vec![None; culverts.len()], Vec::new());
        for (index, culvert) in culverts.iter().enumerate() {
            if by_heading(index) {
                columns[index] = headings.iter().position(|heading| *heading == culvert.name);
                continue;
            }
            let (_, own) = built(culvert);
            pairs.extend(kept.iter().enumerate().filter_map(|(column, &([from, to], hash))| {
                let first = usize::from(is_reversed(culvert, [from, to]));
                let moved = apart(culvert, first, from, cell_m)? + apart(culvert, 1 - first, to, cell_m)?;
                Some((moved, hash != own, first, index.abs_diff(column), index, column))
            }));
        }
        pairs.sort_unstable();
        let mut taken = HashSet::<usize>::from_iter(columns.iter().flatten().copied());
        for (.., index, column) in pairs {
            if columns[index].is_none() && taken.insert(column) {
                columns[index] = Some(column);
            }
        }
        let is_turned = |culvert: &Culvert, column: usize| match kept.get(column) {
            Some(&(way, _)) => is_reversed(culvert, way),
            // A culvert's first chain has its own ends.
            None => {
                let (([from, to], _), had) = (built(culvert), |way| self.stored.chains.iter().any(|it| it.0 == way));
                had([to, from]) && !had([from, to])
            }
        };
        culverts.iter().zip(columns).map(|(culvert, column)| column.map(|at| (at, is_turned(culvert, at)))).collect()
    }

    /// Puts it in the chains, in place of what they would have at time 0.
    pub fn fill(&self, culverts: &[Culvert], chains: &mut Chains) {
        chains.initial_m3 = self.stored.initial_m3;
        chains.parts.first.iter_mut().for_each(|part| part.m3 = 0.0);
        let (mut waters, mut kept) = (self.waters.clone(), HashMap::<_, VecDeque<_>>::new());
        for (index, (mouths, parts)) in self.stored.chains.iter().enumerate() {
            kept.entry((*mouths, parts.len())).or_default().push_back((index, parts));
        }
        let unchanged = HashSet::<&Built>::from_iter(self.built.iter().flatten());
        let mut take = |way: Way, parts: usize| kept.get_mut(&(way, parts)).and_then(VecDeque::pop_front);
        // A chain that runs as it did comes before one whose ends are swapped.
        let alike = Vec::from_iter(chains.all.iter().map(|chain| take(mouths(chain), chain.parts())));
        for (chain, alike) in chains.all.iter().zip(alike) {
            let [first, last] = mouths(chain);
            let swapped = || take([last, first], chain.parts()).map(|(index, parts)| (index, reversed(parts)));
            if let Some((index, parts)) = alike.map(|(index, parts)| (index, parts.clone())).or_else(swapped) {
                let own = &mut chains.parts.first[chain.first..][..parts.len()];
                own.copy_from_slice(&parts);
                waters[index].1 = None;
                if !unchanged.contains(&built(&culverts[chain.culvert]))
                    && let Some((end, m3)) = chain.relieve(own)
                {
                    release(&mut own[end * (parts.len() - 1)], m3);
                }
            }
        }
        for (m3, (culvert, end)) in waters.into_iter().filter_map(|(m3, end)| Some((m3, end?))) {
            let chain = &chains.all[chains.all.partition_point(|chain| chain.culvert < culvert)];
            release(&mut chains.parts.first[chain.first + end * (chain.parts() - 1)], m3);
        }
    }
}

fn release(mouth: &mut Part, m3: f64) {
    mouth.m3 += m3;
    mouth.m3_s = mouth.m3 / RELEASE_S;
}

fn decode(bytes: &[u8]) -> Option<(Stored, Option<Vec<Built>>)> {
    match postcard::take_from_bytes::<(u32, Stored)>(bytes).ok()? {
        ((1, stored), _) => Some((stored, None)),
        ((VERSION, stored), rest) => Some((stored, Some(postcard::from_bytes(rest).ok()?))),
        _ => None,
    }
}
