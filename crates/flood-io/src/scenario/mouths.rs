//! The ground at a culvert's ends: whether lowering it opens a bank, and which sub-grid cells have its water.

use super::lines::plane::Point;
use super::lines::{BANK_M, direction};
use super::structures::Crests;
use super::{Culvert, Scenario, Subgrid};
use crate::{Cell, Raster, Result, Window};

/// High ground is a bank if there is no way round it within so many cells.
const AROUND: usize = 8;
/// Low ground is a ditch if it has at most a third of the cells that are within so many of a corner.
const DITCH: usize = 3;
/// At most so many cells are searched for a way between a culvert's ends.
const SEARCHED_MAX: usize = 1 << 20;

/// Whether water gets past a culvert's end much sooner on the `cut` ground than on the `uncut`, because its cell was
/// lowered. Joining two parts of a ditch that touch at a corner doesn't count, unless that leads to the `other` end.
pub(super) fn opens_a_bank([uncut, cut]: [&Raster; 2], crests: &Crests, [cell, other]: [Cell; 2]) -> Result<bool> {
    let window = Window::around([cell]).grown(AROUND);
    let (before, after, own) = (uncut.read(window)?, cut.read(window)?, window.cells() / 2);
    let is_untouched = |at: &usize| before[*at] == after[*at];
    let beside = [own - 1, own + 1, own - window.cols, own + window.cols].into_iter().filter(is_untouched);
    let lowest = beside.min_by(|&a, &b| after[a].total_cmp(&after[b]));
    let Some(from) = lowest.filter(|_| after[own] < before[own]) else { return Ok(false) };
    let [mut held_m, opened_m] = [&before, &after].map(|heights| spill_levels(window, heights, crests, from));
    let aside = if from.abs_diff(own) == 1 { window.cols } else { 1 };
    for next in [own - aside, own + aside].into_iter().filter(|&next| is_one_ditch(window, &before, own, [from, next]))
    {
        if is_bypassed([uncut, cut], crests, [cell, other])? {
            return Ok(true);
        }
        for (held_m, level_m) in held_m.iter_mut().zip(spill_levels(window, &before, crests, next)) {
            *held_m = held_m.min(level_m.max(before[from]));
        }
    }
    Ok((0..window.cells()).filter(is_untouched).any(|at| opened_m[at] < held_m[at] - BANK_M))
}

/// Whether lowering the `cell` at a culvert's end may let water from beside it get to the `other` end over the ground.
fn is_bypassed([uncut, cut]: [&Raster; 2], crests: &Crests, [cell, other]: [Cell; 2]) -> Result<bool> {
    let apart = cell.row.abs_diff(other.row).max(cell.col.abs_diff(other.col));
    let window = Window::around([cell, other]).grown(AROUND + apart / 2);
    if window.cells() > SEARCHED_MAX {
        return Ok(true);
    }
    let [own, from] = [cell, other].map(|end| window.index_of(end).expect("it is around both"));
    let mut heights_m = cut.read(window)?;
    let opened_m = spill_levels(window, &heights_m, crests, from);
    heights_m[own] = uncut.at(cell)?;
    let held_m = spill_levels(window, &heights_m, crests, from);
    Ok([own - 1, own + 1, own - window.cols, own + window.cols].iter().any(|&at| opened_m[at] < held_m[at] - BANK_M))
}

/// Whether two `low` cells of a window, which touch at a corner of its `own`, are parts of a ditch. The four cells there
/// look just the same on a thin dike at a slant. But round a dike most ground is low, and round a ditch little is.
fn is_one_ditch(window: Window, heights_m: &[f64], own: usize, low: [usize; 2]) -> bool {
    let opposite = low[0] + low[1] - own;
    let is_low = |at: &usize| heights_m[*at] < heights_m[own].min(heights_m[opposite]) - BANK_M;
    let first = own.min(opposite).min(low[0]).min(low[1]) - (DITCH - 1) * (window.cols + 1);
    let around = (0..2 * DITCH).flat_map(|row| (0..2 * DITCH).map(move |col| first + row * window.cols + col));
    let around = around.filter(|&at| !heights_m[at].is_nan());
    low.iter().all(is_low) && 3 * around.clone().filter(is_low).count() <= around.count()
}

/// For each cell of a window, the level at which water from one of them gets there.
pub(super) fn spill_levels(window: Window, heights_m: &[f64], crests: &Crests, from: usize) -> Vec<f64> {
    let (mut levels_m, mut reached) = (vec![f64::INFINITY; heights_m.len()], std::collections::VecDeque::from([from]));
    let place = |at: usize| [window.col + (at % window.cols) as isize, window.row + (at / window.cols) as isize];
    levels_m[from] = heights_m[from];
    while let Some(at) = reached.pop_front() {
        let in_row = [at.wrapping_sub(1), at + 1].into_iter().filter(|next| next / window.cols == at / window.cols);
        for next in in_row.chain([at.wrapping_sub(window.cols), at + window.cols]) {
            let Some(height_m) = heights_m.get(next).filter(|height_m| !height_m.is_nan()) else { continue };
            let crest_m = crests.get(&[at.min(next), at.max(next)].map(place)).unwrap_or(height_m);
            let level_m = levels_m[at].max(*height_m).max(*crest_m);
            if level_m < levels_m[next] {
                levels_m[next] = level_m;
                reached.push_back(next);
            }
        }
    }
    levels_m
}

impl Scenario {
    /// See [`Culvert::strips`]. The `line` is on the map.
    pub(super) fn strips_on_pixels(&self, culvert: &Culvert, line: [Point; 2]) -> Result<Vec<([Cell; 2], f64)>> {
        let Some(subgrid) = &self.subgrid else { return Ok(Vec::new()) };
        let aprons = [self.apron(subgrid, culvert, line, 0)?, self.apron(subgrid, culvert, line, 1)?];
        let count = if aprons.iter().any(Vec::is_empty) { 0 } else { aprons[0].len().max(aprons[1].len()) };
        let pairs = (0..count).map(|at| aprons.each_ref().map(|cells| cells[at * cells.len() / count]));
        let pairs = Vec::from_iter(pairs.map(|pair| if pair[0] == pair[1] { culvert.ends } else { pair }));
        Ok(pairs.chunk_by(|a, b| a == b).map(|alike| (alike[0], alike.len() as f64 / count as f64)).collect())
    }

    /// The cell of each point on the open ground in front of an end, over the culvert's width and the length of a cell.
    /// That much water feeds it at critical flow. If the end's own cell has as much, it is the only one.
    fn apron(&self, subgrid: &Subgrid, culvert: &Culvert, line: [Point; 2], end: usize) -> Result<Vec<Cell>> {
        let (grid, side, own) = (self.terrain.grid(), subgrid.side as f64, culvert.ends[end]);
        let bed_m = self.terrain.at(own)?;
        let open_m = culvert.invert_m.map_or(bed_m, |invert_m| invert_m[end].max(bed_m)) + 0.5 * culvert.height_m;
        let (across, [east, north]) = (culvert.cells_across(grid.cell_m()), direction(line[1 - end], line[end]));
        let passes = subgrid.passes(Window::around([own]))?;
        if passes.of(0).iter().filter(|&&pass_m| f64::from(pass_m) < open_m).count() as f64 >= across * side * side {
            return Ok(vec![own]);
        }
        // The cell of a point that is some cells aside and ahead, unless a bank or a weir is in the way.
        let open = |aside: f64, ahead: f64| -> Result<Option<Cell>> {
            let step = [ahead * east - aside * north, ahead * north + aside * east];
            let point = [0, 1].map(|axis| line[end][axis] + step[axis] * grid.cell_width);
            let is_open = subgrid.height_m(point)? < open_m
                && !self.has_weir_between([line[end], point].map(|point| grid.in_cells(point)));
            Ok(self.cell_for(point).ok().filter(|_| is_open))
        };
        // Steps of half a pixel miss no bank.
        let steps = || (0..2 * subgrid.side).map(|step| 0.5 * step as f64 / side);
        // An end may be drawn on its headwall.
        let start = steps().find(|&ahead| !matches!(open(0.0, ahead), Ok(None))).unwrap_or(0.0);
        let (lanes, mut cells) = ((across * side).ceil(), Vec::new());
        for way in [-0.5, 0.5] {
            for aside in (0..lanes as usize).map(|lane| way * across * (lane as f64 + 0.5) / lanes) {
                let lane = steps().map_while(|ahead| open(aside, start + ahead).transpose());
                let lane = lane.collect::<Result<Vec<_>>>()?;
                if lane.is_empty() {
                    break;
                }
                cells.extend(lane);
            }
        }
        cells.sort_by_key(|cell| if east.abs() > north.abs() { (cell.row, cell.col) } else { (cell.col, cell.row) });
        Ok(cells)
    }
}
