//! Keeps the saved work of 0.6.0 apart from this release's, where the two differ.
//!
//! A script, or a program on the shared library, takes Ledgerline from its machine. So an upgrade changes it under the saves.

use anyhow::ensure;
use ledgerline_core::control::Variable;

use crate::{Flow, Result};

/// It stands among the variables of every save of such a program, unless an earlier release began the run.
const NOTE: &str = "the release 0.6.1";

/// Which release began a run.
#[derive(Clone, Copy)]
pub struct Release {
    /// Whether it was one before 0.6.1.
    pub is_earlier: bool,
}

impl Flow {
    /// Tells, and has the saves tell it too. Call it before anything else.
    pub fn release(&self) -> Release {
        let Some(log) = self.variable_log() else { return Release { is_earlier: false } };
        let is_earlier = self.walk.has_save_ahead() && log.times_of(NOTE).is_empty();
        if !is_earlier {
            log.note(NOTE.into(), &Variable { digests: [(0, Some(0))].into(), ..Variable::default() });
        }
        Release { is_earlier }
    }
}

impl Release {
    /// Refuses `what`, whose values have changed, if the run began before that.
    pub fn allow(self, what: &str) -> Result<()> {
        ensure!(
            !self.is_earlier,
            "this run began under another release, whose {what} can give other values, and a result could mix the two. \
             Its saves are kept: run or submit it again, from the start"
        );
        Ok(())
    }
}
