//! One node's process: the real [`Node`], with events in place of threads, sockets and files.
//!
//! Nothing here decides anything. It carries out what the node asks for after random delays, and shows the checks
//! what goes by.

mod conduct;
mod links;
mod program;
mod saves;
mod work;

use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::time::Duration;

use conduct::Conduct;
use ledgerline_coordinator::Instance;
use ledgerline_core::control::{Order, Report, Role, Start};
use ledgerline_core::engine::{self, Pin};
use ledgerline_core::manifest::Manifest;
use ledgerline_core::{Buffer, Incarnation, Name, NodeId, SaveId};
use ledgerline_node::{self as node, Action, ChannelId, Config, Disk, DiskDone, DiskJob, Gauges, Node, Timer};
use ledgerline_saves::{Caller, MemFs, Spill, Store, Waiting};
use links::Links;
pub use program::Script;
use program::Thread;
use saves::Channels;
use work::{Kernel, Running};

use crate::dice::Micros;
use crate::faults::Moment;
use crate::net::{Conn, Packet, Purpose};
use crate::program::Program;
use crate::world::{Event, Pid, World};

/// Something that happens to a process.
#[derive(Debug)]
pub enum Input {
    Order(Order),
    Timer(Timer),
    Packet(Conn, Packet),
    /// A connection has been reset, or has timed out.
    Broken(Conn),
    /// A version has been written to its connection.
    Sent(Pin, Arc<Buffer>),
    /// A thread gets round to the links and the workers.
    Pump,
    /// The program's thread has had time for some more of the program.
    Walk,
    /// Another thread takes in what the program has found.
    TakeIn,
    /// A kernel has had its time.
    Work(Running),
    /// So has a checkup, which has this answer.
    CheckedUp(Report),
    /// The disk gets round to a job, and then the node hears how that went.
    DiskJob(DiskJob, Option<Waiting>),
    DiskDone(DiskDone<Kernel>),
    /// A slow disk gets round to a session's request.
    Request(ChannelId, Waiting),
    /// A conversation's thread starts.
    Converse(ChannelId),
    /// A slow disk has finished the sync with which a conversation ends.
    Conversed(ChannelId, node::Outcome, Waiting),
    /// A conversation has waited as long as it may, if it has had no more than this many answers.
    TimeOut(ChannelId, u64),
}

impl Input {
    /// Whether it comes by the clock alone, even when nothing is going on.
    pub fn is_idle(&self) -> bool {
        matches!(self, Input::Timer(Timer::Status) | Input::TimeOut(..))
    }
}

pub struct Driver {
    pub pid: Pid,
    pub machine: usize,
    pub me: Caller,
    pub paused_until: Micros,
    pub exited: bool,
    /// The program in the layout that the node was started in.
    program: Rc<Program>,
    node: Node<Kernel>,
    gauges: Arc<Gauges>,
    disk: Disk,
    spill_fs: MemFs,
    links: Links,
    channels: Channels,
    thread: Thread,
    busy_workers: u32,
    pump_due: bool,
    /// How many times as much work as usual its calls and kernels are. Its pace does not show that.
    slowdown: u64,
    seen: Seen,
    conduct: Conduct,
}

/// What has gone by, for the checks.
#[derive(Default)]
struct Seen {
    borrows_workers: bool,
    /// While it is an understudy: the nodes that have one.
    cast: Vec<NodeId>,
    start: Option<Start>,
    /// The newest incarnation of each node that an order has named.
    incarnations: BTreeMap<NodeId, Incarnation>,
    loaded: Option<Arc<Manifest>>,
    has_failed_to_load: bool,
    /// Whether its last search found not even the manifest.
    lacks_manifest: bool,
    restored: bool,
    /// What other nodes have lent of a missing save, and how many have failed to give the value now awaited.
    borrowed: Option<Vec<Arc<Manifest>>>,
    failed_fetches: usize,
    /// Every buffer that the engine has been given, to weigh what it really holds.
    buffers: Vec<Weak<Buffer>>,
    receive_bound: u64,
    results: Vec<Name>,
}

impl Driver {
    pub fn new(
        world: &mut World,
        pid: Pid,
        machine: usize,
        instance: Instance,
        fs: MemFs,
        borrowed_workers: u32,
    ) -> io::Result<Self> {
        let me = Caller { epoch: instance.epoch, node: instance.node, incarnation: instance.incarnation };
        let (store, spill_fs) = (Arc::new(Store::open(Arc::new(fs), me, world.rules)?), MemFs::new());
        let conditions = &world.conditions;
        let config = Config {
            me,
            folder: "".into(),
            engine: engine::Config { me: me.node, nodes: conditions.coordinator.nodes, ..conditions.engine.clone() },
            workers: conditions.workers,
            borrowed_workers,
            write_step_bytes: conditions.write_step_bytes,
        };
        let gauges = Arc::<Gauges>::default();
        let mut driver = Self {
            pid,
            machine,
            me,
            paused_until: 0,
            exited: false,
            program: world.program.clone(),
            node: Node::new(config, store.clone(), gauges.clone()),
            gauges,
            disk: Disk { store, spill: Spill::create(Arc::new(spill_fs.clone())) },
            spill_fs,
            links: Links::default(),
            channels: Channels::default(),
            thread: Thread::default(),
            busy_workers: 0,
            pump_due: false,
            conduct: Conduct::default(),
            slowdown: world.dice.pick(&[1, 1, 1, 4]),
            seen: Seen { borrows_workers: borrowed_workers > 0, ..Seen::default() },
        };
        driver.handle(world, Input::Walk);
        Ok(driver)
    }

    pub fn handle(&mut self, world: &mut World, input: Input) {
        let must_pump = matches!(input, Input::Pump);
        self.take(world, input);
        self.act(world);
        if must_pump || !world.dice.one_in(8) {
            while !self.exited && (self.start_work(world) || self.write_links(world)) {
                self.act(world);
            }
        } else if self.has_work() && !std::mem::replace(&mut self.pump_due, true) {
            world.later(self.pid, world.conditions.network, Input::Pump);
        }
        self.check_conduct(world);
        if self.seen.restored {
            self.check_bounds(world);
        }
    }

    fn has_work(&self) -> bool {
        self.node.has_link_actions() || self.node.engine().has_work()
    }

    fn take(&mut self, world: &mut World, input: Input) {
        match input {
            Input::Order(order) => self.obey(world, order),
            Input::Timer(timer) => {
                if matches!(timer, Timer::Status) {
                    self.look_at_loss(world);
                }
                self.node.handle(node::Input::Timer(timer));
            }
            // The handshake refuses these.
            Input::Packet(conn, Packet::Hello(caller, _)) if caller.epoch != self.me.epoch => {
                world.tally.note("zombies refused");
                world.close(conn, self.pid);
            }
            Input::Packet(conn, Packet::Hello(caller, Purpose::Tiles)) => self.accept_tiles(world, conn, caller),
            Input::Packet(conn, Packet::Hello(caller, Purpose::Saves)) => self.accept_saves(conn, caller),
            Input::Packet(conn, Packet::Welcome) => self.welcomed(conn),
            Input::Packet(conn, Packet::Tiles(message)) => self.receive(conn, message),
            Input::Packet(conn, Packet::Request(request)) => self.asked(world, conn, request),
            Input::Packet(conn, Packet::Response(response)) => self.answered(world, conn, response),
            Input::Packet(conn, Packet::Closed) | Input::Broken(conn) => {
                self.link_broke(conn);
                self.channel_broke(world, conn);
            }
            Input::Sent(pin, buffer) => self.sent(pin, buffer),
            Input::Pump => self.pump_due = false,
            Input::Walk => self.walk(world),
            Input::TakeIn => self.take_in(),
            Input::Work(running) => self.finish(world, running),
            Input::CheckedUp(answer) => self.report(world, answer),
            Input::DiskJob(job, _waiting) => self.use_disk(world, job),
            Input::Request(session, _waiting) => self.admit(world, session),
            Input::DiskDone(done) => self.node.handle(node::Input::Disk(done)),
            Input::Converse(channel) => self.converse(world, channel),
            Input::Conversed(channel, outcome, _waiting) => self.node.handle(node::Input::Conversed(channel, outcome)),
            Input::TimeOut(channel, answers) => self.time_out(world, channel, answers),
        }
    }

    fn obey(&mut self, world: &mut World, order: Order) {
        self.note_order(&order);
        match &order {
            Order::Start(start) if self.seen.start.is_none() => {
                self.program = world.program_in(&start.layout);
                let largest = self.program.largest_remote_inputs(self.me.node);
                (self.seen.start, self.seen.receive_bound) =
                    (Some(start.clone()), largest.max(world.conditions.engine.receive_buffer));
            }
            Order::Hold | Order::Pause => world.moment(Moment::Hold),
            Order::Release(layout)
                if let Some(start) = &mut self.seen.start
                    && start.role == Role::Compute
                    && start.layout.leads_to(layout) =>
            {
                (start.layout, self.program) = (layout.clone(), world.program_in(layout));
                self.seen.receive_bound = self.seen.receive_bound.max(self.program.largest_remote_inputs(self.me.node));
            }
            Order::Understudies(cast) if cast.contains(&(self.me.node, self.me.incarnation)) => {
                self.seen.cast = cast.iter().map(|&(node, _)| node).collect();
            }
            Order::Peers(peers) => {
                for peer in peers {
                    let is_me = (peer.node, peer.incarnation) == (self.me.node, self.me.incarnation);
                    if is_me && !std::mem::take(&mut self.seen.cast).is_empty() {
                        let has_worked = self.node.engine().counters().tasks_executed > 0;
                        world.tally.note(if has_worked {
                            "understudies took over with work done"
                        } else {
                            "understudies took over"
                        });
                    }
                    let newest = self.seen.incarnations.entry(peer.node).or_default();
                    *newest = peer.incarnation.max(*newest);
                }
            }
            _ => {}
        }
        let (commits, kept) = (matches!(order, Order::Committed(_)), self.node.engine().replay_bytes());
        self.node.time_order(&order, Duration::from_micros(world.clock.now));
        self.node.handle(node::Input::Order(order));
        if commits && self.node.engine().replay_bytes() < kept {
            world.tally.note("commits that freed what was kept for replay");
        }
    }

    /// Carries out the node's actions.
    fn act(&mut self, world: &mut World) {
        while !self.exited
            && let Some(action) = self.node.poll()
        {
            self.note_action(world, &action);
            match action {
                Action::Report(report) => self.report(world, report),
                Action::Exit => self.exited = true,
                Action::Timer(after, timer) => {
                    let after = after.as_micros() as Micros + world.dice.delay(world.conditions.control);
                    world.clock.after(after, Event::Node(self.pid, Input::Timer(timer)));
                }
                Action::WakeWalker => self.walk_later(world),
                Action::Disk(job) => self.queue(world, job),
                Action::Converse(channel, conversation) => self.begin_conversation(world, channel, conversation),
                Action::Admit(session) => self.admit(world, session),
                Action::HangUp(channel) => self.hang_up(world, channel),
                Action::CheckUp(round) => {
                    let pace = world.check_up(self.machine);
                    let answer = Input::CheckedUp(Report::CheckedUp(round, pace));
                    world.clock.after(pace.nanos / 1000, Event::Node(self.pid, answer));
                }
            }
        }
    }

    fn report(&mut self, world: &mut World, report: Report) {
        match &report {
            Report::Restored if self.seen.start.as_ref().is_some_and(|start| start.role != Role::Compute) => {
                world.moment(Moment::Reshard);
            }
            Report::Restored => {
                self.seen.restored = true;
                if let Some(save) = self.seen.start.as_ref().and_then(|start| start.save) {
                    let loaded = self.seen.loaded.take();
                    world.tally.note(if loaded.is_some() {
                        "saves restored"
                    } else {
                        "saves without tasks done without"
                    });
                    world.check_restored(self.me.node, save, loaded.as_deref());
                }
            }
            Report::Missing { tiles, .. } => {
                world.tally.note("saves missing");
                self.check_missing(world, tiles);
            }
            // A node that only serves may do without its part too, if that has no task.
            Report::NothingToCopy(_) => {
                let start = self.seen.start.as_ref().filter(|start| self.me.node < start.layout.nodes());
                if let Some(save) = start.and_then(|start| start.save) {
                    world.check_restored(self.me.node, save, None);
                }
            }
            Report::Found => world.tally.note("saves found again"),
            Report::Gone { .. } => world.tally.note("versions gone"),
            Report::Computed => world.moment(Moment::Computed),
            Report::Failed { error, .. } => world.violation(format!("node {} can't go on: {error}", self.me.node)),
            _ => {}
        }
        world.report(self.machine, self.pid, report);
    }

    fn queue(&mut self, world: &mut World, job: DiskJob) {
        let (writes, syncs) = (matches!(job, DiskJob::Write { .. }), matches!(job, DiskJob::Seal(_, true)));
        let slow = if writes || syncs { world.disk_delay(self.machine, syncs) } else { 0 };
        let (delay, waiting) = (world.dice.delay(world.conditions.disk), slow > 0 || syncs);
        let input = Input::DiskJob(job, waiting.then(|| self.disk.store.meter().wait()));
        world.clock.after(delay + slow, Event::Node(self.pid, input));
    }

    fn use_disk(&mut self, world: &mut World, job: DiskJob) {
        self.spill_fs.set_full(world.machines[self.machine].full_until > world.clock.now);
        if matches!(job, DiskJob::Load { .. }) {
            world.rot_again_before_load(self.machine, self.me.node);
        }
        let done = job.run(&self.disk, |buffer| self.seen.buffers.push(Arc::downgrade(buffer)));
        match &done {
            DiskDone::Spilled(pin, _) if pin.is_version() => world.tally.note("versions spilled"),
            DiskDone::Unspilled(pin, _) if !pin.is_version() => world.tally.note("log segments loaded"),
            DiskDone::Loaded(manifest, Ok(_)) => {
                self.seen.loaded = Some(manifest.clone());
                world.tally.add("saves loaded at a later try", self.seen.has_failed_to_load.into());
            }
            DiskDone::Loaded(_, Err(_)) => self.seen.has_failed_to_load = true,
            DiskDone::Staged(_, Ok(manifest)) => world.staged(manifest),
            // Even a seal that fails may have filed the manifest.
            DiskDone::Sealed(save, outcome) => {
                world.filed(&self.disk.store, self.me.node, *save);
                if outcome.is_ok() {
                    self.check_deletions(world, *save);
                }
            }
            _ => {}
        }
        if world.dice.one_in(8) {
            world.later(self.pid, world.conditions.disk, Input::DiskDone(done));
        } else {
            self.node.handle(node::Input::Disk(done));
        }
    }

    fn check_bounds(&mut self, world: &mut World) {
        self.seen.buffers.retain(|buffer| buffer.strong_count() > 0);
        let held = self.seen.buffers.iter().filter_map(Weak::upgrade).map(|buffer| buffer.bytes().len() as u64).sum();
        world.check_bounds(held, &self.node.engine().counters(), self.seen.receive_bound);
    }

    pub fn has_read_manifest(&self, owner: NodeId, save: SaveId) -> bool {
        self.disk.store.manifest(owner, save).is_some()
    }

    pub fn awaits_start(&self) -> bool {
        self.seen.start.is_none()
    }

    /// Whether it was restarted alone, and has tasks left.
    pub fn is_replaying(&self) -> bool {
        self.seen.borrows_workers && self.seen.restored && !self.node.engine().is_computed()
    }

    /// The final versions that it has delivered.
    pub fn results(&self) -> impl Iterator<Item = Name> {
        self.seen.results.iter().copied()
    }
}
