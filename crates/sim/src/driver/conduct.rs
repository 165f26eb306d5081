//! Checks on one node's conduct. A lapse here costs time or room, but the coordinator gets over it, so no result shows it.

use std::collections::BTreeMap;

use ledgerline_core::SaveId;
use ledgerline_core::control::{Order, Report, Start};
use ledgerline_node::{Action, ChannelId, DiskJob, Outcome};
use ledgerline_saves::RestoreError;

use super::Driver;
use crate::dice::{MS, Micros, SECOND};
use crate::world::World;

/// Something that a node must do in time, unless it is paused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Obligation {
    AnswerOffer(ChannelId),
    LookForSaveAgain,
    CopyCommittedSaveAgain,
}

impl Obligation {
    /// The node's own pause, and some slack for its timer.
    fn limit(self) -> Micros {
        match self {
            Obligation::AnswerOffer(_) => 2 * SECOND + 200 * MS,
            Obligation::LookForSaveAgain => 450 * MS,
            Obligation::CopyCommittedSaveAgain => 3400 * MS,
        }
    }
}

#[derive(Default)]
pub struct Conduct {
    /// Since when each has been due.
    pub due: BTreeMap<Obligation, Micros>,
    pub walker_sleeps: bool,
    pub has_go: bool,
    /// Whether a save has committed since it redid its lost work.
    has_caught_up: bool,
    committed: Option<SaveId>,
    /// The copies that have begun since the last order that could cancel one.
    copies: Vec<ChannelId>,
    /// The range of abandoned saves: the newest, and the newest when each save was last written to.
    abandoned: (u64, u64),
    abandoned_before_write: BTreeMap<u64, (u64, u64)>,
}

impl Driver {
    pub(super) fn note_order(&mut self, order: &Order) {
        let conduct = &mut self.conduct;
        match *order {
            Order::Go => conduct.has_go = true,
            Order::Start(ref start) => {
                conduct.has_go |= !start.wait_for_go;
                conduct.committed = if self.seen.start.is_none() { start.save } else { conduct.committed };
            }
            Order::Abandoned { after, before } => conduct.abandoned = conduct.abandoned.max((after, before)),
            Order::Committed(save) => {
                conduct.committed = Some(save);
                let is_past =
                    |start: &Start| start.save != Some(save) && self.node.engine().prefix() >= start.lost_prefix;
                conduct.has_caught_up |= self.seen.start.as_ref().is_some_and(is_past);
            }
            _ => {}
        }
        if matches!(order, Order::Committed(_) | Order::Backups { .. }) {
            conduct.copies.clear();
            conduct.due.remove(&Obligation::CopyCommittedSaveAgain);
        }
    }

    pub(super) fn note_action(&mut self, world: &mut World, action: &Action) {
        let conduct = &mut self.conduct;
        match action {
            Action::WakeWalker => conduct.walker_sleeps = false,
            Action::Admit(session) => _ = conduct.due.remove(&Obligation::AnswerOffer(*session)),
            Action::Converse(_, conversation) if conversation.time_limit().is_some() => {
                conduct.due.remove(&Obligation::LookForSaveAgain);
            }
            Action::Converse(channel, _) => {
                conduct.copies.push(*channel);
                conduct.due.remove(&Obligation::CopyCommittedSaveAgain);
            }
            Action::Disk(DiskJob::Write { writing, .. }) => {
                conduct.abandoned_before_write.insert(writing.save().number, conduct.abandoned);
            }
            Action::Report(Report::Status(status)) if status.idle && !conduct.walker_sleeps => {
                world.violation(format!("node {} says that it is idle while its program runs", self.me.node));
            }
            _ => {}
        }
    }

    pub(super) fn note_outcome(&mut self, world: &World, channel: ChannelId, outcome: &Outcome) {
        let (conduct, has_walk) = (&mut self.conduct, self.thread.has_walk());
        let obligation = match outcome {
            Outcome::Restored(Err(RestoreError::Missing { .. })) if has_walk => Obligation::LookForSaveAgain,
            Outcome::Copied(job, Err(_))
                if Some(job.save) == conduct.committed && conduct.copies.contains(&channel) =>
            {
                Obligation::CopyCommittedSaveAgain
            }
            _ => return,
        };
        conduct.due.insert(obligation, world.clock.now);
    }

    /// A save is sealed only after the deletions that were ordered before it was written.
    pub(super) fn check_deletions(&mut self, world: &mut World, sealed: SaveId) {
        let Some((after, before)) = self.conduct.abandoned_before_write.remove(&sealed.number) else { return };
        let is_abandoned = |save: SaveId| save.epoch == sealed.epoch && after < save.number && save.number < before;
        let is_stale = |save: SaveId| is_abandoned(save) && Some(save) != self.conduct.committed;
        if after + 1 < before && self.disk.store.acks().iter().any(|ack| is_stale(ack.save)) {
            world.violation(format!("node {} keeps a save that was abandoned", self.me.node));
        }
    }

    pub(super) fn check_conduct(&self, world: &mut World) {
        let is_late = |&(obligation, &since): &(&Obligation, &Micros)| {
            world.clock.now > since.max(self.paused_until) + obligation.limit()
        };
        if let Some((obligation, _)) = self.conduct.due.iter().find(is_late) {
            world.violation(format!("node {} fails to {obligation:?}", self.me.node));
        }
        if self.conduct.has_caught_up && self.seen.restored && self.node.workers() > world.conditions.workers {
            world.violation(format!("node {} keeps its borrowed workers after a commit", self.me.node));
        }
    }
}
