//! A copy counts only with proof. At a count of 0, and once a drain or a leave returns, a machine may be destroyed.

use std::fs;
use std::path::PathBuf;

use serde_json::Value;

use crate::repair::{cancel_on_five, destroy, until_logged, until_safe};
use crate::resume::{finish, start, until};
use crate::stand_in::StandIn;
use crate::support::{List, Run, Scene, signal, wait_for};

fn machine(cluster: &StandIn, number: usize) -> Value {
    let view = cluster.json("admin", "cluster status --json");
    let name = &*cluster.machines[number].name;
    view["machines"].as_array().unwrap().iter().find(|it| it["name"] == name).cloned().unwrap_or_default()
}

#[test]
fn a_running_runs_save_is_short_as_soon_as_one_of_its_machines_is_shown_as_down() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 3 --silence 3000");
    start(&scene, &cluster, "--nodes 3");
    cluster.kill(&[(cluster.leader() + 1) % 3]);
    wait_for("the loss", || (cluster.count_machines("up") == 2).then_some(()));
    assert_eq!(until(&cluster, 1, |_| true).short_of_copies, 2);
}

#[test]
fn a_new_leader_reads_every_stopped_runs_save_before_it_counts_it() {
    let scene = Scene::new();
    let mut cluster = StandIn::up(&scene, "--machines 5 --cores 1 --silence 3000");
    wait_for("five voters", || (cluster.count_machines("voter") == 5).then_some(()));
    let (list, status) = start(&scene, &cluster, "--nodes 2");
    cluster.ask("ana", "cancel 1").says(0, &[]);
    until_safe(&cluster, 5);
    let leader = cluster.leader();
    let has_node =
        |it: &usize| status.nodes.iter().any(|node| node.machine.as_ref() == Some(&cluster.machines[*it].name));
    let mut holders = Vec::from_iter((0..5).filter(has_node));
    holders.sort_by_key(|&machine| machine == leader);
    let folder = cluster.machines[holders[0]].dir.join("runs/1");
    let files = walkdir::WalkDir::new(folder).into_iter().flatten().map(walkdir::DirEntry::into_path);
    files.filter(|file| file.extension() == Some("tiles".as_ref())).for_each(|file| fs::write(file, "").unwrap());
    // No agent starts anew, and none is lost.
    signal(cluster.machines[leader].pid, libc::SIGSTOP);
    wait_for("another leader", || (cluster.leader() != leader).then_some(()));
    signal(cluster.machines[leader].pid, libc::SIGCONT);
    until_safe(&cluster, 5);
    destroy(&cluster, holders[1]);
    cluster.restart(holders[1]);
    finish(&scene, &cluster, &list);
}

/// Keeps all machines but the `holders` from taking run 1's save, until these files are removed.
fn block_others(cluster: &StandIn, holders: &[usize]) -> Vec<PathBuf> {
    let others = (0..5).filter(|machine| !holders.contains(machine)).map(|it| cluster.machines[it].dir.join("runs"));
    others
        .map(|runs| {
            fs::create_dir_all(&runs).and_then(|()| fs::write(runs.join("1"), "")).map(|()| runs.join("1")).unwrap()
        })
        .collect()
}

#[test]
fn machines_that_fall_silent_while_they_leave_are_not_forgotten_with_the_last_copies() {
    let scene = Scene::new();
    let (mut cluster, list, holders) = cancel_on_five(&scene, "--nodes 2 --stall-timeout 600");
    let blocks = block_others(&cluster, &holders);
    let leave = |it: &usize| Run::start(&scene, cluster.command("admin", &format!("cluster leave m{it}")));
    let leaves = Vec::from_iter(holders.iter().map(leave));
    let is_leaving = |it: &usize| {
        let machine = machine(&cluster, *it);
        machine["standing"] == "leaving" && machine["voter"] == false && machine["leader"] == false
    };
    wait_for("their votes to move", || holders.iter().all(is_leaving).then_some(()));
    holders.iter().for_each(|&it| signal(cluster.machines[it].pid, libc::SIGSTOP));
    wait_for("their silence", || (cluster.count_machines("up") == 3).then_some(()));
    // The leader looks at its leavers in every tick, and takes many ticks to give up a further machine.
    let losses = |cluster: &mut StandIn| cluster.logged().matches(" is lost").count();
    let (leader, before) = (cluster.leader(), losses(&mut cluster));
    let further = (0..5).find(|it| !holders.contains(it) && *it != leader).unwrap();
    signal(cluster.machines[further].pid, libc::SIGSTOP);
    wait_for("its loss", || (losses(&mut cluster) > before).then_some(()));
    signal(cluster.machines[further].pid, libc::SIGCONT);
    wait_for("its return", || (cluster.count_machines("up") == 3).then_some(()));
    assert!(holders.iter().all(|&it| machine(&cluster, it)["needed_for"].as_str().unwrap().contains("save of run 1")));
    blocks.iter().for_each(|block| fs::remove_file(block).unwrap());
    holders.iter().for_each(|&it| signal(cluster.machines[it].pid, libc::SIGCONT));
    leaves.into_iter().for_each(|leave| _ = leave.wait().says(0, &["has left"]));
    holders.iter().for_each(|&it| _ = fs::remove_dir_all(&cluster.machines[it].dir));
    finish(&scene, &cluster, &list);
}

#[test]
fn a_machine_with_any_folder_of_a_save_that_is_short_is_not_empty_unless_it_is_gone_for_good() {
    let scene = Scene::new();
    let (mut cluster, _, holders) = cancel_on_five(&scene, "--nodes 2 --stall-timeout 2");
    let spare = (0..5).find(|machine| !holders.contains(machine)).unwrap();
    cluster.ask("admin", &format!("cluster drain m{spare}")).says(0, &["is empty"]);
    // The record names no folder that a node has left behind.
    cluster.kill(&[spare]);
    fs::create_dir_all(cluster.machines[spare].dir.join("runs/1/node-0")).unwrap();
    cluster.kill(&holders);
    holders.iter().for_each(|&it| fs::remove_dir_all(cluster.machines[it].dir.join("runs")).unwrap());
    holders.iter().chain([&spare]).for_each(|&it| cluster.restart(it));
    until_logged(&mut cluster, "gave up copying the saves of run 1");
    wait_for("all machines", || (cluster.count_machines("up") == 5).then_some(()));
    let needed_for = |cluster: &StandIn| machine(cluster, spare)["needed_for"].as_str().map(String::from);
    assert!(needed_for(&cluster).unwrap().contains("save of run 1"));
    cluster.kill(&[spare]);
    until_logged(&mut cluster, &format!("m{spare} is lost"));
    wait_for("it to be given up", || needed_for(&cluster).filter(|it| it.contains("save of run 1")));
    cluster.ask("admin", &format!("cluster leave m{spare}")).says(0, &["has left"]);
}

#[test]
fn saves_that_are_beyond_repair_hold_up_no_other() {
    let scene = Scene::new();
    let mut cluster = StandIn::up(&scene, "--machines 3 --cores 4");
    scene.model("model", &List::ring(2, 64, 100_000), 10, "");
    for run in 1..=6 {
        cluster.json("ana", "submit --nodes 2 --save-every 0.1 --stall-timeout 3000 ./model");
        until(&cluster, run, |now| now.tasks_saved > 0);
        cluster.ask("ana", &format!("cancel {run}")).says(0, &[]);
    }
    cluster.kill(&[0, 1, 2]);
    let folder = |machine: usize, run| cluster.machines[machine].dir.join(format!("runs/{run}"));
    (1..=5).for_each(|run| (0..3).for_each(|machine| _ = fs::remove_dir_all(folder(machine, run))));
    fs::remove_dir_all((0..3).map(|machine| folder(machine, 6)).find(|folder| folder.exists()).unwrap()).unwrap();
    (0..3).for_each(|machine| cluster.restart(machine));
    wait_for("all machines", || (cluster.count_machines("up") == 3).then_some(()));
    until(&cluster, 6, |now| now.short_of_copies == 0);
    assert!((1..=5).all(|run| until(&cluster, run, |_| true).short_of_copies > 0));
}

#[test]
fn a_machine_with_a_damaged_copy_that_may_mend_another_is_not_empty() {
    let scene = Scene::new();
    let mut cluster = StandIn::founded(&scene, 5, "--cores 1");
    cluster
        .ask("ana", &format!("submit --nodes 1 --dump --wait {}", scene.tasks(&List::ring(2, 1 << 16, 1))))
        .says(0, &[]);
    let part = crate::copies::parts(&cluster).pop_first().unwrap();
    let holders = crate::copies::holders(&cluster, &part);
    cluster.kill(&holders[1..]);
    for (&holder, at) in holders.iter().zip([10_000, 90_000]) {
        let path = cluster.machines[holder].dir.join("files/v1").join(&part);
        let mut bytes = fs::read(&path).unwrap();
        bytes[at] ^= 1;
        fs::remove_file(&path).and_then(|()| fs::write(&path, bytes)).unwrap();
    }
    let drain = Run::start(&scene, cluster.command("admin", &format!("cluster drain m{}", holders[0])));
    wait_for("the reason", || {
        let view = machine(&cluster, holders[0]);
        assert_ne!(view["empty"], true);
        view["needed_for"].as_str()?.contains("a damaged file of run 1").then_some(())
    });
    cluster.restart(holders[1]);
    drain.wait().says(0, &["is empty"]);
    crate::copies::destroy(&cluster, &holders[..1]);
    cluster.ask("ana", "fetch 1 --out out").says(0, &[]);
}
