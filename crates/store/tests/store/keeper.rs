//! The keeper and the spill file, on real disks and loopback sockets.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use ledgerline_core::control::{Cores, Launch, Peer, Report, Settings, Start};
use ledgerline_core::engine::Content;
use ledgerline_core::manifest::Cut;
use ledgerline_core::{Buffer, NodeId, Rules};
use ledgerline_store::*;
use ledgerline_wire::node::{Identity, Stream, accept};
use tempfile::TempDir;

use crate::pair::{BACKUP, EPOCH, OWNER, id, item, items, tile};

/// Only turns a hang into a failure.
const PATIENCE: Duration = Duration::from_secs(120);

struct Node {
    dir: TempDir,
    keeper: Keeper,
    peer: Peer,
    reports: Receiver<Report>,
    /// The connections that a node which doesn't answer has accepted.
    ignored: Receiver<Stream>,
}

fn node(node: NodeId, incarnation: u32, answers: bool) -> Node {
    let dir = TempDir::new().unwrap();
    let settings =
        Settings { workers: 1, receive_buffer: 0, memory: 0, replay_budget: 0, audit: 0.0, dump: false, trace: false };
    let launch = Launch {
        secret: [5; 32],
        epoch: EPOCH,
        node,
        nodes: 2,
        incarnation,
        dir: dir.path().to_owned(),
        staging: None,
        cores: Cores::Shared,
        borrowed_workers: 0,
        settings,
    };
    let ((report, reports), (ignore, ignored)) = (channel(), channel());
    let keeper = Keeper::open(&launch, move |event| _ = report.send(event)).unwrap();
    assert_eq!(reports.try_recv(), Ok(Report::Up(Vec::new())));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let peer = Peer { node, incarnation, address: listener.local_addr().unwrap() };
    let (identity, server) = (Identity::from(&launch), keeper.clone());
    std::thread::spawn(move || {
        for (hello, stream) in listener.incoming().filter_map(|socket| accept(&identity, socket.ok()?).ok()) {
            if answers { server.serve(hello, stream) } else { _ = ignore.send(stream) }
        }
    });
    Node { dir, keeper, peer, reports, ignored }
}

impl Node {
    fn back_up_to(&self, backup: &Node) {
        // In this order, a copy may have to wait for the address.
        self.keeper.backups(vec![backup.peer.node], backup.peer.node.into());
        self.keeper.peers(&[backup.peer]);
    }

    /// Starts a save, and waits until its items are released.
    fn save(&self, number: u64, items: Vec<Item>) {
        let pin =
            |item: &Item| if let Content::Memory(buffer) = &item.content { Some(Arc::downgrade(buffer)) } else { None };
        let (pins, (release, released)): (Vec<_>, _) = (items.iter().map(pin).collect(), channel());
        let expected: Vec<_> = (0..items.len()).map(|index| (index, None)).collect();
        self.keeper.save(number, Cut::default(), items.into_iter().zip(0..).collect(), move |index: usize| {
            release.send((index, pins[index].as_ref().and_then(|pin| pin.upgrade()).map(|_| "still held"))).unwrap();
        });
        assert_eq!(std::iter::from_fn(|| released.recv_timeout(PATIENCE).ok()).collect::<Vec<_>>(), expected);
    }

    fn tiles_file(&self) -> PathBuf {
        self.dir.path().join("saves/0.tiles")
    }

    fn report(&self) -> Report {
        self.reports.recv_timeout(PATIENCE).unwrap()
    }

    fn expect_saved(&self, number: u64) {
        let report = self.report();
        assert!(matches!(&report, Report::Saved(ack) if ack.save == id(number)), "{report:?}");
    }
}

fn damage(file: &Path) {
    fs::File::options().write(true).open(file).unwrap().write_all_at(b"rot", 100).unwrap();
}

#[test]
fn a_replacement_restores_from_the_backup_and_makes_a_new_copy() {
    let (owner, backup) = (node(OWNER, 1, true), node(BACKUP, 1, true));
    assert_eq!(fs::read_dir(owner.dir.path()).unwrap().count(), 0);
    owner.back_up_to(&backup);
    let mut tiles = vec![tile(1, 20 << 20), tile(0, 4096)];
    tiles.extend((2..20_000).map(|seed| tile(seed, 8)));
    let mut all = items(1, &tiles);
    let spilled = Spill::create(owner.dir.path()).put(&Buffer::copy_of(&tiles[0], 1)).unwrap();
    all[0].content = Content::Spilled(Arc::new(spilled));
    owner.save(1, all);
    owner.expect_saved(1);
    assert_eq!(owner.keeper.backup_bytes(), (20 << 20) + 19_998 * 8);

    let (heir, new_backup) = (node(OWNER, 2, true), node(2, 1, true));
    let start =
        Start { save: Some(id(1)), holders: vec![BACKUP], walked: 0, tasks: 1, announced: 1, wait_for_go: false };
    assert!(matches!(heir.keeper.restore(&start), Err(RestoreError::Missing { tiles: None, all_answered: false })));
    heir.keeper.peers(&[backup.peer]);
    heir.back_up_to(&new_backup);
    let manifest = heir.keeper.restore(&start).unwrap().unwrap();
    assert_eq!(heir.report(), Report::Copied { save: id(1), ticket: 2 });
    damage(&heir.tiles_file());
    let loaded: Vec<_> =
        manifest.entries.iter().map(|entry| heir.keeper.load(entry).unwrap().bytes().to_vec()).collect();
    assert!(loaded == tiles);

    owner.save(2, vec![item(2, 0, b"from a zombie")]);
    assert_eq!(owner.report(), Report::SaveFailed { save: 2, disk: BACKUP, error: StoreError::Fenced.to_string() });
}

#[test]
fn a_silent_backup_holds_up_neither_the_items_nor_a_later_save() {
    let (owner, silent, backup) = (node(OWNER, 1, true), node(BACKUP, 1, false), node(2, 1, true));
    owner.back_up_to(&silent);
    owner.save(1, vec![item(1, 0, &tile(1, 1 << 20))]);
    let _held_open = silent.ignored.recv_timeout(PATIENCE).unwrap();
    owner.back_up_to(&backup);
    owner.save(2, vec![item(2, 0, &tile(2, 1 << 20))]);
    owner.expect_saved(2);
}

#[test]
fn a_copy_to_a_backup_that_is_replaced_fails_at_once() {
    let (owner, silent, heir) = (node(OWNER, 1, true), node(BACKUP, 1, false), node(BACKUP, 2, true));
    owner.back_up_to(&silent);
    owner.save(1, vec![item(1, 0, b"bytes")]);
    let _held_open = silent.ignored.recv_timeout(PATIENCE).unwrap();
    owner.keeper.peers(&[heir.peer]);
    assert!(matches!(owner.report(), Report::SaveFailed { save: 1, disk: BACKUP, .. }));
}

#[test]
fn files_deleted_under_a_live_node_are_written_again() {
    let owner = node(OWNER, 1, true);
    for number in 1..=2 {
        owner.save(number, vec![item(1, 0, &tile(1, 5000))]);
        owner.expect_saved(number);
        assert_eq!(fs::read(owner.tiles_file()).unwrap().len(), 5000 * number as usize);
        fs::remove_dir_all(owner.dir.path().join("saves")).unwrap();
    }
}

#[test]
fn large_copies_deleted_under_a_live_backup_are_written_again() {
    let (owner, backup) = (node(OWNER, 1, true), node(BACKUP, 1, true));
    owner.back_up_to(&backup);
    let is_saved = |number: u64, items: Vec<Item>| {
        owner.save(number, items);
        matches!(owner.report(), Report::Saved(_))
    };
    let large = |number: u64| item(number, 0, &tile(number, 3 << 20));
    assert!(is_saved(1, vec![large(1)]));
    // Reading a tile back leaves the backup's file open.
    let start =
        Start { save: Some(id(1)), holders: vec![BACKUP], walked: 0, tasks: 1, announced: 1, wait_for_go: false };
    let reader = node(OWNER, 1, true);
    reader.keeper.peers(&[backup.peer]);
    reader.keeper.restore(&start).unwrap();
    fs::remove_dir_all(backup.dir.path().join("saves")).unwrap();
    assert_eq!([2, 3, 4].map(|number| is_saved(number, vec![large(number)])), [false, true, true]);
}

#[test]
fn a_save_that_overtakes_the_last_ones_commit_takes_no_third_share_of_either_disk() {
    const BYTES: usize = 3 << 20;
    let (owner, backup) = (node(OWNER, 1, true), node(BACKUP, 1, true));
    owner.back_up_to(&backup);
    for number in 1..=6 {
        let items = vec![(item(number, 0, &tile(number, BYTES)), ())];
        owner.keeper.save(number, Cut::default(), items, drop);
        for node in [&owner, &backup] {
            // The pause only gives a save that does not wait the time to go ahead.
            std::thread::sleep(Duration::from_millis(30));
            node.keeper.committed(id(number - 1));
        }
        while !matches!(owner.report(), Report::Saved(_)) {}
        for node in [&owner, &backup] {
            assert_eq!(fs::metadata(node.tiles_file()).unwrap().len(), number.min(2) * BYTES as u64);
        }
    }
}

#[test]
fn saves_go_on_if_no_verdict_comes() {
    let owner = node(OWNER, 1, true);
    for number in 1..=3 {
        owner.save(number, vec![item(number, 0, &tile(number, 100))]);
        owner.expect_saved(number);
    }
}

#[test]
fn large_copies_into_scattered_and_unaligned_room_read_back_right() {
    let (owner, backup) = (node(OWNER, 1, true), node(BACKUP, 1, true));
    owner.back_up_to(&backup);
    let sizes = [3, 4096, 70_001, 300_007, 8, (2 << 20) + 5, 1 << 20, 13];
    for number in 1..=5 {
        let changed = |index: u64| tile(index * 10 + number / (index % 3 + 1), sizes[index as usize % sizes.len()]);
        let tiles: Vec<_> = (1..30).map(changed).collect();
        owner.save(number, items(number, &tiles));
        while !matches!(owner.report(), Report::Saved(_)) {}
        let me = Caller { epoch: EPOCH, node: BACKUP, incarnation: 2 };
        let disk = Store::open(Arc::new(RealFs::new(backup.dir.path().join("saves"))), me, Rules::ALL).unwrap();
        let entries = &disk.manifest(OWNER, id(number)).unwrap().entries;
        assert!(entries.iter().map(|entry| disk.load_from(OWNER, entry).unwrap().bytes().to_vec()).eq(tiles));
        [&owner, &backup].iter().for_each(|node| node.keeper.committed(id(number)));
    }
}

#[test]
fn a_tiles_file_that_is_cut_short_before_its_copy_is_blamed() {
    let (owner, backup) = (node(OWNER, 1, true), node(BACKUP, 1, true));
    owner.keeper.backups(vec![BACKUP], 1);
    owner.save(1, vec![item(1, 0, &tile(1, 3 << 20))]);
    fs::File::options().write(true).open(owner.tiles_file()).unwrap().set_len(300_000).unwrap();
    owner.keeper.peers(&[backup.peer]);
    assert_eq!(owner.report(), Report::SaveFailed { save: 1, disk: OWNER, error: StoreError::Damaged.to_string() });
}

#[test]
fn room_between_live_tiles_goes_back_to_the_file_system() {
    let owner = node(OWNER, 1, true);
    owner.save(1, items(1, &[tile(1, 8 << 20), tile(2, 4096)]));
    owner.expect_saved(1);
    for number in 2..=3 {
        owner.keeper.committed(id(number - 1));
        owner.save(number, vec![item(1, 1, &tile(2, 4096))]);
        while !matches!(owner.report(), Report::Saved(_)) {}
    }
    assert!(fs::metadata(owner.tiles_file()).unwrap().blocks() * 512 < 1 << 20);
}

#[test]
fn spill_reuses_room_and_notices_damage() {
    let dir = TempDir::new().unwrap();
    let spill = Spill::create(dir.path());
    for seed in 1..10 {
        let spilled = spill.put(&Buffer::copy_of(&tile(seed, 5000), seed)).unwrap();
        let back = spill.get(&spilled).unwrap();
        assert_eq!((back.bytes(), back.stamp(), back.digest()), (&tile(seed, 5000)[..], seed, spilled.digest()));
        damage(&dir.path().join("spill"));
        assert!(spill.get(&spilled).is_err());
    }
    assert_eq!(fs::metadata(dir.path().join("spill")).unwrap().len(), 5000);
}
