//! Making a blob whole from two copies that are damaged in different places.
//!
//! Each copy has *sums* beside it: a CRC-32 of each sector, little-endian. They say which copy is right where the two
//! differ. They are only advice, since the blob's hash has the last word, so they are never synced and may be missing.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use ledgerline_files::{Hashes, hash_piece};

use crate::Blob;
use crate::splices::{MOST_DISPUTES, chosen, differences, disputes, is_blank, patched, splices, with_blanks_filled};
use crate::store::DAMAGED;

const PIECE_BYTES: u64 = 256 << 10;
/// A search merges about 2 to the power of this many pieces' hashes, unless its fewest tries take more.
const SEARCH_BITS: usize = 22;
const MOST_DISPUTES_OF_A_BLOB: usize = 14;
/// What a bad sector costs.
const PAGE_BYTES: usize = 4096;
/// Damage often begins and ends at a multiple of this.
pub(crate) const SECTOR_BYTES: usize = 512;

/// The length of the sums of this many bytes.
pub(crate) fn sums_for(bytes: u64) -> u64 {
    4 * bytes.div_ceil(SECTOR_BYTES as u64)
}

/// The folder of sums, beside that of the whole blobs.
pub(crate) fn sums_folder(whole: &Path) -> PathBuf {
    whole.with_file_name("sums")
}

/// Where the sums are of the blob at `path`.
pub(crate) fn sums_path(path: &Path) -> PathBuf {
    sums_folder(path.parent().unwrap_or(path)).join(path.file_name().unwrap_or_default()).with_extension("crc32")
}

/// Gives the blob at `path` the sums of a `sound` copy, unless it has them or they don't fit. It blocks.
pub(crate) fn keep_sums(sound: &File, blob: Blob, path: &Path) {
    let path = sums_path(path);
    let write = || {
        let (mut sums, mut piece) = (BufWriter::new(File::create(&path)?), Vec::new());
        for start in starts(blob) {
            piece.resize(PIECE_BYTES.min(blob.bytes - start) as usize, 0);
            sound.read_exact_at(&mut piece, start)?;
            piece.chunks(SECTOR_BYTES).try_for_each(|sector| sums.write_all(&crc32fast::hash(sector).to_le_bytes()))?;
        }
        sums.flush()
    };
    if !fs::metadata(&path).is_ok_and(|it| it.len() == sums_for(blob.bytes)) && write().is_err() {
        let _ = fs::remove_file(&path);
    }
}

/// What is left of a copy.
pub(crate) struct Remains {
    pub bytes: File,
    pub sums: Option<File>,
}

impl Remains {
    /// Those of the blob at `path`, whatever its state.
    pub fn open(path: &Path) -> io::Result<Self> {
        let bytes = File::open(path).or_else(|_| File::open(path.with_extension(DAMAGED)))?;
        Ok(Self { bytes, sums: File::open(sums_path(path)).ok() })
    }

    /// The piece of `blob` that begins at `start`.
    pub fn piece(&self, blob: Blob, start: u64) -> Vec<u8> {
        read(Some(&self.bytes), start, PIECE_BYTES.min(blob.bytes - start))
    }

    /// That piece's sums.
    pub fn sums(&self, blob: Blob, start: u64) -> Vec<u8> {
        read(self.sums.as_ref(), sums_for(start), sums_for(PIECE_BYTES.min(blob.bytes - start)))
    }
}

/// What is missing or can't be read is zeros.
fn read(file: Option<&File>, start: u64, length: u64) -> Vec<u8> {
    let mut bytes = vec![0; length as usize];
    for (page, offset) in bytes.chunks_mut(PAGE_BYTES).zip((start..).step_by(PAGE_BYTES)) {
        let _ = file.map(|file| file.read_exact_at(page, offset));
    }
    bytes
}

/// Where each of a blob's pieces begins.
pub(crate) fn starts(blob: Blob) -> impl Iterator<Item = u64> {
    (0..blob.bytes).step_by(PIECE_BYTES as usize)
}

/// Writes `blob` if the two copies have all of it between them, and says whether they do. It blocks.
pub(crate) fn splice(copies: [&Remains; 2], blob: Blob, to: &Path) -> io::Result<bool> {
    // A sound sector may be blank too.
    Ok(splice_by_sums(copies, blob, to)? || search(copies, blob, true, to)? || search(copies, blob, false, to)?)
}

/// Does without sums, by trying either copy wherever they differ. BLAKE3 is a tree, so a try hashes only its new pieces.
fn search(copies: [&Remains; 2], blob: Blob, fills_blanks: bool, to: &Path) -> io::Result<bool> {
    let sides = |start| {
        let sides = copies.map(|copy| copy.piece(blob, start));
        if fills_blanks { with_blanks_filled(sides) } else { sides }
    };
    let most = SEARCH_BITS.saturating_sub((blob.bytes / PIECE_BYTES + 1).ilog2() as usize);
    let differing = starts(blob).flat_map(|start| differences(start as usize, sides(start)));
    let disputes = disputes(differing, most.clamp(MOST_DISPUTES, MOST_DISPUTES_OF_A_BLOB));
    let parts = |start: u64, choice| chosen(&disputes, choice, start as usize..(start + PIECE_BYTES) as usize);
    let mut known = HashMap::new();
    let is_right = |&choice: &u32| {
        if blob.bytes <= PIECE_BYTES {
            return blake3::hash(&patched(sides(0), &parts(0, choice))) == blob.hash;
        }
        let hash = |start| {
            let new = |(_, parts): &(u64, Vec<_>)| hash_piece(&patched(sides(start), parts), start);
            *known.entry((start, parts(start, choice))).or_insert_with_key(new)
        };
        Hashes::merged(blob.bytes, starts(blob).map(hash).collect()).whole == blob.hash
    };
    let Some(choice) = (0..1 << disputes.len()).find(is_right) else { return Ok(false) };
    let mut file = File::create(to)?;
    starts(blob).try_for_each(|start| file.write_all(&patched(sides(start), &parts(start, choice))))?;
    // An ailing disk may not give the same bytes twice.
    Ok(Blob::of_path(to)? == blob)
}

fn splice_by_sums(copies: [&Remains; 2], blob: Blob, to: &Path) -> io::Result<bool> {
    let mut file = File::create(to)?;
    for start in starts(blob) {
        let [[mut piece, sums], [other, other_sums]] = copies.map(|it| [it.piece(blob, start), it.sums(blob, start)]);
        let sectors = piece.chunks_mut(SECTOR_BYTES).zip(other.chunks(SECTOR_BYTES));
        for ((own, other), sums) in sectors.zip(sums.chunks(4).zip(other_sums.chunks(4))) {
            if own != other {
                let Some(right) = right_sector([own, other], sums.into()) else { return Ok(false) };
                own.copy_from_slice(&right);
            }
        }
        file.write_all(&piece)?;
    }
    Ok(Blob::of_path(to)? == blob)
}

/// Without sums, only a blank sector is known to be the wrong one.
fn right_sector(copies: [&[u8]; 2], sums: [&[u8]; 2]) -> Option<Vec<u8>> {
    let fits = |sector: &[u8]| sums.contains(&&crc32fast::hash(sector).to_le_bytes()[..]);
    let whole = copies.iter().position(|it| fits(it)).or_else(|| Some(1 - copies.iter().position(|it| is_blank(it))?));
    whole.map(|copy| copies[copy].into()).or_else(|| splices(copies.map(Vec::from)).find(|it| fits(it)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLANK_FROM: usize = 890_000;

    fn is_mended(damage: impl Fn(&mut [u8], usize)) -> bool {
        is_mended_with([true; 2], damage)
    }

    fn is_mended_with(has_sums: [bool; 2], damage: impl Fn(&mut [u8], usize)) -> bool {
        let (dir, mut random) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
        let sound = Vec::from_iter((0..900_000).map(|at| if at < BLANK_FROM { random.u8(..) } else { 0 }));
        let blob = Blob { hash: blake3::hash(&sound).into(), bytes: 900_000 };
        ["v1", "sums"].iter().for_each(|folder| fs::create_dir(dir.path().join(folder)).unwrap());
        let copies = [0, 1].map(|copy| {
            let (mut bytes, path) = (sound.clone(), dir.path().join(format!("v1/{copy}")));
            fs::write(&path, &bytes).unwrap();
            if has_sums[copy] {
                keep_sums(&File::open(&path).unwrap(), blob, &path);
            }
            damage(&mut bytes, copy);
            fs::write(&path, bytes).and_then(|()| Remains::open(&path)).unwrap()
        });
        splice(copies.each_ref(), blob, &dir.path().join("whole")).unwrap()
    }

    #[test]
    fn bad_sectors_of_two_copies_may_be_neighbours() {
        for bytes in [512, 4096, 65_536] {
            assert!(is_mended(|file, copy| file[(2 + copy) * bytes..][..bytes].fill(1)), "{bytes}");
        }
    }

    #[test]
    fn any_number_of_sectors_may_be_blank_beside_some_flipped_bits() {
        assert!(is_mended(|file, copy| {
            (0..200).for_each(|sector| file[(8 * sector + 4 * copy) * 512..][..512].fill(0));
            (0..3).for_each(|flip| file[850_000 + flip * 10_000 + copy * 5000] ^= 1);
        }));
    }

    #[test]
    fn a_sector_that_is_rightly_blank_may_be_damaged_in_the_other_copy() {
        assert!(is_mended(|file, copy| file[copy * (BLANK_FROM + 5000)] ^= 1));
    }

    #[test]
    fn any_number_of_bits_may_flip_by_turns_if_either_copy_has_sums() {
        for has_sums in [[true, false], [false, true]] {
            let flip = |file: &mut [u8], copy| (0..800).for_each(|flip| file[flip * 1024 + copy * 512] ^= 1);
            assert!(is_mended_with(has_sums, flip));
        }
    }

    #[test]
    fn both_copies_of_a_sector_may_be_damaged_but_not_at_one_byte() {
        assert!(is_mended(|file, copy| (0..100).for_each(|flip| file[flip * 5120 + copy * 7] ^= 1)));
        assert!(!is_mended(|file, copy| file[5000] ^= 1 << copy));
    }

    #[test]
    fn without_sums_seven_bits_may_flip_in_each_copy_by_turns_beside_blanks() {
        assert!(is_mended_with([false; 2], |file, copy| {
            (0..7).for_each(|flip| file[flip * 100_000 + copy * 50_000] ^= 1);
            (0..100).for_each(|sector| file[(1400 + 2 * sector + copy) * 512..][..512].fill(0));
        }));
        assert!(is_mended_with([false; 2], |file, copy| file[copy * (BLANK_FROM + 5000)] ^= 1));
        assert!(!is_mended_with([false; 2], |file, copy| file[5000] ^= 1 << copy));
    }

    #[test]
    fn copies_without_sums_fill_each_others_blanks() {
        assert!(is_mended_with([false; 2], |file, copy| file[copy * 8192..][..4096].fill(0)));
    }
}
