//! Culverts: pipes and boxes that join two cells.

use std::fmt;
use std::sync::Arc;

use serde::Deserialize;
use toml::{Spanned, Value};

use super::document::{Document, Headings, Line, title};
use super::edges::points;
use super::inputs::Inputs;
use super::lines::{direction, distance};
use super::{Requirement, Scenario, mouths};
use crate::table::{LEVEL, OPENING};
use crate::{Cell, Error, Result, Series};

/// How many cells wide all culverts may be.
const ACROSS_MAX: f64 = 10_000.0;
/// How many cells they may run under. Every node has a list of those.
const CELLS_MAX: f64 = 1_000_000.0;
/// A survey and a terrain model differ by this much anywhere. A cell that is further above an invert is lowered to it.
const TOLERANCE_M: f64 = 0.1;
/// A cell is lowered by at most this, or by its culvert's height if that is more.
const LOWERED_MAX_M: f64 = 1.0;
const MOVE_IT: &str = "Move that end off the embankment, into the bed";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct CulvertKeys {
    name: Option<String>,
    pub line: Line,
    diameter_m: Option<f64>,
    width_m: Option<f64>,
    height_m: Option<f64>,
    barrels: Option<u32>,
    invert_m: Option<[f64; 2]>,
    manning: Option<f64>,
    entry_loss: Option<f64>,
    #[serde(default)]
    flap: bool,
    opening: Option<Spanned<Value>>,
}

/// A pipe or a box.
#[derive(Clone)]
pub struct Culvert {
    /// Its column's heading, which is unique.
    pub name: String,
    /// The two cells that it joins.
    pub ends: [Cell; 2],
    /// The heights of its floor there, or `None` for the ground's.
    pub invert_m: Option<[f64; 2]>,
    /// Its length.
    pub length_m: f64,
    /// The width of a box, or `None` for a pipe.
    pub width_m: Option<f64>,
    /// The height of a box, or a pipe's diameter.
    pub height_m: f64,
    /// How many barrels it has.
    pub barrels: f64,
    /// Manning's n.
    pub manning: f64,
    /// The share of the velocity head that is lost on entry.
    pub entry_loss: f64,
    /// Whether it passes water only from its first end to its second.
    pub has_flap: bool,
    /// The share of its height that its gate leaves open, if it has one.
    pub opening: Option<Series>,
    /// On sub-grid terrain, where a ditch may lie in parts of several cells: pairs of those, each with the share of the
    /// culvert that joins them. If it is empty, the solver takes whole cells.
    pub strips: Vec<([Cell; 2], f64)>,
}

/// Kept states hold a hash of this text. So it names a flap only if there is one, and leaves out the gate's series,
/// which a continued run may lengthen.
impl fmt::Debug for Culvert {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut out = out.debug_struct("Culvert");
        out.field("name", &self.name).field("ends", &self.ends).field("invert_m", &self.invert_m);
        out.field("length_m", &self.length_m).field("width_m", &self.width_m).field("height_m", &self.height_m);
        out.field("barrels", &self.barrels).field("manning", &self.manning).field("entry_loss", &self.entry_loss);
        if self.has_flap {
            out.field("has_flap", &true);
        }
        out.finish()
    }
}

impl Culvert {
    /// The heading of one that has no name, by its number in the scenario.
    pub fn heading(number: usize) -> String {
        format!("culvert {number}")
    }

    /// The height that its gate leaves open at a time, or its whole height if it has none.
    pub fn open_m(&self, time_s: f64) -> f64 {
        self.opening.as_ref().map_or(self.height_m, |opening| opening.at(time_s) * self.height_m)
    }

    /// The width of all its barrels, in cells.
    pub fn cells_across(&self, cell_m: f64) -> f64 {
        // Rounding must not add a cell.
        self.barrels * self.width_m.unwrap_or(self.height_m) / cell_m * (1.0 - 1e-9)
    }
}

fn cuts_a_bank([x, y]: [f64; 2], invert_m: f64) -> String {
    format!(
        "ends on the top of a bank at x = {x}, y = {y}. Lowering that cell to its invert of {invert_m} m would cut \
         through the bank. {MOVE_IT}"
    )
}

impl Scenario {
    pub(super) fn read_culverts(
        &mut self,
        document: &Document,
        tables: &[Spanned<CulvertKeys>],
        inputs: &mut Inputs,
    ) -> Result<()> {
        let (grid, mut across, mut cells) = (*self.terrain.grid(), 0.0, 0.0);
        let (mut headings, mut if_cutting) = (Headings::default(), Vec::new());
        for (number, table) in (1..).zip(tables) {
            let keys = table.get_ref();
            let what = title("culvert", number, &keys.name);
            let refuse = |fault: &str| document.error(table, format_args!("{what} {fault}"));
            let size = |key, value| document.within(table, key, value, 0.05..=100.0);
            let (width_m, height_m) = match (keys.diameter_m, keys.width_m, keys.height_m) {
                (Some(diameter_m), None, None) => (None, size("diameter_m", diameter_m)?),
                (None, Some(width_m), Some(height_m)) => (Some(size("width_m", width_m)?), size("height_m", height_m)?),
                _ => return Err(refuse("needs either `diameter_m`, or `width_m` and `height_m`")),
            };
            let line = points(document, &grid, &what, &keys.line)?;
            let [from, .., to] = line[..] else {
                return Err(refuse("needs a `line` of two points or more, from one end to the other"));
            };
            let cell = |[x, y]: [f64; 2]| {
                self.cell_for([x, y]).map_err(|fault| refuse(&format!("has an end at x = {x}, y = {y}, which {fault}")))
            };
            let ends = [cell(from)?, cell(to)?];
            if ends[0] == ends[1] {
                return Err(refuse("has both ends in one cell. Put one on each side of the embankment"));
            }
            let (invert_m, length_m) =
                (keys.invert_m, line.array_windows().map(|&[from, to]| distance(from, to)).sum::<f64>() * grid.unit_m);
            for invert_m in invert_m.into_iter().flatten() {
                document.within(table, "invert_m", invert_m, LEVEL.range[0]..=LEVEL.range[1])?;
            }
            let barrels = document.within(table, "barrels", keys.barrels.unwrap_or(1).into(), 1.0..=100.0)?;
            let manning = document.within(table, "manning", keys.manning.unwrap_or(0.013), 0.001..=1.0)?;
            let entry_loss = document.within(table, "entry_loss", keys.entry_loss.unwrap_or(0.5), 0.0..=10.0)?;

            let name = headings.unique("culvert", number, &keys.name);
            let opening = keys.opening.as_ref().map(|opening| inputs.series(opening, &OPENING)).transpose()?;
            let mut culvert = Culvert {
                name,
                ends,
                invert_m,
                length_m,
                width_m,
                height_m,
                barrels,
                manning,
                entry_loss,
                has_flap: keys.flap,
                opening,
                strips: Vec::new(),
            };
            let strips = culvert.cells_across(grid.cell_m()).ceil();
            across += strips;
            cells += strips * (ends[0].row.abs_diff(ends[1].row) + ends[0].col.abs_diff(ends[1].col)) as f64;
            if across > ACROSS_MAX || cells > CELLS_MAX {
                let most = format!("up to {ACROSS_MAX} cells wide, and run under up to {CELLS_MAX} cells");
                return Err(refuse(&format!("is too many: all of them may be {most}")));
            }
            self.require_open_ends(&culvert, [from, to], refuse);
            for (end, point) in [from, to].into_iter().enumerate() {
                let ends = [ends[end], ends[1 - end]];
                if_cutting.extend(invert_m.map(|invert_m| (ends, refuse(&cuts_a_bank(point, invert_m[end])))));
            }
            culvert.strips = self.strips_on_pixels(&culvert, [from, to])?;
            self.culverts.push(culvert);
        }
        self.lower_mouths();
        self.require_whole_banks(if_cutting);
        Ok(())
    }

    /// A cell is the mean of a ditch and its sides, so it is often above the invert of a culvert that opens into it.
    fn lower_mouths(&mut self) {
        let inverts = self.culverts.iter().filter_map(|it| Some(it.ends.into_iter().zip(it.invert_m?)));
        let mut inverts = Vec::from_iter(inverts.flatten());
        if inverts.is_empty() {
            return;
        }
        inverts.sort_by(|(a, a_m), (b, b_m)| (a.row, a.col).cmp(&(b.row, b.col)).then(a_m.total_cmp(b_m)));
        self.uncut_terrain = Some(self.terrain.clone());
        self.terrain = self.terrain.clone().then(move |window, heights| {
            let first = |row: isize| inverts.partition_point(|(cell, _)| (cell.row as isize) < row);
            for &(cell, invert_m) in &inverts[first(window.row)..first(window.row_range().end)] {
                if let Some(at) = window.index_of(cell).filter(|&at| heights[at] > invert_m + TOLERANCE_M) {
                    heights[at] = invert_m;
                }
            }
            Ok(())
        });
    }

    /// Has [`Scenario::check`] refuse ends that open a bank, once all of them are lowered. A sub-grid cell loses only
    /// its lowest pixel, which opens none.
    fn require_whole_banks(&mut self, ends: Vec<([Cell; 2], Error)>) {
        let Some(uncut) = self.uncut_terrain.clone().filter(|_| self.subgrid.is_none()) else { return };
        let ground = Arc::new((uncut, self.terrain.clone(), self.lasting_crests()));
        for (cells, error) in ends {
            let ground = Arc::clone(&ground);
            let is_met = move || Ok(!mouths::opens_a_bank([&ground.0, &ground.1], &ground.2, cells)?);
            self.requirements.push(Requirement { is_met: Arc::new(is_met), error });
        }
    }

    /// Has [`Scenario::check`] refuse a culvert whose ends the ground would shut.
    fn require_open_ends(&mut self, culvert: &Culvert, line: [[f64; 2]; 2], refuse: impl Fn(&str) -> Error) {
        let (grid, &Culvert { ends, invert_m, height_m, .. }) = (*self.terrain.grid(), culvert);
        for (end, [x, y]) in line.into_iter().enumerate() {
            let ([dx, dy], (east, north)) = (direction(line[1 - end], line[end]), grid.centre(ends[end]));
            let next = |way: f64| grid.cell_at(east + way * dx * grid.cell_width, north + way * dy * grid.cell_height);
            let next = [1.0, -1.0].map(next);
            // The test gets the ground at this end, at the other, in the next cell away from the culvert, and in the next
            // one along it.
            let mut require = |is_shut: Box<dyn Fn([f64; 4]) -> bool + Send + Sync>, fault: String| {
                let terrain = self.terrain.clone();
                let is_met = move || {
                    let [beyond_m, within_m] = next.map(|cell| cell.map_or(Ok(f64::NAN), |cell| terrain.at(cell)));
                    Ok(!is_shut([terrain.at(ends[end])?, terrain.at(ends[1 - end])?, beyond_m?, within_m?]))
                };
                self.requirements.push(Requirement { is_met: Arc::new(is_met), error: refuse(&fault) });
            };
            let fault = "has an end on a nodata cell of the terrain. Move it onto one with a height";
            require(Box::new(|[bed_m, ..]| bed_m.is_nan()), fault.to_owned());
            match invert_m.map(|invert_m| invert_m[end]) {
                Some(invert_m) => {
                    let most_m = height_m.max(LOWERED_MAX_M);
                    require(
                        Box::new(move |[bed_m, ..]| bed_m > invert_m + most_m),
                        format!(
                            "is buried at x = {x}, y = {y}: the ground of that cell is more than {most_m} m above its \
                             invert of {invert_m} m. {MOVE_IT}, or raise `invert_m`, or leave it out to use the ground's height"
                        ),
                    );
                    require(
                        Box::new(move |[bed_m, _, beyond_m, within_m]| {
                            [invert_m, beyond_m, within_m].iter().all(|low_m| bed_m > low_m + TOLERANCE_M)
                        }),
                        cuts_a_bank([x, y], invert_m),
                    );
                }
                // The higher end is the sill, which all its water has to top.
                None => require(
                    Box::new(move |[bed_m, other_m, beyond_m, _]| {
                        bed_m >= other_m && bed_m > beyond_m + 0.5 * height_m
                    }),
                    format!(
                        "ends on a bank at x = {x}, y = {y}: that cell is more than half the culvert's height above the \
                         next one. {MOVE_IT}, or give `invert_m` if its floor is that high"
                    ),
                ),
            }
        }
    }
}
