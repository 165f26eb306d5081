//! Finding the values of the [tables](super::tables) from the pixels.

use std::ops::Range;

use ledgerline::Result;
use ledgerline_flood_io::{Field, Pixels, Raster, Scenario, Window};

use super::gates::{Pixel, Surroundings};
use super::outlets::Outlets;
use crate::ground::OUTSIDE;
use crate::kernel::U;

/// A bank hides a strip from a cell if it stands over it by more than this.
const HIDING_M: f32 = 0.3;
/// Ground that stands over a strip by this share of a pixel's width turns the water. Lower ground holds it back.
const WALL: f64 = 0.5;

/// A gap of under this share of a pixel is rounding.
const HAIR: f32 = 0.01;

/// The highest of a cell's pixels that is over the next one by more than a wall's height.
fn top_of_wall(heights: &[f32], side: usize, wall_m: f32) -> f32 {
    let pairs =
        heights.chunks(side).flat_map(|row| row.iter().zip(&row[1..])).chain(heights.iter().zip(&heights[side..]));
    pairs.filter(|(a, b)| (*a - *b).abs() > wall_m).fold(f32::MIN, |top, (a, b)| top.max(a.max(*b)))
}

/// The ground under some rows of cells.
pub struct Band {
    side: usize,
    /// The cells of a row.
    cols: usize,
    /// A rise of more than this is a wall.
    wall_m: f32,
    /// Each cell's bed.
    pub beds: Vec<f32>,
    /// Its lowest pixel's height, which is above that where a culvert's invert has lowered the bed.
    floors: Vec<f32>,
    /// The column and the row of each cell's lowest pixel.
    lowest: Vec<[usize; 2]>,
    heights: Pixels,
    passes: Pixels,
    /// Manning's n, if it varies.
    manning: Option<Pixels>,
    outlets: Outlets,
    /// The top of each cell's highest wall, or the least number if it has none.
    tops: Vec<f32>,
    /// They are read if any has one.
    surroundings: Option<Surroundings>,
}

/// A strip that one face gives to the next.
struct Lent {
    line: usize,
    /// Its height over the datum, and its roughness.
    strip: [f32; 2],
    is_hidden_from_both: bool,
}

impl Band {
    /// Reads some `cells`, which have `side` pixels along them. One whose `bed` is not known has its lowest pixel's.
    pub fn read(
        scenario: &Scenario,
        (pixels, side): (&Raster, usize),
        cells: Window,
        bed: impl Fn(usize) -> Option<f32>,
    ) -> Result<Self> {
        let mut heights = Pixels::read(pixels, side, cells)?;
        let floors = Vec::from_iter((0..cells.cells()).map(|cell| heights.of(cell)[heights.lowest(cell)]));
        let beds = Vec::from_iter((0..cells.cells()).map(|cell| bed(cell).unwrap_or(floors[cell])));
        let wall_m = (WALL * pixels.grid().cell_m()) as f32;
        let tops = Vec::from_iter((0..beds.len()).map(|cell| top_of_wall(heights.of(cell), side, wall_m)));
        let has_wall = tops.iter().any(|top| (f32::MIN.next_up()..OUTSIDE).contains(top));
        let surroundings = has_wall.then(|| Surroundings::read(pixels, cells.refined(side))).transpose()?;
        let inside = (0..beds.len()).filter(|&cell| beds[cell] < OUTSIDE);
        let mut lowest = vec![[0; 2]; beds.len()];
        for cell in inside.clone() {
            let place = heights.lowest(cell);
            (heights.of_mut(cell)[place], lowest[cell]) = (beds[cell], [place % side, place / side]);
        }
        let mut passes = heights.clone();
        inside.for_each(|cell| passes.raise_to_passes(cell));
        let manning = match &scenario.manning {
            Field::Raster(raster) => Some(Pixels::read(raster, side, cells)?),
            Field::Uniform(_) => None,
        };
        Ok(Self {
            side,
            cols: cells.cols,
            wall_m,
            beds,
            floors,
            lowest,
            heights,
            passes,
            manning,
            outlets: Outlets::default(),
            tops,
            surroundings,
        })
    }

    /// The same, once it knows the outlets of its cells.
    pub fn with(self, outlets: Outlets) -> Self {
        Self { outlets, ..self }
    }

    /// A cell's mean heights. `sorted` is room for its pixels.
    pub fn means(&self, cell: usize, sorted: &mut [f32]) -> impl Iterator<Item = f32> {
        sorted.iter_mut().zip(self.heights.of(cell)).for_each(|(over, height)| *over = height - self.beds[cell]);
        sorted.sort_unstable_by_key(|over| over.to_bits().cast_signed());
        sorted.iter().zip(1..).scan(0.0, |sum, (&over, count)| {
            *sum += f64::from(over);
            Some((*sum / f64::from(count)) as f32)
        })
    }

    /// The mean of its pixels' n², if that varies.
    pub fn n2(&self, cell: usize) -> Option<f32> {
        let valid =
            self.manning.as_ref()?.of(cell).iter().zip(self.heights.of(cell)).filter(|(_, height)| **height < OUTSIDE);
        let (sum, count) = valid.fold((0.0, 0.0), |(sum, count), (n, _)| (sum + n * n, count + 1.0));
        Some(sum / count)
    }

    /// The height and the roughness of each strip between two `cells`, the lowest first, and their widening.
    /// `None` if both cells are outside. The first is not on the band's rim.
    pub fn strips(&self, layer: usize, cells: [usize; 2]) -> Option<([[f32; 2]; 8], f32)> {
        let (side, aside) = (self.side, if layer == U { self.cols } else { 1 });
        let bed = cells.iter().map(|&cell| self.beds[cell]).filter(|&bed| bed < OUTSIDE).reduce(f32::max)?;
        let (mut strips, mut sill, mut gained) = ([[OUTSIDE, 1.0]; 8], OUTSIDE, Vec::new());
        let over_bed = |[height, per_n]: [f32; 2]| [height - bed, per_n];
        for (line, strip) in strips[..side].iter_mut().enumerate() {
            let Some(beside) = self.beside(layer, cells, line) else { continue };
            let [a, b] = beside.map(|(cell, pixel)| self.passes.of(cell)[pixel]);
            let [height, per_n] = self.strip(layer, line, beside, a.max(b));
            let wall = if beside[0].0 == beside[1].0 { height } else { self.across_line(layer, cells, line, a.max(b)) };
            (*strip, sill) = (over_bed([height.max(wall), per_n]), sill.min(a.max(b) - bed));
        }
        // At an outlet, the face goes on over nodata as it was at its last pixel.
        for is_last in [false, true].into_iter().filter(|&is_last| self.outlets.ends(layer, cells[1], is_last)) {
            let lines = (0..side).map(|step| if is_last { side - 1 - step } else { step });
            let is_shut = |&line: &usize| self.beside(layer, cells, line).is_none();
            if let Some(last) = lines.clone().find(|line| !is_shut(line)) {
                lines.take_while(is_shut).for_each(|line| strips[line] = strips[last]);
            }
        }
        for others in [cells.map(|cell| cell - aside), cells.map(|cell| cell + aside)] {
            gained.extend(self.lent(layer, others, cells).into_iter().map(|lent| over_bed(lent.strip)));
            // One that a cell does reach still takes the water that tops the bank.
            let lost = self.lent(layer, cells, others).into_iter().filter(|lent| lent.is_hidden_from_both);
            lost.for_each(|lent| strips[lent.line][0] = OUTSIDE);
        }
        let (count, order) = (side + gained.len(), |[height, _]: &[f32; 2]| height.to_bits().cast_signed());
        strips[..side].sort_by_key(order);
        if count > side {
            gained.extend(&strips[..side]);
            gained.sort_by_key(order);
            (0..side).for_each(|strip| strips[strip] = gained[(2 * strip + 1) * count / (2 * side)]);
        }
        strips[0][0] = sill;
        let Some((width, top)) = (sill <= HIDING_M).then(|| self.gate(layer, cells, bed + sill)).flatten() else {
            return Some((strips, (count - side) as f32 / side as f32));
        };
        let low = strips[..side].partition_point(|strip| strip[0] <= sill.midpoint(top - bed));
        let open = if width < HAIR { 0 } else { (width.round() as usize).clamp(1, side) };
        let highest = strips[low - 1];
        strips[low.min(open)..open].fill(highest);
        strips[open..side].iter_mut().for_each(|strip| strip[0] = top - bed);
        Some((strips, if open == 0 { 0.0 } else { width / open as f32 - 1.0 }))
    }

    /// If a [straight, thin wall](super::gates) parts two `cells`, the pixels of its gap that their face has, and its top. The
    /// face has a `sill`. It opens no face that the passes shut, so the next one takes that one's part.
    fn gate(&self, layer: usize, cells: [usize; 2], sill: f32) -> Option<(f32, f32)> {
        let (side, aside, is_south) = (self.side, if layer == U { self.cols } else { 1 }, layer != U);
        let rows = [cells.map(|cell| cell - aside), cells.map(|cell| cell + aside)];
        let six = || rows.into_iter().flatten().chain(cells);
        let top = six().map(|cell| self.tops[cell]).fold(f32::MIN, f32::max);
        if top <= sill + self.wall_m || top >= OUTSIDE || six().any(|cell| self.floors[cell] >= sill.midpoint(top)) {
            return None;
        }
        let corner = |cell: usize| -> Pixel { [cell % self.cols, cell / self.cols].map(|at| (at * side) as isize) };
        let (ends, [col, row]) = ([cells[1], rows[1][1]].map(corner), corner(rows[0][0]));
        let [down, across] = if is_south { [2, 3] } else { [3, 2] }.map(|count| count * side);
        let (near, middle) = (Window { row, col, rows: down, cols: across }, sill.midpoint(top));
        let wall = self.surroundings.as_ref()?.wall(ends, near, middle.into(), side)?;
        let side_of = |cell: usize| wall.side([0, 1].map(|axis| corner(cell)[axis] + self.lowest[cell][axis] as isize));
        if side_of(cells[0]) == side_of(cells[1]) {
            return None;
        }
        let more = rows.map(|others| {
            let flanks = [0, 1].map(|at| ([cells[at].min(others[at]), cells[at].max(others[at])], !is_south));
            let mut next =
                flanks.into_iter().chain([(others, is_south)]).filter(|([a, b], _)| side_of(*a) != side_of(*b));
            if next.all(|([first, _], is_south)| self.passes.sill(first, is_south) > middle) {
                side as f64
            } else {
                0.0
            }
        });
        Some((wall.open(ends, side_of(cells[usize::from(!is_south)]), more) as f32, top))
    }

    /// The strips of the face between two `cells` that belong to the next face in line, between two `others`. A bank hides
    /// them from their own cells, and parts those from the others, so the others' water is what flows there. None is lower
    /// than the others' own strip that they join, so they open no bank.
    fn lent(&self, layer: usize, cells: [usize; 2], others: [usize; 2]) -> Vec<Lent> {
        let from_others = |step: usize| if others[0] < cells[0] { step } else { self.side - 1 - step };
        let mut lent = Vec::new();
        let Some(joined) = self.beside(layer, others, from_others(self.side - 1)) else { return lent };
        let is_inside = |cell: &usize| self.beds[*cell] < OUTSIDE;
        if cells.each_ref().map(is_inside) != others.each_ref().map(is_inside) {
            return lent;
        }
        // No lowered bed counts, since a block doesn't know of those beyond its tile.
        let floors = cells.into_iter().chain(others).filter(is_inside).map(|cell| self.floors[cell]);
        let mut level = floors.chain(joined.map(|(cell, pixel)| self.passes.of(cell)[pixel])).fold(f32::MIN, f32::max);
        for line in (0..self.side).map(from_others) {
            let Some(beside) = self.beside(layer, cells, line) else { break };
            level = beside.iter().map(|&(cell, pixel)| self.heights.of(cell)[pixel]).fold(level, f32::max);
            let hidden = beside.into_iter().filter(|&(cell, pixel)| self.passes.of(cell)[pixel] > level + HIDING_M);
            let is_parted = |(cell, _): (usize, usize)| {
                self.passes.sill(cell.min(cell + others[0] - cells[0]), layer == U) > level + HIDING_M
            };
            let count = hidden.clone().count();
            if count == 0 || !hidden.clone().all(is_parted) {
                break;
            }
            lent.push(Lent { line, strip: self.strip(layer, line, beside, level), is_hidden_from_both: count == 2 });
        }
        lent
    }

    /// The height and the roughness of the strip in a `line`, given the pixels `beside` it, and its `pass`.
    fn strip(&self, layer: usize, line: usize, beside: [(usize, usize); 2], pass: f32) -> [f32; 2] {
        let (cells, steps) = (beside.map(|(cell, _)| cell), self.steps(layer));
        let manning = self.manning.as_ref().map(|values| beside.map(|(cell, pixel)| values.of(cell)[pixel]));
        let top = if cells[0] == cells[1] { pass } else { self.on_the_way(cells, line, steps, pass) };
        let top = if top >= OUTSIDE && cells.iter().any(|&cell| self.outlets.touch(cell)) { pass } else { top };
        [top, manning.map_or(1.0, |[n, m]| (2.0 / (n * n + m * m)).sqrt())]
    }

    /// The steps between a cell's pixels along the flow through a layer of faces, and across it.
    fn steps(&self, layer: usize) -> [usize; 2] {
        if layer == U { [1, self.side] } else { [self.side, 1] }
    }

    /// The pixel on each side of the strip in a `line`, with its cell, unless nodata shuts that strip.
    fn beside(&self, layer: usize, cells @ [before, after]: [usize; 2], line: usize) -> Option<[(usize, usize); 2]> {
        let (side, [along, across]) = (self.side, self.steps(layer));
        let pixel = |cell: usize, step: usize| (cell, line * across + step * along);
        let is_reached = |&(cell, pixel): &(usize, usize)| self.passes.of(cell)[pixel] < OUTSIDE;
        // On the outline, the terrain's last pixel counts, even if that is short of the face.
        match cells.map(|cell| self.beds[cell] < OUTSIDE) {
            [true, true] => Some([pixel(before, side - 1), pixel(after, 0)]).filter(|both| both.iter().all(is_reached)),
            [true, false] => (0..side).map(|step| pixel(before, step)).rfind(is_reached).map(|last| [last; 2]),
            [false, true] => (0..side).map(|step| pixel(after, step)).find(is_reached).map(|first| [first; 2]),
            [false, false] => None,
        }
    }

    /// The height of the strip in a `line`, given its `pass`. Water goes straight to it, but along a wall it may go at a slant.
    fn on_the_way(&self, cells: [usize; 2], line: usize, [along, across]: [usize; 2], pass: f32) -> f32 {
        let (straight, last) = (pass.max(self.in_line(cells, line * across, along)), self.side - 1);
        let slanting = |slant: isize| {
            let height = |cell: usize, step: usize, aside: isize| {
                self.heights.of(cells[cell])[line.saturating_add_signed(aside).min(last) * across + step * along]
            };
            let both = |step: usize| {
                height(0, last - step, -slant * step as isize).max(height(1, step, slant * step as isize))
            };
            (0..self.side / 2).map(both).fold(pass, f32::max)
        };
        if straight > pass + self.wall_m { straight.min(slanting(1)).min(slanting(-1)) } else { straight }
    }

    /// The top of any thin wall that stands across a line, between the face and where that comes abreast of a cell's lowest pixel.
    /// Water that gets behind such a wall has come through a gap, which has strips of its own.
    fn across_line(&self, layer: usize, cells: [usize; 2], line: usize, pass: f32) -> f32 {
        let ([along, across], mut top) = (self.steps(layer), f32::MIN);
        for (cell, is_before) in cells.into_iter().zip([true, false]) {
            let from_face = |step: usize| if is_before { self.side - 1 - step } else { step };
            let (lowest, mut behind) = (from_face(self.lowest[cell][usize::from(along > 1)]), OUTSIDE);
            for step in (0..self.side).rev() {
                let pixel = line * across + from_face(step) * along;
                let (height, is_on_the_way) =
                    (self.heights.of(cell)[pixel], step < lowest + usize::from(2 * step < self.side));
                if is_on_the_way && height < OUTSIDE && height > pass.max(behind) + HIDING_M {
                    top = top.max(height);
                }
                behind = behind.min(self.passes.of(cell)[pixel]);
            }
        }
        top
    }

    /// The highest pixel in a line between the centres of two cells, given its `first` place in each and the step `along`
    /// it. It ends early where it comes abreast of a cell's lowest pixel, so a plain slope raises nothing.
    fn in_line(&self, [before, after]: [usize; 2], first: usize, along: usize) -> f32 {
        let (half, lowest) = (self.side / 2, |cell: usize| self.lowest[cell][usize::from(along > 1)]);
        let top = |cell: usize, steps: Range<usize>| {
            steps.map(|step| self.heights.of(cell)[first + step * along]).fold(f32::MIN, f32::max)
        };
        top(before, half.max(lowest(before))..self.side).max(top(after, 0..half.min(lowest(after) + 1)))
    }
}
