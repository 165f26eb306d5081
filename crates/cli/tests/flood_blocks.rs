//! A flood that starts on many workers has smaller blocks, and keeps them wherever it goes on.

mod support;

use std::fs;

use support::{Scene, Status, signal};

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

#[test]
fn a_run_goes_on_in_its_smaller_blocks_on_one_node() {
    // It would run for days, so it is still running when it has saved.
    let (scene, mut saved) = (storm(1e8), 200);
    for (options, nodes) in [(MANY, 3), ("--nodes 1 --workers 4", 1)] {
        let mut run = scene.start(&format!("{options} --save-every 0.1"), "flood storm.toml");
        let has_saved = |now: &Status| now.state == "running" && now.nodes.len() == nodes && now.tasks_saved > saved;
        saved = run.until("a save", has_saved).tasks_saved;
        signal(run.pid(), libc::SIGKILL);
        assert_eq!(run.output().contains("in place of 3"), nodes == 1);
    }
}
