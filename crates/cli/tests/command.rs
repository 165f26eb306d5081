//! The command's outside face: exit codes, the output folder, `status` and `verify`.

mod support;

use std::collections::HashSet;
use std::fs;

use support::{List, Scene, Task};

#[test]
fn the_report_has_every_field() {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 1000));
    let mut run = scene.start("--nodes 3 --save-every 0.1", &scene.braked(&list, 30));
    run.until_saved(30);
    scene.release();
    let ended = run.wait().exact(&list);
    for key in ["backup_bytes", "peak_receive_bytes", "peak_memory_bytes"] {
        assert!(ended.count(key) >= 4096, "{key}");
    }
    assert!(ended.count("saves") >= 1 && ended.count("nodes") == 3);
    assert_eq!(ended.report["list_hash"].as_str().unwrap().len(), 16);
    let [run, total] = ["run_seconds", "total_seconds"].map(|key| ended.report[key].as_f64().unwrap());
    assert!(0.0 < run && run < total);
}

#[test]
fn status_shows_each_node_with_its_backup_on_another_machine() {
    let (scene, list) = (Scene::new(), List::ring(7, 8, 1000));
    let mut run = scene.start("--nodes 7 --machines 3 --save-every 0.1", &scene.braked(&list, 70));
    let status = run.until_saved(70);
    assert!(status.missing_tiles.is_empty() && status.tasks_done < list.tasks());
    assert_eq!(status.nodes.iter().map(|node| node.node).collect::<Vec<_>>(), [0, 1, 2, 3, 4, 5, 6]);
    assert_eq!(status.nodes.iter().flat_map(|node| &node.machine).collect::<HashSet<_>>().len(), 3);
    for node in &status.nodes {
        assert!(support::is_alive(node.pid()) && node.dir.as_ref().unwrap().is_dir());
        assert!(node.address.as_ref().unwrap().starts_with("127."));
        assert!(!node.backups.is_empty());
        assert!(node.backups.iter().all(|&backup| status.nodes[backup].machine != node.machine));
    }
    scene.release();
    run.wait().exact(&list);
    assert!(status.nodes.iter().all(|node| !support::is_alive(node.pid())));
}

#[test]
fn bad_usage_and_bad_input_exit_with_2() {
    let scene = Scene::new();
    let what = scene.tasks(&List::ring(2, 8, 1));
    for options in ["--nodes 0", "--nodes 1001", "--save-every often", "--memory lots", "--workers 0"] {
        scene.run(options, what).says(2, &[options.split(' ').next().unwrap()]);
    }
    scene.run("", "tasks absent.jsonl").refused(&["absent.jsonl"]);
    scene.run("", "flood absent.toml").refused(&["absent.toml"]);
    scene.run("", "./absent").refused(&["no program ./absent"]);
    scene.run("", "list.jsonl").refused(&["goes after `tasks`"]);
    fs::write(scene.path("bad.jsonl"), "\n\n{\"tile\": \"a\", \"bytes\": 7}\n").unwrap();
    scene.run("", "tasks bad.jsonl").refused(&["bad.jsonl: line 3: "]);
    for options in ["--nodes 3", "--sequential"] {
        scene.run(options, "./program bad-input").failed(2, &["no such basin"]);
    }
}

#[test]
fn a_program_that_is_not_built_on_the_library_fails_and_does_not_hang() {
    for options in ["--nodes 2", "--sequential"] {
        let ended = Scene::new().run(options, "true");
        assert!(matches!(ended.code, Some(1 | 2)) && ended.tiles.is_none() && ended.report["status"] == "failed");
    }
}

#[test]
fn dumps_are_the_tiles_bytes() {
    let (scene, list) = (Scene::new(), List::ring(5, 24_000, 3));
    let what = scene.tasks(&list);
    for options in ["--nodes 3 --dump", "--sequential --dump"] {
        scene.run(options, what).exact(&list);
        assert!((0..5).all(|tile| fs::read(scene.path(&format!("out/data/{tile}.bin"))).unwrap() == list.bytes(tile)));
    }
}

#[test]
fn verify_catches_each_kind_of_difference() {
    let (scene, mut list) = (Scene::new(), List::ring(3, 64, 4));
    let what = scene.tasks(&list);
    let [verify, recompute] = ["", "--recompute"].map(|flag| format!("verify {flag} out {what}"));
    scene.ledgerline(&verify).says(1, &["no complete run"]);
    let ended = scene.run("--nodes 3", what).exact(&list);
    scene.ledgerline(&verify).says(0, &["verified 3 tiles after 12 tasks"]);
    scene.ledgerline(&recompute).says(0, &["digests"]);

    let (path, tiles) = (scene.path("out/tiles.jsonl"), ended.tiles.unwrap());
    let right = fs::read_to_string(&path).unwrap();
    let hex = |key: &str| tiles[1][key].as_str().unwrap();
    fs::write(&path, right.replace(hex("xxh3"), &"0".repeat(32))).unwrap();
    scene.ledgerline(&verify).says(1, &["tiles.jsonl has other bytes"]);
    scene.ledgerline(&recompute).says(1, &["tile \"t1\": the digest"]);
    fs::write(&path, right.replace(hex("stamp"), &"0".repeat(16))).unwrap();
    scene.ledgerline(&verify).says(1, &["tile \"t1\": the stamp"]);
    fs::write(&path, right.replace("\"version\":11", "\"version\":8")).unwrap();
    scene.ledgerline(&verify).says(1, &["tile \"t1\": the version is 8, and should be 11"]);
    fs::write(&path, right.split_inclusive('\n').take(2).collect::<String>()).unwrap();
    scene.ledgerline(&verify).says(1, &["the number of tiles"]);
    fs::write(&path, right).unwrap();

    // Stamps don't cover arguments, so only the list hash can tell these lists from the run's.
    for (old, new) in [("\"work\":0", "\"work\":1"), ("\"bytes\":64", "\"bytes\":72")] {
        fs::write(scene.path("list.jsonl"), list.text().replacen(old, new, 1)).unwrap();
        scene.ledgerline(&verify).says(1, &["list hash", "Differences: 1"]);
    }
    list.task(Task::update(0, &[]));
    scene.tasks(&list);
    scene.ledgerline(&verify).says(1, &["the number of tasks"]);
}

#[test]
fn verify_takes_a_users_program_and_compares_its_files() {
    let scene = Scene::new();
    scene.run("--nodes 3", "./program random 7").complete();
    scene.ledgerline("verify --recompute out ./program random 7").says(0, &["verified"]);
    scene.ledgerline("verify out ./program random 8").says(1, &[]);
    fs::write(scene.path("out/tiles.bin"), "edited").unwrap();
    scene.ledgerline("verify --recompute out ./program random 7").says(1, &["tiles.bin has other bytes"]);
}

#[test]
fn a_result_that_a_sequential_run_lacks_is_a_difference() {
    let scene = Scene::new();
    scene.script("model", "exec ./program notes $(cat names)");
    fs::write(scene.path("names"), "wet dry").unwrap();
    scene.run("--nodes 2 --trace --dump", "./model").complete();
    fs::write(scene.path("out/the user's"), "").unwrap();
    scene.ledgerline("verify --recompute out ./model").says(0, &["verified"]);
    fs::write(scene.path("names"), "wet").unwrap();
    scene.ledgerline("verify --recompute out ./model").says(1, &["dry is among its results"]);
}

#[test]
fn a_flood_on_nodes_has_the_sequential_bytes() {
    let scene = Scene::new();
    let scenario = "terrain = { seed = 1, rows = 200, cols = 300, cell_m = 30 }\nduration_s = 600\nmanning = 0.05\n\
                    edges = \"free\"\nrain_mm_h = [[0, 50]]\n[solver]\nblock = 64\n";
    fs::write(scene.path("basin.toml"), scenario).unwrap();
    fs::write(scene.path("wetter.toml"), scenario.replace("50]]", "51]]")).unwrap();
    assert!(scene.run("--nodes 5", "flood basin.toml").complete().count("transfers") > 0);
    scene.ledgerline("verify out flood basin.toml").says(0, &["verified"]);
    scene.ledgerline("verify --recompute out flood basin.toml").says(0, &["files"]);
    scene.ledgerline("verify out flood wetter.toml").says(1, &[]);
}

#[test]
fn the_trace_has_every_task_once_on_its_owner_and_every_transfer_with_its_writer() {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 50));
    let ended = scene.run("--nodes 3 --trace", scene.tasks(&list)).exact(&list);
    let events: Vec<serde_json::Value> =
        serde_json::from_slice(&fs::read(scene.path("out/trace.json")).unwrap()).unwrap();
    let named = |name| events.iter().filter(move |event| event["name"] == name);
    let mut tasks: Vec<_> = named("mix").collect();
    tasks.sort_by_key(|task| task["args"]["task"].as_u64());
    assert!(tasks.iter().map(|task| task["args"]["task"].as_u64().unwrap()).eq(1..=list.tasks()));
    // The ring's tasks write its three tiles in turn, and each also reads a tile of another node.
    tasks.iter().zip((0..3).cycle()).for_each(|(task, owner)| assert_eq!(task["pid"], owner));
    assert_eq!(named("arrival").count() as u64, ended.count("transfers"));
    for arrival in named("arrival").filter(|arrival| arrival["flow_in"] == true) {
        let writer = tasks[arrival["bind_id"].as_u64().unwrap() as usize - 1];
        assert_eq!(writer["pid"], arrival["args"]["from"]);
    }
    assert!(!scene.path("out/trace.shares").exists());
}

#[test]
fn a_reader_that_leaves_early_is_no_failure_and_a_full_disk_is() {
    let scene = Scene::new();
    fs::write(scene.path("list.jsonl"), r#"{"tile": "a", "bytes": 8}"#).unwrap();
    scene.run("--nodes 1 --state state", "tasks list.jsonl").complete();
    let lines = ["plan --nodes 2 tasks list.jsonl", "verify out tasks list.jsonl", "status --state state"];
    for line in lines.into_iter().chain(["credentials init keys", "credentials show keys/admin.pem"]) {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let ended = scene.command(line).stdout(writer).output().unwrap();
        assert!(ended.status.success(), "{line}: {}", String::from_utf8_lossy(&ended.stderr));
    }
    for line in lines {
        let ended = scene.command(line).stdout(fs::File::create("/dev/full").unwrap()).output().unwrap();
        assert_eq!(ended.status.code(), Some(1), "{line}: {}", String::from_utf8_lossy(&ended.stderr));
    }
}
