//! Bytes that are bound for a result file, and wait on disk until the list has ended.

use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::Path;

use ledgerline_results::PartWriter;
use tempfile::SpooledTempFile;

use crate::Result;

/// A spool stays in memory up to this size, and is read back in pieces of it.
const IN_MEMORY: usize = 4 << 20;

/// An unnamed temporary file. Everything is appended before anything is delivered.
pub(crate) struct Spool {
    file: SpooledTempFile,
    len: u64,
}

impl Spool {
    /// A spool on the disk of `folder`, or else in the folder for temporary files.
    pub fn new(folder: Option<&Path>) -> Self {
        let file =
            folder.map_or_else(|| SpooledTempFile::new(IN_MEMORY), |folder| SpooledTempFile::new_in(IN_MEMORY, folder));
        Self { file, len: 0 }
    }

    /// Returns where the bytes are.
    pub fn append(&mut self, bytes: &[u8]) -> io::Result<Range<u64>> {
        self.file.write_all(bytes)?;
        self.len += bytes.len() as u64;
        Ok(self.len - bytes.len() as u64..self.len)
    }

    /// Everything that has been appended.
    pub fn all(&self) -> Range<u64> {
        0..self.len
    }

    /// Puts some of the bytes at `offset` of the result file `file`. If there are none, it still makes the file.
    pub fn deliver(&mut self, bytes: Range<u64>, part: &PartWriter, file: &str, offset: u64) -> Result<()> {
        self.file.seek(SeekFrom::Start(bytes.start))?;
        let len = bytes.end - bytes.start;
        for done in (0..len.max(1)).step_by(IN_MEMORY) {
            let mut piece = vec![0; (len - done).min(IN_MEMORY as u64) as usize];
            self.file.read_exact(&mut piece)?;
            part.piece(file, offset.saturating_add(done), &piece)?;
        }
        Ok(())
    }
}
