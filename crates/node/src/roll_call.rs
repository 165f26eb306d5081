//! A node whose save is out of reach. The run's record may lack its tiles' names, so it walks far enough to learn them,
//! and runs no task. It then reports what is missing whenever that changes, until the save is whole after all.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_core::TileId;
use ledgerline_core::control::Report;
use ledgerline_core::manifest::Manifest;
use ledgerline_saves::{BorrowedLog, Borrowing};

use crate::phases::Phase;
use crate::{Action, Conversation, Findings, Named, Node, Timer, Wait};

const RETRY_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct RollCall {
    /// Other nodes' logs of reads, without which the walk could not get to tiles that are declared after a read. They
    /// are borrowed at the first read. The first is in use, and goes to the back if it can't give a value.
    logs: VecDeque<BorrowedLog>,
    /// How many have failed to give the value that the walk waits for.
    failures: usize,
    /// The tiles that the node had declared or written by its save.
    tiles: BTreeSet<TileId>,
    /// Whether the walk has gone as far as it needs to, or can.
    ended: bool,
    /// Whether it has ended for want of a value.
    is_partial: bool,
    /// The values that the run's record has.
    first_reads: Vec<u8>,
    last_report: Option<Report>,
}

impl RollCall {
    pub fn new(first_reads: Vec<u8>) -> Self {
        Self { first_reads, ..Self::default() }
    }

    pub fn value(&self, place: Range<usize>) -> Option<&[u8]> {
        self.first_reads.get(place.clone()).or_else(|| self.logs.front()?.get(place))
    }

    fn try_next_log(&mut self) {
        self.logs.rotate_left(1);
        self.failures += 1;
    }

    pub fn wait_is_over(&self, wait: &Wait) -> bool {
        match wait {
            Wait::Start => true,
            Wait::Read(place) => self.value(place.clone()).is_some(),
            _ => false,
        }
    }
}

impl<K: Named> Node<K> {
    fn roll_call(&mut self) -> &mut RollCall {
        let Phase::RollCall(roll_call) = &mut self.phase else { unreachable!("a roll call lasts as long as its node") };
        roll_call
    }

    pub(crate) fn take_in_roll_call(&mut self, found: &mut Findings<K>) {
        let walked = self.started().walked;
        found.names.retain(|&(position, ..)| position <= walked);
        self.names.take_in(found);
        let written = found.written.drain(..).filter(|&(position, _)| position <= walked);
        self.roll_call().tiles.extend(written.map(|(_, tile)| tile));
        found.batch.clear();
        found.marks.clear();
        if found.position > walked || found.end.is_some() {
            self.end_roll_call();
        }
    }

    pub(crate) fn wait_in_roll_call(&mut self, wait: Option<Wait>) {
        let ended = self.roll_call().ended;
        self.roll_call().failures = 0;
        self.program.wait = if ended { Some(Wait::End) } else { wait.filter(|wait| matches!(wait, Wait::Read(_))) };
        let save = self.started().save;
        let lacks_value =
            self.program.wait.clone().is_some_and(
                |wait| matches!(wait, Wait::Read(place) if self.roll_call().value(place.clone()).is_none()),
            );
        match save {
            Some(save) if self.roll_call().logs.is_empty() && lacks_value => {
                let borrowing = Borrowing::new(save, self.saves.channels.peers());
                self.saves.channels.converse(Conversation::borrow(borrowing), &mut self.out);
            }
            _ => self.seek_value(),
        }
    }

    /// Other nodes have lent these parts of the save.
    pub(crate) fn borrowed(&mut self, manifests: Vec<Arc<Manifest>>) {
        self.roll_call().logs = manifests.into_iter().map(BorrowedLog::of).collect();
        self.seek_value();
    }

    /// The segment of the borrowed log that holds the awaited value has come, or can't be had.
    pub(crate) fn fetched(&mut self, segment: Option<Vec<u8>>) {
        let Some(Wait::Read(place)) = self.program.wait.clone() else { return };
        let roll_call = self.roll_call();
        match segment {
            Some(segment) => roll_call.logs[0].keep(place.start, segment),
            None => roll_call.try_next_log(),
        }
        self.seek_value();
    }

    /// If the walk waits for a value that is not at hand, fetches it or else ends the walk.
    fn seek_value(&mut self) {
        let Some(Wait::Read(place)) = self.program.wait.clone() else { return };
        let roll_call = self.roll_call();
        while roll_call.value(place.clone()).is_none() {
            if roll_call.failures == roll_call.logs.len() {
                roll_call.is_partial = true;
                return self.end_roll_call();
            }
            if let Some(fetching) = roll_call.logs[0].fetch(place.start) {
                self.saves.channels.converse(Conversation::fetch(fetching), &mut self.out);
                return;
            }
            roll_call.try_next_log();
        }
    }

    pub(crate) fn end_roll_call(&mut self) {
        if !std::mem::replace(&mut self.roll_call().ended, true) {
            self.restore();
        }
    }

    /// Names `only` these tiles, or all of this node's. One that the walk could not get to is known only by its number.
    pub(crate) fn report_missing(&mut self, only: Option<Vec<TileId>>, all_answered: bool) {
        let is_partial = only.is_none() && self.roll_call().is_partial;
        let tiles = only.clone().unwrap_or_else(|| self.roll_call().tiles.iter().copied().collect());
        let name = |tile| self.name_of(tile).map_or_else(|| format!("tile {tile}"), str::to_owned);
        let report = Report::Missing { tiles: tiles.into_iter().map(name).collect(), only, is_partial, all_answered };
        if self.roll_call().last_report.replace(report.clone()).as_ref() != Some(&report) {
            self.out.report(report);
        }
        self.out.push(Action::Timer(RETRY_EVERY, Timer::Restore));
    }
}
