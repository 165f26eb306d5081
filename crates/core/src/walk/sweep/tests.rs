//! Random lists, walked three ways by each node: with jumps, through every task of each sweep, and without sweeps or sets.

use super::super::{Batch, Group, Op, Stop, Use};
use super::*;
use crate::control::RunLayout;
use crate::manifest::Cut;
use crate::stamp::scramble;
use crate::{Mode, Position};

struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: usize) -> usize {
        self.0 = self.0.wrapping_add(GOLDEN);
        (scramble(self.0) % bound as u64) as usize
    }

    fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        among[self.below(among.len())]
    }
}

enum Call {
    /// The tiles of a place.
    Declare(u64),
    Place(u64, usize),
    Task(Vec<Access>),
    Read(TileId),
    LetGo(TileId),
    Data(u64),
    Sweep(Sweep, Vec<Vec<Access>>),
}

/// How many tiles a place has. The last three are a set.
const TILES: usize = 5;

/// Each place has its tiles in a group of its own. Tasks mostly write those, and read tiles nearby.
fn draw_task(dice: &mut Dice, place: usize, places: usize, odd_one_in: usize) -> Vec<Access> {
    let mut accesses = Vec::new();
    for _ in 0..dice.below(4) {
        let near = if dice.below(odd_one_in) == 0 { dice.below(places) } else { (place + dice.below(2)) % places };
        accesses.push(Access { tile: (TILES * near + dice.below(TILES)) as TileId, mode: Mode::Read });
    }
    for _ in 0..1 + dice.below(3) {
        let own = if dice.below(odd_one_in) == 0 { dice.below(places) } else { place };
        let (tile, mode) =
            ((TILES * own + dice.below(3)) as TileId, dice.pick(&[Mode::Update, Mode::Write, Mode::Fill]));
        if !accesses.iter().any(|access: &Access| access.tile == tile && access.mode.is_output()) {
            accesses.insert(dice.below(accesses.len() + 1), Access { tile, mode });
        }
    }
    let with_its_set = |Access { tile, mode }| {
        let count = if mode.is_output() && tile as usize % TILES == 2 { 3 } else { 1 };
        (tile..tile + count).map(move |tile| Access { tile, mode })
    };
    accesses.into_iter().flat_map(with_its_set).collect()
}

fn draw_list(dice: &mut Dice) -> Vec<Call> {
    let (mut calls, mut places, mut patterns) = (Vec::new(), 0, HashMap::default());
    let (keys, odd_one_in, calm) = (dice.pick(&[1, 2, 4, 24]), dice.pick(&[4, 30, 1000]), dice.pick(&[12, 30, 100]));
    let (series, mut waking) = (dice.pick(&[1, 1, 3]), dice.pick(&[1, 5, 20, 70, 130, 260]));
    for index in 0..dice.pick(&[20, 60]) {
        for _ in 0..std::mem::take(&mut waking) {
            calls.push(Call::Declare(places as u64));
            places += 1;
        }
        let (place, tile) = (dice.below(places), dice.below(TILES * places) as TileId);
        match dice.below(calm) {
            0 | 1 => calls.push(Call::Place(place as u64, dice.below(8))),
            2..=4 => calls.push(Call::Task(draw_task(dice, place, places, 3))),
            5 | 6 => calls.push(Call::Read(tile)),
            7 => calls.push(Call::LetGo(tile)),
            8 => calls.push(Call::Data(index)),
            9 => waking = dice.below(3),
            _ => {
                let (series, key) = (dice.below(series), dice.below(keys) as u64);
                // The second series has tiles of its own, and the third competes for those of the first.
                let (first, count) = [(0, places.div_ceil(2)), (places.div_ceil(2), places / 2), (0, places)][series];
                let draw = || Vec::from_iter((0..count).map(|at| draw_task(dice, first + at, places, odd_one_in)));
                let tasks = patterns.entry((series, key, count)).or_insert_with(draw).clone();
                let sweep = Sweep { series: series as u64, key, fingerprint: index, tasks: count as u32 };
                calls.push(Call::Sweep(sweep, tasks));
            }
        }
    }
    calls
}

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Jumping,
    Visiting,
    WithoutSweeps,
}

/// All that a walk has told its node, and its state wherever the program can look at that.
#[derive(Default)]
struct Record {
    notes: Vec<String>,
    /// The hashes that go with them, which depend on whether the list has sweeps.
    hashes: Vec<u64>,
    stops: Vec<(Position, Stop, u64)>,
    visits: u64,
}

struct Walker {
    walk: Walk,
    batch: Batch<()>,
    record: Record,
    /// For each tile, the running hash just after the last visit that wrote it.
    written_by: Vec<u64>,
    way: Way,
}

impl Walker {
    fn task(&mut self, fingerprint: u64, accesses: &[Access]) {
        let step = Step { fingerprint, accesses };
        if !self.walk.skip(step).unwrap() {
            self.walk.task(step, &mut self.batch, || ()).unwrap();
        }
        for access in accesses.iter().filter(|access| access.mode.is_output()) {
            self.written_by[access.tile as usize] = self.walk.running_hash();
        }
        self.record.visits += 1;
        self.after_step();
    }

    fn after_step(&mut self) {
        if self.walk.at_stop() {
            let stop = self.walk.stop(&mut self.batch);
            self.record.stops.push((self.walk.position(), stop, self.batch.reached.hash));
            self.record.notes.push(format!("stop at {}", self.walk.position()));
            if self.walk.position().is_multiple_of(7) {
                self.look();
            }
        }
        self.take_in();
    }

    fn take_in(&mut self) {
        let Self { batch, record: Record { notes, hashes, .. }, .. } = self;
        if !batch.is_empty() {
            notes.push(format!("reached {:?}", (batch.reached.position, batch.reached.tasks)));
            hashes.extend([batch.reached.hash, batch.reached.list_hash.unwrap_or(0)]);
        }
        for op in &mut batch.ops {
            match op {
                Op::Declare { walk, .. } | Op::Task { walk, .. } => hashes.push(std::mem::take(walk)),
                Op::Read { input, .. } | Op::Fetch { input, .. } => hashes.push(std::mem::take(&mut input.walk)),
                _ => {}
            }
            notes.push(format!("{op:?}"));
        }
        hashes.extend(batch.uses.iter().map(|used| used.walk));
        notes.extend(batch.uses.iter().map(|&used| format!("{:?}", Use { walk: 0, ..used })));
        batch.clear();
    }

    fn look(&mut self) {
        let mut state = 0;
        for tile in 0..self.walk.tiles() {
            let (used, walk) = (self.walk.used(Access { tile, mode: Mode::Read }).unwrap(), &self.walk);
            assert!(self.way == Way::Jumping || used.walk == self.written_by[tile as usize]);
            let is_copied = walk.tiles.is_copied(tile);
            let words = [used.name.version, used.owner.into(), walk.home(tile).into(), is_copied.into()];
            state = words.into_iter().fold(state, absorb);
            self.record.hashes.push(used.walk);
        }
        self.record.notes.push(format!("tiles {state:x} after task {}", self.walk.tasks()));
    }

    fn sweep(&mut self, sweep: Sweep, tasks: &[Vec<Access>]) {
        if self.way != Way::WithoutSweeps {
            self.walk.begin_sweep(sweep, &mut |place, list| list.extend(&tasks[place as usize]));
        }
        if self.way == Way::Jumping {
            while let Some(place) = self.walk.next_in_sweep() {
                self.task(sweep.fingerprint, &tasks[place as usize]);
            }
        } else {
            tasks.iter().for_each(|accesses| self.task(sweep.fingerprint, accesses));
        }
    }
}

fn walk(walk: Walk, calls: &[Call], way: Way) -> Record {
    let mut it = Walker { walk, batch: Batch::default(), record: Record::default(), written_by: Vec::new(), way };
    for call in calls {
        match *call {
            Call::Declare(id) => {
                let (sizes, ties) = ([8, 16, 24, 32, 1 + id as usize % 3], way != Way::WithoutSweeps);
                for (place, bytes) in sizes.into_iter().enumerate() {
                    if ties && place == 2 {
                        it.walk.tie(&sizes[2..]);
                    }
                    let group = Group::on(id, id as usize / 4);
                    if way != Way::Jumping || it.walk.skip_tile(bytes, group, 0).is_none() {
                        it.walk.declare(bytes, group, 0, &mut it.batch, || None).unwrap();
                    }
                    let of_set = it.written_by.last().copied().filter(|_| ties && place > 2 && it.walk.split.is_none());
                    it.written_by.push(of_set.unwrap_or(it.walk.running_hash()));
                }
            }
            Call::Place(group, node) => it.walk.place(Group::on(group, node)),
            Call::Task(ref accesses) => it.task(0, accesses),
            Call::Read(tile) => {
                it.walk.read(tile, &mut it.batch).unwrap();
                it.after_step();
            }
            Call::LetGo(tile) => it.walk.let_go(tile, &mut it.batch),
            Call::Data(digest) => it.walk.note_data(digest),
            Call::Sweep(sweep, ref tasks) => {
                it.sweep(sweep, tasks);
                it.look();
            }
        }
        it.take_in();
    }
    it.record.hashes.extend(it.walk.end(&mut it.batch).into_iter().flat_map(|end| [end.list_hash, end.walk_hash]));
    it.take_in();
    it.record
}

/// Returns how many tasks the jumping walks have visited, and how many there were.
fn compare(seed: u64) -> [u64; 2] {
    let dice = &mut Dice(seed << 20);
    let (calls, nodes) = (draw_list(dice), dice.pick(&[2, 3, 8]));
    let (mut layout, mut position) = (RunLayout::equal(nodes), 0);
    for _ in 0..dice.pick(&[0, 0, 1, 4]) {
        position += 1 + dice.below(500) as Position;
        let weights = Vec::from_iter((0..nodes).map(|_| dice.pick(&[1.0, 1.0, 0.5, 0.1])));
        layout.shift(position, &RunLayout::weighted(&weights));
    }
    let splits = dice.below(4) == 0;
    let begin = |node, cut: Option<&Cut>| {
        let mut walk = Walk::new(node, nodes, cut).in_layout(&layout);
        if splits {
            walk.let_shifts_split_groups();
        }
        walk
    };
    let (mut counts, mut stops) = ([0; 2], None);
    for node in (0..nodes).chain([NodeId::MAX]) {
        // Half of the nodes have restarted, from a cut that is anywhere.
        let cut = (dice.below(2) == 0).then(|| Cut { walked: 1 + dice.below(600) as Position, ..Cut::default() });
        let ways = [Way::Jumping, Way::Visiting, Way::WithoutSweeps];
        let [jumping, visiting, plain] = ways.map(|way| walk(begin(node, cut.as_ref()), &calls, way));
        let difference = jumping.notes.iter().zip(&plain.notes).find(|(ours, right)| ours != right);
        assert_eq!((difference, jumping.notes.len()), (None, plain.notes.len()), "seed {seed}, node {node}");
        assert!(visiting.notes == plain.notes && jumping.hashes == visiting.hashes, "seed {seed}, node {node}");
        assert!(jumping.stops == visiting.stops, "seed {seed}, node {node}");
        let marks =
            Vec::from_iter(jumping.stops.iter().filter_map(|&(position, stop, _)| Some((position, stop.mark?))));
        assert!(*stops.get_or_insert_with(|| marks.clone()) == marks, "seed {seed}: node {node} has other marks");
        counts = [counts[0] + jumping.visits, counts[1] + plain.visits];
    }
    counts
}

#[test]
fn a_walk_that_jumps_finds_what_one_finds_task_by_task() {
    let [visited, all] = (0..400).map(compare).fold([0; 2], |sum, more| [sum[0] + more[0], sum[1] + more[1]]);
    println!("{visited} of {all} tasks were visited");
    assert!(4 * visited < 3 * all, "the lists are too wild to test jumps");
}

/// A ring of blocks in runs of ten a node. Each task reads the next block's tile.
struct Ring {
    walk: Walk,
    batch: Batch<()>,
}

impl Ring {
    fn new(blocks: u32) -> Self {
        let (mut walk, mut batch) = (Walk::new(1, (blocks / 10) as NodeId, None), Batch::default());
        for block in 0..blocks {
            walk.declare(8, Group::on(block.into(), block as usize / 10), 0, &mut batch, || None).unwrap();
        }
        Self { walk, batch }
    }

    /// Returns how many tasks it has listed or visited, apart from those at stops.
    fn sweep(&mut self, key: u64, fingerprint: u64, apart: u32) -> Result<u32, WalkError> {
        let (Self { walk, batch }, mut work) = (self, 0);
        let tasks = walk.tiles();
        let accesses =
            |tile| [Access { tile: (tile + apart) % tasks, mode: Mode::Read }, Access { tile, mode: Mode::Update }];
        walk.begin_sweep(Sweep { series: 0, key, fingerprint, tasks }, &mut |place, list| {
            work += 1;
            list.extend(accesses(place));
        });
        while let Some(place) = walk.next_in_sweep() {
            let step = Step { fingerprint, accesses: &accesses(place) };
            if !walk.skip(step)? {
                walk.task(step, batch, || ())?;
            }
            if walk.at_stop() {
                walk.stop(batch);
            } else {
                work += 1;
            }
        }
        Ok(work)
    }
}

#[test]
fn a_sweep_costs_a_node_only_its_own_blocks_and_their_neighbours() {
    for blocks in [1000, 80_000] {
        let mut ring = Ring::new(blocks);
        ring.sweep(0, 0, 1).unwrap();
        assert!((0..5).all(|_| ring.sweep(0, 0, 1).unwrap() <= 12));
        // A move between other nodes costs one more visit, and one to this node a visit of the tasks around it.
        ring.walk.place(Group::on(500, 7));
        assert!(ring.sweep(0, 0, 1).unwrap() <= 13);
        ring.walk.place(Group::on(600, 1));
        assert!(ring.sweep(0, 0, 1).unwrap() <= 12 + 2 * 64);
        assert!((0..5).all(|_| ring.sweep(0, 0, 1).unwrap() <= 15));
    }
}

#[test]
fn the_hash_covers_a_sweeps_arguments_tasks_and_accesses_and_not_its_key() {
    let hash = |blocks, key, fingerprint, apart| {
        let mut ring = Ring::new(blocks);
        ring.walk.list_hash = 0;
        ring.sweep(key, fingerprint, apart).unwrap();
        ring.walk.list_hash
    };
    let others = [hash(30, 0, 0, 1), hash(20, 0, 1, 1), hash(20, 0, 0, 2)];
    assert!(!others.contains(&hash(20, 0, 0, 1)));
    assert_eq!(hash(20, 1, 0, 1), hash(20, 0, 0, 1));
}

#[test]
fn a_key_that_stands_for_other_accesses_is_refused() {
    let mut ring = Ring::new(100);
    ring.sweep(0, 0, 1).unwrap();
    assert_eq!(ring.sweep(0, 0, 2), Err(WalkError::NotAsKeyed));
}

#[test]
fn a_node_refuses_a_foreign_task_that_breaks_the_rules() {
    let [read, write, unknown] =
        [(900, Mode::Read), (900, Mode::Write), (1000, Mode::Read)].map(|(tile, mode)| Access { tile, mode });
    for (bad, error) in [
        (vec![read], WalkError::NoOutput),
        (vec![write, write], WalkError::OutputTwice(900)),
        (vec![write, unknown], WalkError::Undeclared(1000)),
    ] {
        let Ring { mut walk, .. } = Ring::new(1000);
        walk.next_stop = Position::MAX;
        walk.begin_sweep(Sweep { series: 0, key: 0, fingerprint: 0, tasks: 1 }, &mut |_, list| list.extend(&bad));
        assert_eq!(walk.next_in_sweep(), Some(0));
        assert_eq!(walk.skip(Step { fingerprint: 0, accesses: &bad }), Err(error));
    }
}
