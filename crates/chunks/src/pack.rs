//! Many small files, end to end, which a cluster holds as one.
//!
//! Each file that a cluster holds costs round trips and syncs, and a line in its registry. A pack is never written on the
//! submitter's disk: it is hashed and sent from the files themselves.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use ledgerline_files::{about, in_parallel};

/// What a pack holds on average.
const PACK_BYTES: u64 = 128 << 20;
/// A smaller file counts as this much, so that thousands make several packs, which are hashed and sent at once.
const FILE_BYTES_MIN: u64 = 256 << 10;
/// A larger file gains nothing from a pack.
const FILE_BYTES_MAX: u64 = 32 << 20;

/// Splits files into packs. One that is alone in its list is to go by itself.
///
/// Whether a pack ends after a file depends on that file alone, by its length and its path below `root`. So when tiles are
/// added or changed, the other packs stay as they were, and need not be sent again.
pub fn into_packs(root: &Path, files: &[PathBuf]) -> io::Result<Vec<Vec<PathBuf>>> {
    let paths = Vec::from_iter(files.iter().map(|file| root.join(file)));
    let lengths = in_parallel(&paths, |path| fs::metadata(path).map(|found| found.len()).map_err(about(path)))?;
    let (mut packs, mut open) = (Vec::new(), Vec::new());
    for ((file, path), bytes) in files.iter().zip(paths).zip(lengths) {
        if bytes > FILE_BYTES_MAX {
            packs.push(vec![path]);
            continue;
        }
        open.push(path);
        let hash = blake3::hash(file.as_os_str().as_encoded_bytes());
        if u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer")) % PACK_BYTES
            < bytes.max(FILE_BYTES_MIN)
        {
            packs.push(std::mem::take(&mut open));
        }
    }
    packs.extend((!open.is_empty()).then_some(open));
    Ok(packs)
}

/// What follows a file's bytes in a pack, so that the pack's hash covers its name.
pub(crate) fn label(path: &Path) -> Vec<u8> {
    [b"\0", path.file_name().unwrap_or_default().as_encoded_bytes(), b"\0"].concat()
}

/// The bytes of one file, or of the pack of several.
pub fn open_stored(paths: &[PathBuf]) -> io::Result<Box<dyn Read + Send>> {
    Ok(match paths {
        [path] => Box::new(File::open(path).map_err(about(path))?),
        _ => Box::new(Packing { file: Box::new(io::empty()), rest: Vec::from(paths).into_iter() }),
    })
}

struct Packing {
    file: Box<dyn Read + Send>,
    rest: std::vec::IntoIter<PathBuf>,
}

impl Read for Packing {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let count = self.file.read(buffer)?;
            if count > 0 || buffer.is_empty() {
                return Ok(count);
            }
            let Some(path) = self.rest.next() else { return Ok(0) };
            self.file = Box::new(File::open(&path).map_err(about(&path))?.chain(io::Cursor::new(label(&path))));
        }
    }
}
