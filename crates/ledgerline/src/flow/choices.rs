//! The one way in which a list may depend on the machines: through a value that is recorded with the run.
//!
//! A task writes the value that its node proposes, and all nodes read that. So it is in the log of reads, from which a
//! restart, a resume on other nodes and `verify` take it. The tile is then discarded, and leaves no trace in the results.

use crate::{Flow, Result, ScratchTiles, Tile};

/// A choice whose task is in the list.
#[must_use]
pub struct Proposal(Tile<u8>, ScratchTiles);

impl Flow {
    /// Returns `proposal`, unless the run has already passed this call: then it returns what it did the first time.
    ///
    /// The proposal may depend on [`Flow::nodes`], [`Flow::workers`] and [`Flow::memory`], and the list on the result.
    /// Propose the decision, and not the figures behind it, so that runs which decide alike have the same list. It
    /// costs a task and a read.
    ///
    /// ```
    /// # let flow = &mut ledgerline::Flow::sequential(None);
    /// let parts = flow.choose("parts", 2 * flow.nodes() as u64).unwrap();
    /// # assert_eq!(parts, 2);
    /// ```
    pub fn choose(&mut self, name: &'static str, proposal: u64) -> Result<u64> {
        let proposal = self.propose(name, proposal.to_le_bytes().into());
        self.chosen(proposal).map(|bytes| bytemuck::pod_read_unaligned(&bytes))
    }

    /// Says that a recorded choice has led to tasks that need so many bytes of tiles in memory at once. If the run has since
    /// been resumed with less, this process exceeds its bound by as much as that takes, and does not fail.
    pub fn need_memory(&mut self, bytes: u64) {
        if bytes > self.memory() {
            self.backend.raise_memory(bytes);
        }
    }

    /// The first half of [`Flow::choose`], for a program that can't wait for the task or has more to choose than a number.
    /// Only the values of the bytes may depend on the machines, and not their count.
    pub fn propose(&mut self, name: &'static str, proposal: Vec<u8>) -> Proposal {
        let mut tiles = ScratchTiles::default();
        let tile = self.adding_to(&mut tiles, |flow| flow.tile(name, proposal.len(), 0));
        self.task(name, tile.fill(), move |value: &mut [u8]| value.copy_from_slice(&proposal));
        Proposal(tile, tiles)
    }

    /// Its second half.
    pub fn chosen(&mut self, Proposal(tile, tiles): Proposal) -> Result<Vec<u8>> {
        let value = self.read_by(tile.id(), |backend, walk| backend.read_choice(walk, tile.id()))?;
        self.discard(tiles);
        Ok(value)
    }
}
