//! Hears which files and variables a user's program asks for, through [a library](../../preload/lib.rs) that it preloads.

#[path = "../../preload/protocol.rs"]
pub(super) mod protocol;

use std::collections::HashSet;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, PipeReader, PipeWriter, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;

use ledgerline_host::Exec;
use rustix::fs::{MemfdFlags, StatVfsMountFlags, memfd_create, statvfs};

use self::protocol::PIPE_PLACEHOLDER;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/libpreload.so"));
const PRELOAD_ENV: &str = "LD_PRELOAD";
/// Bounds the memory for telling records that have been heard before, which most have: every node sends the same.
const REMEMBERED_MAX: usize = 1 << 18;

/// The library and its pipe. It is also in memory, as a folder may forbid code or have a space in its name. Dropping this
/// takes in the last records.
pub(super) struct Preload {
    path: PathBuf,
    _library: File,
    pipe: PipeWriter,
    thread: Option<JoinHandle<()>>,
}

impl Preload {
    /// `scratch` is a private folder, the same for each command of a run. `hear` gets each record's kind, and its path or name.
    pub fn start(scratch: &Path, hear: impl FnMut(u8, &OsStr) + Send + 'static) -> io::Result<Self> {
        let process = fs::read_link("/proc/self")?;
        let path_of = |file: RawFd| format!("/proc/{}/fd/{file}", process.display());
        let (records, pipe) = io::pipe()?;
        let (mut bytes, pipe_path) = (LIBRARY.to_vec(), path_of(pipe.as_raw_fd()) + "\0");
        let at =
            bytes.windows(PIPE_PLACEHOLDER.len()).position(|it| it == PIPE_PLACEHOLDER).expect("the library has it");
        bytes[at..][..pipe_path.len()].copy_from_slice(pipe_path.as_bytes());
        let mut library = File::from(memfd_create("ledgerline-preload", MemfdFlags::CLOEXEC)?);
        library.write_all(&bytes)?;
        let path = PathBuf::from(path_of(library.as_raw_fd()));
        let path = lasting_name(&path, &bytes, scratch).unwrap_or(path);
        let thread = Some(std::thread::spawn(move || follow(records, hear)));
        Ok(Self { path, _library: library, pipe, thread })
    }

    /// Has `exec` load the library, after any that the user preloads.
    pub fn add_to(&self, exec: &mut Exec) {
        let libraries = Vec::from_iter(std::env::var_os(PRELOAD_ENV).into_iter().chain([OsString::from(&self.path)]));
        exec.env.push((PRELOAD_ENV.into(), libraries.join(" ".as_ref())));
    }
}

impl Drop for Preload {
    fn drop(&mut self) {
        if !self.path.starts_with("/proc") {
            let _ = fs::remove_file(&self.path);
        }
        if self.pipe.write_all(&[0]).is_ok() {
            let _ = self.thread.take().map(JoinHandle::join);
        }
    }
}

/// Gives the library the same name at each command, since a program's copy of its environment may be compared with a save's.
fn lasting_name(library: &Path, bytes: &[u8], scratch: &Path) -> Option<PathBuf> {
    let scratch = scratch.canonicalize().ok()?;
    let name = format!(".ledgerline-preload-{}", &blake3::hash(scratch.as_os_str().as_bytes()).to_hex()[..16]);
    // The loader splits the variable at these.
    let can_be_named = |folder: &PathBuf| !folder.as_os_str().as_bytes().iter().any(|byte| b" :$".contains(byte));
    let links = [scratch].into_iter().chain(std::env::home_dir()).filter(can_be_named).map(|folder| folder.join(&name));
    links.into_iter().find(|link| {
        let _ = fs::remove_file(link);
        // A child in a user namespace can't follow a link into this process, so a copy is better where it may run.
        let may_run =
            link.parent().is_some_and(|it| statvfs(it).is_ok_and(|it| !it.f_flag.contains(StatVfsMountFlags::NOEXEC)));
        let made = if may_run { fs::write(link, bytes) } else { std::os::unix::fs::symlink(library, link) };
        made.inspect_err(|_| _ = fs::remove_file(link)).is_ok()
    })
}

/// An empty record is the last.
fn follow(records: PipeReader, mut hear: impl FnMut(u8, &OsStr)) {
    let mut heard = HashSet::new();
    for record in BufReader::with_capacity(64 << 10, records).split(0).map_while(Result::ok) {
        let Some((&kind, name)) = record.split_first() else { return };
        if !heard.contains(&record) {
            hear(kind, OsStr::from_bytes(name));
            if heard.len() == REMEMBERED_MAX {
                heard.clear();
            }
            heard.insert(record);
        }
    }
}
