//! Nothing of a copy that fails its hash gets into the results.

#[allow(dead_code, reason = "the standing cluster's tests use the rest")]
#[path = "standing/network.rs"]
mod network;
#[allow(dead_code, reason = "the standing cluster's tests use the rest")]
#[path = "standing/stand_in.rs"]
mod stand_in;
mod support;

use std::fs;
use std::path::PathBuf;

use crate::stand_in::StandIn;
use crate::support::{Scene, example};

/// The files that a machine holds and that have this text, with their bytes.
fn held(cluster: &StandIn, machine: usize, text: &str) -> Vec<(PathBuf, Vec<u8>)> {
    let paths = fs::read_dir(cluster.machines[machine].dir.join("files/v1")).unwrap().map(|it| it.unwrap().path());
    let files = paths.filter_map(|path| Some((path.clone(), fs::read(path).ok()?)));
    files.filter(|(_, bytes)| bytes.windows(text.len()).any(|found| found == text.as_bytes())).collect()
}

#[test]
fn a_copy_that_begins_with_another_runs_part_is_passed_over() {
    // The client may ask either holder first.
    for machine in 0..2 {
        let scene = Scene::new();
        let cluster = StandIn::up(&scene, "--machines 2");
        let top = scene.path("").display().to_string();
        fs::create_dir(scene.path("early")).and_then(|()| fs::write(scene.path("rain"), "1")).unwrap();
        scene.script("other", &format!("exec '{}' 2 {top}rain {top}", example("rain_total").display()));
        scene.script("model", &format!("exec '{}' 2 100000 {top}", example("frames").display()));
        cluster.ask("ana", "submit --nodes 2 --wait ./other").says(0, &[]);
        cluster.ask("ana", "submit --nodes 2 --wait ./model").says(0, &[]);
        let (_, other) = held(&cluster, machine, "total-1.bin").remove(0);
        let mut parts = held(&cluster, machine, "frames/");
        parts.retain(|(_, bytes)| bytes.len() > 1 << 20);
        assert!(!parts.is_empty());
        for (path, sound) in parts {
            fs::remove_file(&path).and_then(|()| fs::write(path, [&other, &sound[other.len()..]].concat())).unwrap();
        }
        cluster.ask("ana", "fetch 2 --out out").complete();
        assert_eq!(scene.names("out"), ["frames", "reads.bin", "report.json", "summary.txt", "tiles.jsonl"]);
        scene.ledgerline("verify --recompute out ./model").says(0, &[]);
    }
}
