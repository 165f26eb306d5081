//! Keeps the walk about a second ahead of the tasks, since new shares reach only what no node has walked.
//!
//! The *bound* narrows the window to a second of the workers' time. It is for programs that report their progress, because
//! any other shows how far it has got only once its walk has ended. A program that waits by itself is left alone.
//!
//! Some lists need a longer lead to keep the workers busy, so the bound grows while those are short of tasks. A slow or lost
//! machine leaves them short too, and what has been walked can't be taken back. So a bound that has kept them busy holds
//! for as long as the coordinator needs to act.

use std::time::Duration;

use crate::{Named, Node, Wait};

const LEAD: Duration = Duration::from_secs(1);
/// The bound until a task has been timed, and the least one.
const FEWEST_TASKS_A_WORKER: usize = 64;
/// Below this load the workers are short of tasks.
const BUSY: f64 = 0.75;
/// How long they may be short: at first, once they have been busy for [`LEAD`], and after a shift, which a replay may follow.
const AT_FIRST: Duration = Duration::from_millis(500);
const ONCE_BUSY: Duration = Duration::from_secs(4);
const AFTER_A_SHIFT: Duration = Duration::from_secs(30);
/// From then on the bound grows by this factor at each look.
const GROWTH: usize = 4;
/// A program that has waited by itself is left alone for this long.
const LEFT_ALONE: Duration = Duration::from_secs(10);

pub(crate) struct Lead {
    /// The window that the driver allows.
    pub allowed: usize,
    /// How many tasks take one worker [`LEAD`], and the node's tasks and kernel time when that was worked out.
    tasks: usize,
    timed: (u64, Duration),
    /// How many times as long the bound has grown.
    growth: usize,
    left_alone: Duration,
    /// The kernel time at the last look.
    worked: Duration,
    busy_for: Duration,
    short_for: Duration,
    patience: Duration,
}

/// What a node sees at a look at its status.
struct Look {
    passed: Duration,
    load: f64,
    /// Whether the walk waits for the window.
    is_held: bool,
    /// Whether a worker is idle, although no task waits for another node.
    lacks_own_tasks: bool,
}

impl Lead {
    pub fn new(allowed: usize) -> Self {
        let (tasks, timed, left_alone, worked, busy_for, short_for) = Default::default();
        Self { allowed, tasks, timed, growth: 1, left_alone, worked, busy_for, short_for, patience: AT_FIRST }
    }

    /// New shares will be in force within the present lead.
    pub fn shifted(&mut self) {
        (self.busy_for, self.short_for, self.patience) = (Duration::ZERO, Duration::ZERO, AFTER_A_SHIFT);
    }

    /// The window, given the node's totals.
    fn window(&mut self, workers: u32, tasks: u64, kernel_time: Duration) -> usize {
        let (more, took) = (tasks.saturating_sub(self.timed.0), kernel_time.saturating_sub(self.timed.1));
        if more >= FEWEST_TASKS_A_WORKER as u64 / 4
            && (self.tasks == 0 || took >= LEAD / 4 || more >= self.allowed as u64)
        {
            (self.tasks, self.timed) = ((more as f64 * LEAD.div_duration_f64(took)) as usize, (tasks, kernel_time));
        }
        let bound = self.tasks.max(FEWEST_TASKS_A_WORKER).saturating_mul(workers as usize).saturating_mul(self.growth);
        bound.min(self.allowed)
    }

    fn look(&mut self, Look { passed, load, is_held, lacks_own_tasks }: Look) {
        self.left_alone = self.left_alone.saturating_sub(passed);
        if load >= BUSY {
            (self.busy_for, self.short_for) = (self.busy_for + passed, Duration::ZERO);
            if self.busy_for >= LEAD {
                self.patience = ONCE_BUSY;
            }
        } else if is_held {
            self.short_for += passed;
        }
        if is_held && (lacks_own_tasks || self.short_for >= self.patience) {
            self.growth = self.growth.saturating_mul(GROWTH);
        }
    }
}

impl<K: Named> Node<K> {
    /// Gives the engine its window. The program is about to wait for `wait`, or else for that window.
    pub(crate) fn bound_lead(&mut self, wait: Option<&Wait>) {
        match wait {
            Some(Wait::Read(_) | Wait::Started(_)) => self.lead.left_alone = LEFT_ALONE,
            Some(Wait::Call) => return,
            _ => {}
        }
        let window = if self.is_lead_bound() {
            self.lead.window(self.workers(), self.engine.counters().tasks_executed, self.reporting.kernel_time)
        } else {
            self.lead.allowed
        };
        self.engine.set_window(window);
    }

    fn is_lead_bound(&self) -> bool {
        self.lead.left_alone.is_zero() && self.reporting.has_progress()
    }

    /// This long has `passed` since the last call. The node's tasks may be `awaiting_peers`.
    pub(crate) fn look_at_lead(&mut self, passed: Duration, awaiting_peers: bool) {
        let worked = self.reporting.kernel_time - std::mem::replace(&mut self.lead.worked, self.reporting.kernel_time);
        let load = worked.div_duration_f64(passed * self.workers());
        let is_held = self.program.wait == Some(Wait::Window) && self.is_lead_bound();
        // A node that waits for readers has no task at all.
        let has_idle_worker = !self.engine.has_work() && (1..self.workers()).contains(&self.running);
        self.lead.look(Look { passed, load, is_held, lacks_own_tasks: has_idle_worker && !awaiting_peers });
        if is_held {
            self.bound_lead(None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The window of two workers whose tasks take 5 ms, after so many looks with each load.
    fn window_after(lead: &mut Lead, looks: &[(u32, f64)]) -> usize {
        for &(count, load) in looks {
            (0..count).for_each(|_| lead.look(Look { passed: 100 * MS, load, is_held: true, lacks_own_tasks: false }));
        }
        lead.window(2, 100, 500 * MS)
    }

    #[test]
    fn the_window_holds_a_second_of_the_workers_time() {
        let window = |tasks, took| Lead::new(16_384).window(2, tasks, took);
        assert_eq!([window(0, Duration::ZERO), window(100, 500 * MS), window(100, 9000 * MS)], [128, 400, 128]);
        assert_eq!([window(100, MS), window(100, Duration::ZERO)], [16_384; 2]);
    }

    #[test]
    fn it_grows_soon_for_a_list_that_needs_more_and_not_before_a_slow_machine_can_be_relieved() {
        assert_eq!(window_after(&mut Lead::new(16_384), &[(7, 0.3)]), 16_384);
        let mut lead = Lead::new(16_384);
        assert_eq!(window_after(&mut lead, &[(10, 0.95), (35, 0.5)]), 400);
        lead.shifted();
        assert_eq!(window_after(&mut lead, &[(100, 0.1), (10, 0.95)]), 400);
        assert_eq!(window_after(&mut lead, &[(45, 0.5)]), 16_384);
    }

    #[test]
    fn it_grows_at_once_for_a_worker_that_lacks_only_the_nodes_own_tasks() {
        let mut lead = Lead::new(16_384);
        window_after(&mut lead, &[(10, 0.95)]);
        lead.look(Look { passed: 100 * MS, load: 0.9, is_held: true, lacks_own_tasks: true });
        assert_eq!(window_after(&mut lead, &[]), 1600);
    }
}
