//! No damaged record, stale list or other command deletes a save, a ready export or a user's file.

mod support;

use std::fs;

use support::{List, MIB, Run, Scene, SmallDisks, example, signal, wait_for};

const OPTIONS: &str = "--nodes 2 --save-every 0.1 --resume";
const FREE: u64 = 100;

fn ring() -> List {
    List::ring(2, 64, 500)
}

fn interrupt(scene: &Scene, what: &str) {
    let mut run = Run::start(scene, scene.command(&format!("run --out out {OPTIONS} {what}"))).with_state_in("out");
    run.until_saved(FREE);
    signal(run.pid(), libc::SIGKILL);
    assert!(run.wait().tiles.is_none());
}

fn goes_on(scene: &Scene, what: &str) {
    scene.release();
    assert!(scene.run(OPTIONS, what).right(&ring()).count("tasks_executed") <= ring().tasks() - FREE);
}

#[test]
fn saves_outlast_a_damaged_record_and_a_command_that_fails_before_its_nodes_are_up() {
    let scene = Scene::new();
    scene.script("model", &format!("test ! -d broken\nexec {}", scene.braked(&ring(), FREE)));
    interrupt(&scene, "./model");
    let record = scene.files("out").into_keys().find(|name| name.ends_with("/record")).unwrap();
    fs::write(scene.path("out").join(record), "damaged").unwrap();
    fs::create_dir(scene.path("broken")).unwrap();
    assert!(scene.run(OPTIONS, "./model").tiles.is_none());
    fs::remove_dir(scene.path("broken")).unwrap();
    goes_on(&scene, "./model");
}

#[test]
fn saves_outlast_other_commands_that_are_stopped_or_complete() {
    let scene = Scene::new();
    let what = scene.braked(&ring(), FREE);
    interrupt(&scene, &what);
    (1..3).for_each(|more| interrupt(&scene, &format!("./program braked list.compiled {}", FREE + more)));
    for options in [OPTIONS, "--sequential"] {
        scene.run(options, "./program sum").complete().says(0, &["3 other commands"]);
    }
    goes_on(&scene, &what);
}

#[test]
fn ready_exports_outlast_other_commands_and_never_pass_for_theirs() {
    let scene = Scene::new();
    scene.script("model", &format!("exec '{}' 8 rain.txt signs", example("rain_total").display()));
    fs::write(scene.path("rain.txt"), "1").unwrap();
    ["signs/early", "signs/brake-4"].iter().for_each(|sign| fs::create_dir_all(scene.path(sign)).unwrap());
    let run = scene.start("--sequential", "./model");
    wait_for("an export", || scene.path("out/ledgerline-partial/total-2.bin").exists().then_some(()));
    signal(run.pid(), libc::SIGTERM);
    run.wait();
    let ready = scene.files("out/ledgerline-partial");
    scene.run(OPTIONS, "./program sum").complete();
    assert!(scene.files("out/ledgerline-partial") == ready);
    scene.run(OPTIONS, "./program bad-task error").failed(1, &[]);
    assert!(!scene.path("out/ledgerline-partial").exists() && scene.files("out/ledgerline-partial-1") == ready);
}

#[test]
fn a_users_file_in_the_way_of_a_result_is_kept() {
    let scene = Scene::new();
    fs::create_dir(scene.path("out")).unwrap();
    for name in ["tiles.bin", "report.json"] {
        fs::write(scene.path("out").join(name), "mine").unwrap();
    }
    for _ in 0..2 {
        scene.run(OPTIONS, "./program random 7").complete();
        assert_eq!(Vec::from_iter(scene.files("out/ledgerline-replaced").into_values()), [b"mine"; 2]);
    }
}

#[test]
fn a_users_file_under_an_old_results_name_stays() {
    for moved in [&["tiles.bin", "report.json", "tiles.jsonl"][..], &["tiles.bin"]] {
        let scene = Scene::new();
        scene.run(OPTIONS, "./program random 7").complete();
        let mine = vec![7; fs::read(scene.path("out/tiles.bin")).unwrap().len()];
        moved.iter().for_each(|name| fs::rename(scene.path("out").join(name), scene.path(name)).unwrap());
        fs::write(scene.path("out/tiles.bin"), &mine).unwrap();
        scene.run(OPTIONS, scene.tasks(&List::ring(2, 8, 1))).complete();
        assert!(fs::read(scene.path("out/tiles.bin")).is_ok_and(|found| found == mine));
    }
}

#[test]
fn a_kill_while_results_are_set_aside_costs_no_report() {
    let scene = Scene::new();
    let what = scene.tasks(&List::ring(2, 8, 1));
    scene.run(OPTIONS, what).complete();
    fs::create_dir(scene.path("out/ledgerline-previous")).unwrap();
    fs::rename(scene.path("out/tiles.jsonl"), scene.path("out/ledgerline-previous/tiles.jsonl")).unwrap();
    scene.run(OPTIONS, "./program bad-task error").failed(1, &[]);
    scene.ledgerline(&format!("verify out/ledgerline-previous {what}")).says(0, &[]);
}

#[test]
fn an_earlier_result_is_an_input_also_after_a_failure() {
    let scene = Scene::new();
    scene.script("model", "exec ./program sum");
    scene.run(OPTIONS, "./program random 7").complete();
    scene.run(OPTIONS, "./program bad-task error").failed(1, &[]);
    let before = scene.files("out");
    scene.run("--input absent", "./model out/tiles.bin").says(2, &["absent"]);
    assert!(scene.files("out") == before);
    let ended = scene.run(OPTIONS, "./model out/tiles.bin").complete();
    assert!(ended.report["provenance"]["inputs"][0].is_object() && scene.path("out/tiles.bin").exists());
}

#[test]
fn a_program_that_fails_alone_finds_its_earlier_results_before_it_opens_its_flow() {
    let scene = Scene::new();
    let alone = |args: &[&str]| {
        let mut command = std::process::Command::new(scene.path("program"));
        command.args(args).env(ledgerline::OUT_ENV, scene.path("out")).output().unwrap().status.success()
    };
    assert!(alone(&["random", "7"]) && !alone(&["bad-task", "error"]));
    assert!(scene.path("out/tiles.bin").exists() && !scene.path("out/tiles.jsonl").exists());
    scene.ledgerline("verify --recompute out/ledgerline-previous ./program random 7").says(0, &[]);
}

#[test]
fn an_earlier_result_that_stayed_and_that_the_user_has_removed_does_not_come_back() {
    // The second run's file stays since it is an input, and the third's since that is killed.
    for is_killed in [false, true] {
        let scene = Scene::new();
        scene.run(OPTIONS, "./program random 7").complete();
        scene.run(if is_killed { "" } else { "--input out/tiles.bin" }, "./program bad-task error").failed(1, &[]);
        is_killed.then(|| interrupt(&scene, &scene.braked(&ring(), FREE)));
        fs::remove_file(scene.path("out/tiles.bin")).unwrap();
        scene.script("model", "test -e out/tiles.bin && mkdir -p found\nexec ./program \"$@\"");
        scene.run("--input absent", "./model sum").says(2, &[]);
        scene.run("--fresh", "./model bad-task error").failed(1, &[]);
        scene.ledgerline("verify out/ledgerline-previous ./program random 7").says(0, &[]);
        scene.run("--sequential", "./model sum").complete();
        assert!(!scene.path("found").exists() && !scene.path("out/tiles.bin").exists());
    }
}

#[test]
fn an_earlier_result_that_stayed_and_was_then_set_aside_comes_back() {
    let scene = Scene::new();
    scene.run(OPTIONS, "./program random 7").complete();
    for _ in 0..2 {
        scene.run(OPTIONS, "--input out/tiles.bin ./program bad-task error").failed(1, &[]);
        scene.run(OPTIONS, "./program bad-task error").failed(1, &[]);
        assert!(!scene.path("out/tiles.bin").exists());
    }
}

#[test]
#[ignore = "needs mount namespaces"]
fn the_earlier_results_go_aside_though_the_disk_has_no_room_for_the_failed_report() {
    let scene = Scene::new();
    let disk = SmallDisks::new(&scene, &["disk"], 8 * MIB);
    let run = |what: &str| disk.ledgerline(&format!("run --nodes 2 --state state --out disk/out ./program {what}"));
    run("random 7").says(0, &[]);
    fs::write(disk.path("disk/filler"), vec![1; 8 * MIB as usize]).unwrap_err();
    run("bad-task error").says(1, &["could not write the report"]);
    assert!(!disk.path("disk/out/tiles.bin").exists());
    // The small disk is a mount in the working folder, which an overlay would hide.
    disk.ledgerline("verify --in-place disk/out/ledgerline-previous ./program random 7").says(0, &[]);
}

/// The launcher deletes everything but the manifests, as if it had been killed before it came to them.
#[test]
fn saves_that_were_half_deleted_stall_no_run() {
    let scene = Scene::new();
    let source = "#include <string.h>\n#include <sys/syscall.h>\nlong syscall(long, ...);\n\
                  int unlinkat(int at, char *name, int flags) {\
                  if (!strstr(name, \".manifest\")) syscall(SYS_unlinkat, at, name, flags); return 0; }";
    fs::write(scene.path("spare.c"), source).unwrap();
    let mut cc = std::process::Command::new("cc");
    cc.args(["-shared", "-fPIC", "spare.c", "-o", "spare.so"]).current_dir(scene.path(""));
    assert!(cc.status().unwrap().success());
    let what = scene.braked(&ring(), FREE);
    let mut command = scene.command(&format!("run --out out {OPTIONS} {what}"));
    command.env("LD_PRELOAD", scene.path("spare.so"));
    let mut run = Run::start(&scene, command).with_state_in("out");
    run.until_saved(FREE);
    scene.release();
    run.wait().right(&ring());
    assert!(scene.files("out").keys().any(|name| name.ends_with(".manifest")));
    scene.ledgerline(&format!("run --out out {OPTIONS} --stall-timeout 2 {what}")).right(&ring());
    assert!(!scene.path("out/.ledgerline-state").exists());
}

#[test]
fn a_sequential_run_holds_its_folder_while_its_program_loads() {
    let scene = Scene::new();
    scene.script("model", "mkdir loading\nwhile test -d loading; do sleep 0.05; done\nexec ./program sum");
    let run = scene.start("--sequential", "./model");
    wait_for("the program", || scene.path("loading").exists().then_some(()));
    scene.run("--state other", "./program random 7").says(2, &["another run"]);
    fs::remove_dir(scene.path("loading")).unwrap();
    assert_eq!(run.wait().complete().report["provenance"]["command"][0], "./model");
}

#[test]
fn earlier_results_outlast_a_sequential_run_that_fails_after_its_first_flows() {
    let spin_up = "./program notes first.txt; ./program notes second.txt; cat out/second.txt";
    let ends = [
        "./program bad-task error",
        "./program bad-task error | cat",
        "./program bad-task segfault | cat; ./program notes third.txt",
        "./program fails-after-its-flow | cat",
        "./program fails-before-its-flow | cat",
        "exit 1",
        "touch stuck; sleep 1000",
    ];
    for end in ends {
        let scene = Scene::new();
        scene.run("--sequential", "./program notes old.txt").complete();
        scene.script("model", &format!("{spin_up}; {end}"));
        let run = scene.start("--sequential", "./model");
        if end.contains("stuck") {
            wait_for("the flows", || scene.path("stuck").exists().then_some(()));
            signal(run.pid(), libc::SIGKILL);
            let killed = run.wait();
            assert!(killed.tiles.is_none() && killed.report.is_null());
            scene.run("--sequential", "./program bad-task error").failed(1, &[]);
        } else {
            run.wait().failed(1, &[]);
        }
        scene.ledgerline("verify out/ledgerline-previous ./program notes old.txt").says(0, &[]);
        let notes = || Vec::from_iter(scene.files("out").into_keys().filter(|name| name.ends_with(".txt")));
        assert_eq!(notes(), ["ledgerline-previous/old.txt"]);

        scene.script("model", &format!("{spin_up}; ./program notes new.txt"));
        scene.run("--sequential", "./model").complete();
        assert_eq!(notes(), ["new.txt"]);
    }
}

#[test]
fn a_users_file_comes_back_if_the_flow_after_the_one_that_replaced_it_fails() {
    let scene = Scene::new();
    fs::create_dir(scene.path("out")).and_then(|()| fs::write(scene.path("out/state.txt"), "mine")).unwrap();
    scene.script("model", "./program notes state.txt; ./program bad-task error");
    scene.run("--sequential", "./model").failed(1, &[]);
    assert_eq!(Vec::from_iter(scene.files("out").into_keys()), ["report.json", "state.txt"]);
    assert_eq!(fs::read(scene.path("out/state.txt")).unwrap(), b"mine");
}

#[test]
fn a_sequential_run_that_is_stopped_after_a_flow_is_not_complete() {
    let scene = Scene::new();
    scene.script("model", "./program notes first.txt; sleep 1000");
    scene.run("--sequential --time-limit 2", "./model").failed(1, &["--time-limit"]);
    assert_eq!(scene.names("out"), ["report.json"]);
}

#[test]
fn a_flows_file_that_has_been_edited_outlasts_the_next_flow() {
    let scene = Scene::new();
    scene.script("model", "./program notes a.txt b.txt; echo mine >out/a.txt; ./program notes c.txt");
    scene.run("--sequential", "./model").complete();
    assert_eq!(scene.names("out"), ["a.txt", "c.txt", "report.json", "tiles.jsonl"]);
}

#[test]
fn a_wrapper_may_probe_before_its_last_flow_and_use_the_command_after_it() {
    let scene = Scene::new();
    let status = format!("{} status --state absent || true", support::COMMAND);
    scene.script("model", &format!("./program fails-before-its-flow || ./program sum; {status}"));
    scene.run("--sequential", "./model").complete();
}

#[test]
fn a_wrapper_that_reports_a_failure_after_its_flow_leaves_no_results() {
    let scene = Scene::new();
    scene.script("model", "bash -c 'set -e -o pipefail; ./program sum; ./absent | cat; echo done'");
    assert!(scene.run("--sequential", "./model").tiles.is_none());
}
