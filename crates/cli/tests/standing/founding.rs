//! A machine that keeps `--found`, and is started again on an empty disk.

use std::fs;

use crate::stand_in::StandIn;
use crate::support::{Scene, wait_for};

fn wipe(cluster: &StandIn, machines: &[usize]) {
    cluster.kill(machines);
    machines.iter().for_each(|&machine| fs::remove_dir_all(&cluster.machines[machine].dir).unwrap());
}

fn until_whole(cluster: &StandIn, voters: usize) {
    let wanted = [cluster.machines.len(), voters];
    wait_for("all machines", || (["up", "voter"].map(|flag| cluster.count_machines(flag)) == wanted).then_some(()));
}

/// The last of the old agents tells the new ones of its cluster, and calls them for their votes.
#[test]
fn a_cluster_is_founded_anew_once_the_last_disk_of_the_old_one_is_emptied() {
    let scene = Scene::new();
    let mut cluster = StandIn::founding(&scene, 3, "");
    (0..3).for_each(|machine| cluster.restart(machine));
    until_whole(&cluster, 3);
    wipe(&cluster, &[0, 1]);
    (0..2).for_each(|machine| cluster.restart(machine));
    cluster.until_said(0, "most of its voters have lost their disks");
    cluster.until_said(0, &format!("the agent at {} knows of one", cluster.machines[2].address));
    wipe(&cluster, &[2]);
    cluster.restart(2);
    until_whole(&cluster, 3);
}

#[test]
fn no_second_cluster_is_founded_while_an_agent_without_a_vote_remembers_the_first() {
    let scene = Scene::new();
    let mut cluster = StandIn::founding(&scene, 2, "--voters 1");
    (0..2).for_each(|machine| cluster.restart(machine));
    until_whole(&cluster, 1);
    wait_for("it to be remembered", || cluster.machines[1].dir.join("cluster").exists().then_some(()));
    wipe(&cluster, &[0]);
    cluster.restart(0);
    cluster.until_said(0, &format!("the agent at {} knows of one", cluster.machines[1].address));
    cluster.until_said(1, "empty every agent's --dir");
    cluster.ask("admin", "cluster status --patience 1").says(1, &["no leader"]);
    wipe(&cluster, &[1]);
    cluster.restart(1);
    until_whole(&cluster, 1);
}
