//! The state that one run keeps and another continues from.
//!
//! A run shortens its last steps to end on time, and a longer run would not have. So it keeps two *moments*: the *fork*,
//! which is the last one that it has in common with any longer run, and the *end*. A scenario that has the same
//! [`forcing`] between them continues from the fork, and any other from the end.
//!
//! Cells are kept as maps, so the two runs need not have the same blocks.

mod corrected;
mod culverts;
mod digests;
pub mod first_water;
pub mod forcing;
mod history;
mod maxima;
mod notches;
mod passed;
pub mod past;
mod pumps;
mod recut;
pub mod regraded;
mod resumed;
mod sewer;
pub mod starts;
mod unrecorded;
mod winds;
mod writer;

use bytemuck::{Pod, Zeroable};
use ledgerline_flood_io::{Readings, Scenario};
use serde::{Deserialize, Serialize};

use crate::clock::Memory;
use crate::kernel::records::Line;
use crate::kernel::{DEPTH, U, V, soil};
use crate::tally::{LEDGER, Sum};
use culverts::Transit;
pub use maxima::lacks;
pub use passed::Totals;
pub use resumed::Resumed;
pub use writer::StateWriter;

/// The moments' folders.
const MOMENTS: [&str; 2] = ["fork", "end"];
/// The file of the [`Summary`].
const SUMMARY: &str = "summary.bin";
/// A moment's file of [`Account`]s.
const ACCOUNTS: &str = "blocks.bin";
/// A moment's maps of the water tile: each one's file, unit and layer.
const WATER: [(&str, &str, usize); 3] = [("u.tif", "m/s", U), ("v.tif", "m/s", V), ("depth.tif", "m", DEPTH)];

/// The file and the unit of a moment's map of a record.
fn record_map(line: Line) -> (&'static str, &'static str) {
    match line {
        Line::Depth => ("max_depth.tif", "m"),
        Line::Carry => ("carry.tif", "m"),
        Line::Speed2 => ("max_speed2.tif", "m2/s2"),
        Line::Hazard2 => ("max_hazard2.tif", "m4/s2"),
        Line::Arrival => ("arrival_s.tif", "s"),
        Line::PeakTime => ("time_of_peak_s.tif", "s"),
        Line::Flooded => ("flooded_s.tif", "s"),
    }
}

/// The file and the layer of a moment's map of the soil, if the scenario has one.
fn soil_map(scenario: &Scenario) -> Option<(String, usize)> {
    soil::layer(scenario).map(|name| (format!("{name}.tif"), soil::SOAKED))
}

/// All that is not kept by cell or by block. In its file, the scheme's version comes before it.
#[derive(Serialize, Deserialize)]
struct Summary<Clock = Memory> {
    /// That of the run's model, so that each state has another summary.
    fingerprint: u64,
    arrival_depth_m: f64,
    /// The hash of the forcing from the fork to the end.
    forcing: u64,
    /// The clock at each moment.
    clocks: [Clock; 2],
    /// The water in the culverts at each moment.
    transit: [Vec<Transit>; 2],
    /// The tables of readings, each with its file's name.
    tables: Vec<(String, Readings)>,
}

impl<Old: Into<Memory>> Summary<Old> {
    /// With the clocks of an earlier scheme as this one keeps them.
    fn renewed(self) -> Summary {
        let Summary { fingerprint, arrival_depth_m, forcing, clocks, transit, tables } = self;
        Summary { fingerprint, arrival_depth_m, forcing, clocks: clocks.map(Old::into), transit, tables }
    }
}

/// A block that was awake, and its share of the volume ledger.
#[repr(C)]
#[derive(Clone, Copy, Pod, Zeroable)]
struct Account {
    /// Its first row and column, and its numbers of rows and columns.
    cells: [u64; 4],
    load: f64,
    /// See [`Tally::ledger`](crate::tally::Tally::ledger).
    ledger: [Sum; LEDGER],
}

impl Account {
    /// Those in the file of a state of some scheme, unless it is damaged. Up to scheme 9 the ledger lacks its last term,
    /// which is the sewer's. Up to 5 it has floats, and lacks the pumps' too.
    fn all_in(bytes: &[u8], scheme: u32) -> Option<impl Iterator<Item = Account>> {
        const HEAD: usize = std::mem::offset_of!(Account, ledger);
        let size = match scheme {
            ..6 => HEAD + size_of::<[f64; 8]>(),
            6..10 => HEAD + size_of::<[Sum; 9]>(),
            _ => size_of::<Account>(),
        };
        let read = move |bytes: &[u8]| {
            let (mut account, same) = (Account::zeroed(), if scheme < 6 { HEAD } else { size });
            bytemuck::bytes_of_mut(&mut account)[..same].copy_from_slice(&bytes[..same]);
            let floats = bytes[same..].chunks(size_of::<f64>()).map(bytemuck::pod_read_unaligned::<f64>);
            account.ledger.iter_mut().zip(floats).for_each(|(sum, m3)| *sum += m3);
            account
        };
        (!bytes.is_empty() && bytes.len().is_multiple_of(size)).then(|| bytes.chunks(size).map(read))
    }
}
