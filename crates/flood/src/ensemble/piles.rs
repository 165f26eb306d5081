//! The groups of `[reduce]`. Each takes in its members as they end, and gives its own maps to a group of the next line.

use std::collections::BTreeMap;

use ledgerline::{Flow, Result, ScratchTiles};
use ledgerline_flood_io::{Map, MapKind, PendingMaps, Raster, Reduction, Rounding, Statistic};

use super::member::apart;
use super::sheet::{Cut, Sheet, Sums};
use crate::Model;

/// What the groups that have begun and not ended have so far.
pub struct Piles<'a> {
    all: &'a Model,
    cut: &'a Cut,
    /// By their lines of `[reduce]` and their places there, each with the number of sheets that have come or failed.
    open: BTreeMap<(usize, usize), (Pile, usize)>,
}

enum Pile {
    /// A median needs every sheet.
    All(Vec<Sheet>),
    Greatest(Sheet),
    Sums(Sums),
    /// A member has failed, so the group has no maps.
    Spoilt,
}

/// Maps that are being compressed, and the tiles that nothing else needs.
pub struct Output(PendingMaps, ScratchTiles);

impl Output {
    pub fn begin(flow: &mut Flow, terrain: &Raster, maps: &[Map], mut tiles: ScratchTiles) -> Self {
        Self(flow.adding_to(&mut tiles, |flow| PendingMaps::begin(flow, terrain, maps)), tiles)
    }

    /// Waits for the maps, and has them and the tiles leave the nodes.
    pub fn export(self, flow: &mut Flow) -> Result<()> {
        let Self(maps, mut tiles) = self;
        apart(flow, &mut tiles, |flow| maps.export(flow)).map(|()| flow.discard(tiles))
    }
}

impl<'a> Piles<'a> {
    pub fn new(all: &'a Model, cut: &'a Cut) -> Self {
        Self { all, cut, open: BTreeMap::new() }
    }

    /// Whether the last group's greatest depths go in the results' own folder, as they do if no axis is left.
    pub fn write_joint_depths(&self) -> bool {
        let last = self.all.scenario.reductions.last();
        last.is_some_and(|last| last.folders[0].is_empty()) && self.cut.kinds().contains(&MapKind::MaxDepth)
    }

    /// Takes in the maps of the member at a place, or else its failure. Returns the maps of the groups that this ends.
    pub fn add(&mut self, flow: &mut Flow, mut place: usize, mut sheet: Option<Sheet>) -> Vec<Output> {
        let (Self { all, cut, open }, mut outputs) = (self, Vec::new());
        let (reductions, rounding) = (&all.scenario.reductions, Rounding::of_all(&all.members));
        for (line, Reduction { statistic, count, folders }) in reductions.iter().enumerate() {
            place /= count;
            let (pile, come) = open.remove(&(line, place)).unwrap_or_else(|| (Pile::new(*statistic), 0));
            let pile = pile.with(flow, cut, sheet.take());
            if come + 1 < *count {
                open.insert((line, place), (pile, come + 1));
                break;
            }
            let Some(joined) = pile.join(flow, cut) else { continue };
            if line + 1 < reductions.len() {
                // The next line gets a copy, which it may keep for longer or shorter than the maps take.
                cut.raise(flow, sheet.insert(Sheet::default()), &joined);
            }
            let maps = cut.maps(&joined, &folders[place], rounding);
            outputs.push(Output::begin(flow, &all.last_terrain(), &maps, joined.tiles));
        }
        outputs
    }
}

impl Pile {
    fn new(statistic: Statistic) -> Self {
        match statistic {
            Statistic::Median => Self::All(Vec::new()),
            Statistic::Max => Self::Greatest(Sheet::default()),
            Statistic::Mean => Self::Sums(Sums::default()),
        }
    }

    /// The pile with one more sheet, or without one that it needs.
    fn with(mut self, flow: &mut Flow, cut: &Cut, sheet: Option<Sheet>) -> Self {
        let Some(sheet) = sheet else {
            self.discard(flow);
            return Self::Spoilt;
        };
        match &mut self {
            Self::All(sheets) => {
                sheets.push(sheet);
                return self;
            }
            Self::Greatest(most) => cut.raise(flow, most, &sheet),
            Self::Sums(sums) => cut.add(flow, sums, &sheet),
            Self::Spoilt => {}
        }
        flow.discard(sheet.tiles);
        self
    }

    /// The group's own sheet, once all have come.
    fn join(self, flow: &mut Flow, cut: &Cut) -> Option<Sheet> {
        let joined = match self {
            Self::All(ref sheets) => cut.ranked(flow, sheets, sheets.len() / 2),
            Self::Greatest(most) => return Some(most),
            Self::Sums(ref sums) => cut.mean(flow, sums),
            Self::Spoilt => return None,
        };
        self.discard(flow);
        Some(joined)
    }

    fn discard(self, flow: &mut Flow) {
        match self {
            Self::All(sheets) => sheets.into_iter().for_each(|sheet| flow.discard(sheet.tiles)),
            Self::Greatest(Sheet { tiles, .. }) | Self::Sums(Sums { tiles, .. }) => flow.discard(tiles),
            Self::Spoilt => {}
        }
    }
}
