//! What `logs` shows of a program's output after a restart.

use std::fs;

use crate::resume::until;
use crate::stand_in::StandIn;
use crate::support::{List, Scene, wait_for};

/// What follows `start` in each line of run 1's log that has it.
fn printed(cluster: &StandIn, start: &str) -> Vec<String> {
    let logs = cluster.ask("ana", "logs 1").says(0, &[]).output;
    logs.lines().filter_map(|line| Some(line.split_once(start)?.1.to_owned())).collect()
}

/// The log has only the last 256 KiB.
#[test]
fn a_long_log_stays_in_order_through_a_resume() {
    let (scene, list) = (Scene::new(), List::ring(2, 64, 1000));
    let cluster = StandIn::up(&scene, "--machines 3");
    scene.model("model", &list, 10, &format!("seq -f 'step %g {}' 3000", ".".repeat(130)));
    let steps = || {
        let number = |rest: String| rest.split(' ').next().unwrap().parse::<u32>().unwrap();
        Vec::from_iter(printed(&cluster, "step ").into_iter().map(number))
    };
    let is_in_order = |steps: &[u32]| steps.last() == Some(&3000) && steps.is_sorted_by(|a, b| a + 1 == *b);
    cluster.json("ana", "submit --nodes 2 ./model");
    wait_for("the last line", || steps().contains(&3000).then_some(()));
    cluster.ask("ana", "cancel 1").says(0, &[]);
    assert!(is_in_order(&steps()));

    fs::remove_dir(scene.path("model.d/brake")).unwrap();
    cluster.ask("ana", "resume 1 --out out").right(&list);
    assert!(is_in_order(&steps()), "early lines are shown again");
}

/// Those of later tasks must not pass for those of the saved ones.
#[test]
fn equal_lines_of_kernels_are_all_shown_after_a_resume() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 3");
    fs::create_dir(scene.path("brake")).unwrap();
    scene.script("model", &format!("cd '{}'\nexec ./program warnings", scene.path("").display()));
    cluster.json("ana", "submit --nodes 2 --save-every 0.2 ./model");
    until(&cluster, 1, |now| now.tasks_saved >= 500);
    wait_for("the lines", || (printed(&cluster, "no convergence").len() >= 500).then_some(()));
    cluster.ask("ana", "cancel 1").says(0, &[]);

    scene.release();
    assert_eq!(cluster.ask("ana", "resume 1 --out out").complete().count("tasks"), 1000);
    assert_eq!(printed(&cluster, "no convergence").len(), 1000);
}

#[test]
fn saved_tasks_lines_outlive_their_node_and_the_leader() {
    let scene = Scene::new();
    let mut cluster = StandIn::up(&scene, "--machines 3");
    fs::create_dir(scene.path("brake")).unwrap();
    scene.script("model", &format!("cd '{}'\nsleep 0.3\nexec ./program warnings", scene.path("").display()));
    cluster.json("ana", "submit --nodes 2 --save-every 0.05 ./model");
    // Saves come once a second here, as the log's regular commits do. The sleep puts them out of step.
    for tasks in 500..505 {
        until(&cluster, 1, |now| now.tasks_saved >= tasks);
        assert!(printed(&cluster, "no convergence").len() as u64 >= tasks, "a saved task's line is not committed");
    }
    cluster.kill(&[0, 1, 2]);
    scene.release();
    (0..3).for_each(|machine| cluster.restart(machine));
    cluster.ask("ana", "wait 1 --out out").complete();
    assert_eq!(printed(&cluster, "no convergence").len(), 1000);
}

#[test]
fn a_last_line_without_an_end_is_logged() {
    let (scene, list) = (Scene::new(), List::ring(2, 64, 5));
    let cluster = StandIn::up(&scene, "--machines 3");
    scene.model("model", &list, 100, "printf 'total: 60'");
    cluster.ask("ana", "submit --nodes 2 --out out ./model").right(&list);
    assert_eq!(printed(&cluster, "| total:"), [" 60"]);
}

#[test]
fn a_line_in_which_a_node_exits_is_shown_once_and_whole() {
    let (scene, list) = (Scene::new(), List::ring(2, 64, 5));
    let cluster = StandIn::up(&scene, "--machines 3");
    // Only the process whose output is shown has two different pipes.
    let is_shown = "test $(readlink /proc/$$/fd/1) != $(readlink /proc/$$/fd/2)";
    let exits_once = format!("if {is_shown} && mkdir '{}' 2>/dev/null; then exit 1; fi", scene.path("once").display());
    scene.model("model", &list, 100, &format!("printf 'day 1 ...'\n{exits_once}\necho ' done'"));
    cluster.ask("ana", "submit --nodes 1 --out out ./model").right(&list);
    assert!(scene.path("once").exists());
    assert_eq!(printed(&cluster, "| day"), [" 1 ... done"]);
}

/// The mark that a restarted node puts in its output is for the host alone.
#[test]
fn a_restarted_nodes_mark_reaches_neither_the_logs_nor_a_wrappers_file() {
    for (tail, copy) in [("", None), ("| tee copy", Some("copy"))] {
        let scene = Scene::new();
        fs::create_dir(scene.path("brake")).unwrap();
        scene.script("model", &format!("cd '{}'\nprintf begun:\n./program warnings {tail}", scene.path("").display()));
        let cluster = StandIn::up(&scene, "--machines 3");
        // What is still in `tee` when a run stops is lost. It writes its file after its output.
        let until_passed_on = |copy| {
            let has_a_line = || fs::read_to_string(scene.path(copy)).ok().filter(|text| text.contains('\n'));
            wait_for("a line through the pipe", has_a_line)
        };
        cluster.json("ana", "submit --nodes 2 --save-every 0.2 ./model");
        until(&cluster, 1, |now| now.tasks_saved >= 500);
        copy.map(until_passed_on);
        cluster.ask("ana", "cancel 1").says(0, &[]);
        copy.inspect(|copy| fs::remove_file(scene.path(copy)).unwrap());
        cluster.ask("ana", "resume 1").says(0, &[]);
        copy.map(until_passed_on);
        scene.release();
        cluster.ask("ana", "wait 1 --out out").complete();
        let mut texts = Vec::from_iter(copy.map(|copy| fs::read_to_string(scene.path(copy)).unwrap()));
        texts.extend(["logs 1", "logs 1 --node 0"].map(|command| cluster.ask("ana", command).says(0, &[]).output));
        assert!(texts.iter().all(|text| text.contains("no convergence") && !text.contains("tasks go on")));
        assert_eq!(printed(&cluster, "begun:").len(), 1);
    }
}

/// `sort` holds all lines until its input ends. Behind `timeout`, which holds the pipe open, that never happens.
#[test]
fn lines_that_are_still_in_a_wrappers_filter_at_the_end_are_shown() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 3");
    let lines = ["./program warnings 2>&1 | sort | cat", "timeout 900 ./program warnings | (sleep 1; cat)"];
    for (run, line) in (1..).zip(lines) {
        scene.script("model", &format!("cd '{}'\n{line}", scene.path("").display()));
        cluster.ask("ana", &format!("submit --nodes 2 --out out{run} ./model")).says(0, &[]);
        assert_eq!(cluster.ask("ana", &format!("logs {run}")).output.matches("no convergence").count(), 1000, "{line}");
    }
}

/// A pipe takes no frames, so nothing says which task has printed a line.
#[test]
fn no_equal_line_is_lost_behind_a_wrappers_pipe() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 3");
    fs::create_dir(scene.path("brake")).unwrap();
    scene.script("model", &format!("cd '{}'\n./program warnings | cat", scene.path("").display()));
    cluster.json("ana", "submit --nodes 2 --save-every 0.2 ./model");
    until(&cluster, 1, |now| now.tasks_saved >= 500);
    wait_for("the lines", || (printed(&cluster, "no convergence").len() >= 500).then_some(()));
    cluster.ask("ana", "cancel 1").says(0, &[]);
    scene.release();
    cluster.ask("ana", "resume 1 --out out").complete();
    assert!(printed(&cluster, "no convergence").len() >= 1000);
}

#[test]
fn a_line_that_came_of_undone_rot_is_marked_as_withdrawn() {
    let (scene, list) = (Scene::new(), List::ring(2, 64, 100));
    let cluster = StandIn::up(&scene, "--machines 3 --cores 2");
    let go = scene.path("go");
    scene.model(
        "model",
        &list,
        20,
        &format!("echo begun\n(until test -e '{}'; do sleep 0.02; done; cat rain) &", go.display()),
    );
    fs::write(scene.path("rain"), "12 mm\n").unwrap();
    cluster.json("ana", "submit --nodes 2 --save-every 600 --input rain ./model");
    let first = until(&cluster, 1, |now| now.state == "running").nodes.remove(0).machine;
    let machine = cluster.machines.iter().position(|it| Some(&it.name) == first.as_ref()).unwrap();
    let mut files = walkdir::WalkDir::new(cluster.machines[machine].dir.join("runs/1/files")).into_iter().flatten();
    fs::write(files.find(|file| file.file_name() == "rain").unwrap().path(), "92 mm\n").unwrap();
    fs::write(go, "").unwrap();
    let has_logged = |words| cluster.ask("ana", "logs 1").output.contains(words);
    wait_for("the wrong line", || has_logged("92 mm").then_some(()));
    cluster.kill(&[machine]);
    wait_for("the right line", || has_logged("12 mm").then_some(()));
    assert!(has_logged("| [withdrawn] 92 mm") && has_logged("| 12 mm"));
    assert_eq!(printed(&cluster, "| begun").len(), 1, "a line that has come again stands");
}
