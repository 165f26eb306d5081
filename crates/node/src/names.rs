//! The names of a node's tiles. They go into the run's record with each save, so that lost ones can be named without it.

use ledgerline_core::control::{Report, TileList};
use ledgerline_core::manifest::Manifest;
use ledgerline_core::{Name, Position, SaveId, TileId};

use crate::Findings;

#[derive(Default)]
pub(crate) struct Names {
    /// Ascending by number.
    all: Vec<(TileId, String)>,
    /// Each position at which some were declared, with how many there were before.
    starts: Vec<(Position, usize)>,
    /// How many of them the record is known to have.
    recorded: usize,
    tiny: Vec<TileId>,
    /// The last save that they were listed for, and how many there were.
    listed: Option<(u64, usize)>,
    restored: Option<Restored>,
}

/// The part that the node has started from, until its walk has declared all the tiles.
struct Restored {
    save: SaveId,
    walked: Position,
    saved: Vec<(TileId, u32)>,
}

fn versions(entries: impl IntoIterator<Item = (Name, u32)>) -> Vec<(TileId, u32)> {
    let versions = entries.into_iter().filter(|(name, _)| name.log_segment().is_none());
    versions.map(|(name, bytes)| (name.tile, bytes)).collect()
}

impl Names {
    pub fn take_in<K>(&mut self, found: &mut Findings<K>) {
        for (position, tile, name) in found.names.drain(..) {
            if self.starts.last().is_none_or(|&(last, _)| last < position) {
                self.starts.push((position, self.all.len()));
            }
            self.all.push((tile, name));
        }
        self.tiny.append(&mut found.tiny);
    }

    pub fn forget_after(&mut self, position: Position) {
        let later = self.starts.split_off(self.starts.partition_point(|&(start, _)| start <= position));
        self.all.truncate(later.first().map_or(usize::MAX, |&(_, count)| count));
    }

    pub fn restore(&mut self, part: &Manifest) {
        let saved = versions(part.entries.iter().map(|entry| (entry.name, entry.bytes)));
        self.restored = Some(Restored { save: part.save, walked: part.cut.walked, saved });
    }

    /// The report for the restored part, if the walk has got that far with these findings, which have yet to be taken in.
    pub fn list_restored<K>(&mut self, found: &Findings<K>) -> Option<Report> {
        let Restored { save, walked, saved } = self.restored.take_if(|it| found.position >= it.walked)?;
        let last = found.names.iter().filter(|(at, ..)| *at <= walked).map(|(_, tile, name)| (*tile, name.clone()));
        let declared = self.all.iter().cloned().chain(last).collect();
        Some(Report::RestoredTiles(save, TileList { declared, tiny: [&self.tiny[..], &found.tiny].concat(), saved }))
    }

    pub fn of(&self, tile: TileId) -> Option<&str> {
        let index = self.all.binary_search_by_key(&tile, |(tile, _)| *tile).ok()?;
        Some(&self.all[index].1)
    }

    /// The report for a part with these entries. The node may go on after the commit of a `save` whose number it gives.
    pub fn list(&mut self, save: Option<u64>, entries: impl IntoIterator<Item = (Name, u32)>) -> Report {
        let saved = versions(entries);
        self.listed = save.map(|number| (number, self.all.len()));
        Report::Tiles(TileList { declared: self.all[self.recorded..].to_vec(), tiny: self.tiny.clone(), saved })
    }

    pub fn committed(&mut self, save: u64) {
        if let Some((_, count)) = self.listed.filter(|&(number, _)| number == save) {
            self.recorded = count;
        }
    }
}
