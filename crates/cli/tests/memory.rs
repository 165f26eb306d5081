//! What a program reads, and passes to its tasks, doesn't pile up in memory.

mod support;

use support::{MIB, Scene, is_alive, wait_for};

const OPTIONS: &str = "--memory 32MiB --save-every 0.3";

/// Checks every process that this test has run, down to the nodes.
#[track_caller]
fn assert_all_stayed_small() {
    // SAFETY: the struct is plain numbers, and `getrusage` only fills it.
    let peak = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_CHILDREN, &raw mut usage);
        (usage.ru_maxrss as u64) << 10
    };
    assert!(peak < 200 * MIB, "a process has had {} MiB resident", peak / MIB);
}

#[test]
fn reads_stay_within_memory_through_saves_and_a_lost_disk() {
    let (scene, what) = (Scene::new(), "./program hoard read 300");
    std::fs::create_dir(scene.path("brake")).unwrap();
    let mut run = scene.start(&format!("--nodes 2 {OPTIONS}"), what);
    let status = run.until_saved(300);
    assert!(status.nodes.iter().all(|node| node.peak_resident_bytes() < 200 * MIB));
    run.destroy(&[&status.nodes[1]]);
    run.until_recovered(1);
    scene.release();
    run.wait().complete();
    scene.ledgerline(&format!("verify out {what}")).says(0, &[]);
    assert_all_stayed_small();
}

#[test]
fn each_value_read_goes_to_a_backup_once_however_many_saves_there_are() {
    let scene = Scene::new();
    std::fs::create_dir(scene.path("brake")).unwrap();
    let mut run = scene.start(&format!("--nodes 2 {OPTIONS}"), "./program hoard reread 100");
    let saved = run.until_saved(100).tasks_saved;
    let saved = run.until_saved(saved + 1).tasks_saved;
    run.until_saved(saved + 1);
    scene.release();
    let ended = run.wait().complete();
    // Two nodes log a little over 100 MiB each. The tile has one version, since a save holds all that a late reader
    // still needs. A log inside the manifests would not be counted at all.
    let once = 2 * 100 * MIB..=202 * MIB;
    assert!(once.contains(&ended.count("backup_bytes")), "{}", ended.report);
}

#[test]
fn reads_stay_within_memory_alone() {
    let (scene, what) = (Scene::new(), "./program hoard read 300");
    scene.run("--sequential", what).complete();
    scene.ledgerline(&format!("verify out {what}")).says(0, &[]);
    assert_all_stayed_small();
}

#[test]
fn arguments_and_captured_values_stay_within_memory() {
    for what in ["argument", "capture"] {
        Scene::new().run(&format!("--nodes 2 {OPTIONS}"), &format!("./program hoard {what} 600")).complete();
        assert_all_stayed_small();
    }
}

#[test]
fn files_that_the_program_writes_stay_within_memory() {
    for options in ["--sequential", "--nodes 2 --memory 32MiB"] {
        let scene = Scene::new();
        scene.run(options, "./program hoard file 250").complete();
        assert!(std::fs::read(scene.path("out/249.bin")).unwrap() == vec![249; MIB as usize]);
        assert_all_stayed_small();
    }
}

/// The fixture is one disk of `lone-owner` on two nodes, saved by release 0.1.0 after 123 tasks and as many reads.
#[test]
fn a_save_of_version_1_with_its_log_of_reads_inside_is_resumed() {
    let (scene, what) = (Scene::new(), "./program lone-owner");
    std::fs::create_dir(scene.path("brake")).unwrap();
    let mut run = scene.start("--nodes 2 --save-every 0.1", what);
    let nodes = run.until_saved(1).nodes;
    drop(run);
    wait_for("the nodes to die", || nodes.iter().all(|node| !is_alive(node.pid())).then_some(()));
    std::fs::remove_file(scene.path("state/ledgerline-state/record")).unwrap();
    for saves in nodes.iter().map(|node| node.dir.as_ref().unwrap().join("saves")) {
        std::fs::remove_dir_all(&saves).unwrap();
        std::fs::create_dir(&saves).unwrap();
        for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/saves-1")).unwrap().flatten()
        {
            std::fs::copy(file.path(), saves.join(file.file_name())).unwrap();
        }
    }
    scene.release();
    assert_eq!(scene.start("--nodes 2", what).wait().complete().count("tasks_executed"), 3000 - 123);
    scene.ledgerline(&format!("verify --recompute out {what}")).says(0, &[]);
}
