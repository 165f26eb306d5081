//! What the restart point keeps of a block: its own cells, with neither halo nor arrival times.
//!
//! The next sweep fills the halo. An arrival time is written once, when the greatest depth passes the depth of arrival,
//! so the kept greatest depths tell which times to forget. With the usual maps, that leaves 28 of the 40 or more bytes that a cell's tiles have.

use std::ops::Range;

use ledgerline::grid::Block;

use crate::ground;
use crate::kernel::records::{Line, Lines};

/// The length of a block's copy.
pub fn len(lines: Lines, block: &Block) -> usize {
    (water_lines(block).count() + record_lines(lines, block).count()) * block.cols
}

/// Makes it.
pub fn pack(lines: Lines, block: &Block, water: &[f32], records: &[f32], copy: &mut [f32]) {
    let lines =
        water_lines(block).map(|line| &water[line]).chain(record_lines(lines, block).map(|line| &records[line]));
    copy.chunks_exact_mut(block.cols).zip(lines).for_each(|(kept, line)| kept.copy_from_slice(line));
}

/// Takes a block's tiles back to it.
pub fn unpack(lines: Lines, block: &Block, copy: &[f32], water: &mut [f32], records: &mut [f32], arrival_depth_m: f32) {
    let mut kept = copy.chunks_exact(block.cols);
    water.fill(0.0);
    ground::own_rows(block).for_each(|row| lines.stir(block, records, row));
    water_lines(block).zip(&mut kept).for_each(|(line, kept)| water[line].copy_from_slice(kept));
    record_lines(lines, block).zip(kept).for_each(|(line, kept)| records[line].copy_from_slice(kept));
    for (row, col) in ground::own_rows(block).flat_map(|row| ground::own_cols(block).map(move |col| (row, col))) {
        if records[lines.at(block, Line::Depth, row, col)] < arrival_depth_m
            && let Some(arrival) = lines.find(block, Line::Arrival, row, col)
        {
            records[arrival] = Line::Arrival.blank();
        }
    }
}

/// Where a water tile has the block's own cells.
pub fn water_lines(block: &Block) -> impl Iterator<Item = Range<usize>> {
    let starts =
        (0..block.rows as isize).flat_map(move |row| (0..block.layers).map(move |layer| block.at(layer, row, 0)));
    starts.map(|start| start..start + block.cols)
}

fn record_lines(lines: Lines, block: &Block) -> impl Iterator<Item = Range<usize>> {
    let copied = lines.iter().filter(|&line| line != Line::Arrival);
    ground::own_rows(block).flat_map(move |row| copied.clone().map(move |line| lines.own(block, line, row)))
}
