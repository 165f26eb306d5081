//! A note, kept off the disk, of how far a member's file has been written.
//!
//! A disk that is put back from an image shows no sign of it. So the member keeps a hash of its file in memory that
//! outlives its process. A file that has what the bookmark says has forgotten nothing. After a reboot there is no
//! bookmark, and nobody can tell.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use twox_hash::XxHash3_64;

/// The hash of a file up to the end of one frame.
pub(crate) type Mark = u64;

/// The mark after one more frame.
pub(crate) fn advance(mark: Mark, body: &[u8]) -> Mark {
    XxHash3_64::oneshot_with_seed(mark, body)
}

/// One member's bookmark. It holds two marks, which differ only while the file is being replaced.
pub(crate) struct Bookmark {
    path: PathBuf,
    file: Option<File>,
}

impl Bookmark {
    /// The bookmark in `folder` of the member `id`, whose file is in `dir`.
    pub fn new(folder: &Path, id: u64, dir: &Path) -> io::Result<Self> {
        let member = XxHash3_64::oneshot_with_seed(id, std::path::absolute(dir)?.as_os_str().as_encoded_bytes());
        // The name has the format's version.
        Ok(Self { path: folder.join(format!("ledgerline-voter-1-{member:016x}")), file: None })
    }

    /// The marks, if there is a bookmark. The folder is everybody's, so only a plain file of `owner`'s counts.
    pub fn read(&self, owner: u32) -> Option<[Mark; 2]> {
        fs::symlink_metadata(&self.path).ok().filter(|found| found.is_file() && found.uid() == owner)?;
        let both = u128::from_le_bytes(fs::read(&self.path).ok()?.try_into().ok()?);
        Some([both as Mark, (both >> Mark::BITS) as Mark])
    }

    /// Says that the file has reached one of `marks`. If that fails there is no bookmark, rather than an old one.
    pub fn write(&mut self, [old, new]: [Mark; 2]) {
        let bytes = (u128::from(new) << Mark::BITS | u128::from(old)).to_le_bytes();
        // By default systemd empties a user's shared memory when they log out, even under a process that goes on.
        let written = match self.file.take().filter(|file| file.metadata().is_ok_and(|found| found.nlink() > 0)) {
            Some(file) => file.write_all_at(&bytes, 0).map(|()| file),
            None => self.create(&bytes),
        };
        self.file = written.inspect_err(|_| drop(fs::remove_file(&self.path))).ok();
    }

    fn create(&self, bytes: &[u8]) -> io::Result<File> {
        let draft = self.path.with_extension("new");
        let _ = fs::remove_file(&draft);
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
        file.write_all(bytes)?;
        fs::rename(draft, &self.path)?;
        Ok(file)
    }
}
