//! Telling the leader what each run takes of this machine, and stopping one that takes the others' memory.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use ledgerline_api::RunId;
use ledgerline_api::limits::Footprint;
use ledgerline_core::control::Report;
use ledgerline_host::Event;
use ledgerline_host::disk::{self, blocking};
use ledgerline_registry::session::Up;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::{Hosted, Runs};
use crate::memory::{self, Node};
use crate::room::{self, CHECK_EVERY};

/// A walk through the runs' folders is followed by a rest of this many times as long.
const REST: u32 = 50;

/// A figure is told again once it has changed by a sixteenth, or has become 0.
fn is_news(told: u64, now: u64) -> bool {
    told.abs_diff(now) > told / 16
}

impl Runs {
    /// Fails any run with a node that outgrows the machine's memory, before the kernel picks a victim.
    pub async fn guard_memory(self: &Arc<Self>) -> ! {
        loop {
            sleep(CHECK_EVERY).await;
            let mut nodes = Vec::new();
            for (&run, Hosted { spec, processes, .. }) in &self.state.lock().hosted {
                let (asked, processes) = (spec.settings.memory, processes.values().map(|(process, _)| process));
                nodes.extend(processes.map(|it| Node { run, instance: it.instance, pid: it.pid, asked, takes: 0 }));
            }
            let (offered, machine) = (self.agent.config.size.memory, self.agent.config.name.clone());
            let (nodes, culprit) = blocking(move || {
                nodes.iter_mut().for_each(|node| node.takes = memory::taken_by(node.pid));
                let culprit = memory::culprit(&nodes, offered, &machine);
                (nodes, culprit)
            })
            .await;
            let mut taken = HashMap::new();
            nodes.iter().for_each(|node| *taken.entry(node.run).or_default() += node.takes);
            self.state.lock().memory = taken;
            if let Some((node, error)) = culprit {
                self.clone().note(node.run, Event::Report(node.instance, Report::Failed { error, bad_input: false }));
            }
        }
    }

    /// Keeps the leader of one session up to date.
    pub async fn tell_footprints(&self, up: &mpsc::UnboundedSender<Up>) -> ! {
        let (mut told, mut folders) = (HashMap::<RunId, Footprint>::new(), HashMap::new());
        let mut next_walk = Instant::now();
        loop {
            if Instant::now() >= next_walk {
                let (dir, began) = (self.agent.config.dir.join("runs"), Instant::now());
                let size = move |run: RunId| (run, room::bytes_in(&dir.join(run.to_string())));
                let dir = self.agent.config.dir.join("runs");
                folders = blocking(move || disk::numbered(&dir, "").into_iter().map(size).collect()).await;
                next_walk = began + began.elapsed() * REST;
            }
            let memory = self.state.lock().memory.clone();
            for run in BTreeSet::from_iter(told.keys().chain(folders.keys()).chain(memory.keys()).copied()) {
                let [disk, memory] = [&folders, &memory].map(|figures| figures.get(&run).copied().unwrap_or(0));
                let last = told.entry(run).or_default();
                if is_news(last.disk, disk) || is_news(last.memory, memory) {
                    *last = Footprint { disk, memory };
                    let _ = up.send(Up::Footprint(run, *last));
                }
            }
            told.retain(|_, last| *last != Footprint::default());
            sleep(CHECK_EVERY).await;
        }
    }
}
