//! The names of a disk's files, and the format of a manifest file.

mod version_1;
mod version_2;
mod version_3;

use std::io;
use std::sync::Arc;

use foldhash::{HashSet, HashSetExt};
use ledgerline_core::manifest::Manifest;
use ledgerline_core::names::MAX_TILE_BYTES;
use ledgerline_core::{NodeId, SaveId};
use ledgerline_files::{Envelope, Trailer};
use serde::{Deserialize, Serialize};

use crate::space::Extents;
use crate::{Fs, Key};

const ENVELOPE: Envelope = Envelope { magic: b"LLSAVE\r\n", trailer: Trailer::Xxh3 };
/// The version of the manifest file, and of the tiles file that it describes.
const VERSION: u32 = 5;
/// No file is this long, and sums of offsets below it can't overflow.
const MAX_OFFSET: u64 = 1 << 60;

pub(crate) fn tiles_name(owner: NodeId) -> String {
    format!("{owner}.tiles")
}

pub(crate) fn unfinished_name(owner: NodeId) -> String {
    format!("{owner}.unfinished")
}

pub(crate) fn manifest_name(owner: NodeId, save: SaveId) -> String {
    format!("{owner}.{:016x}-{}.manifest", save.epoch, save.number)
}

/// The owner of one of our files, and whether the file is a manifest.
pub(crate) fn parse_name(name: &str) -> Option<(NodeId, bool)> {
    let (owner, rest) = name.split_once('.')?;
    Some((owner.parse().ok()?, rest.ends_with(".manifest")))
}

/// The save of each manifest on a disk, by the files' names alone. So a node may be at work on it meanwhile.
pub fn saves_on(fs: &dyn Fs) -> io::Result<Vec<SaveId>> {
    let save = |name: &String| {
        let (epoch, number) = name.strip_suffix(".manifest")?.split_once('.')?.1.split_once('-')?;
        Some(SaveId { epoch: u64::from_str_radix(epoch, 16).ok()?, number: number.parse().ok()? })
    };
    Ok(fs.list()?.iter().filter_map(save).collect())
}

/// The keys of the bytes that a disk must hold for a manifest, each once, in the order of the entries.
pub(crate) fn stored_keys(manifest: &Manifest) -> Vec<Key> {
    let mut seen = HashSet::with_capacity(manifest.entries.len());
    manifest.entries.iter().filter_map(Key::of).filter(|key| seen.insert(*key) && !key.is_zeros()).collect()
}

/// Whether a manifest's sizes are ones that tiles can have, which bounds what is allocated for them.
pub(crate) fn is_plausible(manifest: &Manifest) -> bool {
    manifest.entries.iter().all(|entry| entry.bytes as usize <= MAX_TILE_BYTES) && !manifest.cut.pending.contains(&0)
}

/// What a manifest file holds.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ManifestFile {
    /// Rises with each of the owner's manifests that this disk writes, across epochs.
    pub serial: u64,
    pub manifest: Arc<Manifest>,
    /// Where in the owner's tiles file the bytes are.
    pub places: Vec<(Key, Extents)>,
}

/// Why a file is not a manifest file.
#[derive(Debug, PartialEq)]
pub(crate) enum Unreadable {
    Damaged,
    /// It is whole, but another release wrote it.
    Version(u32),
}

impl ManifestFile {
    pub fn encode(&self) -> Vec<u8> {
        ENVELOPE.seal(&postcard::to_extend(self, VERSION.to_le_bytes().to_vec()).expect("a manifest is plain data"))
    }

    pub fn decode(file: &[u8]) -> Result<Self, Unreadable> {
        let (version, body) = ENVELOPE.open(file).and_then(<[u8]>::split_first_chunk).ok_or(Unreadable::Damaged)?;
        let record = match u32::from_le_bytes(*version) {
            // Version 4 differs only in that nothing was packed.
            4 | VERSION => postcard::from_bytes(body).ok(),
            3 => version_3::decode(body),
            2 => version_2::decode(body),
            1 => version_1::decode(body),
            other => return Err(Unreadable::Version(other)),
        };
        record.filter(Self::is_sound).ok_or(Unreadable::Damaged)
    }

    fn is_sound(&self) -> bool {
        let fits = |(key, extents): &(Key, Extents)| {
            extents.iter().all(|extent| extent.len > 0 && extent.offset < MAX_OFFSET)
                && extents.iter().map(|extent| u64::from(extent.len)).sum::<u64>() <= u64::from(key.bytes)
        };
        self.serial < u64::MAX && is_plausible(&self.manifest) && self.places.iter().all(fits)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_core::manifest::{Cut, Entry};
    use ledgerline_core::{Digest, Name};
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;
    use crate::space::Extent;
    use crate::{Caller, Fs, MemFs, Store};

    const SAVE: SaveId = SaveId { epoch: 7, number: 3 };

    fn record() -> impl Strategy<Value = ManifestFile> {
        prop::collection::vec((any::<u64>(), 1..5000u32, 0..1u64 << 40), 0..20).prop_map(|tiles| {
            let (mut entries, mut places) = (Vec::new(), Vec::new());
            for (tile, (stamp, bytes, offset)) in (0..).zip(tiles) {
                let digest = Digest::of(&stamp.to_le_bytes());
                entries.push(Entry { name: Name { version: 1, tile }, stamp, bytes, digest: Some(digest) });
                places.push((Key { digest, bytes }, Extents::from([Extent { offset, len: bytes }])));
            }
            let cut = Cut { walked: 9, pending: vec![1, 4], ..Cut::default() };
            ManifestFile {
                serial: 1,
                manifest: Arc::new(Manifest { save: SAVE, node: 0, disks: vec![0], cut, entries }),
                places,
            }
        })
    }

    /// Edits a file and gives it the right checksum, so that the parser behind the checksum is reached.
    fn forge(record: &ManifestFile, edit: impl FnOnce(&mut [u8])) -> Vec<u8> {
        let mut file = record.encode();
        file.truncate(file.len() - 16);
        edit(&mut file);
        ENVELOPE.seal(&file[ENVELOPE.magic.len()..])
    }

    proptest! {
        #[test]
        fn a_record_survives_and_any_damage_is_seen(record in record(), at: Index, bit in 0..8u8) {
            let mut file = record.encode();
            let at = at.index(file.len());
            prop_assert_eq!(ManifestFile::decode(&file), Ok(record));
            prop_assert_eq!(ManifestFile::decode(&file[..at]), Err(Unreadable::Damaged));
            file[at] ^= 1u8 << bit;
            prop_assert_eq!(ManifestFile::decode(&file), Err(Unreadable::Damaged));
        }

        #[test]
        fn another_version_is_not_taken_for_damage(record in record()) {
            prop_assert_eq!(ManifestFile::decode(&forge(&record, |file| file[8] = 6)), Err(Unreadable::Version(6)));
        }

        #[test]
        fn nonsense_behind_a_right_checksum_yields_no_bytes(record in record(), edits: Vec<(Index, u8)>) {
            let scribble = |file: &mut [u8]| {
                edits.iter().take(4).for_each(|(at, byte)| file[12 + at.index(file.len() - 12)] = *byte);
            };
            let fs = MemFs::new();
            fs.write_at(&manifest_name(0, SAVE), 0, &forge(&record, scribble)).unwrap();
            fs.write_at(&tiles_name(0), 0, &[1; 4096]).unwrap();
            let store = Store::open(Arc::new(fs), Caller { epoch: 7, node: 0, incarnation: 1 }, Default::default()).unwrap();
            prop_assert!(store.acks().len() <= 1);
            prop_assert!(record.manifest.entries.iter().all(|entry| store.load(entry).is_err()));
        }
    }
}
