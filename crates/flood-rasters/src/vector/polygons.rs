//! Which cells of a window have their centres inside some polygons.
//!
//! An index finds the polygons near a window, and each large polygon has an index of its sides. So a window costs what
//! lies in its rows, however many polygons there are. A cell's answer depends on the polygons alone, and never on the window.
//!
//! Neighbouring polygons are stored together, in the groups of an [`Extract`]. A node loads only the groups that its windows meet.

use std::ops::Range;
use std::sync::OnceLock;

use ledgerline::Arg;
use serde::{Deserialize, Serialize};
use static_aabb2d_index::{StaticAABB2DIndex, StaticAABB2DIndexBuilder};

use super::placing::{self, Placed};
use super::{Layer, Point, Shape};
use crate::extract::{Extract, append};
use crate::raster::{Conversion, Source};
use crate::{Grid, Window};

/// The index of a large polygon has runs of so many sides.
const RUN: usize = 32;
/// A polygon with more points than this is large.
const SMALL_MAX: usize = 8 * RUN;
/// A group has up to so many points, unless it is a single polygon.
const GROUP_POINTS: usize = 4096;

/// The least x and y, and then the greatest.
pub(super) type Bounds = [f64; 4];

/// The polygons of a layer that reach a grid.
pub struct Polygons {
    /// The groups, then the [`Table`], and last where that begins, in 8 bytes.
    extract: Extract,
    table: Table,
    index: StaticAABB2DIndex<f64>,
    groups: Vec<OnceLock<Box<Group>>>,
}

#[derive(Serialize, Deserialize)]
struct Table {
    /// Where each group is, on the grid and in the extract.
    groups: Vec<(Bounds, Range<usize>)>,
    /// The values of the property, by their numbers, and whether a polygon that reaches the grid has each.
    values: Vec<(String, bool)>,
}

/// Some polygons that lie close together.
struct Group {
    /// Where each comes in the file.
    order: Vec<usize>,
    /// Their points are in cells, east and south of the centre of the first.
    layer: Layer,
    index: StaticAABB2DIndex<f64>,
    /// The sides of the large ones, each with its shape's place.
    large: Vec<(usize, Sides)>,
}

/// Runs of a polygon's points, by where they are.
struct Sides {
    runs: Vec<Range<usize>>,
    index: StaticAABB2DIndex<f64>,
}

pub(super) fn bounds<'a>(points: impl IntoIterator<Item = &'a Point>) -> Bounds {
    let nowhere = [f64::INFINITY, f64::INFINITY, f64::NEG_INFINITY, f64::NEG_INFINITY];
    points.into_iter().fold(nowhere, |[x0, y0, x1, y1], &[x, y]| [x0.min(x), y0.min(y), x1.max(x), y1.max(y)])
}

pub(super) fn meet(one: Bounds, other: Bounds) -> bool {
    (0..2).all(|axis| one[axis] <= other[axis + 2] && other[axis] <= one[axis + 2])
}

pub(super) fn index(all: impl ExactSizeIterator<Item = Bounds>) -> StaticAABB2DIndex<f64> {
    let mut index = StaticAABB2DIndexBuilder::new(all.len());
    all.for_each(|[x0, y0, x1, y1]| _ = index.add(x0, y0, x1, y1));
    index.build().expect("it has as many boxes as it was told")
}

impl Layer {
    pub(super) fn bounds(&self, shape: &Shape) -> Bounds {
        bounds(self.parts(shape).flat_map(|part| &self.points[part]))
    }

    /// Those of its shapes whose boxes meet a box, with their rings closed.
    fn shapes_in(&self, within: Bounds) -> Layer {
        self.with_only(self.shapes.iter().filter(|shape| meet(self.bounds(shape), within)))
    }

    fn count_points(&self, shape: &Shape) -> usize {
        self.parts(shape).map(|part| part.len()).sum()
    }

    /// These of its shapes, with their rings closed.
    fn with_only<'a>(&self, shapes: impl Iterator<Item = &'a Shape>) -> Layer {
        let mut kept = Layer::default();
        for shape in shapes {
            for ring in self.parts(shape).map(|part| &self.points[part]) {
                kept.points.extend(ring.iter().chain(ring.first().filter(|&first| Some(first) != ring.last())));
                kept.end_part();
            }
            kept.end_shape(shape.kind);
            kept.shapes.last_mut().expect("it has just been added").value = shape.value;
        }
        kept
    }
}

impl Placed for Layer {
    /// Polygons that are far from the terrain are left out first, since there a conversion may not hold.
    fn converted(&self, conversion: Option<&Conversion>, grid: &Grid) -> Result<(Layer, bool), String> {
        let extent = [grid.west, grid.south(), grid.east(), grid.north];
        let near = self.shapes_in(conversion.map_or(Ok(extent), |it| it.surroundings(grid))?);
        let near = conversion.map(|conversion| near.bent(conversion, grid)).transpose()?.unwrap_or(near);
        let touches = near.shapes.iter().any(|shape| meet(near.bounds(shape), extent));
        Ok((near, touches))
    }

    fn may_be_degrees(&self) -> bool {
        placing::may_be_degrees(&self.points)
    }
}

impl Polygons {
    /// Lays a layer on a terrain's grid, as the bytes of an extract. Otherwise, why that can't be done. `convert` is the
    /// advice for a layer that is in another place.
    pub fn lay(read: Layer, ground: &Source, grid: &Grid, convert: &str) -> Result<Vec<u8>, String> {
        let mut layer = read.place(&read, ground, grid).map_err(|what| format!("{what}. {convert}"))?;
        layer.keep_areas(grid)?;
        if layer.shapes.is_empty() {
            let [x0, y0, x1, y1] = bounds(&read.points);
            let theirs = format!("its points span x from {x0} to {x1} and y from {y0} to {y1}");
            return Err(format!("no polygon reaches the terrain, which spans {}: {theirs}. {convert}", grid.extent()));
        }
        let mut values = Vec::from_iter(read.values().into_iter().map(|value| (value.to_owned(), false)));
        layer.shapes.iter().filter_map(|shape| shape.value).for_each(|value| values[value as usize].1 = true);
        drop(read);
        Ok(Self::pack(layer, values, grid))
    }

    /// The same for polygons that are in the terrain's coordinates.
    pub fn lay_placed(placed: Layer, grid: &Grid) -> Result<Vec<u8>, String> {
        match placed.converted(None, grid)? {
            (layer, true) => Ok(Self::pack(layer, Vec::new(), grid)),
            _ => Err(format!("it is off the terrain, which spans {}", grid.extent())),
        }
    }

    fn pack(mut layer: Layer, values: Vec<(String, bool)>, grid: &Grid) -> Vec<u8> {
        for point in &mut layer.points {
            *point = [(point[0] - grid.west) / grid.cell_width - 0.5, (grid.north - point[1]) / grid.cell_height - 0.5];
        }
        // An index has its items in the order of a Hilbert curve.
        let index = index(layer.shapes.iter().map(|shape| layer.bounds(shape)));
        let (mut rest, mut bytes, mut groups) = (index.item_indices(), Vec::new(), Vec::new());
        while !rest.is_empty() {
            let mut points = 0;
            let fitting = rest.iter().take_while(|&&place| {
                points += layer.count_points(&layer.shapes[place]);
                points <= GROUP_POINTS
            });
            let order;
            (order, rest) = rest.split_at(fitting.count().max(1));
            let (group, start) = (layer.with_only(order.iter().map(|&place| &layer.shapes[place])), bytes.len());
            bytes = append(bytes, &(order, &group.points, &group.ends, &group.shapes));
            groups.push((bounds(&group.points), start..bytes.len()));
        }
        let start = bytes.len() as u64;
        append(bytes, &(Table { groups, values }, start.to_le_bytes()))
    }

    /// Reads the table of what [`Polygons::lay`] has made.
    pub fn open(extract: Extract) -> Polygons {
        let end = extract.len() - size_of::<u64>();
        let table: Table = extract.value(u64::from_le_bytes(extract.value(end..extract.len())) as usize..end);
        let groups = table.groups.iter().map(|_| OnceLock::new()).collect();
        Polygons { index: index(table.groups.iter().map(|(bounds, _)| *bounds)), extract, table, groups }
    }

    /// The values of the property, by their numbers, and whether a polygon that reaches the grid has each.
    pub fn values(&self) -> &[(String, bool)] {
        &self.table.values
    }

    /// A hash of where their groups lie on the grid, and of their sizes. It needs none of them loaded.
    pub fn fingerprint(&self) -> u64 {
        let groups = self.table.groups.iter();
        groups.fold(0, |hash, (bounds, part)| bounds.iter().fold(part.len().fold(hash), |hash, at| at.fold(hash)))
    }

    /// Gives `paint` each run of a window's cells that is inside a polygon, with the number of that polygon's value.
    /// Polygons come in the file's order. A centre on a side is in the polygon east or south of it, so two polygons that
    /// share a side leave no cell out.
    pub fn paint(&self, window: Window, mut paint: impl FnMut(Range<usize>, Option<u32>)) {
        let ([west, north, east, south], mut near) = (bounds_of(window), Vec::new());
        for number in self.index.query(west, north, east, south) {
            let group = self.groups[number]
                .get_or_init(|| Group::load(&self.extract, self.table.groups[number].1.clone()).into());
            near.extend(group.index.query_iter(west, north, east, south).map(|place| (group, place)));
        }
        near.sort_unstable_by_key(|(group, place)| group.order[*place]);
        let mut crossings = Vec::new();
        near.into_iter().for_each(|(group, place)| group.paint(place, window, &mut crossings, &mut paint));
    }
}

/// Finds which of many layers of polygons may reach a window.
pub struct Index(StaticAABB2DIndex<f64>);

impl Index {
    /// `None` stands for one that is everywhere.
    pub fn of<'a>(layers: impl ExactSizeIterator<Item = Option<&'a Polygons>>) -> Index {
        let own = |layer: &Polygons| layer.index.bounds().map(|it| [it.min_x, it.min_y, it.max_x, it.max_y]);
        Index(index(layers.map(|layer| layer.and_then(own).unwrap_or([-1.0, -1.0, 1e12, 1e12]))))
    }

    /// Their places, in order.
    pub fn near(&self, window: Window) -> Vec<usize> {
        let [west, north, east, south] = bounds_of(window);
        let mut places = self.0.query(west, north, east, south);
        places.sort_unstable();
        places
    }
}

fn bounds_of(window: Window) -> Bounds {
    let (cols, rows) = (window.col_range(), window.row_range());
    [cols.start, rows.start, cols.end, rows.end].map(|at| at as f64)
}

impl Group {
    fn load(extract: &Extract, part: Range<usize>) -> Group {
        let (order, points, ends, shapes) = extract.value(part);
        let layer = Layer { points, ends, shapes, ..Layer::default() };
        let sides = |shape: &Shape| {
            let runs = |ring: Range<usize>| ring.clone().step_by(RUN).map(move |at| at..ring.end.min(at + RUN + 1));
            let runs = Vec::from_iter(layer.parts(shape).flat_map(runs));
            Sides { index: index(runs.iter().map(|run| bounds(&layer.points[run.clone()]))), runs }
        };
        let is_large = |shape: &Shape| layer.count_points(shape) > SMALL_MAX;
        let large = layer.shapes.iter().enumerate().filter(|(_, shape)| is_large(shape));
        let large = large.map(|(place, shape)| (place, sides(shape))).collect();
        Group { order, index: index(layer.shapes.iter().map(|shape| layer.bounds(shape))), large, layer }
    }

    fn paint(
        &self,
        place: usize,
        window: Window,
        crossings: &mut Vec<usize>,
        mut paint: impl FnMut(Range<usize>, Option<u32>),
    ) {
        let [west, north, east, south] = bounds_of(window);
        let shape = &self.layer.shapes[place];
        // Each side that crosses a row of centres turns the cells from there on from outside to inside, or back.
        let mut cross = |run: Range<usize>| {
            for &[one, other] in self.layer.points[run].array_windows() {
                let [[x0, y0], [x1, y1]] = if one[1] < other[1] { [one, other] } else { [other, one] };
                for row in y0.ceil().max(north) as isize..y1.ceil().min(south) as isize {
                    let col = (x0 + (row as f64 - y0) * (x1 - x0) / (y1 - y0)).clamp(x0.min(x1), x0.max(x1)).ceil();
                    crossings.push((row - window.row) as usize * window.cols + (col.clamp(west, east) - west) as usize);
                }
            }
        };
        match self.large.binary_search_by_key(&place, |(place, _)| *place) {
            Ok(at) => {
                let Sides { runs, index } = &self.large[at].1;
                index.query_iter(f64::MIN, north, f64::MAX, south).for_each(|run| cross(runs[run].clone()));
            }
            Err(_) => self.layer.parts(shape).for_each(cross),
        }
        // Every row has an even count, so pairs never mix two rows.
        crossings.sort_unstable();
        crossings.as_chunks().0.iter().for_each(|&[from, to]| paint(from..to, shape.value));
        crossings.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_loads_only_the_groups_near_it_and_later_polygons_cover_earlier_ones() {
        let (mut layer, grid) = (Layer::default(), Grid::new(400, 400, 10.0));
        let mut add = |[x, y]: Point, side: f64, value: &str| {
            let first = layer.shapes.len();
            for [east, south] in [[0.0, 0.0], [side, 0.0], [side, side], [0.0, side]] {
                layer.add_point([grid.west + x + east, grid.north - y - south], None).unwrap();
            }
            layer.end_part();
            layer.end_shape(crate::vector::Kind::Polygon);
            layer.label(first, value);
        };
        (0..400 * 400)
            .for_each(|cell| add([cell % 400, cell / 400].map(|at| f64::from(at) * 10.0), 30.0, &cell.to_string()));
        let polygons =
            Polygons::open(Extract::Made(Polygons::lay(layer, &Source::default(), &grid, "").unwrap().into()));
        let (window, mut cells) = (Window::new(180, 180, 40, 40), [None; 1600]);
        polygons.paint(window, |run, value| cells[run].fill(value));
        assert!(window.each_cell().map(|cell| Some((cell.row * 400 + cell.col) as u32)).eq(cells));
        let loaded = polygons.groups.iter().filter_map(OnceLock::get).count();
        assert!((2..polygons.groups.len() / 10).contains(&loaded), "{loaded}");
    }
}
