//! What a member's rain and inflows say of its work, before it has taken a step. No result depends on it.

use ledgerline::{Flow, Result};
use ledgerline_flood_io::{Cell, Field, Scenario};

use super::{named, pack};
use crate::Model;
use crate::effort::BYTES_A_CELL;

/// A member's period is looked at in so many parts, and so many of its rasters are sampled.
const PARTS: usize = 16;
/// A raster is sampled in so many rows and columns.
const SAMPLES_A_SIDE: usize = 4;
/// With more members, their rasters would all be fetched twice for little gain.
pub const MOST_SAMPLED: usize = 1024;
/// A second of a dry cell costs so many nanoseconds, over its side in metres. journal/legs.md has the fit.
const DRY_WORK: f64 = 3.0;

/// The rates of a member's sampled rasters, in metres a second.
pub type Rates = [f32; PARTS];

#[derive(Clone, Copy)]
pub struct Guess {
    /// In nanoseconds of one core.
    pub work: f64,
    /// How many times as dear as a dry second one is, with the water that has come by the end of each part.
    wetness: [f64; PARTS],
}

/// The places of the spells that are rasters.
fn rasters(member: &Scenario) -> Vec<usize> {
    let is_raster = |&at: &usize| matches!(member.rain[at].m_s, Field::Raster(_));
    (0..member.rain.len()).take_while(|&at| member.rain[at].from_s < member.duration_s).filter(is_raster).collect()
}

impl Guess {
    /// One for each member. Rain from rasters is left out, unless there are `rates`.
    pub fn of_each(all: &Model, rates: &[Rates]) -> Vec<Self> {
        let dry_work = DRY_WORK * all.own_effort().memory as f64 / BYTES_A_CELL / all.cell_m();
        let rates = rates.iter().chain(std::iter::repeat(&[0.0; PARTS]));
        all.members.iter().zip(rates).map(|(member, rates)| Self::of(&member.scenario, rates, dry_work)).collect()
    }

    fn of(member: &Scenario, rates: &Rates, dry_work: f64) -> Self {
        let (grid, rasters) = (member.terrain.grid(), rasters(member));
        let (start_s, end_s) = (member.continue_from.as_ref().map_or(0.0, |it| it.time_s()), member.duration_s);
        let depth_m = |until_s: f64| {
            let ends_s = member.rain.iter().skip(1).map(|spell| spell.from_s.min(until_s)).chain([until_s]);
            let rain_m = member.rain.iter().enumerate().zip(ends_s).map(|((at, spell), to_s)| {
                let m_s = match spell.m_s {
                    Field::Uniform(m_s) => m_s,
                    Field::Raster(_) => {
                        rasters.binary_search(&at).map_or(0.0, |nth| rates[nth * PARTS / rasters.len()].into())
                    }
                };
                m_s * (to_s - spell.from_s).max(0.0)
            });
            let inflow_m3: f64 = member.inflows.iter().map(|inflow| inflow.m3_s.integral(0.0, until_s).abs()).sum();
            rain_m.sum::<f64>() + inflow_m3 / (grid.window().cells() as f64 * grid.cell_m() * grid.cell_m())
        };
        // More water wets more cells, and shortens the steps.
        let wetness: [f64; PARTS] = std::array::from_fn(|part| {
            let until_s = start_s + (end_s - start_s) * (part + 1) as f64 / PARTS as f64;
            1.0 + libm::pow((1e3 * depth_m(until_s)).max(0.0), 0.75)
        });
        Self { work: (dry_work * (end_s - start_s) * wetness[PARTS - 1]).max(1.0), wetness }
    }

    /// How many times as dear as now the member's seconds will be, once it has done this share of its period.
    pub fn rise(&self, share: f64) -> f64 {
        self.wetness[PARTS - 1] / self.wetness[((share * PARTS as f64) as usize).min(PARTS - 1)]
    }
}

/// Has tasks sample the members' rasters of rain, if there are any, and waits for them.
pub fn sample(flow: &mut Flow, all: &Model) -> Result<Vec<Rates>> {
    if all.members.iter().all(|member| rasters(&member.scenario).is_empty()) {
        return Ok(Vec::new());
    }
    let bytes = flow.with_scratch_tiles(|flow| {
        let tiles = Vec::from_iter(all.members.iter().zip(0_u64..).map(|(member, place)| {
            let (tile, member) = (flow.tile::<u8>("rain's rates", size_of::<Rates>(), place), member.clone());
            flow.task_with("sample rain", place, tile.fill(), move |_, tile| {
                let rates = rates(&member.scenario).map_err(named(&member.name));
                rates.map(|rates| tile.copy_from_slice(bytemuck::bytes_of(&rates)))
            });
            tile
        }));
        pack(flow, "all rates", tiles)
            .map_or(Ok(Vec::new()), |(all, tiles)| flow.read(all).inspect(|_| flow.discard(tiles)))
    })?;
    Ok(bytes.chunks(size_of::<Rates>()).map(bytemuck::pod_read_unaligned).collect())
}

fn rates(member: &Scenario) -> Result<Rates> {
    let (grid, rasters, mut rates) = (member.terrain.grid(), rasters(member), [0.0; PARTS]);
    let middle = |nth: usize, cells: usize| (2 * nth + 1) * cells / (2 * SAMPLES_A_SIDE);
    let cell = |nth: usize| Cell {
        row: middle(nth / SAMPLES_A_SIDE, grid.rows),
        col: middle(nth % SAMPLES_A_SIDE, grid.cols),
    };
    for (nth, &at) in rasters.iter().enumerate() {
        let part = nth * PARTS / rasters.len();
        let is_first_of_part = nth == 0 || part > (nth - 1) * PARTS / rasters.len();
        if let (true, Field::Raster(raster)) = (is_first_of_part, &member.rain[at].m_s) {
            let values = (0..SAMPLES_A_SIDE.pow(2)).map(|nth| Ok(raster.at(cell(nth))?.max(0.0)));
            rates[part] = (values.sum::<Result<f64>>()? / SAMPLES_A_SIDE.pow(2) as f64) as f32;
        }
    }
    Ok(rates)
}

#[cfg(test)]
mod tests {
    use ledgerline_flood_io::{Grid, Member, Rain, Raster};

    use super::*;

    #[test]
    fn a_late_storm_from_rasters_is_foreseen() {
        let grid = Grid::new(40, 40, 10.0);
        let mut all = Scenario::new(Raster::from_fn(grid, |_| 0.0), 4000.0);
        let member = |m_s: f64| {
            let spell = |nth: u32| {
                let rate = move |cell: Cell| if nth >= 30 && cell.col < 20 { m_s } else { 0.0 };
                Rain { from_s: f64::from(100 * nth), m_s: Field::Raster(Raster::from_fn(grid, rate)) }
            };
            let mut scenario = all.clone();
            scenario.rain = (0..40).map(spell).collect();
            Member { name: String::new(), scenario, site: 0 }
        };
        all.members = [0.0, 32e-6].map(member).into();
        let all = Model::new(all).unwrap();
        let [dry, wet] = Guess::of_each(&all, &sample(&mut Flow::sequential(None), &all).unwrap())[..] else {
            panic!()
        };
        // That is 16 mm on average.
        assert!((wet.work / dry.work - 9.0).abs() < 1e-3 && (wet.rise(0.5) - 9.0).abs() < 1e-3);
        assert_eq!([wet.rise(1.0), dry.rise(0.0)], [1.0; 2]);
    }
}
