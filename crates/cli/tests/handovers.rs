//! Saves while tasks overwrite other nodes' tiles.

mod support;

use support::{List, Scene, Task, signal};

#[test]
fn a_restarted_owner_vouches_for_a_handover_although_an_earlier_task_still_waits() {
    let (scene, mut list) = (Scene::new(), List::default());
    let [sum, given, taker, chain] = list.tiles(8, [0, 0, 1, 2])[..] else { unreachable!() };
    // Neither part ends within the test, so node 0's first task waits throughout.
    (0..1000).for_each(|_| list.task(Task::update(chain, &[]).sleeping(500_000)));
    list.task(Task::update(sum, &[chain]));
    for _ in 0..20_000 {
        list.task(Task::update(given, &[]).sleeping(20_000));
        list.task(Task { update: vec![taker, given], ..Task::default() });
    }
    let mut run = scene.start("--nodes 3 --machines 3 --save-every 2", scene.tasks(&list));
    let before = run.until("unsaved handovers", |now| now.tasks_done > now.tasks_saved + 20 && now.tasks_saved > 0);
    signal(before.nodes[0].pid(), libc::SIGKILL);
    let after = run.until_recovered(1);
    run.until_saved(after.tasks_saved + 1);
}
