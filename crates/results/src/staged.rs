//! The files in a staging folder, which many threads and processes write in pieces.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;

use crate::Result;
use crate::error::At;
use crate::origins::{file_of, staged_name};
use crate::replaced::make_parent;

/// An array's rows are a piece each, and opening the file for each would cost more than writing it.
const OPEN_FILES_MAX: usize = 16;
/// How much of a file is written before the disk is told to begin on it, so that the last sync has little left to do.
pub(crate) const WRITE_BEHIND_BYTES: usize = 8 << 20;
/// A file that is larger than this only passes through the page cache.
pub(crate) const CACHED_BYTES: u64 = 64 << 20;
/// Shorter pieces share most of their pages with others, so the disk would write those pages several times.
const LONG_PIECE_BYTES: usize = 32 << 10;

#[derive(Debug)]
pub(crate) struct StagedFiles {
    pub staging: PathBuf,
    open: Mutex<HashMap<String, Arc<Open>>>,
    /// Whether the run has no more use for what is written.
    is_last_use: bool,
}

#[derive(Debug)]
struct Open {
    file: File,
    path: PathBuf,
    /// In long pieces.
    written_bytes: AtomicUsize,
}

impl StagedFiles {
    pub fn new(staging: &Path) -> Self {
        Self { staging: staging.into(), open: Mutex::default(), is_last_use: false }
    }

    /// For pieces that are checked before they are written.
    pub fn not_read_back(self) -> Self {
        Self { is_last_use: true, ..self }
    }

    pub fn write(&self, label: &str, offset: u64, bytes: &[u8]) -> Result<()> {
        let Open { file, path, written_bytes } = &*self.open(&staged_name(label), true)?;
        file.write_all_at(bytes, offset).at(path)?;
        if bytes.len() >= LONG_PIECE_BYTES {
            let before = written_bytes.fetch_add(bytes.len(), Ordering::Relaxed);
            if before % WRITE_BEHIND_BYTES + bytes.len() >= WRITE_BEHIND_BYTES {
                ledgerline_files::begin_sync(file);
                if self.is_last_use && before as u64 >= CACHED_BYTES {
                    ledgerline_files::uncache(file, 0..u64::MAX);
                }
            }
        }
        Ok(())
    }

    pub fn read(&self, name: &str, offset: u64, bytes: &mut [u8]) -> Result<()> {
        let open = self.open(name, false)?;
        open.file.read_exact_at(bytes, offset).at(&open.path)
    }

    /// Gives the pieces with this label their file's name.
    pub fn accept(&self, label: &str) -> Result<()> {
        let (from, to) = (self.staging.join(&*staged_name(label)), self.staging.join(file_of(label)));
        if from == to { Ok(()) } else { make_parent(&to).and_then(|()| fs::rename(from, &to).at(&to)) }
    }

    fn open(&self, name: &str, create: bool) -> Result<Arc<Open>> {
        if let Some(open) = self.open.lock().get(name) {
            return Ok(open.clone());
        }
        // The staging folder itself is never made here, so a node that outlives its run leaves nothing behind.
        for (slash, _) in name.match_indices('/').filter(|_| create) {
            let folder = self.staging.join(&name[..slash]);
            match fs::create_dir(&folder) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                result => result.at(&folder)?,
            }
        }
        let path = self.staging.join(name);
        let file = File::options().read(true).write(true).create(create).truncate(false).open(&path).at(&path)?;
        let mut all = self.open.lock();
        if all.len() == OPEN_FILES_MAX {
            all.clear();
        }
        Ok(all.entry(name.into()).or_insert(Arc::new(Open { file, path, written_bytes: 0.into() })).clone())
    }
}
