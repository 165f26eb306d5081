//! The one rule for changing the shares: the gain, times the time that is left, against the cost.

use ledgerline_core::control::RunLayout;
use ledgerline_core::walk::stop_after;

use crate::nodes::Phase;
use crate::run::Run;

/// The cost of a reshard is a rough estimate, and the whole run stands still meanwhile. So it must gain this many times that.
const RESHARD_MARGIN: f64 = 3.0;

/// The part of its length that a run may lose to find out whether a trouble lasts.
const BEARABLE: f64 = 0.02;

/// The seconds that a run loses to a trouble that may pass, before it makes a change of this `cost`. To wait for the whole
/// cost is never worse than twice the best choice. A short run can't afford that, and has few chances of a false alarm.
pub(crate) fn bearable(run: &Run, cost: f64) -> f64 {
    cost.min(run.expected_length().as_secs_f64() * BEARABLE)
}

/// The seconds that a shift to uneven shares costs, if a save takes so many.
pub(crate) fn uneven_shift(save: f64) -> f64 {
    save * 1.5
}

/// How shares are changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Way {
    /// From the position that the walks have reached. Only the groups that move cost anything.
    Shift,
    /// From the last save, with all nodes restarted. It also moves the tasks that have been walked and not run.
    Reshard,
}

/// What is known of the rest of the run, in seconds.
#[derive(Clone, Copy)]
pub(crate) struct Outlook {
    /// How long it has to go at its mean pace so far.
    left: f64,
    /// How much of that has been walked, and so is beyond the reach of a shift.
    walked: f64,
    /// How long a save takes, and so about how long a node needs to send all its tiles.
    pub save: f64,
    /// How long the program takes to start.
    pub start: f64,
}

impl Outlook {
    /// It goes by the running nodes, so call it before they are restarted. `save` is the seconds that a save takes.
    pub fn of(run: &Run, save: f64) -> Self {
        let statuses = || {
            (0..run.layout().nodes())
                .map(|node| &run.nodes[node])
                .filter(|it| it.phase == Phase::Running)
                .map(|it| &it.status)
        };
        let walked = statuses().map(|status| status.walked).max().unwrap_or(0);
        let started = statuses().map(|status| status.prefix).min().unwrap_or(0);
        let ahead = stop_after(walked).saturating_sub(started) as f64;
        let ran_for = run.record.ran_for.unwrap_or_default().as_secs_f64();
        let left = run.expected_length().as_secs_f64() - ran_for;
        let has_ended = run.walks.end().is_some() || started == 0;
        let walked = if has_ended { left } else { ran_for * ahead / started as f64 };
        Self { left, walked, save, start: run.start_took.max(run.config.patience / 5).as_secs_f64() }
    }

    /// The same, for a change that the next loss would undo.
    pub fn until_next_loss(self, run: &Run) -> Self {
        Self { left: run.losses.gap(run.now()).map_or(self.left, |gap| self.left.min(gap.as_secs_f64())), ..self }
    }

    /// The way to change to `shares`, with its cost, if that pays. They save the part `gain` of the time. A reshard
    /// would throw away `redone` seconds of work, and `extra` is a cost of both ways. It is the last resort, for when
    /// most of what is left is beyond a shift's reach, and that part alone repays it.
    pub fn choose(&self, run: &Run, shares: &RunLayout, gain: f64, redone: f64, extra: f64) -> Option<(Way, f64)> {
        let part = |(node, new): (_, f64)| (new - run.layout().share(node)).abs();
        let moved = (0..).zip(shares.shares()).map(part).fold(0.0, f64::max);
        // Sending a node's tiles takes half as long as saving them. Those that leave their own nodes go back for the
        // results, and a program may cut its patches anew.
        let shift = extra + if shares.is_equal() { self.save * moved / 2.0 } else { uneven_shift(self.save) };
        // A reshard sends all tiles to their new owners, and then saves them, before any task runs.
        let reshard = 2.0 * (self.start + self.save) + redone + extra;
        let pays = |seconds: f64, cost: f64| gain > 0.0 && gain * seconds > cost;
        if self.walked > self.left / 2.0 && pays(self.walked.min(self.left), RESHARD_MARGIN * reshard) {
            return Some((Way::Reshard, reshard));
        }
        pays(self.left - self.walked, shift).then_some((Way::Shift, shift))
    }
}
