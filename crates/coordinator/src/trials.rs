//! When a cluster tries its sick machines again, and when it takes them back. The registry's leader drives it.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_core::control::Pace;

use crate::clock::doubled;
use crate::{Ailment, MachineId, Time};

/// How long a machine rests before its first trial, and after one that it fails.
const FIRST_REST: Duration = Duration::from_secs(4);
const REST: Duration = Duration::from_secs(10);
/// Trouble may come in bursts, so it must pass every trial for this long. That doubles with each relapse.
const PROBATION: Duration = Duration::from_secs(10);
/// The same where only a run can show whether the ailment has passed.
const LONG_PROBATION: Duration = Duration::from_secs(60);
/// It is tried up to this many times meanwhile.
const TRIALS: u32 = 20;
/// A machine that falls sick within this long of its return has had a relapse.
const RELAPSE_WITHIN: Duration = Duration::from_secs(3600);
/// The part of a healthy machine's speed that it must reach.
const WELL: f64 = 0.4;
const ALIKE: f64 = 0.8;
/// A disk that is done with its trial in this long is well, whatever others can do.
const QUICK_WRITE: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Patient {
    /// When its next trial is, while it is sick.
    due: Option<Time>,
    probation: Duration,
    /// Since when it has passed them all, and the healthy processors' checkups at the first of those.
    passes_since: Option<Time>,
    controls: Vec<Pace>,
    relapses: u32,
    returned_at: Option<Time>,
}

/// The schedule of the sick machines' trials. Losing it only brings some forward.
#[derive(Default)]
pub struct Trials(BTreeMap<MachineId, Patient>);

impl Trials {
    /// Whether a sick machine is to be tried now. Say how that went with [`Trials::conclude`].
    pub fn is_due(&mut self, now: Time, machine: MachineId, ailment: Ailment) -> bool {
        let Patient { due, probation, relapses, returned_at, .. } = self.0.entry(machine).or_default();
        now >= *due.get_or_insert_with(|| {
            *relapses = if returned_at.is_some_and(|at| now < at + RELAPSE_WITHIN) { *relapses + 1 } else { 0 };
            let can_be_tried = matches!(ailment, Ailment::Processor | Ailment::Disk);
            *probation = doubled(if can_be_tried { PROBATION } else { LONG_PROBATION }, *relapses);
            now + FIRST_REST
        })
    }

    /// Takes a trial's outcome, and says whether the machine is well again.
    pub fn conclude(&mut self, now: Time, machine: MachineId, has_passed: bool) -> bool {
        let patient = self.0.entry(machine).or_default();
        patient.passes_since = has_passed.then(|| patient.passes_since.unwrap_or(now));
        patient.due = Some(now + if has_passed { patient.probation / TRIALS } else { REST });
        if patient.passes_since.is_some_and(|since| now >= since + patient.probation) {
            *patient = Patient { relapses: patient.relapses, returned_at: Some(now), ..Patient::default() };
        }
        patient.due.is_none()
    }

    /// Whether healthy machines must have a checkup too at this one's next trial. That slows their runs, so one will do
    /// for a whole probation.
    pub fn needs_controls(&self, machine: MachineId) -> bool {
        self.0.get(&machine).is_none_or(|patient| patient.passes_since.is_none())
    }

    /// Whether a processor passes with this checkup, beside those of healthy machines. They may be busy, so it is held
    /// against their time on a core, unless it is about as fast as they are.
    pub fn processor_passes(&mut self, machine: MachineId, (own, healthy): (Pace, Vec<Pace>)) -> bool {
        let patient = self.0.entry(machine).or_default();
        if patient.passes_since.is_none() {
            patient.controls = healthy;
        }
        let enough = |pace: Pace| Some((Pace { nanos: pace.given, ..pace }.speed()? * WELL).min(pace.speed()? * ALIKE));
        own.speed() >= patient.controls.iter().copied().filter_map(enough).min_by(f64::total_cmp)
    }

    /// Whether a disk passes that took this long to write and sync a small file, beside healthy ones.
    pub fn disk_passes((own, healthy): (Duration, Vec<Duration>)) -> bool {
        own <= QUICK_WRITE || healthy.iter().max().is_none_or(|&slower| own.mul_f64(WELL) <= slower)
    }

    /// Whether it fails by so much that it is sick.
    pub fn disk_is_sick((own, healthy): (Duration, Vec<Duration>)) -> bool {
        !Self::disk_passes((own / 2, healthy))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds until a machine that falls sick at `now` is taken back, if that is within ten minutes.
    fn seconds_away(trials: &mut Trials, now: &mut Time, is_well: impl Fn(f64) -> bool) -> Option<u64> {
        let since = *now;
        while *now < since + Duration::from_secs(600) {
            if trials.is_due(*now, 1, Ailment::Processor) && trials.conclude(*now, 1, is_well(now.as_secs_f64())) {
                return Some((*now - since).as_secs());
            }
            *now += Duration::from_millis(100);
        }
        None
    }

    #[test]
    fn a_machine_returns_after_a_probation_that_is_longer_after_each_relapse() {
        let (mut trials, mut now) = (Trials::default(), Time::ZERO);
        assert_eq!([(); 3].map(|()| seconds_away(&mut trials, &mut now, |_| true)), [14, 24, 44].map(Some));
    }

    #[test]
    fn a_machine_is_not_taken_back_between_two_bursts() {
        for (on, off) in [(0.5, 0.5), (1.0, 1.0), (3.0, 3.0), (1.0, 9.0), (20.0, 9.0)] {
            let away = seconds_away(&mut Trials::default(), &mut { Time::ZERO }, |time| time % (on + off) >= on);
            assert_eq!(away, None, "{on} s in {}", on + off);
        }
    }

    #[test]
    fn healthy_machines_have_one_checkup_in_a_probation() {
        let (mut trials, pace) = (Trials::default(), |work| Pace { nanos: 100, given: 100, work });
        assert!(!trials.is_due(Time::ZERO, 1, Ailment::Processor));
        for (own, healthy, passes) in [(90, vec![pace(100)], true), (90, vec![], true), (20, vec![], false)] {
            assert_eq!(trials.needs_controls(1), !healthy.is_empty());
            assert_eq!(trials.processor_passes(1, (pace(own), healthy)), passes);
            trials.conclude(Time::ZERO, 1, passes);
        }
        assert!(trials.needs_controls(1));
    }

    #[test]
    fn a_busy_healthy_machine_does_not_make_a_slow_one_look_well() {
        let with_core = |part: u64| Pace { nanos: 100, given: part, work: part };
        assert_eq!(
            [20, 50].map(|part| Trials::default().processor_passes(1, (with_core(part), vec![with_core(30)]))),
            [false, true]
        );
    }

    #[test]
    fn a_disk_is_sick_only_if_it_is_slow_and_the_others_are_not() {
        let is_sick = |own, others: [u64; 2]| {
            Trials::disk_is_sick((Duration::from_millis(own), others.map(Duration::from_millis).into()))
        };
        assert_eq!([is_sick(500, [5, 20]), is_sick(150, [1, 1]), is_sick(500, [5, 200])], [true, false, false]);
    }
}
