//! Keeps a forked process from changing anything outside itself.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom};
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Result, ensure};
use landlock::{ABI, AccessFs, Ruleset, RulesetAttr, RulesetCreatedAttr, RulesetStatus, path_beneath_rules};
use ledgerline_files::PrivateView;
use libc::c_long;
use nix::fcntl::{FcntlArg, OFlag, fcntl};
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::resource::{Resource, setrlimit};
use nix::sys::stat::{SFlag, fstat};
use nix::unistd::{Whence, lseek};
use seccompiler::SeccompCmpOp::{MaskedEq, Ne};
use seccompiler::{BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCondition, SeccompFilter, SeccompRule};

/// An open file up to this size is copied. A larger one can only be read.
const LARGEST_COPY: i64 = 16 << 20;
/// To write a larger file ends the process, and so does an overlay's copy of one that is opened for update.
const LARGEST_FILE: u64 = 64 << 20;

/// `fchmodat2`, `setxattrat`, `removexattrat` and `file_setattr`, which have these numbers on every processor.
const RECENT_CALLS: [c_long; 4] = [452, 463, 466, 469];
/// These have arguments that a filter can't see. Libraries do without them.
const ABSENT_CALLS: [c_long; 3] = [libc::SYS_clone3, libc::SYS_openat2, libc::SYS_io_uring_setup];
/// These reach other processes.
const REACHING_CALLS: [c_long; 2] = [libc::SYS_socket, libc::SYS_kill];
#[rustfmt::skip]
const CHANGING_CALLS: &[c_long] = {
    use libc::*;
    &[
        SYS_execve, SYS_execveat, SYS_truncate, SYS_unlinkat, SYS_renameat2, SYS_mkdirat, SYS_mknodat, SYS_linkat,
        SYS_symlinkat, SYS_fchmod, SYS_fchmodat, SYS_fchown, SYS_fchownat, SYS_utimensat, SYS_setxattr, SYS_lsetxattr,
        SYS_fsetxattr, SYS_removexattr, SYS_lremovexattr, SYS_fremovexattr,
    ]
};
#[rustfmt::skip]
#[cfg(target_arch = "x86_64")]
const OLDER_CHANGING_CALLS: &[c_long] = {
    use libc::*;
    &[
        SYS_fork, SYS_vfork, SYS_creat, SYS_unlink, SYS_rename, SYS_renameat, SYS_mkdir, SYS_rmdir, SYS_mknod, SYS_link,
        SYS_symlink, SYS_chmod, SYS_chown, SYS_lchown, SYS_utime, SYS_utimes, SYS_futimesat,
    ]
};
/// `renameat`.
#[cfg(not(target_arch = "x86_64"))]
const OLDER_CHANGING_CALLS: &[c_long] = &[38];

/// What becomes of an attempt to change a file, or to start a process.
#[derive(Clone, Copy)]
pub enum Changes<'a> {
    /// It ends the process.
    Fatal,
    /// It works in and round these folders, but nobody else sees that. This takes a namespace, and Landlock.
    PrivateIn(&'a [PathBuf]),
}

/// What a confined process can tell of its confinement.
pub struct Confinement {
    has_view: bool,
    /// What stands in for the files that were open for writing. Each has the time 0 until it is written.
    copies: Vec<File>,
}

impl Confinement {
    /// Whether nothing has yet had to stand in for the real thing.
    pub fn was_not_felt(&self) -> bool {
        let is_unwritten = |copy: &File| copy.metadata().and_then(|it| it.modified()).is_ok_and(|it| it == UNIX_EPOCH);
        !self.has_view && self.copies.iter().all(is_unwritten)
    }
}

/// For a process that has one thread. It may still write to `kept`.
pub fn confine(changes: Changes, kept: RawFd) -> Result<Confinement> {
    // With exactly this limit no core is dumped, not even to a pipe. It fails only where the limit is 0.
    _ = setrlimit(Resource::RLIMIT_CORE, 1, 1);
    for signal in 1..32 {
        // SAFETY: the default action runs no code.
        unsafe { libc::signal(signal, libc::SIG_DFL) };
    }
    protect_shared_memory()?;
    let copies = replace_descriptors(kept)?;
    _ = setrlimit(Resource::RLIMIT_FSIZE, LARGEST_FILE, LARGEST_FILE);
    filter(always(&ABSENT_CALLS), SeccompAction::Errno(libc::ENOSYS as u32))?;
    match changes {
        Changes::Fatal => end_at_a_change()?,
        Changes::PrivateIn(folders) => keep_changes_private(folders)?,
    }
    Ok(Confinement { has_view: matches!(changes, Changes::PrivateIn(_)), copies })
}

fn keep_changes_private(folders: &[PathBuf]) -> Result<()> {
    // The C library asks for a local socket whenever it looks a user up, and does without one.
    let is_remote = SeccompCondition::new(0, SeccompCmpArgLen::Dword, Ne, libc::AF_UNIX as u64)?;
    filter([(libc::SYS_socket, vec![SeccompRule::new(vec![is_remote])?])].into(), SeccompAction::KillProcess)?;
    filter(always(&REACHING_CALLS), SeccompAction::Errno(libc::ENOSYS as u32))?;
    let view = PrivateView::in_memory(folders, LARGEST_FILE)?;
    // A read-only mount stops no write to a pipe or a device, nor one through `/dev/fd`, which leads out of the view.
    let writes = AccessFs::from_write(ABI::V3);
    let rules = path_beneath_rules(view.covered().chain([Path::new("/dev/null")]), writes);
    let status = Ruleset::default().handle_access(writes)?.create()?.add_rules(rules)?.restrict_self()?;
    ensure!(status.ruleset != RulesetStatus::NotEnforced);
    Ok(())
}

/// A write to a mapped file then ends the process.
fn protect_shared_memory() -> Result<()> {
    for line in String::from_utf8_lossy(&fs::read("/proc/self/maps")?).lines() {
        if let [start, end, "rw-s" | "-w-s" | "rwxs"] =
            Vec::from_iter(line.splitn(2, '-').flat_map(|it| it.split(' ')).take(3))[..]
        {
            let (start, end) = (usize::from_str_radix(start, 16)?, usize::from_str_radix(end, 16)?);
            // SAFETY: the pages stay mapped, and keep their bytes.
            ensure!(unsafe { libc::mprotect(start as *mut _, end - start, libc::PROT_READ) } == 0);
        }
    }
    Ok(())
}

/// The parent shares each descriptor's position and locks, and whatever is at its other end.
fn replace_descriptors(kept: RawFd) -> Result<Vec<File>> {
    let names = fs::read_dir("/proc/self/fd")?.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    let mut numbers: Vec<RawFd> = names.collect();
    // SAFETY: the call only looks. The listing's own descriptor is closed by now.
    numbers.retain(|&number| number != kept && unsafe { libc::fcntl(number, libc::F_GETFD) } >= 0);
    let mut copies = Vec::new();
    for number in numbers {
        // SAFETY: it is open, and there is no other thread to close it.
        let new = stand_in(unsafe { BorrowedFd::borrow_raw(number) }, &mut copies)?;
        let flags = if number > libc::STDERR_FILENO { libc::O_CLOEXEC } else { 0 };
        // SAFETY: the number stays open for its owner.
        ensure!(unsafe { libc::dup3(new.as_raw_fd(), number, flags) } >= 0);
    }
    Ok(copies)
}

fn stand_in(old: BorrowedFd, copies: &mut Vec<File>) -> Result<OwnedFd> {
    let (status, flags) = (fstat(old)?, OFlag::from_bits_truncate(fcntl(old, FcntlArg::F_GETFL)?));
    let (kind, access) = (SFlag::from_bits_truncate(status.st_mode & libc::S_IFMT), flags & OFlag::O_ACCMODE);
    let has_bytes = kind == SFlag::S_IFREG || (kind == SFlag::S_IFCHR && access == OFlag::O_RDONLY);
    let mut copy_of = |bytes: &mut dyn io::Read| -> Result<File> {
        let mut copy = File::from(memfd_create("copy", MFdFlags::empty())?);
        io::copy(bytes, &mut copy)?;
        fcntl(&copy, FcntlArg::F_SETFL(flags & OFlag::O_APPEND))?;
        copy.set_modified(UNIX_EPOCH)?;
        copies.push(copy.try_clone()?);
        Ok(copy)
    };
    if matches!(old.as_raw_fd(), 1 | 2) {
        return Ok(File::options().write(true).open("/dev/null")?.into());
    } else if has_bytes && access == OFlag::O_WRONLY {
        return Ok(copy_of(&mut io::empty())?.into());
    }
    let Some(Ok(mut file)) = has_bytes.then(|| File::open(format!("/proc/self/fd/{}", old.as_raw_fd()))) else {
        // To read this fails, and to write it ends the process.
        return Ok(io::pipe()?.1.into());
    };
    if access == OFlag::O_RDWR && status.st_size <= LARGEST_COPY {
        file = copy_of(&mut file)?;
    }
    if let Ok(position) = lseek(old, 0, Whence::SeekCur) {
        file.seek(SeekFrom::Start(position as u64))?;
    }
    Ok(file.into())
}

fn end_at_a_change() -> Result<()> {
    let masked = |argument, mask: i32, value: i32| {
        let condition = SeccompCondition::new(argument, SeccompCmpArgLen::Dword, MaskedEq(mask as u64), value as u64);
        SeccompRule::new(vec![condition?])
    };
    let writing = |argument| -> Result<Vec<_>, _> {
        [libc::O_WRONLY, libc::O_RDWR, libc::O_CREAT, libc::O_TRUNC]
            .map(|it| masked(argument, it, it))
            .into_iter()
            .collect()
    };
    let mut rules = always(&[CHANGING_CALLS, OLDER_CHANGING_CALLS, &RECENT_CALLS, &REACHING_CALLS].concat());
    rules.insert(libc::SYS_clone, vec![masked(0, libc::CLONE_THREAD, 0)?]);
    rules.insert(libc::SYS_openat, writing(2)?);
    #[cfg(target_arch = "x86_64")]
    rules.insert(libc::SYS_open, writing(1)?);
    filter(rules, SeccompAction::KillProcess)
}

fn always(calls: &[c_long]) -> BTreeMap<c_long, Vec<SeccompRule>> {
    calls.iter().map(|&call| (call, Vec::new())).collect()
}

fn filter(rules: BTreeMap<c_long, Vec<SeccompRule>>, action: SeccompAction) -> Result<()> {
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, action, std::env::consts::ARCH.try_into()?)?;
    Ok(seccompiler::apply_filter(&BpfProgram::try_from(filter)?)?)
}
