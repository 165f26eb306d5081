//! Which pixel of a field lies under each cell of the terrain.
//!
//! Projecting every cell anew for every frame would take longer than solving it. So only the points of a lattice are
//! projected, and the cells between them are interpolated, which is right to about 0.1 m. The lattice belongs to
//! the terrain's grid, so a cell gets the same pixel in any window.

use std::ops::Range;

use super::axes::{Axis, Coordinates, is_on_globe};
use super::dataset::Variable;
use super::field::Field;
use super::mapping::{self, Mapping, rotated};
use super::swath::Swath;
use crate::raster::crs::distance_m;
use crate::raster::{Crs, Measure, Onto, quoted};
use crate::{Cell, Error, Grid, Raster, Result, Window};

/// The lattice's points are at most so far apart.
const LATTICE_M: f64 = 2000.0;
/// Longitudes and latitudes may be on another datum than a mapping, which moves them by less than this.
const DATUMS_APART_M: f64 = 1000.0;

type Point = (f64, f64);

pub(super) struct Placing {
    pub terrain: Raster,
    /// Cells from one point of the lattice to the next.
    step: usize,
    /// From the terrain's system to the one that `last` starts from.
    conversion: Onto,
    /// From there to the field's own coordinates.
    last: Box<dyn Fn(Point) -> Point + Send + Sync>,
    /// The field's x and y.
    axes: [Axis; 2],
    uncovered: Error,
    /// A window of its pixels that holds all those over the terrain.
    pub pixels: Window,
    /// Some of the terrain's grid is beyond them.
    pub is_partial: bool,
}

/// A place between the centres of four pixels.
#[derive(Clone, Copy)]
pub struct Blend {
    /// Their places in a window, by rows.
    pixels: [[u32; 2]; 2],
    /// The shares of the second column and of the second row.
    shares: [f64; 2],
}

impl Blend {
    /// The value there, given those of the window.
    pub fn of(&self, values: &[f64]) -> f64 {
        let mix = |[first, second]: [f64; 2], share: f64| first + share * (second - first);
        mix(self.pixels.map(|row| mix(row.map(|at| values[at as usize]), self.shares[0])), self.shares[1])
    }
}

impl Placing {
    /// On a whole circle of longitudes, the first column and the last are neighbours. A window that has one takes them all.
    pub fn reach_round_the_globe(&mut self) {
        if let Some(cols) = self.axes[0].of_whole_circle()
            && (self.pixels.col == 0 || self.pixels.col_range().end == cols as isize)
        {
            (self.pixels.col, self.pixels.cols) = (0, cols);
        }
    }

    /// Those of some places of the terrain's grid, among [`Self::pixels`]. A place off that grid takes the nearest of them.
    pub fn blends(&self, places: &[[f64; 2]]) -> Vec<Blend> {
        let (grid, all) = (self.terrain.grid(), self.pixels);
        let on_map = |&[col, row]: &[f64; 2]| (grid.west + col * grid.cell_width, grid.north - row * grid.cell_height);
        let blend = |(x, y): Point| {
            let [(cols, across), (rows, down)] = [self.axes[0].between(x), self.axes[1].between(y)];
            let own = |at: usize, first: isize, count: usize| at.saturating_sub(first as usize).min(count - 1);
            let place = |row, col| (own(row, all.row, all.rows) * all.cols + own(col, all.col, all.cols)) as u32;
            Blend { pixels: rows.map(|row| cols.map(|col| place(row, col))), shares: [across, down] }
        };
        self.conversion.apply(places.iter().map(on_map)).into_iter().map(&self.last).map(blend).collect()
    }

    pub fn new(field: &Field, terrain: &Raster) -> Result<Placing> {
        let (dataset, variable, grid) = (&field.dataset, field.variable(), *terrain.grid());
        let Coordinates { axes, swath, dimensions } = Coordinates::of(dataset, variable).expect("the field has them");
        let unit_m = axes.and_then(|[x, _]| length_m(x.text("units")));
        let to = |crs: &Crs| terrain.crs().onto(crs, &grid);
        let mapping = Mapping::of(dataset, variable, unit_m.unwrap_or(1.0));
        let to_globe = || {
            let fix = "Give the terrain its system, as with `gdal_edit.py -a_srs EPSG:32632 dem.tif`, or warp it to a usual one";
            let what = "it is not on the terrain's x and y, and the terrain names no projection that is known here";
            let common = to(&Crs::degrees()).ok_or_else(|| dataset.error(format_args!("{what}. {fix}")))?;
            let own = match &mapping {
                Mapping::Globe(crs) => to(crs),
                _ => Some(common).filter(|_| {
                    swath.is_some() || mapping::variable(dataset, variable).is_none_or(mapping::is_at_greenwich)
                }),
            };
            own.ok_or_else(|| dataset.error("its longitudes don't count from Greenwich. Warp it to EPSG:4326"))
        };
        let read = |[x, y]: [_; 2], is_circular| {
            Ok::<_, Error>([Axis::read(dataset, x, is_circular)?, Axis::read(dataset, y, false)?])
        };
        let scaled = |factor: f64| {
            Box::new(move |(x, y): Point| (x * factor, y * factor)) as Box<dyn Fn(Point) -> Point + Send + Sync>
        };
        let is_in_degrees = axes.is_some_and(|[x, y]| is_on_globe(x, 0) && is_on_globe(y, 1));
        let has_angles = axes.is_some_and(|[x, _]| {
            ["deg", "rad", "microrad"].iter().any(|it| x.text("units").to_lowercase().starts_with(it))
        });
        let (conversion, last, axes) = match (&mapping, axes, swath) {
            (&Mapping::Rotated(pole), Some(axes), _) if !is_in_degrees || swath.is_none() => {
                let conversion = to_globe()?;
                let (middle, _) = rotated(pole, conversion.middle());
                let turn = move |(lon, lat): Point| (lon - 360.0 * ((lon - middle) / 360.0).round(), lat);
                (conversion, Box::new(move |place| turn(rotated(pole, place))) as _, read(axes, true)?)
            }
            (_, Some(axes), None) if is_in_degrees || (matches!(mapping, Mapping::Globe(_)) && unit_m.is_none()) => {
                (to_globe()?, scaled(1.0), read(axes, true)?)
            }
            (Mapping::Projected(crs), Some(axes), _) | (Mapping::Vague(crs), Some(axes), None)
                if !has_angles
                    && (unit_m.is_some() || swath.is_none())
                    && let Some(conversion) = to(crs) =>
            {
                (conversion, scaled(unit_m.map_or(1.0, |unit_m| ratio(crs.unit_m, unit_m))), read(axes, false)?)
            }
            (_, _, Some(variables)) => {
                let conversion = to_globe()?;
                let swath = Swath::read(dataset, variables, conversion.middle())?;
                let is_turned = variables[0].dimensions.last() != Some(&variable.dimensions[dimensions[0]]);
                let turn = move |(x, y)| if is_turned { (y, x) } else { (x, y) };
                let axes = dimensions.map(|dimension| Axis::of_count(variable.shape[dimension]));
                (conversion, Box::new(move |place| turn(swath.locate(place))) as _, axes)
            }
            (Mapping::Unstated, Some(axes), None) if !has_angles => {
                let conversion = to(&Crs::default()).expect("no system differs from none");
                (conversion, scaled(unit_m.map_or(1.0, |unit_m| ratio(grid.unit_m, unit_m))), read(axes, false)?)
            }
            _ => {
                to_globe()?;
                return Err(unknown_mapping(field, axes.filter(|_| !has_angles), unit_m));
            }
        };
        let what = format!("`{:.40}` must cover all of the terrain, which spans {}", variable.name, grid.extent());
        let uncovered =
            dataset.error(format_args!("{what}. Check the coordinate systems of both, or give a smaller `domain`"));
        let step = 1 << (LATTICE_M / grid.cell_m()).clamp(1.0, 256.0).log2() as u32;
        let mut placing = Placing {
            is_partial: false,
            terrain: terrain.clone(),
            step,
            conversion,
            last,
            axes,
            uncovered,
            pixels: field.all(),
        };
        (placing.pixels, placing.is_partial) = placing.around_outline();
        if let (Mapping::Projected(_) | Mapping::Rotated(_), Some(swath)) = (&mapping, swath) {
            placing.check_against(field, swath, dimensions)?;
        }
        Ok(placing)
    }

    /// Refuses a mapping that the file's own longitudes and latitudes contradict, at the terrain's middle.
    fn check_against(&self, field: &Field, swath: [&Variable; 2], dimensions: [usize; 2]) -> Result<()> {
        let (grid, names) = (self.terrain.grid(), dimensions.map(|at| &field.variable().dimensions[at]));
        let middle = Cell { row: grid.rows / 2, col: grid.cols / 2 };
        let (pixels, beyond) = self.nearest(Window::new(middle.row, middle.col, 1, 1));
        let Some(to_globe) = self.terrain.crs().onto(&Crs::degrees(), grid).filter(|_| beyond.is_empty()) else {
            return Ok(());
        };
        let place = |pixel: [usize; 2]| {
            let index = |name| names.iter().position(|own| *own == name).map_or(0, |side| pixel[side]);
            let ranges = Vec::from_iter(swath[0].dimensions.iter().map(index).map(|at| at..at + 1));
            Ok::<_, Error>((field.dataset.read(swath[0], &ranges)?[0], field.dataset.read(swath[1], &ranges)?[0]))
        };
        let (Cell { row, col }, all) = (pixels[0], field.all());
        let beside = |at: usize, count: usize| at.checked_sub(1).unwrap_or(1.min(count - 1));
        let (own, diagonal) = (place([col, row])?, place([beside(col, all.cols), beside(row, all.rows)])?);
        let miss_m = distance_m(own, to_globe.apply([grid.centre(middle)].into_iter())[0]);
        if all.rows.min(all.cols) > 1 && miss_m > distance_m(own, diagonal) + DATUMS_APART_M {
            let what = format!(
                "its `grid_mapping` puts a pixel {:.0} km from where `{:.40}` and `{:.40}` do",
                miss_m / 1000.0,
                swath[0].name,
                swath[1].name
            );
            return Err(field
                .dataset
                .error(format_args!("{what}. Drop whichever is wrong, as with xarray's `drop_vars`")));
        }
        Ok(())
    }

    /// Whether the two put the terrain's corners at the same coordinates of their fields, to a tenth of a cell.
    pub fn agrees_with(&self, other: &Placing) -> bool {
        let grid = self.terrain.grid();
        let corners = [(grid.west, grid.north), (grid.east(), grid.south()), (grid.west, grid.south())];
        let [ours, theirs] =
            [self, other].map(|it| Vec::from_iter(it.conversion.apply(corners.into_iter()).into_iter().map(&it.last)));
        let apart = |a: Point, b: Point| (a.0 - b.0).hypot(a.1 - b.1);
        let cell = apart(ours[0], ours[1]) / (grid.rows as f64).hypot(grid.cols as f64);
        ours.iter().zip(theirs).all(|(ours, theirs)| apart(*ours, theirs) <= 0.1 * cell)
    }

    /// What lies within the terrain's outline lies within that outline on the field's grid too. Also returns whether any of
    /// it is beyond that grid.
    fn around_outline(&self) -> (Window, bool) {
        let Grid { rows, cols, .. } = *self.terrain.grid();
        let sides = [(0, 0, 1, cols), (rows - 1, 0, 1, cols), (0, 0, rows, 1), (0, cols - 1, rows, 1)];
        let sides = sides.map(|(row, col, rows, cols)| self.nearest(Window::new(row, col, rows, cols)));
        let around = Window::around(sides.iter().flat_map(|(pixels, _)| pixels).copied());
        let is_partial = sides.iter().any(|(_, beyond)| !beyond.is_empty());
        (around.grown(1).overlap(self.pixels).expect("its pixels are the field's"), is_partial)
    }

    /// The pixel under each cell of a window of the terrain. A cell with no height needs none, and gets any.
    pub fn under(&self, window: Window) -> Result<Vec<Cell>> {
        let (pixels, beyond) = self.nearest(window);
        let heights = if beyond.is_empty() { Vec::new() } else { self.terrain.read(window)? };
        if beyond.iter().all(|&at| heights[at].is_nan()) { Ok(pixels) } else { Err(self.uncovered.clone()) }
    }

    /// The pixel that is nearest to each cell of a window, and the places of the cells that are not under theirs.
    fn nearest(&self, window: Window) -> (Vec<Cell>, Vec<usize>) {
        let (rows, cols, mut beyond) = (self.pixels.row_range(), self.pixels.col_range(), Vec::new());
        let within = |pixel: Result<usize, usize>, range: &Range<isize>| {
            let (Ok(nearest) | Err(nearest)) = pixel;
            nearest.clamp(range.start as usize, range.end as usize - 1)
        };
        let step = self.step;
        let (first_row, first_col) = (window.row as usize / step, window.col as usize / step);
        let lattice = Window::new(
            first_row,
            first_col,
            (window.row as usize + window.rows - 1) / step + 2 - first_row,
            (window.col as usize + window.cols - 1) / step + 2 - first_col,
        );
        let centres = lattice
            .each_cell()
            .map(|Cell { row, col }| self.terrain.grid().centre(Cell { row: row * step, col: col * step }));
        let points = Vec::from_iter(self.conversion.apply(centres).into_iter().map(&self.last));
        let between = |a: Point, b: Point, at: usize| {
            let share = (at % step) as f64 / step as f64;
            (a.0 + (b.0 - a.0) * share, a.1 + (b.1 - a.1) * share)
        };
        let (mut pixels, mut hints, mut along) = (Vec::with_capacity(window.cells()), [0, 0], Vec::new());
        for row in window.row_range().map(|row| row as usize) {
            let above = &points[(row / step - first_row) * lattice.cols..];
            along.clear();
            along.extend((0..lattice.cols).map(|at| between(above[at], above[at + lattice.cols], row)));
            for col in window.col_range().map(|col| col as usize) {
                let (x, y) = between(along[col / step - first_col], along[col / step - first_col + 1], col);
                let (down, across) =
                    (self.axes[1].pixel_at(y, false, &mut hints[1]), self.axes[0].pixel_at(x, true, &mut hints[0]));
                let pixel = Cell { row: within(down, &rows), col: within(across, &cols) };
                if (down, across) != (Ok(pixel.row), Ok(pixel.col)) {
                    beyond.push(pixels.len());
                }
                pixels.push(pixel);
            }
        }
        (pixels, beyond)
    }
}

/// The fault of a grid that can't be placed. With `axes` in a length, another library may be able to.
fn unknown_mapping(field: &Field, axes: Option<[&Variable; 2]>, unit_m: Option<f64>) -> Error {
    let (dataset, variable) = (&field.dataset, field.variable());
    let Some(([x, y], mapping)) = axes.zip(mapping::variable(dataset, variable)) else {
        let fix = "Give it a `grid_mapping`, or the longitude and latitude of each pixel";
        return dataset.error(format_args!("nothing in it says where `{:.40}` is on the globe. {fix}", variable.name));
    };
    let script = "import sys, numpy, pyproj, xarray; _, f, m, x, y, k = sys.argv; d = xarray.open_dataset(f); \
                  t = pyproj.Transformer.from_crs(pyproj.CRS.from_cf(d[m].attrs), 4326, always_xy=True); \
                  lon, lat = t.transform(*numpy.meshgrid(d[x] * float(k), d[y] * float(k))); \
                  d.assign_coords(lon=((y, x), lon), lat=((y, x), lat)).to_netcdf('fixed.nc')";
    let [path, mapping, x, y] =
        [dataset.path.as_path(), mapping.name.as_ref(), x.name.as_ref(), y.name.as_ref()].map(quoted);
    let command = format!("python -c \"{script}\" {path} {mapping} {x} {y} {}", unit_m.unwrap_or(1.0));
    dataset.error(format_args!(
        "its projection is not known here. Give a copy each pixel's longitude and latitude with:\n  {command}"
    ))
}

fn length_m(unit: &str) -> Option<f64> {
    let is_km = ["km", "kilometer", "kilometre"].contains(&unit.to_lowercase().trim_end_matches('s'));
    is_km.then_some(1000.0).or_else(|| Measure::Length.size(unit))
}

/// How many of one unit another has. Writers don't tell the kinds of foot apart.
fn ratio(unit_m: f64, other_m: f64) -> f64 {
    if Measure::agree(unit_m, other_m) { 1.0 } else { unit_m / other_m }
}
