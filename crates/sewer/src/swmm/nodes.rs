//! Junctions, storage units and outfalls, and what flows into them.

use std::collections::HashSet;
use std::f64::consts::PI;
use std::ops::RangeInclusive;

use super::text::Row;
use super::{FLOWS_M3_S, Fault, Reader, Result};
use crate::network::{Basin, Inflow, Node, Role, Stage};

/// Modelers write such as 99999 for a node that must never overflow.
const DEPTHS_M: RangeInclusive<f64> = 0.0..=1e9;

fn first_depth_m(row: &Row<'_>, at: usize, m: f64) -> Result<f64> {
    row.amount(at, "initial depth", 0.0).and(row.given(at).map_or(Ok(0.0), |_| row.height_m(at, "initial depth", m)))
}

impl Reader<'_> {
    pub(super) fn read_nodes(&mut self) -> Result<()> {
        for (section, row) in self.merged(&["JUNC", "OUTFALL", "STORAGE", "DIVIDER"]) {
            if let Some(first) = self.network.nodes.get(self.nodes.number(row)) {
                return row.fault(format_args!("is also the name of the node on line {}", first.line));
            }
            let mut node = Node {
                name: row.name().to_owned(),
                line: row.line,
                role: Role::Junction,
                invert_m: row.height_m(1, "invert", self.options.m)?,
                surcharge_m: 0.0,
                top_m: None,
                place: None,
                depth_m: 0.0,
                first_depth_m: 0.0,
                ponded_m2: 0.0,
                basin: None,
                is_gated: false,
                is_normal: false,
                stage: None,
                inflows: Vec::new(),
            };
            match section {
                "JUNC" => self.junction(row, 2, &mut node)?,
                // A dynamic wave divides the flow by itself.
                "DIVIDER" => {
                    let kinds = [("OVERFLOW", 4), ("CUTOFF", 5), ("TABULAR", 5), ("WEIR", 7)];
                    self.junction(row, row.choice(3, "kind", &kinds)?, &mut node)?;
                }
                "STORAGE" => self.storage(row, &mut node)?,
                _ => self.outfall(row, &mut node)?,
            }
            node.top_m = (node.depth_m > 0.0).then_some(node.invert_m + node.depth_m);
            self.network.nodes.push(node);
        }
        for row in self.rows("COORDINATE") {
            // SWMM passes over the places of nodes that were deleted.
            if let Some(node) = self.nodes.get(row.name()) {
                let place = [row.number(1, "x")?, row.number(2, "y")?];
                if self.network.nodes[node].place.replace(place).is_some_and(|first| first != place) {
                    return row.fault("has another place earlier in [COORDINATES]. Keep one");
                }
            }
        }
        Ok(())
    }

    /// Call it once the links have given the nodes their depths.
    pub(super) fn check_first_depths(&self) -> Result<()> {
        let is_over = |node: &&Node| node.first_depth_m > (node.depth_m + node.surcharge_m) * (1.0 + 1e-9);
        let Some(node) = self.network.nodes.iter().find(is_over) else { return Ok(()) };
        let [first, most] =
            [node.first_depth_m, node.depth_m + node.surcharge_m].map(|it| (it / self.options.m) as f32);
        let what = format!(
            "{:?} has an initial depth of {first}, and holds only {most}. Give a depth over its invert",
            node.name
        );
        Err(Fault { line: node.line, what })
    }

    fn junction(&self, row: &Row<'_>, first: usize, node: &mut Node) -> Result<()> {
        let m = self.options.m;
        node.depth_m = row.within(first, "depth", m, DEPTHS_M)?;
        node.first_depth_m = first_depth_m(row, first + 1, m)?;
        node.surcharge_m = row.within(first + 2, "surcharge depth", m, DEPTHS_M)?;
        node.ponded_m2 = m * m * row.amount(first + 3, "ponded area", 0.0)? * f64::from(self.options.ponds);
        Ok(())
    }

    fn storage(&self, row: &Row<'_>, node: &mut Node) -> Result<()> {
        let (m, kinds) =
            (self.options.m, ["TABULAR", "FUNCTIONAL", "CYLINDRICAL", "CONICAL", "PARABOLIC", "PYRAMIDAL"]);
        (node.depth_m, node.first_depth_m) = (row.within(2, "depth", m, DEPTHS_M)?, first_depth_m(row, 3, m)?);
        let (basin, next) = match row.choice(4, "shape", &kinds.map(|kind| (kind, kind)))? {
            "TABULAR" => (Basin::Table(self.curve(row, 5, &["STORAGE"])?.0.scaled([m, m * m])), 6),
            kind => {
                let [a, b, c] = [5, 6, 7].map(|at| row.number(at, "shape's three numbers"));
                let (a, b, c) = (a?, b?, c?);
                // A function's area may shrink as it rises.
                let is_function = kind == "FUNCTIONAL";
                (5 + usize::from(is_function)..8).try_for_each(|at| row.amount(at, "shape", 0.0).map(drop))?;
                if is_function {
                    row.within(6, "exponent", 1.0, 0.0..=10.0)?;
                }
                let terms = match kind {
                    "FUNCTIONAL" => vec![(a, b), (c, 0.0)],
                    "CYLINDRICAL" => vec![(PI / 4.0 * a * b, 0.0)],
                    "CONICAL" => vec![
                        (PI / 4.0 * a * b, 0.0),
                        (PI * b * c, 1.0),
                        (PI * b / row.positive(5, "length")? * c * c, 2.0),
                    ],
                    "PARABOLIC" => vec![(PI / 4.0 * a * b / row.positive(7, "height")?, 1.0)],
                    _ => vec![(a * b, 0.0), (2.0 * (a + b) * c, 1.0), (4.0 * c * c, 2.0)],
                };
                (
                    Basin::Powers(
                        terms.into_iter().map(|(factor, power)| (factor * libm::pow(m, 2.0 - power), power)).collect(),
                    ),
                    8,
                )
            }
        };
        if basin.area_m2(node.depth_m) < -1e-6 {
            return row.fault("has a shape whose area is negative under its top");
        }
        (node.role, node.basin) = (Role::Storage, Some(basin));
        node.surcharge_m = row.within(next, "surcharge depth", m, DEPTHS_M)?;
        if row.amount(next + 1, "share of evaporation", 0.0)? > 0.0 && self.options.evaporates {
            return row.lacking("evaporation", "Set it to 0");
        }
        // The conductivity stands alone, or second of three.
        if row.amount(if row.words.len() == next + 3 { next + 2 } else { next + 3 }, "conductivity", 0.0)? > 0.0 {
            return row.lacking("seepage", "Set its conductivity to 0");
        }
        Ok(())
    }

    fn outfall(&mut self, row: &Row<'_>, node: &mut Node) -> Result<()> {
        let (m, kinds) = (self.options.m, ["FREE", "NORMAL", "FIXED", "TIDAL", "TIMESERIES"]);
        node.stage = match row.choice(2, "kind", &kinds.map(|kind| (kind, kind)))? {
            "FIXED" => Some(Stage::Fixed(row.height_m(3, "stage", m)?)),
            "TIDAL" => Some(Stage::Tidal(self.curve(row, 3, &["TIDAL"])?.0.scaled([3600.0, m]))),
            "TIMESERIES" => {
                let series = self.series(row, 3)?;
                self.network.series[series].stage_m = Some(m);
                Some(Stage::Series(series, m))
            }
            kind => {
                node.is_normal = kind == "NORMAL";
                None
            }
        };
        let next;
        (node.role, next) = if node.stage.is_some() { (Role::Sea, 4) } else { (Role::Outlet, 3) };
        node.is_gated = row.flag(next, "flap gate", false)?;
        row.given(next + 1).map_or(Ok(()), |_| row.lacking("a subcatchment to drain to", "Delete that word"))
    }

    pub(super) fn read_inflows(&mut self) -> Result<()> {
        let (m3_s, mut seen) = (self.options.m3_s, HashSet::new());
        for (section, row) in self.merged(&["INFLOW", "DWF"]) {
            let (node, what) = (self.nodes.find(row, 0, "node")?, row.word(1, "constituent")?);
            if !what.eq_ignore_ascii_case("FLOW") {
                if self.rows("POLLUT").iter().any(|pollutant| pollutant.name().eq_ignore_ascii_case(what)) {
                    continue;
                }
                return row
                    .fault(format_args!("has `{what}` for its constituent, which takes FLOW or one of [POLLUTANTS]"));
            }
            if !seen.insert((section, node)) {
                return row.fault("has a second FLOW in this section, and SWMM would drop the first. Keep one");
            }
            let number = |at: usize, what, absent| row.given(at).map_or(Ok(absent), |_| row.number(at, what));
            let (base_m3_s, patterns, series) = if section == "DWF" {
                (row.number(2, "mean flow").and(row.within(2, "mean flow", m3_s, FLOWS_M3_S))?, 3..7, None)
            } else {
                let series = row.given(2).map(|_| self.series(row, 2)).transpose()?;
                (
                    row.within(6, "baseline", m3_s, FLOWS_M3_S)?,
                    7..8,
                    series.zip(Some(m3_s * number(5, "scale factor", 1.0)?)),
                )
            };
            if let Some((series, unit_m3_s)) = series {
                let greatest = self.network.series[series].inflow_m3_s.get_or_insert(0.0);
                *greatest = greatest.max(unit_m3_s.abs());
            }
            let patterns = patterns
                .filter(|&at| row.given(at).is_some())
                .map(|at| self.pattern(row, at))
                .collect::<Result<_>>()?;
            self.network.nodes[node].inflows.push(Inflow { base_m3_s, patterns, series });
        }
        Ok(())
    }
}
