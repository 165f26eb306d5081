//! Which column holds a quantity, and in what unit.

use super::sheet::Sheet;
use super::{Request, numbers};
use crate::units::{self, Dimension, Label, Unit, is_among, words};

/// What a series measures, and how its column may be headed. Lists of words are parted by spaces.
pub(crate) struct Quantity {
    /// The key in the scenario, which is also the best heading.
    pub key: &'static str,
    pub unit: Unit,
    /// The least and the greatest value that can be meant.
    pub range: [f64; 2],
    /// Some of its units, for messages.
    pub units: &'static str,
    names: &'static str,
    /// Words for things that have its unit but are something else.
    lookalikes: &'static str,
}

pub(crate) const DISCHARGE: Quantity = Quantity {
    key: "m3_s",
    unit: Unit::M3_S,
    range: [0.0, 1e8],
    units: r#""m3/s", "ft3/s", "l/s" or "Ml/d""#,
    names: "q flow inflow discharge streamflow abfluss durchfluss débit debit caudal",
    lookalikes: "baseflow base loss error anomaly change difference cumulative specific",
};
pub(crate) const LEVEL: Quantity = Quantity {
    key: "level_m",
    unit: Unit::M,
    range: [-9000.0, 9000.0],
    units: r#""m", "cm" or "ft""#,
    names: "level waterlevel wl wse wsel ws stage tide elevation elev wasserstand",
    // Heights over a gauge's own zero or a chart's datum are not heights on the terrain's datum.
    lookalikes: "surge residual res skew setup anomaly error change difference range amplitude depth wave waves hs \
                 swell wvht hm0 hmax swh ntr runup \
                 bed invert ground crest freeboard rain rainfall precipitation gage asd ald bdat cd acd chart \
                 lat mllw mlw mhw mhhw 00065",
};
pub(crate) const RAIN: Quantity = Quantity {
    key: "rain_mm_h",
    unit: Unit::MM_H,
    range: [0.0, 100_000.0],
    units: r#""mm/h", "in/h", "mm/day" or, for totals, "mm""#,
    names: "rain rainfall precip precipitation prcp intensity rate",
    lookalikes: "evaporation evap pet et infiltration loss losses snow wind speed velocity level stage",
};

/// Words that may stand beside a quantity's name without changing what it is.
const NEUTRAL: &str =
    "value values in of water river sea total surface rate mean instantaneous aod od odn asl amsl ahd";
/// Datums of charts and gauges, as a title or a comment names them.
const LOCAL_DATUMS: [&str; 9] =
    ["chart datum", "gauge datum", "gage datum", "gauge zero", "station datum", "mllw", "mhhw", "acd", "stnd"];
/// Words for one of several versions of a quantity.
const VERSIONS: &str = "observed obs measured predicted forecast verified preliminary modelled modeled simulated sim";
/// Words for columns that accompany a measurement, and for those that only name its row.
const ASIDES: &str = "flag flags quality qc qcode code status temp temperature";
const ROW_NAMES: &str = "id index no number station site";
/// Words that hint at a unit which is not understood.
const UNIT_HINTS: &str = "unit units cubic gal gallon gallons gpm gpd mgd acre acres af ml tcm mcm imperial english";
const TOTALS: &str = "total totals depth depths amount amounts sum increment incremental";
pub(super) const RUNNING: &str = "cumulative cum accumulated";
const TIME_WORDS: &str = "time t times elapsed zeit temps tiempo";
const TIME_FILLERS: &str = "in since from start of the run model simulation per";
pub(super) const DATE_WORDS: &str = "date datetime timestamp datum fecha unix epoch";

/// What a heading of elapsed time says: seconds in its unit, if it names one. Nothing, for any other heading.
pub(super) fn elapsed(heading: &str) -> Option<Option<f64>> {
    let words = words(heading);
    let rest: Vec<_> =
        words.iter().filter(|word| !is_among(word, TIME_WORDS) && !is_among(word, TIME_FILLERS)).collect();
    match rest[..] {
        [] => words.iter().any(|word| is_among(word, TIME_WORDS)).then_some(None),
        [unit] => units::time_s(unit.strip_prefix("time").unwrap_or(unit)).map(Some),
        _ => None,
    }
}

/// Whether a heading is that of times, given a cell below it.
pub(super) fn names_time(heading: &str, cell: &str) -> bool {
    match &words(heading)[..] {
        _ if elapsed(heading).is_some() => true,
        [first, second, ..] if first == "time" => !is_among(second, "series zone step"),
        // No date is as short as the elapsed times below a title such as `Date, by hand`.
        [first, ..] => is_among(first, DATE_WORDS) && (cell.len() >= 5 || first == "timestamp"),
        [] => false,
    }
}

/// Whether a title or a comment says that the values are multiplied. A round number alone, as in `Route 100`, doesn't.
fn multiplies(note: &Label) -> bool {
    note.has("thousands millions hundreds tenths hundredths 1000s x10 x100 x1000")
        || (note.has_factor() && note.has("x multiply multiplied divided factor"))
}

impl Quantity {
    fn label(&self, heading: &str) -> Label {
        // The USGS heads a discharge in cubic feet with its parameter code, as in `69928_00060`.
        let is_usgs = heading.split(['_', ' ']).any(|part| part == "00060") && !heading.contains("_cd");
        Label::read(if is_usgs { "discharge cfs" } else { heading })
    }

    pub(super) fn is_rain(&self) -> bool {
        self.unit.dimension == Dimension::Speed
    }

    fn takes(&self, unit: Unit) -> bool {
        unit.dimension == self.unit.dimension || (self.is_rain() && unit.dimension == Dimension::Length)
    }

    /// Whether a heading has nothing but this quantity's names, and perhaps a unit.
    fn is_all_of(&self, label: &Label) -> bool {
        label.words.iter().all(|word| is_among(word, self.names) || is_among(word, NEUTRAL))
    }

    /// The one column that can be meant, among those that are not `times`. Otherwise, why there is none.
    pub(super) fn column(&self, sheet: &Sheet, times: &[usize]) -> Result<usize, String> {
        let others: Vec<usize> = sheet.columns().filter(|column| !times.contains(column)).collect();
        let is_key = |column: &&usize| words(&sheet.headings[**column]) == words(self.key);
        if let [&column] = others.iter().filter(is_key).collect::<Vec<_>>()[..] {
            return Ok(column);
        }
        let is_numeric = |column: &usize| sheet.cells(*column).any(numbers::is_number);
        let numeric: Vec<usize> = others.iter().copied().filter(is_numeric).collect();
        // pandas and R write the rows' numbers first, with no heading.
        let is_index = |column: usize| column == 0 && sheet.headings[0].is_empty() && sheet.headings.len() > 2;
        let labels = numeric
            .iter()
            .filter(|column| !is_index(**column))
            .map(|&column| (column, self.label(&sheet.headings[column])));
        let may_be_it = |label: &Label| match label.units.first() {
            Some(unit) => self.takes(*unit) && !(self.is_rain() && label.has(self.lookalikes)),
            None => {
                label.has(self.names)
                    || label.has("value surge residual")
                    || (label.has(VERSIONS) && label.words.len() <= 2)
            }
        };
        let is_aside = |label: &Label| {
            let names_rows = label.has(ROW_NAMES) && label.words.iter().all(|word| is_among(word, ROW_NAMES));
            (label.units.is_empty() && (label.has(ASIDES) || names_rows)) || label.has("sigma")
        };
        let (rivals, rest): (Vec<_>, Vec<_>) =
            labels.filter(|(_, label)| !is_aside(label)).partition(|(_, label)| may_be_it(label));
        let unknown: Vec<_> = rest.iter().filter(|(_, label)| label.units.is_empty()).collect();
        // A file may give the same thing in several units, or rain both as a rate and as totals.
        let repeats = |label: &Label, of: &Label| {
            label.unit().is_some_and(|unit| unit != self.unit && (label.words == of.words || self.is_rain()))
        };
        let stands_out = |(column, label): &&(usize, Label)| {
            let mut others = rivals.iter().filter(|(other, _)| other != column);
            others.all(|(_, other)| label.unit() == Some(self.unit) && repeats(other, label))
                && (self.is_all_of(label) || (unknown.is_empty() && (rivals.len() == 1 || !self.is_rain())))
        };
        let chosen = match (&unknown[..], &rivals[..]) {
            ([only], []) if numeric.len() == 1 => Some(*only),
            _ => rivals.iter().find(stands_out),
        };
        match chosen {
            Some((column, label)) if label.has(self.lookalikes) || (label.has("gauge") && label.has("height")) => {
                let datum =
                    ". For heights over another datum than the terrain's, add that datum's height as `offset_m`";
                let datum = if self.unit == Unit::M { datum } else { "" };
                Err(format!("the column {} may hold something else than `{}`{datum}", sheet.list([*column]), self.key))
            }
            Some((column, _)) => Ok(*column),
            None => Err(format!("can't tell which column holds `{}`, of {}", self.key, sheet.list(others))),
        }
    }

    /// Refuses levels that a title or a comment puts on a chart's or a gauge's datum, until the scenario places that.
    pub(super) fn check_datum(&self, sheet: &Sheet, request: &Request) -> Result<(), String> {
        let names_one = |note: &&String| {
            let note = format!(" {} ", words(note).join(" "));
            LOCAL_DATUMS.iter().any(|datum| note.contains(&format!(" {datum} ")))
        };
        match sheet.notes.iter().find(names_one).filter(|_| self.unit == Unit::M && request.offset_m.is_none()) {
            Some(note) => Err(format!(
                "the file says `{:.80}`. Give that datum's height on the terrain's datum, even if it is 0:\n  \
                 {} = {{ file = {}, offset_m = ? }}",
                note.trim(),
                self.key,
                toml::Value::from(request.file.as_str())
            )),
            None => Ok(()),
        }
    }

    /// A column's unit, or why it is not certain. Only a column of a plain file may go without one.
    pub(super) fn unit_of(&self, sheet: &Sheet, column: usize, request: &Request) -> Result<Option<Unit>, String> {
        let is_units = |other: &usize| is_among(&words(&sheet.headings[*other]).concat(), "unit units unitname uom");
        let in_rows = sheet.columns().find(is_units).map_or("", |units| sheet.sample(units));
        let label = self.label(&format!("{} {in_rows}", sheet.headings[column]));
        let (name, choices) = (sheet.list([column]), self.units);
        let Some(text) = &request.unit else {
            if let Some(note) = sheet
                .notes
                .iter()
                .find(|note| multiplies(&Label::read(note)))
                .filter(|_| words(&sheet.headings[column]) != words(self.key))
            {
                return Err(format!(
                    "the file says `{:.80}`. Give the unit, with any factor, as in \"1000 m3/s\"",
                    note.trim()
                ));
            }
            return match label.unit() {
                Some(unit) if self.takes(unit) => Ok(Some(unit)),
                None if label.units.is_empty() && self.is_all_of(&label) => Ok(None),
                _ => Err(format!("can't tell the unit of the column {name}. Give one such as {choices}")),
            };
        };
        match (Unit::given(text).filter(|unit| self.takes(*unit)), label.unit()) {
            (None, _) => Err(format!("{text:.40?} is no unit of `{}`. Give one such as {choices}", self.key)),
            (Some(_), _) if label.has_factor() && !label.units.is_empty() && units::split_factor(text).is_none() => {
                Err(format!("the heading {name} has a factor. Start the unit with one, as in \"1000 m3/s\" or \"1 m\""))
            }
            (Some(given), Some(stated)) if !given.agrees_with(stated) && units::split_factor(text).is_none() => {
                Err(format!("the unit {text:.40?} is not the one in the heading {name}. Correct one of them"))
            }
            (given, _) => Ok(given),
        }
    }

    /// Why a column that names no unit can't be taken to be in the key's, if there is a reason.
    pub(super) fn doubt_of_unit(&self, sheet: &Sheet, column: usize, times_s: &[f64]) -> Option<String> {
        let is_other = |unit: &Unit| {
            let is_volume = unit.dimension == Dimension::Volume && self.unit == Unit::M3_S;
            let is_feet = unit.is_imperial() && self.unit == Unit::M3_S;
            is_volume || is_feet || (self.takes(*unit) && !unit.agrees_with(self.unit))
        };
        let suggests_another = |note: &&String| {
            let label = Label::read(note);
            let confirms = label.units.iter().any(|unit| unit.agrees_with(self.unit));
            label.units.iter().any(is_other)
                || (label.has_factor() && confirms)
                || (label.has(UNIT_HINTS) && !confirms)
                || (self.is_rain() && (label.has(TOTALS) || label.has(RUNNING)))
        };
        let label = self.label(&sheet.headings[column]);
        let is_hourly = times_s.array_windows().all(|[a, b]| b - a == 3600.0);
        let in_feet = |heading: &String| Label::read(heading).units.iter().any(|unit| unit.is_imperial());
        let why = if let Some(note) = sheet.notes.iter().find(suggests_another) {
            format!("the file says `{:.80}`", note.trim())
        } else if let Some(heading) = sheet.headings.iter().find(|heading| in_feet(heading)) {
            format!("the file has the column `{heading:.60}`")
        } else if self.is_rain() && !label.words.is_empty() && !label.has("rate intensity") && !is_hourly {
            "it may hold rates or totals".to_owned()
        } else {
            return None;
        };
        Some(format!("the column {} names no unit, and {why}. Give one such as {}", sheet.list([column]), self.units))
    }
}
