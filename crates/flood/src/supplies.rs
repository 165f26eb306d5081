//! All that can put water on a flood's ground, for the rules that ask where it comes from.

use ledgerline_flood_io::{Initial, Scenario};

/// One kind of them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Supply {
    Rain,
    Inflow,
    Level,
    FirstWater,
    /// It may have water of its own, and gives back suddenly what it took elsewhere.
    Sewer,
    /// That starts suddenly too.
    Pump,
}

impl Supply {
    /// Those of a scenario.
    pub fn all_of(scenario: &Scenario) -> impl Iterator<Item = Self> {
        let all = [
            (Self::Rain, scenario.has_rain()),
            (Self::Inflow, !scenario.inflows.is_empty()),
            (Self::Level, !scenario.levels.is_empty()),
            (Self::FirstWater, !matches!(scenario.initial, Initial::Dry)),
            (Self::Sewer, scenario.sewer.is_some()),
            (Self::Pump, !scenario.pumps.is_empty()),
        ];
        all.into_iter().filter_map(|(supply, is_there)| is_there.then_some(supply))
    }
}
