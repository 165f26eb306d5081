//! The water in the culverts at one moment.
//!
//! The summary has each chain's water, and a file of the moment's has their parts. A state from before culverts were
//! chains has no such file. Its water, like that of a chain that has moved, comes out at the nearest mouth.

use std::collections::{HashMap, VecDeque};

use ledgerline::Result;
use ledgerline_flood_io::{Cell, KeptState, Scenario};
use serde::{Deserialize, Serialize};

use crate::culverts::chains::{Chain, Chains};
use crate::kernel::culverts::Part;

/// A moment's file of parts, if the scenario has culverts.
pub const FILE: &str = "culverts.bin";
/// The version of that file, which comes first in it.
const VERSION: u32 = 1;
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

fn mouths(chain: &Chain) -> Way {
    chain.mouths().map(|cell| (cell.row, cell.col))
}

/// What the summary has of the parts of all chains, and the bytes of their file.
pub fn keep(chains: &Chains, parts: &[Part]) -> Result<(Vec<Transit>, Vec<u8>)> {
    let transit = |chain: &Chain| {
        let [first, last] = mouths(chain);
        let way = if parts[chain.first + chain.middle()].m3_s < 0.0 { [last, first] } else { [first, last] };
        (way, chain.m3(parts))
    };
    let each = chains.all.iter().map(|chain| (mouths(chain), parts[chain.first..][..chain.parts()].to_vec()));
    let stored = Stored { initial_m3: chains.initial_m3, chains: each.collect() };
    Ok((chains.all.iter().map(transit).collect(), postcard::to_stdvec(&(VERSION, stored))?))
}

/// The culverts' water that a run continues with.
pub struct KeptCulverts {
    stored: Stored,
    /// Each of the summary's volumes, with the culvert and the end that it comes out of if its chain is gone.
    waters: Vec<(f64, Option<(usize, usize)>)>,
}

impl KeptCulverts {
    /// Reads a moment's, given its file's name and what the summary has.
    pub fn open(state: &KeptState, file: &str, transit: &[Transit], scenario: &Scenario) -> Result<Self> {
        let mut stored = Stored::default();
        if state.has(file) {
            let is_whole =
                |(version, stored): &(u32, Stored)| *version == VERSION && stored.chains.len() == transit.len();
            let what =
                format!("{file} is damaged, or from a later version. Fetch or make the first run's results again");
            (_, stored) =
                postcard::from_bytes(&state.bytes(file)?).ok().filter(is_whole).ok_or_else(|| state.error(what))?;
        }
        let (grid, mut waters) = (scenario.terrain.grid(), Vec::new());
        for &([_, (row, col)], m3) in transit {
            let ends = scenario.culverts.iter().enumerate().filter(|_| m3 > 0.0).flat_map(|(index, culvert)| {
                let apart = |end: usize| culvert.ends[end].row.abs_diff(row).max(culvert.ends[end].col.abs_diff(col));
                let most = culvert.cells_across(grid.cell_m()) + MOST_MOVED;
                [0, 1].map(|end| (apart(end) as f64 <= most).then_some((apart(end), (index, end))))
            });
            let nearest = ends.flatten().min().map(|(_, end)| end);
            if m3 > 0.0 && nearest.is_none() {
                let (x, y) = grid.centre(Cell { row, col });
                let what = format!("it has water in a culvert that ends at x = {x}, y = {y}. Keep that culvert");
                return Err(state.error(what).into());
            }
            waters.push((m3, nearest));
        }
        Ok(Self { stored, waters })
    }

    /// Puts it in the chains, in place of what they would have at time 0.
    pub fn fill(&self, chains: &mut Chains) {
        chains.initial_m3 = self.stored.initial_m3;
        chains.first.iter_mut().for_each(|part| part.m3 = 0.0);
        let (mut waters, mut kept) = (self.waters.clone(), HashMap::<_, VecDeque<_>>::new());
        for (index, (mouths, parts)) in self.stored.chains.iter().enumerate() {
            kept.entry((*mouths, parts.len())).or_default().push_back((index, parts));
        }
        for chain in &chains.all {
            if let Some((index, parts)) = kept.get_mut(&(mouths(chain), chain.parts())).and_then(VecDeque::pop_front) {
                chains.first[chain.first..][..parts.len()].copy_from_slice(parts);
                waters[index].1 = None;
            }
        }
        for (m3, (culvert, end)) in waters.into_iter().filter_map(|(m3, end)| Some((m3, end?))) {
            let chain = &chains.all[chains.all.partition_point(|chain| chain.culvert < culvert)];
            let mouth = &mut chains.first[chain.first + end * (chain.parts() - 1)];
            mouth.m3 += m3;
            mouth.m3_s = mouth.m3 / RELEASE_S;
        }
    }
}
