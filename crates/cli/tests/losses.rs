//! Lost nodes, lost disks and lost launchers, on one machine.

mod support;

use std::collections::HashSet;

use support::{List, Scene, Task, is_alive, signal, wait_for};

const SAVING: &str = "--save-every 0.1";

/// A ring of 2,000 rounds that is braked at 80%. Returns the words that run it, and the tasks before the brake.
fn braked_ring(scene: &Scene, nodes: usize) -> (List, String, u64) {
    let list = List::ring(nodes, 4096, 2000);
    let free = list.tasks() * 4 / 5;
    let what = scene.braked(&list, free);
    (list, what, free)
}

/// Which processes have begun which tasks of a braked list. An audit's rerun is not counted again.
fn kernel_runs(scene: &Scene) -> HashSet<(u32, u64)> {
    let lines = std::fs::read_to_string(scene.path("executed")).unwrap();
    let whole = lines.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n')?.split_once(' '));
    whole.map(|(pid, task)| (pid.parse().unwrap(), task.parse().unwrap())).collect()
}

#[test]
fn a_node_lost_with_its_disk_goes_on_from_the_last_save() {
    for (nodes, recovery) in [(2, "replay"), (2, "roll-back"), (7, "replay"), (7, "roll-back")] {
        let scene = Scene::new();
        let (list, what, free) = braked_ring(&scene, nodes);
        std::fs::write(scene.path("executed"), "").unwrap();
        let mut run = scene.start(&format!("--nodes {nodes} --machines 3 --recovery {recovery} {SAVING}"), &what);
        let before = run.until_saved(free);
        run.destroy(&[&before.nodes[1]]);
        run.until_recovered(1);
        // The kernels' own record is used because a status lags behind, and forgets the work that was lost.
        let begun: HashSet<u64> = kernel_runs(&scene).into_iter().map(|(_, task)| task).collect();
        let unsaved = begun.len() as u64 - before.tasks_saved;
        scene.release();
        let ended = run.wait().right(&list);
        let redone = kernel_runs(&scene).len() as u64 - list.tasks();
        assert!(redone <= unsaved, "{redone} tasks were redone, and only {unsaved} were not in the save");
        assert!(ended.count("tasks_executed") <= list.tasks() + redone);
        assert_eq!(ended.count("recoveries"), 1);
    }
}

#[test]
fn a_lone_node_restarts_from_its_own_disk() {
    let scene = Scene::new();
    let (list, what, free) = braked_ring(&scene, 1);
    let mut run = scene.start(&format!("--nodes 1 {SAVING}"), &what);
    let node = &run.until_saved(free).nodes[0];
    assert!(node.backups.is_empty());
    signal(node.pid(), libc::SIGKILL);
    scene.release();
    let ended = run.wait().right(&list).says(0, &["no backup"]);
    assert!(ended.count("recoveries") == 1 && ended.count("tasks_executed") < list.tasks() + free / 2);
}

#[test]
fn a_loss_with_saving_off_starts_again_and_is_right() {
    let scene = Scene::new();
    let (list, what, free) = braked_ring(&scene, 3);
    let mut run = scene.start("--nodes 3 --save-every never", &what);
    let status = run.until("the brake", |now| now.tasks_done >= free);
    run.destroy(&[&status.nodes[2]]);
    scene.release();
    let ended = run.wait().right(&list);
    assert_eq!(["saves", "backup_bytes", "recoveries"].map(|key| ended.count(key)), [0, 0, 1]);
}

#[test]
fn a_replaced_reader_is_sent_its_input_again() {
    let (scene, mut list) = (Scene::new(), List::default());
    let (a, sum) = (list.tile(4096, 0), list.tile(8, 1));
    list.task(Task::update(a, &[]));
    (0..1000).for_each(|_| list.task(Task::update(sum, &[a])));
    let mut run = scene.start(&format!("--nodes 3 {SAVING}"), &scene.braked(&list, 10));
    let status = run.until_saved(10);
    run.destroy(&[&status.nodes[1]]);
    scene.release();
    assert_eq!(run.wait().right(&list).count("transfers"), 2);
}

/// The simulator holds back single messages. Here the backup is frozen with whatever it had yet to say.
#[test]
fn an_owner_may_be_lost_after_its_frozen_backup_was_replaced() {
    let scene = Scene::new();
    let (list, what, free) = braked_ring(&scene, 4);
    let mut run = scene.start(&format!("--nodes 4 --silence 1 {SAVING}"), &what);
    let before = run.until_saved(free);
    let frozen = before.nodes[before.nodes[0].backups[0]].pid();
    signal(frozen, libc::SIGSTOP);
    let after = run.until_recovered(1);
    assert!(!is_alive(frozen));
    run.destroy(&[&after.nodes[0]]);
    scene.release();
    assert_eq!(run.wait().right(&list).count("recoveries"), 2);
}

#[test]
fn losing_an_owner_and_its_backup_names_the_tiles_the_nodes_and_what_to_do() {
    let scene = Scene::new();
    let (_, what, free) = braked_ring(&scene, 5);
    let mut run = scene.start(&format!("--nodes 5 --stall-timeout 2 {SAVING}"), &what);
    let status = run.until_saved(free);
    let backup = status.nodes[3].backups[0];
    run.destroy(&[&status.nodes[3], &status.nodes[backup]]);
    scene.release();
    let ended = run.wait().failed(3, &["t3", "node 3", &format!("node {backup}"), "Bring back", "--fresh"]);
    assert_eq!(ended.report["missing_tiles"], serde_json::json!(["t3"]));
}

#[test]
fn a_stalled_run_shows_its_missing_tiles_and_is_no_better_when_resumed() {
    let scene = Scene::new();
    let (_, what, free) = braked_ring(&scene, 5);
    let mut run = scene.start(&format!("--nodes 5 --stall-timeout 1000 {SAVING}"), &what);
    let status = run.until_saved(free);
    run.destroy(&[&status.nodes[0], &status.nodes[status.nodes[0].backups[0]]]);
    assert_eq!(run.until("the stall", |now| now.state == "stalled").missing_tiles, ["t0"]);
    drop(run);
    scene.release();
    scene.start("--nodes 5 --stall-timeout 1", &what).wait().failed(3, &["t0"]);
}

#[test]
fn no_node_outlives_a_killed_launcher_and_the_same_command_resumes() {
    for stop in [libc::SIGKILL, libc::SIGTERM, libc::SIGINT] {
        let scene = Scene::new();
        let (list, what, free) = braked_ring(&scene, 4);
        let options = format!("--nodes 4 --machines 2 {SAVING}");
        let mut run = scene.start(&options, &what);
        let status = run.until_saved(free);
        // A frozen node can't notice that its launcher has gone.
        signal(status.nodes[2].pid(), libc::SIGSTOP);
        signal(run.pid(), stop);
        let stopped = run.wait();
        assert!(stopped.tiles.is_none());
        if stop != libc::SIGKILL {
            stopped.failed(1, &["stopped by"]);
        }
        wait_for("the nodes to die", || status.nodes.iter().all(|node| !is_alive(node.pid())).then_some(()));

        scene.release();
        let ended = scene.start(&options, &what).wait().right(&list);
        assert!(ended.count("tasks_executed") <= list.tasks() - status.tasks_saved, "{}", ended.report);
    }
}

#[test]
fn a_run_resumes_on_fewer_machines_when_the_last_ones_disk_is_gone() {
    let scene = Scene::new();
    let (list, what, free) = braked_ring(&scene, 3);
    let mut run = scene.start(&format!("--nodes 3 --machines 3 {SAVING}"), &what);
    let status = run.until_saved(free);
    signal(run.pid(), libc::SIGINT);
    run.wait().failed(1, &["stopped by"]);
    std::fs::remove_dir_all(status.nodes[2].dir.as_ref().unwrap().parent().unwrap()).unwrap();
    scene.release();
    let ended = scene.start(&format!("--nodes 3 {SAVING}"), &what).wait().right(&list);
    assert!(ended.count("tasks_executed") <= list.tasks() - status.tasks_saved, "{}", ended.report);
}

#[test]
fn a_state_folder_is_refused_to_another_program_or_input() {
    let scene = Scene::new();
    let (list, what, free) = braked_ring(&scene, 3);
    let mut run = scene.start(&format!("--nodes 3 {SAVING}"), &what);
    run.until_saved(free);
    scene.ledgerline(&format!("run --out elsewhere --state state --nodes 3 {what}")).says(2, &["state"]);
    drop(run);
    scene.release();

    scene.start("--nodes 3", "tasks list.jsonl").wait().refused(&["state"]);
    scene.braked(&List::ring(3, 4096, 1999), free);
    scene.start("--nodes 3", &what).wait().refused(&["state"]);
    scene.release();

    // The refusals have harmed nothing, and an input counts by its bytes, not by its date.
    scene.braked(&list, free);
    scene.release();
    assert!(scene.start("--nodes 3", &what).wait().right(&list).count("tasks_executed") <= list.tasks() - free);
}

#[test]
fn lost_tiles_are_named_though_they_were_declared_after_a_read() {
    let scene = Scene::new();
    let mut run = scene.start("--nodes 4 --workers 1 --save-every 0.2 --stall-timeout 1", "./program declared-late");
    let status = run.until("every node's first tasks", |now| now.nodes.len() == 4 && now.tasks_done > 0);
    let nodes = run.until_saved(status.tasks_done + 200).nodes;
    run.destroy(&[&nodes[1], &nodes[nodes[1].backups[0]]]);
    assert_eq!(run.wait().failed(3, &["t1"]).report["missing_tiles"], serde_json::json!(["t1"]));
}

#[test]
fn a_lost_tile_is_named_though_another_node_declared_it() {
    let scene = Scene::new();
    let mut run = scene.start("--nodes 4 --save-every 0.2 --stall-timeout 1", "./program moved");
    let nodes = run.until_saved(5).nodes;
    run.destroy(&[&nodes[1], &nodes[nodes[1].backups[0]]]);
    assert_eq!(run.wait().failed(3, &["t0"]).report["missing_tiles"], serde_json::json!(["t0"]));
}

#[test]
fn nodes_that_have_written_no_tile_may_be_lost_with_their_backups() {
    for recovery in ["replay", "roll-back"] {
        let scene = Scene::new();
        std::fs::create_dir(scene.path("brake")).unwrap();
        let what = "./program lone-owner";
        let mut run = scene.start(&format!("--nodes 4 --recovery {recovery} --stall-timeout 5 {SAVING}"), what);
        let status = run.until_saved(20);
        assert_eq!([&status.nodes[1].backups, &status.nodes[2].backups], [&[2], &[3]]);
        run.destroy(&[&status.nodes[1], &status.nodes[2], &status.nodes[3]]);
        run.until("a save after the loss", |now| now.recoveries > 0 && now.tasks_saved > status.tasks_saved + 20);
        scene.release();
        // Each node checks every value that it reads.
        assert!(run.wait().complete().count("tasks_executed") >= 3000);
    }
}

#[test]
fn a_run_whose_record_is_old_or_lost_goes_on_from_its_newest_save() {
    for put_back in [true, false] {
        let scene = Scene::new();
        let (list, what, free) = braked_ring(&scene, 3);
        let options = format!("--nodes 3 {SAVING}");
        let mut run = scene.start(&options, &what);
        let first = run.until_saved(free);
        let record = scene.path("state/ledgerline-state/record");
        let old = std::fs::read(&record).unwrap();
        let last = run.until_saved(first.tasks_saved + 10);
        signal(run.pid(), libc::SIGKILL);
        run.wait();
        if put_back { std::fs::write(record, old) } else { std::fs::remove_file(record) }.unwrap();
        scene.release();
        let ended = scene.start(&options, &what).wait().right(&list);
        assert!(ended.count("tasks_executed") <= list.tasks() - last.tasks_saved, "{}", ended.report);
    }
}
