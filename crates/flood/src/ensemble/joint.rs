//! What the members that have ended add up to.

use ledgerline::{Flow, Result};

use super::Common;
use super::envelope::Envelope;
use super::member::Ended;
use super::outcomes::Outcomes;
use super::piles::{Output, Piles};
use crate::solve::Unstable;
use crate::watch::EnsembleWatch;

pub struct Joint<'a> {
    common: &'a Common,
    envelope: Envelope,
    piles: Piles<'a>,
    outcomes: Outcomes<'a>,
    pub shown: EnsembleWatch,
}

impl<'a> Joint<'a> {
    pub fn new(common: &'a Common) -> Self {
        let Common { all, cuts, .. } = common;
        Self {
            common,
            envelope: Envelope::new(all.members.len()),
            piles: Piles::new(all, &cuts.reduced),
            outcomes: Outcomes::new(&all.members),
            shown: EnsembleWatch::new(all.members.len()),
        }
    }

    /// Takes in the member at a place. Returns the maps of the groups that this ends.
    pub fn add(&mut self, flow: &mut Flow, place: usize, outcome: Result<Ended, Unstable>) -> Vec<Output> {
        self.shown.end(flow, place, outcome.is_ok());
        let reduced = match outcome {
            Ok(Ended { figures, sheets: [depths, reduced] }) => {
                if let Some(cut) = &self.common.cuts.depths {
                    self.envelope.add(flow, &self.common.all.members[place].scenario, cut, depths);
                }
                self.outcomes.solved(place, figures);
                Some(reduced)
            }
            Err(why) => {
                self.outcomes.failed(flow, place, why);
                None
            }
        };
        self.piles.add(flow, place, reduced)
    }

    /// Shows how far the members have got. Returns the share of the work that they have done.
    pub fn show(&mut self, flow: &mut Flow) -> f64 {
        self.shown.show(flow, self.outcomes.count_solved())
    }

    /// Writes the maps and the figures of all members together.
    pub fn finish(self, flow: &mut Flow) -> Result<()> {
        let Common { all, cuts, .. } = self.common;
        let has_envelope = cuts.depths.is_some() && self.outcomes.count_solved() == all.members.len();
        self.shown.finish(flow);
        self.outcomes.report(flow);
        if has_envelope { self.envelope.write(flow, all, !self.piles.write_joint_depths()) } else { Ok(()) }
    }
}
