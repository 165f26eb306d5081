//! A look at a flood while it runs: its gauges and a small map, for the page and `ps`.
//!
//! Each block's owner shrinks its depths, and one task shows them all. Nothing is read, so no node waits for a glance.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline::{Flow, Screen, Tile};

use super::maps::Plane;
use super::render::{deeper, depth_class};
use crate::{Gauge, Grid, Window};

/// A run shows only so many figures, and the ledger needs some of them.
const GAUGES_SHOWN: usize = 48;

/// Adds the tasks that show a flood. Each glance overwrites the tiles of the last.
pub struct Glances {
    grid: Grid,
    gauges: Arc<[Gauge]>,
    /// Cells along a pixel's side.
    factor: usize,
    /// By its block's first row and column, the tile with a block's pixels and then its gauges' depths.
    tiles: BTreeMap<(isize, isize), Tile<f32>>,
    /// Holds nothing, but a task must have an output.
    shown: Option<Tile<u8>>,
}

impl Glances {
    /// Those of a flood on `grid`.
    pub fn new(grid: &Grid, gauges: &[Gauge]) -> Self {
        let factor = grid.rows.max(grid.cols).div_ceil(Screen::MAP_SIDE_MAX);
        let gauges = gauges.iter().take(GAUGES_SHOWN).cloned().collect();
        Self { grid: *grid, gauges, factor, tiles: BTreeMap::new(), shown: None }
    }

    /// Takes back the readings of the gauges that `next`, which is shown in their place, doesn't have.
    pub fn give_way_to(&self, next: &Self, flow: &mut Flow) {
        for gauge in self.gauges.iter().filter(|gauge| next.gauges.iter().all(|it| it.name != gauge.name)) {
            flow.show(&format!("gauge {}", gauge.name), "not in this member");
        }
    }

    /// Shows the planes' present values, which are the depths at `time`. Cells that no plane covers are dry.
    pub fn take(&mut self, flow: &mut Flow, planes: &[Plane], time: String) {
        let (factor, mut parts, mut inputs) = (self.factor, Vec::new(), Vec::new());
        for &plane in planes {
            let Some(cells) = plane.cells.overlap(self.grid.window()) else { continue };
            let (pixels, gauges) = (pixels_of(cells, factor), self.gauges.clone());
            let length = pixels.cells() + gauges_in(&gauges, cells).count();
            let declare = || flow.tile(&format!("glance {} {}", cells.row, cells.col), length, plane.group);
            let tile = *self.tiles.entry((cells.row, cells.col)).or_insert_with(declare);
            flow.task("glance", (plane.tile.read(), tile.write()), move |(values, out)| {
                let (values, (deepest, readings)) = (&values[plane.start..], out.split_at_mut(pixels.cells()));
                // Down the columns first, which the compiler can do in vectors.
                let mut columns = vec![0.0; cells.cols];
                for (row, span) in cells.row_range().zip(plane.cells.spans(cells, plane.stride)) {
                    columns.iter_mut().zip(&values[span]).for_each(|(most, depth)| *most = deeper(*most, depth));
                    if !(row as usize + 1).is_multiple_of(factor) && row + 1 < cells.row_range().end {
                        continue;
                    }
                    // The block may begin partway through a pixel.
                    let (first, rest) = columns.split_at(cells.cols.min(factor - cells.col as usize % factor));
                    let line = &mut deepest[(row as usize / factor - pixels.row as usize) * pixels.cols..];
                    for (pixel, depths) in line.iter_mut().zip([first].into_iter().chain(rest.chunks(factor))) {
                        *pixel = depths.iter().fold(0.0, deeper);
                    }
                    columns.fill(0.0);
                }
                for (reading, (_, Gauge { cell, .. })) in readings.iter_mut().zip(gauges_in(&gauges, cells)) {
                    let place = plane.cells.index_of(*cell).expect("the gauge is in the block");
                    *reading = values[place / plane.cells.cols * plane.stride + place % plane.cells.cols];
                }
            });
            parts.push(cells);
            inputs.push(tile.read());
        }
        let Some(first) = planes.first() else { return };
        let shown = *self.shown.get_or_insert_with(|| flow.tile("glance", 8, first.group));
        let (screen, gauges, all) = (flow.screen(), self.gauges.clone(), pixels_of(self.grid.window(), factor));
        flow.task("show", (inputs, shown.write()), move |(inputs, _)| {
            let (mut shades, mut depths_m) = (vec![0; all.cells()], vec![0.0; gauges.len()]);
            for (&cells, input) in parts.iter().zip(inputs) {
                let pixels = pixels_of(cells, factor);
                let (deepest, readings) = input.split_at(pixels.cells());
                for (place, &depth_m) in all.spans(pixels, all.cols).flatten().zip(deepest) {
                    shades[place] = depth_class(depth_m).max(shades[place]);
                }
                gauges_in(&gauges, cells).zip(readings).for_each(|((gauge, _), depth_m)| depths_m[gauge] = *depth_m);
            }
            screen.show_map(&format!("Depth at {time}, from 5 cm (light) to over 10 m (dark)"), all.cols, &shades);
            if !gauges.is_empty() {
                screen.show("gauges read at", &time);
            }
            for (gauge, depth_m) in gauges.iter().zip(depths_m) {
                screen.show(&format!("gauge {}", gauge.name), format_args!("{depth_m:.2} m"));
            }
        });
    }
}

/// The pixels that hold any of these cells.
fn pixels_of(cells: Window, factor: usize) -> Window {
    let (row, col) = (cells.row as usize / factor, cells.col as usize / factor);
    let (rows, cols) = (cells.row_range().end as usize, cells.col_range().end as usize);
    Window::new(row, col, rows.div_ceil(factor) - row, cols.div_ceil(factor) - col)
}

fn gauges_in(gauges: &[Gauge], cells: Window) -> impl Iterator<Item = (usize, &Gauge)> {
    gauges.iter().enumerate().filter(move |(_, gauge)| cells.index_of(gauge.cell).is_some())
}
