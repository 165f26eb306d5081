//! Small scripted runs of real engines, with messages passed by hand. The simulator covers faults.

use ledgerline_core::engine::{Config, Message, Route, Work};
use ledgerline_core::job::View;
use ledgerline_core::walk::{Batch, Step, Walk};
use ledgerline_core::{Access, Engine, Mode, NodeId, Rules, TileId};

/// A kernel here is the byte that it adds to its inputs' first bytes.
struct Node {
    walk: Walk,
    batch: Batch<u8>,
    engine: Engine<u8, ()>,
}

struct Cluster {
    nodes: Vec<Node>,
    /// How many versions each node has sent.
    sent: Vec<usize>,
}

const RELAY_BYTES: usize = 1024;

impl Cluster {
    /// Tile n, of `bytes`, is on node n.
    fn new(nodes: NodeId, bytes: usize) -> Self {
        let node = |me| {
            let config = Config {
                me,
                nodes,
                window: 1000,
                receive_buffer: 1 << 20,
                memory: 1 << 24,
                copy_budget: 1 << 20,
                replay_budget: 0,
                relay_bytes: RELAY_BYTES as u32,
                relay_fanout: 4,
                read_fanout: 32,
                rules: Rules::ALL,
            };
            let (mut walk, mut batch) = (Walk::new(me, nodes, None), Batch::default());
            for group in 0..u64::from(nodes) {
                walk.declare(bytes, group.into(), 0, &mut batch, || None).unwrap();
            }
            Node { walk, batch, engine: Engine::new(config, 0) }
        };
        Self { nodes: (0..nodes).map(node).collect(), sent: vec![0; nodes.into()] }
    }

    fn task(&mut self, add: u8, read: &[TileId], update: TileId) {
        let reads = read.iter().map(|&tile| Access { tile, mode: Mode::Read });
        let accesses: Vec<_> = reads.chain([Access { tile: update, mode: Mode::Update }]).collect();
        for Node { walk, batch, .. } in &mut self.nodes {
            let step = Step { fingerprint: add.into(), accesses: &accesses };
            if !walk.skip(step).unwrap() {
                walk.task(step, batch, || add).unwrap();
            }
        }
    }

    /// Runs the list to its end, and returns each tile's version and first byte.
    fn finish(&mut self) -> Vec<(u64, u8)> {
        for Node { walk, batch, engine } in &mut self.nodes {
            walk.end(batch).unwrap();
            engine.apply(batch);
        }
        while self.nodes.iter().any(|node| !node.engine.is_idle()) {
            (0..self.nodes.len()).for_each(|me| self.send(me));
            for Node { engine, .. } in &mut self.nodes {
                while let Some(Work::Run(ticket, add, job)) = engine.next_work() {
                    let outputs = job.run(|views| add_up(add.unwrap_or(0), views)).unwrap();
                    engine.finish(ticket, outputs);
                }
            }
        }
        let collect = |(tile, Node { walk, engine, .. }): (TileId, &mut Node)| {
            assert!(engine.is_computed());
            engine.collect(walk.current(tile));
            let Some(Work::Collect(_, name, buffer)) = engine.next_work() else { panic!("tile {tile} is not held") };
            (name.version, buffer.bytes()[0])
        };
        (0..).zip(&mut self.nodes).map(collect).collect()
    }

    fn send(&mut self, me: usize) {
        let mut messages = Vec::new();
        self.nodes[me].engine.poll_messages(|to, message, pin| messages.push((to, message, pin)));
        for (to, message, pin) in messages {
            self.sent[me] += usize::from(matches!(message, Message::Have(..)));
            self.nodes[usize::from(to)].engine.receive(me as NodeId, message);
            pin.into_iter().for_each(|pin| self.nodes[me].engine.release(pin));
        }
    }
}

fn add_up(mut sum: u8, views: &mut [View]) -> Result<(), ()> {
    for view in views {
        match view {
            View::Input(bytes) => sum += bytes[0],
            View::Output(bytes) => bytes[0] += sum,
        }
    }
    Ok(())
}

#[test]
fn versions_that_differ_only_above_32_bits_are_told_apart() {
    let mut cluster = Cluster::new(2, 8);
    for add in [1, 10] {
        cluster.task(add, &[], 0);
        cluster.task(0, &[0], 1);
        cluster.nodes.iter_mut().for_each(|node| node.walk.leap((1 << 32) - 2));
    }
    assert_eq!(cluster.finish(), [((1 << 32) + 1, 11), ((1 << 32) + 2, 1 + 11)]);
    assert_eq!(cluster.sent, [2, 0]);
}

#[test]
fn a_large_version_reaches_500_readers_once_each_and_no_node_sends_more_than_four() {
    let mut cluster = Cluster::new(501, RELAY_BYTES);
    cluster.task(7, &[], 0);
    (1..=500).for_each(|reader| cluster.task(0, &[0], reader));
    assert!(cluster.finish().iter().all(|&(_, value)| value == 7));
    assert_eq!((cluster.sent.iter().sum::<usize>(), cluster.sent.iter().max()), (500, Some(&4)));
}

#[test]
fn a_node_that_waits_for_a_log_keeps_no_reader_waiting() {
    let Node { mut walk, mut batch, mut engine } = Cluster::new(34, RELAY_BYTES).nodes.pop().unwrap();
    walk.read(0, &mut batch).unwrap();
    engine.apply(&mut batch);
    // Node 1 is its parent for the read, and was sent here because an earlier incarnation had asked the owner.
    engine.receive(1, Message::Want(Route::Relay, vec![walk.current(0)]));
    let mut sent = Vec::new();
    engine.poll_messages(|to, message, _| sent.push((to, message)));
    assert!(matches!(sent[..], [(1, Message::Want(Route::Log(0), _)), (1, Message::Gone(_))]), "{sent:?}");
}
