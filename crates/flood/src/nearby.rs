//! Which lines come near each block, so that no block has to search all of them.

use std::collections::BTreeMap;

use ledgerline::grid::{Block, Layout};
use ledgerline_flood_io::{Face, Scenario, Window};

use crate::kernel::HALO;
use crate::survey;

/// A line is taken in stretches of so many faces.
const STRETCH: usize = 32;

/// The lines of one kind, by the blocks whose tiles they may have a face in.
pub struct ByBlock(BTreeMap<usize, Vec<usize>>);

impl ByBlock {
    fn of<'a>(layout: Layout, lines: impl Iterator<Item = &'a Vec<Face>>) -> Self {
        let mut all = BTreeMap::<usize, Vec<usize>>::new();
        for (line, faces) in lines.enumerate() {
            let windows = faces.chunks(STRETCH).map(|faces| Window::around(faces.iter().map(Face::cell)).grown(HALO));
            for block in windows.flat_map(|window| survey::blocks_over(layout, window)) {
                let near = all.entry(block).or_default();
                near.extend((near.last() != Some(&line)).then_some(line));
            }
        }
        Self(all)
    }

    /// The indices of the blocks that any is near.
    pub fn blocks(&self) -> impl Iterator<Item = usize> {
        self.0.keys().copied()
    }

    /// The places in the scenario of those near a block, in order.
    pub fn near<'a>(&'a self, block: &Block) -> impl Iterator<Item = usize> + use<'a> {
        self.0.get(&block.index).into_iter().flatten().copied()
    }
}

/// Those of every kind.
#[allow(missing_docs, reason = "they are the scenario's")]
pub struct Nearby {
    pub sections: ByBlock,
    pub weirs: ByBlock,
    pub bridges: ByBlock,
}

impl Nearby {
    /// Sorts a scenario's lines.
    pub fn of(scenario: &Scenario, layout: Layout) -> Self {
        Self {
            sections: ByBlock::of(layout, scenario.sections.iter().map(|section| &section.faces)),
            weirs: ByBlock::of(layout, scenario.weirs.iter().map(|weir| &weir.faces)),
            bridges: ByBlock::of(layout, scenario.bridges.iter().map(|bridge| &bridge.faces)),
        }
    }
}
