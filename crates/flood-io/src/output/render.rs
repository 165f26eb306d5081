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
/// The ground is drawn in so many tints, by its height, and so many shades of each, by its slope.
const TINTS: u32 = 64;
const SHADES: u32 = 128;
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
    CLASSES.iter().map(|(least, _)| u8::from(depth_m >= *least)).sum()
}

/// The depths that each [`depth_class`] stands for.
pub(super) fn depth_key() -> Vec<String> {
    let classes = CLASSES.iter().map(|(least, _)| format!("from {least} m"));
    [format!("under {} m", CLASSES[0].0)].into_iter().chain(classes).collect()
}

/// Unlike `f32::max`, it is one instruction.
pub(super) fn deeper(most_m: f32, &depth_m: &f32) -> f32 {
    if depth_m > most_m { depth_m } else { most_m }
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
    scene.paint(|row, pixels| canvas.row(left, row * zoom, zoom, pixels));
    let top = height - KEY_HEIGHT + 10;
    draw_key(&mut canvas, top, scene.factor);
    draw_scale_bar(&mut canvas, width - MARGIN, top, scene.cell_m * scene.factor as f64 / zoom as f64);
    canvas.to_png()
}

/// Cuts the map of so many `pixels` out of a [`png`], and paints over its water.
pub(super) fn ground(png: &[u8], pixels: Window) -> ledgerline::Result<Vec<u8>> {
    let ((zoom, width, height), mut reader) =
        (frame(pixels), png::Decoder::new(std::io::Cursor::new(png)).read_info()?);
    if reader.info().size() != (width as u32, height as u32) || reader.info().color_type != png::ColorType::Rgb {
        return Err(ledgerline::Error::msg("it has not the size of its map"));
    }
    let mut bytes = vec![0; 3 * width * height];
    reader.next_frame(&mut bytes)?;
    let (palette, left, mut canvas) =
        (palette(), (width - pixels.cols * zoom) / 2, Canvas::new(pixels.cols, pixels.rows));
    let (waters, plain) = (&palette[(TINTS * SHADES) as usize + 1..], GROUND[0].map(|part| (0.93 * part) as u8));
    for (row, colours) in bytes.as_chunks::<3>().0.chunks(zoom * width).take(pixels.rows).enumerate() {
        let own = colours[left..].iter().step_by(zoom).take(pixels.cols);
        canvas.row(0, row, 1, &Vec::from_iter(own.map(|colour| if waters.contains(colour) { plain } else { *colour })));
    }
    Ok(canvas.to_png()?)
}

impl Scene {
    /// Gives each row's pixels to `put`. Each pass over a row is simple enough for the compiler to use vectors.
    fn paint(&self, mut put: impl FnMut(usize, &[[u8; 3]])) {
        let Window { rows, cols, .. } = self.pixels;
        let exaggeration = self.exaggeration();
        let (low, high) = self.extremes_m();
        let (relief, mut pixels) = ((high - low).max(1e-6), vec![[0; 3]; cols]);
        let palette = palette();
        for row in 0..rows {
            let ([east, south], depths_m) = (self.slopes(row), &self.depths_m[row * cols..][..cols]);
            let lit = east.iter().zip(&south).map(|(east, south)| facing(east * exaggeration, south * exaggeration));
            let colours = lit.zip(self.heights_m(row)).zip(depths_m).map(|((facing, height_m), depth_m)| {
                let dry = level((height_m - low) / relief, TINTS) * SHADES + level(facing, SHADES);
                let class = u32::from(depth_class(*depth_m));
                if (class > 0) | height_m.is_nan() { TINTS * SHADES + class } else { dry }
            });
            pixels
                .iter_mut()
                .zip(Vec::from_iter(colours))
                .for_each(|(pixel, colour)| *pixel = palette[colour as usize]);
            put(row, &pixels);
        }
    }

    fn heights_m(&self, row: usize) -> &[f32] {
        &self.heights_m[row * self.pixels.cols..][..self.pixels.cols]
    }

    /// The lowest height and the highest.
    fn extremes_m(&self) -> (f32, f32) {
        let (mut lows, mut highs) = (vec![f32::INFINITY; self.pixels.cols], vec![f32::NEG_INFINITY; self.pixels.cols]);
        for row in self.heights_m.chunks(self.pixels.cols) {
            for ((low, high), height_m) in lows.iter_mut().zip(&mut highs).zip(row) {
                (*low, *high) = (low.min(*height_m), high.max(*height_m));
            }
        }
        (lows.into_iter().fold(f32::INFINITY, f32::min), highs.into_iter().fold(f32::NEG_INFINITY, f32::max))
    }

    fn exaggeration(&self) -> f32 {
        let (mut sums, mut counts) = (vec![0.0; self.pixels.cols], vec![0.0; self.pixels.cols]);
        for row in 0..self.pixels.rows {
            let [east, south] = self.slopes(row);
            for ((sum, count), (east, south)) in sums.iter_mut().zip(&mut counts).zip(east.iter().zip(&south)) {
                *sum += if east.is_nan() { 0.0 } else { east.abs() + south.abs() };
                *count += if east.is_nan() { 0.0 } else { 1.0 };
            }
        }
        let [sum, count] = [sums, counts].map(|columns| columns.into_iter().map(f64::from).sum::<f64>());
        (SHADED_SLOPE / (sum / (count + 1e-9) + 1e-9) as f32).clamp(1.0, 100.0)
    }

    /// A row's rises to the east and to the south. A neighbour that is missing counts as level.
    fn slopes(&self, row: usize) -> [Vec<f32>; 2] {
        let (Window { rows, cols, .. }, here) = (self.pixels, self.heights_m(row));
        let (north, south) = (self.heights_m(row.saturating_sub(1)), self.heights_m((row + 1).min(rows - 1)));
        let (west, east) = ([&here[..1], &here[..cols - 1]].concat(), [&here[1..], &here[cols - 1..]].concat());
        let run_m = (2.0 * self.factor as f64 * self.cell_m) as f32;
        let slope = |from: &[f32], to: &[f32]| {
            let or = |height: f32, here: f32| if height.is_nan() | here.is_nan() { here } else { height };
            let rises = here.iter().zip(from).zip(to).map(|((&here, &from), &to)| or(to, here) - or(from, here));
            Vec::from_iter(rises.map(|rise| rise / run_m))
        };
        [slope(&west, &east), slope(north, south)]
    }
}

/// How squarely a slope faces a sun 45 degrees above the north-west, from -1 to 1.
fn facing(east: f32, south: f32) -> f32 {
    (0.5 * (east + south) + std::f32::consts::FRAC_1_SQRT_2) / (1.0 + east * east + south * south).sqrt()
}

/// The nearest of `count` levels from 0 to 1. NaN is at the first.
fn level(share: f32, count: u32) -> u32 {
    // Floats from 2^23 on are whole numbers, which their low bits hold. A cast would not be done in vectors.
    const WHOLE: f32 = 8_388_608.0;
    let share = if share > 0.0 { share.min(1.0) } else { 0.0 };
    (share * (count - 1) as f32 + WHOLE).to_bits() - WHOLE.to_bits()
}

/// Each tint of the ground in each shade, then white for no terrain, and then the classes of depth.
fn palette() -> Vec<[u8; 3]> {
    let ground = (0..TINTS).flat_map(|tint| {
        let place = (tint * (GROUND.len() as u32 - 1)) as f32 / (TINTS - 1) as f32;
        let below = (place as usize).min(GROUND.len() - 2);
        let colour = blend(GROUND[below], GROUND[below + 1], place - below as f32);
        (0..SHADES).map(move |shade| blend([0.0; 3], colour, 0.3 + 0.88 * shade as f32 / (SHADES - 1) as f32))
    });
    let colours = ground.chain([WHITE]).chain(CLASSES.map(|(_, colour)| colour));
    colours.map(|[red, green, blue]| [red as u8, green as u8, blue as u8]).collect()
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
