//! GeoPackages. SQLite reads a copy in memory, so it opens no file, and leaves none beside the user's.

use std::io::Read;
use std::path::Path;

use geo_traits::{
    CoordTrait, Dimensions, GeometryCollectionTrait, GeometryTrait, GeometryType, LineStringTrait,
    MultiLineStringTrait, MultiPointTrait, MultiPolygonTrait, PointTrait, PolygonTrait,
};
use rusqlite::Connection;
use rusqlite::types::ValueRef;

use super::{Kind, Layer, Request, listed};
use crate::files::{self, Bytes};
use crate::raster::{Crs, System};
use crate::{Error, Result};

pub(super) const MAGIC: &[u8] = b"SQLite format 3\0";
/// How a journal begins while the database has pages of a change that is not complete.
const HOT_JOURNAL: &[u8] = &[0xd9, 0xd5, 0x05, 0xf9, 0x20, 0xa1, 0x63, 0xd7];
/// The most that SQLite takes in one piece.
const BYTES_MAX: u64 = 2000 << 20;
/// Where a database's header says how it is journalled. One in memory can't have a write-ahead log.
const JOURNAL_BYTES: [usize; 2] = [18, 19];
/// The codes of circular strings, compound curves and the shapes that are made of them.
const CURVES: std::ops::RangeInclusive<u32> = 8..=12;
const LAYERS: &str = "SELECT table_name, column_name, upper(geometry_type_name), srs_id FROM gpkg_geometry_columns \
                      ORDER BY table_name";

/// A layer's row in the list of layers.
struct Entry {
    table: String,
    column: String,
    kind: String,
    system: i64,
}

/// What stops the reading.
enum Fault {
    Database(rusqlite::Error),
    Contents(String),
}

impl From<rusqlite::Error> for Fault {
    fn from(error: rusqlite::Error) -> Fault {
        Fault::Database(error)
    }
}

pub(super) fn read(bytes: &Bytes, request: &Request, layer: &mut Layer) -> Result<()> {
    let path = &request.path;
    if bytes.len() > BYTES_MAX {
        let limit = format!("it is over {} MiB, the limit for a GeoPackage", BYTES_MAX >> 20);
        return Err(Error::in_file(path, format_args!("{limit}. Export only this layer, clipped to the terrain")));
    }
    check_journals(path)?;
    let open = |_: &mut Layer, file: &mut dyn Read| {
        let mut header = [0; 100];
        file.read_exact(&mut header)
            .map_err(|error| Fault::Contents(format!("it is damaged: {error}. Export it again")))?;
        JOURNAL_BYTES.into_iter().for_each(|at| header[at] = 1);
        let mut database = Connection::open_in_memory()?;
        database.deserialize_read_exact("main", header.chain(file), bytes.len() as usize, true)?;
        // A view may take any time, and has no order.
        database.set_db_config(rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_VIEW, false)?;
        Ok(database)
    };
    layer.read_through(path, open)?.and_then(|database| read_layer(&database, request, layer)).map_err(|fault| {
        match fault {
            Fault::Database(error) => {
                Error::in_file(path, format_args!("it can't be read as a GeoPackage: {error}. Export the layer again"))
            }
            Fault::Contents(what) => Error::in_file(path, what),
        }
    })
}

/// Refuses a database whose own file is not all of it. SQLite keeps the rest beside the file that a link leads to.
fn check_journals(path: &Path) -> Result<()> {
    let target = files::followed(path);
    for (ending, start) in [("wal", &[][..]), ("journal", HOT_JOURNAL)] {
        let log = target.with_file_name(format!("{}-{ending}", target.file_name().unwrap_or_default().display()));
        if files::is_file(&log) && Bytes::open(&log)?.start(8).is_ok_and(|it| !it.is_empty() && it.starts_with(start)) {
            let fix = "Close the program that has it open, such as QGIS. If none has, open and close it there";
            return Err(Error::in_file(path, format_args!("some of its edits are still in {}. {fix}", log.display())));
        }
    }
    Ok(())
}

fn read_layer(database: &Connection, request: &Request, layer: &mut Layer) -> Result<(), Fault> {
    let entry = choose(database, request)?;
    read_system(database, entry.system, layer)?;
    layer.statement = ["coordinate system", "If that is wrong, give it the right one with `ogr2ogr -a_srs`"];
    let quoted = |name: &str| format!("\"{}\"", name.replace('"', "\"\""));
    let (table, mut property) = (quoted(&entry.table), "NULL".to_owned());
    let (mut fields, mut more) = (Vec::new(), String::new());
    let mut columns = database.prepare("SELECT name FROM pragma_table_info(?)")?;
    for name in columns.query_map([&entry.table], |row| row.get(0))? {
        let name: String = name?;
        if name != entry.column && layer.meet_property(&name, request) {
            property = quoted(&name);
        }
        if let Some(field) = request.field(&name) {
            fields.push(field);
            more += &format!(", {}", quoted(&name));
        }
    }
    let query = format!("SELECT rowid, {}, {property}{more} FROM {table} ORDER BY rowid", quoted(&entry.column));
    let mut statement = database.prepare(&query)?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let (id, first): (i64, _) = (row.get(0)?, layer.shapes.len());
        let geometry = row.get_ref(1)?;
        if geometry != ValueRef::Null {
            add_blob(geometry.as_blob().unwrap_or_default(), layer)
                .map_err(|what| Fault::Contents(format!("feature {id}: {what}")))?;
        }
        layer.label(first, &as_text(row.get_ref(2)?));
        let values = fields.iter().zip(3..).map(|(&field, column)| Ok((field, as_text(row.get_ref(column)?))));
        layer.end_feature(first, request, values.collect::<rusqlite::Result<_>>()?);
    }
    Ok(())
}

fn as_text(value: ValueRef) -> String {
    match value {
        ValueRef::Integer(number) => number.to_string(),
        ValueRef::Real(number) => number.to_string(),
        ValueRef::Text(text) => String::from_utf8_lossy(text).into_owned(),
        ValueRef::Blob([]) | ValueRef::Null => String::new(),
        ValueRef::Blob(_) => "(binary data)".to_owned(),
    }
}

/// The layer that is named, or else the only one that can have what is wanted.
fn choose(database: &Connection, request: &Request) -> Result<Entry, Fault> {
    let entry = |row: &rusqlite::Row| {
        Ok(Entry { table: row.get(0)?, column: row.get(1)?, kind: row.get(2)?, system: row.get(3)? })
    };
    let mut entries: Vec<Entry> = database.prepare(LAYERS)?.query_map([], entry)?.collect::<Result<_, _>>()?;
    let all = listed(entries.iter().map(|entry| &entry.table));
    let may_be_areas = |entry: &Entry| !["POINT", "STRING", "CURVE"].iter().any(|kind| entry.kind.ends_with(kind));
    // Closed lines are polygons too, so a layer of lines will do where there is no other.
    let takes_lines = request.wants_lines || !entries.iter().any(may_be_areas);
    entries.retain(|entry| match &request.layer {
        Some(name) => name.eq_ignore_ascii_case(&entry.table),
        None if !request.fields.is_empty() => true,
        None => may_be_areas(entry) || (takes_lines && !entry.kind.ends_with("POINT")),
    });
    let what = match (&entries[..], &request.layer) {
        ([_], _) => return Ok(entries.swap_remove(0)),
        (_, Some(name)) => format!("it has no layer {name:.60?}. Its layers are: {all}"),
        ([], None) => {
            let wanted = if request.wants_lines { "lines or polygons" } else { "polygons" };
            format!("it has no layer of {wanted}. Its layers are: {all}")
        }
        ([first, ..], None) => {
            let names = listed(entries.iter().map(|entry| &entry.table));
            format!("it has the layers {names}. Choose one, as in {{ ..., layer = {:?} }}", first.table)
        }
    };
    Err(Fault::Contents(what))
}

fn read_system(database: &Connection, id: i64, layer: &mut Layer) -> Result<(), Fault> {
    let query = "SELECT srs_name, upper(organization), organization_coordsys_id, definition FROM gpkg_spatial_ref_sys \
                 WHERE srs_id = ?";
    let (name, authority, code, text): (String, String, i64, String) =
        database.query_row(query, [id], |row| Ok((row.get(0)?, row.get(1)?, row.get(2)?, row.get(3)?)))?;
    layer.unit_of_heights_m = Crs::from_text(&text).ok().and_then(|crs| crs.vertical.unit_m);
    layer.system = match u16::try_from(code) {
        // The standard has two such systems, and GDAL a third.
        _ if id <= 0 || name == "Undefined SRS" => None,
        Ok(code) if authority == "EPSG" => Some(System::Code(code)),
        _ => System::from_text(&text).map_err(Fault::Contents)?,
    };
    Ok(())
}

/// Adds a geometry: a header of 8 bytes, perhaps a box around it, and then well-known binary.
fn add_blob(blob: &[u8], layer: &mut Layer) -> Result<(), String> {
    let box_bytes = |flags: u8| [0, 32, 48, 48, 64].get(usize::from(flags >> 1 & 7));
    let binary = blob.get(3).filter(|_| blob.starts_with(b"GP")).and_then(|&flags| blob.get(8 + box_bytes(flags)?..));
    let binary = binary.ok_or("its geometry is damaged. Export it again")?;
    if let [order, a, b, c, d, ..] = *binary {
        let kind = if order == 0 { u32::from_be_bytes([a, b, c, d]) } else { u32::from_le_bytes([a, b, c, d]) };
        if CURVES.contains(&(kind % 1000)) {
            let command = "ogr2ogr -nlt CONVERT_TO_LINEAR straight.gpkg";
            return Err(format!(
                "it has a type for curves. Make a copy with straight sides: `{command}`, then this file"
            ));
        }
    }
    let geometry = wkb::reader::read_wkb(binary);
    add(&geometry.map_err(|error| format!("its geometry is damaged: {error}. Export it again"))?, layer)
}

fn add(geometry: &impl GeometryTrait<T = f64>, layer: &mut Layer) -> Result<(), String> {
    match geometry.as_type() {
        GeometryType::LineString(line) => add_part(line, layer)?,
        GeometryType::MultiLineString(lines) => lines.line_strings().try_for_each(|line| add_part(&line, layer))?,
        GeometryType::Polygon(polygon) => add_polygon(polygon, layer)?,
        GeometryType::MultiPolygon(polygons) => polygons.polygons().try_for_each(|it| add_polygon(&it, layer))?,
        GeometryType::GeometryCollection(all) => all.geometries().try_for_each(|it| add(&it, layer))?,
        GeometryType::Point(point) => add_point(point, layer)?,
        GeometryType::MultiPoint(points) => points.points().try_for_each(|it| add_point(&it, layer))?,
        _ => return Err("it is no point, line or polygon. Export it as one".to_owned()),
    }
    layer.end_shape(Kind::Line);
    Ok(())
}

fn add_point(point: &impl PointTrait<T = f64>, layer: &mut Layer) -> Result<(), String> {
    point.coord().map_or(Ok(()), |at| layer.add_point([at.x(), at.y()], None))?;
    layer.end_part();
    layer.end_shape(Kind::Point);
    Ok(())
}

fn add_polygon(polygon: &impl PolygonTrait<T = f64>, layer: &mut Layer) -> Result<(), String> {
    polygon.exterior().into_iter().chain(polygon.interiors()).try_for_each(|ring| add_part(&ring, layer))?;
    layer.end_shape(Kind::Polygon);
    Ok(())
}

fn add_part(line: &impl LineStringTrait<T = f64>, layer: &mut Layer) -> Result<(), String> {
    for point in line.coords() {
        let has_height = matches!(point.dim(), Dimensions::Xyz | Dimensions::Xyzm);
        layer.add_point([point.x(), point.y()], point.nth(2).filter(|_| has_height))?;
    }
    layer.end_part();
    Ok(())
}
