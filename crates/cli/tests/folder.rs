//! A folder's earlier results outlast any command that does not complete, and `verify` notices damaged files.

mod support;

use std::fs;

use support::{List, Run, Scene, wait_for};

const BASIN: &str = "terrain = { seed = 1, rows = 40, cols = 60, cell_m = 30 }\nduration_s = 300\n\
                     rain_mm_h = [[0, 50]]\n";

fn scene_with_a_flood() -> Scene {
    let scene = Scene::new();
    fs::write(scene.path("basin.toml"), BASIN).unwrap();
    scene.run("--nodes 2", "flood basin.toml").complete();
    scene
}

#[test]
fn a_refused_command_leaves_the_folder_as_it_was() {
    let scene = scene_with_a_flood();
    fs::write(scene.path("typo.toml"), BASIN.replace("duration_s", "duraton_s")).unwrap();
    fs::write(scene.path("bad.jsonl"), "{").unwrap();
    fs::write(scene.path("bad.py"), "print(1)\nif 1 print(2)\n").unwrap();
    let before = scene.files("out");
    let refusals = [
        ("flood typo.toml", "duraton_s"),
        ("flood absent.toml", "absent.toml"),
        ("tasks bad.jsonl", "line 1"),
        ("bad.py", "line 2: SyntaxError"),
        ("./absent", "no program"),
        ("--input absent.csv ./program sum", "absent.csv"),
        ("./program sum out/report.json", "is an input"),
    ];
    for (what, why) in refusals {
        for options in ["--nodes 2", "--sequential", "--state new/state"] {
            scene.run(options, what).says(2, &[why]);
            assert!(scene.files("out") == before, "{what} {options}");
        }
    }
    scene.ledgerline("run --out new/out flood typo.toml").says(2, &[]);
    assert!(!scene.path("new").exists());
}

#[test]
fn so_does_a_flood_that_only_its_nodes_refuse() {
    let scene = scene_with_a_flood();
    let gauge = |x| format!("keep_state = true\ngauge = [{{ name = 'town', x = {x}, y = 100 }}]");
    fs::write(scene.path("first.toml"), BASIN.to_owned() + &gauge(100)).unwrap();
    let longer = BASIN.replace("= 300", "= 600\ncontinue_from = 'first'");
    fs::write(scene.path("moved.toml"), longer + &gauge(500)).unwrap();
    scene.ledgerline("run --sequential --out first flood first.toml").says(0, &[]);
    let results = || Vec::from_iter(scene.files("out").into_iter().filter(|it| !it.0.starts_with(".ledgerline-state")));
    let before = results();
    for options in ["--sequential", "--nodes 2"] {
        scene.run(options, "flood moved.toml").says(2, &["another place"]);
        assert!(results() == before, "{options}");
    }
}

#[test]
fn an_ensemble_with_over_a_thousand_files_of_state_is_continued_in_place() {
    let scene = Scene::new();
    let members = String::from_iter((0..60).map(|it| format!("[[member]]\nname = 'm{it}'\n")));
    let base = "terrain = { rows = 4, cols = 4, cell_m = 100 }\nedges = 'closed'\nrain_mm_h = 30\nkeep_state = true";
    let run = |more: &str| {
        fs::write(scene.path("s.toml"), format!("{base}\n{more}\n{members}")).unwrap();
        scene.run("--sequential", "flood s.toml").complete()
    };
    run("duration_s = 10");
    assert!(run("duration_s = 20\ncontinue_from = 'out'").report["provenance"].to_string().contains(" more"));
}

#[test]
fn failed_and_killed_runs_set_the_earlier_results_aside_until_one_is_complete() {
    let scene = scene_with_a_flood();
    fs::write(scene.path("out/depth.tif.ovr"), "overviews").unwrap();
    let before = scene.files("out");
    fs::write(scene.path("out/notes.txt"), "mine").unwrap();
    for options in ["--nodes 2", "--sequential", "--nodes 3"] {
        scene.run(options, "./program bad-task error").failed(1, &[]).says(1, &["out/ledgerline-previous"]);
        assert!(scene.files("out/ledgerline-previous") == before);
        assert_eq!(scene.names("out"), ["ledgerline-previous", "notes.txt", "report.json"]);
    }
    fs::write(scene.path("long.toml"), BASIN.replace("= 300", "= 3e7")).unwrap();
    let killed = Run::start(&scene, scene.command("run --out out flood long.toml"));
    wait_for("the run to start", || {
        scene.command("status --state out").output().unwrap().status.success().then_some(())
    });
    drop(killed);
    assert_eq!(scene.names("out"), ["ledgerline-previous", "notes.txt"]);
    scene.ledgerline("verify out flood basin.toml").says(1, &["no complete run"]);
    scene.ledgerline("verify out/ledgerline-previous flood basin.toml").says(0, &[]);
    scene.run("", "./program sum out/ledgerline-previous/depth.tif").says(2, &["is an input"]);

    let list = List::ring(2, 8, 1);
    scene.run("--nodes 2", scene.tasks(&list)).exact(&list);
    assert_eq!(Vec::from_iter(scene.files("out").into_keys()), ["notes.txt", "report.json", "tiles.jsonl"]);
}

#[test]
fn a_flood_may_start_from_the_depths_that_it_replaces_through_a_loss_and_a_stop() {
    let scene = scene_with_a_flood();
    fs::copy(scene.path("out/depth.tif"), scene.path("copy.tif")).unwrap();
    let longer = BASIN.replace("= 300", "= 5000") + "edges = \"closed\"\n";
    fs::write(scene.path("copy.toml"), format!("{longer}initial_depth = \"copy.tif\"")).unwrap();
    fs::write(scene.path("next.toml"), format!("{longer}initial_depth = \"out/depth.tif\"")).unwrap();
    scene.ledgerline("run --sequential --out right flood copy.toml").says(0, &[]);
    let depths = |dir: &str| fs::read(scene.path(dir).join("depth.tif")).unwrap();
    scene.ledgerline("verify out flood next.toml").says(1, &[]);

    for options in ["--nodes 2", "--sequential"] {
        fs::write(scene.path("out/depth.tif.ovr"), "overviews").unwrap();
        scene.run(options, "flood next.toml").complete();
        assert!(depths("out") == depths("right") && !scene.path("out/depth.tif.ovr").exists());
        scene.ledgerline("verify out flood next.toml").says(1, &["partly verified", "not checked", "out/depth.tif"]);
        scene.ledgerline("verify --recompute out flood next.toml").says(2, &["can't be recomputed"]);
        scene.run("", "flood basin.toml").complete();
    }

    fs::create_dir(scene.path("brake")).unwrap();
    let start = || scene.start("--nodes 2 --save-every 0.1 --input out/depth.tif", "./program braked-flood next.toml");
    let mut run = start();
    let before = run.until_saved(1);
    run.destroy(&[&before.nodes[1]]);
    run.until_recovered(1);
    support::signal(run.pid(), libc::SIGTERM);
    run.wait().failed(1, &["resumes"]);
    assert_eq!(scene.names("out"), ["depth.tif", "ledgerline-previous", "report.json"]);
    scene.ledgerline("verify out/ledgerline-previous flood basin.toml").says(0, &[]);
    scene.release();
    start().wait().complete().says(0, &["going on"]);
    assert!(depths("out") == depths("right"));
}

#[test]
fn a_program_may_open_earlier_results_by_a_fixed_name_even_after_a_failure() {
    let scene = Scene::new();
    scene.script("model", "test -s out/tiles.bin\nexec ./program random 7");
    for options in ["--nodes 2", "--sequential"] {
        scene.run(options, "./program random 7").complete();
        scene.run(options, "./program bad-task error").failed(1, &[]);
        scene.run(options, "./model").complete();
    }
}

#[test]
fn verify_notices_any_file_that_is_missing_or_damaged() {
    let scene = scene_with_a_flood();
    fs::rename(scene.path("out"), scene.path("kept")).unwrap();
    let verify = || scene.ledgerline("verify kept flood basin.toml");
    let mut files = scene.files("kept");
    files.retain(|name, _| name != "report.json" && !name.starts_with('.'));
    assert!(files.contains_key("depth.tif") && files.contains_key("volume.json"));
    for (name, whole) in files {
        let (path, mut flipped) = (scene.path("kept").join(&name), whole.clone());
        flipped[whole.len() / 2] ^= 1;
        for damaged in [&flipped[..], &whole[..whole.len() - 1], &[&whole[..], b"\n"].concat()] {
            fs::write(&path, damaged).unwrap();
            verify().says(1, &[&name]);
        }
        fs::remove_file(&path).unwrap();
        verify().says(1, &[&name]);
        fs::write(&path, whole).unwrap();
    }
    verify().says(0, &["checksums match"]);
}

#[test]
fn the_report_names_the_program_the_inputs_and_the_release_and_verify_holds_the_inputs_to_it() {
    let scene = Scene::new();
    let hash = |name| blake3::hash(&fs::read(scene.path(name)).unwrap()).to_string();
    scene.script("model", "exec ./program random 7");
    for options in ["--nodes 2", "--sequential"] {
        let made = &scene.run(options, scene.tasks(&List::ring(2, 8, 1))).complete().report["provenance"];
        assert_eq!(made["command"], serde_json::json!(["tasks", "list.jsonl"]));
        assert_eq!(made["inputs"][0]["blake3"], hash("list.jsonl"));

        fs::write(scene.path("rain.csv"), "1").unwrap();
        let made = &scene.run(options, "./model rain.csv").complete().report["provenance"];
        assert_eq!(
            (&made["release"], &made["program"]["blake3"]),
            (&env!("CARGO_PKG_VERSION").into(), &hash("model").into())
        );
        assert!(made["inputs"][0]["path"].as_str().unwrap().ends_with("/rain.csv"));
        assert_eq!(made["inputs"][0]["blake3"], hash("rain.csv"));
        scene.ledgerline("verify out ./model rain.csv").says(0, &[]);
        fs::write(scene.path("rain.csv"), "2").unwrap();
        scene.ledgerline("verify out ./model rain.csv").says(1, &["rain.csv is not an input"]);
    }
}

#[test]
fn results_stay_that_a_later_run_has_left_in_an_earlier_ensembles_folder() {
    let scene = Scene::new();
    let solve = |out: &str, members: &str| {
        let keys = "terrain = { seed = 1, rows = 24, cols = 24, cell_m = 10 }\nrain_mm_h = 80\nduration_s = 200";
        std::fs::write(scene.path("storm.toml"), format!("{keys}\n{members}")).unwrap();
        scene.ledgerline(&format!("run --sequential --out {out} flood storm.toml")).says(0, &[]);
    };
    solve("out", "member = [{ name = 'q' }, { name = 'p' }]");
    solve("out/q", "");
    let own = scene.files("out/q");
    solve("out", "member = [{ name = 'r' }]");
    assert!(scene.files("out/q") == own && !scene.path("out/p").exists());
}
