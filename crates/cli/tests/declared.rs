//! A run's inputs are what its command declares, and a user's program goes on from its saves only when told to.

mod support;

use std::fs;
use std::os::unix::fs::symlink;

use support::{Ended, List, Run, Scene, signal};

const OPTIONS: &str = "--nodes 2 --save-every 0.1";
const MODES: [&str; 2] = ["--sequential", "--nodes 2"];
const FREE: u64 = 20;

fn ring() -> List {
    List::ring(2, 64, 500)
}

fn with_files(files: &[&str]) -> Scene {
    let scene = Scene::new();
    for file in files.iter().map(|file| scene.path(file)) {
        fs::create_dir_all(file.parent().unwrap()).and_then(|()| fs::write(file, "1\n")).unwrap();
    }
    scene
}

/// `./model` runs `prelude` and then a braked list.
fn braked(prelude: &str, files: &[&str]) -> Scene {
    let scene = with_files(files);
    scene.model("model", &ring(), FREE, prelude);
    scene
}

/// `./model` runs `prelude` and then a short flow.
fn quick(prelude: &str, files: &[&str]) -> Scene {
    let scene = with_files(files);
    scene.script("model", &format!("{prelude}\nexec ./program sum"));
    scene
}

fn kill_after_a_save(mut run: Run) {
    run.until_saved(FREE);
    signal(run.pid(), libc::SIGKILL);
    run.wait();
}

fn kill(scene: &Scene, what: &str) {
    kill_after_a_save(
        Run::start(scene, scene.command(&format!("run --out out {OPTIONS} {what}"))).with_state_in("out"),
    );
}

fn release(scene: &Scene) {
    fs::remove_dir(scene.path("model.d/brake")).unwrap();
}

#[track_caller]
fn went_on(ended: Ended) -> Ended {
    let ended = ended.right(&ring());
    assert!(ended.count("tasks_executed") <= ring().tasks() - FREE);
    ended
}

#[test]
fn a_program_with_saves_is_refused_until_it_is_told_what_to_do_with_them() {
    let scene = braked("", &[]);
    kill(&scene, "--resume ./model");
    release(&scene);
    let before = scene.files("out").into_iter().filter(|(name, _)| name.contains("/run-"));
    scene.run(OPTIONS, "./model").says(2, &["holds this command's saves", "--resume", "--fresh"]);
    assert!(before.eq(scene.files("out").into_iter().filter(|(name, _)| name.contains("/run-"))));
    went_on(scene.run(OPTIONS, "--resume ./model"));
    scene.run(OPTIONS, "--resume ./model").exact(&ring());
}

#[test]
fn resume_vouches_for_no_input() {
    let edits = [("a", "2"), ("b", "2"), ("c", "2"), ("d/deep/e", "2"), ("d/new", ""), ("f/g", "2"), ("h/i", "2")];
    let scene = braked("", &["a", "b", "c", "d/deep/e", "f/g", "h/i", "copy/a"]);
    let (options, what) = (format!("{OPTIONS} --resume --input c --input h"), "./model a --b=b d f=f");
    kill_after_a_save(scene.start(&options, what));
    release(&scene);
    for (file, text) in edits {
        let before = fs::read(scene.path(file));
        fs::write(scene.path(file), text).unwrap();
        scene.start(&options, what).wait().says(2, &["another input"]);
        before.map_or_else(|_| fs::remove_file(scene.path(file)), |bytes| fs::write(scene.path(file), bytes)).unwrap();
    }
    fs::create_dir(scene.path("d/empty")).unwrap();
    scene.start(&options, what).wait().says(2, &["another input"]);
    fs::remove_dir(scene.path("d/empty")).unwrap();
    // The program may read what lies beside an input.
    scene.start(&options, "./model copy/a --b=b d f=f").wait().says(2, &["other arguments"]);
    went_on(scene.start(&options, what).wait());
}

#[test]
fn resume_vouches_for_no_named_variable() {
    let scene = braked("", &[]);
    let start = |storm: Option<&str>, other: &str| {
        let mut command = scene.command(&format!("run --out out --state state {OPTIONS} --resume --env STORM ./model"));
        command.envs(storm.map(|storm| ("STORM", storm))).env("OTHER", other);
        Run::start(&scene, command)
    };
    kill_after_a_save(start(Some(""), "1"));
    release(&scene);
    for storm in [None, Some("b")] {
        start(storm, "1").wait().says(2, &["--env", "--fresh"]);
    }
    went_on(start(Some(""), "2").wait());
}

#[test]
fn any_change_of_an_input_fails_the_run_whoever_makes_it() {
    let changes = [
        ("--rates=data/a", "echo 2 >data/a", "data/a changed"),
        ("data", "echo 2 >data/deep/b", "data/deep/b changed"),
        ("--from=data", "touch data/deep/c", "data/deep/c appeared"),
        ("data", "rm -f data/a", "data/a was removed"),
        ("data", "touch data/deep/c; rm -f data/deep/c", "data/deep"),
        ("data", "echo 2 >far/d", "data/link/d changed"),
        ("data", "echo 2 >late", "data/broken appeared"),
    ];
    for mode in ["--sequential", "--nodes 1"] {
        for (argument, change, said) in changes {
            let scene = quick(change, &["data/a", "data/deep/b", "far/d"]);
            symlink("../far", scene.path("data/link")).unwrap();
            symlink("../late", scene.path("data/broken")).unwrap();
            scene.run(mode, &format!("./model {argument}")).failed(1, &[said, "--output"]);
        }
    }
    let scene = with_files(&["rate"]);
    scene.script("model", "./program sum\necho 2 >rate");
    scene.run("--sequential", "./model rate").failed(1, &["rate changed"]);
}

#[test]
fn a_new_link_or_mode_is_no_change_unless_the_bytes_differ() {
    let in_place = "cp -p data/a before; echo 2 >data/a; touch -r before data/a";
    for mode in ["--sequential", "--nodes 1"] {
        for argument in ["data", "data/a"] {
            let run = |prelude: &str| quick(prelude, &["data/a"]).run(mode, &format!("./model {argument}"));
            for access in ["cp -al data staged", "chmod -R o-r data"] {
                run(access).complete();
                run(&format!("{in_place}; {access}")).failed(1, &["data/a changed"]);
            }
            run(&format!("{in_place}; cp -p before data/a")).failed(1, &["data/a changed"]);
        }
    }
}

#[test]
fn outputs_are_no_inputs_whether_or_not_they_exist() {
    let prelude = "mkdir -p logs data/new; for it in summary logs/run data/log data/new/log; do echo $$ >>$it; done";
    let outputs = "--output summary --output ./logs/ --output logs/run --output data/log --output data/new/log";
    let what = "./model --to=summary logs logs/run data";
    for before in [&["data/a"][..], &["data/a", "summary", "logs/run", "data/log"]] {
        let scene = braked(prelude, before);
        (0..2).for_each(|_| kill(&scene, &format!("--resume {outputs} {what}")));
        release(&scene);
        let ended = went_on(scene.run(OPTIONS, &format!("--resume {outputs} {what}")));
        assert_eq!(ended.report["provenance"]["inputs"].as_array().unwrap().len(), 1);
        scene.run("--sequential", &format!("{outputs} {what}")).complete();
        for outputs in ["", outputs] {
            scene.ledgerline(&format!("verify {outputs} out {what}")).says(0, &[]);
        }
    }
    quick("", &["a"]).run("--input a --output a", "./model").says(2, &["is also written"]);
}

#[test]
fn an_output_folder_hides_no_input() {
    let run = |prelude, options| quick(prelude, &["data/a"]).run(options, "./model data/a --scratch .");
    run("touch scratch", "--sequential --output .").complete();
    run("echo 2 >data/a", "--sequential --output .").failed(1, &["data/a changed"]);
    run("echo 2 >data/a", "--sequential --output . --output data/a").complete();
    run("echo 2 >data/a", "--sequential --output . --output data").failed(1, &["data/a changed"]);
}

#[test]
fn a_link_in_an_input_folder_may_lead_to_an_output_that_is_yet_to_come() {
    let scene = quick("echo 2 >log", &["data/a"]);
    symlink("../log", scene.path("data/latest")).unwrap();
    scene.run("--sequential --output log", "./model data").complete();
}

#[test]
fn a_folder_may_hold_the_runs_own_results_and_state() {
    for mode in MODES {
        let scene = quick("mkdir -p __pycache__", &["a"]);
        for _ in 0..2 {
            scene.run(&format!("{mode} --state state"), "./model . out").complete();
            scene.ledgerline("verify out ./model . out").says(0, &[]);
        }
    }
}

#[test]
fn verify_holds_a_folder_to_its_contents() {
    let scene = quick("test ! -e spoil || echo 2 >data/a", &["data/a", "copy/a", "renamed/b", "more/a", "more/b"]);
    scene.run("--nodes 2", "./model data").complete();
    let verify = |folder: &str| scene.ledgerline(&format!("verify out ./model {folder}"));
    verify("copy/").says(0, &["verified"]);
    for folder in ["renamed", "more"] {
        verify(folder).says(1, &["another hash"]);
    }
    fs::write(scene.path("spoil"), "").unwrap();
    verify("data").says(1, &["nothing is verified", "data/a changed"]);
    fs::remove_file(scene.path("spoil")).unwrap();
    verify("data").says(1, &["another hash"]);
}

#[test]
fn verify_tells_inputs_of_one_name_apart() {
    let scene = quick("for it; do cat ${it#*=}; done", &["dem", "old/dem"]);
    fs::write(scene.path("dem"), "2").unwrap();
    for what in ["--new=dem old/dem", "--old=old/dem dem", "--new=dem --old=old/dem", "--old=old/dem --new=dem"] {
        scene.run("--sequential", &format!("./model {what}")).complete();
        scene.ledgerline(&format!("verify --recompute out ./model {what}")).says(0, &[]);
        let swapped = what.replace("old/dem", "@").replace("dem", "old/dem").replace('@', "dem");
        scene.ledgerline(&format!("verify out ./model {swapped}")).says(1, &["another hash"]);
    }
}

#[test]
fn a_url_is_refused_wherever_a_local_path_is_wanted() {
    let scene = quick("", &[]);
    let commands = [
        "run --out s3://flood/1 ./model",
        "run --out out --state gs://flood/1 ./model",
        "run --out out --input https://flood/1 ./model",
        "verify s3://flood/1 ./model",
        "status --state s3://flood/1",
    ];
    for command in commands {
        scene.ledgerline(command).says(2, &["://flood/1", "it is a URL"]);
    }
    assert_eq!(scene.names(""), ["model", "program"]);
    scene.run("--sequential", "./model s3://flood/1").complete();
}

/// The host cuts lines at 64 KiB, and the mark lies across the cut.
#[test]
fn a_restarted_nodes_mark_is_not_shown_after_a_long_unfinished_line() {
    for width in [65_510, 65_520, 65_536, 65_550] {
        let scene = braked(&format!("printf %{width}s ."), &[]);
        kill(&scene, "./model");
        release(&scene);
        let output = went_on(scene.run(OPTIONS, "--resume ./model")).output;
        // A slow run reports its progress on standard error, which lands in the middle of the unfinished line here.
        let shown = String::from_iter(output.split_inclusive('\n').flat_map(|line| line.split("running: ").next()));
        assert!(!output.contains('\0') && shown.contains(&(" ".repeat(width - 1) + ".")), "at a width of {width}");
    }
}
