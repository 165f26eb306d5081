//! The fixed seeds that every change must pass, and the proof that they would notice a broken rule.

use ledgerline_core::{Rule, Rules};
use ledgerline_sim::{Focus, RULES, Setup, Tally, simulate, simulate_all};

/// Runs the first `seeds`. All must pass, and take each of `paths` at least ten times.
fn pass_and_reach(seeds: u64, focus: Option<Focus>, paths: &[&str]) -> Tally {
    let (tally, failures) = simulate_all(0..seeds, Setup { focus, ..Setup::default() });
    let replay = "replay one with `cargo run -p ledgerline-sim -- --trace SEED [--focus FOCUS]`";
    assert!(failures.is_empty(), "with the focus {focus:?}; {replay}: {failures:#?}");
    for path in paths {
        assert!(tally.get(path) >= 10, "too few {path}:\n{tally}");
    }
    tally
}

#[test]
fn ten_thousand_seeds_pass_and_reach_the_hard_paths() {
    let paths = [
        "runs without a fault",
        "runs stopped with every copy destroyed",
        "stops whose names were checked",
        "roll-backs",
        "saves chosen by the disks",
        "saves missing",
        "saves without tasks done without",
        "handovers",
        "reshards",
        "shifts",
        "versions gone",
        "versions relayed",
        "versions spilled",
        "log segments loaded",
        "wants withdrawn",
        "losses during a replay",
        "zombies refused",
        "kernels run in their call",
        "values read from a borrowed log",
        "log segments borrowed",
        "saves found again",
        "commits that freed what was kept for replay",
    ];
    pass_and_reach(10_000, None, &paths);
}

/// A single seed changes its meaning with the code, so a failure that one finds becomes a story in the coordinator's
/// `races.rs`. These meet the same troubles often, whatever the order of events.
#[test]
fn seeds_with_a_focus_pass() {
    pass_and_reach(10_000, Some(Focus::Disks), &["disks repaired", "saves loaded at a later try"]);
    pass_and_reach(10_000, Some(Focus::Registry), &["saves chosen by the disks"]);
    pass_and_reach(10_000, Some(Focus::Layouts), &["reshards"]);
    pass_and_reach(10_000, Some(Focus::Shifts), &["shifts"]);
}

#[test]
fn seeds_pass_while_zones_go_and_machines_get_notice() {
    let paths = ["runs with only notices", "machines left in time", "notices that ran out", "runs stopped and resumed"];
    pass_and_reach(10_000, Some(Focus::Notices), &paths);
    pass_and_reach(
        10_000,
        Some(Focus::Zones),
        &["moves to even out the zones", "fault: spares join late", "machines found cut off"],
    );
}

#[test]
fn seeds_pass_while_late_machines_answer_or_are_lost() {
    let paths = ["understudies dismissed", "understudies took over", "understudies took over with work done"];
    pass_and_reach(10_000, Some(Focus::Understudies), &paths);
}

#[test]
fn long_seeds_pass_while_the_coordinator_shifts_their_work() {
    let paths = [
        "shares changed for a slow machine",
        "lost machines' work spread",
        "shares given back",
        "machines emptied for a lossy link",
    ];
    let tally = pass_and_reach(12_000, Some(Focus::Speeds), &paths);
    assert!(paths.iter().all(|path| tally.get(path) >= 300), "{tally}");
    assert!(tally.get("machines given no work") >= 10, "{tally}");
    // At least one seed in 35 takes this path, so the count is at least 340, give or take 19.
    assert!(tally.get("shares made equal again") >= 225, "{tally}");
}

#[test]
fn long_seeds_get_on_beside_slow_disks_and_links() {
    let paths = [
        "disks spared",
        "disks tried again",
        "parts saved round their own disks",
        "machines emptied for a slow disk",
        "links found slow",
        "saves overdue",
    ];
    pass_and_reach(1000, Some(Focus::Strain), &paths);
}

#[test]
fn no_save_is_lost_and_runs_get_on_when_a_second_fault_comes_beside_a_slow_machine() {
    let paths = ["repairs beside a slow machine", "saves that outlasted a notice beside a slow machine"];
    pass_and_reach(2000, Some(Focus::Hardship), &paths);
}

#[test]
fn seeds_pass_while_walks_jump_through_sweeps() {
    for focus in [None, Some(Focus::Layouts), Some(Focus::Shifts)] {
        let (tally, failures) = simulate_all(0..1000, Setup { focus, sweeps: true, ..Setup::default() });
        assert!(failures.is_empty(), "with `--sweeps` and the focus {focus:?}: {failures:#?}");
        assert!(tally.get("tasks jumped over in a sweep") >= 10_000, "{tally}");
    }
}

#[test]
fn each_rule_is_needed() {
    for rule in RULES {
        let focus = match rule {
            Rule::LongestLog | Rule::SavesKeepTheirLayout => Some(Focus::Layouts),
            Rule::ShiftBeyondSavedCuts => Some(Focus::Shifts),
            Rule::UnderstudiesOnlyTake => Some(Focus::Understudies),
            _ => None,
        };
        let fails = |seed| simulate(seed, Setup { rules: Rules::without(rule), focus, ..Setup::default() }).is_err();
        assert!((0..30_000).any(fails), "no seed fails without {rule:?}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    // The tally includes a hash of the time of every step.
    assert_eq!(simulate_all(0..1000, Setup::default()), simulate_all(0..1000, Setup::default()));
}
