//! What disks store, send, refuse and delete.

use ledgerline_core::{Name, Rule, Rules, SaveId};
use ledgerline_saves::*;

use crate::pair::*;

fn three() -> Vec<Vec<u8>> {
    vec![tile(1, 1000), tile(2, 1000), tile(3, 1000)]
}

#[test]
fn a_wiped_owner_gets_tiles_of_every_size_back() {
    let mut tiles = vec![tile(1, 1), tile(2, 9 << 20), tile(0, 70_000), tile(3, 256 << 10), tile(2, 9 << 20)];
    tiles.extend((10..3000).map(|seed| tile(seed, 8)));
    let mut pair = Pair::new();
    pair.save(1, &tiles).unwrap();
    pair.owner.restart_on(MemFs::new());
    assert!(pair.restore(id(1)).unwrap() == tiles);
    pair.owner.power_loss(0);
    assert!(pair.owner.tiles(id(1)).unwrap() == tiles);
}

#[test]
fn unchanged_repeated_and_zero_bytes_are_neither_stored_nor_sent() {
    let mut pair = Pair::new();
    pair.save(1, &[tile(1, 1000), tile(1, 1000), tile(0, 5000), tile(2, 1000)]).unwrap();
    assert_eq!(pair.take_sent(), 2000);
    pair.backup.restart();
    pair.save(2, &[tile(2, 1000), tile(3, 1000), tile(0, 5000), tile(1, 1000)]).unwrap();
    assert_eq!(pair.take_sent(), 1000);
    for node in [&pair.owner, &pair.backup] {
        assert_eq!(node.fs.read("0.tiles").unwrap().len(), 3000);
    }
}

#[test]
fn a_wiped_backup_is_sent_everything_only_under_the_rule() {
    for (rules, whole) in [(Rules::ALL, true), (Rules::without(Rule::DiskHoldsAll), false)] {
        let mut pair = Pair::with(rules);
        pair.save(1, &three()).unwrap();
        pair.backup.restart_on(MemFs::new());
        pair.save(2, &three()).unwrap();
        assert_eq!(pair.backup.tiles(id(2)).is_some(), whole);
    }
}

#[test]
fn a_disk_refuses_a_manifest_whose_bytes_were_changed_on_the_way() {
    let mut pair = Pair::new();
    pair.owner.write(id(1), &three()).unwrap();
    let outcome = pair.run(Copying::new(id(1), BACKUP), |_, request| {
        if let Request::Put(_, data) = request {
            data[1500] ^= 1;
        }
    });
    assert_eq!(outcome, Err((BACKUP, StoreError::Damaged)));
    assert_eq!(pair.backup.saves(), []);
}

#[test]
fn a_spoilt_tiles_gathered_bytes_never_land_on_the_tile_that_gets_its_room() {
    for len in [1000, 300_000, 3 << 20] {
        let mut pair = Pair::new();
        let tiles = [tile(1, len), tile(2, 20_000), tile(3, len)];
        pair.owner.write(id(1), &tiles).unwrap();
        let mut first = true;
        let outcome = pair.run(Copying::new(id(1), BACKUP), |_, request| match request {
            Request::Put(_, data) => data[0] ^= u8::from(std::mem::take(&mut first)),
            Request::Seal => *request = Request::Keep,
            _ => {}
        });
        assert_eq!(outcome, Ok(()));
        let entries = &pair.backup.store.manifest(OWNER, id(1)).unwrap().entries;
        let holds = entries.iter().map(|entry| pair.backup.store.load_from(OWNER, entry).is_ok());
        assert_eq!(holds.collect::<Vec<_>>(), [false, true, true]);
    }
}

#[test]
fn rot_in_an_unchanged_tile_is_mended_by_the_next_save() {
    let mut pair = Pair::new();
    pair.save(1, &three()).unwrap();
    pair.owner.damage(10);
    pair.backup.damage(2500);
    pair.take_sent();
    pair.save(2, &three()).unwrap();
    assert_eq!(pair.take_sent(), 1000);
    for node in [&mut pair.owner, &mut pair.backup] {
        node.restart();
        assert_eq!(node.tiles(id(2)), Some(three()));
        assert_eq!(node.tiles(id(1)), Some(three()));
    }
}

#[test]
fn rot_late_in_a_long_log_of_reads_is_mended_by_the_next_save() {
    let (mut pair, segments) = (Pair::new(), Vec::from_iter((1..=1000).map(|seed| tile(seed, 1000))));
    let save = |pair: &mut Pair, number| {
        let mut draft = pair.owner.store.draft();
        let items =
            segments.iter().enumerate().map(|(at, it)| Item { name: Name::of_log_segment(at), ..item(0, 0, it) });
        let entries = items.map(|item| draft.put(item).unwrap()).collect();
        pair.owner.store.seal(draft, manifest(id(number), entries)).unwrap();
        pair.copy(id(number)).unwrap();
    };
    save(&mut pair, 1);
    pair.owner.damage(900_100);
    pair.backup.damage(950_100);
    save(&mut pair, 2);
    assert!(pair.owner.tiles(id(2)).as_ref() == Some(&segments), "the owner's copy is damaged");
    assert!(pair.backup.tiles(id(2)).as_ref() == Some(&segments), "the backup's copy is damaged");
}

#[test]
fn a_restore_joins_two_damaged_copies_and_names_what_neither_has() {
    let mut pair = Pair::new();
    pair.save(1, &three()).unwrap();
    pair.owner.damage(10);
    pair.backup.damage(1500);
    pair.owner.restart();
    pair.take_sent();
    assert_eq!(pair.restore(id(1)).unwrap(), three());
    assert_eq!(pair.take_sent(), 1000);

    pair.owner.damage(1500);
    let missing = pair.restore(id(1)).unwrap_err();
    assert!(matches!(missing, RestoreError::Missing { tiles: Some(tiles), all_answered: true } if tiles == [1]));
    pair.owner.restart_on(MemFs::new());
    assert!(matches!(pair.restore(id(2)), Err(RestoreError::Missing { tiles: None, all_answered: true })));
    pair.linked = false;
    assert!(matches!(pair.restore(id(1)), Err(RestoreError::Missing { tiles: None, all_answered: false })));
}

#[test]
fn two_damaged_folders_of_the_owner_are_joined_through_an_empty_backup() {
    let mut pair = Pair::new();
    pair.save(1, &three()).unwrap();
    let other_folder = pair.owner.fs.snapshot();
    pair.backup.restart_on(MemFs::new());
    pair.owner.damage(10);
    assert!(matches!(pair.restore(id(1)), Err(RestoreError::Missing { tiles: Some(tiles), .. }) if tiles == [0]));
    pair.take_sent();
    pair.restore(id(1)).unwrap_err();
    assert_eq!(pair.take_sent(), 1000, "a second round tries only the bad tile");

    pair.backup.power_loss(0);
    assert_eq!(pair.backup.saves(), [], "part of a save must not pass for a copy");
    pair.owner.restart_on(other_folder);
    pair.owner.damage(2500);
    assert_eq!(pair.restore(id(1)).unwrap(), three());
    pair.copy(id(1)).unwrap();
    assert_eq!((pair.backup.saves(), pair.backup.tiles(id(1))), (vec![1], Some(three())));
}

#[test]
fn two_damaged_folders_of_the_backup_are_joined_on_an_empty_owner() {
    let mut pair = Pair::new();
    pair.save(1, &three()).unwrap();
    let other_folder = pair.backup.fs.snapshot();
    pair.owner.restart_on(MemFs::new());
    pair.backup.damage(10);
    pair.restore(id(1)).unwrap_err();

    pair.owner.power_loss(0);
    pair.backup.restart_on(other_folder);
    pair.backup.damage(2500);
    assert_eq!(pair.restore(id(1)).unwrap(), three());
}

#[test]
fn a_backups_read_error_that_passes_does_not_cost_the_save() {
    let mut pair = Pair::new();
    pair.save(1, &three()).unwrap();
    pair.owner.restart_on(MemFs::new());
    pair.backup.damage(10);
    pair.restore(id(1)).unwrap_err();
    pair.backup.damage(10);
    assert_eq!(pair.restore(id(1)).unwrap(), three());
}

#[test]
fn a_whole_save_is_restored_alone_even_on_a_full_disk() {
    let mut pair = Pair::new();
    pair.save(1, &three()).unwrap();
    pair.linked = false;
    pair.owner.restart();
    pair.owner.fs.set_full(true);
    assert_eq!(pair.restore(id(1)).unwrap(), three());
}

#[test]
fn a_copy_from_a_damaged_disk_blames_that_disk() {
    let mut pair = Pair::new();
    pair.owner.write(id(1), &three()).unwrap();
    pair.owner.damage(0);
    assert_eq!(pair.copy(id(1)), Err((OWNER, StoreError::Damaged)));
}

#[test]
fn an_old_disk_put_back_is_sent_only_what_changed() {
    let mut pair = Pair::new();
    pair.save(1, &three()).unwrap();
    let old = pair.owner.fs.snapshot();
    let newer = [tile(1, 1000), tile(5, 1000), tile(3, 1000)];
    pair.save(2, &newer).unwrap();
    pair.commit(id(2));
    pair.owner.restart_on(old);
    pair.take_sent();
    assert_eq!(pair.restore(id(2)).unwrap(), newer);
    assert_eq!(pair.take_sent(), 1000);
}

#[test]
fn an_old_manifest_put_back_does_not_pass_for_whole_or_harm_the_newer_save() {
    let mut pair = Pair::new();
    pair.save(1, &three()).unwrap();
    let name = pair.owner.fs.list().unwrap().into_iter().find(|name| name.ends_with("-1.manifest")).unwrap();
    let old = pair.owner.fs.read(&name).unwrap();
    for number in 2..=3 {
        pair.save(number, &[tile(number * 10, 3000)]).unwrap();
        pair.commit(id(number));
    }
    pair.owner.fs.write_at(&name, 0, &old).unwrap();
    pair.owner.restart();
    assert_eq!(pair.owner.saves(), [3]);
    pair.save(4, &three()).unwrap();
    assert_eq!(pair.owner.tiles(id(3)).unwrap(), [tile(30, 3000)]);
}

#[test]
fn a_writer_that_is_replaced_during_its_copy_is_refused_only_under_the_rule() {
    let fenced = Err((BACKUP, StoreError::Fenced));
    for (rules, expected) in [(Rules::ALL, fenced), (Rules::without(Rule::Fencing), Ok(()))] {
        let mut pair = Pair::with(rules);
        pair.owner.write(id(1), &three()).unwrap();
        let outcome = pair.run(Copying::new(id(1), BACKUP), |backup, request| {
            if *request == Request::Seal {
                backup.store.fence(OWNER, 2);
            }
        });
        assert_eq!(outcome, expected);
        assert_eq!(pair.backup.saves().len(), usize::from(expected.is_ok()));
    }
}

#[test]
fn an_earlier_epoch_can_be_read_and_copied_until_the_new_one_commits() {
    let mut pair = Pair::new();
    pair.save(4, &three()).unwrap();
    pair.save(5, &three()).unwrap();
    pair.backup.me.epoch = 1;
    pair.backup.restart();
    assert_eq!(pair.save(6, &three()), Err((BACKUP, StoreError::Fenced)));
    pair.backup.store.committed(id(5));
    pair.backup.store.abandoned(0, 9);
    assert_eq!(pair.backup.saves(), [4, 5]);

    pair.owner.me.epoch = 1;
    pair.owner.restart_on(MemFs::new());
    assert_eq!(pair.restore(id(5)).unwrap(), three());
    pair.copy(id(5)).unwrap();
    let first = SaveId { epoch: 1, number: 9 };
    pair.owner.write(first, &three()).unwrap();
    pair.copy(first).unwrap();
    pair.commit(first);
    assert_eq!((pair.owner.saves(), pair.backup.saves()), (vec![9], vec![9]));
    assert_eq!(pair.backup.tiles(first), Some(three()));
}

#[test]
fn a_save_stays_until_it_is_known_to_be_abandoned_or_passed() {
    let mut pair = Pair::new();
    (1..=5).for_each(|number| pair.save(number, &[tile(number, 100)]).unwrap());
    assert_eq!(pair.backup.saves(), [1, 2, 3, 4, 5]);
    pair.backup.store.abandoned(2, 5);
    assert_eq!(pair.backup.saves(), [1, 2, 5]);
    assert_eq!(pair.copy(id(3)), Err((BACKUP, StoreError::Obsolete)));
    pair.commit(id(2));
    assert_eq!(pair.backup.saves(), [2, 5]);
}

#[test]
fn a_save_that_follows_an_abandoned_one_sends_only_what_has_changed_or_rotted() {
    let (mut pair, mut tiles) = (Pair::new(), three());
    pair.save(1, &tiles).unwrap();
    [&pair.owner, &pair.backup].into_iter().for_each(|node| node.store.abandoned(0, 2));
    assert_eq!((pair.backup.saves(), pair.take_sent()), (vec![], 3000));
    tiles[0] = tile(40, 1000);
    pair.backup.damage(2500);
    pair.save(2, &tiles).unwrap();
    assert!((1000..=2000).contains(&pair.take_sent()));
    assert_eq!(pair.backup.fs.bytes_used(), pair.owner.fs.bytes_used(), "the rest gives its room up");
    pair.backup.power_loss(1);
    assert_eq!(pair.backup.tiles(id(2)), Some(tiles));
}

#[test]
fn copies_that_are_each_broken_off_add_up_unless_a_sync_fails() {
    let tiles = Vec::from_iter((1..=8).map(|seed| tile(seed, 256 << 10)));
    for sync_fails in [false, true] {
        let mut pair = Pair::new();
        pair.owner.write(id(1), &tiles).unwrap();
        let mut chunks = 0;
        let outcome = pair.run(Copying::new(id(1), BACKUP), |backup, request| {
            chunks += usize::from(matches!(request, Request::Put(..)));
            if chunks > 5 {
                backup.store.abandoned(0, 2);
            }
        });
        assert_eq!(outcome, Err((BACKUP, StoreError::Obsolete)));
        if sync_fails {
            pair.backup.fs.fail_syncs(1);
            assert!(pair.save(2, &tiles).is_err());
        }
        pair.take_sent();
        pair.save(3, &tiles).unwrap();
        assert_eq!(pair.take_sent(), if sync_fails { 8 << 18 } else { 3 << 18 });
        pair.backup.power_loss(1);
        assert!(pair.backup.tiles(id(3)).as_ref() == Some(&tiles));
    }
}

#[test]
fn a_staged_save_is_copied_and_counts_on_its_own_disk_only_once_it_is_sealed() {
    let mut pair = Pair::new();
    let mut draft = pair.owner.store.draft();
    let entries = Vec::from_iter(items(1, &three()).into_iter().map(|item| draft.put(item).unwrap()));
    pair.owner.store.stage(draft, manifest(id(1), entries), None).unwrap();
    pair.copy(id(1)).unwrap();
    assert_eq!((pair.owner.saves(), pair.backup.tiles(id(1))), (vec![], Some(three())));
    pair.owner.store.seal_staged(id(1)).unwrap();
    pair.owner.power_loss(1);
    assert_eq!(pair.owner.tiles(id(1)), Some(three()));
}

#[test]
fn disk_use_levels_off_at_two_saves_and_follows_a_shrinking_state() {
    let mut pair = Pair::new();
    let state = |number: u64, tiles: u64| -> Vec<_> {
        (1..=tiles).map(|t| tile(t * 1000 + number / (t % 4 + 1), 8 << (t % 14))).collect()
    };
    for (numbers, tiles) in [(1..40, 60), (40..50, 14)] {
        let mut most = 0;
        for number in numbers.clone() {
            pair.save(number, &state(number, tiles)).unwrap();
            if number > numbers.start + 6 {
                most = most.max(pair.owner.fs.bytes_used()).max(pair.backup.fs.bytes_used());
            }
            pair.commit(id(number));
        }
        let one: usize = state(0, tiles).iter().map(|tile| tile.len() + 80).sum();
        assert!(most <= 2 * one as u64, "{most} bytes for a save of {one}");
    }
}

#[test]
fn a_full_disk_fails_the_save_and_later_recovers() {
    for disk in [OWNER, BACKUP] {
        let mut pair = Pair::new();
        pair.save(1, &[tile(9, 500)]).unwrap();
        let fs = if disk == OWNER { pair.owner.fs.clone() } else { pair.backup.fs.clone() };
        fs.set_full(true);
        assert!(matches!(pair.save(2, &three()), Err((at, StoreError::Disk(_) | StoreError::Full(_))) if at == disk));
        fs.set_full(false);
        pair.save(3, &three()).unwrap();
        assert_eq!(pair.backup.tiles(id(1)).unwrap(), [tile(9, 500)]);
        assert_eq!(pair.backup.tiles(id(3)).unwrap(), three());
    }
}

#[test]
fn a_failed_sync_spoils_every_draft_that_was_open() {
    let mut owner = Pair::new().owner;
    let big = [tile(1, 100_000)];
    let mut bystander = owner.store.draft();
    let entry = bystander.put(item(2, 0, &big[0])).unwrap();
    owner.fs.fail_syncs(1);
    assert!(owner.write(id(1), &big).is_err());
    assert!(owner.store.seal(bystander, manifest(id(2), vec![entry])).is_err());
    owner.write(id(3), &big).unwrap();
    owner.power_loss(0);
    assert_eq!(owner.saves(), [3]);
    assert!(owner.tiles(id(3)).unwrap() == big);
}

/// Whether a save is whole each time that a power loss brings it back after `delete`.
fn returns(delete: fn(&mut Node)) -> Vec<bool> {
    let after_power_loss = |seed| {
        let mut owner = Pair::new().owner;
        owner.write(id(1), &three()).unwrap();
        delete(&mut owner);
        owner.power_loss(seed);
        owner.saves().contains(&1).then(|| owner.tiles(id(1)) == Some(three()))
    };
    (0..20).filter_map(after_power_loss).collect()
}

fn abandon_with_a_failed_sync(owner: &mut Node) {
    owner.fs.fail_syncs(1);
    owner.store.abandoned(0, 2);
}

#[test]
fn an_abandoned_save_keeps_its_bytes_until_its_deletion_is_durable() {
    let returns = returns(abandon_with_a_failed_sync);
    assert!(!returns.is_empty() && !returns.contains(&false));

    let mut owner = Pair::new().owner;
    owner.write(id(1), &three()).unwrap();
    abandon_with_a_failed_sync(&mut owner);
    owner.store.abandoned(0, 2);
    assert_eq!(owner.fs.bytes_used(), 0);
}

#[test]
fn a_half_deleted_save_keeps_its_bytes_when_its_node_restarts() {
    let after_a_verdict = returns(|owner| {
        abandon_with_a_failed_sync(owner);
        owner.restart();
        owner.store.abandoned(0, 2);
    });
    let after_a_write = returns(|owner| {
        abandon_with_a_failed_sync(owner);
        owner.restart();
        let mut draft = owner.store.draft();
        items(2, &[tile(9, 1 << 20)]).into_iter().for_each(|item| _ = draft.put(item).unwrap());
        std::mem::forget(draft);
    });
    assert!(!after_a_verdict.contains(&false) && !after_a_write.contains(&false));
}

/// The build folder is used since it is on a disk, which the temporary folder may not be.
#[test]
fn bytes_that_a_save_reuses_are_checked_on_the_disk_and_not_in_the_page_cache() {
    let read_from_disks = || {
        let counters = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.lines().find_map(|line| line.strip_prefix("read_bytes: ")).unwrap().parse::<usize>().unwrap()
    };
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let me = Caller { epoch: EPOCH, node: OWNER, incarnation: 1 };
    let store = Store::open(std::sync::Arc::new(RealFs::new(dir.path().join("saves"))), me, Rules::ALL).unwrap();
    let tiles = Vec::from_iter((1..1000).map(|seed| tile(seed, 1000)).chain([tile(1000, 5 << 20)]));
    for number in 1..=3 {
        let (before, mut draft) = (read_from_disks(), store.draft());
        let entries = items(number, &tiles).into_iter().map(|item| draft.put(item).unwrap()).collect();
        store.seal(draft, manifest(id(number), entries)).unwrap();
        assert!(number == 1 || read_from_disks() - before >= tiles.iter().map(Vec::len).sum(), "save {number}");
    }
}

/// Each resume or reshard is an epoch.
#[test]
fn epochs_that_never_commit_leave_only_their_base_and_the_last_save() {
    let mut node = Pair::new().owner;
    node.write(id(1), &three()).unwrap();
    for epoch in EPOCH + 1..EPOCH + 8 {
        node = Node::on(node.fs.clone(), Caller { epoch, ..node.me }, node.rules);
        node.write(SaveId { epoch, number: 1 }, &[tile(epoch, 1000)]).unwrap();
        node.store.settled(vec![id(1)]);
        assert!(node.store.acks().iter().map(|ack| ack.save).eq([SaveId { epoch, number: 1 }, id(1)]));
    }
}
