//! What the registry keeps of a run's [store outside the cluster](ledgerline_stores), and what machines do for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use ledgerline_blobs::Blob;
use ledgerline_coordinator::Record;
use ledgerline_core::{NodeId, SaveId};
use ledgerline_stores::{Claim, Error, File, Generation, Place};
use serde::{Deserialize, Serialize};

use crate::{Run, session};

/// A run's store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunStore {
    /// Where it is.
    pub place: Place,
    /// The time from one stored save to the next.
    pub every: Duration,
    /// With which the run takes it over, and writes there.
    pub claim: Claim,
    /// Whether the run must fetch work from there before its nodes start.
    pub must_fetch: bool,
    /// Whether it must first start a node to learn its software, since the store has results that depend on that.
    #[serde(default)]
    pub must_probe: bool,
    /// Its [software](ledgerline_coordinator::Process::software), once that is known. This outlasts its record.
    #[serde(default)]
    pub software: Option<Vec<String>>,
    /// What the run has last stored there, or fetched.
    pub stored: Option<Stored>,
    /// Why the run stores no more, if so.
    pub closed: Option<String>,
    /// Whether that is because another run has the store. That run may share this one's work, and so must hear of a finding.
    #[serde(default)]
    pub is_ousted: bool,
}

impl RunStore {
    /// Whether the run may write there now.
    pub fn is_open(&self) -> bool {
        self.closed.is_none() && !self.must_fetch && !self.must_probe
    }
}

/// A manifest that is known to be whole.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stored {
    /// Its generation.
    pub generation: Generation,
    /// Its save, or `None` if it has the results.
    pub save: Option<SaveId>,
    /// How many tasks it has.
    pub tasks: u64,
    /// When it was stored or fetched.
    pub at: SystemTime,
}

/// A change to a [`RunStore`].
#[derive(Serialize, Deserialize)]
pub enum StoreEdit {
    /// An upload has succeeded.
    Stored(Stored),
    /// The machines have these early parts of a manifest, and its save where this record says.
    Fetched(Stored, BTreeSet<Blob>, Option<Box<Record>>),
    /// Sets [`RunStore::must_fetch`].
    MustFetch(bool),
    /// The run must learn its software before it fetches.
    MustProbe,
    /// It has this software, and must now fetch.
    Probed(Vec<String>),
    /// Sets [`RunStore::closed`].
    Closed(String),
    /// Another run has taken the store over.
    Ousted,
    /// The store has an audit's finding.
    RuledOut,
    /// These of the parts that are about to be [fetched](Self::Fetched) are [withheld](Run::withheld_parts).
    Withheld(BTreeMap<u64, Blob>),
}

impl Run {
    /// What its store is known to have.
    pub fn stored(&self) -> Option<Stored> {
        self.store.as_ref()?.stored
    }

    pub(crate) fn edit_store(&mut self, edit: StoreEdit) -> Option<()> {
        let is_under_way = self.is_under_way();
        let store = self.store.as_mut()?;
        match edit {
            StoreEdit::Stored(new) => {
                store.stored = store.stored.filter(|old| old.tasks > new.tasks).or(Some(new));
            }
            StoreEdit::Fetched(stored, early_parts, record) if is_under_way => {
                // Results count as fetched only when the run ends with them.
                (store.stored, store.must_fetch) = (Some(stored), record.is_none());
                self.unsaved_parts.retain(|part| !early_parts.contains(part));
                self.early_parts.extend(early_parts);
                record.into_iter().for_each(|record| self.set_record(record));
            }
            StoreEdit::Fetched(..) => {}
            StoreEdit::Withheld(parts) => self.withheld_parts.extend(parts),
            StoreEdit::MustFetch(must) => store.must_fetch = must,
            StoreEdit::MustProbe => (store.must_probe, store.must_fetch, store.software) = (true, false, None),
            StoreEdit::Probed(software) => {
                (store.must_probe, store.must_fetch, store.software) = (false, true, Some(software))
            }
            StoreEdit::Closed(why) => store.closed = Some(why),
            StoreEdit::Ousted => (store.closed, store.is_ousted) = (Some(Error::TakenOver.to_string()), true),
            StoreEdit::RuledOut => {
                (store.closed, store.is_ousted) = (Some("the audit has ruled its saves out".into()), false)
            }
        }
        Some(())
    }
}

/// One node's part of a stored save: the files of a folder of saves that holds nothing else, by name.
pub type Part = BTreeMap<String, File>;

/// What a machine does for one generation of a run's store. Parts pass through its *dock*, a folder beside its nodes'.
#[derive(Serialize, Deserialize)]
pub enum Errand {
    /// Copy `owner`'s part of a save from the folder of the node `disk` to the dock, and check it.
    SetAside {
        /// The save.
        save: SaveId,
        /// Whose part.
        owner: NodeId,
        /// The owner itself, or a node that backs it up.
        disk: NodeId,
    },
    /// Store this node's part from the dock, and delete it there. Answered by [`session::Answer::Uploaded`].
    PutPart(NodeId),
    /// Store this file of results, which the machine holds.
    PutFile(Blob),
    /// Fetch this node's part to the dock. It may be answered by [`session::Answer::Torn`].
    GetPart(NodeId, Part),
    /// Fetch this file of results, and hold it. It may be answered by [`session::Answer::Torn`].
    GetFile(File, session::Claim),
    /// Move these nodes' parts from the dock to their folders, for the run that has this secret.
    Install(Vec<NodeId>, [u8; 32]),
    /// Empty the dock.
    Clear,
    /// Make this call for a leader that lacks the store. Answered by [`session::Answer::Relayed`].
    Call(ledgerline_stores::Call),
}
