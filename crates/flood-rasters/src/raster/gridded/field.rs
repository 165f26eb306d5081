//! One variable of one file: which it is, and a frame's values.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};

use serde_json::{Map, Value};

use super::axes::Coordinates;
use super::dataset::{Dataset, Number, Variable};
use super::mapping;
use super::times::{self, Stamp};
use crate::{Result, Window};

/// What a scenario takes from a file.
#[derive(Clone, Debug, Default)]
pub struct Choice {
    /// It may be left out if the file has only one on a map.
    pub variable: Option<String>,
    /// A place, from 0, along each dimension that is neither time nor the map.
    pub select: BTreeMap<String, usize>,
    /// It overrules the file's.
    pub calendar: Option<super::Calendar>,
}

pub(super) struct Field {
    pub dataset: Dataset,
    variable: usize,
    /// Its dimensions along x and y.
    map: [usize; 2],
    /// The variable of its times, and its dimension along those unless it has only one.
    times: Option<(usize, Option<usize>)>,
    /// The variable to add to those times, in a forecast that has a time of issue and lead times.
    addend: Option<usize>,
    /// Its place along each other dimension.
    places: Vec<usize>,
}

impl Field {
    pub fn open(path: &Path, choice: &Choice) -> Result<Field> {
        let (group, name) = split(choice.variable.as_deref().unwrap_or_default());
        let dataset = Dataset::open(path, group)?;
        let (variable, map) = choose(&dataset, name)?;
        let (times, addend) = times::find(&dataset, variable, map).unzip();
        let along = times.and_then(|it| it.dimensions.iter().zip(&it.shape).find(|(_, size)| **size != 1));
        let along = along.and_then(|(name, _)| variable.dimensions.iter().position(|own| own == name));
        let is_free = |at: &usize| !map.contains(at) && Some(*at) != along;
        let mut places = vec![0; variable.shape.len()];
        for at in (0..places.len()).filter(is_free) {
            let (name, size) = (&variable.dimensions[at], variable.shape[at]);
            places[at] = choice
                .select
                .get(name)
                .copied()
                .or((size == 1).then_some(0))
                .filter(|place| *place < size)
                .ok_or_else(|| {
                    if let Some(error) = dataset.find(name).and_then(|it| times::absolute(&dataset, it)) {
                        return error;
                    }
                    let what = format!(
                        "`{:.40}` has {size} places along `{name:.40}`, which is neither its time nor its map",
                        variable.name
                    );
                    dataset.error(format_args!("{what}. Choose one, from 0, as in select = {{ {name:.40} = 0 }}"))
                })?;
        }
        let is_free_name =
            |name: &&String| (0..places.len()).filter(is_free).any(|at| variable.dimensions[at] == **name);
        if let Some(name) = choice.select.keys().find(|name| !is_free_name(name)) {
            return Err(
                dataset.error(format_args!("`{:.40}` has no dimension `{name:.40}` to select from", variable.name))
            );
        }
        let place =
            |it: &Variable| dataset.variables.iter().position(|other| other.name == it.name).expect("it is the file's");
        let (variable, times) = (place(variable), times.map(|times| (place(times), along)));
        let addend = addend.flatten().map(place);
        Ok(Field { dataset, variable, map, times, addend, places })
    }

    pub fn variable(&self) -> &Variable {
        &self.dataset.variables[self.variable]
    }

    /// All its pixels.
    pub fn all(&self) -> Window {
        Window::new(0, 0, self.variable().shape[self.map[1]], self.variable().shape[self.map[0]])
    }

    /// Whether its times are dates, if it has any.
    pub fn is_dated(&self) -> Option<bool> {
        self.times.map(|(times, _)| self.addend.is_some() || times::is_dated(&self.dataset.variables[times]))
    }

    pub fn frames(&self) -> usize {
        self.times.and_then(|(_, along)| along).map_or(1, |along| self.variable().shape[along])
    }

    pub fn stamps(&self, calendar: Option<super::Calendar>) -> Result<Vec<Stamp>> {
        let Some((times, along)) = self.times else {
            self.dataset.variables.iter().find_map(|it| times::absolute(&self.dataset, it)).map_or(Ok(()), Err)?;
            let fix = r#"It needs a coordinate with a unit such as `hours since 2024-05-01`. A single frame goes in pairs, as in [[0, "rain.nc"], [3600, 0]]"#;
            return Err(self.dataset.error(format_args!("`{:.40}` has no times. {fix}", self.variable().name)));
        };
        let range = |name| {
            let at = self.variable().dimensions.iter().position(|own| own == name).expect("it was chosen for them");
            if Some(at) == along { 0..self.frames() } else { self.places[at]..self.places[at] + 1 }
        };
        let addend = self.addend.map(|at| &self.dataset.variables[at]);
        let addend = addend.map(|it| (it, it.dimensions.iter().map(range).collect()));
        times::read(&self.dataset, &self.dataset.variables[times], addend, calendar)
    }

    /// The step between two values that it can store. That of floats counts as 0.
    pub fn quantum(&self) -> f64 {
        let is_offset =
            self.variable().number != Some(Number::Float) && self.variable().number("add_offset").unwrap_or(0.0) != 0.0;
        self.variable().number("scale_factor").filter(|_| is_offset).unwrap_or(0.0).abs()
    }

    /// What tells its grid from another: the coordinates of a row and a column of it.
    pub fn landmarks(&self) -> Result<Vec<f64>> {
        let Coordinates { axes, swath, .. } =
            Coordinates::of(&self.dataset, self.variable()).expect("it was chosen for them");
        let mut marks = vec![self.all().rows as f64, self.all().cols as f64];
        for variable in axes.into_iter().flatten().chain(swath.into_iter().flatten().filter(|_| axes.is_none())) {
            let mut ranges = variable.all();
            let leading = ranges.len() - 1;
            ranges[..leading].fill(0..1);
            marks.extend(self.dataset.read(variable, &ranges)?);
        }
        Ok(marks)
    }

    /// What its coordinates mean: the attributes of those and of its mapping.
    pub fn placed_by(&self) -> Vec<Map<String, Value>> {
        let Coordinates { axes, .. } = Coordinates::of(&self.dataset, self.variable()).expect("it was chosen for them");
        let mapping = mapping::variable(&self.dataset, self.variable()).unwrap_or(self.variable());
        axes.into_iter().flatten().chain([mapping]).map(|it| it.attributes.clone()).collect()
    }

    fn ranges(&self, frame: usize, pixels: Window) -> Vec<Range<usize>> {
        let mut ranges = Vec::from_iter(self.places.iter().map(|&place| place..place + 1));
        ranges[self.map[0]] = pixels.col as usize..pixels.col as usize + pixels.cols;
        ranges[self.map[1]] = pixels.row as usize..pixels.row as usize + pixels.rows;
        if let Some((_, Some(along))) = self.times {
            ranges[along] = frame..frame + 1;
        }
        ranges
    }

    /// A frame's values in some of its pixels, row by row.
    pub fn read(&self, frame: usize, pixels: Window) -> Result<Vec<f64>> {
        let values = self.dataset.read(self.variable(), &self.ranges(frame, pixels))?;
        Ok(match self.map[0] > self.map[1] {
            true => values,
            false => (0..pixels.cells()).map(|at| values[at % pixels.cols * pixels.rows + at / pixels.cols]).collect(),
        })
    }

    /// The files of a store that such a read needs, and any that it has read since it was last asked.
    pub fn files(&self, frame: usize, pixels: Window) -> Vec<PathBuf> {
        let store = &self.dataset.store;
        [store.take_used(), store.files(self.variable(), &self.ranges(frame, pixels))].concat()
    }
}

/// A variable's group, and its name in that.
fn split(variable: &str) -> (&str, &str) {
    let path = variable.trim_start_matches('/');
    path.rsplit_once('/').unwrap_or(("", path))
}

/// The names of a variable's dimensions, if a file has it.
pub fn dimensions(path: &Path, variable: &str) -> Result<Option<Vec<String>>> {
    let (group, name) = split(variable);
    Ok(Dataset::open(path, group)?.find(name).map(|variable| variable.dimensions.clone()))
}

/// The variable of a name, or with no name the only one on a map, and its dimensions along x and y.
fn choose<'a>(dataset: &'a Dataset, name: &str) -> Result<(&'a Variable, [usize; 2])> {
    let on_map = |it: &'a Variable| Some((it, Coordinates::of(dataset, it)?.dimensions));
    let is_data = |it: &&Variable| it.number.is_some() && !(0..2).any(|side| super::axes::is_on_globe(it, side));
    let all = || Vec::from_iter(dataset.variables.iter().filter(is_data).filter_map(on_map));
    if let Some(chosen) = dataset.find(name).filter(is_data).and_then(on_map) {
        return Ok(chosen);
    }
    let is_meant = |it: &&Variable| it.number.is_none() && (it.name == name || (name.is_empty() && all().is_empty()));
    if let Some((unread, _)) = dataset.variables.iter().filter(is_meant).find_map(on_map) {
        let what = format!("`{:.40}` has a type that is not read here, such as 16-bit floats or text", unread.name);
        return Err(
            dataset.error(format_args!("{what}. Write it as 32-bit floats, as with xarray's astype(\"float32\")"))
        );
    }
    let what = match (name, &all()[..]) {
        ("", [only]) => return Ok(*only),
        (_, []) => "it has no variable with coordinates of x and y, or of longitude and latitude. Name one in a group as in variable = \"Grid/rain\"".to_owned(),
        (_, all) => {
            let names = Vec::from_iter(all.iter().take(20).map(|(it, _)| format!("{:.40}", it.name))).join(", ");
            let lacks = if name.is_empty() { "it has several variables".to_owned() } else { format!("it has no variable `{name:.40}` on a map") };
            format!("{lacks}. Give one of these as `variable`: {names}")
        }
    };
    Err(dataset.error(what))
}
