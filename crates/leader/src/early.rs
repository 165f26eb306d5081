//! Keeping the early parts that a run's nodes hand in: each gets its copies and a place in the registry, and only then
//! is its node told.

use std::collections::HashSet;
use std::sync::Arc;

use ledgerline_api::{Reply, RunId};
use ledgerline_coordinator::{Event, Instance, MachineId};
use ledgerline_core::control::{Order, Report};
use ledgerline_host::Command;
use ledgerline_registry::Edit;
use ledgerline_registry::session::{Ask, Down};
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinSet;

use super::Leader;
use super::collection::Collection;
use super::files::{AT_ONCE, Pinned};

/// The parts of one run that are being copied. Dropping it gives them up.
pub struct EarlyParts {
    leader: Arc<Leader>,
    run: RunId,
    collection: Arc<Collection>,
    turns: Arc<Semaphore>,
    /// Each task gives the number of its part.
    pub tasks: JoinSet<u64>,
    numbers: HashSet<u64>,
}

impl EarlyParts {
    pub fn new(leader: Arc<Leader>, run: RunId, collection: Arc<Collection>) -> Self {
        let turns = Semaphore::new(AT_ONCE).into();
        Self { leader, run, collection, turns, tasks: JoinSet::new(), numbers: HashSet::new() }
    }

    /// If the event is a node's request to keep a part, sets about that.
    pub fn note(&mut self, machine: MachineId, event: &Event) {
        let &Event::Report(instance @ Instance { node, .. }, Report::Exported(part)) = event else { return };
        while let Some(done) = self.tasks.try_join_next() {
            self.numbers.remove(&done.expect("the task neither panics nor is aborted"));
        }
        if !self.numbers.insert(part) {
            return;
        }
        let (leader, run, collection, turns) =
            (self.leader.clone(), self.run, self.collection.clone(), self.turns.clone());
        self.tasks.spawn(async move {
            let offer = || Ask::OfferEarly(run, node, part);
            let answer = match collection.copy([machine; 2], offer, 0, &turns, drop).await {
                Ok((pinned, _)) => match leader.register_part(run, pinned).await {
                    true => Ok(()),
                    false => return part,
                },
                Err(error) => Err(error),
            };
            if let Some(session) = leader.live.lock().session(machine) {
                session.send(Down::Command(run, Command::Order(instance, Order::Kept(part, answer))));
            }
            part
        });
    }
}

impl Leader {
    /// Puts a part in the registry, and says whether it is there. The part stays pinned until then, even if the caller
    /// gives up, or the registry could come to name a part that had been deleted as a leftover.
    async fn register_part(self: &Arc<Self>, run: RunId, pinned: Pinned) -> bool {
        let (leader, (done, committed)) = (self.clone(), oneshot::channel());
        self.spawn(async move {
            leader.commit(Edit::EarlyPart(run, pinned.blob)).await;
            drop(pinned);
            let _ = done.send(());
        });
        committed.await.is_ok()
    }

    pub(super) fn early_parts(&self, id: RunId) -> Result<Reply, String> {
        self.with_run(id, |live, _, run| {
            let held = Vec::from_iter(run.early_parts.iter().map(|&part| (part, live.sources(part))));
            // A new leader learns who holds what only as the machines dial it.
            if held.iter().any(|(part, sources)| sources.is_empty() && live.out_of_reach(*part).is_none()) {
                return Ok(Reply::Later("a machine that may hold some of the run's exports has yet to answer".into()));
            }
            Ok(Reply::EarlyParts(held))
        })
    }
}
