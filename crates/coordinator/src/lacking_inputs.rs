//! Nodes that wait for a part of an input which their machine can't reach. Their host ends the run if that lasts.

use std::collections::BTreeMap;

use crate::nodes::Phase;
use crate::run::{Destination, Run};
use crate::{Instance, Time, reach};

#[derive(Default)]
pub(crate) struct LackingInputs {
    waiting: BTreeMap<Instance, String>,
    /// The last process that was cut off and had to stay.
    stuck: Option<(Instance, String)>,
    /// When one was first cut off, since a task last got further.
    cut_off_since: Option<Time>,
}

impl LackingInputs {
    /// A host repeats `why` while the node waits, and gives none once it no longer does.
    pub fn hear(&mut self, run: &mut Run, instance: Instance, why: Option<String>) {
        self.waiting.retain(|&waiting, _| run.is_current(waiting));
        let was_stalled = !self.waiting.is_empty();
        match why {
            Some(why) => drop(self.waiting.insert(instance, why)),
            None => drop(self.waiting.remove(&instance)),
        }
        match (was_stalled, self.reason(run)) {
            (false, Some(why)) => {
                run.log(format!("stalled: {why}"));
                // If the node has to move, it then goes to a machine that reaches the others.
                reach::is_known(run);
            }
            (true, None) => run.log("the inputs are within reach again".into()),
            _ => {}
        }
    }

    /// Moves the node, since another machine may reach the holders. It tries others for one stall timeout.
    pub fn cut_off(&mut self, run: &mut Run, instance @ Instance { node, .. }: Instance, why: String) {
        let since = *self.cut_off_since.get_or_insert(run.now());
        if !run.has_elsewhere(node) || run.now() >= since + run.config.stall_timeout {
            return self.stuck = Some((instance, why));
        }
        run.log(format!("moving {}: {why}", run.describe(node)));
        run.avoid_machine_of(node);
        run.restart(node, Destination::Elsewhere);
    }

    pub fn progressed(&mut self) {
        self.cut_off_since = None;
    }

    /// Why a node has yet to come up, if that is for want of an input.
    pub fn why_unstarted(&self, run: &Run) -> Option<String> {
        let (instance, why) = self.stuck.as_ref()?;
        (run.is_current(*instance) && run.nodes[instance.node].phase == Phase::Launching).then(|| why.clone())
    }

    /// What the run waits for, if it does.
    pub fn reason(&self, run: &Run) -> Option<String> {
        self.waiting.iter().find(|&(&instance, _)| run.is_current(instance)).map(|(_, why)| why.clone())
    }
}
