//! One flood on its way from its start to its results, a batch at a time.

use std::collections::VecDeque;
use std::sync::Arc;

use ledgerline::{Flow, Result, bad_input};
use ledgerline_flood_io::{Map, OpenStretch};

use crate::basin::Basin;
use crate::clock::{Clock, Verdict};
use crate::culverts::chains::Chains;
use crate::edges::{self, Edges, Refusal};
use crate::ground::{drowned, triggers};
use crate::limits::Limits;
use crate::lookout::Lookout;
use crate::pumps::Pumps;
use crate::recorder::Recorder;
use crate::sewer::Sewerage;
use crate::state::{StateWriter, past, starts};
use crate::survey::{Pending, Survey};
use crate::tally::Sum;
use crate::{Model, once, passed, readings};

/// What `report.json` says of one flood, or of several together.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub struct Figures {
    /// The steps that were kept.
    pub steps: usize,
    /// The others.
    pub steps_redone: usize,
    /// The greatest Courant number of a step that was kept.
    pub courant: f64,
    /// The cells computed, summed over the steps.
    pub cell_updates: u64,
    /// Those that a GPU computed.
    pub gpu_cell_updates: u64,
    /// Where water left, and whatever else the user should check.
    pub notes: Vec<String>,
}

impl Figures {
    /// Adds them to the report.
    pub fn report(self, flow: &mut Flow) {
        flow.report("steps", self.steps);
        flow.report("steps_redone", self.steps_redone);
        flow.report("courant", (self.courant * 1e3).round() / 1e3);
        flow.report("notes", self.notes);
        flow.report("cell_updates", self.cell_updates);
        flow.report("gpu_cell_updates", self.gpu_cell_updates);
    }
}

/// The error of a flood whose water has turned to nonsense. Unlike any other, it ends only its own member of an ensemble.
#[derive(Debug)]
pub struct Unstable(pub String);

impl std::fmt::Display for Unstable {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

impl std::error::Error for Unstable {}

/// A flood that is being solved.
pub struct Solve {
    /// What it is.
    pub model: Arc<Model>,
    /// Its tiles.
    pub basin: Basin,
    clock: Clock,
    /// Those that have not been judged, each with how many blocks were awake.
    surveys: VecDeque<(Pending, usize)>,
    /// How many of them may wait until the next batch has been added.
    late: usize,
    /// Whether the newest batch's end is to become the restart point.
    is_restart_point: bool,
    lookout: Lookout,
    recorder: Recorder,
    keeper: StateWriter,
    limits: Limits,
    breach_gauges: triggers::Gauges,
}

/// A flood whose first water is being put in.
pub struct Opening {
    model: Arc<Model>,
    /// Its tiles.
    pub basin: Basin,
    recorder: Recorder,
    /// The survey of that water.
    pub first: Pending,
}

/// Completes a model with its past, its culverts' chains, and the edges that `find` gives. It refuses a scenario that is at odds with any.
pub fn settle(
    flow: &mut Flow,
    mut model: Model,
    find: impl FnOnce(&mut Flow, &Model) -> Result<Arc<Edges>>,
) -> Result<Arc<Model>> {
    starts::recall(&mut model.scenario)?;
    drowned::recall(&mut model.scenario)?;
    let mut model = past::settle(flow, model, |flow, model| Ok(Model { edges: find(flow, &model)?, ..model }))?;
    triggers::rewind(&mut model);
    let model = Model { sewerage: Sewerage::lay(flow, &model)?, ..model };
    Ok(Arc::new(Model { chains: Chains::lay(flow, &model)?, pumps: Pumps::lay(flow, &model)?, ..model }))
}

impl Opening {
    /// Adds the tasks that read the ground and put the first water in.
    pub fn new(flow: &mut Flow, model: Arc<Model>) -> Result<Self> {
        let (mut basin, recorder) = (Basin::new(flow, &model)?, Recorder::new(&model));
        recorder.record(flow, &mut basin, model.start_s())?;
        Ok(Self { first: basin.survey(flow), model, basin, recorder })
    }

    /// Goes on from the first survey.
    pub fn start(self, flow: &mut Flow, first: &Survey) -> Result<Solve> {
        let Self { model, basin, recorder, .. } = self;
        let mut solve = Solve {
            clock: Clock::new(&model, first),
            surveys: VecDeque::new(),
            late: 0,
            is_restart_point: false,
            lookout: Lookout::new(&model),
            keeper: StateWriter::new(&model),
            limits: Limits::default(),
            breach_gauges: Default::default(),
            model,
            basin,
            recorder,
        };
        solve.follow(flow, first);
        solve.breach_gauges.settle(flow, &solve.model, &solve.basin, solve.model.start_s())?;
        drowned::settle(flow, &solve.model, &solve.basin, solve.model.start_s())?;
        solve.clock.find_stops();
        solve.keeper.record(flow, &solve.basin, &solve.clock)?;
        Ok(solve)
    }
}

impl Solve {
    /// Adds the next batch, and gives `watch` the surveys that it finds sound. Returns the basin's new time, or `None`
    /// if the flood had already ended.
    pub fn advance(&mut self, flow: &mut Flow, mut watch: impl FnMut(&mut Flow, &Survey)) -> Result<Option<f64>> {
        if self.add_batch(flow)?.is_none() {
            return Ok(None);
        }
        while let Some(pending) = self.due() {
            let survey = pending.read(flow)?;
            if self.judge(flow, &survey)? == Verdict::Sound {
                watch(flow, &survey);
            }
        }
        Ok(Some(self.time_s()))
    }

    /// The basin's time.
    pub fn time_s(&self) -> f64 {
        self.clock.memory().now_s
    }

    /// Adds the next batch and its survey, unless the flood has ended. No survey may be [due](Self::due).
    fn add_batch(&mut self, flow: &mut Flow) -> Result<Option<Pending>> {
        let Self { model, basin, clock, surveys, late, is_restart_point, recorder, keeper, .. } = self;
        let Some(batch) = clock.plan() else { return Ok(None) };
        basin.advance(flow, batch);
        let survey = basin.survey(flow);
        surveys.push_back((survey, basin.water.blocks_after(0).len()));
        // Each survey is read one batch late, so the nodes have work to do while it makes its way to them. But a map
        // or a restart point is made only of water that is known to be sound.
        let is_final = recorder.is_due(batch.end_s) || keeper.is_due(clock) || batch.end_s == model.scenario.duration_s;
        *is_restart_point = clock.wants_restart_point();
        *late = usize::from(
            !is_final
                && !*is_restart_point
                && !drowned::is_due(&model.scenario, batch.end_s)
                && !triggers::any_waits(&model.scenario),
        );
        self.close_batch(flow).map(|()| Some(survey))
    }

    /// The next survey that must be judged before another batch is added.
    fn due(&self) -> Option<Pending> {
        self.surveys.front().map(|&(survey, _)| survey).filter(|_| self.surveys.len() > self.late)
    }

    /// Acts on the survey that is due. If its batch is broken, any later survey is dropped.
    fn judge(&mut self, flow: &mut Flow, survey: &Survey) -> Result<Verdict> {
        let Self { basin, clock, surveys, lookout, .. } = self;
        let (_, awake) = surveys.pop_front().expect("one is due");
        if lookout.has_missed(survey, |block| basin.water.place(block).is_none_or(|place| place >= awake)) {
            self.repeat_with_more_blocks(flow, survey);
            return Ok(Verdict::Broken);
        }
        if clock.judge(survey)? == Verdict::Broken {
            surveys.clear();
            basin.restore(flow);
            clock.since_restart_point().iter().for_each(|&sound| basin.advance(flow, sound));
            if clock.wants_restart_point_after_breaking() {
                move_restart_point(flow, clock, basin);
            }
            return Ok(Verdict::Broken);
        }
        self.limits.take(&self.model, survey, clock.figures().steps, clock.signal_m_s());
        self.follow(flow, survey);
        self.close_batch(flow).map(|()| Verdict::Sound)
    }

    /// Wakes the blocks that water can reach before the next survey has had its effect.
    fn follow(&mut self, flow: &mut Flow, survey: &Survey) {
        let wider = self.lookout.follow(survey, self.clock.figures().steps, self.clock.looks_far());
        self.basin.follow(flow, &wider);
    }

    /// Takes the same steps since the restart point again, since a survey has found water beside a sleeping block.
    fn repeat_with_more_blocks(&mut self, flow: &mut Flow, survey: &Survey) {
        let Self { model, basin, clock, surveys, lookout, .. } = self;
        lookout.take_no_chances(model);
        // Its rectangles hold those of all earlier surveys.
        basin.follow(flow, &lookout.follow(survey, clock.figures().steps, true));
        basin.restore(flow);
        clock.since_restart_point().iter().for_each(|&sound| basin.advance(flow, sound));
        surveys.clear();
        for batch in clock.repeat() {
            basin.advance(flow, batch);
            surveys.push_back((basin.survey(flow), basin.water.blocks_after(0).len()));
        }
    }

    /// Records the newest batch, once no survey is due.
    fn close_batch(&mut self, flow: &mut Flow) -> Result<()> {
        if self.due().is_none() {
            if self.late == 0 {
                self.basin.settle(flow);
            }
            let time_s = self.time_s();
            let has_started = self.breach_gauges.settle(flow, &self.model, &self.basin, time_s)?;
            if drowned::settle(flow, &self.model, &self.basin, time_s)? || has_started {
                self.clock.find_stops();
            }
            self.recorder.record(flow, &mut self.basin, self.clock.memory().now_s)?;
            self.keeper.record(flow, &self.basin, &self.clock)?;
            if self.is_restart_point {
                move_restart_point(flow, &mut self.clock, &mut self.basin);
            }
        }
        Ok(())
    }

    /// Writes the results, except for the maps, which it returns. `last` is what [`Basin::measure`] has found at the end.
    pub fn finish(self, flow: &mut Flow, last: &Survey) -> Result<(Figures, Vec<Map>)> {
        let Self { model, basin, clock, recorder, keeper, limits, .. } = self;
        let mut tally = last.tally;
        let parts = basin.culverts.gather(flow, "last")?;
        tally.initial_m3 += model.chains.initial_m3;
        tally.stored_m3 += model.chains.all.iter().map(|chain| chain.m3(&parts)).sum::<f64>();
        tally.stored_m3 += basin.pumps.gather(flow, "last")?.iter().map(|end| end.m3).sum::<f64>();
        basin.pipes.finish(flow, &mut tally)?;
        let tables = readings::gather(flow, &model, &basin)?;
        let (maps, of_receptors) = recorder.finish(flow, &basin, &tally, &tables)?;
        keeper.finish(flow, &basin, &clock, tables)?;
        write_stretches(flow, &model, &basin)?;
        let left = edges::report::notes(model.scenario.terrain.grid(), tally.outflow_m3.map(Sum::value), &tally.left);
        let figures = Figures {
            cell_updates: tally.cell_updates,
            gpu_cell_updates: tally.gpu_cell_updates,
            notes: [
                model.scenario.notes.clone(),
                model.past.notes.clone(),
                model.chains.notes.clone(),
                model.pumps.notes.clone(),
                model.sewerage.notes.clone(),
                triggers::notes(&model.scenario),
                drowned::notes(&model.scenario),
                left,
                Vec::from_iter(of_receptors),
                model.edges.notes.clone(),
                Vec::from_iter(limits.note(&model)),
                Vec::from_iter(crate::gpu::note(&model, [tally.cell_updates, tally.gpu_cell_updates])),
            ]
            .concat(),
            ..clock.figures()
        };
        Ok((figures, maps))
    }
}

/// Has one task read the terrain along its outline, and waits for what it finds.
pub fn find_edges(flow: &mut Flow, model: &Model) -> Result<Arc<Edges>> {
    let scenario = model.scenario.clone();
    let find = move || Edges::of(&scenario).map(Ok).or_else(|error| error.downcast::<Refusal>().map(Err));
    flow.with_scratch_tiles(|flow| once::value(flow, ("find edges", model.fingerprint), find))?
        .map(Arc::new)
        .map_err(bad_input)
}

fn write_stretches(flow: &mut Flow, model: &Model, basin: &Basin) -> Result<()> {
    let totals = model.totals(&basin.passed(flow, "last passed")?);
    let stretches = edges::report::stretches(&model.scenario, &model.edges, |owner| {
        let total = totals.of(&model.scenario, owner).expect("each open stretch has a sum");
        (total.from_s, passed::m3(total.depths, model.cell_m2()))
    });
    flow.write_file(&model.own("boundaries.geojson"), OpenStretch::to_geojson(&stretches, &model.scenario.terrain));
    Ok(())
}

fn move_restart_point(flow: &mut Flow, clock: &mut Clock, basin: &mut Basin) {
    basin.keep(flow);
    clock.move_restart_point();
}
