//! A seed's cluster and bounds. They are drawn tight, so that small programs reach the limits.

use std::time::Duration;

use ledgerline_coordinator::{Config, SaveEvery};
use ledgerline_core::{NodeId, Rules, engine};

use crate::dice::{Dice, MS, Micros, SECOND};
use crate::program::Program;

/// A bound that no program here can reach.
pub const AMPLE: u64 = 1 << 30;
/// The sizes of windows.
pub const WINDOWS: [usize; 6] = [1, 2, 3, 5, 12, 1000];
/// How long a machine, a process or a link may be silent before it is given up.
pub const SILENCE: Micros = 2 * SECOND;

#[derive(Debug)]
pub struct Conditions {
    /// How many machines the nodes start on, and how many spares there are.
    pub machines: usize,
    pub spares: usize,
    /// Each machine's zone, if it names one. There may be one more machine, which has no cores.
    pub zones: Vec<Option<u64>>,
    /// How many nodes a machine can run at full speed.
    pub room: u32,
    pub workers: u32,
    pub write_step_bytes: u64,
    /// Whether the program's thread keeps changing the size of its window.
    pub window_varies: bool,
    /// Usual delays.
    pub network: Micros,
    pub control: Micros,
    pub disk: Micros,
    pub kernel: Micros,
    pub walk: Micros,
    /// A run that takes longer is taken to hang.
    pub time_limit: Micros,
    pub engine: engine::Config,
    pub coordinator: Config,
}

pub fn node_count(dice: &mut Dice) -> NodeId {
    dice.pick(&[1, 2, 2, 3, 3, 3, 3, 4, 4, 4, 5, 6, 9])
}

impl Conditions {
    pub fn new(dice: &mut Dice, program: &Program, rules: Rules, is_long: bool, is_roomy: bool) -> Self {
        let nodes = program.nodes;
        let least = program.least_memory();
        let engine = engine::Config {
            me: 0,
            nodes,
            window: dice.pick(if is_long { &WINDOWS[3..] } else { &WINDOWS }),
            receive_buffer: dice.pick(&[1, 8, 24, 100, AMPLE]),
            memory: dice.pick(&[least, least + 8, 2 * least, 4 * least, AMPLE, AMPLE, AMPLE]),
            copy_budget: dice.pick(&[0, 16, AMPLE]),
            replay_budget: dice.pick(&[0, 0, 600, 3000, AMPLE, AMPLE, AMPLE]),
            replay_memory: [600, 6000, AMPLE, AMPLE][program.tasks as usize % 4],
            relay_bytes: dice.pick(&[1, 16, u32::MAX]),
            relay_fanout: dice.pick(&[1, 1, 2]),
            read_fanout: [1, 2, 32][program.steps.len() % 3],
            read_log_memory: [0, 800, AMPLE as usize][program.tiles.len() % 3],
            rules,
        };
        // A long run has slower kernels too, and saves to match.
        let stretch = if is_long { 4 } else { 1 };
        let interval = Duration::from_millis(stretch * dice.pick(&[0, 20, 60, 60, 200, 200]));
        let workers = if is_long { dice.pick(&[1, 1, 1, 2]) } else { dice.pick(&[1, 1, 2, 3]) };
        let machines = dice.pick(&[1, 2, 3, 4, nodes, nodes]).max(if is_long { 3 } else { 1 }).min(nodes);
        let (spares, copies) = (dice.pick(&[0, 0, 1, 2]) + 3 * u16::from(is_roomy), dice.pick(&[2, 2, 2, 3]));
        // A cluster wants a machine for each copy, and `run` only as many as it was given.
        let for_copies = if dice.one_in(4) && !is_roomy { machines } else { machines + spares };
        let coordinator = Config {
            workers,
            copies,
            machines: copies.min(for_copies as u8),
            save_every: match dice.between(0, 15) {
                0 => SaveEvery::Never,
                1 => SaveEvery::Auto,
                _ => SaveEvery::Fixed(interval),
            },
            force_roll_back: dice.one_in(12),
            stall_timeout: Duration::from_secs(90),
            patience: Duration::from_secs(dice.pick(&[1, 3])),
            // Faults come in bursts here, and none of them is the program's doing.
            restart_limit: 40,
            rules,
            ..Config::new(nodes, engine.replay_budget, 0)
        };
        let (has_login_host, zones) = (dice.one_in(6), dice.pick(&[0, 0, 0, 1, 2, 2, 3, 4]));
        let zone = |_| (zones > 0 && !dice.one_in(12)).then(|| dice.between(1, zones));
        Self {
            zones: (0..machines + spares + u16::from(has_login_host)).map(zone).collect(),
            machines: machines.into(),
            spares: spares.into(),
            room: u32::from(nodes.div_ceil(machines)) + dice.pick(&[0, 0, 1]),
            workers,
            write_step_bytes: dice.pick(&[0, 40, 200, AMPLE]),
            window_varies: dice.one_in(4),
            network: dice.pick(&[MS / 4, 2 * MS, 8 * MS]),
            control: dice.pick(&[MS / 4, MS, 5 * MS]),
            disk: dice.pick(&[MS / 4, MS, 4 * MS]),
            kernel: stretch * dice.pick(&[4 * MS, 15 * MS, 40 * MS]),
            walk: dice.pick(&[MS / 4, 2 * MS, 12 * MS]),
            time_limit: if is_long { 18_000 * SECOND } else { 1800 * SECOND },
            engine,
            coordinator,
        }
    }
}
