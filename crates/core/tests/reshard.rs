//! What a reshard's walk must meet.

use std::sync::Arc;

use ledgerline_core::control::RunLayout;
use ledgerline_core::manifest::{Cut, Entry, Manifest, Reshard};
use ledgerline_core::walk::{Batch, Step, Walk};
use ledgerline_core::{Access, Mode, Name, NodeId, Rules, SaveId};

/// Walks tasks that update two tiles in turn. Task `odd` has another argument. Says whether a stop met another hash.
fn walk_to(walk: &mut Walk, tasks: u64, odd: u64) -> bool {
    let batch = &mut Batch::<()>::default();
    (0..2).for_each(|group| _ = walk.declare(8, group.into(), 0, batch, || None).unwrap());
    (1..=tasks).any(|task| {
        let accesses = [Access { tile: (task % 2) as u32, mode: Mode::Update }];
        walk.task(Step { fingerprint: (task == odd).into(), accesses: &accesses }, batch, || ()).unwrap();
        walk.at_stop() && walk.stop(batch).differs_from_save
    })
}

/// The part of the node whose last task is `walked`.
fn part(walked: u64, odd: u64) -> Arc<Manifest> {
    let (node, mut walk) = ((walked % 2) as NodeId, Walk::observer(2));
    walk_to(&mut walk, walked, odd);
    let list_hash = walk.end(&mut Batch::<()>::default()).map(|end| end.list_hash);
    let entry = Entry { name: Name { tile: node.into(), version: walked }, stamp: 0, bytes: 8, digest: None };
    let (save, cut) = (SaveId { epoch: 1, number: 1 }, Cut { walked, list_hash, ..Cut::default() });
    Arc::new(Manifest { save, node, disks: vec![node], cut, entries: vec![entry] })
}

#[test]
fn a_reshard_finds_any_part_that_was_cut_from_another_walk() {
    for (behind, ahead, differs) in [(0, 0, false), (201, 0, true), (0, 202, true)] {
        let parts = [part(203, behind), part(210, ahead)];
        let reshard = Reshard::new(&parts, RunLayout::equal(1), Rules::default()).unwrap();
        assert_eq!(walk_to(&mut reshard.walk(0), 300, 0), differs, "{behind} {ahead}");
    }
}
