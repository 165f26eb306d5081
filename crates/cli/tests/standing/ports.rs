//! Machines with only a few ports for nodes.

use std::net::{SocketAddr, TcpListener};
use std::ops::RangeInclusive;

use ledgerline_wire::Reserved;

use crate::repair::{destroy, until_logged};
use crate::resume::{finish, start, until};
use crate::stand_in::StandIn;
use crate::support::{List, Node, Scene, Status, wait_for};

/// Machines with these many ports, and half as many cores.
fn with_ports<'a>(scene: &'a Scene, counts: &[u16]) -> (StandIn<'a>, Vec<Reserved>) {
    with_ports_and_cores(scene, counts, |ports| ports / 2)
}

fn with_ports_and_cores<'a>(scene: &'a Scene, counts: &[u16], cores: fn(u16) -> u16) -> (StandIn<'a>, Vec<Reserved>) {
    let all: u16 = counts.iter().sum();
    let reserve =
        |first: u16| (first..first + all).map(|port| Reserved::new(([127, 0, 0, 1], port).into()).ok()).collect();
    let ports: Vec<Reserved> = (7000..9000).step_by(all.into()).find_map(reserve).unwrap();
    let (mut cluster, mut first) = (StandIn::founding(scene, counts.len(), ""), ports[0].address.port());
    for (machine, count) in counts.iter().enumerate() {
        let words = [format!("--node-ports={first}-{}", first + count - 1), format!("--cores={}", cores(*count))];
        cluster.machines[machine].command.extend(words);
        cluster.restart(machine);
        first += count;
    }
    cluster.until_whole(counts.len());
    (cluster, ports)
}

#[test]
fn runs_whose_copies_find_no_port_do_not_wait() {
    let (scene, list) = (Scene::new(), List::ring(1, 64, 1000));
    let (cluster, _ports) = with_ports(&scene, &[4; 3]);
    scene.model("model", &list, 10, "");
    (0..6).for_each(|_| _ = cluster.json("ana", "submit --nodes 1 --copies 3 --save-every 0.2 ./model"));
    (1..=6).for_each(|run| _ = until(&cluster, run, |now| now.tasks_saved >= 10 && now.short_of_copies == 0));
    std::fs::remove_dir(scene.path("model.d/brake")).unwrap();
    (1..=6).for_each(|run| _ = cluster.ask("ana", &format!("wait {run} --out out")).right(&list));
}

#[test]
fn nodes_that_find_no_port_are_reached_at_their_agents() {
    let scene = Scene::new();
    let (cluster, ports) = with_ports_and_cores(&scene, &[2; 3], |ports| ports);
    let (list, _) = start(&scene, &cluster, "--nodes 6 --stall-timeout 30");
    cluster.kill(&[(cluster.leader() + 1) % 3]);
    let is_back = |now: &Status| now.recoveries > 0 && now.short_of_copies == 0;
    let now = until(&cluster, 1, |now| is_back(now) || now.state == "failed");
    assert_eq!(now.state, "running");
    let count = |among: &[SocketAddr]| {
        now.nodes.iter().filter(|node| among.contains(&node.address.as_ref().unwrap().parse().unwrap())).count()
    };
    assert_eq!(count(&Vec::from_iter(ports.iter().map(|port| port.address))), 4);
    assert_eq!(count(&Vec::from_iter(cluster.machines.iter().map(|machine| machine.address))), 2);
    scene.release();
    cluster.ask("ana", "wait 1 --out out").right(&list);
}

#[test]
fn a_save_is_copied_and_resumed_though_another_program_has_all_the_ports() {
    let scene = Scene::new();
    let (mut cluster, ports) = with_ports(&scene, &[4; 5]);
    let (list, saved) = start(&scene, &cluster, "--nodes 2");
    cluster.ask("ana", "cancel 1").says(0, &[]);
    let take = |port: &Reserved| wait_for("a port", || TcpListener::bind(port.address).ok());
    let _taken = Vec::from_iter(ports.iter().map(take));
    let machine_of = |node: &Node| cluster.machines.iter().position(|it| node.machine.as_ref() == Some(&it.name));
    let holders = Vec::from_iter(saved.nodes.iter().flat_map(machine_of));
    destroy(&cluster, holders[0]);
    let has_ended = |log: &String| log.contains("run 1 are copied") || log.contains("gave up copying");
    let log = wait_for("the repair's end", || Some(cluster.logged()).filter(has_ended));
    assert!(log.contains("the saves of run 1 are copied"), "{log}");
    destroy(&cluster, holders[1]);
    finish(&scene, &cluster, &list);
}

#[test]
fn repairs_that_do_not_fit_the_ports_together_all_end() {
    let (scene, list) = (Scene::new(), List::ring(6, 64, 1000));
    let (mut cluster, _ports) = with_ports(&scene, &[4; 3]);
    scene.model("model", &list, 0, "");
    for run in 1..=4 {
        cluster.json("ana", "submit --nodes 6 --save-every 0.2 --stall-timeout 3600 ./model");
        until(&cluster, run, |now| now.tasks_saved > 0 && now.short_of_copies == 0);
        cluster.ask("ana", &format!("cancel {run}")).says(0, &[]);
    }
    cluster.kill(&[(cluster.leader() + 1) % 3]);
    (1..=4).for_each(|run| until_logged(&mut cluster, &format!("the saves of run {run} are copied")));
    wait_for("all copies", || (cluster.json("ana", "cluster status --json")["short_of_copies"] == 0).then_some(()));
}

/// Submits runs that each hold two ports for many minutes.
fn hold_ports(scene: &Scene, cluster: &StandIn, runs: RangeInclusive<u64>) {
    for run in runs {
        scene.model(&format!("held{run}"), &List::ring(1, 64, 1000), 0, "");
        assert_eq!(cluster.json("ana", &format!("submit --nodes 1 --save-every 0.2 ./held{run}")), run);
    }
}

#[test]
fn a_run_with_three_copies_is_not_starved_by_later_ones() {
    let (scene, list) = (Scene::new(), List::ring(1, 64, 5));
    let (cluster, _ports) = with_ports(&scene, &[4; 3]);
    hold_ports(&scene, &cluster, 1..=3);
    (1..=3).for_each(|run| _ = until(&cluster, run, |now| now.state == "running"));
    scene.model("model", &list, u64::MAX, "");
    cluster.json("ana", "submit --nodes 1 --copies 3 ./model");
    hold_ports(&scene, &cluster, 5..=6);
    cluster.ask("ana", "cancel 1").says(0, &[]);
    cluster.ask("ana", "wait 4 --out out").right(&list);
}

#[test]
fn a_repair_ends_beside_runs_that_hold_ports() {
    let scene = Scene::new();
    let (mut cluster, _ports) = with_ports(&scene, &[4; 3]);
    hold_ports(&scene, &cluster, 1..=1);
    let saved = until(&cluster, 1, |now| now.tasks_saved > 0 && now.short_of_copies == 0);
    cluster.ask("ana", "cancel 1").says(0, &[]);
    hold_ports(&scene, &cluster, 2..=3);
    (2..=3).for_each(|run| _ = until(&cluster, run, |now| now.state == "running"));
    cluster.kill(&[cluster.machines.iter().position(|it| saved.nodes[0].machine.as_ref() == Some(&it.name)).unwrap()]);
    until_logged(&mut cluster, "the saves of run 1 are copied");
}

#[test]
fn runs_of_one_node_start_on_unequal_machines() {
    let scene = Scene::new();
    let (cluster, _ports) = with_ports(&scene, &[16, 4]);
    hold_ports(&scene, &cluster, 1..=3);
    (1..=3).for_each(|run| _ = until(&cluster, run, |now| now.tasks_saved > 0));
}

#[test]
fn a_hopeless_repair_holds_up_no_run() {
    let (scene, list) = (Scene::new(), List::ring(4, 64, 5));
    let (mut cluster, _ports) = with_ports(&scene, &[4; 5]);
    scene.model("old", &List::ring(10, 64, 1000), 100, "");
    cluster.json("ana", "submit --nodes 10 --save-every 0.2 --stall-timeout 3600 ./old");
    let saved = until(&cluster, 1, |now| now.tasks_saved >= 100 && now.short_of_copies == 0);
    cluster.ask("ana", "cancel 1").says(0, &[]);
    let machine_of =
        |node: usize| cluster.machines.iter().position(|it| saved.nodes[node].machine.as_ref() == Some(&it.name));
    cluster.kill(&[0, saved.nodes[0].backups[0]].map(|node| machine_of(node).unwrap()));
    until_logged(&mut cluster, "copying the saves of run 1");
    scene.model("model", &list, u64::MAX, "");
    cluster.ask("ana", "submit --nodes 4 --out out ./model").right(&list);
}

#[test]
fn repairs_that_fit_do_not_wait_behind_a_wide_one() {
    let scene = Scene::new();
    let (mut cluster, _ports) = with_ports(&scene, &[4; 3]);
    scene.model("model", &List::ring(6, 64, 1000), 20, "");
    // Repairs come in a random order, so there are several of each kind. The last run goes on, and keeps three ports.
    for (run, nodes) in (1..).zip([6, 6, 6, 5, 5, 5, 3]) {
        cluster.json("ana", &format!("submit --nodes {nodes} --save-every 0.2 ./model"));
        until(&cluster, run, |now| now.tasks_saved > 0 && now.short_of_copies == 0);
        if run < 7 {
            cluster.ask("ana", &format!("cancel {run}")).says(0, &[]);
        }
    }
    cluster.kill(&[(cluster.leader() + 1) % 3]);
    (4..=6).for_each(|run| until_logged(&mut cluster, &format!("the saves of run {run} are copied")));
}

#[test]
fn a_wide_repair_neither_waits_for_a_run_nor_holds_one_up() {
    let (scene, list) = (Scene::new(), List::ring(2, 64, 5));
    let (mut cluster, _ports) = with_ports_and_cores(&scene, &[5; 3], |_| 3);
    scene.model("wide", &List::ring(9, 64, 1000), 20, "");
    cluster.json("ana", "submit --nodes 9 --save-every 0.2 ./wide");
    until(&cluster, 1, |now| now.tasks_saved > 0 && now.short_of_copies == 0);
    cluster.ask("ana", "cancel 1").says(0, &[]);
    hold_ports(&scene, &cluster, 2..=2);
    until(&cluster, 2, |now| now.state == "running");
    cluster.kill(&[(cluster.leader() + 1) % 3]);
    wait_for("the loss", || (cluster.count_machines("up") == 2).then_some(()));
    scene.model("model", &list, u64::MAX, "");
    cluster.ask("ana", "submit --nodes 2 --out out ./model").right(&list);
    until_logged(&mut cluster, "the saves of run 1 are copied");
}
