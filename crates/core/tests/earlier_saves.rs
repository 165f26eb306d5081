//! A walk accepts the hashes that earlier releases saved for it.

use ledgerline_core::manifest::Cut;
use ledgerline_core::walk::{Batch, Group, Step, Walk};
use ledgerline_core::{Access, Mode};

/// Walks one task, with a recipe's digest if it has one. Returns the hash, and whether that differs from the save's.
fn walk(first_value: Option<u64>, saved: u64) -> (u64, bool) {
    let cut = Cut { walked: 1, walk_hash: saved, ..Cut::default() };
    let (mut walk, mut batch) = (Walk::new(0, 1, Some(&cut)), Batch::<()>::default());
    walk.note_data(1);
    first_value.into_iter().for_each(|digest| walk.note_first_value(digest));
    walk.note_data(2);
    walk.note_value(3, 4);
    walk.declare(8, Group::from(0), 0, &mut batch, || None).unwrap();
    walk.task(Step { fingerprint: 7, accesses: &[Access { tile: 0, mode: Mode::Update }] }, &mut batch, || ()).unwrap();
    let stop = walk.stop(&mut batch);
    (stop.mark.unwrap(), stop.differs_from_save)
}

#[test]
fn a_lone_nodes_save_without_first_values_is_accepted() {
    let differs_from = |first_value| walk(Some(5), walk(first_value, 0).0).1;
    assert_eq!([None, Some(5), Some(6)].map(differs_from), [false, false, true]);
}

#[test]
fn a_save_whose_hash_took_in_an_unread_value_is_accepted() {
    let walk = |note: fn(&mut Walk, u64, u64), digest, saved| {
        let cut = Cut { walked: 1, walk_hash: saved, ..Cut::default() };
        let (mut walk, mut batch) = (Walk::new(0, 1, Some(&cut)), Batch::<()>::default());
        note(&mut walk, digest, 0);
        walk.note_value(3, 4);
        walk.declare(8, Group::from(0), 0, &mut batch, || None).unwrap();
        let accesses = &[Access { tile: 0, mode: Mode::Update }];
        walk.task(Step { fingerprint: 7, accesses }, &mut batch, || ()).unwrap();
        walk.stop(&mut batch)
    };
    let [old, new] = [Walk::note_value, Walk::note_unread_value].map(|note| walk(note, 1, 0).mark.unwrap());
    let differs = |(digest, saved)| walk(Walk::note_unread_value, digest, saved).differs_from_save;
    assert_eq!([(1, old), (2, old), (1, new), (2, new)].map(differs), [false, true, false, false]);
}
