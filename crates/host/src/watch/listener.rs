//! Takes a program's calls from the kernel. Each has a thread to itself, so one that waits for a file system holds up no other.

use std::collections::HashMap;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};
use std::{mem, thread};

use nix::errno::Errno;
use nix::libc::{self, seccomp_notif};
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, sigaction};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::Pid;

use super::calls::{Call, Use};
use super::signals::Handlers;
use crate::process::has_a_signal;

/// A signal waits this long for the look at a path. Then each step of the look is broken off, at this pace.
const PATIENCE: Duration = Duration::from_secs(2);
const BREAK_EVERY: Duration = Duration::from_millis(20);
const BREAK: Signal = Signal::SIGVTALRM;

/// Gets each use before it happens, or what the program has done to go unheard. An error is the call's result.
pub(crate) trait Hear: Fn(Result<Use, &'static str>) -> Result<(), Errno> + Send + Sync + 'static {}
impl<T: Fn(Result<Use, &'static str>) -> Result<(), Errno> + Send + Sync + 'static> Hear for T {}

struct Listener<H> {
    kernel: OwnedFd,
    hear: H,
    handlers: Handlers,
    /// How many threads are free to take a call.
    idle: AtomicUsize,
    /// The calls that are being heard.
    open: Mutex<HashMap<u64, Look>>,
}

#[derive(Clone, Copy)]
struct Look {
    caller: u32,
    looker: Pid,
    since: Instant,
}

/// Listens until the last process has ended.
pub(super) fn listen(kernel: OwnedFd, hear: impl Hear) {
    const SYNC_WAKE_UP: u64 = 1;
    // SAFETY: this request takes a number. From Linux 6.6 it keeps both sides on one core.
    unsafe { libc::ioctl(kernel.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SET_FLAGS, SYNC_WAKE_UP) };
    let (handlers, idle, open) = Default::default();
    let listener = Arc::new(Listener { kernel, hear, handlers, idle, open });
    if !listener.add_thread() {
        return listener.take_calls();
    }
    let nothing = SigAction::new(SigHandler::Handler(do_nothing), SaFlags::empty(), SigSet::empty());
    // SAFETY: the handler does nothing.
    _ = unsafe { sigaction(BREAK, &nothing) };
    while !listener.has_ended() {
        thread::sleep(if listener.pass_signals_on() { BREAK_EVERY } else { PATIENCE / 2 });
    }
}

extern "C" fn do_nothing(_: i32) {}

impl<H: Hear> Listener<H> {
    fn add_thread(self: &Arc<Self>) -> bool {
        let listener = self.clone();
        thread::Builder::new().name("watch".into()).spawn(move || listener.take_calls()).is_ok()
    }

    fn take_calls(self: Arc<Self>) {
        let looker = rustix::thread::gettid();
        loop {
            // SAFETY: it holds only numbers.
            let mut told: seccomp_notif = unsafe { mem::zeroed() };
            self.idle.fetch_add(1, Ordering::SeqCst);
            // SAFETY: the request fills a structure of this type. It fails if the caller has been interrupted or killed.
            let is_told =
                unsafe { libc::ioctl(self.kernel.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &mut told) } == 0;
            let was_last = self.idle.fetch_sub(1, Ordering::SeqCst) == 1;
            if !is_told && self.has_ended() {
                return;
            } else if is_told {
                if was_last {
                    self.add_thread();
                }
                self.open.lock().insert(told.id, Look { caller: told.pid, looker, since: Instant::now() });
                let result = Call::of(&told).tell(&self.hear, &self.handlers, || self.waits(told.id));
                self.open.lock().remove(&told.id);
                self.answer(told.id, result);
            }
        }
    }

    /// A call on a silent mount must give way to a signal, as it would unwatched. Says whether one is about to.
    ///
    /// To let the call go on is not enough, since Linux would have it wait for the look at the same name.
    fn pass_signals_on(&self) -> bool {
        let mut late = self.open.lock().clone();
        late.retain(|&id, look| look.since.elapsed() >= PATIENCE && has_a_signal(look.caller) && self.waits(id));
        for look in late.values() {
            _ = (self.hear)(Err("had a signal while a file system gave no answer"));
            // SAFETY: the call takes numbers, and the signal has a handler.
            unsafe { libc::syscall(libc::SYS_tgkill, std::process::id(), look.looker.as_raw_pid(), BREAK as i32) };
        }
        !late.is_empty()
    }

    fn has_ended(&self) -> bool {
        let mut waits = [PollFd::new(&self.kernel, PollFlags::empty())];
        poll(&mut waits, Some(&Timespec::default())).is_ok() && waits[0].revents().contains(PollFlags::HUP)
    }

    fn waits(&self, id: u64) -> bool {
        // SAFETY: the request reads one number.
        unsafe { libc::ioctl(self.kernel.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_ID_VALID, &id) == 0 }
    }

    fn answer(&self, id: u64, result: Result<(), Errno>) {
        let (error, flags) = match result {
            Ok(()) => (0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32),
            Err(error) => (-(error as i32), 0),
        };
        let answer = libc::seccomp_notif_resp { id, val: 0, error, flags };
        // SAFETY: the request reads a structure of this type.
        unsafe { libc::ioctl(self.kernel.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &answer) };
    }
}
