//! The sections that hold for the whole network.

use jiff::SignedDuration;
use jiff::civil::{DateTime, date};
use twox_hash::XxHash3_64;

use super::Result;
use super::text::Row;
use crate::network::Rules;

pub const FOOT_M: f64 = 0.3048;
const GALLON_M3: f64 = 0.003_785_411_784;
/// SWMM's manhole is four feet wide.
const MANHOLE_M2: f64 = 12.566 * FOOT_M * FOOT_M;

/// Options of the runoff, the reports, the period, and of how SWMM itself takes its steps.
const IDLE: [&str; 31] = [
    "INFILTRATION",
    "END_DATE",
    "END_TIME",
    "REPORT_START_DATE",
    "REPORT_START_TIME",
    "SWEEP_START",
    "SWEEP_END",
    "DRY_DAYS",
    "REPORT_STEP",
    "WET_STEP",
    "DRY_STEP",
    "ROUTING_STEP",
    "RULE_STEP",
    "VARIABLE_STEP",
    "LENGTHENING_STEP",
    "MINIMUM_STEP",
    "MAX_TRIALS",
    "HEAD_TOLERANCE",
    "SYS_FLOW_TOL",
    "LAT_FLOW_TOL",
    "SKIP_STEADY_STATE",
    "THREADS",
    "TEMPDIR",
    "COMPATIBILITY",
    "SLOPE_WEIGHTING",
    "IGNORE_RAINFALL",
    "IGNORE_SNOWMELT",
    "IGNORE_GROUNDWATER",
    "IGNORE_RDII",
    "IGNORE_QUALITY",
    "IGNORE_ROUTING",
];

pub struct Options {
    /// The unit of flows.
    pub m3_s: f64,
    /// That of lengths.
    pub m: f64,
    pub start: DateTime,
    /// Whether offsets are levels, and not heights over their nodes' floors.
    pub has_levels: bool,
    pub ponds: bool,
    pub is_darcy: bool,
    pub least_slope: f64,
    pub manhole_m2: f64,
    pub rules: Rules,
    /// Whether open water evaporates.
    pub evaporates: bool,
    pub notes: Vec<String>,
}

impl Options {
    pub fn read(options: &[Row<'_>], files: &[Row<'_>], evaporation: &[Row<'_>]) -> Result<Self> {
        let mut all = Self {
            m3_s: FOOT_M * FOOT_M * FOOT_M,
            m: FOOT_M,
            start: date(2004, 1, 1).into(),
            has_levels: false,
            ponds: false,
            is_darcy: false,
            least_slope: 0.0,
            manhole_m2: 0.0,
            rules: Rules { advection: None, is_normal_by_slope: true, is_normal_by_froude: true, has_slot: false },
            evaporates: false,
            notes: vec!["the sewer's file has no FLOW_UNITS, so it is in feet and ft³/s, as SWMM takes it".to_owned()],
        };
        let (mut start_s, mut is_dynamic) = (0.0, true);
        for row in options {
            match row.name().to_ascii_uppercase().as_str() {
                "FLOW_UNITS" => {
                    let units = [
                        ("CFS", [FOOT_M * FOOT_M * FOOT_M, FOOT_M]),
                        ("GPM", [GALLON_M3 / 60.0, FOOT_M]),
                        ("MGD", [GALLON_M3 * 1e6 / 86_400.0, FOOT_M]),
                        ("CMS", [1.0, 1.0]),
                        ("LPS", [1e-3, 1.0]),
                        ("MLD", [1e3 / 86_400.0, 1.0]),
                    ];
                    [all.m3_s, all.m] = row.choice(1, "value", &units)?;
                    all.notes.clear();
                }
                "FLOW_ROUTING" => {
                    let methods = ["DYNWAVE", "DW", "KINWAVE", "KW", "XKINWAVE", "EKW", "STEADY", "NF", "NONE"];
                    is_dynamic = row.choice(1, "value", &methods.map(|method| (method, method.starts_with('D'))))?;
                }
                "START_DATE" => all.start = row.date(1)?.into(),
                "START_TIME" => start_s = row.seconds(1)?,
                "LINK_OFFSETS" => all.has_levels = row.choice(1, "value", &[("DEPTH", false), ("ELEVATION", true)])?,
                "ALLOW_PONDING" => all.ponds = row.flag(1, "value", false)?,
                "FORCE_MAIN_EQUATION" => all.is_darcy = row.choice(1, "value", &[("H-W", false), ("D-W", true)])?,
                "SURCHARGE_METHOD" => {
                    all.rules.has_slot = row.choice(1, "value", &[("EXTRAN", false), ("SLOT", true)])?
                }
                "MIN_SLOPE" => all.least_slope = row.within(1, "value", 0.01, 0.0..=1.0)?,
                "MIN_SURFAREA" => all.manhole_m2 = row.within(1, "value", 1.0, 0.0..=1e6)?,
                "INERTIAL_DAMPING" => {
                    all.rules.advection =
                        row.choice(1, "value", &[("NONE", Some(1.0)), ("PARTIAL", None), ("FULL", Some(0.0))])?;
                }
                "NORMAL_FLOW_LIMITED" => {
                    let choices = [
                        ("SLOPE", [true, false]),
                        ("FROUDE", [false, true]),
                        ("BOTH", [true; 2]),
                        ("NONE", [false; 2]),
                    ];
                    [all.rules.is_normal_by_slope, all.rules.is_normal_by_froude] = row.choice(1, "value", &choices)?;
                }
                idle if IDLE.contains(&idle) => {}
                _ => return row.fault("is no option of SWMM 5.2, and may change the flow. Correct it, or delete it"),
            }
        }
        all.start = all.start.saturating_add(SignedDuration::from_secs(start_s.round() as i64));
        all.manhole_m2 = if all.manhole_m2 > 0.0 { all.manhole_m2 * all.m * all.m } else { MANHOLE_M2 };
        if !is_dynamic {
            all.notes
                .push("the sewer is routed as a dynamic wave, though its FLOW_ROUTING names another method".to_owned());
        }
        if let Some(row) = files.iter().find(|row| !row.name().eq_ignore_ascii_case("SAVE")) {
            return row.lacking(
                format_args!("a file of {}", row.word(1, "kind")?),
                "Delete the line, and give any flows as [INFLOWS]",
            );
        }
        let is_dry = |row: &Row<'_>| match row.name().to_ascii_uppercase().as_str() {
            "CONSTANT" | "MONTHLY" => row.words[1..].iter().all(|word| word.parse() == Ok(0.0)),
            other => ["DRY_ONLY", "RECOVERY"].contains(&other),
        };
        all.evaporates = !evaporation.iter().all(is_dry);
        Ok(all)
    }

    /// A hash of those that change the flow.
    pub fn digest(&self) -> u64 {
        let Self { m3_s, start, has_levels, ponds, is_darcy, least_slope, manhole_m2, rules, .. } = self;
        XxHash3_64::oneshot(
            format!("{:?}", (m3_s, start, has_levels, ponds, is_darcy, least_slope, manhole_m2, rules)).as_bytes(),
        )
    }
}
