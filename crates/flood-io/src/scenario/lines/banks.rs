//! Banks that the terrain shows under a weir, and the notches that breaches cut through them.
//!
//! The ground never moves during a run. So a notch is cut before it starts, and until the breach each face in it has a
//! crest at the height of the bank that was there.

use std::collections::BTreeMap;
use std::collections::hash_map::{Entry, HashMap};

use super::faces::{Face, Pass};
use super::gaps::Piece;
use crate::{Raster, Result, Window};

/// A bank's foot is within this many metres of its weir, or within three cells.
const REACH_M: f64 = 60.0;
/// Ground that rises less than this is no bank.
pub const BANK_M: f64 = 0.3;
/// A breach that gets within this of its crest has fallen to it.
const NEAR_M: f64 = 0.1;
const NOTCH_CELLS_MAX: usize = 100_000;
const SQUARE: isize = 64;

/// The cells that breaches have cut, by row and column, with their new heights.
pub type Notches = BTreeMap<[isize; 2], f64>;
/// Cells, by column and row, with their heights.
type Slope = Vec<([isize; 2], f64)>;

/// The terrain along some lines, read as it is needed.
pub struct Survey {
    terrain: Raster,
    squares: HashMap<[isize; 2], Vec<f64>>,
}

impl Survey {
    pub fn new(terrain: &Raster) -> Self {
        Survey { terrain: terrain.clone(), squares: HashMap::new() }
    }

    fn height(&mut self, cell: [isize; 2]) -> Result<f64> {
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

    /// On each side of a face, the cells straight away from its line, up to the first that is down to a floor, or else
    /// to the lowest before the next bank. `None` if the face is beside nodata.
    fn slopes(&mut self, Pass { face, heading, .. }: &Pass, floor_m: f64) -> Result<Option<[Slope; 2]>> {
        let (reach, across) = ((REACH_M / self.terrain.grid().cell_m()).max(3.0), [-heading[1], heading[0]]);
        let mut slopes = [Slope::new(), Slope::new()];
        for (side, slope) in slopes.iter_mut().enumerate() {
            let sign = across[usize::from(face.is_south)].signum() * [-1.0, 1.0][side];
            let (mut cell, mut gone) = (face.between()[side], [0.0, 0.0]);
            let (mut least_m, mut kept) = (f64::INFINITY, 0);
            // The highest ground so far, and the lowest since then.
            let (mut top_m, mut since_m) = (f64::NEG_INFINITY, f64::INFINITY);
            while gone[0] * gone[0] + gone[1] * gone[1] <= reach * reach && least_m > floor_m {
                let height_m = self.height(cell)?;
                if height_m.is_nan() || since_m < top_m - BANK_M && height_m > since_m + BANK_M {
                    break;
                }
                slope.push((cell, height_m));
                (top_m, since_m) = if height_m > top_m { (height_m, height_m) } else { (top_m, since_m.min(height_m)) };
                if height_m < least_m {
                    (least_m, kept) = (height_m, slope.len());
                }
                let axis = usize::from((gone[1] + 0.5) / across[1].abs() < (gone[0] + 0.5) / across[0].abs());
                (cell[axis], gone[axis]) = (cell[axis] + (sign * across[axis]).signum() as isize, gone[axis] + 1.0);
            }
            slope.truncate(kept);
        }
        Ok(slopes.iter().all(|slope| !slope.is_empty()).then_some(slopes))
    }

    /// The height of the ground at a face, and that of the higher of its two feet. Both are NaN beside nodata.
    pub fn top_and_foot(&mut self, pass: &Pass) -> Result<[f64; 2]> {
        Ok(self.slopes(pass, f64::NEG_INFINITY)?.map_or([f64::NAN; 2], |slopes| top_and_foot(&slopes)))
    }

    /// Why a breach that is to fall to the ground would not open, if it wouldn't.
    pub fn doubt(&mut self, gap: &[Piece], crest_m: f64, is_whole: bool) -> Result<Option<String>> {
        let (mut banked, mut buried) = (Tally::default(), Tally::default());
        for piece in gap {
            let [top_m, foot_m] = self.top_and_foot(&piece.pass)?;
            let is_bank = top_m > foot_m + BANK_M;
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

    /// Cuts a gap down to a floor. Gives the faces of its notch, each with the height of the bank there, or else why
    /// it can't fall that far.
    pub fn cut(
        &mut self,
        gap: &[Piece],
        floor_m: f64,
        is_whole: bool,
        notches: &mut Notches,
    ) -> Result<Result<Vec<(Face, f64)>, String>> {
        let (mut short, mut crests, cell_m) = (Tally::default(), BTreeMap::new(), self.terrain.grid().cell_m());
        for piece in gap {
            let Some(slopes) = self.slopes(&piece.pass, floor_m)? else { continue };
            let [top_m, foot_m] = top_and_foot(&slopes);
            short.add(piece, (foot_m > floor_m + NEAR_M).then_some([top_m, foot_m]));
            let cut_m = foot_m.max(floor_m);
            for slope in &slopes {
                for &([col, row], _) in slope.iter().take_while(|(_, height_m)| *height_m > cut_m) {
                    notches.entry([row, col]).and_modify(|m| *m = m.min(cut_m)).or_insert(cut_m);
                    for (row, col, is_south) in
                        [(row, col, false), (row, col, true), (row, col - 1, false), (row - 1, col, true)]
                    {
                        let face = Face { row, col, is_south, is_rightward: true, length_m: cell_m };
                        let [before_m, after_m] = self.beside(&face)?;
                        crests.insert(face.between(), (face, before_m.max(after_m)));
                    }
                }
            }
            if notches.len() > NOTCH_CELLS_MAX {
                let fix = "Narrow it, or take the bank out of the terrain";
                return Ok(Err(format!("cuts too much: breaches may lower {NOTCH_CELLS_MAX} cells in all. {fix}")));
            }
        }
        // The ends of a whole weir may climb the sides of its valley.
        Ok(match short.most().filter(|_| !is_whole || short.others_m == 0.0) {
            Some([_, foot_m]) => Err(format!(
                "can't fall to {floor_m} m, as the ground on one side of it is at {foot_m:.2} m. Give it \
                 `crest_m = {foot_m:.2}` or more"
            )),
            None => Ok(crests.into_values().collect()),
        })
    }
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
        self.faults.sort_by(|a, b| a[1].total_cmp(&b[1]));
        (self.faults_m > self.others_m).then(|| self.faults[self.faults.len() / 2])
    }
}

/// A terrain with notches in it.
pub fn notched(terrain: Raster, notches: Notches) -> Raster {
    terrain.then(move |window, heights| {
        for (row, heights) in window.row_range().zip(heights.chunks_mut(window.cols)) {
            for ([_, col], &height_m) in notches.range([row, window.col]..[row, window.col_range().end]) {
                heights[(col - window.col) as usize] = height_m;
            }
        }
        Ok(())
    })
}
