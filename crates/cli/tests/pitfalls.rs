//! Faults that other runtimes have shipped. Those that need a loss are in `losses.rs`, and those that need hundreds
//! of nodes in `scale.rs`.

mod support;

use std::iter::repeat_n;

use fastrand::Rng;
use support::{List, MIB, Scene, Task};

#[test]
fn a_later_write_does_not_overtake_a_slow_reader() {
    let mut list = List::default();
    let (a, other, sum) = (list.tile(4 * MIB, 0), list.tile(4096, 0), list.tile(8, 1));
    for _ in 0..5 {
        list.task(Task::write(a, &[]));
        // With no room to ask ahead, the reader wants `a` only long after its owner could have rewritten it.
        list.task(Task::update(sum, &[other]).sleeping(100_000));
        list.task(Task::update(sum, &[a]));
        list.task(Task::update(a, &[]));
        list.task(Task::update(other, &[]));
    }
    list.run_exactly("--nodes 2 --receive-buffer 8");
}

#[test]
fn a_task_may_read_a_tile_twice_or_read_its_output_but_not_write_it_twice() {
    let mut list = List::default();
    let (a, b) = (list.tile(4096, 0), list.tile(4096, 1));
    for task in [Task::write(b, &[a, a]), Task::write(a, &[a, b]), Task::update(b, &[b, a, b])] {
        list.task(task);
    }
    list.run_exactly("--nodes 2");

    let scene = Scene::new();
    list.task(Task { write: vec![a, a], ..Task::default() });
    scene.run("--nodes 2", scene.tasks(&list)).refused(&["list.jsonl: line 6: ", "output twice"]);
    scene.run("--nodes 2", "./program output-twice").failed(1, &["task 1 (twice)", "output twice"]);
}

#[test]
fn a_node_may_start_late() {
    let scene = Scene::new();
    let reference = scene.run("--sequential", "./program random 1").complete();
    let ended = scene.run("--nodes 4", "./program late 1").complete();
    assert_eq!((ended.values(), ended.count("recoveries")), (reference.values(), 0));
}

#[test]
fn there_may_be_more_nodes_than_tiles_or_tasks() {
    let mut list = List::default();
    list.run_exactly("--nodes 8");
    let only = list.tile(8, 5);
    list.run_exactly("--nodes 3");
    list.task(Task::update(only, &[]));
    list.run_exactly("--nodes 64");
}

#[test]
fn a_task_that_can_not_fit_in_memory_is_named() {
    let (scene, mut list) = (Scene::new(), List::default());
    let (inputs, sum) = (list.tiles(2 * MIB, 0..3), list.tile(8, 1));
    list.task(Task::update(sum, &inputs[..1]));
    list.task(Task::update(sum, &inputs));
    scene.run("--nodes 3 --memory 4MiB", scene.tasks(&list)).failed(1, &["task 2", "memory"]);
}

#[test]
fn many_tasks_that_each_barely_fit_complete() {
    let (rng, mut list) = (&mut Rng::with_seed(1), List::default());
    let mut tiles = list.tiles(MIB, 0..30);
    for _ in 0..200 {
        rng.shuffle(&mut tiles);
        list.task(Task::update(tiles[0], &tiles[1..4]));
    }
    let ended = list.run_exactly("--nodes 3 --workers 2 --memory 4MiB --save-every 0.2");
    assert!(ended.count("peak_memory_bytes") <= 4 * MIB, "{}", ended.report);
}

#[test]
fn seventy_thousand_reordered_transfers_between_one_pair_all_match() {
    let mut list = List::default();
    let (mut sent, sums) = (list.tiles(64, repeat_n(0, 70_000)), list.tiles(8, repeat_n(1, 100)));
    sent.iter().for_each(|&tile| list.task(Task::update(tile, &[])));
    Rng::with_seed(1).shuffle(&mut sent);
    sent.iter().zip(sums.iter().cycle()).for_each(|(&tile, &sum)| list.task(Task::update(sum, &[tile])));
    assert_eq!(list.run_exactly("--nodes 2").count("transfers"), 70_000);
}

#[test]
fn a_version_that_300_tasks_on_40_nodes_read_crosses_to_each_once() {
    let mut list = List::default();
    let (hot, sinks) = (list.tile(MIB / 4, 0), list.tiles(8, (1..=40).cycle().take(300)));
    for _ in 0..5 {
        list.task(Task::update(hot, &[]));
        sinks.iter().for_each(|&sink| list.task(Task::update(sink, &[hot])));
    }
    assert_eq!(list.run_exactly("--nodes 41").count("transfers"), 5 * 40);
}

#[test]
fn nodes_that_walk_different_lists_are_told_where() {
    Scene::new().run("--nodes 4", "./program hash-map").failed(1, &["different lists", "position", "(visit"]);
}

#[test]
fn a_report_or_a_file_that_differs_between_nodes_is_named() {
    Scene::new().run("--nodes 2", "./program own-report").failed(1, &["field `process` differs between nodes"]);
    Scene::new().run("--nodes 2", "./program own-file").failed(1, &["`process.txt` differs between nodes"]);
}

#[test]
fn a_second_flow_fails_the_run() {
    Scene::new().run("--nodes 2", "./program two-flows").failed(1, &["a second flow"]);
}

#[test]
fn a_reduction_has_the_same_bits_on_any_number_of_nodes() {
    let scene = Scene::new();
    let reference = scene.run("--sequential", "./program sum").complete();
    for nodes in [1, 2, 4] {
        let ended = scene.run(&format!("--nodes {nodes}"), "./program sum").complete();
        assert_eq!(ended.values(), reference.values());
        assert_eq!(ended.report["sum"].as_f64().unwrap(), reference.report["sum"].as_f64().unwrap());
    }
}

#[test]
fn producers_do_not_outrun_a_slow_consumer() {
    let (scene, mut list) = (Scene::new(), List::default());
    let (slots, sum) = (list.tiles(2 * MIB, repeat_n(0, 4)), list.tile(8, 1));
    for &slot in slots.iter().cycle().take(10_000) {
        list.task(Task::write(slot, &[]));
        list.task(Task::update(sum, &[slot]).sleeping(500));
    }
    let ended = run_within_resident_bound(&scene, &mut list, "--memory 64MiB", &[0, 1], 150 * MIB);
    assert!(ended.count("peak_memory_bytes") <= 64 * MIB, "{}", ended.report);
}

#[test]
fn a_slow_receiver_stays_near_its_receive_buffer() {
    let (scene, mut list) = (Scene::new(), List::default());
    let (mut sent, sum) = (list.tiles(2 * MIB, repeat_n(0, 250)), list.tile(64, 1));
    for round in 0..3 {
        sent.iter().for_each(|&tile| list.task(Task::update(tile, &[])));
        Rng::with_seed(round).shuffle(&mut sent);
        sent.iter().for_each(|&tile| list.task(Task { work: 300_000, ..Task::update(sum, &[tile]) }));
    }
    let ended = run_within_resident_bound(&scene, &mut list, "--receive-buffer 64MiB", &[1], 150 * MIB);
    assert!((2 * MIB..=64 * MIB).contains(&ended.count("peak_receive_bytes")), "{}", ended.report);
}

/// Runs a list on two nodes, and holds it at its end to ask the kernel how much memory `nodes` have had.
fn run_within_resident_bound(
    scene: &Scene,
    list: &mut List,
    options: &str,
    nodes: &[usize],
    bound: u64,
) -> support::Ended {
    let (tasks, tail) = (list.tasks(), list.tile(8, 1));
    (0..1000).for_each(|_| list.task(Task::update(tail, &[tail - 1])));
    let mut run = scene.start(&format!("--nodes 2 {options}"), &scene.braked(list, tasks));
    let status = run.until("the list's end", |now| now.tasks_done >= tasks);
    for &node in nodes {
        let peak = status.nodes[node].peak_resident_bytes();
        assert!(peak < bound, "node {node} has had {} MiB resident", peak / MIB);
    }
    scene.release();
    run.wait().exact(list)
}

#[test]
fn one_bad_task_among_a_hundred_fails_the_run_by_name() {
    for (how, words) in [("panic", "no dry land"), ("segfault", "SIGSEGV"), ("error", "no dry land")] {
        let ended = Scene::new().run("--nodes 4", &format!("./program bad-task {how}"));
        assert!(ended.failed(1, &["task 51 (bad)", words]).count("recoveries") <= 2);
    }
}

#[test]
fn a_kernel_that_lasts_three_time_outs_is_not_silence() {
    let mut list = List::ring(3, 8, 1);
    list.task(Task::update(0, &[]).sleeping(15_500_000));
    list.task(Task::update(1, &[0]));
    list.run_exactly("--nodes 3 --machines 3 --silence 5 --save-every 0.5");
}

#[test]
fn the_default_audit_catches_a_kernel_that_is_not_deterministic() {
    for options in ["--nodes 3", "--sequential"] {
        Scene::new().run(options, "./program noisy").failed(1, &["(noisy)", "not deterministic"]);
    }
}
