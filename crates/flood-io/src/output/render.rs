//! Draws water depths over shaded terrain, with a key and a scale bar, in arithmetic that is the same on every CPU.

use super::canvas::{Canvas, Colour, INK, LETTER_WIDTH, WHITE, blend};
use crate::Window;

/// The least depth of each class, in metres. They are fixed, so that two runs' pictures can be compared.
const CLASSES: [(f32, Colour); 8] = [
    (0.05, [176.0, 226.0, 244.0]),
    (0.1, [132.0, 203.0, 238.0]),
    (0.25, [86.0, 174.0, 228.0]),
    (0.5, [48.0, 141.0, 212.0]),
    (1.0, [28.0, 107.0, 190.0]),
    (2.0, [22.0, 72.0, 158.0]),
    (5.0, [30.0, 40.0, 116.0]),
    (10.0, [62.0, 12.0, 84.0]),
];
/// The ground's colours from its lowest point to its highest.
const GROUND: [Colour; 4] =
    [[196.0, 208.0, 168.0], [218.0, 214.0, 176.0], [216.0, 196.0, 166.0], [240.0, 234.0, 226.0]];
/// Gentler terrain is exaggerated to this mean slope, or a flood plain would show no relief.
const SHADED_SLOPE: f32 = 0.3;
/// A smaller map is enlarged, by a whole factor, towards this size.
const ENLARGED_SIDE: usize = 1000;
const WIDTH_MIN: usize = 700;
const KEY_HEIGHT: usize = 92;
const MARGIN: usize = 16;
const CLASS_WIDTH: usize = 56;

/// What a picture shows, pixel by pixel.
pub(super) struct Scene {
    pub pixels: Window,
    /// Cells along a pixel's side.
    pub factor: usize,
    pub cell_m: f64,
    /// NaN where there is no terrain.
    pub heights_m: Vec<f32>,
    pub depths_m: Vec<f32>,
}

/// How many of the classes' least depths this one reaches.
pub(super) fn depth_class(depth_m: f32) -> u8 {
    CLASSES.partition_point(|(least, _)| depth_m >= *least) as u8
}

/// The enlargement, and the image's width and height.
fn frame(pixels: Window) -> (usize, usize, usize) {
    let zoom = (ENLARGED_SIDE / pixels.rows.max(pixels.cols)).max(1);
    (zoom, (pixels.cols * zoom).max(WIDTH_MIN), pixels.rows * zoom + KEY_HEIGHT)
}

/// The encoder stores rows as they are rather than let them grow, at a few bytes for each 64 KiB.
pub(super) fn png_bytes_max(pixels: Window) -> usize {
    let (_, width, height) = frame(pixels);
    (3 * width + 8) * height + 1024
}

pub(super) fn png(scene: &Scene) -> Result<Vec<u8>, png::EncodingError> {
    let (zoom, width, height) = frame(scene.pixels);
    let mut canvas = Canvas::new(width, height);
    let left = (width - scene.pixels.cols * zoom) / 2;
    for (cell, colour) in scene.pixels.each_cell().zip(scene.colours()) {
        canvas.rectangle(left + cell.col * zoom, cell.row * zoom, zoom, zoom, colour);
    }
    let top = height - KEY_HEIGHT + 10;
    draw_key(&mut canvas, top, scene.factor);
    draw_scale_bar(&mut canvas, width - MARGIN, top, scene.cell_m * scene.factor as f64 / zoom as f64);
    canvas.to_png()
}

impl Scene {
    fn colours(&self) -> impl Iterator<Item = Colour> {
        let slopes: Vec<[f32; 2]> = self.pixels.each_cell().map(|cell| self.slope(cell.row, cell.col)).collect();
        let steepness = slopes.iter().filter(|[east, _]| !east.is_nan()).map(|[east, south]| east.abs() + south.abs());
        let (sum, count) = steepness.fold((0.0, 1e-9), |(sum, count), slope| (sum + f64::from(slope), count + 1.0));
        let exaggeration = (SHADED_SLOPE / (sum / count + 1e-9) as f32).clamp(1.0, 100.0);
        let low = self.heights_m.iter().copied().fold(f32::INFINITY, f32::min);
        let relief = (self.heights_m.iter().copied().fold(low, f32::max) - low).max(1e-6);
        slopes.into_iter().zip(&self.heights_m).zip(&self.depths_m).map(move |((slope, height), depth)| {
            let light = light(slope.map(|slope| slope * exaggeration));
            match CLASSES.iter().rfind(|(least, _)| depth >= least) {
                _ if height.is_nan() => WHITE,
                Some((_, water)) => *water,
                None => ground((height - low) / relief).map(|channel| channel * light),
            }
        })
    }

    /// The rise to the east and to the south. A neighbour that is missing counts as level.
    fn slope(&self, row: usize, col: usize) -> [f32; 2] {
        let Window { rows, cols, .. } = self.pixels;
        let here = self.heights_m[row * cols + col];
        let at = |row: usize, col: usize| {
            let height = self.heights_m[row.min(rows - 1) * cols + col.min(cols - 1)];
            if height.is_nan() || here.is_nan() { here } else { height }
        };
        let rises =
            [at(row, col + 1) - at(row, col.saturating_sub(1)), at(row + 1, col) - at(row.saturating_sub(1), col)];
        rises.map(|rise| rise / (2.0 * self.factor as f64 * self.cell_m) as f32)
    }
}

/// The brightness of a slope under a sun 45 degrees above the north-west.
fn light([east, south]: [f32; 2]) -> f32 {
    let facing = (0.5 * (east + south) + std::f32::consts::FRAC_1_SQRT_2) / (1.0 + east * east + south * south).sqrt();
    0.3 + 0.88 * facing.max(0.0)
}

fn ground(share: f32) -> Colour {
    let place = share * (GROUND.len() - 1) as f32;
    let below = (place as usize).min(GROUND.len() - 2);
    blend(GROUND[below], GROUND[below + 1], place - below as f32)
}

fn draw_key(canvas: &mut Canvas, top: usize, factor: usize) {
    let note = if factor > 1 { format!(", deepest of {factor} x {factor} cells") } else { String::new() };
    canvas.text(2 * MARGIN, top, &format!("Maximum depth (m){note}"));
    for (class, (least, colour)) in CLASSES.iter().enumerate() {
        let (left, label) = (2 * MARGIN + class * CLASS_WIDTH, least.to_string());
        canvas.rectangle(left, top + 26, CLASS_WIDTH, 20, *colour);
        canvas.rectangle(left, top + 26, 1, 25, INK);
        canvas.text(left - label.len() * LETTER_WIDTH / 2, top + 52, &label);
    }
}

/// The longest bar of 1, 2 or 5 times a power of ten metres that fits.
fn draw_scale_bar(canvas: &mut Canvas, right: usize, top: usize, pixel_m: f64) {
    let lengths_mm = (0..12).flat_map(|power| [1, 2, 5].map(|digit| (digit * 10u64.pow(power)) as f64));
    let Some(length_mm) = lengths_mm.take_while(|length_mm| length_mm / 1e3 / pixel_m <= 180.0).last() else { return };
    let label = if length_mm < 1e6 { format!("{} m", length_mm / 1e3) } else { format!("{} km", length_mm / 1e6) };
    let length = (length_mm / 1e3 / pixel_m + 0.5) as usize;
    canvas.rectangle(right - length, top + 40, length, 6, INK);
    canvas.text(right - label.len() * LETTER_WIDTH, top + 52, &label);
}
