//! Reading ESRI ASCII grids. The first read passes over the file once and notes where values start; after that a
//! window costs only its own text.

use std::collections::HashMap;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use super::crs::Crs;
use super::format::{Format, Header, Reader, is_nodata};
use super::notes::Notes;
use super::source::Source;
use crate::files::Bytes;
use crate::{Error, Grid, Result, Window};

/// The index notes every so many values, whatever the lines are: rows may be wrapped or run together.
const INDEX_STEP: usize = 128;
const HEADER_BYTES_MAX: usize = 4096;
const KEYS: [&str; 10] =
    ["ncols", "nrows", "xllcorner", "yllcorner", "xllcenter", "yllcenter", "cellsize", "dx", "dy", "nodata_value"];

struct AsciiGrid {
    path: PathBuf,
    file: Bytes,
    grid: Grid,
    /// The header's marker, which may be a word such as `null`.
    nodata: Option<Vec<u8>>,
    header_bytes: u64,
    /// Where value 0, value `INDEX_STEP` and so on start, and last where the file ends.
    index: OnceLock<Result<Vec<u64>>>,
}

/// What one pass over the values finds.
struct Scan {
    index: Vec<u64>,
    count: usize,
    /// The most values on one line, and how many lines have any.
    longest: usize,
    lines: usize,
    has_both_marks: bool,
}

pub(super) fn open(path: &Path, file: Bytes) -> Result<(Header, Box<dyn Reader>)> {
    let start = file.start(HEADER_BYTES_MAX).map_err(|error| Error::unreadable(path, error))?;
    let (keys, header_bytes) = parse_header(&start);
    if keys.is_empty() {
        let what = "this is neither a GeoTIFF nor an ESRI ASCII grid (plain text that starts with `ncols`)";
        return Err(Source::of(path).copy(format_args!("{what}. GDAL can convert most other rasters"), ""));
    }
    let grid = grid(&keys).map_err(|what| Error::in_file(path, what))?;
    let nodata = keys.get("nodata_value").map(|word| word.to_vec());
    let header = Header {
        format: Format::Ascii,
        rows: grid.rows,
        cols: grid.cols,
        transform: Some([grid.west, grid.cell_width, 0.0, grid.north, 0.0, -grid.cell_height]),
        has_control_points: false,
        has_mask: false,
        crs: Crs::default(),
        notes: Notes { nodata: nodata.as_deref().map(|word| number(word).unwrap_or(f64::NAN)), ..Notes::default() },
    };
    Ok((
        header,
        Box::new(AsciiGrid { path: path.to_owned(), file, grid, nodata, header_bytes, index: OnceLock::new() }),
    ))
}

/// Spreadsheets part values with tabs or semicolons, and DOS ends a file with a control character.
fn is_gap(byte: &u8) -> bool {
    *byte <= b' ' || *byte == b';'
}

fn words(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(is_gap).filter(|word| !word.is_empty())
}

/// A comma is a decimal mark, as ArcGIS writes it in much of Europe.
fn number(word: &[u8]) -> Option<f64> {
    let word = str::from_utf8(word).ok()?;
    word.parse().or_else(|_| word.replacen(',', ".", 1).parse()).ok()
}

/// The header's values by their keys, and its length.
fn parse_header(start: &[u8]) -> (HashMap<&'static str, &[u8]>, u64) {
    let mut keys = HashMap::new();
    let mut length = if start.starts_with("\u{feff}".as_bytes()) { 3 } else { 0 };
    for line in start[length..].split_inclusive(|byte| matches!(byte, b'\n' | b'\r')) {
        let mut words = words(line);
        if let Some(word) = words.next() {
            let name = String::from_utf8_lossy(word).to_lowercase().replace("centre", "center");
            let name = if name == "nodata" { "nodata_value" } else { &name };
            let Some(key) = KEYS.into_iter().find(|key| *key == name) else { break };
            let value = words.next().unwrap_or_default();
            // A second number, as in `cellsize 10 20` or `xllcorner 500 000`, leaves the key with no one value.
            keys.insert(key, if words.next().and_then(number).is_some() { &[] } else { value });
        }
        length += line.len();
    }
    (keys, length as u64)
}

fn grid(keys: &HashMap<&str, &[u8]>) -> Result<Grid, String> {
    let get = |key: &str| keys.get(key).copied().and_then(number).filter(|value| value.is_finite());
    let count = |key: &str| {
        let count = get(key).filter(|count| count.fract() == 0.0 && (1.0..=i32::MAX.into()).contains(count));
        count.map(|count| count as usize).ok_or(format!("the header needs `{key}`, a whole number above 0"))
    };
    let size = |key| {
        get("cellsize")
            .or(get(key))
            .filter(|size| *size > 0.0)
            .ok_or("the header needs a `cellsize`, one number above 0")
    };
    let corner = |axis: char, size: f64| {
        let from_centre = get(&format!("{axis}llcenter")).map(|centre| centre - 0.5 * size);
        get(&format!("{axis}llcorner")).or(from_centre).ok_or(format!("the header needs `{axis}llcorner`, a number"))
    };
    let (rows, cols, cell_width, cell_height) = (count("nrows")?, count("ncols")?, size("dx")?, size("dy")?);
    let (west, south) = (corner('x', cell_width)?, corner('y', cell_height)?);
    Ok(Grid { rows, cols, west, north: south + rows as f64 * cell_height, cell_width, cell_height, unit_m: 1.0 })
}

impl Reader for AsciiGrid {
    fn read(&self, window: Window) -> Result<Vec<f64>> {
        let index = self.index.get_or_init(|| self.index()).as_ref().map_err(Error::clone)?;
        let mut values = Vec::with_capacity(window.cells());
        let (mut text, marker) = (Vec::new(), self.nodata.as_deref().and_then(number));
        for span in self.grid.window().spans(window, self.grid.cols) {
            let (from, to) = (index[span.start / INDEX_STEP], index[span.end.div_ceil(INDEX_STEP)]);
            text.resize((to - from) as usize, 0);
            self.file.read_exact_at(&mut text, from).map_err(|error| Error::unreadable(&self.path, error))?;
            let mut words = words(&text).skip(span.start % INDEX_STEP);
            for place in span {
                let word = words.next().unwrap_or_default();
                let value = number(word).or_else(|| self.is_marker(word).then_some(f64::NAN));
                let value = value.ok_or_else(|| self.not_a_number(word, place))?;
                values.push(if is_nodata(value, marker) { f64::NAN } else { value });
            }
        }
        Ok(values)
    }
}

impl AsciiGrid {
    fn is_marker(&self, word: &[u8]) -> bool {
        self.nodata.as_ref().is_some_and(|marker| !word.is_empty() && marker.eq_ignore_ascii_case(word))
    }

    fn index(&self) -> Result<Vec<u64>> {
        let Scan { index, count, longest, lines, has_both_marks } =
            self.scan().map_err(|error| Error::unreadable(&self.path, error))?;
        let Grid { rows, cols, .. } = self.grid;
        let what = if count != rows * cols {
            format!(
                "the header promises {rows} rows of {cols}, which is {} values, but {count} follow it. Values are \
                 parted by spaces, and a missing one is written as the header's NODATA_value",
                rows * cols
            )
        } else if (lines, longest) == (cols, rows) && rows != cols && rows.min(cols) > 1 {
            format!(
                "the header promises {rows} rows of {cols}, but {cols} lines of {rows} follow it. Swap `ncols` and `nrows`, or write a row on each line"
            )
        } else if has_both_marks {
            "its values have both points and commas. Write them with one decimal mark, and none for thousands"
                .to_owned()
        } else {
            return Ok(index);
        };
        Err(Error::in_file(&self.path, what))
    }

    fn scan(&self) -> io::Result<Scan> {
        let mut reader = BufReader::with_capacity(1 << 18, self.file.stream_from(self.header_bytes));
        let (mut index, mut count, mut position, mut in_gap) = (Vec::new(), 0, self.header_bytes, true);
        let (mut longest, mut lines, mut counted, mut marks) = (0, 0, 0, [false; 2]);
        let mut end_line = |count: usize| {
            (longest, lines, counted) = (longest.max(count - counted), lines + usize::from(counted < count), count);
        };
        while let chunk @ [_, ..] = reader.fill_buf()? {
            marks = [marks[0] || chunk.contains(&b'.'), marks[1] || chunk.contains(&b',')];
            for byte in chunk {
                let starts = in_gap & !is_gap(byte);
                if starts & (count % INDEX_STEP == 0) {
                    index.push(position);
                }
                if matches!(byte, b'\n' | b'\r') {
                    end_line(count);
                }
                count += usize::from(starts);
                in_gap = is_gap(byte);
                position += 1;
            }
            let length = chunk.len();
            reader.consume(length);
        }
        index.push(position);
        end_line(count);
        Ok(Scan { index, count, longest, lines, has_both_marks: marks == [true; 2] })
    }

    fn not_a_number(&self, word: &[u8], place: usize) -> Error {
        let (row, col, word) = (place / self.grid.cols, place % self.grid.cols, String::from_utf8_lossy(word));
        let fix = "Write a missing value as the header's NODATA_value";
        Error::in_file(
            &self.path,
            format_args!("row {row}, column {col} (from 0) is `{word:.40}`, not a number. {fix}"),
        )
    }
}
