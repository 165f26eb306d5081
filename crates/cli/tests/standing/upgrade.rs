//! Disks that earlier releases wrote, under today's agents. `make-format-2.sh` and `make.sh`, in `fixtures`, made them.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::stand_in::StandIn;
use crate::support::{COMMAND, Scene, wait_for};

const OPTIONS: &str = "--voters 1 --cores 1 --memory 1GiB";
const RELEASES: [&str; 6] = ["0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.6.1"];

#[test]
fn a_registry_of_format_2_opens_with_its_queue_its_results_and_a_run_under_way() {
    let scene = Scene::new();
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/format-2");
    assert!(Command::new("cp").arg("-r").arg(&fixture).arg(scene.path("cluster")).status().unwrap().success());
    let env = format!("TEST_PROGRAM={} TEST_FOLDER={}", scene.path("program").display(), scene.path("").display());
    has_all_it_had(&scene, &mut StandIn::on_disks(&scene, 2, &env, OPTIONS));
}

#[test]
fn a_registry_of_format_3_or_later_opens_likewise_and_its_cancelled_run_goes_on_from_its_save() {
    for release in RELEASES.into_iter().chain(["0.7.0"]) {
        let scene = Scene::with_files_of(release);
        let mut cluster = StandIn::on_disks(&scene, 2, &format!("TEST_COMMAND={COMMAND}"), OPTIONS);
        has_all_it_had(&scene, &mut cluster);

        cluster.ask("ana", "resume 3 --out out").says(0, &[]);
        assert_eq!(scene.files("out")["tiles.jsonl"], scene.files("cluster")["tiles.jsonl"]);
        assert!(cluster.ask("ana", "logs 3").output.contains("from the last save, of 2"));
    }
}

#[test]
fn a_task_list_from_another_build_of_this_release_is_run_by_the_agents_own() {
    let scene = Scene::with_files_of("0.6.0");
    fs::remove_dir_all(scene.path("cluster")).unwrap();
    unpack("0.6.0/stores.tar.gz", &scene.path(""));
    scene.script("other-build", "echo it speaks another protocol >&2; exit 2");
    let cluster = crate::store::cluster(&scene, 2, "");
    cluster.ask("ana", "submit --nodes 3 --out out ./other-build program tasks -- list.compiled").says(0, &[]);
    assert_eq!(scene.files("out")["tiles.jsonl"], scene.files("tasks-results")["tiles.jsonl"]);
}

/// Run 1 was cancelled, and run 2 was under way.
#[test]
fn an_earlier_releases_floods_are_refused_for_what_they_are_and_their_saves_left_whole() {
    for release in RELEASES {
        let scene = with_disks(&format!("{release}/floods.tar.gz"));
        let folders = ["m0/runs/1/node-1", "m0/runs/2/node-1", "m1/runs/1/node-0", "m1/runs/2/node-0"];
        let saves = || folders.map(|folder| scene.files(&format!("cluster/{folder}/saves")));
        let before = saves();
        assert!(before.iter().all(|files| files.len() >= 4));

        let cluster = StandIn::on_disks(&scene, 2, "UNUSED=", OPTIONS);
        let why = [&format!("submitted with release {release}"), "neither continue those saves nor recompute"];
        cluster.ask("ana", "wait 2").says(1, &why);
        for run in [1, 2] {
            cluster.ask("ana", &format!("resume {run}")).says(2, &why);
        }
        assert!(saves() == before);
    }
}

/// Run 2 waited behind run 1.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_flood_that_was_queued_under_0_6_0_is_solved() {
    let scene = with_disks("0.6.0/queued-flood.tar.gz");
    let ended = StandIn::on_disks(&scene, 2, "UNUSED=", OPTIONS).ask("ana", "wait 2");
    assert!(!ended.output.contains("submit the scenario again"), "known issue: it has failed");
    ended.says(0, &[]);
}

/// Run 1 was cancelled, run 2 was under way, and run 3 waited.
#[test]
fn an_earlier_releases_python_scripts_are_refused_only_if_they_have_saved() {
    ["0.4.0", "0.5.0"].into_iter().for_each(scripts_are_refused_only_if_they_have_saved);
}

fn all_saves(scene: &Scene) -> Vec<Vec<u8>> {
    let files = walkdir::WalkDir::new(scene.path("cluster")).sort_by_file_name().into_iter().flatten();
    let is_save = |path: &Path| path.parent().is_some_and(|it| it.ends_with("saves"));
    Vec::from_iter(files.filter(|it| is_save(it.path())).map(|it| fs::read(it.path()).unwrap()))
}

/// The variable for a stand-in that lists the fixtures' packages, and ends as soon as it is given the script.
fn stand_in_for_python(scene: &Scene) -> String {
    let list = r"printf 'uses Python 3.11.7\nuses numpy 2.4.6\nuses threadpoolctl 3.8.0\n'";
    let script = "echo the script has started with edition $LEDGERLINE_EDITION >&2; exit 2";
    scene.script("python", &format!("test $1 = -c && exec {list}; {script}"));
    format!("LEDGERLINE_PYTHON={}", scene.path("python").display())
}

/// Run 3 has no saves. `test_restarts.py` shows what a script does with its edition.
#[test]
fn a_scripts_saves_of_0_6_go_on_by_their_own_edition() {
    for (release, edition) in [("0.6.0", 1), ("0.6.1", 2), ("0.7.0", 3)] {
        let scene = with_disks(&format!("{release}/scripts.tar.gz"));
        let cluster = StandIn::on_disks(&scene, 2, &stand_in_for_python(&scene), OPTIONS);
        for (line, edition) in [("wait 2", edition), ("wait 3", 3), ("resume 1 --wait", edition)] {
            cluster.ask("ana", line).says(1, &[&format!("the script has started with edition {edition}")]);
        }
        let saved = |run| cluster.json("ana", &format!("ps {run} --json"))["tasks_saved"].as_u64();
        assert!([1, 2].into_iter().all(|run| saved(run) >= Some(20)));
    }
}

fn scripts_are_refused_only_if_they_have_saved(release: &str) {
    let scene = with_disks(&format!("{release}/scripts.tar.gz"));
    let saves = || all_saves(&scene);
    let before = saves();
    assert!(before.len() >= 8);
    // It stands in for a Python, and ends as soon as it is given the script.
    scene.script("python", "test $1 = -c && exit; echo the script has started >&2; exit 2");
    let env = format!("LEDGERLINE_PYTHON={}", scene.path("python").display());
    let cluster = StandIn::on_disks(&scene, 2, &env, OPTIONS);
    let why = [&format!("script began under release {release}"), "submit the script again"];
    cluster.ask("ana", "wait 2").says(1, &why);
    for run in [1, 2] {
        cluster.ask("ana", &format!("resume {run}")).says(2, &why);
    }
    cluster.ask("ana", "wait 3").says(1, &["the script has started"]);
    cluster.ask("ana", "resume 3 --wait").says(1, &["the script has started"]);
    assert!(saves() == before);
}

#[test]
fn an_outside_store_of_version_1_gives_its_save_and_its_results() {
    ["0.6.0", "0.6.1", "0.7.0"].into_iter().for_each(store_gives_its_save_and_its_results);
}

fn store_gives_its_save_and_its_results(release: &str) {
    let scene = Scene::with_files_of(release);
    let tiles = scene.files("cluster").remove("tiles.jsonl").unwrap();
    fs::remove_dir_all(scene.path("cluster")).unwrap();
    unpack(&format!("{release}/stores.tar.gz"), &scene.path(""));
    let cluster = crate::store::cluster(&scene, 2, &format!("TEST_COMMAND={COMMAND}"));
    for (run, store, least) in [(1, "saved", 20), (2, "complete", 60)] {
        let options = format!("--nodes 2 --no-env TEST_COMMAND --resume --store {}", scene.path(store).display());
        cluster.ask("ana", &format!("submit {options} --out out-{run} ./program list.compiled")).says(0, &[]);
        assert_eq!(scene.files(&format!("out-{run}"))["tiles.jsonl"], tiles);
        assert!(cluster.json("ana", &format!("ps {run} --json"))["tasks_resumed"].as_u64() >= Some(least));
    }
}

/// The stores `flood` and `pure` have results, which that release fetched to `flood-out` and `pure-out`. `flood-save` has a save.
fn with_stores_of(release: &str) -> Scene {
    let scene = Scene::with_files_of(release);
    fs::remove_dir_all(scene.path("cluster")).unwrap();
    unpack(&format!("{release}/computed.tar.gz"), &scene.path(""));
    scene
}

fn release_of(scene: &Scene, out: &str) -> Value {
    serde_json::from_slice::<Value>(&scene.files(out)["report.json"]).unwrap()["provenance"]["release"].take()
}

#[track_caller]
fn assert_has_results_of(release: &str, scene: &Scene, out: &str, store: &str) {
    let mut files = scene.files(out);
    files.retain(|name, _| !["report.json", ".ledgerline-files"].contains(&name.as_str()));
    assert!(files == scene.files(&format!("{store}-out")));
    assert_eq!(release_of(scene, out), release);
}

#[test]
fn a_floods_stored_results_of_0_6_0_are_fetched_as_that_releases_and_its_save_is_refused() {
    let scene = with_stores_of("0.6.0");
    let stores = || ["flood", "flood-save"].map(|store| scene.files(store));
    let (before, cluster) = (stores(), crate::store::cluster(&scene, 2, ""));
    let submit =
        |store: &str, rest: &str| cluster.ask("ana", &format!("submit --store {} {rest}", scene.path(store).display()));
    submit("flood", "--out old flood short.toml").says(0, &["release 0.6.0 computed these", "another --store"]);
    assert_has_results_of("0.6.0", &scene, "old", "flood");
    cluster.ask("ana", "fetch 1 --out again").says(0, &["the stored results of release 0.6.0"]);
    submit("flood", "flood long.toml").says(2, &["release 0.6.0", "cluster salvage --store"]);
    for rest in ["--dump flood short.toml", "flood long.toml"] {
        let store = if rest.contains("long") { "flood-save" } else { "flood" };
        submit(store, rest).says(2, &["another solver, of release 0.6.0"]);
    }
    submit("another", "--out new flood short.toml").says(0, &[]);
    assert_eq!(release_of(&scene, "new"), env!("CARGO_PKG_VERSION"));
    assert!(stores() == before);
}

#[test]
fn a_flood_whose_stored_results_of_0_6_0_are_damaged_is_computed_and_leaves_them_alone() {
    let scene = with_stores_of("0.6.0");
    let piece = scene.files("flood").into_keys().find(|name| name.ends_with(".0")).unwrap();
    fs::remove_file(scene.path("flood").join(piece)).unwrap();
    let (before, cluster) = (scene.files("flood"), crate::store::cluster(&scene, 2, ""));
    let line = format!("submit --store {} --out out flood short.toml", scene.path("flood").display());
    assert!(!cluster.ask("ana", &line).says(0, &["nothing whole"]).output.contains("computed these"));
    assert_eq!(release_of(&scene, "out"), env!("CARGO_PKG_VERSION"));
    assert!(scene.files("flood") == before);
}

#[test]
fn stored_results_of_the_pure_kernels_of_0_6_0_are_fetched_with_exit_code_1() {
    let scene = with_stores_of("0.6.0");
    let python = stand_in_for_python(&scene);
    let cluster = crate::store::cluster(&scene, 2, &python);
    for out in ["once", "twice"] {
        let line = format!("submit --resume --store {} --out {out} pure.py", scene.path("pure").display());
        cluster.ask("ana", &line).says(1, &["release 0.6.0 computed", "pure kernels", "another --store"]);
        assert_has_results_of("0.6.0", &scene, out, "pure");
    }
}

#[test]
fn earlier_results_are_salvaged_with_no_cluster_and_no_inputs_and_judged_as_a_fetch_does() {
    for (release, store, code, why) in [
        ("0.6.0", "flood", 0, "floods can be wrong"),
        ("0.6.0", "pure", 1, "pure kernels"),
        ("0.6.1", "flood", 0, "floods can be wrong"),
        ("0.6.1", "pure", 0, "the changelog lists"),
    ] {
        let scene = with_stores_of(release);
        let salvage = |store: &str| {
            scene.ledgerline(&format!("cluster salvage --out got --store {}", scene.path(store).display()))
        };
        let (before, words) = (scene.files(store), [&format!("release {release} computed"), why]);
        salvage(store).says(code, &words);
        salvage("flood-save").says(3, &["holds no results"]);
        assert_has_results_of(release, &scene, "got", store);
        assert!(scene.files(store) == before);

        let cluster = crate::store::cluster(&scene, 2, &stand_in_for_python(&scene));
        let command = if store == "pure" { "--resume pure.py" } else { "flood short.toml" };
        let line = format!("submit --store {} --out out {command}", scene.path(store).display());
        cluster.ask("ana", &line).says(code, &words);
        assert_has_results_of(release, &scene, "out", store);
    }
}

fn unpack(archive: &str, into: &Path) {
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(archive);
    assert!(Command::new("tar").arg("-xzf").arg(archive).current_dir(into).status().unwrap().success());
}

fn with_disks(archive: &str) -> Scene {
    let scene = Scene::new();
    fs::create_dir(scene.path("cluster")).unwrap();
    unpack(archive, &scene.path("cluster"));
    scene
}

/// Runs 1 to 3 had ended: complete, failed and cancelled. Run 4 was under way, and run 5 waited.
fn has_all_it_had(scene: &Scene, cluster: &mut StandIn) {
    let before: Vec<Value> = serde_json::from_slice(&fs::read(scene.path("cluster/ps.json")).unwrap()).unwrap();
    let tiles = fs::read_to_string(scene.path("cluster/tiles.jsonl")).unwrap();

    // The second round reads what the first has written in today's format.
    for round in 0..2 {
        for run in [1, 4, 5] {
            cluster.ask("ana", &format!("wait {run}")).says(0, &[]);
            cluster.ask("ana", &format!("fetch {run} --out out-{run}-{round}")).says(0, &[]);
            assert_eq!(fs::read_to_string(scene.path(&format!("out-{run}-{round}/tiles.jsonl"))).unwrap(), tiles);
        }
        wait_for("a packing list", || scene.path("cluster/m0/logs/1/packing-list").exists().then_some(()));
        scene.ledgerline("cluster salvage --run 1 --out saved cluster/m0 cluster/m1").says(0, &[]);
        scene.assert_same_results("saved/1", &format!("out-1-{round}"));
        // A new leader counts a stopped run's save as short of a copy until it has read it.
        let is_read = |runs: &Value| runs[2]["short_of_copies"] == 0;
        let runs =
            wait_for("the cancelled run's save to be read", || Some(cluster.json("ana", "ps --json")).filter(is_read));
        assert_eq!(runs.as_array().unwrap().len(), before.len());
        for (ended, now) in before[..3].iter().zip(runs.as_array().unwrap()) {
            // Those are measured anew, and are no part of what was stored.
            let stored =
                ended.as_object().unwrap().iter().filter(|it| !["disk_bytes", "memory_bytes"].contains(&&**it.0));
            stored.for_each(|(key, value)| assert_eq!(&now[key], value, "{key}"));
        }
        assert!(runs[3]["tasks_saved"].as_u64() >= before[3]["tasks_saved"].as_u64(), "it went on from its save");
        assert_eq!(cluster.json("admin", "cluster status --json")["revoked"], serde_json::json!(["ben"]));
        assert!(cluster.machines.iter().all(|machine| crate::privacy::is_private(&machine.dir)));
        cluster.kill(&[0, 1]);
        (0..2).for_each(|machine| cluster.restart(machine));
    }
}
