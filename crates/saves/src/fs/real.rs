//! A folder on a real disk.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::num::NonZero;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use ledgerline_files::{about, if_present, sync};
use parking_lot::Mutex;
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};

use super::{BLOCK, Fs};

/// A folder that is made on the first write to it.
pub struct RealFs {
    folder: PathBuf,
    /// A file stays open from its first use until it is synced, so that the sync hears of every failed write.
    open: Mutex<HashMap<String, Arc<File>>>,
    parents_synced: AtomicBool,
}

impl RealFs {
    /// Touches nothing yet. The folder's parent must exist.
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, open: Mutex::default(), parents_synced: AtomicBool::new(false) }
    }

    fn file(&self, name: &str, create: bool) -> io::Result<Arc<File>> {
        let mut open = self.open.lock();
        if let Some(file) = open.get(name) {
            return Ok(file.clone());
        }
        if create && fs::create_dir(&self.folder).is_ok() {
            self.parents_synced.store(false, Ordering::SeqCst);
        }
        let file = Arc::new(File::options().read(true).write(true).create(create).open(self.folder.join(name))?);
        open.insert(name.to_owned(), file.clone());
        Ok(file)
    }

    /// Runs an operation, and puts the file's path in its error.
    fn on<T>(&self, name: &str, operation: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        operation().map_err(|error| about(&self.folder.join(name))(error))
    }
}

/// Treats an absent file or folder as an empty one.
fn or_absent<T: Default>(result: io::Result<T>) -> io::Result<T> {
    if_present(result).map(Option::unwrap_or_default)
}

impl Fs for RealFs {
    fn list(&self) -> io::Result<Vec<String>> {
        let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
        or_absent(self.on("", || fs::read_dir(&self.folder)?.map(name).collect()))
    }

    fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        self.on(name, || fs::read(self.folder.join(name)))
    }

    fn read_at(&self, name: &str, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.on(name, || self.file(name, false)?.read_exact_at(into, offset))
    }

    fn uncache(&self, name: &str, offset: u64, len: u64) {
        // If the file can't be used, the read that follows says so.
        let _ = self.file(name, false).map(|file| fadvise(&*file, offset, NonZero::new(len), Advice::DontNeed));
    }

    fn descriptor(&self, name: &str) -> Option<Arc<File>> {
        self.file(name, false).ok()
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.on(name, || self.file(name, true)?.write_all_at(bytes, offset))
    }

    fn write_past_cache(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (head, rest) = bytes.split_at(bytes.len().min((offset.wrapping_neg() % BLOCK as u64) as usize));
        let (blocks, tail) = rest.split_at(rest.len() / BLOCK * BLOCK);
        let start = offset + head.len() as u64;
        self.on(name, || {
            let file = self.file(name, true)?;
            let direct = File::options().write(true).custom_flags(libc::O_DIRECT).open(self.folder.join(name));
            match direct.and_then(|direct| direct.write_all_at(blocks, start)) {
                // This file system has no direct writes, or wants larger blocks. Or the open file has been deleted,
                // and only its sync lets go of it, so that the next save can make another.
                Err(error) if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::NotFound) => {
                    file.write_all_at(blocks, start)?;
                }
                written => written?,
            }
            file.write_all_at(head, offset)?;
            file.write_all_at(tail, start + blocks.len() as u64)
        })
    }

    fn begin_sync(&self, name: &str) {
        if let Ok(file) = self.file(name, false) {
            ledgerline_files::begin_sync(&file);
        }
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        self.on(name, || {
            let file = self.file(name, false)?;
            let synced = file.sync_data();
            self.open.lock().remove(name);
            synced?;
            // Syncing a deleted file succeeds, and saves nothing.
            if file.metadata()?.nlink() == 0 {
                return Err(io::Error::new(ErrorKind::NotFound, "it was deleted while in use"));
            }
            Ok(())
        })
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.on("", || {
            // This folder and the node's folder around it may both be new.
            if !self.parents_synced.load(Ordering::SeqCst) {
                sync(&self.folder.join(".."))?;
                sync(&self.folder.join("../.."))?;
                self.parents_synced.store(true, Ordering::SeqCst);
            }
            sync(&self.folder)
        })
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.open.lock().retain(|name, _| name != from && name != to);
        self.on(from, || fs::rename(self.folder.join(from), self.folder.join(to)))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.open.lock().remove(name);
        or_absent(self.on(name, || fs::remove_file(self.folder.join(name))))
    }

    fn discard(&self, name: &str, offset: u64, len: Option<u64>) {
        // Room that can't be given back is still reused by later writes, so a failure costs nothing.
        let _ = self.file(name, false).and_then(|file| match len {
            Some(len) => Ok(fallocate(&*file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, len)?),
            None if file.metadata()?.len() > offset => file.set_len(offset),
            None => Ok(()),
        });
    }
}
