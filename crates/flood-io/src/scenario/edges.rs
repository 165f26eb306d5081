//! What a scenario says of the terrain's outline: `edges`, `[[boundary]]` and `[[level]]`. The solver finds the faces.

use serde::Deserialize;
use toml::{Spanned, Value};

use super::document::{Document, Keys, Line, Number};
use super::inputs::{Inputs, number};
use super::level_points::{self, LevelPoint, PointKeys};
use super::lines::plane::{distance, foot};
use super::{Face, Scenario};
use crate::table::{self, DISCHARGE, LEVEL};
use crate::{Cell, Edge, Grid, Result, Series, Window};

/// A line along the outline is at most this many times as long as the raster's border.
const LONGEST_LINE: f64 = 50.0;
const SLOPES: std::ops::RangeInclusive<f64> = 1e-7..=1.0;

/// What water does at the parts of the outline that no table names.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Edges {
    /// It flows out.
    Free,
    /// It meets a wall.
    Closed,
}

/// A part of the outline, as a table names it.
#[derive(Debug, Clone, PartialEq)]
pub enum Stretch {
    /// By `edge`, `from` and `to`.
    Edge {
        /// The side of the grid.
        edge: Edge,
        /// The grid's outermost cells along the stretch: one row or one column.
        cells: Window,
        /// Whether it has neither `from` nor `to`.
        is_whole: bool,
    },
    /// By a `line`. Its points are in cells east and south of the grid's north-west corner, and may be off the grid.
    Line(Vec<[f64; 2]>),
}

/// What lies beyond a `[[boundary]]`.
#[derive(Debug, Clone, PartialEq)]
pub enum Beyond {
    /// A wall.
    Closed,
    /// More of the same bed.
    Free,
    /// Uniform flow on this friction slope.
    Slope(f64),
    /// A rating: two or more rows of a level and the discharge through the whole stretch. Levels rise, and discharges
    /// never fall.
    Rating(Vec<[f64; 2]>),
}

/// A stretch that overrides `edges`.
#[derive(Debug, Clone)]
pub struct Boundary {
    /// Where.
    pub stretch: Stretch,
    /// What water does there.
    pub kind: Beyond,
}

/// A stretch beyond which the water stands at a given level.
#[derive(Debug, Clone)]
pub struct LevelBoundary {
    /// Where.
    pub stretch: Stretch,
    /// The water's height, on the terrain's datum. With `points`, it is the highest of theirs.
    pub level_m: Series,
    /// The places along it whose levels are given, if it has no one level.
    pub points: Vec<LevelPoint>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Kind {
    Free,
    Closed,
    Rating,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct BoundaryKeys {
    edge: Option<Spanned<Edge>>,
    from: Option<f64>,
    to: Option<f64>,
    line: Option<Line>,
    kind: Spanned<Kind>,
    slope: Option<Number>,
    rating: Option<Spanned<Value>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct LevelKeys {
    edge: Option<Spanned<Edge>>,
    from: Option<f64>,
    to: Option<f64>,
    line: Option<Line>,
    level_m: Option<Spanned<Value>>,
    points: Option<Spanned<Vec<PointKeys>>>,
}

/// The keys that say where a table is: `edge`, `from` and `to`, and `line`.
type Place<'a> = (&'a Option<Spanned<Edge>>, [Option<f64>; 2], &'a mut Option<Line>);

impl Stretch {
    /// Some of the grid's outermost cells on one side.
    pub fn of_cells(edge: Edge, cells: Window) -> Stretch {
        Stretch::Edge { edge, cells, is_whole: false }
    }

    /// Whether it names a cell's face on the raster's border by `edge`, or has a line within a cell of it.
    fn has(&self, side: Option<Edge>, face: &Face) -> bool {
        match self {
            Stretch::Edge { edge, cells, .. } => Some(*edge) == side && cells.index_of(face.cell()).is_some(),
            Stretch::Line(line) => {
                let [across, along] = if face.is_south { [0.5, 1.0] } else { [1.0, 0.5] };
                let middle = [face.col as f64 + across, face.row as f64 + along];
                line.array_windows().any(|&ends| distance(foot(ends, middle), middle) < 1.0)
            }
        }
    }
}

impl Scenario {
    pub(super) fn read_edges(&mut self, document: &Document, keys: &mut Keys, inputs: &mut Inputs) -> Result<()> {
        (self.edges, self.edges_are_stated) = (keys.edges.unwrap_or(self.edges), keys.edges.is_some());
        let grid = *self.terrain.grid();
        for table in &mut keys.level {
            let at = Spanned::new(table.span(), ());
            let LevelKeys { edge, from, to, line, level_m, points } = table.get_mut();
            let earlier = self.levels.iter().map(|other| &other.stretch);
            let value = Spanned::new(level_m.as_ref().map_or(at.span(), Spanned::span), ());
            let stretch = stretch(inputs, &grid, ("[[level]]", &value), (edge, [*from, *to], line), earlier)?;
            let (points, level_m) = match (level_m, points) {
                (Some(level_m), None) => (Vec::new(), inputs.series(level_m, &LEVEL)?),
                (None, Some(points)) => level_points::read(inputs, &grid, points)?,
                _ => return Err(document.error(&at, "a [[level]] needs either `level_m` or `points`")),
            };
            self.levels.push(LevelBoundary { stretch, level_m, points });
        }
        for BoundaryKeys { edge, from, to, line, kind, slope, rating } in &mut keys.boundary {
            let earlier = self.boundaries.iter().map(|other| &other.stretch);
            let stretch = stretch(inputs, &grid, ("[[boundary]]", kind), (edge, [*from, *to], line), earlier)?;
            let kind = match (kind.get_ref(), document.optional("slope", slope, SLOPES)?, rating) {
                (Kind::Closed, None, None) => Beyond::Closed,
                (Kind::Free, slope, None) => slope.map_or(Beyond::Free, Beyond::Slope),
                (Kind::Rating, None, Some(rating)) => Beyond::Rating(read_rating(inputs, rating)?),
                _ => {
                    let rule = "a `slope` goes only with kind = \"free\", and a `rating` with kind = \"rating\", which needs one";
                    return Err(document.error(kind, rule));
                }
            };
            self.boundaries.push(Boundary { stretch, kind });
        }
        Ok(())
    }

    /// Whether water could pass a face if it were on the outline of the terrain.
    pub(super) fn is_open_beyond(&self, face: &Face) -> bool {
        let side = match face.is_south {
            _ if self.terrain.grid().surrounds(face) => None,
            true => Some(if face.row < 0 { Edge::North } else { Edge::South }),
            false => Some(if face.col < 0 { Edge::West } else { Edge::East }),
        };
        let boundary = self.boundaries.iter().find(|boundary| boundary.stretch.has(side, face));
        self.levels.iter().any(|level| level.stretch.has(side, face))
            || boundary.map_or(self.edges == Edges::Free, |boundary| boundary.kind != Beyond::Closed)
    }
}

/// The stretch of a table, which is known by its name and one of its values. It must not be in an `earlier` one.
fn stretch<'a, T>(
    inputs: &mut Inputs,
    grid: &Grid,
    (table, at): (&str, &Spanned<T>),
    place: Place<'_>,
    mut earlier: impl Iterator<Item = &'a Stretch>,
) -> Result<Stretch> {
    let document = inputs.document;
    match place {
        (Some(written), ends, None) => {
            let edge = *written.get_ref();
            let cells = cells_between(grid, edge, ends).ok_or_else(|| {
                let along = "`from` and `to` are x on the north and south edges, and y on the others";
                document
                    .error(written, format!("this stretch has no cell. {along}. The terrain spans {}", grid.extent()))
            })?;
            if earlier.any(|it| matches!(it, Stretch::Edge { edge: side, cells: other, .. } if *side == edge && other.overlap(cells).is_some())) {
                return Err(document.error(written, "this stretch overlaps an earlier one. Part them with `from` and `to`"));
            }
            Ok(Stretch::Edge { edge, cells, is_whole: ends == [None; 2] })
        }
        (None, [None, None], Some(line)) => {
            inputs.read_line(line, grid)?;
            let points = pairs(document, &format!("a {table}"), line)?;
            let mut cells = Vec::from_iter(points.iter().map(|&point| grid.in_cells(point)));
            cells.dedup();
            let length: f64 = cells.array_windows().map(|&[from, to]| distance(from, to)).sum();
            let border = 2.0 * (grid.rows + grid.cols) as f64;
            if length > 0.0 && length <= (LONGEST_LINE * border).max(1e6) {
                return Ok(Stretch::Line(cells));
            }
            let fix = format!("Draw it along the outline of the terrain, which spans {}", grid.extent());
            Err(document.error(line, format_args!("the `line` of a {table} is {length:.0} cells long. {fix}")))
        }
        _ => {
            Err(document
                .error(at, format_args!("a {table} needs either a `line`, or an `edge` with any `from` and `to`")))
        }
    }
}

/// An edge's outermost cells whose centres lie between `from` and `to`, if there are any.
fn cells_between(grid: &Grid, edge: Edge, [from, to]: [Option<f64>; 2]) -> Option<Window> {
    let (from, to) = (from.unwrap_or(f64::NEG_INFINITY), to.unwrap_or(f64::INFINITY));
    let inside = |at: f64| (from..=to).contains(&at) || (to..=from).contains(&at);
    let rows = || (0..grid.rows).filter(|&row| inside(grid.centre(Cell { row, col: 0 }).1));
    let cols = || (0..grid.cols).filter(|&col| inside(grid.centre(Cell { row: 0, col }).0));
    match edge {
        Edge::North => cols().next().map(|col| Window::new(0, col, 1, cols().count())),
        Edge::South => cols().next().map(|col| Window::new(grid.rows - 1, col, 1, cols().count())),
        Edge::West => rows().next().map(|row| Window::new(row, 0, rows().count(), 1)),
        Edge::East => rows().next().map(|row| Window::new(row, grid.cols - 1, rows().count(), 1)),
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RatingFile {
    file: String,
    offset_m: Option<f64>,
}

impl RatingFile {
    fn read(&self, inputs: &mut Inputs, at: &Spanned<Value>) -> Result<Vec<[f64; 2]>> {
        let (rows, datum) = table::rating::read(&inputs.file(at, "rating", &self.file)?, self.offset_m)?;
        inputs.meet_datum(at, "rating", datum).map(|()| rows)
    }
}

/// The rows of a `rating`, which are in the scenario or in a file.
fn read_rating(inputs: &mut Inputs, rating: &Spanned<Value>) -> Result<Vec<[f64; 2]>> {
    let document = inputs.document;
    let refuse = |what: String| document.error(rating, format_args!("`rating` {what}"));
    let row = |row: &Value| match row.as_array()?.as_slice() {
        [level_m, m3_s] => Some([number(level_m)?, number(m3_s)?]),
        _ => None,
    };
    let rows = match rating.get_ref() {
        Value::String(file) => Some(RatingFile { file: file.clone(), offset_m: None }.read(inputs, rating)?),
        keys @ Value::Table(_) => Some(inputs.keys::<RatingFile>(rating, keys, "rating")?.read(inputs, rating)?),
        rows => rows.as_array().and_then(|rows| rows.iter().map(row).collect()),
    };
    let forms = "takes two or more rows of a level in metres and m³/s, such as [[19.4, 0], [22, 200]], or a CSV's path";
    let mut rows = rows.unwrap_or_default();
    // A rating that was joined from segments repeats the rows where they meet.
    rows.dedup();
    if rows.len() < 2 {
        return Err(refuse(forms.to_owned()));
    }
    if rows.is_sorted_by(|a, b| a[0] > b[0]) {
        rows.reverse();
    }
    for row in &rows {
        for (value, quantity) in row.iter().zip([&LEVEL, &DISCHARGE]) {
            document.within(rating, "rating", *value, quantity.range[0]..=quantity.range[1])?;
        }
    }
    match rows.array_windows().find(|[a, b]| a[0] >= b[0] || a[1] > b[1]) {
        Some([a, b]) => {
            Err(refuse(format!("has {b:?} after {a:?}. Its levels must rise, and its discharges must not fall")))
        }
        None => Ok(rows),
    }
}

/// A line's points, wherever they are.
pub(super) fn pairs(document: &Document, what: &str, line: &Line) -> Result<Vec<[f64; 2]>> {
    let points: Vec<Vec<f64>> = line.get_ref().clone().try_into().map_err(|_| {
        document
            .error(line, format_args!("{what} needs a `line` of points, such as [[5, 20], [5, 100]], or a file's path"))
    })?;
    let pair = |point: &Vec<f64>| match point[..] {
        [x, y] => Ok([x, y]),
        _ => Err(document.error(line, format_args!("{what} has the point {point:?}. Write each as [x, y]"))),
    };
    points.iter().map(pair).collect()
}

/// A line's points, which must be on the grid.
pub(super) fn points(document: &Document, grid: &Grid, what: &str, line: &Line) -> Result<Vec<[f64; 2]>> {
    let points = pairs(document, what, line)?;
    match points.iter().find(|&&[x, y]| grid.cell_at(x, y).is_none()) {
        Some(&[x, y]) => Err(document.error(line, outside(grid, what, x, y))),
        None => Ok(points),
    }
}

/// The message for a point that is off the grid.
pub(super) fn outside(grid: &Grid, what: &str, x: f64, y: f64) -> String {
    let fix = if grid.cell_at(y, x).is_some() { "Swap x and y" } else { "Use its coordinate system" };
    format!("{what}, at x = {x}, y = {y}, is outside the terrain, which spans {}. {fix}", grid.extent())
}
