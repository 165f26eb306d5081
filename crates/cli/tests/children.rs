//! The processes that a program starts end with its node, and its output never piles up.

mod support;

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::Stdio;
use std::time::Duration;

use support::{Family, List, MIB, Run, Scene, signal, size_of_tree, wait_for};

const OPTIONS: &str = "--nodes 3 --save-every 0.1";
/// One of the family clears its environment, so what it reads is not known.
const RESUMING: &str = "--nodes 3 --save-every 0.1 --resume";
const FREE: u64 = 300;

#[test]
fn children_end_with_their_node_and_with_a_killed_launcher_whose_run_then_resumes() {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 2000));
    let family = Family::new(&scene, "model", &scene.braked(&list, FREE));
    let mut run = scene.start(OPTIONS, "./model");
    let node = run.until_saved(FREE).nodes[1].pid();
    let children = family.of(node);
    signal(node, libc::SIGKILL);
    run.until_recovered(1);
    family.wait_until_dead(&children);

    signal(run.pid(), libc::SIGKILL);
    run.wait();
    family.wait_until_dead(&family.all());
    scene.release();
    scene.start(RESUMING, "./model").wait().right(&list);
    assert!(family.alive().is_empty());
}

#[test]
fn a_child_in_the_programs_group_ends_even_if_the_supervisor_is_killed() {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 2000));
    let family = Family::new(&scene, "model", &scene.braked(&list, FREE));
    let mut run = scene.start(OPTIONS, "./model");
    let node = run.until_saved(FREE).nodes[1].pid();
    let field = |pid: u32, name: &str| -> u32 {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix(name)).unwrap();
        line.split_whitespace().next().unwrap().parse().unwrap()
    };
    let plain = family.of(node).into_iter().find(|&child| field(child, "NSpgid:") == node).unwrap();
    signal(field(node, "PPid:"), libc::SIGKILL);
    family.wait_until_dead(&[node, plain]);
    scene.release();
    run.wait().right(&list);
}

#[test]
fn a_nodes_folder_stays_held_for_as_long_as_a_killed_child_lingers() {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 2000));
    let family = Family::new(&scene, "model", &scene.braked(&list, FREE));
    let mut run = scene.start(OPTIONS, "./model");
    let node = run.until_saved(FREE).nodes.remove(1);
    let (child, folder) = (family.of(node.pid())[0] as i32, File::open(node.dir.as_ref().unwrap()).unwrap());
    // A killed process is not gone until its tracer has waited for it, just as if it hung in the kernel.
    // SAFETY: neither call is given a pointer.
    assert_eq!(unsafe { libc::ptrace(libc::PTRACE_SEIZE, child, 0_usize, 0_usize) }, 0);
    signal(run.pid(), libc::SIGKILL);
    // A slow machine can only make this pass more easily. It outlasts any grace that would seem generous.
    std::thread::sleep(Duration::from_secs(35));
    assert!(folder.try_lock().is_err());
    // SAFETY: as above.
    unsafe { libc::waitpid(child, std::ptr::null_mut(), libc::__WALL) };
    wait_for("the folder", || folder.try_lock().ok());
}

#[test]
fn a_runs_state_is_private_even_if_it_was_not_before() {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 2000));
    let state = scene.path("state/ledgerline-state");
    fs::create_dir_all(&state).and_then(|()| fs::set_permissions(&state, fs::Permissions::from_mode(0o755))).unwrap();
    scene.start(OPTIONS, &scene.braked(&list, FREE)).until_saved(FREE);
    assert_eq!(state.metadata().unwrap().permissions().mode() & 0o777, 0o700);
}

#[test]
fn children_end_with_a_sequential_run_however_it_ends() {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 2000));
    let family = Family::new(&scene, "model", &scene.braked(&list, 0));
    let run = scene.start("--sequential", "./model");
    wait_for("the children", || (family.all().len() == Family::SIZE).then_some(()));
    signal(run.pid(), libc::SIGKILL);
    family.wait_until_dead(&family.all());
    scene.release();
    scene.run("--sequential", "./model").complete();
    assert!(family.alive().is_empty());
}

#[test]
fn children_end_with_a_killed_verify_or_plan() {
    for command in ["verify --in-place --recompute out ./model", "plan --nodes 2 ./model"] {
        let scene = Scene::new();
        let family = Family::new(&scene, "model", "sh -c 'while test -d gate; do sleep 0.1; done; exec ./program sum'");
        scene.run("--sequential", "./model").complete();
        fs::remove_file(scene.path("children")).and_then(|()| fs::create_dir(scene.path("gate"))).unwrap();
        let run = Run::start(&scene, scene.command(command));
        wait_for("the children", || (family.all().len() == Family::SIZE).then_some(()));
        signal(run.pid(), libc::SIGKILL);
        family.wait_until_dead(&family.all());
    }
}

#[test]
fn a_flood_of_output_leaves_short_logs_with_both_ends() {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 5));
    let flood = "{ echo first words; yes flood | head -c 50000000; echo; echo last words; } >&2";
    scene.script("model", &format!("{flood}\nexec {}", scene.braked(&list, 1000)));
    scene.start(OPTIONS, "./model").wait().exact(&list);
    assert!(size_of_tree(&scene.path("state")) < 8 * MIB);
    let log = fs::read_to_string(scene.path("state/ledgerline-state/logs/node-2.log")).unwrap();
    assert!(log.starts_with("first words\n") && log.ends_with("last words\n") && log.contains("left out"));
}

#[test]
fn output_waits_for_a_slow_reader_and_none_is_lost() {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 5));
    let flood = "yes $(printf %09999d 0) | head -c 400000000";
    scene.script("model", &format!("{flood}\ntouch printed-$$\nexec {}", scene.braked(&list, 1000)));
    let mut command = scene.command("run --out out --nodes 2 ./model");
    let mut launcher = command.stdout(Stdio::piped()).spawn().unwrap();
    // The second node prints to its log alone, so it is not held up.
    let is_mark = |entry: fs::DirEntry| entry.file_name().as_encoded_bytes().starts_with(b"printed-");
    wait_for("one node to print it all", || fs::read_dir(scene.path("")).unwrap().flatten().any(is_mark).then_some(()));
    assert!(support::peak_resident_bytes(launcher.id()) < 100 * MIB);
    assert_eq!(std::io::copy(&mut launcher.stdout.take().unwrap(), &mut std::io::sink()).unwrap(), 400_000_000);
    assert!(launcher.wait().unwrap().success());
}

#[test]
fn a_nodes_death_is_noticed_though_the_launchers_parent_ignores_its_children() {
    let scene = Scene::new();
    let mut command = scene.command("run --out out --nodes 2 ./program bad-task segfault");
    // SAFETY: `signal` is safe to call between fork and exec.
    unsafe {
        command.pre_exec(|| {
            libc::signal(libc::SIGCHLD, libc::SIG_IGN);
            Ok(())
        })
    };
    Run::start(&scene, command).wait().failed(1, &["task 51 (bad)", "SIGSEGV"]);
}

#[test]
fn a_child_outside_the_programs_group_ends_even_if_the_supervisor_is_killed() {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 2000));
    let family = Family::new(&scene, "model", &scene.braked(&list, FREE));
    let mut run = scene.start(OPTIONS, "./model");
    let node = run.until_saved(FREE).nodes[1].pid();
    let status = fs::read_to_string(format!("/proc/{node}/status")).unwrap();
    let supervisor = status.lines().find_map(|line| line.strip_prefix("PPid:")).unwrap().trim().parse().unwrap();
    let others = family.of(run.until_saved(FREE).nodes[0].pid());
    signal(supervisor, libc::SIGKILL);
    run.until_recovered(1);
    assert!(others.iter().all(|child| family.alive().contains(child)));
    scene.release();
    run.wait().right(&list);
    assert!(family.alive().is_empty());
}

#[test]
fn a_child_outside_the_programs_group_ends_even_if_supervisor_and_launcher_are_killed_together() {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 2000));
    let family = Family::new(&scene, "model", &scene.braked(&list, FREE));
    let mut run = scene.start(OPTIONS, "./model");
    let status = fs::read_to_string(format!("/proc/{}/status", run.until_saved(FREE).nodes[1].pid())).unwrap();
    let supervisor = status.lines().find_map(|line| line.strip_prefix("PPid:")).unwrap().trim().parse().unwrap();
    signal(run.pid(), libc::SIGSTOP);
    [supervisor, run.pid()].into_iter().for_each(|pid| signal(pid, libc::SIGKILL));
    run.wait();
    scene.release();
    scene.start(RESUMING, "./model").wait().right(&list);
    assert!(family.alive().is_empty());
}
