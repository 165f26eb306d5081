//! Floods on a GPU, which is the emulator here.

use std::collections::BTreeMap;
use std::fs;

use crate::support::{Ended, Run, Scene, signal};

const SHOWER: &str = "terrain = { seed = 1, rows = 40, cols = 50, cell_m = 10 }\nrain_mm_h = [[0, 80], [600, 0]]\n\
                      snapshots_s = [300, 600]\ngauge = [{ name = 'g', x = 250, y = 200 }]\n";

fn scene(keys: &str) -> Scene {
    let scene = Scene::new();
    fs::write(scene.path("flood.toml"), format!("{SHOWER}{keys}")).unwrap();
    scene
}

/// The results that don't depend on the list.
fn results(scene: &Scene) -> BTreeMap<String, Vec<u8>> {
    let mut files = scene.files("out");
    files.retain(|name, _| [".tif", ".csv", ".png", ".geojson", "volume.json"].iter().any(|end| name.ends_with(end)));
    assert!(files.len() > 8);
    files
}

fn on_the_cpu(scene: &Scene) -> BTreeMap<String, Vec<u8>> {
    assert_eq!(scene.run("", "flood flood.toml").complete().count("gpu_cell_updates"), 0);
    results(scene)
}

fn start<'a>(scene: &'a Scene, options: &str) -> Run<'a> {
    let mut command = scene.command(&format!("run --out out --state state {options} flood flood.toml"));
    command.env("LEDGERLINE_GPU", "emulated");
    Run::start(scene, command)
}

fn share(ended: &Ended) -> f64 {
    ended.count("gpu_cell_updates") as f64 / ended.count("cell_updates") as f64
}

#[test]
fn a_flood_and_an_ensemble_have_the_cpus_bytes_and_verify_without_a_gpu() {
    for members in ["", "[[member]]\nname = 'a'\n[[member]]\nname = 'b'\nmanning = 0.1\n"] {
        let scene = scene(&format!("duration_s = 900\n{members}"));
        let expected = on_the_cpu(&scene);
        assert_eq!(share(&start(&scene, "").wait().complete()), 1.0);
        assert!(results(&scene) == expected);
        scene.ledgerline("verify out flood flood.toml").says(0, &[]);
        scene.ledgerline("verify --recompute out flood flood.toml").says(0, &[]);
    }
}

#[test]
fn a_flood_outlasts_a_drivers_error_and_the_loss_of_its_disk() {
    let scene = scene("duration_s = 900");
    let expected = on_the_cpu(&scene);
    let tasks = scene.run("--sequential", "./program braked-gpu flood.toml").complete().count("tasks");
    fs::create_dir(scene.path("brake")).and_then(|()| fs::write(scene.path("broken"), "")).unwrap();
    let mut run = scene.start("--nodes 2 --save-every 0.05", "./program braked-gpu flood.toml");
    run.until_recovered(1);
    // Either node may have the flood.
    for node in 0..2 {
        let before = run.until_saved(tasks / 10);
        run.destroy(&[&before.nodes[node]]);
        run.until_recovered(2 + node as u64);
    }
    scene.release();
    let ended = run.wait().complete();
    assert_eq!((ended.count("recoveries"), share(&ended)), (3, 1.0));
    assert!(results(&scene) == expected);
}

#[test]
fn an_interrupted_flood_goes_on_without_its_gpu() {
    // The emulator would take minutes for it.
    let scene = scene("duration_s = 900\nsolver = { max_dt_s = 0.02 }");
    let expected = on_the_cpu(&scene);
    let mut run = start(&scene, "--save-every 0.05");
    run.until_saved(40);
    signal(run.pid(), libc::SIGINT);
    run.wait();
    let ended = scene.start("", "flood flood.toml").wait().complete().says(0, &["going on from", "the CPU made"]);
    assert!(share(&ended) > 0.0 && share(&ended) < 0.5 && results(&scene) == expected);
    scene.ledgerline("verify --recompute out flood flood.toml").says(0, &[]);
}

#[test]
fn what_a_gpu_can_not_do_is_refused_or_said() {
    let scene = scene("duration_s = 700");
    let mut command = scene.command("run --out out --gpu flood flood.toml");
    command.env("CUDA_VISIBLE_DEVICES", "");
    Run::start(&scene, command).wait().refused(&["--gpu needs an NVIDIA card", "without --gpu"]);
    scene.run("--gpu", "./program sum").refused(&["--gpu is only for `flood SCENARIO`"]);

    let heights = String::from_iter((0..400).map(|at| format!("{} ", at % 7)));
    fs::write(scene.path("bed.asc"), format!("ncols 20\nnrows 20\nxllcorner 0\nyllcorner 0\ncellsize 5\n{heights}"))
        .unwrap();
    let keys = "terrain = { files = 'bed.asc', cell_m = 10, subgrid = true }\nduration_s = 100\nedges = 'closed'\n\
                inflow = [{ x = 50, y = 50, m3_s = 3 }]";
    fs::write(scene.path("flood.toml"), keys).unwrap();
    assert_eq!(share(&start(&scene, "").wait().complete().says(0, &["a GPU can't solve sub-grid terrain"])), 0.0);
}
