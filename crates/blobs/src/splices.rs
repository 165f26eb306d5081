//! Guessing bytes from two damaged copies. Where they differ, one of them is right, so each choice is tried.

use std::ops::Range;

use crate::mend::SECTOR_BYTES;

/// Each dispute doubles the tries, and a try takes longer in a larger file. Beyond this many, the nearest two count as one.
pub(crate) const MOST_DISPUTES: usize = 10;

/// The ways to make a small file from two damaged copies, for a caller that can tell the right one.
pub fn splices(mut copies: [Vec<u8>; 2]) -> impl Iterator<Item = Vec<u8>> {
    let bytes = copies[0].len().max(copies[1].len());
    copies.iter_mut().for_each(|copy| copy.resize(bytes, 0));
    [with_blanks_filled(copies.clone()), copies].into_iter().flat_map(splices_of)
}

fn splices_of(copies: [Vec<u8>; 2]) -> impl Iterator<Item = Vec<u8>> {
    let disputes = disputes(differences(0, copies.clone()), MOST_DISPUTES);
    (0..1 << disputes.len()).map(move |choice| patched(copies.clone(), &chosen(&disputes, choice, 0..usize::MAX)))
}

/// The bytes at which two pieces differ, if they begin at `start`.
pub(crate) fn differences(start: usize, [first, second]: [Vec<u8>; 2]) -> impl Iterator<Item = usize> {
    let length = if first == second { 0 } else { first.len() };
    (0..length).filter(move |&at| first[at] != second[at]).map(move |at| start + at)
}

/// The parts of a `piece`, from its start, in which a `choice` believes the second copy. It has a bit for each dispute.
pub(crate) fn chosen(disputes: &[Range<usize>], choice: u32, piece: Range<usize>) -> Vec<Range<usize>> {
    let within = |at: usize| at.clamp(piece.start, piece.end) - piece.start;
    let believed = disputes.iter().enumerate().filter(|(bit, _)| choice >> bit & 1 == 1);
    believed.map(|(_, it)| within(it.start)..within(it.end)).filter(|it| !it.is_empty()).collect()
}

/// The first copy, with some parts of the second.
pub(crate) fn patched([mut first, second]: [Vec<u8>; 2], parts: &[Range<usize>]) -> Vec<u8> {
    parts.iter().for_each(|part| first[part.clone()].copy_from_slice(&second[part.clone()]));
    first
}

pub(crate) fn with_blanks_filled(mut copies: [Vec<u8>; 2]) -> [Vec<u8>; 2] {
    let [firsts, seconds] = copies.each_mut().map(|copy| copy.chunks_mut(SECTOR_BYTES));
    for (first, second) in firsts.zip(seconds) {
        if is_blank(first) {
            first.copy_from_slice(second);
        } else if is_blank(second) {
            second.copy_from_slice(first);
        }
    }
    copies
}

/// At `most` so many stretches, which have all the `differing` bytes.
pub(crate) fn disputes(differing: impl Iterator<Item = usize>, most: usize) -> Vec<Range<usize>> {
    let mut disputes = Vec::<Range<usize>>::new();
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
fn distance(before: usize, after: usize) -> (usize, u32) {
    ((after - before) / SECTOR_BYTES, (before ^ after).ilog2())
}

/// A sector that can't be read, or was never written, is blank.
pub(crate) fn is_blank(sector: &[u8]) -> bool {
    sector.iter().all(|&byte| byte == 0)
}
