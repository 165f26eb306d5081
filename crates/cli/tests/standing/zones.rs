//! Zones: copies and votes lie in different ones, so that a whole zone may go.

use std::collections::BTreeSet;
use std::fs;

use serde_json::Value;

use crate::copies::{holders, parts};
use crate::stand_in::StandIn;
use crate::support::{List, Scene, wait_for};

/// Agents that have yet to be started, with the zone of each. They need only the first to join.
fn in_zones<'a>(scene: &'a Scene, zones: &str) -> StandIn<'a> {
    let mut cluster = StandIn::founding(scene, zones.len(), "--cores=1 --replace-voter 1");
    let join = cluster.machines[0].address.to_string();
    for (machine, zone) in cluster.machines.iter_mut().zip(zones.chars()) {
        let at = machine.command.iter().position(|word| word == "--join").unwrap();
        machine.command[at + 1].clone_from(&join);
        machine.command.push(format!("--zone={zone}"));
    }
    cluster
}

fn status(cluster: &StandIn) -> Value {
    cluster.json("admin", "cluster status --json")
}

fn until_any_may_go(cluster: &StandIn, machines: usize) {
    wait_for("all machines", || (cluster.count_machines("up") == machines).then_some(()));
    let is_safe = |status: Value| status["any_zone_may_go"] == true && status["short_of_copies"] == 0;
    wait_for("any zone to be dispensable", || is_safe(status(cluster)).then_some(()));
}

fn destroy(cluster: &StandIn, machines: &[usize]) {
    cluster.kill(machines);
    machines.iter().for_each(|&machine| fs::remove_dir_all(&cluster.machines[machine].dir).unwrap());
}

/// Leaves run 1 complete, run 2 cancelled with a save, and run 3 under way with one.
fn submit_three(scene: &Scene, cluster: &StandIn, list: &List, nodes: usize) {
    scene.model("done", list, u64::MAX, "");
    scene.model("held", list, 40, "");
    cluster.ask("ana", &format!("submit --nodes {nodes} --wait ./done")).says(0, &[]);
    for run in [2, 3] {
        cluster.json("ana", &format!("submit --nodes {nodes} --save-every 0.2 ./held"));
        wait_for("a save", || (cluster.json("ana", &format!("ps {run} --json"))["tasks_saved"] != 0).then_some(()));
        if run == 2 {
            cluster.ask("ana", "cancel 2").says(0, &[]);
        }
    }
}

fn finish_three(scene: &Scene, cluster: &StandIn, list: &List) {
    fs::remove_dir(scene.path("held.d/brake")).unwrap();
    cluster.ask("ana", "wait 3 --out out").right_on_any_nodes(list);
    cluster.ask("ana", "resume --nodes 2 2").says(0, &[]);
    cluster.ask("ana", "wait 2 --out out").right_on_any_nodes(list);
    cluster.ask("ana", "fetch 1 --out out").right_on_any_nodes(list);
}

#[test]
fn runs_saves_results_and_the_registry_outlast_the_zone_of_the_first_five_machines() {
    let (scene, list) = (Scene::new(), List::ring(9, 4096, 200));
    let mut cluster = in_zones(&scene, "aaaaabbcc");
    (0..9).for_each(|machine| cluster.restart(machine));
    until_any_may_go(&cluster, 9);
    submit_three(&scene, &cluster, &list, 9);
    until_any_may_go(&cluster, 9);
    cluster.ask("ana", "cluster status").says(0, &["any one zone may go"]);
    destroy(&cluster, &[0, 1, 2, 3, 4]);
    finish_three(&scene, &cluster, &list);
    for part in parts(&cluster) {
        let zones = || BTreeSet::from_iter(holders(&cluster, &part).into_iter().map(|machine| machine >= 7));
        wait_for("a copy in each zone that is left", || (zones().len() == 2).then_some(()));
    }
}

#[test]
fn zones_that_join_late_get_copies_of_everything_and_votes() {
    let (scene, list) = (Scene::new(), List::ring(4, 4096, 400));
    let mut cluster = in_zones(&scene, "aaaabc");
    (0..4).for_each(|machine| cluster.restart(machine));
    wait_for("the first zone", || (cluster.count_machines("up") == 4).then_some(()));
    submit_three(&scene, &cluster, &list, 4);
    cluster.ask("ana", "cluster status").says(0, &["zone a is needed for the registry's majority"]);
    (4..6).for_each(|machine| cluster.restart(machine));
    until_any_may_go(&cluster, 6);
    assert_eq!(cluster.json("ana", "ps 3 --json")["recoveries"], 0);
    destroy(&cluster, &[0, 1, 2, 3]);
    finish_three(&scene, &cluster, &list);
}

#[test]
fn small_runs_start_in_two_zones_and_restart_no_node() {
    let (scene, list) = (Scene::new(), List::ring(2, 4096, 5000));
    let mut cluster = in_zones(&scene, "aaaaaab");
    // The queue prefers the machines with the most room.
    let words = cluster.machines[..6].iter_mut().flat_map(|it| &mut it.command);
    words.filter(|word| *word == "--cores=1").for_each(|cores| *cores = "--cores=4".into());
    (0..7).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(5);
    scene.model("held", &list, 0, "");
    for run in 1..=4 {
        cluster.json("ana", "submit --nodes 2 ./held");
        let show = || cluster.json("ana", &format!("ps {run} --json"));
        let shown = wait_for("its start", || Some(show()).filter(|it| it["state"] == "running"));
        let nodes = shown["nodes"].as_array().unwrap();
        assert!(nodes.iter().all(|it| it["incarnation"] == 0) && nodes[1]["machine"] == "m6", "{shown}");
        cluster.ask("ana", &format!("cancel {run}")).says(0, &[]);
    }
}

#[test]
fn a_sole_voter_without_a_zone_is_not_said_to_be_dispensable() {
    let scene = Scene::new();
    let mut cluster = in_zones(&scene, "abc");
    assert_eq!(cluster.machines[0].command.pop().unwrap(), "--zone=a");
    cluster.machines[1..].iter_mut().for_each(|worker| worker.command.push("--no-vote".into()));
    (0..3).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(1);
    let shown = wait_for("the head", || Some(status(&cluster)).filter(|it| it["machines"][0]["up"] == true));
    assert_eq!(shown["machines"][0]["leader"], true);
    assert!(!shown["any_zone_may_go"].as_bool().unwrap());
}
