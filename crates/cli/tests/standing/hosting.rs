//! Programs that start children, or print without end.

use serde::Deserialize;

use crate::stand_in::StandIn;
use crate::support::{Family, List, MIB, Scene, Status, signal, size_of_tree, wait_for};

fn until_running(cluster: &StandIn, run: u64, recoveries: u64) -> Status {
    wait_for("the run to go on", || {
        let json = cluster.json("ana", &format!("ps {run} --json"));
        assert!(json["ended"].is_null(), "{json}");
        Some(Status::deserialize(&json).unwrap()).filter(|now| now.state == "running" && now.recoveries >= recoveries)
    })
}

/// Runs a program that starts children. Also returns a machine that does not lead, and the process of its node.
fn start_family<'a>(scene: &'a Scene, list: &List) -> (StandIn<'a>, Family, usize, u32) {
    let cluster = StandIn::up(scene, "--machines 3");
    let family = Family::new(scene, "model", &scene.braked(list, 100));
    cluster.json("ana", "submit --nodes 3 ./model");
    let before = until_running(&cluster, 1, 0);
    let machine = (cluster.leader() + 1) % 3;
    let node = before.nodes.iter().find(|node| node.machine.as_ref() == Some(&cluster.machines[machine].name)).unwrap();
    (cluster, family, machine, node.pid())
}

#[test]
fn children_end_with_a_crashed_agent_and_a_cancelled_run_and_block_no_folder() {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 2000));
    let (mut cluster, family, machine, node) = start_family(&scene, &list);
    let children = family.of(node);
    cluster.kill(&[machine]);
    family.wait_until_dead(&children);
    cluster.restart(machine);
    until_running(&cluster, 1, 1);
    scene.release();
    cluster.ask("ana", "wait 1 --out out").right(&list);
    family.wait_until_dead(&family.all());

    scene.braked(&list, 100);
    cluster.json("ana", "submit --nodes 3 ./model");
    until_running(&cluster, 2, 0).nodes.iter().for_each(|node| _ = family.of(node.pid()));
    cluster.ask("ana", "cancel 2").says(0, &[]);
    family.wait_until_dead(&family.all());
}

#[test]
fn children_whose_supervisor_and_agent_are_killed_together_end_when_that_agent_restarts() {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 2000));
    let (mut cluster, family, machine, node) = start_family(&scene, &list);
    let parent = |pid: u32| -> u32 {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        status.lines().find_map(|line| line.strip_prefix("PPid:")).unwrap().trim().parse().unwrap()
    };
    let (children, supervisor) = (family.of(node), parent(node));
    signal(parent(supervisor), libc::SIGSTOP);
    signal(supervisor, libc::SIGKILL);
    cluster.kill(&[machine]);
    assert!(children.iter().any(|child| family.alive().contains(child)));
    cluster.restart(machine);
    family.wait_until_dead(&children);
    scene.release();
    cluster.ask("ana", "wait 1 --out out").right(&list);
}

#[test]
fn logs_keep_up_with_a_flood_of_output_and_the_disks_stay_small() {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 2000));
    let cluster = StandIn::up(&scene, "--machines 3");
    let flood = "echo first words\nyes $(printf %099d 0) | head -c 100000000\necho last words";
    scene.script("model", &format!("cd '{}'\n{flood}\nexec {}", scene.path("").display(), scene.braked(&list, 0)));
    cluster.json("ana", "submit --nodes 3 ./model");
    until_running(&cluster, 1, 0);
    let logs = |options: &str| cluster.command("ana", &format!("logs 1{options}")).output().unwrap().stdout;
    let has = |options, words| String::from_utf8(logs(options)).unwrap().contains(words);
    wait_for("the last line", || (has("", "| last words") && has(" --node 1", "last words")).then_some(()));
    assert!(has(" --node 1", "first words"));
    assert!(cluster.machines.iter().all(|machine| size_of_tree(&machine.dir.join("logs")) < 8 * MIB));
}
