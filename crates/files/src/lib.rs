//! Small steps that several crates take with files. It knows nothing of what is in them.
//!
//! A file's bytes survive a power loss only after [`sync`], and its name only after [`sync_parent`].

mod framing;
mod hash;
mod journals;
mod links;
mod lock;
mod moves;
mod parallel;
mod passing;
mod pin;
mod seen;
mod tree;
mod urls;
mod view;
mod writers;

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Component, Path, PathBuf};

pub use framing::{Envelope, Framing, Trailer};
pub use hash::{Hashes, hash_file, hash_piece};
pub use journals::{database_of, has_contents, is_journal};
pub use links::{follow_links, resolved, without_steps_back};
pub use lock::Lock;
pub use parallel::{CallState, in_parallel};
pub use passing::{SPARE, WITNESS_FOLDER, WITNESS_PREFIX};
pub use pin::{CHANGED_INPUT_EXIT, Pin};
pub use seen::times_show_writes;
pub use tree::Tree;
pub use urls::{in_bucket, is_object, path_or_object, refuse_url, shown, without_logins};
pub use view::PrivateView;

/// Puts `path` in front of an error's message, and keeps its kind.
pub fn about(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", shown(path)))
}

/// `path` made absolute, without `.` or `..`. Symbolic links are not followed, so relative positions are kept.
pub fn normalized(path: &Path) -> io::Result<PathBuf> {
    let mut normal = PathBuf::new();
    for step in std::path::absolute(path)?.components() {
        match step {
            Component::ParentDir => drop(normal.pop()),
            step => normal.push(step),
        }
    }
    Ok(normal)
}

/// Turns the error for a file that is not there into `None`.
pub fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Whether an error, as the system gave it, says that the disk can't give a file's bytes. One such as a lack of memory
/// or of descriptors says nothing about the file.
pub fn is_damage(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EIO | libc::EBADMSG | libc::EUCLEAN | libc::ENODATA | libc::EILSEQ))
}

/// Removes a folder, if it is there, with all that it holds: also folders that a program has made read-only.
pub fn remove_tree(dir: &Path) -> io::Result<()> {
    if if_present(fs::remove_dir_all(dir)).is_ok() {
        return Ok(());
    }
    let mut folders = vec![dir.to_owned()];
    while let Some(folder) = folders.pop() {
        let _ = fs::set_permissions(&folder, Permissions::from_mode(0o700));
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            match entry.file_type() {
                Ok(kind) if kind.is_dir() => folders.push(entry.path()),
                _ => drop(fs::remove_file(entry.path())),
            }
        }
    }
    if_present(fs::remove_dir_all(dir)).map(drop)
}

/// Makes a file's bytes, or the names in a folder, durable.
pub fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Has the disk begin to write what a later [`sync`] would wait for. It promises nothing, and that sync reports any failure.
pub fn begin_sync(file: &File) {
    // SAFETY: the call takes no pointer, and the descriptor is open.
    unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
}

/// Like [`begin_sync`], and gives up the cached pages in `range` that are on the disk already.
///
/// A file of gigabytes that passes through then uses the same few pages again and again. In a virtual machine a fresh
/// page can cost ten times as much as filling it: see journal/fresh-pages.md.
pub fn uncache(file: &File, range: Range<u64>) {
    let offset = |bytes: u64| bytes.try_into().unwrap_or(libc::off_t::MAX);
    let (start, length) = (offset(range.start), offset(range.end - range.start));
    // SAFETY: the call takes no pointer, and the descriptor is open.
    unsafe { libc::posix_fadvise(file.as_raw_fd(), start, length, libc::POSIX_FADV_DONTNEED) };
}

/// Makes the name of `path` durable, after it was made, changed or removed.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    sync(path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new(".")))
}

/// Makes `dir` and the folders above it, so that a power loss can't unlink what is later synced inside.
pub fn create_durably(dir: &Path) -> io::Result<()> {
    Made::durably(dir).map(Made::keep)
}

/// Makes `dir` if need be, and shuts other users out of it and so of all that it holds.
pub fn create_private(dir: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    let mode = fs::metadata(dir)?.permissions().mode();
    if mode & 0o077 == 0 {
        return Ok(());
    }
    let refusal = |why: &dyn std::fmt::Display| format!("it can't be made private ({why}): name a folder of your own");
    // The sticky bit marks a folder such as /tmp, which others rely on.
    if mode & 0o1000 != 0 {
        return Err(io::Error::other(refusal(&"it is shared")));
    }
    let private = Permissions::from_mode(mode & !0o077);
    fs::set_permissions(dir, private).map_err(|error| io::Error::new(error.kind(), refusal(&error)))
}

/// The folders that had to be made for a command that may yet be refused. Dropping this removes the empty ones.
#[derive(Debug, Default)]
pub struct Made(Vec<PathBuf>);

impl Made {
    /// Like [`create_durably`].
    pub fn durably(dir: &Path) -> io::Result<Self> {
        let dir = std::path::absolute(dir)?;
        let made = Self(dir.ancestors().take_while(|dir| !dir.exists()).map(Into::into).collect());
        fs::create_dir_all(&dir)?;
        made.0.iter().try_for_each(|dir| sync_parent(dir))?;
        Ok(made)
    }

    /// Leaves the folders in place.
    pub fn keep(mut self) {
        self.0.clear();
    }
}

impl Drop for Made {
    fn drop(&mut self) {
        self.0.iter().for_each(|dir| drop(fs::remove_dir(dir)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn folders_are_made_at_any_depth_and_a_file_in_the_way_is_named() {
        let root = tempfile::tempdir().unwrap();
        let deep = root.path().join("a/b/c");
        for _ in 0..2 {
            create_durably(&deep).unwrap();
        }
        fs::write(deep.join("file"), "").unwrap();

        let blocked = deep.join("file/d");
        let error = if_present(create_durably(&blocked).map_err(about(&blocked))).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::NotADirectory);
        assert!(error.to_string().starts_with(blocked.to_str().unwrap()), "{error}");
        assert!(if_present(sync(&deep.join("absent"))).unwrap().is_none());
    }

    #[test]
    fn a_parallel_map_keeps_its_order_and_gives_the_earliest_error() {
        let items = Vec::from_iter(0..1000);
        assert_eq!(in_parallel(&items, |&item| Ok::<_, ()>(item)), Ok(items.clone()));
        assert_eq!(in_parallel(&items, |&item| if item < 700 { Ok(()) } else { Err(item) }), Err(700));
    }
}
