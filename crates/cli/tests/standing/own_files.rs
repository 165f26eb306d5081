//! A user's program may write files of its own. So a process that is not to run its tasks, or may be dismissed, never starts it.

use std::fs;

use crate::resume::until;
use crate::stand_in::StandIn;
use crate::support::{List, Scene, signal, wait_for};

/// Submits a braked program that notes each of its starts.
fn submit(scene: &Scene, cluster: &StandIn, nodes: usize) {
    let (list, starts) = (List::ring(nodes, 64, 2000), scene.path("starts"));
    scene.model("model", &list, 30, &format!("echo >> '{}'", starts.display()));
    cluster.json("ana", &format!("submit --nodes {nodes} --save-every 0.2 --output {} ./model", starts.display()));
}

fn starts(scene: &Scene) -> usize {
    fs::read(scene.path("starts")).unwrap().len()
}

#[test]
fn a_keeper_does_not_start_the_program() {
    let scene = Scene::new();
    let cluster = StandIn::founded(&scene, 3, "--cores 1");
    submit(&scene, &cluster, 1);
    let saved = until(&cluster, 1, |now| now.tasks_saved > 0);
    assert_eq!((saved.nodes.len(), starts(&scene)), (2, 1));
}

#[test]
fn a_program_gets_no_understudies() {
    let scene = Scene::new();
    let cluster = StandIn::founded(&scene, 3, "--cores 1 --silence 12");
    submit(&scene, &cluster, 3);
    let before = until(&cluster, 1, |now| now.tasks_saved > 0);
    let late = &cluster.machines[(cluster.leader() + 1) % 3];
    let nodes = before.nodes.iter().filter(|node| node.machine.as_ref() == Some(&late.name));
    nodes.filter_map(|node| node.pid).chain([late.pid]).for_each(|pid| signal(pid, libc::SIGSTOP));
    let log = wait_for("the loss", || Some(cluster.ask("ana", "logs 1").output).filter(|it| it.contains("is lost")));
    assert!(!log.contains("understudies"), "{log}");
}
