//! The async runtime of the commands that start processes, and the signals that ask them to stop.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use tokio::signal::unix::{Signal, SignalKind, signal};

/// Relaying messages takes few threads, and the nodes need the cores.
const THREADS: usize = 4;
/// How long a thread for blocking work may stay unused. They take turns, so with a longer time an agent's few checks of
/// its disk would keep all that it ever needed alive.
const IDLE_THREAD: Duration = Duration::from_secs(1);

/// The name of the signal that is a notice: it asks for a last save before the stop.
pub const NOTICE_SIGNAL: &str = "SIGTERM";
/// How long that may take by default. Slurm and some clouds kill after 30 s.
pub const NOTICE: Duration = Duration::from_secs(25);

/// A new runtime, with at most this many threads that don't block.
pub fn runtime(most: usize) -> std::io::Result<tokio::runtime::Runtime> {
    // A parent that ignores SIGCHLD passes that on. The kernel would then neither tell of a child's end nor keep its status.
    if is_ignored(libc::SIGCHLD) {
        // SAFETY: restoring a signal's default action touches no memory.
        unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) };
    }
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(most.clamp(1, THREADS))
        .thread_keep_alive(IDLE_THREAD)
        .enable_all()
        .build()
}

/// Runs `work`, and returns without waiting for the blocking work that it has abandoned.
pub fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = runtime(THREADS)?;
    let result = runtime.block_on(work);
    runtime.shutdown_background();
    result
}

/// While this exists, SIGINT, SIGTERM, SIGQUIT and SIGHUP no longer end the process.
pub struct Stop(Vec<(Signal, &'static str)>);

impl Stop {
    /// Starts to listen. Must be called within [`block_on`].
    pub fn new() -> std::io::Result<Self> {
        let always = [(libc::SIGINT, "SIGINT"), (libc::SIGTERM, NOTICE_SIGNAL), (libc::SIGQUIT, "SIGQUIT")];
        // Under `nohup` a hang-up must go on being ignored.
        let signals = always.into_iter().chain((!is_ignored(libc::SIGHUP)).then_some((libc::SIGHUP, "SIGHUP")));
        signals
            .map(|(number, name)| Ok((signal(SignalKind::from_raw(number))?, name)))
            .collect::<Result<_, _>>()
            .map(Self)
    }

    /// Waits for a signal, and gives its name.
    pub async fn heard(&mut self) -> &'static str {
        poll_fn(|context| {
            let mut heard =
                self.0.iter_mut().filter_map(|(signal, name)| signal.poll_recv(context).is_ready().then_some(*name));
            heard.next().map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    /// Waits for a signal that is no notice, and calls `on_notice` for each one that is.
    pub async fn heard_urgently(&mut self, mut on_notice: impl FnMut()) -> &'static str {
        loop {
            match self.heard().await {
                NOTICE_SIGNAL => on_notice(),
                other => return other,
            }
        }
    }
}

/// Signals a child, unless it has been waited for.
pub fn send(child: &tokio::process::Child, signal: rustix::process::Signal) -> std::io::Result<()> {
    let pid = child.id().and_then(|pid| rustix::process::Pid::from_raw(pid as i32));
    Ok(pid.map_or(Ok(()), |pid| rustix::process::kill_process(pid, signal))?)
}

/// Has this process, and all that it starts, outlive SIGUSR1 and SIGUSR2.
pub fn ignore_warnings() {
    for signal in [libc::SIGUSR1, libc::SIGUSR2] {
        // SAFETY: ignoring a signal touches no memory.
        unsafe { libc::signal(signal, libc::SIG_IGN) };
    }
}

fn is_ignored(signal: i32) -> bool {
    // SAFETY: all zeros are a valid `sigaction`, and without a new action the call only fills in the old one.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
}
