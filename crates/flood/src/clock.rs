//! Choosing the time step, and checking it afterwards.
//!
//! Steps come in batches that share one Δt. A batch is planned while the one before it is still being computed, so
//! the newest survey of the water is a whole batch old, and Δt allows for what the flow can have become since. If a
//! batch passes the Courant limit all the same, the run goes back to its restart point, repeats the sound batches, and
//! goes on with shorter steps.
//!
//! A plan depends neither on how early a survey was read, nor on a stop that is more than two batches away. So runs of
//! different lengths take the same steps until one nears its end.

use std::ops::Range;
use std::sync::Arc;

use ledgerline::{Arg, Error, Result};
use ledgerline_flood_io::{Cell, Scenario};
use serde::{Deserialize, Serialize};

use crate::edges::Spread;
use crate::solve::Figures;
use crate::survey::Survey;
use crate::tally::Fault;
use crate::{GRAVITY, Model};

/// Δt always suits a wave in 1 m of water, which is what rain can gather on dry ground before a survey shows it.
const LEAST_SIGNAL_M_S: f64 = 4.4;
/// No flood has a signal this fast, so a step that is too long even for it is not shortened again.
const MOST_SIGNAL_M_S: f64 = 2000.0;
/// Water that is let go at once has a signal this many times its waves': 5/3 of Ritter's front, over √(2gh).
const RELEASE: f64 = 2.4;
/// Water that spreads from a source of q per unit width has a signal of about this many times ∛(g·q).
const SOURCE: f64 = 3.0;
/// For how many batches of growth a step allows: the two that no survey has seen, and some to spare.
const BATCHES_AHEAD: f64 = 2.5;
/// The share of a signal, or of its growth, that is still allowed for one batch later.
const MEMORY: f64 = 0.9;
/// The restart point is the start, which takes no memory, until this share of the duration has had to be redone.
const MOST_REDONE: f64 = 0.1;
/// From then on it moves up this often.
const BATCHES_A_RESTART_POINT: usize = 16;
/// The steps of this many batches before a stop are made equal, so that none of them is very short.
const BATCHES_EVENED: usize = 2;

/// Equal steps from one time to another.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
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

/// What a survey says of its batch.
#[derive(PartialEq, Eq)]
pub enum Verdict {
    /// It kept to the Courant limit.
    Sound,
    /// It did not. The clock has gone back to its start, and forgotten any later batch.
    Broken,
}

/// What a clock needs to go on from a time up to which all batches are sound.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Memory {
    /// The end of the last batch that was planned.
    pub now_s: f64,
    /// The newest batch that plans go by, and the fastest signal in it.
    seen: (Range<f64>, f64),
    /// A later sound batch and its signal, which they don't go by yet.
    unseen: Option<(Batch, f64)>,
    /// The most that the signal has lately grown in one batch. It grows in bursts, as streams meet.
    growth_m_s: f64,
    /// A signal to allow for because of earlier batches.
    remembered_m_s: f64,
}

/// Plans the batches of a run.
pub struct Clock {
    model: Arc<Model>,
    memory: Memory,
    /// The times on which a batch has to end: snapshots, changes of rain, and the end.
    stops: Vec<f64>,
    /// The batches since the restart point.
    batches: Vec<Batch>,
    /// How many of them have been found sound.
    sound: usize,
    steps: usize,
    steps_redone: usize,
    redone_s: f64,
    /// The greatest Courant number of a sound batch.
    courant: f64,
}

impl Clock {
    /// A clock at the start, given the survey of that time.
    pub fn new(model: &Arc<Model>, survey: &Survey) -> Self {
        let (scenario, signal_m_s) = (&model.scenario, survey.tally.signal_m_s);
        let mut stops = vec![scenario.duration_s];
        stops.extend(scenario.snapshots_s.iter().copied().chain(scenario.rain.iter().map(|spell| spell.from_s)));
        stops.retain(|&time_s| time_s <= scenario.duration_s);
        stops.sort_by(f64::total_cmp);
        let fresh = Memory { seen: (0.0..0.0, signal_m_s), remembered_m_s: RELEASE * signal_m_s, ..Memory::default() };
        Self {
            model: Arc::clone(model),
            memory: model.resumed.as_ref().map_or(fresh, |resumed| resumed.clock.clone()),
            stops,
            batches: Vec::new(),
            sound: 0,
            steps: 0,
            steps_redone: 0,
            redone_s: 0.0,
            courant: 0.0,
        }
    }

    /// What another run needs to plan as this one would.
    pub fn memory(&self) -> &Memory {
        &self.memory
    }

    /// Whether the next batch might differ from that of a longer run.
    pub fn may_feel_the_end(&self) -> bool {
        let Model { scenario, settings, .. } = &*self.model;
        let longest_s = self.for_signal(0.0).min(settings.max_dt_s);
        scenario.duration_s - self.memory.now_s <= (BATCHES_EVENED * settings.steps_per_batch + 1) as f64 * longest_s
    }

    /// The next batch, or `None` at the end.
    pub fn plan(&mut self) -> Option<Batch> {
        let stop_s = *self.stops.get(self.stops.partition_point(|&stop_s| stop_s <= self.memory.now_s))?;
        if self.memory.unseen.is_some_and(|(batch, _)| batch.end_s < self.memory.now_s) {
            self.learn();
        }
        let (left_s, dt_s) = (stop_s - self.memory.now_s, self.longest_step(stop_s));
        // A flow that needs the shortest step is about to fail. One step shows where, before the nonsense spreads.
        let most = if dt_s == self.for_signal(MOST_SIGNAL_M_S) { 1 } else { self.model.settings.steps_per_batch };
        // Rounding must not add a step where the time left is a whole number of them.
        let to_stop = (left_s / dt_s - 1e-6).ceil().max(1.0);
        let (steps, end_s) = if to_stop <= most as f64 {
            (to_stop as usize, stop_s)
        } else if to_stop <= (BATCHES_EVENED * most) as f64 {
            (most, self.memory.now_s + left_s / to_stop * most as f64)
        } else {
            (most, self.memory.now_s + dt_s * most as f64)
        };
        let batch = Batch { start_s: std::mem::replace(&mut self.memory.now_s, end_s), end_s, steps };
        self.batches.push(batch);
        Some(batch)
    }

    /// Judges the oldest batch that has not been judged, by its survey. It is an error if no step can be short enough.
    pub fn judge(&mut self, survey: &Survey) -> Result<Verdict> {
        let (batch, signal_m_s) = (self.batches[self.sound], survey.tally.signal_m_s);
        self.learn();
        let limit_m_s = self.model.cell_m() / batch.dt_s();
        if signal_m_s > limit_m_s && limit_m_s < MOST_SIGNAL_M_S {
            // The signal itself may be the nonsense that followed the first broken step.
            self.memory.remembered_m_s = 1.5 * limit_m_s;
            self.steps_redone += self.batches.iter().map(|batch| batch.steps).sum::<usize>();
            self.redone_s += self.memory.now_s - self.batches[0].start_s;
            self.batches.truncate(self.sound);
            self.memory.now_s = batch.start_s;
            return Ok(Verdict::Broken);
        }
        if signal_m_s > limit_m_s || survey.tally.fault().is_some() {
            return Err(self.unstable(survey.tally.fault(), batch.end_s));
        }
        self.sound += 1;
        self.steps += batch.steps;
        self.courant = self.courant.max(signal_m_s / limit_m_s);
        self.memory.unseen = Some((batch, signal_m_s));
        Ok(Verdict::Sound)
    }

    /// Has plans go by the newest sound batch.
    fn learn(&mut self) {
        let memory = &mut self.memory;
        let Some((batch, signal_m_s)) = memory.unseen.take() else { return };
        // A short batch says little of the next whole one.
        let whole = batch.steps as f64 / self.model.settings.steps_per_batch as f64;
        let fading = 1.0 - whole * (1.0 - MEMORY);
        memory.growth_m_s = (signal_m_s - memory.seen.1).max(fading * memory.growth_m_s);
        memory.remembered_m_s = signal_m_s.max(fading * memory.remembered_m_s);
        memory.seen = (batch.start_s..batch.end_s, signal_m_s);
    }

    /// The batches that lead from the restart point to the clock's time.
    pub fn since_restart_point(&self) -> &[Batch] {
        &self.batches
    }

    /// Whether the restart point should move up to the clock's time, once all the batches have been found sound.
    pub fn wants_restart_point(&self) -> bool {
        self.redone_s > MOST_REDONE * self.model.scenario.duration_s && self.batches.len() >= BATCHES_A_RESTART_POINT
    }

    /// Notes that it has.
    pub fn move_restart_point(&mut self) {
        self.batches.clear();
        self.sound = 0;
    }

    /// The figures that it knows.
    pub fn figures(&self) -> Figures {
        Figures { steps: self.steps, steps_redone: self.steps_redone, courant: self.courant, ..Figures::default() }
    }

    fn for_signal(&self, m_s: f64) -> f64 {
        self.model.settings.alpha * self.model.cell_m() / m_s.clamp(LEAST_SIGNAL_M_S, MOST_SIGNAL_M_S)
    }

    /// The longest Δt that suits the signal expected by the batch's end.
    fn longest_step(&self, stop_s: f64) -> f64 {
        let settings = &self.model.settings;
        let trend_m_s = self.memory.seen.1 + (BATCHES_AHEAD * self.memory.growth_m_s).min(self.memory.seen.1);
        let mut dt_s = self.for_signal(trend_m_s.max(self.memory.remembered_m_s)).min(settings.max_dt_s);
        // A shorter step also brings the batch's end nearer, and so lowers the signal to expect.
        loop {
            let allowed_s =
                self.for_signal(self.signal_by(stop_s.min(self.memory.now_s + dt_s * settings.steps_per_batch as f64)));
            if dt_s <= allowed_s {
                return dt_s;
            }
            dt_s = allowed_s.max(0.8 * dt_s);
        }
    }

    /// The signal to expect by a time from the inflows and levels that rise beyond what the newest survey saw.
    fn signal_by(&self, end_s: f64) -> f64 {
        let (Model { scenario, edges, .. }, (seen_s, signal_m_s)) = (&*self.model, self.memory.seen.clone());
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
        let rise_m2_s = rises_m3_s.fold(0.0, f64::max) / self.model.cell_m();
        let rises_m =
            scenario.levels.iter().map(|edge| edge.level_m.max(seen_s.end, end_s) - edge.level_m.at(seen_s.end));
        let cube = |x: f64| x * x * x;
        let fed_m_s = libm::cbrt(cube(signal_m_s) + cube(SOURCE) * GRAVITY * rise_m2_s);
        (fed_m_s * fed_m_s + RELEASE * RELEASE * 2.0 * GRAVITY * rises_m.fold(0.0, f64::max)).sqrt()
    }

    fn unstable(&self, fault: Option<Fault>, time_s: f64) -> Error {
        let there = fault.map_or(String::new(), |Fault { row, col, depth_m, speed_m_s, .. }| {
            let (x, y) = self.model.scenario.terrain.grid().centre(Cell { row: row as usize, col: col as usize });
            format!(
                " at row {row}, column {col} (x = {x:.1}, y = {y:.1}), where it reached a depth of {depth_m:.1} m and a \
                 speed of {speed_m_s:.1} m/s"
            )
        });
        Error::msg(format!(
            "the flow turned unstable by {time_s:.1} s{there}. Check the terrain, inflows and levels, and their units"
        ))
    }
}
