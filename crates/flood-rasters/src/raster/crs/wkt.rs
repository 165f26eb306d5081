//! Coordinate systems in well-known text: the OGC's two versions, and Esri's.

use std::fmt::{self, Display};

use proj4wkt::parser::{Attribute, Processor, parse};

use super::projection::{Projection, WEST_AND_SOUTH};
use super::shift::OwnShift;
use super::system::{Crs, Datum, Kind, Vertical, exact_m, names_feet};
use super::tags;
use crate::datums::VerticalDatum;
use crate::units::Label;
use crate::words::is_among;

const PROJECTED: &str = "PROJCS PROJCRS PROJECTEDCRS";
const GEOGRAPHIC: &str = "GEOGCS GEOGCRS GEOGRAPHICCRS GEODCRS GEODETICCRS";
const LOCAL: &str = "LOCAL_CS ENGCRS ENGINEERINGCRS";
const VERTICAL: &str = "VERT_CS VERTCS VERTCRS VERTICALCRS";
/// Words in the names of methods that the library lacks, and that are used only where they are true to scale.
const REGIONAL: &str = "urban igac krovak laborde zealand local orientated";
/// The parser recurses. The longest real systems have about 100 nodes.
const NODES_MAX: usize = 400;

/// `KEY[item, item, ...]`. The library's own model leaves out local systems and the unit of heights.
struct Node<'a> {
    key: String,
    items: Vec<Attribute<'a, Node<'a>>>,
}

struct Tree;

impl<'a> Processor<'a> for Tree {
    type Err = std::io::Error;
    type Output = Node<'a>;

    fn process<I>(&self, key: &'a str, _: usize, items: I) -> Result<Node<'a>, Self::Err>
    where
        I: Iterator<Item = Attribute<'a, Node<'a>>>,
    {
        Ok(Node { key: key.to_ascii_uppercase(), items: items.collect() })
    }
}

pub(super) fn read(text: &str) -> Option<Crs> {
    if text.matches('[').count() > NODES_MAX {
        return None;
    }
    // Esri puts the vertical system after the horizontal one, with nothing around the two.
    let wrapped = format!("ALL[{text}]");
    let all = parse(&wrapped, &Tree).ok()?;
    let system = all.find(&[PROJECTED, GEOGRAPHIC, LOCAL].join(" "))?;
    let vertical = all.find(VERTICAL).map_or(Vertical::default(), Node::as_vertical);
    // Esri gives a datum one name whatever its meridian, and a projection here leaves the meridian out.
    let is_at_greenwich = system.find("PRIMEM").is_none_or(|meridian| meridian.text(1).parse() == Ok(0.0));
    let name = system.find("DATUM ENSEMBLE").filter(|_| is_at_greenwich);
    let named = || Datum::code_of(name?.text(0));
    let own_shift = own_shift(&all);
    if is_among(&system.key, GEOGRAPHIC) {
        let datum = Datum { stated: named(), has_own_meridian: !is_at_greenwich, ..Datum::default() };
        return Some(Crs { kind: Kind::Degrees, vertical, datum, own_shift, ..Crs::default() });
    }
    let (unit_m, horizontal) = (exact_m(system.unit_size().unwrap_or(1.0))?, system.to_string());
    let code = system.children("AUTHORITY ID").find(|id| id.text(0) == "EPSG").and_then(|id| id.text(1).parse().ok());
    // Programs that change a system's unit often leave its code in place.
    let registered = code.and_then(Projection::of_code).filter(|(_, size)| exact_m(*size) == Some(unit_m));
    let epsg = code.filter(|_| registered.is_some());
    let spelled = || {
        let mut text = proj4wkt::wkt_to_projstring(&horizontal).ok()?;
        if text.contains("+proj=tmerc") && system.find("PROJECTION METHOD")?.text(0).contains("South") {
            text = format!("{text} {WEST_AND_SOUTH}");
        }
        // Esri's text for GOES, as PROJ writes it, leaves out the axis that the satellite sweeps about.
        let is_esris = name.is_some_and(|datum| datum.text(0).starts_with("D_"));
        if is_esris && text.contains("+proj=geos") && system.children("PARAMETER").all(|it| it.text(0) != "Option") {
            return None;
        }
        // The first version has no name for the spherical form of this method, which the US National Atlas uses.
        let is_the_atlas = system.text(0).replace('_', " ").contains("US National Atlas");
        if is_the_atlas && text.contains("+proj=laea") && !text.contains("+R") {
            text += " +R_A";
        }
        // The library drops the scale that Esri gives a cone with two parallels, as in Michigan.
        let scale = system.children("PARAMETER").find(|it| it.text(0).eq_ignore_ascii_case("Scale_Factor"));
        let scale = scale.filter(|_| text.contains("+proj=lcc") && !text.contains("+k"));
        Projection::spelled(&scale.map_or(text.clone(), |scale| format!("{text} +k_0={}", scale.text(1))))
    };
    let kind = match registered.or_else(spelled) {
        _ if is_among(&system.key, LOCAL) => Kind::Local,
        Some((projection, _)) => Kind::Projected(projection),
        None if system.find("PROJECTION METHOD").is_none_or(|method| Label::read(method.text(0)).has(REGIONAL)) => {
            Kind::Local
        }
        None => Kind::Unknown,
    };
    let tags = epsg.map_or_else(|| tags::of_wkt(&horizontal), tags::of_code);
    let datum = Datum { systems: [epsg, None], stated: named(), has_own_meridian: !is_at_greenwich };
    Some(Crs { tags, epsg, datum, own_shift, unit_m, vertical, mentions_feet: names_feet(text), kind })
}

/// The shift to WGS 84 that either version may give a datum.
fn own_shift(all: &Node) -> Option<OwnShift> {
    let of_version_2 = || {
        let shift = all.find("ABRIDGEDTRANSFORMATION")?;
        let sign = if shift.find("METHOD")?.text(0).starts_with("Coordinate Frame") { -1.0 } else { 1.0 };
        let numbers = shift.children("PARAMETER").map(|it| it.text(1).parse().ok()).collect::<Option<Vec<f64>>>()?;
        match numbers[..] {
            [x, y, z, a, b, c, scale] => Some(vec![x, y, z, sign * a, sign * b, sign * c, 1e6 * (scale - 1.0)]),
            _ => Some(numbers).filter(|it| it.len() == 3),
        }
    };
    let of_version_1 = |shift: &Node| (0..shift.items.len()).map(|at| shift.text(at).parse().ok()).collect();
    let (numbers, figure) =
        (all.find("TOWGS84").map_or_else(of_version_2, of_version_1)?, all.find("SPHEROID ELLIPSOID")?);
    OwnShift::new(&format!("+a={} +rf={}", figure.text(1), figure.text(2)), &numbers)
}

impl<'a> Node<'a> {
    fn nodes(&self) -> impl Iterator<Item = &Node<'a>> {
        self.items.iter().filter_map(|item| if let Attribute::Keyword(_, node) = item { Some(node) } else { None })
    }

    fn children(&self, keys: &str) -> impl Iterator<Item = &Node<'a>> {
        self.nodes().filter(move |node| is_among(&node.key, keys))
    }

    /// The first node with one of some keys, at any depth.
    fn find(&self, keys: &str) -> Option<&Node<'a>> {
        if is_among(&self.key, keys) { Some(self) } else { self.nodes().find_map(|node| node.find(keys)) }
    }

    fn text(&self, at: usize) -> &'a str {
        match self.items.get(at) {
            Some(Attribute::Quoted(text) | Attribute::Number(text) | Attribute::Label(text)) => text,
            _ => "",
        }
    }

    /// A system's unit, which the second version may put in each axis.
    fn unit_size(&self) -> Option<f64> {
        let holders = [self].into_iter().chain(self.children("AXIS"));
        holders.flat_map(|holder| holder.children("UNIT LENGTHUNIT")).next()?.text(1).parse().ok()
    }

    fn as_vertical(&self) -> Vertical {
        let is_down = self.children("AXIS").any(|axis| axis.text(1).eq_ignore_ascii_case("down"))
            || self.children("PARAMETER").any(|item| item.text(0) == "Direction" && item.text(1).starts_with('-'));
        Vertical { unit_m: self.unit_size().and_then(exact_m), is_down, datum: VerticalDatum::named_in(self.text(0)) }
    }
}

impl Display for Node<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}[", self.key)?;
        for (at, item) in self.items.iter().enumerate() {
            out.write_str(if at == 0 { "" } else { "," })?;
            match item {
                Attribute::Quoted(text) => write!(out, "\"{text}\"")?,
                Attribute::Number(text) | Attribute::Label(text) => out.write_str(text)?,
                Attribute::Keyword(_, node) => node.fmt(out)?,
            }
        }
        out.write_str("]")
    }
}
