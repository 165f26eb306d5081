//! Starting from the state that an earlier run kept.

use std::collections::{BTreeMap, HashMap};

use ledgerline::grid::{Block, Layout};
use ledgerline::{Result, bad_input};
use ledgerline_flood_io::{Cell, KeptState, Raster, Readings, Scenario, Volume, Window};

use super::corrected::Corrected;
use super::culverts::{self, KeptCulverts};
use super::passed::{self, Totals};
use super::pumps::{self, KeptPumps};
use super::regraded::Regraded;
use super::sewer::{self, KeptSewer};
use super::{ACCOUNTS, Account, MOMENTS, SUMMARY, Summary, WATER, forcing, maxima, record_map, recut};
use crate::clock::{Memory, MemoryOfScheme2, MemoryOfScheme9, MemoryOfScheme10};
use crate::kernel::DEPTH;
use crate::kernel::records::{Line, Lines};
use crate::subgrid::deepest;
use crate::tally::{LEDGER, Sum, Tally};
use crate::{SCHEME, ground, readings, survey};

/// The moment that a run continues from.
pub struct Resumed {
    /// That of the run which kept it.
    pub fingerprint: u64,
    /// The clock.
    pub clock: Memory,
    /// The blocks that have to be awake, with their loads.
    pub awake: BTreeMap<usize, f64>,
    /// Whether this version of the scheme solved the flood up to the moment.
    pub is_of_this_scheme: bool,
    /// The version that did.
    pub scheme: u32,
    /// The water in the culverts.
    pub culverts: KeptCulverts,
    /// The pumps' state.
    pub pumps: KeptPumps,
    /// The water in the sewer, if any run has had one.
    pub sewer: Option<KeptSewer>,
    /// What has passed the outline.
    pub passed: Totals,
    /// What it takes to go on, if the terrain may have changed.
    pub regraded: Option<Regraded>,
    /// The depths that replace the state's, if any.
    pub corrected: Option<Corrected>,
    /// The scenario with the notches that the state has, if those are [not its own](super::recut).
    pub former: Option<Scenario>,
    /// The time from which the records count.
    pub maxima_from_s: f64,
    /// Whether that is before the state's end, so that the maps take in its records.
    pub keeps_maxima: bool,
    /// The [`deepest`] water of the snapshots that count, if there were any.
    pub deepest: Option<Raster>,
    had_sewer: bool,
    /// Some blocks' shares of the volume ledger.
    ledgers: BTreeMap<usize, [Sum; LEDGER]>,
    water: Vec<(Raster, usize)>,
    records: Vec<(Raster, Line)>,
    tables: Vec<(String, Readings)>,
}

impl Resumed {
    /// Chooses the moment that suits a scenario, and reads all of it but the cells.
    pub fn open(state: &KeptState, scenario: &Scenario, layout: Layout) -> Result<Self> {
        Self::at(state, scenario, layout, true)
    }

    /// Likewise. Unless `may_fork`, the moment is the end.
    pub fn at(state: &KeptState, scenario: &Scenario, layout: Layout, may_fork: bool) -> Result<Self> {
        let damaged = |file: &str| state.damaged(file);
        if state.is_subgrid() != scenario.subgrid.is_some() {
            return Err(state.error("only one of the two runs has `subgrid`. Keep the first run's `terrain`").into());
        }
        let bytes = state.bytes(SUMMARY)?;
        let (scheme, bytes) = postcard::take_from_bytes::<u32>(&bytes).map_err(|_| damaged(SUMMARY))?;
        let summary = match scheme {
            // The earlier schemes' water and records are kept as this one keeps them.
            11..=SCHEME => postcard::from_bytes(bytes),
            10 => postcard::from_bytes::<Summary<MemoryOfScheme10>>(bytes).map(Summary::renewed),
            3..10 => postcard::from_bytes::<Summary<MemoryOfScheme9>>(bytes).map(Summary::renewed),
            2 => postcard::from_bytes::<Summary<MemoryOfScheme2>>(bytes).map(Summary::renewed),
            _ => {
                let fix = "Run it again, or give its depth.tif as `initial_depth`";
                return Err(state.error(format_args!("another version of the solver kept it. {fix}")).into());
            }
        };
        let Summary { fingerprint, arrival_depth_m, forcing, clocks, transit, tables }: Summary =
            summary.map_err(|_| damaged(SUMMARY))?;
        let is_table = |(_, it): &(String, Readings)| {
            it.times_s == tables[0].1.times_s
                && !it.times_s.is_empty()
                && it.values.len() == it.names.len() * it.times_s.len()
        };
        let times_s = [0.0, clocks[0].now_s, clocks[1].now_s];
        let ends_with_the_run = (clocks[1].now_s / state.time_s() - 1.0).abs() < 1e-9;
        if !(times_s.is_sorted() && ends_with_the_run && tables.iter().all(is_table)) {
            return Err(damaged(SUMMARY).into());
        }
        if arrival_depth_m != scenario.arrival_depth_m {
            let what = format!("its arrival times are for `arrival_depth_m = {arrival_depth_m}`. Give the same");
            return Err(state.error(what).into());
        }

        // No run of this scheme passes through another's fork.
        let is_of_this_scheme = scheme == SCHEME;
        let corrected = Corrected::open(state, scenario)?;
        let may_fork = may_fork && is_of_this_scheme && corrected.is_none() && sewer::has_levels(state, MOMENTS[0]);
        // Rain that is past may have a faulty cell, and is then not the first run's.
        let is_repeated = || forcing::hash(scenario, clocks[0].now_s..clocks[1].now_s).is_ok_and(|own| own == forcing);
        let moment = usize::from(!may_fork || !is_repeated());
        let named = |file: &str| format!("{}/{file}", MOMENTS[moment]);
        let (clock, maxima_from_s) = (clocks[moment].clone(), maxima::from_s(state, scenario, clocks[1].now_s)?);
        let (mut water, mut records) = (Vec::new(), Vec::new());
        for (file, _, layer) in WATER {
            water.push((state.map(&named(file), &scenario.terrain)?, layer));
        }
        for line in Lines::of(scenario).iter() {
            let file = named(record_map(line).0);
            if line.map().is_none() || state.has(&file) {
                records.push((state.map(&file, &scenario.terrain)?, line));
            }
        }

        if let Some((file, layer)) = super::soil_map(scenario) {
            if !state.has(&named(&file)) {
                let what = "it had another law of infiltration, so how wet the soil is for this one is not known. Keep the law";
                return Err(state.error(what).into());
            }
            water.push((state.map(&named(&file), &scenario.terrain)?, layer));
        }

        let culverts = KeptCulverts::open(state, &named(culverts::FILE), &transit[moment], scenario)?;

        let (mut awake, mut ledgers) = (BTreeMap::new(), BTreeMap::<usize, [Sum; LEDGER]>::new());
        let accounts = state.bytes(&named(ACCOUNTS))?;
        let accounts = Account::all_in(&accounts, scheme).ok_or_else(|| damaged(&named(ACCOUNTS)))?;
        for Account { cells, load, ledger } in accounts {
            let [row, col, rows, cols] = cells.map(|cells| cells as u32 as usize);
            let mut blocks = survey::blocks_over(layout, Window::new(row, col, rows, cols)).peekable();
            let first = *blocks.peek().ok_or_else(|| damaged(&named(ACCOUNTS)))?;
            ledgers.entry(first).or_default().iter_mut().zip(ledger).for_each(|(sum, m3)| *sum += m3);
            awake.extend(blocks.map(|block| (block, load)));
        }
        let keeps_maxima = maxima_from_s < clocks[1].now_s;
        let pixels = scenario.subgrid.as_ref().filter(|_| keeps_maxima && state.has(deepest::FILE));
        Ok(Self {
            fingerprint,
            is_of_this_scheme,
            scheme,
            clock,
            awake,
            culverts,
            pumps: KeptPumps::open(state, &named(pumps::FILE), scenario)?,
            sewer: KeptSewer::open(state, &named(sewer::FILE), &tables, clocks[moment].now_s)?,
            passed: Totals::open(state, &named(passed::FILE))?,
            regraded: None,
            corrected,
            former: None,
            maxima_from_s,
            keeps_maxima,
            deepest: pixels.map(|subgrid| state.map(deepest::FILE, &subgrid.pixels)).transpose()?,
            had_sewer: state.has(&named(sewer::FILE)),
            ledgers,
            water,
            records,
            tables,
        })
    }

    /// Whether the first run of all began with any water.
    pub fn began_wet(&self) -> bool {
        self.ledgers.values().any(|&[initial_m3, ..]| initial_m3.value() > 0.0)
    }

    /// By the ledger, the water that the cells hold and all that has come in. Neither is known if there was a sewer.
    pub(super) fn on_the_ground_m3(&self) -> Option<[f64; 2]> {
        let mut tally: Tally = bytemuck::Zeroable::zeroed();
        for ledger in self.ledgers.values() {
            tally.ledger().into_iter().zip(ledger).for_each(|(sum, &m3)| *sum += m3);
        }
        let Volume { initial_m3, rain_m3, inflow_m3, outflow_m3, infiltration_m3, .. } = tally.volume();
        let (all_m3, piped_m3) = (initial_m3 + rain_m3 + inflow_m3, self.culverts.gained_m3() + self.pumps.m3());
        (!self.had_sewer).then_some([all_m3 - outflow_m3 - infiltration_m3 - piped_m3, all_m3])
    }

    /// Fills a water tile of zeros, halo included.
    pub fn pour(&self, scenario: &Scenario, block: &Block, water: &mut [f32]) -> Result<()> {
        self.pour_kept(scenario, block, water)?;
        self.corrected.iter().try_for_each(|corrected| corrected.pour(scenario, block, water))
    }

    fn pour_kept(&self, scenario: &Scenario, block: &Block, water: &mut [f32]) -> Result<()> {
        let beds = ground::heights(scenario, block)?;
        let own = ground::own_window(block);
        self.regraded.iter().try_for_each(|regraded| regraded.check(scenario, self.former.as_ref(), own))?;
        for (map, layer) in &self.water {
            let mut values = map.read(ground::window(block))?;
            if let Some(former) = self.former.as_ref().filter(|_| *layer == DEPTH) {
                recut::keep_volumes([former, scenario], self.clock.now_s, ground::window(block), &mut values)?;
            }
            for (at, (value, bed)) in values.into_iter().zip(&beds).enumerate() {
                let (row, col) = (at / block.stride, at % block.stride);
                if *layer == DEPTH && value.is_nan() != bed.is_nan() && ground::owns(block, row, col) {
                    let cell = Cell { row: block.row + row - block.halo, col: block.col + col - block.halo };
                    let (x, y) = scenario.terrain.grid().centre(cell);
                    return Err(bad_input(format!(
                        "`continue_from`: x = {x}, y = {y} is nodata in only one of the two runs' terrains. Keep the \
                         first run's nodata cells"
                    )));
                }
                if !value.is_nan() && !bed.is_nan() {
                    water[row * block.pitch() + layer * block.stride + col] = value as f32;
                }
            }
        }
        for (at, depth_m) in self.displaced(scenario, ground::window(block))? {
            let depth = &mut water[at / block.stride * block.pitch() + DEPTH * block.stride + at % block.stride];
            *depth = (*depth - depth_m).max(0.0);
        }
        Ok(())
    }

    fn displaced(&self, scenario: &Scenario, window: Window) -> Result<Vec<(usize, f32)>> {
        self.regraded
            .as_ref()
            .filter(|_| self.former.is_none())
            .map_or(Ok(Vec::new()), |regraded| regraded.displaced(scenario, window))
    }

    /// Gives a block its records and its share of the ledger.
    pub fn recall(
        &self,
        scenario: &Scenario,
        block: &Block,
        water: &[f32],
        tile: &mut [f32],
        tally: &mut Tally,
    ) -> Result<()> {
        if self.corrected.is_none() {
            return self.recall_kept(scenario, block, water, tile, tally);
        }
        let mut kept = vec![0.0; water.len()];
        self.pour_kept(scenario, block, &mut kept)?;
        self.recall_kept(scenario, block, &kept, tile, tally)?;
        Corrected::record(scenario, block, ([&kept, water], self.clock.now_s as f32), tile, tally);
        Ok(())
    }

    /// The same before any correction. The water that a bank displaces has soaked away.
    fn recall_kept(
        &self,
        scenario: &Scenario,
        block: &Block,
        water: &[f32],
        tile: &mut [f32],
        tally: &mut Tally,
    ) -> Result<()> {
        let lines = Lines::of(scenario);
        for &(ref map, line) in &self.records {
            for (row, values) in ground::own_rows(block).zip(map.read(ground::own_window(block))?.chunks(block.cols)) {
                for (record, &value) in tile[lines.own(block, line, row)].iter_mut().zip(values) {
                    *record = if value.is_nan() { line.blank() } else { value as f32 };
                }
            }
        }
        let ledger = self.ledgers.get(&block.index).copied().unwrap_or_default();
        tally.ledger().into_iter().zip(ledger).for_each(|(ours, kept)| *ours = kept);
        let displaced = self.displaced(scenario, ground::own_window(block))?.into_iter();
        let cell_m = scenario.terrain.grid().cell_m();
        displaced.for_each(|(_, depth_m)| tally.infiltration_m3 += f64::from(depth_m) * cell_m * cell_m);
        let Some(regraded) = &self.regraded else { return Ok(()) };
        regraded.end_floods(scenario, block, (water, self.clock.now_s as f32), tile)?;
        regraded.forget(lines, block, tile)
    }

    /// Gives a table its rows up to this moment from the kept one. A column that this lacks is NaN there. If the kept
    /// rows lack some of its times, they take the place of all those.
    pub fn prepend(&self, scenario: &Scenario, file: &str, table: &mut Readings) {
        let kept = self.tables.iter().find(|(name, _)| name == file).map(|(_, kept)| kept);
        let headings = kept.map_or(&[][..], |kept| &kept.names);
        let places: HashMap<_, _> = headings.iter().zip(0..).collect();
        let columns = match file {
            readings::CULVERTS => self.culverts.columns(scenario, headings),
            _ => table.names.iter().map(|name| places.get(name).map(|&column| (column, false))).collect(),
        };

        // All the kept tables have the same times.
        let kept_s = self.tables.first().map_or(&[][..], |(_, kept)| &kept.times_s);
        let past = |times_s: &[f64]| times_s.partition_point(|&time_s| time_s <= self.clock.now_s);
        let (earlier_s, later_s) = table.times_s.split_at(past(&table.times_s));
        let rows = earlier_s.iter().map(|time_s| kept_s.binary_search_by(|at| at.total_cmp(time_s)).ok());
        let rows = rows.collect::<Option<Vec<_>>>().unwrap_or_else(|| (0..past(kept_s)).collect());

        let mut values = Vec::new();
        for (column, own) in columns.into_iter().zip(table.values.chunks(table.times_s.len())) {
            let value = |row: &usize| {
                let (column, is_reversed) = column?;
                let value = kept?.values[column * kept_s.len() + row];
                Some(if is_reversed { 0.0 - value } else { value })
            };
            values.extend(rows.iter().map(|row| value(row).unwrap_or(f32::NAN)));
            values.extend(&own[earlier_s.len()..]);
        }
        let times_s = rows.iter().map(|&row| kept_s[row]).chain(later_s.iter().copied()).collect();
        (table.times_s, table.values) = (times_s, values);
    }
}
