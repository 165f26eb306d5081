//! A look at a flood while it runs: its gauges and a small map, for the page and `ps`.
//!
//! Each block's depths shrink to a list of *sights*, and lists are merged until one task can show them all. A sight is a
//! word: the number of a pixel or a gauge, from 1, above the bits of its depth. A list ends at the first word that is 0.

use std::sync::Arc;

use ledgerline::Screen;

use super::render::{deeper, depth_class, depth_key};
use crate::{Gauge, Grid, Window};

/// A run shows only so many figures, and the ledger needs some of them.
const GAUGES_SHOWN: usize = 48;

/// What is shown of a flood.
#[derive(Clone)]
pub struct Glance {
    gauges: Arc<[Gauge]>,
    /// Cells along a pixel's side.
    factor: usize,
    /// The whole map.
    pixels: Window,
}

impl Glance {
    /// That of a flood on `grid`.
    pub fn new(grid: &Grid, gauges: &[Gauge]) -> Self {
        let factor = grid.rows.max(grid.cols).div_ceil(Screen::MAP_SIDE_MAX);
        let gauges = gauges.iter().take(GAUGES_SHOWN).cloned().collect();
        Self { gauges, factor, pixels: pixels_of(grid.window(), factor) }
    }

    /// Takes back the readings of the gauges that `next`, which is shown in their place, doesn't have.
    pub fn give_way_to(&self, next: &Self, screen: &Screen) {
        for gauge in self.gauges.iter().filter(|gauge| next.gauges.iter().all(|it| it.name != gauge.name)) {
            screen.show(&format!("gauge {}", gauge.name), "not in this member");
        }
    }

    /// The most sights that so many blocks of these rows and columns can have.
    pub fn most_sights(&self, blocks: usize, (rows, cols): (usize, usize)) -> usize {
        let pixels = |cells: usize| (cells - 1).div_ceil(self.factor) + 1;
        self.pixels.cells().min(blocks * pixels(rows) * pixels(cols)) + self.gauges.len()
    }

    /// Lists the sights of some cells in a list of zeros. The rows of their `depths_m` are `stride` apart. `read`
    /// gives a gauge's reading, from its number and its cell's depth.
    pub fn shrink(
        &self,
        cells: Window,
        (depths_m, stride): (&[f32], usize),
        read: impl Fn(usize, f32) -> f32,
        list: &mut [u64],
    ) {
        let (factor, mut list) = (self.factor, list.iter_mut());
        let mut add = |place: usize, depth_m: f32| {
            if depth_m > 0.0 {
                *list.next().expect("it has room for all") = (place as u64 + 1) << 32 | u64::from(depth_m.to_bits());
            }
        };
        // Down the columns first, which the compiler can do in vectors.
        let mut columns = vec![0.0; cells.cols];
        for (row, line) in cells.row_range().zip(depths_m.chunks(stride)) {
            columns.iter_mut().zip(line).for_each(|(most, depth)| *most = deeper(*most, depth));
            if !(row as usize + 1).is_multiple_of(factor) && row + 1 < cells.row_range().end {
                continue;
            }
            // The block may begin partway through a pixel.
            let (first, rest) = columns.split_at(cells.cols.min(factor - cells.col as usize % factor));
            let places = row as usize / factor * self.pixels.cols + cells.col as usize / factor..;
            for (place, depths) in places.zip([first].into_iter().chain(rest.chunks(factor))) {
                add(place, depths.iter().fold(0.0, deeper));
            }
            columns.fill(0.0);
        }
        for (number, gauge) in self.gauges.iter().enumerate() {
            if let Some(cell) = cells.index_of(gauge.cell) {
                add(
                    self.pixels.cells() + number,
                    read(number, depths_m[cell / cells.cols * stride + cell % cells.cols]),
                );
            }
        }
    }

    /// Fills a list of zeros with the deepest sight of each pixel and gauge in `lists`.
    pub fn merge<'a>(lists: impl Iterator<Item = &'a [u64]>, merged: &mut [u64]) {
        let mut all = Vec::from_iter(sights(lists));
        // The bits of depths above 0 sort as the depths do.
        all.sort_unstable_by(|a, b| b.cmp(a));
        all.dedup_by_key(|sight| *sight >> 32);
        merged[..all.len()].copy_from_slice(&all);
    }

    /// Shows the sights in `lists`, which are those at `time`. All else is dry.
    pub fn show<'a>(&self, screen: &Screen, lists: impl Iterator<Item = &'a [u64]>, time: &str) {
        let depths_m = self.depths_m(lists);
        let (pixels, readings) = depths_m.split_at(self.pixels.cells());
        let shades = Vec::from_iter(pixels.iter().copied().map(depth_class));
        screen.show_map_with_key(&format!("Depth at {time}"), self.pixels.cols, &shades, depth_key());
        if !self.gauges.is_empty() {
            screen.show("gauges read at", time);
        }
        for (gauge, depth_m) in self.gauges.iter().zip(readings) {
            screen.show(&format!("gauge {}", gauge.name), format_args!("{depth_m:.2} m"));
        }
    }

    /// The depth of each pixel, and then of each gauge.
    fn depths_m<'a>(&self, lists: impl Iterator<Item = &'a [u64]>) -> Vec<f32> {
        let mut depths_m = vec![0.0; self.pixels.cells() + self.gauges.len()];
        for sight in sights(lists) {
            let most_m = &mut depths_m[(sight >> 32) as usize - 1];
            *most_m = deeper(*most_m, &f32::from_bits(sight as u32));
        }
        depths_m
    }
}

fn sights<'a>(lists: impl Iterator<Item = &'a [u64]>) -> impl Iterator<Item = u64> {
    lists.flat_map(|list| list.iter().copied().take_while(|&sight| sight > 0))
}

/// The pixels that hold any of these cells.
fn pixels_of(cells: Window, factor: usize) -> Window {
    let (row, col) = (cells.row as usize / factor, cells.col as usize / factor);
    let (rows, cols) = (cells.row_range().end as usize, cells.col_range().end as usize);
    Window::new(row, col, rows.div_ceil(factor) - row, cols.div_ceil(factor) - col)
}

#[cfg(test)]
mod tests {
    use ledgerline::grid::Layout;

    use super::*;
    use crate::Cell;

    #[test]
    fn merged_lists_give_each_pixels_greatest_depth_and_each_gauges_own() {
        let (rows, cols) = (300_usize, 700_usize);
        let depths_m = Vec::from_iter((0..rows * cols).map(|cell| (cell * 7919 % 1013).saturating_sub(900) as f32));
        let gauged =
            [0, 17 * cols + 3, rows * cols - 1].map(|from| (0..=from).rfind(|&at| depths_m[at] > 0.0).unwrap_or(0));
        let gauges = gauged.map(|at| Gauge { name: at.to_string(), cell: Cell { row: at / cols, col: at % cols } });
        let glance = Glance::new(&Grid::new(rows, cols, 1.0), &gauges);
        let mut right = vec![0.0_f32; glance.pixels.cells()];
        for (cell, &depth_m) in depths_m.iter().enumerate() {
            let pixel = cell / cols / glance.factor * glance.pixels.cols + cell % cols / glance.factor;
            right[pixel] = right[pixel].max(depth_m);
        }
        right.extend(gauged.map(|at| depths_m[at]));
        for size in [(4, 4), (13, 50), (rows, cols)] {
            let lists = Vec::from_iter(Layout::new(rows, cols).block(size.0, size.1).blocks().map(|block| {
                let mut list = vec![0; glance.most_sights(1, size)];
                let cells = Window::new(block.row, block.col, block.rows, block.cols);
                glance.shrink(
                    cells,
                    (&depths_m[block.row * cols + block.col..], cols),
                    |_, depth_m| depth_m,
                    &mut list,
                );
                list
            }));
            let merged = Vec::from_iter(lists.chunks(16).map(|lists| {
                let mut merged = vec![0; glance.most_sights(lists.len(), size)];
                Glance::merge(lists.iter().map(Vec::as_slice), &mut merged);
                merged
            }));
            assert!(glance.depths_m(merged.iter().map(Vec::as_slice)) == right, "with blocks of {size:?}");
        }
    }
}
