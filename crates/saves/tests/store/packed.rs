//! Saves of tiles that shrink when they are packed.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use ledgerline_core::engine::Content;
use ledgerline_core::{Buffer, Digest};
use ledgerline_saves::*;

use crate::pair::*;

/// Noise in which only every fourth word is left.
fn sparse(seed: u64, len: usize) -> Vec<u8> {
    tile(seed, len).into_iter().enumerate().map(|(at, byte)| if at % 16 < 4 { byte } else { 0 }).collect()
}

/// Tiles of several frames, of an odd length, that pack to almost nothing, and that are too small to pack.
fn tiles() -> Vec<Vec<u8>> {
    vec![sparse(1, 3_000_000), sparse(2, 10_003), vec![7; 1 << 20], sparse(3, 100)]
}

#[test]
fn they_are_packed_on_both_disks_and_between_them_and_come_back_whole() {
    let (mut pair, tiles) = (Pair::new(), tiles());
    pair.save(1, &tiles).unwrap();
    let sent = pair.take_sent();
    assert!(sent < 1_000_000, "{sent}");
    assert_eq!([&pair.owner, &pair.backup].map(|node| node.fs.read("0.tiles").unwrap().len()), [sent; 2]);

    pair.backup.power_loss(1);
    pair.owner.restart_on(MemFs::new());
    assert!(pair.restore(id(1)).unwrap() == tiles);
    assert_eq!(pair.take_sent(), sent);
    pair.save(2, &tiles).unwrap();
    assert_eq!(pair.take_sent(), 0);
    for bytes in tiles {
        let key = Key { digest: Digest::of(&bytes), bytes: bytes.len() as u32 };
        assert!(pair.run(Fetching::new(OWNER, key), |_, _| {}) == Some(bytes));
    }
}

#[test]
fn rot_in_any_of_their_bytes_is_found_and_mended() {
    let (mut pair, tiles) = (Pair::new(), [sparse(1, 4099)]);
    pair.save(1, &tiles).unwrap();
    let stored = pair.take_sent();
    for offset in 0..stored as u64 {
        let mut pair = Pair::new();
        pair.save(1, &tiles).unwrap();
        pair.owner.damage(offset);
        pair.owner.restart();
        assert_eq!(pair.restore(id(1)).unwrap(), tiles);
        pair.backup.damage(offset);
        assert!(pair.backup.tiles(id(1)).is_none_or(|loaded| loaded == tiles));
        pair.save(2, &tiles).unwrap();
        assert_eq!((pair.take_sent(), pair.backup.tiles(id(2)).unwrap()), (3 * stored, tiles.to_vec()));
    }
}

#[test]
fn a_backup_refuses_the_packed_bytes_of_another_version() {
    let (mut pair, tiles) = (Pair::new(), [sparse(1, 5000), sparse(2, 5000)]);
    pair.owner.write(id(1), &tiles).unwrap();
    let swap = |_: &Node, request: &mut Request| {
        if let Request::Put(pieces, _) = request {
            (pieces[0].key, pieces[1].key) = (pieces[1].key, pieces[0].key);
        }
    };
    assert!(pair.run(Copying::new(id(1), BACKUP), swap).is_err());
    assert!(pair.backup.saves().is_empty());
}

/// Its sample is one stretch of 512 bytes, which is tried in every place.
#[test]
fn a_tile_that_packs_worse_than_its_sample_takes_no_more_than_its_size() {
    let stored = |zeros: usize| {
        let (mut pair, mut bytes) = (Pair::new(), tile(1, 63 * 512));
        bytes[zeros * 512..][..512].fill(0);
        let tiles = vec![bytes];
        pair.save(1, &tiles).unwrap();
        assert!(pair.backup.tiles(id(1)) == Some(tiles));
        pair.owner.fs.read("0.tiles").unwrap().len()
    };
    assert!((0..63).map(stored).all(|stored| stored == 63 * 512));
}

#[test]
fn a_tile_that_has_changed_in_memory_since_its_digest_gets_no_second_copy() {
    static FLIPS: AtomicUsize = AtomicUsize::new(0);
    struct Memory([Buffer; 2]);
    impl AsRef<[u8]> for Memory {
        fn as_ref(&self) -> &[u8] {
            self.0[FLIPS.load(SeqCst)].bytes()
        }
    }
    let (mut pair, bytes) = (Pair::new(), sparse(1, 50_000));
    let mut memory = Memory([(); 2].map(|()| Buffer::copy_of(&bytes, 1)));
    memory.0[1].bytes_mut()[5000] ^= 1;
    let buffer = Arc::new(Buffer::borrowed(memory, 1));
    buffer.digest();
    FLIPS.store(1, SeqCst);
    let mut draft = pair.owner.store.draft();
    let entry = draft.put(Item { content: Content::Memory(buffer), ..item(1, 0, &bytes) }).unwrap();
    pair.owner.store.seal(draft, manifest(id(1), vec![entry])).unwrap();
    assert!(pair.run(Copying::new(id(1), BACKUP), |_, _| {}).is_err());
    assert!(pair.backup.saves().is_empty());
}
