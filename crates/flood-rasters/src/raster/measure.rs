//! The unit of a raster's values, from its labels.

use std::fmt::{self, Display};

use super::source::Source;
use crate::units::{Dimension, Label, Unit, time_s};
use crate::words::{is_among, words};

const LOGARITHMS: &str = "log log10 ln logarithm dbz dbr";

/// What a raster's values measure.
#[derive(Clone, Copy, PartialEq)]
pub enum Measure {
    /// A length that is in the unit of the coordinate system's heights.
    Height,
    /// A height or a depth.
    Length,
    /// A rate of rain or of soaking.
    Speed,
    /// A rate of decay.
    Frequency,
    /// A part of the whole.
    Share,
    /// Manning's n.
    Roughness,
    /// A curve number of runoff.
    CurveNumber,
}

/// Why a raster's unit is not certain.
pub enum Doubt {
    Unknown(String),
    Disagree([String; 2]),
    /// The description, which is not a name followed by a unit in brackets.
    Mentioned(String),
    /// The description, which has a factor or a logarithm, or names another unit than the file's.
    Described(String),
    /// An item of metadata that has a unit, which may be that of the values.
    Hinted(String),
    /// An item of metadata that tells of a scale or an offset, which the band lacks.
    Packed(String),
}

impl Display for Doubt {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Doubt::Unknown(label) => {
                write!(out, "its file's unit, `{label:.40}`, is not known as one of this quantity")
            }
            Doubt::Disagree([a, b]) => write!(out, "its file has both the unit `{a:.40}` and `{b:.40}`"),
            Doubt::Mentioned(text) => write!(out, "its file has no unit, and its band is described as `{text:.60}`"),
            Doubt::Hinted(item) => write!(out, "its band has no unit, and its metadata has `{item:.60}`"),
            Doubt::Packed(item) => write!(
                out,
                "its metadata has `{item:.60}`, and its band has no such number. If the values are still packed, set \
                 those with `gdal_translate -a_scale S -a_offset O`. If not, state their unit"
            ),
            Doubt::Described(text) => write!(
                out,
                "its band is described as `{text:.60}`. A unit may start with a factor, as in \"0.1 m\", and logarithms \
                 must be turned into values first"
            ),
        }
    }
}

impl Measure {
    fn dimension(self) -> Option<Dimension> {
        match self {
            Measure::Height | Measure::Length => Some(Dimension::Length),
            Measure::Speed => Some(Dimension::Speed),
            Measure::Frequency | Measure::Share | Measure::Roughness | Measure::CurveNumber => None,
        }
    }

    /// The size in metres and seconds of a unit of this measure.
    pub fn size(self, text: &str) -> Option<f64> {
        // Soil surveys give conductivity in micrometres a second.
        if let Some(period) = ["um/", "µm/", "μm/"].into_iter().find_map(|start| text.strip_prefix(start)) {
            return self.size(&format!("mm/{period}")).map(|size| size / 1000.0);
        }
        // Other words may follow a unit, as in `m NAP`, but a number before it is a factor.
        let has_number = text.trim_start().starts_with(|c: char| c.is_ascii_digit());
        let unit = Unit::given(text).or_else(|| Label::read(text).unit().filter(|_| !has_number));
        let size_as = |dimension| unit.filter(|unit| unit.dimension == dimension).map(|unit| unit.size);
        let text = text.to_lowercase().replace('³', "3").replace("⁻¹", "-1");
        let bare = text.replace(|c: char| c.is_whitespace() || "^*.·⋅()[]{}".contains(c), "");
        match self {
            Measure::Height | Measure::Length => size_as(Dimension::Length),
            Measure::Speed => size_as(Dimension::Speed),
            Measure::Frequency => {
                let period = ["1/", "/", "per"].into_iter().find_map(|start| bare.strip_prefix(start));
                time_s(period.or(bare.strip_suffix("-1"))?).map(f64::recip)
            }
            Measure::Share if is_among(&bare, "% percent vol% %vol") => Some(0.01),
            Measure::Share => {
                is_among(&bare, "fraction dimensionless unitless m3/m3 m3m-3 cm3/cm3 cm3cm-3").then_some(1.0)
            }
            Measure::Roughness => is_among(&bare, "s/m1/3 sm-1/3 m-1/3s n dimensionless unitless").then_some(1.0),
            Measure::CurveNumber => is_among(&bare, "cn curvenumber dimensionless unitless").then_some(1.0),
        }
    }

    /// The labels of a raster that name a unit, each with its size if it is one of this measure.
    pub fn labels(self, source: &Source) -> Vec<(String, Option<f64>)> {
        let described = source.descriptions().filter(|text| !is_scaled(text)).filter_map(|text| {
            let (_, unit) = text.strip_suffix([')', ']'])?.split_once(['(', '['])?;
            // A number there may be the size of the cells, as in `Lidar (50 cm)`.
            Some(unit).filter(|unit| !unit.starts_with(|c: char| c.is_ascii_digit()) && self.size(unit).is_some())
        });
        let vertical = source.crs.vertical.unit_m.filter(|_| self == Measure::Height);
        let labels = source.unit_labels().chain(described).map(|text| (text.to_owned(), self.size(text)));
        labels.chain(vertical.map(|size| (format!("{size:.4} m"), Some(size)))).collect()
    }

    /// The size of the unit that a raster states. With none, its description must name no unit but the `usual` one.
    pub fn stated(self, source: &Source, usual: f64) -> Result<Option<f64>, Doubt> {
        let known =
            |(text, size): (String, Option<f64>)| size.map(|size| (text.clone(), size)).ok_or(Doubt::Unknown(text));
        let labels: Vec<(String, f64)> = self.labels(source).into_iter().map(known).collect::<Result<_, _>>()?;
        let lacks = [source.notes.scale.unwrap_or(1.0) == 1.0, source.notes.offset.unwrap_or(0.0) == 0.0];
        if let Some(item) =
            source.notes.packing.iter().zip(lacks).find_map(|(item, lacks)| item.clone().filter(|_| lacks))
        {
            return Err(Doubt::Packed(item));
        }
        for text in source.descriptions() {
            // Beside a scale and a unit, a factor tells of the stored numbers.
            let is_applied =
                source.notes.scale.is_some_and(|scale| scale != 1.0) && source.unit_labels().next().is_some();
            let is_another = |unit: &Unit| {
                Some(unit.dimension) == self.dimension()
                    && labels.iter().any(|(_, size)| !Measure::agree(unit.size, *size))
            };
            if (is_scaled(text) && !is_applied) || without_sizes(text).units.iter().any(is_another) {
                return Err(Doubt::Described(text.to_owned()));
            }
        }
        let Some((first, size)) = labels.first() else {
            let is_other = |unit: &Unit| !Measure::agree(unit.size, usual);
            // Such an item may be about anything, as `hydrologic_unit=0205` is, so it counts only if it has a unit.
            let is_in_doubt = |(text, _): &&(String, String)| match self.size(text) {
                Some(size) => !Measure::agree(size, usual),
                None => {
                    self.dimension().is_some() && {
                        let label = Label::read(text);
                        label.units.iter().any(is_other)
                            || (!label.units.is_empty() && label.has_factor())
                            || label.has(LOGARITHMS)
                    }
                }
            };
            if let Some((_, item)) = source.notes.hints.iter().find(is_in_doubt) {
                return Err(Doubt::Hinted(item.clone()));
            }
            let mentions = |text: &&str| self.dimension().is_some() && Label::read(text).units.iter().any(is_other);
            return source
                .descriptions()
                .find(mentions)
                .map_or(Ok(None), |text| Err(Doubt::Mentioned(text.to_owned())));
        };
        match labels.iter().find(|(_, other)| !Measure::agree(*size, *other)) {
            Some((other, _)) => Err(Doubt::Disagree([first.clone(), other.clone()])),
            None => Ok(Some(*size)),
        }
    }

    /// Whether two sizes are of one unit, taking all kinds of foot for one.
    pub fn agree(a: f64, b: f64) -> bool {
        (a / b - 1.0).abs() < 1e-4
    }
}

/// A description without the sizes of cells, the depths of soil and the periods that it names, as in `Lidar 10 m`.
fn without_sizes(description: &str) -> Label {
    let words = words(description);
    let is_size = |at: usize| {
        let word = |at: usize| words.get(at).map_or("", String::as_str);
        // A tenth of a metre is more often a factor than a cell.
        word(at).parse::<f64>().is_ok_and(|number| number >= 0.2)
            && (is_among(word(at + 1), "m cm km ft metre meter metres meters arc") || time_s(word(at + 1)).is_some())
            && !is_among(word(at.wrapping_sub(1)), "x per")
            && word(at + 2) != "per"
    };
    // A number is a factor only beside a unit or a sign of multiplying. Any other is part of a name, as in
    // `dem_10` or `n45_e015_1arc`: many programs name a band after its file.
    let is_name = |at: usize| {
        let word = |at: usize| words.get(at).map_or("", String::as_str);
        let is_number = |word: &str| word.starts_with(|c: char| c.is_ascii_digit()) && word.parse::<f64>().is_ok();
        let is_unit = |word: &str| !Label::read(word).units.is_empty();
        let (this, before, after) = (word(at), word(at.wrapping_sub(1)), word(at + 1));
        // These are the numbers of a tile, or its size: `x10_y20` and `1000 x 1000`.
        let is_a_pair = after.starts_with('y') || (before == "x" && is_number(word(at.wrapping_sub(2))));
        let is_marked = this.strip_prefix('x').or(this.strip_suffix('x')).is_some_and(is_number)
            || is_among(before, "x per times by factor scale unit units multiply")
            || description.contains('^');
        let is_an_amount = (is_number(this) && (is_unit(before) || is_unit(after) || time_s(before).is_some()))
            || (this.starts_with("0.") && this.contains("mm"));
        let is_a_word = !this.contains(|c: char| c.is_ascii_digit()) || is_unit(this) || is_among(this, LOGARITHMS);
        !(is_a_word || is_an_amount || (is_marked && !is_a_pair))
    };
    // `K` is the usual letter for conductivity, and 0 the top of the soil.
    let is_kept =
        |&at: &usize| !is_size(at) && !is_size(at.wrapping_sub(1)) && !is_name(at) && !is_among(&words[at], "k 0");
    Label::read(&Vec::from_iter((0..words.len()).filter(is_kept).map(|at| &*words[at])).join(" "))
}

/// Whether a description says that the numbers are multiplied, divided or logarithms.
fn is_scaled(description: &str) -> bool {
    let label = without_sizes(description);
    // With no unit to scale, a word such as `thousand` or `mille` is that of a place.
    let has_number = label.words.iter().any(|word| word.contains(|c: char| c.is_ascii_digit()));
    (label.has_factor() && (has_number || !label.units.is_empty()))
        || label.has("scaled multiplied divided tenths hundredths")
        || label.has(LOGARITHMS)
        || (label.units.len() == 1 && label.unit().is_none())
}
