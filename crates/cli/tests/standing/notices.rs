//! SIGTERM as a notice, and machines that may be reclaimed.

use std::fs;
use std::path::Path;

use serde_json::Value;

use crate::copies::{holders, parts};
use crate::stand_in::StandIn;
use crate::support::{List, Scene, is_alive, signal, wait_for};

/// So long that an agent which waits it out fails its test.
const OPTIONS: &str = "--cores 2 --notice 9999";

fn with_descendants(pid: u32) -> Vec<u32> {
    let threads = fs::read_dir(Path::new("/proc").join(pid.to_string()).join("task")).into_iter().flatten().flatten();
    let listed = String::from_iter(threads.flat_map(|thread| fs::read_to_string(thread.path().join("children"))));
    listed.split_whitespace().flat_map(|child| with_descendants(child.parse().unwrap())).chain([pid]).collect()
}

/// Signals every process of these machines, as Slurm does, and waits for their agents to stop.
pub fn give_notice(cluster: &StandIn, machines: &[usize]) {
    let agents = Vec::from_iter(machines.iter().map(|&machine| cluster.machines[machine].pid));
    let all = Vec::from_iter(agents.iter().flat_map(|&agent| with_descendants(agent)));
    // SAFETY: `kill` touches no memory. A process that has ended meanwhile is no error here.
    all.iter().chain(&agents).for_each(|&pid| _ = unsafe { libc::kill(pid as i32, libc::SIGTERM) });
    wait_for("the agents to stop", || (!agents.iter().any(|&pid| is_alive(pid))).then_some(()));
}

/// Starts run 1, with an input and with no save of its own accord, and waits until it has work to lose.
fn start(scene: &Scene, cluster: &StandIn, list: &List, options: &str) {
    scene.model("held", list, 40, "");
    cluster.json("ana", &format!("submit --save-every 9999 {options} ./held"));
    until(cluster, |run| run["state"] == "running" && run["tasks_done"].as_u64() > Some(40));
}

pub fn until(cluster: &StandIn, wanted: impl Fn(&Value) -> bool) -> Value {
    wait_for("the run", || Some(cluster.json("ana", "ps 1 --json")).filter(&wanted))
}

fn finish(scene: &Scene, cluster: &StandIn, list: &List) -> [u64; 2] {
    fs::remove_dir(scene.path("held.d/brake")).unwrap();
    let ended = cluster.ask("ana", "wait 1 --out out").right_on_any_nodes(list);
    [ended.count("recoveries"), ended.count("tasks_executed")]
}

#[test]
fn half_of_the_machines_and_the_leader_go_on_notice_and_no_task_runs_twice() {
    for replay in ["", "--replay-budget 0"] {
        let (scene, list) = (Scene::new(), List::ring(6, 4096, 400));
        let mut cluster = StandIn::founding(&scene, 6, OPTIONS);
        (0..6).for_each(|machine| cluster.restart(machine));
        cluster.until_whole(5);
        start(&scene, &cluster, &list, format!("--nodes 6 {replay}").trim());
        let going = [0, 1, 2].map(|step| (cluster.leader() + step) % 6);
        give_notice(&cluster, &going);
        going.iter().for_each(|&machine| fs::remove_dir_all(&cluster.machines[machine].dir).unwrap());
        assert_eq!(finish(&scene, &cluster, &list), [0, list.tasks()]);
    }
}

#[test]
fn if_all_machines_go_runs_save_and_then_go_on_unasked() {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 400));
    let mut cluster = StandIn::founded(&scene, 3, OPTIONS);
    start(&scene, &cluster, &list, "--nodes 3");
    let done = until(&cluster, |_| true)["tasks_done"].as_u64().unwrap();
    give_notice(&cluster, &[0, 1, 2]);
    assert_eq!(cluster.logged().matches("all is handed on").count(), 3);
    (0..3).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(3);
    let saved = until(&cluster, |run| run["state"] == "running")["tasks_saved"].as_u64().unwrap();
    assert!(saved >= done && cluster.count_machines("on_notice") == 0);
    assert_eq!(finish(&scene, &cluster, &list)[1], list.tasks());
}

#[test]
fn a_machine_that_stays_takes_the_save_of_all_that_are_reclaimed() {
    let (scene, list) = (Scene::new(), List::ring(4, 4096, 400));
    let mut cluster = StandIn::founding(&scene, 5, "--notice 9999");
    cluster.machines[0].command.push("--cores=0".into());
    cluster.machines[1..].iter_mut().for_each(|it| it.command.extend(["--cores=1".into(), "--no-vote".into()]));
    (0..5).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(1);
    start(&scene, &cluster, &list, "--nodes 4");
    give_notice(&cluster, &[1, 2, 3, 4]);
    let saved = cluster.json("ana", "ps 1 --json")["tasks_saved"].as_u64().unwrap();
    assert!(saved > 40);
    for machine in 1..5 {
        fs::remove_dir_all(&cluster.machines[machine].dir).unwrap();
        cluster.restart(machine);
    }
    assert_eq!(finish(&scene, &cluster, &list)[1], list.tasks());
}

#[test]
fn a_last_save_that_never_comes_does_not_cost_the_one_before() {
    let (scene, list) = (Scene::new(), List::ring(4, 4096, 400));
    let mut cluster = StandIn::founding(&scene, 4, "--silence 9999 --notice 40");
    cluster.machines[..2].iter_mut().for_each(|it| it.command.push("--cores=0".into()));
    cluster.machines[2..].iter_mut().for_each(|it| it.command.extend(["--cores=2".into(), "--no-vote".into()]));
    (0..4).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(2);
    scene.model("held", &list, 40, "");
    cluster.json("ana", "submit --nodes 4 --save-every 0.2 --stall-timeout 5 ./held");
    signal(until(&cluster, |run| run["tasks_saved"] != 0)["nodes"][0]["pid"].as_u64().unwrap() as u32, libc::SIGSTOP);
    give_notice(&cluster, &[2, 3]);
    for machine in [2, 3] {
        fs::remove_dir_all(&cluster.machines[machine].dir).unwrap();
        cluster.restart(machine);
    }
    finish(&scene, &cluster, &list);
}

/// The frozen node stands for one that is cut off from the others.
#[test]
fn saves_are_handed_on_although_the_only_machine_of_the_run_that_stays_takes_no_copy() {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 400));
    let mut cluster = StandIn::founding(&scene, 5, "--silence 9999 --notice 40");
    cluster.machines[..2].iter_mut().for_each(|it| it.command.push("--cores=0".into()));
    cluster.machines[2..].iter_mut().for_each(|it| it.command.extend(["--cores=1".into(), "--no-vote".into()]));
    (0..5).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(2);
    scene.model("held", &list, 40, "");
    cluster.json("ana", "submit --nodes 3 --save-every 0.2 --stall-timeout 5 ./held");
    let saved = until(&cluster, |run| run["tasks_saved"] != 0);
    let stays = saved["nodes"].as_array().unwrap().iter().find(|node| node["machine"] == "m2").unwrap();
    signal(stays["pid"].as_u64().unwrap() as u32, libc::SIGSTOP);
    give_notice(&cluster, &[3, 4]);
    for machine in [3, 4] {
        fs::remove_dir_all(&cluster.machines[machine].dir).unwrap();
        cluster.restart(machine);
    }
    finish(&scene, &cluster, &list);
}

/// The repair waits for the missing part, which a machine that has none of it can't help with.
#[test]
fn a_machine_on_notice_hands_on_its_part_of_a_save_that_lacks_another() {
    let (scene, list) = (Scene::new(), List::ring(4, 4096, 400));
    let mut cluster = StandIn::founding(&scene, 5, "--notice 9999");
    cluster.machines[0].command.push("--cores=0".into());
    cluster.machines[1..].iter_mut().for_each(|it| it.command.extend(["--cores=1".into(), "--no-vote".into()]));
    (0..5).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(1);
    scene.model("held", &list, 40, "");
    cluster.json("ana", "submit --nodes 4 --save-every 0.2 ./held");
    let saved = until(&cluster, |run| run["tasks_saved"].as_u64() > Some(40));
    let machine_of = |node: &Value| node["machine"].as_str().unwrap()[1..].parse::<usize>().unwrap();
    let nodes = saved["nodes"].as_array().unwrap();
    let lost = [&nodes[0], &nodes[nodes[0]["backups"][0].as_u64().unwrap() as usize]].map(machine_of);
    cluster.ask("ana", "cancel 1").says(0, &[]);
    until(&cluster, |run| run["state"] == "cancelled");
    cluster.kill(&lost);
    cluster.until_said(0, "copying the saves of run 1");
    give_notice(&cluster, &[(1..5).find(|machine| !lost.contains(machine)).unwrap()]);
    assert!(cluster.logged().contains("all is handed on"), "it has stayed for all of its notice");
}

#[test]
fn a_run_computes_on_on_the_last_machine_with_cores() {
    let (scene, list) = (Scene::new(), List::ring(2, 4096, 400));
    let mut cluster = StandIn::founding(&scene, 3, "--notice 9999");
    cluster.machines[0].command.push("--cores=0".into());
    cluster.machines[1..].iter_mut().for_each(|it| it.command.extend(["--cores=1".into(), "--no-vote".into()]));
    (0..3).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(1);
    start(&scene, &cluster, &list, "--nodes 2");
    give_notice(&cluster, &[2]);
    assert_eq!(finish(&scene, &cluster, &list), [0, list.tasks()]);
}

#[test]
fn a_voter_without_cores_keeps_the_saves_of_the_last_worker() {
    let (scene, list) = (Scene::new(), List::ring(2, 4096, 400));
    let mut cluster = StandIn::founding(&scene, 3, "--notice 9999");
    cluster.machines[0].command.push("--cores=0".into());
    cluster.machines[1..].iter_mut().for_each(|it| it.command.extend(["--cores=1".into(), "--no-vote".into()]));
    (0..3).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(1);
    start(&scene, &cluster, &list, "--nodes 2 --stall-timeout 5");
    give_notice(&cluster, &[2]);
    cluster.kill(&[1]);
    for machine in [1, 2] {
        fs::remove_dir_all(&cluster.machines[machine].dir).unwrap();
        cluster.restart(machine);
    }
    finish(&scene, &cluster, &list);
}

#[test]
fn an_idle_agent_hands_its_results_on_and_keeps_them_too_and_is_forgotten_if_it_has_no_vote() {
    let (scene, list) = (Scene::new(), List::ring(4, 4096, 5));
    let mut cluster = StandIn::founding(&scene, 4, &format!("{OPTIONS} --forget-after 1"));
    cluster.machines[1..].iter_mut().for_each(|it| it.command.push("--no-vote".into()));
    (0..4).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(1);
    cluster.ask("ana", &format!("submit --nodes 4 --wait {}", scene.tasks(&list))).says(0, &[]);
    let part = parts(&cluster).into_iter().find(|part| !holders(&cluster, part).contains(&0)).unwrap();
    let going = holders(&cluster, &part);
    give_notice(&cluster, &going);
    assert!(going.iter().all(|&machine| cluster.machines[machine].dir.join("files/v1").join(&part).exists()));
    let listed = || cluster.json("ana", "cluster status --json")["machines"].as_array().unwrap().len();
    wait_for("them to be forgotten", || (listed() == 2).then_some(()));
    cluster.ask("ana", "fetch 1 --out out").right(&list);
    going.iter().for_each(|&machine| cluster.restart(machine));
    cluster.until_whole(1);
}

#[test]
fn a_reclaimed_machine_is_remembered_while_it_has_the_last_copy_of_something() {
    let (scene, list) = (Scene::new(), List::ring(5, 4096, 5));
    let mut cluster = StandIn::founding(&scene, 5, "--cores 1 --forget-after 0.5");
    cluster.machines[1..].iter_mut().for_each(|it| it.command.push("--no-vote".into()));
    (0..5).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(1);
    cluster.ask("ana", &format!("submit --nodes 5 --wait {}", scene.tasks(&list))).says(0, &[]);
    let needed = parts(&cluster).iter().map(|part| holders(&cluster, part)).find(|it| !it.contains(&0)).unwrap();
    let other = (1..5).find(|machine| !needed.contains(machine)).unwrap();
    cluster.kill(&needed);
    let listed = || cluster.json("ana", "cluster status --json")["machines"].as_array().unwrap().len();
    // The third is emptied first, and forgotten later than the two would be.
    give_notice(&cluster, &[other]);
    let names = wait_for("one to be forgotten", || (listed() < 5).then(|| cluster.ask("ana", "cluster status").output));
    assert!(needed.iter().all(|machine| names.contains(&format!("m{machine} "))), "{names}");
}

#[test]
fn a_notice_ends_when_its_time_is_up_or_at_sigint() {
    for (notice, second) in [("0.5", libc::SIGTERM), ("9999", libc::SIGINT)] {
        let (scene, list) = (Scene::new(), List::ring(3, 4096, 400));
        let mut cluster = StandIn::founded(&scene, 3, &format!("--cores 2 --silence 9999 --notice {notice}"));
        start(&scene, &cluster, &list, "--nodes 3");
        // A node that hangs holds the last save up.
        signal(until(&cluster, |_| true)["nodes"][0]["pid"].as_u64().unwrap() as u32, libc::SIGSTOP);
        let pid = cluster.machines[1].pid;
        signal(pid, libc::SIGTERM);
        cluster.until_said(1, "on notice");
        // SAFETY: `kill` touches no memory. The agent may have ended already.
        unsafe { libc::kill(pid as i32, second) };
        wait_for("the agent to stop", || (!is_alive(pid)).then_some(()));
    }
}

#[test]
fn an_agent_that_has_never_found_a_leader_stops_at_once_and_a_founder_must_vote() {
    let scene = Scene::new();
    let mut cluster = StandIn::founding(&scene, 2, "--no-vote --notice 9999");
    cluster.restart(0);
    cluster.until_said(0, "'--found' cannot be used with '--no-vote'");
    cluster.restart(1);
    cluster.until_said(1, "listens on");
    give_notice(&cluster, &[1]);
}

#[test]
fn a_run_waits_for_a_pool_of_reclaimable_machines_that_is_empty_for_now() {
    let scene = Scene::new();
    let mut cluster = StandIn::founding(&scene, 3, "--forget-after 0.5");
    cluster.machines[..2].iter_mut().for_each(|it| it.command.push("--cores=0".into()));
    cluster.machines[2].command.push("--no-vote".into());
    (0..3).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(2);
    give_notice(&cluster, &[2]);
    let listed = || cluster.json("ana", "cluster status --json")["machines"].as_array().unwrap().len();
    wait_for("it to be forgotten", || (listed() == 2).then_some(()));
    let ended = cluster.ask("ana", &format!("submit --nodes 1 {}", scene.tasks(&List::ring(2, 64, 2))));
    ended.says(0, &[]);
    cluster.ask("ana", &format!("submit --nodes 1 --workers 1000 {}", scene.tasks(&List::ring(2, 64, 2)))).says(2, &[]);
    cluster.restart(2);
    cluster.ask("ana", "wait 1").says(0, &[]);
}

#[test]
fn a_pool_that_was_replaced_before_it_was_forgotten_counts_once() {
    let scene = Scene::new();
    let mut cluster = StandIn::founding(&scene, 4, "--forget-after 0.5");
    cluster.machines[..2].iter_mut().for_each(|it| it.command.push("--cores=0".into()));
    cluster.machines[2..].iter_mut().for_each(|it| it.command.extend(["--no-vote".into(), "--cores=1".into()]));
    (0..4).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(2);
    give_notice(&cluster, &[2]);
    let listed = || cluster.json("ana", "cluster status --json")["machines"].as_array().unwrap().len();
    wait_for("it to be forgotten", || (listed() == 3).then_some(()));
    let submit = |nodes| cluster.ask("ana", &format!("submit --nodes {nodes} {}", scene.tasks(&List::ring(2, 64, 2))));
    submit(2).says(2, &["could never start"]);
    submit(1).says(0, &[]);
}

#[test]
fn a_pool_of_three_that_is_empty_for_now_takes_a_run_with_three_copies() {
    let scene = Scene::new();
    let mut cluster = StandIn::founding(&scene, 6, "--forget-after 0.5");
    cluster.machines[..3].iter_mut().for_each(|it| it.command.push("--cores=0".into()));
    cluster.machines[3..].iter_mut().for_each(|it| it.command.push("--no-vote".into()));
    (0..6).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(3);
    give_notice(&cluster, &[3, 4, 5]);
    let listed = || cluster.json("ana", "cluster status --json")["machines"].as_array().unwrap().len();
    wait_for("them to be forgotten", || (listed() == 3).then_some(()));
    let list = List::ring(3, 64, 2);
    cluster.ask("ana", &format!("submit --nodes 3 --copies 3 {}", scene.tasks(&list))).says(0, &[]);
    (3..6).for_each(|machine| cluster.restart(machine));
    cluster.ask("ana", "wait 1 --out out").exact(&list);
}

#[test]
fn a_forgotten_machine_lowers_no_runs_memory() {
    let scene = Scene::new();
    let mut cluster = StandIn::founding(&scene, 3, "--forget-after 0.5");
    cluster.machines[..2].iter_mut().for_each(|it| it.command.extend(["--cores=1".into(), "--memory=1GiB".into()]));
    cluster.machines[2].command.extend(["--no-vote", "--cores=1", "--memory=8MiB"].map(Into::into));
    (0..3).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(2);
    give_notice(&cluster, &[2]);
    let listed = || cluster.json("ana", "cluster status --json")["machines"].as_array().unwrap().len();
    wait_for("it to be forgotten", || (listed() == 2).then_some(()));
    let list = List::ring(2, 16 << 20, 1);
    cluster.ask("ana", &format!("submit --nodes 1 --out out {}", scene.tasks(&list))).complete();
}
