//! Making a cluster, and machines that are started again on an empty or an old disk.

use std::fs;
use std::net::SocketAddr;

use crate::own_folder::{copy, put_back};
use crate::stand_in::StandIn;
use crate::support::{Scene, is_alive, signal, wait_for};

pub fn wipe(cluster: &StandIn, machines: &[usize]) {
    cluster.kill(machines);
    machines.iter().for_each(|&machine| fs::remove_dir_all(&cluster.machines[machine].dir).unwrap());
}

#[test]
fn agents_are_a_cluster_once_the_admin_says_so() {
    let scene = Scene::new();
    let mut cluster = StandIn::founding(&scene, 3, "");
    cluster.machines[0].command.retain(|word| word != "--found");
    let first = (0..3).min_by_key(|&machine| cluster.machines[machine].address.to_string()).unwrap();
    cluster.machines[first].command.push("--no-vote".into());
    (0..2).for_each(|machine| cluster.restart(machine));
    (0..2).for_each(|machine| cluster.until_said(machine, "listens on"));
    cluster.ask("admin", "cluster status --patience 2").says(1, &["ledgerline cluster init"]);
    let silent = format!("the agent at {} does not answer", cluster.machines[2].address);
    cluster.ask("admin", "cluster init --patience 1").says(1, &[&silent]);
    cluster.restart(2);
    cluster.ask("ana", "cluster init").says(2, &["only the admin"]);
    cluster.ask("admin", "cluster init").says(0, &["the cluster is made"]);
    cluster.until_whole(2);
    cluster.ask("admin", "cluster init").says(0, &["nothing was done"]);
}

#[test]
fn init_at_several_agents_at_once_makes_one_cluster() {
    let scene = Scene::new();
    let mut cluster = StandIn::founding(&scene, 4, "--voters 3");
    cluster.machines[0].command.retain(|word| word != "--found");
    (0..4).for_each(|machine| cluster.restart(machine));
    (0..4).for_each(|machine| cluster.until_said(machine, "still looking for the leader"));
    // Its late answer lines the others up.
    crate::support::signal(cluster.machines[3].pid, libc::SIGSTOP);
    let init =
        |at: usize| cluster.command("admin", &format!("cluster init --cluster {}", cluster.machines[at].address));
    let commands = [0, 1, 2].map(|at| crate::support::Run::start(&scene, init(at)));
    std::thread::sleep(std::time::Duration::from_millis(500));
    crate::support::signal(cluster.machines[3].pid, libc::SIGCONT);
    commands.into_iter().for_each(|command| _ = command.wait().says(0, &[]));
    wait_for("sessions", || (cluster.logged().matches("in session with").count() >= 3).then_some(()));
    assert_eq!(cluster.logged().matches("with fencing token 1\n").count(), 1);
    cluster.until_whole(3);
}

#[test]
fn a_folder_whose_cluster_was_made_otherwise_spends_its_found_too() {
    let scene = Scene::new();
    let mut cluster = StandIn::founded(&scene, 2, "");
    let list = scene.path("cluster/machine.pem.founded");
    cluster.kill(&[0]);
    fs::remove_file(&list).unwrap();
    cluster.restart(0);
    wait_for("it to be noted", || list.metadata().ok().filter(|it| it.len() > 0));
    wipe(&cluster, &[0, 1]);
    (0..2).for_each(|machine| cluster.restart(machine));
    cluster.until_said(0, "--found does nothing");
}

#[test]
fn found_makes_no_cluster_if_that_cant_be_noted() {
    let scene = Scene::new();
    let mut cluster = StandIn::founding(&scene, 2, "");
    std::os::unix::fs::symlink("absent/list", scene.path("cluster/machine.pem.founded")).unwrap();
    (0..2).for_each(|machine| cluster.restart(machine));
    cluster.until_said(0, "that can't be noted");
    cluster.ask("admin", "cluster init").says(0, &["the cluster is made"]);
    cluster.until_whole(2);
}

/// Asks only the first machine, so that it has to find out for itself.
fn init_is_refused_for(cluster: &StandIn, other: usize) {
    let init = format!("cluster init --patience 1 --cluster {}", cluster.machines[0].address);
    let why = format!("the agent at {} knows of one", cluster.machines[other].address);
    wait_for(&why, || {
        let tried = cluster.ask("admin", &init);
        assert!(!tried.output.contains("the cluster is made"));
        tried.output.contains(&why).then_some(())
    });
}

/// The last of the old agents tells the new ones of its cluster, and calls them for their votes.
#[test]
fn a_cluster_is_founded_anew_once_the_last_disk_of_the_old_one_is_emptied() {
    let scene = Scene::new();
    let mut cluster = StandIn::founding(&scene, 3, "");
    (0..3).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(3);
    // The last machine may not know yet that it votes. It does once a commit has needed it.
    signal(cluster.machines[1].pid, libc::SIGSTOP);
    cluster.ask("admin", "credentials revoke ben").says(0, &[]);
    wipe(&cluster, &[0, 1]);
    (0..2).for_each(|machine| cluster.restart(machine));
    cluster.until_said(0, "most of its voters have lost their disks");
    init_is_refused_for(&cluster, 2);
    wipe(&cluster, &[2]);
    cluster.restart(2);
    cluster.ask("admin", "cluster init").says(0, &["the cluster is made"]);
    cluster.until_whole(3);
}

#[test]
fn no_second_cluster_is_founded_while_an_agent_without_a_vote_remembers_the_first() {
    let scene = Scene::new();
    let mut cluster = StandIn::founding(&scene, 2, "--voters 1");
    (0..2).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(1);
    wait_for("it to be remembered", || cluster.machines[1].dir.join("cluster").exists().then_some(()));
    wipe(&cluster, &[0]);
    cluster.restart(0);
    init_is_refused_for(&cluster, 1);
    cluster.until_said(1, "empty every agent's --dir");
    cluster.ask("admin", "cluster status --patience 1").says(1, &["no leader"]);
    wipe(&cluster, &[1]);
    cluster.restart(1);
    cluster.ask("admin", "cluster init").says(0, &["the cluster is made"]);
    cluster.until_whole(1);
}

#[test]
fn an_agent_whose_voters_are_only_silent_is_not_told_to_empty_its_disk() {
    let scene = Scene::new();
    let mut cluster = StandIn::founded(&scene, 2, "--voters 1");
    wait_for("it to be remembered", || cluster.machines[1].dir.join("cluster").exists().then_some(()));
    cluster.kill(&[0]);
    cluster.until_said(1, "Keep the folder");
    assert!(!cluster.logged().contains("empty every agent's --dir"));
}

#[test]
fn an_emptied_founder_that_knows_of_nobody_else_is_called_by_its_cluster() {
    let scene = Scene::new();
    let mut cluster = StandIn::founding(&scene, 4, "--voters 3 --replace-voter 1");
    let founder = cluster.machines[0].address.to_string();
    cluster.join_only(1);
    (0..4).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(3);
    cluster.ask("admin", "credentials revoke ben").says(0, &[]);
    wipe(&cluster, &[0]);
    let is_replaced = |view: &serde_json::Value| view["up"] == false && view["voter"] == false;
    let first = || cluster.json("admin", "cluster status --json")["machines"][0].clone();
    wait_for("its vote to move", || is_replaced(&first()).then_some(()));
    cluster.restart(0);
    cluster.until_said(0, "in session with the leader");
    let view = cluster.json("admin", &format!("cluster status --json --cluster {founder}"));
    assert_eq!(view["revoked"], serde_json::json!(["ben"]));
}

/// Only the first machine's agent is left to start, on a disk from before its vote moved and ben was revoked.
fn former_sole_voter_put_back(scene: &Scene) -> StandIn<'_> {
    let cluster = vote_moved_since_an_image(scene);
    revoke_and_put_back(scene, &cluster, &[0, 1, 2]);
    cluster
}

fn vote_moved_since_an_image(scene: &Scene) -> StandIn<'_> {
    let mut cluster = StandIn::founded(scene, 3, "--voters 1");
    take_image(scene, &cluster);
    cluster.restart(0);
    cluster.until_whole(1);
    cluster.ask("admin", "cluster drain m0").says(0, &[]);
    cluster
}

/// Stops the first machine's agent, and copies its folder.
fn take_image(scene: &Scene, cluster: &StandIn) {
    cluster.kill(&[0]);
    copy(scene, "cluster/m0", "image");
}

fn revoke_and_put_back(scene: &Scene, cluster: &StandIn, running: &[usize]) {
    cluster.ask("admin", "credentials revoke ben").says(0, &[]);
    cluster.kill(running);
    put_back(scene, "image", "cluster/m0");
}

/// Waits until `machine` has stored that `voter` alone votes.
fn until_remembered(cluster: &StandIn, machine: usize, voter: usize) {
    let memory = cluster.machines[machine].dir.join("cluster");
    let voters = || ledgerline_host::disk::load::<(Option<u64>, Vec<SocketAddr>)>(&memory).unwrap().map(|it| it.1);
    wait_for("the voter to be remembered", || (voters()? == [cluster.machines[voter].address]).then_some(()));
}

/// Starts the agents that the old image waits for.
fn rejoins_with_nothing_lost(cluster: &mut StandIn, others: &[usize]) {
    others.iter().for_each(|&machine| cluster.restart(machine));
    cluster.until_whole(1);
    assert_eq!(cluster.json("admin", "cluster status --json")["revoked"], serde_json::json!(["ben"]));
}

/// Whether the registry says that it waits, instead of answering ben.
fn waits(cluster: &mut StandIn) -> bool {
    let answers = |cluster: &StandIn| cluster.ask("ben", "ps --patience 1").code == Some(0);
    let waits = wait_for("its choice", || {
        let waits = cluster.logged().contains("the registry waits for the agents at");
        (waits || answers(cluster)).then_some(waits)
    });
    waits && !answers(cluster)
}

#[test]
fn a_former_sole_voter_that_is_put_back_waits_for_the_agents_that_it_joins() {
    let scene = Scene::new();
    let mut cluster = former_sole_voter_put_back(&scene);
    cluster.restart(0);
    assert!(waits(&mut cluster), "the old image leads");
    rejoins_with_nothing_lost(&mut cluster, &[1, 2]);
}

#[test]
fn a_restored_sole_voter_waits_for_a_voter_that_an_agent_of_its_join_has_heard_of() {
    let scene = Scene::new();
    let mut cluster = vote_moved_since_an_image(&scene);
    let voter = cluster.leader();
    let witness = 3 - voter;
    until_remembered(&cluster, witness, voter);
    revoke_and_put_back(&scene, &cluster, &[0, 1, 2]);
    let join = cluster.machines[witness].address.to_string();
    cluster.set_join(0, &join);
    [0, witness].into_iter().for_each(|machine| cluster.restart(machine));
    assert!(waits(&mut cluster), "the old image leads");
    rejoins_with_nothing_lost(&mut cluster, &[voter]);
}

#[test]
fn a_restored_sole_voter_waits_for_names_that_dont_resolve() {
    let scene = Scene::new();
    let mut cluster = former_sole_voter_put_back(&scene);
    // A name with an empty label fails without a question to any name server.
    cluster.set_join(0, "m1..test:7411,m2..test:7411");
    cluster.restart(0);
    assert!(waits(&mut cluster), "the old image leads");
    cluster.until_said(0, "waits for the agents at [m1..test:7411, m2..test:7411]");
    rejoins_with_nothing_lost(&mut cluster, &[1, 2]);
}

#[test]
fn a_sole_voter_in_doubt_leads_once_the_names_of_its_join_resolve() {
    let scene = Scene::new();
    let mut cluster = StandIn::founded(&scene, 2, "--voters 1");
    take_image(&scene, &cluster);
    put_back(&scene, "image", "cluster/m0");
    let join = format!("m1..test:{}", cluster.machines[1].address.port());
    cluster.set_join(0, &join);
    fs::write(scene.path("hosts"), "").unwrap();
    let own_hosts =
        ["unshare", "--map-root-user", "--mount", "sh", "-c", r#"mount --bind hosts /etc/hosts && exec "$@""#, "sh"];
    cluster.machines[0].command.splice(..0, own_hosts.map(String::from));
    cluster.restart(0);
    assert!(waits(&mut cluster), "it leads unasked");
    fs::write(scene.path("hosts"), "127.0.0.1 m1..test\n").unwrap();
    cluster.until_whole(1);
}

#[test]
fn a_sole_voter_whose_agent_merely_restarts_waits_for_no_name() {
    let scene = Scene::new();
    let mut cluster = StandIn::founded(&scene, 2, "--voters 1");
    cluster.kill(&[0]);
    cluster.set_join(0, "m1..test:7411");
    cluster.restart(0);
    cluster.until_whole(1);
}

/// The last machine has left, and the first is stopped for an image.
fn imaged_after_a_leave(scene: &Scene, machines: usize) -> StandIn<'_> {
    let cluster = StandIn::founded(scene, machines, "--voters 1");
    let last = &cluster.machines[machines - 1];
    cluster.ask("admin", &format!("cluster leave {}", last.name)).says(0, &["out of every agent's --join"]);
    wait_for("its agent to stop", || (!is_alive(last.pid)).then_some(()));
    take_image(scene, &cluster);
    cluster
}

/// The old image and the second machine are just as they would be after a reboot.
#[test]
fn a_restored_sole_voter_waits_for_a_machine_that_had_left_and_has_since_taken_its_vote() {
    let scene = Scene::new();
    let mut cluster = imaged_after_a_leave(&scene, 4);
    cluster.kill(&[1]);
    [0, 3].into_iter().for_each(|machine| cluster.restart(machine));
    wait_for("the others", || (cluster.count_machines("up") == 3).then_some(()));
    cluster.ask("admin", "cluster drain m0").says(0, &[]);
    assert_eq!(cluster.leader(), 3);
    revoke_and_put_back(&scene, &cluster, &[0, 2, 3]);
    let join = format!("{},{}", cluster.machines[1].address, cluster.machines[3].address);
    cluster.set_join(0, &join);
    (0..2).for_each(|machine| cluster.restart(machine));
    assert!(waits(&mut cluster), "the old image leads");
    rejoins_with_nothing_lost(&mut cluster, &[2, 3]);
}

#[test]
fn a_sole_voter_waits_for_no_voter_that_only_a_machine_outside_its_join_remembers() {
    let scene = Scene::new();
    let mut cluster = StandIn::founded(&scene, 4, "--voters 1");
    cluster.ask("admin", "cluster drain m0").says(0, &[]);
    let gone = cluster.leader();
    until_remembered(&cluster, 0, gone);
    cluster.kill(&[0]);
    cluster.ask("admin", &format!("cluster leave m{gone}")).says(0, &[]);
    wait_for("its agent to stop", || (!is_alive(cluster.machines[gone].pid)).then_some(()));
    let voter = cluster.leader();
    let other = 6 - gone - voter;
    until_remembered(&cluster, other, voter);
    cluster.kill(&[voter]);
    copy(&scene, &format!("cluster/m{voter}"), "image");
    put_back(&scene, "image", &format!("cluster/m{voter}"));
    let join = cluster.machines[other].address.to_string();
    cluster.set_join(voter, &join);
    // With its seed silent, the voter waits until the first machine has called it.
    cluster.kill(&[other]);
    [voter, 0].into_iter().for_each(|machine| cluster.restart(machine));
    cluster.until_said(voter, "the registry waits for the agents at");
    cluster.restart(other);
    wait_for("the members", || (cluster.count_machines("up") == 3).then_some(()));
}

/// A copy of the voter's folder is in doubt, as the folder itself is after a reboot.
fn sole_voter_in_doubt_after_a_leave(scene: &Scene) -> StandIn<'_> {
    let mut cluster = imaged_after_a_leave(scene, 3);
    put_back(scene, "image", "cluster/m0");
    cluster.restart(0);
    cluster
}

#[test]
fn the_logs_advice_ends_the_wait_for_a_machine_that_has_left() {
    let scene = Scene::new();
    let mut cluster = sole_voter_in_doubt_after_a_leave(&scene);
    cluster.until_said(0, "Take any that has left the cluster out of --join");
    cluster.kill(&[0]);
    let other = cluster.machines[1].address.to_string();
    cluster.set_join(0, &other);
    cluster.restart(0);
    wait_for("both machines", || (cluster.count_machines("up") == 2).then_some(()));
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_sole_voter_waits_for_no_machine_that_has_left() {
    let scene = Scene::new();
    let mut cluster = sole_voter_in_doubt_after_a_leave(&scene);
    assert!(!waits(&mut cluster), "known issue: it waits, with all members up");
}

/// The second machine joins the old cluster before that is emptied. Nothing tells it that those voters are gone for good.
fn emptied_one_after_the_other(scene: &Scene) -> StandIn<'_> {
    let mut cluster = StandIn::founded(scene, 2, "--voters 1");
    wipe(&cluster, &[1]);
    cluster.restart(1);
    // Only once it knows the voters can it send a client on to them.
    cluster.ask("admin", &format!("cluster status --cluster {}", cluster.machines[1].address)).says(0, &[]);
    wipe(&cluster, &[0]);
    cluster.restart(0);
    init_is_refused_for(&cluster, 1);
    cluster
}

#[test]
fn the_logs_advice_leads_out_of_emptying_one_agent_after_the_other() {
    let scene = Scene::new();
    let mut cluster = emptied_one_after_the_other(&scene);
    let advice = "stop all agents, empty every agent's --dir, and only then start them again";
    cluster.until_said(1, advice);
    wipe(&cluster, &[0, 1]);
    [1, 0].into_iter().for_each(|machine| cluster.restart(machine));
    cluster.ask("admin", "cluster init").says(0, &["the cluster is made"]);
    cluster.until_whole(1);
}

#[test]
fn a_voter_that_goes_on_running_finds_the_empty_machine_that_replaces_the_other() {
    let scene = Scene::new();
    let mut cluster = StandIn::founded(&scene, 2, "");
    wipe(&cluster, &[1]);
    // No other test listens on this address, and the port was free on the first.
    let moved = SocketAddr::from(([127, 0, 0, 2], cluster.machines[1].address.port()));
    let words = &mut cluster.machines[1].command;
    let listen = words.iter().position(|word| word == "--listen").unwrap();
    words[listen + 1] = moved.to_string();
    cluster.machines[1].address = moved;
    cluster.restart(1);
    cluster.until_said(1, "in session with the leader");
    cluster.until_whole(2);
    cluster.ask("admin", "credentials revoke ben").says(0, &[]);
}
