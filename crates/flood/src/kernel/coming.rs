//! Asking for a block's rows before they are needed.
//!
//! Loading and storing a row of patches is too quick to wait for main memory. So the requests for the next rows are spread
//! evenly between the loops that compute. Where there is little to compute, the rest are made at once, which is still several
//! times as fast as missing each line in turn.

use ledgerline::grid::prefetch;

use super::bands::Bands;
use super::cols::{Cols, MOST};
use super::copy::Inputs;
use super::records::{self, Line};
use super::vector::{CELLS, SIDE};
use super::{Constants, Tiles, Work, resting, soil};

/// Some of one layer in a row of patches.
struct Wanted {
    /// Its address, which is only ever prefetched.
    start: usize,
    /// The bytes from each of its rows of cells to the next.
    pitch: usize,
    /// A bit for each cache line of such a row.
    lines: u32,
}

/// What has yet to be asked for.
#[derive(Default)]
pub struct Coming {
    /// The last is next.
    wanted: Vec<Wanted>,
    /// The cache lines to ask for at each turn, in each row of cells.
    at_once: u32,
    /// The turns that there have been since the last rows were expected.
    turns: u32,
}

/// The cache lines of a row of cells that have any of some patches.
#[inline(always)]
fn lines_of(Cols(cols): Cols) -> u32 {
    const _: () = assert!(MOST * SIDE == u32::BITS as usize * CELLS);
    let packed = |cols: u64| {
        let mut bits = (cols | cols >> 1 | cols >> 2 | cols >> 3) & 0x1111_1111_1111_1111;
        bits = (bits | bits >> 3) & 0x0303_0303_0303_0303;
        bits = (bits | bits >> 6) & 0x000f_000f_000f_000f;
        bits = (bits | bits >> 12) & 0x0000_00ff_0000_00ff;
        (bits | bits >> 24) as u32 & 0xffff
    };
    packed(cols as u64) | packed((cols >> 64) as u64) << 16
}

impl Coming {
    /// Goes on to the patches that are next to be `loaded` and `stored`, each given by their row and columns.
    pub fn expect(
        &mut self,
        (Work { block, walls, .. }, constants): (&Work<'_>, &Constants),
        (bands, tiles): (&Bands<'_>, &Tiles<'_>),
        loaded: (usize, Cols),
        stored: (usize, Cols),
    ) {
        self.ask(u32::MAX);
        let (stride, mut all) = (block.stride * size_of::<f32>(), 0);
        // Of a `band` with so many layers, it wants the `first` few.
        let mut want = |band: &[f32], [first, layers]: [usize; 2], lines: u32| {
            for layer in (0..first).rev().filter(|_| lines != 0 && !band.is_empty()) {
                self.wanted.push(Wanted {
                    start: band.as_ptr().addr() + layer * stride,
                    pitch: layers * stride,
                    lines,
                });
                all += lines.count_ones();
            }
        };
        let ((row, cols), count) = (stored, usize::from(constants.lines.count));
        want(bands.records(row), [constants.lines.place(Line::Arrival).unwrap_or(count), count], lines_of(cols));
        if let (row, cols) = loaded
            && bands.all.contains(&row)
        {
            let (inputs, lines) = (Inputs::of(block, tiles, row), lines_of(cols));
            let soil = &inputs.soil[..constants.soil.map_or(0, soil::parameters)];
            soil.iter().chain([&inputs.n2, &inputs.bed]).for_each(|band| want(band, [1; 2], lines));
            walls.prefetch(row - 1, cols);
            // Rain is searched from side to side. The halo's water has only just been copied in.
            want(inputs.rain.unwrap_or_default(), [1; 2], lines_of(Cols::within(0..block.stride / SIDE)));
            let restless = resting::own_cols(block) - records::resting(bands.records(row));
            want(bands.water(row), [block.layers; 2], lines | lines_of(restless));
            prefetch(bands.records(row + 1), 0);
        }
        self.at_once = all.div_ceil(std::mem::take(&mut self.turns).max(1));
    }

    /// Asks for a few more cache lines.
    #[inline(always)]
    pub fn take_turn(&mut self) {
        self.turns += 1;
        self.ask(self.at_once);
    }

    #[inline(always)]
    fn ask(&mut self, count: u32) {
        let origin: &[u8] = &[];
        for _ in 0..count {
            let Some(Wanted { start, pitch, lines }) = self.wanted.last_mut() else { return };
            let first = (*start + lines.trailing_zeros() as usize * size_of::<[f32; CELLS]>())
                .wrapping_sub(origin.as_ptr().addr());
            (0..SIDE).for_each(|row| prefetch(origin, first.wrapping_add(row * *pitch)));
            *lines &= *lines - 1;
            if *lines == 0 {
                self.wanted.pop();
            }
        }
    }
}
