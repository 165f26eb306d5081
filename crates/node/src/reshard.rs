//! A node that writes its part of the committed save in another layout, and runs no task.
//!
//! ```text
//! Order::Save -> borrow the old parts' manifests -> walk the list -> gather the versions -> copy to the backups
//! ```
//!
//! A failure at any step is reported as a failed save, and the next order to save goes on from that step.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use ledgerline_core::NodeId;
use ledgerline_core::control::{DiskFailure, Obstacle, Report, RunLayout};
use ledgerline_core::manifest::{Manifest, NewPart, Reshard, ReshardError};
use ledgerline_core::walk::Walk;
use ledgerline_saves::{BorrowedLog, Borrowing, StoreError};

use crate::phases::Phase;
use crate::{ChannelId, Conversation, Findings, Named, Node, Wait};

enum Step {
    Borrowing,
    Walking(Box<Reshard>),
    Gathering(NewPart),
}

pub(crate) struct Resharding {
    to: RunLayout,
    /// The nodes whose old parts have tasks.
    sources: Vec<NodeId>,
    step: Step,
    /// The walk, until the program takes it.
    walk: Option<Walk>,
    /// The longest log of reads among the old parts.
    log: Option<BorrowedLog>,
    /// The number of the newest order to save, and whether it has yet to be begun or to fail.
    number: u64,
    is_wanted: bool,
    /// The conversation under way.
    channel: Option<ChannelId>,
}

impl Resharding {
    /// It takes no order to save up to `announced`.
    pub fn new(to: RunLayout, sources: Vec<NodeId>, announced: u64) -> Self {
        let step = Step::Borrowing;
        Self { to, sources, step, walk: None, log: None, number: announced, is_wanted: false, channel: None }
    }

    pub fn take_walk(&mut self) -> Walk {
        self.walk.take().expect("the program starts once there is a walk")
    }

    pub fn value(&self, place: Range<usize>) -> Option<&[u8]> {
        self.log.as_ref()?.get(place)
    }

    pub fn wait_is_over(&self, wait: &Wait) -> bool {
        match wait {
            Wait::Start => self.walk.is_some(),
            Wait::Read(place) => self.value(place.clone()).is_some(),
            _ => false,
        }
    }
}

impl<K: Named> Node<K> {
    fn resharding(&mut self) -> &mut Resharding {
        let Phase::Resharding(resharding) = &mut self.phase else {
            unreachable!("a reshard lasts as long as its node")
        };
        resharding
    }

    /// The coordinator orders the new save, under this number.
    pub(crate) fn reshard_as(&mut self, number: u64) {
        let resharding = self.resharding();
        if number > resharding.number {
            (resharding.number, resharding.is_wanted) = (number, true);
            self.go_on_resharding();
        }
    }

    /// Begins the next conversation, if one is due and none is under way.
    fn go_on_resharding(&mut self) {
        let (save, wait) = (self.started().save.expect("a reshard has a save"), self.program.wait.clone());
        let Phase::Resharding(resharding) = &mut self.phase else { return };
        if resharding.channel.is_some() || !resharding.is_wanted {
            return;
        }
        let conversation = match (&resharding.step, wait) {
            (Step::Borrowing, _) => Some(Conversation::borrow(Borrowing::from_all(save, resharding.sources.clone()))),
            (Step::Walking(_), Some(Wait::Read(place))) => {
                resharding.log.as_ref().and_then(|log| log.fetch(place.start)).map(Conversation::fetch)
            }
            (Step::Walking(_), _) => None,
            (Step::Gathering(part), _) => {
                resharding.is_wanted = false;
                let mut manifest = self.saves.duties.begin(resharding.number, part.cut.clone());
                let sources;
                (sources, manifest.entries) = part.entries.iter().copied().unzip();
                Some(Conversation::gather(manifest, sources))
            }
        };
        resharding.channel = conversation.map(|conversation| self.saves.channels.converse(conversation, &mut self.out));
    }

    pub(crate) fn borrowed_for_reshard(&mut self, parts: Vec<Arc<Manifest>>) {
        let (me, rules) = (self.config.me.node, self.config.engine.rules);
        let resharding = self.resharding();
        resharding.channel = None;
        let lenders: BTreeSet<NodeId> = parts.iter().map(|part| part.node).collect();
        if let Some(&silent) = resharding.sources.iter().find(|source| !lenders.contains(source)) {
            return self.reshard_failed(silent);
        }
        match Reshard::new(&parts, resharding.to.clone(), rules) {
            Ok(reshard) => {
                (resharding.walk, resharding.log) = (Some(reshard.walk(me)), Some(BorrowedLog::of(reshard.log())));
                resharding.step = Step::Walking(Box::new(reshard));
            }
            Err(error) => self.refuse_reshard(error),
        }
    }

    pub(crate) fn take_in_reshard(&mut self, found: &mut Findings<K>) {
        self.names.take_in(found);
        found.marks.clear();
        let resharding = self.resharding();
        let Step::Walking(reshard) = &mut resharding.step else { return found.batch.clear() };
        match reshard.take_in(&mut found.batch) {
            Ok(None) => {}
            Ok(Some(part)) => {
                // After a shift, a later tile may be another node's.
                self.names.forget_after(part.cut.walked);
                self.out.report(self.names.list(None, part.entries.iter().map(|(_, entry)| (entry.name, entry.bytes))));
                self.resharding().step = Step::Gathering(part);
                self.go_on_resharding();
            }
            Err(error) => self.refuse_reshard(error),
        }
    }

    pub(crate) fn wait_in_reshard(&mut self, wait: Option<Wait>) {
        let walks = matches!(self.resharding().step, Step::Walking(_));
        self.program.wait = if walks { wait.filter(|wait| matches!(wait, Wait::Read(_))) } else { Some(Wait::End) };
        self.go_on_resharding();
    }

    /// The segment of the borrowed log that holds the awaited value has come, or can't be had.
    pub(crate) fn fetched_for_reshard(&mut self, segment: Option<Vec<u8>>) {
        let wait = self.program.wait.clone();
        let resharding = self.resharding();
        resharding.channel = None;
        let (Some(Wait::Read(place)), Some(log)) = (wait, &mut resharding.log) else { return };
        match (segment, log.lender()) {
            (Some(segment), _) => log.keep(place.start, segment),
            (None, lender) => self.reshard_failed(lender),
        }
    }

    pub(crate) fn gathered(&mut self, number: u64, outcome: Result<Arc<Manifest>, (NodeId, StoreError)>) {
        self.resharding().channel = None;
        self.saves.duties.gathered(number, outcome);
        self.go_on_resharding();
    }

    /// The program has failed. That matters only if its walk had yet to pass the save.
    pub(crate) fn program_failed_in_reshard(&mut self, report: Report) {
        if let (Step::Walking(_), Report::Failed { error, .. }) = (&self.resharding().step, report) {
            self.refuse_reshard(format_args!("{}: {error}", ReshardError::OtherList));
        }
    }

    fn reshard_failed(&mut self, disk: NodeId) {
        let resharding = self.resharding();
        resharding.is_wanted = false;
        let (save, error) = (resharding.number, "its part of the last save can't be read".into());
        self.out.report(Report::SaveFailed(save, DiskFailure { disk, obstacle: Obstacle::Other, error }));
    }

    fn refuse_reshard(&mut self, why: impl std::fmt::Display) {
        let (before, after) = (self.started().layout.nodes(), self.resharding().to.nodes());
        let advice = if before == after { "--balance never".into() } else { format!("--nodes {before}") };
        let error = format!("the run can't go on in another layout, so resume it with {advice}: {why}");
        self.out.exit_with(Report::Failed { error, bad_input: true });
    }
}
