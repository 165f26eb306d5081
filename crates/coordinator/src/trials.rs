//! When a cluster tries its sick machines again, and when it takes them back. The registry's leader drives it.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_core::control::Pace;

use crate::clock::doubled;
use crate::{Ailment, MachineId, Time};

/// How long a machine rests before its first trial, and after one that it fails. The first doubles with each relapse.
const REST: Duration = Duration::from_secs(10);
/// The same where only a run can show whether the ailment has passed.
const LONG_REST: Duration = Duration::from_secs(60);
/// Trouble may come in bursts, so it must pass this many trials in a row, this far apart.
const PASSES: u32 = 6;
const BETWEEN_PASSES: Duration = Duration::from_millis(600);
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
    passes: u32,
    relapses: u32,
    returned_at: Option<Time>,
}

/// The schedule of the sick machines' trials. Losing it only brings some forward.
#[derive(Default)]
pub struct Trials(BTreeMap<MachineId, Patient>);

impl Trials {
    /// Whether a sick machine is to be tried now. Say how that went with [`Trials::conclude`].
    pub fn is_due(&mut self, now: Time, machine: MachineId, ailment: Ailment) -> bool {
        let Patient { due, relapses, returned_at, .. } = self.0.entry(machine).or_default();
        now >= *due.get_or_insert_with(|| {
            *relapses = if returned_at.is_some_and(|at| now < at + RELAPSE_WITHIN) { *relapses + 1 } else { 0 };
            let rest = if matches!(ailment, Ailment::Processor | Ailment::Disk) { REST } else { LONG_REST };
            now + doubled(rest, *relapses)
        })
    }

    /// Takes a trial's outcome, and says whether the machine is well again.
    pub fn conclude(&mut self, now: Time, machine: MachineId, has_passed: bool) -> bool {
        let patient = self.0.entry(machine).or_default();
        patient.passes = if has_passed { patient.passes + 1 } else { 0 };
        patient.due = Some(now + if has_passed { BETWEEN_PASSES } else { REST });
        if patient.passes == PASSES {
            *patient = Patient { relapses: patient.relapses, returned_at: Some(now), ..Patient::default() };
        }
        patient.due.is_none()
    }

    /// Whether a processor passes with this checkup, beside those of healthy machines. They may be busy, so it is held
    /// against their time on a core, unless it is about as fast as they are.
    pub fn processor_passes((own, healthy): (Pace, Vec<Pace>)) -> bool {
        let enough = |pace: Pace| Some((Pace { nanos: pace.given, ..pace }.speed()? * WELL).min(pace.speed()? * ALIKE));
        own.speed() >= healthy.into_iter().filter_map(enough).min_by(f64::total_cmp)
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

    #[test]
    fn a_machine_returns_after_six_passes_in_a_row_and_rests_longer_after_each_relapse() {
        let (mut trials, mut now) = (Trials::default(), Time::ZERO);
        let mut seconds_away = |outcomes: &[bool]| {
            let (since, mut outcomes) = (now, outcomes.iter());
            while !(trials.is_due(now, 1, Ailment::Processor) && trials.conclude(now, 1, *outcomes.next().unwrap())) {
                now += Duration::from_secs(1);
            }
            (now - since).as_secs()
        };
        assert_eq!([(); 3].map(|()| seconds_away(&[true; 6])), [15, 25, 45]);
        assert_eq!(seconds_away(&[true, true, false, true, true, true, true, true, true]), 97);
    }

    #[test]
    fn a_busy_healthy_machine_does_not_make_a_slow_one_look_well() {
        let with_core = |part: u64| Pace { nanos: 100, given: part, work: part };
        assert_eq!(
            [20, 50].map(|part| Trials::processor_passes((with_core(part), vec![with_core(30)]))),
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
