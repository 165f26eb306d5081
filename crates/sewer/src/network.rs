//! A network as its file describes it.

use jiff::SignedDuration;
use jiff::civil::DateTime;

use crate::conduit::Conduit;
use crate::curve::Curve;
use crate::shape::Shape;
use crate::structure::{Pumping, Structure};

/// Nodes, the links between them, and what flows in.
pub struct Network {
    /// In the file's order.
    pub nodes: Vec<Node>,
    /// Likewise.
    pub links: Vec<Link>,
    /// The least area of the water in any node.
    pub manhole_m2: f64,
    /// What a modeler should know of how it was read.
    pub notes: Vec<String>,
    /// A hash of all that its flow depends on, except the points of its [series](Self::series).
    pub digest: u64,
    /// The time series that it uses.
    pub series: Vec<Series>,
    pub(crate) shapes: Vec<Shape>,
    pub(crate) patterns: Vec<Pattern>,
    pub(crate) start: DateTime,
    pub(crate) rules: Rules,
}

/// A time series.
pub struct Series {
    /// As it is written.
    pub name: String,
    /// The line of each point.
    pub lines: Vec<usize>,
    /// Whether it has dates, and not only hours.
    pub is_dated: bool,
    /// If it is an outfall's stage, its unit in metres.
    pub stage_m: Option<f64>,
    /// If it is an inflow, the greatest that its unit is taken for, in m³/s.
    pub inflow_m3_s: Option<f64>,
    pub(crate) curve: Curve,
}

impl Series {
    /// Its seconds from the file's start, with its values as they are written.
    pub fn points(&self) -> &[(f64, f64)] {
        &self.curve.0
    }
}

/// The file's choices for the equations.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Rules {
    /// The share of the terms of advection that counts, unless that goes by the Froude number.
    pub advection: Option<f64>,
    /// Whether a conduit carries no more than its normal flow if it is deeper downstream.
    pub is_normal_by_slope: bool,
    /// Whether it does if it is supercritical upstream.
    pub is_normal_by_froude: bool,
    /// Whether a full pipe has a slot in its roof.
    pub has_slot: bool,
}

/// A junction, a storage unit or an outfall.
pub struct Node {
    /// As it is written.
    pub name: String,
    /// The file's line.
    pub line: usize,
    /// What it is.
    pub role: Role,
    /// The level of its floor.
    pub invert_m: f64,
    /// The head that its cover holds. It is 0 unless it is bolted down.
    pub surcharge_m: f64,
    /// The level of its top, if the file gives it a depth. An outfall's is the highest crown of its links.
    pub top_m: Option<f64>,
    /// Its coordinates, in the file's units.
    pub place: Option<[f64; 2]>,
    /// From its floor to its top, which is no lower than its pipes' crowns.
    pub(crate) depth_m: f64,
    pub(crate) first_depth_m: f64,
    /// The area over which water ponds on it where there is no terrain, or 0 if that water is lost.
    pub(crate) ponded_m2: f64,
    pub(crate) basin: Option<Basin>,
    /// Whether it is an outfall that lets nothing in.
    pub(crate) is_gated: bool,
    /// Whether it is an outfall at its conduit's normal depth.
    pub(crate) is_normal: bool,
    pub(crate) stage: Option<Stage>,
    pub(crate) inflows: Vec<Inflow>,
}

/// The kinds of node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// A manhole.
    Junction,
    /// A tank or a pond.
    Storage,
    /// An outfall with no level of its own.
    Outlet,
    /// An outfall into water of a given level.
    Sea,
}

/// The area of a storage unit by depth.
pub(crate) enum Basin {
    Table(Curve),
    /// The sum of coefficients times powers of the depth.
    Powers(Vec<(f64, f64)>),
}

impl Basin {
    pub fn area_m2(&self, depth_m: f64) -> f64 {
        match self {
            Basin::Powers(terms) => terms.iter().map(|(factor, power)| factor * libm::pow(depth_m, *power)).sum(),
            // As SWMM does, it narrows to nothing under the first point, and goes on widening over the last.
            Basin::Table(curve) => match curve.0[..] {
                [(first, m2), ..] if depth_m < first => m2 * depth_m / first,
                [.., (x0, y0), (x1, y1)] if depth_m > x1 && x1 > x0 => {
                    y1 + ((y1 - y0) / (x1 - x0)).max(0.0) * (depth_m - x1)
                }
                _ => curve.at(depth_m),
            },
        }
    }
}

/// The level at an outfall.
pub(crate) enum Stage {
    Fixed(f64),
    /// By the seconds since a whole number of days from the start.
    Tidal(Curve),
    /// A series, and its unit in metres.
    Series(usize, f64),
}

/// Water that enters at a node: a base flow times its patterns, plus a series times a factor.
pub(crate) struct Inflow {
    pub base_m3_s: f64,
    pub patterns: Vec<usize>,
    pub series: Option<(usize, f64)>,
}

/// Factors that repeat.
pub(crate) struct Pattern {
    pub cycle: Cycle,
    pub factors: Vec<f64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Cycle {
    Monthly,
    Daily,
    Hourly,
    Weekend,
}

/// A conduit, an orifice, a weir, an outlet or a pump. Its flow is positive from its first end to its second.
pub struct Link {
    /// As it is written.
    pub name: String,
    /// The file's line.
    pub line: usize,
    /// Its nodes.
    pub ends: [usize; 2],
    /// The level of its floor at each.
    pub(crate) sills_m: [f64; 2],
    /// The least and the greatest flow. A flap sets one to 0.
    pub(crate) range_m3_s: [f64; 2],
    /// Whether it has a flap of its own, which takes head. An outfall's gate takes none.
    pub(crate) has_flap: bool,
    pub(crate) first_m3_s: f64,
    pub(crate) kind: Kind,
}

impl Link {
    /// Whether it is an ideal pump or a dummy link, which passes on whatever flows into its first node.
    pub(crate) fn is_ideal(&self) -> bool {
        matches!(self.kind, Kind::Structure(Structure::Pump { rating: Pumping::Ideal, .. }))
    }
}

pub(crate) enum Kind {
    Conduit(Conduit),
    Structure(Structure),
}

impl Network {
    /// The date and time of its time 0, if anything in it changes with time.
    pub fn start(&self) -> Option<String> {
        let is_tidal = self.nodes.iter().any(|node| matches!(node.stage, Some(Stage::Tidal(_))));
        (is_tidal || !self.series.is_empty() || !self.patterns.is_empty()).then(|| self.start.to_string())
    }

    /// The place of a time in each [`Cycle`]. That of the weekend's hours is past their end on other days.
    pub(crate) fn calendar(&self, time_s: f64) -> [usize; 4] {
        if self.patterns.is_empty() {
            return [0; 4];
        }
        let now = self.start.saturating_add(SignedDuration::from_secs(time_s as i64));
        let (day, hour) = (now.weekday().to_sunday_zero_offset() as usize, now.hour() as usize);
        [now.month() as usize - 1, day, hour, if day % 6 == 0 { hour } else { usize::MAX }]
    }

    /// What enters at a node, at a time that has this [`Self::calendar`].
    pub(crate) fn inflow_m3_s(&self, node: &Node, time_s: f64, calendar: [usize; 4]) -> f64 {
        let of_inflow = |Inflow { base_m3_s, patterns, series }: &Inflow| {
            let mut factors = [None; 4];
            for Pattern { cycle, factors: all } in patterns.iter().map(|&pattern| &self.patterns[pattern]) {
                factors[*cycle as usize] = all.get(calendar[*cycle as usize]).copied();
            }
            let [month, day, hour, weekend] = factors;
            let series = series.map(|(series, factor)| (&self.series[series].curve, factor));
            let series = series.filter(|(curve, _)| curve.span().contains(&time_s));
            base_m3_s * [month, day, weekend.or(hour)].into_iter().flatten().product::<f64>()
                + series.map_or(0.0, |(curve, factor)| factor * curve.at(time_s))
        };
        node.inflows.iter().map(of_inflow).sum()
    }

    /// The level at an outfall, which is no lower than its floor.
    pub(crate) fn stage_m(&self, node: &Node, time_s: f64) -> f64 {
        node.invert_m.max(match &node.stage {
            None => node.invert_m,
            Some(Stage::Fixed(level_m)) => *level_m,
            Some(Stage::Tidal(curve)) => curve.at(curve.span().start() + time_s % 86_400.0),
            Some(Stage::Series(series, unit_m)) => unit_m * self.series[*series].curve.at(time_s),
        })
    }
}
