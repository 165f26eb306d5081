//! Replaced processes whose machines have yet to say that their copies of the inputs were sound.
//!
//! Peers keep what such a process sent, and no later save checks the machine that it has left. Its host checks when the
//! process ends, and reports the end only after that. Nothing is saved, kept or collected meanwhile. If no word can come,
//! the peers must forget: all nodes go back to the save.

use std::collections::BTreeMap;
use std::mem::{replace, take};
use std::time::Duration;

use crate::run::{Change, Run};
use crate::{Instance, MachineId, Record, Time};

/// After this long, all nodes go back to the save, which needs no word from that machine.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Leavers {
    awaited: BTreeMap<Instance, (MachineId, Time)>,
    /// Whether there has been one, since the last poll, of which no word will come.
    lacks_word: bool,
}

impl Leavers {
    /// The word for those of an earlier leader may have gone to that one.
    pub fn new(record: &Record) -> Self {
        Self { lacks_word: record.has_leavers, ..Self::default() }
    }

    /// A process that may have sent something has been replaced. Its `machine` is given if that will report its end.
    pub fn add(&mut self, instance: Instance, machine: Option<MachineId>, now: Time) {
        self.awaited.extend(machine.map(|machine| (instance, (machine, now))));
        self.lacks_word |= machine.is_none();
    }

    pub fn ended(&mut self, instance: Instance) {
        self.awaited.remove(&instance);
    }

    /// Its machine could not read the copies.
    pub fn unchecked(&mut self, instance: Instance) {
        self.lacks_word |= self.awaited.remove(&instance).is_some();
    }

    /// No word will come of the processes that were on this machine.
    pub fn give_up(&mut self, machine: MachineId) {
        self.lacks_word |= self.awaited.extract_if(.., |_, (place, _)| *place == machine).count() > 0;
    }

    /// Those of which word is awaited, with their machines.
    pub fn awaited(&self) -> impl Iterator<Item = (Instance, MachineId)> {
        self.awaited.iter().map(|(&instance, &(machine, _))| (instance, machine))
    }

    /// When the wait for them is given up, if there are any.
    pub fn deadline(&self) -> Option<Time> {
        self.awaited.values().map(|&(_, since)| since + PATIENCE).min()
    }

    pub fn is_empty(&self) -> bool {
        self.awaited.is_empty() && !self.lacks_word
    }
}

/// Has the nodes go back to the save, if they may hold what nobody vouches for.
pub(crate) fn poll(run: &mut Run) {
    // A process can't end in the middle of a sync. A machine that is known to be slow is soon taken for a lost one.
    for (machine, since) in Vec::from_iter(run.leavers.awaited.values().copied()) {
        let is_slow = run.hosts[machine].is_disk_spared || run.hosts[machine].is_shunned;
        if is_slow && run.clock.due(since + run.config.patience) {
            run.leavers.give_up(machine);
        }
    }
    let is_overdue = run.leavers.deadline().is_some_and(|deadline| run.clock.due(deadline));
    let lacks_word = take(&mut run.leavers.lacks_word) && run.config.has_inputs;
    if is_overdue || lacks_word {
        run.note(Change::Unvouched);
    }
    if is_overdue || lacks_word && (0..run.layout().nodes()).any(|node| run.nodes[node].may_have_run()) {
        run.log(
            "a machine can't say whether its copies of the inputs were sound, so its work is undone. Lines that were \
             printed since the last save are withdrawn until they come again"
                .into(),
        );
        run.note(Change::MustRollBack);
    }
}

/// Lets a later leader know whether there are any.
pub(crate) fn record(run: &mut Run) {
    let has_leavers = run.config.has_inputs && !run.leavers.is_empty();
    if replace(&mut run.record.has_leavers, has_leavers) != has_leavers {
        run.outbox.record_changed();
    }
}
