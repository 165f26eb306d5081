//! The tasks behind a picture: owners shrink their chunks, and one task draws the pieces.

use ledgerline::raw::Rows;
use ledgerline::{Flow, Group, Result, Tile};

use super::layout::CHUNK_SIDE;
use super::render::{self, Scene, deeper};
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
        let (means, deepest) = out.split_at_mut(pixels.cells());
        let mut rows = heights.chunks(cells.cols).zip(depths);
        let [mut sums, mut counts] = [0; 2].map(|_| vec![0.0; cells.cols]);
        let mut most = vec![0.0f32; cells.cols];
        for (means, deepest) in means.chunks_mut(pixels.cols).zip(deepest.chunks_mut(pixels.cols)) {
            // Down the columns first, which the compiler can do in vectors.
            for (heights, depths) in rows.by_ref().take(self.factor) {
                for ((sum, count), height) in sums.iter_mut().zip(&mut counts).zip(heights) {
                    *sum += if height.is_nan() { 0.0 } else { *height };
                    *count += if height.is_nan() { 0.0 } else { 1.0 };
                }
                most.iter_mut().zip(depths).for_each(|(most, depth)| *most = deeper(*most, depth));
            }
            for (mean, (sums, counts)) in means.iter_mut().zip(sums.chunks(self.factor).zip(counts.chunks(self.factor)))
            {
                let count: f64 = counts.iter().sum();
                // The NaN of 0/0 has another sign on other CPUs, and tiles must have the same bits on all.
                *mean = if count == 0.0 { f32::NAN } else { (sums.iter().sum::<f64>() / count) as f32 };
            }
            for (deepest, depths) in deepest.iter_mut().zip(most.chunks(self.factor)) {
                *deepest = depths.iter().fold(0.0, deeper);
            }
            sums.fill(0.0);
            counts.fill(0.0);
            most.fill(0.0);
        }
    }
}

/// The shaded ground of a grid's picture as a PNG of its own, and the cells along each of its pixels. What was under water is plain.
pub fn ground_of_picture(png: &[u8], grid: &Grid) -> Result<(Vec<u8>, usize)> {
    let thumbnail = Thumbnail::of(grid);
    Ok((render::ground(png, thumbnail.pixels(grid.window()))?, thumbnail.factor))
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
