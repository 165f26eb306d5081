//! Seeded random programs on real sockets, against the sequential reference and the tests' own oracle.

mod support;

use std::fs;
use std::ops::Range;

use fastrand::Rng;
use support::{List, Scene, Task};

const TILE_BYTES_MAX: u64 = 128 << 10;
const ACCESSES_MAX: u64 = 8;

/// Tiles of uneven size are declared as the list goes. Tasks read a tile twice, read their own outputs, and stall.
/// With `strays`, their further outputs may be in any group.
fn random_list(rng: &mut Rng, strays: bool) -> List {
    let mut list = List::default();
    let mut groups: Vec<(u64, Vec<usize>)> = (0..rng.usize(1..14)).map(|_| (rng.u64(..), Vec::new())).collect();
    let (mut tiles, new_tile_odds) = (0, rng.u32(5..200));
    for _ in 0..rng.usize(1..1500) {
        let index = rng.usize(..groups.len());
        let (group, own) = &mut groups[index];
        if own.is_empty() || rng.u32(..new_tile_odds) == 0 {
            let words_max = (TILE_BYTES_MAX / 8) >> rng.u32(..14);
            own.push(list.tile(8 * rng.u64(1..=words_max), *group));
            tiles += 1;
        }
        rng.shuffle(own);
        let mut outputs = own[..rng.usize(1..=own.len().min(3))].to_vec();
        if strays {
            outputs.truncate(1);
            let lead = outputs[0];
            outputs.extend(rng.choose_multiple((0..tiles).filter(|&tile| tile != lead), rng.clone().usize(..3)));
        }
        let (update, write) = outputs.split_at(rng.usize(..=outputs.len()));
        let inputs = rng.u64(..=ACCESSES_MAX - 3);
        let read = (0..inputs).map(|_| if rng.u8(..8) == 0 { outputs[0] } else { rng.usize(..tiles) }).collect();
        let (work, sleep_us) = (rng.u64(..500), if rng.u8(..60) == 0 { rng.u64(..5000) } else { 0 });
        list.task(Task { read, update: update.into(), write: write.into(), work, sleep_us });
    }
    list
}

/// None of these may change the result or the traffic. The least memory holds one task's tiles and little else.
fn random_options(rng: &mut Rng) -> String {
    let nodes = rng.u32(1..10);
    let memory = TILE_BYTES_MAX * ACCESSES_MAX * rng.choice([1, 2, 1000]).unwrap();
    format!(
        "--nodes {nodes} --machines {} --workers {} --memory {memory} --receive-buffer {} --save-every {}",
        rng.u32(1..=nodes),
        rng.u32(1..4),
        rng.choice([8, 4096, 200_000, 64 << 20]).unwrap(),
        rng.choice(["never", "0.005", "0.05", "auto"]).unwrap(),
    )
}

fn lists_are_exact(seeds: Range<u64>, strays: bool) {
    for seed in seeds {
        let (scene, rng) = (Scene::new(), &mut Rng::with_seed(seed));
        let (list, options) = (random_list(rng, strays), random_options(rng));
        println!("seed {seed}: {options}");
        let what = scene.tasks(&list);
        let reference = scene.run("--sequential", what).exact(&list);
        let ended = scene.run(&options, what).exact(&list);
        assert_eq!(ended.report["list_hash"], reference.report["list_hash"]);
    }
}

#[test]
fn random_lists_from_seed_0() {
    lists_are_exact(0..20, false);
}

#[test]
fn random_lists_from_seed_20() {
    lists_are_exact(20..40, false);
}

#[test]
fn random_lists_from_seed_40() {
    lists_are_exact(40..60, false);
}

#[test]
fn random_lists_whose_tasks_write_several_groups() {
    lists_are_exact(60..90, true);
}

#[test]
fn random_lists_survive_the_loss_of_a_random_node() {
    lists_survive_a_loss(100..110, false);
}

#[test]
fn random_lists_whose_tasks_write_several_groups_survive_it_too() {
    lists_survive_a_loss(110..120, true);
}

fn lists_survive_a_loss(seeds: Range<u64>, strays: bool) {
    for seed in seeds {
        let (scene, rng) = (Scene::new(), &mut Rng::with_seed(seed));
        let mut list = random_list(rng, strays);
        let free = rng.u64(1..=list.tasks());
        (0..1000).for_each(|_| list.task(Task::update(0, &[])));
        let (nodes, recovery) = (rng.usize(2..8), rng.choice(["replay", "roll-back"]).unwrap());
        println!("seed {seed}");
        let options = format!("--nodes {nodes} --save-every 0.05 --recovery {recovery}");
        let mut run = scene.start(&options, &scene.braked(&list, free));
        let status = run.until_saved(1);
        run.destroy(&[&status.nodes[rng.usize(..nodes)]]);
        scene.release();
        assert!(run.wait().right(&list).count("recoveries") >= 1);
    }
}

#[test]
fn random_programs_that_branch_on_their_data_match_the_reference() {
    for seed in 0..20 {
        let (scene, what) = (Scene::new(), format!("./program random {seed}"));
        let options = random_options(&mut Rng::with_seed(seed));
        println!("seed {seed}: {options}");
        let reference = scene.run("--sequential", &what).complete();
        let exported = fs::read(scene.path("out/tiles.bin")).unwrap();
        let ended = scene.run(&options, &what).complete();
        assert_eq!(ended.values(), reference.values());
        assert!(fs::read(scene.path("out/tiles.bin")).unwrap() == exported);
        for key in ["list_hash", "tasks", "tasks_executed", "branches"] {
            assert!(!reference.report[key].is_null() && ended.report[key] == reference.report[key], "{key}");
        }
        scene.ledgerline(&format!("verify out {what}")).says(0, &["verified"]);
    }
}
