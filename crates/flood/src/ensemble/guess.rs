//! What a member's rain and inflows say of its work, before it has taken a step. No result depends on it.

use ledgerline::{Flow, Result};
use ledgerline_flood_io::{Cell, Field, Initial, Scenario};

use super::{named, pack};
use crate::Model;
use crate::effort::BYTES_A_CELL;

/// A member's period is looked at in so many parts, and so many of its rasters are sampled.
const PARTS: usize = 16;
/// A raster is sampled in so many rows and columns.
const SAMPLES_A_SIDE: usize = 4;
/// With more members, their rasters would all be fetched twice for little gain.
pub const MOST_SAMPLED: usize = 1024;
/// A cell's second costs so many nanoseconds over its side in metres if it is dry, and so many more if it is awash. It is half
/// way there with so much recent water, which is forgotten over this time. journal/legs.md has the fit.
const DRY_WORK: f64 = 1.5;
const WET_WORK: f64 = 100.0;
const HALF_WET_M: f64 = 0.01;
const DRAINS_IN_S: f64 = 3600.0;
/// Rasters that have not been sampled are taken to have this much rain, which is 5 mm an hour.
const USUAL_M_S: f32 = 1.4e-6;

/// The rates of a member's sampled rasters, in metres a second.
pub type Rates = [f32; PARTS];

#[derive(Clone, Copy)]
pub struct Guess {
    /// In nanoseconds of one core.
    pub work: f64,
    /// The part of that in each part of its period.
    parts: [f64; PARTS],
}

/// The places of the spells that are rasters.
fn rasters(member: &Scenario) -> Vec<usize> {
    let is_raster = |&at: &usize| matches!(member.rain[at].m_s, Field::Raster(_));
    (0..member.rain.len()).take_while(|&at| member.rain[at].from_s < member.duration_s).filter(is_raster).collect()
}

impl Guess {
    /// One for each member. Their rasters have the usual rain, unless there are `rates`.
    pub fn of_each(all: &Model, rates: &[Rates]) -> Vec<Self> {
        let cells = all.own_effort().memory as f64 / BYTES_A_CELL;
        let rates = rates.iter().chain(std::iter::repeat(&[USUAL_M_S; PARTS]));
        all.members.iter().zip(rates).map(|(member, rates)| Self::of(&member.scenario, rates, cells)).collect()
    }

    /// For a member whose water may reach so many cells.
    fn of(member: &Scenario, rates: &Rates, cells: f64) -> Self {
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
            rain_m.sum::<f64>() + inflow_m3 / (cells * grid.cell_m() * grid.cell_m())
        };
        let has_lake = !member.levels.is_empty() || !matches!(member.initial, Initial::Dry);
        let (part_s, mut before_m, mut recent_m) = ((end_s - start_s).max(1.0) / PARTS as f64, depth_m(start_s), 0.0);
        let kept = libm::exp(-part_s / DRAINS_IN_S);
        let costs: [f64; PARTS] = std::array::from_fn(|part| {
            let after_m = depth_m(start_s + part_s * (part + 1) as f64);
            let m_s = (after_m - std::mem::replace(&mut before_m, after_m)).max(0.0) / part_s;
            recent_m = kept * recent_m + (1.0 - kept) * DRAINS_IN_S * m_s;
            let wet_m = recent_m + if has_lake { HALF_WET_M } else { 0.0 };
            DRY_WORK + WET_WORK * wet_m / (wet_m + HALF_WET_M)
        });
        let sum = costs.iter().sum::<f64>();
        Self { work: (cells * part_s * sum / grid.cell_m()).max(1.0), parts: costs.map(|it| it / sum) }
    }

    /// The work that comes after this share of the period.
    pub fn after(&self, share: f64) -> f64 {
        let later = |part: usize| ((part + 1) as f64 - share * PARTS as f64).clamp(0.0, 1.0);
        self.work * self.parts.iter().enumerate().map(|(part, own)| own * later(part)).sum::<f64>()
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
        assert!(wet.work > 3.0 * dry.work && wet.after(0.75) > 0.8 * wet.work);
        assert!((dry.after(0.7) / dry.work - 0.3).abs() < 1e-9 && wet.after(1.0) == 0.0);
    }
}
