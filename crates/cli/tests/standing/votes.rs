//! No change of standing or of voters leaves the registry without the machines that it needs.

use std::time::{Duration, Instant};

use ledgerline_api::client::Client;
use ledgerline_api::{Reply, Request, Standing};
use ledgerline_wire::credentials::Credentials;
use ledgerline_wire::link::Dialer;

use crate::resume::{start, until};
use crate::stand_in::StandIn;
use crate::support::{List, Node, Scene, signal, wait_for};

#[test]
fn a_drain_while_two_of_five_voters_are_dead_leaves_a_majority_that_is_up() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 5 --replace-voter 3000");
    let until_five = || wait_for("five voters", || (cluster.count_machines("voter") == 5).then_some(()));
    until_five();
    // A drain with all machines up shows which of them are first in line for the votes.
    let spare = (cluster.leader() + 1) % 5;
    cluster.ask("admin", &format!("cluster drain m{spare}")).says(0, &[]);
    let view = cluster.json("admin", "cluster status --json");
    let is_follower = |&it: &usize| view["machines"][it]["voter"] == true && view["machines"][it]["leader"] == false;
    let dead = Vec::from_iter((0..5).filter(is_follower));
    cluster.ask("admin", &format!("cluster undrain m{spare}")).says(0, &[]);
    until_five();
    cluster.kill(&dead);
    wait_for("the losses", || (cluster.count_machines("up") == 3).then_some(()));
    cluster.ask("admin", &format!("cluster drain m{spare}")).says(0, &["is empty"]);
    cluster.kill(&[spare]);
    assert_eq!(cluster.count_machines("voter"), 3);
}

#[tokio::test]
async fn of_two_drains_at_once_that_would_leave_one_machine_only_one_is_accepted() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 3 --voters 1");
    let leader = cluster.leader();
    let admin = || {
        let dialer = Dialer::new(&Credentials::load(&scene.path("cluster/admin.pem")).unwrap()).unwrap();
        Client::new(dialer, vec![cluster.machines[leader].address.to_string()], std::time::Duration::from_secs(300))
    };
    let (mut one, mut other) = (admin(), admin());
    let stand = |step, standing| Request::Stand(format!("m{}", (leader + step) % 3), standing);
    for _ in 0..10 {
        wait_for("all machines", || (cluster.count_machines("up") == 3).then_some(()));
        let drains = [1, 2].map(|step| stand(step, Standing::Draining));
        let accepted = tokio::select! {
            reply = one.call(&drains[0]) => reply,
            reply = other.call(&drains[1]) => reply,
        };
        assert!(matches!(accepted, Ok(Reply::Done)));
        let view = cluster.json("admin", "cluster status --json");
        assert!(view["machines"].as_array().unwrap().iter().filter(|it| it["standing"] == "active").count() >= 2);
        (one, other) = (admin(), admin());
        for (client, step) in [(&mut one, 1), (&mut other, 2)] {
            client.call(&stand(step, Standing::Active)).await.unwrap();
        }
    }
}

#[test]
fn with_most_voters_silent_a_run_computes_on_and_is_completed_only_when_they_are_back() {
    let scene = Scene::new();
    let cluster = StandIn::founded(&scene, 3, "--cores 2");
    let (list, before) = start(&scene, &cluster, "--nodes 3");
    let silent = [1, 2].map(|further| cluster.machines[(cluster.leader() + further) % 3].pid);
    silent.iter().for_each(|&agent| signal(agent, libc::SIGSTOP));
    // An agent's threads go on answering until the one that takes the signal gets a core.
    let is_stopped =
        |agent: &u32| std::fs::read_to_string(format!("/proc/{agent}/status")).unwrap().contains("State:\tT");
    wait_for("the agents to stop", || silent.iter().all(is_stopped).then_some(()));
    cluster.ask("ana", "ps 1 --patience 1").says(1, &[]);
    scene.release();
    let has_part = |node: &Node| node.dir.as_ref().unwrap().join("part").exists();
    wait_for("every node's results", || before.nodes.iter().all(has_part).then_some(()));
    cluster.ask("ana", "wait 1 --patience 1").says(1, &[]);
    assert!(before.nodes.iter().all(has_part), "a completed run's folders are deleted");
    silent.iter().for_each(|&agent| signal(agent, libc::SIGCONT));
    cluster.ask("ana", "wait 1 --out out").right(&list);
}

/// Starts a run with an input, and returns once it has unsaved work.
fn start_unsaved(scene: &Scene, cluster: &StandIn, nodes: usize) -> List {
    let list = List::ring(5, 4096, 100);
    scene.model("model", &list, 20, "");
    std::fs::write(scene.path("rain"), "12 mm").unwrap();
    cluster.json("ana", &format!("submit --nodes {nodes} --balance never --save-every 1000 --input rain ./model"));
    let run = || cluster.json("ana", "ps 1 --json");
    wait_for("some work", || (run()["tasks_done"].as_u64() > Some(0)).then_some(()));
    list
}

#[test]
fn a_drain_of_the_leader_restarts_only_its_own_node() {
    let scene = Scene::new();
    let cluster = StandIn::founded(&scene, 5, "--cores 1");
    let list = start_unsaved(&scene, &cluster, 5);
    cluster.ask("admin", &format!("cluster drain m{}", cluster.leader())).says(0, &["is empty"]);
    std::fs::remove_dir(scene.path("model.d/brake")).unwrap();
    cluster.ask("ana", "wait 1 --out out").right(&list);
    let log = cluster.ask("ana", "logs 1").output;
    assert!(log.matches("to empty that machine").count() == 1 && !log.contains("restarting"), "{log}");
}

#[test]
fn an_election_after_a_move_restarts_no_other_node_while_a_machine_is_down() {
    let scene = Scene::new();
    let cluster = StandIn::founded(&scene, 5, "--cores 1");
    cluster.kill(&[(cluster.leader() + 1) % 5]);
    wait_for("the loss", || (cluster.count_machines("up") == 4).then_some(()));
    start_unsaved(&scene, &cluster, 3);
    cluster.ask("ana", "move 1 0").says(0, &[]);
    until(&cluster, 1, |now| now.state == "running" && now.recoveries > 0);
    cluster.ask("admin", &format!("cluster drain m{}", cluster.leader())).says(0, &["is empty"]);
    // The new leader gives the missing machine 10 s.
    let long_after = Instant::now() + Duration::from_secs(120);
    wait_for("its verdict", || {
        assert!(!cluster.ask("ana", "logs 1").output.contains("record may be out of date"));
        (Instant::now() > long_after).then_some(())
    });
}

/// A service manager would start an agent that fails again, and the machine would be back in the cluster.
#[test]
fn an_agent_that_has_left_ends_well_although_its_registry_is_a_mount() {
    let scene = Scene::new();
    let mut cluster = StandIn::founded(&scene, 3, "");
    cluster.kill(&[1]);
    let script = r#"mkdir -p $0; mount --bind $0 $0 && "$@"; echo "ended with $?""#;
    let words = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "cluster/m1/registry"];
    cluster.machines[1].command.splice(..0, words.map(String::from));
    cluster.restart(1);
    cluster.until_whole(3);
    cluster.ask("admin", "cluster leave m1").says(0, &[]);
    cluster.until_said(1, "ended with");
    assert!(cluster.logged().contains("ended with 0"));
}
