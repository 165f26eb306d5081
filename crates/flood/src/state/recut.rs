//! Continuing a state of 0.6.0 or 0.6.1, whose breaches also opened banks and weirs that stood near their own.
//!
//! Those banks stand again, and each cell keeps its volume of water. A breach that has no other way through keeps
//! its old notch.

use std::collections::BTreeSet;

use ledgerline::{Result, bad_input};
use ledgerline_flood_io::{Cutter, Scenario, Subgrid, Window};

use crate::ground::drowned;

/// What the summary says of it.
pub const NOTE: &str = "an earlier release cut a breach through more than its own bank or weir. The rest stands again, and \
                        any water that was in its place is on top of it";

/// A scenario as the state of some `scheme` that it continues had it, if that had other notches by its end.
pub fn former(scenario: &Scenario, scheme: u32) -> Result<Option<Scenario>> {
    let former = match scheme {
        6 => scenario.as_cut_by(Cutter::Of0_6_0),
        9 => scenario.as_cut_by(Cutter::Of0_6_1),
        _ => None,
    };
    let Some(mut former) = former else { return Ok(None) };
    drowned::recall(&mut former)?;
    Ok(Some(former))
}

/// Refuses a breach that only an earlier release would cut, in a scenario whose weirs are not known to be those of its state.
pub fn check_cuts(scenario: &Scenario) -> Result<()> {
    scenario.unless_already_cut.clone().map_or(Ok(()), |refusal| Err(bad_input(refusal)))
}

/// Turns the depths of a window's cells on the `former` ground at a time into those that hold as much now.
pub fn keep_volumes([former, now]: [&Scenario; 2], time_s: f64, window: Window, depths_m: &mut [f64]) -> Result<()> {
    // Any other cell's depth is its volume.
    let Some(Subgrid { side, .. }) = now.subgrid else { return Ok(()) };
    let notches = [former, now].into_iter().flat_map(|it| it.notch_floors(window, time_s));
    let grounds = [former, now].map(|it| (it.mapped_terrain(time_s), it.terrain_at(time_s)));
    for at in BTreeSet::from_iter(notches.map(|(at, _)| at).filter(|&at| depths_m[at] > 0.0)) {
        let [down, right] = [at / window.cols, at % window.cols].map(|cells| cells as isize);
        let cell = Window { row: window.row + down, col: window.col + right, rows: 1, cols: 1 };
        let [before_m, after_m] = grounds.each_ref().map(|(pixels, beds)| {
            Ok::<_, ledgerline::Error>(over_bed(pixels.read(cell.refined(side))?, beds.read(cell)?[0]))
        });
        let (before_m, mut after_m) = (before_m?, after_m?);
        if before_m != after_m {
            depths_m[at] = Subgrid::level(&mut after_m, held_m(&before_m, depths_m[at]));
        }
    }
    Ok(())
}

/// The heights of a cell's pixels over its bed, in order. A culvert may have lowered the first to that bed.
pub fn over_bed(mut heights_m: Vec<f64>, bed_m: f64) -> Vec<f64> {
    heights_m.retain(|height_m| !height_m.is_nan());
    heights_m.sort_unstable_by(f64::total_cmp);
    [0.0].into_iter().chain(heights_m.iter().skip(1).map(|height_m| height_m - bed_m)).collect()
}

/// The sum of those pixels' depths, given the cell's.
pub fn held_m(over_bed_m: &[f64], depth_m: f64) -> f64 {
    over_bed_m.iter().map(|height_m| (depth_m - height_m).max(0.0)).sum()
}
