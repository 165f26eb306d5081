//! How many machines hold a run's inputs and results, and what is said when none does.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use ledgerline_blobs::Blob;
use serde_json::Value;

use crate::notices::give_notice;
use crate::resume::start;
use crate::stand_in::StandIn;
use crate::support::{List, Run, Scene, is_alive, wait_for};

/// The machines that are alive and hold `file`.
pub fn holders(cluster: &StandIn, file: &str) -> Vec<usize> {
    let holds = |&machine: &usize| cluster.machines[machine].dir.join("files/v1").join(file).exists();
    (0..cluster.machines.len()).filter(|&machine| is_alive(cluster.machines[machine].pid)).filter(holds).collect()
}

/// The parts of results that any machine holds, by name.
pub fn parts(cluster: &StandIn) -> BTreeSet<String> {
    let files = cluster.machines.iter().flat_map(|it| fs::read_dir(it.dir.join("files/v1"))).flatten().flatten();
    let is_part = |file: &fs::DirEntry| fs::read(file.path()).is_ok_and(|bytes| bytes.starts_with(b"LLPART"));
    files.filter(is_part).map(|file| file.file_name().into_string().unwrap()).collect()
}

pub fn name_of(file: &Path) -> String {
    Blob::of_file(file).unwrap().to_string()
}

/// Kills machines and takes their files, but leaves them the registry.
pub fn destroy(cluster: &StandIn, machines: &[usize]) {
    cluster.kill(machines);
    machines.iter().for_each(|&machine| fs::remove_dir_all(cluster.machines[machine].dir.join("files")).unwrap());
}

#[test]
fn three_copies_of_inputs_and_results_outlast_any_two_machines_and_are_made_again() {
    let (scene, list) = (Scene::new(), List::ring(4, 4096, 50));
    let cluster = StandIn::up(&scene, "--machines 5");
    scene.model("done", &list, u64::MAX, "");
    scene.model("held", &list, 0, "");
    cluster.ask("ana", "submit --nodes 4 --copies 3 --wait ./done").says(0, &[]);
    let parts = parts(&cluster);
    assert!(parts.len() == 4 && parts.iter().all(|part| holders(&cluster, part).len() == 3));

    // The second run has all the cores, so the third stays in the queue.
    cluster.json("ana", "submit --nodes 10 ./held");
    fs::write(scene.path("rain.csv"), "rain").unwrap();
    cluster.json("ana", "submit --nodes 4 --copies 3 --input rain.csv ./done");
    let input = name_of(&scene.path("rain.csv"));
    let three = holders(&cluster, &input);
    assert_eq!(three.len(), 3);

    destroy(&cluster, &three[..2]);
    cluster.ask("ana", "fetch 1 --out out").right(&list);
    let has_three = |file: &String| holders(&cluster, file).len() == 3;
    wait_for("three copies again", || parts.iter().chain([&input]).all(has_three).then_some(()));
    cluster.ask("ana", "cancel 2").says(0, &[]);
    cluster.ask("ana", "wait 3 --out out").right(&list);
    assert!((1..=3).all(|run| cluster.json("ana", &format!("ps {run} --json"))["short_of_copies"] == 0));
}

#[test]
fn three_copies_stay_three_after_a_reclaimed_machine_is_forgotten() {
    let scene = Scene::new();
    let mut cluster = StandIn::founding(&scene, 4, "--forget-after 0.5 --notice 1");
    cluster.machines[0].command.push("--cores=0".into());
    cluster.machines[3].command.push("--no-vote".into());
    (0..4).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(3);
    let (list, _) = start(&scene, &cluster, "--nodes 2 --copies 3 --stall-timeout 9999");
    cluster.ask("ana", "cancel 1").says(0, &[]);
    give_notice(&cluster, &[3]);
    let listed = || cluster.json("ana", "cluster status --json")["machines"].as_array().unwrap().len();
    wait_for("it to be forgotten", || (listed() == 3).then_some(()));

    cluster.ask("ana", "resume 1").says(0, &[]);
    // Only the machine without cores is left for the third copy.
    let has_three = |run: &Value| {
        let machines =
            BTreeSet::from_iter(run["nodes"].as_array().into_iter().flatten().map(|it| it["machine"].as_str()));
        run["state"] == "running" && run["short_of_copies"] == 0 && machines == ["m0", "m1", "m2"].map(Some).into()
    };
    let run = crate::notices::until(&cluster, has_three);
    assert!((0..2).all(|node| run["nodes"][node]["backups"].as_array().unwrap().len() == 2), "{run}");
    scene.release();
    cluster.ask("ana", "wait 1 --out out").right(&list);
}

#[test]
fn results_whose_copies_have_rotted_in_different_places_are_fetched_whole() {
    let (scene, list) = (Scene::new(), List::ring(4, 4096, 5));
    let cluster = StandIn::up(&scene, "--machines 2");
    cluster.ask("ana", &format!("submit --nodes 1 --dump --wait {}", scene.tasks(&list))).says(0, &[]);
    let part = parts(&cluster).pop_first().unwrap();
    for (machine, place) in cluster.machines.iter().zip([3000, 9000]) {
        let file = machine.dir.join("files/v1").join(&part);
        let mut bytes = fs::read(&file).unwrap();
        bytes[place] ^= 1;
        fs::write(scene.path("rotten"), bytes).and_then(|()| fs::rename(scene.path("rotten"), file)).unwrap();
    }
    wait_for("a packing list", || cluster.machines[0].dir.join("logs/1/packing-list").exists().then_some(()));
    scene.ledgerline("cluster salvage --out saved cluster/m0 cluster/m1").says(0, &[]);
    cluster.ask("ana", "fetch 1 --out out").right(&list);
    assert!(scene.files("saved/1/data") == scene.files("out/data"));
}

#[test]
fn parts_are_fetched_while_they_wait_for_a_copy_and_published_only_with_it() {
    let (scene, list) = (Scene::new(), List::ring(4, 4096, 5));
    let mut cluster = StandIn::up(&scene, "--machines 3");
    for (run, fate) in (1..).zip(["copied", "made again", "cancelled"]) {
        wait_for("all machines", || (cluster.count_machines("up") == 3).then_some(()));
        scene.model("held", &list, 0, "");
        cluster.json("ana", "submit --nodes 1 --save-every never --stall-timeout 600 --dump --trace ./held");
        let own = wait_for("the node to start", || {
            let node = cluster.json("ana", &format!("ps {run} --json"))["nodes"][0].clone();
            cluster.machines.iter().position(|it| node["pid"].is_number() && node["machine"] == it.name)
        });
        // With a file in place of their folder for drafts, the other machines can take no copy.
        let drafts = [1, 2].map(|other| cluster.machines[(own + other) % 3].dir.join("files/drafts"));
        drafts.iter().for_each(|drafts| fs::remove_dir_all(drafts).and_then(|()| fs::write(drafts, "")).unwrap());
        fs::remove_dir(scene.path("held.d/brake")).unwrap();
        let waiting = Run::start(&scene, cluster.command("ana", &format!("wait {run} --out out")));
        let staged = || fs::read(scene.path("out/.ledgerline-staging/data/3.bin")).ok();
        wait_for("the part to arrive", || staged().filter(|bytes| *bytes == list.bytes(3)));
        assert!(!scene.path("out/tiles.jsonl").exists() && !scene.path("out/data/3.bin").exists());

        if fate == "cancelled" {
            cluster.ask("ana", &format!("cancel {run}")).says(0, &[]);
            waiting.wait().says(1, &["was cancelled"]);
            assert_eq!(scene.names("out"), ["ledgerline-previous", "report.json"]);
            break;
        } else if fate == "made again" {
            destroy(&cluster, &[own]);
            fs::remove_dir_all(cluster.machines[own].dir.join("runs")).unwrap();
            cluster.restart(own);
        }
        drafts.iter().for_each(|drafts| fs::remove_file(drafts).and_then(|()| fs::create_dir_all(drafts)).unwrap());
        waiting.wait().right(&list);
        cluster.ask("ana", &format!("fetch {run} --out afterwards")).right(&list);
        let [early, late] = ["out", "afterwards"].map(|out| fs::read(scene.path(out).join("trace.json")).unwrap());
        assert!(early == late && fs::read(scene.path("out/data/3.bin")).unwrap() == list.bytes(3));
    }
}

#[test]
fn results_that_no_machine_has_are_lost_by_name_until_one_returns() {
    let (scene, list) = (Scene::new(), List::ring(4, 4096, 5));
    let mut cluster = StandIn::up(&scene, "--machines 5");
    scene.model("model", &list, u64::MAX, "");
    cluster.ask("ana", "submit --nodes 1 --wait ./model").says(0, &[]);
    let both = holders(&cluster, parts(&cluster).first().unwrap());
    let names = both.iter().map(|&machine| cluster.machines[machine].name.clone()).collect::<Vec<_>>().join(", ");
    let says = |cluster: &StandIn, words: &str| {
        let is_told =
            |run: &serde_json::Value| run["state"] == "lost" && run["error"].as_str().unwrap().contains(words);
        let run = wait_for("the loss to show", || Some(cluster.json("ana", "ps 1 --json")).filter(is_told));
        assert_eq!(run["missing_tiles"], serde_json::json!(["t0", "t1", "t2", "t3"]));
        cluster.ask("ana", "ps").says(0, &["lost", "node 0", "\"t3\"", words]);
        for command in ["wait 1 --patience 5", "fetch 1 --out out --patience 5"] {
            assert!(cluster.ask("ana", command).says(3, &["node 0", "\"t3\"", words]).tiles.is_none());
        }
    };
    cluster.kill(&both);
    says(&cluster, &format!("Bring back {names}"));

    let mut patient = Run::start(&scene, cluster.command("ana", "fetch 1 --out later"));
    wait_for("the fetch to wait", || patient.output().contains("waiting for the machines").then_some(()));
    cluster.restart(both[0]);
    patient.wait().says(0, &[]);
    assert!(scene.path("later/tiles.jsonl").exists());
    wait_for("the results to return", || (cluster.json("ana", "ps 1 --json")["state"] == "complete").then_some(()));
    wait_for("a second copy", || (cluster.json("ana", "ps 1 --json")["short_of_copies"] == 0).then_some(()));
    cluster.restart(both[1]);
    wait_for("all machines", || (cluster.count_machines("up") == 5).then_some(()));
    // The copies vanish under agents that are alive, so that only asking for them shows it.
    let part = parts(&cluster).pop_first().unwrap();
    for machine in holders(&cluster, &part) {
        fs::remove_file(cluster.machines[machine].dir.join("files/v1").join(&part)).unwrap();
    }
    cluster.ask("ana", "fetch 1 --out out").says(3, &["no machine has a copy"]);
    says(&cluster, "no machine has a copy");
    cluster.ask("ana", "rm 1").says(0, &[]);
}

#[test]
fn a_queued_run_whose_input_is_gone_says_so_and_fails_by_its_name() {
    let (scene, list) = (Scene::new(), List::ring(4, 4096, 50));
    let mut cluster = StandIn::up(&scene, "--machines 3");
    scene.model("held", &list, 0, "");
    cluster.json("ana", "submit --nodes 6 ./held");
    fs::write(scene.path("rain.csv"), "rain").unwrap();
    cluster.json("ana", "submit --nodes 2 --stall-timeout 100000 --input rain.csv ./held");
    let both = holders(&cluster, &name_of(&scene.path("rain.csv")));
    destroy(&cluster, &both);
    both.iter().for_each(|&machine| cluster.restart(machine));
    wait_for("the loss to show", || cluster.ask("ana", "ps").output.contains("rain.csv are lost").then_some(()));
    cluster.ask("ana", "cancel 1").says(0, &[]);
    cluster.ask("ana", "wait 2").says(1, &["rain.csv", "no machine has a copy"]);
}

/// Two machines without cores, and four workers that may be reclaimed, in zones that they share. A run takes all cores.
fn with_busy_workers(scene: &Scene) -> StandIn<'_> {
    let mut cluster = StandIn::founding(scene, 6, "--voters 1");
    for (number, machine) in cluster.machines.iter_mut().enumerate() {
        let options: &[&str] = if number < 2 { &["--cores=0"] } else { &["--cores=1", "--no-vote"] };
        machine.command.extend(options.iter().map(|&it| it.into()).chain([format!("--zone=z{}", number % 2)]));
    }
    (0..6).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(1);
    scene.model("model", &List::ring(6, 64, 1000), 0, "");
    cluster.json("ana", "submit --nodes 4 ./model");
    cluster
}

#[test]
fn every_input_has_a_copy_on_a_machine_that_can_not_be_reclaimed() {
    let scene = Scene::new();
    let cluster = with_busy_workers(&scene);
    // These runs stay in the queue, so no node fetches their inputs.
    for number in 0..40 {
        fs::write(scene.path("rain"), format!("{number} mm")).unwrap();
        cluster.json("ana", "submit --nodes 4 --input rain ./model");
        assert!(holders(&cluster, &name_of(&scene.path("rain")))[0] < 2);
    }
}

#[test]
fn such_a_copy_is_made_again_although_the_workers_have_enough() {
    let scene = Scene::new();
    let cluster = with_busy_workers(&scene);
    let held = || holders(&cluster, &name_of(&scene.path("model")));
    let first = wait_for("the workers to fetch it", || Some(held()).filter(|it| it.ends_with(&[2, 3, 4, 5])))[0];
    cluster.ask("admin", &format!("cluster drain m{first}")).says(0, &[]);
    wait_for("the other machine's copy", || held().contains(&(1 - first)).then_some(()));
}

#[test]
fn no_drain_waits_for_such_a_copy_on_a_machine_that_takes_no_files() {
    let scene = Scene::new();
    let cluster = with_busy_workers(&scene);
    let held = || Some(holders(&cluster, &name_of(&scene.path("model")))).filter(|it| it.ends_with(&[2, 3, 4, 5]));
    let first = wait_for("the workers to fetch it", held)[0];
    let drafts = cluster.machines[1 - first].dir.join("files/drafts");
    fs::remove_dir_all(&drafts).and_then(|()| fs::write(&drafts, "")).unwrap();
    cluster.ask("admin", &format!("cluster drain m{first}")).says(0, &[]);
}
