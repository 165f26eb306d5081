//! Hearing from the kernel of each path that a process tree names in a system call, by seccomp's notifications.
//!
//! The call waits for the listener and then goes on as it is. This is no sandbox.

use std::ffi::OsStr;
use std::io::{self, IoSlice, IoSliceMut};
use std::os::fd::{FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{fs, mem};

use ledgerline_files::follow_links;
use nix::errno::Errno;
use nix::libc::{self, c_long, seccomp_notif, sock_filter};
use nix::sys::uio::{RemoteIoVec, process_vm_readv, process_vm_writev};
use serde::{Deserialize, Serialize};

use super::listener::Hear;
use super::signals::{self, Handlers};

/// What a call does to a file that is there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Act {
    /// It learns that the file is there.
    Find,
    /// It learns its length and time too.
    Measure,
    Read,
    Run,
    /// It may read it and write it.
    Update,
    /// It writes, and the old bytes stay.
    Append,
    Write,
    /// It changes its mode, owner, times or attributes.
    Touch,
    Remove,
    /// It gives the file another name, under which its bytes may be read.
    MoveAway,
    /// It opens a folder by its whole path.
    Enter,
    List,
}

/// One use of a path.
#[derive(Debug)]
pub(crate) struct Use {
    pub thread: u32,
    /// Absolute, with its links.
    pub path: PathBuf,
    pub act: Act,
    /// Whether it makes the file, if that is absent.
    pub makes: bool,
    /// Whether it follows a link at the path's end.
    pub follows: bool,
    /// The folder that stands for `/` in the path and its links, if that is another.
    pub root: Option<PathBuf>,
}

impl Use {
    /// Whether it may change the file.
    pub fn changes(&self) -> bool {
        self.makes
            || matches!(self.act, Act::Update | Act::Append | Act::Write | Act::Touch | Act::Remove | Act::MoveAway)
    }

    /// The path without links. `target_of` reads one.
    pub fn real_path(&self, mut target_of: impl FnMut(&Path) -> Option<PathBuf>) -> PathBuf {
        let is_own = |step: &Path| step == Path::new("/proc/self") || step == Path::new("/proc/thread-self");
        let outside = |root: &Path, path: &Path| root.join(path.strip_prefix("/").unwrap_or(path));
        let target_of = |step: &Path| match &self.root {
            Some(root) => target_of(&outside(root, step)),
            None if is_own(step) => Some(self.thread.to_string().into()),
            None => target_of(step),
        };
        let real = match self.path.parent().zip(self.path.file_name()).filter(|_| !self.follows) {
            Some((folder, name)) => follow_links(folder, target_of).join(name),
            None => follow_links(&self.path, target_of),
        };
        self.root.as_ref().map(|root| outside(root, &real)).unwrap_or(real)
    }
}

/// What a system call means. The numbers are those of its arguments.
#[derive(Clone, Copy)]
enum Meaning {
    Looks(Act, Place),
    /// The same for a link itself.
    LooksAtName(Act, Place),
    /// Its `AT_` flags say whether it follows a link. With `AT_EMPTY_PATH` and a descriptor it is `fstat`, and is not heard.
    LooksBy(Act, Place, usize),
    Opens(Place, usize),
    /// Its flags are in a structure.
    OpensBy(Place, usize),
    Makes(Place),
    Links(Place, Place),
    Renames(Place, Place),
    Lists,
    SetsHandler,
    EndsHandler,
    /// It evades if it gives files another path. An overlay on a folder, as Python's trials have, doesn't.
    /// Nor does a mount that is moved on top of that.
    Mounts,
    /// After it, files can be reached unheard.
    Evades(&'static str),
}

/// A folder's descriptor, if any, and a path.
type Place = (Option<usize>, usize);
const PATH: Place = (None, 0);
const AT: Place = (Some(0), 1);
const FCHMODAT2: c_long = 452;
const OWN_MOUNTS: &str = "had mounts of its own";
const MOUNTS: Meaning = Meaning::Evades(OWN_MOUNTS);

const CALLS: &[(c_long, Meaning)] = &[
    (libc::SYS_openat, Meaning::Opens(AT, 2)),
    (libc::SYS_openat2, Meaning::OpensBy(AT, 2)),
    (libc::SYS_newfstatat, Meaning::LooksBy(Act::Measure, AT, 3)),
    (libc::SYS_statx, Meaning::LooksBy(Act::Measure, AT, 2)),
    (libc::SYS_faccessat, Meaning::Looks(Act::Find, AT)),
    (libc::SYS_faccessat2, Meaning::LooksBy(Act::Find, AT, 3)),
    (libc::SYS_readlinkat, Meaning::LooksAtName(Act::Find, AT)),
    (libc::SYS_chdir, Meaning::Looks(Act::Find, PATH)),
    (libc::SYS_execve, Meaning::Looks(Act::Run, PATH)),
    (libc::SYS_execveat, Meaning::Looks(Act::Run, AT)),
    (libc::SYS_truncate, Meaning::Looks(Act::Write, PATH)),
    (libc::SYS_unlinkat, Meaning::LooksAtName(Act::Remove, AT)),
    (libc::SYS_mkdirat, Meaning::Makes(AT)),
    (libc::SYS_mknodat, Meaning::Makes(AT)),
    (libc::SYS_linkat, Meaning::Links(AT, (Some(2), 3))),
    (libc::SYS_symlinkat, Meaning::Makes((Some(1), 2))),
    (libc::SYS_renameat2, Meaning::Renames(AT, (Some(2), 3))),
    (libc::SYS_getdents64, Meaning::Lists),
    (libc::SYS_fchmodat, Meaning::Looks(Act::Touch, AT)),
    (FCHMODAT2, Meaning::LooksBy(Act::Touch, AT, 3)),
    (libc::SYS_fchownat, Meaning::LooksBy(Act::Touch, AT, 4)),
    (libc::SYS_utimensat, Meaning::LooksBy(Act::Touch, AT, 3)),
    (libc::SYS_setxattr, Meaning::Looks(Act::Touch, PATH)),
    (libc::SYS_lsetxattr, Meaning::LooksAtName(Act::Touch, PATH)),
    (libc::SYS_removexattr, Meaning::Looks(Act::Touch, PATH)),
    (libc::SYS_lremovexattr, Meaning::LooksAtName(Act::Touch, PATH)),
    (libc::SYS_rt_sigaction, Meaning::SetsHandler),
    (libc::SYS_rt_sigreturn, Meaning::EndsHandler),
    (libc::SYS_io_uring_setup, Meaning::Evades("used io_uring")),
    (libc::SYS_open_by_handle_at, Meaning::Evades("opened a file by its handle")),
    (libc::SYS_chroot, MOUNTS),
    (libc::SYS_pivot_root, MOUNTS),
    (libc::SYS_mount, Meaning::Mounts),
    (libc::SYS_move_mount, MOUNTS),
    (libc::SYS_setns, MOUNTS),
];

/// This processor's number in seccomp's data, and the calls that only it has.
#[cfg(target_arch = "x86_64")]
const NATIVE: (u32, &[(c_long, Meaning)]) = (
    0xc000_003e,
    &[
        (libc::SYS_open, Meaning::Opens(PATH, 1)),
        (libc::SYS_creat, Meaning::Looks(Act::Write, PATH)),
        (libc::SYS_stat, Meaning::Looks(Act::Measure, PATH)),
        (libc::SYS_lstat, Meaning::LooksAtName(Act::Measure, PATH)),
        (libc::SYS_access, Meaning::Looks(Act::Find, PATH)),
        (libc::SYS_readlink, Meaning::LooksAtName(Act::Find, PATH)),
        (libc::SYS_unlink, Meaning::LooksAtName(Act::Remove, PATH)),
        (libc::SYS_rmdir, Meaning::LooksAtName(Act::Remove, PATH)),
        (libc::SYS_mkdir, Meaning::Makes(PATH)),
        (libc::SYS_mknod, Meaning::Makes(PATH)),
        (libc::SYS_link, Meaning::Links(PATH, (None, 1))),
        (libc::SYS_symlink, Meaning::Makes((None, 1))),
        (libc::SYS_rename, Meaning::Renames(PATH, (None, 1))),
        (libc::SYS_renameat, Meaning::Renames(AT, (Some(2), 3))),
        (libc::SYS_getdents, Meaning::Lists),
        (libc::SYS_chmod, Meaning::Looks(Act::Touch, PATH)),
        (libc::SYS_chown, Meaning::Looks(Act::Touch, PATH)),
        (libc::SYS_lchown, Meaning::LooksAtName(Act::Touch, PATH)),
        (libc::SYS_utime, Meaning::Looks(Act::Touch, PATH)),
        (libc::SYS_utimes, Meaning::Looks(Act::Touch, PATH)),
    ],
);
#[cfg(not(target_arch = "x86_64"))]
const NATIVE: (u32, &[(c_long, Meaning)]) = (0, &[]);
/// The calls of x32 have numbers from here on.
const FOREIGN_NUMBERS: u32 = 1 << 30;

fn calls() -> impl Iterator<Item = &'static (c_long, Meaning)> {
    CALLS.iter().chain(NATIVE.1)
}

fn filter() -> Vec<sock_filter> {
    let step = |code: u32, k, jt, jf| sock_filter { code: code as u16, jt, jf, k };
    let load = |offset: usize| step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, offset as u32, 0, 0);
    let jump = |test, k, if_so, if_not| step(libc::BPF_JMP | test, k, if_so, if_not);
    let [tell, pass] = [libc::SECCOMP_RET_USER_NOTIF, libc::SECCOMP_RET_ALLOW].map(|it| step(libc::BPF_RET, it, 0, 0));
    let mut steps = vec![load(mem::offset_of!(libc::seccomp_data, arch)), jump(libc::BPF_JEQ, NATIVE.0, 1, 0), tell];
    steps.extend([load(mem::offset_of!(libc::seccomp_data, nr)), jump(libc::BPF_JGE, FOREIGN_NUMBERS, 0, 1), tell]);
    for &(number, meaning) in calls() {
        let then = match meaning {
            Meaning::LooksBy(_, _, flags) => {
                let argument = |index: usize| load(mem::offset_of!(libc::seccomp_data, args) + 8 * index);
                let is_here = jump(libc::BPF_JEQ, libc::AT_FDCWD as u32, 3, 0);
                vec![
                    argument(0),
                    is_here,
                    argument(flags),
                    jump(libc::BPF_JSET, libc::AT_EMPTY_PATH as u32, 0, 1),
                    pass,
                    tell,
                ]
            }
            _ => vec![tell],
        };
        steps.extend([jump(libc::BPF_JEQ, number as u32, 0, then.len() as u8)].into_iter().chain(then));
    }
    steps.push(pass);
    steps
}

/// Puts the filter on this thread and all that it starts, for good. Returns the listener.
pub(super) fn install() -> io::Result<OwnedFd> {
    let release = rustix::system::uname().release().to_string_lossy().into_owned();
    let linux = Vec::from_iter(release.split(['.', '-']).take(2).flat_map(str::parse::<u32>));
    // An older one can't let a call go on, or never says that the last process has ended.
    if NATIVE.1.is_empty() || linux < vec![5, 9] {
        return Err(io::Error::other("that takes Linux 5.9 on x86-64"));
    } else if signals::limit_for_marks().is_none() {
        return Err(io::Error::other("that takes an unlimited `ulimit -R` or `ulimit -m`"));
    }
    let mut flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    if linux >= vec![5, 19] {
        flags |= libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
    }
    let mut steps = filter();
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    // SAFETY: the program and its steps outlive the call.
    let set =
        || Errno::result(unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program) });
    let listener = match set() {
        Err(Errno::EACCES) => rustix::thread::set_no_new_privs(true).map(|()| set())?,
        done => done,
    }?;
    // SAFETY: the kernel has just opened it for this call.
    Ok(unsafe { OwnedFd::from_raw_fd(listener as i32) })
}

enum Unheard {
    /// The call will fail for its arguments, and learn nothing.
    Void,
    Evaded(&'static str),
}

impl From<io::Error> for Unheard {
    fn from(error: io::Error) -> Self {
        match error.raw_os_error() {
            Some(libc::EFAULT | libc::ENOENT | libc::ESRCH) => Self::Void,
            _ => Self::Evaded("had a process that the system lets nobody look into"),
        }
    }
}

/// A system call that waits.
#[derive(Clone, Copy)]
pub(super) struct Call {
    pub thread: u32,
    pub number: c_long,
    pub args: [u64; 6],
}

impl Call {
    pub fn of(told: &seccomp_notif) -> Self {
        let number = if told.data.arch == NATIVE.0 { told.data.nr.into() } else { FOREIGN_NUMBERS.into() };
        Self { thread: told.pid, number, args: told.data.args }
    }

    fn meaning(&self) -> Option<Meaning> {
        calls().find(|(known, _)| *known == self.number).map(|(_, meaning)| *meaning)
    }

    /// Does all that must come before the call. `waits` says whether the caller still does.
    pub fn tell(&self, hear: &impl Hear, handlers: &Handlers, waits: impl Fn() -> bool) -> Result<(), Errno> {
        let meaning = self.meaning().unwrap_or(Meaning::Evades("ran 32-bit code"));
        _ = match meaning {
            Meaning::SetsHandler => handlers.set(self, &waits),
            Meaning::EndsHandler => signals::end_handler(self, &waits),
            _ => Ok(()),
        };
        match self.uses(meaning) {
            Ok(uses) => uses.into_iter().map(Ok).try_for_each(hear),
            Err(Unheard::Evaded(how)) if waits() => hear(Err(how)),
            Err(_) => Ok(()),
        }
    }

    /// The path that it opens, if its flags let it wait for a pipe's other end.
    pub fn opened_to_wait(&self) -> Option<PathBuf> {
        let (place, flags) = match self.meaning()? {
            Meaning::Opens(place, flags) => (place, self.args[flags]),
            Meaning::OpensBy(place, how) => (place, self.words::<1>(self.args[how]).ok()?[0]),
            _ => return None,
        };
        self.path(place).ok().filter(|_| flags as i32 & (libc::O_NONBLOCK | libc::O_RDWR | libc::O_PATH) == 0)
    }

    fn uses(&self, meaning: Meaning) -> Result<Vec<Use>, Unheard> {
        let args = self.args;
        let used = |path, act, makes, follows| Use { thread: self.thread, path, act, makes, follows, root: None };
        let opened = |place: Place, flags: i32| -> Result<_, Unheard> {
            let has = |all| flags & all == all;
            let is_new = has(libc::O_CREAT | libc::O_EXCL);
            let act = match flags & libc::O_ACCMODE {
                _ if has(libc::O_DIRECTORY) && self.read(args[place.1], &mut [0])? == b"/" => Act::Enter,
                _ if is_new || has(libc::O_PATH) || has(libc::O_DIRECTORY) => Act::Find,
                _ if has(libc::O_TRUNC) => Act::Write,
                libc::O_WRONLY => Act::Append,
                libc::O_RDONLY => Act::Read,
                _ => Act::Update,
            };
            Ok(used(self.path(place)?, act, has(libc::O_CREAT), !is_new && !has(libc::O_NOFOLLOW)))
        };
        Ok(vec![match meaning {
            Meaning::Looks(act, place) => used(self.path(place)?, act, act == Act::Write, true),
            Meaning::LooksAtName(act, place) => used(self.path(place)?, act, false, false),
            Meaning::LooksBy(act, place, flags) => {
                used(self.path(place)?, act, false, args[flags] as i32 & libc::AT_SYMLINK_NOFOLLOW == 0)
            }
            Meaning::Opens(place, flags) => opened(place, args[flags] as i32)?,
            Meaning::OpensBy(place, how) => match self.words(args[how])? {
                [flags, _, resolve] if resolve & libc::RESOLVE_IN_ROOT == 0 => opened(place, flags as i32)?,
                [flags, ..] => {
                    let (root, path) = (self.folder(args[0] as i32)?, Path::new("/").join(self.text(args[place.1])?));
                    Use { path, root: Some(root), ..opened(place, flags as i32)? }
                }
            },
            Meaning::Makes(place) => used(self.path(place)?, Act::Find, true, false),
            Meaning::Links(from, to) => {
                let from = self.path(from).map(|from| used(from, Act::Measure, false, false));
                return Ok(from.into_iter().chain([used(self.path(to)?, Act::Find, true, false)]).collect());
            }
            Meaning::Renames(from, to) => {
                let from = used(self.path(from)?, Act::MoveAway, false, false);
                return Ok(vec![from, used(self.path(to)?, Act::Write, true, false)]);
            }
            Meaning::Lists => used(self.folder(args[0] as i32)?, Act::List, false, true),
            Meaning::SetsHandler | Meaning::EndsHandler => return Ok(Vec::new()),
            Meaning::Mounts if args[3] & (libc::MS_BIND | libc::MS_MOVE) == 0 => return Ok(Vec::new()),
            Meaning::Mounts => {
                let real = |place| {
                    self.path(place).map(|it| used(it, Act::Find, false, true).real_path(|it| it.read_link().ok()))
                };
                return if real(PATH)? == real((None, 1))? { Ok(Vec::new()) } else { Err(Unheard::Evaded(OWN_MOUNTS)) };
            }
            Meaning::Evades(how) => return Err(Unheard::Evaded(how)),
        }])
    }

    fn process(&self) -> nix::unistd::Pid {
        nix::unistd::Pid::from_raw(self.thread as i32)
    }

    /// Reads the caller's memory, as far as it is mapped.
    pub fn read<'a>(&self, address: u64, into: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let there = RemoteIoVec { base: address as usize, len: into.len() };
        let count = process_vm_readv(self.process(), &mut [IoSliceMut::new(into)], &[there])?;
        Ok(&into[..count])
    }

    pub fn words<const N: usize>(&self, address: u64) -> io::Result<[u64; N]> {
        let mut bytes = [[0; 8]; N];
        self.read(address, bytes.as_flattened_mut())?;
        Ok(bytes.map(u64::from_ne_bytes))
    }

    pub fn write(&self, address: u64, words: &[u64]) -> io::Result<()> {
        let bytes = Vec::from_iter(words.iter().flat_map(|it| it.to_ne_bytes()));
        let there = RemoteIoVec { base: address as usize, len: bytes.len() };
        Ok(process_vm_writev(self.process(), &[IoSlice::new(&bytes)], &[there]).map(drop)?)
    }

    fn folder(&self, descriptor: i32) -> io::Result<PathBuf> {
        fs::read_link(match descriptor {
            libc::AT_FDCWD => format!("/proc/{}/cwd", self.thread),
            _ => format!("/proc/{}/fd/{descriptor}", self.thread),
        })
    }

    fn text(&self, address: u64) -> Result<PathBuf, Unheard> {
        let mut bytes = [0; libc::PATH_MAX as usize];
        let bytes = self.read(address, &mut bytes)?;
        let length = memchr::memchr(0, bytes).filter(|length| *length > 0).ok_or(Unheard::Void)?;
        Ok(OsStr::from_bytes(&bytes[..length]).into())
    }

    fn path(&self, (folder, path): Place) -> Result<PathBuf, Unheard> {
        let path = self.text(self.args[path])?;
        if path.is_absolute() {
            return Ok(path);
        }
        Ok(self.folder(folder.map_or(libc::AT_FDCWD, |folder| self.args[folder] as i32))?.join(path))
    }
}
