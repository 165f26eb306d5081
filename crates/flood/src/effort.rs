//! How much work a flood is, and how many cores it can use, judged from its scenario before any step is taken.
//! It changes no result. journal/sizing-by-work.md has the measurements.

use ledgerline_flood_io::Initial;

use crate::Model;
use crate::kernel::CYCLE;

/// A node's workers share the rows of its blocks. With fewer cells than these each, they mostly wait for one another.
const CELLS_A_CORE: f64 = 8192.0;
/// A member of an ensemble is on one node, which has no more workers than these.
const CORES_A_MEMBER: u32 = 16;
/// Those of a usual node.
const USUAL_WORKERS: usize = 8;
/// Of one core. Rain is about twice as fast as this, and a river half as fast.
const UPDATES_A_SECOND: f64 = 3e8;
/// The depth at which inflows are taken to spread.
const USUAL_DEPTH_M: f64 = 2.0;
/// The speed of the fastest signal in most floods.
const USUAL_SIGNAL_M_S: f64 = 12.0;
/// The tiles of a block that is awake, with its restart point.
pub const BYTES_A_CELL: f64 = 64.0;
/// The tables and the maps of sub-grid terrain.
const BYTES_A_PIXEL: f64 = 44.0;

/// What a flood can put to use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Effort {
    /// The most cores that it keeps usefully busy.
    pub cores: u32,
    /// About how long one core would take.
    pub core_seconds: u64,
    /// About how many bytes its tiles take.
    pub memory: u64,
    /// About how many times its blocks exchange their rims. It is 0 for an ensemble, whose members wait for no other.
    pub rounds: u64,
    /// How many floods it can solve at once.
    pub floods: usize,
    /// The same if they are members that are too small to gain from a second node, and otherwise 0.
    pub parts: u32,
}

impl Model {
    /// Estimates what the flood can put to use. No core gets less than a second of work.
    pub fn effort(&self) -> Effort {
        if !self.members.is_empty() {
            let each = Vec::from_iter(self.each_member().flatten().map(|member| member.effort()));
            let sum = |figure: fn(&Effort) -> u64| each.iter().map(figure).fold(0, u64::saturating_add);
            let at_once = self.scenario.members_at_once.unwrap_or(usize::MAX).min(each.len());
            let of_most = |count: usize, figure: fn(&Effort) -> u64| {
                let mut figures = Vec::from_iter(each.iter().map(figure));
                figures.sort_unstable();
                figures.into_iter().rev().take(count).fold(0, u64::saturating_add)
            };
            return Effort {
                rounds: 0,
                floods: at_once,
                parts: if crate::ensemble::may_spread(self, USUAL_WORKERS) { 0 } else { at_once as u32 },
                cores: of_most(at_once, |one| one.cores.min(CORES_A_MEMBER).into()).try_into().unwrap_or(u32::MAX),
                core_seconds: sum(|one| one.core_seconds),
                memory: of_most(crate::ensemble::least_width(self), |one| one.memory).saturating_mul(2),
            };
        }
        self.own_effort()
    }

    /// The same without its members. An ensemble's own scenario is that of the first.
    pub(crate) fn own_effort(&self) -> Effort {
        let Self { scenario, settings, .. } = self;
        let blocks = self.expected_wet_blocks();
        let cells = blocks * self.cells_a_block();
        let dt_s = settings.max_dt_s.min(settings.alpha * self.cell_m() / USUAL_SIGNAL_M_S);
        let steps = (scenario.duration_s - self.start_s()) / dt_s;
        let seconds = (cells * steps / UPDATES_A_SECOND).ceil().max(1.0);
        let pixels = scenario.subgrid.as_ref().map_or(0, |subgrid| subgrid.side * subgrid.side) as f64;
        let cores = (cells / CELLS_A_CORE).ceil().min(seconds);
        Effort {
            rounds: (steps / CYCLE as f64).ceil() as u64,
            floods: 1,
            parts: 0,
            cores: cores as u32,
            core_seconds: seconds as u64,
            memory: (cells * (BYTES_A_CELL + pixels * BYTES_A_PIXEL)) as u64,
        }
    }

    fn cells_a_block(&self) -> f64 {
        let (rows, cols) = self.settings.layout.block;
        (rows * cols) as f64
    }

    /// Rain, a lake or the sea may wet every block. A river wets a line of them across the grid, however little it carries.
    fn expected_wet_blocks(&self) -> f64 {
        let (scenario, (down, across)) = (&self.scenario, self.settings.layout.counts());
        let all = (down * across) as f64;
        if self.settings.rains || !scenario.levels.is_empty() || !matches!(scenario.initial, Initial::Dry) {
            return all;
        }
        let inflow_m3: f64 = scenario.inflows.iter().map(|inflow| inflow.m3_s.integral(0.0, scenario.duration_s)).sum();
        (inflow_m3 / (USUAL_DEPTH_M * self.cell_m2() * self.cells_a_block())).clamp(down.max(across) as f64, all)
    }
}
