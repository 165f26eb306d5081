//! Reading weirs and their breaches, and refusing those that the cells can't show.

use std::ops::Range;

use toml::{Spanned, Value};

use super::banks::{BANK_M, NEAR_M, Notch, Survey, Tally};
use super::faces::{Pass, SLANT_FACES_MAX};
use super::gaps::{Network, Piece};
use super::joints::{self, MEET, Slit};
use super::levees::{self, Drawn, Levee};
use super::plane::{Point, distance, foot, nearest};
use super::triggers::{LEAST_DEPTH_M, NEVER_S, Trigger};
use super::{Breach, Cutter, Drowning, Laid, Weir, compartments, heights};
use crate::Result;
use crate::scenario::document::{BreachKeys, Document, Line, WeirKeys};
use crate::scenario::edges::{outside, pairs};
use crate::scenario::inputs::number;
use crate::scenario::sides::Sides;
use crate::scenario::{Scenario, Subgrid};
use crate::table::LEVEL;

/// How messages name a table, by its place in the scenario.
fn name(tables: &[WeirKeys], place: usize) -> String {
    tables[place].name.as_ref().map_or(format!("weir {}", place + 1), |name| format!("weir {name:?}"))
}

/// The place of a levee's first table in the scenario.
fn first_table(levee: &Levee) -> usize {
    levee.tables.iter().map(|table| table.place).min().expect("a levee has a table")
}

/// Whether an end of the line at a place among `all` lies on another of those.
fn meets_another(all: &Sides, place: usize, end: Point) -> bool {
    let mut near = all.segments.near(end).into_iter();
    near.any(|segment| segment.line != place && distance(foot(segment.ends, end), end) <= MEET)
}

impl Scenario {
    pub(super) fn read_weirs(
        &mut self,
        document: &Document,
        tables: &[WeirKeys],
        bridges: &[[Point; 2]],
    ) -> Result<()> {
        let (grid, mut weirs) = (*self.terrain.grid(), self.lay_weirs(document, tables, bridges)?);
        weirs.iter().for_each(|laid| self.sides.add(&grid, &laid.what, &laid.levee.line));
        self.sides.ends = weirs.iter().map(|laid| laid.ends).collect();
        for (place, laid) in weirs.iter_mut().enumerate() {
            let (weir, line) = (laid.raise(), &tables[first_table(&laid.levee)].line);
            let meets_another = |end: Point| meets_another(&self.sides, place, end);
            // A short link between two forks may part no cells. The faces of its neighbours then meet.
            if !weir.faces.is_empty() || !joints::ends(&laid.levee.line).into_iter().all(meets_another) {
                self.require_faces(document, &laid.what, line, &weir.faces)?;
            }
            self.require_inside_edges(document, line, laid);
            self.weirs.push(weir);
        }
        let network = Network::new(&grid, &weirs);
        for (weir, laid) in weirs.iter().enumerate() {
            for table in &laid.levee.tables {
                let Some(keys) = tables[table.place].breach.as_ref().filter(|_| table.has_breach) else { continue };
                let what = format!("the breach of {}", name(tables, table.place));
                let read = |cutter| self.read_breach(document, (&what, keys), (weir, &table.along), (&network, cutter));
                let formers = Vec::from_iter([Cutter::Of0_6_1, Cutter::Of0_6_0].into_iter().filter_map(|cutter| {
                    let end_s = self.continue_from.as_ref()?.time_s();
                    Some((cutter, read(cutter).ok().filter(|breach| breach.during_s.start < end_s)?))
                }));
                let breach = match (read(Cutter::Own), formers.first()) {
                    (Err(refusal), Some((_, former))) => {
                        self.unless_already_cut = Some(refusal);
                        former.clone()
                    }
                    (breach, _) => breach?,
                };
                let Weir { crest_m, breach: ref first, .. } = self.weirs[weir];
                let owner = if first.is_none() { weir } else { self.weirs.len() };
                if owner != weir {
                    self.weirs.push(Weir { faces: Vec::new(), crest_m, steps: Vec::new(), breach: None });
                }
                let others = formers
                    .into_iter()
                    .filter(|(_, it)| (&it.bank, &it.stretches) != (&breach.bank, &breach.stretches));
                self.former_breaches.extend(others.map(|(cutter, it)| (cutter, owner, it)));
                self.weirs[owner].breach = Some(breach);
            }
        }
        // Tables whose crests go on from each other are judged together, since one short piece may well be buried.
        let reaches = weirs.iter().enumerate().flat_map(|(weir, laid)| {
            laid.levee.tables.chunk_by(|_, next| next.step_m <= BANK_M).map(move |reach| (weir, reach))
        });
        let reaches = Vec::from_iter(reaches.map(|(weir, reach)| {
            let along = reach[0].along.start..reach[reach.len() - 1].along.end;
            let mut pieces = match &self.subgrid {
                Some(subgrid) => weirs[weir].on_pixels(subgrid, weir, &along),
                None => network.part(weir, &along),
            };
            // The faces at its ends may have some of a higher neighbour too.
            let top_m = reach.iter().map(|table| table.top_m).fold(f64::NEG_INFINITY, f64::max);
            pieces.iter_mut().for_each(|piece| piece.pass.crest_m = piece.pass.crest_m.min(top_m));
            (name(tables, reach[0].place), &tables[reach[0].place].line, pieces)
        }));
        reaches.iter().for_each(|(what, line, pieces)| self.require_not_in_a_bank(document, line, what, pieces));
        self.terrain = self.terrain_at(0.0);
        // Among sub-grid cells, a weir may just repeat a bank of the pixels.
        let (breached, slack_m) = (self.mapped_terrain(f64::INFINITY), self.subgrid.as_ref().map_or(0.0, |_| NEAR_M));
        for (what, line, pieces) in reaches.into_iter().filter(|(.., pieces)| !pieces.is_empty()) {
            let fix = "`crest_m` is a height on the terrain's datum, not a height above the ground";
            let fault = format_args!("{what} is nowhere above the ground on both its sides. {fix}");
            let breached = breached.clone();
            self.require(document.error(line, fault), move |_| {
                let mut survey = Survey::new(&breached);
                for Piece { pass, .. } in &pieces {
                    if survey.beside(&pass.face)?.iter().all(|&bed_m| bed_m < pass.crest_m + slack_m) {
                        return Ok(true);
                    }
                }
                Ok(false)
            });
        }
        Ok(())
    }

    /// The parts of a table's line that are on the grid, with the heights of its crest.
    fn draw(
        &mut self,
        document: &Document,
        what: &str,
        WeirKeys { line, crest_m, .. }: &WeirKeys,
    ) -> Result<Vec<Drawn>> {
        let mut flat = line.clone();
        let mut heights_m = Vec::new();
        for point in flat.get_mut().as_array_mut().into_iter().flatten().filter_map(Value::as_array_mut) {
            heights_m.push(if point.len() == 3 { point.pop().as_ref().and_then(number) } else { None });
        }
        let (grid, mut drawn) = (*self.terrain.grid(), Vec::new());
        let is_sloping = crest_m.get_ref().as_str() == Some("line");
        let points = pairs(document, what, if is_sloping { &flat } else { line })?;
        for (point @ [x, y], height_m) in points.into_iter().zip(heights_m) {
            let height_m = match number(crest_m.get_ref()) {
                Some(crest_m) => crest_m,
                None if is_sloping => height_m.ok_or_else(|| {
                    let fix = "Give each point as [x, y, height], or a file with heights, or a number as `crest_m`";
                    document.error(line, format_args!("{what} has no height at x = {x}, y = {y}. {fix}"))
                })?,
                None => {
                    return Err(document.error(crest_m, r#"`crest_m` is a height, or "line" for those of the line"#));
                }
            };
            let height_m = document.within(crest_m, "crest_m", height_m, LEVEL.range[0]..=LEVEL.range[1])?;
            drawn.push((point, height_m));
        }
        let lay = |line: &[(Point, f64)]| Drawn::from_iter(line.iter().map(|&(point, m)| (grid.laid(&[point])[0], m)));
        let mut parts = Vec::from_iter(self.on_grid(document, (what, line), &drawn)?.iter().map(|part| lay(part)));
        if parts.len() > 1 {
            // A part that comes back only over nodata or a hill holds no water back.
            let (mut beds, mut holding) = (Survey::new(&self.terrain), Vec::new());
            for part in &parts {
                let lowest_m = heights::lowest_m(part, &mut beds, 1)?;
                holding.extend(part.iter().any(|&(_, crest_m)| crest_m > lowest_m).then(|| part.clone()));
            }
            parts = if holding.is_empty() { parts } else { holding };
        }
        if is_sloping {
            let (fault, laid) = (document.error(line, format_args!("{what} seems to have no height")), lay(&drawn));
            let side = self.subgrid.as_ref().map_or(1, |subgrid| subgrid.side);
            self.require(fault.clone(), move |ground| match heights::first_missing(&laid, ground, side)? {
                Some(at) => Err(fault.clone().and(format_args!(
                    "at x = {}, y = {}: the {} m there is at odds with its other points and the ground. Give that point its \
                     height, or delete it. Write a crest that is truly at 0 as 0.001, and an opening as a `breach` with \
                     `time_s = 0`",
                    drawn[at].0[0], drawn[at].0[1], drawn[at].1 as f32
                ))),
                None => Ok(true),
            });
        }
        Ok(parts)
    }

    /// The tables' lines, linked end to end.
    fn link(&mut self, document: &Document, tables: &[WeirKeys]) -> Result<Vec<Levee>> {
        let (mut drawn, mut owners) = (Vec::new(), Vec::new());
        for (place, keys) in tables.iter().enumerate() {
            let parts = self.draw(document, &name(tables, place), keys)?;
            let middle = keys.breach.as_ref().and_then(|it| Some([it.get_ref().x?, it.get_ref().y?]));
            let nearest = middle.map(|middle| self.terrain.grid().in_cells(middle)).and_then(|middle| {
                let feet = parts.iter().enumerate().flat_map(|(part, line)| {
                    line.array_windows().map(move |[from, to]| (foot([from.0, to.0], middle), part))
                });
                nearest(feet, middle)
            });
            owners.extend((0..parts.len()).map(|part| (place, nearest.is_none_or(|nearest| nearest.1 == part))));
            drawn.extend(parts);
        }
        let mut levees = levees::link(&drawn);
        for table in levees.iter_mut().flat_map(|levee| &mut levee.tables) {
            (table.place, table.has_breach) = owners[table.place];
        }
        Ok(levees)
    }

    fn lay_weirs(&mut self, document: &Document, tables: &[WeirKeys], bridges: &[[Point; 2]]) -> Result<Vec<Laid>> {
        let (levees, grid) = (self.link(document, tables)?, self.terrain.grid());
        let lines = Vec::from_iter(levees.iter().map(|levee| levee.line.clone()));
        let lines = joints::join(grid, &lines, bridges).map_err(|Slit { line, end, other, cells }| {
            let own = &levees[line].tables;
            let place = own[if end == lines[line][0] { 0 } else { own.len() - 1 }].place;
            let (what, other) = (name(tables, place), name(tables, first_table(&levees[other])));
            let fault = format!("{what} ends at {}, {:.1} m short of {other}", grid.place(end), cells * grid.cell_m());
            let fix = "Join them. If the gap is real, add a `breach` of its width with `time_s = 0`";
            document.error(&tables[place].line, format_args!("{fault}, which is a gap narrower than a cell. {fix}"))
        })?;
        let mut all = Sides::default();
        lines.iter().filter(|_| self.subgrid.is_some()).for_each(|line| all.add(grid, "", line));
        let lay = |(place, (mut levee, mut line)): (usize, (Levee, Vec<_>))| {
            let tops_m = [0, levee.tables.len() - 1].map(|table| levee.tables[table].top_m);
            let ends = joints::ends(&line);
            for end in (0..2).filter(|&end| ends[0] != ends[1] && !meets_another(&all, place, ends[end])) {
                self.tie_to_bank(&mut line, end, tops_m[end])?;
            }
            levee.lengthen(line);
            Ok(Laid { what: name(tables, first_table(&levee)), passes: grid.passes(&levee.line), levee, ends })
        };
        levees.into_iter().zip(lines).enumerate().map(lay).collect()
    }

    /// Has [`Scenario::check`] refuse a weir that an open edge overrides.
    fn require_inside_edges(&mut self, document: &Document, line: &Line, Laid { what, passes, .. }: &Laid) {
        let outline = Vec::from_iter(passes.iter().map(|pass| (*pass, self.is_open_beyond(&pass.face))));
        let fix = "Move it a cell inside, or close the edge there";
        let fault =
            format_args!("{what} runs along an edge of the terrain that water passes, and can't hold it. {fix}");
        self.require(document.error(line, fault), move |survey| {
            let mut run = 0;
            for (Pass { face, crest_m, .. }, is_open) in &outline {
                let [before_m, after_m] = survey.beside(face)?;
                let leaks = *is_open && before_m.is_nan() != after_m.is_nan() && before_m.max(after_m) < *crest_m;
                run = if leaks { run + 1 } else { 0 };
                if run > SLANT_FACES_MAX {
                    return Ok(false);
                }
            }
            Ok(true)
        });
    }

    /// Has [`Scenario::check`] refuse a weir that a bank of the terrain overrides.
    fn require_not_in_a_bank(&mut self, document: &Document, line: &Line, what: &str, pieces: &[Piece]) {
        let fix = "A weir doesn't lower the ground. For a spillway, give the bank's height as `crest_m`, and a `breach` \
                   with `time_s = 0` and the spillway's `crest_m`";
        let fault = format_args!("{what} is mostly inside a bank of the terrain that is above its crest. {fix}");
        let pieces = pieces.to_vec();
        self.require(document.error(line, fault), move |survey| {
            let mut buried = Tally::default();
            for piece @ Piece { pass, .. } in &pieces {
                let is_under = survey.beside(&pass.face)?.iter().any(|&bed_m| bed_m > pass.crest_m + BANK_M);
                let bank = is_under.then(|| survey.top_and_foot(pass)).transpose()?;
                buried.add(piece, bank.filter(|&[_, foot_m]| foot_m < pass.crest_m));
            }
            Ok(buried.most().is_none())
        });
    }

    fn read_breach(
        &self,
        document: &Document,
        (what, table): (&str, &Spanned<BreachKeys>),
        (weir, along): (usize, &Range<f64>),
        (network, cutter): (&Network<'_>, Cutter),
    ) -> Result<Breach> {
        let (grid, keys, is_of_0_6_0) = (self.terrain.grid(), table.get_ref(), cutter == Cutter::Of0_6_0);
        let refuse = |fault: String| document.error(table, format_args!("{what} {fault}"));
        let gap = match (keys.x, keys.y, keys.width_m) {
            (None, None, None) => network.part(weir, along),
            (Some(x), Some(y), Some(width_m)) => {
                let width_m = document.within(table, "width_m", width_m, 0.01..=1e6)?;
                grid.cell_at(x, y).ok_or_else(|| document.error(table, outside(grid, what, x, y)))?;
                let point = grid.in_cells([x, y]);
                let (middle, _) = network.nearest_on(weir, point);
                if distance(middle, point) > 2.0 {
                    let apart_m = distance(middle, point) * grid.cell_m();
                    let place = format!("{what}, at x = {x}, y = {y}, is {apart_m:.0} m from its line");
                    return Err(document.error(table, place + ". Move it onto the line"));
                }
                network.gap(weir, middle, width_m, is_of_0_6_0).map_err(refuse)?
            }
            _ => {
                let fix = "Give `x`, `y` and `width_m`, or none of them for the whole weir";
                return Err(refuse(format!("has only part of its place. {fix}")));
            }
        };
        let time_s = match (keys.time_s, keys.level_m) {
            (Some(time_s), None) => document.within(table, "time_s", time_s, 0.0..=1e9)?,
            (None, Some(level_m)) => {
                document.within(table, "level_m", level_m, LEVEL.range[0]..=LEVEL.range[1]).and(Ok(NEVER_S))?
            }
            _ => return Err(refuse("needs either a `time_s` or a `level_m` at which it starts".to_owned())),
        };
        let lasts_s = document.within(table, "duration_s", keys.duration_s, 0.0..=1e9)?;
        let top_m = gap.iter().map(|piece| piece.pass.crest_m).reduce(f64::max);
        let top_m = top_m.ok_or_else(|| refuse("parts no two cells. Widen it, or use smaller cells".to_owned()))?;
        let crest_m = keys.crest_m.map(|m| document.within(table, "crest_m", m, LEVEL.range[0]..=top_m));
        let banks = self.subgrid.as_ref().map_or_else(|| self.terrain.clone(), |it| self.notched(&it.banks(), 1, 0.0));
        let (crest_m, is_whole, mut survey) = (crest_m.transpose()?, keys.width_m.is_none(), Survey::new(&banks));
        survey.is_of_0_6_0 = is_of_0_6_0;
        let subgrid = self.subgrid.as_ref().filter(|_| !is_of_0_6_0);
        survey.pixels = subgrid.map(|subgrid| (Box::new(Survey::new(&self.mapped_terrain(0.0))), subgrid.side));
        let stretches = network.stretches(weir, &gap, crest_m, is_of_0_6_0).map_err(refuse)?;
        let notch = match crest_m {
            Some(floor_m) => {
                let cells_cut = self.breaches().map(|breach| breach.bank.len()).sum();
                survey.cut(&gap, floor_m, is_whole, network, cells_cut)?
            }
            None => survey.doubt(&gap, is_whole)?.map_or(Ok(Notch::default()), Err),
        };
        let (during_s, mut notch) = (time_s..time_s + lasts_s, notch.map_err(refuse)?);
        if let Some(floor_m) = crest_m.filter(|_| cutter == Cutter::Own) {
            let side = self.subgrid.as_ref().map_or(1, |subgrid| subgrid.side);
            let spared = compartments::spared(&gap, &notch.cuts, floor_m, &self.mapped_terrain(0.0), side)?;
            let mut own = gap.iter().flat_map(|piece| piece.pass.face.between());
            if let Some(cell) = own.find(|&[col, row]| !is_whole && spared.contains(&[row, col])) {
                let (place, fix) =
                    (grid.place(cell.map(|at| at as f64 + 0.5)), "Move it, narrow it, or use smaller cells");
                return Err(refuse(format!("would cut through another bank too, at {place}. {fix}")));
            }
            notch.cuts.retain(|cut| !spared.contains(&cut.cell));
        }
        // The depths at its feet count from their beds.
        for (cell, height_m) in notch.feet.iter_mut().flatten() {
            *height_m -= banks.at(*cell)? - self.terrain.at(*cell)?;
        }
        let drowning = Drowning::of(&notch, &gap, &during_s, grid);
        let trigger = keys.level_m.map(|level_m| {
            let sides = survey.sides(&gap, level_m - LEAST_DEPTH_M, network)?;
            let fix = "It is a height on the terrain's datum, not a depth";
            Trigger::new(what, [level_m, lasts_s], (&gap, &notch, sides), &self.terrain)?.ok_or_else(|| {
                refuse(format!("has a `level_m` of {level_m}, which is not above the ground beside it. {fix}"))
            })
        });
        let trigger = trigger.transpose()?;
        Ok(Breach { stretches, during_s, crest_m, bank: notch.cuts, drowning, trigger })
    }
}

impl Laid {
    /// What it has between two distances along its line, on the faces of the pixels. It is a scenario's `weir`.
    fn on_pixels(&self, subgrid: &Subgrid, weir: usize, along: &Range<f64>) -> Vec<Piece> {
        let piece = |pass: Pass| {
            let middle = 0.5 * (pass.span[0] + pass.span[1]) / subgrid.side as f64;
            let pass = Pass { crest_m: self.levee.height_m(middle), ..pass };
            along.contains(&middle).then_some(Piece { weir, pass, part: 0.0..1.0 })
        };
        subgrid.pixel_passes(&self.levee.line).into_iter().filter_map(piece).collect()
    }

    /// Gives each of its faces the height of its crest, and returns the weir that the solver sees.
    fn raise(&mut self) -> Weir {
        let mut steps = Vec::new();
        for pass in &mut self.passes {
            let own = self.levee.steps(pass);
            pass.crest_m = own.iter().map(|(_, height_m)| *height_m).fold(f64::NEG_INFINITY, f64::max);
            steps.extend(own.iter().map(|(share, height_m)| (pass.start_m + share * pass.face.length_m, *height_m)));
        }
        steps.dedup_by_key(|(_, height_m)| *height_m);
        let crest_m = self.passes.iter().map(|pass| pass.crest_m).fold(f64::NEG_INFINITY, f64::max);
        let faces = self.passes.iter().map(|pass| pass.face).collect();
        Weir { faces, crest_m, steps: if steps.len() > 1 { steps } else { Vec::new() }, breach: None }
    }
}
