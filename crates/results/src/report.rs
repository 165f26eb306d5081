//! The form of `report.json`.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use ledgerline_core::Edition;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::error::At;
use crate::{Checksum, Error, Provenance, REPORT_FILE, Result};

/// The version of the output folder's format.
const FORMAT: u32 = 1;

/// The field in which a node's part says why some of the program's work has failed. It becomes [`Report::error`].
pub const ERROR_FIELD: &str = "error";

/// How a run ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Status {
    /// Every task ran, and the results are in the folder.
    Complete,
    /// It left no results.
    #[default]
    Failed,
}

/// `report.json`. Counters include what lost nodes last reported.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Report {
    /// How the run ended. [`Folder`](crate::Folder) sets it.
    pub status: Status,
    /// Why it failed. A complete run has one if its program has failed in part, as an ensemble does that loses a member.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// The names of all tiles that could not be had.
    pub missing_tiles: Vec<String>,
    /// How many nodes it had. The sequential reference has one.
    pub nodes: u32,
    /// How many tiles the list has.
    pub tiles: u32,
    /// How many tasks it has.
    pub tasks: u64,
    /// The hash of the whole walk, written as 16 hex digits.
    #[serde(with = "crate::hex")]
    pub list_hash: u64,
    /// The edition of the rules that gave that hash, and the results. Releases before 0.7 named none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rules_edition: Option<Edition>,
    /// Kernel runs, those redone after a fault included.
    pub tasks_executed: u64,
    /// Tile versions sent between nodes as inputs.
    pub transfers: u64,
    /// Their payload.
    pub transfer_bytes: u64,
    /// Payload sent only to save versions.
    pub backup_bytes: u64,
    /// The most that any node had asked for and not yet used.
    pub peak_receive_bytes: u64,
    /// The most tile data that any node held in memory.
    pub peak_memory_bytes: u64,
    /// Saves committed.
    pub saves: u64,
    /// How many times lost work was taken over or restarted.
    pub recoveries: u64,
    /// From the moment that all nodes are ready until the last task has ended.
    pub run_seconds: f64,
    /// The whole command.
    pub total_seconds: f64,
    /// What it was made from. [`Folder`](crate::Folder) sets it.
    pub provenance: Provenance,
    /// For each file that it published, but this one. [`Folder`](crate::Folder) sets them.
    pub checksums: BTreeMap<String, Checksum>,
    /// The same for the files that `fetch --only` has left out.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub not_fetched: BTreeMap<String, Checksum>,
    /// Further fields, such as the program's own.
    #[serde(flatten)]
    pub extra: Map<String, Value>,
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    format: u32,
    /// See [`seal_of`]. Releases up to 0.6.0 wrote none.
    #[serde(default)]
    report_crc32: String,
    #[serde(flatten)]
    report: T,
}

impl Report {
    /// Reads the report in the output folder `out`.
    pub fn read(out: &Path) -> Result<Self> {
        Self::read_file(&out.join(REPORT_FILE))
    }

    pub(crate) fn read_file(path: &Path) -> Result<Self> {
        Self::parse(path, &fs::read(path).at(path)?)
    }

    /// The report in the bytes of the file at `path`.
    pub fn parse(path: &Path, bytes: &[u8]) -> Result<Self> {
        let Versioned { format, report, .. } =
            serde_json::from_slice(bytes).map_err(|why| Error::damaged(path, why))?;
        if format != FORMAT {
            return Err(Error::damaged(path, format!("it has format {format}, and this Ledgerline reads {FORMAT}")));
        }
        Ok(report)
    }

    /// The edition of the rules that computed the results.
    pub fn edition(&self) -> Edition {
        self.rules_edition.unwrap_or_else(|| Edition::of_release(&self.provenance.release))
    }

    /// The text of its file.
    pub fn to_json(&self) -> String {
        let text = |report_crc32| {
            let json = serde_json::to_string_pretty(&Versioned { format: FORMAT, report_crc32, report: self });
            json.expect("a report's keys are all strings") + "\n"
        };
        text(seal_of(&text(String::new())))
    }

    /// Whether the report in the output folder `out` has a checksum of itself, which no longer holds.
    pub fn is_altered(out: &Path) -> bool {
        let text = fs::read_to_string(out.join(REPORT_FILE)).unwrap_or_default();
        serde_json::from_str::<Versioned<Self>>(&text)
            .is_ok_and(|it| ![String::new(), seal_of(&text)].contains(&it.report_crc32))
    }

    /// Whether the file at `path` is a report that a run wrote, and that nobody has edited.
    pub(crate) fn is_unedited(path: &Path) -> bool {
        let is_sealed =
            |text: &str| serde_json::from_str::<Versioned<Self>>(text).is_ok_and(|it| it.report_crc32 == seal_of(text));
        fs::read_to_string(path).is_ok_and(|text| is_sealed(&text))
    }
}

/// The checksum of a report's text. It leaves out its own line, and the one in which two fetches of a run differ.
fn seal_of(text: &str) -> String {
    let counts = |line: &&str| !line.starts_with(r#"  "report_crc32":"#) && !line.starts_with(r#"  "total_seconds":"#);
    format!("{:08x}", Checksum::of(String::from_iter(text.split_inclusive('\n').filter(counts)).as_bytes()).crc32)
}

/// Like [`check_field_name`], but allows the one field that the runtime itself puts in a part.
pub(crate) fn check_part_field(name: &str) -> Result<()> {
    if name == ERROR_FIELD { Ok(()) } else { check_field_name(name) }
}

/// Refuses a name for a program's field of the report that one of the runtime's own fields has.
pub fn check_field_name(name: &str) -> Result<()> {
    static OURS: LazyLock<Value> = LazyLock::new(|| {
        let not_fetched = [Default::default()].into();
        let report = Report {
            error: Some(String::new()),
            rules_edition: Some(Edition::CURRENT),
            not_fetched,
            ..Report::default()
        };
        serde_json::from_str(&report.to_json()).expect("a report is JSON")
    });
    match OURS.get(name) {
        None => Ok(()),
        Some(_) => Err(Error::Name {
            name: name.into(),
            what: "a field of the report",
            why: "Ledgerline writes that field itself, so choose another",
        }),
    }
}
