//! What the report says of an ensemble's members.

use std::collections::{BTreeMap, HashMap};

use ledgerline::Flow;
use ledgerline_flood_io::Member;

use crate::solve::{Figures, Unstable};

/// The run's error gives the reasons of so many members, and the report's `failed_members` those of all.
const REASONS_TOLD: usize = 20;

/// The members that have ended, by their places.
pub struct Outcomes<'a> {
    members: &'a [Member],
    sums: Figures,
    notes: BTreeMap<usize, Vec<String>>,
    failed: BTreeMap<usize, Unstable>,
}

impl<'a> Outcomes<'a> {
    pub fn new(members: &'a [Member]) -> Self {
        Self { members, sums: Figures::default(), notes: BTreeMap::new(), failed: BTreeMap::new() }
    }

    pub fn solved(&mut self, place: usize, figures: Figures) {
        let Figures { steps, steps_redone, courant, cell_updates, gpu_cell_updates, notes } = figures;
        let all = &mut self.sums;
        (all.steps, all.steps_redone) = (all.steps + steps, all.steps_redone + steps_redone);
        (all.courant, all.cell_updates) = (all.courant.max(courant), all.cell_updates + cell_updates);
        all.gpu_cell_updates += gpu_cell_updates;
        self.notes.insert(place, notes);
    }

    /// Also shows the failure at once, since the run may go on for hours.
    pub fn failed(&mut self, flow: &mut Flow, place: usize, why: Unstable) {
        self.failed.insert(place, why);
        let names = Vec::from_iter(self.failed.keys().take(REASONS_TOLD).map(|&place| &*self.members[place].name));
        flow.show("members failed", format_args!("{}: {}", self.failed.len(), names.join(", ")));
    }

    pub fn count_solved(&self) -> usize {
        self.notes.len()
    }

    pub fn report(self, flow: &mut Flow) {
        if !self.failed.is_empty() {
            let reasons =
                self.failed.iter().map(|(&place, why)| format!("member {:?}: {why}", self.members[place].name));
            let reasons = Vec::from_iter(reasons);
            let (told, rest) = reasons.split_at(reasons.len().min(REASONS_TOLD));
            flow.fail_in_part(format!(
                "{} of {} members failed. Any others have their results, and no map was made that needs one of these:\n{}{}",
                reasons.len(),
                self.members.len(),
                told.join("\n"),
                if rest.is_empty() { "" } else { "\nreport.json has the rest, under `failed_members`" }
            ));
            flow.report("failed_members", reasons);
        }
        Figures { notes: self.merged_notes(), ..self.sums }.report(flow);
    }

    /// The notes of all members. One that they all have is given once.
    fn merged_notes(&self) -> Vec<String> {
        let mut counts = HashMap::<&String, usize>::new();
        for notes in self.notes.values() {
            let firsts = notes.iter().enumerate().filter(|&(at, note)| !notes[..at].contains(note));
            firsts.for_each(|(_, note)| *counts.entry(note).or_default() += 1);
        }
        let is_shared = |note: &&String| counts[note] == self.notes.len();
        let shared = self.notes.values().take(1).flatten().filter(is_shared);
        let mut all = Vec::from_iter(shared.map(|note| format!("every member: {note}")));
        for (&place, notes) in &self.notes {
            let own = notes.iter().filter(|note| !is_shared(note));
            all.extend(own.map(|note| format!("member {:?}: {note}", self.members[place].name)));
        }
        all
    }
}
