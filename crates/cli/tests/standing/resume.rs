//! Failed and cancelled runs keep their saves until they are removed, and go on from them.

use std::fs;

use ledgerline_api::package::{Arg, Input, Package};
use ledgerline_api::{Reply, Request, Submission};
use ledgerline_blobs::Blob;
use serde::Deserialize;

use crate::commands::{client, default_options};
use crate::stand_in::StandIn;
use crate::support::{List, Scene, Status, wait_for};

const FREE: u64 = 200;

/// Submits run 1, and waits until it has saved the tasks before the brake. It reads `list.compiled` as an input.
pub fn start(scene: &Scene, cluster: &StandIn, options: &str) -> (List, Status) {
    let list = List::ring(8, 16384, 1000);
    let body = format!("test -s list.jsonl\ncd '{}'\ntest ! -e broken", scene.path("").display());
    scene.script(
        "model",
        &format!("{body}\nwhile test -e gate; do sleep 0.02; done\nexec {}", scene.braked(&list, FREE)),
    );
    assert_eq!(cluster.json("ana", &format!("submit --save-every 0.2 --input list.jsonl {options} ./model")), 1);
    (list, until(cluster, 1, |now| now.tasks_saved >= FREE && now.short_of_copies == 0))
}

pub fn until(cluster: &StandIn, run: u64, wanted: impl Fn(&Status) -> bool) -> Status {
    wait_for("a status", || Status::deserialize(cluster.json("ana", &format!("ps {run} --json"))).ok().filter(&wanted))
}

pub fn machines_with_saves(cluster: &StandIn) -> usize {
    cluster.machines.iter().filter(|machine| machine.dir.join("runs/1").exists()).count()
}

pub fn finish(scene: &Scene, cluster: &StandIn, list: &List) {
    scene.release();
    let ended = cluster.ask("ana", "resume 1 --out out").right(list);
    assert!(ended.count("tasks_executed") <= list.tasks() - FREE, "{}", ended.report);
    wait_for("the saves to go", || (machines_with_saves(cluster) == 0).then_some(()));
}

#[test]
fn a_cancelled_run_goes_on_after_every_agent_has_restarted_and_one_has_lost_its_disk() {
    let scene = Scene::new();
    let mut cluster = StandIn::up(&scene, "--machines 3");
    let (list, before) = start(&scene, &cluster, "--nodes 4");
    cluster.ask("ana", "resume 1").says(0, &["running"]);
    cluster.ask("ana", "cancel 1").says(0, &[]);
    cluster.ask("ben", "resume 1").says(2, &["belongs to ana"]);
    cluster.ask("ana", "resume 1").says(0, &[]);
    assert!(until(&cluster, 1, |now| now.state == "running").tasks_saved >= before.tasks_saved);
    cluster.ask("ana", "cancel 1").says(0, &[]);

    cluster.kill(&[0, 1, 2]);
    fs::remove_dir_all(cluster.machines[2].dir.join("runs")).unwrap();
    (0..3).for_each(|machine| cluster.restart(machine));
    finish(&scene, &cluster, &list);
    cluster.ask("ana", "resume 1").says(2, &["is complete"]);
}

/// Waits until run 1 computes on `nodes` nodes, and has saved more than `saved` tasks.
fn until_resharded(cluster: &StandIn, nodes: usize, saved: u64) -> Status {
    until(cluster, 1, |now| now.state == "running" && now.nodes.len() == nodes && now.tasks_saved > saved)
}

/// How many nodes each machine has, fewest first.
fn spread(status: &Status) -> Vec<usize> {
    let mut machines = Vec::from_iter(status.nodes.iter().map(|node| &node.machine));
    machines.sort();
    let mut counts = Vec::from_iter(machines.chunk_by(|a, b| a == b).map(<[_]>::len));
    counts.sort();
    counts
}

#[test]
fn a_run_cancelled_on_6_nodes_goes_on_with_3_and_then_11_and_redoes_nothing_saved() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 4 --cores 3");
    let (list, on_6) = start(&scene, &cluster, "--nodes 6");
    cluster.ask("ana", "resume 1 --nodes 3").says(2, &["has not ended", "ledgerline cancel 1"]);
    cluster.ask("ana", "cancel 1").says(0, &[]);
    cluster.ask("ana", "resume 1 --nodes 13").says(2, &["could never start", "lower --nodes"]);
    let refused = cluster.json("ana", "ps 1 --json");
    assert_eq!((&refused["state"], &refused["node_count"]), (&"cancelled".into(), &6.into()));

    (0..2).for_each(|_| drop(cluster.ask("ana", "resume 1 --nodes 3").says(0, &[])));
    assert_eq!(cluster.json("ana", "ps 1 --json")["node_count"], 3);
    let on_3 = until_resharded(&cluster, 3, on_6.tasks_saved);
    assert_eq!(spread(&on_3), [1, 1, 1]);
    wait_for("a record without the old nodes", || {
        cluster.ask("ana", "logs 1 --node 3").code.eq(&Some(2)).then_some(())
    });
    // The queue has the room of the other three back.
    assert_eq!(cluster.json("ana", "submit --nodes 9 --input list.jsonl ./model"), 2);
    until(&cluster, 2, |now| now.state == "running");
    cluster.ask("ana", "cancel 1").says(0, &[]);
    cluster.ask("ana", "resume 1 --nodes 11").says(0, &["queued"]);
    cluster.ask("ana", "cancel 2").says(0, &[]);

    let on_11 = until_resharded(&cluster, 11, on_3.tasks_saved);
    assert_eq!(spread(&on_11), [2, 3, 3, 3]);
    cluster.ask("ana", "logs 1 --node 10").says(0, &[]);
    scene.release();
    let ended = cluster.ask("ana", "wait 1 --out out").right(&list);
    // Lines are committed once a second, so only an ended run's log is sure to be whole.
    cluster.ask("ana", "logs 1").says(0, &["3 nodes in place of 6", "11 nodes in place of 3"]);
    assert_eq!((ended.count("nodes"), ended.count("recoveries")), (11, 0));
    assert!(ended.count("tasks_executed") <= list.tasks() - on_3.tasks_saved, "{}", ended.report);
}

#[test]
fn a_reshard_outlasts_the_loss_of_the_leaders_machine_with_its_disk() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 4 --cores 4");
    let (list, before) = start(&scene, &cluster, "--nodes 6");
    cluster.ask("ana", "cancel 1").says(0, &[]);
    // Node processes wait at their start while this folder exists, so the reshard can't commit before the loss.
    fs::create_dir(scene.path("gate")).unwrap();
    cluster.ask("ana", "resume 1 --nodes 9").says(0, &[]);
    until(&cluster, 1, |now| now.nodes.len() == 9 && now.nodes.iter().all(|node| node.pid.is_some()));
    let lost = cluster.leader();
    cluster.kill(&[lost]);
    fs::remove_dir_all(cluster.machines[lost].dir.join("runs")).unwrap();
    fs::remove_dir(scene.path("gate")).unwrap();
    until_resharded(&cluster, 9, before.tasks_saved);
    scene.release();
    let ended = cluster.ask("ana", "wait 1 --out out").right(&list);
    assert_eq!(ended.count("nodes"), 9);
    assert!(ended.count("tasks_executed") <= list.tasks() - before.tasks_saved, "{}", ended.report);
}

#[test]
fn a_run_cancelled_before_its_first_save_gets_the_machines_of_a_new_run() {
    let (scene, list) = (Scene::new(), List::ring(8, 64, 100));
    let cluster = StandIn::up(&scene, "--machines 3 --cores 3");
    scene.model("model", &list, 0, "");
    assert_eq!(cluster.json("ana", "submit --nodes 3 --save-every 3600 ./model"), 1);
    until(&cluster, 1, |now| now.state == "running");
    for (nodes, even) in [(9, [3, 3, 3]), (3, [1, 1, 1])] {
        cluster.ask("ana", "cancel 1").says(0, &[]);
        cluster.ask("ana", &format!("resume 1 --nodes {nodes}")).says(0, &[]);
        until(&cluster, 1, |now| {
            let computing = Status { nodes: now.nodes.iter().take(nodes).cloned().collect(), ..now.clone() };
            now.state == "running" && spread(&computing) == even
        });
    }
    fs::remove_dir(scene.path("model.d/brake")).unwrap();
    assert_eq!(cluster.ask("ana", "wait 1 --out out").right(&list).count("nodes"), 3);
}

#[test]
fn a_run_stops_at_its_time_limit_even_if_it_never_began_and_goes_on_from_its_saves() {
    let (scene, list) = (Scene::new(), List::ring(8, 64, 100));
    let cluster = StandIn::up(&scene, "--machines 2");
    cluster.ask("ana", "submit --nodes 2 --time-limit 0.5 --wait sleep 9999").says(1, &["--time-limit of 0.5 s"]);
    scene.model("model", &list, 0, "");
    let stopped = cluster.ask("ana", "submit --nodes 2 --time-limit 32 --save-every 0.1 --wait ./model");
    stopped.says(1, &["--time-limit of 32 s", "ledgerline resume 2"]);
    let saved = until(&cluster, 2, |_| true).tasks_saved;
    assert!(saved > 0);
    fs::remove_dir(scene.path("model.d/brake")).unwrap();
    assert!(cluster.ask("ana", "resume 2 --out out").right(&list).count("tasks_executed") <= list.tasks() - saved);
}

#[test]
fn a_run_that_failed_on_a_passing_error_goes_on() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 3");
    let (list, status) = start(&scene, &cluster, "--nodes 3");
    fs::write(scene.path("broken"), "").unwrap();
    crate::support::signal(status.nodes[1].pid(), libc::SIGKILL);
    cluster.ask("ana", "wait 1").says(1, &["ledgerline resume 1"]);
    fs::remove_file(scene.path("broken")).unwrap();
    finish(&scene, &cluster, &list);
}

#[test]
fn a_run_that_failed_on_a_stall_goes_on_once_its_machines_are_back() {
    let scene = Scene::new();
    let mut cluster = StandIn::up(&scene, "--machines 5 --voters 5");
    wait_for("five voters", || (cluster.count_machines("voter") == 5).then_some(()));
    let (list, status) = start(&scene, &cluster, "--nodes 5 --stall-timeout 2");
    let machine =
        |node: usize| cluster.machines.iter().position(|it| Some(&it.name) == status.nodes[node].machine.as_ref());
    let lost = [0, status.nodes[0].backups[0]].map(|node| machine(node).unwrap());
    cluster.kill(&lost);
    cluster.ask("ana", "wait 1").says(3, &[]);
    lost.into_iter().for_each(|machine| cluster.restart(machine));
    wait_for("the machines to be back", || (cluster.count_machines("up") == 5).then_some(()));
    finish(&scene, &cluster, &list);
}

#[test]
fn a_stopped_runs_saves_outlast_the_queue_and_a_drain_and_go_with_rm() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 4 --cores 1");
    let (_, status) = start(&scene, &cluster, "--nodes 2");
    cluster.ask("ana", "cancel 1").says(0, &[]);
    let [first, second] = [0, 1].map(|node| status.nodes[node].machine.clone().unwrap());

    assert_eq!(cluster.json("ana", "submit --nodes 4 --input list.jsonl ./model"), 2);
    until(&cluster, 2, |now| now.state == "running");
    cluster.ask("ana", "resume 1").says(0, &["queued"]);
    cluster.ask("ana", "cancel 1 2").says(0, &[]);
    cluster.ask("ana", "rm 2").says(0, &[]);

    cluster.ask("admin", &format!("cluster drain {first}")).says(0, &[]);
    cluster.ask("admin", &format!("cluster drain {second}")).says(0, &[]);
    assert_eq!(machines_with_saves(&cluster), 4);
    cluster.ask("ana", "rm 1").says(0, &[]);
    wait_for("the saves to go", || (machines_with_saves(&cluster) == 0).then_some(()));
}

#[test]
fn fetching_a_cancelled_run_keeps_the_folders_results_which_name_their_inputs() {
    let (scene, list) = (Scene::new(), List::ring(3, 64, 2));
    let cluster = StandIn::up(&scene, "--machines 2");
    let tasks = scene.tasks(&list);
    cluster.ask("ana", &format!("submit --nodes 2 --dump --wait {tasks}")).says(0, &[]);
    let made = &cluster.ask("ben", "fetch 1 --out out").exact(&list).report["provenance"];
    assert_eq!(made["inputs"][0]["blake3"], blake3::hash(list.text().as_bytes()).to_string());
    assert_eq!(made["release"], env!("CARGO_PKG_VERSION"));
    let before = scene.files("out");
    cluster.ask("ana", &format!("submit --nodes 99 --out out {tasks}")).says(2, &["could never start"]);
    assert!(scene.files("out") == before);

    cluster.json("ana", "submit --nodes 2 sleep 9999");
    cluster.ask("ana", "cancel 2").says(0, &[]);
    cluster.ask("ana", "fetch 2 --out out").failed(1, &["cancelled"]).says(1, &["out/ledgerline-previous"]);
    assert!(scene.files("out/ledgerline-previous") == before);
}

#[tokio::test]
async fn a_task_list_from_before_an_upgrade_runs_under_the_new_command_and_a_flood_says_why_it_can_not() {
    let (scene, list) = (Scene::new(), List::ring(3, 64, 2));
    let cluster = StandIn::up(&scene, "--machines 2");
    scene.braked(&list, 0);
    scene.script("old-command", "exit 9");
    let (mut client, agent, mut files) = (client(&scene, &cluster), cluster.machines[0].address, Vec::new());
    for path in ["old-command", "list.compiled"].map(|name| scene.path(name)) {
        let blob = Blob::of_file(&path).unwrap();
        ledgerline_blobs::put(client.dialer(), agent, &path, blob).await.unwrap();
        files.push(Input { path, blob, shared: false, modified: None, mode: None });
    }
    for name in ["tasks", "flood"] {
        let args = ["program", name, "--", "list.compiled"].map(|word| Arg::Text(word.into())).into();
        // A package that the first release stored has no provenance.
        let (folder, env, provenance) = (scene.path(""), Vec::new(), Default::default());
        let package = Package {
            files: files.clone(),
            args,
            folder,
            env,
            python: None,
            provenance,
            folders: Default::default(),
            chunk_files: None,
            protocol: None,
            pythons: None,
        };
        let submission = Submission {
            priority: Default::default(),
            token: name.into(),
            name: name.into(),
            options: default_options(),
            package,
            store: None,
            sources: vec![agent],
        };
        assert!(matches!(client.call(&Request::Submit(submission.into())).await, Ok(Reply::Submitted(_))));
    }
    cluster.ask("ana", "wait 1 --out out").exact(&list);
    let why = ["release 0.1.0", "neither continue those saves nor recompute"];
    cluster.ask("ana", "wait 2").says(1, &why);
    cluster.ask("ana", "resume 2").says(2, &why);
}
