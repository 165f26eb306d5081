//! No save commits over an early part that lacks its copies, since the part could never be computed again.
//!
//! The coordinator commits a save on its nodes' acknowledgements, so those are held back until the parts that came
//! before them have been read through on their machines, and counted. They are also held back while the save before is
//! set aside for [the run's store](crate::store).

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use futures_util::future::OptionFuture;
use ledgerline_api::RunId;
use ledgerline_blobs::Blob;
use ledgerline_coordinator::Event;
use ledgerline_core::SaveId;
use ledgerline_core::control::Report;
use ledgerline_registry::Registry;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::Leader;
use super::collection::RETRY;

/// The acknowledgements of one run's saves that wait for its early parts.
pub struct Gate {
    leader: Arc<Leader>,
    run: RunId,
    /// Those that came after the check began, and so may cover later parts.
    waiting: Vec<Event>,
    /// It gives the acknowledgements that it was for, and the parts that it has read.
    check: Option<AbortOnDropHandle<(Vec<Event>, Vec<Blob>)>>,
    /// The save that was last acknowledged, and the parts that have been read for it.
    save: Option<SaveId>,
    read: HashSet<Blob>,
}

impl Gate {
    pub fn new(leader: Arc<Leader>, run: RunId) -> Self {
        Self { leader, run, waiting: Vec::new(), check: None, save: None, read: HashSet::new() }
    }

    /// Gives the event back, unless it is an acknowledgement that must wait.
    pub fn pass(&mut self, event: Event) -> Option<Event> {
        let Event::Report(_, Report::Saved(ack)) = &event else { return Some(event) };
        let has_no_parts = |it: &Registry| it.runs.get(&self.run).is_none_or(|run| run.unsaved_parts.is_empty());
        if self.leader.with(|live, registry| has_no_parts(registry) && live.pin_on_save(self.run).is_none()) {
            return Some(event);
        }
        if self.save.replace(ack.save) != Some(ack.save) {
            self.read.clear();
        }
        self.waiting.push(event);
        None
    }

    /// Drops the acknowledgements, as the run goes back to its save.
    pub fn clear(&mut self) {
        (self.waiting, self.check) = Default::default();
    }

    /// Begins a check for the acknowledgements that wait, if none is under way. The parts `given_up` don't count.
    pub fn begin_check(&mut self, given_up: impl FnOnce() -> BTreeSet<Blob>) {
        if self.check.is_some() || self.waiting.is_empty() {
            return;
        }
        let (leader, run, given_up) = (self.leader.clone(), self.run, given_up());
        let unsaved = move |leader: &Leader| {
            leader.group.peek(|it| it.runs.get(&run).map(|run| (&run.unsaved_parts - &given_up, run.copies())))
        };
        let (mut parts, copies) = unsaved(&leader).unwrap_or_default();
        let mut unread = Vec::from_iter(parts.iter().copied().filter(|part| !self.read.contains(part)));
        let acks = std::mem::take(&mut self.waiting);
        self.check = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            loop {
                let pin = leader.live.lock().pin_on_save(run);
                OptionFuture::from(pin.map(|pin| pin.lock_owned())).await;
                unread = leader.reread(unread, copies).await.into_iter().map(|(part, _)| part).collect();
                let all = Vec::from_iter(parts.iter().copied());
                if unread.is_empty() && leader.recount(&all, copies).await.is_empty() {
                    return (acks, all);
                }
                // If a part is lost, the runner finds that out meanwhile, and clears the gate.
                sleep(RETRY).await;
                parts = &parts & &unsaved(&leader).unwrap_or_default().0;
                unread.retain(|part| parts.contains(part));
            }
        })));
    }

    /// The acknowledgements whose check has passed. It is safe to cancel.
    pub async fn passed(&mut self) -> Option<Vec<Event>> {
        let checked = OptionFuture::from(self.check.as_mut()).await?;
        let (acks, parts) = checked.expect("a check neither panics nor is aborted while it is awaited");
        self.check = None;
        if matches!(acks.first(), Some(Event::Report(_, Report::Saved(ack))) if Some(ack.save) == self.save) {
            self.read.extend(parts);
        }
        Some(acks)
    }
}
