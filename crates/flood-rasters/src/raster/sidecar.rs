//! The files beside a raster in which GDAL, QGIS and ArcGIS keep what its own format has no place for.

use std::path::{Path, PathBuf};

use super::crs::Crs;
use super::format::{Format, Header};
use super::measure::Measure;
use super::notes::{self, Notes, Placing};
use super::source::Source;
use crate::{Error, Grid, Result, files, text};

/// What the files beside a raster contradict, in it or in each other. Only a placed grid can show that two systems differ.
#[derive(Default)]
pub(super) struct Rivals {
    stated_twice: Option<&'static str>,
    systems: Vec<Crs>,
}

/// Adds to a header what the files beside its raster say.
pub(super) fn apply(path: &Path, header: &mut Header) -> Result<(Source, Rivals)> {
    let (mut source, mut rivals) = (Source::of(path), Rivals::default());
    let is_ascii = header.format == Format::Ascii;
    let aux = beside(&[path.with_added_extension("aux.xml")]);
    let (notes, placing) = aux.as_deref().map(read_aux).transpose()?.unwrap_or_default();
    if placing.is_moved_by_arcgis {
        let fix = "Export it from ArcGIS as a new GeoTIFF. If the .aux.xml is left from an earlier file, delete that";
        return Err(source.error(format_args!("its .aux.xml places it in a way that only ArcGIS reads rightly. {fix}")));
    }
    // QGIS writes statistics there whenever it shows the raster. They are no input of the run.
    source.sidecars.extend(aux.clone().filter(|_| notes != Notes::default() || placing != Placing::default()));
    rivals.stated_twice = header.notes.add(notes);
    header.has_control_points |= placing.has_control_points;

    if let Some((text, aux)) = placing.system.zip(aux) {
        rivals.take(&mut header.crs, Crs::from_text(&text).map_err(|what| Error::in_file(&aux, what))?);
    }
    if let Some(prj) = (is_ascii || !header.crs.is_stated()).then(|| find_prj(path)).flatten() {
        let crs = Crs::from_text(&text::read_lossy(&prj)?).map_err(|what| Error::in_file(&prj, what))?;
        rivals.take(&mut header.crs, crs);
        source.unseen_prj = (!is_ascii && header.crs.is_stated()).then(|| prj.clone());
        source.sidecars.push(prj);
    }

    if let Some((noted, own)) = placing.transform.zip(header.transform)
        && noted.iter().zip(own).any(|(noted, number)| (noted - number).abs() > 1e-6 * own[1].abs())
    {
        rivals.stated_twice = Some("position");
    }
    header.transform = header.transform.or(placing.transform);
    let worlds = ["tfw", "tifw", "tiffw", "wld"].map(|ending| path.with_extension(ending));
    if let Some(world) = beside(&worlds).filter(|_| header.transform.is_none()) {
        header.transform = Some(read_world(&world)?);
        source.sidecars.push(world);
    }
    let is_on_globe = |[x, width, _, y, _, height]: [f64; 6]| {
        [x, x + width * header.cols as f64].iter().all(|x| x.abs() <= 361.0)
            && [y, y + height * header.rows as f64].iter().all(|y| y.abs() <= 91.0)
    };
    if header.notes.has_latitudes && !header.crs.is_stated() && header.transform.is_some_and(is_on_globe) {
        (header.crs, source.is_taken_for_degrees) = (Crs::degrees(), true);
    }
    source.mask = beside(&[path.with_added_extension("msk")]);
    source.sidecars.extend(source.mask.clone());
    source.declares_gaps = (header.has_mask || source.mask.is_some() || header.notes.nodata.is_some())
        && header.notes.copied_gaps.is_none();
    Ok((Source { notes: header.notes.clone(), crs: header.crs.clone().into(), ..source }, rivals))
}

impl Rivals {
    /// Takes what another system states into a raster's.
    fn take(&mut self, crs: &mut Crs, other: Crs) {
        let [ours, theirs] = [crs.vertical, other.vertical];
        if ours.unit_m.zip(theirs.unit_m).is_some_and(|(a, b)| !Measure::agree(a, b)) {
            self.stated_twice = Some("unit of height");
        }
        if other.is_stated() || !crs.is_stated() {
            self.systems.push(std::mem::replace(crs, other));
        }
        crs.vertical = if theirs.unit_m.is_some() { theirs } else { ours };
    }

    /// An `.aux.xml` may be a correction, or be left from an earlier file of the same name. Nothing tells which.
    pub fn check(&self, source: &Source, grid: &Grid) -> Result<()> {
        let differs = self.systems.iter().any(|system| system.differs_from(&source.crs, grid));
        let Some(what) = self.stated_twice.or(differs.then_some("coordinate system")) else { return Ok(()) };
        let fix = "If the .aux.xml is left from an earlier file, delete it. If it is a correction, write it in";
        Err(source.copy(format_args!("its .aux.xml gives it another {what} than its own. {fix}"), ""))
    }
}

/// Whether a binary `.aux` or a MapInfo `.tab` may hold what the raster lacks. Only GDAL reads those.
pub(super) fn has_foreign(path: &Path) -> bool {
    beside(&[path.with_extension("aux"), path.with_added_extension("aux"), path.with_extension("tab")]).is_some()
}

/// The first of some files that exists, with its ending in either case.
fn beside(paths: &[PathBuf]) -> Option<PathBuf> {
    let in_capitals = |path: &PathBuf| path.with_extension(path.extension().unwrap_or_default().to_ascii_uppercase());
    paths.iter().flat_map(|path| [path.clone(), in_capitals(path)]).find(|path| files::is_file(path))
}

/// Without its `.prj`, a raster in feet would pass for one in metres. So that may also be beside a link's target, or
/// have its name in the other case, as on Windows.
fn find_prj(raster: &Path) -> Option<PathBuf> {
    let name = raster.file_name()?;
    let others = [name.to_ascii_lowercase(), name.to_ascii_uppercase()].map(|name| raster.with_file_name(name));
    let mut paths = Vec::from_iter([raster.to_owned(), files::followed(raster)].into_iter().chain(others));
    paths.iter_mut().for_each(|path| _ = path.set_extension("prj"));
    paths.dedup();
    beside(&paths)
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
