//! Making a blob whole from two copies that are damaged in different places.
//!
//! Only the hash of the whole is known. Where the copies differ, one of them is right, so each choice is tried. BLAKE3 is
//! a tree, so a try hashes only the pieces that no earlier try has.
//!
//! A sector that can't be read, or was never written, is blank. So the search first takes each such sector from the other
//! copy, however many there are. It is repeated without that, since a sound sector may be blank too.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use ledgerline_files::{Hashes, hash_piece};

use crate::Blob;

const PIECE_BYTES: u64 = 256 << 10;
/// What a bad sector costs.
const PAGE_BYTES: usize = 4096;
/// Damage often begins and ends at a multiple of this.
const SECTOR_BYTES: u64 = 512;

/// Each dispute doubles the tries, and a try takes longer in a larger file. Beyond this many, the nearest two count as one.
fn most_disputes(bytes: u64) -> usize {
    22_usize.saturating_sub((bytes / PIECE_BYTES + 1).ilog2() as usize).clamp(10, 14)
}

/// Where each of a blob's pieces begins.
pub(crate) fn starts(blob: Blob) -> impl Iterator<Item = u64> {
    (0..blob.bytes).step_by(PIECE_BYTES as usize)
}

/// A piece of a damaged copy, with zeros for what is missing or can't be read.
pub(crate) fn piece(copy: &File, blob: Blob, start: u64) -> Vec<u8> {
    let mut piece = vec![0; PIECE_BYTES.min(blob.bytes - start) as usize];
    for (page, offset) in piece.chunks_mut(PAGE_BYTES).zip((start..).step_by(PAGE_BYTES)) {
        let _ = copy.read_exact_at(page, offset);
    }
    piece
}

/// Writes `blob` if the two copies have all of it between them, and says whether they do. It blocks.
pub(crate) fn splice(copies: [&File; 2], blob: Blob, to: &Path) -> io::Result<bool> {
    let search = |fills_blanks| {
        let (pair, mut hashes) = (Pair::new(copies, blob, fills_blanks), HashMap::new());
        let choice = choices(pair.disputes.len()).find(|&choice| pair.hash(choice, &mut hashes) == blob.hash)?;
        Some((pair, choice))
    };
    let Some((pair, choice)) = [true, false].into_iter().find_map(search) else { return Ok(false) };
    let mut file = File::create(to)?;
    starts(blob).try_for_each(|start| file.write_all(&pair.piece(start, choice)))?;
    // An ailing disk may not give the same bytes twice.
    Ok(Blob::of_path(to)? == blob)
}

/// The ways to make a small file from two damaged copies, for a caller that can tell the right one.
pub fn splices(mut copies: [Vec<u8>; 2]) -> impl Iterator<Item = Vec<u8>> {
    let bytes = copies[0].len().max(copies[1].len());
    copies.iter_mut().for_each(|copy| copy.resize(bytes, 0));
    [with_blanks_filled(copies.clone()), copies].into_iter().flat_map(splices_of)
}

fn splices_of(copies: [Vec<u8>; 2]) -> impl Iterator<Item = Vec<u8>> {
    let disputes = disputes(differences(0, copies.clone()), most_disputes(u64::MAX));
    choices(disputes.len()).map(move |choice| {
        let mut file = copies[0].clone();
        for range in chosen(&disputes, choice).map(|it| it.start as usize..it.end as usize) {
            file[range.clone()].copy_from_slice(&copies[1][range]);
        }
        file
    })
}

fn with_blanks_filled(mut copies: [Vec<u8>; 2]) -> [Vec<u8>; 2] {
    let [firsts, seconds] = copies.each_mut().map(|copy| copy.chunks_mut(SECTOR_BYTES as usize));
    let is_blank = |sector: &[u8]| sector.iter().all(|&byte| byte == 0);
    for (first, second) in firsts.zip(seconds) {
        if is_blank(first) {
            first.copy_from_slice(second);
        } else if is_blank(second) {
            second.copy_from_slice(first);
        }
    }
    copies
}

fn differences(start: u64, [first, second]: [Vec<u8>; 2]) -> impl Iterator<Item = u64> {
    (start..).zip(first.into_iter().zip(second)).filter_map(|(at, (a, b))| (a != b).then_some(at))
}

/// At `most` so many stretches, which have all the `differing` bytes.
fn disputes(differing: impl Iterator<Item = u64>, most: usize) -> Vec<Range<u64>> {
    let mut disputes = Vec::<Range<u64>>::new();
    for at in differing {
        match disputes.last_mut() {
            Some(last) if last.end == at && !at.is_multiple_of(SECTOR_BYTES) => last.end += 1,
            _ => disputes.push(at..at + 1),
        }
        if disputes.len() > most {
            let next =
                (1..disputes.len()).min_by_key(|&next| distance(disputes[next - 1].end - 1, disputes[next].start));
            let next = next.expect("there are several");
            disputes[next - 1].end = disputes.remove(next).end;
        }
    }
    disputes
}

/// How likely two bytes are to be damaged in different copies. Among near ones, a page's border counts for more than a sector's.
fn distance(before: u64, after: u64) -> (u64, u32) {
    ((after - before) / SECTOR_BYTES, (before ^ after).ilog2())
}

/// All choices, first those that change sides least often.
fn choices(disputes: usize) -> impl Iterator<Item = Choice> {
    let mut all = Vec::from_iter(0..1 << disputes);
    all.sort_by_key(|choice: &Choice| (choice ^ (choice >> 1)).count_ones());
    all.into_iter()
}

fn chosen(disputes: &[Range<u64>], choice: Choice) -> impl Iterator<Item = &Range<u64>> {
    disputes.iter().enumerate().filter_map(move |(bit, dispute)| (choice >> bit & 1 == 1).then_some(dispute))
}

/// A bit for each dispute, which is set if the second copy is believed there.
type Choice = u32;

struct Pair<'a> {
    copies: [&'a File; 2],
    blob: Blob,
    fills_blanks: bool,
    disputes: Vec<Range<u64>>,
}

impl<'a> Pair<'a> {
    fn new(copies: [&'a File; 2], blob: Blob, fills_blanks: bool) -> Self {
        let pair = Self { copies, blob, fills_blanks, disputes: Vec::new() };
        let differing = starts(blob).flat_map(|start| differences(start, pair.sides(start)));
        Self { disputes: disputes(differing, most_disputes(blob.bytes)), ..pair }
    }

    /// A piece as each copy has it.
    fn sides(&self, start: u64) -> [Vec<u8>; 2] {
        let sides = self.copies.map(|copy| piece(copy, self.blob, start));
        if self.fills_blanks { with_blanks_filled(sides) } else { sides }
    }

    /// The bytes of a piece that are taken from the second copy.
    fn patches(&self, start: u64, choice: Choice) -> Vec<Range<usize>> {
        let within = |at: u64| at.saturating_sub(start).min(PIECE_BYTES) as usize;
        chosen(&self.disputes, choice).map(|it| within(it.start)..within(it.end)).filter(|it| !it.is_empty()).collect()
    }

    fn piece(&self, start: u64, choice: Choice) -> Vec<u8> {
        let [mut first, second] = self.sides(start);
        self.patches(start, choice).into_iter().for_each(|patch| first[patch.clone()].copy_from_slice(&second[patch]));
        first
    }

    fn hash(&self, choice: Choice, known: &mut HashMap<(u64, Vec<Range<usize>>), [u8; 32]>) -> [u8; 32] {
        if self.blob.bytes <= PIECE_BYTES {
            return blake3::hash(&self.piece(0, choice)).into();
        }
        let hash = |start| {
            *known
                .entry((start, self.patches(start, choice)))
                .or_insert_with(|| hash_piece(&self.piece(start, choice), start))
        };
        Hashes::merged(self.blob.bytes, starts(self.blob).map(hash).collect()).whole
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLANK_FROM: usize = 890_000;

    fn is_mended(damage: impl Fn(&mut [u8], usize)) -> bool {
        let (dir, mut random) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
        let sound = Vec::from_iter((0..900_000).map(|at| if at < BLANK_FROM { random.u8(..) } else { 0 }));
        let copies = [0, 1].map(|copy| {
            let (mut bytes, path) = (sound.clone(), dir.path().join(copy.to_string()));
            damage(&mut bytes, copy);
            std::fs::write(&path, bytes).and_then(|()| File::open(path)).unwrap()
        });
        let blob = Blob { hash: blake3::hash(&sound).into(), bytes: 900_000 };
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
    fn seven_bits_may_flip_in_each_copy_by_turns() {
        assert!(is_mended(|file, copy| (0..7).for_each(|flip| file[flip * 100_000 + copy * 50_000] ^= 1)));
    }
}
