//! A choice holds through restarts and resumes, and the results have nothing of a list that was given up.

#[allow(dead_code, reason = "the standing cluster's tests use the rest")]
#[path = "standing/network.rs"]
mod network;
#[allow(dead_code, reason = "the standing cluster's tests use the rest")]
#[path = "standing/stand_in.rs"]
mod stand_in;
mod support;

use std::collections::BTreeMap;
use std::fs;

use crate::stand_in::StandIn;
use crate::support::{Ended, Scene, example, signal, wait_for};

/// `examples/two_tries.rs` as `./model`, with its brake on.
fn braked(how: &str) -> Scene {
    let scene = Scene::new();
    let (folder, program) = (scene.path(""), example("two_tries"));
    scene.script("model", &format!("cd '{}' && exec '{}' {how}", folder.display(), program.display()));
    fs::create_dir_all(scene.path("signs/brake")).unwrap();
    scene
}

fn release(scene: &Scene) {
    fs::remove_dir(scene.path("signs/brake")).unwrap();
}

fn frames_in(parts: usize) -> BTreeMap<String, Vec<u8>> {
    let each = (0..parts).map(|at| (format!("{at}-of-{parts}"), vec![parts as u8; 600 / parts]));
    each.chain([("whole".into(), vec![parts as u8; 600])]).collect()
}

/// Exports on three nodes, cancels before any save, and resumes on two.
fn resumed_on_a_cluster(how: &str) -> BTreeMap<String, Vec<u8>> {
    let scene = braked(how);
    let cluster = StandIn::up(&scene, "--machines 3");
    cluster.json("ana", "submit --nodes 3 --save-every 9999 ./model");
    wait_for("the frames", || {
        cluster.ask("ana", "fetch 1 --out out").output.contains("4 files that are ready").then_some(())
    });
    cluster.ask("ana", "cancel 1").says(0, &[]);
    assert_eq!(cluster.json("ana", "ps 1 --json")["tasks_saved"], 0);
    release(&scene);
    cluster.ask("ana", "resume --nodes 2 1 --out out").complete();
    // This way lists the files by the parts' tables, and asks for excerpts.
    cluster.ask("ana", "fetch 1 --out some --only frames/whole").says(0, &[]);
    assert_eq!(scene.files("some/frames")["whole"], scene.files("out/frames")["whole"]);
    scene.files("out/frames")
}

#[test]
fn the_exports_of_a_list_that_was_given_up_stay_out_of_the_results() {
    assert_eq!(resumed_on_a_cluster("by-nodes"), frames_in(2));
}

#[test]
fn a_choice_that_no_save_has_holds_on_other_nodes() {
    assert_eq!(resumed_on_a_cluster("chosen"), frames_in(3));
}

/// Kills node 0 once all nodes have used the value that its first process proposed, and before any save.
fn after_a_kill(how: &str) -> (Scene, Ended, u64) {
    let scene = braked(how);
    let mut run = scene.start("--nodes 3 --workers 1 --save-every 9999", "./model");
    let first = run.until("all nodes to add", |now| now.tasks_done >= 4).nodes[0].pid();
    signal(first, libc::SIGKILL);
    release(&scene);
    let ended = run.wait();
    (scene, ended, first.into())
}

#[test]
fn a_restarted_node_gets_the_choice_that_the_others_have() {
    let (scene, ended, first) = after_a_kill("process");
    assert_eq!(ended.complete().count("recoveries"), 1);
    assert_eq!(fs::read(scene.path("out/sums")).unwrap(), first.to_le_bytes().repeat(3));
}

#[test]
fn a_proposal_that_differs_after_a_restart_fails_the_run() {
    after_a_kill("proposed").1.failed(1, &["different lists"]);
}

#[test]
fn no_save_has_a_proposals_value_and_lacks_its_task() {
    let scene = braked("workers");
    let mut run = scene.start("--nodes 3 --workers 1 --save-every 9999", "./model");
    let first = run.until("all nodes to have the value", |now| now.tasks_done >= 4).nodes[0].pid();
    fs::create_dir(scene.path("signs/gate")).unwrap();
    signal(first, libc::SIGKILL);
    run.until_recovered(1);
    signal(run.pid(), libc::SIGTERM);
    run.wait().failed(1, &["SIGTERM"]);
    fs::remove_dir(scene.path("signs/gate")).unwrap();
    release(&scene);
    scene.start("--nodes 3 --workers 2", "./model").wait().complete();
    let workers = fs::read(scene.path("out/workers")).unwrap();
    assert_eq!(workers, [workers[0]; 3]);
}
