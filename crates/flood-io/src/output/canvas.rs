//! An RGB image to draw on.

use noto_sans_mono_bitmap::{FontWeight, RasterHeight, get_raster, get_raster_width};

pub(super) type Colour = [f32; 3];

pub(super) const WHITE: Colour = [255.0; 3];
pub(super) const INK: Colour = [40.0, 44.0, 52.0];
pub(super) const LETTER_WIDTH: usize = get_raster_width(FontWeight::Regular, RasterHeight::Size20);

pub(super) struct Canvas {
    width: usize,
    pixels: Vec<[u8; 3]>,
}

pub(super) fn blend(from: Colour, to: Colour, share: f32) -> Colour {
    std::array::from_fn(|channel| from[channel] + (to[channel] - from[channel]) * share)
}

impl Canvas {
    pub fn new(width: usize, height: usize) -> Canvas {
        Canvas { width, pixels: vec![[255; 3]; width * height] }
    }

    pub fn rectangle(&mut self, x: usize, y: usize, width: usize, height: usize, colour: Colour) {
        for row in y..y + height {
            self.pixels[row * self.width..][x..x + width].fill(colour.map(|channel| channel as u8));
        }
    }

    /// Draws a row of pixels, each as a square of `zoom` by `zoom`.
    pub fn row(&mut self, x: usize, y: usize, zoom: usize, pixels: &[[u8; 3]]) {
        let line = y * self.width + x..y * self.width + x + zoom * pixels.len();
        match zoom {
            1 => self.pixels[line.clone()].copy_from_slice(pixels),
            _ => self.pixels[line.clone()].chunks_mut(zoom).zip(pixels).for_each(|(run, pixel)| run.fill(*pixel)),
        }
        (1..zoom).for_each(|below| self.pixels.copy_within(line.clone(), line.start + below * self.width));
    }

    /// Writes ASCII text, 20 pixels high, on a white background.
    pub fn text(&mut self, x: usize, y: usize, text: &str) {
        let glyphs = text.chars().filter_map(|letter| get_raster(letter, FontWeight::Regular, RasterHeight::Size20));
        for (place, glyph) in glyphs.enumerate() {
            for (row, inks) in glyph.rows().enumerate() {
                for (col, ink) in inks.iter().enumerate() {
                    let colour = blend(WHITE, INK, f32::from(*ink) / 255.0);
                    self.rectangle(x + place * LETTER_WIDTH + col, y + row, 1, 1, colour);
                }
            }
        }
    }

    pub fn to_png(&self) -> Result<Vec<u8>, png::EncodingError> {
        let mut bytes = Vec::new();
        let mut encoder = png::Encoder::new(&mut bytes, self.width as u32, (self.pixels.len() / self.width) as u32);
        encoder.set_color(png::ColorType::Rgb);
        // The stronger settings use zlib, whose output may depend on the CPU's instructions.
        encoder.set_deflate_compression(png::DeflateCompression::FdeflateUltraFast);
        encoder.set_filter(png::Filter::Paeth);
        let mut writer = encoder.write_header()?;
        writer.write_image_data(self.pixels.as_flattened())?;
        writer.finish()?;
        Ok(bytes)
    }
}
