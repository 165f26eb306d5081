//! Runs of fewer nodes than copies.

use std::collections::BTreeSet;
use std::fs;

use crate::resume::{start, until};
use crate::stand_in::StandIn;
use crate::support::{List, Scene, Status, wait_for};

#[test]
fn a_run_of_fewer_nodes_than_copies_outlasts_the_loss_of_all_its_nodes_machines() {
    for (nodes, copies) in [(1, 2), (2, 3)] {
        let scene = Scene::new();
        let cluster = StandIn::up(&scene, "--machines 5 --voters 5 --cores 1");
        wait_for("five voters", || (cluster.count_machines("voter") == 5).then_some(()));
        let (list, before) = start(&scene, &cluster, &format!("--nodes {nodes} --copies {copies} --stall-timeout 20"));
        let index = |name: &Option<String>| cluster.machines.iter().position(|it| Some(&it.name) == name.as_ref());
        let lost = Vec::from_iter(before.nodes[..nodes].iter().filter_map(|node| index(&node.machine)));
        cluster.kill(&lost);
        lost.iter().for_each(|&machine| fs::remove_dir_all(cluster.machines[machine].dir.join("runs")).unwrap());
        scene.release();
        cluster.ask("ana", "wait 1 --out out").right(&list);
    }
}

#[test]
fn a_drain_moves_a_run_of_one_node() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 3");
    let (list, before) = start(&scene, &cluster, "--nodes 1");
    let home = before.nodes[0].machine.clone();
    cluster.ask("admin", &format!("cluster drain {}", home.as_ref().unwrap())).says(0, &[]);
    assert!(until(&cluster, 1, |now| now.short_of_copies == 0).nodes.iter().all(|node| node.machine != home));
    scene.release();
    cluster.ask("ana", "wait 1 --out out").right(&list);
}

#[test]
fn a_run_with_three_copies_follows_the_cluster_down_to_two_machines_and_back() {
    let (scene, list) = (Scene::new(), List::ring(2, 64, 1000));
    let mut cluster = StandIn::founded(&scene, 3, "--cores 2");
    scene.model("model", &list, 10, "");
    cluster.json("ana", "submit --nodes 2 --copies 3 --save-every 0.2 ./model");
    until(&cluster, 1, |now| now.tasks_saved >= 10);
    let lost = (cluster.leader() + 1) % 3;
    cluster.kill(&[lost]);
    fs::remove_dir_all(&cluster.machines[lost].dir).unwrap();
    wait_for("its loss", || (cluster.count_machines("up") == 2).then_some(()));
    cluster.ask("admin", &format!("cluster leave m{lost}")).says(0, &[]);
    let done = cluster.json("ana", "ps 1 --json")["tasks_done"].as_u64().unwrap();
    until(&cluster, 1, |now| now.tasks_saved > done + 4 && now.short_of_copies == 0);

    cluster.restart(lost);
    let machines = |now: &Status| BTreeSet::from_iter(now.nodes.iter().flat_map(|node| node.machine.clone())).len();
    let spread = until(&cluster, 1, |now| machines(now) == 3 && now.short_of_copies == 0);
    assert!(spread.nodes.iter().all(|node| node.backups.len() == 2));
    fs::remove_dir(scene.path("model.d/brake")).unwrap();
    cluster.ask("ana", "wait 1 --out out").right(&list);
}
