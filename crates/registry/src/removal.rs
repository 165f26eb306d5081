//! What a run owes its store, and the one gate through which a run is removed.

use std::time::Duration;

use ledgerline_api::RunId;
use ledgerline_coordinator::{Cause, Outcome, Record};
use serde::{Deserialize, Serialize};

use crate::{Ending, Registry, Run};

/// What a run has that its store lacks.
pub enum Debt<'a> {
    /// Its latest save.
    Save,
    /// Its results.
    Results(&'a Ending),
    /// Word that no run may go on from what is stored.
    Finding(&'a str),
}

/// Why a run is to be removed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Removal {
    /// Its results have reached their age.
    Aged,
    /// A person has asked for it.
    Asked {
        /// Whether the cluster has lost the work that the run would store.
        is_lost: bool,
    },
    /// A person has given its work up.
    Forced,
}

/// Why a run may not be removed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Obstacle {
    /// It is queued or under way, or there is no such run.
    NotEnded,
    /// It is not complete, or its results have time left.
    NotAged,
    /// It has a [`Debt`].
    Unstored,
}

/// Shows that [`Registry::may_remove`] has let a run go. [`Edit::Remove`](crate::Edit::Remove) needs one.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
pub struct Permit(pub(crate) RunId);

impl Run {
    /// `None` means that its store has all of its confirmed work, or is not its to write to.
    pub fn debt(&self) -> Option<Debt<'_>> {
        // A run that is about to fetch has no more than its store, unless it has been found complete meanwhile.
        let store = self
            .store
            .as_ref()
            .filter(|it| it.is_open() || it.is_ousted || it.closed.is_none() && self.is_complete())?;
        if let Some(finding) = self.record().and_then(Record::finding) {
            return Some(Debt::Finding(finding));
        }
        match self.ending() {
            Some(Ending { outcome: Outcome::Failed { cause: Cause::NotDeterministic, error, .. }, .. }) => {
                Some(Debt::Finding(error))
            }
            _ if store.is_ousted => None,
            Some(ending) if self.is_complete() => {
                store.stored.is_none_or(|it| it.save.is_some()).then_some(Debt::Results(ending))
            }
            // A save that was only found on the disks has these tasks too.
            _ => (self.record()?.floor() > store.stored.map_or(0, |it| it.tasks)).then_some(Debt::Save),
        }
    }
}

impl Registry {
    /// Lets a run go only if that loses no work which its store is to have, or if a person has given that up.
    pub fn may_remove(&self, id: RunId, why: Removal) -> Result<Permit, Obstacle> {
        let run = self.runs.get(&id).filter(|run| run.ending().is_some()).ok_or(Obstacle::NotEnded)?;
        match why {
            Removal::Aged if self.time_left(id) != Some(Duration::ZERO) => Err(Obstacle::NotAged),
            Removal::Aged | Removal::Asked { is_lost: false } if run.debt().is_some() => Err(Obstacle::Unstored),
            _ => Ok(Permit(id)),
        }
    }
}

#[cfg(test)]
mod tests;
