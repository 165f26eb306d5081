//! Bytes that are bound for a result file, and wait on disk until the list has ended.

use std::io::{self, Read, Seek, Write};
use std::path::Path;

use ledgerline_results::PartWriter;
use tempfile::SpooledTempFile;

use crate::Result;

/// A spool stays in memory up to this size, and is read back in pieces of it.
const IN_MEMORY: usize = 4 << 20;

/// An unnamed temporary file, to append to.
pub(crate) struct Spool(SpooledTempFile);

impl Spool {
    /// A spool on the disk of `folder`, or else in the folder for temporary files.
    pub fn new(folder: Option<&Path>) -> Self {
        Self(
            folder.map_or_else(|| SpooledTempFile::new(IN_MEMORY), |folder| SpooledTempFile::new_in(IN_MEMORY, folder)),
        )
    }

    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all(bytes)
    }

    /// Writes all that was appended as the result file `file`.
    pub fn deliver(mut self, part: &PartWriter, file: &str) -> Result<()> {
        self.0.rewind()?;
        let (mut offset, mut piece) = (0, Vec::new());
        while (&mut self.0).take(IN_MEMORY as u64).read_to_end(&mut piece)? > 0 {
            part.piece(file, offset, &piece)?;
            offset += piece.len() as u64;
            piece.clear();
        }
        Ok(())
    }
}
