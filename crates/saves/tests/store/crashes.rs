//! Power losses and failures at every point of a save.

use std::collections::BTreeMap;

use ledgerline_core::Digest;
use ledgerline_saves::*;
use proptest::prelude::*;

use crate::pair::*;

/// Some tiles change with every save, some with every third, and some never.
fn state(number: u64) -> Vec<Vec<u8>> {
    let sizes = [8, 24, 700, 20_000, 8, 3000];
    (0..).zip(sizes).map(|(t, len)| tile(t * 1000 + number / [1, 3, 999][t as usize % 3], len)).collect()
}

#[test]
fn an_acknowledged_save_survives_a_power_loss_at_any_later_step() {
    for (halt, seed) in (0..45).flat_map(|halt| (0..20).map(move |seed| (halt, seed))) {
        let mut pair = Pair::new();
        pair.owner.fs.halt_after(Some(halt));
        pair.backup.fs.halt_after(Some(halt + seed % 3));
        let acknowledged =
            (1..=6).take_while(|&n| pair.save(n, &state(n)).is_ok() && (pair.commit(id(n)), true).1).last();
        for node in [&mut pair.owner, &mut pair.backup] {
            node.power_loss(halt << 8 | seed);
            assert!(acknowledged.is_none_or(|number| node.saves().contains(&number)));
            for number in node.saves().into_iter().filter(|number| Some(*number) >= acknowledged) {
                assert!(node.tiles(id(number)) == Some(state(number)), "save {number}, halt {halt}, seed {seed}");
            }
        }
    }
}

#[derive(Clone, Debug)]
enum Fault {
    None,
    Halt(u64),
    FailedSync,
    Full,
    Rot(u64),
    LostFile(u64),
    Wipe,
    OldDisk,
}

fn fault() -> impl Strategy<Value = Fault> {
    prop_oneof![
        Just(Fault::None),
        (0..12u64).prop_map(Fault::Halt),
        Just(Fault::FailedSync),
        Just(Fault::Full),
        any::<u64>().prop_map(Fault::Rot),
        any::<u64>().prop_map(Fault::LostFile),
        Just(Fault::Wipe),
        Just(Fault::OldDisk),
    ]
}

fn inflict(fault: &Fault, node: &mut Node, old: &MemFs) {
    match *fault {
        Fault::None => {}
        Fault::Halt(changes) => node.fs.halt_after(Some(changes)),
        Fault::FailedSync => node.fs.fail_syncs(1),
        Fault::Full => node.fs.set_full(true),
        Fault::Rot(seed) => _ = node.fs.rot(seed),
        Fault::LostFile(seed) => _ = node.fs.lose_file(seed),
        Fault::Wipe => node.restart_on(MemFs::new()),
        Fault::OldDisk => node.restart_on(old.snapshot()),
    }
}

fn request() -> impl Strategy<Value = Request> {
    let piece = (0..3u8, prop_oneof![0..20u32, any::<u32>()], 0..20u32, prop_oneof![0..20u32, any::<u32>()]);
    let pieces = prop::collection::vec(piece, 0..4).prop_map(|pieces| {
        let piece = |(id, bytes, start, len)| Piece {
            key: Key { digest: Digest::of(&[id]), bytes },
            stored: bytes >> (id % 2),
            start,
            len,
        };
        pieces.into_iter().map(piece).collect::<Vec<_>>()
    });
    prop_oneof![
        Just(Request::Offer(manifest(id(2), Vec::new()))),
        (pieces.clone(), any::<Vec<u8>>()).prop_map(|(pieces, data)| Request::Put(pieces, data)),
        pieces.prop_map(Request::Read),
        Just(Request::Seal),
    ]
}

proptest! {
    /// One disk suffers during each save, and perhaps both then lose power. Mending follows, as in a run.
    #[test]
    fn the_committed_save_outlives_any_run_of_single_faults(
        rounds in prop::collection::vec((fault(), any::<bool>(), any::<bool>(), any::<Option<u64>>()), 1..25),
    ) {
        let mut pair = Pair::new();
        pair.save(1, &state(1)).unwrap();
        let old = BTreeMap::from([(true, pair.owner.fs.snapshot()), (false, pair.backup.fs.snapshot())]);
        let mut committed = 1;
        for (number, (fault, on_owner, commits, power_loss)) in (2..).zip(rounds) {
            inflict(&fault, if on_owner { &mut pair.owner } else { &mut pair.backup }, &old[&on_owner]);
            if pair.save(number, &state(number)).is_ok() && commits {
                committed = number;
                pair.commit(id(number));
            }
            for node in [&mut pair.owner, &mut pair.backup] {
                node.fs.halt_after(None);
                node.fs.fail_syncs(0);
                node.fs.set_full(false);
                power_loss.into_iter().for_each(|seed| node.power_loss(seed));
                prop_assert!(committed < number || node.tiles(id(number)) == Some(state(number)));
                node.store.abandoned(committed, number + 1);
            }
            pair.owner.restart();
            prop_assert!(pair.restore(id(committed)).unwrap() == state(committed));
            pair.copy(id(committed)).unwrap();
            prop_assert!(pair.backup.tiles(id(committed)) == Some(state(committed)));
        }
    }

    #[test]
    fn senseless_requests_harm_no_save(requests in prop::collection::vec(request(), 0..30)) {
        let mut pair = Pair::new();
        pair.save(1, &state(1)).unwrap();
        let mut session = Session::new(pair.owner.me);
        requests.into_iter().for_each(|request| _ = pair.backup.store.handle(&mut session, request));
        pair.backup.power_loss(0);
        prop_assert!(pair.backup.tiles(id(1)) == Some(state(1)));
    }
}
