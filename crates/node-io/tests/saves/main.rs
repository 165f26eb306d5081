//! Saves of whole nodes, on real disks and loopback sockets.

mod agent;

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use agent::{AMPLE, BACKUP, EPOCH, Node, OWNER, PATIENCE, id, silent_backup, tile};
use ledgerline_core::control::{Order, Report};
use ledgerline_core::manifest::{Ack, Cut, Manifest};
use ledgerline_core::{Rules, SaveId};
use ledgerline_saves::{Caller, RealFs, Store, StoreError};

fn saves(node: &Node) -> PathBuf {
    node.dir.path().join("saves")
}

fn tiles_file(node: &Node) -> PathBuf {
    saves(node).join("0.tiles")
}

/// Takes the node's next report, which must be of this save.
fn expect_saved(node: &Node, number: u64) -> Ack {
    match node.report() {
        Report::Saved(ack) if ack.save == id(number) => ack,
        other => panic!("{other:?} is not save {number}"),
    }
}

fn wait_until_saved(node: &Node) {
    node.next(|report| matches!(report, Report::Saved(_)).then_some(()));
}

fn pair() -> (Node, Node) {
    let (owner, backup) = (Node::owner(AMPLE), Node::backup(BACKUP));
    owner.back_up_to(backup.peer);
    (owner, backup)
}

#[test]
fn a_replacement_restores_from_the_backup_and_makes_a_new_copy() {
    // With so little memory, some of the save comes from the spill file.
    let (owner, backup) = (Node::owner(20 << 20), Node::backup(BACKUP));
    assert_eq!(fs::read_dir(owner.dir.path()).unwrap().count(), 0);
    owner.back_up_to(backup.peer);
    let mut tiles = vec![tile(1, 20 << 20), tile(0, 4096)];
    tiles.extend((2..20_000).map(|seed| tile(seed, 8)));
    owner.save(1, &tiles);
    let ack = expect_saved(&owner, 1);
    assert!(owner.dir.path().join("spill").exists());
    owner.order(Order::Probe(1));
    let probed =
        owner.next(|report| if let Report::Status(it) = report { (it.probe == 1).then_some(it) } else { None });
    assert_eq!(probed.counters.backup_bytes, (20 << 20) + 19_998 * 8);

    let (heir, new_backup) = (Node::new(OWNER, 2, AMPLE), Node::backup(2));
    heir.order(Order::Peers(vec![backup.peer]));
    heir.back_up_to(new_backup.peer);
    heir.restore(&ack);
    let reports = [heir.report(), heir.report()];
    assert!(reports.contains(&Report::Restored) && reports.contains(&Report::Copied { save: id(1), ticket: 2 }));
    // The tile has not been loaded yet, so it must come from the backup again.
    fs::File::options().write(true).open(tiles_file(&heir)).unwrap().write_all_at(b"rot", 100).unwrap();
    // These tasks are in the save, so they don't run again.
    heir.write(&tiles.iter().map(|bytes| vec![0; bytes.len()]).collect::<Vec<_>>());
    assert!(heir.tiles() == tiles);

    owner.save(2, &tiles[..1]);
    assert_eq!(owner.report(), Report::SaveFailed(2, StoreError::Fenced.failure_of(BACKUP)));
}

#[test]
fn a_save_that_is_out_of_reach_is_missed_by_name_until_its_holder_is_known() {
    let ((owner, backup), tiles) = (pair(), [tile(1, 100), tile(2, 100)]);
    owner.save(1, &tiles);
    let heir = Node::new(OWNER, 2, AMPLE);
    heir.restore(&expect_saved(&owner, 1));
    heir.begin_to_write(&tiles);
    heir.begin_to_write(&tiles);
    assert_eq!(
        heir.report(),
        Report::Missing { tiles: vec!["t0".into(), "t1".into()], only: None, is_partial: false, all_answered: false }
    );
    heir.order(Order::Peers(vec![backup.peer]));
    assert_eq!(heir.report(), Report::Found);
}

#[test]
fn a_silent_backup_holds_up_neither_the_tasks_nor_a_later_save() {
    // There is no room for a copy of the tile, so the next task needs the save to have let go of it.
    let (owner, (silent, ignored), backup) = (Node::owner(1 << 20), silent_backup(), Node::backup(2));
    owner.back_up_to(silent);
    owner.save(1, &[tile(1, 1 << 20)]);
    let _held_open = ignored.recv_timeout(PATIENCE).unwrap();
    owner.back_up_to(backup.peer);
    owner.save(2, &[tile(2, 1 << 20)]);
    expect_saved(&owner, 2);
}

#[test]
fn a_copy_to_a_backup_that_is_replaced_fails_at_once() {
    let (owner, (silent, ignored), heir) = (Node::owner(AMPLE), silent_backup(), Node::new(BACKUP, 2, AMPLE));
    owner.back_up_to(silent);
    owner.save(1, &[tile(1, 5)]);
    let _held_open = ignored.recv_timeout(PATIENCE).unwrap();
    owner.order(Order::Peers(vec![heir.peer]));
    assert!(matches!(owner.report(), Report::SaveFailed(1, failure) if failure.disk == BACKUP));
}

#[test]
fn files_deleted_under_a_live_node_are_written_again() {
    let owner = Node::owner(AMPLE);
    for number in 1..=2 {
        owner.save(number, &[tile(1, 5000)]);
        expect_saved(&owner, number);
        assert_eq!(fs::read(tiles_file(&owner)).unwrap().len(), 5000 * number as usize);
        fs::remove_dir_all(saves(&owner)).unwrap();
    }
}

#[test]
fn large_copies_deleted_under_a_live_backup_are_written_again() {
    let (owner, backup) = pair();
    owner.save(1, &[tile(1, 3 << 20)]);
    // Reading a tile back leaves the backup's file open.
    let reader = Node::new(OWNER, 1, AMPLE);
    reader.order(Order::Peers(vec![backup.peer]));
    reader.restore(&expect_saved(&owner, 1));
    assert_eq!(reader.report(), Report::Restored);
    fs::remove_dir_all(saves(&backup)).unwrap();
    let is_saved = |number: u64| {
        owner.save(number, &[tile(number, 3 << 20)]);
        matches!(owner.report(), Report::Saved(_))
    };
    assert_eq!([2, 3, 4].map(is_saved), [false, true, true]);
}

#[test]
fn a_save_that_overtakes_the_last_ones_commit_takes_no_third_share_of_either_disk() {
    const BYTES: usize = 3 << 20;
    let (owner, backup) = pair();
    for number in 1..=6 {
        owner.save(number, &[tile(number, BYTES)]);
        for node in [&owner, &backup] {
            // The pause only gives a save that does not wait the time to go ahead.
            std::thread::sleep(Duration::from_millis(30));
            node.order(Order::Committed(id(number - 1)));
        }
        wait_until_saved(&owner);
        for node in [&owner, &backup] {
            assert_eq!(fs::metadata(tiles_file(node)).unwrap().len(), number.min(2) * BYTES as u64);
        }
    }
}

#[test]
fn only_the_needed_saves_of_earlier_epochs_stay_once_the_run_is_settled() {
    let (dir, earlier) = (tempfile::tempdir().unwrap(), [1, 2, 3].map(|epoch| SaveId { epoch, number: 1 }));
    let open = |folder: PathBuf, epoch| {
        Store::open(Arc::new(RealFs::new(folder)), Caller { epoch, node: OWNER, incarnation: 0 }, Rules::ALL).unwrap()
    };
    for save in earlier {
        let disk = open(dir.path().join("saves"), save.epoch);
        let manifest = Manifest { save, node: OWNER, disks: vec![OWNER], cut: Cut::default(), entries: Vec::new() };
        disk.seal(disk.draft(), manifest.into()).unwrap();
    }
    let owner = Node::on_disk(dir, earlier.len(), OWNER, 1, AMPLE).started();
    owner.order(Order::Settled(vec![earlier[1]]));
    // A save waits for the deletions that were ordered before it.
    owner.save(1, &[tile(1, 100)]);
    expect_saved(&owner, 1);
    assert!(open(saves(&owner), EPOCH).acks().iter().map(|ack| ack.save).eq([id(1), earlier[1]]));
}

#[test]
fn saves_go_on_if_no_verdict_comes() {
    let owner = Node::owner(AMPLE);
    for number in 1..=3 {
        owner.save(number, &[tile(number, 100)]);
        expect_saved(&owner, number);
    }
}

#[test]
fn large_copies_into_scattered_and_unaligned_room_read_back_right() {
    let (owner, backup) = pair();
    let sizes = [3, 4096, 70_001, 300_007, 8, (2 << 20) + 5, 1 << 20, 13];
    for number in 1..=5 {
        let changed = |index: u64| tile(index * 10 + number / (index % 3 + 1), sizes[index as usize % sizes.len()]);
        let tiles: Vec<_> = (1..30).map(changed).collect();
        owner.save(number, &tiles);
        wait_until_saved(&owner);
        let me = Caller { epoch: EPOCH, node: BACKUP, incarnation: 2 };
        let disk = Store::open(Arc::new(RealFs::new(saves(&backup))), me, Rules::ALL).unwrap();
        let mut entries = disk.manifest(OWNER, id(number)).unwrap().entries.clone();
        entries.sort_by_key(|entry| entry.name.tile);
        assert!(entries.iter().map(|entry| disk.load_from(OWNER, entry).unwrap().bytes().to_vec()).eq(tiles));
        [&owner, &backup].iter().for_each(|node| node.order(Order::Committed(id(number))));
    }
}

#[test]
fn a_tiles_file_that_is_cut_short_before_its_copy_is_blamed() {
    let (owner, backup) = (Node::owner(AMPLE), Node::backup(BACKUP));
    owner.order(Order::Backups { backups: vec![BACKUP], spares_own_disk: false, ticket: 1 });
    owner.save(1, &[tile(1, 3 << 20)]);
    while !fs::metadata(tiles_file(&owner)).is_ok_and(|file| file.len() == 3 << 20) {
        std::thread::sleep(Duration::from_millis(1));
    }
    fs::File::options().write(true).open(tiles_file(&owner)).unwrap().set_len(300_000).unwrap();
    owner.order(Order::Peers(vec![backup.peer]));
    assert_eq!(owner.report(), Report::SaveFailed(1, StoreError::Damaged.failure_of(OWNER)));
}

#[test]
fn room_between_live_tiles_goes_back_to_the_file_system() {
    let owner = Node::owner(AMPLE);
    owner.save(1, &[tile(1, 8 << 20), tile(2, 4096)]);
    expect_saved(&owner, 1);
    for number in 2..=3 {
        owner.order(Order::Committed(id(number - 1)));
        // Zeros take no room.
        owner.save(number, &[tile(0, 8 << 20)]);
        wait_until_saved(&owner);
    }
    assert!(fs::metadata(tiles_file(&owner)).unwrap().blocks() * 512 < 1 << 20);
}
