//! Shares that shift when machines go and return.

use std::collections::BTreeSet;
use std::fs;

use serde::Deserialize;

use crate::stand_in::StandIn;
use crate::support::{List, Scene, Status, Task, wait_for};

/// Waits until all nodes run with a save that has all its copies, and just the `parked` ones have next to no share.
fn until_parked(cluster: &StandIn, parked: &[usize]) -> Status {
    wait_for("the shares", || {
        let now = Status::deserialize(cluster.json("ana", "ps 1 --json")).unwrap();
        let small = now.nodes.iter().filter(|node| node.share.is_some_and(|share| share < 0.01));
        let is_safe = now.state == "running" && now.tasks_saved > 0 && now.short_of_copies == 0;
        (is_safe && small.map(|node| node.node).eq(parked.iter().copied())).then_some(now)
    })
}

#[test]
fn a_lost_machines_work_goes_to_the_others_and_comes_back_while_they_run_on() {
    let scene = Scene::new();
    let reference = scene.run("--sequential", "./program lockstep").complete();
    fs::remove_dir_all(scene.path("out")).and_then(|()| fs::create_dir(scene.path("brake"))).unwrap();
    scene.script("model", &format!("cd '{}'\nexec ./program lockstep", scene.path("").display()));
    let mut cluster = StandIn::up(&scene, "--machines 4 --cores 1");
    cluster.json("ana", "submit --nodes 4 --save-every 0.2 ./model");
    let before = until_parked(&cluster, &[]);
    let names = Vec::from_iter(cluster.machines.iter().map(|machine| Some(machine.name.clone())));
    let machine_of =
        |now: &Status, node: usize| names.iter().position(|name| *name == now.nodes[node].machine).unwrap();

    cluster.kill(&[machine_of(&before, 1)]);
    until_parked(&cluster, &[1]);
    cluster.restart(machine_of(&before, 1));
    let after = until_parked(&cluster, &[]);
    assert_eq!(machine_of(&after, 1), machine_of(&before, 1));
    assert_eq!([0, 2, 3].map(|node| after.nodes[node].pid), [0, 2, 3].map(|node| before.nodes[node].pid));

    // This node's next walk must make the earlier shifts again.
    cluster.kill(&[machine_of(&after, 2)]);
    until_parked(&cluster, &[2]);
    scene.release();
    assert_eq!(cluster.ask("ana", "wait 1 --out out").complete().values(), reference.values());
}

#[test]
fn a_lost_machines_one_group_of_a_list_is_dealt_out_to_all_the_others_while_they_run_on() {
    let (scene, mut list) = (Scene::new(), List::default());
    let tiles = list.tiles(4096, (0..48).map(|tile| tile / 12));
    for turn in (0..48).step_by(2).chain((1..48).step_by(2)).cycle().take(48 * 150) {
        list.task(Task::update(tiles[turn], &[tiles[(turn + 1) % 48]]).sleeping(10_000));
    }
    let cluster = StandIn::up(&scene, "--machines 4 --cores 1");
    cluster.json("ana", &format!("submit --nodes 4 --save-every 0.2 {}", scene.tasks(&list)));
    let before = until_parked(&cluster, &[]);
    let victim = cluster.machines.iter().position(|machine| Some(&machine.name) == before.nodes[1].machine.as_ref());
    cluster.kill(&[victim.unwrap()]);
    let after = until_parked(&cluster, &[1]);
    assert_eq!([0, 2, 3].map(|node| after.nodes[node].pid), [0, 2, 3].map(|node| before.nodes[node].pid));

    let ended = cluster.ask("ana", "wait 1 --out out").complete();
    let (results, right) = (ended.tiles.as_ref().unwrap(), list.results(4));
    assert_eq!(
        ended.values(),
        Vec::from_iter(right.iter().map(|it| ["tile", "version", "stamp", "xxh3"].map(|key| &it[key])))
    );
    let writers = BTreeSet::from_iter(results[12..24].iter().map(|tile| tile["node"].as_u64().unwrap()));
    assert_eq!((writers.len(), cluster.json("ana", "ps 1 --json")["reshards"].as_u64()), (4, Some(0)));
}
