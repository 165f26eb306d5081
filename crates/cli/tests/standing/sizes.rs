//! The size that a run gets when its user names none.

use crate::commands::endless;
use crate::stand_in::StandIn;
use crate::support::{List, Scene, Task, wait_for};

/// Twelve tasks that could all run at once, each long enough to be worth a core.
fn wide() -> List {
    let mut list = List::default();
    for tile in list.tiles(8, 0..12) {
        list.task(Task::update(tile, &[]).sleeping(500_000));
    }
    list
}

#[test]
fn a_run_gets_the_machines_that_it_can_use_and_is_fitted_again_when_one_is_lost() {
    let (scene, narrow, wide) = (Scene::new(), List::ring(3, 4096, 5), wide());
    let cluster = StandIn::up(&scene, "--machines 4");
    let nodes = |run: u32| cluster.json("ana", &format!("ps {run} --json"))["nodes"].as_array().unwrap().len();
    let reported = |out: &str| ledgerline_results::Report::read(&scene.path(out)).unwrap().nodes;
    cluster.ask("ana", &format!("submit --out out {}", scene.tasks(&narrow))).exact(&narrow);
    assert_eq!(reported("out"), 2);
    cluster.ask("ana", &format!("submit --out out {}", scene.tasks(&wide))).exact(&wide);
    assert_eq!(reported("out"), 4);

    cluster.json("ana", &format!("submit --nodes 8 {}", scene.tasks(&endless())));
    wait_for("it to take the cluster", || (nodes(3) == 8).then_some(()));
    cluster.json("ana", &format!("submit {}", scene.tasks(&wide)));
    cluster.json("ben", &format!("submit {}", scene.tasks(&wide)));
    cluster.kill(&[3]);
    wait_for("the loss to be seen", || (cluster.count_machines("up") == 3).then_some(()));
    cluster.ask("ana", "cancel 3").says(0, &[]);
    // Ana's had been fitted to all four machines. Now each modeler has half of the cores.
    for run in [4, 5] {
        cluster.ask("ana", &format!("wait {run}")).says(0, &[]);
        cluster.ask("ana", &format!("fetch {run} --out out")).exact(&wide);
        assert_eq!(reported("out"), 2, "run {run}");
    }
}
