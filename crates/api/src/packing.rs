//! What `fetch` learns from the registry, in a form that is kept beside a complete run's results.

use std::io::{self, ErrorKind};
use std::time::SystemTime;

use ledgerline_blobs::Blob;
use ledgerline_files::{Envelope, Trailer};
use ledgerline_results::Report;
use serde::{Deserialize, Serialize};

use crate::RunId;

/// The first line names the format. JSON follows.
const ENVELOPE: Envelope = Envelope { magic: b"ledgerline packing list 1\n", trailer: Trailer::Blake3 };

/// Says which files make a complete run's results. It has neither the run's secret nor its variables.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackingList {
    /// The run's number.
    pub run: RunId,
    /// Its name.
    pub name: String,
    /// Who submitted it.
    pub owner: String,
    /// When it ended. That tells it from another run which an old registry has given the same number.
    pub ended: SystemTime,
    /// Its report, with its provenance.
    pub report: Report,
    /// Each node's part.
    pub parts: Vec<Blob>,
    /// What its nodes exported while it went on.
    pub early_parts: Vec<Blob>,
}

impl PackingList {
    /// The bytes of its file.
    pub fn seal(&self) -> Vec<u8> {
        ENVELOPE.seal(&serde_json::to_vec(self).expect("a packing list's keys are all strings"))
    }

    /// Reads those bytes.
    pub fn open(file: &[u8]) -> io::Result<Self> {
        let list = ENVELOPE.open(file).and_then(|json| serde_json::from_slice(json).ok());
        list.ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "it is damaged, or from a later release"))
    }
}
