//! Reading every cell of a scenario's rasters once, so that a fault refuses the run before its first step.
//!
//! A layer that is coarser than the terrain is read on its own pixels, so a week of radar costs what its files hold, and
//! not that many terrains.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{Coarse, Source};
use crate::{Cell, Job, Raster, Result, Window};

/// About how many cells one thread holds.
const PIECE_CELLS: usize = 1 << 18;
/// The rows of a piece of a tiled file: whole tiles of the usual sizes.
const PIECE_ROWS: usize = 512;
/// A job reads a square of pieces, with up to this many along its side. Only the file's tiles on its rim are decoded twice.
const JOB_SIDE_MAX: usize = 8;
/// It reads fewer, if a raster would otherwise not make this many jobs.
const JOBS_MIN: usize = 16;
/// How many coarse layers one job reads.
const FRAMES: usize = 16;

/// A raster that refuses its faulty cells when they are read.
pub struct Check {
    /// The raster.
    pub raster: Raster,
    /// Its file is stored row by row, and not in tiles.
    pub is_in_rows: bool,
    /// It is the terrain, the roughness or the soil.
    pub is_ground: bool,
    /// What is judged of all its cells together.
    pub survey: Option<Survey>,
}

type Tally = dyn Fn(&[Window]) -> Result<Vec<u8>> + Send + Sync;
type Judge = dyn Fn(&[u8]) -> Result<()> + Send + Sync;

/// Finds a fault that only the whole of a raster shows.
pub struct Survey {
    /// Reads some pieces and the cells around them, and sums them up in so many `bytes`.
    pub tally: Arc<Tally>,
    /// The size of a piece's tally.
    pub bytes: usize,
    /// Takes the tallies of all pieces.
    pub judge: Arc<Judge>,
}

impl Check {
    /// A check of single cells alone.
    pub fn of_cells(raster: &Raster, source: &Source) -> Check {
        Check { raster: raster.clone(), is_in_rows: source.is_in_rows, is_ground: false, survey: None }
    }

    /// How many values it reads.
    pub fn values(&self) -> usize {
        self.raster.coarse().map_or(&self.raster, |coarse| &coarse.pixels).grid().window().cells()
    }
}

/// A raster's pieces, by the jobs that read them.
fn shares(raster: &Raster, is_in_rows: bool) -> impl Iterator<Item = Vec<Window>> + use<> {
    let whole = raster.grid().window();
    let cols = if is_in_rows { whole.cols.min(PIECE_CELLS / 8) } else { PIECE_CELLS / PIECE_ROWS };
    let (rows, side) = (PIECE_CELLS / cols, (whole.cells() / PIECE_CELLS / JOBS_MIN).isqrt().clamp(1, JOB_SIDE_MAX));
    let mut shares = BTreeMap::<_, Vec<_>>::new();
    for (row, col) in whole.blocks_touched(rows, cols) {
        let job = if is_in_rows { (row / (side * side), 0) } else { (row / side, col / side) };
        shares.entry(job).or_default().extend(Window::new(row * rows, col * cols, rows, cols).overlap(whole));
    }
    shares.into_values()
}

/// Reads one more cell to the east and south, as a cliff may run between two pieces.
fn read_piece(raster: &Raster, piece: Window) -> Result<()> {
    let wider = Window { rows: piece.rows + 1, cols: piece.cols + 1, ..piece };
    raster.read(wider.overlap(raster.grid().window()).unwrap_or(piece)).map(drop)
}

/// Has `run` carry out the jobs that read all the rasters. It is called several times.
pub fn read_all(
    checks: &[&Check],
    terrain: &Raster,
    mut run: impl FnMut(Vec<Job<u8>>) -> ledgerline::Result<Vec<u8>>,
) -> ledgerline::Result<()> {
    for check in checks {
        let Some(Survey { tally, bytes, judge }) = &check.survey else { continue };
        let job = |pieces: Vec<Window>| {
            let tally = Arc::clone(tally);
            Job::new(*bytes, move || Ok(tally(&pieces)?))
        };
        judge(&run(shares(&check.raster, check.is_in_rows).map(job).collect())?)?;
    }
    let coarse = Vec::from_iter(checks.iter().map(|check| check.raster.clone()).filter(|it| it.coarse().is_some()));
    let mut jobs = Vec::new();
    for layers in coarse.chunks(FRAMES).map(<[_]>::to_vec) {
        jobs.push(Job::new(layers.len(), move || layers.iter().map(|it| Ok(has_faulty_pixel(it)?.into())).collect()));
    }
    for check in checks.iter().filter(|check| check.raster.coarse().is_none() && check.survey.is_none()) {
        for pieces in shares(&check.raster, check.is_in_rows) {
            let raster = check.raster.clone();
            jobs.push(without_numbers(move || pieces.iter().try_for_each(|&piece| read_piece(&raster, piece))));
        }
    }
    let are_faulty = run(jobs)?;
    let faulty = Vec::from_iter(coarse.into_iter().zip(are_faulty).filter(|(_, is)| *is != 0).map(|(layer, _)| layer));
    let mut jobs = Vec::new();
    for layers in faulty.chunk_by(|a, b| Arc::ptr_eq(&own(a).places, &own(b).places)).map(Arc::<[_]>::from) {
        for pieces in shares(terrain, false) {
            let (layers, terrain) = (Arc::clone(&layers), terrain.clone());
            jobs.push(without_numbers(move || refuse_over_land(&layers, &terrain, &pieces)));
        }
    }
    run(jobs).map(drop)
}

fn without_numbers(check: impl Fn() -> Result<()> + Send + Sync + 'static) -> Job<u8> {
    Job::new(1, move || Ok(check().map(|()| vec![0])?))
}

fn own(layer: &Raster) -> &Coarse {
    layer.coarse().expect("only coarse layers are read by their pixels")
}

fn has_faulty_pixel(layer: &Raster) -> Result<bool> {
    let pixels = &own(layer).pixels;
    let has_one = |found, piece| Ok(found | pixels.read(piece)?.into_iter().any(f64::is_nan));
    shares(pixels, false).flatten().try_fold(false, has_one)
}

/// A faulty pixel counts only where there is terrain, and there its layer says what is wrong with it. The layers have one grid.
fn refuse_over_land(layers: &[Raster], terrain: &Raster, pieces: &[Window]) -> Result<()> {
    let (Coarse { pixels, places }, mut land) = (own(&layers[0]), BTreeMap::new());
    for &piece in pieces {
        let mut last = None;
        for ((cell, height), place) in piece.each_cell().zip(terrain.read(piece)?).zip(places.read(piece)?) {
            if !height.is_nan() && last.replace(place) != Some(place) {
                land.entry(place as usize).or_insert(cell);
            }
        }
    }
    let cols = pixels.grid().cols;
    let land =
        Vec::from_iter(land.into_iter().map(|(place, cell)| (Cell { row: place / cols, col: place % cols }, cell)));
    for layer in layers.iter().filter(|_| !land.is_empty()) {
        let around = Window::around(land.iter().map(|&(pixel, _)| pixel));
        let values = own(layer).pixels.read(around)?;
        let mut faulty = land.iter().filter(|(pixel, _)| around.index_of(*pixel).is_some_and(|at| values[at].is_nan()));
        faulty.try_for_each(|&(_, cell)| layer.at(cell).map(drop))?;
    }
    Ok(())
}
