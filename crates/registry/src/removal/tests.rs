//! Random lives of a run with a store, beside a model of what its user has been told and of what the store holds.

use std::time::UNIX_EPOCH;

use ledgerline_api::Line;
use ledgerline_api::limits::Limit;
use ledgerline_core::SaveId;
use ledgerline_core::control::Counters;
use ledgerline_raft::Machine;
use serde_json::{from_value, json};

use super::*;
use crate::early::tests::stopped_with;
use crate::store::{StoreEdit, Stored};
use crate::{Edit, Log};

const RUN: RunId = 1;
/// Stands for the results, which are more than any save.
const ALL: u64 = 1 << 20;
const AGE: Duration = Duration::from_secs(2);

/// A record whose save has so many `tasks`, of which some are known to have `committed`.
fn record(tasks: u64, committed: u64) -> Box<Record> {
    let mut record = json!(Record::default());
    record["save"] = json!((tasks > 0).then_some(SaveId { epoch: 1, number: tasks }));
    (record["tasks_committed"], record["tasks_saved"]) = (json!(committed), json!(committed));
    record["nodes"] = json!([{
        "incarnation": 0, "backups": [], "holders": [], "walked": tasks, "tasks": tasks, "counters": Counters::default(),
    }]);
    from_value(record).unwrap()
}

fn ending(outcome: Outcome) -> Box<Ending> {
    let parts =
        Vec::from_iter((outcome == Outcome::Complete).then_some(ledgerline_blobs::Blob { hash: [0; 32], bytes: 1 }));
    Ending::new(outcome, Default::default(), parts).into()
}

#[derive(Default)]
struct Life {
    registry: Registry,
    /// The tasks in the save on the disks, those that the user has been told are safe, and those in the store.
    on_disks: u64,
    confirmed: u64,
    in_store: u64,
    /// Whether the admin has set an age since the registry last lost work.
    has_age: bool,
}

impl Life {
    fn new() -> Self {
        let (mut life, mut run, hash) = (Self::default(), stopped_with(record(0, 0)), [0_u8; 32]);
        let identity = json!({ "program": hash, "args": hash, "inputs": hash });
        let claim = json!({ "submission": hash, "identity": identity, "start": 0, "owner": "ana" });
        run.store =
            from_value(json!({ "place": "/store", "every": AGE, "claim": claim, "must_fetch": false })).unwrap();
        life.registry.runs.insert(RUN, run);
        life
    }

    fn step(&mut self, random: &mut fastrand::Rng) {
        let run = &self.registry.runs[&RUN];
        let (is_under_way, is_complete) = (run.is_under_way(), run.is_complete());
        let edit = match random.u8(..13) {
            0 => Edit::Start(vec![(RUN, Default::default())], UNIX_EPOCH),
            1 if is_under_way => {
                self.on_disks += 1;
                self.confirmed = self.on_disks;
                Edit::Record(RUN, record(self.on_disks, self.confirmed))
            }
            // A save that never committed is found on the disks.
            2 if !is_complete => {
                self.on_disks += 1;
                (if is_under_way { Edit::Record } else { Edit::Repair })(RUN, record(self.on_disks, self.confirmed))
            }
            3 => Edit::End(RUN, ending(Outcome::Cancelled), Log::default()),
            4 => {
                let cause = random.choice([Cause::Other, Cause::MissingExports]).unwrap();
                let failure = Outcome::Failed { error: String::new(), cause, missing_tiles: Vec::new() };
                Edit::End(RUN, ending(failure), Log::default())
            }
            5 => Edit::Requeue(RUN, Default::default(), Log::default()),
            6 => Edit::Resume(RUN, 2, Line::event(String::new())),
            7 if random.u8(..4) == 0 => {
                self.confirmed = ALL;
                match is_under_way && random.bool() {
                    true => Edit::End(RUN, ending(Outcome::Complete), Log::default()),
                    false => Edit::FoundResults(RUN, ending(Outcome::Complete), Default::default()),
                }
            }
            // The leader stores only what it takes to be owed.
            8 if run.debt().is_some() && random.bool() => {
                let (save, tasks) = run.record().map_or((None, ALL), |it| (it.save(), it.floor()));
                self.in_store = if is_complete { ALL } else { self.on_disks };
                Edit::Store(RUN, StoreEdit::Stored(Stored { generation: 1, save, tasks, at: UNIX_EPOCH }))
            }
            9 if is_under_way => {
                Edit::Store(RUN, StoreEdit::MustFetch(self.in_store >= self.on_disks && random.bool()))
            }
            10 => {
                self.has_age = random.bool();
                Edit::Limit(Limit::ResultsAge(self.has_age.then_some(AGE)))
            }
            11 if random.u8(..4) == 0 => {
                self.has_age = false;
                return self.registry.note_lost_work();
            }
            _ => Edit::Aged(AGE / 2),
        };
        // A run fetches before its nodes start.
        if matches!(edit, Edit::Record(..)) {
            self.registry.edit(Edit::Store(RUN, StoreEdit::MustFetch(false)));
        }
        self.registry.edit(edit);
    }
}

#[test]
fn no_confirmed_work_loses_its_last_copy_unless_a_person_forces_that() {
    let mut removals = [0; 2];
    for seed in 0..2000 {
        let (mut life, mut random) = (Life::new(), fastrand::Rng::with_seed(seed));
        for _ in 0..60 {
            life.step(&mut random);
            let (run, is_stored) = (&life.registry.runs[&RUN], life.in_store >= life.confirmed);
            let [aged, asked, forced] = [Removal::Aged, Removal::Asked { is_lost: false }, Removal::Forced]
                .map(|why| life.registry.may_remove(RUN, why).is_ok());
            assert!(is_stored || run.debt().is_some(), "seed {seed}: nothing is owed, and the store lacks work");
            assert!(is_stored || !aged && !asked, "seed {seed}: the last copy may go");
            assert!(!aged || run.is_complete() && life.has_age, "seed {seed}: it ages against the admin's word");
            assert_eq!((forced, asked), (run.ending().is_some(), forced && run.debt().is_none()), "seed {seed}");
            removals = [removals[0] + u32::from(aged), removals[1] + u32::from(asked)];
        }
    }
    assert!(removals.iter().all(|&count| count > 1000), "{removals:?}");
}
