//! Runs that go on with another node count, or with other shares.

mod support;

use std::collections::BTreeSet;
use std::fs;

use support::{List, Run, Scene, Status, Task, signal, throttled};

/// Some programs read their pace from `brake`.
const SAVING: &str = "--machines 3 --save-every 0.1 --output brake";

/// Kills the launcher once it has saved at least `tasks` tasks on `nodes` nodes. Returns its last status.
fn stop_after(mut run: Run, nodes: usize, tasks: u64) -> Status {
    let is_saved = |now: &Status| now.state == "running" && now.nodes.len() == nodes && now.tasks_saved >= tasks;
    let status = run.until("a save", is_saved);
    signal(run.pid(), libc::SIGKILL);
    assert!(run.wait().tiles.is_none());
    status
}

#[test]
fn a_list_stopped_on_6_nodes_goes_on_with_3_and_then_11_and_redoes_nothing_saved() {
    let (scene, list) = (Scene::new(), List::ring(20, 4096, 200));
    let (what, mut saved) = (scene.braked(&list, 2000), 2000);
    for nodes in [6, 3] {
        let status = stop_after(scene.start(&format!("--nodes {nodes} {SAVING}"), &what), nodes, saved + 1);
        let machine = |node: usize| status.nodes[node].machine.as_ref().unwrap();
        assert_eq!((0..nodes).map(machine).collect::<BTreeSet<_>>().len(), 3);
        assert!(status.nodes.iter().all(|node| machine(node.node) != machine(node.backups[0])));
        saved = status.tasks_saved;
    }
    scene.release();
    let ended =
        scene.start(&format!("--nodes 11 {SAVING}"), &what).wait().right(&list).says(0, &["11 nodes in place of 3"]);
    assert!(ended.count("tasks_executed") <= list.tasks() - saved);
}

#[test]
fn a_program_that_reads_and_moves_tiles_goes_on_with_any_node_count() {
    for (seed, counts) in [(1, [4, 1, 7]), (2, [2, 9, 3])] {
        let (scene, what, mut saved) = (Scene::new(), format!("./program paced {seed}"), 0);
        for (nodes, free) in counts.into_iter().zip(["100", "500"]) {
            fs::write(scene.path("brake"), free).unwrap();
            let run = scene.start(&format!("--nodes {nodes} {SAVING}"), &what);
            saved = stop_after(run, nodes, saved + 20).tasks_saved;
        }
        fs::remove_file(scene.path("brake")).unwrap();
        let resumed = scene.start(&format!("--nodes {} {SAVING}", counts[2]), &what).wait().complete();
        assert!(resumed.count("tasks_executed") <= resumed.count("tasks") - saved);
        assert_eq!(resumed.values(), Scene::new().run("--sequential", &what).complete().values());
    }
}

#[test]
fn a_program_whose_list_depends_on_the_node_count_is_stopped_and_goes_on_with_its_old_count() {
    let (scene, what) = (Scene::new(), "./program by-node-count 2");
    fs::write(scene.path("brake"), "300").unwrap();
    let saved = stop_after(scene.start(&format!("--nodes 4 {SAVING}"), what), 4, 20).tasks_saved;
    fs::remove_file(scene.path("brake")).unwrap();
    for nodes in [2, 7] {
        scene
            .start(&format!("--nodes {nodes} {SAVING}"), what)
            .wait()
            .failed(2, &["--nodes 4", "saves are kept", "must not depend on the number of nodes"]);
    }
    let resumed = scene.start(&format!("--nodes 4 {SAVING}"), what).wait().complete();
    assert!(resumed.count("tasks_executed") <= resumed.count("tasks") - saved);
    assert_eq!(resumed.values(), Scene::new().run("--nodes 4", what).complete().values());
}

#[test]
fn a_save_of_the_first_release_is_not_resharded_and_goes_on_with_its_old_count() {
    let scene = Scene::with_files_of("0.1.0");
    for nodes in [2, 5] {
        scene.run(&format!("--nodes {nodes} --state tasks-state"), "tasks list.jsonl").failed(2, &["release 0.1"]);
    }
    let resumed = scene.run("--nodes 3 --state tasks-state", "tasks list.jsonl").complete();
    assert!(resumed.count("tasks_executed") <= resumed.count("tasks") - 20, "{}", resumed.report);
    assert_eq!(scene.files("out")["tiles.jsonl"], scene.files("tasks-results")["tiles.jsonl"]);
}

#[test]
fn a_node_lost_with_its_disk_before_the_resume_is_taken_from_its_backup() {
    let (scene, list) = (Scene::new(), List::ring(20, 4096, 200));
    let what = scene.braked(&list, 2000);
    let status = stop_after(scene.start(&format!("--nodes 6 {SAVING}"), &what), 6, 2000);
    fs::remove_dir_all(status.nodes[5].dir.as_ref().unwrap()).unwrap();
    scene.release();
    let ended = scene.start(&format!("--nodes 2 {SAVING}"), &what).wait().right(&list);
    assert!(ended.count("tasks_executed") <= list.tasks() - 2000);
}

#[test]
fn a_machine_that_is_held_up_most_of_the_time_gets_fewer_of_a_lists_tiles_with_no_restart() {
    assert!(!is_restarted_for_a_smaller_share(|scene, list| scene.tasks(list).into()));
}

#[test]
fn so_does_it_by_a_reshard_if_the_program_has_walked_to_its_end() {
    assert!(is_restarted_for_a_smaller_share(|scene, list| scene.braked(list, list.tasks())));
}

/// Holds one machine up until its share has changed. The copies need it, so the run can't leave it. `job` gives the words that run the list.
fn is_restarted_for_a_smaller_share(job: fn(&Scene, &List) -> String) -> bool {
    let (scene, mut list) = (Scene::new(), List::default());
    let tiles = list.tiles(4096, 0..96);
    for turn in 0..96 * 150 {
        list.task(Task { work: 1_000_000, ..Task::update(tiles[turn % 96], &[tiles[(turn + 1) % 96]]) });
    }
    let mut run = scene.start("--nodes 3 --workers 1 --machines 3 --copies 3", &job(&scene, &list));
    let victim = run.until("the start", |now| now.state == "running").nodes[1].pid();
    throttled(&[victim], || run.until("new shares", |now| now.nodes[1].share.is_some()));
    let shares = run.until("the next start", |now| now.state == "running" && now.nodes[1].share.is_some()).nodes;
    assert!(shares[1].share < Some(0.5) && shares[0].share > Some(0.5), "{shares:?}");
    let ended = run.wait().says(0, &["rebalancing", "machine-1"]).complete();
    let right = list.results(3);
    let right: Vec<_> = right.iter().map(|line| ["tile", "version", "stamp", "xxh3"].map(|key| &line[key])).collect();
    assert_eq!((ended.values(), ended.count("recoveries")), (right, 0));
    shares[1].pid() != victim
}
