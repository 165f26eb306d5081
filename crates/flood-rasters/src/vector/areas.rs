//! Which of a file's shapes are areas. A key that takes polygons uses each feature on the terrain, or refuses it.

use super::polygons::meet;
use super::{Kind, Layer, Shape, rings};
use crate::Grid;

impl Layer {
    /// Takes each feature whose lines are all closed for a polygon, as drawings from CAD need.
    pub fn close_lines(&mut self) {
        for at in 0..self.shapes.len() {
            let is_closed =
                |shape| self.parts(shape).all(|it| it.len() > 3 && self.points[it.start] == self.points[it.end - 1]);
            if self.shapes[at].kind == Kind::Line && is_closed(&self.shapes[at]) {
                self.shapes[at].kind = Kind::Outline;
            }
        }
    }

    /// Drops the shapes with no area, which must all be off the grid. Otherwise, what is in doubt.
    pub(super) fn keep_areas(&mut self, grid: &Grid) -> Result<(), String> {
        let extent = [grid.west, grid.south(), grid.east(), grid.north];
        let on_grid = || self.shapes.iter().filter(|shape| meet(self.bounds(shape), extent));
        let strays = || on_grid().filter(|shape| !shape.kind.has_an_area());
        if let Some(first) = strays().next() {
            let ([x, y], count) = (self.rings(first)[0][0], strays().count());
            let kinds = [(Kind::Point, "points"), (Kind::Line, "lines")].into_iter();
            let skip = Vec::from_iter(kinds.filter(|it| strays().any(|shape| shape.kind == it.0)).map(|it| it.1));
            let what = if first.kind == Kind::Point { "a point" } else { "a line that is not closed" };
            let outlines = on_grid().filter(|shape| shape.kind == Kind::Outline && skip.contains(&"lines")).count();
            let also = if outlines > 0 { format!(", and its {outlines} closed lines too") } else { String::new() };
            return Err(format!(
                "{count} of its features on the terrain have no area, such as {what} at x = {x}, y = {y}. Make polygons \
                 of them. To leave them out{also}, add skip = {skip:?} beside the file's name"
            ));
        }
        self.shapes.retain(|shape| shape.kind.has_an_area());
        // One with a class of its own is of use there. Any other would change nothing, or was meant as a hole.
        let outlines =
            || self.shapes.iter().filter(|shape| shape.kind == Kind::Outline && meet(self.bounds(shape), extent));
        for value in std::collections::BTreeSet::from_iter(outlines().map(|shape| shape.value)) {
            let alike = self.shapes.iter().filter(|shape| value.is_none() || shape.value == value);
            let own = Vec::from_iter(outlines().filter(|shape| shape.value == value).map(|shape| self.rings(shape)));
            let all = Vec::from_iter(alike.clone().map(|shape| self.rings(shape)));
            let polygons = alike.filter(|shape| shape.kind == Kind::Polygon).map(|shape| self.rings(shape)[0]);
            if let Some([x, y]) = rings::first_within(polygons, &own) {
                return Err(format!(
                    "a closed line runs around the polygon at x = {x:.1}, y = {y:.1}, and may be a fence or a drawing's \
                     frame. Make a polygon of it. To leave all lines out, add skip = [\"lines\"] beside the file's name"
                ));
            }
            if let Some([x, y]) = rings::first_within(own.iter().map(|rings| rings[0]), &all) {
                return Err(format!(
                    "the closed line around x = {x:.1}, y = {y:.1} lies within another shape, and may be a hole in it. \
                     Make it one in a GIS, or delete it"
                ));
            }
        }
        Ok(())
    }

    fn rings(&self, shape: &Shape) -> Vec<&[super::Point]> {
        self.parts(shape).map(|part| &self.points[part]).collect()
    }
}
