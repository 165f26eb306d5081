//! Registries that are put back from backups, and the machines and clients that know better.

use std::process::Command;
use std::time::Duration;

use serde_json::Value;

use crate::own_folder::{copy, put_back};
use crate::resume::until;
use crate::stand_in::{Machine, StandIn};
use crate::support::{Ended, List, Run, Scene, is_alive, signal, wait_for};

pub const WAITS: &str = "the registry waits, since it has gone back in time";

/// A user's command that has a home, and so remembers.
fn at_home(scene: &Scene, mut command: Command) -> Ended {
    command.env("HOME", scene.path("home"));
    Run::start(scene, command).wait()
}

pub fn back_up(scene: &Scene, cluster: &mut StandIn, machines: &[usize]) {
    cluster.kill(machines);
    machines.iter().for_each(|it| copy(scene, &format!("cluster/m{it}"), &format!("image-{it}")));
    machines.iter().for_each(|&it| cluster.restart(it));
}

pub fn restore(scene: &Scene, cluster: &mut StandIn, machines: &[usize]) {
    cluster.kill(machines);
    machines.iter().for_each(|it| put_back(scene, &format!("image-{it}"), &format!("cluster/m{it}")));
    machines.iter().for_each(|&it| cluster.restart(it));
}

#[test]
fn a_machine_that_has_never_voted_stops_a_restored_voter_until_the_admin_gives_the_work_up() {
    let scene = Scene::new();
    let mut cluster = StandIn::founded(&scene, 2, "--voters 1");
    back_up(&scene, &mut cluster, &[0]);
    cluster.ask("admin", "credentials revoke ben").says(0, &[]);
    let kept = cluster.machines[1].dir.join("confirmed");
    wait_for("it to be kept", || kept.metadata().ok().filter(|it| it.len() > 0));
    cluster.kill(&[1]);
    restore(&scene, &mut cluster, &[0]);
    cluster.restart(1);
    cluster.until_said(0, WAITS);
    cluster.ask("ben", "ps --patience 1").says(1, &[]);
    cluster.kill(&[0]);
    cluster.machines[0].command.push("--trust-disk".into());
    cluster.restart(0);
    cluster.until_whole(1);
    cluster.kill(&[0]);
    cluster.machines[0].command.pop();
    cluster.restart(0);
    cluster.until_whole(1);
}

/// A copy of a folder is in doubt, as the folder itself is after a power cut.
#[test]
fn a_command_says_whom_the_voters_wait_for() {
    let scene = Scene::new();
    let mut cluster = StandIn::founded(&scene, 3, "");
    back_up(&scene, &mut cluster, &[0, 1, 2]);
    cluster.kill(&[2]);
    restore(&scene, &mut cluster, &[0, 1]);
    let silent = format!("waits for the agents at [{}]", cluster.machines[2].address);
    let says = || cluster.ask("admin", "cluster status --patience 1").output;
    assert!(wait_for(&silent, || Some(says()).filter(|it| it.contains(&silent))).contains("--trust-disk"));
}

/// All machines are put back to before a run that only its client remembers.
fn forgetful_of_a_run(scene: &Scene) -> StandIn<'_> {
    let mut cluster = StandIn::founded(scene, 3, "");
    back_up(scene, &mut cluster, &[0, 1, 2]);
    let submit = format!("submit --nodes 1 {}", scene.tasks(&List::ring(2, 64, 2)));
    at_home(scene, cluster.command("ana", &submit)).says(0, &[]);
    restore(scene, &mut cluster, &[0, 1, 2]);
    cluster.until_whole(3);
    cluster
}

#[test]
fn a_client_stops_a_restored_cluster_that_lacks_its_run() {
    let scene = Scene::new();
    let mut cluster = forgetful_of_a_run(&scene);
    let asks = Run::start(&scene, {
        let mut command = cluster.command("ana", "ps");
        command.env("XDG_STATE_HOME", scene.path("home/.local/state"));
        command
    });
    (0..3).for_each(|machine| cluster.until_said(machine, "gone back in time"));
    cluster.kill(&[0, 1, 2]);
    drop(asks);
    (0..3).for_each(|machine| cluster.restart(machine));
    let before = cluster.logged().matches("gone back in time").count();
    wait_for("it to stop again", || (cluster.logged().matches("gone back in time").count() > before).then_some(()));
    cluster.ask("ben", "ps --patience 1").says(1, &[]);
}

/// The cluster is off during the trial, and then boots just as a restored one does.
#[test]
fn a_trial_on_a_copy_of_a_cluster_does_not_stop_the_real_one() {
    let scene = Scene::new();
    let mut cluster = StandIn::founded(&scene, 3, "");
    back_up(&scene, &mut cluster, &[0, 1, 2]);
    (0..3).for_each(|it| copy(&scene, &format!("image-{it}"), &format!("real-{it}")));
    restore(&scene, &mut cluster, &[0, 1, 2]);
    at_home(&scene, cluster.command("ana", &format!("submit --nodes 1 {}", scene.tasks(&List::ring(2, 64, 2)))))
        .says(0, &[]);
    // An era is named by its second.
    std::thread::sleep(Duration::from_secs(1));
    (0..3).for_each(|it| copy(&scene, &format!("real-{it}"), &format!("image-{it}")));
    restore(&scene, &mut cluster, &[0, 1, 2]);
    at_home(&scene, cluster.command("ana", "ps")).says(2, &["unless you have used a copy"]);
    at_home(&scene, cluster.command("ana", "ps")).says(0, &[]);
    cluster.ask("admin", "credentials revoke ben").says(0, &[]);
}

#[test]
fn a_client_is_told_once_if_its_runs_number_has_been_given_out_again() {
    let scene = Scene::new();
    let cluster = forgetful_of_a_run(&scene);
    assert_eq!(cluster.json("ben", &format!("submit --nodes 1 {}", scene.tasks(&List::ring(2, 64, 3)))), 1);
    at_home(&scene, cluster.command("ana", "wait 1")).says(2, &["gone back in time", "another run's"]);
    at_home(&scene, cluster.command("ana", "ps")).says(0, &["ben"]);
}

#[test]
fn a_run_that_completed_after_the_backup_is_complete() {
    for is_cancelled in [true, false] {
        let scene = Scene::new();
        let mut cluster = StandIn::founded(&scene, 2, "--voters 1 --cores 1");
        let (list, _) = crate::resume::start(&scene, &cluster, "--nodes 2");
        if is_cancelled {
            cluster.ask("ana", "cancel 1").says(0, &[]);
        }
        back_up(&scene, &mut cluster, &[0]);
        scene.release();
        cluster.ask("ana", if is_cancelled { "resume 1 --out out" } else { "wait 1 --out out" }).right(&list);
        let is_packed = |it: &Machine| it.dir.join("logs/1/packing-list").exists() && !it.dir.join("runs/1").exists();
        wait_for("its saves to go", || cluster.machines.iter().all(is_packed).then_some(()));
        cluster.kill(&[0, 1]);
        put_back(&scene, "image-0/registry", "cluster/m0/registry");
        cluster.machines[0].command.push("--trust-disk".into());
        [1, 0].into_iter().for_each(|machine| cluster.restart(machine));
        crate::resume::until(&cluster, 1, |now| now.state == "complete");
        cluster.ask("ana", "fetch 1 --out again").says(0, &[]);
        assert_eq!(scene.files("again")["tiles.jsonl"], scene.files("out")["tiles.jsonl"]);
        let report = |out: &str| {
            let mut report: Value =
                serde_json::from_slice(&std::fs::read(scene.path(out).join("report.json")).unwrap()).unwrap();
            report.as_object_mut().unwrap().retain(|name, _| !["total_seconds", "report_crc32"].contains(&&**name));
            report
        };
        assert_eq!(report("again"), report("out"));
    }
}

#[test]
fn a_stand_in_that_is_put_back_starts_with_the_flag_that_its_error_names() {
    let scene = Scene::new();
    let up = |options: &str| {
        let _ = std::fs::remove_file(scene.path("cluster/env"));
        let mut command = scene.command(&format!("cluster up --dir cluster --machines 2 {options}"));
        command.env("XDG_STATE_HOME", scene.path("home/.local/state"));
        Run::start(&scene, command)
    };
    let stop = |cluster: StandIn| {
        signal(cluster.launcher(), libc::SIGINT);
        let has_ended = || !is_alive(cluster.launcher()) && cluster.machines.iter().all(|it| !is_alive(it.pid));
        wait_for("it to stop", || has_ended().then_some(()));
    };
    let cluster = StandIn::up(&scene, "--machines 2");
    let revoke = || cluster.command("admin", "credentials revoke ben");
    let (first, again) = (revoke(), revoke());
    cluster.machines.iter().for_each(|it| signal(it.pid, libc::SIGSTOP));
    copy(&scene, "cluster", "image");
    cluster.machines.iter().for_each(|it| signal(it.pid, libc::SIGCONT));
    at_home(&scene, first).says(0, &[]);
    stop(cluster);
    put_back(&scene, "image", "cluster");
    up("").wait().says(2, &["gone back in time", "add --trust-disk"]);
    let _up = up("--trust-disk");
    wait_for("it to come up", || scene.path("cluster/env").exists().then_some(()));
    at_home(&scene, again).says(0, &[]);
}

#[test]
fn what_a_client_knows_of_clusters_long_gone_does_not_pile_up() {
    let (scene, folder) = (Scene::new(), "home/.local/state/ledgerline");
    std::fs::create_dir_all(scene.path(folder)).unwrap();
    for name in ["confirmed-old", "notes"] {
        std::fs::File::create(scene.path(folder).join(name)).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    }
    at_home(&scene, StandIn::up(&scene, "--machines 2").command("ana", "ps")).says(0, &[]);
    assert_eq!(scene.names(folder), ["notes"]);
}

#[test]
fn a_restored_cluster_that_has_removed_a_run_keeps_its_leader_when_a_later_voter_boots() {
    let scene = Scene::new();
    let mut cluster = StandIn::founding(&scene, 5, "");
    cluster.join_only(3);
    let until =
        |cluster: &StandIn, flag, count| wait_for(flag, || (cluster.count_machines(flag) == count).then_some(()));
    (0..3).for_each(|machine| cluster.restart(machine));
    until(&cluster, "voter", 3);
    cluster.ask("ana", &format!("submit --nodes 1 --wait {}", scene.tasks(&List::ring(2, 64, 2)))).says(0, &[]);
    back_up(&scene, &mut cluster, &[0, 1, 2]);
    (3..5).for_each(|machine| cluster.restart(machine));
    until(&cluster, "voter", 5);
    // With two of the first voters down, this needs both later ones.
    cluster.kill(&[0, 1]);
    cluster.ask("admin", "credentials revoke ben").says(0, &[]);
    cluster.kill(&[2, 3, 4]);
    (0..3).for_each(|it| put_back(&scene, &format!("image-{it}"), &format!("cluster/m{it}")));
    (0..3).for_each(|machine| cluster.restart(machine));
    cluster.ask("ana", "rm 1").says(0, &[]);
    cluster.restart(3);
    until(&cluster, "up", 4);
    assert_eq!(cluster.runs(), 0);
}

/// The only voter has a backup from when run 1 was queued. That has since saved on machines 2 and 3, and 4 and 5 are off.
pub fn saved_since_the_backup<'a>(scene: &'a Scene, list: &List, options: &str) -> StandIn<'a> {
    let mut cluster = StandIn::founding(scene, 6, &format!("--voters 1 {options}"));
    let join = cluster.machines[0].address.to_string();
    for (number, Machine { command, .. }) in cluster.machines.iter_mut().enumerate() {
        let at = command.iter().position(|word| word == "--join").unwrap();
        command[at + 1].clone_from(&join);
        command.push(format!("--cores={}", u8::from(number >= 2)));
    }
    (0..6).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(1);
    cluster.kill(&[2, 3, 4, 5]);
    wait_for("the workers to be missed", || (cluster.count_machines("up") == 2).then_some(()));
    scene.script("model", &format!("cd '{}'\nexec {}", scene.path("").display(), scene.braked(list, 200)));
    cluster.json("ana", "submit --nodes 2 --save-every 0.2 ./model");
    back_up(scene, &mut cluster, &[0]);

    [2, 3].into_iter().for_each(|machine| cluster.restart(machine));
    until(&cluster, 1, |now| now.tasks_saved >= 200);
    cluster
}

#[test]
fn a_run_that_was_queued_at_the_backup_waits_for_its_saves_once_the_later_work_is_given_up() {
    let (scene, list) = (Scene::new(), List::ring(8, 64, 1000));
    let mut cluster = saved_since_the_backup(&scene, &list, "");
    let witnessed = cluster.machines[1].dir.join("confirmed");
    let before =
        wait_for("the submission to be witnessed", || std::fs::read(&witnessed).ok().filter(|it| !it.is_empty()));
    cluster.ask("ana", "cancel 1").says(0, &[]);
    wait_for("its end to be witnessed", || std::fs::read(&witnessed).ok().filter(|it| *it != before));
    cluster.kill(&[2, 3]);
    restore(&scene, &mut cluster, &[0]);
    cluster.until_said(0, WAITS);
    cluster.kill(&[0]);
    cluster.machines[0].command.push("--trust-disk".into());
    [0, 4, 5].into_iter().for_each(|machine| cluster.restart(machine));
    waits_for_its_saves(&scene, &mut cluster, &list);
}

pub fn waits_for_its_saves(scene: &Scene, cluster: &mut StandIn, list: &List) {
    assert_eq!(until(cluster, 1, |now| ["running", "stalled"].contains(&&*now.state)).state, "stalled");
    scene.release();
    [2, 3].into_iter().for_each(|machine| cluster.restart(machine));
    assert!(cluster.ask("ana", "wait 1 --out out").right(list).count("tasks_executed") <= list.tasks() - 200);
}
