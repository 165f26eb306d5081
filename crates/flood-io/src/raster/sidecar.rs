//! The files beside a raster in which GDAL, QGIS and ArcGIS keep what its own format has no place for.

use std::path::{Path, PathBuf};

use super::crs::Crs;
use super::format::{Format, Header};
use super::notes::{self, Notes, Placing};
use super::source::Source;
use crate::{Error, Result, text};

/// Adds to a header what the files beside its raster say, with GDAL's order of precedence.
pub(super) fn apply(path: &Path, header: &mut Header) -> Result<Source> {
    let mut source = Source::of(path);
    let is_ascii = header.format == Format::Ascii;
    let aux = beside(&[path.with_added_extension("aux.xml")]);
    let (notes, placing) = aux.as_deref().map(read_aux).transpose()?.unwrap_or_default();
    // QGIS writes statistics there whenever it shows the raster. They are no input of the run.
    source.sidecars.extend(aux.clone().filter(|_| notes != Notes::default() || placing != Placing::default()));
    header.notes.update(notes);
    header.has_control_points |= placing.has_control_points;

    if let Some((text, aux)) = placing.system.zip(aux) {
        header.crs = Crs::from_text(&text).map_err(|what| Error::in_file(&aux, what))?;
    }
    if let Some(prj) = beside(&[path.with_extension("prj")]).filter(|_| is_ascii || !header.crs.is_stated()) {
        let crs = Crs::from_text(&text::read_lossy(&prj)?).map_err(|what| Error::in_file(&prj, what))?;
        if header.crs.is_stated() && crs.is_stated() && header.crs.unit_m != crs.unit_m {
            return Err(Error::in_file(path, "its .prj and its .aux.xml name different units. Delete the wrong one"));
        }
        let vertical = if crs.vertical.unit_m.is_some() { crs.vertical } else { header.crs.vertical };
        if crs.is_stated() || !header.crs.is_stated() {
            header.crs = crs;
        }
        header.crs.vertical = vertical;
        source.unseen_prj = (!is_ascii && header.crs.is_stated()).then(|| prj.clone());
        source.sidecars.push(prj);
    }

    if let Some((noted, own)) = placing.transform.zip(header.transform).filter(|_| is_ascii) {
        if noted.iter().zip(own).any(|(noted, number)| (noted - number).abs() > 1e-6 * own[1]) {
            return Err(Error::in_file(
                path,
                "its header and its .aux.xml place it differently. Correct the wrong one",
            ));
        }
    } else {
        header.transform = placing.transform.or(header.transform);
    }
    let worlds = ["tfw", "tifw", "tiffw", "wld"].map(|ending| path.with_extension(ending));
    if let Some(world) = beside(&worlds).filter(|_| header.transform.is_none()) {
        header.transform = Some(read_world(&world)?);
        source.sidecars.push(world);
    }
    source.mask = beside(&[path.with_added_extension("msk")]);
    source.sidecars.extend(source.mask.clone());
    Ok(Source { notes: header.notes.clone(), vertical: header.crs.vertical, ..source })
}

/// Whether a binary `.aux` or a MapInfo `.tab` may hold what the raster lacks. Only GDAL reads those.
pub(super) fn has_foreign(path: &Path) -> bool {
    beside(&[path.with_extension("aux"), path.with_added_extension("aux"), path.with_extension("tab")]).is_some()
}

/// The first of some files that exists, with its ending in either case.
fn beside(paths: &[PathBuf]) -> Option<PathBuf> {
    let in_capitals = |path: &PathBuf| path.with_extension(path.extension().unwrap_or_default().to_ascii_uppercase());
    paths.iter().flat_map(|path| [path.clone(), in_capitals(path)]).find(|path| path.is_file())
}

fn read_aux(path: &Path) -> Result<(Notes, Placing)> {
    match text::read_lossy(path)? {
        xml if xml.trim().is_empty() => Ok(Default::default()),
        xml => notes::read(&xml).map_err(|what| Error::in_file(path, format_args!("{what}. Mend or delete this file"))),
    }
}

/// A world file places the centre of the first cell.
fn read_world(path: &Path) -> Result<[f64; 6]> {
    let numbers: Option<Vec<f64>> =
        text::read_lossy(path)?.split_whitespace().map(|word| word.replace(',', ".").parse().ok()).collect();
    match numbers.as_deref() {
        Some(&[a, d, b, e, x, y]) => Ok([x - 0.5 * (a + b), a, b, y - 0.5 * (d + e), d, e]),
        _ => Err(Error::in_file(path, "a world file has six numbers, one on each line")),
    }
}
