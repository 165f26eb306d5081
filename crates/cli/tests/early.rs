//! Exports that leave the nodes while a run goes on, and what a run that is not complete gives of them.

#[allow(dead_code, reason = "the standing cluster's tests use the rest")]
#[path = "standing/network.rs"]
mod network;
#[allow(dead_code, reason = "the standing cluster's tests use the rest")]
#[path = "standing/stand_in.rs"]
mod stand_in;
mod support;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::Path;

use crate::stand_in::StandIn;
use crate::support::{Ended, MIB, Scene, SmallDisks, example, signal, size_of_tree, wait_for};

const STEPS: usize = 60;
const HALF: usize = STEPS / 2;
const TILES: usize = 6;
const PARTIAL: &str = "out/ledgerline-partial";

/// `examples/frames.rs` as `./model`, and the frames that it must make.
struct Frames<'a> {
    scene: &'a Scene,
    right: Vec<Vec<u8>>,
}

impl<'a> Frames<'a> {
    fn new(scene: &'a Scene, words: usize, signs: &[&str]) -> Self {
        let program = example("frames");
        scene.script("model", &format!("exec '{}' {STEPS} {words} '{}'", program.display(), scene.path("").display()));
        let mut all = Vec::from_iter(0..(TILES * words) as u32);
        let frame = |step: u32| {
            (0..all.len())
                .for_each(|at| all[at] = all[at].wrapping_mul(31).wrapping_add(all[(at + words) % all.len()]));
            [step].iter().chain(&all).flat_map(|word| word.to_le_bytes()).collect()
        };
        let frames = Self { scene, right: (1..=STEPS as u32).map(frame).collect() };
        signs.iter().for_each(|sign| frames.put(sign));
        frames
    }

    fn put(&self, sign: &str) {
        fs::create_dir(self.scene.path(sign)).unwrap();
    }

    fn take(&self, sign: &str) {
        fs::remove_dir(self.scene.path(sign)).unwrap();
    }

    /// How many frames are in `folder`. Each must be right.
    #[track_caller]
    fn count(&self, folder: &str) -> usize {
        let folder = format!("{folder}/frames");
        let found = if self.scene.path(&folder).exists() { self.scene.files(&folder) } else { BTreeMap::new() };
        for (name, bytes) in &found {
            assert!(*bytes == self.right[name[..3].parse::<usize>().unwrap() - 1], "frame {name} is wrong");
        }
        found.len()
    }

    /// How many frames a command that found the run incomplete has left. Nothing may pass for its results.
    #[track_caller]
    fn partial(&self, ended: Ended) -> usize {
        assert!(ended.code != Some(0) && ended.tiles.is_none() && ended.report["status"] != "complete");
        assert!(!self.scene.path("out/frames").exists() && !self.scene.path(PARTIAL).join("summary.txt").exists());
        self.count(PARTIAL)
    }

    #[track_caller]
    fn complete(&self, ended: Ended) -> Ended {
        let ended = ended.complete();
        assert_eq!(self.count("out"), STEPS);
        assert_eq!(self.scene.names("out"), ["frames", "reads.bin", "report.json", "summary.txt", "tiles.jsonl"]);
        ended
    }

    fn fetch(&self, cluster: &StandIn) -> usize {
        self.partial(cluster.ask("ana", "fetch 1 --out out"))
    }

    fn fetch_until(&self, cluster: &StandIn, count: usize) -> usize {
        wait_for("frames to be ready", || Some(self.fetch(cluster)).filter(|&found| found >= count))
    }
}

#[test]
fn early_exports_have_the_same_bits_on_any_node_count() {
    let scene = Scene::new();
    let frames = Frames::new(&scene, 1000, &[]);
    let reference = frames.complete(scene.run("--sequential", "./model"));
    for options in ["--nodes 1", "--nodes 4 --save-every 0.05 --audit 1", "--nodes 7 --save-every never"] {
        let ended = frames.complete(scene.run(options, "./model"));
        assert_eq!(ended.values(), reference.values());
        assert_eq!(ended.report["checksums"]["frames/060.bin"], reference.report["checksums"]["frames/060.bin"]);
    }
    scene.ledgerline("verify out ./model").says(0, &["verified"]);
    scene.ledgerline("verify --recompute out ./model").says(0, &["verified"]);
}

#[test]
fn early_exports_stay_in_no_nodes_memory_and_in_no_save() {
    let scene = Scene::new();
    let frames = Frames::new(&scene, 1 << 16, &[&format!("brake-{STEPS}")]);
    let frame = frames.right[0].len() as u64;
    let mut run = scene.start("--nodes 2 --save-every 0.1 --recovery roll-back", "./model");
    let saved = run.until("all to be saved", |now| now.tasks_saved >= (STEPS * (2 * TILES + 4)) as u64);
    // A node's folder has up to three saves of its own, and as many of the other's.
    let taken = || saved.nodes.iter().map(|node| size_of_tree(&scene.path("").join(node.dir.as_ref().unwrap()))).max();
    wait_for("the folders to hold only saves", || taken().filter(|&bytes| bytes < 6 * frame));
    frames.take(&format!("brake-{STEPS}"));
    assert!(frames.complete(run.wait()).count("peak_memory_bytes") < 4 * frame);
}

#[test]
fn an_interrupted_run_leaves_what_is_ready_and_goes_on_through_a_loss_on_other_nodes() {
    let scene = Scene::new();
    let frames = Frames::new(&scene, 1000, &["slow", "brake-30", "brake-55"]);
    let tasks_of = |steps: usize| (steps * (2 * TILES + 4)) as u64;
    let mut run = scene.start("--nodes 3 --save-every 0.1", "./model");
    run.until_saved(tasks_of(HALF));
    signal(run.pid(), libc::SIGINT);
    assert_eq!(frames.partial(run.wait().failed(1, &["SIGINT"]).says(1, &["30 files that are ready"])), HALF);
    scene.ledgerline("verify out ./model").says(1, &[]);

    frames.take("brake-30");
    let mut run = scene.start("--nodes 5 --save-every 0.1", "./model");
    let before = run.until_saved(tasks_of(HALF + 5));
    assert!(!scene.path(PARTIAL).exists());
    run.destroy(&[&before.nodes[1]]);
    run.until_recovered(1);
    frames.take("brake-55");
    frames.complete(run.wait());
}

#[test]
fn a_sequential_run_that_is_interrupted_or_fails_leaves_what_is_ready() {
    let scene = Scene::new();
    let frames = Frames::new(&scene, 1000, &["brake-30", "fail-40"]);
    let run = scene.start("--sequential", "./model");
    wait_for("the frames", || scene.path(PARTIAL).join("frames/030.bin").exists().then_some(()));
    signal(run.pid(), libc::SIGTERM);
    assert_eq!(frames.partial(run.wait()), HALF);
    frames.take("brake-30");
    assert_eq!(frames.partial(scene.run("--sequential", "./model").failed(1, &["the dam broke"])), 40);
    scene.run("--input out/ledgerline-partial/frames/001.bin", "./model").says(2, &["copy it out"]);
    frames.take("fail-40");
    frames.complete(scene.run("--sequential", "./model"));
}

#[test]
fn fetch_gets_what_is_ready_of_a_running_a_cancelled_and_a_failed_run() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 3");
    let frames = Frames::new(&scene, 1000, &[]);
    frames.complete(scene.run("--sequential", "./model"));
    ["brake-30", "brake-45", "fail-45"].into_iter().for_each(|sign| frames.put(sign));
    cluster.json("ana", "submit --nodes 4 --save-every 0.2 ./model");
    wait_for("a part", || (cluster.json("ana", "ps 1 --json")["early_parts"] != 0).then_some(()));
    assert_eq!(frames.fetch_until(&cluster, HALF), HALF);
    cluster.ask("ana", "fetch 1 --out out").says(1, &["is running", "30 files that are ready"]);
    assert_eq!(frames.count("out/ledgerline-previous"), STEPS);

    cluster.ask("ana", "cancel 1").says(0, &[]);
    assert_eq!(frames.partial(cluster.ask("ana", "fetch 1 --out out").says(1, &["cancelled", "are ready"])), HALF);

    frames.take("brake-30");
    cluster.ask("ana", "resume --nodes 5 1").says(0, &[]);
    frames.fetch_until(&cluster, 45);
    frames.take("brake-45");
    assert_eq!(frames.partial(cluster.ask("ana", "wait 1 --out out").failed(1, &["the dam broke"])), 45);

    frames.take("fail-45");
    frames.complete(cluster.ask("ana", "resume --nodes 2 1 --out out"));
    cluster.ask("ana", "rm 1").says(0, &[]);
    let files = |dir: &Path| fs::read_dir(dir.join("files/v1")).unwrap().count();
    wait_for("its parts to go", || cluster.machines.iter().all(|machine| files(&machine.dir) == 0).then_some(()));
}

#[test]
fn no_file_that_was_ready_is_lost_with_two_machines_in_turn_while_the_run_exports() {
    for recovery in ["replay", "roll-back"] {
        let scene = Scene::new();
        let cluster = StandIn::up(&scene, "--machines 5");
        let frames = Frames::new(&scene, 1000, &["slow", "brake-30", "brake-58"]);
        cluster.json("ana", &format!("submit --nodes 5 --save-every 0.1 --recovery {recovery} ./model"));
        let mut gone = Vec::new();
        for (count, brake) in [(5, "brake-30"), (HALF + 5, "brake-58")] {
            let leader = cluster.leader();
            let other = (0..5).find(|machine| *machine != leader && !gone.contains(machine)).unwrap();
            let victim = if gone.is_empty() { other } else { leader };
            let ready = frames.fetch_until(&cluster, count);
            cluster.kill(&[victim]);
            fs::remove_dir_all(&cluster.machines[victim].dir).unwrap();
            gone.push(victim);
            assert!(frames.fetch(&cluster) >= ready);
            wait_for("a recovery", || {
                let run = cluster.json("ana", "ps 1 --json");
                (run["recoveries"].as_u64() >= Some(gone.len() as u64) && run["short_of_copies"] == 0).then_some(())
            });
            wait_for("the copies and the votes", || {
                let view = cluster.json("admin", "cluster status --json");
                let machines = view["machines"].as_array().unwrap().iter();
                let voters = machines.filter(|it| it["voter"] == true && it["up"] == true).count();
                (view["short_of_copies"] == 0 && voters >= 3).then_some(())
            });
            frames.take(brake);
        }
        frames.complete(cluster.ask("ana", "wait 1 --out out"));
    }
}

#[test]
fn a_run_whose_early_part_is_lost_is_never_complete() {
    let scene = Scene::new();
    let frames = Frames::new(&scene, 1000, &["brake-30"]);
    let mut run = scene.start("--nodes 2 --save-every 0.1", "./model");
    run.until_saved((HALF * (2 * TILES + 4)) as u64);
    let parts = scene.files("state").into_keys().filter(|name| name.contains("/early/") && !name.contains("node-"));
    parts.take(1).for_each(|part| fs::remove_file(scene.path("state").join(part)).unwrap());
    frames.take("brake-30");
    assert!(frames.partial(run.wait().failed(1, &["some of it is lost"])) < STEPS);
    frames.complete(scene.start("--fresh --nodes 2", "./model").wait());
}

fn small_cluster(scene: &Scene) -> (StandIn<'_>, SmallDisks<'_>) {
    let disks = SmallDisks::new(scene, &["cluster/m0", "cluster/m1", "cluster/m2"], 64 * MIB);
    (StandIn::up_within(scene, &disks.enter(), "--machines 3"), disks)
}

/// Fills a machine's disk to the last byte, and returns the file that does.
fn fill(disks: &SmallDisks, machine: usize) -> std::path::PathBuf {
    let path = disks.path(&format!("cluster/m{machine}/stranger"));
    let mut file = File::options().create(true).append(true).open(&path).unwrap();
    assert_eq!(io::copy(&mut io::repeat(1), &mut file).unwrap_err().kind(), io::ErrorKind::StorageFull);
    path
}

#[test]
#[ignore = "needs mount namespaces"]
fn one_full_disk_costs_no_early_export() {
    let scene = Scene::new();
    let (cluster, disks) = small_cluster(&scene);
    let frames = Frames::new(&scene, 10_000, &["brake-30"]);
    cluster.json("ana", "submit --nodes 3 --save-every 0.2 ./model");
    frames.fetch_until(&cluster, HALF);
    fill(&disks, 1);
    frames.take("brake-30");
    assert!(frames.complete(cluster.ask("ana", "wait 1 --out out")).count("recoveries") > 0);
}

#[test]
#[ignore = "needs mount namespaces"]
fn with_every_disk_full_a_run_fails_keeps_what_was_ready_and_goes_on_once_there_is_room() {
    let scene = Scene::new();
    let (cluster, disks) = small_cluster(&scene);
    let frames = Frames::new(&scene, 10_000, &["brake-30"]);
    cluster.json("ana", "submit --nodes 3 --save-every 0.2 --stall-timeout 5 ./model");
    frames.fetch_until(&cluster, HALF);
    let strangers = [0, 1, 2].map(|machine| fill(&disks, machine));
    frames.take("brake-30");
    assert!(frames.partial(cluster.ask("ana", "wait 1 --out out").failed(1, &["No space left"])) >= HALF);
    strangers.iter().for_each(|stranger| fs::remove_file(stranger).unwrap());
    frames.complete(cluster.ask("ana", "resume 1 --out out"));
}
