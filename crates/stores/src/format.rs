//! What a claim and a manifest hold.
//!
//! Each is the line `ledgerline store VERSION`, then JSON, then the BLAKE3 hash of both. The version covers the whole store.

use ledgerline_files::{Envelope, Trailer};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::generations::overtaken;
use crate::listing::{Listing, Name};
use crate::{Error, File, Generation, Outside, Result};

pub(crate) const ENVELOPE: Envelope = Envelope { magic: b"ledgerline store ", trailer: Trailer::Blake3 };
const VERSION: &[u8] = b"1\n";
/// How often an object is read before it counts as damaged.
pub(crate) const READS: u32 = 3;

/// Hashes of all that decides a run's result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// Of its program.
    pub program: [u8; 32],
    /// Of its arguments.
    pub args: [u8; 32],
    /// Of its inputs and variables.
    pub inputs: [u8; 32],
}

impl Identity {
    pub(crate) fn differs_only_in_program(&self, other: &Self) -> bool {
        self.program != other.program && (self.args, self.inputs) == (other.args, other.inputs)
    }

    /// What `earlier` is, if it has another result.
    pub(crate) fn difference(&self, earlier: &Self) -> Option<&'static str> {
        let differences = [
            (self.program != earlier.program, "a run of another program, or of another build of it"),
            (self.args != earlier.args, "a run with other arguments"),
            (self.inputs != earlier.inputs, "a run with another input, or another value of an --env"),
        ];
        differences.into_iter().find_map(|(differs, what)| differs.then_some(what))
    }
}

/// Says which run a generation belongs to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// Tells its submission from every other, on any cluster.
    pub submission: [u8; 32],
    /// What it computes.
    pub identity: Identity,
    /// The generation in which the work started from the top. Manifests of another start are never used.
    pub start: Generation,
    /// Who submitted it then.
    pub owner: String,
    /// Why no run may go on from this work, if so.
    pub finding: Option<String>,
    /// The submission from which it may take the store over.
    #[serde(default)]
    pub follows: Option<[u8; 32]>,
    /// The release under which the work started. Release 0.6.0 named none.
    #[serde(default)]
    pub release: Option<String>,
    /// The cluster that it was submitted to. Releases before 0.7 named none.
    #[serde(default)]
    pub cluster: Option<u64>,
}

/// One save of a run, or its results.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// The upload that it ended.
    pub generation: Generation,
    /// That upload's claim.
    pub claim: Claim,
    /// How many tasks it has.
    pub tasks: u64,
    /// All the files that it needs.
    pub files: Vec<File>,
    /// What they are for, which only the leader knows.
    pub contents: serde_json::Value,
}

pub(crate) fn seal(value: &impl Serialize) -> Vec<u8> {
    ENVELOPE.seal(&[VERSION, &serde_json::to_vec(value).expect("these types always serialise")].concat())
}

/// `None` means that the file is damaged. A whole one that can't be read is refused, so that it is kept.
pub(crate) fn open<T: DeserializeOwned>(file: &[u8]) -> Result<Option<T>> {
    let Some(body) = ENVELOPE.open(file) else { return Ok(None) };
    let value = body.strip_prefix(VERSION).and_then(|json| serde_json::from_slice(json).ok());
    let why =
        "another release has written it, in a format that this one can't read. Use that release, or another --store";
    value.map(Some).ok_or_else(|| Error::Refused(why.into()))
}

impl Outside {
    /// [Opens](open) an object that a listing has shown.
    pub(crate) async fn read<T: DeserializeOwned>(&self, listing: &Listing, name: Name) -> Result<Option<T>> {
        for _ in 0..READS {
            if let Some(value) = open(&self.get(name, listing.0[&name]).await?.ok_or_else(overtaken)?)? {
                return Ok(Some(value));
            }
        }
        Ok(None)
    }
}
