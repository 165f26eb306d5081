//! One node's process. In place of the real one's threads, sockets and files it has events, and the same walk,
//! engine and store between them.

mod keeper;
mod links;
mod tasks;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use keeper::Keeper;
use ledgerline_coordinator::Instance;
use ledgerline_core::Name;
use ledgerline_core::control::{Order, Peer, Report, Start, Status};
use ledgerline_core::link::Dial;
use ledgerline_store::{Caller, MemFs, Store};
use links::Remote;
use tasks::{Done, Tasks};

use crate::dice::{MS, Micros};
use crate::net::{Conn, Packet, Purpose};
use crate::world::{Pid, World};

/// Something that happens to a process.
#[derive(Debug)]
pub enum Input {
    Order(Order),
    Packet(Conn, Packet),
    /// A connection has been reset, or has timed out.
    Broken(Conn),
    /// The walker has had time for some more of the program.
    Walk,
    Done(Done),
    Keeper(keeper::Chore),
    /// The event loop gets round to asking the engine what is due.
    Pump,
    Status,
}

pub struct Node {
    pub pid: Pid,
    pub machine: usize,
    pub me: Caller,
    pub paused_until: Micros,
    pub exited: bool,
    borrowed_workers: u32,
    /// How many times slower than usual it is.
    sloth: u64,
    peers: Vec<Option<Peer>>,
    remotes: Vec<Remote>,
    dials: BTreeMap<Conn, Dial>,
    keeper: Keeper,
    start: Option<Start>,
    go: bool,
    /// Present once the save is restored.
    tasks: Option<Tasks>,
    /// What has arrived about tiles before then.
    early: Vec<Input>,
    probe: u64,
    reported: Status,
    pump_due: bool,
    status_due: bool,
}

impl Node {
    pub fn new(
        world: &mut World,
        pid: Pid,
        machine: usize,
        instance: Instance,
        fs: MemFs,
        borrowed_workers: u32,
    ) -> io::Result<Self> {
        let me = Caller { epoch: instance.epoch, node: instance.node, incarnation: instance.incarnation };
        let store = Store::open(Arc::new(fs), me, world.rules)?;
        world.report(machine, pid, Report::Up(store.acks()));
        Ok(Self {
            pid,
            machine,
            me,
            paused_until: 0,
            exited: false,
            borrowed_workers,
            sloth: world.dice.pick(&[1, 1, 1, 4]),
            peers: vec![None; world.program.nodes.into()],
            remotes: (0..world.program.nodes).map(|_| Remote::default()).collect(),
            dials: BTreeMap::new(),
            keeper: Keeper::new(store, me),
            start: None,
            go: false,
            tasks: None,
            early: Vec::new(),
            probe: 0,
            reported: Status::default(),
            pump_due: false,
            status_due: false,
        })
    }

    pub fn handle(&mut self, world: &mut World, input: Input) {
        let (pump, status) = (matches!(input, Input::Pump), matches!(input, Input::Status));
        self.take(world, input);
        self.do_duties(world);
        if self.tasks.is_none() || self.exited {
            return;
        }
        if pump || !world.dice.one_in(8) {
            self.pump(world);
        } else if !std::mem::replace(&mut self.pump_due, true) {
            world.later(self.pid, world.plan.network, Input::Pump);
        }
        if (pump || !status) && !std::mem::replace(&mut self.status_due, true) {
            world.later(self.pid, 60 * MS, Input::Status);
        } else if status {
            self.report_status(world, false);
        }
    }

    fn take(&mut self, world: &mut World, input: Input) {
        match input {
            Input::Order(order) => self.obey(world, order),
            Input::Packet(conn, Packet::Hello(caller, Purpose::Saves)) => self.accept_saves(world, conn, caller),
            Input::Packet(conn, Packet::Request(request)) => self.answer(world, conn, request),
            Input::Packet(conn, Packet::Response(response)) => self.answered(world, conn, Some(response)),
            Input::Packet(conn, Packet::Closed) | Input::Broken(conn) if self.keeper.uses(conn) => {
                self.answered(world, conn, None)
            }
            Input::Keeper(chore) => self.keep(world, chore),
            input if self.tasks.is_none() => self.early.push(input),
            Input::Packet(conn, Packet::Hello(caller, Purpose::Tiles)) => self.accept_tiles(world, conn, caller),
            Input::Packet(conn, Packet::Welcome) => self.dialled(world, conn, true),
            Input::Packet(conn, Packet::Tiles(message)) => self.receive(world, conn, message),
            Input::Packet(conn, Packet::Closed) | Input::Broken(conn) => self.link_broke(world, conn),
            Input::Walk => self.walk(world),
            Input::Done(done) => self.finish(world, done),
            Input::Pump => self.pump_due = false,
            Input::Status => self.status_due = false,
        }
    }

    fn obey(&mut self, world: &mut World, order: Order) {
        match order {
            Order::Peers(peers) => peers.into_iter().for_each(|peer| self.meet(world, peer)),
            Order::Start(start) if self.start.is_none() => {
                self.go |= !start.wait_for_go;
                self.start = Some(start);
                self.restore(world);
            }
            Order::Start(_) => {}
            Order::Go => self.go = true,
            Order::Backups { backups, ticket } => self.keeper.duties.backups(backups, ticket),
            Order::Save(number) => self.tasks.iter_mut().for_each(|tasks| tasks.engine.cut(number)),
            Order::Committed(save) => {
                self.tasks.iter_mut().for_each(|tasks| tasks.engine.committed(save.number));
                self.committed(world, save);
            }
            Order::Abandoned { after, before } => self.abandoned(world, after, before),
            Order::Probe(probe) => {
                self.probe = probe;
                self.report_status(world, true);
            }
            Order::Name(tiles) => {
                self.report(world, Report::Names(tiles.into_iter().map(|tile| (tile, tile.to_string())).collect()))
            }
        }
    }

    /// Takes note of where a node is, and cuts its older incarnations off.
    fn meet(&mut self, world: &mut World, peer: Peer) {
        let admission = self.remotes[usize::from(peer.node)].link.admit(peer.incarnation, Some(peer.address));
        if self.admit(world, peer.node, admission) {
            self.write_queued(world, peer.node);
        }
        let known = &mut self.peers[usize::from(peer.node)];
        if known.is_none_or(|known| known.incarnation <= peer.incarnation) {
            let moved = known.replace(peer).is_some_and(|known| known.incarnation < peer.incarnation);
            self.fence(world, peer, moved);
        }
    }

    fn report(&self, world: &mut World, report: Report) {
        world.report(self.machine, self.pid, report);
    }

    fn report_status(&mut self, world: &mut World, always: bool) {
        let mut status = self.tasks.as_ref().map(|tasks| tasks.status(self.go)).unwrap_or_default();
        status.probe = self.probe;
        for (peer, remote) in (0..).zip(&self.remotes) {
            remote.link.report(self.me.node, peer, !remote.queued.is_empty(), &mut status);
        }
        if always || status != self.reported {
            self.reported = status.clone();
            self.report(world, Report::Status(status));
        }
    }

    pub fn awaits_start(&self) -> bool {
        self.start.is_none()
    }

    /// Whether it was restarted alone, and has tasks left.
    pub fn is_replaying(&self) -> bool {
        self.borrowed_workers > 0 && self.tasks.as_ref().is_some_and(|tasks| !tasks.engine.is_computed())
    }

    /// The final versions that it has delivered.
    pub fn results(&self) -> impl Iterator<Item = Name> {
        self.tasks.iter().flat_map(|tasks| tasks.results.iter().copied())
    }
}
