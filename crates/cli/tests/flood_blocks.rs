//! A flood that starts on many workers has smaller blocks, and keeps them wherever it goes on.

mod support;

use std::fs;

use support::{Scene, Status, signal, wait_for};

const MANY: &str = "--nodes 3 --workers 8";

fn storm(duration_s: f64) -> Scene {
    let scene = Scene::new();
    let keys = "terrain = { seed = 1, rows = 1000, cols = 1000, cell_m = 10 }\nrain_mm_h = 300\noutput_every_s = 1e6";
    fs::write(scene.path("storm.toml"), format!("{keys}\nduration_s = {duration_s}")).unwrap();
    scene
}

#[test]
fn smaller_blocks_change_no_map_and_are_verified() {
    let scene = storm(20.0);
    let solve = |options| {
        let tiles = scene.run(options, "flood storm.toml").complete().count("tiles");
        (
            tiles,
            ["max_depth.tif", "depth.tif", "volume.json"].map(|file| fs::read(scene.path("out").join(file)).unwrap()),
        )
    };
    let [one, many] = ["--nodes 1 --workers 8", MANY].map(solve);
    assert!(2 * many.0 > 3 * one.0, "{} tiles on one node, and {} on three", one.0, many.0);
    assert!(one.1 == many.1, "a file differs");
    scene.ledgerline("verify out flood storm.toml").says(0, &["verified"]);
}

/// Starts a run that would take days on many workers, and has it go on from a save on one node. `look` sees it run there.
fn shrink(scene: &Scene, mut look: impl FnMut()) {
    let mut saved = 200;
    for (options, nodes) in [(MANY, 3), ("--nodes 1 --workers 4", 1)] {
        let mut run = scene.start(&format!("{options} --save-every 0.1"), "flood storm.toml");
        let has_saved = |now: &Status| now.state == "running" && now.nodes.len() == nodes && now.tasks_saved > saved;
        saved = run.until("a save", has_saved).tasks_saved;
        if nodes == 1 {
            look();
        }
        signal(run.pid(), libc::SIGKILL);
        assert_eq!(run.output().contains("in place of 3"), nodes == 1);
    }
}

#[test]
fn a_run_goes_on_in_its_smaller_blocks_on_one_node() {
    shrink(&storm(1e8), || ());
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_run_that_shrinks_to_one_node_gets_the_blocks_of_one() {
    // The soil takes all the rain, so steps are cheap, and each lasts a second. One node has 32 blocks, and three have 64.
    let (scene, duration_s) = (storm(1e7), 1e7);
    let keys = fs::read_to_string(scene.path("storm.toml")).unwrap();
    fs::write(scene.path("storm.toml"), keys + "\ninfiltration_mm_h = 400\n[solver]\nmax_dt_s = 1").unwrap();
    let past = |least_rounds: f64| {
        wait_for("more rounds", || {
            let status = scene.command("status --state state --json").output().unwrap().stdout;
            let status: serde_json::Value = serde_json::from_slice(&status).ok()?;
            let rounds = status["progress"].as_f64()? * duration_s / 16.0;
            (rounds > least_rounds).then_some((rounds, status["tasks_done"].as_f64()?))
        })
    };
    shrink(&scene, || {
        let first = past(0.0);
        let last = past(first.0 + 400.0);
        let tasks = (last.1 - first.1) / (last.0 - first.0);
        assert!(tasks < 40.0, "known issue: a round has {tasks} tasks");
    });
}
