//! Vertical datums, by their names in headings and in coordinate systems.

use crate::units::Label;

/// Words that put a level on a land survey's datum. A gauge's zero and a chart's datum are not the terrain's.
pub const LAND_DATUMS: &str = "aod od odn asl amsl msl ahd nap ngf nn nhn ünn üm navd navd88 ngvd ngvd29";

/// Each datum's name, and the words that stand for it. Ireland's and Britain's ordnance datums share theirs.
const KNOWN: [(&str, &str); 11] = [
    ("NAVD88", "navd navd88"),
    ("NGVD29", "ngvd ngvd29"),
    ("an ordnance datum", "aod od odn newlyn malin belfast poolbeg"),
    ("AHD", "ahd"),
    ("NAP", "nap"),
    ("NGF", "ngf"),
    ("NHN", "nhn dhhn92 dhhn2016"),
    ("NN", "nn ünn dhhn12 dhhn85"),
    ("EGM96", "egm96"),
    ("EGM2008", "egm2008"),
    ("mean sea level", "msl"),
];

/// Old gauges' records are on these, which are up to 1.5 m and 0.6 m from the datums that replaced them.
const SUPERSEDED: [&str; 2] = ["NGVD29", "NN"];

/// A datum of heights, by its name.
#[derive(Clone, Copy, PartialEq)]
pub struct VerticalDatum(pub &'static str);

impl VerticalDatum {
    /// Whether today's surveys of its country are on another.
    pub fn is_superseded(self) -> bool {
        SUPERSEDED.contains(&self.0)
    }

    /// The known datum that some text names.
    pub fn named_in(text: &str) -> Option<VerticalDatum> {
        let label = Label::read(text);
        KNOWN.into_iter().find(|(_, words)| label.has(words)).map(|(name, _)| VerticalDatum(name))
    }
}
