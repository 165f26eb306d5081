//! GDAL's virtual rasters, as far as they only lay files side by side. That is what `gdalbuildvrt` makes.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use roxmltree::{Document, Node};

use super::Source;
use super::crs::Crs;
use super::file::{Told, place};
use super::format::{Format, Header, is_unmarked};
use super::mosaic::{Axis, Mosaic, Tile, open_tile};
use super::notes::{self, Notes};
use crate::{Error, Result, Window, files, text};

/// How deep VRTs may lie within VRTs.
const DEPTH_MAX: usize = 3;
const TILES_MAX: usize = 1 << 20;
/// What a source may have. Anything else changes its values.
const PLAIN: [&str; 7] =
    ["SourceFilename", "SourceBand", "SourceProperties", "SrcRect", "DstRect", "NODATA", "UseMaskBand"];

/// Whether a file is a VRT.
pub fn is_one(path: &Path) -> bool {
    path.extension().is_some_and(|ending| ending.eq_ignore_ascii_case("vrt"))
}

/// Gives the path that a VRT means by a name: one that is relative to that VRT if that is given, and else to the scenario.
pub(crate) type Resolve<'a> = &'a dyn Fn(Option<&Path>, &str) -> PathBuf;

/// Opens a VRT and its first tile. The VRTs within it are its `sidecars`.
pub fn open(path: &Path, resolve: Resolve) -> Result<Mosaic> {
    let mut reading = Reading { resolve, inner: Vec::new(), tiles: 0 };
    let (header, tiles) = reading.read(path, 0)?;
    let whole = Source { crs: header.crs.clone().into(), ..Source::of(path) };
    let Some(first) = tiles.first() else {
        return Err(whole.error("it has no tile. Build it again with gdalbuildvrt"));
    };
    let (mut grid, flips) = place(&header, &whole)?;
    if flips != (false, false) {
        return Err(whole.copy("it is not north-up", ""));
    }
    let told = Told { notes: Notes { nodata: None, ..header.notes }, crs: header.crs };
    let (_, mut source) = open_tile(&first.path, Some((&told, first)), &whole)?;
    source.declares_gaps |= !first.nodata.is_empty();
    grid.unit_m = source.crs.unit_m;
    let source = Source { sidecars: reading.inner, ..source.of_whole(path, None) };
    Mosaic::new(source, grid, tiles, Some(told))
}

struct Reading<'a> {
    resolve: Resolve<'a>,
    inner: Vec<PathBuf>,
    tiles: usize,
}

impl Reading<'_> {
    fn read(&mut self, path: &Path, depth: usize) -> Result<(Header, Vec<Tile>)> {
        let damaged = |what: &dyn std::fmt::Display| Error::in_file(path, format_args!("this VRT is damaged: {what}"));
        let xml = text::read_lossy(path)?;
        let document = Document::parse(xml.trim_start()).map_err(|error| damaged(&error))?;
        let (mut notes, placing) = notes::of(&document).map_err(|what| damaged(&what))?;
        let root = document.root_element();
        let count = |name| root.attribute(name)?.trim().parse::<i32>().ok().filter(|count| *count > 0);
        let (rows, cols) = count("rasterYSize").zip(count("rasterXSize")).ok_or_else(|| damaged(&"it has no size"))?;
        let (all, marker) = (Window::new(0, 0, rows as usize, cols as usize), notes.nodata.take());
        let beyond = |what: String| Source::of(path).copy(format_args!("{what}, which only GDAL can do"), "");
        let filled = |marker: f64| beyond(format!("it fills gaps with {marker}"));
        let is_set =
            |node: Node, name| node.has_tag_name(name) && !matches!(node.text().map(str::trim), Some("0" | "false"));
        if let Some(marker) = marker.filter(|it| is_unmarked(*it, &[]))
            && root.descendants().any(|it| is_set(it, "HideNoDataValue"))
        {
            return Err(filled(marker));
        }
        let rounded_to = child(root, "VRTRasterBand").and_then(|band| whole_numbers(band.attribute("dataType")?));
        let has_mask = root.descendants().any(|it| it.has_tag_name("MaskBand"));
        let mut tiles = Vec::new();
        for node in sources(root).map_err(beyond)? {
            let file = child(node, "SourceFilename").ok_or_else(|| damaged(&"a source names no file"))?;
            let name = file.text().unwrap_or_default().trim();
            let file = (self.resolve)((file.attribute("relativeToVRT") == Some("1")).then_some(path), name);
            let Some((window, axes)) = placed(node, all).map_err(|what| damaged(&what))? else { continue };
            let is_shifted = axes.iter().any(|it| it.step != 1.0 || (it.origin - it.origin.round()).abs() > 1e-3);
            if let Some(method) = resampling(node).filter(|_| is_shifted) {
                return Err(beyond(format!("it resamples {name:.80} by `{method:.20}`")));
            }
            if (name.starts_with("/vsi") && !ledgerline_files::is_object(&file)) || name.contains(":\"") {
                return Err(beyond(format!("it reads {name:.80}")));
            }
            let own = child(node, "NODATA").and_then(|it| it.text()?.trim().parse().ok());
            let is_masked = has_mask || node.children().any(|it| is_set(it, "UseMaskBand"));
            let tile = Tile {
                path: file,
                window,
                axes,
                nodata: marker.into_iter().chain(own).collect(),
                is_masked,
                rounded_to,
                set: None,
            };
            self.tiles += 1;
            if self.tiles > TILES_MAX || (is_one(&tile.path) && depth == DEPTH_MAX) {
                return Err(damaged(&format_args!(
                    "it has over {TILES_MAX} tiles, or {DEPTH_MAX} levels of VRTs within it"
                )));
            }
            if !is_one(&tile.path) {
                tiles.push(tile);
                continue;
            }
            let (mut inner, its_tiles) = self.read(&tile.path, depth + 1)?;
            if let Some(marker) = inner.notes.nodata.take().filter(|it| !is_masked && is_unmarked(*it, &tile.nodata)) {
                return Err(filled(marker));
            }
            if (inner.notes.is_packed() && inner.notes.unpacking() != notes.unpacking())
                || notes.add(inner.notes).is_some()
            {
                return Err(beyond("it joins VRTs with unlike scales".to_owned()));
            }
            tiles.extend(its_tiles.into_iter().filter_map(|inner| within(&tile, inner)));
            self.inner.push(tile.path);
        }
        if depth == 0
            && let Some(first) = tiles.first().filter(|first| !files::is_file(&first.path))
        {
            let fix = "Put the tiles where the VRT names them, or build it again with gdalbuildvrt";
            return Err(Error::in_file(path, format_args!("there is no file {:?}. {fix}", first.path)));
        }
        let crs =
            Crs::from_text(placing.system.as_deref().unwrap_or_default()).map_err(|what| Error::in_file(path, what))?;
        let header = Header {
            format: Format::Tiff,
            rows: all.rows,
            cols: all.cols,
            transform: placing.transform,
            has_control_points: placing.has_control_points,
            has_mask: false,
            crs,
            notes: Notes { nodata: marker, ..notes },
        };
        Ok((header, tiles))
    }
}

fn child<'a, 'i>(node: Node<'a, 'i>, name: &str) -> Option<Node<'a, 'i>> {
    node.children().find(|child| child.has_tag_name(name))
}

/// The range of one of GDAL's types, if it is of whole numbers.
fn whole_numbers(name: &str) -> Option<[f64; 2]> {
    let (sign, bits) = if name == "Byte" { ("U", "8") } else { name.split_once("Int")? };
    let count = libm::exp2(bits.parse::<u8>().ok()?.max(1).into());
    Some(if sign == "U" { [0.0, count - 1.0] } else { [-0.5 * count, 0.5 * count - 1.0] })
}

/// The sources of its band. Otherwise, what it does besides laying them side by side.
fn sources<'a, 'i>(root: Node<'a, 'i>) -> Result<Vec<Node<'a, 'i>>, String> {
    let is_alpha = |band: &Node| child(*band, "ColorInterp").is_some_and(|it| it.text() == Some("Alpha"));
    let bands = Vec::from_iter(root.children().filter(|node| node.has_tag_name("VRTRasterBand") && !is_alpha(node)));
    let [band] = bands[..] else { return Err(format!("it has {} bands", bands.len())) };
    if let Some(class) =
        [root, band].iter().find_map(|it| it.attribute("subClass").filter(|it| *it != "VRTSourcedRasterBand"))
    {
        return Err(format!("it is a {class:.40}"));
    }
    let sources = Vec::from_iter(band.children().filter(|node| node.tag_name().name().ends_with("Source")));
    for source in &sources {
        let kind = source.tag_name().name();
        let is_odd = |part: &Node| match (part.tag_name().name(), part.text().unwrap_or_default().trim()) {
            ("SourceBand", band) => band != "1",
            ("ScaleOffset", number) => number.parse() != Ok(0.0),
            ("ScaleRatio", number) => number.parse() != Ok(1.0),
            (name, _) => !PLAIN.contains(&name),
        };
        let odd = source.children().filter(Node::is_element).find(is_odd).map(|part| part.tag_name().name());
        if let Some(odd) =
            odd.or((!["SimpleSource", "ComplexSource", "AveragedSource"].contains(&kind)).then_some(kind))
        {
            return Err(format!("it changes its tiles by <{odd:.40}>"));
        }
    }
    // A mask or an alpha band that is made of the tiles says nothing that they don't.
    let files = |node: Node<'a, 'i>| {
        let is_a_file =
            |it: &Node| it.has_tag_name("SourceFilename") && !it.ancestors().any(|it| it.has_tag_name("Overview"));
        node.descendants().filter(is_a_file).map(|file| file.text())
    };
    let own = HashSet::<_>::from_iter(sources.iter().flat_map(|source| files(*source)));
    match files(root).all(|file| own.contains(&file)) {
        true => Ok(sources),
        false => Err("it takes a mask from another file".to_owned()),
    }
}

/// How a source is resampled, unless that is by the nearest pixel.
fn resampling<'a>(source: Node<'a, '_>) -> Option<&'a str> {
    let averaged = source.has_tag_name("AveragedSource").then_some("average");
    averaged.or(source.attribute("resampling")).filter(|method| !method.starts_with("near"))
}

/// The pixels that a source gives, if it gives any, and where in its file they are.
fn placed(source: Node, all: Window) -> Result<Option<(Window, [Axis; 2])>, &'static str> {
    let (Some(from), Some(to)) = (child(source, "SrcRect"), child(source, "DstRect")) else {
        return Ok(Some((all, [Axis { origin: 0.0, step: 1.0 }; 2])));
    };
    let side = |offset: &str, size: &str| {
        let number = |rect: Node, name| rect.attribute(name)?.trim().parse::<f64>().ok().filter(|it| it.abs() < 1e10);
        let (at, length) = (number(to, offset)?, number(to, size)?);
        let step = Some(number(from, size)? / length).filter(|step| (1e-4..1e4).contains(step))?;
        // GDAL writes sizes such as 999.999999999 where it means whole ones.
        let step = if ((step - 1.0) * length).abs() < 1e-3 { 1.0 } else { step };
        Some(([at, at + length], Axis { origin: number(from, offset)? - at * step, step }))
    };
    let ((rows, down), (cols, across)) =
        side("yOff", "ySize").zip(side("xOff", "xSize")).ok_or("a source has a rectangle that is nowhere")?;
    Ok(centres_within(rows, cols).overlap(all).map(|window| (window, [down, across])))
}

/// The pixels whose centres lie between two positions down and two across.
fn centres_within(rows: [f64; 2], cols: [f64; 2]) -> Window {
    let first = |position: f64| (position - 0.5).ceil().clamp(-1e10, 1e10) as isize;
    let ([row, row_end], [col, col_end]) = (rows.map(first), cols.map(first));
    Window { row, col, rows: (row_end - row).max(0) as usize, cols: (col_end - col).max(0) as usize }
}

/// A tile of a VRT, as a tile of the one that has that VRT as `outer`.
fn within(outer: &Tile, inner: Tile) -> Option<Tile> {
    let back = |axis: Axis, range: std::ops::Range<isize>| {
        [range.start, range.end].map(|at| (at as f64 - axis.origin) / axis.step)
    };
    let window =
        centres_within(back(outer.axes[0], inner.window.row_range()), back(outer.axes[1], inner.window.col_range()));
    let axes = [0, 1].map(|at| Axis {
        origin: inner.axes[at].at(outer.axes[at].origin),
        step: inner.axes[at].step * outer.axes[at].step,
    });
    let nodata = [&outer.nodata[..], &inner.nodata].concat();
    Some(Tile {
        path: inner.path,
        window: window.overlap(outer.window)?,
        axes,
        nodata,
        is_masked: inner.is_masked,
        rounded_to: inner.rounded_to.or(outer.rounded_to),
        set: None,
    })
}
