//! From a scenario file to a [`Scenario`]: defaults, limits, and points resolved to cells.

use std::path::Path;

use ledgerline::Flow;
use toml::Spanned;
use toml::de::DeTable;

use super::document::{Document, Headings, Keys, Number};
use super::features::Written;
use super::inputs::{Inputs, Shared};
use super::terrain::Cells;
use super::{Fills, Gauge, Inflow, Initial, Scenario, Settings, Soil, SoilLaw, edges, first_depths};
use crate::table::{DISCHARGE, LEVEL};
use crate::{Cell, Error, Field, Raster, Result};

const VERSION: u32 = 1;
const DURATION_MAX_S: f64 = 1e9;
const READINGS_MAX: f64 = 1e7;
const SNAPSHOTS_MAX: f64 = 10_000.0;

impl Scenario {
    /// Reads a scenario file, its series and its rasters' headers. It reads no cell, so every node can afford it.
    ///
    /// What is wrong with a cell, such as a gauge on nodata, is an error when a window with that cell is read.
    pub fn open(path: &Path) -> Result<Scenario> {
        let mut shared = Shared::default();
        let scenario = Scenario::open_with(path, &mut shared, None)?;
        Ok(Scenario { extracts: shared.extracts, ..scenario })
    }

    /// The same on a node. Where a key names many files, each node reads only its share of their headers, and
    /// [`Scenario::inputs`] is not complete.
    pub fn open_in(flow: &mut Flow, path: &Path) -> ledgerline::Result<Scenario> {
        let mut shared = Shared::default();
        Scenario::open_with(path, &mut shared, Some(flow))
            .map_err(|error| shared.failure.unwrap_or_else(|| error.into()))
    }

    fn open_with(path: &Path, shared: &mut Shared, flow: Option<&mut Flow>) -> Result<Scenario> {
        let document = Document::read(path)?;
        let scenario = Scenario::of_document(&document, document.table()?, (shared, flow));
        ledgerline_chunks::objects::check_listings().map_err(Error::of_job).and(scenario)
    }

    pub(super) fn read(
        document: &Document,
        table: Spanned<DeTable>,
        (shared, flow): (&mut Shared, Option<&mut Flow>),
    ) -> Result<Scenario> {
        let mut keys = document.keys(Written::NONE.put_in(document, table.clone()))?;
        if let Some(version) = keys.version.as_ref().filter(|version| *version.get_ref() != VERSION) {
            return Err(document.error(version, format_args!("this Ledgerline reads only `version = {VERSION}`")));
        }
        let duration_s =
            document.within(&keys.duration_s, "duration_s", *keys.duration_s.get_ref(), 0.001..=DURATION_MAX_S)?;
        let mut inputs = Inputs::new(document, (shared, flow), keys.start.as_ref(), duration_s)?;
        let (pixels, cells) = inputs.terrain(&keys.terrain, keys.vertical_unit.as_ref())?;
        let named = keys.terrain.clone();
        let in_cells = |inputs: &Inputs, pixels: Raster| match cells {
            Cells::Means(cell_m) => inputs.in_cells(&named, pixels, cell_m),
            Cells::Pixels | Cells::Subgrid(_) => Ok(pixels),
        };
        inputs.pixels = Some(pixels.clone());
        let terrain = in_cells(&inputs, pixels.clone())?;
        let everywhere = terrain.derived(|_, window| Ok(vec![0.0; window.cells()]));
        let domain = keys.domain.as_ref().map(|at| inputs.clipped(at, everywhere)).transpose()?;
        let layers = inputs.tables_of_layers(table.get_ref(), pixels.grid(), domain.as_ref())?;
        if !layers.is_empty() {
            keys = document.keys(layers.put_in(document, table))?;
        }
        let edited = inputs.edited(pixels, &keys.edit)?;
        let mut scenario = Scenario::new(in_cells(&inputs, edited)?, duration_s);
        if let Some(domain) = &keys.domain {
            scenario.unclipped_terrain = Some(scenario.terrain.clone());
            scenario.terrain = inputs.domain(domain, scenario.terrain)?;
        }
        let roofs = keys.buildings.as_ref().map(|at| inputs.buildings(at, &scenario.terrain)).transpose()?;
        scenario.continue_from =
            keys.continue_from.as_ref().map(|folder| inputs.in_one_set(|it| it.kept_state(folder))).transpose()?;
        if let Some(roofs) = &roofs {
            roofs.build(&mut scenario, &mut inputs.notes);
        }
        scenario.keep_state = keys.keep_state;
        scenario.exact_maps = keys.exact_maps;
        inputs.read_sloping_weirs(&mut keys.weir, scenario.terrain.grid())?;
        keys.lines().try_for_each(|line| inputs.read_line(line, scenario.terrain.grid()))?;
        let earlier = inputs.notes.len();
        scenario.read_ground(document, &keys, &mut inputs, &terrain)?;
        scenario.notes_of_the_ground = earlier..inputs.notes.len();
        roofs.iter().for_each(|roofs| roofs.seal(&mut scenario));
        // A fingerprint of the roofs says nothing of edits under them.
        scenario.roofs = scenario.roofs.filter(|_| keys.edit.is_empty());
        if let Initial::Depth(depths) = &mut scenario.initial
            && (!keys.edit.is_empty() || scenario.roofs.is_some_and(|own| inputs.first_roofs != Some(own)))
        {
            *depths = first_depths::regraded(depths.clone(), terrain, scenario.terrain.clone());
        }
        if let Cells::Subgrid(side) = cells {
            scenario.use_subgrid(side);
            scenario.unfit_for_subgrid().map_or(Ok(()), |fault| Err(document.error(&keys.terrain, fault)))?;
        }
        // Its grids are placed on the cells, and not on any pixels under those.
        if let Some(wind) = &keys.wind {
            let (wind, requirements) = inputs.in_common_set(|inputs| inputs.wind(wind, &scenario.terrain))?;
            scenario.wind = Some(wind);
            inputs.requirements.extend(requirements);
        }
        scenario.read_edges(document, &mut keys, &mut inputs)?;
        scenario.layer_requirements = std::mem::take(&mut inputs.requirements);
        scenario.read_lines(document, &keys)?;
        scenario.read_points(document, &keys, &mut inputs)?;
        scenario.read_culverts(document, &keys.culvert, &mut inputs)?;
        scenario.read_structures(document, &keys, &mut inputs)?;
        scenario.read_outputs(document, &keys)?;
        keys.sewer.iter().try_for_each(|sewer| scenario.read_sewer(document, sewer, &mut inputs))?;
        scenario.read_reports(&keys, &mut inputs, roofs.map(|roofs| roofs.footprints))?;
        if let Some(solver) = &keys.solver {
            scenario.solver = settings(document, solver)?;
        }
        scenario.start = inputs.start;
        (scenario.inputs, scenario.input_sets) = (inputs.sets.concat().into(), inputs.sets.into());
        scenario.notes = inputs.notes;
        scenario.checks = inputs.checks.into();
        Ok(scenario)
    }

    /// The keys that apply to every cell. `bare` is the terrain with no edits, no domain and no buildings.
    fn read_ground(&mut self, document: &Document, keys: &Keys, inputs: &mut Inputs, bare: &Raster) -> Result<()> {
        if let Some(manning) = &keys.manning {
            self.manning = inputs.manning(manning, &self.terrain)?;
        }
        if let Some(rain) = &keys.rain_mm_h {
            (self.rain, self.rain_times) = inputs.in_common_set(|inputs| inputs.rain(rain, &self.terrain))?;
        }
        match keys.infiltration_mm_h.as_ref().map(|value| inputs.soil(value, &self.terrain)).transpose()? {
            Some(Soil { law: SoilLaw::Rate, parameters: [Field::Uniform(m_s), ..], .. }) => self.infiltration_m_s = m_s,
            soil => self.soil = soil,
        }
        let level = document.optional("initial_level_m", &keys.initial_level_m, LEVEL.range[0]..=LEVEL.range[1])?;
        self.initial = match (level, &keys.initial_depth) {
            (None, None) => Initial::Dry,
            (Some(level_m), None) => Initial::Level(level_m),
            (None, Some(depth)) => Initial::Depth(inputs.initial_depth(depth, &self.terrain, bare)?),
            (Some(_), Some(depth)) => {
                return Err(document.error(depth, "give `initial_level_m` or `initial_depth`, not both"));
            }
        };
        if let Some(fills) = keys.initial_fills.as_ref().filter(|_| self.continue_from.is_none()) {
            if level.is_none() || *fills.get_ref() == Fills::Joined && keys.level.is_empty() {
                let rule = "`initial_fills` goes only with `initial_level_m`, and \"joined\" needs a [[level]] to be joined to";
                return Err(document.error(fills, rule));
            }
            self.initial_fills = Some(*fills.get_ref());
        }
        Ok(())
    }

    fn read_points(&mut self, document: &Document, keys: &Keys, inputs: &mut Inputs) -> Result<()> {
        let grid = *self.terrain.grid();
        let mut if_on_nodata: Vec<(Cell, Error)> = Vec::new();
        let mut locate = |scenario: &Scenario, what: String, x: &Number, y: f64| {
            let outside = || document.error(x, edges::outside(&grid, &what, *x.get_ref(), y));
            grid.cell_at(*x.get_ref(), y).ok_or_else(outside)?;
            let place = format!("{what}, at x = {}, y = {y},", x.get_ref());
            let refuse = |fault| document.error(x, format_args!("{place} {fault}"));
            let cell = scenario.cell_for([*x.get_ref(), y]).map_err(refuse)?;
            let on_nodata = format!("{place} is on a nodata cell of the terrain. Move it onto one with a height");
            if let Some(subgrid) = &scenario.subgrid
                && subgrid.height_m([*x.get_ref(), y])?.is_nan()
            {
                return Err(document.error(x, on_nodata));
            }
            if_on_nodata.push((cell, document.error(x, on_nodata)));
            Ok(cell)
        };
        let mut rivers = Vec::new();
        for (number, table) in (1..).zip(&keys.inflow) {
            let inflow = table.get_ref();
            let what = inflow.name.as_ref().map_or(format!("inflow {number}"), |name| format!("inflow {name:?}"));
            let mut parts = Vec::new();
            let cells = match (&inflow.x, inflow.y, &inflow.line) {
                (Some(x), Some(y), None) => vec![(locate(self, what.clone(), x, y)?, grid.cell_m())],
                (None, None, Some(line)) => {
                    parts = self
                        .cells_for(&edges::points(document, &grid, &what, line)?)
                        .map_err(|fault| document.error(line, format_args!("{what} {fault}")))?;
                    parts.iter().map(|(cell, part)| (*cell, part.length_m)).collect()
                }
                _ => return Err(document.error(table, format_args!("{what} needs either `x` and `y`, or a `line`"))),
            };
            if let Some(subgrid) = &mut self.subgrid {
                let heights_m: Vec<f64> =
                    parts.iter().map(|(_, part)| subgrid.height_m(part.middle)).collect::<Result<_>>()?;
                let low = (0..parts.len()).filter(|&at| !heights_m[at].is_nan());
                let floor_m = low.clone().map(|at| heights_m[at]).fold(f64::INFINITY, f64::min);
                let lowest = low.filter(|&at| heights_m[at] == floor_m).map(|at| (parts[at].1.middle, parts[at].0));
                let point = inflow.x.as_ref().zip(inflow.y).map(|(x, y)| ([*x.get_ref(), y], cells[0].0));
                let starts = Vec::from_iter(lowest.chain(point));
                for &([x, y], cell) in &starts {
                    if subgrid.is_walled_off([x, y], cell)? {
                        let fault = "is in a channel too narrow for the cells, so its water would land behind a wall";
                        let fix = "Give the terrain a smaller `cell_m`, or move the inflow";
                        return Err(
                            document.error(table, format_args!("{what}, at x = {x:.1}, y = {y:.1}, {fault}. {fix}"))
                        );
                    }
                }
                let dammed = document.error(table, format_args!("{what} would be dammed"));
                rivers.extend(starts.get(starts.len() / 2).map(|&(_, cell)| (cell, dammed)));
                subgrid.inflows_m.push(heights_m);
            }
            self.inflows.push(Inflow { cells, m3_s: inputs.series(&inflow.m3_s, &DISCHARGE)? });
        }
        // A kept state can't take other cells.
        let subgrid = self.subgrid.clone().filter(|_| self.continue_from.is_none());
        self.requirements.extend(subgrid.and_then(|subgrid| subgrid.open_courses(grid, rivers)));
        let mut headings = Headings::default();
        for gauge in &keys.gauge {
            let name = headings.take(document, "gauge", &gauge.name)?;
            self.gauges.push(Gauge { cell: locate(self, format!("gauge {name:?}"), &gauge.x, gauge.y)?, name });
            if let Some(subgrid) = &mut self.subgrid {
                subgrid.gauges_m.push(subgrid.height_m([*gauge.x.get_ref(), gauge.y])?);
            }
        }
        self.terrain = self.terrain.clone().then(move |window, heights| {
            let on_nodata = |cell: Cell| window.index_of(cell).is_some_and(|at| heights[at].is_nan());
            if_on_nodata.iter().find(|(cell, _)| on_nodata(*cell)).map_or(Ok(()), |(_, error)| Err(error.clone()))
        });
        Ok(())
    }

    fn read_outputs(&mut self, document: &Document, keys: &Keys) -> Result<()> {
        let columns = self.gauges.len() + self.sections.len() + self.pumps.len() + self.bridges.len();
        let shortest_s = self.duration_s * (columns + 1) as f64 / READINGS_MAX;
        let every_s = document.optional("output_every_s", &keys.output_every_s, shortest_s..=DURATION_MAX_S)?;
        self.output_every_s = every_s.unwrap_or(self.output_every_s.max(shortest_s));
        let arrival_m = document.optional("arrival_depth_m", &keys.arrival_depth_m, 0.001..=100.0)?;
        self.arrival_depth_m = arrival_m.unwrap_or(self.arrival_depth_m);
        for time_s in &keys.snapshots_s {
            self.snapshots_s.push(document.within(time_s, "snapshots_s", *time_s.get_ref(), 0.0..=self.duration_s)?);
        }
        let range = self.duration_s / SNAPSHOTS_MAX..=self.duration_s;
        if let Some(every_s) = document.optional("snapshot_every_s", &keys.snapshot_every_s, range)? {
            self.snapshots_s.extend(super::multiples(every_s).skip(1).take_while(|time_s| *time_s <= self.duration_s));
        }
        self.snapshots_s.sort_by(f64::total_cmp);
        self.snapshots_s.dedup();
        self.read_maps(document, keys)
    }
}

/// Only what no scheme could work with is refused here. The solver knows its own limits.
fn settings(document: &Document, table: &Spanned<Settings>) -> Result<Settings> {
    let settings = table.get_ref();
    if let Some(cells) = settings.block {
        document.within(table, "block", cells as f64, 4.0..=4096.0)?;
    }
    if let Some(max_dt_s) = settings.max_dt_s {
        document.within(table, "max_dt_s", max_dt_s, 0.0001..=3600.0)?;
    }
    Ok(settings.clone())
}
