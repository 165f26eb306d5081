//! Outliving SIGTERM. Slurm sends it to every process of a job, and the node's agent needs the node for a last save.
//!
//! That is safe only if the signal can't have changed what a kernel computes. It could have killed a child whose output a
//! kernel is reading, or run a handler of the program's own. So a node with either dies of it, and its work is undone.
//!
//! A child may get its signal well before the node. So once one has ended, the node vouches for nothing for a while.
//!
//! A program's own handler replaces the one for SIGTERM. So the node's supervisor follows that signal with SIGPWR, which
//! has the same handler here, and kills any process that is not yet a node.

use std::mem::zeroed;
use std::ptr::{null, null_mut};
use std::sync::atomic::{AtomicI32, AtomicI64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// How long after its child a node may get the same SIGTERM.
const GAP: Duration = Duration::from_secs(5);
static LAST_END: Mutex<LastEnd> = Mutex::new(LastEnd { used: 0, seen_at: None });

/// What all ended children have used, and when that was first seen.
struct LastEnd {
    used: i64,
    seen_at: Option<Instant>,
}

impl LastEnd {
    /// Takes in a new look, and says how much of the gap is left.
    fn doubt_left(&mut self, used: i64, now: Instant) -> Duration {
        if used > self.used {
            *self = Self { used, seen_at: Some(now) };
        }
        self.seen_at.map_or(Duration::ZERO, |at| (at + GAP).saturating_duration_since(now))
    }
}

/// The node's process id, and what its children had used when it became a node.
static NODE: AtomicI64 = AtomicI64::new(0);
static CHILDREN_AT_START: AtomicI64 = AtomicI64::new(0);

/// 0 without an [`OwnChild`], and -1 with one, until a signal puts its number here.
static PUT_OFF: AtomicI32 = AtomicI32::new(0);

/// A child that Ledgerline has forked, and on which no tile depends. There is one at a time.
///
/// It and its process group end when this is dropped. It then leaves no sign that the node has had a child.
pub struct OwnChild(libc::pid_t);

impl OwnChild {
    /// For the process with this id, right after the fork.
    pub fn adopt(id: libc::pid_t) -> Self {
        PUT_OFF.store(-1, Relaxed);
        Self(id)
    }

    /// Its process id.
    pub fn id(&self) -> libc::pid_t {
        self.0
    }

    /// Whether a signal waits for it to go. Until then the node can't tell whether it has other children.
    pub fn is_in_the_way(&self) -> bool {
        PUT_OFF.load(Relaxed) > 0
    }

    /// Never waits.
    pub fn has_ended(&self) -> bool {
        self.look(libc::WNOHANG)
    }

    fn look(&self, flags: i32) -> bool {
        // SAFETY: all zeros are a valid `siginfo_t`, which the call fills in. It reaps nothing.
        unsafe {
            let mut info: libc::siginfo_t = zeroed();
            match libc::waitid(libc::P_PID, self.0 as _, &mut info, libc::WEXITED | libc::WNOWAIT | flags) {
                0 => info.si_pid() != 0,
                _ => *libc::__errno_location() != libc::EINTR,
            }
        }
    }
}

impl Drop for OwnChild {
    fn drop(&mut self) {
        // SAFETY: a signal to another process touches no memory. The id is the child's until it is reaped.
        [self.0, -self.0].into_iter().for_each(|id| _ = unsafe { libc::kill(id, libc::SIGKILL) });
        while !self.look(0) {}
        let (last_end, before) = (LAST_END.lock(), use_by_children());
        // SAFETY: the call is given nothing to write to.
        unsafe { libc::waitpid(self.0, null_mut(), 0) };
        CHILDREN_AT_START.fetch_add(use_by_children() - before, Relaxed);
        drop(last_end);
        if let signal @ 1.. = PUT_OFF.swap(0, Relaxed) {
            on_notice(signal);
        }
    }
}

/// Has this process outlive SIGTERM while that is safe. Its children still die of it, which they would not if it were
/// ignored or blocked.
pub fn outlive_sigterm() {
    NODE.store(std::process::id().into(), Relaxed);
    CHILDREN_AT_START.store(use_by_children(), Relaxed);
    // SAFETY: the action and the set are fully initialised, and the handler makes only calls that are safe in one.
    unsafe {
        let (mut action, mut power): (libc::sigaction, libc::sigset_t) = (zeroed(), zeroed());
        (action.sa_sigaction, action.sa_flags) = (our_handler(), libc::SA_RESTART | libc::SA_ONSTACK);
        for signal in [libc::SIGTERM, libc::SIGPWR].into_iter().filter(|&it| handler_of(it) == libc::SIG_DFL) {
            libc::sigaction(signal, &action, null_mut());
        }
        libc::sigaddset(&mut power, libc::SIGPWR);
        libc::pthread_sigmask(libc::SIG_UNBLOCK, &power, null_mut());
    }
}

/// Returns once a SIGTERM that has ended one of the node's children would have ended the node too.
pub fn await_own_signal() {
    std::thread::sleep(note_ended_children());
}

/// Call it often, so that the gap counts from about a child's end. Says how much of it is left.
pub fn note_ended_children() -> Duration {
    let mut last_end = LAST_END.lock();
    let used = if NODE.load(Relaxed) == 0 { 0 } else { use_by_children() - CHILDREN_AT_START.load(Relaxed) };
    last_end.doubt_left(used, Instant::now())
}

fn our_handler() -> libc::sighandler_t {
    on_notice as extern "C" fn(i32) as usize
}

fn handler_of(signal: i32) -> libc::sighandler_t {
    // SAFETY: all zeros are a valid `sigaction`, and without a new action the call only fills in the old one.
    unsafe {
        let mut action: libc::sigaction = zeroed();
        libc::sigaction(signal, null(), &mut action);
        action.sa_sigaction
    }
}

/// A number that grows with every child that has ended and been waited for.
fn use_by_children() -> i64 {
    // SAFETY: all zeros are a valid `rusage`, which the call fills in.
    unsafe {
        let mut usage: libc::rusage = zeroed();
        libc::getrusage(libc::RUSAGE_CHILDREN, &mut usage);
        usage.ru_minflt + usage.ru_nvcsw + usage.ru_nivcsw
    }
}

/// Whether it has a child, or has had one since it became a node. The child may have been signalled first.
fn has_had_children() -> bool {
    // SAFETY: all zeros are a valid `siginfo_t`, and these flags neither wait nor reap.
    let has_child =
        unsafe { libc::waitid(libc::P_ALL, 0, &mut zeroed(), libc::WEXITED | libc::WNOHANG | libc::WNOWAIT) == 0 };
    // Children leave no trace while SIGCHLD is ignored.
    has_child || use_by_children() != CHILDREN_AT_START.load(Relaxed) || handler_of(libc::SIGCHLD) == libc::SIG_IGN
}

extern "C" fn on_notice(signal: i32) {
    // SAFETY: these calls are safe in a handler, and touch no memory but this thread's `errno`, which is put back.
    unsafe {
        let errno = *libc::__errno_location();
        // A child that was forked and has not started another program inherits this handler.
        let is_node = i64::from(libc::getpid()) == NODE.load(Relaxed);
        let is_put_off = || PUT_OFF.fetch_update(Relaxed, Relaxed, |it| (it != 0).then_some(signal)).is_ok();
        if !is_node || handler_of(libc::SIGTERM) != our_handler() || (!is_put_off() && has_had_children()) {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
        *libc::__errno_location() = errno;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The signal that ends a forked process which does this, if any.
    fn end_of(body: impl FnOnce()) -> Option<i32> {
        let mut status = 0;
        // SAFETY: the child makes only calls that are safe after a fork, and the parent waits for it.
        unsafe {
            let child = libc::fork();
            if child == 0 {
                body();
                libc::_exit(0);
            }
            libc::waitpid(child, &mut status, 0);
        }
        libc::WIFSIGNALED(status).then_some(libc::WTERMSIG(status))
    }

    /// How a node ends that does this and then gets notice.
    fn end_of_node(body: impl FnOnce()) -> Option<i32> {
        end_of(|| {
            outlive_sigterm();
            body();
            // SAFETY: raising a signal touches no memory.
            [libc::SIGTERM, libc::SIGPWR].into_iter().for_each(|signal| _ = unsafe { libc::raise(signal) });
        })
    }

    #[test]
    fn a_node_outlives_sigterm_unless_it_has_had_a_child_or_handles_the_signal_itself() {
        assert_eq!(end_of_node(|| {}), None);
        assert_eq!(end_of_node(|| _ = end_of(|| {})), Some(libc::SIGTERM));
        // SAFETY: this only changes a signal's action, in a process that is about to end.
        assert_eq!(end_of_node(|| _ = unsafe { libc::signal(libc::SIGTERM, libc::SIG_IGN) }), Some(libc::SIGPWR));
    }

    #[test]
    fn a_child_of_ledgerlines_own_does_not_count_and_hides_no_other() {
        let with_own_child = |meanwhile: fn()| {
            // SAFETY: the child only waits to be killed.
            let child = match unsafe { libc::fork() } {
                0 => loop {
                    std::thread::sleep(GAP);
                },
                id => OwnChild::adopt(id),
            };
            meanwhile();
            // SAFETY: raising a signal touches no memory.
            unsafe { libc::raise(libc::SIGTERM) };
            assert!(child.is_in_the_way() && !child.has_ended());
        };
        assert_eq!(end_of_node(|| with_own_child(|| {})), None);
        assert_eq!(end_of(|| (outlive_sigterm(), with_own_child(|| _ = end_of(|| {}))).1), Some(libc::SIGTERM));
    }

    #[test]
    fn the_wait_counts_from_the_end_of_the_last_child() {
        let (mut last, start) = (LastEnd { used: 0, seen_at: None }, Instant::now());
        let looks = [(0, 0), (7, 1), (7, 3), (7, 60), (9, 61), (7, 62)];
        let waits = looks.map(|(used, at)| last.doubt_left(used, start + Duration::from_secs(at)).as_secs());
        assert_eq!(waits, [0, 5, 3, 0, 5, 4]);
    }

    #[test]
    fn a_forked_child_of_a_node_dies_of_sigterm() {
        let passes_end_on = || {
            outlive_sigterm();
            // SAFETY: raising a signal touches no memory.
            let end = end_of(|| _ = unsafe { libc::raise(libc::SIGTERM) });
            // SAFETY: likewise.
            end.into_iter().for_each(|_| _ = unsafe { libc::raise(libc::SIGKILL) });
        };
        assert_eq!(end_of(passes_end_on), Some(libc::SIGKILL));
    }
}
