//! What keeps batches from breaking too often.
//!
//! However near the restart point is, a break costs some steps. A signal that leaps again and again would cost them each time
//! that its allowance has faded. So each break has to be paid off by sound steps, and no allowance fades while too much is owed.

use serde::{Deserialize, Serialize};

use super::restarts::FEWEST_STEPS_ALARMED;

/// So many sound steps pay for one that was redone.
pub const STEPS_A_LOSS: usize = 7;
/// So many steps may be redone before they are paid for.
const CREDIT: usize = 200;

/// The recent breaks. Plans go by this, so it knows nothing of the restart point, and counts what the nearest one would cost.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Breaks {
    /// The sound steps since the last.
    since: usize,
    /// Those that are still owed.
    owed: usize,
}

impl Breaks {
    /// Takes in a batch of some steps that broke. The one after it is lost too.
    pub fn add(&mut self, steps: usize) {
        self.owed += STEPS_A_LOSS * (std::mem::take(&mut self.since).min(FEWEST_STEPS_ALARMED) + 2 * steps);
    }

    /// Takes in a sound one.
    pub fn pay(&mut self, steps: usize) {
        (self.since, self.owed) = (self.since + steps, self.owed.saturating_sub(steps));
    }

    /// Whether the greatest recent signal has to be allowed for in full.
    pub fn are_too_many(self) -> bool {
        self.owed > STEPS_A_LOSS * CREDIT
    }
}
