//! Memory that a program takes without `malloc`. The tests in `memory.rs` would count this one's peak as theirs.

mod support;

use support::{MIB, Scene};

#[test]
fn values_from_a_programs_own_allocator_stay_within_memory() {
    hoard("mapping");
}

#[test]
fn so_do_those_from_an_allocator_that_keeps_what_is_freed() {
    hoard("pooled");
}

fn hoard(how: &str) {
    let scene = Scene::new();
    std::fs::create_dir(scene.path("brake")).unwrap();
    let mut run = scene.start("--nodes 2 --memory 32MiB --save-every 0.3", &format!("./program hoard {how} 600"));
    let peak = run.until_saved(600).nodes.iter().map(|node| node.peak_resident_bytes()).max().unwrap();
    assert!(peak < 200 * MIB, "a node has had {} MiB resident", peak / MIB);
}
