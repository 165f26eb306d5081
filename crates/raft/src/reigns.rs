//! Who wrote which entries of the log. It is kept with the state, and so outlasts the entries themselves.

use std::time::UNIX_EPOCH;

use ledgerline_wire::confirmation::Reign;
use serde::{Deserialize, Serialize};

use crate::LogId;
use crate::evidence::place;

/// A term's low bits count elections. The others name its *era*, which begins when voters go on with no proven disk, as
/// after a restore or a power cut.
const ELECTION_BITS: u32 = 20;

/// The first term of an era that begins now.
pub(crate) fn term_of_a_new_era() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() << ELECTION_BITS
}

/// Each leader, with the index of its first entry. After an upgrade it begins at the old snapshot's end.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Reigns(Vec<(Reign, u64)>);

impl Reigns {
    /// Takes note of the next entry.
    pub fn note(&mut self, entry: LogId) {
        let (reign, index) = place(entry);
        if self.0.last().is_none_or(|&(last, _)| last != reign) {
            self.0.push((reign, index));
        }
    }

    /// Who wrote the entry with this index, if that is known.
    pub fn writer_of(&self, index: u64) -> Option<Reign> {
        self.0.iter().rfind(|&&(_, first)| first <= index).map(|&(reign, _)| reign)
    }

    /// Whether any of them led in this leader's era.
    pub fn share_the_era_of(&self, (term, _): Reign) -> bool {
        self.0.iter().any(|&((own, _), _)| own >> ELECTION_BITS == term >> ELECTION_BITS)
    }
}
