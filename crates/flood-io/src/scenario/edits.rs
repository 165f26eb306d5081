//! Edits of the ground, which change the terrain's pixels before cells are formed.

use std::sync::Arc;

use serde::Deserialize;
use toml::{Spanned, Value};

use super::document::Number;
use super::features::{Kept, LayerName};
use super::inputs::Inputs;
use crate::extract::Extract;
use crate::table::LEVEL;
use crate::vector::{Index, Kind, Layer, Points, Polygons};
use crate::{Grid, Raster, Result, Window};

const WIDTH_MAX_M: f64 = 100_000.0;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct EditKeys {
    shape: Option<Spanned<Value>>,
    width_m: Option<Number>,
    set_m: Option<Number>,
    raise_m: Option<Number>,
    raster: Option<Spanned<Value>>,
}

/// The points of a line or a polygon, or several lines, or a polygon's rings.
#[derive(Deserialize)]
#[serde(untagged)]
enum Drawn {
    One(Vec<[f64; 2]>),
    Several(Vec<Vec<[f64; 2]>>),
}

/// A flood's edits in their order.
pub(super) struct Edits {
    all: Vec<Edit>,
    index: Index,
}

struct Edit {
    /// Without any, it is everywhere.
    shapes: Option<Arc<Polygons>>,
    change: Change,
}

enum Change {
    Set(f64),
    Raise(f64),
    /// To its heights, where it has any.
    To(Raster),
}

impl Edit {
    /// Changes each pixel once, however many shapes it is in. Nodata stays nodata.
    fn apply(&self, window: Window, heights: &mut [f64]) -> Result<()> {
        let mut runs = Vec::new();
        match &self.shapes {
            Some(shapes) => shapes.paint(window, |run, _| runs.extend(Some(run).filter(|run| !run.is_empty()))),
            None => runs.push(0..heights.len()),
        }
        runs.sort_unstable_by_key(|run| run.start);
        let design = match &self.change {
            Change::To(design) if !runs.is_empty() => design.read(window)?,
            _ => Vec::new(),
        };
        let mut done = 0;
        for run in runs {
            for at in run.start.max(done)..run.end {
                let height_m = match self.change {
                    Change::Set(height_m) => height_m,
                    Change::Raise(by_m) => heights[at] + by_m,
                    Change::To(_) => design[at],
                };
                heights[at] = if height_m.is_nan() || heights[at].is_nan() { heights[at] } else { height_m };
            }
            done = done.max(run.end);
        }
        Ok(())
    }
}

impl Inputs<'_> {
    /// The terrain's pixels after each of the edits in turn.
    pub fn edited(&mut self, pixels: Raster, tables: &[Spanned<EditKeys>]) -> Result<Raster> {
        if tables.is_empty() {
            return Ok(pixels);
        }
        let read = |inputs: &mut Self| {
            let all = tables.iter().map(|table| inputs.edit(table, &pixels)).collect::<Result<Vec<_>>>()?;
            Ok(Edits { index: Index::of(all.iter().map(|edit| edit.shapes.as_deref())), all })
        };
        let edits = self.once(|vectors| &mut vectors.edits, format!("{tables:?}"), read)?;
        Ok(pixels.then(move |window, heights| {
            edits.index.near(window).into_iter().try_for_each(|place| edits.all[place].apply(window, heights))
        }))
    }

    fn edit(&mut self, table: &Spanned<EditKeys>, pixels: &Raster) -> Result<Edit> {
        let (document, EditKeys { shape, width_m, set_m, raise_m, raster }) = (self.document, table.get_ref());
        let height = |key, value| document.optional(key, value, LEVEL.range[0]..=LEVEL.range[1]);
        let change = match (height("set_m", set_m)?, height("raise_m", raise_m)?, raster) {
            (Some(height_m), None, None) if shape.is_some() => Change::Set(height_m),
            (None, Some(by_m), None) if shape.is_some() => Change::Raise(by_m),
            (None, None, Some(raster)) if shape.is_some() || width_m.is_none() => {
                Change::To(self.design(raster, pixels)?)
            }
            _ => {
                let rule =
                    "an [[edit]] takes a `shape` and one of `set_m`, `raise_m` and `raster`, or a `raster` alone";
                return Err(document.error(table, rule));
            }
        };
        let width_m = document.optional("width_m", width_m, 0.0..=WIDTH_MAX_M)?;
        let shapes = shape.as_ref().map(|shape| self.shapes(shape, width_m, pixels)).transpose()?;
        Ok(Edit { shapes, change })
    }

    /// What an edit's `shape` covers. With a width, its lines are strips. Without one, they must enclose some ground.
    fn shapes(&mut self, at: &Spanned<Value>, width_m: Option<f64>, pixels: &Raster) -> Result<Arc<Polygons>> {
        let (document, grid) = (self.document, pixels.grid());
        let refuse = |what: String| document.error(at, format_args!("`shape`: {what}"));
        let name = match at.get_ref() {
            Value::String(file) => LayerName { file: file.clone(), layer: None, skip: Vec::new() },
            keys @ Value::Table(_) => self.keys(at, keys, "shape")?,
            points => {
                let draw = |_: &mut Self| drawn(points, width_m, grid).map_err(refuse);
                return self.once(|vectors| &mut vectors.drawn, format!("{points} {width_m:?}"), draw);
            }
        };
        let Some(width_m) = width_m else {
            let polygons = self.polygons((at, "shape"), (&name.file, name.layer, name.skip), None, pixels);
            return polygons.map_err(|error| error.and("(An edit's lines count if it has a `width_m`.)"));
        };
        self.laid(format!("strips {:?}", (&name, width_m)), |inputs| {
            let mut layer = Layer::default();
            for feature in
                inputs.features((at, "shape"), &name, (&["name".to_owned()], 0), (grid, Kept::OnTerrain))?.all
            {
                for (kind, parts) in &feature.shapes {
                    match kind {
                        Kind::Polygon | Kind::Outline => layer.add_area(parts, None),
                        Kind::Line => parts.iter().for_each(|line| layer.add_strip(line, width_m, grid, None)),
                        Kind::Point => {
                            let fix = r#"To leave points out, add skip = ["points"] beside the file's name"#;
                            return Err(refuse(format!("feature {} is a point. {fix}", feature.number)));
                        }
                    }
                }
            }
            Polygons::lay_placed(layer, grid).map_err(refuse)
        })
    }
}

/// What the points in a scenario cover.
fn drawn(written: &Value, width_m: Option<f64>, grid: &Grid) -> Result<Polygons, String> {
    let parts = match written.clone().try_into() {
        Ok(Drawn::One(points)) => vec![points],
        Ok(Drawn::Several(parts)) => parts,
        Err(_) => Vec::new(),
    };
    let is_sound = |part: &Vec<[f64; 2]>| part.len() > 1 && part.as_flattened().iter().all(|at| at.abs() < 1e12);
    if parts.is_empty() || !parts.iter().all(is_sound) {
        return Err(r#"it takes a file, such as "bund.gpkg", or points, such as [[0, 0], [50, 10]]"#.to_owned());
    }
    let parts = Vec::<Points>::from_iter(parts.iter().map(|it| it.iter().map(|&[x, y]| [x, y, f64::NAN]).collect()));
    let mut layer = Layer::default();
    match width_m {
        Some(width_m) => parts.iter().for_each(|line| layer.add_strip(line, width_m, grid, None)),
        None if parts.iter().all(|it| it.len() > 3 && it[0][..2] == it[it.len() - 1][..2]) => {
            layer.add_area(&parts, None)
        }
        None => return Err("a line needs a `width_m`, and a polygon must end at its first point".to_owned()),
    }
    Ok(Polygons::open(Extract::Made(Polygons::lay_placed(layer, grid)?.into())))
}
