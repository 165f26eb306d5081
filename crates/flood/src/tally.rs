//! What a block reports: its share of the volume ledger, and the speed that sets the time step.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use ledgerline_flood_io::{ByEdge, Volume, Window};

use crate::limits::Fastest;

/// Rain from rasters is counted in whole numbers of this time, so that its volume is an exact multiple of a [`Sum`].
pub const TICK_S: f64 = 1.0 / (1 << 20) as f64;
/// How many volumes [add up from the start](Tally::ledger).
pub const LEDGER: usize = 10;

/// The figures of one block, or of several merged. Volumes and counts run from the start, and the signal covers one batch.
#[repr(C)]
#[derive(Debug, Clone, Copy, Pod, Zeroable)]
#[allow(missing_docs, reason = "the volumes are those of `Volume`")]
pub struct Tally {
    pub initial_m3: Sum,
    pub rain_m3: Sum,
    pub inflow_m3: Sum,
    /// By edge.
    pub outflow_m3: [Sum; 4],
    pub infiltration_m3: Sum,
    pub pumped_out_m3: Sum,
    pub sewer_outflow_m3: Sum,
    /// As of the last time that it was measured.
    pub stored_m3: Sum,
    /// The cells of a block that have terrain.
    pub cells: u64,
    /// The rain that falls on a block in one [tick](TICK_S), where it comes from rasters.
    pub rain_a_tick_m3: Sum,
    /// The speed of the fastest wave or flood in any cell, at any step.
    pub signal_m_s: f64,
    /// That leaves out the waves of deep water, which are here.
    pub slowed: crate::slowed::Slowed,
    /// The greatest depth at the batch's end.
    pub deepest_m: f64,
    /// The cell with the fastest signal at the batch's end, if that was looked for.
    pub fastest: Fastest,
    /// The ways out that water has reached, as of the last time that it was measured.
    pub left: crate::edges::report::Parts,
    pub cell_updates: u64,
    /// Those of them that a GPU made.
    pub gpu_cell_updates: u64,
    /// The first row and column, and the numbers of rows and columns, of a rectangle that holds all of a block's water.
    pub wet: [i64; 4],
    /// The same for all that it has had in earlier tasks.
    was_wet: [i64; 4],
    /// What a block's last task cost, as a share of the most that it could have cost.
    pub load: f64,
    /// The first sign of instability.
    pub fault: Fault,
}

/// The water that one task has let into a block's own cells, and out of them.
#[derive(Default)]
pub struct Moved {
    /// From inflows and levels.
    pub inflow_m3: Sum,
    /// By edge.
    pub outflow_m3: [Sum; 4],
    /// What has soaked away.
    pub soaked_m3: Sum,
    /// What pumps have taken out of the model.
    pub pumped_out_m3: Sum,
    /// What has left it from a sewer.
    pub sewer_outflow_m3: Sum,
}

impl Moved {
    /// Takes in what another worker of the task has moved.
    pub fn merge(&mut self, other: &Moved) {
        let ours = [&mut self.inflow_m3, &mut self.soaked_m3, &mut self.pumped_out_m3, &mut self.sewer_outflow_m3]
            .into_iter()
            .chain(&mut self.outflow_m3);
        let theirs = [other.inflow_m3, other.soaked_m3, other.pumped_out_m3, other.sewer_outflow_m3]
            .into_iter()
            .chain(other.outflow_m3);
        ours.zip(theirs).for_each(|(ours, theirs)| *ours += theirs);
    }
}

/// A volume in fixed point, whose bits don't depend on the order of its terms. It has room for all the oceans.
///
/// The grid may be cut into blocks, and a task [among workers](crate::kernel::sharing), between any two patches. So no term may hold
/// the water of more than one.
#[repr(C, packed(8))]
#[derive(Debug, Default, Clone, Copy, Pod, Zeroable)]
pub struct Sum(i128);

impl Sum {
    /// Its units in 1.
    pub const ONE: f64 = (1_u128 << 66) as f64;

    pub fn of_units(units: i128) -> Self {
        Self(units)
    }

    pub fn value(self) -> f64 {
        self.0 as f64 / Self::ONE
    }

    pub fn times(self, count: u64) -> Self {
        Self(self.0.wrapping_mul(count.into()))
    }
}

impl From<f64> for Sum {
    #[inline]
    fn from(term: f64) -> Self {
        Self(if term == 0.0 { 0 } else { (term * Self::ONE) as i128 })
    }
}

impl<T: Into<Sum>> std::ops::AddAssign<T> for Sum {
    /// A broken batch may hold any nonsense, so the sum wraps.
    #[inline]
    fn add_assign(&mut self, term: T) {
        self.0 = self.0.wrapping_add(term.into().0);
    }
}

/// A cell whose water no real flood could have.
#[repr(C)]
#[derive(Debug, Clone, Copy, Default, Pod, Zeroable)]
pub struct Fault {
    /// When it was noticed, or 0 for no fault.
    pub time_s: f64,
    /// The cell's row.
    pub row: u64,
    /// The cell's column.
    pub col: u64,
    /// The cell's greatest depth.
    pub depth_m: f64,
    /// The cell's greatest speed.
    pub speed_m_s: f64,
}

impl Fault {
    /// How many times over it exceeds a limit.
    pub fn excess(&self) -> f64 {
        (self.depth_m / crate::MOST_DEPTH_M).max(self.speed_m_s / crate::MOST_SPEED_M_S)
    }

    fn comes_before(&self, other: &Fault) -> bool {
        (self.time_s, other.excess()) < (other.time_s, self.excess())
    }
}

/// A rectangle like [`Tally::wet`], unless it is empty.
fn window([row, col, rows, cols]: [i64; 4]) -> Option<Window> {
    (rows > 0).then_some(Window { row: row as isize, col: col as isize, rows: rows as usize, cols: cols as usize })
}

/// The least that holds two of them.
fn around(one: [i64; 4], other: [i64; 4]) -> [i64; 4] {
    if one[2] == 0 || other[2] == 0 {
        return if one[2] == 0 { other } else { one };
    }
    let [row, col] = [0, 1].map(|axis| one[axis].min(other[axis]));
    let [south, east] = [0, 1].map(|axis| (one[axis] + one[axis + 2]).max(other[axis] + other[axis + 2]));
    [row, col, south - row, east - col]
}

impl Tally {
    /// Takes in another's figures, except for its wet rectangle and load.
    pub fn merge(&mut self, other: &Tally) {
        self.initial_m3 += other.initial_m3;
        self.rain_m3 += other.rain_m3;
        self.inflow_m3 += other.inflow_m3;
        self.outflow_m3.iter_mut().zip(other.outflow_m3).for_each(|(ours, theirs)| *ours += theirs);
        self.infiltration_m3 += other.infiltration_m3;
        self.pumped_out_m3 += other.pumped_out_m3;
        self.sewer_outflow_m3 += other.sewer_outflow_m3;
        self.stored_m3 += other.stored_m3;
        self.signal_m_s = self.signal_m_s.max(other.signal_m_s);
        self.slowed.merge(&other.slowed);
        self.deepest_m = self.deepest_m.max(other.deepest_m);
        self.fastest = self.fastest.max(other.fastest);
        self.left
            .as_flattened_mut()
            .iter_mut()
            .zip(other.left.as_flattened())
            .for_each(|(ours, theirs)| *ours |= theirs);
        self.cell_updates += other.cell_updates;
        self.gpu_cell_updates += other.gpu_cell_updates;
        if other.fault().is_some_and(|theirs| self.fault().is_none_or(|ours| theirs.comes_before(&ours))) {
            self.fault = other.fault;
        }
    }

    /// Widens its [wet rectangle](Self::wet) to hold another.
    pub fn note_wet(&mut self, wet: [i64; 4]) {
        self.wet = around(self.wet, wet);
    }

    /// Adds the water that a task has moved to the ledger, and remembers where it was.
    pub fn book(&mut self, moved: &Moved) {
        self.was_wet = around(self.was_wet, self.wet);
        self.inflow_m3 += moved.inflow_m3;
        self.outflow_m3.iter_mut().zip(moved.outflow_m3).for_each(|(m3, more)| *m3 += more);
        self.pumped_out_m3 += moved.pumped_out_m3;
        self.sewer_outflow_m3 += moved.sewer_outflow_m3;
        self.infiltration_m3 += moved.soaked_m3;
    }

    /// Adds a period's rain to a block's ledger: the `uniform_m3_s` on each of its cells, or else that of its rasters.
    pub fn book_rain(&mut self, uniform_m3_s: Option<f64>, Range { start, end }: Range<f64>) {
        let ticks = |time_s: f64| (time_s / TICK_S).round() as u64;
        self.rain_m3 += match uniform_m3_s {
            Some(m3_s) => Sum::from(m3_s * (end - start)).times(self.cells),
            None => self.rain_a_tick_m3.times(ticks(end) - ticks(start)),
        };
    }

    /// The first sign of instability, if there has been one.
    pub fn fault(&self) -> Option<Fault> {
        (self.fault.time_s > 0.0).then_some(self.fault)
    }

    /// The rectangle that holds a block's water, if it has any.
    pub fn wet(&self) -> Option<Window> {
        window(self.wet)
    }

    /// The rectangle that holds all the water that a block has had.
    pub fn reached(&self) -> Option<Window> {
        window(around(self.was_wet, self.wet))
    }

    /// The volumes that add up from the start.
    pub fn ledger(&mut self) -> [&mut Sum; LEDGER] {
        let Tally {
            initial_m3,
            rain_m3,
            inflow_m3,
            outflow_m3: [north, south, west, east],
            infiltration_m3,
            pumped_out_m3,
            sewer_outflow_m3,
            ..
        } = self;
        [initial_m3, rain_m3, inflow_m3, north, south, west, east, infiltration_m3, pumped_out_m3, sewer_outflow_m3]
    }

    /// The volume ledger.
    pub fn volume(&self) -> Volume {
        let Tally { initial_m3, rain_m3, inflow_m3, outflow_m3, infiltration_m3, stored_m3, pumped_out_m3, .. } = *self;
        let [initial_m3, rain_m3, inflow_m3, infiltration_m3, stored_m3, pumped_out_m3] =
            [initial_m3, rain_m3, inflow_m3, infiltration_m3, stored_m3, pumped_out_m3].map(Sum::value);
        let outflow_m3 @ [north, south, west, east] = outflow_m3.map(Sum::value);
        let sewer_outflow_m3 = self.sewer_outflow_m3.value();
        let (outflow_m3, outflow_by_edge_m3) =
            (outflow_m3.iter().sum::<f64>() + pumped_out_m3 + sewer_outflow_m3, ByEdge { north, south, west, east });
        Volume {
            initial_m3,
            rain_m3,
            inflow_m3,
            outflow_m3,
            outflow_by_edge_m3,
            pumped_out_m3,
            sewer_outflow_m3,
            infiltration_m3,
            stored_m3,
        }
    }
}
