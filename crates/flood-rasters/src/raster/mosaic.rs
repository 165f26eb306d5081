//! Many raster files as one. A tile is opened when a window first touches it, so a node opens only those under its blocks.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use super::file::{self, Told};
use super::format::is_nodata;
use super::{Raster, Source};
use crate::{Cell, Error, Grid, Result, Window};

/// Tiles' sides may miss the lines of their common grid by this share of a pixel.
const MISS_MAX: f64 = 0.01;
/// Tiles that fill less of their extent than one part in this many have a stray among them.
const SPARSENESS_MAX: f64 = 10_000.0;

/// Makes a file's values fit for use, or refuses the file.
pub trait Prepare: Fn(Raster, &Source) -> Result<Raster> + Send + Sync + 'static {}

impl<T: Fn(Raster, &Source) -> Result<Raster> + Send + Sync + 'static> Prepare for T {}

/// One file's part in a mosaic.
pub struct Tile {
    pub path: PathBuf,
    /// The mosaic's pixels that it gives.
    pub window: Window,
    /// From the mosaic's rows to the file's, and from its columns to the file's.
    pub(super) axes: [Axis; 2],
    /// Stored numbers that a VRT takes for nodata.
    pub(super) nodata: Vec<f64>,
    /// The file's own marker counts too.
    pub(super) is_masked: bool,
    /// The range of the whole numbers to which a VRT rounds its stored ones.
    pub(super) rounded_to: Option<[f64; 2]>,
    /// The folder or pattern that it is of. Tiles of one must agree where they overlap. Of any others, the later counts.
    pub(super) set: Option<usize>,
}

/// How a position on one grid, in pixels, gives that on another.
#[derive(Clone, Copy)]
pub(super) struct Axis {
    pub origin: f64,
    pub step: f64,
}

impl Axis {
    pub fn at(self, position: f64) -> f64 {
        self.origin + self.step * position
    }

    /// The pixel under a pixel's centre.
    fn under(self, pixel: isize) -> isize {
        self.at(pixel as f64 + 0.5).floor() as isize
    }
}

/// One raster that is made of several files.
pub struct Mosaic {
    grid: Grid,
    /// The files' rasters.
    pub tiles: Vec<Tile>,
    /// What a VRT says of all its tiles.
    told: Option<Told>,
    /// Its first tile's labels, under the name of the whole.
    pub source: Source,
    /// How many of its pixels lie along one of the files that cover most of it. A VRT has chosen its own pixels, and has 1.
    pub usual_factor: usize,
    /// The rows and columns of the largest tile.
    bucket: (usize, usize),
    /// The tiles that touch each part of that size.
    buckets: HashMap<(usize, usize), Vec<usize>>,
}

impl Mosaic {
    /// Of files that each say where they are. `source` is of the whole, and `grids` are the files'.
    pub fn of_files(source: Source, sets: Vec<Vec<PathBuf>>, grids: &[Grid]) -> Result<Mosaic> {
        let finest = grids.iter().reduce(|a, b| if b.cell_width < 0.999 * a.cell_width { b } else { a });
        let finest = *finest.expect("there is a file");
        let least = |side: fn(&Grid) -> f64| grids.iter().map(side).fold(f64::INFINITY, f64::min);
        let mut grid = Grid { west: least(|it| it.west), north: -least(|it| -it.north), rows: 0, cols: 0, ..finest };
        let mut tiles = Vec::new();
        let paths =
            sets.into_iter().enumerate().flat_map(|(set, paths)| paths.into_iter().map(move |path| (set, path)));
        for ((set, path), own) in paths.zip(grids) {
            let rows = [own.north, own.south()].map(|y| (grid.north - y) / grid.cell_height);
            let cols = [own.west, own.east()].map(|x| (x - grid.west) / grid.cell_width);
            let fit = |sides: [f64; 2], count: usize| {
                let [from, to] = sides.map(f64::round);
                let is_on_lines = (from - sides[0]).abs().max((to - sides[1]).abs()) <= MISS_MAX;
                let (length, step) = ((to - from) as usize, count as f64 / (to - from));
                (is_on_lines && to < i32::MAX.into() && length > 0 && length.is_multiple_of(count)).then_some((
                    from as usize,
                    length,
                    Axis { origin: -from * step, step },
                ))
            };
            let Some(((row, rows, down), (col, cols, across))) = fit(rows, own.rows).zip(fit(cols, own.cols)) else {
                let what =
                    format!("the pixels of {} are not on one grid with those of the other tiles", path.display());
                let size =
                    |it: &Grid| ((it.cell_width, it.cell_height), (it.east() - it.west) * (it.north - it.south()));
                let (width, height) = commonest(grids.iter().map(size).collect());
                let method = if width > 1.5 * grid.cell_width { "average" } else { "bilinear" };
                return Err(source.merge(what, format_args!("-tr {width} {height} -r {method}")));
            };
            (grid.rows, grid.cols) = (grid.rows.max(row + rows), grid.cols.max(col + cols));
            let window = Window::new(row, col, rows, cols);
            tiles.push(Tile {
                path,
                window,
                axes: [down, across],
                nodata: Vec::new(),
                is_masked: true,
                rounded_to: None,
                set: Some(set),
            });
        }
        let sizes =
            tiles.iter().zip(grids).map(|(tile, own)| (tile.window.cols / own.cols, tile.window.cells() as f64));
        let usual_factor = commonest(sizes.collect());
        Ok(Mosaic { usual_factor, ..Mosaic::new(source, grid, tiles, None)? })
    }

    pub(super) fn new(source: Source, grid: Grid, tiles: Vec<Tile>, told: Option<Told>) -> Result<Mosaic> {
        let filled: f64 = tiles.iter().map(|tile| tile.window.cells() as f64).sum();
        if grid.window().cells() as f64 > SPARSENESS_MAX * filled {
            let what = format!("its tiles fill next to nothing of {}", grid.extent());
            return Err(source.error(format_args!("{what}. Leave out those that lie far from the rest")));
        }
        let bucket = tiles.iter().fold((1, 1), |most, it| (it.window.rows.max(most.0), it.window.cols.max(most.1)));
        let mut buckets = HashMap::<_, Vec<usize>>::new();
        for (number, tile) in tiles.iter().enumerate() {
            tile.window.blocks_touched(bucket.0, bucket.1).for_each(|at| buckets.entry(at).or_default().push(number));
        }
        Ok(Mosaic {
            grid,
            tiles,
            told,
            source: Source { is_in_rows: false, ..source },
            usual_factor: 1,
            bucket,
            buckets,
        })
    }

    /// Opens one of its tiles.
    pub fn open(&self, tile: &Tile) -> Result<(Raster, Source)> {
        let (raster, mut source) = open_tile(&tile.path, self.told.as_ref().map(|told| (told, tile)), &self.source)?;
        let (own, whole) = (&source.crs, &self.source.crs);
        if self.told.as_ref().is_some_and(|told| !told.crs.is_stated())
            && own.is_stated()
            && (!whole.is_stated() || own.differs_from(whole, raster.grid()))
        {
            let what =
                format!("it names no coordinate system, and that of {} is not its first tile's", tile.path.display());
            return Err(self
                .source
                .error(format_args!("{what}. If they all have one, give it to gdalbuildvrt as -a_srs")));
        }
        source.declares_gaps |= !tile.nodata.is_empty();
        let (markers, rounded_to, labels) = (tile.nodata.clone(), tile.rounded_to, source.clone());
        let blank = move |_, values: &mut [f64]| {
            for &marker in markers.iter().filter(|marker| Some(**marker) != labels.notes.nodata) {
                let marked = values.iter_mut().filter(|value| is_nodata(labels.stored(**value), Some(marker)));
                marked.for_each(|value| *value = f64::NAN);
            }
            if let (Some([least, most]), (scale, offset)) = (rounded_to, labels.notes.unpacking()) {
                values.iter_mut().for_each(|it| *it = labels.stored(*it).round().clamp(least, most) * scale + offset);
            }
            Ok(())
        };
        Ok((raster.then(blank), source))
    }

    /// All its tiles, each prepared by itself. What none of them covers is nodata.
    pub fn raster(self: &Arc<Mosaic>, prepare: impl Prepare) -> Raster {
        let (mosaic, opened) = (Arc::clone(self), Vec::from_iter(self.tiles.iter().map(|_| OnceLock::new())));
        let read = move |window| {
            mosaic.read(window, |number, part| {
                let tile = &mosaic.tiles[number];
                let open = || mosaic.open(tile).and_then(|(raster, source)| prepare(raster, &source));
                tile.read(opened[number].get_or_init(open).as_ref().map_err(Error::clone)?, part)
            })
        };
        Raster::new(self.grid, Arc::clone(&self.source.crs), read)
    }

    fn read(&self, window: Window, read_tile: impl Fn(usize, Window) -> Result<Vec<f64>>) -> Result<Vec<f64>> {
        let near = window.blocks_touched(self.bucket.0, self.bucket.1).filter_map(|at| self.buckets.get(&at));
        let mut near = Vec::from_iter(near.flatten().copied());
        near.sort_unstable();
        near.dedup();
        near.retain(|&number| window.overlap(self.tiles[number].window).is_some());
        if let [only] = near[..]
            && self.tiles[only].window.overlap(window) == Some(window)
        {
            return read_tile(only, window);
        }
        // The values, and the tile that each is from.
        let (mut values, mut givers) = (vec![f64::NAN; window.cells()], vec![0; window.cells()]);
        for number in near {
            let tile = &self.tiles[number];
            let Some(part) = window.overlap(tile.window) else { continue };
            for (row, span) in read_tile(number, part)?.chunks(part.cols).zip(window.spans(part, window.cols)) {
                for (at, &new) in span.zip(row).filter(|(_, new)| !new.is_nan()) {
                    // One height in 32 bits and in 64 differs by less.
                    if (values[at] - new).abs() > 1e-6 * new.abs()
                        && tile.set.is_some()
                        && self.tiles[givers[at]].set == tile.set
                    {
                        let pixel = window.each_cell().nth(at).expect("it is in the window");
                        return Err(self.disagreement([givers[at], number], pixel));
                    }
                    (values[at], givers[at]) = (new, number);
                }
            }
        }
        Ok(values)
    }

    fn disagreement(&self, tiles: [usize; 2], pixel: Cell) -> Error {
        let ([first, second], (x, y)) =
            (tiles.map(|number| self.tiles[number].path.display()), self.grid.centre(pixel));
        let fix = r#"Write a list, in which the later one counts: { files = ["older/*.tif", "newer/*.tif"] }"#;
        self.source.error(format_args!("{first} and {second} overlap, and differ at x = {x}, y = {y}. {fix}"))
    }
}

impl Tile {
    /// The values of its file for some of its pixels.
    fn read(&self, file: &Raster, part: Window) -> Result<Vec<f64>> {
        let [down, across] = self.axes;
        if down.step == 1.0 && across.step == 1.0 {
            return file.read(Window { row: down.under(part.row), col: across.under(part.col), ..part });
        }
        let rows = Vec::from_iter(part.row_range().map(|row| down.under(row)));
        file.pick(&rows, &Vec::from_iter(part.col_range().map(|col| across.under(col))))
    }
}

/// Of some sizes of pixels, each with an area, the least that half of the area reaches down to.
fn commonest<T: PartialOrd + Copy>(mut sizes: Vec<(T, f64)>) -> T {
    sizes.sort_by(|a, b| a.0.partial_cmp(&b.0).expect("sizes are numbers"));
    let mut left = 0.5 * sizes.iter().map(|(_, area)| area).sum::<f64>();
    let is_half_way = |(_, area): &&(T, f64)| {
        left -= area;
        left <= 0.0
    };
    sizes.iter().find(is_half_way).expect("there is a file").0
}

/// Opens a file that is to be a tile of `whole`. A VRT has `told` where it is. Any other must be in the whole's system.
pub fn open_tile(path: &Path, told: Option<(&Told, &Tile)>, whole: &Source) -> Result<(Raster, Source)> {
    let told = told.map(|(told, tile)| (told, (!tile.is_masked).then_some(&tile.nodata[..])));
    let (raster, source) = match file::open_raster(path, told) {
        // A command for one tile of thousands would be of no use.
        Err(error)
            if let Some((what, _)) = error.to_string().split_once(super::source::MAKE_A_COPY)
                && told.is_some() =>
        {
            return Err(whole.copy(what, ""));
        }
        opened => opened?,
    };
    if told.is_some() && source.is_flipped {
        return Err(whole.copy(format_args!("its tile {} is not north-up", path.display()), ""));
    }
    if told.is_none() && source.crs.differs_from(&whole.crs, raster.grid()) {
        let what = format!("its coordinate system is not that of the first tile of {}", whole.path.display());
        return Err(source.warp(what, format_args!("-t_srs {} -r bilinear", whole.system())));
    }
    Ok((raster, source))
}
