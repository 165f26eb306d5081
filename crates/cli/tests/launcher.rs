//! The launcher's own duties: signals, its folders, paused nodes, pinned inputs and the program's output.

mod support;

use std::fs;

use support::{List, Scene, is_alive, signal};

const OPTIONS: &str = "--nodes 3 --save-every 0.1";
const FREE: u64 = 300;

fn ring() -> List {
    List::ring(3, 4096, 2000)
}

#[test]
fn a_signal_stops_the_nodes_and_leaves_a_report_and_a_run_to_resume() {
    let (scene, list) = (Scene::new(), ring());
    let what = scene.braked(&list, FREE);
    for (number, name) in [(libc::SIGINT, "SIGINT"), (libc::SIGTERM, "SIGTERM")] {
        let mut run = scene.start(OPTIONS, &what);
        let status = run.until_saved(FREE);
        signal(run.pid(), number);
        run.wait().failed(1, &[name, "resumes"]);
        assert!(status.nodes.iter().all(|node| !is_alive(node.pid())));
        scene.ledgerline("status --state state").says(0, &["failed"]);
    }
    scene.release();
    assert!(scene.start(OPTIONS, &what).wait().right(&list).count("tasks_executed") <= list.tasks() - FREE);
}

#[test]
fn sigterm_saves_all_work_first_even_if_the_nodes_get_it_too() {
    let (scene, list) = (Scene::new(), ring());
    let what = scene.braked(&list, FREE);
    let mut run = scene.start("--nodes 3 --save-every 9999", &what);
    let status = run.until("unsaved work", |now| now.tasks_done > FREE);
    status.nodes.iter().map(|node| node.pid()).chain([run.pid()]).for_each(|pid| signal(pid, libc::SIGTERM));
    let stopped = run.wait().failed(1, &["SIGTERM", "resumes"]);
    scene.release();
    let resumed = scene.start("--nodes 3", &what).wait().right(&list);
    assert_eq!(stopped.count("tasks_executed") + resumed.count("tasks_executed"), list.tasks());
}

#[test]
fn a_node_that_has_a_child_or_a_daemon_or_ignores_sigterm_does_not_outlive_it() {
    for prelude in ["sleep 1000 &", "(sleep 1000 &)", "trap '' TERM"] {
        let (scene, list) = (Scene::new(), ring());
        scene.script("model", &format!("{prelude}\nexec {}", scene.braked(&list, FREE)));
        let mut run = scene.start("--nodes 3", "./model");
        let node = run.until("some work", |now| now.tasks_done > FREE).nodes[0].pid();
        let stat = std::fs::read_to_string(format!("/proc/{node}/stat")).unwrap();
        signal(stat.rsplit(") ").next().unwrap().split(' ').nth(1).unwrap().parse().unwrap(), libc::SIGTERM);
        run.until_recovered(1);
        scene.release();
        run.wait().right(&list).says(0, &["SIGTERM may have disturbed", "restarting all nodes"]);
    }
}

#[test]
fn a_time_limit_stops_a_run_with_or_without_nodes() {
    let scene = Scene::new();
    let what = scene.braked(&List::ring(8, 64, 1000), 0);
    for how in ["--nodes 2", "--sequential"] {
        scene.run(&format!("{how} --time-limit 0.5"), &what).failed(1, &["--time-limit"]);
    }
    scene.run("--time-limit 0", &what).says(2, &["above 0"]);
}

#[test]
fn a_run_that_is_stopped_shows_the_line_that_its_program_had_begun() {
    let (scene, list) = (Scene::new(), ring());
    scene.script("model", &format!("printf 'solving...'\nexec {}", scene.braked(&list, FREE)));
    let mut run = scene.start(OPTIONS, "./model");
    run.until_saved(FREE);
    signal(run.pid(), libc::SIGINT);
    run.wait().failed(1, &["SIGINT"]).says(1, &["solving..."]);
}

#[test]
fn a_second_launcher_is_refused_and_harms_nothing() {
    let (scene, list) = (Scene::new(), ring());
    let what = scene.braked(&list, FREE);
    let mut run = scene.start(OPTIONS, &what);
    run.until_saved(FREE);
    scene.ledgerline(&format!("run --out other --state state {OPTIONS} {what}")).says(2, &["another run is using"]);
    scene.ledgerline(&format!("run --out out --state other {OPTIONS} {what}")).says(2, &["another run is writing"]);
    scene.release();
    run.wait().exact(&list);
}

#[test]
fn the_state_may_share_a_folder_with_the_results_and_the_users_files() {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 5));
    let theirs = ["logs", "scratch", "disks-old"].map(|folder| scene.path("out").join(folder).join("mine"));
    for file in &theirs {
        fs::create_dir_all(file.parent().unwrap()).and_then(|()| fs::write(file, "mine")).unwrap();
    }
    scene.run("--nodes 3 --state out", scene.tasks(&list)).exact(&list);
    assert!(theirs.iter().all(|file| file.exists()));
}

#[test]
fn a_paused_node_is_replaced_and_the_programs_output_is_shown_once() {
    let (scene, list) = (Scene::new(), ring());
    scene.script("model", &format!("echo 'said once'\nexec {}", scene.braked(&list, FREE)));
    let mut run = scene.start(&format!("{OPTIONS} --silence 1"), "./model");
    let paused = run.until_saved(FREE).nodes[0].pid();
    signal(paused, libc::SIGSTOP);
    run.until_recovered(1);
    assert!(!is_alive(paused));
    scene.release();
    // The loss is logged with the node's last output, which is the only other mention.
    let output = run.wait().right(&list).output.replace("Its last output:\nsaid once", "");
    assert_eq!(output.matches("said once").count(), 1);
}

#[test]
fn a_node_that_is_paused_at_its_start_is_replaced() {
    let (scene, list) = (Scene::new(), ring());
    let pause = format!("mkdir '{}' 2>/dev/null && kill -STOP $$", scene.path("paused").display());
    scene.script("model", &format!("{pause}\nexec {}", scene.braked(&list, u64::MAX)));
    scene
        .start(&format!("{OPTIONS} --silence 1"), "./model")
        .wait()
        .right(&list)
        .says(0, &["was stopped for too long"]);
    assert!(scene.path("paused").exists());
}

#[test]
fn a_node_that_freezes_behind_a_wrapper_is_replaced_too() {
    let (scene, list) = (Scene::new(), ring());
    let mut run =
        scene.start(&format!("{OPTIONS} --silence 1"), &format!("timeout 9999 {}", scene.braked(&list, FREE)));
    let wrapper = run.until_saved(FREE).nodes[1].pid();
    let frozen =
        fs::read_to_string(format!("/proc/{wrapper}/task/{wrapper}/children")).unwrap().trim().parse().unwrap();
    // On a busy machine its number can be given out again within seconds. An open file stays with the process.
    let mut state = fs::File::open(format!("/proc/{frozen}/stat")).unwrap();
    signal(frozen, libc::SIGSTOP);
    run.until_recovered(1);
    let state = std::io::read_to_string(&mut state).unwrap_or_default();
    assert!(state.rsplit_once(") ").is_none_or(|(_, fields)| fields.starts_with(['Z', 'X'])), "{state}");
    scene.release();
    run.wait().right(&list).says(0, &["stopped answering"]);
}

#[test]
fn an_input_that_changes_fails_the_run_even_if_it_is_changed_back() {
    let (scene, list) = (Scene::new(), ring());
    fs::write(scene.path("rain.csv"), "1").unwrap();
    let mut run = scene.start(&format!("{OPTIONS} --input rain.csv"), &scene.braked(&list, FREE));
    run.until_saved(FREE);
    for text in ["2", "1"] {
        fs::write(scene.path("rain.csv"), text).unwrap();
    }
    scene.release();
    run.wait().failed(1, &["rain.csv changed"]);
}

#[test]
fn an_input_that_changes_fails_a_sequential_run_too() {
    let scene = Scene::new();
    fs::write(scene.path("rain.csv"), "1").unwrap();
    scene.script("model", "echo 2 >$1\nexec ./program sum");
    scene.run("--sequential", "./model rain.csv").failed(1, &["rain.csv changed"]);
}
