//! Any bytes as a manifest file with a right checksum. The disk must open, load only true bytes, and go on saving.
#![no_main]

use std::sync::Arc;

use ledgerline_core::engine::Content;
use ledgerline_core::manifest::{Cut, Manifest};
use ledgerline_core::{Buffer, Digest, Name, Rules, SaveId};
use ledgerline_saves::{Caller, Fs, Item, MemFs, Store};

const DIGEST_BYTES: usize = 16;
/// The magic word and the version.
const HEADER_BYTES: usize = 12;

fn open(fs: &MemFs) -> Store {
    Store::open(Arc::new(fs.clone()), Caller { epoch: 0, node: 0, incarnation: 0 }, Rules::ALL).unwrap()
}

fn save(store: &Store, number: u64) -> Arc<Manifest> {
    let mut draft = store.draft();
    let mut put = |tile: u32| {
        let content = Content::Memory(Arc::new(Buffer::copy_of(&[number as u8 + tile as u8; 40], 5)));
        draft.put(Item { name: Name { version: 1, tile }, stamp: 5, bytes: 40, content }).unwrap()
    };
    let (save, entries) = (SaveId { epoch: 0, number }, vec![put(0), put(1)]);
    let manifest = Arc::new(Manifest { save, node: 0, disks: vec![0], cut: Cut::default(), entries });
    store.seal(draft, manifest.clone()).unwrap();
    manifest
}

libfuzzer_sys::fuzz_target!(|mask: &[u8]| {
    let fs = MemFs::new();
    let first = save(&open(&fs), 1);
    // The input is laid over a true file, so that the fuzzer starts with right digests.
    let name = fs.list().unwrap().into_iter().find(|name| name.ends_with(".manifest")).unwrap();
    let mut file = fs.read(&name).unwrap();
    file.truncate(file.len() - DIGEST_BYTES);
    file.resize(file.len().max(HEADER_BYTES + mask.len()), 0);
    file[HEADER_BYTES..].iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
    file.extend(Digest::of(&file).0);
    fs.write_at(&name, 0, &file).unwrap();

    let store = open(&fs);
    for ack in store.acks() {
        for entry in &store.manifest(ack.node, ack.save).unwrap().entries {
            assert!(store.load(entry).ok().is_none_or(|buffer| Some(Digest::of(buffer.bytes())) == entry.digest));
        }
    }
    let second = save(&store, first.save.number + 2);
    store.committed(second.save);
    let store = open(&fs);
    assert!(second.entries.iter().all(|entry| store.load(entry).is_ok()));
});
