//! Houses and points whose greatest levels are reported, and the cells that give each its level.

use std::sync::Arc;

use serde::Deserialize;
use toml::{Spanned, Value};

use super::features::LayerName;
use super::inputs::Inputs;
use crate::extract::Extract;
use crate::vector::{Kind, Layer, Polygons, Skip};
use crate::{Cell, Grid, Raster, Result, Window};

const KEY: &str = "receptors";
const RECEPTORS_MAX: usize = 2_000_000;
/// A place on a roof or on nodata takes the nearest open ground, within so many metres and cells.
const REACH: (f64, usize) = (50.0, 100);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ReceptorKeys {
    file: String,
    layer: Option<String>,
    #[serde(default)]
    skip: Vec<Skip>,
    /// The attributes that have these.
    name: Option<String>,
    floor: Option<String>,
    /// That of the floors.
    unit: Option<String>,
}

/// A house or a point.
pub struct Receptor {
    /// It need not be unique.
    pub name: String,
    /// The height of its floor, or NaN.
    pub floor_m: f64,
    /// The cells of its points, and of its lines' and rings' corners.
    corners: Vec<Cell>,
    is_a_point: bool,
}

/// A layer of those, on the grid of the maps.
pub struct Receptors {
    /// In the layer's order.
    pub all: Vec<Receptor>,
    /// Each has its receptor's place as its value.
    areas: Option<Polygons>,
    roofs: Option<Arc<Polygons>>,
    reach: usize,
}

impl Receptors {
    /// The cells that may give one its level.
    pub fn around(&self, place: usize) -> Window {
        Window::around(self.all[place].corners.iter().copied()).grown(self.reach)
    }

    /// For those at some `places`, the greatest of a window's `levels` under or beside each, or minus infinity.
    pub fn levels(&self, terrain: &Raster, places: &[usize], window: Window, levels: &[f32]) -> Result<Vec<f32>> {
        let (near, seen) = (window.grown(self.reach), window.grown(2 * self.reach));
        let mut is_open = Vec::from_iter(terrain.read(seen)?.iter().map(|height| !height.is_nan()));
        self.roofs.iter().for_each(|roofs| roofs.paint(seen, |run, _| is_open[run].fill(false)));
        let index = |of: Window, row: isize, col: isize| {
            let is_inside = of.row_range().contains(&row) && of.col_range().contains(&col);
            is_inside.then(|| (row - of.row) as usize * of.cols + (col - of.col) as usize)
        };
        // The greatest level in the smallest square round a cell that has open ground, and reaches `least` cells or more.
        let level_at = |row: isize, col: isize, least: isize| {
            let mut found = None;
            for by in 0..=self.reach as isize {
                let rows = (-by..=by).flat_map(|along| [[-by, along], [by, along], [along, -by], [along, by]]);
                let open = rows
                    .map(|[down, east]| (row + down, col + east))
                    .filter(|&(row, col)| index(seen, row, col).is_some_and(|at| is_open[at]));
                let own = open.map(|(row, col)| index(window, row, col).map_or(f32::NEG_INFINITY, |at| levels[at]));
                found = own.chain(found).reduce(f32::max);
                if found.is_some() && by >= least {
                    break;
                }
            }
            found.unwrap_or(f32::NEG_INFINITY)
        };
        let at_corners = |&place: &usize| {
            let Receptor { corners, is_a_point, .. } = &self.all[place];
            let corners = corners.iter().filter(|cell| near.index_of(**cell).is_some());
            corners
                .map(|cell| level_at(cell.row as isize, cell.col as isize, (!is_a_point).into()))
                .fold(f32::NEG_INFINITY, f32::max)
        };
        let mut greatest = Vec::from_iter(places.iter().map(at_corners));
        self.areas.iter().for_each(|areas| {
            areas.paint(near, |run, place| {
                let Some(own) = place.and_then(|place| places.binary_search(&(place as usize)).ok()) else { return };
                let level =
                    |at: usize| level_at(near.row + (at / near.cols) as isize, near.col + (at % near.cols) as isize, 1);
                greatest[own] = run.map(level).fold(greatest[own], f32::max);
            });
        });
        Ok(greatest)
    }
}

impl Inputs<'_> {
    /// Reads them, unless an earlier member has the same `buildings` too.
    pub fn receptors(
        &mut self,
        at: &Spanned<Value>,
        grid: &Grid,
        roofs: Option<Arc<Polygons>>,
    ) -> Result<Arc<Receptors>> {
        let name = format!("{} {:?}", at.get_ref(), roofs.as_ref().map(Arc::as_ptr));
        self.once(|vectors| &mut vectors.receptors, name, |inputs| inputs.read_receptors(at, grid, roofs))
    }

    fn read_receptors(&mut self, at: &Spanned<Value>, grid: &Grid, roofs: Option<Arc<Polygons>>) -> Result<Receptors> {
        let table = at.get_ref().as_str().map(|file| Value::from(std::collections::HashMap::from([("file", file)])));
        let ReceptorKeys { file, layer, skip, name, floor, unit } =
            self.keys(at, table.as_ref().unwrap_or(at.get_ref()), KEY)?;
        let unit_m = if floor.is_some() { self.unit_of_heights(at, unit.as_deref(), r#" unit = "?""#)? } else { 1.0 };
        let needed = usize::from(floor.is_some()) + usize::from(name.is_some());
        let attributes = Vec::from_iter(floor.iter().cloned().chain([name.unwrap_or("name".to_owned())]));
        let features =
            self.features((at, KEY), &LayerName { file, layer, skip }, (&attributes, needed), (grid, false))?;
        if features.len() > RECEPTORS_MAX {
            let what =
                format_args!("`{KEY}` has {} features on the terrain, and may have {RECEPTORS_MAX}", features.len());
            return Err(self.document.error(at, what));
        }
        let (mut all, mut areas) = (Vec::new(), Layer::default());
        for (place, mut feature) in (0..).zip(features) {
            let refuse = |what: String| {
                self.document.error(&Spanned::new(self.document.span_of_feature(at, feature.number), ()), what)
            };
            let name = feature.values.pop().flatten().unwrap_or_else(|| feature.number.to_string());
            let floor = feature.values.pop().flatten().map(|text| {
                let height_m = text.parse().ok().map(|height: f64| height * unit_m).filter(|it| it.abs() <= 9000.0);
                height_m.ok_or_else(|| {
                    refuse(format!("its floor is {text:.40?}, which is no height. Correct it, or leave it empty"))
                })
            });
            for (kind, parts) in &feature.shapes {
                match kind {
                    Kind::Point => {}
                    Kind::Line => parts.iter().for_each(|line| areas.add_strip(line, 0.0, grid, Some(place))),
                    Kind::Polygon | Kind::Outline => areas.add_area(parts, Some(place)),
                }
            }
            let points = feature.shapes.iter().flat_map(|(_, parts)| parts).flatten();
            let mut corners = Vec::from_iter(points.map(|&[x, y, _]| {
                let [col, row] = [(x - grid.west) / grid.cell_width, (grid.north - y) / grid.cell_height];
                Cell { row: (row as usize).min(grid.rows - 1), col: (col as usize).min(grid.cols - 1) }
            }));
            corners.dedup();
            let is_a_point = feature.shapes.iter().all(|(kind, _)| *kind == Kind::Point);
            all.push(Receptor { name, floor_m: floor.transpose()?.unwrap_or(f64::NAN), corners, is_a_point });
        }
        let areas = Polygons::lay_placed(areas, grid).ok().map(|bytes| Polygons::open(Extract::Made(bytes.into())));
        Ok(Receptors { all, areas, roofs, reach: ((REACH.0 / grid.cell_m()).ceil() as usize).clamp(1, REACH.1) })
    }
}
