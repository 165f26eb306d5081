//! Which pumps are on at one moment, and the water that is on its way through them.

use std::collections::BTreeMap;

use ledgerline::Result;
use ledgerline_flood_io::{Cell, KeptState, Pump, Scenario};
use serde::{Deserialize, Serialize};

use crate::Model;
use crate::pumps::End;

/// A moment's file of them, if there are any.
pub const FILE: &str = "pumps.bin";

/// The rows and columns of an intake and an outlet.
type Way = [Option<(usize, usize)>; 2];

fn way(ends: [Option<Cell>; 2]) -> Way {
    ends.map(|end| end.map(|cell| (cell.row, cell.col)))
}

/// The pumps of each way, each with its name, its intake and its outlet.
#[derive(Default, Serialize, Deserialize)]
pub struct KeptPumps(BTreeMap<Way, Vec<(String, [End; 2])>>);

impl KeptPumps {
    /// From all the parts of a model's pumps.
    pub fn of(Model { scenario, pumps, .. }: &Model, ends: &[End]) -> Self {
        let named = |(pump, &intake): (&Pump, &End)| {
            (way([Some(pump.intake), pump.outlet]), pump.name.clone(), [intake, End::default()])
        };
        let mut all = Vec::from_iter(scenario.pumps.iter().zip(ends).map(named));
        for (number, &outlet) in ends.iter().enumerate().skip(scenario.pumps.len()) {
            match pumps.parts.feeders.get(&number) {
                Some(&intake) => all[intake].2[1] = outlet,
                None => {
                    all.push((way([None, Some(pumps.parts.cells[number])]), String::new(), [End::default(), outlet]))
                }
            }
        }
        let mut kept = Self::default();
        all.into_iter().for_each(|(way, name, state)| kept.0.entry(way).or_default().push((name, state)));
        kept
    }

    /// Those in one of a state's files.
    pub fn open(state: &KeptState, file: &str, scenario: &Scenario) -> Result<Self> {
        let grid = scenario.terrain.grid();
        let is_sound = |kept: &Self| {
            let mut amounts =
                kept.0.values().flatten().flat_map(|(_, ends)| ends).flat_map(|end| [end.m3, end.most_m3_s]);
            kept.0.keys().flatten().flatten().all(|&(row, col)| row < grid.rows && col < grid.cols)
                && amounts.all(|amount| (0.0..f64::INFINITY).contains(&amount))
        };
        let read =
            || postcard::from_bytes(&state.bytes(file)?).ok().filter(is_sound).ok_or_else(|| state.damaged(file));
        Ok(state.has(file).then(read).transpose()?.unwrap_or_default())
    }

    /// The water that is on its way through them.
    pub fn m3(&self) -> f64 {
        self.0.values().flatten().flat_map(|(_, ends)| ends).map(|end| end.m3).sum()
    }

    /// The state of each of a scenario's pumps, and the outlets that are gone but still have water to give. A pump is
    /// known by its ends, and among several with the same ends by its name, or else by its order.
    pub fn share_out(&self, pumps: &[Pump]) -> (Vec<[End; 2]>, Vec<(Cell, End)>) {
        let (mut left, mut states) = (self.0.clone(), vec![None; pumps.len()]);
        for by_name in [true, false] {
            for (pump, state) in pumps.iter().zip(&mut states).filter(|(_, state)| state.is_none()) {
                let Some(there) = left.get_mut(&way([Some(pump.intake), pump.outlet])) else { continue };
                *state = there.iter().position(|(name, _)| !by_name || *name == pump.name).map(|at| there.remove(at).1);
            }
        }
        let gone = left.into_iter().filter_map(|([_, outlet], there)| {
            let (row, col) = outlet?;
            Some(there.into_iter().map(move |(_, [intake, outlet])| (Cell { row, col }, outlet.fed_by(intake))))
        });
        let gone = gone.flatten().filter(|(_, state)| state.m3 > 0.0);
        (states.into_iter().map(Option::unwrap_or_default).collect(), gone.collect())
    }
}
