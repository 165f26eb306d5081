//! Machines that die, pause, and come back with empty or old disks, while runs are under way.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;
use std::thread;

use serde::Deserialize;

use crate::network::Network;
use crate::stand_in::StandIn;
use crate::support::{Ended, List, Scene, Status, Task, is_alive, signal, wait_for};

/// The tasks before the brake.
const FREE: u64 = 200;

/// Run 1, held soon after its first `FREE` tasks.
pub struct Held<'a> {
    scene: &'a Scene,
    pub cluster: StandIn<'a>,
    list: List,
    /// The most that any status has said was saved.
    saved: u64,
}

impl<'a> Held<'a> {
    /// Starts a cluster and a run, and waits until the tasks before the brake are saved.
    pub fn start(scene: &'a Scene, cluster: &str, run: &str) -> Self {
        Self::on(scene, StandIn::up(scene, cluster), run)
    }

    fn on(scene: &'a Scene, cluster: StandIn<'a>, run: &str) -> Self {
        let list = List::ring(8, 16384, 1000);
        // The brake is a folder in the scene, so the program must run there.
        scene.script(
            "model",
            &format!("echo 'said once'\ncd '{}'\nexec {}", scene.path("").display(), scene.braked(&list, FREE)),
        );
        assert_eq!(cluster.json("ana", &format!("submit --save-every 0.2 {run} ./model")), 1);
        let mut held = Self { scene, cluster, list, saved: 0 };
        held.until_saved_beyond(FREE);
        held
    }

    /// Waits for a status that `wanted` accepts. Every look also checks that nothing saved has been lost.
    #[track_caller]
    pub fn until(&mut self, what: &str, wanted: impl Fn(&Status) -> bool) -> Status {
        wait_for(what, || {
            let json = self.cluster.json("ana", "ps 1 --json");
            let now = Status::deserialize(&json).unwrap();
            assert!(json["ended"].is_null(), "the run ended before {what}: {json}");
            assert!(now.tasks_saved >= self.saved, "tasks_saved fell from {}: {json}", self.saved);
            self.saved = now.tasks_saved;
            wanted(&now).then_some(now)
        })
    }

    #[track_caller]
    pub fn until_saved_beyond(&mut self, tasks: u64) -> Status {
        self.until("a save", |now| now.state == "running" && now.tasks_saved > tasks && now.short_of_copies == 0)
    }

    /// Waits until the run saves again with no node on `machine`.
    #[track_caller]
    pub fn until_going_without(&mut self, machine: usize) {
        let name = Some(self.cluster.machines[machine].name.clone());
        self.until("the nodes to move", |now| now.state == "running" && now.nodes.iter().all(|it| it.machine != name));
        self.until_saved_beyond(self.saved);
    }

    pub fn machine_of(&self, status: &Status, node: usize) -> usize {
        let name = status.nodes[node].machine.as_ref().unwrap();
        self.cluster.machines.iter().position(|machine| machine.name == *name).unwrap()
    }

    fn wipe(&self, machine: usize) {
        // A dying node may still be writing there.
        fs::rename(&self.cluster.machines[machine].dir, self.scene.path(&format!("wiped-{machine}"))).unwrap();
    }

    /// Lets the run end, and checks that it is right and did not start from zero.
    #[track_caller]
    pub fn finish(self) -> Ended {
        self.scene.release();
        let ended = self.cluster.ask("ana", "wait 1 --out out").right(&self.list);
        assert!(ended.count("tasks_executed") < self.list.tasks() + FREE);
        ended
    }
}

#[test]
fn a_leader_whose_disk_hangs_stays_out_until_it_answers() {
    let scene = Scene::new();
    let mut run = Held::start(&scene, "--machines 3 --silence 2", "--nodes 3");
    let leader = run.cluster.leader();
    // Opening a pipe to write waits for a reader, as any write does for a hung disk.
    let (probe, pipe) = (run.cluster.machines[leader].dir.join("probe"), scene.path("pipe"));
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    fs::rename(pipe, &probe).unwrap();
    run.until_going_without(leader);
    assert_ne!(run.cluster.leader(), leader);
    let _reader = fs::File::open(&probe).unwrap();
    fs::remove_file(probe).unwrap();
    wait_for("the machine to return", || (run.cluster.count_machines("up") == 3).then_some(()));
    run.finish();
}

#[test]
fn an_agent_whose_folder_vanishes_stops_and_its_runs_go_on() {
    let (scene, mut list) = (Scene::new(), List::default());
    let mut cluster = StandIn::up(&scene, "--machines 4");
    for tile in [0, 1, 2, 3].map(|node| list.tile(8, node)).into_iter().cycle().take(200_000) {
        list.task(Task::update(tile, &[]).sleeping(20_000));
    }
    cluster.json("ana", &format!("submit --nodes 4 --save-every 0.2 {}", scene.tasks(&list)));
    let saves_after = |cluster: &StandIn, recoveries: u64| {
        let look = |name: &str| {
            let run = cluster.json("ana", "ps 1 --json");
            assert!(run["ended"].is_null(), "{run}");
            run[name].as_u64().unwrap()
        };
        let saves = wait_for("recoveries", || (look("recoveries") >= recoveries).then(|| look("saves")));
        wait_for("saves", || (look("saves") > saves + 1).then_some(()));
    };
    saves_after(&cluster, 0);
    let machine = (cluster.leader() + 1) % 4;
    fs::rename(&cluster.machines[machine].dir, scene.path("gone")).unwrap();
    wait_for("the agent to stop", || (!is_alive(cluster.machines[machine].pid)).then_some(()));
    saves_after(&cluster, 1);
    cluster.restart(machine);
    wait_for("the machine to return", || (cluster.count_machines("up") == 4).then_some(()));
}

#[test]
#[ignore = "needs root and network namespaces"]
fn runs_end_although_nobody_can_reach_one_agent_be_it_the_leader() {
    let scene = Scene::new();
    let network = Network::new(&scene, 5);
    let (cluster, list) = (StandIn::on(&scene, &network, 5), List::ring(10, 64, 2));
    let submit = format!("submit --nodes 5 --out out {}", scene.tasks(&list));
    cluster.ask("ana", &submit).right(&list);
    for away_from_the_leader in [1, 0] {
        let machine = (cluster.leader() + away_from_the_leader) % 5;
        network.block_agent(machine, "add");
        let list = List::ring(10, 64, 3 + away_from_the_leader);
        scene.tasks(&list);
        cluster.ask("ana", &submit).right(&list);
        assert_eq!(cluster.count_machines("up"), 4);
        network.block_agent(machine, "del");
        wait_for("the machine to return", || (cluster.count_machines("up") == 5).then_some(()));
    }
}

#[test]
fn two_leaders_in_turn_are_destroyed_for_good() {
    let scene = Scene::new();
    let mut run = Held::start(&scene, "--machines 5", "--nodes 6");
    for _ in 0..2 {
        let leader = run.cluster.leader();
        run.cluster.kill(&[leader]);
        run.wipe(leader);
        run.until_going_without(leader);
        wait_for("two copies of the program", || {
            (run.cluster.json("admin", "cluster status --json")["short_of_copies"] == 0).then_some(())
        });
    }
    run.finish();
}

#[test]
fn a_flood_outlasts_a_machine_that_is_destroyed() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 4");
    let river = "terrain = { seed = 1, rows = 300, cols = 900, cell_m = 20 }\nduration_s = 10000\n\
                 edges = \"closed\"\nboundary = [{ edge = \"east\", kind = \"free\" }]\n\
                 [[inflow]]\nx = 10\ny = 3000\nm3_s = [[0, 0], [300, 3000], [1500, 300]]\n";
    fs::write(scene.path("river.toml"), river).unwrap();
    let maps = || ["depth.tif", "max_depth.tif"].map(|map| fs::read(scene.path("out").join(map)).unwrap());
    let (reference, expected) = (scene.run("--sequential", "flood river.toml").complete(), maps());
    fs::remove_dir_all(scene.path("out")).and_then(|()| fs::create_dir(scene.path("brake"))).unwrap();
    scene.script("model", &format!("cd '{}'\nexec ./program braked-flood river.toml", scene.path("").display()));
    cluster.json("ana", "submit --nodes 4 --save-every 0.2 ./model");
    let mut run = Held { scene: &scene, cluster, list: List::default(), saved: 0 };
    let status = run.until_saved_beyond(reference.count("tasks") / 10);
    let machine = run.machine_of(&status, 1);
    run.cluster.kill(&[machine]);
    run.wipe(machine);
    scene.release();
    let ended = run.cluster.ask("ana", "wait 1 --out out").complete();
    assert!(ended.count("recoveries") > 0);
    assert_eq!(ended.values(), reference.values());
    assert!(maps() == expected, "a map differs");
}

#[test]
fn a_flood_shows_its_time_ledger_gauges_and_map_through_the_loss_of_its_leader() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 4");
    let river = "terrain = { seed = 1, rows = 300, cols = 900, cell_m = 20 }\nduration_s = 10000\n\
                 edges = \"closed\"\nboundary = [{ edge = \"east\", kind = \"free\" }]\n\
                 [[inflow]]\nx = 10\ny = 3000\nm3_s = 500\n\
                 [[gauge]]\nname = \"inlet\"\nx = 50\ny = 3000\n[[gauge]]\nname = \"hill\"\nx = 17000\ny = 100\n";
    fs::write(scene.path("river.toml"), river).and_then(|()| fs::create_dir(scene.path("brake"))).unwrap();
    scene.script("model", &format!("cd '{}'\nexec ./program braked-flood river.toml", scene.path("").display()));
    cluster.json("ana", "submit --nodes 4 --save-every 0.2 ./model");
    let readout = || cluster.json("ana", "ps 1 --json")["readout"].take();
    let map = wait_for("a map", || readout()["map"]["rows"].as_array().cloned());
    // A pixel is 8 cells wide, and the river enters at row 150.
    let shade = |row: usize, col: usize| map[row].as_str().unwrap().as_bytes()[col] - b'0';
    assert_eq!((map.len(), map[0].as_str().unwrap().len()), (38, 113));
    assert!(shade(18, 0) >= 5 && [shade(0, 0), shade(37, 0), shade(18, 112)] == [0; 3], "{map:#?}");

    cluster.kill(&[cluster.leader()]);
    scene.release();
    cluster.ask("ana", "wait 1 --out out").complete();
    let gauges = fs::read_to_string(scene.path("out/gauges.csv")).unwrap();
    let inlet_m: f64 = gauges.lines().last().unwrap().split(',').nth(1).unwrap().parse().unwrap();
    let figures: Vec<(String, String)> = serde_json::from_value(readout()["figures"].take()).unwrap();
    for (label, value) in [
        ("simulated", "2:46:40 of 2:46:40"),
        ("inflow", "5 million m³"),
        ("rain", "0 m³"),
        ("gauge inlet", &format!("{inlet_m:.2} m")),
        ("gauge hill", "0.00 m"),
    ] {
        assert!(figures.contains(&(label.into(), value.into())), "{label} should be {value}: {figures:?}");
        cluster.ask("ana", "ps 1").says(0, &[label, value]);
    }
}

#[test]
fn a_run_so_wide_that_its_statuses_are_thinned_outlasts_its_leader() {
    let scene = Scene::new();
    let mut run = Held::start(&scene, "--machines 4 --cores 20", "--nodes 52");
    let leader = run.cluster.leader();
    run.cluster.kill(&[leader]);
    run.until_going_without(leader);
    run.finish();
}

#[test]
fn narrow_runs_on_a_large_cluster_cost_the_leader_a_few_frames_for_each_machine() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 2 --cores 300");
    let (mut list, runs) = (List::default(), 1..=4);
    for tile in [0, 1, 2, 3].map(|node| list.tile(8, node)).into_iter().cycle().take(200_000) {
        list.task(Task::update(tile, &[]).sleeping(20_000));
    }
    let submit = format!("submit --nodes 4 --save-every 1 {}", scene.tasks(&list));
    runs.clone().for_each(|_| _ = cluster.json("ana", &submit));
    let saves = || runs.clone().map(|run| cluster.json("ana", &format!("ps {run} --json"))["saves"].as_f64().unwrap());
    let load = |name: &str| cluster.json("ana", "cluster status --json")["load"][name].as_f64().unwrap();
    wait_for("each run to save", || saves().all(|saves| saves >= 2.0).then_some(()));
    let (began, saved, frames) = (load("seconds"), saves().sum::<f64>(), load("frames_in"));
    wait_for("more saves", || (saves().sum::<f64>() >= saved + 20.0).then_some(()));
    let (frames, saves, seconds) = (load("frames_in") - frames, saves().sum::<f64>() - saved, load("seconds") - began);
    // A machine's 8 nodes report 80 times a second, and twice for each save: that it is written, and that they
    // know of its commit. A slow test only raises this bound.
    assert!(frames <= 2.0 * (4.0 * seconds + 2.0 * saves + 8.0), "{frames} frames in {seconds} s and {saves} saves");
}

#[test]
fn all_machines_are_killed_at_once_and_the_founder_comes_back_empty() {
    let scene = Scene::new();
    let mut run = Held::start(&scene, "--machines 3", "--nodes 4");
    for wiped in [false, true] {
        run.cluster.kill(&[0, 1, 2]);
        if wiped {
            run.wipe(0);
        }
        (0..3).for_each(|machine| run.cluster.restart(machine));
        run.until("the run to go on", |now| now.state == "running");
        run.until_saved_beyond(run.saved);
    }
    assert_eq!(run.cluster.runs(), 1);
    run.finish();
}

#[test]
fn the_leaders_old_disk_is_put_back() {
    let scene = Scene::new();
    let mut run = Held::start(&scene, "--machines 3", "--nodes 3");
    let leader = run.cluster.leader();
    let dir = run.cluster.machines[leader].dir.clone();
    run.cluster.kill(&[leader]);
    wait_for("a whole copy", || {
        let _ = fs::remove_dir_all(scene.path("backup"));
        Command::new("cp").arg("-a").args([&dir, &scene.path("backup")]).status().unwrap().success().then_some(())
    });
    run.cluster.restart(leader);
    run.until("the run to go on", |now| now.state == "running");
    run.until_saved_beyond(run.saved);
    let small = List::ring(2, 64, 2);
    fs::write(scene.path("small.jsonl"), small.text()).unwrap();
    run.cluster.ask("ben", "submit --nodes 2 --wait tasks small.jsonl").says(0, &[]);

    run.cluster.kill(&[0, 1, 2]);
    run.wipe(leader);
    fs::rename(scene.path("backup"), dir).unwrap();
    (0..3).for_each(|machine| run.cluster.restart(machine));
    run.cluster.ask("ben", "fetch 2 --out out").right(&small);
    run.until_saved_beyond(run.saved);
    run.finish();
}

#[test]
fn a_paused_leader_is_replaced_and_then_wakes() {
    let scene = Scene::new();
    let mut run = Held::start(&scene, "--machines 3", "--nodes 4");
    let (leader, status) = (run.cluster.leader(), run.until_saved_beyond(0));
    let machine = &run.cluster.machines[leader];
    let nodes = status.nodes.iter().filter(|node| node.machine.as_ref() == Some(&machine.name));
    let pids: Vec<_> = nodes.map(|node| node.pid()).chain([machine.pid]).collect();
    pids.iter().for_each(|&pid| signal(pid, libc::SIGSTOP));
    run.until_going_without(leader);
    pids.iter().for_each(|&pid| signal(pid, libc::SIGCONT));
    run.until_saved_beyond(run.saved);
    run.finish();
}

#[test]
#[ignore = "needs root and network namespaces"]
fn a_leader_that_is_cut_off_changes_nothing_and_the_rest_go_on() {
    let scene = Scene::new();
    let network = Network::new(&scene, 3);
    let mut run = Held::on(&scene, StandIn::on(&scene, &network, 3), "--nodes 3");
    let small = List::ring(2, 64, 2);
    fs::write(scene.path("small.jsonl"), small.text()).unwrap();
    run.cluster.ask("ana", "submit --nodes 2 --wait tasks small.jsonl").says(0, &[]);
    for _ in 0..2 {
        let leader = run.cluster.leader();
        network.cut(leader);
        run.cluster.enter = network.enter(Some(leader)).into();
        for request in ["rm 2 --patience 2", "cancel 1 --patience 2", "submit --patience 2 tasks small.jsonl"] {
            run.cluster.ask("ana", request).says(1, &["did not answer"]);
        }
        run.cluster.enter = network.enter(None).into();
        run.until_going_without(leader);
        network.heal(leader);
        wait_for("the machine to return", || (run.cluster.count_machines("up") == 3).then_some(()));
        run.until_saved_beyond(run.saved);
    }
    assert_eq!(run.cluster.runs(), 2);
    run.cluster.ask("ana", "fetch 2 --out out").right(&small);
    run.finish();
}

/// Kills the machines of node 0 and of its backup, and returns them.
fn lose_both_copies(run: &mut Held) -> [usize; 2] {
    let status = run.until_saved_beyond(0);
    let both = [0, status.nodes[0].backups[0]].map(|node| run.machine_of(&status, node));
    run.cluster.kill(&both);
    both
}

#[test]
fn with_an_owner_and_its_backup_down_the_run_stalls_and_goes_on_when_they_return() {
    let scene = Scene::new();
    let mut run = Held::start(&scene, "--machines 5", "--nodes 5 --stall-timeout 1000");
    let both = lose_both_copies(&mut run);
    run.until("a stall that names tile 0", |now| now.state == "stalled" && now.missing_tiles.contains(&"t0".into()));
    both.into_iter().for_each(|machine| run.cluster.restart(machine));
    run.until_saved_beyond(run.saved);
    run.finish();
}

#[test]
fn with_an_owner_and_its_backup_gone_the_run_fails_naming_the_tiles() {
    let scene = Scene::new();
    let mut run = Held::start(&scene, "--machines 5", "--nodes 5 --stall-timeout 5");
    lose_both_copies(&mut run);
    let ended = run.cluster.ask("ana", "wait 1 --out out").failed(3, &["t0"]);
    assert!(ended.report["missing_tiles"].as_array().unwrap().contains(&"t0".into()));
}

#[test]
fn a_crowd_submits_while_the_leader_is_killed_and_each_run_happens_once() {
    const CLIENTS: usize = 12;
    const EACH: usize = 3;
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 5");
    let submit = |number: usize| {
        let list = List::ring(2 + number % 5, 1024, 1 + number);
        fs::write(scene.path(&format!("{number}.jsonl")), list.text()).unwrap();
        let (user, nodes) = (["ana", "ben"][number % 2], 1 + number % 4);
        (cluster.json(user, &format!("submit --nodes {nodes} tasks {number}.jsonl")).as_u64().unwrap(), list)
    };
    let leader = cluster.leader();
    let runs: Vec<_> = thread::scope(|scope| {
        let client = |first| scope.spawn(move || (first..first + EACH).map(submit).collect::<Vec<_>>());
        let clients: Vec<_> = (0..CLIENTS).map(|client| client * EACH).map(client).collect();
        wait_for("a few submissions", || (cluster.runs() >= EACH).then_some(()));
        cluster.kill(&[leader]);
        clients.into_iter().flat_map(|client| client.join().unwrap()).collect()
    });
    assert_eq!(runs.iter().map(|(id, _)| id).collect::<BTreeSet<_>>().len(), CLIENTS * EACH);
    assert_eq!(cluster.runs(), CLIENTS * EACH);
    for (id, list) in runs {
        cluster.ask("ana", &format!("wait {id} --out out")).right(&list);
    }
}

#[test]
fn a_token_does_not_stand_for_the_same_program_with_other_variables() {
    let (scene, list) = (Scene::new(), List::ring(3, 64, 2));
    let cluster = StandIn::up(&scene, "--machines 2");
    scene.model("model", &list, u64::MAX, "echo \"$RAIN_MM\"");
    let submit = |rain: &str| {
        let mut command = cluster.command("ana", "submit --nodes 2 --token monday --env RAIN_MM ./model");
        command.env("RAIN_MM", rain);
        crate::support::Run::start(&scene, command).wait()
    };
    (0..2).for_each(|_| drop(submit("10").says(0, &[])));
    submit("20").says(2, &["already stands for run 1"]);
    assert_eq!(cluster.runs(), 1);
}
