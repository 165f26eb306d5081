//! What the kernel knows of the pixels. These tables are part of a block's ground tile, so they are never sent or saved.
//!
//! Each patch has one table, and each *entry* of that has a value for each of the patch's cells:
//!
//! | entries | what they hold |
//! | --- | --- |
//! | one for each pixel | the mean height of the cell's lowest pixel, of its lowest two, and so on, over its bed |
//! | one for each strip of the east face, then of the south face | its height over the higher bed, the lowest first |
//! | as many again, if the roughness varies | 1 over each strip's Manning's n |
//! | one for the east face, and one for the south | its *widening*: the share by which its strips are wider than a pixel |
//!
//! A *strip* is the part of a face between two pixels. It is as high as the higher of their
//! [passes](ledgerline_flood_io::Pixels::raise_to_passes), so no water gets through a bank, wherever in a cell that
//! stands. But a pass may be one pixel wide. So all strips except the lowest are also as high as the ground on the way.
//!
//! A face beside a thin bank also gets the strips of the next face that are on its own side of that bank. It has no more
//! entries for that, so its strips are wider than a pixel. At [a gap](super::gates) in a thin wall they may be narrower.

use ledgerline::Result;
use ledgerline::grid::{Block, prefetch};
use ledgerline_flood_io::{Field, Scenario, Subgrid, Window};

use super::band::Band;
use super::outlets::Outlets;
use crate::Model;
use crate::ground::{self, OUTSIDE};
use crate::kernel::{SIDE, U, V};

/// A value for each cell of a patch.
pub type Entry = [f32; SIDE * SIDE];

/// The `PIXELS` of a loop that has no tables.
pub const NONE: usize = 0;
/// Those of one that takes cells of any side.
pub const ANY: usize = usize::MAX;

/// Runs the loop that suits some tables, by giving a constant their side. Cells of two pixels do so little with each entry
/// that they gain from loops of their own. The narrowest vectors go without, since they take longest to compile.
macro_rules! by_side {
    ($tables:expr, $pixels:ident => $work:expr) => {
        if const { S::f32s::LEN > 4 } && $tables.side() == 2 {
            const $pixels: usize = 2;
            $work
        } else {
            const $pixels: usize = $crate::subgrid::tables::ANY;
            $work
        }
    };
}
pub(crate) use by_side;

/// Which entries a table has.
#[derive(Clone, Copy, Default)]
pub struct Form {
    /// The pixels along a cell. It is 0 without sub-grid terrain.
    side: usize,
    has_roughness: bool,
}

/// The tables of a tile's patches. Without sub-grid terrain there are none.
#[derive(Clone, Copy, Default)]
pub struct Tables<'a> {
    form: Form,
    entries: &'a [Entry],
    /// The entries of a row of patches.
    pitch: usize,
}

/// That of one patch.
#[derive(Clone, Copy)]
pub struct Table<'a> {
    /// The mean heights.
    pub means: &'a [Entry],
    /// The strips of each layer of faces.
    pub strips: [&'a [Entry]; 2],
    /// Their roughness. It is empty if that is uniform.
    pub per_n: [&'a [Entry]; 2],
    /// Their widening.
    pub widening: &'a [Entry; 2],
}

impl Form {
    /// A scenario's.
    pub fn of(scenario: &Scenario) -> Self {
        let side = scenario.subgrid.as_ref().map_or(0, |subgrid| subgrid.side);
        Self { side, has_roughness: matches!(scenario.manning, Field::Raster(_)) }
    }

    /// That of a ground tile with so many values for each cell, which include its bed and its roughness.
    pub fn of_tile(values: usize) -> Self {
        let forms = Subgrid::SIDES.map(|side| [false, true].map(|has_roughness| Self { side, has_roughness }));
        let fits = |form: &Self| 1 + usize::from(form.has_roughness) + form.entries() == values;
        forms.into_iter().flatten().find(fits).unwrap_or_default()
    }

    /// How many there are.
    #[inline(always)]
    pub fn entries(self) -> usize {
        self.side * (self.side + if self.has_roughness { 4 } else { 2 }) + if self.side > 0 { 2 } else { 0 }
    }
}

impl<'a> Tables<'a> {
    /// Views those of a block.
    pub fn new(form: Form, block: &Block, values: &'a [f32]) -> Self {
        Self { form, entries: values.as_chunks().0, pitch: block.stride / SIDE * form.entries() }
    }

    /// Whether the flood has sub-grid terrain.
    #[inline(always)]
    pub fn are_some(&self) -> bool {
        self.form.side > 0
    }

    /// A copy of their values.
    pub fn copy(&self) -> Vec<f32> {
        self.entries.as_flattened().to_vec()
    }

    /// The pixels along a cell.
    #[inline(always)]
    pub fn side(&self) -> usize {
        self.form.side
    }

    /// The same for a loop that is [compiled](by_side) for `PIXELS`.
    #[inline(always)]
    pub fn known<const PIXELS: usize>(self) -> Self {
        if PIXELS == ANY { self } else { Self { form: Form { side: PIXELS, ..self.form }, ..self } }
    }

    /// Asks the CPU for a table that will soon be needed. It may be beyond the tile.
    #[inline(always)]
    pub fn prefetch(&self, row: usize, col: usize) {
        let first = row * self.pitch + col * self.form.entries();
        (first..first + self.form.entries()).for_each(|entry| prefetch(self.entries, entry));
    }

    /// The table in a row and column of patches.
    #[inline(always)]
    pub fn at(&self, row: usize, col: usize) -> Table<'a> {
        let (side, count) = (self.form.side, self.form.entries());
        let (means, rest) = self.entries[row * self.pitch + col * count..][..count].split_at(side * side);
        let (rest, widening) = rest.split_last_chunk().expect("a table ends with them");
        let (strips, per_n) = rest.split_at(2 * side);
        Table { means, strips: strips.split_at(side).into(), per_n: per_n.split_at(per_n.len() / 2).into(), widening }
    }
}

/// Fills a block's `tables` from the pixels as they are at a time, given its cells' beds. It does a `part` of the tile, by
/// the tile's rows and columns. If the roughness varies, `n2` gets each cell's mean, unless it is empty.
pub fn fill(
    model @ Model { scenario, .. }: &Model,
    (block, part, time_s): (&Block, Window, f64),
    bed: &[f32],
    n2: &mut [f32],
    tables: &mut [f32],
) -> Result<()> {
    let (tile, form @ Form { side, .. }, pixels) =
        (ground::window(block), Form::of(scenario), scenario.mapped_terrain(time_s));
    // No task depends on the halo's last row and column, or on a row that makes no whole patch.
    let used = Window::new(0, 0, tile.rows / SIDE * SIDE - 1, block.cols + 2 * block.halo - 1);
    let Some(part) = part.overlap(used) else { return Ok(()) };
    let (tables, mut sorted) = (tables.as_chunks_mut().0, vec![0.0; side * side]);
    for first in part.row_range().step_by(BAND) {
        let rows = BAND.min((part.row_range().end - first) as usize);
        let filled = Window { row: tile.row + first, col: tile.col + part.col, rows, cols: part.cols };
        let cells = filled.grown(1);
        let place = |cell: usize| {
            let [row, col] = [first as usize + cell / cells.cols, part.col as usize + cell % cells.cols];
            row.checked_sub(1).zip(col.checked_sub(1))
        };
        let bed = |cell: usize| place(cell).map(|(row, col)| bed[row * tile.cols + col]);
        if (0..cells.cells()).filter_map(bed).all(|bed| bed == OUTSIDE) {
            continue;
        }
        let band = Band::read(scenario, (&pixels, side), cells, bed)?.with(Outlets::of(model, cells)?);
        for cell in cells.spans(filled, cells.cols).flatten() {
            let (row, col) = place(cell).expect("it is in the tile");
            let table: &mut [Entry] = &mut tables[(row / SIDE * (tile.cols / SIDE) + col / SIDE) * form.entries()..];
            let mut set = |entry: usize, value: f32| table[entry][row % SIDE * SIDE + col % SIDE] = value;
            if band.beds[cell] < OUTSIDE {
                band.means(cell, &mut sorted).enumerate().for_each(|(entry, mean)| set(entry, mean));
                n2.get_mut(row * tile.cols + col).into_iter().zip(band.n2(cell)).for_each(|(n2, mean)| *n2 = mean);
            }
            for (layer, next) in [(U, cell + 1), (V, cell + cells.cols)] {
                let Some((strips, widening)) = band.strips(layer, [cell, next]) else { continue };
                set(form.entries() - 2 + layer, widening);
                for (entry, &[height, per_n]) in (side * (side + layer)..).zip(&strips[..side]) {
                    set(entry, height);
                    if form.has_roughness {
                        set(entry + 2 * side, per_n);
                    }
                }
            }
        }
    }
    Ok(())
}

/// The rows of cells whose pixels are held at once.
const BAND: usize = 16;
