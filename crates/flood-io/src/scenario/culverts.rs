//! Culverts: pipes and boxes that join two cells.

use std::sync::Arc;

use serde::Deserialize;
use toml::Spanned;

use super::document::{Document, Line};
use super::edges::{outside, points};
use super::lines::{direction, distance};
use super::{Requirement, Scenario};
use crate::table::LEVEL;
use crate::{Cell, Result};

/// The solver reads the state of all culverts at once.
const CULVERTS_MAX: usize = 10_000;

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
}

/// A culvert, or a strip of one that is wider than a cell.
#[derive(Debug, Clone)]
pub struct Culvert {
    /// The cells that it joins.
    pub ends: [Cell; 2],
    /// The heights of its floor there, unless the ground is higher.
    pub invert_m: [f64; 2],
    /// Its length.
    pub length_m: f64,
    /// The width of a box, or `None` for a pipe.
    pub width_m: Option<f64>,
    /// The height of a box, or a pipe's diameter.
    pub height_m: f64,
    /// How many barrels it has. A strip has its share of them.
    pub barrels: f64,
    /// Manning's n.
    pub manning: f64,
    /// The share of the velocity head that is lost on entry.
    pub entry_loss: f64,
}

impl Scenario {
    pub(super) fn read_culverts(&mut self, document: &Document, tables: &[Spanned<CulvertKeys>]) -> Result<()> {
        let grid = *self.terrain.grid();
        for (number, table) in (1..).zip(tables) {
            let keys = table.get_ref();
            let what = keys.name.as_ref().map_or(format!("culvert {number}"), |name| format!("culvert {name:?}"));
            let refuse = |fault: &str| document.error(table, format_args!("{what} {fault}"));
            let size = |key, value| document.within(table, key, value, 0.05..=100.0);
            let (width_m, height_m) = match (keys.diameter_m, keys.width_m, keys.height_m) {
                (Some(diameter_m), None, None) => (None, size("diameter_m", diameter_m)?),
                (None, Some(width_m), Some(height_m)) => (Some(size("width_m", width_m)?), size("height_m", height_m)?),
                _ => return Err(refuse("needs either `diameter_m`, or `width_m` and `height_m`")),
            };
            let [from, to] = points(document, &grid, &what, &keys.line)?[..] else {
                return Err(refuse("needs a `line` of two points, one for each end"));
            };
            if grid.cell_at(from[0], from[1]) == grid.cell_at(to[0], to[1]) {
                return Err(refuse("has both ends in one cell. Put one on each side of the embankment"));
            }
            let invert_m = keys.invert_m.unwrap_or([LEVEL.range[0]; 2]);
            for invert_m in invert_m {
                document.within(table, "invert_m", invert_m, LEVEL.range[0]..=LEVEL.range[1])?;
            }
            let barrels = document.within(table, "barrels", keys.barrels.unwrap_or(1).into(), 1.0..=100.0)?;
            let manning = document.within(table, "manning", keys.manning.unwrap_or(0.013), 0.001..=1.0)?;
            let entry_loss = document.within(table, "entry_loss", keys.entry_loss.unwrap_or(0.5), 0.0..=10.0)?;

            // One cell can't feed more than its own width.
            let strips = (barrels * width_m.unwrap_or(height_m) / grid.cell_m() - 1e-9).ceil();
            if self.culverts.len() as f64 + strips > CULVERTS_MAX as f64 {
                return Err(refuse(&format!("is too many: all of them may be up to {CULVERTS_MAX} cells wide")));
            }
            let ([dx, dy], length_m, barrels) =
                (direction(from, to), distance(from, to) * grid.unit_m, barrels / strips);
            for strip in 0..strips as usize {
                let aside = (strip as f64 - 0.5 * (strips - 1.0)) * grid.cell_width;
                let cell = |[x, y]: [f64; 2]| {
                    let (x, y) = (x + aside * dy, y - aside * dx);
                    grid.cell_at(x, y).ok_or_else(|| document.error(table, outside(&grid, &what, x, y)))
                };
                let (ends, terrain) = ([cell(from)?, cell(to)?], self.terrain.clone());
                let is_met = Arc::new(move || Ok(!(terrain.at(ends[0])? + terrain.at(ends[1])?).is_nan()));
                let error = refuse("has an end on a nodata cell of the terrain. Move it onto one with a height");
                self.requirements.push(Requirement { is_met, error });
                self.culverts.push(Culvert {
                    ends,
                    invert_m,
                    length_m,
                    width_m,
                    height_m,
                    barrels,
                    manning,
                    entry_loss,
                });
            }
        }
        Ok(())
    }
}
