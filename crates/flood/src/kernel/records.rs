//! What a block keeps for its own cells alone: the records that the scenario's maps need, and the carry.
//!
//! The tile has the rows of the block's own patches, and the water tile's columns. Each row has one line for each record.
//! A row of patches starts in the halo's columns, which have no records. There it keeps which of its patches are [`resting`].

use std::ops::Range;

use ledgerline::grid::Block;
use ledgerline_flood_io::{MapKind, Scenario};

use super::cols::Cols;
use super::slabs::Layer;
use super::{DEPTH, SIDE};
use crate::{ground, state};

/// One record of each cell.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Line {
    /// The greatest depth. Every flood has it.
    Depth,
    /// The water that the depth has had no bits for. Every flood has it too.
    Carry,
    /// The square of the greatest speed.
    Speed2,
    /// The square of the greatest product of depth and speed.
    Hazard2,
    /// The arrival time, which is infinite until the flood comes.
    Arrival,
    /// When the greatest depth was first reached. It is infinite until the cell is wet.
    PeakTime,
    /// For how long the cell has been flooded or, while it is flooded, the present time less that. So it changes only when
    /// the flood comes or goes, each time to that time less itself, and no rounding builds up in between.
    Flooded,
}

/// The order in a row. The last is seldom needed, and so is not fetched ahead.
const ALL: [Line; 7] =
    [Line::Depth, Line::Carry, Line::Speed2, Line::Hazard2, Line::PeakTime, Line::Flooded, Line::Arrival];

impl Line {
    /// The map that it is kept for, unless every flood has it.
    pub fn map(self) -> Option<MapKind> {
        match self {
            Self::Depth | Self::Carry => None,
            Self::Speed2 => Some(MapKind::MaxSpeed),
            Self::Hazard2 => Some(MapKind::MaxHazard),
            Self::Arrival => Some(MapKind::Arrival),
            Self::PeakTime => Some(MapKind::TimeOfPeak),
            Self::Flooded => Some(MapKind::Duration),
        }
    }

    /// What it holds for a cell that has never been wet.
    pub fn blank(self) -> f32 {
        if matches!(self, Self::Arrival | Self::PeakTime) { f32::INFINITY } else { 0.0 }
    }
}

/// The lines that a flood keeps.
#[derive(Clone, Copy)]
pub struct Lines {
    /// Each one's place in a row.
    places: [Option<u8>; ALL.len()],
    /// How many there are.
    pub count: u8,
}

/// The patches that [rested](super::resting) in the last task, given the records of their row. A row with none has none.
#[inline(always)]
pub(super) fn resting(band: &[f32]) -> Cols {
    Cols(band.first_chunk::<4>().map_or(0, |&bits| bytemuck::cast(bits)))
}

/// Notes them.
#[inline(always)]
pub(super) fn set_resting(band: &mut [f32], cols: Cols) {
    band[..4].copy_from_slice(&bytemuck::cast::<_, [f32; 4]>(cols.0));
}

impl Lines {
    /// Those that a scenario needs.
    pub fn of(scenario: &Scenario) -> Self {
        let mut lines = Self { places: [None; _], count: 0 };
        let (is_mapped, flows) =
            (|line: &Line| line.map().is_none_or(|map| scenario.maps.contains(&map)), [Line::Speed2, Line::Hazard2]);
        // On pixels, either of those is drawn from both. A record that missed the flood's peak would be worse than none.
        let needs_both = scenario.subgrid.is_some() && flows.iter().any(is_mapped);
        let is_partner = |line: &Line| needs_both && flows.contains(line) && !state::lacks(scenario, *line);
        for line in ALL.into_iter().filter(|line| is_mapped(line) || is_partner(line)) {
            lines.places[line as usize] = Some(lines.count);
            lines.count += 1;
        }
        lines
    }

    /// Each of them.
    pub fn iter(self) -> impl Iterator<Item = Line> + Clone {
        ALL.into_iter().filter(move |&line| self.place(line).is_some())
    }

    /// Whether any needs the kernel to follow [times](super::times).
    #[inline(always)]
    pub fn are_timed(self) -> bool {
        self.place(Line::PeakTime).is_some() || self.place(Line::Flooded).is_some()
    }

    /// A line's place in a row, if it is kept.
    #[inline(always)]
    pub fn place(self, line: Line) -> Option<usize> {
        if line.map().is_none() { Some(line as usize) } else { self.places[line as usize].map(usize::from) }
    }

    /// A line that is known to be kept, as a layer.
    #[inline(always)]
    pub(super) fn layer(self, line: Line) -> Layer {
        Layer { place: self.place(line).expect("the line is kept"), of: self.count.into() }
    }

    /// Has the next task search a row of cells, whose water has been changed between tasks.
    pub fn stir(self, block: &Block, tile: &mut [f32], row: usize) {
        set_resting(&mut tile[self.at(block, Line::Depth, row / SIDE * SIDE, 0)..], Cols::default());
    }

    /// The length of a row.
    #[inline(always)]
    pub fn pitch(self, block: &Block) -> usize {
        usize::from(self.count) * block.stride
    }

    /// The length of a block's tile.
    pub fn tile_len(self, block: &Block) -> usize {
        block.rows.next_multiple_of(SIDE) * self.pitch(block)
    }

    /// Where a line's value is for a cell, by its row and column in the water tile, if the line is kept.
    #[inline(always)]
    pub fn find(self, block: &Block, line: Line, row: usize, col: usize) -> Option<usize> {
        Some((row - block.halo) * self.pitch(block) + self.place(line)? * block.stride + col)
    }

    /// Likewise, for a line that is known to be kept.
    #[inline(always)]
    pub fn at(self, block: &Block, line: Line, row: usize, col: usize) -> usize {
        self.find(block, line, row, col).expect("the line is kept")
    }

    /// Where such a line has a row of the block's own cells.
    pub fn own(self, block: &Block, line: Line, row: usize) -> Range<usize> {
        let start = self.at(block, line, row, block.halo);
        start..start + block.cols
    }

    /// Turns a tile of zeros into the records of a block that has never been wet.
    pub fn clear(self, block: &Block, tile: &mut [f32]) {
        let lines = tile.chunks_mut(block.stride).zip(self.iter().cycle());
        lines.filter(|(_, line)| line.blank() != 0.0).for_each(|(values, line)| values.fill(line.blank()));
    }

    /// Starts the records from the water as it is at a time. The carry stays.
    pub fn begin(self, block: &Block, (water, time_s): (&[f32], f32), flooded_m: f32, tile: &mut [f32]) {
        for (row, line) in ground::own_rows(block).flat_map(|row| self.iter().map(move |line| (row, line))) {
            let depths = &water[block.at(DEPTH, (row - block.halo) as isize, 0)..][..block.cols];
            let values = &mut tile[self.own(block, line, row)];
            match line {
                Line::Carry => {}
                Line::Depth => values.copy_from_slice(depths),
                Line::Speed2 | Line::Hazard2 => values.fill(0.0),
                Line::Arrival | Line::PeakTime | Line::Flooded => {
                    let from_m = if line == Line::PeakTime { 0.0_f32.next_up() } else { flooded_m };
                    for (value, &depth) in values.iter_mut().zip(depths) {
                        *value = if depth >= from_m { time_s } else { line.blank() };
                    }
                }
            }
        }
    }

    /// Where the bed has fallen, adds that to the greatest depth of a cell that was flooded, so that its mark keeps its level.
    pub fn keep_marks(self, block: &Block, tile: &mut [f32], [before, after]: [&[f32]; 2], flooded_m: f32) {
        for (row, col) in ground::own_rows(block).flat_map(|row| ground::own_cols(block).map(move |col| (row, col))) {
            let (peak, cell) = (&mut tile[self.at(block, Line::Depth, row, col)], row * block.stride + col);
            if *peak >= flooded_m {
                *peak += before[cell] - after[cell];
            }
        }
    }
}
