//! Following water over the terrain before the run, from cell to cell.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, HashSet};

use ledgerline::Result;
use ledgerline_flood_io::{Breach, Cell, Initial, Raster, Scenario};

use super::ring::Tracer;
use super::{ALL, Area};

/// No walk takes more cells than this, so that none holds a large grid in memory.
const MOST_CELLS: usize = 1 << 22;

/// Gives each cell that it is offered once: those of the least rank first, and equals in the order of their offers.
#[derive(Default)]
pub struct Walk {
    /// Ranks as integers that sort as they do, the numbers of the offers, rows and columns.
    queue: BinaryHeap<Reverse<(i64, usize, usize, usize)>>,
    offers: usize,
    taken: HashSet<(u32, u32)>,
}

/// Turns a float's bits into an integer that sorts as the float does, and back.
fn sorting(bits: i64) -> i64 {
    if bits < 0 { bits ^ i64::MAX } else { bits }
}

impl Walk {
    /// With one cell on offer.
    pub fn from(cell: Cell, rank: f64) -> Self {
        let mut walk = Self::default();
        walk.offer(cell, rank);
        walk
    }

    /// Offers a cell.
    pub fn offer(&mut self, cell: Cell, rank: f64) {
        if !self.has_taken(cell) {
            self.offers += 1;
            self.queue.push(Reverse((sorting(rank.to_bits().cast_signed()), self.offers, cell.row, cell.col)));
        }
    }

    /// Offers the cells beside one, all of one rank.
    pub fn offer_around(&mut self, beds: &mut Tracer<'_>, cell: Cell) -> Result<()> {
        for facing in ALL {
            beds.next(cell, facing)?.into_iter().for_each(|next| self.offer(next, 0.0));
        }
        Ok(())
    }

    /// Offers the cells beside one, ranked by their beds.
    pub fn offer_beds(&mut self, beds: &mut Tracer<'_>, cell: Cell) -> Result<()> {
        for facing in ALL {
            if let Some(next) = beds.next(cell, facing)? {
                self.offer(next, beds.bed(next)?);
            }
        }
        Ok(())
    }

    /// The next cell and its rank, unless there is none or the walk [is too long](Self::is_too_long).
    pub fn take(&mut self) -> Option<(Cell, f64)> {
        while !self.is_too_long() {
            let Reverse((rank, _, row, col)) = self.queue.pop()?;
            if self.taken.insert((row as u32, col as u32)) {
                return Some((Cell { row, col }, f64::from_bits(sorting(rank).cast_unsigned())));
            }
        }
        None
    }

    /// Whether it has given a cell.
    pub fn has_taken(&self, cell: Cell) -> bool {
        self.taken.contains(&(cell.row as u32, cell.col as u32))
    }

    /// The rows and columns that it has given, in no order.
    pub fn cells(&self) -> impl Iterator<Item = (usize, usize)> {
        self.taken.iter().map(|&(row, col)| (row as usize, col as usize))
    }

    /// Whether it has given up.
    pub fn is_too_long(&self) -> bool {
        self.taken.len() >= MOST_CELLS
    }
}

/// How many cells' sides it is from one cell to another.
pub fn apart(one: Cell, other: Cell) -> f64 {
    libm::hypot(one.row.abs_diff(other.row) as f64, one.col.abs_diff(other.col) as f64)
}

/// The terrain with its first water.
pub struct Land<'a> {
    /// The terrain.
    pub beds: Tracer<'a>,
    depths: Option<Tracer<'a>>,
    initial: &'a Initial,
}

impl<'a> Land<'a> {
    /// On the ground of some time. It reads nothing yet.
    pub fn new(scenario: &'a Scenario, terrain: &'a Raster) -> Self {
        let depths = if let Initial::Depth(raster) = &scenario.initial { Some(Tracer::new(raster)) } else { None };
        Self { beds: Tracer::new(terrain), depths, initial: &scenario.initial }
    }

    /// A cell's depth at time 0.
    pub fn depth_m(&mut self, cell: Cell) -> Result<f64> {
        let depth_m = match (self.initial, &mut self.depths) {
            (Initial::Level(level_m), _) => level_m - f64::from(self.beds.bed(cell)? as f32),
            // They are rounded as a kept state has them.
            (_, Some(depths)) => f64::from(depths.bed(cell)? as f32),
            (_, None) => 0.0,
        };
        Ok(depth_m.max(0.0))
    }

    /// The level of its water then, or of its bed.
    pub fn surface_m(&mut self, cell: Cell) -> Result<f64> {
        Ok(self.beds.bed(cell)? + self.depth_m(cell)?)
    }
}

/// Where water has spread to from a cell.
pub struct Way {
    /// It has taken those cells.
    pub walk: Walk,
    /// What they span.
    pub area: Area,
    /// The row and the column of the known cell that it stopped at.
    pub met: Option<(usize, usize)>,
}

/// The weirs and culverts, as they bar water's way or open it, and the ground that breaches have cut.
pub struct Works {
    /// That ground.
    pub terrain: Raster,
    /// The highest crest on each face, by its [cells](ledgerline_flood_io::Face::between).
    crests_m: HashMap<[[isize; 2]; 2], f64>,
    /// The other ends of the culverts that end in a row and a column.
    ends: HashMap<(usize, usize), Vec<Cell>>,
}

impl Works {
    /// With the breaches that pass a test fully open.
    pub fn of(scenario: &Scenario, is_open: impl Fn(&Breach) -> bool) -> Self {
        let (mut gaps, mut time_s) = (vec![Vec::new(); scenario.weirs.len()], 0.0_f64);
        for breach in scenario.breaches().filter(|breach| is_open(breach)) {
            time_s = time_s.max(breach.during_s.end.next_up());
            let to_m = breach.crest_m.unwrap_or(f64::NEG_INFINITY);
            breach.stretches.iter().for_each(|(weir, along_m)| gaps[*weir].push((along_m, to_m)));
        }
        let mut works = Self { terrain: scenario.terrain_at(time_s), crests_m: HashMap::new(), ends: HashMap::new() };
        for (weir, gaps) in scenario.weirs.iter().zip(gaps) {
            let mut end_m = 0.0;
            for face in &weir.faces {
                let start_m = end_m;
                end_m += face.length_m;
                let over = gaps.iter().filter(|(along_m, _)| along_m.start < end_m && start_m < along_m.end);
                let own_m = over.map(|&(_, to_m)| to_m).fold(weir.crest_m, f64::min);
                let crest_m = works.crests_m.entry(face.between()).or_insert(own_m);
                *crest_m = crest_m.max(own_m);
            }
        }
        for [one, other] in scenario.culverts.iter().flat_map(|it| [it.ends, [it.ends[1], it.ends[0]]]) {
            works.ends.entry((one.row, one.col)).or_default().push(other);
        }
        works
    }

    /// Each crest with the cell south or east of it, and whether it is that cell's north face.
    pub fn crests(&self) -> impl Iterator<Item = (Cell, bool, f64)> {
        self.crests_m.iter().filter_map(|(&[[first_col, _], [col, row]], &crest_m)| {
            let cell = Cell { row: row.try_into().ok()?, col: col.try_into().ok()? };
            self.terrain.grid().window().index_of(cell).map(|_| (cell, first_col == col, crest_m))
        })
    }

    /// Follows the ground under a height from a cell, heading for another, until it meets a known row and column.
    pub fn spread(
        &self,
        beds: &mut Tracer<'_>,
        (first, top_m): (Cell, f64),
        goal: Cell,
        is_known: impl Fn(&(usize, usize)) -> bool,
    ) -> Result<Way> {
        let known = |cell: Cell| Some((cell.row, cell.col)).filter(&is_known);
        let mut way = Way { walk: Walk::from(first, 0.0), area: Area::of(first), met: known(first) };
        while way.met.is_none()
            && let Some((cell, _)) = way.walk.take()
        {
            way.area.add(cell);
            for (next, crest_m) in self.onward(beds, cell)? {
                if beds.bed(next)?.max(crest_m) < top_m {
                    way.met = way.met.or(known(next));
                    way.walk.offer(next, apart(next, goal));
                }
            }
        }
        Ok(way)
    }

    /// The cells that water can go to from one, each with the crest on the way.
    pub fn onward(&self, beds: &mut Tracer<'_>, cell: Cell) -> Result<Vec<(Cell, f64)>> {
        let piped = self.ends.get(&(cell.row, cell.col)).into_iter().flatten();
        let mut onward = Vec::from_iter(piped.map(|&end| (end, f64::NEG_INFINITY)));
        for facing in ALL {
            if let Some(next) = beds.next(cell, facing)? {
                let [here, there] = [cell, next].map(|it| [it.col as isize, it.row as isize]);
                let crest_m = self.crests_m.get(&[here.min(there), here.max(there)]);
                onward.push((next, crest_m.copied().unwrap_or(f64::NEG_INFINITY)));
            }
        }
        Ok(onward)
    }
}
