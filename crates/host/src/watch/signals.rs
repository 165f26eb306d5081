//! Makes a signal do to each call what it would do unwatched, with no process traced.
//!
//! The kernel takes the wait for the listener for a blocked call, so `stat` could fail with `EINTR`, and `exists` would say no.
//! So every handler gets `SA_RESTART` as it is set. When one returns that was set without it, and the call to be restarted
//! is one that really waits, such as a `read` of a pipe, that call gets its `EINTR` after all.
//! `journal/signals-under-the-watch.md` has the other ways.

use std::collections::HashMap;
use std::os::unix::fs::FileTypeExt;
use std::{fs, io};

use nix::libc::{self, c_long};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};

use super::calls::Call;

/// `SA_EXPOSE_TAGBITS`, which Linux keeps and which does nothing on x86-64. It marks an `SA_RESTART` as ours, for a program
/// that saves an action and sets it again later.
const OURS: u64 = 0x800;
const SYSCALL: [u8; 2] = [0x0f, 0x05];
/// Places in the frame that a handler returns to, in words of 8 bytes.
const R10: usize = 7;
const R11: usize = 8;
const RDI: usize = 13;
const RSI: usize = 14;
const RDX: usize = 17;
const RAX: usize = 18;
const RCX: usize = 19;
const RIP: usize = 21;
const FLAGS: usize = 22;
const SIGNAL: usize = 38;
/// So many threads' last questions are remembered.
const REMEMBERED: usize = 1 << 10;

/// The limit in which each process holds a cleared bit for each handler that breaks calls off. Threads share it and forks
/// inherit it, just as they do handlers. It stays far too large to bind.
pub(super) fn limit_for_marks() -> Option<u32> {
    let limits = [Resource::Rttime, Resource::Rss];
    limits.into_iter().find(|it| getrlimit(*it).maximum.is_none()).map(|it| it as u32)
}

/// SIGKILL has no handler, and its bit is a high one.
fn bit_of(signal: i32) -> u64 {
    if (1..=64).contains(&signal) && signal != libc::SIGKILL { 1 << (64 - signal) } else { 0 }
}

/// Gives a process new marks, if any, and returns those that it had.
fn marks(thread: u32, new: Option<u64>) -> io::Result<u64> {
    let limit = limit_for_marks().ok_or(io::ErrorKind::Unsupported)?;
    let (new, mut old) = (new.map(|marks| [marks, u64::MAX]), [0_u64; 2]);
    let new = new.as_ref().map_or(std::ptr::null(), |it| it.as_ptr());
    // SAFETY: the call reads and fills pairs of numbers.
    nix::errno::Errno::result(unsafe { libc::syscall(libc::SYS_prlimit64, thread, limit, new, old.as_mut_ptr()) })?;
    Ok(old[0])
}

/// The signal whose action each thread has just asked for.
#[derive(Default)]
pub(super) struct Handlers(Mutex<HashMap<u32, i32>>);

impl Handlers {
    /// Before `rt_sigaction`. `waits` says whether the call still does.
    pub fn set(&self, call: &Call, waits: impl Fn() -> bool) -> io::Result<()> {
        let (signal, action) = (call.args[0] as i32, call.args[1]);
        if action == 0 {
            let mut asked = self.0.lock();
            if asked.len() >= REMEMBERED {
                asked.clear();
            }
            asked.insert(call.thread, signal);
            return Ok(());
        }
        // `siginterrupt` asks for the action, and at once sets it as it wants it.
        let is_edit = self.0.lock().remove(&call.thread) == Some(signal);
        let [handler, flags] = call.words(action)?;
        if handler as usize <= libc::SIG_IGN || !waits() {
            return Ok(());
        }
        let breaks_off = flags & libc::SA_RESTART as u64 == 0 || flags & OURS != 0 && !is_edit;
        // Only with `SA_SIGINFO` does the frame name its signal. A handler may ignore the further arguments.
        let new = flags & !OURS | (libc::SA_RESTART | libc::SA_SIGINFO) as u64 | if breaks_off { OURS } else { 0 };
        if new != flags {
            call.write(action + 8, &[new])?;
        }
        let (_one_at_a_time, old) = (self.0.lock(), marks(call.thread, None)?);
        marks(call.thread, Some(if breaks_off { old & !bit_of(signal) } else { old | bit_of(signal) })).map(drop)
    }
}

/// Before `rt_sigreturn`.
pub(super) fn end_handler(call: &Call, waits: impl Fn() -> bool) -> io::Result<()> {
    let breaking = !marks(call.thread, None)?;
    if breaking == 0 {
        return Ok(());
    }
    let frame = loop {
        // It gives the stack's top only once the thread sleeps.
        let state = fs::read_to_string(format!("/proc/{}/syscall", call.thread))?;
        match state.split(' ').nth(7).and_then(|it| u64::from_str_radix(it.strip_prefix("0x")?, 16).ok()) {
            _ if !waits() => return Ok(()),
            Some(top) => break top,
            None => std::thread::yield_now(),
        }
    };
    let mut saved: [u64; SIGNAL + 1] = call.words(frame)?;
    // The instruction leaves its end in `rcx` and the flags in `r11`. For a restart, Linux steps back over it.
    let after = saved[RIP].wrapping_add(SYSCALL.len() as u64);
    let is_restart =
        saved[RCX] == after && saved[R11] == saved[FLAGS] && call.read(saved[RIP], &mut [0; 2])? == SYSCALL;
    let broken =
        Call { args: [saved[RDI], saved[RSI], saved[RDX], saved[R10], 0, 0], number: saved[RAX] as c_long, ..*call };
    if is_restart && breaking & bit_of(saved[SIGNAL] as i32) != 0 && may_wait(&broken) && waits() {
        (saved[RAX], saved[RIP]) = (-libc::EINTR as u64, after);
        call.write(frame + 8 * RAX as u64, &saved[RAX..=RIP])?;
    }
    Ok(())
}

/// Whether it is among the calls that signal(7) lists under `SA_RESTART`, with arguments that let it wait.
///
/// A signal just before such a call can leave the same frame. Its `EINTR` is then one that the program must expect anyway.
fn may_wait(call: &Call) -> bool {
    use libc::*;
    let argument = |index: usize| call.args[index] as i32;
    let is_slow = |index| {
        let place = |folder| format!("/proc/{}/{folder}/{}", call.thread, argument(index));
        let about = fs::read_to_string(place("fdinfo")).unwrap_or_default();
        let flags = about.lines().find_map(|it| i32::from_str_radix(it.strip_prefix("flags:")?.trim(), 8).ok());
        // Pipes, sockets and the like have no path.
        let is_special = |it: fs::Metadata| it.file_type().is_fifo() || it.file_type().is_char_device();
        // The handler may have closed it.
        flags.is_none_or(|it| {
            it & O_NONBLOCK == 0
                && (fs::read_link(place("fd")).is_ok_and(|it| it.is_relative())
                    || fs::metadata(place("fd")).is_ok_and(is_special))
        })
    };
    #[allow(non_upper_case_globals)]
    match call.number {
        SYS_read | SYS_readv | SYS_preadv2 | SYS_write | SYS_writev | SYS_pwritev2 | SYS_sendfile | SYS_tee
        | SYS_vmsplice | SYS_accept | SYS_accept4 | SYS_connect | SYS_recvfrom | SYS_recvmsg | SYS_recvmmsg
        | SYS_sendto | SYS_sendmsg | SYS_sendmmsg => is_slow(0),
        SYS_splice => is_slow(0) || is_slow(2),
        SYS_wait4 => argument(2) & WNOHANG == 0,
        SYS_waitid => argument(3) & WNOHANG == 0,
        SYS_flock => argument(1) & (LOCK_NB | LOCK_UN) == 0,
        SYS_fcntl => matches!(argument(1), F_SETLKW | F_OFD_SETLKW),
        SYS_futex => matches!(argument(1) & FUTEX_CMD_MASK, FUTEX_WAIT | FUTEX_WAIT_BITSET),
        SYS_mq_timedsend | SYS_mq_timedreceive => true,
        _ => call.opened_to_wait().is_some_and(|path| fs::metadata(path).is_ok_and(|it| it.file_type().is_fifo())),
    }
}
