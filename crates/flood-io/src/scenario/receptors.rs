//! Houses and points whose greatest levels are reported, and the cells that give each its level.

use std::sync::Arc;

use serde::Deserialize;
use toml::{Spanned, Value};

use super::attributes::{Attributes, FLOOR, Units, is_any_under};
use super::features::{Features, Kept, LayerName};
use super::inputs::{Inputs, number};
use super::lines::LEAP_M;
use super::lines::plane::{Point, samples};
use super::open_ground::{OpenGround, Walls};
use super::{Requirement, Scenario, sides};
use crate::extract::Extract;
use crate::table::LEVEL;
use crate::vector::{Feature, Kind, Layer, Polygons, Skip};
use crate::{Cell, Grid, Raster, Result, Window};

const KEY: &str = "receptors";
const RECEPTORS_MAX: usize = 2_000_000;
/// A place on a roof or on nodata takes the nearest open ground, within so many metres and cells.
const REACH: (f64, usize) = (50.0, 500);
/// So many floors show whether they are heights on the terrain's datum.
const FLOORS_COMPARED: usize = 1000;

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
    unit: Option<Units>,
    missing: Option<Vec<f64>>,
}

/// A house or a point.
pub struct Receptor {
    /// It need not be unique.
    pub name: String,
    /// The height of its floor, or NaN.
    pub floor_m: f64,
    /// Its lines, its rings and each of its points, in cells. They may be off the grid.
    lines: Vec<Vec<Point>>,
    is_a_point: bool,
    has_an_area: bool,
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
    /// How far from its own cell a place may be taken, to be on its own side of a weir.
    fn shift(scenario: &Scenario) -> usize {
        (sides::REACH + 1) * scenario.subgrid.as_ref().map_or(1, |subgrid| subgrid.side)
    }

    /// How many cells from a receptor's own its level may come from.
    pub fn rim(&self, scenario: &Scenario) -> usize {
        self.reach + Self::shift(scenario)
    }

    /// Windows of a grid that hold all of one's cells.
    pub fn under(&self, place: usize, grid: &Grid) -> Vec<Window> {
        let Receptor { lines, has_an_area, .. } = &self.all[place];
        let around = |points: &[Point]| Window::around(points.iter().map(|&point| grid.cell_holding(point)));
        let legs = lines.iter().flat_map(|line| line.windows(line.len().min(2)));
        if *has_an_area { vec![around(&lines.concat())] } else { legs.map(around).collect() }
    }

    /// For those at some `places`, in order, the greatest of a window's levels under or beside each. That is minus
    /// infinity if it is dry, and NaN if it has no open ground near the window. Where `levels` has none, it is dry.
    pub fn levels(
        &self,
        (scenario, terrain, walls): (&Scenario, &Raster, &Walls),
        places: &[usize],
        (window, levels): (Window, &[f32]),
    ) -> Result<Vec<f32>> {
        let (grid, shift) = (terrain.grid(), Self::shift(scenario));
        let corners = |it: Window| {
            [(0, 0), (it.rows - 1, it.cols - 1)]
                .map(|(down, east)| Cell { row: it.row as usize + down, col: it.col as usize + east })
        };
        let theirs = Window::around(places.iter().flat_map(|&place| self.under(place, grid)).flat_map(corners));
        let near = window.grown(self.reach).overlap(theirs.grown(shift)).and_then(|near| near.overlap(grid.window()));
        let Some(near) = near else { return Ok(vec![f32::NAN; places.len()]) };
        let [seen, drawn] =
            [self.reach, shift].map(|rim| near.grown(rim).overlap(grid.window()).expect("it has `near`"));

        let level = |(cell, height): (Cell, f64)| match window.index_of(cell).and_then(|at| levels.get(at)) {
            _ if height.is_nan() => f32::NAN,
            level => level.copied().unwrap_or(f32::NEG_INFINITY),
        };
        let mut open = Vec::from_iter(seen.each_cell().zip(terrain.read(seen)?).map(level));
        self.roofs.iter().for_each(|roofs| roofs.paint(seen, |run, _| open[run].fill(f32::NAN)));
        let ground = OpenGround::new(seen, open, walls, self.reach);
        let level_at = |point: Point, is_a_point: bool| {
            let cell = scenario.pixel_for(grid, point).filter(|&cell| near.index_of(cell).is_some());
            let at = cell.and_then(|cell| seen.index_of(cell));
            at.map_or(f32::NAN, |at| if is_a_point { ground.level(at) } else { ground.level_around(at) })
        };
        let along_lines = |&place: &usize| {
            let Receptor { lines, is_a_point, .. } = &self.all[place];
            let points = lines.iter().flat_map(|line| samples(line, drawn));
            points.map(|point| level_at(point, *is_a_point)).fold(f32::NAN, f32::max)
        };
        let mut greatest = Vec::from_iter(places.iter().map(along_lines));
        let centre = |at: usize| [drawn.col as usize + at % drawn.cols, drawn.row as usize + at / drawn.cols];
        self.areas.iter().for_each(|areas| {
            areas.paint(drawn, |run, place| {
                let Some(own) = place.and_then(|place| places.binary_search(&(place as usize)).ok()) else { return };
                let levels = run.map(|at| level_at(centre(at).map(|at| at as f64 + 0.5), false));
                greatest[own] = levels.fold(greatest[own], f32::max);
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
        let ReceptorKeys { file, layer, skip, name, floor, unit, missing } =
            self.keys(at, table.as_ref().unwrap_or(at.get_ref()), KEY)?;
        let needed = usize::from(floor.is_some()) + usize::from(name.is_some());
        let attributes = Vec::from_iter(floor.iter().cloned().chain([name.unwrap_or("name".to_owned())]));
        let Features { all: features, stated_m, .. } =
            self.features((at, KEY), &LayerName { file, layer, skip }, (&attributes, needed), (grid, Kept::OnTerrain))?;
        if features.len() > RECEPTORS_MAX {
            let what =
                format_args!("`{KEY}` has {} features on the terrain, and may have {RECEPTORS_MAX}", features.len());
            return Err(self.document.error(at, what));
        }
        let mut reader = Attributes::new(self, (at, KEY), (unit, missing), stated_m)?;
        let (mut all, mut areas, mut first_floors) = (Vec::new(), Layer::default(), Vec::new());
        for (place, mut feature) in (0..).zip(features) {
            let name = feature.values.pop().flatten().unwrap_or_else(|| feature.number.to_string());
            let (text, mut floor_m) = (feature.values.pop().flatten(), f64::NAN);
            if let Some(text) = text
                && let Some(floor) = reader.value(self, &feature, FLOOR, (&attributes[0], &text))?
            {
                floor_m = number(&floor).filter(|floor_m| floor_m.abs() <= LEVEL.range[1]).ok_or_else(|| {
                    let what =
                        format_args!("its floor is {text:.40?}, which is no height. Correct it, or leave it empty");
                    self.document.error(&Spanned::new(self.document.span_of_feature(at, feature.number), ()), what)
                })?;
                first_floors.extend((first_floors.len() < FLOORS_COMPARED).then(|| (feature.clone(), floor_m)));
            }
            let polygons = || feature.shapes.iter().filter(|(kind, _)| kind.has_an_area());
            polygons().for_each(|(_, rings)| areas.add_area(rings, Some(place)));
            let is_a_point = feature.shapes.iter().all(|(kind, _)| *kind == Kind::Point);
            let (lines, has_an_area) = (feature.in_cells(grid), polygons().next().is_some());
            all.push(Receptor { name, floor_m, lines, is_a_point, has_an_area });
        }
        reader.finish(self)?;
        self.require_floors_on_the_datum(at, first_floors);
        let areas = Polygons::lay_placed(areas, grid).ok().map(|bytes| Polygons::open(Extract::Made(bytes.into())));
        Ok(Receptors { all, areas, roofs, reach: ((REACH.0 / grid.cell_m()).ceil() as usize).clamp(1, REACH.1) })
    }

    /// Registers often give a floor's height above the ground, which would put every house deep under it.
    fn require_floors_on_the_datum(&mut self, at: &Spanned<Value>, floors: Vec<(Feature, f64)>) {
        let ground = self.pixels.clone().expect("the terrain is open");
        let is_any_near = move || {
            let mut has_ground = false;
            for (feature, floor_m) in &floors {
                match is_any_under(feature, &ground, |ground_m| ground_m - floor_m <= LEAP_M)? {
                    Some(true) => return Ok(true),
                    found => has_ground |= found.is_some(),
                }
            }
            Ok(!has_ground)
        };
        let fix = "A floor is a height on the terrain's datum, and not one above the ground";
        let error =
            self.document.error(at, format_args!("`{KEY}`: its floors are over {LEAP_M} m under the ground. {fix}"));
        self.requirements.push(Requirement { is_met: Arc::new(is_any_near), error });
    }
}
