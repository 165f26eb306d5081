//! Which copies run, and what is reported.

use std::sync::Arc;

use ledgerline_core::control::{Report, Role, RunLayout, Start};
use ledgerline_core::manifest::{Cut, Manifest};
use ledgerline_core::{NodeId, SaveId};
use ledgerline_saves::{Caller, RestoreError, StoreError};

use super::duties::{CopyJob, Duties, Duty};

const EPOCH: u64 = 77;
const OWNER: NodeId = 0;
const BACKUP: NodeId = 1;

fn id(number: u64) -> SaveId {
    SaveId { epoch: EPOCH, number }
}

fn manifest(save: SaveId) -> Arc<Manifest> {
    Arc::new(Manifest { save, node: OWNER, disks: vec![OWNER, BACKUP], cut: Cut::default(), entries: Vec::new() })
}

fn duties(backups: &[u16]) -> Duties {
    let mut duties = Duties::new(Caller { epoch: EPOCH, node: OWNER, incarnation: 1 });
    duties.backups(backups.to_vec(), false, 1);
    duties
}

fn start(number: u64) -> Start {
    Start {
        save: Some(id(number)),
        holders: vec![2],
        walked: 1,
        tasks: 1,
        announced: 0,
        first_reads: Vec::new(),
        wait_for_go: false,
        lost_prefix: 0,
        layout: RunLayout::equal(3),
        role: Role::Compute,
    }
}

fn restore(duties: &mut Duties, number: u64) {
    duties.restored(&start(number), Ok(manifest(id(number)))).unwrap();
}

fn write(duties: &mut Duties, number: u64) {
    duties.begin(number, Default::default());
    duties.written(number, Ok(manifest(id(number))));
}

fn jobs<const N: usize>(duties: &mut Duties) -> [CopyJob; N] {
    let job = |action| if let Duty::Copy(job) = action { job } else { panic!("{action:?} is not a copy") };
    duties.poll().into_iter().map(job).collect::<Vec<_>>().try_into().unwrap()
}

fn saved(number: u64) -> Duty {
    Duty::Report(Report::Saved(manifest(id(number)).ack()))
}

#[test]
fn a_save_is_reported_once_every_backup_has_it() {
    let mut duties = duties(&[1, 2]);
    write(&mut duties, 1);
    let [first, second] = jobs(&mut duties);
    duties.copied(second, Ok(()));
    assert_eq!(duties.poll(), []);
    duties.copied(first, Ok(()));
    assert_eq!(duties.poll(), [saved(1)]);
}

#[test]
fn a_superseded_copy_is_cancelled_and_its_late_success_counts_for_nothing() {
    let mut duties = duties(&[1]);
    write(&mut duties, 1);
    let [old] = jobs(&mut duties);
    duties.begin(2, Default::default());
    assert_eq!(duties.poll(), [Duty::Cancel(old)]);
    duties.written(2, Ok(manifest(id(2))));
    let [new] = jobs(&mut duties);
    duties.copied(old, Ok(()));
    assert_eq!(duties.poll(), []);
    duties.copied(new, Ok(()));
    assert_eq!(duties.poll(), [saved(2)]);
}

#[test]
fn the_committed_save_goes_first_but_its_failures_hold_up_no_newer_one() {
    let mut duties = duties(&[1]);
    assert_eq!(duties.poll(), []);
    restore(&mut duties, 3);
    write(&mut duties, 5);
    let [old] = jobs(&mut duties);
    assert_eq!(old.save, id(3));
    duties.copied(old, Err(StoreError::Unreachable.on(1)));
    let [new] = jobs(&mut duties);
    duties.copied(new, Ok(()));
    let [report, Duty::Copy(again)] = &duties.poll()[..] else { panic!("expected a report and a copy") };
    assert_eq!((report, again.save, again.failures), (&saved(5), id(3), 1));
    duties.committed(id(5));
    assert_eq!(duties.poll(), [Duty::Cancel(*again), Duty::Report(Report::Copied { save: id(5), ticket: 1 })]);
}

#[test]
fn a_backup_chosen_during_a_save_is_sent_it_after_the_commit() {
    let mut duties = duties(&[]);
    write(&mut duties, 1);
    duties.backups(vec![2], false, 2);
    assert_eq!(duties.poll(), [saved(1)]);
    duties.committed(id(1));
    let [job] = jobs(&mut duties);
    assert_eq!((job.save, job.to), (id(1), 2));
    duties.copied(job, Ok(()));
    assert_eq!(duties.poll(), [Duty::Report(Report::Copied { save: id(1), ticket: 2 })]);
}

#[test]
fn damage_on_the_own_disk_fails_the_save_and_starts_a_repair() {
    let mut duties = duties(&[1]);
    restore(&mut duties, 3);
    let [_] = jobs(&mut duties);
    duties.begin(4, Default::default());
    duties.written(4, Err(StoreError::Damaged));
    let failed = Report::SaveFailed(4, StoreError::Damaged.failure_of(OWNER));
    assert_eq!(duties.poll(), [Duty::Repair(id(3), vec![1, 2]), Duty::Report(failed)]);
}

#[test]
fn a_node_that_does_without_a_part_that_has_no_task_still_answers_for_its_copies() {
    let mut duties = Duties::new(Caller { epoch: EPOCH, node: OWNER, incarnation: 1 });
    let lost = RestoreError::Missing { tiles: None, all_answered: true };
    assert!(duties.restored(&Start { tasks: 0, ..start(3) }, Err(lost)).unwrap().is_none());
    duties.backups(vec![BACKUP], false, 7);
    assert_eq!(duties.poll(), [Duty::Report(Report::NothingToCopy(7))]);
}

#[test]
fn a_copy_of_the_committed_save_that_keeps_failing_is_reported() {
    let (mut duties, full) = (duties(&[BACKUP]), StoreError::Full("no space left".into()));
    restore(&mut duties, 3);
    for _ in 0..4 {
        let [job] = jobs(&mut duties);
        duties.copied(job, Err((BACKUP, full.clone())));
    }
    assert_eq!(duties.poll()[0], Duty::Report(Report::CopyFailed(full.failure_of(BACKUP))));
}
