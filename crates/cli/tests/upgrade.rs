//! What release 0.1.0 left on users' disks. `fixtures/0.1.0/make.sh` made the files.

mod support;

use std::process::Command;

use support::Scene;

fn scene_with_old_files() -> Scene {
    let scene = Scene::new();
    let fixtures = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/0.1.0/.");
    assert!(Command::new("cp").args(["-r", fixtures]).arg(scene.path("")).status().unwrap().success());
    scene
}

#[test]
fn a_task_list_goes_on_from_its_old_saves() {
    for has_record in [true, false] {
        let scene = scene_with_old_files();
        if !has_record {
            std::fs::remove_file(scene.path("tasks-state/ledgerline-state/record")).unwrap();
        }
        let ended = scene.run("--nodes 3 --state tasks-state", "tasks list.jsonl").complete();
        assert!(ended.count("tasks_executed") <= ended.count("tasks") - 20, "{}", ended.report);
        let [found, right] = ["out", "tasks-results"].map(|dir| std::fs::read(scene.path(dir).join("tiles.jsonl")));
        assert_eq!(found.unwrap(), right.unwrap());
    }
}
