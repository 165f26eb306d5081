//! What the restart point keeps of a block: its own cells, with neither halo nor arrival times.
//!
//! The next sweep fills the halo. An arrival time is written once, when the greatest depth passes the depth of arrival,
//! so the kept greatest depths tell which times to forget. That leaves 28 of the 40 or more bytes that a cell's tiles have.

use std::ops::Range;

use ledgerline::grid::Block;

use crate::ground;
use crate::kernel::records::{self, ARRIVAL};

/// The length of a block's copy.
pub fn len(block: &Block) -> usize {
    (water_lines(block).count() + record_lines(block).count()) * block.cols
}

/// Makes it.
pub fn pack(block: &Block, water: &[f32], records: &[f32], copy: &mut [f32]) {
    let lines = water_lines(block).map(|line| &water[line]).chain(record_lines(block).map(|line| &records[line]));
    copy.chunks_exact_mut(block.cols).zip(lines).for_each(|(kept, line)| kept.copy_from_slice(line));
}

/// Takes a block's tiles back to it.
pub fn unpack(block: &Block, copy: &[f32], water: &mut [f32], records: &mut [f32], arrival_depth_m: f32) {
    let mut kept = copy.chunks_exact(block.cols);
    water.fill(0.0);
    water_lines(block).zip(&mut kept).for_each(|(line, kept)| water[line].copy_from_slice(kept));
    record_lines(block).zip(kept).for_each(|(line, kept)| records[line].copy_from_slice(kept));
    for row in ground::own_rows(block) {
        let peaks = records::row(block, records, row, &ground::own_cols(block));
        let later = peaks.arrival.iter_mut().zip(peaks.depth).filter(|(_, depth_m)| **depth_m < arrival_depth_m);
        later.for_each(|(arrival_s, _)| *arrival_s = records::blank(ARRIVAL));
    }
}

fn water_lines(block: &Block) -> impl Iterator<Item = Range<usize>> {
    let starts =
        (0..block.rows as isize).flat_map(move |row| (0..block.layers).map(move |layer| block.at(layer, row, 0)));
    starts.map(|start| start..start + block.cols)
}

fn record_lines(block: &Block) -> impl Iterator<Item = Range<usize>> {
    let lines = (0..records::pitch(block) / block.stride).filter(|&line| line != ARRIVAL);
    let starts = ground::own_rows(block)
        .flat_map(move |row| lines.clone().map(move |line| records::at(block, line, row, block.halo)));
    starts.map(|start| start..start + block.cols)
}
