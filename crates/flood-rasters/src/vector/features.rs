//! A layer's features one by one, each with its attributes, in the terrain's coordinate system.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::placing::{self, Placed};
use super::polygons::{bounds, meet};
use super::{Kind, Layer, Point, Request};
use crate::raster::{Conversion, Source};
use crate::{Grid, plane};

/// The x, the y and the height of each of a line's or a ring's points. A height may be NaN.
pub type Points = Vec<[f64; 3]>;

/// One row of a GIS's table.
#[derive(Clone, Serialize, Deserialize)]
pub struct Feature {
    /// Its place in the file, from 1.
    pub number: usize,
    /// Its points and lines, and each of its polygons with its rings.
    pub shapes: Vec<(Kind, Vec<Points>)>,
    /// The value that it has for each of the request's `fields`.
    pub values: Vec<Option<String>>,
}

/// A feature as a reader finds it.
pub(super) struct Row {
    shapes: Range<usize>,
    values: Vec<Option<String>>,
}

impl Request {
    /// The place of an attribute among the `fields`, in upper or lower case.
    pub(super) fn field(&self, name: &str) -> Option<usize> {
        self.fields.iter().position(|field| field.eq_ignore_ascii_case(name))
    }
}

impl Layer {
    /// Makes a feature of the shapes from one on, if any fields are wanted. `found` has some values, by their fields' places.
    pub(super) fn end_feature(&mut self, first: usize, request: &Request, found: Vec<(usize, String)>) {
        if !request.fields.is_empty() {
            let mut values = vec![None; request.fields.len()];
            let stated = found.iter().filter(|(_, text)| !text.trim().is_empty());
            stated.for_each(|(field, text)| values[*field] = Some(text.trim().to_owned()));
            self.rows.push(Row { shapes: first..self.shapes.len(), values });
        }
    }

    /// Makes the features, while the shapes are still in their places. A bare geometry is one with no values.
    pub(super) fn gather_features(&mut self, request: &Request) {
        let (mut rows, mut next) = (Vec::new(), 0);
        let bare = |at: usize| Row { shapes: at..at + 1, values: vec![None; request.fields.len()] };
        for row in std::mem::take(&mut self.rows) {
            rows.extend((std::mem::replace(&mut next, row.shapes.end)..row.shapes.start).map(bare).chain([row]));
        }
        rows.extend((next..self.shapes.len()).map(bare));
        self.nowhere = (1..).zip(&rows).filter(|(_, row)| row.shapes.is_empty()).map(|(number, _)| number).collect();
        let point = |at: usize| {
            [self.points[at][0], self.points[at][1], self.heights.as_ref().map_or(f64::NAN, |heights| heights[at])]
        };
        let feature = |(number, Row { shapes, values })| {
            let shapes = self.shapes[shapes].iter().filter(|shape| request.takes(shape.kind));
            let shapes = shapes.map(|it| (it.kind, self.parts(it).map(|part| part.map(point).collect()).collect()));
            Feature { number, shapes: shapes.collect(), values }
        };
        self.features = (1..).zip(rows).map(feature).filter(|feature| !feature.shapes.is_empty()).collect();
    }

    /// The features that have a place, and how many more were left out for being off the terrain. With `keeps_all`, none are.
    pub fn placed_features(
        &mut self,
        ground: &Source,
        grid: &Grid,
        keeps_all: bool,
    ) -> Result<(Vec<Feature>, usize), String> {
        let read = Features { all: std::mem::take(&mut self.features), keeps_all };
        let placed = self.place(&read, ground, grid)?.all;
        let left_out = read.all.len() - placed.len();
        Ok((placed, left_out))
    }
}

impl Feature {
    /// Its lines and rings, and each of its points by itself, in cells from a grid's north-west corner.
    pub fn in_cells(&self, grid: &Grid) -> Vec<Vec<Point>> {
        let mut lines = Vec::new();
        for (kind, part) in self.shapes.iter().flat_map(|(kind, parts)| parts.iter().map(move |part| (*kind, part))) {
            let mut points = Vec::from_iter(part.iter().map(|&[x, y, _]| grid.in_cells([x, y])));
            points.extend(points.first().copied().filter(|first| kind.has_an_area() && Some(first) != points.last()));
            match kind {
                Kind::Point => lines.extend(points.into_iter().map(|point| vec![point])),
                _ => lines.push(points),
            }
        }
        lines
    }

    /// Whether any of it is on a grid. A polygon may lie around that, so it counts by its box.
    fn touches(&self, grid: &Grid) -> bool {
        match self.shapes.iter().any(|(kind, _)| kind.has_an_area()) {
            true => meet(bounds(&self.points()), [grid.west, grid.south(), grid.east(), grid.north]),
            false => self.in_cells(grid).iter().any(|line| plane::samples(line, grid.window()).next().is_some()),
        }
    }

    fn points(&self) -> Vec<Point> {
        self.shapes.iter().flat_map(|(_, parts)| parts).flatten().map(|&[x, y, _]| [x, y]).collect()
    }

    fn convert(&mut self, conversion: &Conversion) -> Result<(), String> {
        let mut points = self.points();
        conversion.apply(&mut points)?;
        let own = self.shapes.iter_mut().flat_map(|(_, parts)| parts).flatten();
        own.zip(points).for_each(|(own, point)| own[..2].copy_from_slice(&point));
        Ok(())
    }
}

struct Features {
    all: Vec<Feature>,
    keeps_all: bool,
}

impl Placed for Features {
    /// Those that are far from the terrain are left out first, since there a conversion may not hold.
    fn converted(&self, conversion: Option<&Conversion>, grid: &Grid) -> Result<(Self, bool), String> {
        let extent = [grid.west, grid.south(), grid.east(), grid.north];
        let near = conversion.map_or(Ok(extent), |it| it.surroundings(grid))?;
        let meets = |feature: &Feature, within| meet(bounds(&feature.points()), within);
        let mut all = Vec::from_iter(self.all.iter().filter(|it| self.keeps_all || meets(it, near)).cloned());
        if let Some(conversion) = conversion {
            all.iter_mut().try_for_each(|feature| feature.convert(conversion))?;
        }
        all.retain(|it| self.keeps_all || it.touches(grid));
        let touches = all.iter().any(|it| meets(it, extent));
        Ok((Self { all, ..*self }, touches))
    }

    fn may_be_degrees(&self) -> bool {
        self.all.iter().all(|feature| placing::may_be_degrees(&feature.points()))
    }
}
