//! Reading weirs and their breaches, and refusing those that the cells can't show.

use toml::Spanned;

use super::banks::{BANK_M, Survey, Tally};
use super::faces::SLANT_FACES_MAX;
use super::gaps::{Network, Piece};
use super::joints::{self, Slit};
use super::plane::{distance, foot, nearest};
use super::{Breach, Face, Laid, Weir};
use crate::scenario::document::{BreachKeys, Document, Line, WeirKeys};
use crate::scenario::edges::outside;
use crate::scenario::{Edges, Scenario};
use crate::table::LEVEL;
use crate::{Edge, Result, Window};

impl Scenario {
    pub(super) fn read_weirs(&mut self, document: &Document, tables: &[WeirKeys]) -> Result<()> {
        let (grid, weirs) = (*self.terrain.grid(), self.lay_weirs(document, tables)?);
        for (laid, keys) in weirs.iter().zip(tables) {
            let faces = Vec::from_iter(laid.passes.iter().map(|pass| pass.face));
            self.require_faces(document, &laid.what, &keys.line, &faces)?;
            self.sides.add(&grid, &laid.what, &laid.line);
            self.weirs.push(Weir { faces, crest_m: laid.crest_m, breach: None });
        }
        let network = Network::new(&grid, &weirs);
        for (weir, keys) in tables.iter().enumerate() {
            self.require_crest_counts(document, &keys.line, &weirs[weir], network.whole(weir));
            let read = |table| self.read_breach(document, table, (weir, &weirs[weir]), &network);
            self.weirs[weir].breach = keys.breach.as_ref().map(read).transpose()?;
        }
        self.terrain = self.terrain_at(0.0);
        for (weir, (&Laid { ref what, crest_m, .. }, keys)) in weirs.iter().zip(tables).enumerate() {
            let fix = "`crest_m` is a height on the terrain's datum, not a height above the ground";
            let fault = format_args!("{what} is nowhere above the ground on both its sides. {fix}");
            let (faces, error) = (self.weirs[weir].faces.clone(), document.error(&keys.line, fault));
            self.require_along(&faces, move |beds| beds.iter().all(|&bed_m| bed_m < crest_m), error);
        }
        Ok(())
    }

    fn lay_weirs(&self, document: &Document, tables: &[WeirKeys]) -> Result<Vec<Laid>> {
        let (grid, mut weirs, mut lines) = (self.terrain.grid(), Vec::new(), Vec::new());
        for (number, WeirKeys { name, line, crest_m, .. }) in (1..).zip(tables) {
            let what = name.as_ref().map_or(format!("weir {number}"), |name| format!("weir {name:?}"));
            lines.push(self.lay(document, &what, line)?);
            let crest_m = document.within(crest_m, "crest_m", *crest_m.get_ref(), LEVEL.range[0]..=LEVEL.range[1])?;
            weirs.push(Laid { what, line: Vec::new(), passes: Vec::new(), crest_m });
        }
        let lines = joints::join(grid, &lines).map_err(|Slit { line, end, other, cells }| {
            let (what, other, gap_m) = (&weirs[line].what, &weirs[other].what, cells * grid.cell_m());
            let fault = format!("{what} ends at {}, {gap_m:.1} m short of {other}", grid.place(end));
            let fix = "Join them. If the gap is real, add a `breach` of its width with `time_s = 0`";
            document.error(&tables[line].line, format_args!("{fault}, which is a gap narrower than a cell. {fix}"))
        })?;
        for (laid, line) in weirs.iter_mut().zip(lines) {
            (laid.passes, laid.line) = (grid.passes(&line), line);
        }
        Ok(weirs)
    }

    /// Has [`Scenario::check`] refuse a weir that a bank of the terrain overrides, or that an edge does.
    fn require_crest_counts(&mut self, document: &Document, line: &Line, laid: &Laid, pieces: Vec<Piece>) {
        let &Laid { ref what, crest_m, .. } = laid;
        let outline = Vec::from_iter(laid.passes.iter().map(|pass| (pass.face, self.is_open_beyond(&pass.face))));
        let fix = "Move it a cell inside, or close the edge there";
        let fault =
            format_args!("{what} runs along an edge of the terrain that water passes, and can't hold it. {fix}");
        self.require(document.error(line, fault), move |survey| {
            let mut run = 0;
            for (face, is_open) in &outline {
                let [before_m, after_m] = survey.beside(face)?;
                let leaks = *is_open && before_m.is_nan() != after_m.is_nan() && before_m.max(after_m) < crest_m;
                run = if leaks { run + 1 } else { 0 };
                if run > SLANT_FACES_MAX {
                    return Ok(false);
                }
            }
            Ok(true)
        });

        let fix = "A weir doesn't lower the ground. For a spillway, give the bank's height as `crest_m`, and a `breach` \
                   with `time_s = 0` and the spillway's `crest_m`";
        let fault = format_args!("{what} is mostly inside a bank of the terrain that is above its {crest_m} m. {fix}");
        self.require(document.error(line, fault), move |survey| {
            let mut buried = Tally::default();
            for piece in &pieces {
                let is_under = survey.beside(&piece.pass.face)?.iter().any(|&bed_m| bed_m > crest_m + BANK_M);
                let bank = is_under.then(|| survey.top_and_foot(&piece.pass)).transpose()?;
                buried.add(piece, bank.filter(|&[_, foot_m]| foot_m < crest_m));
            }
            Ok(buried.most().is_none())
        });
    }

    /// Whether water could pass a face if it were on the outline of the terrain.
    fn is_open_beyond(&self, face: &Face) -> bool {
        let (grid, &Face { row, col, .. }) = (self.terrain.grid(), face);
        let edge = match face.is_south {
            _ if grid.surrounds(face) => None,
            true => Some(if row < 0 { Edge::North } else { Edge::South }),
            false => Some(if col < 0 { Edge::West } else { Edge::East }),
        };
        let covers = |its: Edge, cells: Window| Some(its) == edge && cells.index_of(face.cell()).is_some();
        let stretch = self.boundaries.iter().find(|boundary| covers(boundary.edge, boundary.cells));
        self.levels.iter().any(|level| covers(level.edge, level.cells))
            || stretch.map_or(self.edges, |boundary| boundary.kind) == Edges::Free
    }

    fn read_breach(
        &self,
        document: &Document,
        table: &Spanned<BreachKeys>,
        (weir, laid): (usize, &Laid),
        network: &Network<'_>,
    ) -> Result<Breach> {
        let (grid, keys, what) = (self.terrain.grid(), table.get_ref(), format!("the breach of {}", laid.what));
        let refuse = |fault: String| document.error(table, format_args!("{what} {fault}"));
        let gap = match (keys.x, keys.y, keys.width_m) {
            (None, None, None) => network.whole(weir),
            (Some(x), Some(y), Some(width_m)) => {
                let width_m = document.within(table, "width_m", width_m, 0.01..=1e6)?;
                grid.cell_at(x, y).ok_or_else(|| document.error(table, outside(grid, &what, x, y)))?;
                let point = grid.in_cells([x, y]);
                let feet = laid.line.array_windows().map(|&segment| (foot(segment, point), ()));
                let (middle, ()) = nearest(feet, point).expect("a line has a length");
                if distance(middle, point) > 2.0 {
                    let apart_m = distance(middle, point) * grid.cell_m();
                    let place = format!("{what}, at x = {x}, y = {y}, is {apart_m:.0} m from its line");
                    return Err(document.error(table, place + ". Move it onto the line"));
                }
                network.gap(weir, middle, width_m).map_err(refuse)?
            }
            _ => {
                let fix = "Give `x`, `y` and `width_m`, or none of them for the whole weir";
                return Err(refuse(format!("has only part of its place. {fix}")));
            }
        };
        let time_s = document.within(table, "time_s", keys.time_s, 0.0..=1e9)?;
        let lasts_s = document.within(table, "duration_s", keys.duration_s, 0.0..=1e9)?;
        let crest_m = keys.crest_m.map(|m| document.within(table, "crest_m", m, LEVEL.range[0]..=laid.crest_m));
        let (crest_m, is_whole, mut survey) =
            (crest_m.transpose()?, keys.width_m.is_none(), Survey::new(&self.terrain));
        let stretches = network.stretches(weir, &gap, crest_m).map_err(refuse)?;
        let bank = match crest_m {
            Some(floor_m) => {
                let cells_cut = self.breaches().map(|breach| breach.bank.len()).sum();
                survey.cut(&gap, [laid.crest_m, floor_m], is_whole, network, cells_cut)?
            }
            None => survey.doubt(&gap, laid.crest_m, is_whole)?.map_or(Ok(Vec::new()), Err),
        };
        Ok(Breach { stretches, during_s: time_s..time_s + lasts_s, crest_m, bank: bank.map_err(refuse)? })
    }
}
