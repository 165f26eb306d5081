//! What the members that have ended add up to.

use ledgerline::{Flow, Result};

use super::Common;
use super::comparison::Comparison;
use super::envelope::Envelope;
use super::member::Ended;
use super::odds::{Lists, Odds};
use super::outcomes::Outcomes;
use super::piles::{Output, Piles};
use crate::solve::Unstable;
use crate::watch::EnsembleWatch;

pub struct Joint<'a> {
    common: &'a Common,
    envelope: Envelope,
    piles: Piles<'a>,
    comparison: Option<Comparison<'a>>,
    odds: Option<Odds<'a>>,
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
            comparison: cuts
                .compared
                .as_ref()
                .zip(all.scenario.compare_to)
                .map(|(cut, base)| Comparison::new(all, cut, base)),
            odds: cuts.depths.as_ref().zip(Lists::of(all)).map(|(cut, lists)| Odds::new(all, cut, lists)),
            outcomes: Outcomes::new(&all.members),
            shown: EnsembleWatch::new(all.members.len()),
        }
    }

    /// Takes in the member at a place, for a heap of the envelope. Returns the joint maps that waited only for it.
    pub fn add(
        &mut self,
        flow: &mut Flow,
        (place, heap): (usize, usize),
        outcome: Result<Ended, Unstable>,
    ) -> Vec<Output> {
        self.shown.end(flow, place, outcome.is_ok());
        let [reduced, compared] = match outcome {
            Ok(Ended { figures, sheets: [depths, reduced, compared] }) => {
                self.odds.iter_mut().for_each(|odds| odds.add(flow, place, &depths));
                if let Some(cut) = &self.common.cuts.depths {
                    self.envelope.add(flow, &self.common.all.members[place].scenario, cut, (depths, heap));
                }
                self.outcomes.solved(place, figures);
                [Some(reduced), Some(compared)]
            }
            Err(why) => {
                self.outcomes.failed(flow, place, why);
                [None, None]
            }
        };
        let mut outputs = self.piles.add(flow, place, reduced);
        outputs.extend(self.comparison.as_mut().map(|it| it.add(flow, place, compared)).unwrap_or_default());
        outputs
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
        if !has_envelope {
            return Ok(());
        }
        self.envelope.write(flow, all, !self.piles.write_joint_depths())?;
        self.odds.map_or(Ok(()), |odds| odds.write(flow))
    }
}
