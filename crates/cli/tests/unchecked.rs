//! What has not been checked does not pass: not in `verify`, not as a flood's kept state, and not as an option.

mod support;

use std::fs;

use support::{COMMAND, Run, Scene, signal};

const BASIN: &str = "terrain = { seed = 1, rows = 40, cols = 60, cell_m = 30 }\nrain_mm_h = [[0, 50]]\n";

#[test]
fn verify_holds_each_argument_and_input_to_its_place() {
    let scene = Scene::new();
    scene.script("model", "exec ./program sum");
    for (name, text) in [("a", "1"), ("b", "2"), ("rate", "3"), ("copy-of-a", "1")] {
        fs::write(scene.path(name), text).unwrap();
    }
    scene.run("--nodes 2 --input rate", "./model a --second=b 2").complete();
    let verify = |args: &str| scene.ledgerline(&format!("verify out ./model {args}"));
    for args in ["a --second=b 2", "copy-of-a --second=./b 2"] {
        verify(args).says(0, &["verified"]);
    }
    for args in ["b --second=a 2", "a --second=a 2", "a --second=b 5", "a --third=b 2", "a --second=b"] {
        verify(args).says(1, &["is not this program's result"]);
    }
    fs::write(scene.path("rate"), "4").unwrap();
    verify("a --second=b 2").says(1, &["rate is not an input"]);
    fs::remove_file(scene.path("rate")).unwrap();
    verify("a --second=b 2").says(1, &["partly verified", "not checked: the input"]);
}

#[test]
fn an_edited_program_passes_only_if_it_is_recomputed() {
    let scene = Scene::new();
    scene.script("model", "exec ./program sum");
    scene.run("--nodes 2", "./model").complete();
    scene.script("model", "# A comment.\nexec ./program sum");
    scene.ledgerline("verify out ./model").says(1, &["partly verified", "not checked: whether the changes"]);
    scene.ledgerline("verify --recompute out ./model").says(0, &["verified"]);
}

fn day(scene: &Scene, out: &str, keys: &str) -> support::Ended {
    fs::write(scene.path("day.toml"), format!("{BASIN}{keys}")).unwrap();
    scene.ledgerline(&format!("run --nodes 2 --out {out} flood day.toml"))
}

fn first_day() -> Scene {
    let scene = Scene::new();
    day(&scene, "out", "duration_s = 100\nkeep_state = true").says(0, &[]);
    scene
}

#[test]
fn a_damaged_report_does_not_switch_off_the_check_of_the_files() {
    let scene = first_day();
    let report = fs::read_to_string(scene.path("out/report.json")).unwrap();
    fs::write(scene.path("out/report.json"), report.replace("checksums", "checksumr")).unwrap();
    scene.ledgerline("verify out flood day.toml").says(1, &["report.json has other bytes"]);
}

#[test]
fn recomputing_compares_the_programs_fields() {
    let scene = first_day();
    let mut report = ledgerline_results::Report::read(&scene.path("out")).unwrap().extra;
    let (field, _) = report.iter_mut().find(|(_, value)| value.is_number()).unwrap();
    let mut json: serde_json::Value = serde_json::from_slice(&scene.files("out")["report.json"]).unwrap();
    json[field] = 923.5.into();
    fs::write(scene.path("out/report.json"), json.to_string()).unwrap();
    scene.ledgerline("verify --recompute out flood day.toml").says(1, &[field, "923.5"]);
}

#[test]
fn a_flood_that_was_continued_in_place_is_partly_verified() {
    let scene = first_day();
    day(&scene, "out", "duration_s = 200\nkeep_state = true\ncontinue_from = 'out'").says(0, &[]);
    scene.ledgerline("verify out flood day.toml").says(1, &["partly verified", "checksums match", "replaced"]);
}

#[test]
fn a_state_that_no_complete_report_lists_is_refused() {
    let next = "duration_s = 300\ncontinue_from = 'out'";
    let scene = first_day();
    day(&scene, "out", "duration_s = 200\ncontinue_from = 'out'").says(0, &[]);
    day(&scene, "next", next).says(2, &["continue_from", "an earlier run's"]);

    let scene = first_day();
    fs::write(scene.path("out/report.json"), "{}").unwrap();
    day(&scene, "next", next).says(2, &["continue_from", "report.json"]);
    fs::remove_file(scene.path("out/report.json")).unwrap();
    day(&scene, "next", next).says(2, &["continue_from", "report.json"]);
}

#[test]
fn a_flood_continues_in_place_after_another_command_has_failed_there() {
    let (scene, right) = (first_day(), first_day());
    let next = "duration_s = 200\ncontinue_from = 'out'";
    day(&right, "out", next).says(0, &[]);
    scene.run("", "./program bad-task error").failed(1, &[]);
    let before = scene.files("out");
    day(&scene, "out", "duration_s = 'soon'").says(2, &[]);
    assert!(scene.files("out") == before);
    day(&scene, "out", next).says(0, &[]);
    assert!(fs::read(scene.path("out/depth.tif")).unwrap() == fs::read(right.path("out/depth.tif")).unwrap());
}

/// The list is a pipe, so the check waits.
#[test]
fn a_command_that_is_stopped_in_its_check_leaves_the_earlier_results_aside() {
    let scene = first_day();
    scene.run("", "./program bad-task error").failed(1, &[]);
    let before = scene.files("out");
    assert!(std::process::Command::new("mkfifo").arg(scene.path("list")).status().unwrap().success());
    let run = Run::start(&scene, scene.command("run --out out tasks list"));
    let _list = fs::File::options().write(true).open(scene.path("list")).unwrap();
    signal(run.pid(), libc::SIGTERM);
    run.wait().says(1, &["before the run started"]);
    assert!(scene.files("out") == before);
}

#[test]
fn a_flood_that_was_stopped_while_it_continued_in_place_goes_on_under_another_build_of_its_solver() {
    let scene = first_day();
    fs::write(scene.path("day.toml"), format!("{BASIN}duration_s = 3e7\ncontinue_from = 'out'")).unwrap();
    let mut run = scene.start("--nodes 2 --save-every 0.1", "flood day.toml");
    run.until_saved(1);
    signal(run.pid(), libc::SIGTERM);
    run.wait();
    // A process of its own writes the copy, so that no other test's child can inherit it while it is open.
    let rebuild = format!("cp '{COMMAND}' rebuilt && echo >>rebuilt && exec ./rebuilt \"$@\"");
    let mut command = std::process::Command::new("sh");
    command.current_dir(scene.path("")).args(["-c", &rebuild, "sh"]);
    command.args("run --out out --state state --nodes 2 --time-limit 1 flood day.toml".split(' '));
    Run::start(&scene, command).wait().says(1, &["going on from the saves"]);
}

#[test]
fn an_option_of_ours_after_the_program_is_refused_unless_two_dashes_end_ours() {
    let scene = Scene::new();
    scene.script("model", "exec ./program sum");
    for what in ["./model --copies 3", "./program sum --nodes=3", "./model --fresh", "--copies 2 ./model --copies 3"] {
        scene.run("--sequential", what).says(2, &["goes before", "put -- before"]);
    }
    scene.run("--sequential", "-- ./model --copies 3 --recompute").complete();
    scene.ledgerline("verify out ./model --copies 3 --recompute").says(2, &["--recompute goes before"]);
    scene.ledgerline("verify out -- ./model --copies 3 --recompute").says(0, &[]);
}

#[test]
fn a_terrain_that_changed_under_water_exits_with_2() {
    let scene = Scene::new();
    let run = |mode: &str, out: &str, height: u32, keys: &str| {
        let cells = format!("{}\n", format!("{height} ").repeat(20)).repeat(20);
        fs::write(scene.path("dem.asc"), format!("ncols 20\nnrows 20\nxllcorner 0\nyllcorner 0\ncellsize 5\n{cells}"))
            .unwrap();
        let basin = "terrain = 'dem.asc'\nedges = 'closed'\ninflow = [{ x = 52, y = 52, m3_s = 50 }]";
        fs::write(scene.path("day.toml"), format!("{basin}\n{keys}")).unwrap();
        scene.command(&format!("run {mode} --out {out} flood day.toml")).output().unwrap()
    };
    assert!(run("--nodes 2", "first", 10, "duration_s = 100\nkeep_state = true").status.success());
    for mode in ["--nodes 2", "--sequential"] {
        let next = run(mode, "next", 11, "duration_s = 200\ncontinue_from = 'first'");
        assert!(String::from_utf8_lossy(&next.stderr).contains("the terrain has changed"));
        assert_eq!(next.status.code(), Some(2), "{mode}");
    }
}
