//! The tasks behind a picture: owners shrink their chunks, and one task draws the pieces.

use ledgerline::raw::Rows;
use ledgerline::{Flow, Group, Result, Tile};

use super::layout::CHUNK_SIDE;
use super::render::{self, Scene};
use crate::{Grid, Raster, Window};

const PIXELS_ACROSS_MAX: usize = 1400;

/// How cells become pixels.
#[derive(Clone, Copy)]
pub(super) struct Thumbnail {
    /// Cells along a pixel's side. It divides a chunk's side, so no pixel needs two chunks.
    factor: usize,
}

impl Thumbnail {
    pub fn of(grid: &Grid) -> Thumbnail {
        Thumbnail { factor: grid.rows.max(grid.cols).div_ceil(PIXELS_ACROSS_MAX).next_power_of_two().min(CHUNK_SIDE) }
    }

    fn pixels(self, cells: Window) -> Window {
        cells.shrunk(self.factor)
    }

    /// Writes each pixel's mean height, NaN without terrain, and then each pixel's greatest depth. A mean depth would
    /// hide a river that is narrower than a pixel.
    pub fn shrink<'a>(self, cells: Window, heights: &[f64], depths: impl Iterator<Item = &'a [f32]>, out: &mut [f32]) {
        let pixels = self.pixels(cells);
        let mut sums = vec![(0.0, 0u32, 0.0f32); pixels.cells()];
        for (row, (heights, depths)) in heights.chunks(cells.cols).zip(depths).enumerate() {
            let runs = heights.chunks(self.factor).zip(depths.chunks(self.factor));
            for (pixel, (heights, depths)) in sums[row / self.factor * pixels.cols..].iter_mut().zip(runs) {
                for (height, depth) in heights.iter().zip(depths).filter(|(height, _)| !height.is_nan()) {
                    *pixel = (pixel.0 + height, pixel.1 + 1, pixel.2.max(*depth));
                }
            }
        }
        for (pixel, (sum, count, depth)) in sums.into_iter().enumerate() {
            // The NaN of 0/0 has another sign on other CPUs, and tiles must have the same bits on all.
            out[pixel] = if count == 0 { f32::NAN } else { (sum / f64::from(count)) as f32 };
            out[pixels.cells() + pixel] = depth;
        }
    }
}

/// A picture whose parts are being declared.
pub(super) struct Picture {
    file: String,
    grid: Grid,
    parts: Vec<(Window, Tile<f32>)>,
    group: Option<Group>,
}

impl Picture {
    pub fn new(file: &str, terrain: &Raster) -> Picture {
        Picture { file: file.to_owned(), grid: *terrain.grid(), parts: Vec::new(), group: None }
    }

    /// Declares the tile for a chunk's [`Thumbnail::shrink`].
    pub fn part(&mut self, flow: &mut Flow, cells: Window, group: Group) -> Tile<f32> {
        let pixels = Thumbnail::of(&self.grid).pixels(cells);
        let tile = flow.tile(&format!("{}[{}]", self.file, self.parts.len()), 2 * pixels.cells(), group);
        self.parts.push((pixels, tile));
        self.group.get_or_insert(group);
        tile
    }

    /// A tile's size is fixed before its task runs, and a PNG's is not. So the PNG is drawn into a roomy tile.
    pub fn draw(self, flow: &mut Flow) -> Drawing {
        let Picture { file, grid, parts, group } = self;
        let (group, thumbnail) = (group.expect("a grid has a chunk"), Thumbnail::of(&grid));
        let all = thumbnail.pixels(grid.window());
        let draft = flow.tile::<u8>(&format!("{file} draft"), render::png_bytes_max(all), group);
        let length = flow.tile::<u64>(&format!("{file} length"), 1, group);
        let inputs: Vec<_> = parts.iter().map(|(_, tile)| tile.read()).collect();
        flow.task("draw", (inputs, draft.write(), length.fill()), move |(inputs, draft, length)| -> Result<()> {
            let (mut heights_m, mut depths_m) = (vec![0.0; all.cells()], vec![0.0; all.cells()]);
            for (&(pixels, _), input) in parts.iter().zip(inputs) {
                for (whole, part) in [&mut heights_m, &mut depths_m].into_iter().zip(input.chunks(pixels.cells())) {
                    all.spans(pixels, all.cols)
                        .zip(part.chunks(pixels.cols))
                        .for_each(|(to, row)| whole[to].copy_from_slice(row));
                }
            }
            let png = render::png(&Scene {
                pixels: all,
                factor: thumbnail.factor,
                cell_m: grid.cell_m(),
                heights_m,
                depths_m,
            })?;
            draft[..png.len()].copy_from_slice(&png);
            length[0] = png.len() as u64;
            Ok(())
        });
        Drawing { file, draft, length }
    }
}

/// A picture whose task is in the list.
pub(super) struct Drawing {
    file: String,
    draft: Tile<u8>,
    length: Tile<u64>,
}

impl Drawing {
    /// Waits until it is drawn. Only its length goes to all nodes.
    pub fn export(self, flow: &mut Flow) -> Result<()> {
        let length = flow.read(self.length)?[0] as usize;
        flow.export_rows_raw(self.draft.id(), Rows::whole(0, length), &self.file, 0)
    }
}
