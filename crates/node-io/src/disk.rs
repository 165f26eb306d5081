//! The threads that run a node's disk jobs.

use std::sync::OnceLock;
use std::sync::mpsc::{Sender, channel};

use ledgerline_node::{DiskJob, DiskLane, Input};

use crate::process::{Process, SMALL_STACK};

/// A queue for each [`DiskLane`]. Most nodes never spill, and short runs never save, so each thread starts on first use.
#[derive(Default)]
pub struct Lanes([OnceLock<Sender<DiskJob>>; 3]);

impl Process {
    pub fn queue(&'static self, job: DiskJob) {
        let lane = job.lane();
        let queue = self.lanes.0[lane as usize].get_or_init(|| {
            let name = match lane {
                DiskLane::Spill => "spill",
                DiskLane::Write => "save-write",
                DiskLane::Sync => "save-sync",
            };
            let (queue, jobs) = channel::<DiskJob>();
            let run = move |job: DiskJob| {
                if matches!(job, DiskJob::Seal(_, true)) {
                    self.post.pass_gate();
                }
                self.tell(Input::Disk(job.run(&self.disk, |_| {})));
            };
            self.spawn(name, SMALL_STACK, move || jobs.into_iter().for_each(run));
            queue
        });
        queue.send(job).expect("the thread lasts as long as the process");
    }
}
