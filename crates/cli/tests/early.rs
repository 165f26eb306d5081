//! Exports that leave the nodes while a run goes on, and what a run that is not complete gives of them.

#[allow(dead_code, reason = "the standing cluster's tests use the rest")]
#[path = "standing/network.rs"]
mod network;
#[allow(dead_code, reason = "the standing cluster's tests use the rest")]
#[path = "standing/stand_in.rs"]
mod stand_in;
mod support;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;

use crate::stand_in::StandIn;
use crate::support::{Ended, MIB, Scene, SmallDisks, example, signal, size_of_tree, wait_for};

const STEPS: usize = 60;
const HALF: usize = STEPS / 2;
const TILES: usize = 6;
const PARTIAL: &str = "out/ledgerline-partial";

fn tasks_of(steps: usize) -> u64 {
    (steps * (2 * TILES + 4)) as u64
}

/// `examples/frames.rs` as `./model`, and the frames that it must make.
struct Frames<'a> {
    scene: &'a Scene,
    right: Vec<Vec<u8>>,
}

impl<'a> Frames<'a> {
    fn new(scene: &'a Scene, words: usize, signs: &[&str]) -> Self {
        let program = example("frames");
        scene.script(
            "model",
            &format!("exec '{}' {STEPS} {words} '{}'", program.display(), scene.path("signs").display()),
        );
        fs::create_dir_all(scene.path("signs")).unwrap();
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
        fs::create_dir(self.scene.path("signs").join(sign)).unwrap();
    }

    fn take(&self, sign: &str) {
        fs::remove_dir(self.scene.path("signs").join(sign)).unwrap();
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

    /// Checks results that lack some frames.
    #[track_caller]
    fn all_but_the_lost(&self, ended: Ended) {
        let ended = ended.says(1, &["frames/0"]);
        let error = ended.report["error"].as_str().unwrap();
        for frame in (1..=STEPS).map(|step| format!("frames/{step:03}.bin")) {
            assert_ne!(self.scene.path("out").join(&frame).exists(), error.contains(&frame), "{frame}: {error}");
        }
        assert!((HALF..STEPS).contains(&self.count("out")) && self.scene.path("out/summary.txt").exists());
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
    let saved = run.until("all to be saved", |now| now.tasks_saved >= tasks_of(STEPS));
    // A node's folder has up to three saves of its own, and as many of the other's.
    let taken = || saved.nodes.iter().map(|node| size_of_tree(&scene.path("").join(node.dir.as_ref().unwrap()))).max();
    wait_for("the folders to hold only saves", || taken().filter(|&bytes| bytes < 6 * frame));
    frames.take(&format!("brake-{STEPS}"));
    assert!(frames.complete(run.wait()).count("peak_memory_bytes") < 4 * frame);
}

#[test]
fn an_export_that_falls_behind_makes_no_old_versions_pile_up() {
    let scene = Scene::new();
    let frames = Frames::new(&scene, 1 << 16, &["late-5"]);
    let ended = frames.complete(scene.run("--nodes 2 --workers 4 --recovery roll-back", "./model"));
    let peak = ended.count("peak_memory_bytes");
    assert!(peak < 4 * frames.right[0].len() as u64, "{peak}");
}

#[test]
fn an_interrupted_run_leaves_what_is_ready_and_goes_on_through_a_loss_on_other_nodes() {
    let scene = Scene::new();
    let frames = Frames::new(&scene, 1000, &["slow", "brake-30", "brake-55"]);
    let mut run = scene.start("--nodes 3 --save-every 0.1", "./model");
    run.until_saved(tasks_of(HALF));
    signal(run.pid(), libc::SIGINT);
    assert_eq!(frames.partial(run.wait().failed(1, &["SIGINT"]).says(1, &["30 files that are ready"])), HALF);
    scene.ledgerline("verify out ./model").says(1, &[]);

    frames.take("brake-30");
    let mut run = scene.start("--nodes 5 --save-every 0.1", "./model");
    let before = run.until_saved(tasks_of(HALF + 5));
    assert_eq!(frames.count(PARTIAL), HALF);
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
    let disks = Vec::from_iter(cluster.machines.iter().map(|machine| machine.dir.display().to_string())).join(" ");
    wait_for("its packing list", || cluster.machines.iter().find(|it| it.dir.join("logs/1/packing-list").exists()));
    scene.ledgerline(&format!("cluster salvage --out saved {disks}")).says(0, &[]);
    scene.assert_same_results("saved/1", "out");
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
            destroy(&cluster, &[victim]);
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

/// The files in `folder` that are copies of early parts, by the part's name. A node's own drafts are left out.
fn parts_in(scene: &Scene, folder: &str) -> BTreeMap<String, Vec<PathBuf>> {
    let (mut parts, mut folders) = (BTreeMap::<_, Vec<_>>::new(), vec![scene.path(folder)]);
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            let (path, name) = (entry.path(), entry.file_name().into_string().unwrap());
            if name.starts_with("node-") || name.contains("draft") {
                continue;
            } else if path.is_dir() {
                folders.push(path);
            } else if path.is_file() && fs::read(&path).is_ok_and(|bytes| bytes.starts_with(b"LLPART")) {
                parts.entry(name).or_default().push(path);
            }
        }
    }
    parts.values_mut().for_each(|copies| copies.sort());
    parts
}

fn damage(file: &PathBuf) {
    let mut bytes = fs::read(file).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(file, bytes).unwrap();
}

fn remove(file: &PathBuf) {
    fs::remove_file(file).unwrap();
}

#[test]
fn run_keeps_two_copies_of_a_saved_part_and_makes_a_lost_one_again() {
    let scene = Scene::new();
    let frames = Frames::new(&scene, 1000, &["slow", "brake-30", "brake-55"]);
    let mut run = scene.start("--nodes 2 --save-every 0.1", "./model");
    run.until_saved(tasks_of(HALF));
    let parts = Vec::from_iter(parts_in(&scene, "state").into_values());
    assert!(parts.len() >= 2 && parts.iter().all(|copies| copies.len() == 2), "{parts:?}");
    parts.iter().enumerate().for_each(|(at, copies)| remove(&copies[at % 2]));
    frames.take("brake-30");
    run.until_saved(tasks_of(55));
    wait_for("the copies", || parts.iter().flatten().all(|copy| copy.exists()).then_some(()));
    parts.iter().enumerate().for_each(|(at, copies)| damage(&copies[1 - at % 2]));
    frames.take("brake-55");
    assert_eq!(frames.complete(run.wait()).count("tasks_executed"), tasks_of(STEPS));
}

#[test]
fn run_computes_a_lost_part_again_unless_a_save_covers_it() {
    for (harm, is_saved) in [(remove as fn(&PathBuf), false), (damage, false), (remove, true), (damage, true)] {
        let scene = Scene::new();
        let frames = Frames::new(&scene, 1000, &["brake-30", "brake-55"]);
        let mut run = scene.start("--nodes 2 --save-every 0.1", "./model");
        run.until_saved(tasks_of(HALF));
        signal(run.pid(), libc::SIGINT);
        run.wait().says(1, &["the same command resumes"]);
        let saved = parts_in(&scene, "state");

        frames.take("brake-30");
        let run = scene.start("--nodes 2 --save-every 3600", "./model");
        let is_victim = |(name, copies): &(String, Vec<_>)| saved.contains_key(name) == is_saved && copies.len() == 2;
        wait_for("a part", || parts_in(&scene, "state").into_iter().find(is_victim)).1.iter().for_each(harm);
        frames.take("brake-55");
        if is_saved {
            let ended = run.wait().failed(3, &["frames/0", "some of it is lost", "--fresh"]);
            assert!(!ended.output.contains("the same command resumes"), "{}", ended.output);
            assert!((HALF..STEPS).contains(&frames.partial(ended)));
            frames.all_but_the_lost(scene.start("--nodes 2", "./model").wait());
            frames.complete(scene.start("--fresh --nodes 2", "./model").wait());
        } else {
            assert_eq!(frames.complete(run.wait()).count("tasks_executed"), 2 * tasks_of(STEPS - HALF));
        }
    }
}

fn look(cluster: &StandIn, what: &str, wanted: impl Fn(&Value) -> bool) -> Value {
    wait_for(what, || Some(cluster.json("ana", "ps 1 --json")).filter(&wanted))
}

fn until_saved(cluster: &StandIn, steps: usize) -> Value {
    look(cluster, "a save", |run| run["tasks_saved"].as_u64() >= Some(tasks_of(steps)) && run["short_of_copies"] == 0)
}

fn machine_of(node: &Value) -> usize {
    node["machine"].as_str().unwrap()[1..].parse().unwrap()
}

/// The machines that hold each early part.
fn holders(scene: &Scene, cluster: &StandIn) -> BTreeMap<String, Vec<usize>> {
    let mut holders = BTreeMap::<_, Vec<_>>::new();
    for machine in 0..cluster.machines.len() {
        let parts = parts_in(scene, &format!("cluster/m{machine}/files"));
        parts.into_keys().for_each(|part| holders.entry(part).or_default().push(machine));
    }
    holders
}

fn destroy(cluster: &StandIn, machines: &[usize]) {
    cluster.kill(machines);
    machines.iter().for_each(|&machine| fs::remove_dir_all(&cluster.machines[machine].dir).unwrap());
}

#[test]
fn two_machines_that_are_not_an_owner_and_its_backup_take_no_part_with_them() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 6 --cores 1");
    let frames = Frames::new(&scene, 1000, &["slow", "brake-30"]);
    wait_for("five voters", || (cluster.count_machines("voter") == 5).then_some(()));
    cluster.json("ana", "submit --nodes 6 --save-every 0.1 ./model");
    let nodes = until_saved(&cluster, HALF)["nodes"].as_array().unwrap().clone();
    let pair =
        |node: &Value| BTreeSet::from([node, &nodes[node["backups"][0].as_u64().unwrap() as usize]].map(machine_of));
    let fatal = Vec::from_iter(nodes.iter().map(pair));
    let is_spared = |pair: &Vec<usize>| !fatal.contains(&pair.iter().copied().collect());
    // Any part's two machines would be the worst choice.
    let pairs = holders(&scene, &cluster).into_values().chain((1..6).map(|other| vec![0, other]));
    destroy(&cluster, &pairs.into_iter().find(is_spared).unwrap());
    frames.take("brake-30");
    frames.complete(cluster.ask("ana", "wait 1 --out out"));
}

/// Runs two nodes on five machines to the end of step 30, and then moves them. Returns the machines that they have left.
fn moved_at_half<'a>(scene: &'a Scene, options: &str) -> (StandIn<'a>, Frames<'a>, Vec<usize>) {
    let cluster = StandIn::up(scene, "--machines 5 --cores 1");
    let frames = Frames::new(scene, 1000, &["brake-30"]);
    wait_for("five voters", || (cluster.count_machines("voter") == 5).then_some(()));
    cluster.json("ana", &format!("submit --nodes 2 --save-every 0.1 {options}./model"));
    let first: Vec<_> = until_saved(&cluster, HALF)["nodes"].as_array().unwrap().iter().map(machine_of).collect();
    let stayer = || {
        until_saved(&cluster, HALF)["nodes"].as_array().unwrap().iter().position(|it| first.contains(&machine_of(it)))
    };
    while let Some(node) = stayer() {
        cluster.ask("ana", &format!("move 1 {node}")).says(0, &[]);
    }
    wait_for("a count of 0", || (cluster.json("ana", "cluster status --json")["short_of_copies"] == 0).then_some(()));
    (cluster, frames, first)
}

#[test]
fn early_parts_follow_their_nodes_and_outlast_the_machines_that_those_have_left() {
    let scene = Scene::new();
    let (cluster, frames, first) = moved_at_half(&scene, "");
    destroy(&cluster, &first);
    frames.take("brake-30");
    frames.complete(cluster.ask("ana", "wait 1 --out out"));
}

#[test]
fn a_run_waits_at_its_end_for_machines_that_have_its_saved_parts() {
    let scene = Scene::new();
    let (mut cluster, frames, first) = moved_at_half(&scene, "--stall-timeout 600 ");
    cluster.kill(&first);
    parts_in(&scene, "cluster")
        .values()
        .flatten()
        .filter(|copy| !first.iter().any(|&it| copy.starts_with(&cluster.machines[it].dir)))
        .for_each(remove);
    // The agents learn of it by being asked.
    wait_for("the loss to show", || {
        frames.fetch(&cluster);
        cluster.json("ana", "ps 1 --json")["inputs_lost"].as_str().map(drop)
    });
    frames.take("brake-30");
    wait_for("the run to wait", || {
        cluster.ask("ana", "logs 1").output.contains("exports that are out of reach").then_some(())
    });
    first.iter().for_each(|&machine| cluster.restart(machine));
    frames.complete(cluster.ask("ana", "wait 1 --out out"));
}

#[test]
fn a_cluster_computes_a_lost_part_again_if_no_save_covers_it() {
    for machines_go in [true, false] {
        let scene = Scene::new();
        let cluster = StandIn::up(&scene, "--machines 5");
        let frames = Frames::new(&scene, 1000, &["brake-30"]);
        wait_for("five voters", || (cluster.count_machines("voter") == 5).then_some(()));
        cluster.json("ana", "submit --nodes 4 --save-every 3600 ./model");
        frames.fetch_until(&cluster, HALF);
        if machines_go {
            destroy(&cluster, &holders(&scene, &cluster).pop_first().unwrap().1);
        } else {
            parts_in(&scene, "cluster").values().flatten().for_each(remove);
            // The agents learn of it by being asked.
            frames.fetch(&cluster);
        }
        frames.take("brake-30");
        frames.complete(cluster.ask("ana", "wait 1 --out out"));
    }
}

#[test]
fn a_part_that_is_lost_between_two_saves_is_computed_again_and_the_run_saves_on() {
    for (harm, nodes) in [(remove as fn(&PathBuf), 1), (damage, 1), (remove, 2), (damage, 2)] {
        let scene = Scene::new();
        let cluster = StandIn::up(&scene, "--machines 3 --silence 3000");
        let frames = Frames::new(&scene, 1000, &["brake-30", "brake-45"]);
        let size = format!("--nodes {nodes} --copies {}", nodes + 1);
        cluster.json("ana", &format!("submit {size} --save-every 0.2 --stall-timeout 600 ./model"));
        // No save is made while the process that keeps the last copy is paused, but the nodes export on.
        let keeper = until_saved(&cluster, HALF)["nodes"][nodes]["pid"].as_u64().unwrap() as u32;
        signal(keeper, libc::SIGSTOP);
        let saved = parts_in(&scene, "cluster");
        frames.take("brake-30");
        frames.fetch_until(&cluster, 45);
        let later = parts_in(&scene, "cluster").into_iter().filter(|(name, _)| !saved.contains_key(name));
        later.for_each(|(_, copies)| copies.iter().for_each(harm));
        signal(keeper, libc::SIGCONT);
        let run = until_saved(&cluster, 45);
        assert!(run["roll_backs"] != 0 && run["error"].is_null(), "{run}");
        frames.take("brake-45");
        assert!(
            frames.complete(cluster.ask("ana", "wait 1 --out out")).count("tasks_executed") < tasks_of(STEPS + HALF)
        );
    }
}

#[test]
fn a_saved_part_that_is_lost_comes_back_from_the_runs_store() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 2");
    let frames = Frames::new(&scene, 1000, &["brake-30"]);
    let store = format!("--store {} --store-every 0.1", scene.path("store").display());
    cluster.json("ana", &format!("submit --nodes 2 --save-every 0.1 {store} ./model"));
    look(&cluster, "a stored save", |run| run["tasks_stored"].as_u64() >= Some(tasks_of(HALF)));
    parts_in(&scene, "cluster").pop_first().unwrap().1.iter().for_each(remove);
    cluster.ask("ana", "fetch 1 --out early").says(1, &["some could not be had"]);
    let advice = look(&cluster, "the loss", |run| run["inputs_lost"].is_string())["inputs_lost"].to_string();
    assert!(advice.contains("from its store") && !advice.contains("again"), "{advice}");
    frames.take("brake-30");
    frames.complete(cluster.ask("ana", "wait 1 --out out"));
}

#[test]
fn a_lost_part_keeps_no_save_from_the_store() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 2");
    let frames = Frames::new(&scene, 1000, &["slow", "brake-30"]);
    let submit = "submit --nodes 2 --save-every 0.1 --store store --resume";
    cluster.json("ana", &format!("{submit} ./model"));
    until_saved(&cluster, HALF);
    parts_in(&scene, "cluster").pop_first().unwrap().1.iter().for_each(remove);
    cluster.ask("ana", "fetch 1 --out early").says(1, &["some could not be had"]);
    look(&cluster, "the loss", |run| run["inputs_lost"].is_string());
    cluster.ask("ana", "cancel 1").says(0, &[]);
    cluster.ask("ana", "rm 1").says(0, &[]);
    frames.take("brake-30");
    cluster.ask("ana", &format!("{submit} --wait ./model")).says(3, &["are not whole: frames/0"]);
    frames.all_but_the_lost(cluster.ask("ana", "resume 2 --out out"));
}

#[test]
fn a_cluster_says_so_if_a_saved_part_is_lost() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 3");
    let frames = Frames::new(&scene, 1000, &["slow", "brake-30"]);
    cluster.json("ana", "submit --nodes 3 --save-every 0.1 ./model");
    until_saved(&cluster, HALF);
    parts_in(&scene, "cluster").pop_first().unwrap().1.iter().for_each(remove);
    let ended =
        cluster.ask("ana", "fetch 1 --out out").says(1, &["some could not be had", "no machine that is up has"]);
    assert!(frames.partial(ended) < HALF);
    frames.take("brake-30");
    let words = "some early exports are lost: no machine has a copy";
    let ended = cluster.ask("ana", "wait 1 --out out").says(3, &["are not whole: frames/0", "no machine has a copy"]);
    assert!((HALF..STEPS).contains(&frames.partial(ended)));
    let run = cluster.json("ana", "ps 1 --json");
    assert!(run["roll_backs"] == 0 && run["resumable"] == true, "{run}");
    frames.all_but_the_lost(cluster.ask("ana", "resume 1 --out out"));

    // Only the fetch finds out about this one.
    let before = parts_in(&scene, "cluster");
    frames.take("slow");
    cluster.ask("ana", "submit --nodes 1 --wait ./model").says(0, &[]);
    let is_early = |copies: &Vec<PathBuf>| !fs::read(&copies[0]).unwrap().windows(11).any(|it| it == b"summary.txt");
    let parts = parts_in(&scene, "cluster").into_iter().filter(|(name, _)| !before.contains_key(name));
    parts.map(|(_, copies)| copies).find(is_early).unwrap().iter().for_each(remove);
    cluster.ask("ana", "fetch 2 --out out").says(3, &[words]);
}

/// Kills all three agents, does `meanwhile` with each one's registry and a place for its copy, and starts them again.
fn stop_all(scene: &Scene, cluster: &mut StandIn, meanwhile: impl Fn(&Path, &Path)) {
    cluster.kill(&[0, 1, 2]);
    for machine in &cluster.machines {
        meanwhile(&machine.dir.join("registry"), &scene.path(&machine.name));
    }
    (0..3).for_each(|machine| cluster.restart(machine));
}

/// Starts a run, and puts back a registry that names none of the parts of its steps 31 to 33.
fn with_old_registry<'a>(scene: &'a Scene, meanwhile: impl Fn(&Path)) -> (StandIn<'a>, Frames<'a>) {
    let mut cluster = StandIn::up(scene, "--machines 3");
    let frames = Frames::new(scene, 1000, &["brake-30", "brake-33"]);
    cluster.json("ana", "submit --nodes 3 --save-every 0.1 ./model");
    until_saved(&cluster, HALF);
    stop_all(scene, &mut cluster, |registry, copy| {
        assert!(Command::new("cp").arg("-a").args([registry, copy]).status().unwrap().success());
    });
    frames.take("brake-30");
    until_saved(&cluster, 33);
    stop_all(scene, &mut cluster, |registry, copy| {
        fs::remove_dir_all(registry).and_then(|()| fs::rename(copy, registry)).unwrap();
        meanwhile(&registry.with_file_name("runs/1"));
    });
    frames.take("brake-33");
    (cluster, frames)
}

#[test]
fn saved_parts_that_an_old_registry_has_forgotten_are_taken_back_from_the_disks() {
    let scene = Scene::new();
    let (cluster, frames) = with_old_registry(&scene, |_| {});
    frames.complete(cluster.ask("ana", "wait 1 --out out"));
}

#[test]
fn a_run_whose_saved_parts_neither_the_registry_nor_a_receipt_names_is_never_complete() {
    let scene = Scene::new();
    let (cluster, frames) = with_old_registry(&scene, |run| _ = fs::remove_dir_all(run.join("receipts")));
    let words = "frames/031.bin, frames/032.bin, frames/033.bin: the registry names no part";
    cluster.ask("ana", "wait 1").says(3, &[words, "put back, submit the run again"]);
    assert_eq!(cluster.json("ana", "ps 1 --json")["state"], "failed");
    assert_eq!(frames.partial(cluster.ask("ana", "resume 1 --out out").says(3, &[words])), STEPS - 3);
}

#[test]
fn a_new_leader_that_cannot_read_a_saved_part_names_its_files() {
    let scene = Scene::new();
    let mut cluster = StandIn::up(&scene, "--machines 3");
    let frames = Frames::new(&scene, 1000, &["brake-30"]);
    cluster.json("ana", "submit --nodes 3 --save-every 0.1 ./model");
    until_saved(&cluster, HALF);
    parts_in(&scene, "cluster").values().flatten().for_each(damage);
    stop_all(&scene, &mut cluster, |_, _| {});
    frames.take("brake-30");
    let words = ["frames/001.bin", "and 20 more: no machine has a copy"];
    assert_eq!(frames.partial(cluster.ask("ana", "wait 1 --out out").says(3, &words)), HALF);
}

#[test]
fn no_save_passes_a_part_that_has_one_copy() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 3");
    let frames = Frames::new(&scene, 1000, &["brake-30"]);
    cluster.json("ana", "submit --nodes 1 --save-every 0.1 --stall-timeout 2 ./model");
    let own = machine_of(&until_saved(&cluster, HALF)["nodes"][0]);
    // With a file in place of their folder for drafts, the other machines can take no copy.
    let drafts = [1, 2].map(|other| cluster.machines[(own + other) % 3].dir.join("files/drafts"));
    drafts.iter().for_each(|drafts| fs::remove_dir_all(drafts).and_then(|()| fs::write(drafts, "")).unwrap());
    frames.put("slow");
    frames.take("brake-30");
    let run = look(&cluster, "the node to give up", |run| run["recoveries"] != 0);
    assert!(run["tasks_saved"].as_u64() < Some(tasks_of(HALF + 1)), "{run}");
    drafts.iter().for_each(|drafts| fs::remove_file(drafts).and_then(|()| fs::create_dir_all(drafts)).unwrap());
    cluster.ask("ana", "resume 1");
    frames.complete(cluster.ask("ana", "wait 1 --out out"));
}

#[test]
fn nodes_move_and_their_drained_machine_goes_while_the_run_exports() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 4");
    let frames = Frames::new(&scene, 1000, &["slow", "brake-30", "brake-58"]);
    cluster.json("ana", "submit --nodes 4 --save-every 0.1 ./model");
    until_saved(&cluster, 5);
    (0..2).for_each(|node| _ = cluster.ask("ana", &format!("move 1 {node}")).says(0, &[]));
    frames.take("brake-30");
    let machine = machine_of(&until_saved(&cluster, HALF + 1)["nodes"][3]);
    cluster.ask("admin", &format!("cluster drain m{machine}")).says(0, &["is empty"]);
    destroy(&cluster, &[machine]);
    until_saved(&cluster, 58);
    // A part that its node left behind in a move is in no registry, and may have one copy.
    let copied = holders(&scene, &cluster).into_values().filter(|machines| machines.len() >= 2).count();
    assert!(Some(copied as u64) >= cluster.json("ana", "ps 1 --json")["early_parts"].as_u64());
    frames.take("brake-58");
    frames.complete(cluster.ask("ana", "wait 1 --out out"));
}

fn small_cluster(scene: &Scene) -> (StandIn<'_>, SmallDisks<'_>) {
    let disks = SmallDisks::new(scene, &["cluster/m0", "cluster/m1", "cluster/m2"], 64 * MIB);
    (StandIn::up_within(scene, &disks.enter(), "--machines 3"), disks)
}

/// Fills a machine's disk to the last byte, and returns the file that does.
fn fill(disks: &SmallDisks, machine: usize) -> PathBuf {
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
