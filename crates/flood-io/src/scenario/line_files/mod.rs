//! Lines that a scenario takes from GeoJSON, GeoPackages and shapefiles.

mod parts;

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use serde::Deserialize;
use toml::Value;

use super::document::{Line, WeirKeys};
use super::inputs::Inputs;
use crate::extract::append;
use crate::raster::Measure;
use crate::vector::{Kind, Layer, Points, Request, Skip};
use crate::{Error, Grid, Result};

/// Joining compares every end with every other.
const PARTS_MAX: usize = 2000;
/// Parts whose ends are within this share of a cell meet.
const GAP_MAX: f64 = 0.1;

#[derive(Deserialize, Default)]
#[serde(deny_unknown_fields)]
struct FileKeys {
    file: String,
    layer: Option<String>,
    #[serde(default)]
    skip: Vec<Skip>,
    name: Option<String>,
    part: Option<usize>,
    /// That of its heights.
    unit: Option<String>,
}

impl Inputs<'_> {
    /// Replaces a `line` that names a file by the points of its line, in the terrain's coordinate system.
    pub fn read_line(&mut self, line: &mut Line, grid: &Grid) -> Result<()> {
        self.read_points(line, grid, false)
    }

    /// The same for the weirs that take their crests from their lines, whose points keep their heights.
    pub fn read_sloping_weirs(&mut self, weirs: &mut [WeirKeys], grid: &Grid) -> Result<()> {
        let mut sloping = weirs.iter_mut().filter(|weir| weir.crest_m.get_ref().is_str());
        sloping.try_for_each(|weir| self.read_points(&mut weir.line, grid, true))
    }

    fn read_points(&mut self, line: &mut Line, grid: &Grid, keeps_heights: bool) -> Result<()> {
        let keys = match line.get_ref() {
            Value::String(file) => FileKeys { file: file.clone(), ..FileKeys::default() },
            keys @ Value::Table(_) => self.keys(line, keys, "line")?,
            _ => return Ok(()),
        };
        let path = self.file(line, "line", &keys.file)?;
        let name = format!("line {} {keeps_heights}", line.get_ref());
        let find =
            |inputs: &mut Self| Ok(append(Vec::new(), &inputs.find_points(line, &keys, path, grid, keeps_heights)?));
        let extract = self.extract(name, find)?;
        let written = |point: &[f64; 3]| point[..if point[2].is_nan() { 2 } else { 3 }].to_vec();
        *line.get_mut() = Value::from(Vec::from_iter(extract.value::<Points>(0..extract.len()).iter().map(written)));
        Ok(())
    }

    fn find_points(
        &mut self,
        line: &Line,
        keys: &FileKeys,
        path: PathBuf,
        grid: &Grid,
        keeps_heights: bool,
    ) -> Result<Points> {
        let (ground, refuse) = (self.ground.clone().unwrap_or_default(), |what| Error::in_file(&path, what));
        let convert = ground.convert_vectors(&path, keys.layer.as_deref());
        let property = Some("name".to_owned());
        let request = Request {
            path: path.clone(),
            layer: keys.layer.clone(),
            skip: keys.skip.clone(),
            property,
            fields: Vec::new(),
            wants_lines: true,
        };
        if !self.shared.vectors.lines.contains_key(&request) {
            let layer = self.vectors(&request, &convert)?;
            self.shared.vectors.lines.insert(request.clone(), layer.into());
        }
        let layer = Arc::clone(&self.shared.vectors.lines[&request]);

        let fix = keys.written(keys.name.as_deref(), r#", unit = "?""#);
        if !keeps_heights && keys.unit.is_some() {
            let what =
                r#"`unit` is that of a line's heights, which only a weir with crest_m = "line" reads. Delete it"#;
            return Err(self.document.error(line, what));
        }
        let units = (keys.unit.as_deref(), layer.unit_of_heights_m);
        let unit_m = if keeps_heights { self.unit_of_heights(line, units, &fix)? } else { f64::NAN };
        let chosen = keys.named(&layer).map_err(refuse)?;
        let points = Vec::from_iter(chosen.iter().flat_map(|part| &layer.points[part.clone()]).copied());
        let placed = layer.place(&points, &ground, grid).map_err(|what| refuse(format!("{what}. {convert}")))?;
        let (mut placed, heights) = (placed.into_iter(), layer.heights.as_deref().unwrap_or_default());
        let point = |(&height, [x, y]): (&f64, [f64; 2])| [x, y, height * unit_m];
        let with_heights = |part: Range<usize>| heights[part].iter().zip(placed.by_ref()).map(point).collect();
        let parts = chosen.into_iter().map(with_heights).collect();
        joined(parts, grid).and_then(|lines| keys.numbered(lines)).map_err(refuse)
    }

    /// The size of the unit of a line's heights, by the scenario or else by its file. `fix` shows how to state it.
    pub fn unit_of_heights<T>(
        &self,
        at: &toml::Spanned<T>,
        (unit, stated_m): (Option<&str>, Option<f64>),
        fix: &str,
    ) -> Result<f64> {
        match unit {
            Some(unit) => Measure::Height.size(unit).ok_or_else(|| {
                self.document.error(at, format_args!(r#"`unit` is {unit:.40?}, and must be one such as "m" or "ft""#))
            }),
            None if let Some(stated_m) = stated_m => Ok(stated_m),
            None if self.is_in_metres => Ok(1.0),
            None => {
                let doubt = "the terrain's heights are not in metres, so give the unit of this file's";
                Err(self.document.error(at, format_args!(r#"{doubt}, such as "ft" or "m":{fix}"#)))
            }
        }
    }
}

/// The lines that some parts make where their ends meet.
pub(super) fn joined(parts: Vec<Points>, grid: &Grid) -> Result<Vec<Points>, String> {
    if parts.len() > PARTS_MAX {
        Err(format!("its line has over {PARTS_MAX} parts. Merge them, or name them"))
    } else if parts.iter().any(|part| part.len() < 2) {
        Err("its line is not two or more pairs of numbers".to_owned())
    } else {
        Ok(parts::join(parts, GAP_MAX * grid.cell_width))
    }
}

impl FileKeys {
    /// The places of the points of each part of the features that `name` chooses, which all have one name or none. Rings
    /// count as lines.
    fn named(&self, layer: &Layer) -> Result<Vec<Range<usize>>, String> {
        let wanted = self.name.as_ref().map(|name| layer.number_of(name));
        let chosen = layer.shapes.iter().filter(|shape| wanted.is_none_or(|it| it.is_some() && it == shape.value));
        let parts = Vec::from_iter(chosen.clone().flat_map(|shape| layer.parts(shape)));
        let choices = || {
            let names = BTreeSet::from_iter(layer.values());
            String::from_iter(names.into_iter().take(10).map(|name| self.written(Some(name), "")))
        };
        match &self.name {
            _ if layer.shapes.iter().all(|shape| shape.kind == Kind::Point) => {
                Err("it has no line and no polygon".to_owned())
            }
            _ if chosen.clone().any(|shape| shape.kind == Kind::Point) => {
                let keys = self.written(self.name.as_deref(), r#", skip = ["points"]"#);
                Err(format!("it has points among its lines. If they are no part of this one, write:{keys}"))
            }
            Some(name) if parts.is_empty() => {
                Err(format!("it has no line whose `name` property is {name:?}{}", choices()))
            }
            None if layer.shapes.iter().any(|shape| shape.value != layer.shapes[0].value) => {
                Err(format!("it has {} lines, and not one. Choose one by name:{}", parts.len(), choices()))
            }
            _ => Ok(parts),
        }
    }

    /// The line that `part` chooses, or the only one.
    fn numbered(&self, mut lines: Vec<Points>) -> Result<Points, String> {
        let number = self.part.or((lines.len() == 1).then_some(1));
        if let Some(number) = number.filter(|number| (1..=lines.len()).contains(number)) {
            return Ok(lines.swap_remove(number - 1));
        }
        let choice = |(number, line): (usize, &Points)| {
            let written = self.written(self.name.as_deref(), &format!(", part = {number}"));
            format!("{written}    # from {:?} to {:?}", &line[0][..2], &line[line.len() - 1][..2])
        };
        let choices = String::from_iter((1..).zip(&lines).take(10).map(choice));
        Err(format!(
            "it has {} lines that don't join end to end. Join them, or give each a table:{choices}",
            lines.len()
        ))
    }

    /// A line to copy into the scenario.
    fn written(&self, name: Option<&str>, more: &str) -> String {
        let key =
            |key: &str, text: Option<&str>| text.map_or(String::new(), |it| format!(", {key} = {}", Value::from(it)));
        let (layer, name) = (key("layer", self.layer.as_deref()), key("name", name));
        let skip = if self.skip.contains(&Skip::Points) { r#", skip = ["points"]"# } else { "" };
        format!("\n  line = {{ file = {}{layer}{skip}{name}{more} }}", Value::from(self.file.as_str()))
    }
}
