//! Machines with small disks, and runs or strangers that fill them.

use std::fs::{self, File};
use std::io;

use crate::stand_in::StandIn;
use crate::support::{List, MIB, Scene, SmallDisks, Task, size_of_tree, wait_for};

const DISK: u64 = 64 * MIB;

pub fn small_cluster(scene: &Scene) -> (StandIn<'_>, SmallDisks<'_>) {
    let disks = SmallDisks::new(scene, &["cluster/m0", "cluster/m1", "cluster/m2"], DISK);
    (StandIn::up_within(scene, &disks.enter(), "--machines 3 --cores 4"), disks)
}

/// Fills a machine's disk to the last byte, as another user of it might.
pub fn fill(disks: &SmallDisks, machine: usize) {
    let path = disks.path(&format!("cluster/m{machine}/stranger"));
    let mut file = File::options().create(true).append(true).open(path).unwrap();
    assert_eq!(io::copy(&mut io::repeat(1), &mut file).unwrap_err().kind(), io::ErrorKind::StorageFull);
}

/// Tiles of `mib` MiB in all, which three nodes keep rewriting, each in turn.
pub fn large(mib: u64, rounds: usize) -> List {
    let mut list = List::default();
    let tiles = Vec::from_iter((0..mib).map(|group| list.tile(MIB, group)));
    for &tile in (0..rounds).flat_map(|_| &tiles) {
        list.task(Task::update(tile, &[(tile + tiles.len() - 3) % tiles.len()]));
    }
    list
}

/// Submits a run that does not fit beside a small one. The large one must fail with `words`, and the small one not.
///
/// If it is another user's, the rule that shares the disks may see it first, and then names its owner instead.
fn only_the_large_run_fails(prepare: impl Fn(&Scene), options: &str, words: &[&str]) {
    fails_beside_a_small_run("ana", &prepare, options, words);
    fails_beside_a_small_run("ben", &prepare, options, words);
}

fn fails_beside_a_small_run(owner: &str, prepare: impl FnOnce(&Scene), options: &str, words: &[&str]) {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 2000));
    let (cluster, disks) = small_cluster(&scene);
    scene.model("small", &list, 100, "");
    prepare(&scene);
    let patience = "--nodes 3 --save-every 0.2 --stall-timeout 5";
    cluster.json("ana", &format!("submit {patience} ./small"));
    cluster.json(owner, &format!("submit {patience} {options} ./large").replace("  ", " "));
    let ended = cluster.ask(owner, "wait 2");
    let is_stopped_for_ana = owner == "ben" && ended.output.contains("are for other users");
    ended.says(1, if is_stopped_for_ana { &["the disks are nearly full", "ben holds"] } else { words });

    let saves = || cluster.json("ana", "ps 1 --json")["saves"].as_u64().unwrap();
    let before = saves();
    wait_for("the small run to save again", || (saves() > before + 1).then_some(()));
    fs::remove_dir(scene.path("small.d/brake")).unwrap();
    cluster.ask("ana", "wait 1 --out out").right(&list);
    cluster.ask(owner, "rm 2").says(0, &[]);
    let taken = |machine| ["runs", "files"].map(|it| size_of_tree(&disks.path(&format!("cluster/m{machine}/{it}"))));
    wait_for("its room to be free", || (0..3).flat_map(taken).all(|bytes| bytes < MIB).then_some(()));
}

#[test]
#[ignore = "needs mount namespaces"]
fn saves_that_do_not_fit_fail_only_their_run() {
    only_the_large_run_fails(|scene| scene.model("large", &large(120, 50), 120, ""), "", &["No space left"]);
}

#[test]
#[ignore = "needs mount namespaces"]
fn spills_that_do_not_fit_fail_only_their_run() {
    let prepare = |scene: &Scene| scene.model("large", &large(300, 2), u64::MAX, "");
    only_the_large_run_fails(prepare, "--memory 8MiB", &["No space left"]);
}

#[test]
#[ignore = "needs mount namespaces"]
fn results_that_do_not_fit_fail_only_their_run() {
    let prepare = |scene: &Scene| scene.model("large", &large(240, 1), u64::MAX, "");
    only_the_large_run_fails(prepare, "--dump", &["No space left"]);
}

#[test]
#[ignore = "needs mount namespaces"]
fn results_whose_copies_do_not_fit_fail_only_their_run() {
    let prepare = |scene: &Scene| scene.model("large", &large(120, 1), u64::MAX, "");
    only_the_large_run_fails(prepare, "--dump", &["results"]);
}

#[test]
#[ignore = "needs mount namespaces"]
fn an_input_that_fits_only_once_fails_only_its_run() {
    let prepare = |scene: &Scene| {
        scene.model("large", &large(3, 1), u64::MAX, "");
        fs::write(scene.path("terrain"), vec![1; 36 * MIB as usize]).unwrap();
    };
    only_the_large_run_fails(prepare, "--input terrain", &["terrain", "No space left"]);
}

#[test]
#[ignore = "needs mount namespaces"]
fn a_program_that_fills_its_working_folder_fails_only_its_run() {
    let fill = "(while :; do cat /dev/zero >>debug.out 2>/dev/null || sleep 0.01; done) &";
    let prepare = |scene: &Scene| scene.model("large", &List::ring(3, 4096, 2000), 100, fill);
    only_the_large_run_fails(prepare, "", &["is full", "working folder"]);
}

#[test]
#[ignore = "needs mount namespaces"]
fn an_input_that_is_larger_than_the_disks_is_refused() {
    let scene = Scene::new();
    let (cluster, _disks) = small_cluster(&scene);
    scene.model("model", &large(3, 1), u64::MAX, "");
    File::create(scene.path("terrain")).unwrap().set_len(2 * DISK).unwrap();
    let is_known = |machine: &serde_json::Value| machine["disk_free"].is_u64();
    let machines = || cluster.json("ana", "cluster status --json")["machines"].as_array().unwrap().clone();
    wait_for("the disks' sizes", || machines().iter().all(is_known).then_some(()));
    cluster.ask("ana", "submit --input terrain ./model").says(2, &["terrain", "--shared"]);
}

#[test]
#[ignore = "needs mount namespaces"]
fn with_every_disk_full_prints_work_and_so_do_cancel_and_rm() {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 2000));
    let (cluster, disks) = small_cluster(&scene);
    // A line that can't be printed ends the node.
    let print = "(while head -c 10000 /dev/urandom | base64 && echo more >&2; do sleep 0.05; done; kill $$) &";
    scene.model("model", &list, 100, print);
    (0..4).for_each(|_| _ = cluster.json("ana", "submit --nodes 3 --save-every never ./model"));
    let runs = || cluster.json("ana", "ps --json").as_array().unwrap().clone();
    wait_for("the runs", || runs().iter().all(|run| run["state"] == "running").then_some(()));
    let commits = || cluster.json("ana", "cluster status --json")["load"]["commit_bytes"].as_u64().unwrap();
    wait_for("much output", || (commits() > 16 * MIB).then_some(()));
    // The log alone would have 12 MiB by now, even compressed.
    assert!(size_of_tree(&disks.path("cluster/m0/registry/raft.log")) < 8 * MIB);
    wait_for("output on full disks", || {
        (0..3).for_each(|machine| fill(&disks, machine));
        let logs = cluster.command("ana", "logs 1").output().unwrap().stdout;
        (String::from_utf8(logs).unwrap().matches("disks are full").count() >= 5).then_some(())
    });
    assert!(runs().iter().all(|run| run["state"] == "running" && run["recoveries"] == 0));
    for command in ["cancel 1 2 3 4", "rm 1 2 3 4"] {
        (0..3).for_each(|machine| fill(&disks, machine));
        cluster.ask("ana", command).says(0, &[]);
    }
    assert_eq!(cluster.json("ana", "cluster status --json")["reign"], 1);
}

#[test]
#[ignore = "needs mount namespaces"]
fn one_full_disk_fails_no_run() {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 200));
    let (cluster, disks) = small_cluster(&scene);
    scene.model("model", &list, u64::MAX, "yes | head -c 100000\nyes | head -c 100000 >&2");
    fill(&disks, 1);
    cluster.ask("ana", "submit --nodes 3 --out out ./model").right(&list);
}

#[test]
#[ignore = "needs mount namespaces"]
fn on_one_machine_prints_need_no_room_and_saves_that_do_not_fit_leave_a_report() {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 20));
    let disks = SmallDisks::new(&scene, &["small"], DISK);
    let run = |line: &str| disks.ledgerline(&format!("run --nodes 3 --out small/out --state small/{line}"));
    scene.model("noisy", &list, u64::MAX, "yes | head -c 100000000 >&2");
    run("noisy ./noisy").says(0, &["0 recoveries"]);
    scene.model("large", &large(60, 50), 60, "");
    run("large --save-every 0.2 --stall-timeout 5 ./large").says(1, &["No space left"]);
    assert!(fs::read_to_string(disks.path("small/out/report.json")).unwrap().contains("No space left"));
}

/// The log of a run that prints 5,000 lines so many times once all disks are full. Each time is committed apart.
fn log_on_full_disks(times: u32) -> String {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 2000));
    let (cluster, disks) = small_cluster(&scene);
    let gate = scene.path("print");
    let wait = format!("until [ -e '{}'$n ]; do sleep 0.05; done", gate.display());
    let print = format!("(for n in $(seq {times}); do {wait}; seq 5000; echo the end $n; done) &");
    scene.model("model", &list, 100, &print);
    cluster.json("ana", "submit --nodes 3 --save-every never ./model");
    wait_for("the run", || (cluster.json("ana", "ps 1 --json")["state"] == "running").then_some(()));
    wait_for("full disks", || {
        (0..3).for_each(|machine| fill(&disks, machine));
        let machines = cluster.json("ana", "cluster status --json")["machines"].as_array().unwrap().clone();
        machines.iter().all(|machine| machine["disk_free"] == 0).then_some(())
    });
    let logs = || String::from_utf8(cluster.command("ana", "logs 1").output().unwrap().stdout).unwrap();
    for time in 1..=times {
        fs::write(scene.path(&format!("print{time}")), "").unwrap();
        wait_for("the last line", || logs().contains(&format!("the end {time}")).then_some(()));
    }
    logs()
}

#[test]
#[ignore = "needs mount namespaces"]
fn logs_has_every_line_that_was_printed_on_full_disks() {
    assert!(log_on_full_disks(1).lines().count() > 5000, "lines are left out");
}

/// Output would otherwise use up the reserve that `cancel` and `rm` depend on.
#[test]
#[ignore = "needs mount namespaces"]
fn logs_says_where_it_leaves_out_some_of_much_output_on_full_disks() {
    let log = log_on_full_disks(2);
    assert!(log.contains("output is left out here") && log.contains("logs --node 0") && log.contains("the end 1"));
}
