//! What outlasts a registry that is put back, beside the runs that it knows: the admin's decisions, and work in stores.

use std::fs;

use serde_json::{Value, json};

use crate::deletion::{BACK_UP, PUT_BACK, with_registries};
use crate::gone_back::{WAITS, back_up, restore};
use crate::notices::until;
use crate::own_folder::{copy, put_back};
use crate::stand_in::{Machine, StandIn};
use crate::store::{Lasting, cluster, number};
use crate::store_stops::{resumed_elsewhere, without_store};
use crate::support::{List, Scene, wait_for};

fn anchored(scene: &Scene) -> StandIn<'_> {
    scene.ledgerline("cluster anchor anchor").says(0, &[]);
    StandIn::founded(scene, 3, "--voters 1 --anchor anchor")
}

fn status(cluster: &StandIn) -> Value {
    cluster.json("admin", "cluster status --json")
}

/// Gives the only voter the admin's word, and leaves that among its options.
fn trust(cluster: &mut StandIn) {
    cluster.kill(&[0]);
    cluster.machines[0].command.push("--trust-disk".into());
    cluster.restart(0);
    cluster.until_whole(1);
}

#[test]
fn a_revocation_outlasts_a_restore_and_an_absent_machine_undoes_no_reinstatement() {
    let scene = Scene::new();
    let mut cluster = anchored(&scene);
    back_up(&scene, &mut cluster, &[0]);
    cluster.until_whole(1);
    ["ana", "ben"].iter().for_each(|name| _ = cluster.ask("admin", &format!("credentials revoke {name}")).says(0, &[]));
    let has = |it: &Machine, name| fs::read(it.dir.join("revoked")).is_ok_and(|it| it.windows(3).any(|it| it == name));
    wait_for("both to be kept", || cluster.machines.iter().all(|it| has(it, b"ben")).then_some(()));
    cluster.kill(&[2]);
    cluster.ask("admin", "credentials reinstate ana").says(0, &[]);
    cluster.restart(2);
    cluster.until_whole(1);
    assert_eq!(status(&cluster)["revoked"], json!(["ben"]));
    wait_for("that to be kept", || (!cluster.machines.iter().any(|it| has(it, b"ana"))).then_some(()));

    cluster.kill(&[1, 2]);
    restore(&scene, &mut cluster, &[0]);
    [1, 2].into_iter().for_each(|machine| cluster.restart(machine));
    cluster.until_said(0, WAITS);
    trust(&mut cluster);
    cluster.ask("ben", "ps").says(2, &["revoked"]);
    cluster.ask("ana", "ps").says(0, &[]);
    cluster.ask("admin", "credentials reinstate ben").says(0, &[]);
    cluster.ask("ben", "ps").says(0, &[]);
}

#[test]
fn results_have_no_age_once_work_is_given_up_until_the_admin_sets_one() {
    let scene = Scene::new();
    let mut cluster = anchored(&scene);
    cluster.ask("ana", "submit --wait ./program sum").says(0, &[]);
    cluster.ask("admin", "cluster keep-results 1h").says(0, &[]);
    back_up(&scene, &mut cluster, &[0]);
    cluster.ask("admin", "cluster keep-results forever").says(0, &[]);
    restore(&scene, &mut cluster, &[0]);
    cluster.until_said(0, WAITS);
    trust(&mut cluster);
    assert_eq!(cluster.json("ana", "ps 1 --json")["kept_for_seconds"], Value::Null);
    cluster.until_said(0, "results are kept for ever");
    cluster.ask("admin", "cluster keep-results 1s").says(0, &[]);
    wait_for("its removal", || (cluster.runs() == 0).then_some(()));
}

#[test]
fn a_trust_disk_that_is_left_among_the_options_gives_no_later_work_up() {
    for is_backup_older in [false, true] {
        let scene = Scene::new();
        let mut cluster = anchored(&scene);
        back_up(&scene, &mut cluster, &[0]);
        trust(&mut cluster);
        wait_for("the note", || cluster.machines[0].dir.join("trusted").exists().then_some(()));
        if !is_backup_older {
            fs::remove_dir_all(scene.path("image-0")).unwrap();
            back_up(&scene, &mut cluster, &[0]);
        }
        assert_eq!(cluster.json("ana", "submit ./program sum"), 1);
        restore(&scene, &mut cluster, &[0]);
        let says = || cluster.ask("ana", "ps --patience 2");
        let said = wait_for("an answer", || Some(says()).filter(|it| it.code == Some(0) || it.output.contains(WAITS)));
        said.says(1, &["--trust-disk is spent"]);

        cluster.kill(&[0]);
        cluster.machines[0].command.pop();
        cluster.restart(0);
        cluster.until_said(0, WAITS);
        trust(&mut cluster);
    }
}

#[test]
fn a_run_with_a_store_that_completed_after_the_backup_is_complete_and_owes_it_the_results() {
    let lasting = Lasting::new();
    let mut cluster = cluster(&lasting.scene, 3, "");
    lasting.start(&cluster, "--nodes 3");
    without_store(&lasting, || {
        with_registries(&mut cluster, BACK_UP);
        fs::remove_dir(lasting.scene.path("held.d/brake")).unwrap();
        cluster.ask("ana", "wait 1").says(1, &["is not in its store"]);
        let has_saves = || cluster.machines.iter().any(|machine| machine.dir.join("runs/1/node-0").exists());
        wait_for("the saves to go", || (!has_saves()).then_some(()));
        with_registries(&mut cluster, PUT_BACK);
        let ended = until(&cluster, |run| run["ended"].is_string() || run["state"] == "complete");
        assert_eq!(ended["state"], "complete");
        cluster.ask("ana", "rm 1").says(2, &["is not in its store"]);
    });
    lasting.finish(&cluster);
    assert_eq!(resumed_elsewhere(&lasting), lasting.list.tasks());
}

#[test]
fn a_run_whose_disks_have_nothing_goes_on_from_a_stored_save_that_the_registry_has_lost() {
    let lasting = Lasting::new();
    let (scene, mut cluster) = (&lasting.scene, StandIn::founded(&lasting.scene, 3, "--cores 1"));
    lasting.start(&cluster, "--nodes 3 --stall-timeout 9999");
    cluster.kill(&[0, 1, 2]);
    (0..3).for_each(|it| copy(scene, &format!("cluster/m{it}"), &format!("image-{it}")));
    (0..3).for_each(|machine| cluster.restart(machine));
    let before = number(&until(&cluster, |run| run["state"] == "running"), "tasks_saved");
    until(&cluster, |run| number(run, "tasks_saved") > before);
    cluster.ask("ana", "cancel 1").says(0, &[]);
    let stored = number(&until(&cluster, |_| true), "tasks_stored");
    cluster.kill(&[0, 1, 2]);
    for machine in 0..3 {
        put_back(scene, &format!("image-{machine}"), &format!("cluster/m{machine}"));
        fs::remove_dir_all(cluster.machines[machine].dir.join("runs")).unwrap();
        cluster.restart(machine);
    }
    assert_eq!(number(&lasting.finish(&cluster), "tasks_resumed"), stored);
}

/// A voter without cores and four workers, of which the first two are up.
fn pool(scene: &Scene) -> StandIn<'_> {
    scene.ledgerline("cluster anchor anchor").says(0, &[]);
    let mut cluster = StandIn::founding(scene, 5, "--voters 1 --anchor anchor --notice 9999");
    cluster.join_only(1);
    cluster.machines[0].command.push("--cores=0".into());
    cluster.machines[1..].iter_mut().for_each(|it| it.command.extend(["--cores=1".into(), "--no-vote".into()]));
    (0..3).for_each(|machine| cluster.restart(machine));
    wait_for("the workers", || (cluster.count_machines("up") == 3).then_some(()));
    cluster
}

/// Restores the voter, and has the other two workers take the place of the first two.
fn restore_and_replace_the_workers(scene: &Scene, cluster: &mut StandIn) {
    restore(scene, cluster, &[0]);
    cluster.until_said(0, WAITS);
    cluster.kill(&[0]);
    cluster.machines[0].command.push("--trust-disk".into());
    [0, 3, 4].into_iter().for_each(|machine| cluster.restart(machine));
    wait_for("all machines", || (cluster.count_machines("up") == 5).then_some(()));
    for machine in [1, 2] {
        crate::notices::give_notice(cluster, &[machine]);
        fs::remove_dir_all(&cluster.machines[machine].dir).unwrap();
    }
}

#[test]
fn a_notice_hands_on_the_results_of_a_run_that_the_registry_has_lost() {
    let scene = Scene::new();
    let mut cluster = pool(&scene);
    back_up(&scene, &mut cluster, &[0]);
    cluster.ask("ana", "submit --nodes 2 --wait ./program sum").says(0, &[]);
    restore_and_replace_the_workers(&scene, &mut cluster);
    scene.ledgerline("cluster salvage --out saved cluster/m0 cluster/m3 cluster/m4").says(0, &["saved/1"]);
}

#[test]
fn a_notice_hands_on_the_save_of_a_run_that_was_queued_at_the_backup_and_still_is() {
    let (scene, list) = (Scene::new(), List::ring(4, 4096, 400));
    let mut cluster = pool(&scene);
    scene.model("first", &list, 0, "");
    scene.model("held", &list, 200, "");
    // The second of these takes the cores that are added later.
    for _ in 0..2 {
        cluster.json("admin", "submit --priority high --nodes 2 --save-every never --stall-timeout 9999 ./first");
    }
    cluster.json("ana", "submit --nodes 2 --save-every 0.2 ./held");
    crate::resume::until(&cluster, 1, |now| now.state == "running");
    back_up(&scene, &mut cluster, &[0]);
    ["cancel 2", "cancel 1"].iter().for_each(|line| _ = cluster.ask("admin", line).says(0, &[]));
    crate::resume::until(&cluster, 3, |now| now.tasks_saved >= 200);
    restore_and_replace_the_workers(&scene, &mut cluster);
    ["cancel 2", "cancel 1"].iter().for_each(|line| _ = cluster.ask("admin", line));
    fs::remove_dir(scene.path("held.d/brake")).unwrap();
    cluster.ask("ana", "wait 3 --out out").right_on_any_nodes(&list);
    cluster.ask("ana", "logs 3").says(0, &["tasks that the disks hold"]);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_notice_hands_on_the_save_of_a_run_that_was_cancelled_at_the_backup() {
    let (scene, list) = (Scene::new(), List::ring(4, 4096, 400));
    let mut cluster = pool(&scene);
    scene.model("first", &list, 0, "");
    scene.model("held", &list, 200, "");
    cluster.json("admin", "submit --priority high --nodes 2 --save-every never ./first");
    cluster.json("ana", "submit --nodes 2 --save-every 0.2 ./held");
    ["cancel 2", "cancel 1"].iter().for_each(|line| _ = cluster.ask("admin", line).says(0, &[]));
    back_up(&scene, &mut cluster, &[0]);
    cluster.ask("ana", "resume 2").says(0, &[]);
    crate::resume::until(&cluster, 2, |now| now.tasks_saved >= 200);
    restore_and_replace_the_workers(&scene, &mut cluster);
    ["m1", "m2"].iter().for_each(|name| _ = cluster.ask("admin", &format!("cluster leave {name}")).says(0, &[]));
    fs::remove_dir(scene.path("held.d/brake")).unwrap();
    let said = cluster.ask("ana", "resume 2 --out out").output;
    assert!(said.contains("tasks that the disks hold"), "known issue: the run starts from the top");
}
