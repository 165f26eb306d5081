//! Hears which files and variables a user's program asks for, through [a library](../../preload/lib.rs) that it preloads.

#[path = "../../preload/protocol.rs"]
pub(super) mod protocol;

use std::collections::HashSet;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, PipeReader, PipeWriter, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;

use ledgerline_host::Exec;
use object::elf::{FileHeader64, PT_INTERP};
use object::read::elf::{FileHeader, ProgramHeader};
use object::{Endianness, FileKind, ReadCache};
use rustix::fs::{MemfdFlags, StatVfsMountFlags, memfd_create, statvfs};

use self::protocol::PIPE_PLACEHOLDER;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/libpreload.so"));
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
        let mut append = |variable: &str, between: &str, ours: &OsStr| {
            let theirs = std::env::var_os(variable).filter(|it| !it.is_empty());
            let values = Vec::from_iter(theirs.into_iter().chain([OsString::from(ours)]));
            exec.env.push((variable.into(), values.join(between.as_ref())));
        };
        match self.path.parent().zip(self.path.file_name()).filter(|_| has_any(&self.path, b" ")) {
            Some((folder, name)) => {
                append("LD_PRELOAD", " ", name);
                append("LD_LIBRARY_PATH", ":", folder.as_ref());
            }
            None => append("LD_PRELOAD", " ", self.path.as_ref()),
        }
        // AddressSanitizer would refuse to start behind another library.
        append("ASAN_OPTIONS", ":", "verify_asan_link_order=0".as_ref());
    }
}

/// Whether an executable ignores `LD_PRELOAD`: it is static, of 32 bits or runs as another account, or its interpreter is.
pub(super) fn is_deaf(executable: &Path) -> bool {
    let mut head = Vec::new();
    let _ = File::open(executable).and_then(|file| file.take(256).read_to_end(&mut head));
    match head.strip_prefix(b"#!").and_then(|it| it.trim_ascii().split(u8::is_ascii_whitespace).next()) {
        Some(interpreter) => is_a_deaf_binary(OsStr::from_bytes(interpreter).as_ref()),
        None => is_a_deaf_binary(executable),
    }
}

fn is_a_deaf_binary(path: &Path) -> bool {
    let user = rustix::process::getuid().as_raw();
    let sets_user = fs::metadata(path).is_ok_and(|file| file.mode() & 0o4000 != 0 && file.uid() != user);
    let has_no_loader = |file: &ReadCache<File>| {
        let has_one = FileHeader64::<Endianness>::parse(file).and_then(|header| {
            let endian = header.endian()?;
            Ok(header.program_headers(endian, file)?.iter().any(|it| it.p_type(endian) == PT_INTERP))
        });
        FileKind::parse(file).is_ok() && has_one != Ok(true)
    };
    sets_user || File::open(path).is_ok_and(|file| has_no_loader(&ReadCache::new(file)))
}

fn has_any(path: &Path, bytes: &[u8]) -> bool {
    path.as_os_str().as_bytes().iter().any(|byte| bytes.contains(byte))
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
    // The loader splits `LD_PRELOAD` at these. Only `LD_LIBRARY_PATH`, which wrappers often replace, can hold a space.
    let plain = [scratch.clone()].into_iter().chain(std::env::home_dir()).filter(|folder| !has_any(folder, b" :$"));
    let searched = Some(scratch).filter(|folder| !has_any(folder, b";:$"));
    plain.chain(searched).map(|folder| folder.join(&name)).find(|link| {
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
