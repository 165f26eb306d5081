//! Nodes that wait for a part of an input which their machine can't reach. Their host ends the run if that lasts.

use std::collections::BTreeMap;

use crate::Instance;
use crate::run::Run;

#[derive(Default)]
pub(crate) struct LackingInputs(BTreeMap<Instance, String>);

impl LackingInputs {
    /// A host repeats `why` while the node waits, and gives none once it no longer does.
    pub fn hear(&mut self, run: &mut Run, instance: Instance, why: Option<String>) {
        self.0.retain(|&waiting, _| run.is_current(waiting));
        let was_stalled = !self.0.is_empty();
        match why {
            Some(why) => drop(self.0.insert(instance, why)),
            None => drop(self.0.remove(&instance)),
        }
        match (was_stalled, self.reason(run)) {
            (false, Some(why)) => run.log(format!("stalled: {why}")),
            (true, None) => run.log("the inputs are within reach again".into()),
            _ => {}
        }
    }

    /// What the run waits for, if it does.
    pub fn reason(&self, run: &Run) -> Option<String> {
        self.0.iter().find(|&(&instance, _)| run.is_current(instance)).map(|(_, why)| why.clone())
    }
}
