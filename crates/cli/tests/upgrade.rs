//! What release 0.1.0 left on users' disks. `fixtures/0.1.0/make.sh` made the files.

mod support;

use support::Scene;

#[test]
fn a_task_list_goes_on_from_its_old_saves() {
    for has_record in [true, false] {
        let scene = Scene::with_old_files();
        if !has_record {
            std::fs::remove_file(scene.path("tasks-state/ledgerline-state/record")).unwrap();
        }
        let ended = scene.run("--nodes 3 --state tasks-state", "tasks list.jsonl").complete();
        assert!(ended.count("tasks_executed") <= ended.count("tasks") - 20, "{}", ended.report);
        let [found, right] = ["out", "tasks-results"].map(|dir| std::fs::read(scene.path(dir).join("tiles.jsonl")));
        assert_eq!(found.unwrap(), right.unwrap());
    }
}

#[test]
fn a_floods_old_saves_are_refused_for_what_they_are_and_left_whole() {
    let scene = Scene::with_old_files();
    let before = scene.files("flood-state");
    let why = ["release 0.1.0 saved", "neither continue those saves nor recompute"];
    scene.run("--nodes 1 --state flood-state", "flood long.toml").says(2, &why);
    assert!(scene.files("flood-state") == before);
}

#[test]
fn old_results_are_verified_as_far_as_they_can_be() {
    let scene = Scene::with_old_files();
    let [tasks, flood] = ["tasks-results tasks list.jsonl", "flood-results flood short.toml"];
    let verify = |what: &str| scene.ledgerline(&format!("verify {what}"));
    verify(tasks).says(0, &["verified 3 tiles", "not checked: the bytes of its files"]);
    verify(&format!("--recompute {tasks}")).says(0, &["digests"]);
    verify(flood).says(0, &["partly verified", "not checked: the bytes", "not checked: the list hash"]);
    verify(&format!("--recompute {flood}")).says(2, &["release 0.1.0", "can't recompute"]);

    std::fs::write(scene.path("tasks-results/data/1.bin"), [0; 256]).unwrap();
    verify(tasks).says(1, &["data/1.bin has other bytes"]);
    std::fs::remove_file(scene.path("flood-results/depth.tif")).unwrap();
    verify(flood).says(1, &["depth.tif is missing"]);
}

#[test]
fn old_results_are_kept_by_a_failed_run_and_replaced_by_a_complete_one() {
    let scene = Scene::with_old_files();
    std::fs::rename(scene.path("flood-results"), scene.path("out")).unwrap();
    let before = scene.files("out");
    scene.run("--nodes 2", "./program bad-input").failed(2, &[]);
    assert!(scene.files("out/ledgerline-previous") == before);
    scene.run("--nodes 2", "./program sum").complete();
    assert!(!scene.path("out/depth.tif").exists() && !scene.path("out/ledgerline-previous").exists());
}

/// A queued run's files include its compiled list.
#[test]
fn a_list_compiles_to_the_same_bytes_as_it_did() {
    let scene = Scene::with_old_files();
    ledgerline_tasks::compile(&scene.path("list.jsonl"), &scene.path("new.compiled")).unwrap();
    let [old, new] = ["list.compiled", "new.compiled"].map(|name| std::fs::read(scene.path(name)).unwrap());
    assert_eq!(old, new);
    ledgerline_tasks::List::open(&scene.path("list.compiled")).unwrap();
}
