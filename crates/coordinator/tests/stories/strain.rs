//! Slow disks and slow links.

use std::time::Duration;

use ledgerline_coordinator::*;
use ledgerline_core::NodeId;
use ledgerline_core::control::{Counters, DiskUse, Order, Report};
use ledgerline_core::manifest::Ack;

use crate::stage::Stage;

const MB: u64 = 1_000_000;

fn logged(stage: &Stage, words: &str) -> bool {
    stage.actions.iter().any(|action| matches!(action, Action::Log(line) if line.contains(words)))
}

/// Whether the node's last order was to save round its own disk.
fn spares_own_disk(stage: &Stage, node: NodeId) -> bool {
    let of_order = |action: &Action| match action {
        Action::Order(_, to, Order::Backups { spares_own_disk, .. }) if to.node == node => Some(*spares_own_disk),
        _ => None,
    };
    stage.actions.iter().rev().find_map(of_order).unwrap()
}

/// Each node's disk has been given so many megabytes, has waited for so many tenths of a second, and may still be waiting.
fn use_disks(stage: &mut Stage, disks: impl Fn(NodeId) -> (u64, u64, bool)) {
    for node in 0..stage.config.nodes {
        let (megabytes, tenths, is_waiting) = disks(node);
        let (bytes, waited_millis) = (megabytes * MB, tenths as u32 * 100);
        let spell_millis = if is_waiting { waited_millis } else { 0 };
        stage.set(node, |status| status.disk = DiskUse { bytes, fresh_bytes: bytes, waited_millis, spell_millis });
    }
    stage.wait(1);
}

/// For `seconds`, node 0 waits for its disk. The nodes whose parts don't go there save them.
fn hold_up(stage: &mut Stage, seconds: std::ops::Range<u64>) {
    for second in seconds {
        stage.work(second + 1);
        use_disks(stage, |node| if node == 0 { (50, second * 10, true) } else { (50, 1, false) });
        save_parts(stage, second + 1, |_, disks| !disks.contains(&0));
    }
}

/// While node 0 is on its first machine, only some nodes save their parts: those that `can`, with their disks.
fn save_parts(stage: &mut Stage, tasks: u64, can: impl Fn(NodeId, &[NodeId]) -> bool) {
    for view in stage.view().nodes.into_iter().filter(|view| view.saving) {
        let own = (!spares_own_disk(stage, view.node)).then_some(view.node);
        let disks = Vec::from_iter(own.into_iter().chain(view.backups));
        if can(view.node, &disks) || stage.nodes[&0].machine != 0 {
            let (save, layout) = (stage.announced().unwrap(), Some(stage.layout()));
            let (node, prefix, walked) = (view.node, tasks, tasks);
            stage.say(node, Report::Saved(Ack { save, node, disks, layout, prefix, walked, tasks, heard: vec![] }));
        }
    }
}

#[test]
fn saves_go_round_a_slow_disk_with_all_their_copies_and_no_restart() {
    let mut stage = Stage::new(5, 5, |_| {});
    hold_up(&mut stage, 0..2);
    assert_eq!(stage.view().saves, 0);
    hold_up(&mut stage, 2..4);
    let view = stage.view();
    assert!(view.tasks_saved > 0 && view.short_of_copies == 0 && spares_own_disk(&stage, 0));
    assert_eq!(Vec::from_iter(view.nodes.iter().map(|node| node.backups.len())), [2, 1, 1, 1, 1]);
    assert!(view.nodes.iter().all(|node| !node.backups.contains(&0) && node.incarnation == 0));
}

#[test]
fn a_disk_that_was_slow_for_a_moment_is_used_again() {
    let mut stage = Stage::new(5, 5, |_| {});
    hold_up(&mut stage, 0..4);
    use_disks(&mut stage, |_| (50, 1, false));
    stage.wait(20);
    assert!(!spares_own_disk(&stage, 0) && !logged(&stage, "a slow disk"));
    assert_eq!(stage.incarnations(), [0; 5]);
}

#[test]
fn a_disk_is_no_longer_spared_once_the_others_turn_out_as_slow() {
    let mut stage = Stage::new(5, 5, |_| {});
    hold_up(&mut stage, 0..4);
    assert!(spares_own_disk(&stage, 0));
    use_disks(&mut stage, |node| (50, if node == 0 { 50 } else { 25 }, true));
    assert!(!spares_own_disk(&stage, 0) && !logged(&stage, "a slow disk"));
}

#[test]
fn a_node_leaves_a_disk_that_stays_slow_only_near_the_end_or_for_free_cores() {
    for (progress, has_room, leaves) in [(0.001, false, false), (0.9, false, true), (0.001, true, true)] {
        let mut stage = Stage::new(5, 5, |_| {});
        stage.happen(Event::Room(4, 1 + u32::from(has_room)));
        (0..5).for_each(|node| stage.set(node, |status| status.progress = Some((progress * 1e6) as u32)));
        hold_up(&mut stage, 0..10);
        assert_eq!(stage.nodes[&0].machine != 0, leaves, "at {progress}");
    }
}

/// The program has walked far ahead, so a node that has come back can get its share only by a reshard.
#[test]
fn a_node_leaves_a_disk_that_holds_up_the_last_save_before_new_shares() {
    let mut stage = Stage::new(5, 5, |_| {});
    (0..5).for_each(|machine| stage.happen(Event::Room(machine, 1)));
    let save = |stage: &mut Stage| {
        while !logged(stage, "get their shares back") && stage.view().nodes[0].saving {
            stage.acknowledge(stage.view().tasks_done / 5);
        }
    };
    for second in 1..30 {
        match second {
            5 => stage.happen(Event::MachineLost(0)),
            10 => stage.happen(Event::MachineUp(Machine { id: 0, name: "m0".into(), share: 1, ..Machine::default() })),
            _ => {}
        }
        save(&mut stage);
        let counters = Counters { tasks_done: second, busy_micros: second * 1_000_000, ..Counters::default() };
        (0..5).for_each(|node| stage.set(node, |status| (status.counters, status.progress) = (counters, Some(1000))));
        stage.wait(1);
        save(&mut stage);
    }
    assert!(logged(&stage, "get their shares back") && stage.nodes[&0].machine == 0);
    for second in 0..10 {
        use_disks(&mut stage, |node| if node == 0 { (50, second * 10, true) } else { (50, 1, false) });
        save_parts(&mut stage, 29, |node, disks| node != 0 && !disks.contains(&0));
    }
    assert!(logged(&stage, "moving all nodes off m0"));
    assert_ne!(stage.nodes[&0].machine, 0);
}

#[test]
fn neither_much_data_nor_disks_that_are_all_slow_make_a_disk_suspect() {
    let much_data = |node| if node == 0 { (3000, 100, true) } else { (50, 1, false) };
    let all_slow = |node| if node == 0 { (20, 100, true) } else { (20, 80, false) };
    for disks in [much_data, all_slow] {
        let mut stage = Stage::new(5, 5, |_| {});
        stage.work(1);
        use_disks(&mut stage, disks);
        stage.wait(10);
        assert!(!logged(&stage, "go round"));
    }
}

#[test]
fn a_slow_disk_that_is_the_only_one_of_its_zone_keeps_its_copies_and_the_run_says_why_it_waits() {
    let mut stage = Stage::in_zones(4, 4, &[1, 2, 2, 2], |_| {});
    hold_up(&mut stage, 0..10);
    assert_eq!(stage.view().error, None);
    hold_up(&mut stage, 10..30);
    let view = stage.view();
    assert!(view.nodes[1..].iter().all(|node| node.backups == [0]) && !spares_own_disk(&stage, 0));
    let warning = view.error.unwrap();
    assert!(warning.contains("no save has been made for") && warning.contains("the disk of node 0 on m0"), "{warning}");
    assert!(logged(&stage, "no save has been made for") && stage.incarnations() == [0; 4]);
    stage.acknowledge(30);
    assert_eq!(stage.view().error, None);
}

/// The run's workers are in kernels for the part `load` of four seconds. Links are timed at `links`: what each is used for
/// and can carry, in megabytes a second. Returns how often they were.
fn run_on_links(stage: &mut Stage, load: f64, links: impl Fn(MachineId) -> (u64, u64)) -> usize {
    let (mut answered, mut rounds) = (0, 0);
    for _ in 0..4 {
        for node in 0..stage.config.nodes {
            stage.set(node, |status| {
                status.counters.busy_micros += (load * 1e6) as u64;
                status.counters.transfer_bytes += MB;
            });
        }
        stage.wait(1);
        while let Some(action) = stage.actions.get(answered).cloned() {
            answered += 1;
            if let Action::TimeLink { machine, round, .. } = action {
                let (used, most) = links(machine);
                let speed = LinkSpeed { used: used * MB, least: most * MB, most: most * MB };
                stage.happen(Event::LinkTimed(round, machine, Some(speed)));
                rounds += usize::from(machine == 0);
            }
        }
    }
    rounds
}

#[test]
fn nodes_leave_a_slow_link_that_the_run_fills_and_no_other() {
    let leaves = |links: fn(MachineId) -> (u64, u64)| {
        let mut stage = Stage::new(5, 5, |_| {});
        assert!(run_on_links(&mut stage, 0.4, links) > 0);
        stage.nodes.values().all(|node| node.machine != 2)
    };
    assert!(leaves(|machine| if machine == 2 { (2, 2) } else { (2, 100) }));
    assert!(!leaves(|machine| if machine == 2 { (2, 10) } else { (2, 100) }), "it has room to spare");
    assert!(!leaves(|machine| if machine == 2 { (100, 100) } else { (2, 100) }), "it has much to send");
    assert!(!leaves(|_| (2, 2)), "all are slow");
}

/// The run always waits much, so its links have been timed in vain three times before one turns slow.
#[test]
fn a_slow_link_that_was_idle_when_it_was_timed_is_soon_timed_again() {
    let mut stage = Stage::new(5, 5, |_| {});
    let mut go_on = |load, link| {
        stage.actions.clear();
        let rounds = run_on_links(&mut stage, load, |machine| if machine == 2 { link } else { (2, 100) });
        (rounds, stage.nodes.values().all(|node| node.machine != 2))
    };
    let mut rounds = 0;
    while rounds < 3 {
        rounds += go_on(0.4, (2, 100)).0;
    }
    while go_on(0.1, (0, 2)).0 == 0 {}
    assert!((0..3).any(|_| go_on(0.1, (2, 2)).1));
}

#[test]
fn the_links_of_a_busy_run_are_not_timed() {
    assert_eq!(run_on_links(&mut Stage::new(5, 5, |_| {}), 0.9, |_| (2, 2)), 0);
}

#[test]
fn a_save_that_stands_still_has_the_machine_left_that_loses_large_packets() {
    let mut stage = Stage::new(4, 4, |_| {});
    stage.save(5);
    stage.apart = vec![2];
    stage.work(6);
    stage.wait(10);
    assert_eq!(stage.incarnations(), [0, 0, 1, 0]);
}

#[test]
fn a_run_of_one_node_saves_round_its_slow_disk_on_an_idle_machine() {
    let mut stage = Stage::new(1, 4, |config| config.machines = 2);
    hold_up(&mut stage, 0..4);
    let view = stage.view();
    assert!(view.tasks_saved > 0 && spares_own_disk(&stage, 0) && view.nodes[0].incarnation == 0);
    assert_eq!((view.machines.len(), view.nodes[0].backups.len()), (3, 2));
}

#[test]
fn no_node_restores_to_a_disk_that_saves_go_round() {
    let resume = |stage: &mut Stage| {
        stage.nodes.clear();
        stage.run = Coordinator::new(stage.config.clone(), stage.record.clone(), stage.now);
        stage.connect(5);
    };
    for restart in [|stage: &mut Stage| stage.kill(0, None), resume] {
        let mut stage = Stage::new(5, 5, |_| {});
        hold_up(&mut stage, 0..4);
        stage.never_restores_on = Some(0);
        restart(&mut stage);
        assert_eq!((stage.view().state, stage.nodes[&0].machine != 0), (State::Running, true));
    }
}

#[test]
fn a_node_leaves_a_sick_machine_without_waiting_for_the_copy_that_it_sends_from_there() {
    let mut stage = Stage::new(5, 5, |_| {});
    stage.save(5);
    stage.slow_to_copy = true;
    stage.connect(5);
    stage.happen(Event::MachineSick(2, Some(Ailment::Link)));
    stage.wait(5);
    assert_ne!(stage.nodes[&2].machine, 2);
}

#[test]
fn a_repair_moves_no_node_to_a_machine_that_is_known_to_be_sick() {
    let mut stage = Stage::new(3, 3, |_| {});
    stage.save(5);
    stage.nodes.clear();
    stage.run = Coordinator::repairing(stage.config.clone(), stage.record.clone().unwrap(), stage.now);
    stage.run.handle(stage.now, Event::MachineSick(3, Some(Ailment::Link)));
    stage.run.handle(stage.now, Event::MachineLost(0));
    (1..5).for_each(|id| stage.run.handle(stage.now, Event::MachineUp(Machine { id, ..Machine::default() })));
    stage.wait(1);
    assert_eq!((stage.view().state, stage.view().machines), (State::Complete, vec![1, 2, 4]));
}

#[test]
fn disks_of_which_most_are_slow_are_not_spared_and_used_in_turn() {
    let mut stage = Stage::new(4, 4, |_| {});
    stage.work(1);
    use_disks(&mut stage, |node| [(1, 30, true), (0, 30, true), (0, 30, true), (50, 1, false)][usize::from(node)]);
    stage.wait(3);
    assert!(!logged(&stage, "use the disk of"));
}

/// A stopped run's nodes 1 and 2 are on notice, so their copies go to node 0, whose link is so many times slower than the others.
/// It can carry 10 MB/s, of which so many are `used`. Says whether they have other backups half way through the notice.
fn copies_go_round_a_link_that_is_slower_by(times: u64, used: u64) -> bool {
    let mut stage = Stage::new(3, 3, |_| {});
    stage.save(5);
    (stage.nodes, stage.slow_to_copy) = (Default::default(), true);
    stage.run = Coordinator::repairing(stage.config.clone(), stage.record.clone().unwrap(), stage.now);
    stage.connect(6);
    (1..3).for_each(|id| stage.happen(Event::MachineOnNotice(id, Duration::from_secs(24))));
    for _ in 0..3 {
        run_on_links(&mut stage, 0.0, |machine| if machine == 0 { (used, 10) } else { (2, 10 * times) });
    }
    stage.view().nodes[1..3].iter().all(|node| node.backups.iter().all(|backup| stage.nodes[backup].machine != 0))
}

#[test]
fn a_repairs_copies_go_round_a_slow_link_even_if_that_is_idle_when_it_is_timed() {
    assert!([10, 0].into_iter().all(|used| copies_go_round_a_link_that_is_slower_by(10, used)));
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_copy_that_races_a_notice_goes_round_a_link_that_is_only_a_few_times_slower() {
    assert!(copies_go_round_a_link_that_is_slower_by(4, 10), "known issue");
}
