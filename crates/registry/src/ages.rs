//! How long complete runs have been kept. It is counted by the leaders' stopwatches, so no wrong clock can remove a run early.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_api::RunId;
use ledgerline_api::limits::Limit;

use crate::Registry;

impl Registry {
    pub(crate) fn limit(&mut self, limit: Limit) {
        self.doubts_age &= !matches!(limit, Limit::ResultsAge(_));
        self.limits.set(limit);
        if self.limits.results_age.is_none() {
            self.ages.clear();
        }
    }

    /// A run that has completed since the last time begins at 0.
    pub(crate) fn age_by(&mut self, span: Duration) {
        let complete = self.runs.iter().filter(|(_, run)| run.is_complete() && self.limits.results_age.is_some());
        let aged = |id| self.ages.get(id).map_or(Duration::ZERO, |age| age.saturating_add(span));
        self.ages = BTreeMap::from_iter(complete.map(|(id, _)| (*id, aged(id))));
    }

    /// Whether work has been given up since the age was set. The admin may have lifted it there, so it removes nothing.
    pub fn doubts_age(&self) -> bool {
        self.doubts_age
    }

    /// For how much longer a run is kept, if it is complete and results have an age.
    pub fn time_left(&self, run: RunId) -> Option<Duration> {
        let ages = !self.doubts_age && self.runs.get(&run).is_some_and(|run| run.is_complete());
        let limit = self.limits.results_age.filter(|_| ages)?;
        Some(limit.saturating_sub(self.ages.get(&run).copied().unwrap_or_default()))
    }
}
