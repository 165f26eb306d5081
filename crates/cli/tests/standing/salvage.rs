//! Complete runs' results come out of the disks that are left when the registry is gone, and nothing else does.

use std::fs;
use std::path::PathBuf;

use serde_json::Value;

use crate::copies::{holders, parts};
use crate::full_disks::fill;
use crate::stand_in::StandIn;
use crate::support::{Ended, List, MIB, Run, Scene, SmallDisks, wait_for};

fn list_on(cluster: &StandIn, machine: usize, run: u32) -> PathBuf {
    cluster.machines[machine].dir.join(format!("logs/{run}/packing-list"))
}

fn salvage(scene: &Scene, options: &str, machines: &[usize]) -> Ended {
    let folders = Vec::from_iter(machines.iter().map(|machine| format!("cluster/m{machine}"))).join(" ");
    scene.ledgerline(&format!("cluster salvage {options} {folders}"))
}

fn submit(scene: &Scene, cluster: &StandIn, options: &str, list: &List) {
    cluster.ask("ana", &format!("submit {options} --wait {}", scene.tasks(list))).says(0, &[]);
}

fn assert_right(scene: &Scene, dir: &str, list: &List, nodes: u64) {
    let tiles = fs::read_to_string(scene.path(dir).join("tiles.jsonl")).unwrap();
    assert_eq!(Vec::from_iter(tiles.lines().map(|it| serde_json::from_str::<Value>(it).unwrap())), list.results(nodes));
}

/// Waits for the list to be wherever a part is, in a cluster in which only this run has parts.
fn until_listed(cluster: &StandIn, run: u32) {
    let is_listed = |part: &String| holders(cluster, part).into_iter().all(|it| list_on(cluster, it, run).exists());
    wait_for("the packing lists", || parts(cluster).iter().all(is_listed).then_some(()));
}

#[test]
fn the_one_machine_that_outlasts_a_notice_has_all_that_salvage_needs() {
    let (scene, list) = (Scene::new(), List::ring(3, 64, 5));
    let mut cluster = StandIn::founding(&scene, 3, "--notice 9999");
    cluster.machines[2].command.extend(["--no-vote", "--cores=0"].map(String::from));
    (0..3).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(2);
    submit(&scene, &cluster, "--nodes 2", &list);
    crate::notices::give_notice(&cluster, &[0, 1]);
    salvage(&scene, "--out saved", &[2]).says(0, &[]);
    assert_right(&scene, "saved/1", &list, 2);
}

#[test]
fn packing_lists_that_are_damaged_in_different_places_mend_each_other() {
    let (scene, list) = (Scene::new(), List::ring(2, 64, 5));
    let cluster = StandIn::founded(&scene, 2, "--cores 1");
    submit(&scene, &cluster, "--nodes 2", &list);
    until_listed(&cluster, 1);
    cluster.kill(&[0, 1]);
    for machine in 0..2 {
        let mut bytes = fs::read(list_on(&cluster, machine, 1)).unwrap();
        bytes[100 + 100 * machine] ^= 1;
        fs::write(list_on(&cluster, machine, 1), bytes).unwrap();
    }
    salvage(&scene, "--out saved", &[0, 1]).says(0, &[]);
    assert_right(&scene, "saved/1", &list, 2);
}

#[test]
fn results_outlast_the_disks_of_all_voters() {
    let (scene, list) = (Scene::new(), List::ring(3, 64, 5));
    let mut cluster = StandIn::founded(&scene, 3, "--voters 1 --cores 1");
    submit(&scene, &cluster, "--nodes 3 --dump", &list);
    let voter = cluster.leader();
    cluster.kill(&[voter]);
    fs::remove_dir_all(&cluster.machines[voter].dir).unwrap();
    assert_eq!(parts(&cluster).len(), 3);
    until_listed(&cluster, 1);
    let others = Vec::from_iter((0..3).filter(|&machine| machine != voter));
    salvage(&scene, "--out saved", &others).says(0, &["run 1", "of ana", "saved/1"]);
    assert_right(&scene, "saved/1", &list, 3);
    scene.ledgerline("verify saved/1 tasks list.jsonl").says(0, &["verified"]);

    // The admin starts all agents again first, and the emptied one with `--trust-disk`.
    cluster.kill(&others);
    cluster.machines[voter].command.push("--trust-disk".into());
    (0..3).for_each(|machine| cluster.restart(machine));
    others.iter().for_each(|&machine| cluster.until_said(machine, "`ledgerline cluster salvage`"));
    salvage(&scene, "--out later", &others).says(0, &[]);
    assert_right(&scene, "later/1", &list, 3);
}

#[test]
fn salvage_gives_what_fetch_gives_and_changes_no_disk() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 3");
    submit(&scene, &cluster, "--nodes 4 --dump --trace", &List::ring(4, 4096, 5));
    cluster.ask("ana", "fetch 1 --out out").complete();
    until_listed(&cluster, 1);
    cluster.kill(&[0, 1, 2]);
    let disks = || [0, 1, 2].map(|machine| scene.files(&format!("cluster/m{machine}")));
    let before = disks();
    salvage(&scene, "--out saved", &[0, 1, 2]).says(0, &[]);
    scene.assert_same_results("saved/1", "out");
    assert!(disks() == before);
    scene.ledgerline("cluster salvage --out none cluster").says(2, &["cluster/files", "--dir"]);
}

#[test]
fn a_packing_list_follows_its_results_through_losses_and_drains() {
    let (scene, list) = (Scene::new(), List::ring(2, 64, 5));
    let cluster = StandIn::founded(&scene, 5, "--cores 1");
    submit(&scene, &cluster, "--nodes 1", &list);
    let part = parts(&cluster).pop_first().unwrap();
    let first = holders(&cluster, &part);
    cluster.kill(&first[..1]);
    wait_for("another copy", || (holders(&cluster, &part).len() == 2).then_some(()));
    until_listed(&cluster, 1);
    cluster.ask("admin", &format!("cluster drain m{}", first[1])).says(0, &["is empty"]);
    let last = Vec::from_iter(holders(&cluster, &part).into_iter().filter(|it| !first.contains(it)));
    cluster.kill(&Vec::from_iter((0..5).filter(|&it| it != first[0])));
    assert_eq!(last.len(), 2);
    for machine in last {
        salvage(&scene, &format!("--out from-{machine}"), &[machine]).says(0, &[]);
        assert_right(&scene, &format!("from-{machine}/1"), &list, 1);
    }
}

#[test]
#[ignore = "needs mount namespaces"]
fn a_drain_puts_elsewhere_the_list_that_a_full_holder_can_not_write_or_says_what_it_waits_for() {
    let (scene, list) = (Scene::new(), List::ring(2, 64, 5));
    let disks = SmallDisks::new(&scene, &["cluster/m1"], 64 * MIB);
    let mut cluster = StandIn::founding(&scene, 4, "--voters 1 --cores 1");
    cluster.machines[1].command.splice(..0, disks.enter());
    // It gets no cores, so no node leaves files there.
    *cluster.machines[1].command.last_mut().unwrap() = "0".into();
    cluster.machines[1].dir = disks.path("cluster/m1");
    (0..4).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(1);
    submit(&scene, &cluster, "--nodes 1", &list);
    until_listed(&cluster, 1);

    // As after an upgrade, the part's holders have no list. They are m1, which is full, and m2.
    cluster.kill(&[0]);
    let part = parts(&cluster).pop_first().unwrap();
    let copies = Vec::from_iter(cluster.machines.iter().map(|it| it.dir.join("files/v1").join(&part)));
    let bytes = copies.iter().find_map(|copy| fs::read(copy).ok()).unwrap();
    (0..4).for_each(|machine| _ = [&copies[machine], &list_on(&cluster, machine, 1)].map(fs::remove_file));
    // A cached input would be deleted to make room.
    fs::read_dir(disks.path("cluster/m1/files/v1"))
        .unwrap()
        .for_each(|it| fs::remove_file(it.unwrap().path()).unwrap());
    copies[1..3].iter().for_each(|copy| fs::write(copy, &bytes).unwrap());
    fill(&disks, 1);
    cluster.restart(0);
    cluster.until_whole(1);

    cluster.ask("admin", "cluster drain m2").says(0, &["is empty"]);
    assert!(!list_on(&cluster, 1, 1).exists());
    for other in [0, 3] {
        disks.ledgerline(&format!("cluster salvage --out with-{other} cluster/m1 cluster/m{other}")).says(0, &[]);
        assert_right(&scene, &format!("with-{other}/1"), &list, 1);
    }

    // Without m3, only the voter would have the list.
    let mut leave = Run::start(&scene, cluster.command("admin", "cluster leave m3"));
    let why = "the packing list of run 1, which m1 can't write";
    let said = wait_for("its first line", || Some(leave.output()).filter(|said| said.contains('\n')));
    assert!(said.contains(why), "{said}, and m1 has the list: {}", list_on(&cluster, 1, 1).exists());
    fs::remove_file(disks.path("cluster/m1/stranger")).unwrap();
    leave.wait().says(0, &["No space left", "has left"]);
    assert!(list_on(&cluster, 1, 1).exists());
}

#[test]
fn no_removed_failed_or_unfinished_run_is_salvaged() {
    let (scene, list) = (Scene::new(), List::ring(3, 64, 50));
    let cluster = StandIn::up(&scene, "--machines 3");
    // The second run keeps the very same parts on the disks.
    (1..=2).for_each(|_| submit(&scene, &cluster, "--nodes 3", &list));
    cluster.ask("ana", "rm 1").says(0, &[]);
    scene.script("broken", "exit 2");
    cluster.ask("ana", "submit --nodes 3 --wait ./broken").says(1, &[]);
    scene.model("held", &list, 10, "");
    for run in [4, 5] {
        cluster.json("ana", "submit --nodes 3 --save-every 0.1 ./held");
        crate::resume::until(&cluster, run, |now| now.tasks_saved > 0);
    }
    cluster.ask("ana", "cancel 4").says(0, &[]);
    wait_for("its lists to go", || (0..3).all(|machine| !list_on(&cluster, machine, 1).exists()).then_some(()));
    salvage(&scene, "--out saved", &[0, 1, 2]).says(0, &["run 4 has no packing list", "run 5 has no packing list"]);
    assert_eq!(scene.names("saved"), ["2"]);
    for run in [1, 3, 4, 5] {
        salvage(&scene, &format!("--out none --run {run}"), &[0, 1, 2]).says(3, &["nothing to salvage"]);
    }
    assert!(!scene.path("none").exists());
}

#[test]
fn damaged_copies_are_passed_over_and_a_run_without_a_sound_one_is_named_and_not_written() {
    let (scene, list) = (Scene::new(), List::ring(2, 64, 5));
    let cluster = StandIn::up(&scene, "--machines 2");
    submit(&scene, &cluster, "--nodes 2", &list);
    until_listed(&cluster, 1);
    cluster.kill(&[0, 1]);
    // A file of the store is read-only.
    let replace = |path: PathBuf, bytes: &[u8]| fs::remove_file(&path).and_then(|()| fs::write(path, bytes)).unwrap();
    let [part, other] = <[_; 2]>::try_from(Vec::from_iter(parts(&cluster))).unwrap();
    let copy = |machine: usize, part: &str| cluster.machines[machine].dir.join("files/v1").join(part);
    // Only its hash tells that this is the wrong part.
    let wrong = fs::read(copy(0, &other)).unwrap();
    replace(copy(0, &part), &wrong);
    let edited = fs::read(list_on(&cluster, 0, 1)).map(|mut bytes| (bytes[40] ^= 1, bytes).1).unwrap();
    replace(list_on(&cluster, 0, 1), &edited);
    salvage(&scene, "--out saved", &[0, 1]).says(0, &["passing over", &part, "m0/logs/1/packing-list"]);
    assert_right(&scene, "saved/1", &list, 2);

    salvage(&scene, "--out none", &[0]).says(3, &["no copy of its packing list can be read"]);
    replace(copy(1, &part), &wrong);
    salvage(&scene, "--out none", &[0, 1]).says(3, &["no folder has a sound copy of node", &format!("part ({part})")]);
    assert!(!scene.path("none").exists());
}

#[test]
fn two_runs_that_had_one_number_are_kept_apart() {
    let lists = [List::ring(2, 64, 5), List::ring(2, 64, 6)];
    let scenes = lists.each_ref().map(|list| {
        let scene = Scene::new();
        let cluster = StandIn::up(&scene, "--machines 2");
        submit(&scene, &cluster, "--nodes 2", list);
        until_listed(&cluster, 1);
        drop(cluster);
        scene
    });
    salvage(&scenes[0], &format!("--out saved {}", scenes[1].path("cluster/m0").display()), &[0]).says(0, &[]);
    let names = scenes[0].names("saved");
    assert!(names.len() == 2 && names.iter().all(|name| name.starts_with("1-ended-")));
    names.iter().zip(&lists).for_each(|(name, list)| assert_right(&scenes[0], &format!("saved/{name}"), list, 2));
}
