//! The depths of return periods: in each cell, the greatest depth that members reach at a summed rate of one in so many years.
//!
//! A cell keeps a list of its greatest depths, each with its rate. That is exact if [`LIST_MAX`] members always add up to the
//! shortest period's rate. Otherwise depths that are within about 3% share an entry, which has the greatest of them. Rates are whole
//! numbers, so nothing depends on the order of the members.

use std::collections::BTreeMap;
use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use ledgerline::{Arg, Flow, Result, Tile};
use ledgerline_flood_io::{Map, Plane, Rounding, write_maps};

use super::sheet::{Corner, Cut, Sheet};
use crate::Model;

const LIST_MAX: usize = 256;
/// The shortest period's rate is so many units.
const UNITS: f64 = (1_u32 << 31) as f64;
/// Where each class of depths begins, up to 30 km. A class spans just under 3% plus 8 mm, so the first [`LIST_MAX`] reach 480 m.
static CLASSES_M: [f32; 400] = {
    let (mut all, mut at) = ([f32::from_bits(1); 400], 1);
    while at < all.len() {
        all[at] = 1.0299 * all[at - 1] + 0.007_99;
        at += 1;
    }
    all
};

/// An unused one is all zeros.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Entry {
    depth_m: f32,
    rate: u32,
}

/// How the cells' lists are kept.
#[derive(Clone, Copy)]
pub struct Lists {
    pub len: usize,
    are_exact: bool,
}

impl Lists {
    /// Those of an ensemble, if it has return periods.
    pub fn of(all: &Model) -> Option<Self> {
        all.scenario.return_periods.first()?;
        Some(Self::for_rates((0..all.members.len()).map(|place| rate(all, place)).collect()))
    }

    fn for_rates(mut rates: Vec<u32>) -> Self {
        rates.retain(|&rate| rate > 0);
        rates.sort_unstable();
        let sums = rates.iter().scan(0.0, |sum, &rate| Some(std::mem::replace(sum, *sum + f64::from(rate))));
        let needed = sums.take_while(|&before| before < UNITS).count();
        Self { len: needed.clamp(1, LIST_MAX), are_exact: needed <= LIST_MAX }
    }

    /// The depths that share an entry with one that is above 0.
    fn class(self, depth_m: f32) -> Range<f32> {
        if self.are_exact {
            return depth_m..depth_m.next_up();
        }
        let next = CLASSES_M.partition_point(|from_m| *from_m <= depth_m);
        CLASSES_M[next - 1]..CLASSES_M.get(next).copied().unwrap_or(f32::INFINITY)
    }

    /// The last entry of a full list also has the rates of all lesser depths.
    fn add(self, list: &mut [Entry], new: Entry) {
        let (class, last) = (self.class(new.depth_m), list.len() - 1);
        let at = list.partition_point(|entry| entry.depth_m >= class.end).min(last);
        let joined = |one: Entry, other: Entry| Entry {
            depth_m: one.depth_m.max(other.depth_m),
            rate: one.rate.saturating_add(other.rate),
        };
        if list[at].depth_m >= class.start {
            list[at] = joined(list[at], new);
            return;
        }
        let (used, dropped) = (list.partition_point(|entry| entry.rate > 0).min(last), list[last]);
        list.copy_within(at..used, at + 1);
        list[at] = new;
        list[last] = joined(list[last], dropped);
    }
}

/// The greatest depth of a list whose entries add up to a `rate` from there on.
fn depth_m(list: &[Entry], rate: u64) -> f32 {
    let mut sum = 0;
    let reaches = |entry: &&Entry| {
        sum += u64::from(entry.rate);
        sum >= rate
    };
    list.iter().take_while(|entry| entry.rate > 0).find(reaches).map_or(0.0, |entry| entry.depth_m)
}

/// A member's rate is rounded up and a period's down, so ten members of 0.01 reach the rate of ten years.
fn rate(all: &Model, place: usize) -> u32 {
    let per_year = all.members[place].scenario.rate_per_year.unwrap_or_default();
    (per_year * all.scenario.return_periods[0] * UNITS).ceil() as u32
}

pub struct Odds<'a> {
    all: &'a Model,
    cut: &'a Cut,
    lists: Lists,
    pieces: BTreeMap<Corner, Tile<Entry>>,
}

impl<'a> Odds<'a> {
    pub fn new(all: &'a Model, cut: &'a Cut, lists: Lists) -> Self {
        Self { all, cut, lists, pieces: BTreeMap::new() }
    }

    /// Takes in the greatest depths of the member at a place.
    pub fn add(&mut self, flow: &mut Flow, place: usize, depths: &Sheet) {
        let (lists, rate) = (self.lists, rate(self.all, place));
        for (corner, tile) in depths.pieces().filter(|_| rate > 0) {
            // Lists are large, so they lie on many nodes.
            let group = ("odds", corner).fold(0);
            let new = || flow.tile(&format!("odds {},{}", corner.0, corner.1), lists.len * tile.len(), group);
            let piece = *self.pieces.entry(corner).or_insert_with(new);
            flow.task_with("add to odds", rate, (tile.read(), piece.update()), move |rate, (depths, piece)| {
                let wet = piece.chunks_mut(lists.len).zip(depths).filter(|(_, depth_m)| **depth_m > 0.0);
                wet.for_each(|(list, &depth_m)| lists.add(list, Entry { depth_m, rate }));
            });
        }
    }

    /// Writes a map for each period.
    pub fn write(self, flow: &mut Flow) -> Result<()> {
        let Self { all, cut, lists, pieces } = self;
        let (periods, mut found) = (&all.scenario.return_periods, Vec::new());
        for (corner, piece) in pieces {
            let (cells, group) = (cut.cells(corner), flow.group(piece));
            let name = format!("return depths {},{}", corner.0, corner.1);
            let depths = flow.tile::<f32>(&name, periods.len() * cells.cells(), group);
            let rates = Vec::from_iter(periods.iter().map(|years| (periods[0] / years * UNITS) as u64));
            flow.task("find return depths", (piece.read(), depths.fill()), move |(piece, depths)| {
                for (depths, &rate) in depths.chunks_mut(cells.cells()).zip(&rates) {
                    depths.iter_mut().zip(piece.chunks(lists.len)).for_each(|(to, list)| *to = depth_m(list, rate));
                }
            });
            found.push((depths, cells));
        }
        let end_s = all.members.iter().map(|member| member.scenario.duration_s).fold(0.0, f64::max);
        let map = |(layer, years): (usize, &f64)| {
            let planes = found.iter().map(|&(tile, cells)| Plane::of_layer(tile, cells, layer)).collect();
            Map {
                rounding: Rounding::of_all(&all.members),
                ..Map::in_metres(format!("depth_{years}y.tif"), planes, end_s)
            }
        };
        write_maps(flow, &all.last_terrain(), &Vec::from_iter(periods.iter().enumerate().map(map)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_give_the_depths_of_all_members_sorted_in_any_order_and_stay_short() {
        for (count, share, are_exact, most_m) in [
            (40, 0.1, true, 70.0),
            (200, 0.001, true, 70.0),
            (5000, 0.002, false, 70.0),
            (5000, 0.002, false, 4.0),
            (5000, 0.000_21, false, 400.0),
            (5000, 0.002, false, 4000.0),
        ] {
            let member = |at: u32| {
                let [one, other] = [7919, 104_729].map(|by| ((at + 1) * by % 1009) as f32 / 1009.0);
                Entry { depth_m: 0.001 + most_m * one.powi(8), rate: (UNITS * share * f64::from(0.2 + other)) as u32 }
            };
            let mut members = Vec::from_iter((0..count).map(member));
            let lists = Lists::for_rates(members.iter().map(|it| it.rate).collect());
            assert!(lists.are_exact == are_exact && lists.len <= LIST_MAX);
            let list_of = |members: &[Entry]| {
                let mut list = vec![Entry::zeroed(); lists.len];
                members.iter().for_each(|&member| lists.add(&mut list, member));
                list
            };
            let list = list_of(&members);
            members.sort_by(|a, b| b.depth_m.total_cmp(&a.depth_m));
            assert_eq!(bytemuck::cast_slice::<_, u8>(&list), bytemuck::cast_slice::<_, u8>(&list_of(&members)));
            for rate in [1.0, 0.9, 0.5, 0.1].map(|share| (share * UNITS) as u64) {
                let (found, right) = (depth_m(&list, rate), depth_m(&members, rate));
                let most = if are_exact { right } else { 1.03 * right + 0.008 };
                assert!(right <= found && found <= most, "{found} for {right}");
            }
        }
    }
}
