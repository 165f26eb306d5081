//! Banks that the terrain shows under a weir, and the notches that breaches cut through them.

use std::collections::BTreeMap;
use std::collections::hash_map::{Entry, HashMap};
use std::f64::consts::{FRAC_PI_2, FRAC_PI_4};
use std::ops::Range;

use super::faces::{Face, Pass};
use super::gaps::{self, Network, Piece};
use super::notches::Cut;
use super::plane::{Point, ahead, distance};
use crate::{Cell, Raster, Result, Window};

/// A bank's foot is within this many metres of its weir, or within three cells.
pub const REACH_M: f64 = 60.0;
/// Ground that rises less than this is no bank.
pub const BANK_M: f64 = 0.3;
/// A breach that gets within this of its crest has fallen to it.
pub const NEAR_M: f64 = 0.1;
/// A weir's line may miss the bank that it stands for by this many metres, or by a cell.
const MISS_M: f64 = 5.0;
/// A bank's flank is steeper than this.
const FLANK: f64 = 0.05;
/// Level ground may be a berm from this share of the way up between a breach's floor and its weir's crest.
const BERM: f64 = 1.0 / 3.0;
/// A line on a berm is at most this many metres from the flank above it.
const BERM_M: f64 = 10.0;
/// A gap is refused if more than this share of it could fall only through a bank that may be its own.
const DOUBTFUL: f64 = 0.03;
/// A cell may have some of a bank if its centre is under so many cells beyond that bank's foot.
const FOOT_CELLS: f64 = 0.75;
/// A bank's own top is nowhere wider than in its middle by more than so many cells.
const WIDER_CELLS: usize = 3;
const NOTCH_CELLS_MAX: usize = 100_000;
const SQUARE: isize = 64;
/// So many ways out of a corner are tried on each side of the square one.
const TURNS: u32 = 45;

/// Cells, by column and row, with their heights.
type Slope = Vec<([isize; 2], f64)>;

/// What a breach cuts through a bank.
#[derive(Default)]
pub struct Notch {
    pub cuts: Vec<Cut>,
    /// The cells at the bank's two feet where the notch gets lowest, each with its height over the notch's floor.
    pub feet: Option<[(Cell, f64); 2]>,
}

/// The terrain along some lines, read as it is needed.
pub struct Survey {
    terrain: Raster,
    squares: HashMap<[isize; 2], Vec<f64>>,
    /// Whether it cuts as that release did, whose slopes climbed whatever they met until they had once fallen.
    pub is_of_0_6_0: bool,
    /// If the terrain is the banks of sub-grid cells, one of their pixels, and how many of those lie along a cell.
    pub pixels: Option<(Box<Survey>, usize)>,
}

impl Survey {
    pub fn new(terrain: &Raster) -> Self {
        Survey { terrain: terrain.clone(), squares: HashMap::new(), is_of_0_6_0: false, pixels: None }
    }

    /// That of a cell, by its column and its row.
    pub fn height(&mut self, cell: [isize; 2]) -> Result<f64> {
        // A line moves on, so it seldom needs an old square again.
        if self.squares.len() > 256 {
            self.squares.clear();
        }
        let [col, row] = cell.map(|at| at - at.rem_euclid(SQUARE));
        let window = Window { row, col, rows: SQUARE as usize, cols: SQUARE as usize };
        let heights = match self.squares.entry([col, row]) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(self.terrain.read(window)?),
        };
        Ok(heights[((cell[1] - row) * SQUARE + cell[0] - col) as usize])
    }

    /// The heights on both sides of a face.
    pub fn beside(&mut self, face: &Face) -> Result<[f64; 2]> {
        let [before, after] = face.between();
        Ok([self.height(before)?, self.height(after)?])
    }

    /// Whether those of any of some faces pass a test.
    pub fn is_any_beside(&mut self, faces: &[Face], test: impl Fn([f64; 2]) -> bool) -> Result<bool> {
        for face in faces {
            if test(self.beside(face)?) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The cells in a direction from one, up to the first that is down to a floor, or else to the lowest before the
    /// next bank. A bank beyond a berm is the next one, unless the weir stands for it by having its height.
    fn slope(&mut self, cell: [isize; 2], way: Point, within_m @ [floor_m, crest_m]: [f64; 2]) -> Result<Slope> {
        if self.is_of_0_6_0 {
            return self.walk(cell, way, [floor_m, f64::INFINITY], 0.0);
        } else if floor_m.is_finite() {
            let over_berm = self.walk(cell, way, within_m, BERM_M)?;
            if over_berm.iter().any(|&(_, height_m)| height_m >= crest_m - BANK_M) {
                return Ok(over_berm);
            }
        }
        self.walk(cell, way, within_m, 0.0)
    }

    /// A [slope](Self::slope), if a berm is at most `berm_m` wide. It climbs only the bank that it starts on, and
    /// only if that is not above its weir's crest.
    fn walk(&mut self, mut cell: [isize; 2], way: Point, [floor_m, crest_m]: [f64; 2], berm_m: f64) -> Result<Slope> {
        let (cell_m, first_m) = (self.terrain.grid().cell_m(), self.height(cell)?);
        let (reach, mut slope) = ((REACH_M / cell_m).max(3.0), Slope::new());
        let (mut gone, mut least_m, mut kept) = ([0.0, 0.0], f64::INFINITY, 0);
        // The top of that bank so far, and the lowest ground since then.
        let (mut top_m, mut since_m, mut may_climb) = (first_m, first_m, true);
        while gone[0] * gone[0] + gone[1] * gone[1] <= reach * reach && least_m > floor_m {
            let (height_m, gone_m) = (self.height(cell)?, distance([0.0; 2], gone) * cell_m);
            if height_m.is_nan() || height_m > BANK_M + if may_climb { crest_m.max(first_m) } else { since_m } {
                break;
            }
            slope.push((cell, height_m));
            (top_m, since_m) =
                if may_climb && height_m > top_m { (height_m, height_m) } else { (top_m, since_m.min(height_m)) };
            let is_on_berm = height_m > floor_m + BERM * (crest_m - floor_m)
                && (gone_m < berm_m || height_m > first_m + FLANK * (gone_m - berm_m));
            let is_on_flank = gone_m < MISS_M || is_on_berm || height_m > first_m + FLANK * gone_m;
            let is_own_bank = is_on_flank && height_m > floor_m + NEAR_M;
            may_climb &= since_m >= top_m - BANK_M && (is_own_bank || self.is_of_0_6_0);
            if height_m < least_m {
                (least_m, kept) = (height_m, slope.len());
            }
            let axis = usize::from((gone[1] + 0.5) / way[1].abs() < (gone[0] + 0.5) / way[0].abs());
            (cell[axis], gone[axis]) = (cell[axis] + way[axis].signum() as isize, gone[axis] + 1.0);
        }
        slope.truncate(kept);
        Ok(slope)
    }

    /// The slope on each side of a face, straight away from its line. `None` if the face is beside nodata.
    fn slopes(&mut self, pass: &Pass, within_m: [f64; 2]) -> Result<Option<[Slope; 2]>> {
        let [before, after] = [0, 1].map(|side| self.slope(pass.face.between()[side], away(pass, side), within_m));
        Ok(Some([before?, after?]).filter(|slopes| slopes.iter().all(|slope| !slope.is_empty())))
    }

    /// The cells of the slopes from a gap down to a floor, on its left and on its right. None is beyond another weir.
    pub fn sides(&mut self, gap: &[Piece], floor_m: f64, network: &Network<'_>) -> Result<[Vec<[isize; 2]>; 2]> {
        let mut sides = [Vec::new(), Vec::new()];
        for (Piece { pass, .. }, side) in gap.iter().flat_map(|piece| [(piece, 0), (piece, 1)]) {
            let way = away(pass, side);
            let mut slope = self.slope(pass.face.between()[side], way, [floor_m, pass.crest_m])?;
            while is_barred(&slope, pass, floor_m, network) {
                slope.pop();
            }
            let is_right = pass.heading[0] * way[1] > pass.heading[1] * way[0];
            sides[usize::from(is_right)].extend(slope.into_iter().map(|(cell, _)| cell));
        }
        Ok(sides)
    }

    /// Whether both slopes of a face would get down to a floor, if all high ground beside it were a berm of its bank.
    fn may_be_on_berm(&mut self, pass: &Pass, floor_m: f64) -> Result<bool> {
        let within_m = [floor_m, pass.crest_m];
        let [before, after] =
            [0, 1].map(|side| self.walk(pass.face.between()[side], away(pass, side), within_m, f64::INFINITY));
        Ok(top_and_foot(&[before?, after?])[1] <= floor_m + NEAR_M)
    }

    /// At a bend, the slopes that are `square` to the arms part on the outside. Inside they cross, and may run along the
    /// other arm or over it. This gives all slopes that turn no further than the gap's `bend`, and get down to the floor
    /// between the arms. If there is none, it gives the one that gets lowest there, if any is needed.
    fn out_of_corner(
        &mut self,
        (pass, side): (&Pass, usize),
        square: &Slope,
        bend: [f64; 2],
        floor_m: f64,
        network: &Network<'_>,
    ) -> Result<Vec<Slope>> {
        let is_barred = |slope: &Slope| is_barred(slope, pass, floor_m, network);
        let depth = |slope: &Slope| slope[slope.len() - 1].1.max(floor_m);
        let is_open = |slope: &Slope| !is_barred(slope) && depth(slope) <= floor_m + NEAR_M;
        let (first, [east, south]) = (pass.face.between()[side], away(pass, side));
        let turns = (0..TURNS).flat_map(|turn| [1.0, -1.0].map(|sign| sign * f64::from(turn))).skip(1);
        let angles = turns.map(|turn| turn / f64::from(TURNS) * FRAC_PI_2);
        let mut turned = |angle: f64| {
            let (sin, cos) = libm::sincos(angle);
            self.slope(first, [cos * east - sin * south, cos * south + sin * east], [floor_m, pass.crest_m])
        };
        let fan = angles.clone().filter(|angle| (bend[0]..=bend[1]).contains(angle)).map(&mut turned);
        let mut fan: Vec<Slope> = fan.collect::<Result<_>>()?;
        fan.retain(is_open);
        if !fan.is_empty() {
            return Ok(fan);
        }
        let (mut best, mut is_corner) = (vec![square[0]], false);
        for angle in angles {
            let slope = turned(angle)?;
            if is_barred(&slope) {
                is_corner |= angle.abs() <= FRAC_PI_4;
            } else if depth(&slope) < depth(&best) {
                best = slope;
            }
        }
        let is_better = is_barred(square) || depth(&best) < depth(square) - BANK_M;
        Ok(Vec::from_iter((is_corner && is_better).then_some(best)))
    }

    /// The height of the ground at a face, and that of the higher of its two feet. Both are NaN beside nodata.
    pub fn top_and_foot(&mut self, pass: &Pass) -> Result<[f64; 2]> {
        Ok(self.slopes(pass, [f64::NEG_INFINITY, f64::INFINITY])?.map_or([f64::NAN; 2], |slopes| top_and_foot(&slopes)))
    }

    /// Why a breach that is to fall to the ground would not open, if it wouldn't.
    pub fn doubt(&mut self, gap: &[Piece], is_whole: bool) -> Result<Option<String>> {
        let (mut banked, mut buried) = (Tally::default(), Tally::default());
        for piece in gap {
            let [top_m, foot_m] = self.top_and_foot(&piece.pass)?;
            let (is_bank, crest_m) = (top_m > foot_m + BANK_M, piece.pass.crest_m);
            if is_bank || top_m < crest_m {
                banked.add(piece, is_bank.then_some([top_m, foot_m]));
            }
            buried.add(piece, (top_m >= crest_m || top_m.is_nan()).then_some([top_m, foot_m]));
        }
        Ok(match (banked.most(), buried.most()) {
            (Some([top_m, foot_m]), _) => Some(format!(
                "is on a bank of the terrain, at {top_m:.2} m, whose foot is at {foot_m:.2} m. Give the breach the \
                 `crest_m` that it falls to, such as `crest_m = {foot_m:.2}`"
            )),
            (_, Some(_)) if !is_whole => Some("is where the weir is not above the ground. Move it".to_owned()),
            _ => None,
        })
    }

    /// A sub-grid cell is as high as any bank in it, so a slope may run on along a bank that only passes near. This ends it
    /// with the cell in which the pixels come down to the floor.
    fn end_at_foot_on_pixels(
        &mut self,
        (pass, side): (&Pass, usize),
        floor_m: f64,
        slopes: &mut [Slope],
    ) -> Result<()> {
        let Some((pixels, count)) = &mut self.pixels else { return Ok(()) };
        let (way, count) = (away(pass, side), *count as f64);
        let first = pass.at.map(|cells| (cells * count).floor() as isize);
        let foot = pixels.slope(first, way, [floor_m, pass.crest_m])?.pop();
        if let Some((foot, _)) = foot.filter(|&(_, height_m)| height_m <= floor_m + NEAR_M) {
            let foot = foot.map(|at| (at as f64 + 0.5) / count);
            let is_in_bank =
                |(cell, _): &([isize; 2], f64)| ahead(foot, cell.map(|at| at as f64 + 0.5), way) < FOOT_CELLS;
            slopes.iter_mut().for_each(|slope| slope.retain(is_in_bank));
        }
        Ok(())
    }

    /// The pieces of a gap that cut a notch. A weir that stands on low ground may have its ends tied into higher banks, which
    /// are not its own. But a gap that has a place, and much of its width in such a bank, was put there on purpose.
    fn between_abutments(&mut self, gap: &[Piece], floor_m: f64, is_whole: bool) -> Result<Range<usize>> {
        let tops_m = gap.iter().map(|piece| self.beside(&piece.pass.face).map(|[one_m, other_m]| one_m.max(other_m)));
        let tops_m = tops_m.collect::<Result<Vec<f64>>>()?;
        let is_buried = |at: &usize| tops_m[*at] > gap[*at].pass.crest_m + BANK_M;
        let (head, tail) =
            ((0..gap.len()).take_while(is_buried).count(), (0..gap.len()).rev().take_while(is_buried).count());
        let free = head..(gap.len() - tail).max(head);
        let low = free.clone().filter(|&at| tops_m[at] < floor_m.midpoint(gap[at].pass.crest_m)).count();
        // The square way across another bank runs along its top, so that top seems wider than the weir's own.
        let mut top_cells = |at: usize| {
            let (pass, crest_m) = (&gap[at].pass, gap[at].pass.crest_m);
            // The side of a valley is no bank.
            let slopes = self.slopes(pass, [floor_m, crest_m])?.filter(|it| top_and_foot(it)[1] < crest_m - BANK_M);
            Ok(slopes.iter().flatten().flatten().filter(|(_, height_m)| *height_m > crest_m - BANK_M).count())
        };
        let tops = (0..gap.len()).map(&mut top_cells).collect::<Result<Vec<usize>>>()?;
        let widest = tops[..free.start].iter().chain(&tops[free.end..]).max().copied().unwrap_or(0);
        let is_across = !free.is_empty() && widest > tops[free.start.midpoint(free.end)] + WIDER_CELLS;
        let is_tied = (2 * low > free.len() || is_across) && (is_whole || 4 * (head + tail) <= gap.len());
        Ok(if is_tied && !self.is_of_0_6_0 { free } else { 0..gap.len() })
    }

    /// The notch of a gap that falls to a floor, after others have cut some cells, or else why it can't
    /// fall that far.
    pub fn cut(
        &mut self,
        gap: &[Piece],
        floor_m: f64,
        is_whole: bool,
        network: &Network<'_>,
        cells_cut: usize,
    ) -> Result<Result<Notch, String>> {
        let own = self.between_abutments(gap, floor_m, is_whole)?;
        match self.cut_part((gap, own.clone()), floor_m, is_whole, network, cells_cut)? {
            // If the only way is through its ends, those are no abutments.
            Err(_) if own.len() < gap.len() => {
                self.cut_part((gap, 0..gap.len()), floor_m, is_whole, network, cells_cut)
            }
            notch => Ok(notch),
        }
    }

    /// The same, if only its `own` pieces cut.
    fn cut_part(
        &mut self,
        (gap, own): (&[Piece], Range<usize>),
        floor_m: f64,
        is_whole: bool,
        network: &Network<'_>,
        cells_cut: usize,
    ) -> Result<Result<Notch, String>> {
        let (mut short, mut cuts) = (Tally::default(), BTreeMap::new());
        let (mut feet, mut lowest_m, mut doubtful_m) = (None, f64::INFINITY, 0.0);
        for (piece, bend) in gap.iter().zip(gaps::bends(gap)).take(own.end).skip(own.start) {
            let Some(square) = self.slopes(&piece.pass, [floor_m, piece.pass.crest_m])? else { continue };
            let (mut slopes, mut others) = (square.clone(), square.to_vec());
            // All of a weir opens wherever it can.
            for (side, slope) in slopes.iter_mut().enumerate().filter(|_| !is_whole) {
                let turned = self.out_of_corner((&piece.pass, side), slope, bend, floor_m, network)?;
                turned.first().inspect(|first| slope.clone_from(first));
                others.extend(turned);
            }
            if bend.iter().all(|angle| angle.abs() < 1e-6) {
                (0..2).try_for_each(|side| self.end_at_foot_on_pixels((&piece.pass, side), floor_m, &mut others))?;
            }
            let [top_m, foot_m] = top_and_foot(&slopes);
            short.add(piece, (foot_m > floor_m + NEAR_M).then_some([top_m, foot_m]));
            if foot_m > floor_m + NEAR_M && !self.is_of_0_6_0 && self.may_be_on_berm(&piece.pass, floor_m)? {
                doubtful_m += piece.length_m();
            }
            let to_m = foot_m.max(floor_m);
            if to_m < lowest_m && !slopes.iter().any(|slope| is_barred(slope, &piece.pass, floor_m, network)) {
                let ends = slopes.each_ref().map(|slope| slope[slope.len() - 1]);
                feet = Some(ends.map(|([col, row], m)| (Cell { row: row as usize, col: col as usize }, m - to_m)));
                lowest_m = to_m;
            }
            let cells = || others.iter().flat_map(|slope| slope.iter().take_while(|(_, height_m)| *height_m > to_m));
            let from_m = cells().map(|&(_, height_m)| height_m).fold(piece.pass.crest_m, f64::max);
            for &([col, row], _) in cells() {
                let cut = cuts.entry([row, col]).or_insert(Cut { cell: [row, col], from_m, to_m });
                (cut.from_m, cut.to_m) = (cut.from_m.min(from_m), cut.to_m.min(to_m));
            }
            if cells_cut + cuts.len() > NOTCH_CELLS_MAX {
                let fix = "Narrow it, or take the bank out of the terrain";
                return Ok(Err(format!("cuts too much: breaches may lower {NOTCH_CELLS_MAX} cells in all. {fix}")));
            }
        }
        // The ends of a whole weir may climb the sides of its valley.
        let fault = short.most().filter(|_| !is_whole || short.others_m == 0.0);
        let is_doubtful = doubtful_m > DOUBTFUL * (short.faults_m + short.others_m);
        Ok(match if is_doubtful { short.middle() } else { fault } {
            Some([_, foot_m]) => Err(format!(
                "can't fall to {floor_m} m, as the ground on one side of it is at {foot_m:.2} m. Give it \
                 `crest_m = {foot_m:.2}` or more. Or, if the weir stands for a bank beyond that ground, draw it on that bank"
            )),
            None => Ok(Notch { cuts: cuts.into_values().collect(), feet }),
        })
    }
}

/// Whether a slope from a face crosses another arm of a weir that is above a floor.
fn is_barred(slope: &Slope, pass: &Pass, floor_m: f64, network: &Network<'_>) -> bool {
    slope.array_windows().any(|[from, to]| network.bars([from.0, to.0], floor_m, pass.heading))
}

/// The direction that is square to a face's line, on its side 0 or 1.
fn away(Pass { face, heading, .. }: &Pass, side: usize) -> Point {
    let across = [-heading[1], heading[0]];
    across.map(|part| part * across[usize::from(face.is_south)].signum() * [-1.0, 1.0][side])
}

fn top_and_foot([before, after]: &[Slope; 2]) -> [f64; 2] {
    [before[0].1.max(after[0].1), before[before.len() - 1].1.max(after[after.len() - 1].1)]
}

/// How much of a line has a fault.
#[derive(Default)]
pub struct Tally {
    /// The top and the foot at each face that has it.
    faults: Vec<[f64; 2]>,
    faults_m: f64,
    others_m: f64,
}

impl Tally {
    pub fn add(&mut self, piece: &Piece, fault: Option<[f64; 2]>) {
        *if fault.is_some() { &mut self.faults_m } else { &mut self.others_m } += piece.length_m();
        self.faults.extend(fault);
    }

    /// If most of the line has it, the fault with the middle foot.
    pub fn most(&mut self) -> Option<[f64; 2]> {
        self.middle().filter(|_| self.faults_m > self.others_m)
    }

    /// The same if any of it has.
    fn middle(&mut self) -> Option<[f64; 2]> {
        self.faults.sort_by(|a, b| a[1].total_cmp(&b[1]));
        self.faults.get(self.faults.len() / 2).copied()
    }
}
