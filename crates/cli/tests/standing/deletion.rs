//! Saves and results are deleted only on the evidence of a commit, and then from every disk.

use std::fs;
use std::time::Duration;

use ledgerline_api::{Reply, Request};
use ledgerline_blobs::Blob;

use crate::commands::{client, endless};
use crate::copies::{holders, parts};
use crate::stand_in::StandIn;
use crate::support::{List, Scene, wait_for};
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
        let resume = Request::Resume(run, None);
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
