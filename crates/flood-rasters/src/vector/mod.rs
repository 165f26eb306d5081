//! Lines and polygons, from GeoJSON, GeoPackages and shapefiles. Libraries parse each format, from bytes that come
//! through [`crate::files`].

mod areas;
mod bending;
mod features;
mod geojson;
mod geopackage;
mod placing;
mod polygons;
mod rings;
mod shapefile;
mod strips;

use std::collections::{BTreeSet, HashMap};
use std::io::Read;
use std::ops::Range;
use std::path::{Path, PathBuf};

pub use features::{Feature, Points};
pub use polygons::{Index, Polygons};

use crate::files::Bytes;
use crate::raster::System;
use crate::{Error, Result};

/// The command holds a layer's points, in 16 bytes each.
const POINTS_MAX: usize = 100_000_000;
/// How many names a message lists.
const LISTED_MAX: usize = 20;

/// An x and a y.
pub type Point = [f64; 2];

/// What to read of a file.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Request {
    /// The file.
    pub path: PathBuf,
    /// Which of a GeoPackage's layers.
    pub layer: Option<String>,
    /// The features that the scenario leaves out.
    pub skip: Vec<Skip>,
    /// The one property that is kept, in upper or lower case.
    pub property: Option<String>,
    /// The attributes that each [`Feature`] gets. With none, no features are made.
    pub fields: Vec<String>,
    /// Whether lines are of use, and heights are kept.
    pub wants_lines: bool,
}

impl Request {
    fn takes(&self, kind: Kind) -> bool {
        match kind {
            Kind::Point => !self.skip.contains(&Skip::Points),
            Kind::Line => !self.skip.contains(&Skip::Lines),
            Kind::Polygon | Kind::Outline => true,
        }
    }
}

/// Features that a key has no use for. They are refused, unless its `skip` names them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Skip {
    /// Single points.
    Points,
    /// Closed ones too.
    Lines,
}

/// What a shape is.
#[derive(Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Kind {
    /// An open or closed line.
    Line,
    /// An area with its holes.
    Polygon,
    /// A single point.
    Point,
    /// Closed lines that are taken for a polygon.
    Outline,
}

impl Kind {
    /// Whether it encloses any ground.
    pub fn has_an_area(self) -> bool {
        matches!(self, Kind::Polygon | Kind::Outline)
    }
}

/// The shapes of a file, in its order and its coordinates. A feature with no geometry is nowhere, and has none.
#[derive(Default)]
pub struct Layer {
    /// The points of all shapes.
    pub points: Vec<Point>,
    /// The height of each point, or NaN, if heights are kept.
    pub heights: Option<Vec<f64>>,
    /// Where each line or ring ends among the points.
    ends: Vec<u32>,
    /// The shapes, in the file's order.
    pub shapes: Vec<Shape>,
    /// The values that the property has, as text, each with its number.
    values: HashMap<String, u32>,
    /// The names of some of the file's properties, for messages.
    properties: BTreeSet<String>,
    /// Whether the property that was asked for is there.
    pub has_property: bool,
    /// The places of the request's fields that are there.
    pub fields_met: BTreeSet<usize>,
    rows: Vec<features::Row>,
    features: Vec<Feature>,
    /// The numbers of the features that have no geometry.
    pub nowhere: Vec<usize>,
    /// The size of the unit that the file states for heights.
    pub unit_of_heights_m: Option<f64>,
    /// The coordinate system that the file states.
    system: Option<System>,
    /// How messages name that statement, and say how to take it back.
    statement: [&'static str; 2],
    /// The files that were read, each with the hash of what it held.
    pub sources: Vec<(PathBuf, [u8; 32])>,
}

/// One or more points or lines, or the rings of a polygon.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct Shape {
    /// Its places among the layer's `ends`.
    parts: Range<u32>,
    /// What it is.
    pub kind: Kind,
    /// The number of its property's value, if it has one.
    pub value: Option<u32>,
}

/// Whether a file's name is that of lines or polygons, and not of a raster.
pub fn is_vector(file: &str) -> bool {
    let ending = file.rsplit('.').next().unwrap_or_default().to_ascii_lowercase();
    ["geojson", "geojsonl", "json", "gpkg", "shp"].contains(&ending.as_str())
}

impl Layer {
    /// `convert` is the advice for a file that is in no format known here.
    pub fn read(request: &Request, convert: &str) -> Result<Layer> {
        let (path, bytes) = (&request.path, Bytes::open(&request.path)?);
        let start = bytes.start(16).map_err(|error| Error::unreadable(path, error))?;
        let mut layer = Layer { heights: request.wants_lines.then(Vec::new), ..Layer::default() };
        match start {
            _ if start.starts_with(geopackage::MAGIC) => geopackage::read(&bytes, request, &mut layer)?,
            _ if request.layer.is_some() => {
                return Err(Error::in_file(path, "only a GeoPackage has layers. Leave `layer` out"));
            }
            _ if start.starts_with(shapefile::MAGIC) => shapefile::read(request, &mut layer)?,
            _ if start.starts_with(b"PK") => {
                return Err(Error::in_file(path, "it is a ZIP archive. Unpack it, and name the .shp or .gpkg in it"));
            }
            _ => layer
                .read_through(path, |layer, file| geojson::read(file, request, layer))?
                .map_err(|what| Error::in_file(path, format_args!("{what}. {convert}")))?,
        }
        if !request.fields.is_empty() {
            layer.gather_features(request);
        }
        layer.shapes.retain(|shape| request.takes(shape.kind));
        Ok(layer)
    }

    /// Has `read` read one of its files from the start, and notes that among its sources.
    fn read_through<T>(&mut self, path: &Path, read: impl FnOnce(&mut Layer, &mut dyn Read) -> T) -> Result<T> {
        let (outcome, hash) =
            Bytes::open(path)?.hashed(|file| read(self, file)).map_err(|error| Error::unreadable(path, error))?;
        self.sources.push((path.into(), hash));
        Ok(outcome)
    }

    /// The same, for a reader that needs all the bytes at once, of which there may be `most`.
    fn read_whole(&mut self, path: &Path, most: u64) -> Result<Vec<u8>> {
        let (len, mut bytes) = (Bytes::open(path)?.len(), Vec::new());
        if len > most || bytes.try_reserve_exact(len as usize).is_err() {
            let what = format!("it has {} MiB, which is too much to read", len >> 20);
            return Err(Error::in_file(path, format_args!("{what}. Export the layer again, clipped to the terrain")));
        }
        self.read_through(path, |_, file| file.read_to_end(&mut bytes))?
            .map_err(|error| Error::unreadable(path, error))?;
        Ok(bytes)
    }

    /// The places of the points of each of a shape's lines or rings.
    pub fn parts(&self, shape: &Shape) -> impl Iterator<Item = Range<usize>> {
        let start = |part: u32| part.checked_sub(1).map_or(0, |before| self.ends[before as usize] as usize);
        shape.parts.clone().map(move |part| start(part)..start(part + 1))
    }

    /// The values of the property, by their numbers.
    pub fn values(&self) -> Vec<&str> {
        let mut values = vec![""; self.values.len()];
        self.values.iter().for_each(|(value, &number)| values[number as usize] = value);
        values
    }

    /// The number of a value, if any shape has it.
    pub fn number_of(&self, value: &str) -> Option<u32> {
        self.values.get(value.trim()).copied()
    }

    /// The file's properties, for a message.
    pub fn properties(&self) -> String {
        listed(self.properties.iter())
    }

    /// Notes that the file has a property. Returns whether it is the one that was asked for.
    fn meet_property(&mut self, name: &str, request: &Request) -> bool {
        if self.properties.len() <= LISTED_MAX && !self.properties.contains(name) {
            self.properties.insert(name.to_owned());
        }
        let is_wanted = request.property.as_ref().is_some_and(|wanted| wanted.eq_ignore_ascii_case(name));
        self.has_property |= is_wanted;
        self.fields_met.extend(request.field(name));
        is_wanted
    }

    fn add_point(&mut self, point: Point, height: Option<f64>) -> Result<(), String> {
        if !point.iter().all(|at| at.abs() < 1e12) {
            return Err(format!("it has the point {point:?}, which is no place"));
        }
        if self.points.len() == POINTS_MAX {
            return Err(format!("it has over {POINTS_MAX} points. Clip it to the terrain, or simplify it"));
        }
        self.points.push(point);
        self.heights.iter_mut().for_each(|heights| heights.push(height.unwrap_or(f64::NAN)));
        Ok(())
    }

    /// Makes a line or a ring of the points that have been added since the last one, if there are any.
    fn end_part(&mut self) {
        if self.ends.last().copied().unwrap_or(0) as usize != self.points.len() {
            self.ends.push(self.points.len() as u32);
        }
    }

    /// Makes a shape of the parts that have been added since the last one, if there are any.
    fn end_shape(&mut self, kind: Kind) {
        let parts = self.shapes.last().map_or(0, |shape| shape.parts.end)..self.ends.len() as u32;
        self.shapes.extend((!parts.is_empty()).then_some(Shape { parts, kind, value: None }));
    }

    /// Forgets the shapes from one on, and all that has been added after them.
    fn truncate(&mut self, shapes: usize) {
        self.shapes.truncate(shapes);
        self.ends.truncate(self.shapes.last().map_or(0, |shape| shape.parts.end as usize));
        self.points.truncate(self.ends.last().copied().unwrap_or(0) as usize);
        self.heights.iter_mut().for_each(|heights| heights.truncate(self.points.len()));
    }

    /// Gives a value to the shapes from one on that have none. A shapefile can't tell empty text from no value, so none can.
    fn label(&mut self, first: usize, value: &str) {
        let value = value.trim();
        if value.is_empty() || first == self.shapes.len() {
            return;
        }
        let next = self.values.len() as u32;
        let number =
            self.values.get(value).copied().unwrap_or_else(|| *self.values.entry(value.into()).or_insert(next));
        self.shapes[first..].iter_mut().for_each(|shape| shape.value = shape.value.or(Some(number)));
    }
}

/// Some names in quotes, for a message.
pub fn listed(names: impl Iterator<Item = impl AsRef<str>>) -> String {
    let mut names =
        Vec::from_iter(names.take(LISTED_MAX + 1).map(|name| format!("{:?}", format!("{:.60}", name.as_ref()))));
    names.get_mut(LISTED_MAX).into_iter().for_each(|last| *last = "and more".to_owned());
    if names.is_empty() { "none".to_owned() } else { names.join(", ") }
}

/// An error in a file's contents.
fn damaged(path: &Path, what: impl std::fmt::Display) -> Error {
    Error::in_file(path, format_args!("it is damaged: {what}. Export it again"))
}
