//! Saves and results are deleted only on the evidence of a commit, and then from every disk.

use std::fs;
use std::process::Command;
use std::time::Duration;

use ledgerline_api::client::Search;
use ledgerline_api::{REPLY_BYTES, Reply, Request};
use ledgerline_blobs::Blob;

use crate::commands::{client, endless};
use crate::copies::{holders, parts};
use crate::own_folder::copy;
use crate::stand_in::{Machine, StandIn};
use crate::support::{List, Run, Scene, wait_for};
use crate::tokens::submission;

#[tokio::test]
async fn a_removal_that_loses_a_race_with_a_resumption_is_refused() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 3 --cores 1");
    scene.model("model", &endless(), 0, "");
    cluster.json("ana", "submit --nodes 3 ./model");
    let (mut remover, mut resumer) = (client(&scene, &cluster), client(&scene, &cluster));
    for round in 0..60 {
        let run = cluster.json("ana", "submit --nodes 3 ./model").as_u64().unwrap();
        remover.call(&Request::Cancel(run)).await.unwrap();
        let remove = async {
            tokio::time::sleep(Duration::from_millis(round % 12)).await;
            remover.call(&Request::Remove(run)).await
        };
        let resume = Request::Resume(run, None, Vec::new());
        let (removed, _) = tokio::join!(remove, resumer.call(&resume));
        let is_there = matches!(resumer.call(&Request::Run(run)).await, Ok(Reply::Run(_)));
        assert_ne!(matches!(removed, Ok(Reply::Done)), is_there, "{removed:?}");
    }
}

/// Leaves a file that no run needs on a machine's disk, and returns its name.
fn plant(cluster: &StandIn, machine: usize, text: &str) -> String {
    let name = Blob { hash: blake3::hash(text.as_bytes()).into(), bytes: text.len() as u64 }.to_string();
    fs::write(cluster.machines[machine].dir.join("files/v1").join(&name), text).unwrap();
    name
}

/// Returns once the leader has deleted a cached file that this machine lists as its agent starts again.
fn sweep(cluster: &mut StandIn, machine: usize) {
    cluster.kill(&[machine]);
    let cached = plant(cluster, machine, "a cached input");
    cluster.restart(machine);
    wait_for("a sweep", || holders(cluster, &cached).is_empty().then_some(()));
}

#[test]
fn what_a_machine_has_of_a_run_that_the_registry_has_lost_stays_until_the_admin_removes_it() {
    let scene = Scene::new();
    let mut cluster = StandIn::up(&scene, "--machines 3 --keep-files 0");
    cluster.kill(&[1]);
    let save = cluster.machines[1].dir.join("runs/7/node-0/saves");
    fs::create_dir_all(&save).unwrap();
    let results = plant(&cluster, 1, "its results");
    cluster.restart(1);
    cluster.until_said(1, "in session");
    wait_for("the machine", || (cluster.count_machines("up") == 3).then_some(()));
    sweep(&mut cluster, 2);
    assert!(save.exists() && holders(&cluster, &results) == [1]);
    ["ps 7", "rm 7"].into_iter().for_each(|line| _ = cluster.ask("ana", line).says(2, &["has lost run 7", "admin"]));
    cluster.ask("admin", "rm 7").says(0, &[]);
    wait_for("them to go", || (!save.exists() && holders(&cluster, &results).is_empty()).then_some(()));
    cluster.ask("ana", "ps 7").says(2, &["has been removed"]);
}

/// Kills all three agents, moves or copies each one's registry as the shell `line` says, and starts them again.
pub fn with_registries(cluster: &mut StandIn, line: &str) {
    cluster.kill(&[0, 1, 2]);
    for machine in &cluster.machines {
        assert!(Command::new("sh").args(["-ec", line]).current_dir(&machine.dir).status().unwrap().success());
    }
    let restart = if line == BACK_UP { StandIn::restart } else { restart_trusted };
    (0..3).for_each(|machine| restart(cluster, machine));
    cluster.until_whole(3);
}

/// A registry that is put back goes on only on the admin's word, since the agents know of later work.
fn restart_trusted(cluster: &mut StandIn, machine: usize) {
    cluster.machines[machine].command.push("--trust-disk".into());
    cluster.restart(machine);
    cluster.machines[machine].command.pop();
}

pub const BACK_UP: &str = "cp -a registry $PWD.backup";
pub const PUT_BACK: &str = "rm -r registry; mv $PWD.backup registry";

/// A machine that was given only copies of parts may have neither saves nor logs of their run.
#[test]
fn results_that_an_old_registry_never_knew_stay_on_machines_that_have_nothing_else_of_their_run() {
    let scene = Scene::new();
    let mut cluster = StandIn::up(&scene, "--machines 3 --keep-files 0");
    with_registries(&mut cluster, BACK_UP);
    cluster.ask("ana", &format!("submit --nodes 1 --wait {}", scene.tasks(&List::ring(3, 4096, 5)))).says(0, &[]);
    let part = parts(&cluster).pop_first().unwrap();
    let first = holders(&cluster, &part);
    cluster.ask("admin", &format!("cluster drain m{}", first[0])).says(0, &["is empty"]);
    // Only the copy that the drain has made is left.
    cluster.kill(&[0, 1, 2]);
    first.iter().for_each(|&machine| fs::remove_dir_all(cluster.machines[machine].dir.join("files")).unwrap());
    (0..3).for_each(|machine| cluster.restart(machine));
    with_registries(&mut cluster, &format!("{PUT_BACK}; rm -rf runs logs"));
    sweep(&mut cluster, first[0]);
    wait_for("its second copy", || (holders(&cluster, &part).len() == 2).then_some(()));
    cluster.ask("admin", "rm 1").says(0, &[]);
    wait_for("the part to go", || parts(&cluster).is_empty().then_some(()));
}

fn is_draining_a_lost_run(cluster: &StandIn) -> bool {
    cluster.json("admin", "cluster status --json").to_string().contains("`cluster salvage` them, then `rm --lost 1`")
}

/// Two runs have had the number 1, and both can be salvaged. The registry never knew the first, which holds up m3's drain.
fn draining_a_lost_run_whose_number_is_taken(scene: &Scene) -> StandIn<'_> {
    let mut cluster = StandIn::founding(scene, 5, "--keep-files 0");
    cluster.join_only(3);
    cluster.machines[..3].iter_mut().for_each(|it| it.command.push("--cores=0".into()));
    cluster.machines[3..].iter_mut().for_each(|it| it.command.push("--no-vote".into()));
    (0..5).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(3);
    let on_voters = |cluster: &mut StandIn, line| {
        cluster.kill(&[0, 1, 2, 3, 4]);
        for voter in 0..3 {
            let dir = &cluster.machines[voter].dir;
            assert!(Command::new("sh").args(["-ec", line]).current_dir(dir).status().unwrap().success());
            cluster.restart(voter);
        }
    };
    for (line, steps, runs) in [(BACK_UP, 5, 1), (&format!("{PUT_BACK}; rm -rf logs files/labels confirmed"), 6, 2)] {
        on_voters(&mut cluster, line);
        assert_eq!(cluster.json("ana", &format!("submit --nodes 2 {}", scene.tasks(&List::ring(2, 64, steps)))), 1);
        (3..5).for_each(|machine| cluster.restart(machine));
        cluster.ask("ana", "wait 1").says(0, &[]);
        let salvage =
            format!("cluster salvage --out saved-{runs} cluster/m0 cluster/m1 cluster/m2 cluster/m3 cluster/m4");
        let has_list = || cluster.machines[3].dir.join("logs/1/packing-list").exists();
        let are_salvaged = || scene.ledgerline(&salvage).output.matches(" is in ").count() == runs;
        wait_for("each run to be salvaged", || (has_list() && are_salvaged()).then_some(()));
        scene.ledgerline(&salvage.replace("saved", "all")).says(0, &[]);
        assert_eq!(scene.names(&format!("all-{runs}")).len(), runs);
    }
    let _drain = Run::start(scene, cluster.command("admin", "cluster drain m3"));
    wait_for("the reason", || is_draining_a_lost_run(&cluster).then_some(()));
    cluster
}

#[test]
fn a_users_rm_spares_a_lost_run_of_the_same_number() {
    let scene = Scene::new();
    let cluster = draining_a_lost_run_whose_number_is_taken(&scene);
    cluster.ask("ana", "rm --force 1").says(0, &[]);
    let is_alone = |it: &Machine| fs::read_dir(it.dir.join("logs/1")).expect("the lost run's list stays").count() == 1;
    wait_for("her list to go", || cluster.machines[3..].iter().all(is_alone).then_some(()));
    scene.ledgerline("cluster salvage --out lost cluster/m3 cluster/m4").says(0, &[]);
    assert_eq!(scene.files("lost/1")["tiles.jsonl"], scene.files("all-1/1")["tiles.jsonl"]);
    assert!(is_draining_a_lost_run(&cluster));
    cluster.ask("admin", "rm --lost 1").says(0, &[]);
    let has_logs = || cluster.machines.iter().any(|machine| machine.dir.join("logs/1").exists());
    wait_for("all to go", || (parts(&cluster).is_empty() && !has_logs()).then_some(()));
}

#[test]
fn the_removal_of_a_lost_run_ends_a_drain_and_spares_the_run_that_has_its_number() {
    let scene = Scene::new();
    let cluster = draining_a_lost_run_whose_number_is_taken(&scene);
    cluster.ask("ana", "rm --lost 1").says(2, &["only the admin"]);
    cluster.ask("admin", "rm --lost 2").says(2, &["no run"]);
    cluster.ask("admin", "rm --lost 1").says(0, &[]);
    cluster.ask("admin", "cluster drain m3").says(0, &["is empty"]);
    cluster.ask("ana", "fetch 1 --out out").right(&List::ring(2, 64, 6));
}

#[tokio::test]
async fn a_request_that_arrives_after_its_client_may_have_given_it_up_changes_nothing() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 2");
    cluster.ask("ana", &format!("submit --nodes 1 --wait {}", scene.tasks(&List::ring(2, 64, 2)))).says(0, &[]);
    let seeds = Vec::from_iter(cluster.machines.iter().map(|it| it.address.to_string()));
    let (_, mut link) = Search::new(client(&scene, &cluster).dialer().clone(), seeds).leader().await.unwrap();
    tokio::time::sleep(Duration::from_secs(5)).await;
    link.call::<Reply>(&Request::Remove(1), REPLY_BYTES, Duration::from_secs(300)).await.unwrap();
    cluster.ask("ana", "fetch 1 --out out").says(0, &[]);
}

#[test]
fn results_stay_if_an_old_registry_knows_their_run_only_as_cancelled() {
    let scene = Scene::new();
    let mut cluster = StandIn::up(&scene, "--machines 3 --keep-files 0");
    let (list, _) = crate::resume::start(&scene, &cluster, "--nodes 3");
    cluster.ask("ana", "cancel 1").says(0, &[]);
    with_registries(&mut cluster, BACK_UP);
    cluster.ask("ana", "resume 1").says(0, &[]);
    crate::resume::finish(&scene, &cluster, &list);
    let results = parts(&cluster);
    // Its packing lists would complete it.
    with_registries(&mut cluster, &format!("{PUT_BACK}; mv logs $PWD.logs"));
    (0..3).for_each(|machine| sweep(&mut cluster, machine));
    assert_eq!((cluster.json("ana", "ps 1 --json")["state"].as_str(), parts(&cluster)), (Some("cancelled"), results));
    (0..3).for_each(|it| copy(&scene, &format!("cluster/m{it}.logs/."), &format!("cluster/m{it}/logs")));
    scene.ledgerline("cluster salvage --out saved cluster/m0 cluster/m1 cluster/m2").says(0, &["saved/1"]);
    cluster.ask("ana", "rm 1").says(0, &[]);
    let has_logs = || cluster.machines.iter().any(|machine| machine.dir.join("logs/1").exists());
    wait_for("the results to go", || (parts(&cluster).is_empty() && !has_logs()).then_some(()));
}

#[test]
fn a_removed_runs_results_leave_a_machine_that_was_down_even_under_another_leader() {
    let scene = Scene::new();
    let mut cluster = StandIn::up(&scene, "--machines 3");
    cluster.ask("ana", &format!("submit --nodes 3 --wait {}", scene.tasks(&List::ring(3, 4096, 5)))).says(0, &[]);
    cluster.kill(&[1]);
    cluster.ask("ana", "rm 1").says(0, &[]);
    cluster.kill(&[0, 2]);
    assert!(!parts(&cluster).is_empty());
    (0..3).for_each(|machine| cluster.restart(machine));
    wait_for("the results to go", || parts(&cluster).is_empty().then_some(()));
    wait_for("the logs to go", || (!cluster.machines[1].dir.join("logs/1").exists()).then_some(()));
}

#[tokio::test]
async fn an_upload_outlasts_keep_files_while_its_submission_is_under_way() {
    let scene = Scene::new();
    let mut cluster = StandIn::up(&scene, "--machines 3 --keep-files 0");
    scene.script("model", "exit 1");
    let (mut client, submission) = (client(&scene, &cluster), submission(&scene, &["model"]));
    let blob = submission.package.files[0].blob;
    assert!(matches!(client.call(&Request::Submit(submission.into())).await, Ok(Reply::Lacking(_))));
    let machine = (cluster.leader() + 1) % 3;
    ledgerline_blobs::put(client.dialer(), cluster.machines[machine].address, &scene.path("model"), blob)
        .await
        .unwrap();
    (0..2).for_each(|_| sweep(&mut cluster, machine));
    assert_eq!(holders(&cluster, &blob.to_string()), [machine]);
}

/// The leader has heard of the copy under its shortened size, which no run needs.
#[test]
fn a_copy_that_was_cut_short_is_not_deleted_once_it_is_mended() {
    let scene = Scene::new();
    let mut cluster = StandIn::up(&scene, "--machines 4 --keep-files 3");
    cluster.ask("ana", &format!("submit --nodes 1 --wait {}", scene.tasks(&List::ring(3, 4096, 5)))).says(0, &[]);
    let part = parts(&cluster).pop_first().unwrap();
    let (held, leader) = (holders(&cluster, &part), cluster.leader());
    let machine = (0..4).find(|it| !held.contains(it) && *it != leader).unwrap();
    let [sound, copy] = [held[0], machine].map(|it| cluster.machines[it].dir.join("files/v1").join(&part));
    // On a machine that takes work, the mended copy would be one too many, and might rightly go.
    cluster.ask("admin", &format!("cluster drain {}", cluster.machines[machine].name)).says(0, &[]);
    cluster.kill(&[machine]);
    wait_for("its loss", || (cluster.count_machines("up") == 3).then_some(()));
    fs::write(&copy, "LL").unwrap();
    let cached = plant(&cluster, machine, "a cached input");
    cluster.restart(machine);
    wait_for("its return", || (cluster.count_machines("up") == 4).then_some(()));
    fs::copy(&sound, &copy).unwrap();
    wait_for("a sweep", || holders(&cluster, &cached).is_empty().then_some(()));
    sweep(&mut cluster, machine);
    assert!(fs::read(copy).unwrap() == fs::read(sound).unwrap());
}

#[test]
fn an_unreadable_copy_of_results_goes_with_its_run() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 2");
    cluster.ask("ana", &format!("submit --nodes 2 --wait {}", scene.tasks(&List::ring(2, 4096, 5)))).says(0, &[]);
    let part = parts(&cluster).pop_first().unwrap();
    let copies = Vec::from_iter(cluster.machines.iter().map(|it| it.dir.join("files/v1").join(&part)));
    for copy in &copies {
        // Nothing is mapped at address 0, so this reads as a bad sector does.
        fs::remove_file(copy).and_then(|()| std::os::unix::fs::symlink("/proc/self/mem", copy)).unwrap();
    }
    wait_for("the loss", || {
        cluster.ask("ana", "fetch 1 --out out --patience 2");
        (cluster.json("admin", "cluster status --json")["short_of_copies"] != 0).then_some(())
    });
    cluster.ask("ana", "rm 1").says(0, &[]);
    wait_for("the other part to go", || parts(&cluster).is_empty().then_some(()));
    wait_for("the unreadable copies to go", || (!copies.iter().any(|copy| copy.is_symlink())).then_some(()));
}

/// Five voters with a complete run, of which the first two are `--join`. Those two are emptied while the others are
/// off, and are started again as before.
fn emptied_beside_survivors(scene: &Scene) -> StandIn<'_> {
    let mut cluster = StandIn::founding(scene, 5, "--cores 1 --keep-files 0");
    cluster.join_only(2);
    (0..5).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(5);
    let tasks = scene.tasks(&List::ring(3, 4096, 5));
    cluster.ask("ana", &format!("submit --nodes 3 --copies 3 --out before {tasks}")).says(0, &[]);
    cluster.kill(&[0, 1, 2, 3, 4]);
    for machine in 0..2 {
        fs::remove_dir_all(&cluster.machines[machine].dir).unwrap();
        cluster.restart(machine);
    }
    cluster
}

#[test]
fn a_cluster_that_is_founded_by_mistake_takes_nothing_from_the_machines_of_the_first() {
    let scene = Scene::new();
    let mut cluster = emptied_beside_survivors(&scene);
    let new = format!("--cluster {}", cluster.machines[0].address);
    cluster.ask("admin", &format!("cluster init {new}")).says(0, &["the cluster is made"]);
    cluster.until_said(1, "in session with the leader");
    cluster.restart(2);
    let doubts =
        || cluster.ask("ana", &format!("ps {new} --patience 1")).output.contains("m2 belongs to an earlier one");
    wait_for("the new cluster to hold back", || doubts().then_some(()));
    cluster.kill(&[2]);
    let submit = format!("submit {new} --nodes 2 --wait {}", scene.tasks(&List::ring(2, 64, 5)));
    cluster.ask("ana", &submit).says(0, &[]);
    let refusals =
        |cluster: &mut StandIn, machine| cluster.logged().matches(&format!("m{machine} belongs to another")).count();
    for machine in 2..5 {
        let before = refusals(&mut cluster, machine);
        cluster.restart(machine);
        wait_for("it to be refused", || (refusals(&mut cluster, machine) > before).then_some(()));
    }
    cluster.ask("ana", &submit).says(0, &[]);
    cluster.ask("ana", &format!("rm 1 2 {new}")).says(0, &[]);
    assert_eq!(cluster.json("ana", &format!("cluster status --json {new}"))["machines"].as_array().unwrap().len(), 2);
    cluster.kill(&[0, 1]);
    for machine in 0..2 {
        fs::remove_dir_all(&cluster.machines[machine].dir).unwrap();
        cluster.restart(machine);
    }
    cluster.ask("ana", "fetch 1 --out after").says(0, &[]);
    assert_eq!(scene.files("after")["tiles.jsonl"], scene.files("before")["tiles.jsonl"]);
}

#[test]
fn an_emptied_founder_that_nobody_answers_shows_no_empty_cluster() {
    let scene = Scene::new();
    let mut cluster = emptied_beside_survivors(&scene);
    cluster.until_said(0, "--found does nothing");
    cluster.until_said(1, "no agent that answers knows of a cluster");
    cluster.ask("ana", "ps --patience 1").says(1, &[]);
    (2..5).for_each(|machine| cluster.restart(machine));
    cluster.ask("ana", "fetch 1 --out after").says(0, &[]);
    assert_eq!(scene.files("after")["tiles.jsonl"], scene.files("before")["tiles.jsonl"]);
}

#[test]
fn two_damaged_copies_mend_each_other_while_both_machines_drain() {
    let (scene, list) = (Scene::new(), List::ring(1, 1 << 16, 1));
    let cluster = StandIn::founded(&scene, 5, "--cores 1");
    cluster.ask("ana", &format!("submit --nodes 1 --dump --wait {}", scene.tasks(&list))).says(0, &[]);
    let part = parts(&cluster).pop_first().unwrap();
    let both = holders(&cluster, &part);
    for &machine in &both {
        let path = cluster.machines[machine].dir.join("files/v1").join(&part);
        let mut bytes = fs::read(&path).unwrap();
        bytes[10_000 * (machine + 1)] ^= 1;
        fs::write(scene.path("rotten"), bytes).and_then(|()| fs::rename(scene.path("rotten"), path)).unwrap();
    }
    let drain = |machine| Run::start(&scene, cluster.command("admin", &format!("cluster drain m{machine}")));
    Vec::from_iter(both.iter().map(drain)).into_iter().for_each(|drain| _ = drain.wait().says(0, &[]));
    cluster.kill(&both);
    cluster.ask("ana", "fetch 1 --out out").right(&list);
}

#[test]
fn a_run_of_an_old_registry_takes_its_results_from_its_store() {
    let scene = Scene::new();
    let mut cluster = StandIn::up(&scene, "--machines 3");
    let (list, _) = crate::resume::start(&scene, &cluster, "--nodes 3 --store store");
    cluster.ask("ana", "cancel 1").says(0, &[]);
    with_registries(&mut cluster, BACK_UP);
    cluster.ask("ana", "resume 1").says(0, &[]);
    crate::resume::finish(&scene, &cluster, &list);
    let has_saves = || cluster.machines.iter().any(|machine| machine.dir.join("runs/1").exists());
    wait_for("the saves to go", || (!has_saves()).then_some(()));
    // With its packing lists, it would be complete at once.
    with_registries(&mut cluster, &format!("{PUT_BACK}; rm -rf logs"));
    cluster.ask("ana", "resume 1 --out out").right(&list).says(0, &["fetching the work"]);
}
