//! Seeded clusters whose users fill the disks, with surveys that lag, estimates that are wrong, and changes of leader.
//!
//! `DISK_SEEDS=100000` tries that many.

use std::collections::BTreeMap;

use fastrand::Rng;
use ledgerline_api::RunId;
use ledgerline_api::limits::{Limit, Limits};

use crate::{Disks, Survey, Tenant};

const GIB: u64 = 1 << 30;
/// The user whose small runs must never suffer.
const MODEST: &str = "ana";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Queued,
    Started,
    Complete,
    Stopped,
}

struct Run {
    owner: &'static str,
    stage: Stage,
    estimate: u64,
    /// What it grows to. It then keeps that for so many ticks, and leaves its results.
    peak: u64,
    lasts: u32,
    results: u64,
    holds: u64,
}

struct World {
    rng: Rng,
    machines: u64,
    total: u64,
    /// What other programs keep on the disks.
    strangers: u64,
    runs: BTreeMap<RunId, Run>,
    last_run: RunId,
    limits: Limits,
    disks: Disks,
    /// Whether the rules are obeyed.
    is_ruled: bool,
    /// The writes of [`MODEST`] that found no room, and the ticks for which that user's runs waited.
    failed_writes: u32,
    waits: u32,
}

fn tenant((&run, it): (&RunId, &Run)) -> Tenant<'static> {
    Tenant { run, owner: it.owner, needs: it.estimate, holds: it.holds }
}

impl World {
    fn new(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let machines = rng.u64(2..20);
        let total = machines * rng.u64(100..4000) * GIB;
        let (strangers, (runs, limits, disks)) = (total / 100 * rng.u64(..30), Default::default());
        let (last_run, failed_writes, waits) = (0, 0, 0);
        Self { rng, machines, total, strangers, runs, last_run, limits, disks, is_ruled: true, failed_writes, waits }
    }

    fn held_by(&self, owner: &str) -> u64 {
        self.runs.values().filter(|run| run.owner == owner).map(|run| run.holds).sum()
    }

    fn free(&self) -> u64 {
        self.total - self.strangers - self.runs.values().map(|run| run.holds).sum::<u64>()
    }

    fn at(&self, stage: Stage) -> Vec<Tenant<'static>> {
        self.runs.iter().filter(|(_, run)| run.stage == stage).map(tenant).collect()
    }

    /// It has no estimate, or one that is up to twice too high or too low.
    fn submit(&mut self, owner: &'static str, peak: u64) {
        let estimate = self.rng.choice([0, 0, peak / 2, peak, peak * 2]).unwrap();
        let (lasts, results) = (self.rng.u32(..20), peak / self.rng.u64(1..4));
        let run = Run { owner, stage: Stage::Queued, estimate, peak, lasts, results, holds: 0 };
        self.last_run += 1;
        if self.disks.budget(&[]).refusal(tenant((&self.last_run, &run)), 0).is_none() {
            self.runs.insert(self.last_run, run);
        }
    }

    /// Stops the runs that must stop, and returns their owners.
    fn survey(&mut self) -> Vec<&'static str> {
        let users = self.runs.values().map(|run| run.owner).chain([MODEST]);
        let held = users.map(|user| (user.into(), self.held_by(user))).collect();
        let free = vec![self.free() / self.machines; self.machines as usize];
        let survey = Survey { free, total: self.total, held, limits: self.limits.clone() };
        let stops = self.disks.review(survey, &self.at(Stage::Started));
        let stop = |(id, why): (RunId, String)| {
            let run = self.runs.get_mut(&id).unwrap();
            assert!(why.contains(&format!("{} holds", run.owner)), "{why}");
            run.stage = Stage::Stopped;
            run.owner
        };
        stops.into_iter().filter(|_| self.is_ruled).map(stop).collect()
    }

    /// Starts what may start, and returns the others' reasons.
    fn start(&mut self) -> Vec<String> {
        let (mut budget, mut reasons) = (self.disks.budget(&self.at(Stage::Started)), Vec::new());
        for tenant in self.at(Stage::Queued) {
            if let Some(why) = budget.objection(tenant).filter(|_| self.is_ruled) {
                self.waits += u32::from(tenant.owner == MODEST);
                reasons.push(why);
            } else {
                budget.admit(tenant);
                self.runs.get_mut(&tenant.run).unwrap().stage = Stage::Started;
            }
        }
        reasons
    }

    /// A user's runs share the disks' speed, with which they would be full in 500 ticks.
    fn write(&mut self) {
        let (started, mut free) = (self.at(Stage::Started), self.free());
        for Tenant { run, owner, .. } in &started {
            let beside = started.iter().filter(|other| other.owner == *owner).count() as u64;
            let run = self.runs.get_mut(run).unwrap();
            let more = (run.peak - run.holds).min(self.total / 500 / beside);
            if more > free {
                self.failed_writes += u32::from(run.owner == MODEST);
            } else if more > 0 {
                (run.holds, free) = (run.holds + more, free - more);
            } else if run.lasts == 0 {
                (run.stage, run.holds) = (Stage::Complete, run.results);
            } else {
                run.lasts -= 1;
            }
        }
    }

    /// The `greedy` submit runs of any size and remove none, while [`MODEST`] has one small run at a time.
    fn play(&mut self, greedy: &[&'static str], mut each_tick: impl FnMut(&mut Self, Vec<&str>, Vec<String>)) {
        for tick in 0..2000 {
            self.runs.retain(|_, run| run.owner != MODEST || run.stage != Stage::Complete);
            if self.runs.values().all(|run| run.owner != MODEST) {
                self.submit(MODEST, self.total / 2000);
            }
            for &owner in greedy {
                if self.rng.u32(..40) == 0 {
                    let part = self.rng.choice([1, 3, 10, 10, 30, 30, 100, 100]).unwrap();
                    self.submit(owner, self.total / part);
                }
            }
            let has_new_leader = tick == 0 || self.rng.u32(..200) == 0;
            if has_new_leader {
                self.disks = Disks::default();
            }
            let stopped = if has_new_leader || tick % 3 == 0 || self.rng.bool() { self.survey() } else { Vec::new() };
            let reasons = self.start();
            each_tick(self, stopped, reasons);
            self.write();
        }
    }
}

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("DISK_SEEDS").map_or(20, |seeds| seeds.parse().unwrap())
}

#[test]
fn greedy_users_never_take_the_room_of_a_modest_one() {
    for seed in seeds() {
        let mut world = World::new(seed);
        world.play(&["ben", "cy"][..1 + seed as usize % 2], |world, stopped, reasons| {
            assert!(!stopped.contains(&MODEST), "seed {seed}");
            let held = &world.disks.survey().held;
            let largest =
                held.iter().filter(|it| *it.1 > GIB).max_by_key(|it| it.1).map(|it| format!("{} holds", it.0));
            assert!(largest.is_none_or(|named| reasons.iter().all(|why| why.contains(&named))), "{reasons:?}");
        });
        assert_eq!((world.failed_writes, world.waits), (0, 0), "seed {seed}");
    }
}

#[test]
fn without_the_rules_they_do() {
    let suffers = |seed| {
        let mut world = World { is_ruled: false, ..World::new(seed) };
        world.play(&["ben"], |_, _, _| ());
        world.failed_writes > 0
    };
    assert!((0..10).all(suffers));
}

#[test]
fn a_run_that_waits_for_room_starts_once_enough_is_removed() {
    for seed in seeds().step_by(10) {
        let mut world = World::new(seed);
        world.play(&["ben"], |_, _, _| ());
        let half = world.total / 2;
        world.runs.retain(|_, run| run.stage == Stage::Queued && run.owner != MODEST && run.estimate <= half);
        while !world.runs.is_empty() {
            world.survey();
            world.start();
            assert!(!world.at(Stage::Started).is_empty(), "seed {seed}");
            world.runs.retain(|_, run| run.stage == Stage::Queued);
        }
    }
}

#[test]
fn a_quota_holds_new_runs_back_and_stops_none() {
    for seed in seeds() {
        let mut world = World::new(seed);
        let quota = world.total / 20;
        world.limits.set(Limit::Quota(Some("ben".into()), Some(quota)));
        let mut known = Vec::new();
        world.play(&["ben"], |world, stopped, _| {
            let held = world.disks.survey().held.get("ben").copied().unwrap_or(0);
            let started =
                Vec::from_iter(world.at(Stage::Started).iter().filter(|it| it.owner == "ben").map(|it| it.run));
            assert!(held <= quota || started.iter().all(|run| known.contains(run)), "seed {seed}");
            assert!(stopped.is_empty() || world.free() < world.total / 8, "seed {seed}");
            known = started;
        });
        assert!(world.held_by("ben") > quota / 2 && world.waits == 0, "seed {seed}");
    }
}

#[test]
fn a_run_that_no_longer_grows_is_not_stopped_for_what_others_write() {
    let mut world = World::new(0);
    let (peak, stage) = (world.total / 2, Stage::Started);
    world.runs.insert(1, Run { owner: "ben", stage, estimate: 0, peak, lasts: 9, results: 0, holds: peak });
    world.survey();
    world.strangers += world.free();
    for holds in [peak / 2, peak] {
        world.runs.get_mut(&1).unwrap().holds = holds;
        assert!(world.survey().is_empty());
    }
    world.strangers -= peak / 16;
    world.runs.get_mut(&1).unwrap().holds += peak / 16;
    assert_eq!(world.survey(), ["ben"]);
}

#[test]
fn room_on_one_machine_alone_holds_no_copies() {
    let objection = |free: [u64; 3]| {
        let mut disks = Disks::default();
        let held = [(MODEST.into(), 24 * GIB)].into();
        disks.review(Survey { free: free.into(), total: 300 * GIB, held, ..Survey::default() }, &[]);
        disks.budget(&[]).objection(Tenant { run: 1, owner: MODEST, needs: 20 * GIB, holds: 0 })
    };
    assert_eq!(objection([8 * GIB; 3]), None);
    assert!(objection([90 * GIB, GIB, GIB]).unwrap().contains("files of no run take 184"));
}

#[test]
fn no_run_waits_for_more_than_any_removal_could_free_and_only_a_quota_holds_it_back() {
    let mut disks = Disks::default();
    let held = [("ben".into(), 30 * GIB)].into();
    let mut survey = Survey { free: vec![10 * GIB; 3], total: 300 * GIB, held, ..Survey::default() };
    disks.review(survey.clone(), &[]);
    let run = |run, gib| Tenant { run, owner: MODEST, needs: gib * GIB, holds: 0 };
    assert!(disks.budget(&[run(1, 1)]).objection(run(2, 40)).unwrap().contains("ben holds"));
    assert_eq!(disks.budget(&[]).objection(run(2, 100)), None);
    assert_eq!(disks.budget(&[run(1, 1)]).objection(run(2, 100)), None);
    assert_eq!(disks.budget(&[run(2, 100)]).objection(run(3, 1)), None);
    survey.limits.set(Limit::Quota(None, Some(60 * GIB)));
    disks.review(survey, &[]);
    assert!(disks.budget(&[run(1, 1)]).objection(run(2, 100)).unwrap().contains("quota"));
}
