//! Machines that join, drain, leave and vanish, under runs and their results.

use std::fs;
use std::net::TcpListener;
use std::process::Command;

use serde_json::Value;

use crate::faults::Held;
use crate::network::Network;
use crate::stand_in::StandIn;
use crate::support::{COMMAND, List, Run, Scene, is_alive, signal, wait_for};

#[test]
fn a_node_is_moved_and_the_leader_drains_and_leaves() {
    let scene = Scene::new();
    let mut run = Held::start(&scene, "--machines 4", "--nodes 4");
    let before = run.until_saved_beyond(0).nodes[0].machine.clone();
    run.cluster.ask("ben", "move 1 0").says(2, &["belongs to ana"]);
    run.cluster.ask("ana", "move 1 4").says(2, &["has no node 4"]);
    run.cluster.ask("ana", "move 1 0").says(0, &["node 0 now runs on"]);
    run.until("the move", |now| now.state == "running" && now.nodes[0].machine != before);

    let leader = run.cluster.leader();
    run.cluster.ask("ana", &format!("cluster drain m{leader}")).says(2, &["only the admin"]);
    run.cluster.ask("admin", "cluster drain nowhere").says(2, &["no machine \"nowhere\""]);
    run.cluster.ask("admin", &format!("cluster drain m{leader}")).says(0, &["is empty"]);
    run.until_going_without(leader);
    run.cluster.ask("admin", &format!("cluster undrain m{leader}")).says(0, &["takes work again"]);
    run.cluster.ask("admin", &format!("cluster leave m{leader}")).says(0, &["has left"]);
    assert_eq!([run.cluster.count_machines("up"), run.cluster.count_machines("voter")], [3, 3]);
    wait_for("its agent to stop", || (!is_alive(run.cluster.machines[leader].pid)).then_some(()));
    assert_eq!(run.cluster.ask("ana", "logs 1").output.matches("said once").count(), 1);
    run.finish();
}

#[test]
fn results_and_the_registry_outlast_every_machine_that_first_held_them() {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 5));
    let cluster = StandIn::up(&scene, "--machines 3 --voters 3 --replace-voter 1");
    cluster.ask("ana", &format!("submit --nodes 3 --out out {}", scene.tasks(&list))).exact(&list);
    let (mut newcomers, mut seeds) = (Vec::new(), Vec::new());
    for (number, old) in cluster.machines.iter().enumerate() {
        let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
        let (name, seed) = (format!("new-{}", old.name), old.address.port());
        let agent = format!(
            "agent --dir {name} --name {name} --credentials cluster/machine.pem --listen localhost:{port} \
             --join localhost:{seed} --cores 2 --voters 3 --replace-voter 1"
        );
        newcomers.push(Run::start(&scene, scene.command(&agent)));
        seeds.push(format!("localhost:{port}"));
        let status = || cluster.json("ana", &format!("cluster status --json --cluster {}", seeds.join(",")));
        let count = |status: &Value, wanted: &dyn Fn(&Value) -> bool| {
            status["machines"].as_array().unwrap().iter().filter(|machine| wanted(machine)).count()
        };
        wait_for("the newcomer", || (count(&status(), &|machine| machine["up"] == true) == 4).then_some(()));
        cluster.kill(&[number]);
        fs::remove_dir_all(&old.dir).unwrap();
        wait_for("its vote and its files to be made up for", || {
            let status = status();
            let is_gone =
                |machine: &Value| machine["name"] == *old.name && machine["up"] == false && machine["voter"] == false;
            let voters = count(&status, &|machine| machine["up"] == true && machine["voter"] == true);
            (count(&status, &is_gone) == 1 && voters == 3 && status["short_of_copies"] == 0).then_some(())
        });
    }
    let reach = format!("--cluster {}", seeds.join(","));
    cluster.ask("admin", &format!("cluster leave m0 {reach}")).says(0, &["has left"]);
    cluster.ask("ana", &format!("fetch 1 --out out {reach}")).exact(&list);
}

#[test]
fn a_machine_that_wakes_after_it_was_replaced_has_its_nodes_killed_and_gets_longer() {
    let scene = Scene::new();
    let mut run = Held::start(&scene, "--machines 4 --voters 3", "--nodes 4");
    let (before, leader) = (run.until_saved_beyond(0), run.cluster.leader());
    let node = (0..4).find(|&node| run.machine_of(&before, node) != leader).unwrap();
    let sleeper = run.machine_of(&before, node);
    signal(run.cluster.machines[sleeper].pid, libc::SIGSTOP);
    run.until_going_without(sleeper);
    signal(run.cluster.machines[sleeper].pid, libc::SIGCONT);
    wait_for("the stale node to end", || (!is_alive(before.nodes[node].pid())).then_some(()));
    wait_for("a longer time-out", || {
        let status = run.cluster.json("ana", "cluster status --json");
        status["machines"][sleeper]["silence_seconds"].as_f64().filter(|&seconds| seconds >= 8.0)
    });
    run.finish();
}

/// A paused agent stands for one that waits for a core. Only at its next turn could it say that it is starved.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_agents_that_get_no_core_for_a_while_are_waited_for() {
    let scene = Scene::new();
    let mut cluster = StandIn::founded(&scene, 2, "--voters 1");
    let (leader, worker) = (cluster.machines[0].pid, cluster.machines[1].pid);
    signal(leader, libc::SIGSTOP);
    let is_answered = cluster.ask("ana", "ps --patience 1").code == Some(0);
    signal(leader, libc::SIGCONT);
    cluster.until_whole(1);
    signal(worker, libc::SIGSTOP);
    wait_for("it to be missed", || (cluster.count_machines("up") == 1).then_some(()));
    signal(worker, libc::SIGCONT);
    cluster.until_whole(1);
    assert!(is_answered && !cluster.logged().contains("m1 is lost"), "known issue: they were given up");
}

#[test]
fn runs_queue_for_memory_and_one_that_crashes_harms_no_other() {
    let scene = Scene::new();
    let run = Held::start(&scene, "--machines 3 --memory 2GiB", "--nodes 3");
    scene.script("crash", "echo 'out of luck' >&2\nexit 7");
    assert_eq!(run.cluster.json("ben", "submit --nodes 3 --memory 2GiB ./crash"), 2);
    run.cluster.ask("ben", "submit --nodes 3 --out out ./crash").failed(1, &["code 7", "out of luck"]);
    assert_eq!(run.cluster.json("ben", "ps 2 --json")["state"], "queued");
    let second = Run::start(&scene, run.cluster.command("ben", "wait 2"));
    scene.release();
    second.wait().says(1, &["out of luck"]);
    let first = run.cluster.json("ana", "wait 1 --json");
    assert_eq!((first["state"].as_str(), first["recoveries"].as_u64()), (Some("complete"), Some(0)));
}

#[test]
fn a_removed_run_leaves_nothing_on_any_disk_but_the_agents_own_executable() {
    let (scene, list) = (Scene::new(), List::ring(4, 4096, 5));
    let cluster = StandIn::up(&scene, "--machines 4");
    cluster.ask("ana", &format!("submit --nodes 4 --out out {}", scene.tasks(&list))).exact(&list);
    let entries = |folder| cluster.machines.iter().flat_map(move |it| fs::read_dir(it.dir.join(folder))).flatten();
    assert_eq!(entries("files/v1").count(), 2 * 4 + 4 * 2, "two inputs on every machine, and two copies of each part");
    cluster.ask("ana", "rm 1").says(0, &[]);
    let own = ledgerline_blobs::Blob::of_file(env!("CARGO_BIN_EXE_ledgerline").as_ref()).unwrap().to_string();
    wait_for("the disks to empty", || {
        let mut left = ["runs", "logs", "files/v1"].into_iter().flat_map(entries);
        left.all(|entry| entry.is_ok_and(|entry| entry.file_name() == *own)).then_some(())
    });
}

#[test]
fn an_agent_that_is_set_up_wrongly_says_so() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 3");
    let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    let agent = |options: &str| scene.ledgerline(&format!("agent --listen 127.0.0.1:{port} {options}"));
    let join = format!("--credentials cluster/machine.pem --join {}", cluster.machines[0].address);
    agent("--dir new --credentials cluster/machine.pem").says(2, &["--join", "--found"]);
    agent("--dir new --credentials cluster/ana.pem --found").says(2, &["needs a machine's"]);
    agent(&format!("--dir new {join} --node-ports 9-1")).says(2, &["give a range"]);
    agent(&format!("--dir cluster/m1 {join}")).says(1, &["another agent is using"]);
    agent(&format!("--dir new {join} --name m1")).says(1, &["is called m1 too"]);
}

#[test]
fn of_agents_with_one_name_the_founder_stays() {
    for _ in 0..5 {
        let scene = Scene::new();
        let mut cluster = StandIn::founding(&scene, 4, "");
        for machine in (0..4).rev() {
            let words = &mut cluster.machines[machine].command;
            let name = words.iter().position(|word| word == "--name").unwrap();
            words[name + 1] = "clone".into();
            cluster.restart(machine);
        }
        let alive = || Vec::from_iter((0..4).filter(|&it| is_alive(cluster.machines[it].pid)));
        assert_eq!(wait_for("three refusals", || Some(alive()).filter(|alive| alive.len() == 1)), [0]);
    }
}

#[test]
#[ignore = "needs network namespaces"]
fn machines_with_only_ipv6_addresses_need_no_option_for_that() {
    let scene = Scene::new();
    let network = Network::new(&scene, 2);
    network.use_only_ipv6();
    scene.ledgerline("credentials init keys").says(0, &[]);
    let on = |machine, line: &str| {
        let [enter, namespace] = network.enter(machine);
        let mut command = Command::new(enter);
        command.args([&namespace, COMMAND]).args(line.split(' ')).current_dir(scene.path(""));
        Run::start(&scene, command)
    };
    let agent = |number, options| {
        let common = "--credentials keys/machine.pem --join fd00::1 --cores 1";
        on(Some(number), &format!("agent --name m{number} --dir m{number} {common}{options}"))
    };
    agent(0, " --listen 0.0.0.0").wait().says(2, &["IPv4 alone", "--listen [::]"]);
    let _agents = [agent(0, " --found"), agent(1, "")];
    let list = List::ring(2, 64, 5);
    let reach = "--cluster fd00::2 --credentials keys/admin.pem --patience 300";
    on(None, &format!("submit {reach} --nodes 2 --out out {}", scene.tasks(&list))).wait().exact(&list);
}

#[test]
fn a_drain_waits_while_too_few_machines_with_cores_would_be_left_for_a_runs_saves() {
    let scene = Scene::new();
    let mut cluster = StandIn::founding(&scene, 3, "");
    for (machine, cores) in ["0", "2", "2"].into_iter().enumerate() {
        cluster.machines[machine].command.extend(["--cores", cores].map(String::from));
        cluster.restart(machine);
    }
    cluster.until_whole(3);
    crate::resume::start(&scene, &cluster, "--nodes 2");
    // It is never accepted, but a busy leader may give no reason in time.
    let refusal = || Some(cluster.ask("admin", "cluster drain m1 --patience 1").says(1, &[]).output);
    let reason = wait_for("a reason", || refusal().filter(|it| it.contains("without m1")));
    assert!(reason.contains("run 1 could not have its 2 copies"), "{reason}");
    cluster.ask("admin", "cluster drain m0").says(0, &["is empty"]);
    cluster.ask("admin", "cluster undrain m0").says(0, &[]);
    cluster.ask("ana", "cancel 1").says(0, &[]);
    cluster.ask("admin", "cluster drain m1").says(0, &["is empty"]);
}
