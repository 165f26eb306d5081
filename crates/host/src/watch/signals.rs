//! Keeps a signal from failing a call that only waits for the listener.
//!
//! The kernel takes that wait for a blocked call, so `stat` could fail with `EINTR`, and `exists` would say no. Most handlers
//! simply get `SA_RESTART`. But an alarm must still break off a `read`. So a process that sets such a handler is traced
//! until its next `exec`, and each of its signals restarts the heard calls alone. `journal/hearing-what-a-program-opens.md` has the other ways.

use std::collections::HashSet;
use std::sync::mpsc;
use std::{fs, io, mem};

use nix::errno::Errno;
use nix::libc;
use rustix::process::{Pid, Signal, WaitOptions, WaitStatus};

use crate::process::{children, tracer_of};
use crate::ptrace;

/// What the handler of a signal needs, if it has no `SA_RESTART`.
pub(super) enum Remedy {
    /// The signal asks the process to end.
    None,
    Restart,
    Trace,
}

impl Remedy {
    pub fn for_signal(signal: i32) -> Self {
        match signal {
            libc::SIGHUP | libc::SIGINT | libc::SIGQUIT | libc::SIGTERM => Self::None,
            libc::SIGALRM | libc::SIGUSR1 | libc::SIGUSR2 => Self::Trace,
            _ if signal >= libc::SIGRTMIN() => Self::Trace,
            // Shells and debuggers have such handlers, and a debugger must trace its children itself.
            _ => Self::Restart,
        }
    }
}

type Request = (u32, mpsc::Sender<bool>);

/// The listener's means of having a process traced.
pub(super) struct Requests(mpsc::Sender<Request>);

impl Requests {
    /// Says whether the process of this thread is now traced.
    pub fn trace(&self, thread: u32) -> bool {
        let (reply, answer) = mpsc::channel();
        _ = self.0.send((thread, reply));
        _ = rustix::process::kill_process(rustix::process::getpid(), Signal::CHILD);
        answer.recv() == Ok(true)
    }
}

/// Does the waiting of a supervisor's first thread, which is told of its children and of the processes that it traces alike.
#[derive(Default)]
pub(crate) struct Tracer {
    requests: Option<mpsc::Receiver<Request>>,
    has_traced: bool,
}

impl Tracer {
    pub(super) fn requests(&mut self) -> Requests {
        let (requests, received) = mpsc::channel();
        self.requests = Some(received);
        Requests(requests)
    }

    /// The next child that has ended. SIGCHLD says when to call this again.
    pub fn wait(&mut self, blocks: bool) -> io::Result<Option<(Pid, WaitStatus)>> {
        loop {
            for (thread, reply) in self.requests.iter().flat_map(mpsc::Receiver::try_iter) {
                self.has_traced = true;
                _ = reply.send(seize_process(thread));
            }
            // SAFETY: all zeros are a valid `siginfo_t`.
            let mut event: libc::siginfo_t = unsafe { mem::zeroed() };
            let looks = libc::WEXITED | libc::WNOWAIT | if blocks { 0 } else { libc::WNOHANG };
            // SAFETY: the call fills that in, with a process id or with none.
            let pid =
                unsafe { Errno::result(libc::waitid(libc::P_ALL, 0, &mut event, looks)).map(|_| event.si_pid()) }?;
            let Some(pid) = Pid::from_raw(pid) else { return Ok(None) };
            // A traced thread or grandchild is reported too.
            let is_child = !self.has_traced || children().contains(&pid);
            match rustix::process::waitpid(Some(pid), WaitOptions::NOHANG)? {
                Some((_, status)) if status.stopped() => go_on(pid.as_raw_pid() as u32, status.as_raw()),
                Some(ended) if is_child => return Ok(Some(ended)),
                _ => {}
            }
        }
    }
}

/// Begins to trace all threads of a process, and those that it starts. That fails under a debugger.
fn seize_process(thread: u32) -> bool {
    const FOLLOWS: i32 = libc::PTRACE_O_TRACECLONE | libc::PTRACE_O_TRACEFORK | libc::PTRACE_O_TRACEEXEC;
    let is_ours = |thread| tracer_of(thread) == Some(std::process::id());
    if is_ours(thread) {
        return true;
    }
    let mut tried = HashSet::new();
    loop {
        let tasks = fs::read_dir(format!("/proc/{thread}/task")).into_iter().flatten().flatten();
        let threads = tasks.filter_map(|task| task.file_name().to_str()?.parse().ok());
        let new = threads.filter(|it| tried.insert(*it));
        if new.filter(|it| ptrace::request(libc::PTRACE_SEIZE, *it, FOLLOWS as usize)).count() == 0 {
            return is_ours(thread);
        }
    }
}

/// Has a traced thread do what it would have done untraced.
fn go_on(thread: u32, status: i32) {
    match (status >> 16, libc::WSTOPSIG(status)) {
        (0, signal) => {
            #[cfg(target_arch = "x86_64")]
            restart_heard_call(thread);
            ptrace::request(libc::PTRACE_CONT, thread, signal as usize)
        }
        (libc::PTRACE_EVENT_EXEC, _) => ptrace::request(libc::PTRACE_DETACH, thread, 0),
        (libc::PTRACE_EVENT_STOP, signal) if signal != libc::SIGTRAP => ptrace::request(libc::PTRACE_LISTEN, thread, 0),
        _ => ptrace::request(libc::PTRACE_CONT, thread, 0),
    };
}

#[cfg(target_arch = "x86_64")]
fn restart_heard_call(thread: u32) {
    /// The kernel's own results: restart if the handler has `SA_RESTART`, and restart in any case.
    const ERESTARTSYS: u64 = -512_i64 as u64;
    const ERESTARTNOINTR: u64 = -513_i64 as u64;
    if let Some(it) = ptrace::registers(thread).filter(|it| it.rax == ERESTARTSYS)
        && super::calls::waits_only_to_be_heard(
            thread,
            it.orig_rax as i32,
            [it.rdi, it.rsi, it.rdx, it.r10, it.r8, it.r9],
        )
    {
        ptrace::set_registers(thread, &libc::user_regs_struct { rax: ERESTARTNOINTR, ..it });
    }
}
