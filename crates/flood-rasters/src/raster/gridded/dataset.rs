//! What NetCDF and Zarr have in common: variables with named dimensions and attributes.

use std::fmt::Display;
use std::ops::Range;
use std::path::{Path, PathBuf};

use serde_json::{Map, Value};

use super::{groups, netcdf, zarr};
use crate::files::{self, Bytes};
use crate::markers::is_like_a_marker;
use crate::raster::quoted;
use crate::{Error, Result};

/// The endings by which such files are known in a folder.
pub const ENDINGS: [&str; 6] = ["nc", "nc4", "cdf", "h5", "hdf5", "zarr"];
/// The most numbers in one read: the coordinates of a grid of 8,000 by 8,000 pixels.
const NUMBERS_MAX: usize = 1 << 26;
/// The attributes that state the numbers of missing values: those of the conventions, and those of GIS programs.
const MARKERS: [&str; 5] = ["_FillValue", "missing_value", "nodata", "nodatavals", "NoData"];

/// How a dataset is stored.
#[derive(Clone, Copy, PartialEq)]
pub enum Format {
    /// A NetCDF file.
    NetCdf,
    /// A Zarr store.
    Zarr,
    /// It is only known, to say how to convert it.
    Grib,
}

impl Format {
    /// By its first bytes, or by the files in it.
    pub fn of(path: &Path) -> Option<Format> {
        if files::is_folder(path) {
            return zarr::is_a_store(path).then_some(Format::Zarr);
        }
        match &Bytes::open(path).ok()?.start(4).ok()?[..] {
            [b'C', b'D', b'F', 1 | 2 | 5] | b"\x89HDF" => Some(Format::NetCdf),
            b"GRIB" => Some(Format::Grib),
            _ => None,
        }
    }
}

/// How a variable's numbers are stored.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Number {
    Float,
    /// With so many bits.
    Signed(u32),
    Unsigned,
}

pub(super) struct Variable {
    pub name: String,
    pub dimensions: Vec<String>,
    pub shape: Vec<usize>,
    /// It has none if it is text or the like.
    pub number: Option<Number>,
    pub attributes: Map<String, Value>,
    /// What its format takes for missing, if it has no `_FillValue`.
    pub default_fill: Option<f64>,
}

impl Variable {
    /// One that only holds the attributes of a file or of a group. No other can have its name.
    pub fn of_group(attributes: Map<String, Value>) -> Variable {
        Variable {
            name: "/".to_owned(),
            dimensions: Vec::new(),
            shape: Vec::new(),
            number: None,
            attributes,
            default_fill: None,
        }
    }

    /// An attribute's text, or nothing.
    pub fn text(&self, name: &str) -> &str {
        self.attributes.get(name).and_then(Value::as_str).unwrap_or_default().trim_matches([' ', '\0'])
    }

    /// An attribute's numbers. Some writers put them in quotes.
    pub fn numbers(&self, name: &str) -> Vec<f64> {
        let number = |value: &Value| value.as_f64().or_else(|| value.as_str()?.trim().parse().ok());
        match self.attributes.get(name) {
            Some(Value::Array(values)) => values.iter().filter_map(number).collect(),
            value => value.and_then(number).into_iter().collect(),
        }
    }

    pub fn number(&self, name: &str) -> Option<f64> {
        self.numbers(name).first().copied()
    }

    /// The attributes that bound its valid numbers.
    pub fn limits(&self) -> impl Iterator<Item = &Value> {
        ["valid_range", "valid_min", "valid_max"].into_iter().filter_map(|name| self.attributes.get(name))
    }

    pub fn all(&self) -> Vec<Range<usize>> {
        self.shape.iter().map(|&count| 0..count).collect()
    }
}

/// The stored numbers of a file's variables.
pub(super) trait Store: Send + Sync {
    /// Those in a range of each dimension, with the last running fastest. The ranges are within the shape, and not empty.
    fn read(&self, variable: &Variable, ranges: &[Range<usize>]) -> Result<Vec<f64>>;

    /// The files that such a read needs. A format of one file need name none.
    fn files(&self, _variable: &Variable, _ranges: &[Range<usize>]) -> Vec<PathBuf> {
        Vec::new()
    }

    /// Likewise, those that it has read since it was last asked.
    fn take_used(&self) -> Vec<PathBuf> {
        Vec::new()
    }
}

pub(super) type Group = (Vec<Variable>, Box<dyn Store>);

/// One group of a file.
pub(super) struct Dataset {
    pub path: PathBuf,
    pub variables: Vec<Variable>,
    pub store: Box<dyn Store>,
}

impl Dataset {
    /// `group` is a path within the file, or nothing.
    pub fn open(path: &Path, group: &str) -> Result<Dataset> {
        let open: fn(&Path, &str) -> Result<Group> = match Format::of(path) {
            Some(Format::Zarr) => {
                |path, group| zarr::open(&if group.is_empty() { path.to_owned() } else { path.join(group) })
            }
            Some(Format::NetCdf) => netcdf::open,
            Some(Format::Grib) => {
                let command = format!("cdo -f nc4 -z zip copy {} fixed.nc", quoted(path));
                return Err(Error::in_file(path, format_args!("GRIB is not read here. Convert it with:\n  {command}")));
            }
            None => {
                let fix = "Unpack it if it is an archive. Frames that are GeoTIFFs go in pairs, as in [[0, \"a.tif\"], [300, 0]]";
                return Err(Error::in_file(path, format_args!("this is neither NetCDF nor a Zarr store. {fix}")));
            }
        };
        let mut around = Path::new(group).ancestors().skip(1).map(|outer| open(path, &outer.to_string_lossy()));
        let (variables, store) =
            around.try_fold(open(path, group)?, |inner, outer| outer.map(|it| groups::nest(inner, it)))?;
        Ok(Dataset { path: path.to_owned(), variables, store })
    }

    pub fn find(&self, name: &str) -> Option<&Variable> {
        self.variables.iter().find(|variable| variable.name == name)
    }

    pub fn error(&self, what: impl Display) -> Error {
        Error::in_file(&self.path, what)
    }

    /// Some of a variable's values, unpacked. A missing one is NaN, and one that is in doubt is infinite.
    pub fn read(&self, variable: &Variable, ranges: &[Range<usize>]) -> Result<Vec<f64>> {
        let count = ranges.iter().fold(1usize, |count, range| count.saturating_mul(range.len()));
        let is_within = ranges.iter().zip(&variable.shape).all(|(range, size)| range.end <= *size);
        if variable.number.is_none() || !is_within || !(1..=NUMBERS_MAX).contains(&count) {
            return Err(self
                .error(format_args!("`{:.40}` has no numbers, or over {NUMBERS_MAX} to read at once", variable.name)));
        }
        let mut values = self.store.read(variable, ranges)?;
        if values.len() != count {
            return Err(self.error(format_args!("`{:.40}` has fewer numbers than its dimensions say", variable.name)));
        }
        unpack(variable, &mut values);
        Ok(values)
    }
}

/// Every combination of an index from each range, with the last running fastest.
pub(super) fn each_index(ranges: &[Range<usize>]) -> impl Iterator<Item = Vec<usize>> + use<> {
    let ranges = ranges.to_vec();
    (0..ranges.iter().map(Range::len).product()).map(move |mut count: usize| {
        let mut index = vec![0; ranges.len()];
        for (at, range) in index.iter_mut().zip(&ranges).rev() {
            (*at, count) = (range.start + count % range.len(), count / range.len());
        }
        index
    })
}

/// The command that copies a file or a store into plain NetCDF.
pub(super) fn plain_copy(path: &Path) -> String {
    let script = "import sys, xarray; xarray.open_dataset(sys.argv[1]).drop_encoding().to_netcdf('fixed.nc')";
    format!("python -c \"{script}\" {}", quoted(path))
}

/// Flags are markers, or the last few numbers of 8, 15 or 16 bits.
fn is_like_a_flag(stored: f64) -> bool {
    let is_at_an_end = [255.0, 32_767.0, 65_535.0].iter().any(|end| (end - 5.0..=*end).contains(&stored));
    is_like_a_marker(stored) || (is_at_an_end && stored.fract() == 0.0)
}

/// Turns stored numbers into values, by sections 2.5.1 and 8.1 of the conventions.
fn unpack(variable: &Variable, values: &mut [f64]) {
    let (scale, offset) =
        (variable.number("scale_factor").unwrap_or(1.0), variable.number("add_offset").unwrap_or(0.0));
    // NetCDF 3 has no unsigned types, and says so in an attribute.
    let unsigned = |stored: f64| match variable.number {
        Some(Number::Signed(bits)) if stored < 0.0 && variable.text("_Unsigned").eq_ignore_ascii_case("true") => {
            stored + 2f64.powi(bits as i32)
        }
        _ => stored,
    };
    let is_float = variable.number == Some(Number::Float);
    let stated = Vec::from_iter(MARKERS.iter().flat_map(|name| variable.numbers(name)));
    // Bytes have so few numbers that a file may use them all. So their default is in doubt, unless the file tells its markers or its range.
    let (doubtful, default): (Vec<f64>, _) = variable.default_fill.iter().partition(|fill| **fill == 255.0);
    let doubtful = doubtful
        .first()
        .filter(|_| variable.shape.len() > 1 && stated.is_empty() && variable.limits().next().is_none());
    let default = default.into_iter().filter(|_| !variable.attributes.contains_key(MARKERS[0]));
    let markers = Vec::from_iter(stated.into_iter().chain(default).map(unsigned));
    // The marker of a variable of 32 bits is often written with 64.
    let is_marker = |stored: f64| markers.iter().any(|&it| it == stored || (is_float && it as f32 == stored as f32));
    let range = variable.numbers("valid_range");
    let ends = [("valid_min", 0, f64::NEG_INFINITY), ("valid_max", 1, f64::INFINITY)];
    let [least, most] = ends.map(|(name, at, none)| variable.number(name).or(range.get(at).copied()).unwrap_or(none));
    // The range is of the stored numbers. One in floats for whole numbers may be of the values, as older writers give it.
    let is_in_floats = |value: &Value| value.is_f64() || value.get(0).is_some_and(Value::is_f64);
    let is_of_values = !is_float && variable.limits().any(is_in_floats);
    let [least, most] = [least, most].map(|end| if is_of_values || end.is_infinite() { end } else { unsigned(end) });
    let noise = if is_of_values {
        scale.abs()
    } else if is_float {
        1e-9
    } else {
        0.0
    };
    for value in values {
        let stored = unsigned(*value);
        *value = stored * scale + offset;
        let is_beyond = |number: f64, noise: f64| number < least - noise || number > most + noise;
        // Where the two readings differ, only a small value is surely no flag.
        let fits_as_stored = is_of_values && !is_beyond(stored, 0.0);
        let is_small = fits_as_stored && (0.0..=most).contains(value);
        let is_invalid = is_beyond(if is_of_values { *value } else { stored }, noise) && !is_small;
        if is_marker(stored) || stored.abs() > 1e30 {
            *value = f64::NAN;
        } else if doubtful == Some(&stored) {
            *value = f64::INFINITY;
        } else if is_invalid {
            // xarray keeps a range as it is when the values change their unit. So only a usual flag is surely one.
            let may_be_meant = if is_of_values { *value } else { stored } > most
                && !is_like_a_flag(stored)
                && !is_like_a_marker(*value);
            *value = if may_be_meant || (fits_as_stored && *value > most) { f64::INFINITY } else { f64::NAN };
        }
    }
}
