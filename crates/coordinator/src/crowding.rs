//! Spreading a lost machine's work over all the others, when its nodes have found no free cores.
//!
//! The machine that takes them in would hold the whole run to its pace. [`Balance`](crate::balance::Balance) would see
//! that in the end, but here the cause is known, so the shares change at once and all nodes redo the unsaved work together.

use std::time::Duration;

use ledgerline_core::control::RunLayout;

use crate::balance::reshard_cost;
use crate::run::Run;
use crate::saves::Saves;
use crate::view;

/// A run whose busiest node has been in kernels for less of the time than this can share cores at little cost.
const LEAST_LOAD: f64 = 0.5;
/// A smaller slowdown is left to measurement.
const LEAST_SLOWDOWN: f64 = 0.3;
/// The slowdown must cost this many reshards over the rest of the run.
const LEAST_PAYBACK: f64 = 1.5;

#[derive(Default)]
pub(crate) struct Crowding {
    /// From a loss until the nodes run again and have a save: the seconds that the run had to go.
    seconds_left: Option<f64>,
}

impl Crowding {
    /// Call it before the machine's nodes are restarted, while their last statuses stand.
    pub fn machine_lost(&mut self, run: &Run) {
        let ran_for = run.record.ran_for.unwrap_or_default();
        let capacity = ran_for.mul_f64(f64::from(run.config.workers) * LEAST_LOAD);
        let is_busy =
            run.nodes.ids().any(|node| Duration::from_micros(run.nodes[node].status.counters.busy_micros) > capacity);
        let done = view::fraction_done(run, None).filter(|_| is_busy && run.nodes.all_running());
        self.seconds_left = run.seconds_left(done).or(self.seconds_left);
    }

    /// Returns the layout to change to, from the last save.
    pub fn poll(&mut self, run: &mut Run, saves: &Saves) -> Option<RunLayout> {
        // Until a save has committed, a restart searches the disks, and takes the shares of any save that it finds there.
        let seconds_left = self.seconds_left.take_if(|_| run.nodes.all_running() && run.record.save.is_some())?;
        if !run.config.may_rebalance() || run.is_resharding() {
            return None;
        }
        let old = run.layout().shares();
        let speed = |node| {
            let host = &run.hosts[run.machine_of(node)?];
            let nodes = host.nodes.len() as f64;
            Some((nodes - host.overload() as f64).clamp(1.0, nodes) / nodes)
        };
        let speeds: Vec<f64> = (0..run.layout().nodes()).map(speed).collect::<Option<_>>()?;
        // A machine that was crowded before has its small shares already.
        let new: Vec<f64> = old.iter().zip(&speeds).map(|(share, speed)| share.min(*speed)).collect();
        let crowded = old.iter().zip(&new).map(|(old, new)| old / new).fold(1.0, f64::max);
        let slowdown = crowded - old.iter().sum::<f64>() / new.iter().sum::<f64>();
        if slowdown < LEAST_SLOWDOWN || slowdown * seconds_left < LEAST_PAYBACK * reshard_cost(run, saves).as_secs_f64()
        {
            return None;
        }
        run.log("no cores are free for the lost machine's nodes, so its work is spread over all machines".into());
        Some(RunLayout::weighted(&new))
    }
}
