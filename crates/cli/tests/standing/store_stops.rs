//! Every way to stop waits for the run's store, and says so if that lacks its work.

use std::fs;
use std::os::unix::fs::OpenOptionsExt;
use std::process::Command;

use crate::deletion::{BACK_UP, PUT_BACK, with_registries};
use crate::notices::{give_notice, until};
use crate::stand_in::StandIn;
use crate::store::{Lasting, cluster, number};
use crate::support::{List, Scene, is_alive, signal, wait_for};

/// Has the store be away while `during` is called.
pub fn without_store(lasting: &Lasting, during: impl FnOnce()) {
    let [store, away] = ["store", "away"].map(|it| lasting.scene.path(it));
    fs::rename(&store, &away).unwrap();
    during();
    fs::rename(&away, &store).unwrap();
}

#[test]
fn cancel_rm_and_a_repeated_submit_wait_for_the_last_save_to_be_stored() {
    for then in ["cancel 1", "rm 1", "ps"] {
        let lasting = Lasting::new();
        let cluster = cluster(&lasting.scene, 2, "");
        let saved = lasting.start(&cluster, "--nodes 2");
        without_store(&lasting, || {
            cluster.ask("ana", "cancel 1").says(1, &["run 1: cancelled", "is not in its store"]);
        });
        cluster.ask("ana", then).says(0, &[]);
        assert!(then == "ps" || !lasting.objects(".manifest").is_empty());
        fs::remove_dir(lasting.scene.path("held.d/brake")).unwrap();
        cluster.ask("ana", &lasting.submit("--resume --out out")).right_on_any_nodes(&lasting.list);
        assert!(number(&cluster.json("ana", "ps 2 --json"), "tasks_resumed") >= saved);
    }
}

#[test]
fn results_that_can_not_be_stored_fail_the_wait_and_are_removed_only_by_force() {
    let lasting = Lasting::new();
    let cluster = cluster(&lasting.scene, 2, "");
    lasting.start(&cluster, "--nodes 2");
    without_store(&lasting, || {
        fs::remove_dir(lasting.scene.path("held.d/brake")).unwrap();
        cluster.ask("ana", "wait 1").says(1, &["is not in its store"]);
        cluster.ask("ana", "rm 1").says(2, &["rm --force 1"]);
        cluster.ask("ana", "fetch 1 --out out").right_on_any_nodes(&lasting.list);
        cluster.ask("ben", "rm --force 1").says(2, &["belongs to ana"]);
        cluster.ask("ana", "rm --force 1").says(0, &[]);
    });
}

#[test]
fn an_age_removes_no_results_until_their_store_has_them() {
    let lasting = Lasting::new();
    let cluster = cluster(&lasting.scene, 2, "");
    lasting.start(&cluster, "--nodes 2");
    without_store(&lasting, || {
        fs::remove_dir(lasting.scene.path("held.d/brake")).unwrap();
        cluster.ask("ana", "wait 1").says(1, &["is not in its store"]);
        cluster.ask("ana", "submit --wait ./program sum").says(0, &[]);
        cluster.ask("admin", "cluster keep-results 1s").says(0, &[]);
        wait_for("the later run to expire", || (cluster.ask("ana", "ps 2").code == Some(2)).then_some(()));
        assert_eq!(cluster.json("ana", "ps 1 --json")["state"], "complete");
    });
    wait_for("its removal", || (cluster.runs() == 0).then_some(()));
    assert_eq!(resumed_elsewhere(&lasting), lasting.list.tasks());
}

/// Leaves run 1 cancelled, with a whole save on the disks whose commit the registry never had. Returns its saved tasks.
fn adopt_a_later_save(lasting: &Lasting, cluster: &mut StandIn) -> u64 {
    lasting.start(cluster, "--nodes 3");
    let mut saved = 0;
    without_store(lasting, || {
        cluster.ask("ana", "cancel 1").says(1, &["is not in its store"]);
        saved = number(&until(cluster, |_| true), "tasks_saved");
        with_registries(cluster, BACK_UP);
        cluster.ask("ana", "resume 1").says(0, &[]);
        until(cluster, |run| number(run, "tasks_saved") > saved);
        cluster.ask("ana", "cancel 1").says(1, &["is not in its store"]);
        let copied = |cluster: &mut StandIn| cluster.logged().matches("the saves of run 1 are copied").count();
        let before = copied(cluster);
        with_registries(cluster, PUT_BACK);
        wait_for("the repair", || (copied(cluster) > before).then_some(()));
        cluster.ask("ana", "rm 1").says(2, &["is not in its store"]);
    });
    saved
}

#[test]
fn a_save_that_a_repair_has_found_on_the_disks_is_owed_to_the_store_too() {
    for is_notice in [false, true] {
        let lasting = Lasting::new();
        let mut cluster = cluster(&lasting.scene, 3, "");
        let saved = adopt_a_later_save(&lasting, &mut cluster);
        if is_notice {
            give_notice(&cluster, &[0, 1, 2]);
        } else {
            cluster.ask("ana", "cancel 1").says(0, &[]);
            cluster.ask("ana", "rm 1").says(0, &[]);
        }
        assert!(resumed_elsewhere(&lasting) >= saved);
    }
}

/// A voter without cores and two machines without votes.
fn head_and_pool(lasting: &Lasting) -> StandIn<'_> {
    let mut cluster = StandIn::founding(&lasting.scene, 3, "--silence 9999 --notice 9999");
    cluster.machines[0].command.push("--cores=0".into());
    cluster.machines[1..].iter_mut().for_each(|it| it.command.extend(["--cores=1".into(), "--no-vote".into()]));
    (0..3).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(1);
    cluster
}

/// How many tasks a new cluster gets from the store.
pub fn resumed_elsewhere(lasting: &Lasting) -> u64 {
    let scene = lasting.scene_for_cluster();
    let next = cluster(&scene, 2, "");
    next.json("ana", &lasting.submit("--resume"));
    number(&lasting.finish(&next), "tasks_resumed")
}

#[test]
fn a_voter_that_gets_its_notice_first_stores_the_save_and_stays_for_the_last_one() {
    let lasting = Lasting::new();
    let cluster = head_and_pool(&lasting);
    let saved = lasting.start(&cluster, "--nodes 2");
    signal(cluster.machines[0].pid, libc::SIGTERM);
    let done = number(&until(&cluster, |run| number(run, "tasks_stored") >= saved), "tasks_done");
    give_notice(&cluster, &[0, 1, 2]);
    assert!(resumed_elsewhere(&lasting) >= done);
}

#[test]
fn sigterm_to_cluster_up_is_a_notice_for_its_agents() {
    let lasting = Lasting::new();
    let cluster = StandIn::up(&lasting.scene, "--machines 2 --silence 9999 --notice 9999");
    let saved = lasting.start(&cluster, "--nodes 2");
    let up = cluster.launcher();
    signal(up, libc::SIGTERM);
    wait_for("the cluster to stop", || (!is_alive(up)).then_some(()));
    assert!(resumed_elsewhere(&lasting) >= saved);
}

#[test]
fn a_copy_for_the_store_that_hangs_does_not_cost_a_notice_its_last_save() {
    let lasting = Lasting::new();
    // Nodes move unsaved after half of the notice, and a commit used to wait 60 s for the copy.
    let cluster = StandIn::founded(&lasting.scene, 3, "--cores 2 --voters 1 --silence 9999 --notice 110");
    lasting.start(&cluster, "--nodes 6 --balance never");
    let folders = walkdir::WalkDir::new(&cluster.machines[1].dir).into_iter().flatten();
    let pipe = folders.filter(|it| it.file_name() == "saves").last().unwrap().path().join("99.pipe.manifest");
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    // This holds the last save up until the copy has begun.
    let node = until(&cluster, |_| true)["nodes"][0]["pid"].as_u64().unwrap() as u32;
    signal(node, libc::SIGSTOP);
    signal(cluster.machines[2].pid, libc::SIGTERM);
    let _open =
        wait_for("the copy", || fs::File::options().write(true).custom_flags(libc::O_NONBLOCK).open(&pipe).ok());
    signal(node, libc::SIGCONT);
    until(&cluster, |run| run["nodes"].as_array().unwrap().iter().all(|node| node["machine"] != "m2"));
    fs::remove_file(&pipe).unwrap();
    lasting.finish(&cluster);
    let log = cluster.ask("ana", "logs 1").output;
    assert!(!log.contains("from the last save"), "{log}");
}

#[test]
fn a_store_that_is_read_only_gives_its_owner_the_results_and_takes_no_other_run() {
    let (scene, list) = (Scene::new(), List::ring(2, 4096, 3));
    let mut cluster = StandIn::founded(&scene, 2, "");
    let submit = |options: &str| format!("submit --nodes 2 --store store {options} {}", scene.tasks(&list));
    cluster.ask("ana", &submit("--wait")).says(0, &[]);
    cluster.kill(&[0, 1]);
    for machine in 0..2 {
        let script = r#"mount --bind -o ro store store && exec "$@""#;
        let words = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh"];
        cluster.machines[machine].command.splice(..0, words.map(String::from));
        cluster.restart(machine);
    }
    cluster.ask("ana", &submit("--out out")).says(0, &["fetching the work"]);
    cluster.ask("ana", &submit("--dump --patience 1")).says(1, &["can't use the store"]);
    cluster.ask("ana", "rm 1 2").says(0, &[]);
}
