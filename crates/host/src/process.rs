//! A machine's ports for nodes, and starting processes that can't outlive this one.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::ops::RangeInclusive;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, mpsc};

use ledgerline_core::control::printing::SUPERVISOR;
use ledgerline_wire::node::{Identity, Line, Switchboard};
use rustix::process::{Pid, Resource, Rlimit, Signal};
use socket2::{Domain, Socket, Type};
use tokio::process::{Child, Command};
use tokio::sync::{Semaphore, oneshot};

/// A node takes three times as many descriptors while it starts as afterwards.
const STARTS_AT_ONCE: usize = 32;
/// Every other node of a run may dial one node at the same moment.
const BACKLOG: i32 = 4096;

type Request = (Command, oneshot::Sender<io::Result<Child>>);

/// The only ports at which a machine's nodes may be dialled.
pub struct Ports {
    /// Each node takes one of these, while any is free.
    pub range: RangeInclusive<u16>,
    /// The others share the agent's, so no node ever waits for a port.
    pub agent: u16,
    /// What hands them their connections.
    pub switchboard: Switchboard,
}

/// A machine's means of starting nodes: its addresses, and the thread that is their parent.
pub struct Machine {
    listen: IpAddr,
    advertise: IpAddr,
    ports: Option<Ports>,
    next_port: AtomicU32,
    parent: mpsc::Sender<Request>,
    pub(super) starting: Semaphore,
}

impl Machine {
    /// Nodes will listen on `listen`, on one of `ports` or else any free port, and be dialled at `advertise`.
    /// Must be called within a Tokio runtime.
    pub fn new(listen: IpAddr, advertise: IpAddr, ports: Option<Ports>) -> io::Result<Self> {
        let (parent, requests) = mpsc::channel::<Request>();
        let runtime = tokio::runtime::Handle::current();
        // The death signal is tied to the thread that forked, so a pool thread, which ends when idle, won't do.
        std::thread::Builder::new().name("node-parent".into()).spawn(move || {
            let _runtime = runtime.enter();
            for (mut command, reply) in requests {
                let child = command.spawn();
                drop(command);
                let _ = reply.send(child);
            }
        })?;
        Ok(Self {
            listen,
            advertise,
            ports,
            next_port: AtomicU32::new(0),
            parent,
            starting: Semaphore::new(STARTS_AT_ONCE),
        })
    }

    /// A stand-in machine, whose nodes only this one can reach.
    pub fn on_loopback() -> io::Result<Self> {
        Self::new(Ipv4Addr::LOCALHOST.into(), Ipv4Addr::LOCALHOST.into(), None)
    }

    /// Makes a node's listener, and says where its peers reach it. A line must be kept for as long as the node lives.
    pub(super) fn bind(&self, node: Identity) -> io::Result<(OwnedFd, SocketAddr, Option<Arc<Line>>)> {
        let listener = match &self.ports {
            None => self.listen_on(0)?,
            Some(ports) => match self.listen_within(&ports.range)? {
                Some(listener) => listener,
                None => {
                    let (line, listener) = ports.switchboard.add(node)?;
                    return Ok((listener, SocketAddr::new(self.advertise, ports.agent), Some(line)));
                }
            },
        };
        let port = listener.local_addr()?.port();
        Ok((listener.into(), SocketAddr::new(self.advertise, port), None))
    }

    fn listen_within(&self, ports: &RangeInclusive<u16>) -> io::Result<Option<TcpListener>> {
        let count = ports.len() as u32;
        for _ in 0..count {
            let offset = self.next_port.fetch_add(1, Ordering::Relaxed) % count;
            match self.listen_on(ports.start() + offset as u16) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
                result => return result.map(Some),
            }
        }
        Ok(None)
    }

    fn listen_on(&self, port: u16) -> io::Result<TcpListener> {
        let address = SocketAddr::new(self.listen, port);
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(port != 0)?;
        socket.bind(&address.into())?;
        socket.listen(BACKLOG)?;
        Ok(socket.into())
    }

    /// Starts `command`, to be killed when this is dropped or this process ends, however it ends.
    pub async fn spawn(&self, mut command: Command) -> io::Result<Child> {
        die_with_parent(command.kill_on_drop(true).as_std_mut());
        self.start(command).await
    }

    /// Starts `command` in a process group of its own.
    pub(super) async fn start(&self, mut command: Command) -> io::Result<Child> {
        command.process_group(0);
        let (reply, child) = oneshot::channel();
        let gone = || io::Error::other("the thread that starts processes has ended");
        self.parent.send((command, reply)).map_err(|_| gone())?;
        child.await.map_err(|_| gone())?
    }
}

/// Has the kernel kill the command's process when the thread that starts it ends.
pub(super) fn die_with_parent(command: &mut std::process::Command) {
    let parent = rustix::process::getpid();
    // SAFETY: the closure makes two system calls, and neither allocates nor locks.
    unsafe {
        command.pre_exec(move || {
            rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
            // The parent may have died before the signal was armed.
            if rustix::process::getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::Other.into()) }
        });
    }
}

/// Whether a signal has stopped this process.
pub(super) fn is_stopped(pid: u32) -> bool {
    state_and_parent(pid).is_some_and(|(state, _)| state == 'T')
}

/// Whether a signal waits for this thread that it has not blocked.
pub(super) fn has_a_signal(thread: u32) -> bool {
    let status = std::fs::read(format!("/proc/{thread}/status")).unwrap_or_default();
    let status = String::from_utf8_lossy(&status);
    let set = |name| status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix(name)?.trim(), 16).ok());
    let [own, shared, blocked] = ["SigPnd:", "ShdPnd:", "SigBlk:"].map(|name| set(name).unwrap_or(0));
    (own | shared) & !blocked != 0
}

fn state_and_parent(pid: u32) -> Option<(char, u32)> {
    let stat = std::fs::read(format!("/proc/{pid}/stat")).ok()?;
    // They follow the name, which is in brackets and may hold any byte.
    let mut fields = str::from_utf8(stat.rsplit(|&byte| byte == b')').next()?).ok()?.split_whitespace();
    fields.next()?.parse().ok().zip(fields.next()?.parse().ok())
}

/// This process's children.
pub(super) fn children() -> Vec<Pid> {
    children_of(std::process::id()).into_iter().filter_map(|pid| Pid::from_raw(pid as i32)).collect()
}

/// Those of all its threads. Only a kernel with `CONFIG_PROC_CHILDREN` lists them.
fn children_of(parent: u32) -> Vec<u32> {
    if !std::path::Path::new("/proc/thread-self/children").exists() {
        return search_children(parent);
    }
    let threads = std::fs::read_dir(format!("/proc/{parent}/task")).into_iter().flatten().flatten();
    let lists = threads.flat_map(|thread| std::fs::read_to_string(thread.path().join("children")));
    lists.collect::<String>().split_whitespace().flat_map(str::parse).collect()
}

fn search_children(parent: u32) -> Vec<u32> {
    all_processes().filter(|&pid| state_and_parent(pid).is_some_and(|(_, it)| it == parent)).collect()
}

/// A program's processes: all under its supervisor, which adopts its daemons, or else itself and its descendants. It blocks.
pub fn family(program: u32) -> Vec<u32> {
    let is_supervisor = |pid: &u32| {
        std::fs::read_to_string(format!("/proc/{pid}/comm")).is_ok_and(|name| name.trim_end() == SUPERVISOR)
    };
    let supervisor = state_and_parent(program).map(|(_, parent)| parent).filter(is_supervisor);
    let (mut found, mut next) = (supervisor.map_or(vec![program], children_of), 0);
    while let Some(&parent) = found.get(next) {
        found.extend(children_of(parent));
        next += 1;
    }
    found
}

pub(super) fn all_processes() -> impl Iterator<Item = u32> {
    std::fs::read_dir("/proc").into_iter().flatten().filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok())
}

/// Raises this process's limit on open files, which its nodes inherit, as far as allowed. Returns the limit.
pub fn raise_descriptor_limit() -> io::Result<u64> {
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    Ok(maximum.unwrap_or(u64::MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_finds_a_child_and_not_its_parent() {
        let mut child = std::process::Command::new("true").spawn().unwrap();
        let found = search_children(std::process::id());
        child.wait().unwrap();
        assert!(found.contains(&child.id()) && !found.contains(&std::process::id()));
    }
}
