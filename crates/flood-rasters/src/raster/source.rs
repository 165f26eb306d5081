//! Where a raster came from, what its numbers mean, and the GDAL commands that make a usable copy of it.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::crs::Crs;
use super::notes::{DESCRIPTION_ITEM, GAPS_ITEM, LONG_NAME_ITEM, Notes};
use crate::Error;
use crate::words::is_among;

/// New cells must be nodata and not 0, in a type that can hold the marker. Heights stay as they are.
const WARP: &str = "gdalwarp -overwrite -novshift -ot Float32 -dstnodata -9999";
/// What stands between a fault and the command that mends it.
pub(super) const MAKE_A_COPY: &str = ". Make a usable copy with:\n  ";
/// The VRT through which a command reads tiles.
const ALL_TILES: &str = "all-tiles.vrt";
const TILED: &str = "-co TILED=YES -co COMPRESS=DEFLATE -co BIGTIFF=IF_SAFER";

/// What is known of a raster's file besides its cells.
#[derive(Default, Clone)]
pub struct Source {
    /// The file.
    pub path: PathBuf,
    /// The files beside it that were read too.
    pub sidecars: Vec<PathBuf>,
    /// What it says of its values.
    pub notes: Notes,
    /// Its coordinate system.
    pub crs: Arc<Crs>,
    /// It has a nodata value or a mask.
    pub declares_gaps: bool,
    /// It is stored row by row, and not in tiles.
    pub is_in_rows: bool,
    pub(super) has_bytes: bool,
    /// Its rows or its columns run the other way.
    pub(super) is_flipped: bool,
    pub(super) mask: Option<PathBuf>,
    /// A `.prj` beside a TIFF, which GDAL doesn't look for.
    pub(super) unseen_prj: Option<PathBuf>,
    /// It names no coordinate system, but its metadata shows that its x and y are degrees.
    pub(super) is_taken_for_degrees: bool,
    /// If it is made of tiles, the first of them, whose labels it has.
    pub(super) first_tile: Option<PathBuf>,
    /// How a shell names the tiles, unless they are in a VRT.
    pub(super) tile_words: Option<String>,
}

impl Source {
    /// A file of which nothing is known yet.
    pub(super) fn of(path: &Path) -> Source {
        Source { path: path.to_owned(), ..Source::default() }
    }

    /// The whole that this file is the first tile of.
    pub fn of_whole(self, path: &Path, tile_words: Option<String>) -> Source {
        let (first_tile, path) = (Some(self.path.clone()), path.to_owned());
        Source { path, first_tile, tile_words, sidecars: Vec::new(), is_in_rows: false, is_flipped: false, ..self }
    }

    /// How a command names it.
    fn input(&self) -> String {
        if self.tile_words.is_some() { ALL_TILES.to_owned() } else { quoted(&self.path) }
    }

    /// The texts that are there to name the band's unit, but for those that say that it has none.
    pub fn unit_labels(&self) -> impl Iterator<Item = &str> {
        let is_blank = |text: &&str| is_among(&text.to_lowercase(), "unknown unspecified none undefined n/a - 1");
        self.notes.unit.iter().chain(&self.notes.unit_items).map(String::as_str).filter(move |text| !is_blank(text))
    }

    /// The texts that describe the band.
    pub(super) fn descriptions(&self) -> impl Iterator<Item = &str> {
        self.notes.description.iter().chain(&self.notes.long_name).map(String::as_str)
    }

    /// Whether its values are depths, and not heights.
    pub fn is_down(&self) -> bool {
        self.notes.is_down || self.crs.vertical.is_down
    }

    /// The number that the file stores for a value.
    pub fn stored(&self, value: f64) -> f64 {
        (value - self.notes.offset.unwrap_or(0.0)) / self.notes.scale.unwrap_or(1.0)
    }

    /// Whether a stored number is the usual marker of a raster of bytes that declares none. A scale may have been chosen
    /// to make that number of the greatest value.
    pub fn is_last_byte(&self, stored: f64) -> bool {
        stored == 255.0 && self.has_bytes && !self.declares_gaps && self.notes.scale.is_none_or(|scale| scale == 1.0)
    }

    /// Whether a stored number is a byte's usual marker, which outlives a change of type, in a file that declares none.
    pub fn may_be_a_gap_of_255(&self, stored: f64) -> bool {
        (stored - 255.0).abs() < 1e-6 && !self.declares_gaps
    }

    /// A fault of this file.
    pub fn error(&self, what: impl Display) -> Error {
        Error::in_file(&self.path, what)
    }

    /// The fault of a tile with another unit than the first.
    pub fn unlike_the_first_tile(&self, key: &str) -> Error {
        let fix = format!("If they all have one, give it to `{key}` as `unit`. If not, convert the tiles that differ");
        self.error(format_args!("its labels don't give it the unit of the first tile. {fix}"))
    }

    /// A fault that `gdal_translate` mends with these options.
    pub fn copy(&self, what: impl Display, options: &str) -> Error {
        self.advise(what, &["gdal_translate", options, &self.labels(), TILED, &self.input()], &copy_name("tif"))
    }

    /// A fault that `gdalwarp` mends with these options.
    pub fn warp(&self, what: impl Display, options: impl Display) -> Error {
        let (name, path) = (copy_name("tif"), self.input());
        let labels = self.labels_for_warping();
        let (first, input) = match labels.is_empty() {
            true => (String::new(), path),
            false => (format!("gdal_translate {labels} {path} {name}.vrt &&"), format!("{name}.vrt")),
        };
        self.advise(what, &[&first, WARP, &options.to_string(), TILED, &input], &name)
    }

    /// A fault of tiles that `gdalwarp` mends with these options. Unlike a VRT, it joins files of any format and type.
    pub fn merge(&self, what: impl Display, options: impl Display) -> Error {
        let (name, tiles) = (copy_name("tif"), self.tile_words.as_deref().unwrap_or_default());
        let system = if self.crs.is_stated() { format!("-s_srs {0} -t_srs {0}", self.system()) } else { String::new() };
        let warp = joined(&[WARP, &system, &options.to_string(), TILED, tiles, "all-tiles.tif"]);
        let label = joined(&["gdal_translate", &self.labels_for_warping(), TILED, "all-tiles.tif"]);
        self.error(format_args!("{what}{MAKE_A_COPY}{warp} && {label} {name}.tif"))
    }

    fn labels_for_warping(&self) -> String {
        // The copy has a nodata value and no bytes, so its zeros and its 255s would pass for values.
        let gaps = format!("-mo {GAPS_ITEM}={}", if self.has_bytes { "bytes" } else { "numbers" });
        joined(&[&self.labels(), if self.declares_gaps { "" } else { &gaps }])
    }

    /// A fault that is mended by making nodata of a stored number, besides the cells that already are.
    pub fn blank(&self, what: impl Display, marker: f64) -> Error {
        let Some(declared) = self.notes.nodata else {
            // The advice may be to write -9999 for these two, which GDAL would make 0 in a type with no sign.
            let signed = if marker == 0.0 || marker == 255.0 { "-ot Float32" } else { "" };
            return self.copy(what, &joined(&[&format!("-a_nodata {marker}"), signed]));
        };
        let (name, path) = (copy_name("tif"), self.input());
        // `gdalbuildvrt` takes only rasters that are north-up, and drops their metadata.
        let (turn, upright) = match self.is_flipped {
            true => {
                (format!("gdalwarp -overwrite -novshift -of VRT {path} {name}-up.vrt &&"), format!("{name}-up.vrt"))
            }
            false => (String::new(), path),
        };
        let merge = format!("gdalbuildvrt -srcnodata {marker} -vrtnodata {declared:e} {name}.vrt {upright}");
        let item = |name: &str, text: Option<&str>| {
            text.map_or(String::new(), |text| format!("-mo {}", quoted(format!("{name}={text}"))))
        };
        let (unit, description) =
            (item("units", self.unit_labels().next()), item(DESCRIPTION_ITEM, self.notes.description.as_deref()));
        let long_name = item(LONG_NAME_ITEM, self.notes.long_name.as_deref());
        let down = if self.notes.is_down { "-mo positive=down" } else { "" };
        let input = format!("{name}.vrt");
        self.advise(
            what,
            &[&turn, &merge, "&& gdal_translate", &self.labels(), down, &unit, &description, &long_name, TILED, &input],
            &name,
        )
    }

    /// The same for a number that may be a value after all. `as_what` says what it would then be.
    pub fn blank_or_keep(&self, what: impl Display, marker: f64, as_what: &str) -> Error {
        let doubt = format!(
            "and the file declares no nodata value. If it is {as_what}, write -9999 for the {marker} in this command"
        );
        self.blank(format_args!("{what}, {doubt}"), marker)
    }

    /// How to put a file of lines or polygons into this raster's coordinate system.
    pub fn convert_vectors(&self, file: &Path, layer: Option<&str>) -> String {
        let system = if self.crs.is_stated() { self.system() } else { "TERRAIN_SYSTEM".to_owned() };
        let (name, input) = (copy_name("geojson"), joined(&[&quoted(file), &layer.map(quoted).unwrap_or_default()]));
        format!("GDAL can convert it:\n  ogr2ogr -f GeoJSON -t_srs {system} {name}.geojson {input}")
    }

    /// How a command names this raster's coordinate system.
    pub fn system(&self) -> String {
        match self.crs.epsg {
            Some(code) => format!("EPSG:{code}"),
            None => self.own_system(),
        }
    }

    fn own_system(&self) -> String {
        let file = self.unseen_prj.as_ref().or(self.first_tile.as_ref()).unwrap_or(&self.path);
        format!("\"$(gdalsrsinfo --single-line -o wkt2 {})\"", quoted(file))
    }

    /// Options of `gdal_translate` that give a copy what GDAL would drop, or never see.
    fn labels(&self) -> String {
        let system = self.unseen_prj.as_ref().map(|_| format!("-a_srs {}", self.own_system()));
        let system = system.or(self.is_taken_for_degrees.then(|| "-a_srs EPSG:4326".to_owned()));
        // `gdalbuildvrt` drops its tiles' units.
        let of_tiles = self.unit_labels().next().filter(|_| self.first_tile.is_some());
        let unit =
            self.crs.vertical.unit_m.filter(|_| self.notes.unit.is_none()).map(|size| format!("-mo 'units={size} m'"));
        let unit = of_tiles.map(|unit| format!("-mo {}", quoted(format!("units={unit}")))).or(unit);
        let down = self.crs.vertical.is_down.then(|| "-mo positive=down".to_owned());
        [system, unit, down].into_iter().flatten().collect::<Vec<_>>().join(" ")
    }

    fn advise(&self, what: impl Display, parts: &[&str], name: &str) -> Error {
        let build = self.tile_words.as_ref().map_or(String::new(), |words| {
            format!("gdalbuildvrt -strict -resolution highest -vrtnodata -9999 {ALL_TILES} {words} && ")
        });
        self.error(format_args!("{what}{MAKE_A_COPY}{build}{} {name}.tif", joined(parts)))
    }
}

fn joined(parts: &[&str]) -> String {
    parts.iter().copied().filter(|part| !part.is_empty()).collect::<Vec<_>>().join(" ")
}

/// A name that is free, since an earlier copy may be this raster, or another of the scenario's.
fn copy_name(ending: &str) -> String {
    let mut names = ["fixed".to_owned()].into_iter().chain((2..).map(|number| format!("fixed{number}")));
    names.find(|name| !Path::new(name).with_extension(ending).exists()).expect("some name is free")
}

/// One word for a shell. A relative path that starts with a dash would pass for an option.
pub fn quoted(text: impl AsRef<Path>) -> String {
    let text = text.as_ref().to_string_lossy();
    format!("'{}{}'", if text.starts_with('-') { "./" } else { "" }, text.replace('\'', r"'\''"))
}
