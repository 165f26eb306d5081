//! The process between a host and a program, which ends all that the program has started.
//!
//! It is a subreaper, so every descendant stays below it, even one that forks twice or starts its own session. When
//! the program ends, the host asks, or the host dies, it kills them all. It then ends as the program did. It also holds
//! the lock of a node's folder, which no descendant ever has, until the last of them is gone, however long that takes.
//!
//! SIGTERM is a notice, which a node may outlive. The supervisor passes it on as SIGPWR, which kills any program but a node
//! that knows itself to be unharmed. If the node dies after a notice, the supervisor ends as if by SIGTERM.

use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use command_fds::{CommandFdExt, FdMapping};
use ledgerline_core::control::printing::{CLOSE_SIGNAL, SUPERVISOR};
use ledgerline_core::control::{CONTROL_FD, LISTENER_FD};
use ledgerline_wire::{descriptors, frame};
use nix::sys::signal::{SigSet, Signal as Awaited};
use rustix::io::Errno;
use rustix::net::RecvFlags;
use rustix::process::{DumpableBehavior, Pid, Signal, WaitOptions};
use serde::{Deserialize, Serialize};
use tokio::io::Interest;

use super::process::{children, die_with_parent};
use super::strays::Mark;
use super::watch::{self, BeHeard};
use super::{Exec, Machine, Overlays};

/// More than the kernel lets a command line and an environment have.
const REQUEST_BYTES: usize = 64 << 20;
/// The longest pause between two looks at descendants that are slow to die.
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

/// It goes over a socket, so that killing processes by their command line spares the supervisor.
#[derive(Serialize, Deserialize)]
struct Request {
    host: i32,
    exec: Exec,
    mark: Mark,
}

/// The program's process id, or the system's error number and message.
type Reply = Result<u32, (Option<i32>, String)>;

/// What a node's supervisor is given.
pub(super) struct Descriptors {
    pub control: OwnedFd,
    pub listener: OwnedFd,
    pub lock: OwnedFd,
    /// Leads to the host's [watch](crate::watch), if the program is to be heard.
    pub watch: Option<OwnedFd>,
}

/// A program under a supervisor. Dropping this kills it and its descendants.
pub struct Supervised {
    supervisor: tokio::process::Child,
    /// Brings the program's status, if the supervisor must stay behind for another user's processes, and then one byte
    /// once it has killed them all.
    socket: tokio::net::UnixStream,
    mark: Mark,
    ended: Option<ExitStatus>,
    /// The program's own process id.
    pub pid: u32,
}

impl Supervised {
    /// Starts `exec` with this process's standard output and error.
    pub async fn start(machine: &Machine, exec: Exec) -> io::Result<Self> {
        Self::start_with(machine, exec, [Stdio::inherit(), Stdio::inherit()], None).await
    }

    /// Starts `exec` with only this process's standard error.
    pub async fn start_quietly(machine: &Machine, exec: Exec) -> io::Result<Self> {
        Self::start_with(machine, exec, [Stdio::null(), Stdio::inherit()], None).await
    }

    pub(super) async fn start_with(
        machine: &Machine,
        exec: Exec,
        [stdout, stderr]: [Stdio; 2],
        node: Option<Descriptors>,
    ) -> io::Result<Self> {
        let (ours, theirs) = UnixStream::pair()?;
        send_descriptors(&ours, node)?;
        ours.set_nonblocking(true)?;
        let socket = tokio::net::UnixStream::from_std(ours)?;
        // This path works even after an upgrade has replaced the file.
        let mut command = tokio::process::Command::new("/proc/self/exe");
        command.arg0(SUPERVISOR).stdin(OwnedFd::from(theirs)).stdout(stdout).stderr(stderr);
        let mark = Mark::new();
        let mut started = Self { supervisor: machine.start(command).await?, socket, mark, ended: None, pid: 0 };
        frame::write_async(&mut started.socket, &Request { host: rustix::process::getpid().as_raw_pid(), exec, mark })
            .await?;
        let reply: Reply = frame::read_async(&mut started.socket, REQUEST_BYTES).await?;
        started.pid = reply.map_err(|(code, why)| code.map_or(io::Error::other(why), io::Error::from_raw_os_error))?;
        Ok(started)
    }

    /// Waits until the program and its descendants are dead, and says how the program ended. Another user's processes,
    /// which nothing here can end, are not waited for.
    pub async fn wait(&mut self) -> io::Result<ExitStatus> {
        if let Some(status) = self.ended {
            return Ok(status);
        }
        let mut raw = [0; 4];
        // The bytes stay in the socket, so this can be cancelled and called again.
        let peek = || Ok(rustix::net::recv(&self.socket, &mut raw, RecvFlags::PEEK | RecvFlags::DONTWAIT)?.0);
        let status = tokio::select! {
            status = self.supervisor.wait() => status?,
            Ok(4) = self.socket.async_io(Interest::READABLE, peek) => ExitStatus::from_raw(i32::from_ne_bytes(raw)),
        };
        if let Ok((0, _)) | Err(_) = rustix::net::recv(&self.socket, &mut raw, RecvFlags::PEEK | RecvFlags::DONTWAIT) {
            let mark = self.mark;
            crate::disk::blocking(move || mark.kill_all()).await;
        }
        Ok(*self.ended.insert(status))
    }

    /// Has the program and its descendants killed.
    pub fn kill(&self) {
        if let Some(supervisor) = self.supervisor.id().and_then(|pid| Pid::from_raw(pid as i32)) {
            let _ = [Signal::HUP, Signal::CONT].map(|signal| rustix::process::kill_process(supervisor, signal));
        }
    }
}

impl Drop for Supervised {
    fn drop(&mut self) {
        self.kill();
    }
}

fn send_descriptors(to: &UnixStream, node: Option<Descriptors>) -> io::Result<()> {
    let all = node.iter().flat_map(|it| [&it.control, &it.listener, &it.lock].into_iter().chain(&it.watch));
    descriptors::send(to, &Vec::from_iter(all.map(AsFd::as_fd)))
}

fn receive_descriptors(from: &UnixStream) -> io::Result<Option<Descriptors>> {
    let mut all = descriptors::receive(from)?.into_iter();
    let [Some(control), Some(listener), Some(lock), watch] = std::array::from_fn(|_| all.next()) else {
        return Ok(None);
    };
    Ok(Some(Descriptors { control, listener, lock, watch }))
}

/// The supervisor's `main`, for a process that was started under the name [`SUPERVISOR`]. Returns the program's exit
/// code.
pub fn supervise() -> io::Result<u8> {
    let awaited = [Awaited::SIGCHLD, Awaited::SIGCONT, Awaited::SIGTERM, Awaited::SIGINT, Awaited::SIGHUP];
    let awaited = SigSet::from_iter(awaited.into_iter().chain([Awaited::try_from(CLOSE_SIGNAL)?]));
    awaited.thread_block()?;
    rustix::thread::set_name(&std::ffi::CString::new(SUPERVISOR)?)?;
    rustix::process::set_child_subreaper(Some(rustix::process::getpid()))?;
    // Only this signal also wakes a supervisor that is stopped when its host dies.
    rustix::process::set_parent_process_death_signal(Some(Signal::CONT))?;

    let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let mut node = receive_descriptors(&socket)?;
    let watch = node.as_mut().and_then(|node| node.watch.take());
    let Request { host, exec, mark } = frame::read(&mut &socket, REQUEST_BYTES)?;
    let (sockets, _lock) = node.map(|it| ([(it.control, CONTROL_FD), (it.listener, LISTENER_FD)], it.lock)).unzip();
    let started = exec.overlays.as_ref().map(Overlays::put_in_place).transpose().and_then(|covers| {
        let be_heard = match covers.flatten() {
            Some(covers) => Some(watch::listen(covers, None)?),
            None => watch.map(watch::listen_for).transpose()?,
        };
        start(exec.command(), mark, sockets.into_iter().flatten(), be_heard)
    });
    let started = started.and_then(|pid| Ok((pid, Tripwire::for_group(pid)?)));
    let reply: Reply = started.as_ref().map(|(pid, _)| *pid).map_err(|error| (error.raw_os_error(), error.to_string()));
    // If the write fails the host is dead, and the loop below notices that.
    let _ = frame::write(&mut &socket, &reply);
    let Ok((Some(program), group)) = started.map(|(pid, group)| (Pid::from_raw(pid as i32), group)) else {
        return Ok(1);
    };

    let (is_node, mut has_notice, mut has_had_orphans, mut is_killed) = (_lock.is_some(), false, false, false);
    let status = loop {
        match rustix::process::wait(if is_killed { WaitOptions::empty() } else { WaitOptions::NOHANG })? {
            Some((pid, status)) if pid == program => break status,
            Some(_) => {
                has_had_orphans = true;
                continue;
            }
            None => {}
        }
        let has_host = || rustix::process::getppid() == Pid::from_raw(host);
        let signal = if has_host() { next_signal(&awaited)? } else { Awaited::SIGHUP };
        has_notice = is_node && (signal == Awaited::SIGTERM || has_notice && signal != Awaited::SIGHUP);
        // The node doesn't know of its daemons, which the notice may have killed.
        if has_notice && signal == Awaited::SIGTERM && !has_had_orphans && children().len() == 1 {
            let _ = rustix::process::kill_process(program, Signal::POWER);
        } else if !matches!(signal, Awaited::SIGCHLD | Awaited::SIGCONT) {
            let _ = rustix::process::kill_process(program, Signal::KILL);
            is_killed = true;
        }
    };
    drop(group);
    let status = ExitStatus::from_raw(if has_notice { Signal::TERM.as_raw() } else { status.as_raw() });
    kill_descendants(|| drop((&socket).write_all(&status.into_raw().to_ne_bytes())));
    let _ = (&socket).write_all(&[0]);
    Ok(end_like(status))
}

/// Waits for a signal. It serves a [`CLOSE_SIGNAL`] itself.
fn next_signal(awaited: &SigSet) -> io::Result<Awaited> {
    loop {
        // SAFETY: all zeros are a valid `siginfo_t`, and the call fills it in. A signal that was queued has a value.
        let (signal, is_queued, value) = unsafe {
            let mut it: nix::libc::siginfo_t = std::mem::zeroed();
            let signal = nix::libc::sigwaitinfo(awaited.as_ref(), &mut it);
            (signal, it.si_code == nix::libc::SI_QUEUE, it.si_value().sival_ptr as u64)
        };
        match signal {
            CLOSE_SIGNAL if is_queued => crate::ptrace::close_in((value >> 32) as u32, value as u32),
            CLOSE_SIGNAL | -1 => {}
            _ => return Ok(Awaited::try_from(signal)?),
        }
    }
}

fn start(
    mut command: Command,
    mark: Mark,
    sockets: impl Iterator<Item = (OwnedFd, i32)>,
    be_heard: Option<BeHeard>,
) -> io::Result<u32> {
    let mappings = sockets.map(|(parent_fd, child_fd)| FdMapping { parent_fd, child_fd });
    die_with_parent(&mut command);
    // SAFETY: no other thread of this process holds a lock, so the closure may allocate.
    unsafe {
        command.pre_exec(move || {
            mark.put_on();
            be_heard.iter().try_for_each(|install| install())?;
            Ok(SigSet::empty().thread_set_mask()?)
        })
    };
    // This comes last, since it may take the numbers of those sockets.
    command.stdin(Stdio::null()).process_group(0).fd_mappings(mappings.collect()).map_err(io::Error::other)?;
    Ok(command.spawn()?.id())
}

/// A pipe whose closing makes the kernel kill a process group, also when this process is itself killed.
///
/// The kernel remembers the group and not its number, which is free for another group once this one is empty.
struct Tripwire {
    _ends: [OwnedFd; 2],
}

impl Tripwire {
    fn for_group(leader: u32) -> io::Result<Self> {
        use nix::libc::{F_SETFL, F_SETOWN, O_ASYNC, SIGKILL, fcntl};
        const F_SETSIG: i32 = 10;
        let (reader, writer) = io::pipe()?;
        let ends: [OwnedFd; 2] = [reader.into(), writer.into()];
        // Whichever end is closed first, the other sends the signal.
        for end in &ends {
            for (command, value) in [(F_SETOWN, -(leader as i32)), (F_SETSIG, SIGKILL), (F_SETFL, O_ASYNC)] {
                // SAFETY: the descriptor is open, and these commands take a number.
                nix::errno::Errno::result(unsafe { fcntl(end.as_raw_fd(), command, value) })?;
            }
        }
        Ok(Self { _ends: ends })
    }
}

/// Kills this process's children until it has none. Each one's death makes its own children this process's.
///
/// It calls `only_foreign` once if all that are left belong to another user, and can't be killed.
fn kill_descendants(only_foreign: impl FnOnce()) {
    let (mut last_death, mut only_foreign) = (Instant::now(), Some(only_foreign));
    loop {
        match rustix::process::wait(WaitOptions::NOHANG) {
            Ok(Some(_)) => last_death = Instant::now(),
            Ok(None) => {
                let kills = Vec::from_iter(children().into_iter().map(|child| {
                    let _ = rustix::process::kill_process_group(child, Signal::KILL);
                    rustix::process::kill_process(child, Signal::KILL)
                }));
                let are_foreign = !kills.is_empty() && kills.iter().all(|kill| *kill == Err(Errno::PERM));
                only_foreign.take_if(|_| are_foreign).into_iter().for_each(|tell| tell());
                std::thread::sleep((last_death.elapsed() / 10).clamp(Duration::from_millis(1), LONGEST_PAUSE));
            }
            Err(_) => return,
        }
    }
}

/// Dies of the signal that killed the program, or else returns its exit code.
fn end_like(status: ExitStatus) -> u8 {
    if let Some(signal) = status.signal() {
        // The program's core dump is the only one worth having.
        let _ = rustix::process::set_dumpable_behavior(DumpableBehavior::NotDumpable);
        let _ = SigSet::empty().thread_set_mask();
        // SAFETY: restoring a signal's default action and raising it touch no memory.
        unsafe {
            nix::libc::signal(signal, nix::libc::SIG_DFL);
            nix::libc::raise(signal);
        }
    }
    status.code().map_or(1, |code| code as u8)
}
