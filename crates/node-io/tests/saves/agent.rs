//! Whole nodes in the test's own process, with the test as their agent and their program.

use std::net::TcpListener;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::Duration;

use ledgerline_core::control::{Cores, Launch, Order, Peer, Report, Role, RunLayout, Settings, Start};
use ledgerline_core::job::View;
use ledgerline_core::manifest::Ack;
use ledgerline_core::stamp::scramble;
use ledgerline_core::walk::{Step, Walk};
use ledgerline_core::{Access, Mode, NodeId, SaveId, TileId};
use ledgerline_node_io::Program;
use ledgerline_node_io::kernel::Kernel;
use ledgerline_wire::frame;
use ledgerline_wire::node::{Door, Identity, Stream, accept};
use tempfile::TempDir;

pub const EPOCH: u64 = 77;
pub const OWNER: NodeId = 0;
pub const BACKUP: NodeId = 1;
pub const AMPLE: u64 = 1 << 30;
/// Only turns a hang into a failure.
pub const PATIENCE: Duration = Duration::from_secs(120);

pub fn id(number: u64) -> SaveId {
    SaveId { epoch: EPOCH, number }
}

/// Bytes that differ with `seed`, and are all zero for seed 0.
pub fn tile(seed: u64, len: usize) -> Vec<u8> {
    let word = |at: u64| if seed == 0 { 0 } else { scramble(seed << 32 | at) | 1 };
    (0..).flat_map(|at| word(at).to_le_bytes()).take(len).collect()
}

type Calls = Box<dyn FnOnce(&mut Walk, &mut Program) + Send>;

pub struct Node {
    pub dir: TempDir,
    pub peer: Peer,
    control: UnixStream,
    reports: Receiver<Report>,
    calls: Sender<Calls>,
}

fn launch(node: NodeId, incarnation: u32, dir: PathBuf, memory: u64) -> (Launch, Peer, TcpListener) {
    let settings =
        Settings { workers: 1, receive_buffer: 0, memory, replay_budget: 0, audit: 0.0, dump: false, trace: false };
    let (secret, cores, listener) = ([5; 32], Cores::Shared, TcpListener::bind("127.0.0.1:0").unwrap());
    let launch = Launch {
        secret,
        epoch: EPOCH,
        node,
        nodes: 3,
        incarnation,
        dir,
        staging: None,
        cores,
        borrowed_workers: 0,
        shown_pipe: None,
        last_events: None,
        settings,
    };
    (launch, Peer { node, incarnation, address: listener.local_addr().unwrap() }, listener)
}

/// A backup that accepts connections, and never answers on them.
pub fn silent_backup() -> (Peer, Receiver<Stream>) {
    let ((launch, peer, listener), (ignore, ignored)) = (launch(BACKUP, 1, PathBuf::new(), 0), channel());
    let mut door = Door::default();
    let greet = move |socket| door.admit(&socket).and_then(|it| accept(&Identity::from(&launch), socket, it)).ok();
    thread::spawn(move || listener.incoming().flatten().filter_map(greet).for_each(|(_, it)| _ = ignore.send(it)));
    (peer, ignored)
}

fn from_zero() -> Start {
    let (layout, role) = (RunLayout::equal(3), Role::Compute);
    Start {
        save: None,
        holders: Vec::new(),
        walked: 0,
        tasks: 0,
        announced: 0,
        first_reads: Vec::new(),
        wait_for_go: false,
        lost_prefix: 0,
        layout,
        role,
    }
}

impl Node {
    /// A node that has had no order to start, and so only keeps others' saves.
    pub fn new(node: NodeId, incarnation: u32, memory: u64) -> Self {
        Self::on_disk(TempDir::new().unwrap(), 0, node, incarnation, memory)
    }

    /// The same in a folder that has this many manifests.
    pub fn on_disk(dir: TempDir, manifests: usize, node: NodeId, incarnation: u32, memory: u64) -> Self {
        let (launch, peer, listener) = launch(node, incarnation, dir.path().to_owned(), memory);
        let ((control, its_end), (report, reports), (calls, to_make)) =
            (UnixStream::pair().unwrap(), channel(), channel());
        // This handle is never closed, since the node would then end the process.
        let mut from_node = control.try_clone().unwrap();
        thread::spawn(move || {
            loop {
                match frame::read(&mut from_node, 1 << 24).unwrap() {
                    Report::Sealing(save) => frame::write(&mut from_node, &Order::Seal(save)).unwrap(),
                    other => _ = report.send(other),
                }
            }
        });
        thread::spawn(move || {
            let (mut walk, mut program, _) = ledgerline_node_io::start(launch, its_end, listener.into());
            to_make.into_iter().for_each(|calls: Calls| calls(&mut walk, &mut program));
        });
        let node = Self { dir, peer, control, reports, calls };
        assert!(matches!(node.report(), Report::Up(acks) if acks.len() == manifests));
        node
    }

    pub fn backup(node: NodeId) -> Self {
        Self::new(node, 1, AMPLE)
    }

    /// The first incarnation of the node that owns all tiles.
    pub fn owner(memory: u64) -> Self {
        Self::new(OWNER, 1, memory).started()
    }

    /// Has it begin from the start of the list.
    pub fn started(self) -> Self {
        self.order(Order::Start(from_zero()));
        assert_eq!(self.report(), Report::Restored);
        self
    }

    /// Has it begin from a save that the backup holds.
    pub fn restore(&self, &Ack { save, walked, tasks, .. }: &Ack) {
        let start =
            Start { save: Some(save), holders: vec![BACKUP], walked, tasks, announced: save.number, ..from_zero() };
        self.order(Order::Start(start));
    }

    pub fn order(&self, order: Order) {
        frame::write(&mut &self.control, &order).unwrap();
    }

    pub fn back_up_to(&self, backup: Peer) {
        // In this order, a copy may have to wait for the address.
        self.order(Order::Backups { backups: vec![backup.node], spares_own_disk: false, ticket: backup.node.into() });
        self.order(Order::Peers(vec![backup]));
    }

    /// The next report, other than those that come by the clock.
    pub fn report(&self) -> Report {
        self.next(|report| {
            (!matches!(report, Report::Status(_) | Report::Marks(_) | Report::Tiles(_) | Report::Cut(_)))
                .then_some(report)
        })
    }

    /// The first of the coming reports that `pick` takes.
    pub fn next<T>(&self, pick: impl FnMut(Report) -> Option<T>) -> T {
        std::iter::from_fn(|| self.reports.recv_timeout(PATIENCE).ok()).find_map(pick).unwrap()
    }

    /// Has the program give the first tiles these bytes, and returns once that is done.
    pub fn write(&self, tiles: &[Vec<u8>]) {
        self.begin_to_write(tiles).recv_timeout(PATIENCE).unwrap();
    }

    pub fn begin_to_write(&self, tiles: &[Vec<u8>]) -> Receiver<()> {
        let tiles = tiles.to_vec();
        self.call(move |walk, program| {
            for (tile, bytes) in (0..).zip(tiles) {
                if tile == walk.tiles() {
                    program.declare(walk, (bytes.len(), 0.into(), 0), || (format!("t{tile}"), None)).unwrap();
                }
                task(walk, program, Access { tile, mode: Mode::Fill }, move |output| output.copy_from_slice(&bytes));
            }
        })
    }

    /// Writes tiles, and orders a save of them.
    pub fn save(&self, number: u64, tiles: &[Vec<u8>]) {
        self.write(tiles);
        self.order(Order::Save(number));
    }

    /// The bytes of all its tiles.
    pub fn tiles(&self) -> Vec<Vec<u8>> {
        let (show, shown) = channel::<(TileId, Vec<u8>)>();
        let done = self.call(move |walk, program| {
            for (tile, show) in (0..walk.tiles()).zip(std::iter::repeat(show)) {
                task(walk, program, Access { tile, mode: Mode::Update }, move |bytes| {
                    _ = show.send((tile, bytes.to_vec()))
                });
            }
        });
        done.recv_timeout(PATIENCE).unwrap();
        let mut tiles: Vec<_> = shown.try_iter().collect();
        tiles.sort();
        tiles.into_iter().map(|(_, bytes)| bytes).collect()
    }

    /// Has the program make a call, whose kernels have run once the answer comes.
    fn call(&self, add: impl FnOnce(&mut Walk, &mut Program) + Send + 'static) -> Receiver<()> {
        let (answer, answered) = channel();
        let call = move |walk: &mut Walk, program: &mut Program| {
            program.begin_call();
            add(walk, program);
            program.end_call();
            _ = answer.send(());
        };
        self.calls.send(Box::new(call)).unwrap();
        answered
    }
}

fn task(walk: &mut Walk, program: &mut Program, output: Access, change: impl Fn(&mut [u8]) + Send + Sync + 'static) {
    let kernel = Kernel::new("change", move |views| {
        let [View::Output(bytes)] = views else { unreachable!("it has one output") };
        change(bytes);
        Ok(())
    });
    program.task(walk, Step { fingerprint: 0, accesses: &[output] }, || kernel).unwrap();
    if walk.at_stop() {
        program.stop(walk, String::new).unwrap();
    }
}
