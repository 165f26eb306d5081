//! Reading SWMM's input files, by appendix D of its user's manual for version 5.2.
//!
//! Every section is either read, known to move no water in the network, or refused.

mod links;
mod nodes;
mod options;
mod shapes;
mod tables;
mod text;

use std::collections::HashMap;
use std::ops::RangeInclusive;

use twox_hash::XxHash3_64;

use crate::Network;
use options::Options;
use tables::Tables;
use text::{Names, Row};

/// What is wrong with a file.
#[derive(Debug)]
pub struct Fault {
    /// The line, from 1.
    pub line: usize,
    /// What is wrong there, and what to do.
    pub what: String,
}

type Result<T> = std::result::Result<T, Fault>;

/// What becomes of a section that has rows.
#[derive(Clone, Copy)]
enum Fate {
    Read,
    /// It is about pollutants, the weather, reports or the map, or only says what other sections may refer to.
    Idle,
    /// It is part of the runoff, which the terrain replaces.
    Runoff,
    /// With what to do instead.
    Refused(&'static str),
}

/// SWMM knows a heading by how it starts.
const SECTIONS: [(&[&str], Fate); 7] = [
    (
        &[
            "OPTION",
            "JUNC",
            "OUTFALL",
            "STORAGE",
            "DIVIDER",
            "CONDUIT",
            "PUMP",
            "ORIFICE",
            "WEIR",
            "OUTLET",
            "XSECT",
            "LOSS",
            "INFLOW",
            "DWF",
            "PATTERN",
            "CURVE",
            "TIMESERIES",
            "COORDINATE",
            "FILE",
            "EVAP",
            "POLLUT",
        ],
        Fate::Read,
    ),
    (&["INLET_USAGE"], Fate::Refused("Delete it: each junction trades water with its cell")),
    (
        &[
            "TITLE",
            "REPORT",
            "TAG",
            "MAP",
            "VERTICES",
            "POLYGON",
            "SYMBOL",
            "LABEL",
            "BACKDROP",
            "PROFILE",
            "RAINGAGE",
            "TEMPERATURE",
            "ADJUST",
            "LANDUSE",
            "COVERAGE",
            "LOADING",
            "BUILDUP",
            "WASHOFF",
            "TREATMENT",
            "TRANSECT",
            "STREET",
            "INLET",
            "HYDROGRAPH",
            "SUBAREA",
            "INFIL",
            "AQUIFER",
            "SNOWPACK",
            "LID_CONTROL",
        ],
        Fate::Idle,
    ),
    (&["SUBCATCHMENT", "GROUNDWATER", "GWF", "LID_USAGE"], Fate::Runoff),
    (&["CONTROL"], Fate::Refused("Delete its rules, and give pumps their depths of starting and stopping")),
    (&["RDII"], Fate::Refused("Give that water as series in [INFLOWS]")),
    (&["EVENT"], Fate::Refused("Delete it: the whole run is routed")),
];

/// The start in [`SECTIONS`] that a heading has, with its fate.
fn known(heading: &str) -> Option<(&'static str, Fate)> {
    let upper = heading.to_ascii_uppercase();
    let mut all = SECTIONS.iter().flat_map(|(starts, fate)| starts.iter().map(move |start| (*start, *fate)));
    all.find(|(start, _)| upper.starts_with(start))
}

/// The most columns of the sections whose rows don't go on for as long as they like.
const COLUMNS: [(&str, usize); 14] = [
    ("JUNC", 6),
    ("OUTFALL", 6),
    ("STORAGE", 13),
    ("DIVIDER", 11),
    ("CONDUIT", 9),
    ("PUMP", 7),
    ("ORIFICE", 8),
    ("WEIR", 13),
    ("OUTLET", 8),
    ("XSECT", 8),
    ("LOSS", 6),
    ("INFLOW", 8),
    ("DWF", 7),
    ("COORDINATE", 3),
];
/// No flow is greater, either way. A scenario's inflows have the same limit.
const FLOWS_M3_S: RangeInclusive<f64> = -1e8..=1e8;

/// A file on its way to a network.
struct Reader<'a> {
    /// By the starts in [`SECTIONS`].
    sections: &'a HashMap<&'static str, Vec<Row<'a>>>,
    options: Options,
    tables: Tables<'a>,
    nodes: Names,
    links: Names,
    network: Network,
}

impl<'a> Reader<'a> {
    fn rows(&self, section: &str) -> &'a [Row<'a>] {
        self.sections.get(section).map_or(&[], Vec::as_slice)
    }

    /// The rows of several sections in the file's order, each with its section.
    fn merged(&self, sections: &[&'static str]) -> Vec<(&'static str, &'a Row<'a>)> {
        let mut all = Vec::from_iter(
            sections.iter().flat_map(|&section| self.rows(section).iter().map(move |row| (section, row))),
        );
        all.sort_by_key(|(_, row)| row.line);
        all
    }

    fn note_once(&mut self, note: &str) {
        if !self.network.notes.iter().any(|it| it == note) {
            self.network.notes.push(note.to_owned());
        }
    }

    /// A hash of the words that its flow depends on.
    fn digest(&self) -> u64 {
        let read = SECTIONS[0]
            .0
            .iter()
            .filter(|section| !["OPTION", "TIMESERIES", "FILE", "EVAP", "POLLUT"].contains(section));
        let words = read.flat_map(|section| self.rows(section)).flat_map(|row| row.words.iter().chain(&["\n"]));
        words.fold(self.options.digest(), |hash, word| XxHash3_64::oneshot_with_seed(hash, word.as_bytes()))
    }
}

impl Network {
    /// Reads the text of a SWMM input file. One with subcatchments is refused unless it `ignores_subcatchments`.
    pub fn read(text: &str, ignores_subcatchments: bool) -> Result<Self> {
        let mut sections = HashMap::<_, Vec<_>>::new();
        for (heading, line, rows) in
            text::sections(text, |heading| known(heading).is_some())?.into_iter().filter(|(.., rows)| !rows.is_empty())
        {
            let refuse = |what: &str| Fault { line, what: format!("[{heading}] {what}") };
            match known(heading) {
                Some((start, Fate::Read)) => sections.entry(start).or_default().extend(rows),
                Some((_, Fate::Runoff)) if !ignores_subcatchments => {
                    return Err(refuse(
                        "would bring in rain that the terrain may get too. Add `subcatchments = \"ignore\"` to [sewer], and \
                         give the rain as `rain_mm_h`, or their runoff as [INFLOWS]",
                    ));
                }
                Some((_, Fate::Idle | Fate::Runoff)) => {}
                Some((_, Fate::Refused(fix))) => {
                    return Err(refuse(&format!("would change the flow, and is not implemented. {fix}")));
                }
                None => {
                    return Err(refuse("is no section of SWMM 5.2, and may change the flow. Correct it, or delete it"));
                }
            }
        }
        let rows = |section: &str| sections.get(section).map_or(&[][..], Vec::as_slice);
        let options = Options::read(rows("OPTION"), rows("FILE"), rows("EVAP"))?;
        let network = Network {
            nodes: Vec::new(),
            links: Vec::new(),
            manhole_m2: options.manhole_m2,
            notes: options.notes.clone(),
            digest: 0,
            shapes: Vec::new(),
            series: Vec::new(),
            patterns: Vec::new(),
            start: options.start,
            rules: options.rules,
        };
        let tables = Tables::new([rows("CURVE"), rows("TIMESERIES"), rows("PATTERN")]);
        let mut reader =
            Reader { sections: &sections, options, tables, nodes: Names::default(), links: Names::default(), network };
        reader.read_nodes()?;
        reader.read_links()?;
        reader.read_inflows()?;
        reader.check_first_depths()?;
        for (section, columns) in COLUMNS {
            rows(section).iter().try_for_each(|row| row.ends_after(columns))?;
        }
        if reader.network.links.is_empty() {
            return Err(Fault {
                line: 1,
                what: "it has no [CONDUITS] or other links, so it is no network of SWMM's".to_owned(),
            });
        }
        Ok(Network { digest: reader.digest(), ..reader.network })
    }
}
