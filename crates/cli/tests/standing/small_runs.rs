//! Runs of fewer nodes than copies.

use std::fs;

use crate::resume::{start, until};
use crate::stand_in::StandIn;
use crate::support::{Scene, wait_for};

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
