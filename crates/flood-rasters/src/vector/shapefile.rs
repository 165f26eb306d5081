//! Shapefiles: the shapes in the `.shp`, their places in the `.shx`, their properties in the `.dbf`, its encoding in the
//! `.cpg`, and the coordinate system in the `.prj`.

use std::io::Cursor;
use std::path::{Path, PathBuf};

use encoding_rs::Encoding;
use shapefile::dbase::encoding::{DynEncoding, EncodingRs, UnicodeLossy};
use shapefile::dbase::{self, CodePageMark, FieldIndex, FieldValue};
use shapefile::record::traits::HasXY;
use shapefile::{PolygonRing, Shape, ShapeReader};

use super::{Kind, Layer, Request, damaged, rings};
use crate::raster::{Crs, System};
use crate::{Error, Result, files, text};

pub(super) const MAGIC: &[u8] = &9994_u32.to_be_bytes();
/// Where a `.dbf` names its encoding.
const ENCODING_BYTE: usize = 29;
/// The format's offsets reach no further.
const BYTES_MAX: u64 = 8 << 30;
const TEXT_BYTES_MAX: u64 = 1 << 20;

/// The header of the `.shp`, and likewise of the `.shx`.
const HEADER_BYTES: usize = 100;
/// Where that has the least y of all points, and the greatest.
const Y_BYTES: [usize; 2] = [44, 60];
const ZEROS: &str = "it has zeros in place of a record, as after a copy that broke off";

type Table<'a> = dbase::File<Cursor<&'a [u8]>>;

pub(super) fn read(request: &Request, layer: &mut Layer) -> Result<()> {
    let path = &request.path;
    let [shx, dbf, cpg, prj] = ["shx", "dbf", "cpg", "prj"].map(|ending| {
        let paths = [ending.to_owned(), ending.to_ascii_uppercase()].map(|ending| path.with_extension(ending));
        paths.into_iter().find(|path| files::is_file(path))
    });
    if let Some(prj) = &prj {
        let text = text::lossy(&layer.read_whole(prj, TEXT_BYTES_MAX)?).to_string();
        layer.system = System::from_text(&text).map_err(|what| Error::in_file(prj, what))?;
        layer.unit_of_heights_m = Crs::from_text(&text).ok().and_then(|crs| crs.vertical.unit_m);
        layer.statement = [".prj", "If its numbers are the terrain's x and y, delete its .prj"];
    }
    if dbf.is_none() && (request.property.is_some() && !request.wants_lines || request.fields.len() > 1) {
        return Err(Error::in_file(path, "its .dbf, which has its properties, is missing. Put that beside it"));
    }
    let rows = dbf.as_ref().map(|dbf| layer.read_whole(dbf, BYTES_MAX)).transpose()?.unwrap_or_default();
    let mut table = dbf.map(|dbf| Ok::<_, Error>((open_table((&dbf, &rows), cpg, layer)?, dbf))).transpose()?;
    let widths = table.iter().flat_map(|(table, _)| table.fields()).map(|field| usize::from(field.length()));
    let places = Vec::from_iter(widths.scan(1, |end, width| Some(std::mem::replace(end, *end + width)..*end)));
    let fields = table.iter().flat_map(|(table, _)| table.fields()).enumerate();
    let others =
        Vec::from_iter(fields.clone().filter_map(|(at, it)| Some((request.field(it.name())?, FieldIndex(at)))));
    let wanted = Vec::from_iter(fields.filter(|(_, field)| layer.meet_property(field.name(), request)));
    let field = wanted.first().map(|(index, _)| FieldIndex(*index));

    let shapes = layer.read_whole(path, BYTES_MAX)?;
    let index = shx.as_ref().map(|shx| layer.read_whole(shx, BYTES_MAX)).transpose()?;
    let reader = match &index {
        Some(index) => ShapeReader::with_shx(Cursor::new(&shapes), Cursor::new(index)),
        None => ShapeReader::new(Cursor::new(&shapes)),
    };
    let mut reader = reader.map_err(|error| damaged(path, error))?;
    for start in starts(&shapes, index.as_deref()) {
        match &shx {
            Some(shx) if start == 0 => return Err(damaged(shx, ZEROS)),
            _ if length_at(&shapes, start + 4) == Some(0) => return Err(damaged(path, ZEROS)),
            _ => {}
        }
    }
    let (listed, mut count) = (reader.shape_count().ok(), 0);
    let mut add_next = |shape: Result<Shape, shapefile::Error>| {
        let (first, number) = (layer.shapes.len(), count);
        count += 1;
        let shape = shape.map_err(|error| damaged(path, format_args!("feature {number}: {error}")))?;
        add(&shape, layer).map_err(|what| Error::in_file(path, format_args!("feature {number}: {what}")))?;
        let Some((table, dbf)) = &mut table else { return Ok(()) };
        let mut record = table.record(number).ok_or_else(|| damaged(dbf, "it has fewer rows than there are shapes"))?;
        if record.is_deleted().map_err(|error| damaged(dbf, error))? {
            layer.truncate(first);
            return Ok(());
        }
        let row = row(&rows, number).ok_or_else(|| damaged(dbf, ZEROS))?;
        let mut text = |field: FieldIndex, must_be_sound: bool| {
            let value = record.read_field(field).map_err(|error| damaged(dbf, error))?;
            let text = as_text(value, row.get(places[field.0].clone()).unwrap_or_default());
            if text.contains(char::REPLACEMENT_CHARACTER) && must_be_sound {
                let fix = "Name its encoding in a .cpg beside it, such as 1252, or copy the layer with `ogr2ogr -lco ENCODING=UTF-8`";
                return Err(Error::in_file(dbf, format_args!("the text `{text:.40}` can't be decoded. {fix}")));
            }
            Ok(text)
        };
        if let Some(field) = field {
            // A garbled class would get the default. A line's garbled name can only fail to be found.
            layer.label(first, &text(field, !request.wants_lines)?);
        }
        let values = others.iter().map(|&(place, field)| Ok((place, text(field, true)?)));
        layer.end_feature(first, request, values.collect::<Result<_>>()?);
        Ok(())
    };
    // An edit in place moves a shape to the file's end, after which the library's own iterator stops.
    match listed {
        Some(listed) => (0..listed).map_while(|number| reader.read_nth_shape(number)).try_for_each(&mut add_next)?,
        None => reader.iter_shapes().try_for_each(&mut add_next)?,
    }
    let [south, north] = Y_BYTES.map(|at| shapes[at..].first_chunk().map_or(0.0, |bytes| f64::from_le_bytes(*bytes)));
    if layer.points.last().is_some_and(|&[_, y]| y == 0.0 && (south > 0.0 || north < 0.0)) {
        return Err(damaged(path, ZEROS));
    }
    match table {
        Some((table, dbf)) if table.num_records() != count => {
            Err(damaged(&dbf, "it has more rows than there are shapes"))
        }
        _ => Ok(()),
    }
}

/// The bytes that an offset or a length stands for.
fn length_at(bytes: &[u8], at: usize) -> Option<usize> {
    Some(2 * u32::from_be_bytes(*bytes.get(at..)?.first_chunk()?) as usize)
}

/// Where each record of the `.shp` begins. The library reads one of zeros as a feature with no geometry.
fn starts(shapes: &[u8], index: Option<&[u8]>) -> Vec<usize> {
    let end = |file: &[u8]| length_at(file, 24).unwrap_or_default().min(file.len());
    let next = |start: &usize| Some(start + 8 + length_at(shapes, start + 4).filter(|length| *length > 0)?);
    match index {
        Some(index) => (HEADER_BYTES..end(index)).step_by(8).filter_map(|at| length_at(index, at)).collect(),
        None => std::iter::successors(Some(HEADER_BYTES), next).take_while(|start| *start < end(shapes)).collect(),
    }
}

/// The bytes of a row of the `.dbf`, unless zeros have taken their place, or that of their end and of the file's last mark.
fn row(table: &[u8], number: usize) -> Option<&[u8]> {
    let size = |at: usize| Some(usize::from(u16::from_le_bytes(*table.get(at..)?.first_chunk()?)));
    let (row, rest) = table.get(size(8)? + number * size(10)?..)?.split_at_checked(size(10)?)?;
    Some(row).filter(|row| row.iter().any(|&byte| byte != 0) && (row.last(), rest) != (Some(&0), &[0]))
}

fn open_table<'a>((dbf, bytes): (&Path, &'a [u8]), cpg: Option<PathBuf>, layer: &mut Layer) -> Result<Table<'a>> {
    let name = cpg.map(|cpg| layer.read_whole(&cpg, TEXT_BYTES_MAX)).transpose()?.unwrap_or_default();
    let name = text::lossy(&name).trim().to_ascii_uppercase();
    // QGIS writes `System` for its computer's own encoding.
    let names_none = ["", "SYSTEM", "ANSI", "OEM"].contains(&&*name) || name.starts_with("LDID/");
    let encoding = if names_none { bytes.get(ENCODING_BYTE).and_then(|&mark| marked(mark)) } else { named(&name) };
    // As in GDAL, text in no known encoding is taken as it is.
    let encoding = encoding.unwrap_or(UnicodeLossy.into());
    dbase::File::open_with_encoding(Cursor::new(bytes), encoding).map_err(|error| damaged(dbf, error))
}

/// The encoding that a `.dbf` has a number for.
fn marked(mark: u8) -> Option<DynEncoding> {
    match (mark, CodePageMark::from(mark)) {
        // GDAL and ArcGIS mark Western text so, which the library doesn't know.
        (0x57..=0x59, _) => CodePageMark::CP1252.to_encoding(),
        (_, CodePageMark::Undefined | CodePageMark::Invalid) => None,
        (_, known) => known.to_encoding(),
    }
}

/// The encoding that a `.cpg` names.
fn named(name: &str) -> Option<DynEncoding> {
    let number = ["ANSI", "OEM", "CP", "IBM", "ISO", "WIN", " ", "-"]
        .iter()
        .fold(name, |rest, word| rest.trim_start_matches(word));
    let encoding = match (number.strip_prefix("8859"), number.parse()) {
        (_, Ok(437)) => return CodePageMark::CP437.to_encoding(),
        (_, Ok(850)) => return CodePageMark::CP850.to_encoding(),
        (_, Ok(852)) => return CodePageMark::CP852.to_encoding(),
        (_, Ok(861)) => return CodePageMark::CP861.to_encoding(),
        (_, Ok(865)) => return CodePageMark::CP865.to_encoding(),
        (Some(part), _) => Encoding::for_label(format!("iso-8859-{}", part.trim_start_matches(['-', '_'])).as_bytes()),
        (None, Ok(page)) => codepage::to_encoding(page),
        (None, Err(_)) => Encoding::for_label(name.replace("LATIN-", "LATIN").as_bytes()),
    };
    encoding.map(|it| EncodingRs::from(it).into())
}

/// A value that has been read from the bytes `written`.
fn as_text(value: FieldValue, written: &[u8]) -> String {
    let day = |date: dbase::Date| format!("{:04}-{:02}-{:02}", date.year(), date.month(), date.day());
    // A float has too few digits for a long name.
    let whole = || str::from_utf8(written).ok()?.trim().parse::<i128>().ok();
    let text = match value {
        FieldValue::Character(text) => text,
        FieldValue::Memo(text) => Some(text),
        FieldValue::Numeric(number) => {
            number.map(|it| whole().filter(|&whole| whole as f64 == it).map_or(it.to_string(), |it| it.to_string()))
        }
        FieldValue::Double(number) | FieldValue::Currency(number) => Some(number.to_string()),
        FieldValue::Float(number) => number.map(|it| it.to_string()),
        FieldValue::Integer(number) => Some(number.to_string()),
        FieldValue::Logical(is_true) => is_true.map(|it| it.to_string()),
        FieldValue::Date(date) => date.map(day),
        FieldValue::DateTime(it) => {
            let time = it.time();
            Some(format!("{}T{:02}:{:02}:{:02}", day(it.date()), time.hours(), time.minutes(), time.seconds()))
        }
    };
    text.unwrap_or_default()
}

fn add(shape: &Shape, layer: &mut Layer) -> Result<(), String> {
    let first = layer.shapes.len();
    match shape {
        Shape::Polyline(it) => add_parts(it.parts().iter().map(Vec::as_slice), |_| None, layer)?,
        Shape::PolylineM(it) => add_parts(it.parts().iter().map(Vec::as_slice), |_| None, layer)?,
        Shape::PolylineZ(it) => add_parts(it.parts().iter().map(Vec::as_slice), |point| Some(point.z), layer)?,
        Shape::Polygon(it) => add_parts(it.rings().iter().map(PolygonRing::points), |_| None, layer)?,
        Shape::PolygonM(it) => add_parts(it.rings().iter().map(PolygonRing::points), |_| None, layer)?,
        Shape::PolygonZ(it) => add_parts(it.rings().iter().map(PolygonRing::points), |point| Some(point.z), layer)?,
        Shape::Multipatch(_) => return Err("it is a solid. Export its footprint as a polygon".to_owned()),
        Shape::Point(it) => add_parts([std::slice::from_ref(it)].into_iter(), |_| None, layer)?,
        Shape::PointM(it) => add_parts([std::slice::from_ref(it)].into_iter(), |_| None, layer)?,
        Shape::PointZ(it) => add_parts([std::slice::from_ref(it)].into_iter(), |_| None, layer)?,
        Shape::Multipoint(it) => add_parts([it.points()].into_iter(), |_| None, layer)?,
        Shape::MultipointM(it) => add_parts([it.points()].into_iter(), |_| None, layer)?,
        Shape::MultipointZ(it) => add_parts([it.points()].into_iter(), |_| None, layer)?,
        Shape::NullShape => {}
    }
    layer.end_shape(match shape {
        Shape::Polygon(_) | Shape::PolygonM(_) | Shape::PolygonZ(_) => Kind::Polygon,
        Shape::Polyline(_) | Shape::PolylineM(_) | Shape::PolylineZ(_) => Kind::Line,
        _ => Kind::Point,
    });
    if layer.shapes.get(first).is_some_and(|shape| shape.kind == Kind::Polygon && shape.parts.len() > 1) {
        split_into_polygons(first, layer)?;
    }
    Ok(())
}

/// Replaces the last shape, which has all the rings of a feature, by one for each of its polygons.
fn split_into_polygons(last: usize, layer: &mut Layer) -> Result<(), String> {
    let height = |at: usize| layer.heights.as_ref().map(|heights| heights[at]);
    let parts = Vec::from_iter(layer.parts(&layer.shapes[last]));
    let polygons = rings::into_polygons(&Vec::from_iter(parts.iter().map(|part| &layer.points[part.clone()])));
    let rings =
        Vec::from_iter(parts.into_iter().map(|part| Vec::from_iter(part.map(|at| (layer.points[at], height(at))))));
    layer.truncate(last);
    for polygon in polygons {
        for ring in polygon {
            rings[ring].iter().try_for_each(|&(point, height)| layer.add_point(point, height))?;
            layer.end_part();
        }
        layer.end_shape(Kind::Polygon);
    }
    Ok(())
}

fn add_parts<'a, P: HasXY + 'a>(
    parts: impl Iterator<Item = &'a [P]>,
    height: fn(&P) -> Option<f64>,
    layer: &mut Layer,
) -> Result<(), String> {
    for part in parts {
        part.iter().try_for_each(|point| layer.add_point([point.x(), point.y()], height(point)))?;
        layer.end_part();
    }
    Ok(())
}
