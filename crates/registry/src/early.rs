//! Which early parts a run has, and which of them can be computed again.

use std::collections::BTreeSet;

use ledgerline_blobs::Blob;

use crate::Run;

/// A run's [`Run::early_parts`] and [`Run::unsaved_parts`].
pub(crate) struct EarlyParts<'a> {
    all: &'a mut BTreeSet<Blob>,
    unsaved: &'a mut BTreeSet<Blob>,
}

impl<'a> EarlyParts<'a> {
    pub fn of(run: &'a mut Run) -> Self {
        Self { all: &mut run.early_parts, unsaved: &mut run.unsaved_parts }
    }

    /// Tasks that run again may give the very part that was lost. It then stands in for itself, and is never forgotten.
    pub fn add(&mut self, part: Blob) {
        if self.all.insert(part) {
            self.unsaved.insert(part);
        } else {
            self.unsaved.remove(&part);
        }
    }

    /// Forgets a part whose tasks have run again.
    pub fn forget(&mut self, part: &Blob) {
        if self.unsaved.remove(part) {
            self.all.remove(part);
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use ledgerline_api::options::{RunOptions, Size};
    use ledgerline_api::package::Package;
    use ledgerline_coordinator::Record;
    use serde_json::{from_value, json};

    use super::*;
    use crate::{Edit, Log, Registry, Spec, Stage};

    fn record_of_save(number: u64) -> Box<Record> {
        let mut record = json!(Record::default());
        record["save"] = json!({ "epoch": 1, "number": number });
        from_value(record).unwrap()
    }

    pub fn stopped_with(record: Box<Record>) -> Run {
        let options = json!({
            "nodes": 2, "roll_back": false, "copies": 2, "save_every": "Auto", "audit": 0, "dump": false, "trace": false,
            "stall_timeout": { "secs": 1, "nanos": 0 },
        });
        let options: RunOptions = from_value(options).unwrap();
        let (files, args, folder, env, python, provenance) = Default::default();
        let package = Package {
            files,
            args,
            folder,
            env,
            python,
            provenance,
            folders: Default::default(),
            chunk_files: None,
            protocol: None,
            pythons: None,
        };
        let spec = Spec { settings: options.settings(Size::new(1, 1 << 30)), options, package, secret: [0; 32] };
        let (submitted, stage, log) = (std::time::UNIX_EPOCH, Stage::Queued, Log::default());
        let run = json!({
            "owner": "ana", "name": "", "spec": spec, "submitted": submitted, "stage": stage, "log": log, "kept": record,
        });
        from_value(run).unwrap()
    }

    #[test]
    fn a_repair_that_takes_a_later_save_counts_the_parts_before_it_as_saved() {
        let part = Blob { hash: [0; 32], bytes: 1 };
        let mut registry = Registry::default();
        registry.runs.insert(1, stopped_with(record_of_save(1)));
        registry.edit(Edit::EarlyPart(1, part));
        registry.edit(Edit::Repair(1, record_of_save(1)));
        assert_eq!(registry.runs[&1].unsaved_parts, BTreeSet::from([part]));
        registry.edit(Edit::Repair(1, record_of_save(2)));
        registry.edit(Edit::Redone(1, BTreeSet::from([part])));
        assert_eq!(registry.runs[&1].early_parts, BTreeSet::from([part]));
    }

    #[test]
    fn a_resharded_save_has_the_tasks_of_no_more_parts() {
        let of_five_tasks = |number| {
            let mut record = json!(record_of_save(number));
            let counters = ledgerline_core::control::Counters::default();
            record["tasks_committed"] = json!(5);
            record["nodes"] = json!([{ "incarnation": 0, "backups": [], "holders": [], "walked": 5, "tasks": 5, "counters": counters }]);
            from_value(record).unwrap()
        };
        let mut run = stopped_with(of_five_tasks(1));
        EarlyParts::of(&mut run).add(Blob { hash: [0; 32], bytes: 1 });
        run.set_record(of_five_tasks(2));
        assert_eq!(run.unsaved_parts.len(), 1);
    }

    #[test]
    fn a_run_accepts_losses_from_when_it_is_resumed_after_failing_for_them() {
        use ledgerline_coordinator::{Cause, Outcome};
        let mut registry = Registry::default();
        registry.runs.insert(1, stopped_with(record_of_save(1)));
        for (cause, accepts) in [(Cause::Other, false), (Cause::MissingExports, true), (Cause::Other, true)] {
            let failure = Outcome::Failed { error: String::new(), cause, missing_tiles: Vec::new() };
            registry.edit(Edit::End(1, crate::Ending::new(failure, Default::default(), vec![]).into(), Log::default()));
            let line = ledgerline_api::Line::event(String::new());
            registry.edit(Edit::Resume(1, 2, line));
            assert_eq!(registry.runs[&1].accepts_losses, accepts);
        }
    }

    #[test]
    fn removed_parts_that_are_never_swept_stay_within_a_bound() {
        let mut registry = Registry::default();
        for id in 0..10 {
            let parts = Vec::from_iter((0..10_000).map(|bytes| Blob { hash: [id as u8; 32], bytes }));
            let ending = crate::Ending::new(ledgerline_coordinator::Outcome::Complete, Default::default(), parts);
            registry.runs.insert(id, Run { stage: Stage::Ended(ending.into()), ..stopped_with(record_of_save(1)) });
            registry.edit(Edit::Remove(crate::Permit(id)));
        }
        assert_eq!((registry.runs.len(), registry.removed_parts.len()), (0, crate::MOST_REMOVED_PARTS));
    }

    #[test]
    fn a_lost_part_that_is_computed_again_bit_for_bit_is_kept() {
        let [same, regrouped] = [1, 2].map(|bytes| Blob { hash: [0; 32], bytes });
        let (mut all, mut unsaved) = Default::default();
        let mut parts = EarlyParts { all: &mut all, unsaved: &mut unsaved };
        [same, regrouped, same].into_iter().for_each(|part| parts.add(part));
        [same, regrouped].iter().for_each(|part| parts.forget(part));
        assert_eq!(all, BTreeSet::from([same]));
    }
}
