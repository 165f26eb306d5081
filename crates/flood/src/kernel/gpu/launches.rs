//! The kernels, and their order in a cycle.

use ledgerline_gpu::Launch;
use ledgerline_gpu::ptx::{Source, THREADS};

use super::memory::{Arguments, Features};
use super::patches::Scope;
use super::schedule::{self, PLANNED, When};
use super::{copy, depths, faces, openings};
use crate::Model;
use crate::kernel::CYCLE;
use crate::kernel::schedule::PHASE;

/// The most rows of groups in a launch.
pub const MOST_ROWS: u32 = u16::MAX as u32;

/// Declares the kernels, each with how many of its groups have to fit on a multiprocessor. That limits its registers.
macro_rules! kernels {
    ($($name:ident $groups:literal $body:expr),* $(,)?) => {
        #[derive(Clone, Copy, Debug)]
        pub enum Kernel { $($name),* }

        const ALL: &[(Kernel, u32, fn(&Scope))] = &[$((Kernel::$name, $groups, $body)),*];
    };
}
kernels! {
    CopyIn 8 |s| copy::transfer(s, true),
    CopyOut 8 |s| copy::transfer(s, false),
    Load 8 copy::load,
    FirstOpen 4 |s| openings::step(s, true),
    Start 8 depths::start,
    PlanFirst 8 |s| schedule::plan(s, When::First),
    PlanJudged 8 |s| schedule::plan(s, When::Judged),
    Plan 8 |s| schedule::plan(s, When::Plain),
    Foresee 8 depths::foresee,
    Judge 6 |s| depths::step(s, true),
    CatchUp 8 |s| depths::step(s, false),
    Faces 6 |s| faces::step(s, false),
    WalledFaces 5 |s| faces::step(s, true),
    Open 4 |s| openings::step(s, false),
    End 6 copy::end,
    LastOpen 8 openings::end,
    Count 8 copy::count,
    Look 8 copy::look,
}

/// The text of a flood's kernels.
pub fn source(model: &Model) -> Source {
    let (features, mut source) = (Features::of(model), Source::default());
    for &(kernel, groups, body) in ALL {
        source.add::<Arguments>(&format!("{kernel:?}"), groups, || body(&Scope::new(features)));
    }
    source
}

/// What decides the kernels' groups, besides their arguments.
#[derive(Clone)]
pub struct Shape {
    /// For each kernel, how many the card holds at once.
    held: Vec<u32>,
    /// The rows and columns of patches in a block.
    block: [u32; 2],
    pub has_walls: bool,
}

impl Shape {
    pub fn new(model: &Model, held: impl Fn(usize) -> u32) -> Self {
        let block = <[usize; 2]>::from(model.settings.layout.block).map(|cells| cells.div_ceil(4) as u32);
        Self { held: (0..ALL.len()).map(held).collect(), block, has_walls: false }
    }

    /// A kernel's launch, unless it has nothing to do.
    pub fn launch(&self, kernel: Kernel, at: &Arguments) -> Option<Launch> {
        let (held, blocks) = (self.held[kernel as usize], at.blocks_len.min(MOST_ROWS));
        let for_patches = |patches: u32| patches.div_ceil(THREADS / 16);
        // A few times what the card holds even out the blocks' work.
        let for_a_block = |groups: u32| [groups.min((4 * held).div_ceil(blocks.max(1))), blocks];
        let groups = match kernel {
            Kernel::FirstOpen | Kernel::Open | Kernel::LastOpen => {
                [(at.sites_len + at.gauges_len).div_ceil(THREADS), 1]
            }
            Kernel::PlanFirst | Kernel::PlanJudged | Kernel::Plan => {
                [at.across.div_ceil(THREADS), at.down.div_ceil(PLANNED)]
            }
            Kernel::End | Kernel::Look => for_a_block(for_patches(self.block[0] * self.block[1])),
            Kernel::Count => for_a_block(self.block[0].div_ceil(THREADS / 32)),
            _ => [for_patches(at.patches).min(held), 1],
        };
        (!groups.contains(&0)).then(|| Launch {
            kernel: kernel as usize,
            groups,
            arguments: bytemuck::bytes_of(at).into(),
        })
    }

    /// Those of a cycle of some steps.
    pub fn cycle(&self, first: &Arguments, steps: u32) -> Vec<Launch> {
        let (mut at, mut all) = (Arguments { steps, ..*first }, Vec::new());
        let mut add =
            |kernels: &[Kernel], at: &Arguments| all.extend(kernels.iter().filter_map(|&it| self.launch(it, at)));
        add(&[Kernel::Load, Kernel::FirstOpen, Kernel::Start], &at);
        for step in 0..steps {
            (at.states, at.old_states, at.step) = (at.old_states, at.states, step);
            (at.slowest_due, at.slowest_fit) = ((step | CYCLE as u32).trailing_zeros(), (steps - step).ilog2());
            let [plan, depths] = match step {
                0 => [Kernel::PlanFirst, Kernel::Foresee],
                _ if step.is_multiple_of(PHASE as u32) => [Kernel::PlanJudged, Kernel::Judge],
                _ => [Kernel::Plan, Kernel::CatchUp],
            };
            add(&[plan, depths, if self.has_walls { Kernel::WalledFaces } else { Kernel::Faces }, Kernel::Open], &at);
        }
        add(&[Kernel::End, Kernel::LastOpen, Kernel::Count], &Arguments { step: steps, ..at });
        all
    }
}
