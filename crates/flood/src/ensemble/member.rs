//! One member's way through the rounds, from its first tile to its last file.
//!
//! Whatever takes long is added in one round and waited for in the next, so that the other members keep the nodes busy.

use std::mem::take;
use std::sync::Arc;

use ledgerline::{Flow, Result, ScratchTiles};
use ledgerline_flood_io::{Map, PendingMaps, Planes, Raster};

use super::sites::Sites;
use crate::clock::Verdict;
use crate::line::Stretch;
use crate::solve::{Figures, Opening, Solve};
use crate::survey::{Pending, Survey};
use crate::{Model, maps};

/// A member of the wave.
pub struct Member {
    /// Its place among all members.
    pub place: usize,
    tiles: ScratchTiles,
    stage: Stage,
}

#[derive(Default)]
enum Stage {
    /// Its ground is being read. The survey is there until a round has taken it.
    Opening(Box<Opening>, Option<Pending>),
    Solving(Box<Solve>),
    /// Its last water is being measured.
    Measuring(Box<Solve>),
    #[default]
    Over,
}

/// What came of a survey.
pub enum Step {
    Sound(Arc<Model>),
    /// The batch will be redone, so the member's next survey is void.
    Broken,
    Ended(Box<Ended>),
}

/// A member that has been solved. Its tiles last until its output is exported.
pub struct Ended {
    pub model: Arc<Model>,
    pub figures: Figures,
    pub maps: Vec<Map>,
    /// The greatest depths, whether or not a map has them.
    pub depths: Planes,
    pub output: Output,
}

/// Maps that are being compressed, and the tiles that nothing else needs.
pub struct Output(PendingMaps, ScratchTiles);

impl Output {
    pub fn begin(flow: &mut Flow, terrain: &Raster, maps: &[Map], mut tiles: ScratchTiles) -> Self {
        Self(flow.adding_to(&mut tiles, |flow| PendingMaps::begin(flow, terrain, maps)), tiles)
    }

    /// Waits for the maps, and has them and the tiles leave the nodes.
    pub fn export(self, flow: &mut Flow) -> Result<()> {
        let Self(maps, mut tiles) = self;
        apart(flow, &mut tiles, |flow| maps.export(flow)).map(|()| flow.discard(tiles))
    }
}

/// Adds the tiles that `work` declares to `tiles`, and exports its files at once, so that none of them need stay.
fn apart<V>(flow: &mut Flow, tiles: &mut ScratchTiles, work: impl FnOnce(&mut Flow) -> V) -> V {
    flow.adding_to(tiles, |flow| flow.export_now(work))
}

impl Member {
    /// Adds the tasks that read its ground and put its first water in.
    pub fn new(flow: &mut Flow, model: Model, sites: &mut Sites) -> Result<Self> {
        let (place, mut tiles) = (model.place(), ScratchTiles::default());
        let opening = apart(flow, &mut tiles, |flow| sites.settle(flow, model).and_then(|it| Opening::new(flow, it)))?;
        let first = Some(opening.first);
        Ok(Self { place, tiles, stage: Stage::Opening(opening.into(), first) })
    }

    /// Adds its tasks of one round, and returns their survey. It sits a round out if it has to see its newest survey first.
    pub fn add_tasks(&mut self, flow: &mut Flow) -> Result<Option<Pending>> {
        let Self { tiles, stage, .. } = self;
        apart(flow, tiles, |flow| {
            let survey;
            (survey, *stage) = match take(stage) {
                Stage::Opening(opening, first) => (first, Stage::Opening(opening, None)),
                Stage::Solving(mut solve) if solve.due().is_none() => match solve.add_batch(flow)? {
                    None => (Some(solve.basin.measure(flow)), Stage::Measuring(solve)),
                    survey => (survey, Stage::Solving(solve)),
                },
                waiting => (None, waiting),
            };
            Ok(survey)
        })
    }

    /// Acts on its oldest survey.
    pub fn take(&mut self, flow: &mut Flow, survey: &Survey) -> Result<Step> {
        let (solve, verdict) = match take(&mut self.stage) {
            Stage::Opening(opening, _) => {
                (apart(flow, &mut self.tiles, |flow| opening.start(flow, survey))?.into(), Verdict::Sound)
            }
            Stage::Solving(mut solve) => {
                let verdict = apart(flow, &mut self.tiles, |flow| solve.judge(flow, survey))?;
                (solve, verdict)
            }
            Stage::Measuring(solve) => return self.finish(flow, *solve, survey).map(|ended| Step::Ended(ended.into())),
            Stage::Over => unreachable!("it has no survey"),
        };
        let step = if verdict == Verdict::Sound { Step::Sound(Arc::clone(&solve.model)) } else { Step::Broken };
        self.stage = Stage::Solving(solve);
        Ok(step)
    }

    fn finish(&mut self, flow: &mut Flow, solve: Solve, last: &Survey) -> Result<Ended> {
        let model = Arc::clone(&solve.model);
        let (depths, (figures, maps)) = apart(flow, &mut self.tiles, |flow| {
            let depths = maps::greatest_depths(flow, &model, &solve.basin);
            solve.finish(flow, last).map(|results| (depths, results))
        })?;
        // A breach makes a notch in its own member's terrain.
        let output = Output::begin(flow, &model.last_terrain(), &maps, take(&mut self.tiles));
        Ok(Ended { model, figures, maps, depths, output })
    }

    /// Discards the tiles of a member that has failed.
    pub fn give_up(&mut self, flow: &mut Flow) {
        flow.discard(take(&mut self.tiles));
    }

    /// Its flood, once that has begun.
    pub fn solve(&self) -> Option<&Solve> {
        if let Stage::Solving(solve) | Stage::Measuring(solve) = &self.stage { Some(solve) } else { None }
    }

    /// Its flood, if its next survey is its last.
    pub fn ending(&self) -> Option<&Solve> {
        if let Stage::Measuring(solve) = &self.stage { Some(solve) } else { None }
    }

    /// Its part of the line and its blocks' costs, while it has steps to take.
    pub fn stretch(&mut self) -> Option<(&mut Stretch, &[f64])> {
        match &mut self.stage {
            Stage::Opening(opening, _) => opening.basin.dealer.stretch(),
            Stage::Solving(solve) if solve.time_s() < solve.model.scenario.duration_s => solve.basin.dealer.stretch(),
            _ => None,
        }
    }
}
