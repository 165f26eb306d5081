//! Clusters with an anchor, whose voters are put back when no machine or client knows better.

use std::fs;
use std::sync::RwLock;

use crate::gone_back::{WAITS, back_up, restore, saved_since_the_backup, waits_for_its_saves};
use crate::s3::S3;
use crate::stand_in::StandIn;
use crate::support::{List, Run, Scene, wait_for};

const POINTS: &str = "anchor/ledgerline-store";

fn anchored(scene: &Scene, machines: usize) -> StandIn<'_> {
    scene.ledgerline("cluster anchor anchor").says(0, &["--anchor"]);
    StandIn::founded(scene, machines, "--anchor anchor")
}

#[test]
fn voters_that_are_all_put_back_stop_until_the_admin_gives_the_work_up() {
    let scene = Scene::new();
    let mut cluster = anchored(&scene, 3);
    let submit = format!("submit --nodes 1 {}", scene.tasks(&List::ring(2, 64, 2)));
    back_up(&scene, &mut cluster, &[0, 1, 2]);
    assert_eq!(cluster.json("ana", &submit), 1);
    restore(&scene, &mut cluster, &[0, 1, 2]);
    cluster.until_said(0, WAITS);
    cluster.ask("ben", "ps --patience 1").says(1, &[]);
    cluster.kill(&[0]);
    cluster.machines[0].command.push("--trust-disk".into());
    cluster.restart(0);
    assert_eq!(cluster.runs(), 0);
    cluster.ask("admin", "credentials revoke ben").says(0, &[]);
    cluster.kill(&[0, 1, 2]);
    cluster.machines[0].command.pop();
    (0..3).for_each(|machine| cluster.restart(machine));
    assert_eq!(cluster.json("admin", "cluster status --json")["revoked"], serde_json::json!(["ben"]));
}

/// A leader that is put back with its memory is never elected anew. It finds the anchor ahead of it, as here.
#[test]
fn a_leader_that_finds_its_anchor_ahead_confirms_nothing() {
    let scene = Scene::new();
    let mut cluster = anchored(&scene, 2);
    cluster.ask("admin", "credentials revoke ben").says(0, &[]);
    let point = scene.names(POINTS).into_iter().max_by_key(String::len).unwrap();
    let mut numbers = Vec::from_iter(point.split('.'));
    numbers[4] = "ffff";
    fs::write(scene.path(POINTS).join(numbers.join(".")), "").unwrap();
    cluster.ask("admin", "credentials revoke ana --patience 2").says(1, &[]);
    cluster.until_said(0, WAITS);
}

#[test]
fn nothing_is_confirmed_while_the_anchor_is_away_and_it_does_not_grow() {
    let scene = Scene::new();
    let cluster = anchored(&scene, 2);
    fs::rename(scene.path("anchor"), scene.path("away")).unwrap();
    fs::create_dir(scene.path("anchor")).unwrap();
    cluster.ask("admin", "credentials revoke ben --patience 1").says(1, &["the anchor", "Mount it"]);
    assert_eq!(cluster.json("admin", "cluster status --json")["revoked"], serde_json::json!([]));
    fs::rename(scene.path("away"), scene.path("anchor")).unwrap();
    (0..5).for_each(|user| _ = cluster.ask("admin", &format!("credentials revoke user{user}")).says(0, &[]));
    assert_eq!(scene.names(POINTS).len(), 3, "its mark and the last two points");
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_command_says_in_time_that_the_anchors_server_hangs() {
    static HANG: RwLock<()> = RwLock::new(());
    let scene = Scene::new();
    let s3 = S3::start(&scene);
    let door = s3.door();
    let variables = || door.env.split(' ').map(String::from);
    let mut make = scene.command("cluster anchor s3://runs");
    make.envs(
        variables().map(|it| it.split_once('=').map(|(name, value)| (name.to_owned(), value.to_owned())).unwrap()),
    );
    Run::start(&scene, make).wait().says(0, &[]);
    let mut cluster = StandIn::founding(&scene, 2, "--anchor s3://runs");
    for machine in 0..2 {
        cluster.machines[machine].command.splice(..0, ["env".to_owned()].into_iter().chain(variables()));
        cluster.restart(machine);
    }
    cluster.ask("admin", "credentials revoke ana").says(0, &[]);
    let hang = HANG.write().unwrap();
    door.refuse(|_| HANG.read().ok().and(None));
    // The call itself would fail only after 60 s. Until then the leader says every 2 s that it is at work.
    cluster.ask("admin", "credentials revoke ben --patience 4").says(1, &["the anchor s3://runs has not answered for"]);
    drop(hang);
    cluster.ask("admin", "credentials revoke ben").says(0, &[]);
}

#[test]
fn cluster_up_refuses_an_anchor_that_has_not_been_made() {
    Scene::new().ledgerline("cluster up --dir demo --machines 2 --anchor absent").says(2, &["cluster anchor"]);
}

#[test]
fn a_voter_that_lacks_the_anchors_mount_does_not_lead() {
    let scene = Scene::new();
    let mut cluster = anchored(&scene, 3);
    cluster.kill(&[0, 1, 2]);
    fs::create_dir(scene.path("unmounted")).unwrap();
    for machine in 0..2 {
        *cluster.machines[machine].command.last_mut().unwrap() = "unmounted".into();
        cluster.restart(machine);
    }
    wait_for("one to be elected", || cluster.logged().contains("unmounted can't be read").then_some(()));
    let says_why = || cluster.ask("admin", "ps --patience 2").output.contains("unmounted can't be read");
    wait_for("a command to say why", || says_why().then_some(()));
    cluster.restart(2);
    cluster.ask("admin", "credentials revoke ben").says(0, &[]);
    assert_eq!(cluster.leader(), 2);
}

#[test]
fn a_run_that_was_queued_at_the_backup_waits_for_the_saves_that_it_has_made_since() {
    let (scene, list) = (Scene::new(), List::ring(8, 64, 1000));
    scene.ledgerline("cluster anchor anchor").says(0, &[]);
    let mut cluster = saved_since_the_backup(&scene, &list, "--anchor anchor");
    cluster.kill(&[2, 3]);
    restore(&scene, &mut cluster, &[0]);
    [4, 5].into_iter().for_each(|machine| cluster.restart(machine));
    waits_for_its_saves(&scene, &mut cluster, &list);
}

#[test]
fn no_cluster_is_made_beside_the_one_that_an_anchor_knows() {
    let scene = Scene::new();
    let mut cluster = anchored(&scene, 2);
    cluster.ask("admin", "credentials revoke ben").says(0, &[]);
    crate::founding::wipe(&cluster, &[0, 1]);
    (0..2).for_each(|machine| cluster.restart(machine));
    cluster.until_said(1, "listens on");
    cluster.until_said(0, "--found does nothing");
    cluster.ask("admin", "cluster init --patience 2").says(1, &["the anchor", "knows of one"]);
}

#[test]
fn a_leader_that_alone_loses_the_anchors_mount_makes_way() {
    let scene = Scene::new();
    scene.ledgerline("cluster anchor anchor").says(0, &[]);
    // Each agent has a working folder of its own, and so its own view of this path.
    let mut cluster = StandIn::founding(&scene, 3, "--anchor /proc/self/cwd/anchor");
    for machine in 0..3 {
        let view = scene.path(&format!("view-{machine}"));
        fs::create_dir(&view).unwrap();
        for name in ["anchor", "cluster"] {
            std::os::unix::fs::symlink(scene.path(name), view.join(name)).unwrap();
        }
        cluster.machines[machine].command.insert(1, format!("--chdir={}", view.display()));
        cluster.restart(machine);
    }
    cluster.until_whole(3);
    let leader = cluster.leader();
    fs::remove_file(scene.path(&format!("view-{leader}/anchor"))).unwrap();
    cluster.ask("admin", "credentials revoke ben --patience 100").says(0, &[]);
    assert_ne!(cluster.leader(), leader);
}

#[test]
fn a_run_that_fails_while_the_anchor_is_away_has_its_save_handed_on() {
    let scene = Scene::new();
    scene.ledgerline("cluster anchor anchor").says(0, &[]);
    let mut cluster = StandIn::founding(&scene, 5, "--voters 1 --anchor anchor --notice 9999");
    cluster.join_only(1);
    (0..5).for_each(|at| cluster.machines[at].command.push(format!("--cores={}", u8::from(at > 0))));
    (0..3).for_each(|machine| cluster.restart(machine));
    wait_for("the workers", || (cluster.count_machines("up") == 3).then_some(()));
    let (list, status) = crate::resume::start(&scene, &cluster, "--nodes 2");
    fs::rename(scene.path("anchor"), scene.path("away")).unwrap();
    fs::write(scene.path("broken"), "").unwrap();
    crate::support::signal(status.nodes[1].pid(), libc::SIGKILL);
    [3, 4].into_iter().for_each(|machine| cluster.restart(machine));
    let is_idle = |it: &serde_json::Value| it["up"] == true && it["used"]["cores"] == 0;
    let machines = || cluster.json("admin", "cluster status --json")["machines"].take();
    wait_for("its stop", || {
        (machines().as_array().unwrap().iter().filter(|it| is_idle(it)).count() == 5).then_some(())
    });
    crate::notices::give_notice(&cluster, &[1, 2]);
    fs::rename(scene.path("away"), scene.path("anchor")).unwrap();
    cluster.ask("ana", "wait 1").says(1, &["ledgerline resume 1"]);
    fs::remove_file(scene.path("broken")).unwrap();
    scene.release();
    let ended = cluster.ask("ana", "resume 1 --out out").right(&list);
    assert!(ended.count("tasks_executed") <= list.tasks() - status.tasks_saved);
}

#[test]
fn results_do_not_age_while_the_anchor_keeps_their_owner_out() {
    let scene = Scene::new();
    let cluster = anchored(&scene, 2);
    cluster.ask("ana", "submit --wait ./program sum").says(0, &[]);
    let left = || cluster.json("ana", "ps 1 --json")["kept_for_seconds"].as_f64().unwrap();
    cluster.ask("admin", "cluster keep-results 128s").says(0, &[]);
    let (before, began) = (left(), std::time::Instant::now());
    fs::rename(scene.path("anchor"), scene.path("away")).unwrap();
    let outage = std::time::Instant::now();
    std::thread::sleep(std::time::Duration::from_secs(10));
    let outage = outage.elapsed();
    fs::rename(scene.path("away"), scene.path("anchor")).unwrap();
    // Half of the outage allows for the step that had begun, and for the time before `began`.
    assert!(before - left() < (began.elapsed() - outage / 2).as_secs_f64());
}
