//! What a kept state has of the clock.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Batch;
use super::breaks::Breaks;
use super::calm::Calm;
use super::outlook::{Outlook, Sight, Storm};

/// What a clock needs to go on from a time up to which all batches are sound.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Memory {
    /// The end of the last batch that was planned.
    pub now_s: f64,
    pub(super) outlook: Outlook,
    /// A later sound batch, which plans don't go by yet.
    pub(super) unseen: Option<Sight>,
    /// As of the last batch that was planned.
    pub(super) storm: Storm,
    pub(super) calm: Calm,
    /// The least signal to which deep water may be [slowed](crate::slowed). It never falls: a seiche's surface is flat just when
    /// its current is fastest, and inertia that was added then would pump it like a swing.
    pub(super) slowest_m_s: f64,
    pub(super) breaks: Breaks,
}

impl Memory {
    /// Has plans go by the newest sound batch.
    pub(super) fn learn(&mut self, cell_m: f64) {
        if let Some(sight) = self.unseen.take() {
            let (steps, before_m_s) = (sight.steps, self.outlook.lately_m_s());
            self.outlook.learn(sight, cell_m, !self.breaks.are_too_many());
            self.breaks.pay(steps);
            self.calm.learn(steps, self.outlook.lately_m_s() / before_m_s);
        }
    }
}

/// A [`Memory`] as scheme 10 kept it.
#[derive(Deserialize)]
pub struct MemoryOfScheme10 {
    older: MemoryOfScheme9,
    calm: Calm,
    slowest_m_s: f64,
}

impl From<MemoryOfScheme10> for Memory {
    fn from(MemoryOfScheme10 { older, calm, slowest_m_s }: MemoryOfScheme10) -> Self {
        Self { calm, slowest_m_s, ..older.into() }
    }
}

/// A [`Memory`] as schemes 3 to 9 kept it.
#[derive(Deserialize)]
pub struct MemoryOfScheme9 {
    now_s: f64,
    outlook: Outlook,
    unseen: Option<Sight>,
    storm: Storm,
}

impl From<MemoryOfScheme9> for Memory {
    fn from(MemoryOfScheme9 { now_s, outlook, unseen, storm }: MemoryOfScheme9) -> Self {
        Self { now_s, outlook, unseen, storm, ..Self::default() }
    }
}

/// A [`Memory`] as scheme 2 kept it.
#[derive(Deserialize)]
pub struct MemoryOfScheme2 {
    now_s: f64,
    /// A batch's times, and its signal.
    seen: (Range<f64>, f64),
    unseen: Option<(Batch, f64)>,
    /// In one batch.
    growth_m_s: f64,
    remembered_m_s: f64,
}

impl From<MemoryOfScheme2> for Memory {
    fn from(
        MemoryOfScheme2 { now_s, seen: (seen_s, seen_m_s), unseen, growth_m_s, remembered_m_s }: MemoryOfScheme2,
    ) -> Self {
        let growth_m_s2 = if seen_s.is_empty() { 0.0 } else { growth_m_s / (seen_s.end - seen_s.start) };
        Self {
            now_s,
            outlook: Outlook::after(Sight::of_signal(seen_s, 0, seen_m_s), growth_m_s2, remembered_m_s),
            unseen: unseen.map(|(batch, m_s)| Sight::of_signal(batch.start_s..batch.end_s, batch.steps, m_s)),
            ..Self::default()
        }
    }
}
