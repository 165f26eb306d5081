//! Hashing one large file on all cores. BLAKE3 is a tree, so its subtrees can be hashed apart.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use blake3::Hasher;
use blake3::hazmat::{ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};
use ledgerline_files::in_parallel;

use crate::Blob;

/// A power of two, so that each stretch is a subtree.
const STRETCH_BYTES: u64 = 4 << 20;
const READ_BYTES: u64 = 256 << 10;

/// Reading, unlike mapping, survives a file that is cut short meanwhile.
pub(crate) fn of(file: &File) -> io::Result<Blob> {
    let bytes = file.metadata()?.len();
    if bytes <= STRETCH_BYTES {
        return Ok(Blob::hashed(Hasher::new().update_reader(file)?));
    }
    let subtrees = in_parallel(&Vec::from_iter((0..bytes).step_by(STRETCH_BYTES as usize)), |&start| {
        let (mut hasher, mut buffer) = (Hasher::new(), vec![0; READ_BYTES as usize]);
        hasher.set_input_offset(start);
        for offset in (start..bytes.min(start + STRETCH_BYTES)).step_by(READ_BYTES as usize) {
            let read = &mut buffer[..READ_BYTES.min(bytes - offset) as usize];
            file.read_exact_at(read, offset)?;
            hasher.update(read);
        }
        io::Result::Ok(hasher.finalize_non_root())
    })?;
    let [left, right] = halves(&subtrees);
    Ok(Blob { hash: merge_subtrees_root(&left, &right, Mode::Hash).into(), bytes })
}

/// The two children of the node above two or more subtrees. The left one takes the greatest power of two that it can.
fn halves(subtrees: &[ChainingValue]) -> [ChainingValue; 2] {
    <[_; 2]>::from(subtrees.split_at(subtrees.len().next_power_of_two() / 2)).map(|half| match half {
        [only] => *only,
        _ => {
            let [left, right] = halves(half);
            merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_hash_is_that_of_one_pass() {
        let bytes = Vec::from_iter((0..7 * STRETCH_BYTES).map(|index| (index % 251) as u8));
        for length in [0, 1, 2, 3, 4, 5, 6].into_iter().flat_map(|n| [n * STRETCH_BYTES, n * STRETCH_BYTES + 1]) {
            let (file, bytes) = (tempfile::tempfile().unwrap(), &bytes[..length as usize]);
            file.write_all_at(bytes, 0).unwrap();
            assert_eq!(of(&file).unwrap(), Blob { hash: blake3::hash(bytes).into(), bytes: length });
        }
    }
}
