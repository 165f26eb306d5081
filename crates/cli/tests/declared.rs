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
    start(Some(""), "2").wait().says(2, &["--no-env OTHER"]);
    went_on(start(Some(""), "1").wait());
}

fn shell(scene: &Scene, line: &str) {
    assert!(
        std::process::Command::new("sh").args(["-ec", line]).current_dir(scene.path("")).status().unwrap().success()
    );
}

/// Runs a shell's line `before` a run of `prelude`, `during` it once it has saved, and `after` it is killed. Then resumes it.
fn resumed([before, prelude, during, after]: [&str; 4]) -> (Scene, Ended) {
    let scene = braked(prelude, &["rate", "wet/rate", "dry/rate", "lib/a.py", "lib/__pycache__/a.cpython-311.pyc"]);
    shell(&scene, before);
    let mut run = scene.start(OPTIONS, "./model");
    run.until_saved(FREE);
    shell(&scene, during);
    if !during.is_empty() {
        let saved = run.until_saved(FREE).tasks_saved;
        // The second of these began after the line had ended.
        let saved = run.until_saved(saved + 1).tasks_saved;
        run.until_saved(saved + 1);
    }
    kill_after_a_save(run);
    shell(&scene, after);
    release(&scene);
    let ended = scene.start(OPTIONS, "./model").wait();
    (scene, ended)
}

#[test]
fn a_resume_is_refused_if_an_undeclared_file_has_changed_since_it_was_read() {
    let elsewhere = tempfile::NamedTempFile::new().unwrap();
    let link_far = format!("ln -s {} far", elsewhere.path().display());
    let cases = [
        (["", "cat wet/rate", "", "cp -p wet/rate old; echo 2 >wet/rate; touch -r old wet/rate"], "wet/rate"),
        (["", "cat rate || true", "", "rm rate"], "rate"),
        (["", "exec 7<>rate", "", "echo 2 >rate"], "rate"),
        (["", "touch rate; cat rate rate rate", "echo 2 >rate", ""], "rate"),
        (["ln -s wet/rate now", "cat now", "", "ln -sf dry/rate now"], "now"),
        (["ln -s wet now", "cat now/rate", "", "ln -sfn dry now"], "now"),
        ([&link_far, "cat far", "", "echo 2 >far"], elsewhere.path().to_str().unwrap()),
        (["", "stat lib/a.py; cat lib/__pycache__/*", "", "echo 2 >lib/a.py"], "lib/a.py"),
        (["", "flock . sh -c 'test -f made || echo 1 >made'; cat made", "", "echo 2 >made"], "made"),
        (["cp /bin/true tool", "./tool", "", "cp /bin/echo tool"], "tool"),
    ];
    for (lines, file) in cases {
        resumed(lines).1.says(2, &[&format!("was read: {file}. "), "--fresh"]);
    }
}

#[test]
fn a_refused_resume_goes_on_once_the_file_is_put_back_or_vouched_for() {
    for (remedy, options) in [("rm rate; echo 1 >rate", ""), ("", "--output rate")] {
        let (scene, ended) = resumed(["", "cat rate", "", "echo 2 >rate"]);
        ended.says(2, &["--output rate"]);
        shell(&scene, remedy);
        went_on(scene.start(&format!("{OPTIONS} {options}"), "./model").wait());
    }
}

#[test]
fn logs_outputs_and_files_that_were_not_read_stop_no_resume() {
    let before = "for it in summary appended replaced job.log slurm-1.out notes; do echo 0 >$it; done";
    let prelude = "cat rate; echo $$ >summary; echo $$ >>appended; echo $$ >new.$$; mv new.$$ replaced\n\
                   exec 7<>updated; echo $$ >&7; echo 1 >tmp.$$; cat tmp.$$; rm tmp.$$; flock lock true; ls . out";
    let other_run = format!("{} run --sequential --out other ./program sum", support::COMMAND);
    let after = "for it in summary appended job.log slurm-1.out slurm-2.out notes dry/rate; do echo 2 >>$it; done\n\
                 cp wet/rate rate; rm lock replaced";
    let [before, during, after] = [before, "cat job.log slurm-1.out", after].map(|it| format!("{it}\n{other_run}"));
    went_on(resumed([&before, prelude, &during, &after]).1);
}

#[test]
fn a_file_that_the_program_makes_after_its_last_save_stops_no_resume() {
    let scene =
        braked("test -f late || true; (until test -d out/.ledgerline-go; do sleep 0.05; done; echo 1 >late) &", &[]);
    let mut run = scene.start(OPTIONS, "./model");
    run.until_saved(FREE);
    shell(&scene, "mkdir -p out/.ledgerline-go");
    support::wait_for("the file", || scene.path("late").exists().then_some(()));
    signal(run.pid(), libc::SIGKILL);
    run.wait();
    release(&scene);
    went_on(scene.start(OPTIONS, "./model").wait());
}

#[test]
fn a_resume_sees_a_faraway_file_that_the_program_or_its_settings_name() {
    let far = with_files(&["rate", "log"]);
    let [folder, rate, log] = ["", "rate", "log"].map(|name| far.path(name).display().to_string());
    let (settings, edit) = (format!("echo {rate} >settings"), format!("echo 2 >>{rate}; echo 2 >>{log}"));
    for read in [&rate, "$(cat settings)", &format!("{folder}r*")] {
        let prelude = format!("cat {read}; echo $$ >{log}");
        resumed([&settings, &prelude, "", &edit]).1.says(2, &[&format!("was read: {rate}. ")]);
    }
}

#[test]
fn a_faraway_path_may_have_a_space_or_a_link_in_it() {
    let far = with_files(&["wet day", "dry"]);
    let [wet, dry, link] = ["wet day", "dry", "latest"].map(|name| far.path(name).display().to_string());
    resumed(["", &format!("cat '{wet}'"), "", &format!("echo 2 >'{wet}'")]).1.says(2, &["wet day. "]);
    let [before, after] = [dry, wet].map(|target| format!("ln -sf '{target}' {link}"));
    resumed([&before, &format!("cat {link}"), "", &after]).1.says(2, &["latest. "]);
}

#[test]
fn a_faraway_old_output_that_settings_name_may_be_replaced() {
    let far = with_files(&["map"]);
    let map = far.path("map").display().to_string();
    went_on(resumed([&format!("echo {map} >settings"), "cat settings", &format!("rm {map}; echo 2 >{map}"), ""]).1);
}

#[test]
fn a_resume_sees_a_new_file_of_the_kind_that_was_read_from_a_listed_folder() {
    resumed(["", "cat wet/*", "", "echo 2 >wet/more"]).1.says(2, &["was read: wet/more. "]);
    went_on(resumed(["", "cat wet/r*; echo $$ >wet/$$.txt", "", "echo 2 >wet/job.log; echo 2 >dry/more"]).1);
    resumed(["", "cat wet/r*; echo wet/*.txt", "", "echo 2 >wet/notes.txt"]).1.says(2, &["was read: wet/notes.txt. "]);
}

#[test]
fn a_resume_sees_a_new_file_that_a_wrappers_pattern_would_find_in_the_working_folder() {
    let (before, prelude) = ("echo 1 | tee rain-a.csv a.nml a.tmp", "cat rain*.csv a.nml; rm -f *.tmp # Not *.nml");
    resumed([before, prelude, "", "echo 2 >rain-b.csv"]).1.says(2, &["was read: rain-b.csv. "]);
    went_on(resumed([before, prelude, "", "echo 2 | tee .notes.swp slurm-2.out job.log"]).1);
    resumed([before, prelude, "", "echo 2 >b.tmp"]).1.says(2, &["was read: b.tmp. "]);
}

#[test]
fn a_resume_sees_the_first_file_of_its_kind_and_a_name_that_is_only_listed() {
    resumed(["", "ls wet", "", "echo 2 >wet/more.txt"]).1.says(2, &["was read: wet/more.txt. "]);
    resumed(["", "cat *.csv || true", "", "echo 2 >first.csv"]).1.says(2, &["was read: first.csv. "]);
    // This passes for a log until it is opened.
    let (scene, ended) = resumed(["", "cat *.out || true", "", "echo 2 >first.out"]);
    ended.says(1, &["listed its folder: first.out. "]);
    scene.start(OPTIONS, "./model").wait().says(1, &["--output first.out"]);
    shell(&scene, "rm first.out");
    went_on(scene.start(OPTIONS, "./model").wait());
}

#[test]
fn a_resume_sees_what_the_program_has_only_looked_for() {
    let cases = [
        (["", "test -r options/rate || true", "", "mkdir options"], "options"),
        (["", "test -f late || true", "echo 2 >late", ""], "late"),
        (["", "ln rate staged || true; cat staged", "", "echo 22 >new; mv new rate"], "rate"),
        (["", "test -d dry", "", "rm -r dry"], "dry"),
        (["", "test wet/rate -nt dry/rate || true", "", "touch wet/rate"], "wet/rate"),
        (["", "cd wet; cat /proc/self/cwd/rate; cd ..", "", "echo 2 >wet/rate"], "wet/rate"),
    ];
    for (lines, file) in cases {
        resumed(lines).1.says(2, &[&format!("was read: {file}. ")]);
    }
}

#[test]
fn undoing_a_change_that_the_saved_work_has_read_lets_no_resume_through() {
    let prelude = "cat rate; (while sleep 0.02; do cat rate >/dev/null; touch seen; done) &";
    let during = "echo 2 >rate; for it in 1 2 3; do rm -f seen; until test -f seen; do sleep 0.01; done; done";
    resumed(["", prelude, during, "echo 1 >rate"]).1.says(2, &["was read: rate. "]);
}

#[test]
fn a_run_that_was_not_heard_in_full_goes_on_only_on_the_users_word() {
    let ring = "echo 'long syscall(long, ...); int main() { syscall(425, 0, 0); }' | cc -x c -o tool -";
    let (scene, ended) = resumed([ring, "./tool", "", ""]);
    ended.says(2, &["used io_uring", "--unwatched"]);
    went_on(scene.start(&format!("{OPTIONS} --unwatched"), "./model").wait());

    let scene = braked("grep Seccomp_filters /proc/self/status >filters", &[]);
    kill(&scene, "--unwatched ./model");
    shell(&scene, "grep Seccomp_filters /proc/self/status | cmp - filters");
    release(&scene);
    scene.run(OPTIONS, "--resume ./model").says(2, &["was not watched"]);
    went_on(scene.run(OPTIONS, "--resume --unwatched ./model"));
}

#[test]
fn where_the_kernel_refuses_the_filter_a_run_says_so() {
    // A process can have only one listener.
    let inner = format!("{} run --nodes 1 --out inner ./program sum 2>said", support::COMMAND);
    let scene = quick(&format!("env -u LEDGERLINE_NODE {inner}"), &[]);
    scene.run("--nodes 1 --silence 300", "./model").complete();
    shell(&scene, "grep 'your word alone' said; test -f inner/tiles.jsonl");
}

/// Makes `./tool`, which calls a function of `libphys.so` in the folder `lib`.
fn linked(lib: &str, body: &str) -> String {
    format!(
        "echo 'char *getenv(const char *); int rate() {{ return {body}; }}' | cc -shared -fPIC -x c -o {lib}/libphys.so -
         test -f tool || echo 'int rate(); int main() {{ rate(); }}' | cc -x c -o tool - -L{lib} -lphys -Wl,-rpath,{lib}"
    )
}

#[test]
fn a_resume_sees_a_faraway_library_of_an_executable() {
    let far = Scene::new();
    let lib = far.path("").display().to_string();
    resumed([&linked(&lib, "1"), "./tool", "", &linked(&lib, "2")]).1.says(2, &["libphys.so. "]);
    went_on(resumed([&linked(&lib, "1"), "./tool", "", &linked(&lib, "1")]).1);
}

#[test]
fn a_resume_sees_an_edit_of_a_file_that_the_program_holds_open() {
    resumed(["", "exec 7<>rate", "echo 2 >rate", ""]).1.says(2, &["was read: rate. "]);
}

#[test]
fn a_resume_is_refused_if_the_program_has_overwritten_what_it_had_read() {
    // One node may read it while the other has emptied it, and must not then write its first bytes again.
    for prelude in ["echo $(($(cat rate) + 10)) >rate", "echo $(($(cat rate) + 10)) >new.$$; mv new.$$ rate"] {
        resumed(["", prelude, "", ""]).1.says(2, &["was read: rate. "]);
    }
}

#[test]
fn a_resume_sees_a_faraway_file_whose_path_is_computed() {
    let elsewhere = tempfile::NamedTempFile::new().unwrap();
    let far = elsewhere.path().display().to_string();
    let (read_far, edit_far) = (format!("cat $(echo {} | tr @ /)", far.replace('/', "@")), format!("echo 2 >{far}"));
    resumed(["", &read_far, "", &edit_far]).1.says(2, &[&format!("was read: {far}. ")]);
}

#[test]
fn a_resume_sees_every_variable_but_those_of_a_login_or_a_try() {
    let scene = braked("printenv $(echo rain_rate | tr a-z A-Z) || true; sleep 0", &[]);
    kill(&scene, "./model");
    release(&scene);
    shell(&scene, "mkdir other empty; cp /bin/true other/sleep");
    let resume = |variables: &[(&str, &str)]| {
        let mut command = scene.command(&format!("run --out out {OPTIONS} --resume ./model"));
        command.envs(variables.iter().copied());
        Run::start(&scene, command).wait()
    };
    for name in ["RAIN_RATE", "N", "SGE_TASK_ID", "LSB_JOBINDEX", "SLURM_PROCID", "SLURM_ARRAY_TASK_ID", "SLURM_RAIN"] {
        resume(&[(name, "2")]).says(2, &[&format!("--no-env {name}")]);
    }
    let path = |first| format!("{}:{}", scene.path(first).display(), std::env::var("PATH").unwrap());
    resume(&[("PATH", &path("other"))]).says(2, &["--no-env PATH"]);
    went_on(resume(&[("PATH", &path("empty")), ("SLURM_JOB_ID", "2"), ("SLURM_RESTART_COUNT", "1"), ("SSH_TTY", "2")]));
}

#[test]
fn a_job_goes_on_with_another_scratch_folder_if_that_holds_the_same() {
    let (scene, jobs) = (braked("cat $TMPDIR/rate; rm $(mktemp)", &[]), with_files(&["1/rate", "2/rate"]));
    let start = |job| {
        let mut command = scene.command(&format!("run --out out {OPTIONS} --resume ./model"));
        command.env("TMPDIR", jobs.path(job));
        Run::start(&scene, command).with_state_in("out")
    };
    kill_after_a_save(start("1"));
    release(&scene);
    shell(&jobs, "rm -r 1; echo 2 >2/rate");
    start("2").wait().says(2, &["2/rate. "]);
    shell(&jobs, "echo 1 >2/rate");
    went_on(start("2").wait());
}

#[test]
fn a_file_that_only_another_process_has_read_stops_no_resume() {
    went_on(resumed(["", "", "cat rate; ls wet", "echo 2 | tee rate wet/more"]).1);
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
    scene.ledgerline("verify --in-place out ./model data").says(1, &["nothing is verified", "data/a changed"]);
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

#[test]
fn an_argument_that_the_nodes_could_not_all_read_is_refused() {
    let scene = quick("", &["rain"]);
    let run = |rest: &str| {
        let mut bash = std::process::Command::new("bash");
        bash.args(["-c", &format!("exec {} run --out out {rest}", support::COMMAND)]).current_dir(scene.path(""));
        Run::start(&scene, bash).wait()
    };
    shell(&scene, "mkfifo pipe");
    run("./model <(cat rain)").says(2, &["is a pipe"]);
    run("./model --rain=pipe").says(2, &["is a pipe"]);
    run("--sequential ./model /dev/stdin <rain").says(2, &["standard input"]);
    run("--sequential ./model <(cat rain)").complete();
    run("--output pipe ./model pipe >(cat) /dev/null /dev/stdout > >(cat)").complete();
}

#[test]
fn verify_passes_no_input_that_the_run_did_not_have() {
    let scene = quick("", &[]);
    scene.run("--sequential", "./model optional").complete();
    shell(&scene, "echo 2 >optional");
    scene.ledgerline("verify out ./model optional").says(1, &["optional: the run had no such input"]);
}

#[test]
fn verify_leaves_every_file_as_the_run_wrote_it() {
    let far = with_files(&["logs/run", "summary"]);
    let [logs, summary] = ["logs", "summary"].map(|name| far.path(name).display().to_string());
    let writes =
        format!("for it in log untold {logs}/run {summary}; do echo $$ >$it; done; echo $$ >new; mv new work/log");
    let scene = quick(&format!("set -e; {writes}; ln -f model work/model; touch left.$$"), &["work/log"]);
    let outputs = format!("--output log --output work --output {logs} --output {summary}");
    scene.run("--sequential", &format!("{outputs} ./model")).complete();
    let before = [scene.files(""), far.files("")];
    for scratch in [std::env::temp_dir(), scene.path("work")] {
        let mut verify = scene.command(&format!("verify --recompute {outputs} out ./model"));
        verify.env("TMPDIR", scratch);
        Run::start(&scene, verify).wait().says(0, &["verified"]);
        assert!([scene.files(""), far.files("")] == before);
    }
}

#[test]
fn verify_puts_nothing_back_however_it_ends() {
    for end in [None, Some(libc::SIGTERM), Some(libc::SIGKILL)] {
        let gates = Scene::new();
        let gate = gates.path("gate");
        let hold = format!("while test -d {}; do echo it waits >&2; sleep 0.1; done", gate.display());
        let scene = quick(&format!("set -e; echo $$ >work/log; ln -f model work/model; {hold}"), &["work/others"]);
        scene.run("--sequential", "--output work ./model").complete();
        shell(&scene, "cp work/log before; touch -r work/log work/others");
        fs::create_dir(&gate).unwrap();
        let mut verify = Run::start(&scene, scene.command("verify --output work out ./model"));
        support::wait_for("the program", || verify.output().contains("it waits").then_some(()));
        shell(&scene, "echo 2 >work/others");
        match end {
            Some(end) => signal(verify.pid(), end),
            None => fs::remove_dir(&gate).unwrap(),
        }
        assert_eq!(verify.wait().code == Some(0), end.is_none());
        shell(&scene, "cmp work/log before; grep 2 work/others");
    }
}

#[test]
fn verify_runs_a_program_on_the_real_folders_only_when_told_to() {
    // No overlay can cover the root, which has mounts in it.
    let scene = quick("echo $$ >log", &[]);
    scene.run("--sequential", "./model").complete();
    shell(&scene, "cp log before");
    for options in ["", "--recompute"] {
        scene.ledgerline(&format!("verify {options} --output / out ./model")).says(1, &["not checked", "--in-place"]);
    }
    shell(&scene, "cmp log before");
    scene.ledgerline("verify --in-place --output / out ./model").says(0, &["verified"]);
    shell(&scene, "! cmp log before");
}
