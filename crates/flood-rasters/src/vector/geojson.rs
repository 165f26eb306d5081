//! GeoJSON, read as a stream, so that a file of a million features takes only the memory of their points.

use std::fmt;
use std::io::{BufReader, Read};

use encoding_rs_io::DecodeReaderBytesBuilder;
use serde::de::{DeserializeSeed, Deserializer, Error, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::Value as Json;

use super::{Kind, Layer, Request};
use crate::raster::{Crs, System};

/// The OGC's names for longitude and latitude on a datum, with their EPSG codes.
const OGC_SYSTEMS: [(&str, u16); 4] = [("CRS84", 4326), ("CRS84H", 4326), ("CRS83", 4269), ("CRS27", 4267)];
const DELETE_CRS: &str = "If its numbers are the terrain's x and y, delete its `crs`";
/// How ArcGIS says that it has sent only some of the features.
const EXCEEDED: &str = "exceededTransferLimit";

/// Reads one object, or one on each line.
pub(super) fn read(file: &mut dyn Read, request: &Request, layer: &mut Layer) -> Result<(), String> {
    let mut decoder = DecodeReaderBytesBuilder::new();
    let text = decoder.encoding(Some(encoding_rs::UTF_8)).bom_override(true).strip_bom(true).build(file);
    let mut json = serde_json::Deserializer::from_reader(BufReader::with_capacity(1 << 16, text));
    let mut reader = Reader { layer, request, systems: Vec::new(), features: 0, is_cut_by: None };
    loop {
        let read = Seed(Objects(&mut reader)).deserialize(&mut json);
        read.map_err(|error| format!("it is not GeoJSON, a GeoPackage or a shapefile: {error}"))?;
        if json.end().is_ok() {
            break;
        }
    }
    let Reader { systems, is_cut_by, .. } = reader;
    if let Some(key) = is_cut_by {
        let fix = "If it has all that is needed, delete that key. Otherwise download the rest";
        return Err(format!("its `{key}` says that a server has cut it short. {fix}"));
    }
    let [crs, others @ ..] = &systems[..] else { return Ok(()) };
    if others.iter().any(|other| other != crs && (code(other) != code(crs) || code(crs).is_none())) {
        return Err("its features have different `crs`".to_owned());
    }
    let vertical = crs["properties"]["name"].as_str().and_then(|name| name.splitn(3, ',').nth(2)?.rsplit(':').next());
    layer.unit_of_heights_m = vertical.and_then(|code| Crs::of_heights(code.parse().ok()?).vertical.unit_m);
    let unknown = || format!("its `crs`, {:.100}, is not known here. {DELETE_CRS}", crs.to_string());
    let spelled = || System::from_text(crs["properties"]["name"].as_str()?).ok()?;
    let system = code(crs).map(System::Code).or_else(spelled).ok_or_else(unknown)?;
    (layer.system, layer.statement) = (Some(system), ["`crs`", DELETE_CRS]);
    Ok(())
}

/// The EPSG code of a `crs`, whose name is a URN, a URL or `EPSG:` and a code. A compound one has the horizontal first.
fn code(crs: &Json) -> Option<u16> {
    let Some(name) = crs["properties"]["name"].as_str() else {
        return crs["properties"]["code"].as_u64().filter(|_| crs["type"] == "EPSG")?.try_into().ok();
    };
    let name = name.to_ascii_uppercase();
    let name = name.split(',').find(|part| !part.ends_with(":CRS"))?;
    let last = name.rsplit([':', '/', '#']).next()?;
    let ogc = OGC_SYSTEMS.into_iter().find(|(known, _)| *known == last).map(|(_, code)| code);
    ogc.or(last.parse().ok().filter(|_| name.contains("EPSG")))
}

struct Reader<'a> {
    layer: &'a mut Layer,
    request: &'a Request,
    /// Each `crs` that is unlike the one before it.
    systems: Vec<Json>,
    /// How many have been read.
    features: u64,
    /// The key which says that there are more than the file has.
    is_cut_by: Option<&'static str>,
}

/// Has a visitor read any value.
struct Seed<V>(V);

impl<'de, V: Visitor<'de>> DeserializeSeed<'de> for Seed<V> {
    type Value = V::Value;

    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<V::Value, D::Error> {
        json.deserialize_any(self.0)
    }
}

#[derive(serde::Deserialize)]
#[serde(field_identifier, rename_all = "lowercase")]
enum Key {
    Type,
    Crs,
    Coordinates,
    Properties,
    #[serde(alias = "geometries", alias = "geometry")]
    Features,
    #[serde(rename = "exceededTransferLimit")]
    Exceeded,
    #[serde(rename = "numberMatched")]
    Matched,
    #[serde(rename = "totalFeatures")]
    Total,
    #[serde(rename = "numberReturned")]
    Returned,
    #[serde(other)]
    Other,
}

/// Reads a collection, a feature or a geometry, or a list of them, or null. Their keys may come in any order.
struct Objects<'r, 'a>(&'r mut Reader<'a>);

impl<'de> Visitor<'de> for Objects<'_, '_> {
    type Value = ();

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("a feature or a geometry")
    }

    fn visit_unit<E: Error>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<(), A::Error> {
        while list.next_element_seed(Seed(Objects(self.0)))?.is_some() {}
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        let reader = self.0;
        let (first, mut kind, mut depth) = (reader.layer.shapes.len(), String::new(), None);
        let (mut value, mut fields) = (None, Vec::new());
        let (earlier, mut matched, mut returned, mut is_exceeded) = (reader.features, None, None, false);
        while let Some(key) = map.next_key()? {
            match key {
                Key::Type => kind = map.next_value()?,
                Key::Crs => {
                    let crs: Json = map.next_value()?;
                    reader.systems.extend(Some(crs).filter(|crs| !crs.is_null() && reader.systems.last() != Some(crs)));
                }
                Key::Coordinates => {
                    let nested = map.next_value_seed(Seed(Coordinates(reader.layer)))?;
                    depth = Some(if let Nested::Lists(lists) = nested { lists } else { 0 });
                    reader.layer.end_part();
                    reader.layer.end_shape(Kind::Line);
                }
                Key::Properties => (value, fields) = map.next_value_seed(Seed(Properties(reader, &mut is_exceeded)))?,
                Key::Exceeded => is_exceeded |= map.next_value::<Json>()? == true,
                Key::Matched => matched = map.next_value::<Json>()?.as_u64().map(|count| ("numberMatched", count)),
                Key::Total => matched = map.next_value::<Json>()?.as_u64().map(|count| ("totalFeatures", count)),
                Key::Returned => returned = map.next_value::<Json>()?.as_u64(),
                Key::Features => map.next_value_seed(Seed(Objects(reader)))?,
                Key::Other => drop(map.next_value::<IgnoredAny>()?),
            }
        }
        let own = match (kind.as_str(), depth) {
            ("Polygon", Some(3)) | ("MultiPolygon", Some(4)) => Some(Kind::Polygon),
            ("Point", Some(1)) | ("MultiPoint", Some(2)) => Some(Kind::Point),
            (_, Some(0)) | ("LineString", Some(2)) | ("MultiLineString", Some(3)) => None,
            ("" | "Feature" | "FeatureCollection" | "GeometryCollection", None) => None,
            (_, None) => return Err(Error::custom(format_args!("it has a {kind:.40?} with no `coordinates`"))),
            _ => return Err(Error::custom(format_args!("its `coordinates` don't fit the `type` {kind:.40?}"))),
        };
        own.inspect(|&kind| reader.layer.shapes[first..].iter_mut().for_each(|shape| shape.kind = kind));
        value.inspect(|value| reader.layer.label(first, value));
        if kind == "Feature" {
            reader.layer.end_feature(first, reader.request, fields);
            reader.features += 1;
        } else {
            let more = matched.filter(|(_, count)| *count > returned.unwrap_or(reader.features - earlier));
            reader.is_cut_by = reader.is_cut_by.or(is_exceeded.then_some(EXCEEDED)).or(more.map(|(key, _)| key));
        }
        Ok(())
    }
}

/// What a value in `coordinates` is.
enum Nested {
    Number(f64),
    /// So many lists deep: 1 for a point.
    Lists(u8),
    Empty,
}

/// Adds each list of points as a part, and each list of those as a shape.
struct Coordinates<'r>(&'r mut Layer);

impl<'de> Visitor<'de> for Coordinates<'_> {
    type Value = Nested;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("lists of numbers")
    }

    fn visit_unit<E: Error>(self) -> Result<Nested, E> {
        Ok(Nested::Empty)
    }

    fn visit_f64<E: Error>(self, number: f64) -> Result<Nested, E> {
        Ok(Nested::Number(number))
    }

    fn visit_i64<E: Error>(self, number: i64) -> Result<Nested, E> {
        Ok(Nested::Number(number as f64))
    }

    fn visit_u64<E: Error>(self, number: u64) -> Result<Nested, E> {
        Ok(Nested::Number(number as f64))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Nested, A::Error> {
        let (mut numbers, mut count, mut depth) = ([None; 3], 0, None);
        while let Some(item) = list.next_element_seed(Seed(Coordinates(self.0)))? {
            let own = match item {
                Nested::Number(number) => {
                    numbers.get_mut(count).into_iter().for_each(|place| *place = Some(number));
                    Some(1)
                }
                Nested::Lists(lists) => Some(lists + 1),
                Nested::Empty => depth,
            };
            if depth.is_some_and(|depth| Some(depth) != own) {
                return Err(Error::custom("its `coordinates` have lists of different depths"));
            }
            (depth, count) = (own, count + 1);
        }
        match (depth, numbers) {
            (Some(1), [Some(x), Some(y), height]) => self.0.add_point([x, y], height).map_err(Error::custom)?,
            (Some(1), _) => return Err(Error::custom("a point has no x and y")),
            (Some(2), _) => self.0.end_part(),
            (Some(3), _) => self.0.end_shape(Kind::Line),
            _ => {}
        }
        Ok(depth.map_or(Nested::Empty, Nested::Lists))
    }
}

/// Finds the values of the property and of the fields that are wanted, and whether they have [`EXCEEDED`].
struct Properties<'r, 'a>(&'r mut Reader<'a>, &'r mut bool);

impl<'de> Visitor<'de> for Properties<'_, '_> {
    type Value = (Option<String>, Vec<(usize, String)>);

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("properties")
    }

    fn visit_unit<E: Error>(self) -> Result<Self::Value, E> {
        Ok(Self::Value::default())
    }

    /// Some programs write an empty list for no properties.
    fn visit_seq<A: SeqAccess<'de>>(self, list: A) -> Result<Self::Value, A::Error> {
        IgnoredAny.visit_seq(list).map(|_| Self::Value::default())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let (Reader { layer, request, .. }, mut found, mut fields) = (self.0, None, Vec::new());
        while let Some(name) = map.next_key::<String>()? {
            let (is_wanted, field) = (layer.meet_property(&name, request), request.field(&name));
            if !is_wanted && field.is_none() {
                match &*name {
                    EXCEEDED => *self.1 |= map.next_value::<Json>()? == true,
                    _ => drop(map.next_value::<IgnoredAny>()?),
                }
                continue;
            }
            let value = match map.next_value()? {
                Json::Null => continue,
                Json::String(text) => text,
                Json::Number(number) if number.is_f64() => number.as_f64().unwrap_or_default().to_string(),
                other => other.to_string(),
            };
            fields.extend(field.map(|field| (field, value.clone())));
            // Of two names that differ only in case, the one that was written counts.
            if is_wanted && (found.is_none() || request.property.as_ref() == Some(&name)) {
                found = Some(value);
            }
        }
        Ok((found, fields))
    }
}
