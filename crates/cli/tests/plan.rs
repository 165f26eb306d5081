//! `ledgerline plan`, held against real runs.

mod support;

use serde_json::Value;
use support::{List, Scene, Task};

fn plans(scene: &Scene, line: &str) -> Vec<Value> {
    let output = scene.command(&format!("plan --json {line}")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

fn total(plan: &Value, field: &str) -> u64 {
    plan["nodes"].as_array().unwrap().iter().map(|load| load[field].as_u64().unwrap()).sum()
}

fn assert_foresees(scene: &Scene, plan: &Value, what: &str) {
    let ended = scene.run(&format!("--nodes {}", plan["nodes"].as_array().unwrap().len()), what);
    assert_eq!(plan["end"], "list");
    let fields = [("tasks", "tasks"), ("transfers", "transfers"), ("received_bytes", "transfer_bytes")];
    for (planned, reported) in fields.into_iter().chain([("sent_bytes", "transfer_bytes")]) {
        assert_eq!(total(plan, planned), ended.count(reported), "{planned}");
    }
}

#[test]
fn a_lists_planned_traffic_is_the_runs() {
    let scene = Scene::new();
    let what = scene.tasks(&List::ring(7, 4096, 20));
    let plans = plans(&scene, &format!("--nodes 2,5 {what}"));
    assert_eq!(plans.len(), 2);
    plans.iter().for_each(|plan| assert_foresees(&scene, plan, what));
}

#[test]
fn tiles_written_away_from_home_are_planned_too() {
    let (scene, mut list) = (Scene::new(), List::ring(7, 4096, 2));
    for turn in 0..30 {
        let [first, second, third] = [0, 1, 3].map(|ahead| (3 * turn + ahead) % 7);
        list.task(Task { update: vec![first, second], write: vec![third], ..Task::default() });
    }
    let what = scene.tasks(&list);
    plans(&scene, &format!("--nodes 2,5 {what}")).iter().for_each(|plan| assert_foresees(&scene, plan, what));
}

#[test]
fn a_flood_is_rehearsed_because_its_list_depends_on_its_water() {
    let scene = Scene::new();
    let scenario = "terrain = { seed = 3, rows = 300, cols = 700, cell_m = 30 }\nduration_s = 60\nmanning = 0.05\n\
                    rain_mm_h = [[0, 50]]";
    std::fs::write(scene.path("rain.toml"), scenario).unwrap();
    assert_eq!(plans(&scene, "--nodes 3 flood rain.toml")[0]["measured"], true);
    let plan = &plans(&scene, "--nodes 3 --rehearse 3600 flood rain.toml")[0];
    assert!(total(plan, "transfers") > 0);
    assert_foresees(&scene, plan, "flood rain.toml");
}

#[test]
fn the_critical_path_is_the_longest_chain_by_time_and_runs_no_kernel() {
    let scene = Scene::new();
    let tiles = ["a", "b", "c"].map(|name| format!(r#"{{"tile": "{name}", "bytes": 8}}"#));
    let hour = r#""sleep_us": 3600000000"#;
    let tasks = [
        format!(r#"{{"task": "mix", "write": ["a"], {hour}}}"#),
        format!(r#"{{"task": "mix", "read": ["a"], "update": ["b"], {hour}}}"#),
        [r#"{"task": "mix", "update": ["c"]}"#; 5].join("\n"),
    ];
    std::fs::write(scene.path("chain.jsonl"), [tiles, tasks].concat().join("\n")).unwrap();
    let path = &plans(&scene, "--nodes 3 tasks chain.jsonl")[0]["critical_path"];
    assert_eq!((&path["tasks"], &path["hops"]), (&2.into(), &1.into()));
    assert_eq!(path["seconds"].as_f64().unwrap().round(), 7200.0);
    scene.ledgerline("plan --nodes 3 --each tasks chain.jsonl").says(0, &["node 2", "set by the critical path"]);
}
