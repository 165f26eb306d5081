//! The values of `flow.read` that come before some of a node's tiles are declared. The coordinator keeps them in its
//! record, so that the node can walk to those tiles and name them when every disk with those values is lost. Past a bound on
//! the values it keeps the tiles' names instead.

use std::ops::Range;

use ledgerline_core::control::{MOST_FIRST_READS, Report};
use ledgerline_core::{NodeId, TileId};

#[derive(Default)]
pub(crate) struct FirstReads {
    /// The start of the log of reads, with only the values filled in.
    log: Vec<u8>,
    /// How many tiles the node had declared at the last look, and how much of the log comes before the last of them.
    tiles: usize,
    needed: usize,
    reported: usize,
    /// How many tiles the node had declared at the first read that did not fit, and how many later ones it has named.
    early_tiles: Option<usize>,
    named: usize,
}

impl FirstReads {
    /// The program has read `value`, after it had declared this many of the node's `tiles`.
    pub fn note(&mut self, place: Range<usize>, value: &[u8], tiles: usize) {
        if place.end <= MOST_FIRST_READS {
            self.count(tiles);
            self.log.resize(place.start, 0);
            self.log.extend(value);
        } else {
            self.early_tiles.get_or_insert(tiles);
        }
    }

    /// The report to make before a save, if the node's `tiles` need more values than it has reported.
    pub fn report(&mut self, tiles: usize) -> Option<Report> {
        self.count(tiles);
        let is_more = std::mem::replace(&mut self.reported, self.needed) < self.needed;
        is_more.then(|| Report::FirstReads(self.log[..self.needed].to_vec()))
    }

    /// The other report to make before a save, if more of the node's later `tiles` fit in its share of the record.
    pub fn report_late(&mut self, tiles: &[(TileId, String)], nodes: NodeId) -> Option<Report> {
        let names = tiles[self.early_tiles?..].iter().scan(MOST_FIRST_READS / usize::from(nodes), |room, (_, name)| {
            *room = room.checked_sub(name.len() + 1)?;
            Some(name.clone())
        });
        let names = Vec::from_iter(names);
        (std::mem::replace(&mut self.named, names.len()) < names.len()).then_some(Report::LateTiles(names))
    }

    fn count(&mut self, tiles: usize) {
        if std::mem::replace(&mut self.tiles, tiles) < tiles {
            self.needed = self.log.len();
        }
    }
}
