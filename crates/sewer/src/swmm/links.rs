//! Conduits, orifices, weirs, outlets and pumps.

use std::collections::HashMap;
use std::f64::consts::PI;

use super::options::FOOT_M;
use super::text::Row;
use super::{FLOWS_M3_S, Fault, Reader, Result};
use crate::conduit::{Conduit, Pressed};
use crate::curve::Curve;
use crate::network::{Kind, Link, Node, Role};
use crate::structure::{Pumping, Rating, Structure, Weir};

/// As in SWMM, a level conduit's normal flow is that of this fall.
const LEAST_FALL_M: f64 = 0.001 * FOOT_M;
/// The coefficient of a sharp weir, over √(2g).
const SHARP_CREST: f64 = 0.414;
/// A conduit with no cross-section.
const DUMMY: Structure = Structure::Pump { rating: Pumping::Ideal, switches_m: [0.0; 2], starts_off: false };

/// For the words that describe a shape, its place in the network and the depth of its silt.
type Shapes<'a> = HashMap<&'a [&'a str], (usize, f64)>;

/// A pump's curve by the depth in its node, from that by volume. As in SWMM, a junction is a well that the last volume fills.
fn by_depth(curve: Curve, node: &Node) -> Curve {
    const SLICES: usize = 1000;
    let (slice_m, mut m3) = (node.depth_m / SLICES as f64, 0.0);
    let Some(basin) = &node.basin else { return curve.scaled([node.depth_m / curve.span().end().max(1e-9), 1.0]) };
    let mut depths = Curve(vec![(0.0, 0.0)]);
    for slice in 0..SLICES {
        m3 += slice_m * basin.area_m2((slice as f64 + 0.5) * slice_m);
        depths.0.push((m3, (slice + 1) as f64 * slice_m));
    }
    // A volume that it can't hold is never reached.
    Curve(
        curve.0.iter().map(|&(own_m3, m3_s)| (if own_m3 > m3 { f64::MAX } else { depths.at(own_m3) }, m3_s)).collect(),
    )
}

/// That of a structure. With 0 it is shut.
fn coefficient(row: &Row<'_>, at: usize, most: f64) -> Result<f64> {
    row.number(at, "coefficient").and(row.within(at, "coefficient", 1.0, 0.0..=most))
}

/// Those that a row of [LOSSES] takes at a conduit's entry, at its exit, and along it.
fn velocity_heads(row: &Row<'_>) -> Result<[f64; 3]> {
    let loss = |at, what| row.within(at, what, 1.0, 0.0..=1e6);
    Ok([loss(1, "entry loss")?, loss(2, "exit loss")?, loss(3, "mean loss")?])
}

/// Whether a link has a flap, given its row of [LOSSES] and whether its own row gives it one.
fn flap_in_losses(row: &Row<'_>, link: &Link, has_flap: bool) -> Result<bool> {
    if row.amount(5, "seepage", 0.0)? > 0.0 {
        return row.lacking("seepage", "Set it to 0");
    }
    if matches!(link.kind, Kind::Structure(_)) && velocity_heads(row)? != [0.0; 3] {
        return row.fault("has losses, which only a conduit with a cross-section takes. Set them to 0");
    }
    match row.flag(4, "flap gate", has_flap)? {
        false if has_flap && !link.is_ideal() => {
            row.fault(format_args!("has no flap gate here, and has one on line {}. Make them agree", link.line))
        }
        has_one_here => Ok(has_flap || has_one_here),
    }
}

impl<'a> Reader<'a> {
    pub(super) fn read_links(&mut self) -> Result<()> {
        let rows = self.merged(&["CONDUIT", "ORIFICE", "WEIR", "OUTLET", "PUMP"]);
        for (place, (_, row)) in rows.iter().enumerate() {
            let first = self.links.number(row);
            if first < place {
                return row.fault(format_args!("is also the name of the link on line {}", rows[first].1.line));
            }
        }
        let ([sections, losses], mut shapes) =
            (["XSECT", "LOSS"].map(|section| self.by_link(section, rows.len())), Shapes::new());
        for (((kind, row), section), losses) in rows.into_iter().zip(sections?).zip(losses?) {
            let ends = [self.nodes.find(row, 1, "node")?, self.nodes.find(row, 2, "node")?];
            if ends[0] == ends[1] {
                return row.fault("has both of its ends at one node");
            }
            let mut link = Link {
                name: row.name().to_owned(),
                line: row.line,
                ends,
                sills_m: ends.map(|node| self.network.nodes[node].invert_m),
                range_m3_s: [f64::NEG_INFINITY, f64::INFINITY],
                has_flap: false,
                first_m3_s: 0.0,
                kind: Kind::Structure(DUMMY),
            };
            if let Some(section) = section.filter(|_| kind != "CONDUIT") {
                self.check_unused(section, kind)?;
            }
            let section = || section.map_or_else(|| row.fault("has no line in [XSECTIONS]"), Ok);
            let (height_m, has_flap) = match kind {
                "CONDUIT" => self.conduit((row, section()?, losses), &mut shapes, &mut link)?,
                "ORIFICE" => (self.orifice(row, section()?, &mut link)?, row.flag(6, "flap gate", false)?),
                "WEIR" => (self.weir(row, section()?, &mut link)?, row.flag(6, "flap gate", false)?),
                "OUTLET" => (0.0, self.outlet(row, &mut link)?),
                _ => (0.0, true),
            };
            link.has_flap = losses.map_or(Ok(has_flap), |losses| flap_in_losses(losses, &link, has_flap))?;
            for (end, node) in ends.into_iter().enumerate() {
                let node = &mut self.network.nodes[node];
                let crown_m = link.sills_m[end] + height_m;
                if matches!(node.role, Role::Outlet | Role::Sea) {
                    node.top_m = Some(node.top_m.unwrap_or(node.invert_m).max(crown_m));
                } else if (node.role == Role::Junction || node.surcharge_m > 0.0)
                    && height_m > 0.0
                    && (end == 0 || kind == "CONDUIT")
                {
                    node.depth_m = node.depth_m.max(crown_m - node.invert_m);
                }
                if node.is_gated || link.has_flap && end == 1 {
                    link.range_m3_s[1 - end] = 0.0;
                }
            }
            self.network.links.push(link);
        }
        // The nodes' depths are known now.
        for row in self.rows("PUMP") {
            let number = self.links.find(row, 0, "link")?;
            self.network.links[number].kind = Kind::Structure(self.pump(row, self.network.links[number].ends[0])?);
        }
        self.note_cliffs();
        self.check_ideal_links()
    }

    /// Refuses or notes what a structure's row of [XSECTIONS] says in vain.
    fn check_unused(&mut self, section: &Row<'_>, kind: &str) -> Result<()> {
        if section.amount(6, "barrels", 1.0)? > 1.0 {
            return section.fault("has several barrels, which only a conduit takes. Give each as a link of its own");
        }
        // Files that were made from older ones have such rows, and they leave no doubt of the flow.
        if ["PUMP", "OUTLET"].contains(&kind) && !section.word(1, "shape")?.eq_ignore_ascii_case("DUMMY") {
            self.note_once("the cross-sections of the sewer's pumps and outlets have no effect, as in SWMM");
        }
        Ok(())
    }

    /// Notes the conduits that fall further than they are long, as SWMM does.
    fn note_cliffs(&mut self) {
        let is_cliff = |link: &&Link| matches!(link.kind, Kind::Conduit(it) if (link.sills_m[0] - link.sills_m[1]).abs() > it.length_m);
        if let [first, more @ ..] = &Vec::from_iter(self.network.links.iter().filter(is_cliff))[..] {
            let [from, to] = first.ends.map(|node| &self.network.nodes[node].name);
            self.network.notes.push(format!(
                "{} of the sewer's conduits fall further than they are long, such as {:?} from {from:?} to {to:?}. Check \
                 their lengths and inverts",
                1 + more.len(),
                first.name
            ));
        }
    }

    /// As SWMM does, it refuses a link that is to take all of its node's inflow if another starts there too.
    fn check_ideal_links(&self) -> Result<()> {
        let mut leaving = vec![None::<&Link>; self.network.nodes.len()];
        for link in &self.network.links {
            // SWMM takes a conduit that rises for one that leads the other way.
            if matches!(link.kind, Kind::Conduit(_)) && link.sills_m[0] < link.sills_m[1] {
                continue;
            }
            let node = link.ends[0];
            if let Some(first) = leaving[node].replace(link).filter(|first| first.is_ideal() || link.is_ideal()) {
                let what = format!(
                    "{:?} and {:?} both leave {:?}, but a DUMMY conduit or a pump with no curve takes all that flows in \
                     there. Give it a cross-section or a curve",
                    first.name, link.name, self.network.nodes[node].name
                );
                return Err(Fault { line: link.line, what });
            }
        }
        Ok(())
    }

    /// Each link's row in a section.
    fn by_link(&self, section: &str, count: usize) -> Result<Vec<Option<&'a Row<'a>>>> {
        let mut all = vec![None; count];
        for row in self.rows(section) {
            if let Some(first) = all[self.links.find(row, 0, "link")?].replace(row) {
                return row.fault(format_args!("is in this section twice: see line {}", first.line));
            }
        }
        Ok(all)
    }

    /// The level of an offset from a node. As in SWMM, it is no lower than that node's floor.
    fn sill_m(&self, row: &Row<'_>, at: usize, node: usize) -> Result<f64> {
        let invert_m = self.network.nodes[node].invert_m;
        if row.words.get(at) == Some(&"*") {
            return Ok(invert_m);
        }
        Ok(invert_m
            .max(row.height_m(at, "offset", self.options.m)? + if self.options.has_levels { 0.0 } else { invert_m }))
    }

    /// Gives a link a structure, whose crest is no lower than the floor of either node.
    fn set_structure(&self, (row, at): (&Row<'_>, usize), structure: Structure, link: &mut Link) -> Result<()> {
        link.sills_m = [self.sill_m(row, at, link.ends[0])?.max(link.sills_m[1]); 2];
        link.kind = Kind::Structure(structure);
        Ok(())
    }

    /// Returns its height, and whether it lets water pass only one way.
    fn conduit(
        &mut self,
        (row, section, losses): (&Row<'_>, &'a Row<'a>, Option<&Row<'_>>),
        shapes: &mut Shapes<'a>,
        link: &mut Link,
    ) -> Result<(f64, bool)> {
        let (m, m3_s, kind) = (self.options.m, self.options.m3_s, section.word(1, "shape")?.to_ascii_uppercase());
        let most_m3_s = m3_s * row.amount(8, "greatest flow", 0.0)?;
        if kind == "DUMMY" {
            link.range_m3_s[1] = if most_m3_s > 0.0 { most_m3_s } else { f64::INFINITY };
            return Ok((0.0, true));
        }
        let (shape, silt_m) = match shapes.get(&section.words[1..]) {
            Some(&known) => known,
            None => {
                let (shape, silt_m) = self.shape(section)?;
                self.network.shapes.push(shape);
                *shapes.entry(&section.words[1..]).or_insert((self.network.shapes.len() - 1, silt_m))
            }
        };
        if most_m3_s > 0.0 {
            let barrels = section.amount(6, "barrels", 1.0)?;
            link.range_m3_s = [-most_m3_s * barrels, most_m3_s * barrels];
        }
        link.first_m3_s = row.within(7, "initial flow", m3_s, FLOWS_M3_S)?;
        link.sills_m = [self.sill_m(row, 5, link.ends[0])? + silt_m, self.sill_m(row, 6, link.ends[1])? + silt_m];
        let (length_m, height_m) = (
            row.positive(3, "length").and(row.within(3, "length", m, 1e-4..=1e7))?,
            self.network.shapes[shape].height_m,
        );
        let fall_m = (link.sills_m[0] - link.sills_m[1]).abs().max(LEAST_FALL_M);
        let run_m = if fall_m < length_m { (length_m * length_m - fall_m * fall_m).sqrt() } else { length_m };
        let slope = (fall_m / run_m).max(self.options.least_slope);
        let mut manning = row.positive(4, "roughness").and(row.within(4, "roughness", 1.0, 1e-9..=10.0))?;
        let mut pressed = None;
        if kind == "FORCE_MAIN" {
            let rough = section.positive(3, "roughness")?;
            let rough_m = rough * if m == 1.0 { 1e-3 } else { FOOT_M / 12.0 };
            let law = pressed.insert(if self.options.is_darcy {
                Pressed::DarcyWeisbach(rough_m)
            } else {
                Pressed::HazenWilliams(rough)
            });
            manning = law.manning(height_m, slope);
        }
        let mut conduit =
            Conduit { shape, length_m, manning, steepness: slope.sqrt() / manning, losses: [0.0; 3], pressed };
        if let Some(row) = losses {
            conduit.losses = velocity_heads(row)?;
        }
        link.kind = Kind::Conduit(conduit);
        Ok((height_m, false))
    }

    /// Returns its height in its node's wall.
    fn orifice(&self, row: &Row<'_>, section: &Row<'_>, link: &mut Link) -> Result<f64> {
        let (is_in_the_floor, m) = (row.choice(3, "kind", &[("SIDE", false), ("BOTTOM", true)])?, self.options.m);
        let (height_m, coefficient) = (section.size_m(2, "height", m)?, coefficient(row, 5, 10.0)?);
        let (area_m2, perimeter_m) = if section.choice(1, "shape", &[("CIRCULAR", true), ("RECT_CLOSED", false)])? {
            (PI / 4.0 * height_m * height_m, PI * height_m)
        } else {
            section.size_m(3, "width", m).map(|width_m| (height_m * width_m, 2.0 * (height_m + width_m)))?
        };
        let weir_m = if is_in_the_floor { coefficient * area_m2 / (perimeter_m * SHARP_CREST) } else { height_m };
        let areas_m2 = [area_m2, coefficient * area_m2];
        self.set_structure((row, 4), Structure::Orifice { is_in_the_floor, height_m, areas_m2, weir_m }, link)?;
        Ok(if is_in_the_floor { 0.0 } else { height_m })
    }

    /// Returns its height.
    fn weir(&self, row: &Row<'_>, section: &Row<'_>, link: &mut Link) -> Result<f64> {
        let (m, kinds) = (self.options.m, ["TRANSVERSE", "SIDEFLOW", "V-NOTCH", "TRAPEZOIDAL", "ROADWAY"]);
        let kind = row.choice(3, "kind", &kinds.map(|kind| (kind, kind)))?;
        if kind == "ROADWAY" || row.given(12).is_some() {
            return row.lacking("a coefficient that varies", "Make it a TRANSVERSE weir with one coefficient");
        }
        let shape = match kind {
            "V-NOTCH" => "TRIANGULAR",
            "TRAPEZOIDAL" => kind,
            _ => "RECT_OPEN",
        };
        section.choice(1, "shape", &[(shape, ())])?;
        let (height_m, width_m) = (section.size_m(2, "height", m)?, section.size_m(3, "width", m)?);
        let [main, sides] = [coefficient(row, 5, 100.0)?, row.within(8, "ends' coefficient", 1.0, 0.0..=100.0)?]
            .map(|it| it * m.sqrt());
        let (width_m, flare, coefficients) = match kind {
            "V-NOTCH" => (0.0, 0.5 * width_m / height_m, [0.0, main]),
            "TRAPEZOIDAL" => {
                (width_m, section.amount(4, "slope", 0.0)?.midpoint(section.amount(5, "slope", 0.0)?), [main, sides])
            }
            _ => (width_m, 0.0, [main, 0.0]),
        };
        let contractions =
            if shape == "RECT_OPEN" { row.within(7, "end contractions", 1.0, 0.0..=100.0)? } else { 0.0 };
        let (is_sideways, has_roof) = (kind == "SIDEFLOW", row.flag(9, "surcharge", true)?);
        let weir = Weir { height_m, width_m, flare, coefficients, contractions, is_sideways, has_roof };
        self.set_structure((row, 4), Structure::Weir(weir), link).map(|()| height_m)
    }

    /// Returns whether it has a flap.
    fn outlet(&self, row: &Row<'_>, link: &mut Link) -> Result<bool> {
        let kinds = [
            ("TABULAR/DEPTH", [true, false]),
            ("TABULAR/HEAD", [true, true]),
            ("TABULAR", [true, false]),
            ("FUNCTIONAL/DEPTH", [false, false]),
            ("FUNCTIONAL/HEAD", [false, true]),
            ("FUNCTIONAL", [false, false]),
        ];
        let ([is_table, is_by_head], m, m3_s) = (row.choice(4, "kind", &kinds)?, self.options.m, self.options.m3_s);
        let rating = if is_table {
            Rating::Table(self.curve(row, 5, &["RATING"])?.0.scaled([m, m3_s]))
        } else {
            let power = row.number(6, "exponent").and(row.within(6, "exponent", 1.0, 0.0..=10.0))?;
            Rating::Power(m3_s * coefficient(row, 5, 1e9)? / libm::pow(m, power), power)
        };
        self.set_structure((row, 3), Structure::Outlet { rating, is_by_head }, link)?;
        row.flag(if is_table { 6 } else { 7 }, "flap gate", false)
    }

    fn pump(&self, row: &Row<'_>, intake: usize) -> Result<Structure> {
        let (m, m3_s) = (self.options.m, self.options.m3_s);
        let is_on = row.given(4).map_or(Ok(true), |_| row.choice(4, "status", &[("ON", true), ("OFF", false)]))?;
        let switches_m @ [on_m, off_m] =
            [m * row.amount(5, "depth of starting", 0.0)?, m * row.amount(6, "depth of stopping", 0.0)?];
        if on_m > 0.0 && on_m <= off_m {
            return row.fault("starts at a depth that is not above the one at which it stops");
        }
        let rating = match row
            .given(3)
            .map(|_| self.curve(row, 3, &["PUMP1", "PUMP2", "PUMP4", "PUMP3", "PUMP5"]))
            .transpose()?
        {
            None => Pumping::Ideal,
            Some((curve, 0)) => Pumping::Stairs(by_depth(curve.scaled([m * m * m, m3_s]), &self.network.nodes[intake])),
            Some((curve, 1)) => Pumping::Stairs(curve.scaled([m, m3_s])),
            Some((curve, 2)) => Pumping::Depth(curve.scaled([m, m3_s])),
            Some((curve, _)) => Pumping::Lift(curve.scaled([m, m3_s])),
        };
        Ok(Structure::Pump { rating, switches_m, starts_off: !is_on })
    }
}
