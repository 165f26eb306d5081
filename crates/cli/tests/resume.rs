//! With no `--state`, the same command goes on from its saves, and nothing but its own complete run or `--fresh` loses them.

mod support;

use std::process::Command;

use support::{List, Run, Scene, signal};

const OPTIONS: &str = "--nodes 3 --save-every 0.1 --resume";
const FREE: u64 = 300;

fn ring() -> List {
    List::ring(3, 4096, 2000)
}

/// Runs `command` until it has saved, and ends it with a signal.
fn interrupt(scene: &Scene, command: Command, number: i32) {
    let mut run = Run::start(scene, command).with_state_in("out");
    run.until_saved(FREE);
    signal(run.pid(), number);
    assert!(run.wait().tiles.is_none());
}

fn run_command(scene: &Scene, what: &str) -> Command {
    scene.command(&format!("run --out out {OPTIONS} {what}"))
}

#[test]
fn the_same_command_goes_on_after_a_hang_up_a_kill_or_an_interrupt_and_leaves_no_state() {
    for number in [libc::SIGHUP, libc::SIGKILL, libc::SIGINT] {
        let (scene, list) = (Scene::new(), ring());
        let what = scene.braked(&list, FREE);
        let mut command = run_command(&scene, &what);
        // SAFETY: `signal` is safe to call between fork and exec. The tests may themselves run under `nohup`.
        unsafe {
            std::os::unix::process::CommandExt::pre_exec(&mut command, || {
                libc::signal(libc::SIGHUP, libc::SIG_DFL);
                Ok(())
            })
        };
        interrupt(&scene, command, number);
        scene.release();
        let ended = scene.run(OPTIONS, &what).right(&list).says(0, &["going on"]);
        assert!(ended.count("tasks_executed") <= list.tasks() - FREE);
        assert!(!scene.path("out/.ledgerline-state").exists());
        scene.run(OPTIONS, &what).exact(&list);
    }
}

#[test]
fn saves_outlast_refused_and_failed_commands() {
    let (scene, list) = (Scene::new(), ring());
    let what = scene.braked(&list, FREE);
    interrupt(&scene, run_command(&scene, &what), libc::SIGKILL);
    scene.release();
    scene.run("", "flood absent.toml").says(2, &[]);
    for what in ["./program bad-task error", "./program bad-input", "--sequential ./program noisy"] {
        assert!(scene.run("", what).tiles.is_none());
    }
    assert!(scene.run(OPTIONS, &what).right(&list).count("tasks_executed") <= list.tasks() - FREE);
}

#[test]
fn fresh_starts_anew() {
    let (scene, list) = (Scene::new(), ring());
    let what = scene.braked(&list, FREE);
    interrupt(&scene, run_command(&scene, &what), libc::SIGKILL);
    scene.release();
    scene.run("--nodes 2 --fresh", &what).exact(&list);
    assert!(!scene.path("out/.ledgerline-state").exists());
}
