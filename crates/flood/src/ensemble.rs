//! Several floods on one terrain, and the maps of all of them together.
//!
//! Only a *wave* of members is in memory. Each has a slot, which the next member takes once its files have left the nodes.
//! The number of slots follows from the scenario alone, so the list is the same on any number of nodes.
//!
//! In each round every member of the wave adds some tasks, mostly a batch of steps. Their surveys are read together, a round
//! late, so the nodes wait for one value a round, and have a batch of every member to work on meanwhile.

mod envelope;
mod member;
mod outcomes;
mod piles;
mod sheet;
mod sites;

use ledgerline::{Error, Flow, Result};
use ledgerline_flood_io::{MapKind, Scenario};

use self::envelope::Envelope;
use self::member::{Ended, Member, Output};
use self::outcomes::Outcomes;
use self::piles::Piles;
use self::sites::Sites;
use crate::solve::Unstable;
use crate::survey::{Bundle, Pending, Survey};
use crate::watch::EnsembleWatch;
use crate::{Model, line};

/// By default a wave has about so many cells, which take 2 GB.
const CELLS_A_WAVE: usize = 1 << 24;
/// Or about so many members, if that is less. They give a few dozen cores enough to do however small they are.
const MEMBERS_A_WAVE: usize = 32;
/// The members' costs change in every round. Following them that closely would move twice the bytes, and gain nothing.
const ROUNDS_A_CUT: u64 = 4;

/// How many of a scenario's members are solved at once.
pub fn wave_width(scenario: &Scenario) -> usize {
    let usual = (CELLS_A_WAVE / scenario.mapped_terrain(0.0).grid().window().cells()).clamp(1, MEMBERS_A_WAVE);
    // Members often take about equally long. A few that were left over for a last wave would leave most cores idle.
    let count = scenario.members.len();
    let waves = ((count + usual / 2) / usual).max(1);
    scenario.members_at_once.unwrap_or(count.div_ceil(waves)).min(count)
}

/// Says which member an error is of.
pub fn named(name: &str) -> impl Fn(Error) -> Error {
    move |error| error.context(format!("member {name:?}"))
}

/// Solves all members, and gives `watch` the mean of the shares that they have solved.
pub fn solve(flow: &mut Flow, all: &Model, mut watch: impl FnMut(f64)) -> Result<()> {
    let mut wave = Wave::new(all);
    wave.sites.check_later_members(flow)?;
    let (mut rounds, mut number) = (<[Round; 2]>::default(), 0);
    loop {
        let [round, last] = &mut rounds;
        round.start = flow.position();
        let added = wave.add_tasks(flow)?;
        round.slots = added.iter().map(|&(slot, _)| Some(slot)).collect();
        round.bundle.pack(flow, added.into_iter().map(|(_, survey)| survey));
        let surveys = last.bundle.read(flow)?;
        // No read waits for exports and discards. If they fell behind, the members that have ended would pile up.
        flow.await_start(last.start, &[]);
        for (slot, output) in last.outputs.drain(..) {
            output.export(flow)?;
            wave.slots[slot] = Slot::Free;
        }
        for (slot, survey) in last.slots.iter().zip(surveys) {
            slot.map_or(Ok(()), |slot| wave.take(flow, slot, survey, round))?;
        }
        number += 1;
        if number % ROUNDS_A_CUT == 0 {
            wave.even_out(flow);
        }
        watch(wave.show(flow));
        if wave.outcomes.count() == all.members.len() && round.outputs.is_empty() {
            return wave.finish(flow);
        }
        rounds.swap(0, 1);
    }
}

/// What one round leaves for the next to wait for.
#[derive(Default)]
struct Round {
    /// Where it begins in the list.
    start: u64,
    bundle: Bundle,
    /// The slot of each survey in the bundle. One that followed a broken batch has none.
    slots: Vec<Option<usize>>,
    /// The maps that it has begun, each with the slot that is free once they are written.
    outputs: Vec<(usize, Output)>,
}

enum Slot {
    Free,
    Taken(Box<Member>),
    /// Its member has ended, and maps are being written.
    Writing,
}

struct Wave<'a> {
    all: &'a Model,
    slots: Vec<Slot>,
    /// Where each slot's last member lay in [the line](line). The next starts there, on nodes that now lack work.
    spans: Vec<std::ops::Range<f64>>,
    /// How many members have been given a slot.
    admitted: usize,
    sites: Sites<'a>,
    /// Unless no member keeps its greatest depths.
    envelope: Option<Envelope>,
    piles: Piles<'a>,
    outcomes: Outcomes<'a>,
    shown: EnsembleWatch,
}

impl<'a> Wave<'a> {
    fn new(all: &'a Model) -> Self {
        let (width, members) = (all.wave_width, &all.members);
        let has_envelope = members.iter().any(|member| member.scenario.maps.contains(&MapKind::MaxDepth));
        Self {
            all,
            slots: (0..width).map(|_| Slot::Free).collect(),
            spans: (0..width).map(|slot| slot as f64 / width as f64..(slot + 1) as f64 / width as f64).collect(),
            admitted: 0,
            sites: Sites::new(all),
            envelope: has_envelope.then(|| Envelope::new(members.len())),
            piles: Piles::new(all),
            outcomes: Outcomes::new(members),
            shown: EnsembleWatch::new(width, members.len()),
        }
    }

    /// Fills the free slots, and adds each member's next tasks. Returns their surveys, with their slots.
    fn add_tasks(&mut self, flow: &mut Flow) -> Result<Vec<(usize, Pending)>> {
        let (all, mut added) = (self.all, Vec::new());
        // Newcomers go first. They may have to wait for a task, which would else be behind a whole round of others.
        for (slot, span) in self.slots.iter_mut().zip(&self.spans) {
            if matches!(slot, Slot::Free) && self.admitted < all.members.len() {
                let member = Member::new(flow, all.member(self.admitted, span.clone())?, &mut self.sites);
                *slot = Slot::Taken(member.map_err(named(&all.members[self.admitted].name))?.into());
                self.admitted += 1;
            }
        }
        for (index, slot) in self.slots.iter_mut().enumerate() {
            if let Slot::Taken(member) = slot {
                let survey = member.add_tasks(flow).map_err(named(&all.members[member.place].name))?;
                added.extend(survey.map(|survey| (index, survey)));
            }
        }
        Ok(added)
    }

    /// Gives the member in a slot its survey of the last round.
    fn take(&mut self, flow: &mut Flow, slot: usize, survey: Survey, round: &mut Round) -> Result<()> {
        let Slot::Taken(member) = &mut self.slots[slot] else { unreachable!("a member that has ended has no survey") };
        let (place, mut outputs) = (member.place, Vec::new());
        member.ending().inspect(|solve| self.shown.keep_if_wettest(flow, slot, solve));
        let maps = match member.take(flow, &survey) {
            Ok(member::Step::Sound(model)) => {
                self.shown.note(slot, &model, survey);
                return Ok(());
            }
            Ok(member::Step::Broken) => {
                round.drop_survey_of(slot);
                return Ok(());
            }
            Ok(member::Step::Ended(ended)) => {
                let Ended { model, figures, maps, depths, output } = *ended;
                self.envelope.iter_mut().for_each(|envelope| envelope.add(flow, &model, &depths));
                self.outcomes.solved(place, figures);
                outputs.push(output);
                Some((model, maps))
            }
            Err(error) => {
                let why = error.downcast::<Unstable>().map_err(named(&self.all.members[place].name))?;
                member.give_up(flow);
                round.drop_survey_of(slot);
                self.outcomes.failed(flow, place, why);
                None
            }
        };
        outputs.extend(self.piles.add(flow, place, maps.as_ref().map(|(model, maps)| (&**model, &maps[..]))));
        self.slots[slot] = if outputs.is_empty() { Slot::Free } else { Slot::Writing };
        self.shown.end(flow, slot, maps.is_some());
        round.outputs.extend(outputs.into_iter().map(|output| (slot, output)));
        Ok(())
    }

    /// Moves blocks between the nodes, if that pays.
    fn even_out(&mut self, flow: &mut Flow) {
        line::cut(flow, self.slots.iter_mut().filter_map(Slot::stretch).collect());
        for (slot, span) in self.slots.iter_mut().zip(&mut self.spans) {
            slot.stretch().into_iter().for_each(|(stretch, _)| *span = stretch.span());
        }
    }

    fn show(&mut self, flow: &mut Flow) -> f64 {
        let solves = self.slots.iter().map(|slot| if let Slot::Taken(member) = slot { member.solve() } else { None });
        self.shown.show(flow, &Vec::from_iter(solves), self.outcomes.count_solved())
    }

    /// Writes the maps and the figures of all members together.
    fn finish(self, flow: &mut Flow) -> Result<()> {
        let is_whole = self.outcomes.count_solved() == self.all.members.len();
        self.shown.finish(flow);
        self.outcomes.report(flow);
        self.envelope
            .filter(|_| is_whole)
            .map_or(Ok(()), |it| it.write(flow, self.all, !self.piles.write_joint_depths()))
    }
}

impl Round {
    fn drop_survey_of(&mut self, slot: usize) {
        self.slots.iter_mut().filter(|it| **it == Some(slot)).for_each(|it| *it = None);
    }
}

impl Slot {
    fn stretch(&mut self) -> Option<(&mut line::Stretch, &[f64])> {
        if let Self::Taken(member) = self { member.stretch() } else { None }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_flood_io::{Grid, Raster};

    use super::*;

    #[test]
    fn a_wave_is_bounded_by_members_and_by_cells_and_leaves_few_over() {
        let width = |(side, count)| {
            let mut all = Scenario::new(Raster::from_fn(Grid::new(side, side, 1.0), |_| 0.0), 1.0);
            all.members =
                vec![ledgerline_flood_io::Member { name: String::new(), scenario: all.clone(), site: 0 }; count];
            wave_width(&all)
        };
        assert_eq!([(300, 5), (300, 100), (300, 3000), (2048, 100), (9000, 100)].map(width), [5, 34, 32, 4, 1]);
    }
}
