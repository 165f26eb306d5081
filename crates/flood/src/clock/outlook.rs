//! The signal to expect, from what the surveys have seen and from what the scenario is about to add.
//!
//! journal/flood-planning.md has what each allowance prevents, and what it costs in steps.

use std::ops::Range;

use ledgerline_flood_io::{Field, Scenario};
use serde::{Deserialize, Serialize};

use super::Batch;
use crate::inlets::Spread;
use crate::kernel::{FILM_M, RINGING_COURANT, echo_m_s};
use crate::tally::Tally;
use crate::{GRAVITY, Model};

/// Δt always suits a wave in 1 m of water, which is what rain can gather on dry ground before a survey shows it.
pub const LEAST_SIGNAL_M_S: f64 = 4.4;
/// Rain on dry ground has a signal below this until its film is thick enough to flow.
const FILM_SIGNAL_M_S: f64 = 0.2;
/// The film then starts everywhere at once, and this fast where it falls off a roof.
const FIRST_FLOW_M_S: f64 = 6.0;
/// Water that is let go at once has a signal this many times its waves': 5/3 of Ritter's front, over √(2gh).
const RELEASE: f64 = 2.4;
/// Water that spreads from a source of q per unit width has a signal of about this many times ∛(g·q).
const SOURCE: f64 = 3.0;
/// Ground with this Manning's n or less is smooth, and so is any whose roughness comes from a raster.
const SMOOTH_N: f64 = 0.03;
/// A pit that rain has filled starts to spill. On smooth ground that adds this to its signal within a few steps.
const SPILL_M_S: f64 = 2.5;
/// A shallow pit's signal gains no more than this share.
const MOST_SPILL: f64 = 0.4;
/// A pond that overflows on smooth ground quickens the fastest current by this share, as suddenly.
const QUICKENING: f64 = 0.5;
/// But not past this many times the waves of the deepest water, which is all that a pond has to drive it with.
const MOST_QUICKENED: f64 = 1.7;
/// Where the quickening is more than this share of the signal, the allowance is now and then too little.
const RISKY_QUICKENING: f64 = 0.1;
/// On ground with this Manning's n or less it is so whatever the signal, since a new current can overtake any other.
const PAVED_N: f64 = 0.025;
/// While a storm builds on smooth ground no step is longer, since longer ones sharpen the front of its runoff.
const STORM_STEP_S: f64 = 3.0;
/// A signal has risen once it is this many times the last high.
const NEW_HIGH: f64 = 1.02;
/// A storm builds for at least this long after the rain or the signal has risen.
const LEAST_BUILDING_S: f64 = 300.0;
/// The shares of a signal and of its growth that are still allowed for after [`STEPS_A_FADING`] steps.
const FADING: [f64; 2] = [0.95, 0.9];
const STEPS_A_FADING: f64 = 32.0;
/// A batch that a stop has cut short says little of a rate. So growth is taken to last until the signal has crossed
/// this many cells.
const LEAST_CELLS_CROSSED: f64 = 7.0;
/// A batch is too long if the signal is expected to grow by more than this share during it.
const MOST_GROWTH: f64 = 0.04;
/// Or if it lasts for more than this share of the time since the rain last grew heavier.
const MOST_OF_A_STORM: f64 = 0.25;
/// Or if the signal to allow for is this many times the one that was seen, as after a broken batch.
const UNSETTLED: f64 = 1.25;
/// Inflows or levels surge if they are about to multiply the signal by this.
const SURGE: f64 = 1.25;

/// What the survey of a sound batch showed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sight {
    /// When the batch was.
    pub during_s: Range<f64>,
    /// How many steps it had.
    pub steps: usize,
    /// The signal to plan for.
    pub signal_m_s: f64,
    /// The greatest depth at its end.
    deepest_m: f64,
}

impl Sight {
    /// From the signal alone, which is then taken to be a wave's.
    pub fn of_signal(during_s: Range<f64>, steps: usize, signal_m_s: f64) -> Self {
        Self { during_s, steps, signal_m_s, deepest_m: signal_m_s * signal_m_s / (2.0 * GRAVITY) }
    }

    /// The signal of the deepest water, if that were still. Its waves may be slowed.
    fn wave_m_s(&self) -> f64 {
        self.true_wave_m_s().min(self.signal_m_s)
    }

    /// The same, at their true speed.
    fn true_wave_m_s(&self) -> f64 {
        (2.0 * GRAVITY * self.deepest_m).sqrt()
    }
}

/// The rain so far. A run that continues another may not be told of it again.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Storm {
    /// The latest rate, or 0 if that came from a raster.
    m_s: f32,
    /// Whether it did.
    is_raster: bool,
    /// When it last grew heavier, or may have.
    heavier_s: Option<f64>,
}

impl Storm {
    /// The storm once a batch has started at a time.
    pub fn at(self, scenario: &Scenario, time_s: f64) -> Self {
        let begun = &scenario.rain[..scenario.rain.partition_point(|spell| spell.from_s <= time_s)];
        let (m_s, is_raster, is_new) = match begun.last().map(|spell| (&spell.m_s, spell.from_s)) {
            Some((&Field::Uniform(m_s), _)) => (m_s as f32, false, false),
            Some((Field::Raster(_), from_s)) => (0.0, true, from_s == time_s || !self.is_raster),
            None => (0.0, false, false),
        };
        Self { m_s, is_raster, heavier_s: if is_new || m_s > self.m_s { Some(time_s) } else { self.heavier_s } }
    }
}

/// What plans go by.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Outlook {
    /// The newest batch that they know of.
    seen: Sight,
    /// The fastest that the signal has lately grown. It grows in bursts, as streams meet.
    growth_m_s2: f64,
    /// A signal to allow for because of earlier batches.
    remembered_m_s: f64,
    /// The signal's last high.
    high_m_s: f64,
    /// When it got there.
    high_s: f64,
}

impl Outlook {
    /// For water that is about to be let go, given the signal of its waves.
    pub fn of_release(signal_m_s: f64) -> Self {
        Self::after(Sight::of_signal(0.0..0.0, 0, signal_m_s), 0.0, RELEASE * signal_m_s)
    }

    /// From one batch, and what is left of the earlier ones.
    pub fn after(seen: Sight, growth_m_s2: f64, remembered_m_s: f64) -> Self {
        Self { high_m_s: seen.signal_m_s, high_s: seen.during_s.end, seen, growth_m_s2, remembered_m_s }
    }

    /// What the next batch shows, given the signal that would have broken it, and that to which plans may slow its deep water.
    pub fn see(&self, batch: Batch, tally: &Tally, [limit_m_s, slowest_m_s]: [f64; 2]) -> Sight {
        // Deep water reports more as steps shorten. If that counted as growth, it would shorten them again.
        let is_echo = tally.slowed.fastest_m_s() > 0.0 && tally.signal_m_s <= echo_m_s(limit_m_s);
        let unslowed_m_s = if is_echo { tally.signal_m_s.min(self.seen.signal_m_s) } else { tally.signal_m_s };
        let signal_m_s = unslowed_m_s.max(tally.slowed.fastest_m_s().min(slowest_m_s));
        Sight { during_s: batch.start_s..batch.end_s, steps: batch.steps, signal_m_s, deepest_m: tally.deepest_m }
    }

    /// The signal that keeps the deepest water's ripples from ringing, if it is planned for its true waves.
    fn unringing_m_s(&self, model: &Model) -> f64 {
        let wave_m_s = self.seen.true_wave_m_s();
        let is_true = self.seen.signal_m_s > RINGING_COURANT / model.settings.alpha * wave_m_s;
        if is_true { model.settings.alpha / RINGING_COURANT * wave_m_s } else { 0.0 }
    }

    /// Takes in the next batch. Earlier signals count for less from now on, if they `may_fade`.
    pub fn learn(&mut self, sight: Sight, cell_m: f64, may_fade: bool) {
        let [fading, slowing] = FADING.map(|share| libm::pow(share, sight.steps as f64 / STEPS_A_FADING));
        let least_s = LEAST_CELLS_CROSSED * cell_m / self.lately_m_s();
        let lasted_s = (sight.during_s.end - sight.during_s.start).max(least_s);
        self.growth_m_s2 = ((sight.signal_m_s - self.seen.signal_m_s) / lasted_s).max(slowing * self.growth_m_s2);
        self.remembered_m_s = sight.signal_m_s.max(if may_fade { fading } else { 1.0 } * self.remembered_m_s);
        if sight.signal_m_s > NEW_HIGH * self.high_m_s {
            (self.high_m_s, self.high_s) = (sight.signal_m_s, sight.during_s.end);
        }
        self.seen = sight;
    }

    /// Whether steps may be planned for slowed waves. Pits that a storm fills spill without warning, and then need their true
    /// ones at once. So after any rain, that is only for as long as the run's first water has had the fastest signal.
    pub fn may_slow(&self, storm: Storm) -> bool {
        storm.heavier_s.is_none() || self.high_s == 0.0
    }

    /// Allows for a signal from now on, and less and less.
    pub fn remember(&mut self, signal_m_s: f64) {
        self.remembered_m_s = signal_m_s;
    }

    /// The signal to expect at least, whatever the batch's length.
    pub fn lately_m_s(&self) -> f64 {
        self.remembered_m_s.max(LEAST_SIGNAL_M_S)
    }

    /// Whether so much can happen in a period that it had better be more than one batch.
    pub fn is_too_long(&self, model: &Model, storm: Storm, Range { start, end }: Range<f64>) -> bool {
        let growth_m_s = self.growth_m_s2 * (end - start);
        self.remembered_m_s > UNSETTLED * self.seen.signal_m_s.max(LEAST_SIGNAL_M_S)
            || growth_m_s > MOST_GROWTH * self.lately_m_s() && !has_room(model, self.lately_m_s() + 2.0 * growth_m_s)
            || storm.heavier_s.is_some_and(|heavier_s| end - start > MOST_OF_A_STORM * (start - heavier_s))
    }

    /// The signal to allow for in a batch.
    pub fn signal_m_s(&self, model: &Model, storm: Storm, Range { start, end }: Range<f64>) -> f64 {
        let Sight { during_s, signal_m_s, deepest_m, .. } = &self.seen;
        let unseen_s = end - during_s.end;
        let trend_m_s = signal_m_s + (self.growth_m_s2 * unseen_s).min(signal_m_s.max(LEAST_SIGNAL_M_S));
        let mut expected_m_s = trend_m_s.max(self.remembered_m_s);
        if self.is_building(storm, start) {
            let most_m_s = (MOST_QUICKENED * self.seen.wave_m_s() - self.remembered_m_s).max(0.0);
            expected_m_s += self.spill_m_s(model).max(self.quickening_m_s(model).min(most_m_s));
        }
        let film_m = deepest_m + f64::from(storm.m_s) * unseen_s;
        if self.high_m_s < FILM_SIGNAL_M_S && (storm.is_raster || film_m >= f64::from(FILM_M)) {
            expected_m_s = expected_m_s.max(FIRST_FLOW_M_S);
        }
        expected_m_s.max(self.fed_m_s(model, end)).max(self.unringing_m_s(model)).max(LEAST_SIGNAL_M_S)
    }

    /// Whether the signal may well leap during a period: as the inflows or levels surge, as a storm's currents do, or as
    /// runoff reaches a slowed pit.
    pub fn may_leap(&self, model: &Model, storm: Storm, Range { start, end }: Range<f64>) -> bool {
        let is_paved = matches!(model.scenario.manning, Field::Uniform(n) if n <= PAVED_N);
        let is_slowed = model.settings.alpha * self.seen.true_wave_m_s() > self.lately_m_s();
        self.fed_m_s(model, end) > SURGE * self.lately_m_s()
            || storm.heavier_s.is_some() && is_slowed && !has_room(model, self.seen.true_wave_m_s())
            || self.is_building(storm, start)
                && self.remembered_m_s > LEAST_SIGNAL_M_S
                && !has_room(model, self.remembered_m_s * (1.0 + QUICKENING))
                && (is_paved || self.quickening_m_s(model) > RISKY_QUICKENING * self.remembered_m_s)
    }

    /// The longest step that keeps the peak of a storm's runoff, from a time on.
    pub fn storm_step_s(&self, model: &Model, storm: Storm, time_s: f64) -> f64 {
        if smoothness(model) == 1.0 && self.is_building(storm, time_s) { STORM_STEP_S } else { f64::INFINITY }
    }

    /// Whether rain is still filling pits. That is over once the signal has rested for as long as it took to rise.
    fn is_building(&self, storm: Storm, time_s: f64) -> bool {
        storm.heavier_s.is_some_and(|heavier_s| {
            let risen_s = self.high_s.max(heavier_s);
            time_s - risen_s <= (risen_s - heavier_s).max(LEAST_BUILDING_S)
        })
    }

    /// What to add to the signal for the deepest pit's spill. The margin that α leaves counts towards it.
    fn spill_m_s(&self, model: &Model) -> f64 {
        let wave_m_s = self.seen.wave_m_s();
        let spilling_m_s = wave_m_s + (SPILL_M_S * smoothness(model)).min(MOST_SPILL * wave_m_s);
        model.settings.alpha * spilling_m_s - self.remembered_m_s
    }

    /// What to add for the fastest current's quickening, which friction all but stops on rough ground.
    fn quickening_m_s(&self, model: &Model) -> f64 {
        QUICKENING * cube(smoothness(model)) * (self.remembered_m_s - self.seen.wave_m_s()).max(0.0)
    }

    /// The signal to expect by a time from the inflows and levels that rise beyond what the newest survey saw.
    fn fed_m_s(&self, model: &Model, end_s: f64) -> f64 {
        let (Model { scenario, edges, .. }, Sight { during_s: seen_s, signal_m_s, .. }) = (model, &self.seen);
        let rises_m3_s = scenario.inflows.iter().zip(&edges.inflows).map(|(inflow, inlets)| {
            let seen_m3_s =
                inflow.m3_s.integral(seen_s.start, seen_s.end) / (seen_s.end - seen_s.start).max(f64::MIN_POSITIVE);
            let most_m3_s = inflow.m3_s.max(seen_s.end, end_s);
            if most_m3_s <= seen_m3_s {
                return 0.0;
            }
            let spread = Spread::new(inlets, most_m3_s);
            let share = inlets.iter().map(|inlet| spread.share(inlet)).fold(0.0, f64::max);
            // The water of the cells around a point leaves through their outline.
            (most_m3_s - seen_m3_s) * if inflow.cells.len() == 1 { share.sqrt() } else { share }
        });
        let rise_m2_s = rises_m3_s.fold(0.0, f64::max) / model.cell_m();
        let levels_m = scenario.levels.iter().flat_map(|it| (0..it.points.len().max(1)).map(|place| it.series(place)));
        let rises_m = levels_m.map(|level_m| level_m.max(seen_s.end, end_s) - level_m.at(seen_s.end));
        let fed_m_s = libm::cbrt(cube(*signal_m_s) + cube(SOURCE) * GRAVITY * rise_m2_s);
        (fed_m_s * fed_m_s + RELEASE * RELEASE * 2.0 * GRAVITY * rises_m.fold(0.0, f64::max)).sqrt()
    }
}

/// Whether `max_dt_s` holds the steps back so far that it takes a surge of some signal to break one.
pub fn has_room(model: &Model, signal_m_s: f64) -> bool {
    SURGE * signal_m_s * model.settings.max_dt_s <= model.cell_m()
}

/// How fast thin water runs on the ground, as a share of its speed on smooth ground.
fn smoothness(model: &Model) -> f64 {
    match model.scenario.manning {
        Field::Uniform(n) => (SMOOTH_N / n).min(1.0),
        Field::Raster(_) => 1.0,
    }
}

fn cube(x: f64) -> f64 {
    x * x * x
}
