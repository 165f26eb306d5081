//! The figures that the page and `ps` give of runs and machines.

use std::collections::BTreeMap;
use std::fs;

use serde_json::{Value, json};

use crate::resume::{start, until};
use crate::stand_in::StandIn;
use crate::support::{List, Scene, signal, wait_for};

const RIVER: &str = "terrain = { seed = 1, rows = 32, cols = 64, cell_m = 20 }\nduration_s = 600\n\
                     edges = \"closed\"\nboundary = [{ edge = \"east\", kind = \"free\" }]\n\
                     inflow = [{ x = 10, y = 320, m3_s = 50 }]\ngauge = [{ name = \"inlet\", x = 10, y = 320 }]\n";

/// Solves the river with these further lines, and returns what the complete run shows.
fn figures_of(members: &str) -> BTreeMap<String, String> {
    figures_in(&Scene::new(), &[RIVER, members].concat())
}

fn figures_in(scene: &Scene, scenario: &str) -> BTreeMap<String, String> {
    let cluster = StandIn::up(scene, "--machines 3");
    fs::write(scene.path("river.toml"), scenario).unwrap();
    cluster.ask("ana", "submit --nodes 2 --wait flood river.toml").says(0, &[]);
    let figures = cluster.json("ana", "ps 1 --json")["readout"]["figures"].take();
    BTreeMap::from_iter(serde_json::from_value::<Vec<(String, String)>>(figures).unwrap())
}

#[test]
fn a_members_time_is_shown_beside_its_own_duration() {
    let figures = figures_of("[[member]]\nname = \"short\"\n[[member]]\nname = \"long\"\nduration_s = 1800\n");
    assert_eq!(figures["slowest member"], "0:10:00 of 0:10:00");
    assert_eq!(figures["fastest member"], "0:30:00 of 0:30:00");
}

#[test]
fn gauges_are_shown_with_the_time_of_their_readings() {
    let figures = figures_of("");
    assert_eq!(figures.get("gauges read at").map(String::as_str), Some("0:10:00"), "{figures:?}");
}

#[test]
fn the_wettest_member_is_shown_with_its_own_gauges() {
    let figures = figures_of(
        "[[member]]\nname = \"low\"\n[[member]]\nname = \"high\"\n\
         inflow = [{ x = 10, y = 320, m3_s = 500 }]\ngauge = [{ name = \"town\", x = 90, y = 320 }]\n",
    );
    assert_eq!(figures["wettest member"], "high");
    assert!(figures.contains_key("gauge town"), "it has the gauges of the ensemble");
    assert!(figures.get("gauge inlet").is_none_or(|it| it == "not in this member"), "{figures:?}");
}

#[test]
fn a_finished_ensemble_shows_what_the_wettest_members_gauges_read_over_their_own_pixels() {
    let (scene, quay_and_ditch) = (Scene::new(), format!("{}10 10 {}\n", "13 ".repeat(15), "11.5 ".repeat(15)));
    let head = "ncols 32\nnrows 32\nxllcorner 0\nyllcorner 0\ncellsize 1\n";
    fs::write(scene.path("bed.asc"), head.to_owned() + &quay_and_ditch.repeat(32)).unwrap();
    let figures = figures_in(
        &scene,
        "terrain = { file = 'bed.asc', cell_m = 8, subgrid = true }\nedges = 'closed'\nduration_s = 60\nmembers_at_once = 1\n\
         gauge = [{ name = 'quay', x = 10.5, y = 12.5 }, { name = 'berm', x = 20.5, y = 12.5 }]\n\
         member = [{ name = 'high', initial_level_m = 12 }, { name = 'low', initial_level_m = 11 }]\n",
    );
    let shown = ["wettest member", "gauges read at", "gauge quay", "gauge berm"].map(|label| &*figures[label]);
    assert_eq!(shown, ["high", "0:01:00 in high", "0.00 m", "0.50 m"]);
}

#[test]
fn a_new_leader_shows_no_machine_as_down_before_its_time_out() {
    let scene = Scene::new();
    let cluster = StandIn::founded(&scene, 5, "--voters 5 --silence 600");
    let leader = cluster.leader();
    // Holding it draws out the moment before an agent has found the new leader.
    let slow = (leader + 1) % 5;
    signal(cluster.machines[slow].pid, libc::SIGSTOP);
    cluster.kill(&[leader]);
    let table = cluster.ask("admin", "cluster status").says(0, &[]).output;
    signal(cluster.machines[slow].pid, libc::SIGCONT);
    let rows = Vec::from_iter(table.lines().filter(|row| row.starts_with('m') && row.contains("127.0.0.1")));
    assert!(rows[slow].contains(" awaited "), "{table}");
    assert!((0..5).all(|machine| machine == leader || !rows[machine].contains(" down ")), "{table}");
    wait_for("the other machines", || (cluster.count_machines("up") == 4).then_some(()));
}

#[test]
fn the_time_left_after_a_resume_follows_the_pace_since_then() {
    let (scene, list) = (Scene::new(), List::ring(1, 64, 20_500));
    let cluster = StandIn::up(&scene, "--machines 3");
    scene.model("model", &list, 20_000, "");
    cluster.json("ana", "submit --nodes 2 --save-every 0.2 ./model");
    until(&cluster, 1, |now| now.tasks_saved >= 20_000);
    cluster.ask("ana", "cancel 1").says(0, &[]);
    let saved = until(&cluster, 1, |_| true).tasks_saved;
    cluster.ask("ana", "resume 1").says(0, &[]);
    let (done, left_s) = wait_for("a pace", || {
        let run = cluster.json("ana", "ps 1 --json");
        run["tasks_done"].as_u64().filter(|&done| done > saved + 2).zip(run["seconds_left"].as_f64())
    });
    // Each task since the resume has taken at least half a second.
    let least_s = 0.5 * (list.tasks() - done) as f64;
    assert!(left_s > least_s / 2.0, "{left_s} s are said to be left, of at least {least_s} s");
}

#[test]
fn the_time_of_a_run_that_makes_no_save_goes_on_through_an_election_and_a_resume() {
    let scene = Scene::new();
    let cluster = StandIn::founded(&scene, 5, "--cores 1");
    scene.model("model", &List::ring(1, 64, 1000), 0, "");
    cluster.json("ana", "submit --nodes 2 --save-every never ./model");
    let figure = |name: &str| cluster.json("ana", "ps 1 --json")[name].as_f64().unwrap();
    let before = wait_for("some time", || Some(figure("run_seconds")).filter(|&seconds| seconds > 8.0));
    let began = std::time::Instant::now();
    cluster.kill(&[cluster.leader()]);
    until(&cluster, 1, |now| now.state == "running" && now.nodes.iter().all(|node| node.pid.is_some()));
    cluster.ask("ana", "cancel 1").says(0, &[]);
    let after = figure("run_seconds");
    assert!(after > before, "{before} s, and {after} s after {:?} more", began.elapsed());
    std::fs::remove_dir(scene.path("model.d/brake")).unwrap();
    let report = cluster.ask("ana", "resume 1 --out out").complete().report;
    let [run, total] = ["run_seconds", "total_seconds"].map(|name| report[name].as_f64().unwrap());
    assert!(after < run && run < total, "{report}");
}

/// Cancels run 1, resumes it behind another, and cancels it again. Returns it as it was after the first time.
fn cancel_twice(scene: &Scene, cluster: &StandIn) -> Value {
    let (list, _) = start(scene, cluster, "--nodes 4");
    wait_for("its progress", || cluster.json("ana", "ps 1 --json")["fraction"].as_f64());
    cluster.ask("ana", "cancel 1").says(0, &[]);
    let before = cluster.json("ana", "ps 1 --json");
    scene.model("held", &list, 0, "");
    cluster.json("ana", "submit --nodes 6 ./held");
    until(cluster, 2, |now| now.state == "running");
    cluster.ask("ana", "resume 1").says(0, &[]);
    assert_eq!(cluster.json("ana", "ps 1 --json")["state"], "queued");
    cluster.ask("ana", "cancel 1").says(0, &[]);
    before
}

#[test]
fn a_run_that_is_cancelled_in_the_queue_shows_its_earlier_saves() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 3");
    let before = cancel_twice(&scene, &cluster);
    assert!(cluster.json("ana", "ps 1 --json")["tasks_saved"].as_u64() >= before["tasks_saved"].as_u64());
    cluster.ask("ana", "ps 1").says(0, &["tasks saved"]);
}

#[test]
fn a_run_that_is_cancelled_in_the_queue_shows_its_earlier_progress() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 3");
    cancel_twice(&scene, &cluster);
    assert!(cluster.json("ana", "ps 1 --json")["fraction"].is_number(), "it has no percentage");
}

#[test]
fn a_stall_names_the_machines_to_bring_back() {
    let (scene, list) = (Scene::new(), List::ring(2, 64, 1000));
    let cluster = StandIn::founded(&scene, 5, "--voters 5 --cores 2");
    scene.model("model", &list, 10, "");
    cluster.json("ana", "submit --nodes 2 --save-every 0.2 --stall-timeout 600 ./model");
    let before = until(&cluster, 1, |now| now.tasks_saved >= 10 && now.short_of_copies == 0);
    // A run that stays in the queue gives the program a third copy, so that only the saves are lost.
    cluster.json("ana", "submit --nodes 10 --copies 3 ./model");
    let hosts = Vec::from_iter(before.nodes.into_iter().map(|node| node.machine.unwrap()));
    cluster.kill(&Vec::from_iter((0..5).filter(|&machine| hosts.contains(&cluster.machines[machine].name))));
    let names_all_tiles = |run: &Value| run["state"] == "stalled" && run["missing_tiles"] == json!(["t0", "t1"]);
    let run = wait_for("the stall", || Some(cluster.json("ana", "ps 1 --json")).filter(names_all_tiles));
    let error = run["error"].as_str().unwrap();
    assert!(hosts.iter().all(|host| error.contains(host)), "it names only nodes: {error}");
}

#[test]
fn a_runs_failure_is_among_its_events() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 3");
    scene.script("model", &format!("cd '{}'\nexec ./program bad-input", scene.path("").display()));
    cluster.ask("ana", "submit --nodes 2 --wait ./model").says(2, &["no such basin"]);
    let log = cluster.ask("ana", "logs 1 --json").says(0, &[]).output;
    let mut lines = log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let tells = |line: Value| line["printed"] == false && line["text"].as_str().unwrap().contains("no such basin");
    assert!(lines.any(tells), "only the run's error tells of it: {log}");
}

#[test]
fn the_wettest_member_may_be_one_that_has_ended() {
    let figures = figures_of(
        "members_at_once = 1\n[[member]]\nname = \"high\"\ninflow = [{ x = 10, y = 320, m3_s = 500 }]\n\
         [[member]]\nname = \"low\"\n",
    );
    assert_eq!(figures["members solved"], "2 of 2");
    assert_eq!(figures["wettest member"], "high");
}

#[test]
fn a_new_leader_says_that_an_awaited_machine_may_have_the_copies_that_it_lacks() {
    let scene = Scene::new();
    let mut cluster = StandIn::founded(&scene, 2, "--cores 1 --voters 1 --silence 600");
    cluster.ask("ana", &format!("submit --nodes 2 --wait {}", scene.tasks(&List::ring(2, 64, 2)))).says(0, &[]);
    signal(cluster.machines[1].pid, libc::SIGSTOP);
    cluster.kill(&[0]);
    cluster.restart(0);
    let status = cluster.json("admin", "cluster status --json");
    assert_eq!(status["machines"][1]["awaited"], true);
    assert_ne!(status["short_of_copies"], 0, "0 says that it is safe to lose a machine");
    cluster.ask("admin", "cluster status").says(0, &["unless an awaited machine has one"]);
}

#[test]
fn a_long_error_keeps_its_start_and_its_end() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 2");
    cluster.ask("ana", "submit --wait --nodes 1 ./program bad-task long").says(1, &["no dry land in é", "é at all"]);
    assert!(cluster.json("ben", "ps --json").to_string().len() < 100_000);
}
