//! What GDAL notes about a raster in XML, both inside a GeoTIFF and in an `.aux.xml` file beside any raster.

use roxmltree::{Document, Node};

use crate::words::{is_among, words};

/// What an item of metadata may have beside `unit` or `units` in its name, if that is the unit of the values.
const UNIT_OWNERS: &str = "dem dtm dsm z vertical vert elevation elev height depth value data band grib";
/// Words for what has a unit of its own: the grid's axes, its cells and its time.
const OTHER_OWNERS: &str = "x y xy lon lat longitude latitude rlon rlat easting northing xc yc time reftime step \
                            leadtime horizontal linear angular map planar crs projection ref resolution cell pixel \
                            bnds bounds accuracy rmse";
/// The items in which an advised copy keeps what it would lose.
pub(super) const GAPS_ITEM: &str = "undeclared_gaps";
/// The item in which a map of depths names the roofs that they are over.
pub const ROOFS_ITEM: &str = "over_roofs";
pub(super) const DESCRIPTION_ITEM: &str = "band_description";
pub(super) const LONG_NAME_ITEM: &str = "long_name";

/// What the stored numbers mean, where a file says so.
#[derive(Default, Clone, PartialEq)]
pub struct Notes {
    pub nodata: Option<f64>,
    pub scale: Option<f64>,
    pub offset: Option<f64>,
    /// The band's unit.
    pub unit: Option<String>,
    /// The items of metadata that are named for a unit.
    pub unit_items: Vec<String>,
    /// What else in the metadata may name the unit of the values, each with the text that it stands in.
    pub hints: Vec<(String, String)>,
    /// The band's description.
    pub description: Option<String>,
    /// netCDF's description, which a copy keeps as an item of metadata.
    pub long_name: Option<String>,
    /// Items of metadata that tell of a scale and of an offset. A copy may keep them though its values are unpacked.
    pub packing: [Option<String>; 2],
    /// It is a copy of a netCDF file with a coordinate in degrees north. Such files often name no coordinate system.
    pub has_latitudes: bool,
    /// The values are depths.
    pub is_down: bool,
    /// It is an advised copy of a file that declared no gaps, and whether that had bytes. Its own nodata value marks
    /// only the cells that the copy added.
    pub copied_gaps: Option<bool>,
    /// It is laid out like a map of Ledgerline 0.1.0, which is in metres, though it has its terrain's vertical system.
    pub may_be_an_old_map: bool,
    /// See [`ROOFS_ITEM`].
    pub roofs: Option<u64>,
}

/// What only an `.aux.xml` file says.
#[derive(Default, PartialEq)]
pub(super) struct Placing {
    pub system: Option<String>,
    /// In GDAL's order.
    pub transform: Option<[f64; 6]>,
    pub has_control_points: bool,
    /// ArcGIS has moved or stretched it, and noted that in its own way.
    pub is_moved_by_arcgis: bool,
}

impl Notes {
    /// The scale and the offset that apply.
    pub(super) fn unpacking(&self) -> (f64, f64) {
        (self.scale.unwrap_or(1.0), self.offset.unwrap_or(0.0))
    }

    pub(super) fn is_packed(&self) -> bool {
        self.unpacking() != (1.0, 0.0)
    }

    /// Adds what other notes say. Returns the name of a thing that the two state differently.
    pub(super) fn add(&mut self, other: Notes) -> Option<&'static str> {
        let mut clash = None;
        // A marker that is nodata in any file gives way to one that has to be declared.
        let needs_declaring = |marker: &f64| !is_always_nodata(*marker);
        self.nodata = self.nodata.filter(|ours| other.nodata.is_none() || needs_declaring(ours));
        let nodata = other.nodata.filter(|theirs| self.nodata.is_none() || needs_declaring(theirs));
        for (name, ours, theirs) in [
            ("nodata value", &mut self.nodata, nodata),
            ("scale", &mut self.scale, other.scale),
            ("offset", &mut self.offset, other.offset),
        ] {
            if ours.zip(theirs).is_some_and(|(a, b)| (a - b).abs() > 1e-6 * a.abs()) {
                clash = Some(name);
            }
            *ours = theirs.or(*ours);
        }
        self.unit_items.extend(other.unit_items.into_iter().chain(self.unit.take_if(|_| other.unit.is_some())));
        self.hints.extend(other.hints);
        self.unit = other.unit.or(self.unit.take());
        self.description = other.description.or(self.description.take());
        self.long_name = other.long_name.or(self.long_name.take());
        self.packing.iter_mut().zip(other.packing).for_each(|(ours, theirs)| *ours = theirs.or(ours.take()));
        self.has_latitudes |= other.has_latitudes;
        self.is_down |= other.is_down;
        self.roofs = other.roofs.or(self.roofs);
        clash
    }
}

/// NaN and the largest floats are markers whether they are declared or not.
pub(super) fn is_always_nodata(value: f64) -> bool {
    value.is_nan() || value.abs() > 1e30
}

/// What an item's name has beside a word for a unit, if it has one: `dem` for `DEM_UNITS`.
fn owner_of_unit(item: &str) -> Option<String> {
    let item = Vec::from_iter(item.split(['_', '-', ' ', '#', '/', '.', ':'])).join(" ");
    let names = ["unit of measure", "unitofmeasure", "unit type", "unittype", "units", "unit", "uom"];
    let owner = names.into_iter().find_map(|name| item.strip_suffix(name).or(item.strip_prefix(name)));
    owner.map(|owner| owner.trim().to_owned())
}

/// Whether a name ends in a word for something else than the values, as `NC_GLOBAL#geospatial_lat` does.
fn is_of_another(owner: &str) -> bool {
    words(owner).last().is_some_and(|word| is_among(word, OTHER_OWNERS))
}

/// The units that a free text names as in `Unit=0.1(mm/hr)`, as [`Notes::hints`].
pub(super) fn units_in(text: &str) -> Vec<(String, String)> {
    let hint = |(at, _)| {
        let (before, after) = (text[..at].trim_end().to_lowercase(), text[at + 1..].trim_start());
        owner_of_unit(&before).filter(|owner| !is_of_another(owner))?;
        let unit = after.split([',', ';', '\n', '=', ':']).next()?;
        Some((unit.to_owned(), format!("units: {unit}")))
    };
    text.match_indices(['=', ':']).filter_map(hint).collect()
}

/// The name of an item of metadata.
fn name_of(node: Node) -> String {
    node.attribute("key").or(node.attribute("name")).unwrap_or_default().to_lowercase()
}

/// The netCDF variable that a raster was copied from. GDAL keeps the attributes of that, and of its coordinates, in
/// items such as `pr#units`.
fn variable(document: &Document) -> Option<String> {
    if let Some(node) = document.descendants().find(|node| name_of(*node) == "netcdf_varname") {
        return node.text().map(|name| name.trim().to_lowercase());
    }
    let names = document.descendants().filter_map(|node| Some(name_of(node).strip_suffix("#units")?.to_owned()));
    let mut names = names.filter(|name| !is_of_another(name));
    names.next().filter(|_| names.next().is_none())
}

/// Reads `<GDALMetadata>`, `<PAMDataset>` or `<VRTDataset>`, as far as they concern the first band.
pub(super) fn read(xml: &str) -> Result<(Notes, Placing), String> {
    of(&Document::parse(xml.trim_matches(['\0', '\n', ' '])).map_err(|error| error.to_string())?)
}

/// The same for XML that has been parsed.
pub(super) fn of(document: &Document) -> Result<(Notes, Placing), String> {
    let is_of_another_band = |node: Node| {
        node.attribute("band").is_some_and(|band| band != "1")
            || node.attribute("sample").is_some_and(|band| band != "0")
    };
    let (mut notes, mut placing) = (Notes::default(), Placing::default());
    let own = variable(document).map(|name| name + "#");
    for node in document.descendants().filter(|node| !node.ancestors().any(is_of_another_band)) {
        let text = node.text().filter(|_| node.is_element()).unwrap_or_default().trim();
        let has_items = node.first_element_child().is_some();
        let number = |text: &str| text.trim().parse::<f64>().map_err(|_| format!("`{text:.40}` is not a number"));
        let parent = node.parent_element().map_or("", |parent| parent.tag_name().name());
        let parent = match parent {
            "VRTRasterBand" => "PAMRasterBand",
            "VRTDataset" => "PAMDataset",
            other => other,
        };
        let name = name_of(node);
        let item = own.as_ref().and_then(|own| name.strip_prefix(own)).unwrap_or(&name);
        match (parent, &*node.attribute("role").unwrap_or(node.tag_name().name()).to_lowercase()) {
            (_, "gcplist") => placing.has_control_points |= has_items,
            (_, "sourcegcps" | "coeffx") => placing.is_moved_by_arcgis |= has_items,
            _ if text.is_empty() => {}
            ("PAMRasterBand" | "GDALMetadata", "scale") => notes.scale = Some(number(text)?),
            ("PAMRasterBand" | "GDALMetadata", "offset") => notes.offset = Some(number(text)?),
            ("PAMRasterBand" | "GDALMetadata", "unittype") => notes.unit = Some(text.to_owned()),
            ("PAMRasterBand" | "GDALMetadata", "description") => notes.description = Some(text.to_owned()),
            ("PAMRasterBand", "nodatavalue") => notes.nodata = Some(number(text)?),
            ("PAMDataset", "srs") => placing.system = Some(text.to_owned()),
            // ArcGIS's own place for it.
            ("SpatialReference", "wkt") => _ = placing.system.get_or_insert(text.to_owned()),
            ("PAMDataset", "geotransform") => {
                let numbers: Vec<f64> = text.split(',').map(number).collect::<Result<_, _>>()?;
                placing.transform = Some(numbers.try_into().map_err(|_| "a GeoTransform has six numbers")?);
            }
            _ if item.ends_with("#units") && text == "degrees_north" => notes.has_latitudes = true,
            _ if let Some(owner) = owner_of_unit(item) => match owner.replace(' ', "") {
                whole if whole.is_empty() || is_among(&whole, UNIT_OWNERS) => notes.unit_items.push(text.to_owned()),
                _ if is_of_another(&owner) => {}
                _ => notes.hints.push((text.to_owned(), format!("{name}={text}"))),
            },
            _ if item == LONG_NAME_ITEM => notes.long_name = Some(text.to_owned()),
            _ if (item == "scale_factor" && number(text) != Ok(1.0))
                || (item == "add_offset" && number(text) != Ok(0.0)) =>
            {
                notes.packing[usize::from(item == "add_offset")] = Some(format!("{item}={text}"));
            }
            _ if item == ROOFS_ITEM => notes.roofs = u64::from_str_radix(text, 16).ok(),
            _ if item == GAPS_ITEM => notes.copied_gaps = Some(text == "bytes"),
            _ if item == DESCRIPTION_ITEM => _ = notes.description.get_or_insert(text.to_owned()),
            // A copy of a netCDF file has such as `z#positive`.
            _ if item.rsplit('#').next() == Some("positive") => notes.is_down |= text.eq_ignore_ascii_case("down"),
            _ if !item.is_empty() => notes.hints.extend(units_in(text)),
            _ => {}
        }
    }
    Ok((notes, placing))
}
