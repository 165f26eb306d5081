//! The water that has passed each stretch of the outline, through all the runs that led to a state.

use std::collections::BTreeMap;

use ledgerline::Result;
use ledgerline_flood_io::{KeptState, Scenario};
use serde::{Deserialize, Serialize};

use super::forcing;
use crate::edges::Owner;
use crate::passed::Depths;

/// A moment's file of them. States of 0.5.0 and earlier have none.
pub const FILE: &str = "boundaries.bin";

/// One stretch's.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Total {
    /// The time from which it counts.
    pub from_s: f64,
    /// What has passed since.
    pub depths: Depths,
}

/// All of them, each by a hash of its place.
#[derive(Default, Serialize, Deserialize)]
pub struct Totals(BTreeMap<u64, Total>);

impl Totals {
    /// Those in one of a state's files.
    pub fn open(state: &KeptState, file: &str) -> Result<Self> {
        let read = || postcard::from_bytes(&state.bytes(file)?).map_err(|_| state.damaged(file));
        Ok(state.has(file).then(read).transpose()?.unwrap_or_default())
    }

    /// Those of a scenario's stretches, given what has passed each since a time.
    pub fn with(&self, scenario: &Scenario, from_s: f64, sums: &BTreeMap<Owner, Depths>) -> Self {
        let total = |(&owner, sum): (&Owner, &Depths)| {
            let Total { from_s, depths } = self.of(scenario, owner).unwrap_or(Total { from_s, depths: [0; 2] });
            (place(scenario, owner), Total { from_s, depths: [0, 1].map(|way| depths[way].wrapping_add(sum[way])) })
        };
        Self(sums.iter().map(total).collect())
    }

    /// One stretch's.
    pub fn of(&self, scenario: &Scenario, owner: Owner) -> Option<Total> {
        self.0.get(&place(scenario, owner)).copied()
    }
}

/// A stretch keeps its total if its table moves up or down the scenario.
fn place(scenario: &Scenario, owner: Owner) -> u64 {
    match owner.stretch(scenario) {
        Some(stretch) => forcing::text(&(matches!(owner, Owner::Level(_)), stretch)),
        None => forcing::text(&owner),
    }
}
