//! Ensembles in waves: their memory, their early files, and what becomes of them through faults and failing members.

#[allow(dead_code, reason = "the standing cluster's tests use the rest")]
#[path = "standing/network.rs"]
mod network;
#[allow(dead_code, reason = "the standing cluster's tests use the rest")]
#[path = "standing/stand_in.rs"]
mod stand_in;
mod support;

use std::fs;

use serde_json::Value;

use crate::stand_in::StandIn;
use crate::support::{Ended, Scene, signal, throttled, wait_for};

const PARTIAL: &str = "out/ledgerline-partial";
const NAMED: [&str; 2] = ["1 of 2 members failed", "member \"wild\": the flow turned unstable"];

/// Writes `s.toml`, with three storms for each of so many roughnesses.
fn write_study(scene: &Scene, count: usize) {
    let values =
        String::from_iter((0..count).map(|at| format!("n.n{at}.manning = {}\n", 0.02 + (at % 7) as f64 / 100.0)));
    let text = format!(
        "terrain = {{ seed = 1, rows = 60, cols = 80, cell_m = 20 }}\nduration_s = 900\nsolver.block = 40\nmembers_at_once = 4\n\
         [matrix]\nrain = {{ a.rain_mm_h = 30, b.rain_mm_h = 200, c.rain_mm_h = 90 }}\n{values}[reduce]\nrain = 'median'\nn = 'mean'"
    );
    fs::write(scene.path("s.toml"), text).unwrap();
}

fn write_pair(scene: &Scene, m3_s: f64) {
    let text = format!(
        "terrain = {{ rows = 4, cols = 4, cell_m = 100 }}\nedges = 'closed'\nduration_s = 3600\n[matrix]\n\
         flow.wild.inflow = [{{ line = [[50, 0], [50, 400]], m3_s = {m3_s} }}]\nflow.calm.rain_mm_h = 30"
    );
    fs::write(scene.path("s.toml"), text).unwrap();
}

/// The checksums of all files but the one that names the tiles' nodes.
fn files(ended: &Ended) -> Value {
    let mut files = ended.report["checksums"].clone();
    assert!(files["tiles.jsonl"].take().is_object());
    files
}

#[test]
fn the_tiles_of_ten_times_the_members_take_no_more_memory() {
    let scene = Scene::new();
    // With fewer, the run ends before as many groups' maps are under way as its rounds allow.
    let [few, many] = [12, 120].map(|count| {
        write_study(&scene, count);
        scene.run("--nodes 1 --workers 2 --save-every never", "flood s.toml").complete().count("peak_memory_bytes")
    });
    assert!(many < few * 5 / 4, "{few} and {many}");
}

#[test]
fn a_loss_in_mid_wave_and_a_resume_on_other_nodes_change_no_file() {
    let scene = Scene::new();
    write_study(&scene, 10);
    let reference = scene.run("--sequential", "./program braked-flood s.toml").complete();
    let median = fs::read(scene.path("out/n0/max_depth.tif")).unwrap();
    for recovery in ["replay", "roll-back"] {
        _ = fs::remove_dir_all(scene.path("state"));
        fs::create_dir(scene.path("brake")).unwrap();
        let options = format!("--save-every 0.1 --recovery {recovery}");
        let mut run = scene.start(&format!("--nodes 3 {options}"), "./program braked-flood s.toml");
        let before = run.until_saved(reference.count("tasks") / 10);
        run.destroy(&[&before.nodes[1]]);
        run.until_recovered(1);
        run.until_saved(reference.count("tasks") * 6 / 10);
        signal(run.pid(), libc::SIGINT);
        run.wait().failed(1, &["SIGINT"]);
        assert!(fs::read(scene.path(PARTIAL).join("n0/max_depth.tif")).unwrap() == median);
        scene.release();
        let ended = scene.start(&format!("--nodes 5 {options}"), "./program braked-flood s.toml").wait();
        let ended = ended.says(0, &["going on from the saves"]).complete();
        assert_eq!(ended.values(), reference.values());
        assert_eq!(files(&ended), files(&reference));
    }
}

/// Whether the run's own list has a tile whose name starts so.
fn has_tile(ended: &Ended, start: &str) -> bool {
    ended.values().iter().any(|[name, ..]| name.as_str().unwrap().starts_with(start))
}

/// The checksums of the flood's own files.
fn flood_files(ended: &Ended) -> Value {
    let mut files = files(ended);
    assert!(files["reads.bin"].take().is_object());
    files
}

#[test]
fn members_go_on_from_between_their_legs_after_a_loss_and_on_more_nodes_with_a_wider_wave() {
    let scene = Scene::new();
    let storms = String::from_iter((0..50).map(|at| format!("n.n{at}.rain_mm_h = {}\n", 20 + at % 7 * 40)));
    let keys = "terrain = { seed = 1, rows = 60, cols = 80, cell_m = 20 }\nduration_s = 600\nsnapshots_s = [200]";
    fs::write(scene.path("s.toml"), format!("{keys}\nmaps = ['max_depth']\n[matrix]\n{storms}")).unwrap();
    let (job, options) = ("./program braked-legs s.toml", "--save-every 0.1 --workers");
    let reference = scene.run("--sequential", job).complete();
    fs::create_dir(scene.path("brake")).unwrap();
    let mut run = scene.start(&format!("{options} 1 --nodes 2"), job);
    let before = run.until_saved(150);
    run.destroy(&[&before.nodes[1]]);
    run.until_recovered(1);
    signal(run.pid(), libc::SIGINT);
    run.wait().failed(1, &["SIGINT"]);
    scene.release();
    let ended = scene.start(&format!("{options} 2 --nodes 3"), job).wait();
    assert_eq!(flood_files(&ended.says(0, &["going on from the saves"]).complete()), flood_files(&reference));
    scene.ledgerline(&format!("verify out {job}")).says(0, &["verified"]);

    // A sequential run would choose a narrower wave than these nodes do.
    _ = fs::remove_dir_all(scene.path("state"));
    let wide = scene.run("--nodes 3 --workers 2", job).complete();
    assert_ne!(wide.report["list_hash"], reference.report["list_hash"]);
    assert_eq!(flood_files(&wide), flood_files(&reference));
    scene.ledgerline(&format!("verify --recompute out {job}")).says(0, &["verified"]);
}

#[test]
fn members_that_have_not_started_go_past_a_slow_machine() {
    let scene = Scene::new();
    let storms = String::from_iter((0..64).map(|at| format!("n.n{at}.manning = 0.05\n")));
    let keys = "terrain = { seed = 1, rows = 100, cols = 120, cell_m = 20 }\nduration_s = 3600\nrain_mm_h = 60";
    fs::write(scene.path("s.toml"), format!("{keys}\nmaps = ['max_depth']\n[matrix]\n{storms}")).unwrap();
    // The copies need the slow machine, so the run can't leave it.
    let mut run = scene.start("--nodes 3 --workers 1 --machines 3 --copies 3", "flood s.toml");
    let victim = run.until("the start", |now| now.state == "running").nodes[0].pid();
    let ended = throttled(&[victim], || run.wait()).says(0, &["rebalancing"]).complete();
    let node_of = |at: usize| {
        let status = ended.tiles.iter().flatten().find(|it| it["tile"] == format!("n{at}/status"));
        status.unwrap()["node"].as_u64().unwrap()
    };
    let counts = [0, 1, 2].map(|node| (32..64).filter(|&at| node_of(at) == node).count());
    assert!(2 * counts[0] < counts[1].min(counts[2]), "{counts:?}");
    let map = |folder: &str| fs::read(scene.path(&format!("out/{folder}max_depth.tif"))).unwrap();
    assert!((1..64).all(|at| map(&format!("n{at}/")) == map("n0/")), "like members have like maps");
    scene.ledgerline("verify out flood s.toml").says(0, &["verified"]);
}

#[test]
fn members_that_are_too_large_for_a_node_are_spread_and_leave_the_same_files() {
    let scene = Scene::new();
    let keys = "terrain = { seed = 1, rows = 400, cols = 400, cell_m = 20 }\nduration_s = 200\nedges = 'closed'\nsolver.block = 64";
    let members = "kind.storm.rain_mm_h = 90\nkind.brook.inflow = [{ x = 10, y = 4000, m3_s = 50 }]";
    fs::write(scene.path("s.toml"), format!("{keys}\n[matrix]\n{members}\n[reduce]\nkind = 'max'")).unwrap();
    let reference = scene.run("--sequential", "flood s.toml").complete();
    let spread = scene.run("--nodes 2 --workers 1 --memory 32M", "flood s.toml").complete();
    assert!(
        has_tile(&spread, "storm/ground")
            && !has_tile(&spread, "brook/ground")
            && !has_tile(&reference, "storm/ground")
    );
    assert_eq!(flood_files(&spread), flood_files(&reference));
    scene.ledgerline("verify --recompute out flood s.toml").says(0, &["verified"]);
}

#[test]
fn a_resume_with_less_memory_than_a_members_state_leaves_the_same_files() {
    let scene = Scene::new();
    let keys = "terrain = { seed = 1, rows = 400, cols = 400, cell_m = 20 }\nduration_s = 200\nsolver.block = 64";
    let storms = String::from_iter((0..4).map(|at| format!("n.n{at}.rain_mm_h = {}\n", 60 + 10 * at)));
    fs::write(scene.path("s.toml"), format!("{keys}\nmembers_at_once = 2\n[matrix]\n{storms}")).unwrap();
    let (job, little) = ("./program braked-legs s.toml", "--nodes 2 --workers 1 --memory 10M");
    let fresh = scene.run(little, job).complete();
    assert!(has_tile(&fresh, "n0/ground"), "no state fits");
    _ = fs::remove_dir_all(scene.path("state"));
    fs::create_dir(scene.path("brake")).unwrap();
    let mut run = scene.start("--nodes 2 --workers 1 --save-every 0.1", job);
    run.until_saved(40);
    signal(run.pid(), libc::SIGINT);
    run.wait().failed(1, &["SIGINT"]);
    scene.release();
    let ended = scene.start(little, job).wait().says(0, &["going on from the saves"]).complete();
    assert!(ended.count("peak_memory_bytes") > 10_000_000, "a state was larger than the bound");
    assert_eq!(flood_files(&ended), flood_files(&fresh));
    scene.ledgerline(&format!("verify out {job}")).says(0, &["verified"]);
}

#[test]
fn heavy_members_that_are_left_over_are_spread_side_by_side_and_outlast_a_loss() {
    let scene = Scene::new();
    let keys = "terrain = { seed = 1, rows = 270, cols = 300, cell_m = 20 }\nduration_s = 1000\nsolver.block = 64\nrain_mm_h = 90\nsnapshots_s = [0]";
    let members = "kind.a.manning = 0.03\nkind.b.manning = 0.06\nkind.brief.duration_s = 10";
    fs::write(scene.path("s.toml"), format!("{keys}\nmaps = ['max_depth']\n[matrix]\n{members}")).unwrap();
    let (job, reference) = ("./program braked-legs s.toml", scene.run("--nodes 1", "flood s.toml").complete());
    fs::create_dir(scene.path("brake")).unwrap();
    let mut run = scene.start("--nodes 5 --workers 1 --save-every 0.1", job);
    let before = run.until_saved(200);
    run.destroy(&[&before.nodes[1]]);
    scene.release();
    let ended = run.wait().complete();
    assert!(has_tile(&ended, "a/ground") && has_tile(&ended, "b/ground") && !has_tile(&ended, "brief/ground"));
    assert_eq!((ended.count("recoveries"), flood_files(&ended)), (1, flood_files(&reference)));
    scene.ledgerline(&format!("verify out {job}")).says(0, &["verified"]);
}

#[test]
fn finished_members_can_be_fetched_at_once_and_outlast_their_cluster_in_a_store() {
    let scene = Scene::new();
    write_study(&scene, 10);
    scene.script("model", &format!("cd '{}' && exec ./program braked-flood s.toml", scene.path("").display()));
    let reference = scene.run("--sequential", "./model").complete();
    fs::rename(scene.path("out"), scene.path("right")).unwrap();
    fs::create_dir(scene.path("brake")).unwrap();
    let submit = format!("submit --save-every 0.1 --store {} --store-every 0.2", scene.path("store").display());
    let cluster = StandIn::up(&scene, "--machines 3");
    cluster.ask("ana", &format!("{submit} --nodes 3 ./model")).says(0, &[]);
    for file in ["a-n0/volume.json", "b-n3/max_speed.tif", "n0/max_depth.tif"] {
        let found = wait_for("a finished member's file", || {
            cluster.ask("ana", "fetch 1 --out out");
            fs::read(scene.path(PARTIAL).join(file)).ok()
        });
        assert!(found == fs::read(scene.path("right").join(file)).unwrap(), "{file}");
    }
    let stored = || cluster.json("ana", "ps 1 --json")["tasks_stored"].as_u64();
    wait_for("a stored save", || stored().filter(|&tasks| tasks > reference.count("tasks") / 2));
    drop(cluster);

    scene.release();
    let elsewhere = Scene::new();
    fs::copy(scene.path("model"), elsewhere.path("model")).unwrap();
    let ended = StandIn::up(&elsewhere, "--machines 2")
        .ask("ana", &format!("{submit} --resume --nodes 2 --out out ./model"))
        .complete();
    assert_eq!(files(&ended), files(&reference));
}

#[test]
fn a_run_whose_member_fails_exits_with_1_and_leaves_results_that_verify() {
    for options in ["--sequential", "--nodes 2"] {
        let scene = Scene::new();
        write_pair(&scene, 1.0);
        scene.run(options, "flood s.toml").complete();
        write_pair(&scene, 1e6);
        scene.run(options, "flood s.toml").says(1, &NAMED);
        assert_eq!(scene.names("out"), ["calm", "ledgerline-previous", "reads.bin", "report.json", "tiles.jsonl"]);
        assert!(scene.path("out/ledgerline-previous/wild/max_depth.tif").exists());
        for verify in ["verify", "verify --recompute"] {
            scene.ledgerline(&format!("{verify} out flood s.toml")).says(0, &["verified", "failed in part", NAMED[1]]);
        }
        write_pair(&scene, 2.0);
        scene.run(options, "flood s.toml").complete();
        assert!(!scene.path("out/ledgerline-previous").exists());
    }
}

#[test]
fn so_do_the_commands_that_wait_for_it_or_fetch_it() {
    let scene = Scene::new();
    write_pair(&scene, 1e6);
    let cluster = StandIn::up(&scene, "--machines 2");
    for command in ["submit --wait flood s.toml", "wait 1", "wait 1 --out out", "fetch 1 --out other"] {
        cluster.ask("ana", command).says(1, &NAMED);
    }
    cluster.ask("ana", "ps").says(0, &["failed in part"]);
    assert!(cluster.json("ana", "ps 1 --json")["error"].as_str().unwrap().contains(NAMED[1]));
    for out in ["out", "other"] {
        assert_eq!(scene.names(out), ["calm", "reads.bin", "report.json", "tiles.jsonl"]);
        scene.ledgerline(&format!("verify {out} flood s.toml")).says(0, &["failed in part"]);
    }
    assert_eq!(cluster.json("ana", "ps 1 --json")["exit_code"], 1);
    let salvage = || scene.ledgerline("cluster salvage --out salvaged cluster/m0 cluster/m1");
    wait_for("the packing list", || Some(salvage()).filter(|ended| ended.code != Some(3))).says(1, &NAMED);
}
