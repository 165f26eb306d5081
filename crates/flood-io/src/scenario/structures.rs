//! Pumps and bridges, which share one table of discharges.

use std::collections::HashMap;
use std::sync::Arc;

use serde::Deserialize;
use toml::{Spanned, Value};

use super::document::{Document, Headings, Keys, Line, Number, title};
use super::edges::{outside, points};
use super::inputs::Inputs;
use super::{Face, Opening, Requirement, Scenario, Share};
use crate::table::{DISCHARGE, LEVEL};
use crate::{Cell, Result, Series};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct PumpKeys {
    name: Option<String>,
    pub line: Option<Line>,
    x: Option<f64>,
    y: Option<f64>,
    m3_s: Spanned<Value>,
    on_m: Option<Number>,
    off_m: Option<Number>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct BridgeKeys {
    pub name: Option<String>,
    pub line: Line,
    soffit_m: Number,
    deck_m: Number,
    form_loss: Option<Number>,
    width_m: Option<Number>,
}

/// A pump, which lifts water from one cell to another, or out of the model.
#[derive(Debug, Clone)]
pub struct Pump {
    /// Its column's heading, which no other pump or bridge has.
    pub name: String,
    /// The cell that it draws from.
    pub intake: Cell,
    /// The cell that gets the water, unless that leaves the model.
    pub outlet: Option<Cell>,
    /// What it draws while it is on, if its intake has that much.
    pub m3_s: Series,
    /// The level at its intake at which it starts. It is −∞ for a pump that is always on.
    pub on_m: f64,
    /// The level at which it stops, which is no higher.
    pub off_m: f64,
}

/// A bridge, whose opening is all that lies between the ground and its soffit.
#[derive(Debug, Clone)]
pub struct Bridge {
    /// Its column's heading, which no other pump or bridge has.
    pub name: String,
    /// The faces that its water passes.
    pub faces: Vec<Face>,
    /// How much of each it has.
    pub shares: Vec<Share>,
    /// Those of a section on its line, by which a continued run knows it.
    pub place: Vec<Face>,
    /// Its opening.
    pub opening: Opening,
    /// The height of its underside.
    pub soffit_m: f64,
    /// The height that water spills over, which is no lower.
    pub deck_m: f64,
    /// The velocity heads that its piers take from the water.
    pub form_loss: f64,
}

/// The height of the weirs at some faces, by [`Face::between`].
pub(super) type Crests = HashMap<[[isize; 2]; 2], f64>;

impl Scenario {
    pub(super) fn read_structures(&mut self, document: &Document, keys: &Keys, inputs: &mut Inputs) -> Result<()> {
        let mut headings = Headings::default();
        for (number, table) in (1..).zip(&keys.pump) {
            let name = &table.get_ref().name;
            let names = (headings.unique("pump", number, name), &*title("pump", number, name));
            self.read_pump(document, names, table, inputs)?;
        }
        let crests = if keys.bridge.is_empty() { Crests::new() } else { self.lasting_crests() };
        let ends = self.ends_of_bridges(document, keys)?;
        for (number, keys) in (1..).zip(&keys.bridge) {
            let names = (headings.unique("bridge", number, &keys.name), &*title("bridge", number, &keys.name));
            if let [from, to] = ends[number - 1]
                && from == to
            {
                let fault =
                    "has a closed `line`, which would cross the water twice. Draw it once across, along its deck";
                return Err(document.error(&keys.line, format_args!("{} {fault}", names.1)));
            }
            self.read_bridge(document, names, keys, (&crests, ends[..number - 1].as_flattened()))?;
            let note = self.bridges[number - 1].opening.note(self.terrain.grid().cell_m(), self.subgrid.is_some());
            inputs.notes.extend(note.map(|note| format!("{} {note}", title("bridge", number, &keys.name))));
        }
        Ok(())
    }

    /// Those of the faces that no breach opens.
    pub(super) fn lasting_crests(&self) -> Crests {
        let (mut crests, mut gaps_m) = (Crests::new(), vec![Vec::new(); self.weirs.len()]);
        self.breaches().flat_map(|breach| &breach.stretches).for_each(|(weir, along_m)| gaps_m[*weir].push(along_m));
        for (weir, gaps_m) in self.weirs.iter().zip(gaps_m) {
            for (face, along_m, own_m) in weir.crests() {
                if gaps_m.iter().all(|gap_m| gap_m.end < along_m.start || along_m.end < gap_m.start) {
                    let crest_m = crests.entry(face.between()).or_insert(f64::NEG_INFINITY);
                    *crest_m = crest_m.max(own_m);
                }
            }
        }
        crests
    }

    fn read_pump(
        &mut self,
        document: &Document,
        (name, what): (String, &str),
        table: &Spanned<PumpKeys>,
        inputs: &mut Inputs,
    ) -> Result<()> {
        let (grid, keys) = (*self.terrain.grid(), table.get_ref());
        let refuse = |fault: &str| document.error(table, format_args!("{what} {fault}"));
        let ends = match (keys.x, keys.y, &keys.line) {
            (Some(x), Some(y), None) => vec![[x, y]],
            (None, None, Some(line)) => match points(document, &grid, what, line)?[..] {
                [from, .., to] => vec![from, to],
                _ => return Err(refuse("needs a `line` from its intake to its outlet")),
            },
            _ => {
                return Err(refuse("needs either a `line` from its intake to its outlet, or its intake's `x` and `y`"));
            }
        };
        let mut cells = Vec::new();
        for [x, y] in ends {
            grid.cell_at(x, y).ok_or_else(|| document.error(table, outside(&grid, what, x, y)))?;
            let refuse_end = |fault: &str| refuse(&format!("has an end at x = {x}, y = {y}, which {fault}"));
            let (cell, terrain) = (self.cell_for([x, y]).map_err(|fault| refuse_end(&fault))?, self.terrain.clone());
            self.requirements.push(Requirement {
                is_met: Arc::new(move || Ok(!terrain.at(cell)?.is_nan())),
                error: refuse_end(
                    "is on a nodata cell of the terrain. Move it onto one with a height. For water that leaves the \
                     model, give only the intake, as `x` and `y`",
                ),
            });
            cells.push(cell);
        }
        let (intake, outlet) = (cells[0], cells.get(1).copied());
        if outlet == Some(intake) {
            return Err(refuse("has both ends of its `line` in one cell. Put one on each side of the embankment"));
        }
        let level_m =
            |key, value: &Option<Number>| value.as_ref().map(|value| height_m(document, key, value)).transpose();
        let (on_m, off_m) = (level_m("on_m", &keys.on_m)?, level_m("off_m", &keys.off_m)?);
        let [on_m, off_m] = [on_m.or(off_m), off_m.or(on_m)].map(|level_m| level_m.unwrap_or(f64::NEG_INFINITY));
        if off_m > on_m {
            let fix = "It starts when the level at its intake rises to `on_m`, and stops when that falls to `off_m`: swap them";
            return Err(refuse(&format!("has `off_m` = {off_m} above `on_m` = {on_m}. {fix}")));
        }
        self.pumps.push(Pump { name, intake, outlet, m3_s: inputs.series(&keys.m3_s, &DISCHARGE)?, on_m, off_m });
        Ok(())
    }

    fn read_bridge(
        &mut self,
        document: &Document,
        (name, what): (String, &str),
        keys: &BridgeKeys,
        (crests, earlier_ends): (&Crests, &[[f64; 2]]),
    ) -> Result<()> {
        let soffit_m = height_m(document, "soffit_m", &keys.soffit_m)?;
        let deck_m = height_m(document, "deck_m", &keys.deck_m)?;
        if deck_m < soffit_m {
            let fix = "The soffit is the bridge's underside, and the deck its top: swap them";
            let fault = format_args!("{what} has `deck_m` = {deck_m} below `soffit_m` = {soffit_m}. {fix}");
            return Err(document.error(&keys.deck_m, fault));
        }
        let form_loss = document.optional("form_loss", &keys.form_loss, 0.0..=100.0)?.unwrap_or(0.0);
        let width_m = document.optional("width_m", &keys.width_m, 0.01..=1e5)?;
        let line = self.lay(document, what, &keys.line)?;
        let refuse = |fault| document.error(&keys.line, format_args!("{what} {fault}"));
        let mut span = self.span(&line, earlier_ends)?.map_err(refuse)?;
        let opening = self.opening(&line, (soffit_m, width_m), &mut span)?.map_err(refuse)?;
        let (faces, shares): (Vec<_>, Vec<_>) = span.into_iter().unzip();
        self.require_faces(document, what, &keys.line, &faces)?;
        let is_walled = |face: &Face| crests.get(&face.between()).is_some_and(|&crest_m| crest_m >= soffit_m);
        if faces.iter().zip(&shares).all(|(face, share)| share.taken_from.is_none() && is_walled(face)) {
            let fix = "Split the weir into two that end at the bridge's ends";
            let fault =
                format_args!("{what} lies on a weir that is as high as its soffit, and so has no opening. {fix}");
            return Err(document.error(&keys.line, fault));
        }
        let fault = format_args!("{what} has a `line` that only follows the terrain's outline. Move it a cell inside");
        self.require_any_face(document.error(&keys.line, fault), &faces, |beds_m| !beds_m.iter().any(|m| m.is_nan()));
        let fix = "It is a height on the terrain's datum, not one above the bed. If the terrain shows \
                   the deck, cut the channel through it";
        let fault = format_args!("{what} has a `soffit_m` of {soffit_m}, which is nowhere above the ground. {fix}");
        let is_open = move |beds_m: [f64; 2]| beds_m.iter().all(|&bed_m| bed_m < soffit_m);
        self.require_any_ground(document.error(&keys.soffit_m, fault), (&line, &faces), is_open);
        let place = self.faces_across(line)?;
        self.bridges.push(Bridge { name, faces, shares, place, opening, soffit_m, deck_m, form_loss });
        Ok(())
    }
}

fn height_m(document: &Document, key: &str, value: &Number) -> Result<f64> {
    document.within(value, key, *value.get_ref(), LEVEL.range[0]..=LEVEL.range[1])
}
