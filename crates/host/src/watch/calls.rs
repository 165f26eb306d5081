//! Hearing from the kernel of each path that a process tree names in a system call, by seccomp's notifications.
//!
//! The call waits for the listener and then goes on as it is. Nothing is denied, so this is no sandbox.

use std::ffi::OsStr;
use std::io::{self, IoSlice, IoSliceMut};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::{fs, mem};

use ledgerline_files::follow_links;
use nix::errno::Errno;
use nix::libc::{self, c_long, seccomp_notif, sock_filter};
use nix::sys::uio::{RemoteIoVec, process_vm_readv, process_vm_writev};
use rustix::event::{PollFd, PollFlags, poll};
use serde::{Deserialize, Serialize};

use super::signals::{Remedy, Requests};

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
    Write,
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
}

impl Use {
    /// Whether it may change the file.
    pub fn changes(&self) -> bool {
        self.makes || matches!(self.act, Act::Update | Act::Write | Act::Remove | Act::MoveAway)
    }

    /// The path without links. `target_of` reads one.
    pub fn real_path(&self, mut target_of: impl FnMut(&Path) -> Option<PathBuf>) -> PathBuf {
        let is_own = |step: &Path| step == Path::new("/proc/self") || step == Path::new("/proc/thread-self");
        let target_of = |step: &Path| if is_own(step) { Some(self.thread.to_string().into()) } else { target_of(step) };
        match self.path.parent().zip(self.path.file_name()).filter(|_| !self.follows) {
            Some((folder, name)) => follow_links(folder, target_of).join(name),
            None => follow_links(&self.path, target_of),
        }
    }
}

/// What a system call means. The numbers are those of its arguments.
#[derive(Clone, Copy)]
enum Meaning {
    Looks(Act, Place),
    /// The same for a link itself.
    LooksAtName(Act, Place),
    /// Its `AT_` flags say whether it follows a link. With `AT_EMPTY_PATH` it is `fstat`, and is not heard.
    LooksBy(Act, Place, usize),
    Opens(Place, usize),
    /// Its flags are in a structure.
    OpensBy(Place, usize),
    Makes(Place),
    Links(Place, Place),
    Renames(Place, Place),
    Lists,
    SetsHandler,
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
    (libc::SYS_rt_sigaction, Meaning::SetsHandler),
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
                let flags = load(mem::offset_of!(libc::seccomp_data, args) + 8 * flags);
                vec![flags, jump(libc::BPF_JSET, libc::AT_EMPTY_PATH as u32, 0, 1), pass, tell]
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

/// Gives `hear` each use before it happens, or what the program has done to go unheard, until the last process has ended.
pub(super) fn listen(listener: &OwnedFd, tracer: &Requests, mut hear: impl FnMut(Result<Use, &'static str>)) {
    const SYNC_WAKE_UP: u64 = 1;
    // SAFETY: this request takes a number. From Linux 6.6 it keeps both sides on one core.
    unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SET_FLAGS, SYNC_WAKE_UP) };
    loop {
        let mut waits = [PollFd::new(listener, PollFlags::IN)];
        if poll(&mut waits, None).is_err() {
            continue;
        } else if !waits[0].revents().contains(PollFlags::IN) {
            return;
        }
        // SAFETY: it holds only numbers.
        let mut told: seccomp_notif = unsafe { mem::zeroed() };
        // SAFETY: the request fills a structure of this type. It fails if the caller has been interrupted or killed.
        if unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &mut told) } != 0 {
            continue;
        }
        // SAFETY: the request reads one number.
        let waits = || unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_ID_VALID, &told.id) == 0 };
        let call = Call { thread: told.pid, args: told.data.args };
        let meaning = meaning_of(told.data.nr).filter(|_| told.data.arch == NATIVE.0);
        if matches!(meaning, Some(Meaning::SetsHandler)) {
            _ = call.make_handler_harmless(tracer, waits);
        }
        match call.uses(meaning.unwrap_or(Meaning::Evades("ran 32-bit code"))) {
            Ok(uses) => uses.into_iter().map(Ok).for_each(&mut hear),
            Err(Unheard::Evaded(how)) if waits() => hear(Err(how)),
            Err(_) => {}
        }
        let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
        let answer = libc::seccomp_notif_resp { id: told.id, val: 0, error: 0, flags };
        // SAFETY: the request reads a structure of this type.
        unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &answer) };
    }
}

/// Whether the listener is all that this call can have waited for. To open a pipe waits for its other end too.
#[cfg(target_arch = "x86_64")]
pub(super) fn waits_only_to_be_heard(thread: u32, number: i32, args: [u64; 6]) -> bool {
    let is_pipe = |path: PathBuf| fs::metadata(path).is_ok_and(|it| it.file_type().is_fifo());
    meaning_of(number).is_some_and(|meaning| match meaning {
        Meaning::Opens(place, _) | Meaning::OpensBy(place, _) => !Call { thread, args }.path(place).is_ok_and(is_pipe),
        _ => true,
    })
}

fn meaning_of(number: i32) -> Option<Meaning> {
    calls().find(|(known, _)| *known == c_long::from(number)).map(|(_, meaning)| *meaning)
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

struct Call {
    thread: u32,
    args: [u64; 6],
}

impl Call {
    fn uses(&self, meaning: Meaning) -> Result<Vec<Use>, Unheard> {
        let args = self.args;
        let used = |path, act, makes, follows| Use { thread: self.thread, path, act, makes, follows };
        let opened = |place: Place, flags: i32| -> Result<_, Unheard> {
            let has = |all| flags & all == all;
            let is_new = has(libc::O_CREAT | libc::O_EXCL);
            let act = match flags & libc::O_ACCMODE {
                _ if has(libc::O_DIRECTORY) && self.number(args[place.1])? as u8 == b'/' => Act::Enter,
                _ if is_new || has(libc::O_PATH) || has(libc::O_DIRECTORY) => Act::Find,
                mode if mode == libc::O_WRONLY || has(libc::O_TRUNC) => Act::Write,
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
            Meaning::OpensBy(place, how) => opened(place, self.number(args[how])? as i32)?,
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
            Meaning::SetsHandler => return Ok(Vec::new()),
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

    /// Sees to it that the handler which this call sets fails no call that waits for the listener.
    fn make_handler_harmless(&self, tracer: &Requests, waits: impl Fn() -> bool) -> io::Result<()> {
        let (remedy, action) = (Remedy::for_signal(self.args[0] as i32), self.args[1]);
        if action == 0 || matches!(remedy, Remedy::None) {
            return Ok(());
        }
        let (handler, flags) = (self.number(action)? as usize, self.number(action + 8)?);
        let interrupts = handler > libc::SIG_IGN && flags & libc::SA_RESTART as u64 == 0;
        if interrupts && waits() && !(matches!(remedy, Remedy::Trace) && tracer.trace(self.thread)) {
            let flags = (flags | libc::SA_RESTART as u64).to_ne_bytes();
            let there = RemoteIoVec { base: action as usize + 8, len: 8 };
            process_vm_writev(self.process(), &[IoSlice::new(&flags)], &[there])?;
        }
        Ok(())
    }

    fn process(&self) -> nix::unistd::Pid {
        nix::unistd::Pid::from_raw(self.thread as i32)
    }

    /// Reads the caller's memory, as far as it is mapped.
    fn read<'a>(&self, address: u64, into: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let there = RemoteIoVec { base: address as usize, len: into.len() };
        let count = process_vm_readv(self.process(), &mut [IoSliceMut::new(into)], &[there])?;
        Ok(&into[..count])
    }

    fn number(&self, address: u64) -> io::Result<u64> {
        let mut bytes = [0; 8];
        self.read(address, &mut bytes)?;
        Ok(u64::from_ne_bytes(bytes))
    }

    fn folder(&self, descriptor: i32) -> io::Result<PathBuf> {
        fs::read_link(match descriptor {
            libc::AT_FDCWD => format!("/proc/{}/cwd", self.thread),
            _ => format!("/proc/{}/fd/{descriptor}", self.thread),
        })
    }

    fn path(&self, (folder, path): Place) -> Result<PathBuf, Unheard> {
        let (args, mut bytes) = (self.args, [0; libc::PATH_MAX as usize]);
        let bytes = self.read(args[path], &mut bytes)?;
        let length = memchr::memchr(0, bytes).filter(|length| *length > 0).ok_or(Unheard::Void)?;
        let path = Path::new(OsStr::from_bytes(&bytes[..length]));
        if path.is_absolute() {
            return Ok(path.into());
        }
        Ok(self.folder(folder.map_or(libc::AT_FDCWD, |folder| args[folder] as i32))?.join(path))
    }
}
