//! The flood's tiles, and the tasks that move its water.
//!
//! A block has no tiles and no tasks until water comes near it. The [`Dealer`] then chooses its node, and may move it later.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline::grid::{Block, Grid};
use ledgerline::{Flow, Group, Result, Tile};
use ledgerline_flood_io::{Initial, Window};

use crate::clock::Batch;
use crate::dealer::Dealer;
use crate::drifts::Drifts;
use crate::edges::Owner;
use crate::gains::Gains;
use crate::gpu::{self, Resident, Tiled};
use crate::ground::{Ground, triggers};
use crate::kernel::culverts::Part;
use crate::kernel::manholes::SewerTiles;
use crate::kernel::records::Lines;
use crate::kernel::{self, Tiles, sections};
use crate::parts::{Holders, PartTiles};
use crate::passed::{Depths, Passed};
use crate::pumps::End;
use crate::reach::Reach;
use crate::sewer::Pipes;
use crate::subgrid::deepest::Deepest;
use crate::survey::{self, Pending, Survey, Surveyor};
use crate::tally::{Moved, Tally};
use crate::{Model, restart_copy, stock};

/// What the tiles that a block gets as it wakes are called.
const KINDS: [&str; 7] = ["ground", "records", "tally", "rain", "readings", "discharges", "passed"];

/// A block's tiles other than its water.
#[derive(Clone, Copy)]
struct Companions {
    ground: Tile<f32>,
    records: Tile<f32>,
    tally: Tile<Tally>,
    /// The current spell's rates, if any spell is a raster.
    rain: Option<Tile<f32>>,
    /// The readings of its gauges and its [watched](triggers::watched) cells, if it has any.
    readings: Option<Tile<f32>>,
    /// Its parts of the sections' readings, if any crosses it.
    discharges: Option<Tile<i64>>,
    /// Its part of the restart point. Without one it restarts from the start, when it had no water if it woke later.
    kept: Option<Kept>,
}

/// Copies of a block's tiles.
#[derive(Clone, Copy)]
struct Kept {
    /// See [`restart_copy`].
    cells: Tile<f32>,
    tally: Tile<Tally>,
}

/// The whole grid.
pub struct Basin {
    /// What it is.
    pub model: Arc<Model>,
    /// The blocks that are awake.
    pub water: Grid<f32>,
    /// For each block, its other tiles once it is awake.
    companions: Vec<Option<Companions>>,
    /// The tallies of the blocks that are awake, in the order in which they woke.
    tallies: Vec<Tile<Tally>>,
    /// How many of those blocks have a part in the restart point.
    kept_blocks: usize,
    /// The culverts' tiles.
    pub culverts: Holders<Part>,
    /// The pumps', which take turns in step with those.
    pub pumps: Holders<End>,
    /// The sewer's.
    pub pipes: Pipes,
    /// What the snapshots of sub-grid terrain have shown.
    pub deepest: Deepest,
    passed: Passed,
    gains: Gains,
    drifts: Drifts,
    /// Chooses the blocks' nodes.
    pub dealer: Dealer,
    reach: Reach,
    surveyor: Surveyor,
    spell: Option<usize>,
    time_s: f64,
    /// Whether the last batch ended with a part of a cycle.
    had_short_tasks: bool,
    /// The time of the restart point.
    kept_s: f64,
    /// The places in the scenario of each block's gauges.
    gauged: BTreeMap<usize, Vec<usize>>,
    /// If its water stays on a GPU.
    resident: Option<Resident>,
}

impl Basin {
    /// Declares the blocks that have water or a gauge at the start, or soon will.
    pub fn new(flow: &mut Flow, model: &Arc<Model>) -> Result<Self> {
        let (scenario, layout) = (&model.scenario, model.settings.layout);
        let mut basin = Self {
            model: Arc::clone(model),
            water: Grid::empty(flow, &model.own("water"), layout).reaching(&vec![kernel::REACH; layout.layers]),
            companions: vec![None; layout.blocks().len()],
            tallies: Vec::new(),
            kept_blocks: 0,
            culverts: Holders::new(model, "culverts", |model| &model.chains.parts),
            pumps: Holders::new(model, "pumps", |model| &model.pumps.parts),
            pipes: Pipes::new(model),
            deepest: Deepest::default(),
            passed: Passed::new(&model.edges, layout),
            gains: Gains::new(model),
            drifts: Drifts::new(model),
            dealer: Dealer::new(model),
            reach: Reach::new(model),
            surveyor: Surveyor::new("survey", model),
            spell: None,
            time_s: model.start_s(),
            had_short_tasks: false,
            kept_s: model.start_s(),
            gauged: BTreeMap::new(),
            resident: gpu::is_used(model).then(|| Resident::new(flow, model)),
        };
        let gauged = scenario.gauges.iter().map(|gauge| layout.holding(gauge.cell.row, gauge.cell.col).index);
        gauged.clone().enumerate().for_each(|(gauge, index)| basin.gauged.entry(index).or_default().push(gauge));
        if let Some(resumed) = &model.resumed {
            if resumed.corrected.is_some() && !model.settings.rains {
                basin.observe(&probe(flow, model)?);
            }
            resumed.awake.iter().for_each(|(&index, &load)| basin.dealer.expect(index, load));
            basin.reach.extend(model, resumed.awake.keys().copied(), &mut basin.dealer);
        } else if !model.settings.rains && !matches!(scenario.initial, Initial::Dry) {
            basin.observe(&probe(flow, model)?);
        }
        let sources = model.edges.source_cells().chain(model.chains.first_wet()).chain(model.pumps.first_wet());
        let near = sources.flat_map(|cell| survey::blocks_near(model, Window::around([cell])));
        let near = BTreeSet::from_iter(near.chain(model.sewerage.blocks(model)));
        basin.reach.extend(model, near.iter().copied(), &mut basin.dealer);
        // A run with no water at all still needs a block to survey.
        let first = 0..if model.settings.rains { layout.blocks().len() } else { 1 };
        for index in first.chain(near).chain(gauged) {
            basin.dealer.expect(index, f64::from(model.settings.rains));
        }
        basin.wake_blocks(flow);
        if model.resumed.as_ref().is_some_and(|resumed| resumed.deepest.is_some()) {
            basin.extend_deepest(flow);
        }
        let accesses = |block: &Block, water: Tile<f32>| {
            let tiles = basin.tiles(block);
            (tiles.ground.read(), water.read(), tiles.records.update(), tiles.tally.update())
        };
        let (model, fingerprint) = (Arc::clone(model), model.fingerprint);
        basin.water.for_each(flow, "open", fingerprint, accesses, move |_, block, (ground, water, records, tally)| {
            stock::open(&model, block, Ground::of(block, ground), water, records, &mut tally[0])
        });
        basin.pipes.open(flow, |block| basin.ground(block).zip(basin.water(block).map(|(tile, _)| tile)));
        Ok(basin)
    }

    /// Gives each block that is awake its part of [`Self::deepest`].
    pub fn extend_deepest(&mut self, flow: &mut Flow) {
        for (block, tally) in self.tallies() {
            let group = flow.group(tally);
            self.deepest.add(flow, &self.model, &block, group);
        }
    }

    /// Wakes the blocks that a survey has found water near, and moves blocks between nodes to even out their work.
    pub fn follow(&mut self, flow: &mut Flow, survey: &Survey) {
        self.observe(survey);
        self.wake_blocks(flow);
    }

    /// Notes the blocks that a survey's water can come to, over the ground or through structures.
    fn observe(&mut self, survey: &Survey) {
        self.dealer.observe(survey);
        self.reach.extend(&self.model, survey.near().map(|(block, _)| block), &mut self.dealer);
    }

    /// Adds the tasks that take every block through a batch of steps.
    pub fn advance(&mut self, flow: &mut Flow, batch: Batch) {
        (self.time_s, self.had_short_tasks) = (batch.end_s, !batch.steps.is_multiple_of(kernel::CYCLE));
        if let Some(resident) = &mut self.resident {
            return resident.advance(flow, batch);
        }
        self.change_rain(flow, batch.spell(&self.model.scenario));
        for steps in batch.parts(kernel::CYCLE) {
            if steps.start.is_multiple_of(self.model.settings.steps_per_batch) {
                let ground = |block: &Block| awake(&self.companions, block).ground;
                self.gains.find(flow, &self.model, &self.water);
                self.drifts.find(flow, (&self.model, batch.from(steps.start)), &mut self.water, ground);
            }
            self.pipes.advance(flow, batch.time_s(steps.start)..batch.time_s(steps.end));
            let model = Arc::clone(&self.model);
            let others = |block: &Block| {
                let tiles = awake(&self.companions, block);
                let found = (self.gains.tile(block).map(Tile::read), self.drifts.tile(block).map(Tile::read));
                let inputs = (tiles.ground.read(), tiles.rain.map(Tile::read), found);
                let readings = (tiles.readings.map(Tile::update), tiles.discharges.map(Tile::update));
                let parts = (self.culverts.accesses(block), self.pumps.accesses(block), self.pipes.accesses(block));
                (
                    inputs,
                    tiles.records.update(),
                    (readings, parts, self.passed.tile(block).map(Tile::update)),
                    tiles.tally.update(),
                )
            };
            self.water.sweep_keyed(
                flow,
                "flow",
                (batch, steps),
                (self.culverts.key(), self.pumps.key(), self.pipes.key()),
                others,
                move |(batch, steps), block, water, others| {
                    let ((ground, rain, (gains, drifts)), records, ((readings, discharges), parts, passed), tally) =
                        others;
                    let ((near_culverts, culverts), (near_pumps, pumps), (given_m3, state)) = parts;
                    let sewer = SewerTiles { given_m3: given_m3.unwrap_or_default(), state: state.unwrap_or_default() };
                    let culverts = PartTiles {
                        near: &near_culverts,
                        first: &model.chains.parts.first,
                        own: culverts.unwrap_or_default(),
                    };
                    let pumps = PartTiles {
                        near: &near_pumps,
                        first: &model.pumps.parts.first,
                        own: pumps.unwrap_or_default(),
                    };
                    let (ground, tally) = (Ground::of(block, ground), &mut tally[0]);
                    let (gains, passed) = (gains.unwrap_or_default(), passed.unwrap_or_default());
                    let moved = &mut Moved::default();
                    let tiles = Tiles {
                        ground,
                        rain: rain.and_then(stock::rain_rates),
                        gains,
                        drifts: drifts.unwrap_or_default(),
                        water,
                        records,
                        readings,
                        discharges,
                        culverts,
                        pumps,
                        sewer,
                        passed,
                        tally,
                        moved,
                    };
                    kernel::advance(&model, block, tiles, batch, steps).map(|()| tally.book(moved))
                },
            );
            self.culverts.swept();
            self.pumps.swept();
        }
        self.dealer.count(batch.steps);
    }

    /// Brings the water, the records and the structures' tiles up to date. They lag only in a flood on a GPU.
    pub fn settle(&mut self, flow: &mut Flow) {
        self.resident.iter_mut().for_each(|resident| resident.settle(flow));
    }

    /// Whether they are.
    pub fn is_settled(&self) -> bool {
        self.resident.as_ref().is_none_or(Resident::is_settled)
    }

    /// Makes the water as it is now the restart point.
    pub fn keep(&mut self, flow: &mut Flow) {
        self.settle(flow);
        let lines = Lines::of(&self.model.scenario);
        let [cells, tally] = ["kept water", "kept tally"].map(|kind| self.model.own(kind));
        for block in self.water.blocks_after(std::mem::replace(&mut self.kept_blocks, self.tallies.len())) {
            if let (Some((_, group)), Some(tiles)) = (self.water.tile(&block), &mut self.companions[block.index]) {
                let cells = flow.tile(block.label(&cells), restart_copy::len(lines, &block), group);
                tiles.kept = Some(Kept { cells, tally: flow.tile(block.label(&tally), 1, group) });
            }
        }
        let accesses = |block: &Block, water: Tile<f32>| {
            let tiles = self.tiles(block);
            let kept = tiles.kept.expect("it has been declared");
            ((water.read(), tiles.records.read(), tiles.tally.read()), kept.cells.fill(), kept.tally.fill())
        };
        self.water.for_each(flow, "keep", (), accesses, move |(), block, (from, cells, tally)| {
            restart_copy::pack(lines, block, from.0, from.1, cells);
            tally.copy_from_slice(from.2);
        });
        self.culverts.keep(flow);
        self.pumps.keep(flow);
        self.pipes.keep(flow);
        self.passed.keep(flow, &self.model.own("kept passed"));
        self.kept_s = self.time_s;
    }

    /// Adds the tasks that go back to the restart point. Readings stay: later ones are written again.
    pub fn restore(&mut self, flow: &mut Flow) {
        self.resident.iter_mut().for_each(Resident::forget);
        let model = Arc::clone(&self.model);
        let others = |block: &Block| {
            let tiles = awake(&self.companions, block);
            let kept = tiles.kept.map(|kept| (kept.cells.read(), kept.tally.read()));
            (tiles.ground.read(), kept, tiles.records.update(), tiles.tally.update())
        };
        let lines = Lines::of(&model.scenario);
        // A sweep, so that the rims go back too.
        self.water.sweep_keyed(flow, "restore", (), self.kept_blocks, others, move |(), block, water, others| {
            let (ground, kept, records, tally) = others;
            if let Some((cells, kept_tally)) = kept {
                restart_copy::unpack(lines, block, cells, water, records, model.scenario.arrival_depth_m as f32);
                tally.copy_from_slice(kept_tally);
                return Ok(());
            }
            water.fill(0.0);
            records.fill(0.0);
            tally.fill(bytemuck::Zeroable::zeroed());
            stock::pour(&model, block, water)?;
            lines.clear(block, records);
            stock::open(&model, block, Ground::of(block, ground), water, records, &mut tally[0])
        });
        self.culverts.restore(flow);
        self.pumps.restore(flow);
        self.pipes.restore(flow);
        self.passed.restore(flow);
        (self.time_s, self.spell) = (self.kept_s, None);
    }

    /// Adds the tasks that survey the water as it is now.
    pub fn survey(&mut self, flow: &mut Flow) -> Pending {
        let mut survey = self.surveyor.gather(flow, &self.tallies, self.time_s);
        survey.follows_short_tasks = self.had_short_tasks;
        survey
    }

    /// Adds the tasks that measure the stored water, and survey it. The sums don't depend on when blocks woke.
    pub fn measure(&self, flow: &mut Flow) -> Pending {
        let accesses = |block: &Block, water: Tile<f32>| {
            let tiles = self.tiles(block);
            (tiles.ground.read(), water.read(), tiles.records.read(), tiles.tally.update())
        };
        let model = Arc::clone(&self.model);
        self.water.for_each(flow, "measure", (), accesses, move |(), block, (ground, water, records, tally)| {
            stock::measure(&model, block, Ground::of(block, ground), water, records, &mut tally[0])
        });
        let tallies = Vec::from_iter(self.companions.iter().flatten().map(|tiles| tiles.tally));
        Surveyor::new("last survey", &self.model).gather(flow, &tallies, self.time_s)
    }

    /// Waits for the water that has passed each open stretch in this run. No two calls have the same `name`.
    pub fn passed(&self, flow: &mut Flow, name: &str) -> Result<BTreeMap<Owner, Depths>> {
        self.passed.sums(flow, &self.model.own(name))
    }

    /// The blocks that are awake, with their tallies.
    pub fn tallies(&self) -> Vec<(Block, Tile<Tally>)> {
        let awake = |block: Block| Some((block, self.companions[block.index]?.tally));
        self.model.settings.layout.blocks().filter_map(awake).collect()
    }

    /// A block's water tile and its group, if it is awake.
    pub fn water(&self, block: &Block) -> Option<(Tile<f32>, Group)> {
        self.water.tile(block)
    }

    /// A block's ground tile, if it is awake.
    pub fn ground(&self, block: &Block) -> Option<Tile<f32>> {
        self.companions[block.index].map(|tiles| tiles.ground)
    }

    /// A block's tile of maxima and arrival times, if it is awake.
    pub fn records(&self, block: &Block) -> Option<Tile<f32>> {
        self.companions[block.index].map(|tiles| tiles.records)
    }

    /// A block's tile of readings, if it is awake and has any.
    pub fn readings(&self, block: &Block) -> Option<Tile<f32>> {
        self.companions[block.index]?.readings
    }

    /// Whether any gauge stands in a block.
    pub fn has_gauges(&self, block: &Block) -> bool {
        self.gauged.contains_key(&block.index)
    }

    /// For each gauge, the tile of its block's readings, and its place among that block's gauges.
    pub fn gauges(&self) -> Vec<(Tile<f32>, usize)> {
        let mut all = BTreeMap::new();
        for (&index, gauges) in &self.gauged {
            let tile = self.companions[index].and_then(|tiles| tiles.readings).expect("a gauge's block is awake");
            all.extend(gauges.iter().enumerate().map(|(place, gauge)| (gauge, (tile, place))));
        }
        all.into_values().collect()
    }

    /// For each [meter](sections::meters), the tiles that hold its parts, with its place in each. A block that never woke has none.
    pub fn sections(&self) -> Vec<Vec<(Tile<i64>, usize)>> {
        let mut all = vec![Vec::new(); sections::meter_count(&self.model.scenario)];
        for block in self.model.settings.layout.blocks() {
            let Some(tile) = self.companions[block.index].and_then(|tiles| tiles.discharges) else { continue };
            let crossing = sections::meters(&self.model, &block);
            crossing.enumerate().for_each(|(place, section)| all[section].push((tile, place)));
        }
        all
    }

    fn wake_blocks(&mut self, flow: &mut Flow) {
        let kinds = KINDS.map(|kind| self.model.own(kind));
        for (block, group) in self.dealer.deal(flow, &self.water) {
            self.wake(flow, block, self.resident.as_ref().map_or(group, Resident::group), &kinds);
        }
    }

    fn wake(&mut self, flow: &mut Flow, block: Block, group: Group, kinds: &[String; KINDS.len()]) {
        let (scenario, index) = (&self.model.scenario, block.index);
        let [ground, records, tally, rain, of_gauges, of_sections, passed] = kinds.each_ref().map(|it| block.label(it));

        let model = Arc::clone(&self.model);
        self.water.add_with_halos(flow, block, group, move |water: &mut [f32]| stock::pour(&model, &block, water));
        let model = Arc::clone(&self.model);
        let read_ground = move |tile: &mut [f32]| Ground::read(&model, &block, tile);
        let gridded = stock::has_rain_rasters(scenario) && self.resident.is_none();
        let readings = self.gauged.get(&index).map_or(0, Vec::len) * self.model.gauge_times_s.len()
            + triggers::watched(scenario, &block).count();
        let discharges = sections::meters(&self.model, &block).count() * self.model.gauge_times_s.len();
        let lines = Lines::of(scenario);
        let tiles = Companions {
            ground: flow.tile_with(ground, Ground::tile_len(scenario, &block), group, read_ground),
            records: flow.tile_with(records, lines.tile_len(&block), group, move |tile: &mut [f32]| {
                lines.clear(&block, tile);
            }),
            tally: flow.tile(tally, 1, group),
            rain: gridded.then(|| flow.tile(rain, stock::rain_len(&block), group)),
            readings: (readings > 0).then(|| flow.tile(of_gauges, readings, group)),
            discharges: (discharges > 0).then(|| flow.tile(of_sections, discharges, group)),
            kept: None,
        };
        self.companions[index] = Some(tiles);
        self.culverts.wake(flow, &block, group);
        self.pumps.wake(flow, &block, group);
        self.pipes.wake(flow, &block, group);
        self.passed.wake(flow, passed, &block, group);
        self.tallies.push(tiles.tally);
        if let Some((resident, (water, _))) = self.resident.as_mut().zip(self.water.tile(&block)) {
            let Companions { ground, records, tally, readings, discharges, .. } = tiles;
            let (passed, culverts, pumps) =
                (self.passed.tile(&block), self.culverts.tile(&block), self.pumps.tile(&block));
            resident.wake(Tiled {
                block,
                ground,
                water,
                records,
                tally,
                readings,
                discharges,
                passed,
                culverts,
                pumps,
            });
        }
    }

    /// Loads a new spell's rates, where rain comes from rasters.
    fn change_rain(&mut self, flow: &mut Flow, spell: Option<usize>) {
        let before = std::mem::replace(&mut self.spell, spell);
        let Some(spell) = spell.filter(|_| spell != before) else { return };
        // All blocks have a tile for the rain, or none has.
        if self.water.blocks_after(0).next().is_none_or(|block| self.tiles(&block).rain.is_none()) {
            return;
        }
        let accesses = |block: &Block, _| {
            let tiles = self.tiles(block);
            (tiles.ground.read(), tiles.rain.expect("the first block has one").fill(), tiles.tally.update())
        };
        let model = Arc::clone(&self.model);
        self.water.for_each(flow, "load rain", spell, accesses, move |spell, block, (ground, rain, tally)| {
            stock::load_rain(&model, spell, block, Ground::of(block, ground), rain, &mut tally[0])
        });
    }

    fn tiles(&self, block: &Block) -> &Companions {
        awake(&self.companions, block)
    }
}

fn awake<'a>(companions: &'a [Option<Companions>], block: &Block) -> &'a Companions {
    companions[block.index].as_ref().expect("a block in the grid is awake")
}

/// Surveys the water at time 0 without keeping any, so that blocks far from it can stay asleep.
fn probe(flow: &mut Flow, model: &Arc<Model>) -> Result<Survey> {
    let probe = |block: Block| {
        let (model, group) =
            (Arc::clone(model), Group::from((model.settings.layout.blocks().len() + block.index) as u64));
        flow.tile_with(block.label("probe"), 1, group, move |tally: &mut [Tally]| {
            let mut water = vec![0.0; block.tile_len()];
            stock::pour(&model, &block, &mut water).map(|()| kernel::locate(&block, &water, &mut tally[0]))
        })
    };
    let probes: Vec<_> = model.settings.layout.blocks().map(probe).collect();
    Surveyor::new("first survey", model).gather(flow, &probes, 0.0).read(flow)
}
