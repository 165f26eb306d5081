//! A run goes on only from saves that are known to be its own, and ordinary programs still go on.

mod support;

use std::fs;
use std::os::unix::fs::symlink;
use std::time::{Duration, SystemTime};

use support::{Ended, List, Run, Scene, signal};

const OPTIONS: &str = "--nodes 2 --save-every 0.1";
const FREE: u64 = 20;

fn ring() -> List {
    List::ring(2, 64, 500)
}

/// `./model` runs `prelude` and then a braked list.
fn scene(prelude: &str, files: &[&str]) -> Scene {
    let scene = Scene::new();
    scene.model("model", &ring(), FREE, prelude);
    for file in files {
        fs::create_dir_all(scene.path(file).parent().unwrap())
            .and_then(|()| fs::write(scene.path(file), "1\n"))
            .unwrap();
    }
    scene
}

fn start<'a>(scene: &'a Scene, what: &str) -> Run<'a> {
    let mut run = Run::start(scene, scene.command(&format!("run --out out {OPTIONS} {what}"))).with_state_in("out");
    run.until_saved(FREE);
    run
}

fn end(run: Run, by: i32) -> Ended {
    signal(run.pid(), by);
    run.wait()
}

fn kill(scene: &Scene, what: &str) {
    end(start(scene, what), libc::SIGKILL);
}

fn stop(scene: &Scene, what: &str) -> Ended {
    end(start(scene, what), libc::SIGTERM)
}

fn release(scene: &Scene) {
    fs::remove_dir(scene.path("model.d/brake")).unwrap();
}

/// The command is refused, and the saves are still there for one that insists.
#[track_caller]
fn is_refused(scene: &Scene, what: &str, why: &str) {
    release(scene);
    scene.run(OPTIONS, what).says(2, &[why, "--resume"]);
    went_on(scene.run(&format!("{OPTIONS} --resume"), what));
}

#[track_caller]
fn went_on(ended: Ended) -> Ended {
    let ended = ended.right(&ring());
    assert!(ended.count("tasks_executed") <= ring().tasks() - FREE);
    ended
}

#[test]
fn an_equal_file_in_another_place_is_another_argument() {
    let scene = scene("", &["north/case.ini", "south/case.ini"]);
    kill(&scene, "./model north/case.ini");
    is_refused(&scene, "./model south/case.ini", "north/case.ini in place of");
}

#[test]
fn another_working_folder_is_refused() {
    let scene = scene("", &["other/rate"]);
    kill(&scene, "./model");
    release(&scene);
    let mut command = scene.command(&format!("run --out ../out {OPTIONS} ../model"));
    command.current_dir(scene.path("other"));
    Run::start(&scene, command).wait().says(2, &["working folder"]);
}

#[test]
fn a_file_that_is_gone_is_refused_until_it_is_put_back() {
    let scene = scene("cat rate || true", &["rate"]);
    kill(&scene, "./model");
    fs::remove_file(scene.path("rate")).unwrap();
    release(&scene);
    scene.run(OPTIONS, "./model").says(2, &["rate has changed"]);
    fs::write(scene.path("rate"), "1\n").unwrap();
    went_on(scene.run(OPTIONS, "./model"));
}

#[test]
fn a_link_that_is_turned_is_refused() {
    for (wet, dry, read) in [("wet/rate", "dry/rate", "now"), ("wet", "dry", "now/rate")] {
        let scene = scene(&format!("cat {read}"), &["wet/rate", "dry/rate"]);
        symlink(wet, scene.path("now")).unwrap();
        kill(&scene, "./model");
        fs::remove_file(scene.path("now")).and_then(|()| symlink(dry, scene.path("now"))).unwrap();
        is_refused(&scene, "./model", "now has changed");
    }
}

#[test]
fn a_file_counts_though_it_is_only_opened_dated_ahead_or_behind_many_others() {
    let scene = scene("exec 7<>data/rain/rate", &["data/rain/rate"]);
    (0..10_000).for_each(|number| fs::write(scene.path(&format!("gauge-{number}")), "").unwrap());
    let ahead = SystemTime::now() + Duration::from_secs(3600);
    let date = || fs::File::open(scene.path("data/rain/rate")).unwrap().set_modified(ahead).unwrap();
    date();
    kill(&scene, "./model");
    fs::write(scene.path("data/rain/rate"), "2\n").unwrap();
    date();
    is_refused(&scene, "./model", "rate has changed");
}

#[test]
fn more_reads_than_the_kernel_queues_stop_no_resume_and_all_count() {
    let scene = scene("for day in $(seq 0 9); do head -qc1 rain/$day-* >/dev/null; sleep 0.2; done", &["rain/9-last"]);
    for number in 0..8000 {
        let file = fs::File::create(scene.path(&format!("rain/{}-{number}", number % 10))).unwrap();
        file.set_len(1 << 20).unwrap();
    }
    for _ in 0..2 {
        stop(&scene, "./model").failed(1, &["stopped by"]);
    }
    fs::write(scene.path("rain/9-last"), "22\n").unwrap();
    scene.run(OPTIONS, "./model").says(2, &["9-last has changed"]);
}

#[test]
fn a_modules_source_counts_when_only_its_compiled_form_is_read() {
    let cached = "lib/__pycache__/physics.cpython-311.pyc";
    let scene = scene(&format!("cat {cached}"), &[cached, "lib/physics.py"]);
    kill(&scene, "./model");
    fs::write(scene.path("lib/physics.py"), "22\n").unwrap();
    is_refused(&scene, "./model", "physics.py has changed");
}

#[test]
fn a_file_elsewhere_counts_if_a_script_has_its_path() {
    let elsewhere = tempfile::NamedTempFile::new().unwrap();
    let scene = scene(&format!("cat {}", elsewhere.path().display()), &[]);
    fs::write(scene.path("case.py"), format!("open('{}')", elsewhere.path().display())).unwrap();
    kill(&scene, "./model case.py");
    fs::write(&elsewhere, "2").unwrap();
    is_refused(&scene, "./model case.py", "has changed");
}

#[test]
fn lost_notes_and_a_watch_that_was_cut_short_are_refused() {
    let lost = scene("", &[]);
    kill(&lost, "./model");
    let notes = lost.files("out").into_keys().find(|name| name.ends_with("/reads")).unwrap();
    fs::remove_file(lost.path("out").join(notes)).unwrap();
    is_refused(&lost, "./model", "lost");

    let crowded = scene("", &[]);
    (0..5000).for_each(|number| fs::create_dir(crowded.path(&number.to_string())).unwrap());
    kill(&crowded, "./model");
    is_refused(&crowded, "./model", "over 5000 folders");
}

#[test]
fn a_file_after_an_equals_sign_is_an_input() {
    let scene = scene("cat ${1#*=}", &["rates"]);
    let run = start(&scene, "./model --rates=rates");
    fs::write(scene.path("rates"), "22\n").unwrap();
    release(&scene);
    run.wait().failed(1, &["rates changed"]);
    scene.run(OPTIONS, "./model --rates=rates").says(2, &["rates has changed"]);
    let ended = scene.run("--sequential", "./model --rates=rates").complete();
    assert!(ended.report["provenance"]["inputs"][0]["path"].as_str().unwrap().ends_with("/rates"));

    scene.script("spoiler", "cat rates\necho 3 >rates\nexec ./program sum");
    scene.run("--sequential", "./spoiler --rates=rates").failed(1, &["rates changed"]);
}

#[test]
fn verify_tells_inputs_of_one_name_apart() {
    let scene = scene("", &["dem", "old/dem"]);
    scene.script("model", "for it; do cat ${it#*=}; done\nexec ./program sum");
    fs::write(scene.path("dem"), "2").unwrap();
    for what in ["--new=dem old/dem", "--old=old/dem dem", "--new=dem --old=old/dem", "--old=old/dem --new=dem"] {
        scene.run("--sequential", &format!("./model {what}")).complete();
        scene.ledgerline(&format!("verify --recompute out ./model {what}")).says(0, &[]);
        let swapped = what.replace("old/dem", "@").replace("dem", "old/dem").replace('@', "dem");
        scene.ledgerline(&format!("verify out ./model {swapped}")).says(1, &["another hash"]);
    }
}

#[test]
fn a_program_that_writes_logs_and_files_of_its_own_runs_again_and_goes_on() {
    let prelude = "echo a >${1#*=}\nexec 7>>${2#*=}\necho b >&7\necho c >>log\ncat log ${1#*=}\n\
                   echo d >tmp.$$\ncat tmp.$$\nrm tmp.$$\necho e >new.$$\nmv new.$$ ${3#*=}";
    let what = "./model --out=summary --log=appended --last=replaced";
    for before in [&[][..], &["summary", "appended", "replaced", "log"]] {
        let scene = scene(prelude, before);
        (0..2).for_each(|_| kill(&scene, what));
        release(&scene);
        let ended = went_on(scene.run(OPTIONS, what));
        assert_eq!(ended.report["provenance"]["inputs"], serde_json::json!([]));
        scene.run("--sequential", what).complete();
        scene.ledgerline(&format!("verify out {what}")).says(0, &[]);
    }
}

/// Runs `./model`, which does `read` once somebody else has written `rain`, up to a save.
fn start_with_arrival<'a>(scene: &'a Scene, read: &str) -> Run<'a> {
    scene.model("model", &ring(), FREE, &format!("mkdir -p waits; until test -d ready; do sleep 0.05; done; {read}"));
    let (waits, rain, ready) = (scene.path("waits"), scene.path("rain"), scene.path("ready"));
    let feeder = std::thread::spawn(move || {
        support::wait_for("the program", || waits.exists().then_some(()));
        fs::write(rain, "1").and_then(|()| fs::create_dir(ready)).unwrap();
    });
    let run = start(scene, "./model");
    feeder.join().unwrap();
    run
}

#[test]
fn a_file_that_somebody_else_writes_during_the_run_counts_once_the_program_reads_it() {
    for (read, changes) in [("cat rain", false), ("cat rain", true), ("cat 0<>rain", false), ("cat 0<>rain", true)] {
        let scene = Scene::new();
        end(start_with_arrival(&scene, read), libc::SIGKILL);
        if changes {
            fs::write(scene.path("rain"), "22").unwrap();
            is_refused(&scene, "./model", "rain has changed");
        } else {
            release(&scene);
            went_on(scene.run(OPTIONS, "./model"));
        }
    }
}

#[test]
fn a_file_that_arrived_counts_by_its_bytes_only_if_it_was_left_alone_during_the_run() {
    for (during, after) in [(None, "2"), (Some("22"), "22"), (Some("22"), "1")] {
        let scene = Scene::new();
        let run = start_with_arrival(&scene, "cat rain");
        during.inspect(|text| fs::write(scene.path("rain"), text).unwrap());
        end(run, libc::SIGTERM);
        fs::write(scene.path("rain"), after).unwrap();
        is_refused(&scene, "./model", "rain has changed");
    }
}

/// Fortran opens a file for update whichever it means, so this is all that is seen of a program that keeps a database.
#[test]
fn a_file_of_the_programs_own_counts_if_it_is_edited_during_a_later_command() {
    let scene = scene("flock . sh -c 'test -f rate || echo 1 >rate'; cat 0<>rate", &[]);
    stop(&scene, "./model");
    let run = start(&scene, "./model");
    fs::write(scene.path("rate"), "22").unwrap();
    end(run, libc::SIGTERM);
    is_refused(&scene, "./model", "rate has changed");
}

#[test]
fn a_file_counts_among_another_runs_partial_or_earlier_results() {
    for file in
        ["spinup/ledgerline-partial/frame", "spinup/ledgerline-previous/frame", "out/ledgerline-partial-1/frame"]
    {
        let scene = scene(&format!("cat {file}"), &[file]);
        kill(&scene, "./model");
        fs::write(scene.path(file), "22").unwrap();
        is_refused(&scene, "./model", "frame has changed");
    }
}

#[test]
fn a_log_that_a_plain_argument_names_stops_no_resume() {
    for prelude in ["echo $$ >>$2", "echo $$ >$2"] {
        let (scene, what) = (scene(prelude, &["rain"]), "./model --log run.log rain");
        (0..2).for_each(|_| kill(&scene, what));
        release(&scene);
        let ended = went_on(scene.run(OPTIONS, what));
        assert_eq!(ended.report["provenance"]["inputs"].as_array().unwrap().len(), 1);
        scene.ledgerline(&format!("verify out {what}")).says(0, &[]);
    }
}

#[test]
fn a_plain_argument_that_the_program_made_is_an_input_if_it_reads_it() {
    for by in [libc::SIGTERM, libc::SIGKILL] {
        let (scene, what) = (scene("flock . sh -c \"test -f $1 || echo 1 >$1\"; cat $1", &[]), "./model rates");
        end(start(&scene, what), by);
        release(&scene);
        fs::write(scene.path("rates"), "22").unwrap();
        assert_eq!(scene.run(OPTIONS, what).right(&ring()).count("tasks_executed"), ring().tasks());
    }
}

/// Both nodes look before either writes. So the command that makes the file never reads it, and any later one does.
const KEEPS_ITS_RATE: &str = "if test -f $1; then cat $1; else mkdir -p .came/$$\n\
                              until test $(ls .came | wc -l) = 2; do sleep 0.05; done; echo 1 >$1; fi";

#[test]
fn a_file_that_the_program_has_only_written_counts_as_it_was_left() {
    assert!(is_change_elsewhere_refused(&format!("set rate; {KEEPS_ITS_RATE}"), None, libc::SIGTERM));
}

#[test]
fn a_plain_argument_that_the_program_made_is_an_input_once_it_is_edited() {
    let (scene, what) = (scene(KEEPS_ITS_RATE, &[]), "./model rate");
    stop(&scene, what);
    release(&scene);
    fs::write(scene.path("rate"), "22").unwrap();
    assert_eq!(scene.run(OPTIONS, what).right(&ring()).count("tasks_executed"), ring().tasks());
    fs::write(scene.path("rate"), "333").unwrap();
    scene.ledgerline(&format!("verify out {what}")).says(1, &["rate"]);
}

#[test]
fn a_fresh_start_goes_on_although_the_run_before_made_its_argument() {
    for prelude in [KEEPS_ITS_RATE, "echo $$ >>$1"] {
        let scene = scene(prelude, &[]);
        stop(&scene, "./model rate");
        // It has the earlier run's count of saved tasks.
        fs::remove_file(scene.path("out/.ledgerline-state/status.json")).unwrap();
        stop(&scene, "--fresh ./model rate");
        release(&scene);
        went_on(scene.run(OPTIONS, "./model rate"));
    }
}

#[test]
fn a_database_that_a_plain_argument_names_stops_no_resume_if_it_is_as_it_was_left() {
    let (scene, what) = (scene("cat 0<>$1; echo $$ >>$1; cat $1", &[]), "./model runs.db");
    stop(&scene, what);
    release(&scene);
    went_on(scene.run(OPTIONS, what));
}

/// Kills a run whose log is a plain argument, and is opened for update as Fortran does.
fn killed_with_a_log() -> Scene {
    let scene = scene("echo $$ >>$1; cat 0<>$1", &[]);
    kill(&scene, "./model log");
    release(&scene);
    scene
}

#[test]
fn a_log_that_a_plain_argument_names_and_that_is_read_stops_no_resume_that_insists() {
    went_on(killed_with_a_log().run(&format!("{OPTIONS} --resume"), "./model log"));
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_log_that_a_plain_argument_names_and_that_is_read_stops_no_resume_after_a_kill() {
    let ended = killed_with_a_log().run(OPTIONS, "./model log");
    assert!(ended.output.contains("going on"), "known issue: the log is taken for an input");
    went_on(ended);
}

#[test]
fn a_resume_that_insists_goes_on_with_the_run_that_took_the_edited_argument() {
    let scene = scene(KEEPS_ITS_RATE, &[]);
    stop(&scene, "./model rate");
    fs::write(scene.path("rate"), "22").unwrap();
    fs::remove_file(scene.path("out/.ledgerline-state/status.json")).unwrap();
    stop(&scene, "./model rate");
    release(&scene);
    let ended = went_on(scene.run(&format!("{OPTIONS} --resume"), "./model rate"));
    assert_eq!(ended.report["provenance"]["inputs"].as_array().unwrap().len(), 1);
}

#[test]
fn a_file_that_the_program_took_away_counts_if_it_is_there_again() {
    for take in ["mv rate used", "cp rate used; rm rate"] {
        let prelude = format!("flock . sh -c 'if test -f rate; then {take}; fi'; cat used");
        assert!(is_change_elsewhere_refused(&prelude, Some(1), libc::SIGTERM), "{take}");
    }
}

#[test]
fn a_log_here_that_is_opened_for_update_stops_no_resume() {
    let scene = scene("exec 7<>log; sleep 0.1; echo $$ >&7", &["log"]);
    for _ in 0..2 {
        stop(&scene, "./model");
    }
    release(&scene);
    went_on(scene.run(OPTIONS, "./model"));
}

#[test]
fn another_runs_report_counts_only_if_the_program_reads_it() {
    for (prelude, code) in [("", 0), ("cat other/report.json", 2)] {
        let scene = scene(prelude, &[]);
        let fail = || scene.ledgerline("run --out other --nodes 2 ./program bad-task error").says(1, &[]);
        fail();
        let run = start(&scene, "./model");
        fail();
        end(run, libc::SIGTERM);
        release(&scene);
        scene.run(OPTIONS, "./model").says(code, &[]);
    }
}

#[test]
fn a_sessions_variable_counts_for_an_executable_only_if_it_asks_for_it() {
    for (asked, code) in [("RAIN", 0), ("WINDOW", 2)] {
        let scene = scene("", &[]);
        let source = format!(
            "#include <stdlib.h>\n#include <unistd.h>\nchar *words = \"PS1 TMPDIR TEMPERATURE\";\n\
             int main(int n, char **them) {{ char *it = getenv(\"{asked}\"); return execv(\"model\", them) + !it; }}"
        );
        fs::write(scene.path("tool.c"), source).unwrap();
        let mut cc = std::process::Command::new("cc");
        assert!(cc.args(["tool.c", "-o", "tool"]).current_dir(scene.path("")).status().unwrap().success());
        kill(&scene, "./tool");
        release(&scene);
        let mut command = scene.command(&format!("run --out out {OPTIONS} ./tool"));
        command.envs(["WINDOW", "PS1", "TMP", "TEMP"].map(|name| (name, "another")));
        Run::start(&scene, command).wait().says(code, &[["going on", "", "WINDOW"][code as usize]]);
    }
}

#[test]
fn an_earlier_result_that_was_read_stops_no_resume() {
    let scene = scene("cat out/tiles.bin >/dev/null", &[]);
    scene.run("", "./program random 7").complete();
    stop(&scene, "./model");
    release(&scene);
    went_on(scene.run(OPTIONS, "./model"));
}

#[test]
fn ledgerlines_own_marks_stop_no_resume() {
    let scene = scene("", &["out/.ledgerline-partial-of", "out/ledgerline-partial/frame"]);
    let run = start(&scene, "./model");
    let mark = scene.path("out/.ledgerline-partial-of");
    fs::read(&mark).and_then(|_| fs::write(&mark, "another command")).unwrap();
    end(run, libc::SIGTERM);
    release(&scene);
    went_on(scene.run(OPTIONS, "./model"));
}

#[test]
fn every_variable_counts_for_a_script_that_computes_a_name() {
    for (source, code) in [
        ("os.getenv('rain' + '_rate')", 2),
        ("os.environ[name]", 2),
        ("os.environ.get( 'DEPTH', 1)", 0),
        ("def setting(key, env=os.environ): return env['rain_' + key]", 2),
        ("setting = lambda key, env=os.environ: env['rain_' + key]", 2),
        ("def go(): subprocess.run(tool, env=os.environ)", 0),
    ] {
        let scene = scene("", &[]);
        fs::write(scene.path("case.py"), source).unwrap();
        kill(&scene, "./model case.py");
        release(&scene);
        let mut command = scene.command(&format!("run --out out {OPTIONS} ./model case.py"));
        command.env("rain_rate", "1000");
        Run::start(&scene, command).wait().says(code, &[]);
    }
}

#[test]
fn a_file_counts_wherever_it_lies() {
    let elsewhere = tempfile::tempdir().unwrap();
    let file = elsewhere.path().join("rate");
    let reads = [format!("cat {}", file.display()), format!("cd {}; sed 1q rate", elsewhere.path().display())];
    for read in reads.into_iter().chain([format!("grep -r . {}", elsewhere.path().display())]) {
        fs::write(&file, "1").unwrap();
        let scene = scene(&read, &[]);
        kill(&scene, "./model");
        fs::write(&file, "2").unwrap();
        is_refused(&scene, "./model", "rate has changed");
    }
    let scene = scene("cat .settings/rate", &[".settings/rate"]);
    kill(&scene, "./model");
    fs::write(scene.path(".settings/rate"), "2").unwrap();
    is_refused(&scene, "./model", "rate has changed");
}

#[test]
fn a_link_elsewhere_that_is_turned_is_refused() {
    let elsewhere = tempfile::tempdir().unwrap();
    let link = elsewhere.path().join("now");
    let scene = scene(&format!("cat {}", link.display()), &["wet", "dry"]);
    symlink(scene.path("wet"), &link).unwrap();
    kill(&scene, "./model");
    fs::remove_file(&link).and_then(|()| symlink(scene.path("dry"), &link)).unwrap();
    is_refused(&scene, "./model", "now has changed");
}

#[test]
fn a_file_that_was_looked_for_or_listed_counts_when_it_appears() {
    let looks = ["cat rain/2.csv || true", "if test -f rain/2.csv; then :; fi", "cat rain/*.csv"];
    for look in looks {
        let scene = scene(look, &["rain/1.csv"]);
        kill(&scene, "./model");
        fs::write(scene.path("rain/2.csv"), "2").unwrap();
        is_refused(&scene, "./model", "2.csv has");
    }
}

#[test]
fn every_variable_counts_for_a_wrapped_script_that_computes_a_name() {
    for (source, code) in [("os.environ[name]", 2), ("os.environ['DEPTH']", 0)] {
        let scene = scene("cat case.py", &[]);
        fs::write(scene.path("case.py"), source).unwrap();
        kill(&scene, "./model");
        release(&scene);
        let mut command = scene.command(&format!("run --out out {OPTIONS} ./model"));
        command.env("rain_rate", "1000");
        Run::start(&scene, command).wait().says(code, &[]);
    }
}

#[test]
fn an_input_counts_though_it_is_linked_in_opened_for_update_or_found() {
    for read in ["ln -sf .data/rain fort.10; cat fort.10", "exec 7<>.data/rain", "find .data -type f -exec cat {} +"] {
        let elsewhere = tempfile::tempdir().unwrap();
        let file = |name| elsewhere.path().join(".data").join(name);
        fs::create_dir(file("")).and_then(|()| fs::write(file("rain"), "1")).unwrap();
        symlink(file("rain"), elsewhere.path().join("fort.10")).unwrap();
        let scene = scene(&format!("cd {}; flock . sh -c '{read}'", elsewhere.path().display()), &[]);
        kill(&scene, "./model");
        fs::write(file(if read.starts_with("find") { "more-rain" } else { "rain" }), "2").unwrap();
        is_refused(&scene, "./model", "rain has");
    }
}

#[test]
fn links_and_renamed_folders_of_a_programs_own_and_a_cleared_cache_stop_no_resume() {
    let elsewhere = tempfile::tempdir().unwrap();
    let cache = elsewhere.path().join(".cache");
    fs::create_dir(&cache).and_then(|()| fs::write(cache.join("fonts"), "1")).unwrap();
    let prelude = format!(
        "here=$PWD; cd {}; cat .cache/fonts || true; echo $$ 1<>log\nmkdir $$ $$/part; ln -s $here/data $$/data\n\
         echo 1 >$$/part/x; mv $$/part $$/done; cat $$/data/rain $$/done/x; sleep 0.1; rm -r $$",
        elsewhere.path().display()
    );
    let scene = scene(&prelude, &["data/rain"]);
    (0..2).for_each(|_| kill(&scene, "./model"));
    fs::remove_dir_all(cache).unwrap();
    release(&scene);
    went_on(scene.run(OPTIONS, "./model"));
}

#[test]
fn what_a_wrapped_script_imports_lists_and_dates_counts() {
    for changed in ["site-packages/physics.py", "data/2.csv", "rain.txt"] {
        let prelude = "cat case.py site-packages/physics.py; cat data/*.csv; test -e rain.txt";
        let scene = scene(prelude, &["site-packages/physics.py", "data/1.csv", "data/convert.py", "rain.txt"]);
        fs::write(scene.path("case.py"), "glob('data/*.csv'), getmtime('rain.txt')").unwrap();
        // A watch would see the package.
        fs::write(scene.path("site-packages/pyvenv.cfg"), "").unwrap();
        kill(&scene, "./model");
        fs::write(scene.path(changed), "22").unwrap();
        is_refused(&scene, "./model", changed);
    }
}

#[test]
fn a_failed_report_stops_no_resume_of_a_program_that_lists_its_results() {
    let scene = scene("ls out", &[]);
    stop(&scene, "./model");
    release(&scene);
    went_on(scene.run(OPTIONS, "./model"));
}

#[test]
fn the_first_file_of_its_kind_counts_in_a_listed_folder() {
    for before in ["events/README.txt", "events/1.json"] {
        let scene = scene("cat events/*.json events/*.csv || true", &[before]);
        kill(&scene, "./model");
        fs::write(scene.path("events/1.csv"), "1").unwrap();
        is_refused(&scene, "./model", "1.csv has come");
    }
}

#[test]
fn the_commands_own_logs_stop_no_resume_of_a_program_that_lists_their_folder() {
    let scene = scene("ls", &[]);
    let logged = |log: &str| {
        let mut command = std::process::Command::new("sh");
        let line = format!("exec {} run --out out {OPTIONS} ./model >{log} 2>&1", support::COMMAND);
        command.args(["-c", &line]).current_dir(scene.path(""));
        Run::start(&scene, command).with_state_in("out")
    };
    for log in ["first.log", "second.log"] {
        let mut run = logged(log);
        run.until_saved(FREE);
        end(run, libc::SIGTERM);
    }
    release(&scene);
    went_on(logged("third.log").wait());
}

#[test]
fn a_folder_that_is_only_locked_synced_or_reported_on_is_not_listed() {
    let scene = scene("flock data cat data/rain.csv; sync data; du -s .; git -C data status", &["data/rain.csv"]);
    assert!(std::process::Command::new("git").args(["init", "-q"]).arg(scene.path("data")).status().unwrap().success());
    kill(&scene, "./model");
    fs::write(scene.path("data/other.csv"), "1").unwrap();
    release(&scene);
    went_on(scene.run(OPTIONS, "./model"));
}

/// A shell's line that waits until the launcher has a note on this file. Notes have their paths as lists of bytes.
fn until_noted(file: &std::path::Path) -> String {
    let bytes = serde_json::json!(file.as_os_str().as_encoded_bytes());
    format!("until grep -sqF '{bytes}' out/.ledgerline-state/*/reads; do sleep 0.05; done")
}

#[test]
fn an_old_output_elsewhere_that_is_opened_for_reading_first_stops_no_resume() {
    for (open, write) in [("exec 7<>$log", "echo $$ >&7"), ("cat $log", "echo $$ >$log")] {
        let log = tempfile::NamedTempFile::new().unwrap();
        fs::write(&log, "old").unwrap();
        let noted = until_noted(log.path());
        let scene = scene(&format!("log={}\n{open}\n{noted}\n{write}", log.path().display()), &[]);
        stop(&scene, "./model");
        release(&scene);
        went_on(scene.run(OPTIONS, "./model"));
    }
}

/// The launcher notes what it hears twice a second, and as it ends.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_file_that_the_program_rewrites_just_before_a_kill_stops_no_resume() {
    let log = tempfile::NamedTempFile::new().unwrap();
    let noted = until_noted(log.path());
    let rewrite = "(until [ -d gate ]; do sleep 0.05; done; echo new >$log) &";
    fs::write(&log, "old").unwrap();
    let scene = scene(&format!("log={}\ncat $log\n{noted}\n{rewrite}", log.path().display()), &[]);
    let run = start(&scene, "./model");
    signal(run.pid(), libc::SIGSTOP);
    fs::create_dir(scene.path("gate")).unwrap();
    support::wait_for("the new text", || (fs::read(&log).unwrap() == b"new\n").then_some(()));
    end(run, libc::SIGKILL);
    fs::remove_dir(scene.path("gate")).unwrap();
    release(&scene);
    let ended = scene.run(OPTIONS, "./model");
    assert!(!ended.output.contains("has changed"), "known issue: the resume is refused");
    went_on(ended);
}

#[test]
fn a_tool_elsewhere_counts_by_its_bytes() {
    let elsewhere = tempfile::tempdir().unwrap();
    let tool = elsewhere.path().join("tool");
    // A process of its own writes the copy, so that no other test's child can inherit it while it is open.
    let build = |from: &str| {
        assert!(
            std::process::Command::new("cp")
                .args(["--remove-destination", from])
                .arg(&tool)
                .status()
                .unwrap()
                .success()
        );
    };
    let scene = scene(&format!("{} -c :", tool.display()), &[]);
    build("/bin/bash");
    kill(&scene, "./model");
    release(&scene);
    build("/bin/true");
    scene.run(OPTIONS, "./model").says(2, &["tool has changed"]);
    build("/bin/bash");
    went_on(scene.run(OPTIONS, "./model"));
}

#[test]
fn what_a_program_keeps_elsewhere_and_what_comes_beside_its_files_stops_no_resume() {
    let elsewhere = tempfile::tempdir().unwrap();
    fs::create_dir(elsewhere.path().join(".cache")).unwrap();
    fs::write(elsewhere.path().join(".cache/fonts"), "1").unwrap();
    let prelude = format!(
        "cat rain/*.csv\ntest -e stop || true\ncd {}\ntest -d logs || mkdir logs\necho $$ >>logs/all\ncat logs/*\n\
         test -f table || seq 9 >table\ncat table .cache/fonts\necho $$ >.cache/fonts\nflock lock true\n\
         temporary=$(mktemp -p .)\nseq 3 | sort -o $temporary\nsed -i s/1/2/ $temporary\ncat $temporary\nrm $temporary",
        elsewhere.path().display()
    );
    let scene = scene(&prelude, &["rain/1.csv"]);
    (0..2).for_each(|_| kill(&scene, "./model"));
    ["table", "lock"].iter().for_each(|name| fs::remove_file(elsewhere.path().join(name)).unwrap());
    fs::write(scene.path("notes.txt"), "wet").unwrap();
    release(&scene);
    went_on(scene.run(OPTIONS, "./model"));
}

/// The command's exit code if `variables` are set only after a run of `prelude` has been killed.
fn resumed_with(prelude: &str, variables: &[&str]) -> Option<i32> {
    let scene = scene(prelude, &[]);
    kill(&scene, "./model");
    release(&scene);
    let mut command = scene.command(&format!("run --out out {OPTIONS} ./model"));
    command.envs(variables.iter().map(|name| (name, "1000")));
    Run::start(&scene, command).wait().code
}

#[test]
fn a_variable_counts_if_it_is_asked_for_under_any_name() {
    assert_eq!(resumed_with("printenv $(echo rain_rate | tr a-z A-Z) || true", &["RAIN_RATE"]), Some(2));
    assert_eq!(resumed_with("du model", &["DU_BLOCK_SIZE"]), Some(2));
}

#[test]
fn a_new_shell_stops_no_resume() {
    let session = ["SSH_CONNECTION", "XDG_SESSION_ID", "COLUMNS", "SLURM_JOB_ID", "TMUX_PANE", "SHLVL", "OLDPWD"];
    assert_eq!(resumed_with("ls; printenv >/dev/null", &session), Some(0));
    assert_eq!(resumed_with("eval \"$(echo :)\"; ls; du model", &["SOME_TERMINALS_WINDOW"]), Some(0));
}

#[test]
fn a_new_shell_stops_no_resume_of_an_executable() {
    let session = "SSH_CLIENT SSH_TTY SHLVL PS1 STY WINDOW TMUX TMP TEMP LINES COLUMNS DISPLAY SLURM_JOB_ID";
    for what in ["./program braked model.d/compiled 20", "bash model"] {
        let scene = scene("", &[]);
        symlink("model.d/brake", scene.path("brake")).unwrap();
        kill(&scene, what);
        release(&scene);
        let mut command = scene.command(&format!("run --out out {OPTIONS} {what}"));
        command.envs(session.split(' ').map(|name| (name, "1000")));
        went_on(Run::start(&scene, command).wait());
    }
}

#[test]
fn a_run_is_in_doubt_if_a_part_of_it_was_not_heard() {
    for (prelude, why) in [
        ("env -i cat rate", "cat ran without its LD_PRELOAD"),
        ("export LD_PRELOAD=libm.so.6", "program ran without its LD_PRELOAD"),
        ("./tool", "tool is static"),
        ("PATH=$PWD:$PATH timeout 100 tool", "tool is static"),
    ] {
        let scene = scene(prelude, &["rate"]);
        let build = "echo 'int main() { return 0; }' | cc -static -x c - -o tool";
        assert!(
            std::process::Command::new("sh")
                .args(["-c", build])
                .current_dir(scene.path(""))
                .status()
                .unwrap()
                .success()
        );
        kill(&scene, "./model");
        is_refused(&scene, "./model", why);
    }
    let heard = "env -i /sbin/ldconfig -p >/dev/null; ldd program; LD_PRELOAD=\"libm.so.6 $LD_PRELOAD\" cat model";
    assert_eq!(resumed_with(&format!("{heard}; env -i absent || true"), &[]), Some(0));
}

#[test]
fn an_empty_file_counts_when_it_appears() {
    for look in ["test -e flags/fine || true", "ls flags"] {
        let scene = scene(look, &["flags/README"]);
        kill(&scene, "./model");
        fs::write(scene.path("flags/fine"), "").unwrap();
        is_refused(&scene, "./model", "fine has");
    }
}

#[test]
fn an_empty_file_counts_when_it_goes() {
    for look in ["test -e flags/fine || true", "ls flags"] {
        let scene = scene(look, &["flags/README"]);
        fs::write(scene.path("flags/fine"), "").unwrap();
        kill(&scene, "./model");
        fs::remove_file(scene.path("flags/fine")).unwrap();
        is_refused(&scene, "./model", "fine has");
    }
}

#[test]
fn a_lock_of_the_programs_own_may_go() {
    for (take, is_old) in [("touch lock", false), ("touch lock", true), ("flock lock true", true)] {
        let scene = scene(&format!("test -e lock || true; ls; {take}; test -e lock"), &[]);
        is_old.then(|| fs::write(scene.path("lock"), "").unwrap());
        kill(&scene, "./model");
        fs::remove_file(scene.path("lock")).unwrap();
        release(&scene);
        went_on(scene.run(OPTIONS, "./model"));
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_program_that_is_killed_outright_leaves_the_earlier_files_in_place() {
    let scene = scene("", &[]);
    scene.run("", "./program random 7").complete();
    kill(&scene, "./model");
    assert!(!scene.path("out/tiles.bin").exists(), "known issue: an earlier run's file is in place");
}

/// Stops a run whose `prelude` uses the file `rate` in another folder. Says whether a resume is refused once that has changed,
/// and holds that it goes on if nothing has.
fn is_change_elsewhere_refused(prelude: &str, bytes: Option<usize>, by: i32) -> bool {
    let [as_it_was, changed] = [false, true].map(|changes| {
        let elsewhere = tempfile::tempdir().unwrap();
        let fill = |text: &str| fs::write(elsewhere.path().join("rate"), text.repeat(bytes.unwrap_or(1))).unwrap();
        bytes.inspect(|_| fill("1"));
        let scene = scene(&format!("cd {}; {prelude}", elsewhere.path().display()), &[]);
        end(start(&scene, "./model"), by);
        release(&scene);
        changes.then(|| fill("2"));
        scene.run(OPTIONS, "./model")
    });
    went_on(as_it_was);
    changed.code == Some(2)
}

const LARGE: Option<usize> = Some(2 << 20);

#[test]
fn an_input_counts_though_a_wrapper_touches_it() {
    for prelude in ["touch rate; cat rate", "cat rate; touch rate", ": >>rate; cat rate"] {
        assert!(is_change_elsewhere_refused(prelude, Some(1), libc::SIGKILL), "{prelude}");
    }
    assert!(is_change_elsewhere_refused("touch rate; cksum rate", LARGE, libc::SIGTERM));
}

#[test]
fn an_input_counts_though_a_wrapper_links_it() {
    assert!(is_change_elsewhere_refused("ln -s rate fort.$$; cat fort.$$", Some(1), libc::SIGKILL));
    for bytes in [Some(1), LARGE] {
        assert!(is_change_elsewhere_refused("ln rate fort.$$; cksum fort.$$", bytes, libc::SIGKILL));
    }
}

const DEFAULTS: &str = "flock . sh -c 'test -f rate || echo 1 >rate'; cat rate";

#[test]
fn a_file_that_the_program_writes_and_reads_counts_as_it_was_left() {
    assert!(is_change_elsewhere_refused(DEFAULTS, None, libc::SIGTERM));
    assert!(is_change_elsewhere_refused("cat rate; flock . sed -i s/1/3/ rate", Some(1), libc::SIGTERM));
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_file_that_the_program_writes_and_reads_can_change_after_a_kill() {
    assert!(is_change_elsewhere_refused(DEFAULTS, None, libc::SIGKILL), "known issue: the run went on");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_new_file_that_a_listings_pattern_does_not_match_stops_no_resume() {
    let scene = scene("find data -name '*.tmp'; cat data/rain.csv", &["data/rain.csv"]);
    kill(&scene, "./model");
    release(&scene);
    fs::write(scene.path("data/other.csv"), "1").unwrap();
    let ended = scene.run(OPTIONS, "./model");
    assert!(!ended.output.contains("other.csv has"), "known issue: the resume is refused");
    went_on(ended);
}

/// Each node's shell fails to find a file, which the test then makes.
#[test]
fn a_file_that_was_awaited_stops_no_resume() {
    for (look, text) in [("read rate <$file", "1\n"), ("test -e $file", "")] {
        let elsewhere = tempfile::tempdir().unwrap();
        let [file, draft] = ["forecast", "draft"].map(|name| elsewhere.path().join(name));
        let wait = format!("file={}\nuntil {look}; do mkdir -p waits; sleep 0.05; done", file.display());
        let scene = scene(&wait, &[]);
        let waits = scene.path("waits");
        let feeder = std::thread::spawn(move || {
            support::wait_for("a look", || waits.exists().then_some(()));
            fs::write(&draft, text).and_then(|()| fs::rename(draft, file)).unwrap();
        });
        kill(&scene, "./model");
        feeder.join().unwrap();
        release(&scene);
        went_on(scene.run(OPTIONS, "./model"));
    }
}

/// The host cuts lines at 64 KiB, and the mark lies across the cut.
#[test]
fn a_restarted_nodes_mark_is_not_shown_after_a_long_unfinished_line() {
    for width in [65_510, 65_520, 65_536, 65_550] {
        let scene = scene(&format!("printf %{width}s ."), &[]);
        kill(&scene, "./model");
        release(&scene);
        let output = went_on(scene.run(OPTIONS, "./model")).output;
        assert!(!output.contains('\0') && output.contains(&(" ".repeat(width - 1) + ".")), "at a width of {width}");
    }
}
