//! Maps as the page has them: whole numbers on at most a few million pixels.

use anyhow::Result;
use ledgerline_flood_io::{Grid, Raster, Window};
use serde_json::{Value, json};

/// What a browser draws at once.
const PIXELS_MAX: usize = 5 << 20;
const SIDE_MAX: usize = 16_384;
/// About so many rows and columns are read at a time.
const PIECE: usize = 1024;
const NODATA: i16 = i16::MIN;

/// The cells along a pixel's side.
fn factor(grid: &Grid) -> usize {
    let fits = |&factor: &usize| {
        let Window { rows, cols, .. } = grid.window().shrunk(factor);
        rows * cols <= PIXELS_MAX && rows.max(cols) <= SIDE_MAX
    };
    (1..).find(fits).expect("one pixel fits")
}

/// What all maps share. `ground` has its picture's parcel, and the cells along a pixel of that.
pub fn describe(raster: &Raster, ground: Option<(usize, usize)>) -> Value {
    let grid = raster.grid();
    json!({
        "rows": grid.rows, "cols": grid.cols, "west": grid.west, "north": grid.north, "cell": grid.cell_width,
        "unit_m": grid.unit_m, "epsg": raster.crs().epsg, "factor": factor(grid),
        "ground": ground.map(|(parcel, factor)| json!({ "parcel": parcel, "factor": factor })),
    })
}

/// Each pixel's low byte and then each one's high byte, and the value of 1. A pixel has the greatest value of its cells,
/// since any other would hide a narrow river, or a rise beside a fall.
pub fn shrunk(raster: &Raster, name: &str) -> Result<(Vec<u8>, f64)> {
    let (grid, step) =
        (raster.grid(), if name == "level_change.tif" || name == "flooded_share.tif" { 0.001 } else { 0.01 });
    let (factor, all) = (factor(grid), grid.window().shrunk(factor(grid)));
    let side = PIECE.div_ceil(factor);
    let pieces = all
        .blocks_touched(side, side)
        .flat_map(|(row, col)| Window::new(row * side, col * side, side, side).overlap(all));
    let pieces = Vec::from_iter(pieces);
    let shrink = |piece: &Window| {
        let (cells, mut pixels) = (piece.refined(factor), vec![f64::NAN; piece.cells()]);
        for (row, values) in raster.read(cells).map_err(anyhow::Error::msg)?.chunks(cells.cols).enumerate() {
            for (pixel, values) in pixels[row / factor * piece.cols..].iter_mut().zip(values.chunks(factor)) {
                *pixel = values.iter().copied().fold(*pixel, f64::max);
            }
        }
        anyhow::Ok(Vec::from_iter(
            pixels.iter().map(|it| if it.is_nan() { NODATA } else { ((it / step).round() as i16).max(-i16::MAX) }),
        ))
    };
    let mut bytes = vec![0; 2 * all.cells()];
    for (piece, pixels) in pieces.iter().zip(ledgerline_files::in_parallel(&pieces, shrink)?) {
        for (at, pixel) in all.spans(*piece, all.cols).flatten().zip(pixels) {
            [bytes[at], bytes[all.cells() + at]] = pixel.to_le_bytes();
        }
    }
    Ok((bytes, step))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_map_keeps_its_narrowest_river_and_a_rise_beside_a_fall() {
        let value = |row, col| {
            if col == 2500 {
                1.2344
            } else if row == 2600 || col == 2501 {
                -2.0
            } else if row < 2 {
                f64::NAN
            } else {
                0.01
            }
        };
        let raster = Raster::from_fn(Grid::new(2601, 2700, 1.0), move |cell| value(cell.row, cell.col));
        let (bytes, step) = shrunk(&raster, "level_change.tif").unwrap();
        assert_eq!((bytes.len(), step), (2 * 1301 * 1350, 0.001));
        let at = |(row, col): (usize, usize)| {
            i16::from_le_bytes([0, 1301 * 1350].map(|half| bytes[half + row * 1350 + col]))
        };
        assert_eq!([(0, 0), (0, 1250), (700, 1250), (700, 9), (1300, 1349)].map(at), [NODATA, 1234, 1234, 10, -2000]);
    }
}
