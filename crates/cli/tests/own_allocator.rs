//! Memory that a program takes without `malloc`. The tests in `memory.rs` would count this one's peak as theirs.

mod support;

use support::{MIB, Scene};

/// The window measures only what `malloc` has handed out.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_values_from_a_programs_own_allocator_stay_within_memory() {
    let scene = Scene::new();
    std::fs::create_dir(scene.path("brake")).unwrap();
    let mut run = scene.start("--nodes 2 --memory 32MiB --save-every 0.3", "./program hoard mapping 600");
    let peak = run.until_saved(600).nodes.iter().map(|node| node.peak_resident_bytes()).max().unwrap();
    assert!(peak < 200 * MIB, "known issue: a node has had {} MiB resident", peak / MIB);
}
