//! The one way to a flood's input files. No reader opens, maps or looks for a file by itself, so that what stands
//! behind this module decides where all bytes come from.

use std::ffi::OsString;
use std::fs::{DirEntry, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::{Error, Result};

/// An open input file. Many threads may read it at once.
pub(crate) struct Bytes {
    file: File,
    len: u64,
}

impl Bytes {
    pub fn open(path: &Path) -> Result<Bytes> {
        let open = || File::open(path).and_then(|file| Ok(Bytes { len: file.metadata()?.len(), file }));
        open().map_err(|error| Error::unreadable(path, error))
    }

    pub fn len(&self) -> u64 {
        self.len
    }

    /// Fills a buffer with the bytes from an offset on.
    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    /// So many bytes from an offset on. A length that reaches past the file's end takes no memory.
    pub fn range(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        if offset.checked_add(len as u64).is_none_or(|end| end > self.len) {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the file ends too early"));
        }
        let mut bytes = vec![0; len];
        self.read_exact_at(&mut bytes, offset).map(|()| bytes)
    }

    /// Its first bytes, up to a count.
    pub fn start(&self, most: usize) -> io::Result<Vec<u8>> {
        self.range(0, self.len.min(most as u64) as usize)
    }

    /// Its bytes from an offset on, in order.
    pub fn stream_from(&self, offset: u64) -> impl Read {
        Stream { bytes: self, offset }
    }
}

struct Stream<'a> {
    bytes: &'a Bytes,
    offset: u64,
}

impl Read for Stream<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.bytes.len.saturating_sub(self.offset).min(buffer.len() as u64) as usize;
        self.bytes.read_exact_at(&mut buffer[..count], self.offset)?;
        self.offset += count as u64;
        Ok(count)
    }
}

/// A whole input file.
pub fn read(path: &Path) -> Result<Vec<u8>> {
    Bytes::open(path)?.start(usize::MAX).map_err(|error| Error::unreadable(path, error))
}

pub(crate) fn is_file(path: &Path) -> bool {
    path.is_file()
}

pub(crate) fn is_folder(path: &Path) -> bool {
    path.is_dir()
}

/// The names in a folder, in order, and whether each is a folder. What is no folder has none.
pub(crate) fn list(folder: &Path) -> Result<Vec<(OsString, bool)>> {
    let folder = if folder.as_os_str().is_empty() { Path::new(".") } else { folder };
    if !is_folder(folder) {
        return Ok(Vec::new());
    }
    let named = |entry: io::Result<DirEntry>| {
        let (entry, kind) = entry.and_then(|entry| entry.file_type().map(|kind| (entry, kind)))?;
        Ok((entry.file_name(), kind.is_dir() || (kind.is_symlink() && is_folder(&entry.path()))))
    };
    let names = std::fs::read_dir(folder).and_then(|entries| entries.map(named).collect::<io::Result<Vec<_>>>());
    let mut names = names.map_err(|error| Error::unreadable(folder, error))?;
    names.sort();
    Ok(names)
}
