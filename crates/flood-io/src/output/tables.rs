//! The small result files: tables of readings, and `volume.json`.

use crate::table::Start;

/// The ledger of a run's water, in cubic metres.
#[derive(Debug, Clone, Copy, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Volume {
    /// There at time 0.
    pub initial_m3: f64,
    /// Fallen as rain.
    pub rain_m3: f64,
    /// Come in at inflows and level boundaries, and at those of a sewer.
    pub inflow_m3: f64,
    /// Gone over edges and level boundaries, pumped out of the model, or gone from a sewer.
    pub outflow_m3: f64,
    /// The part of that which went over the outline, by the side of the terrain that it left by.
    pub outflow_by_edge_m3: ByEdge,
    /// The part that was pumped.
    #[serde(default)]
    pub pumped_out_m3: f64,
    /// The part that left a sewer, by its outfalls or where it overflows off the terrain.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub sewer_outflow_m3: f64,
    /// Soaked away.
    pub infiltration_m3: f64,
    /// There at the end.
    pub stored_m3: f64,
}

fn is_zero(m3: &f64) -> bool {
    *m3 == 0.0
}

/// A figure for each side of the terrain.
#[derive(Debug, Clone, Copy, Default, PartialEq, serde::Serialize, serde::Deserialize)]
#[allow(missing_docs, reason = "they are the edges")]
pub struct ByEdge {
    pub north: f64,
    pub south: f64,
    pub west: f64,
    pub east: f64,
}

impl Volume {
    /// The water that the solver made (positive) or lost (negative).
    pub fn error_m3(&self) -> f64 {
        self.stored_m3 + self.outflow_m3 + self.infiltration_m3 - self.initial_m3 - self.rain_m3 - self.inflow_m3
    }

    /// The bytes of `volume.json`.
    pub fn to_json(&self) -> Vec<u8> {
        let mut json = serde_json::to_vec_pretty(self).expect("numbers can be written");
        json.push(b'\n');
        json
    }
}

/// A table such as `gauges.csv`.
#[derive(Debug, Clone, serde::Serialize, serde::Deserialize)]
pub struct Readings {
    /// The columns' headings.
    pub names: Vec<String>,
    /// The rows' times.
    pub times_s: Vec<f64>,
    /// All the times of one column after another. NaN is an empty cell.
    pub values: Vec<f32>,
}

impl Readings {
    /// The bytes of its file. Given time 0, that has a column of dates, which comes last so that it moves no other.
    pub fn to_csv(&self, start: Option<Start>) -> Vec<u8> {
        let mut date = "date".to_owned();
        while self.names.contains(&date) {
            date += "_";
        }
        let names = self.names.iter().map(|name| as_text(name));
        let row = |(time, &time_s): (usize, &f64)| {
            let values = self.values.iter().skip(time).step_by(self.times_s.len()).map(as_cell);
            [time_s.to_string()].into_iter().chain(values).chain(start.map(|start| start.text_after(time_s))).collect()
        };
        let headings = ["time_s".to_owned()].into_iter().chain(names).chain(start.map(|_| date));
        to_csv(headings.collect(), self.times_s.iter().enumerate().map(row))
    }
}

/// A table such as `receptors.csv`, with a row for each name.
pub struct Rows {
    /// Those after the first, which is `name`.
    pub headings: &'static [&'static str],
    /// Each with a value for each heading. NaN is an empty cell.
    pub rows: Vec<(String, Vec<f32>)>,
}

impl Rows {
    /// The bytes of its file.
    pub fn to_csv(&self) -> Vec<u8> {
        let row = |(name, values): &(String, Vec<f32>)| {
            [as_text(name)].into_iter().chain(values.iter().map(as_cell)).collect()
        };
        to_csv(["name"].iter().chain(self.headings).map(|&it| it.to_owned()).collect(), self.rows.iter().map(row))
    }
}

fn to_csv(headings: Vec<String>, rows: impl Iterator<Item = Vec<String>>) -> Vec<u8> {
    const IN_MEMORY: &str = "writing to memory can't fail";
    let mut csv = csv::Writer::from_writer(Vec::new());
    [headings].into_iter().chain(rows).for_each(|row| csv.write_record(row).expect(IN_MEMORY));
    csv.into_inner().expect(IN_MEMORY)
}

fn as_cell(value: &f32) -> String {
    if value.is_nan() { String::new() } else { value.to_string() }
}

/// Spreadsheets run a cell that starts like a formula, even in quotes. A leading apostrophe marks it as text.
pub(super) fn as_text(name: &str) -> String {
    if name.trim_start().starts_with(['=', '+', '-', '@']) { format!("'{name}") } else { name.to_owned() }
}
