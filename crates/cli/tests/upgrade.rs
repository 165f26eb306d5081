//! What earlier releases left on users' disks. The `make.sh` scripts in `fixtures` made the files.

mod support;

use support::Scene;

fn each_release() -> [(&'static str, Scene); 8] {
    ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.6.1", "0.7.0"]
        .map(|release| (release, Scene::with_files_of(release)))
}

/// Resumes the task list, which has at least 20 tasks saved.
fn resume_tasks(scene: &Scene, nodes: u32) {
    let ended = scene.run(&format!("--nodes {nodes} --state tasks-state"), "tasks list.jsonl").complete();
    assert!(ended.count("tasks_executed") <= ended.count("tasks") - 20, "{}", ended.report);
}

#[test]
fn a_task_list_goes_on_from_its_old_saves() {
    for has_record in [true, false] {
        for (release, scene) in each_release() {
            if !has_record {
                std::fs::remove_file(scene.path("tasks-state/ledgerline-state/record")).unwrap();
            }
            resume_tasks(&scene, 3);
            assert_eq!(scene.files("out")["tiles.jsonl"], scene.files("tasks-results")["tiles.jsonl"], "{release}");
        }
    }
}

#[test]
fn a_save_of_version_2_or_later_goes_on_with_another_node_count() {
    for (_, scene) in &each_release()[1..] {
        resume_tasks(scene, 2);
        scene.ledgerline("verify --recompute out tasks list.jsonl").says(0, &["digests"]);
    }
}

#[test]
fn a_floods_old_saves_are_refused_for_what_they_are_and_left_whole() {
    for (release, scene) in each_release() {
        let before = scene.files("flood-state");
        let why = [&format!("release {release} saved"), "neither continue those saves nor recompute"];
        scene.run("--nodes 1 --state flood-state", "flood long.toml").says(2, &why);
        assert!(scene.files("flood-state") == before);
    }
}

/// A user's own program with the saves that a release made of it.
fn with_own_program(release: &str) -> Scene {
    let scene = Scene::with_files_of(release);
    let mut tar = std::process::Command::new("tar");
    assert!(tar.args(["xzf", "own-program.tar.gz"]).current_dir(scene.path("")).status().unwrap().success());
    scene
}

fn run_own_program(scene: &Scene, out: &str, options: &str, last: &str) -> support::Ended {
    let mut command = scene.command(&format!("run --nodes 3 --out {out} {options} ./model list.compiled {last}"));
    command.env("TEST_COMMAND", support::COMMAND);
    support::Run::start(scene, command).wait()
}

#[test]
fn a_programs_saves_of_version_5_go_on() {
    for scene in ["0.6.0", "0.6.1"].map(with_own_program) {
        for (out, last) in [("plain", "rain"), ("folder", "soils"), ("option", "--rates=rates")] {
            let before = scene.files(out);
            run_own_program(&scene, out, "--resume", last).says(2, &["no full notes", "--unwatched"]);
            assert!(scene.files(out) == before);
            run_own_program(&scene, out, "--resume --unwatched", last).says(0, &["going on from the saves"]);
            scene.ledgerline(&format!("verify --recompute {out} tasks list.jsonl")).says(0, &["digests"]);
        }
    }
}

#[test]
fn a_programs_saves_of_0_7_go_on_with_their_notes() {
    let scene = with_own_program("0.7.0");
    for (out, last) in [("plain", "rain"), ("folder", "soils"), ("option", "--rates=rates")] {
        let resume = |options: &str| {
            let line = format!("run --nodes 3 --out {out} --resume {options} ./model list.compiled {last}");
            let mut command = scene.command(&line);
            command.env_clear().envs([("HOME", "/tmp"), ("PATH", "/usr/bin:/bin"), ("TEST_COMMAND", support::COMMAND)]);
            support::Run::start(&scene, command).wait()
        };
        // The notes name the command that the fixture was made with.
        let remedy = "--no-env TEST_COMMAND --output /tmp/0.7.0/bin/ledgerline";
        resume("").says(2, &["changed after it was read", remedy]);
        resume(remedy).says(0, &["going on from the saves"]);
        scene.ledgerline(&format!("verify --recompute {out} tasks list.jsonl")).says(0, &["digests"]);
    }
}

#[test]
fn a_programs_old_saves_go_on_only_if_they_cover_all_that_its_command_declares() {
    let scene = with_own_program("0.5.0");
    let run = |out, options, last| run_own_program(&scene, out, options, last);
    let refusals = [
        ("plain", "", "rain", "Give --resume"),
        ("plain", "--resume --env STORM", "rain", "the value of STORM"),
        ("folder", "--resume", "soils", "the contents of soils"),
        ("option", "--resume", "--rates=rates", "the contents of rates"),
        ("plain", "--resume", "rain.py", "whose Python module can give other values"),
    ];
    // That release knew a file by its contents.
    std::fs::copy(scene.path("rain"), scene.path("rain.py")).unwrap();
    for (out, options, last, why) in refusals {
        let before = scene.files(out);
        run(out, options, last).says(2, &[why, "--fresh"]);
        assert!(scene.files(out) == before);
    }
    for (out, options, last) in [("plain", "--resume", "rain"), ("option", "--resume --output rates", "--rates=rates")]
    {
        run_own_program(&scene, out, &format!("{options} --unwatched"), last).says(0, &["going on from the saves"]);
        scene.ledgerline(&format!("verify --recompute {out} tasks list.jsonl")).says(0, &["digests"]);
    }
    assert!(!run("folder", "--fresh", "soils").says(0, &[]).output.contains("saves of"));
}

#[test]
fn old_results_are_verified_as_far_as_they_can_be() {
    for (release, scene) in each_release() {
        let [tasks, flood] = ["tasks-results tasks list.jsonl", "flood-results flood short.toml"];
        let verify = |what: &str| scene.ledgerline(&format!("verify {what}"));
        let files = if release == "0.1.0" { "not checked: the bytes of its files" } else { "checksums match" };
        verify(tasks).says(0, &["verified 3 tiles", files]);
        verify(&format!("--recompute {tasks}")).says(0, &["digests"]);
        let before = scene.files("flood-results");
        verify(flood).says(1, &["partly verified", files, "not checked: the list hash"]);
        verify(&format!("--recompute {flood}")).says(2, &[&format!("release {release}"), "can't recompute"]);
        assert!(scene.files("flood-results") == before);

        std::fs::write(scene.path("tasks-results/data/1.bin"), [0; 256]).unwrap();
        verify(tasks).says(1, &["data/1.bin has other bytes"]);
        std::fs::remove_file(scene.path("flood-results/depth.tif")).unwrap();
        verify(flood).says(1, &["depth.tif is missing"]);
    }
}

#[test]
fn an_old_floods_inputs_are_still_compared() {
    for (_, scene) in &each_release()[1..] {
        scene.ledgerline("verify flood-results flood long.toml").says(1, &["not checked", "long.toml"]);
    }
}

#[test]
fn old_results_are_kept_by_a_failed_run_and_replaced_by_a_complete_one() {
    for (_, scene) in each_release() {
        std::fs::rename(scene.path("flood-results"), scene.path("out")).unwrap();
        let before = scene.files("out");
        scene.run("--nodes 2", "./program bad-input").failed(2, &[]);
        assert!(scene.files("out/ledgerline-previous") == before);
        scene.run("--nodes 2", "./program sum").complete();
        assert!(!scene.path("out/depth.tif").exists() && !scene.path("out/ledgerline-previous").exists());
    }
}

/// Release 0.5 left the folder so if it was killed in a sequential run's second flow.
#[test]
fn old_results_that_were_sheltered_from_a_second_flow_come_back() {
    let scene = Scene::with_files_of("0.5.0");
    std::fs::create_dir(scene.path("out")).unwrap();
    std::fs::rename(scene.path("tasks-results"), scene.path("out/.ledgerline-sheltered")).unwrap();
    std::fs::rename(scene.path("flood-results"), scene.path("out/ledgerline-previous")).unwrap();
    scene.run("--nodes 2", "./program bad-input").failed(2, &[]);
    scene.ledgerline("verify out/ledgerline-previous tasks list.jsonl").says(0, &[]);
}

/// `example.toml` is the release's `examples/basin.toml`.
#[test]
fn each_releases_example_scenario_runs_with_the_lines_that_its_refusal_proposes() {
    for (_, scene) in each_release() {
        // That of 0.1.0 has closed edges.
        let old = std::fs::read_to_string(scene.path("example.toml")).unwrap();
        if !old.contains("\nedges = ") {
            let refused = scene.ledgerline("run --sequential --out out flood example.toml");
            let refusal = refused.says(2, &["must say where water may leave"]).output.clone();
            let parts = Vec::from_iter(refusal.split("\n\n"));
            let tables = parts[2..parts.len() - 1].join("\n");
            std::fs::write(scene.path("example.toml"), format!("{}\n{old}{tables}", parts[1])).unwrap();
        }
        scene.run("--nodes 2 --workers 2", "flood example.toml").complete();
        let gauges = std::fs::read_to_string(scene.path("out/gauges.csv")).unwrap();
        assert!(gauges.contains("bridge") && gauges.contains("5400"), "{gauges}");
    }
}

/// A queued run's files include its compiled list.
#[test]
fn a_list_compiles_to_the_same_bytes_as_it_did() {
    let scene = Scene::with_files_of("0.1.0");
    ledgerline_tasks::compile(&scene.path("list.jsonl"), &scene.path("new.compiled")).unwrap();
    let [old, new] = ["list.compiled", "new.compiled"].map(|name| std::fs::read(scene.path(name)).unwrap());
    assert_eq!(old, new);
    ledgerline_tasks::List::open(&scene.path("list.compiled")).unwrap();
}

#[test]
fn a_thousand_frames_of_rain_that_an_earlier_release_recorded_one_by_one_are_checked_so() {
    let (scene, mut recorded, mut frames) = (Scene::new(), Vec::new(), Vec::new());
    let mut write = |name: &str, text: &str| {
        std::fs::write(scene.path(name), text).unwrap();
        recorded
            .push(serde_json::json!({"path": scene.path(name), "blake3": blake3::hash(text.as_bytes()).to_string()}));
    };
    let grid = |value: u32| format!("ncols 2\nnrows 2\nxllcorner 0\nyllcorner 0\ncellsize 10\n{value} 5 5 5");
    write("terrain.asc", &grid(6));
    for frame in 0..1010 {
        write(&format!("{frame}.asc"), &grid(frame % 9));
        frames.push(format!("[{}, '{frame}.asc']", 60 * frame));
    }
    let keys = "terrain = 'terrain.asc'\nedges = 'closed'\nduration_s = 60600";
    write("storm.toml", &format!("{keys}\nrain_mm_h = [{}]", frames.join(",")));
    let mut report = scene.start("--nodes 1", "flood storm.toml").wait().complete().report;
    (report["provenance"]["release"], report["provenance"]["inputs"]) = ("0.5.0".into(), recorded.into());
    report.as_object_mut().unwrap().remove("report_crc32");
    std::fs::write(scene.path("out/report.json"), report.to_string()).unwrap();
    scene.ledgerline("verify out flood storm.toml").says(1, &["partly verified", "may or may not be"]);
    std::fs::write(scene.path("500.asc"), grid(20)).unwrap();
    scene.ledgerline("verify out flood storm.toml").says(1, &["500.asc is not an input"]);
}
