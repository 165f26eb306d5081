//! The one way in which a list may depend on the machines: through a value that is recorded with the run.
//!
//! A task writes the value, and all nodes read that. So it is in the log of reads, from which a resume on other nodes and
//! `verify` take it. The tile is then discarded, and leaves no trace in the results.
//!
//! Until a save has that log, the task may be run again. So the task of a choice writes what the run's record has for it.

use ledgerline_core::control::Choice;
use ledgerline_core::{Edition, Position};

use crate::edition::edition;
use crate::raw::digest_of;
use crate::{Flow, Result, ScratchTiles, Tile};

/// A choice whose task is in the list.
#[must_use]
pub struct Proposal(Tile<u8>, ScratchTiles, Position);

impl Flow {
    /// Returns `proposal`, unless the run has already passed this call: then it returns what it did the first time.
    ///
    /// The proposal may depend on anything, such as [`Flow::nodes`], and the list on the result. Propose the decision, and
    /// not the figures behind it, so that runs which decide alike have the same list. It costs a task, a read and a
    /// write of the run's record, so on a cluster it waits while the registry is down.
    ///
    /// ```
    /// # let flow = &mut ledgerline::Flow::sequential(None);
    /// let parts = flow.choose("parts", 2 * flow.nodes() as u64).unwrap();
    /// # assert_eq!(parts, 2);
    /// ```
    pub fn choose(&mut self, name: &'static str, proposal: u64) -> Result<u64> {
        let recorder = self.backend.courier().filter(|_| edition() >= Edition::OF_0_8);
        let choice = Choice { position: self.walk.position() + 1, list: self.walk.running_hash(), value: proposal };
        let proposal = self.add_proposal(name, size_of_val(&proposal), move |value| {
            value.copy_from_slice(&recorder.map_or(proposal, |it| it.choose(choice)).to_le_bytes())
        });
        self.chosen(proposal).map(|bytes| bytemuck::pod_read_unaligned(&bytes))
    }

    /// Says that a recorded choice has led to tasks that need so many bytes of tiles in memory at once. If the run has since
    /// been resumed with less, this process exceeds its bound by as much as that takes, and does not fail.
    pub fn need_memory(&mut self, bytes: u64) {
        if bytes > self.memory() {
            self.backend.raise_memory(bytes);
        }
    }

    /// The first half of a choice, for a program that can't wait for the task or has more to choose than a number.
    ///
    /// Only saves record it, so a resume may make it anew. The values of its bytes may depend on [`Flow::nodes`],
    /// [`Flow::workers`], [`Flow::memory`] and [`Flow::shares`] alone, and their count on nothing. If a restarted node
    /// proposes another value, the run fails.
    pub fn propose(&mut self, name: &'static str, proposal: Vec<u8>) -> Proposal {
        self.add_proposal(name, proposal.len(), move |value| value.copy_from_slice(&proposal))
    }

    /// Its second half.
    pub fn chosen(&mut self, Proposal(tile, tiles, task): Proposal) -> Result<Vec<u8>> {
        let value = self.read_by(tile.id(), |backend, walk| backend.read_choice(walk, tile.id(), task))?;
        if edition() >= Edition::OF_0_8 {
            self.walk.note_data(digest_of(&value));
        }
        self.discard(tiles);
        Ok(value)
    }

    fn add_proposal(
        &mut self,
        name: &'static str,
        bytes: usize,
        fill: impl Fn(&mut [u8]) + Send + Sync + 'static,
    ) -> Proposal {
        let mut tiles = ScratchTiles::default();
        let tile = self.adding_to(&mut tiles, |flow| flow.tile(name, bytes, 0));
        self.task(name, tile.fill(), move |value: &mut [u8]| fill(value));
        Proposal(tile, tiles, self.walk.position())
    }
}
