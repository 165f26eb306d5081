//! The threads that run a node's disk jobs.

use std::collections::HashMap;
use std::sync::OnceLock;
use std::sync::mpsc::{Sender, channel};

use ledgerline_files::in_parallel;
use ledgerline_node::{DiskDone, DiskJob, DiskLane, Input};

use crate::kernel::Kernel;
use crate::process::{Process, SMALL_STACK};

/// A queue for each [`DiskLane`]. Most nodes never spill, and short runs never save, so each thread starts on first use.
#[derive(Default)]
pub struct Lanes([OnceLock<Sender<DiskJob>>; 4]);

impl Process {
    /// Saves wait for an early part, and its agent would sync it in any case. Here, that wait counts against the node's disk.
    pub fn sync_early_part(&self, part: u64) -> std::io::Result<()> {
        let (path, meter) = (ledgerline_core::control::early_part(&self.launch.dir, part), self.disk.store.meter());
        meter.count(path.metadata()?.len());
        let _waiting = meter.wait();
        ledgerline_files::sync(&path)
    }

    pub fn queue(&'static self, job: DiskJob) {
        let lane = job.lane();
        let queue = self.lanes.0[lane as usize].get_or_init(|| {
            let name = match lane {
                DiskLane::Spill => "spill",
                DiskLane::Write => "save-write",
                DiskLane::Sync => "save-sync",
                DiskLane::Stage => "save-stage",
            };
            let (queue, jobs) = channel::<DiskJob>();
            let run = move |job: DiskJob| {
                if let DiskJob::Seal(writing, true) | DiskJob::Stage { writing, wanted: true, .. } = &job {
                    self.pass_gate(writing.save().number);
                }
                self.tell(Input::Disk(self.run_disk_job(job)));
            };
            self.spawn(name, SMALL_STACK, move || jobs.into_iter().for_each(run));
            queue
        });
        queue.send(job).expect("the thread lasts as long as the process");
    }

    /// The whole run waits for a restored save, and most of that time goes into fresh pages. So all cores load it.
    fn run_disk_job(&self, job: DiskJob) -> DiskDone<Kernel> {
        let (store, entries) = (&self.disk.store, job.entries_to_load());
        if entries.is_empty() {
            return job.run(&self.disk, |_| {});
        }
        // After a failure, the job meets it again for itself.
        let loaded = in_parallel(&entries, |entry| store.load(entry).map(|buffer| (entry.name, buffer)));
        let mut loaded: HashMap<_, _> = loaded.into_iter().flatten().collect();
        job.run_with(&self.disk, |entry| loaded.remove(&entry.name).map_or_else(|| store.load(entry), Ok), |_| {})
    }
}
