//! What GDAL notes about a raster in XML, both inside a GeoTIFF and in an `.aux.xml` file beside any raster.

use roxmltree::{Document, Node};

use crate::words::is_among;

/// What an item of metadata may have beside `unit` or `units` in its name, if that is the unit of the values.
const UNIT_OWNERS: &str = "dem dtm dsm z vertical vert elevation elev height depth value data band grib";
/// The items in which an advised copy keeps what it would lose.
pub(super) const GAPS_ITEM: &str = "undeclared_gaps";
pub(super) const DESCRIPTION_ITEM: &str = "band_description";
pub(super) const LONG_NAME_ITEM: &str = "long_name";

/// What the stored numbers mean, where a file says so.
#[derive(Default, Clone, PartialEq)]
pub(crate) struct Notes {
    pub nodata: Option<f64>,
    pub scale: Option<f64>,
    pub offset: Option<f64>,
    /// The band's unit.
    pub unit: Option<String>,
    /// The items of metadata that are named for a unit.
    pub unit_items: Vec<String>,
    /// The band's description.
    pub description: Option<String>,
    /// netCDF's description, which a copy keeps as an item of metadata.
    pub long_name: Option<String>,
    /// Items of metadata that tell of a scale and of an offset. A copy may keep them though its values are unpacked.
    pub packing: [Option<String>; 2],
    /// The values are depths.
    pub is_down: bool,
    /// It is an advised copy of a file that declared no gaps, and whether that had bytes. Its own nodata value marks
    /// only the cells that the copy added.
    pub copied_gaps: Option<bool>,
    /// It is laid out like a map of Ledgerline 0.1.0, which is in metres, though it has its terrain's vertical system.
    pub may_be_an_old_map: bool,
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
        self.unit = other.unit.or(self.unit.take());
        self.description = other.description.or(self.description.take());
        self.long_name = other.long_name.or(self.long_name.take());
        self.packing.iter_mut().zip(other.packing).for_each(|(ours, theirs)| *ours = theirs.or(ours.take()));
        self.is_down |= other.is_down;
        clash
    }
}

/// NaN and the largest floats are markers whether they are declared or not.
pub(super) fn is_always_nodata(value: f64) -> bool {
    value.is_nan() || value.abs() > 1e30
}

fn names_the_unit(item: &str) -> bool {
    let item = item.replace(['_', '-', ' ', '#'], "");
    let names = ["unitofmeasure", "unittype", "units", "unit", "uom"];
    let owner = names.into_iter().find_map(|name| item.strip_suffix(name).or(item.strip_prefix(name)));
    owner.is_some_and(|owner| owner.is_empty() || is_among(owner, UNIT_OWNERS))
}

/// Reads `<GDALMetadata>` or `<PAMDataset>`, as far as they concern the first band.
pub(super) fn read(xml: &str) -> Result<(Notes, Placing), String> {
    let document = Document::parse(xml.trim_matches(['\0', '\n', ' '])).map_err(|error| error.to_string())?;
    let is_of_another_band = |node: Node| {
        node.attribute("band").is_some_and(|band| band != "1")
            || node.attribute("sample").is_some_and(|band| band != "0")
    };
    let (mut notes, mut placing) = (Notes::default(), Placing::default());
    for node in document.descendants().filter(|node| !node.ancestors().any(is_of_another_band)) {
        let text = node.text().filter(|_| node.is_element()).unwrap_or_default().trim();
        let has_items = node.first_element_child().is_some();
        let number = |text: &str| text.trim().parse::<f64>().map_err(|_| format!("`{text:.40}` is not a number"));
        let parent = node.parent_element().map_or("", |parent| parent.tag_name().name());
        let item = node.attribute("key").or(node.attribute("name")).unwrap_or_default().to_lowercase();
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
            _ if names_the_unit(&item) => notes.unit_items.push(text.to_owned()),
            _ if item == LONG_NAME_ITEM => notes.long_name = Some(text.to_owned()),
            _ if (item == "scale_factor" && number(text) != Ok(1.0))
                || (item == "add_offset" && number(text) != Ok(0.0)) =>
            {
                notes.packing[usize::from(item == "add_offset")] = Some(format!("{item}={text}"));
            }
            _ if item == GAPS_ITEM => notes.copied_gaps = Some(text == "bytes"),
            _ if item == DESCRIPTION_ITEM => _ = notes.description.get_or_insert(text.to_owned()),
            // A copy of a netCDF file has such as `z#positive`.
            _ if item.rsplit('#').next() == Some("positive") => notes.is_down |= text.eq_ignore_ascii_case("down"),
            _ => {}
        }
    }
    Ok((notes, placing))
}
