//! Choosing the time step.
//!
//! Steps come in batches that share one Δt. A batch is planned while the one before it is still being computed, so
//! the newest survey of the water is a whole batch old, and Δt allows for what the depth can have become since.

use std::iter::Peekable;
use std::ops::Range;
use std::sync::Arc;

use ledgerline::Arg;
use ledgerline_flood_io::{Field, Scenario};

use crate::Model;
use crate::survey::Survey;

/// The acceleration of gravity in m/s².
pub const GRAVITY: f64 = 9.81;
/// Δt always suits at least this depth, which is what rain can gather on dry ground before a survey shows it.
const LEAST_DEPTH_M: f64 = 1.0;
/// A flood travels at 5/3 of its water's speed. With this share of α, that is just within what the scheme can carry.
const FAST_SHARE: f64 = 0.75;

/// Equal steps from one time to another.
#[derive(Debug, Clone, Copy)]
pub struct Batch {
    /// When the first step starts.
    pub start_s: f64,
    /// When the last step ends.
    pub end_s: f64,
    /// How many steps.
    pub steps: usize,
}

impl Batch {
    /// The length of each step.
    pub fn dt_s(&self) -> f64 {
        (self.end_s - self.start_s) / self.steps as f64
    }

    /// When a step starts, which is exactly when the one before it ends.
    pub fn time_s(&self, step: usize) -> f64 {
        if step == self.steps { self.end_s } else { self.start_s + step as f64 * self.dt_s() }
    }

    /// Its steps in runs of at most `most`.
    pub fn parts(&self, most: usize) -> impl Iterator<Item = Range<usize>> + use<> {
        let steps = self.steps;
        (0..steps).step_by(most).map(move |first| first..steps.min(first + most))
    }

    /// The number of the spell of rain that holds through it.
    pub fn spell(&self, scenario: &Scenario) -> Option<usize> {
        scenario.rain.partition_point(|spell| spell.from_s <= self.start_s).checked_sub(1)
    }
}

impl Arg for Batch {
    fn fold(&self, hash: u64) -> u64 {
        (self.start_s, self.end_s, self.steps).fold(hash)
    }
}

/// The greatest depth that a survey found.
#[derive(Clone, Copy, Default)]
struct Sounding {
    time_s: f64,
    depth_m: f64,
}

/// Plans the batches of a run.
pub struct Clock {
    model: Arc<Model>,
    now_s: f64,
    /// The times on which a batch has to end: outputs, changes of rain, and the end.
    stops: Peekable<std::vec::IntoIter<f64>>,
    /// The last two soundings, newest last.
    soundings: [Sounding; 2],
    /// The longest step for now.
    dt_s: f64,
    /// Steps planned so far.
    pub steps: usize,
}

impl Clock {
    /// A clock at time 0.
    pub fn new(model: &Arc<Model>) -> Self {
        let scenario = &model.scenario;
        let mut stops = scenario.gauge_times_s();
        stops.extend(scenario.snapshots_s.iter().copied().chain(scenario.rain.iter().map(|spell| spell.from_s)));
        stops.retain(|&time_s| time_s > 0.0 && time_s <= scenario.duration_s);
        stops.sort_by(f64::total_cmp);
        stops.dedup();
        let stops = stops.into_iter().peekable();
        Self { model: Arc::clone(model), now_s: 0.0, stops, soundings: Default::default(), dt_s: 0.0, steps: 0 }
    }

    /// The next batch, going by the newest survey, or `None` at the end.
    pub fn plan(&mut self, survey: &Survey) -> Option<Batch> {
        let stop_s = *self.stops.peek()?;
        let sounding = Sounding { time_s: survey.time_s, depth_m: survey.tally.deepest_m };
        self.soundings = [self.soundings[1], sounding];

        let (left_s, most) = (stop_s - self.now_s, self.model.settings.steps_per_batch);
        // Every change of Δt sends out a ripple, which fast flow amplifies. So it changes seldom, and by enough to last.
        let allowed_s = self.longest_step(survey.tally.fastest_m_s, stop_s);
        if !(0.8 * allowed_s..=allowed_s).contains(&self.dt_s) {
            self.dt_s = if allowed_s < self.model.settings.max_dt_s { 0.97 * allowed_s } else { allowed_s };
        }
        // Rounding must not add a step where the time left is a whole number of them.
        let to_stop = (left_s / self.dt_s - 1e-6).ceil().max(1.0);
        let (steps, end_s) = if to_stop <= most as f64 {
            self.stops.next();
            (to_stop as usize, stop_s)
        } else {
            (most, self.now_s + left_s / to_stop * most as f64)
        };
        self.steps += steps;
        Some(Batch { start_s: std::mem::replace(&mut self.now_s, end_s), end_s, steps })
    }

    /// The longest Δt that suits the speed of the water, and of waves at the depth expected by the batch's end.
    fn longest_step(&self, fastest_m_s: f64, stop_s: f64) -> f64 {
        let Model { scenario, settings, .. } = &*self.model;
        let reach_m = settings.alpha * scenario.terrain.grid().cell_m();
        // Deeper water than this ends the run, so there is no need to plan for it.
        let for_depth = |depth_m: f64| reach_m / (GRAVITY * depth_m.clamp(LEAST_DEPTH_M, crate::MOST_DEPTH_M)).sqrt();
        let mut dt_s =
            for_depth(self.soundings[1].depth_m).min(FAST_SHARE * reach_m / fastest_m_s).min(settings.max_dt_s);
        // A shorter step also brings the batch's end nearer, and so lowers the depth to expect.
        loop {
            let allowed_s = for_depth(self.depth_by(stop_s.min(self.now_s + dt_s * settings.steps_per_batch as f64)));
            if dt_s <= allowed_s {
                return dt_s;
            }
            dt_s = allowed_s.max(0.8 * dt_s);
        }
    }

    /// The greatest depth to expect by a time: the last trend, plus whatever the sources add that was not in it.
    fn depth_by(&self, end_s: f64) -> f64 {
        let (scenario, [older, newer]) = (&self.model.scenario, self.soundings);
        let (seen_s, ahead_s) = (newer.time_s - older.time_s, end_s - newer.time_s);
        let continued = |seen: f64| if seen_s > 0.0 { seen / seen_s * ahead_s } else { 0.0 };

        // At worst, an inflow's extra water stays in its own cell.
        let extra_m3 = scenario.inflows.iter().map(|inflow| {
            inflow.m3_s.integral(newer.time_s, end_s) - continued(inflow.m3_s.integral(older.time_s, newer.time_s))
        });
        let cell_m = scenario.terrain.grid().cell_m();
        let inflow_m = extra_m3.fold(0.0, f64::max) / (cell_m * cell_m);
        let rises =
            scenario.levels.iter().map(|edge| edge.level_m.max(newer.time_s, end_s) - edge.level_m.at(newer.time_s));
        let spells = scenario.rain.partition_point(|spell| spell.from_s <= self.now_s);
        let rain_m = match scenario.rain[..spells].last().map(|spell| &spell.m_s) {
            Some(Field::Uniform(m_s)) => m_s * ahead_s,
            _ => 0.0,
        };
        newer.depth_m
            + continued((newer.depth_m - older.depth_m).max(0.0))
            + inflow_m
            + rises.fold(0.0, f64::max)
            + rain_m
    }
}
