//! The size that a run gets when its user names none.

use crate::commands::endless;
use crate::repair::until_logged;
use crate::resume::{start, until};
use crate::stand_in::StandIn;
use crate::support::{List, Run, Scene, Task, wait_for};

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
    // The first to start has half of the cores that are left. The other may have them all, if it waits for that.
    let mut sizes = [4, 5].map(|run| cluster.ask("ana", &format!("wait {run} --out out")).exact(&wide).count("nodes"));
    sizes.sort_unstable();
    assert!(sizes.contains(&2) && sizes[1] <= 3, "{sizes:?}");
}

#[test]
fn a_run_starts_on_the_only_idle_machine_and_has_its_backup_on_another() {
    let (scene, list) = (Scene::new(), List::ring(8, 16384, 1000));
    let cluster = StandIn::up(&scene, "--machines 3 --cores 2");
    cluster.json("ana", &format!("submit --nodes 2 --workers 2 {}", scene.tasks(&endless())));
    until(&cluster, 1, |now| now.state == "running");
    scene.model("model", &list, 10, "");
    cluster.json("ben", "submit --save-every 0.2 ./model");
    let now = until(&cluster, 2, |now| now.tasks_saved >= 10 && now.short_of_copies == 0);
    assert!(now.nodes.len() == 2 && now.nodes[0].machine != now.nodes[1].machine);
    std::fs::remove_dir(scene.path("model.d/brake")).unwrap();
    assert_eq!(cluster.ask("ben", "wait 2 --out out").right(&list).count("nodes"), 1);
}

#[test]
fn a_resumed_run_is_fitted_to_the_machines_that_are_up_if_the_cluster_chose_its_size() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 5 --voters 5");
    wait_for("five voters", || (cluster.count_machines("voter") == 5).then_some(()));
    let lose = |machine: usize| {
        cluster.kill(&[machine]);
        wait_for("the loss to be seen", || (cluster.count_machines("up") == machine).then_some(()));
        until(&cluster, 1, |now| now.short_of_copies == 0);
    };
    let nodes = || cluster.json("ana", "ps 1 --json")["node_count"].clone();
    let (list, before) = start(&scene, &cluster, "--name unsized");
    assert_eq!(nodes(), 5);
    cluster.ask("ana", "cancel 1").says(0, &[]);
    lose(4);
    scene.model("other", &endless(), 0, "");
    assert_eq!(cluster.json("ana", "submit --nodes 8 ./other"), 2);
    until(&cluster, 2, |now| now.state == "running");
    cluster.ask("ana", "resume 1").says(0, &["queued"]);
    assert_eq!(nodes(), 4);
    lose(3);
    cluster.ask("ana", "cancel 2").says(0, &[]);
    scene.release();
    let ended = cluster.ask("ana", "wait 1 --out out").right(&list);
    assert_eq!(ended.count("nodes"), 3);
    assert!(ended.count("tasks_executed") <= list.tasks() - before.tasks_saved, "{}", ended.report);
}

/// Run 1 is a program that had all four machines. It has given way to a run that is over, and one machine is lost.
fn lose_a_machine_while_it_gives_way(scene: &Scene, cluster: &mut StandIn) -> (List, usize) {
    let (list, _) = start(scene, cluster, "--name unsized");
    cluster.json("admin", &format!("submit --priority high --nodes 3 {}", scene.tasks(&endless())));
    wait_for("it to give way", || (cluster.json("ana", "ps 1 --json")["state"] == "queued").then_some(()));
    let lost = (cluster.leader() + 1) % 4;
    cluster.kill(&[lost]);
    until_logged(cluster, &format!("m{lost} is lost"));
    cluster.ask("admin", "cancel 2").says(0, &[]);
    (list, lost)
}

#[test]
fn a_program_that_has_given_way_takes_fewer_workers_to_keep_its_node_count() {
    let scene = Scene::new();
    let mut cluster = StandIn::up(&scene, "--machines 4 --cores 2");
    let (list, _) = lose_a_machine_while_it_gives_way(&scene, &mut cluster);
    scene.release();
    assert_eq!(cluster.ask("ana", "wait 1 --out out").right(&list).count("nodes"), 4);
}

#[test]
fn a_program_that_has_given_way_keeps_its_node_count_while_a_machine_is_down() {
    let scene = Scene::new();
    let mut cluster = StandIn::up(&scene, "--machines 4 --cores 1");
    let (list, lost) = lose_a_machine_while_it_gives_way(&scene, &mut cluster);
    // The queue has weighed run 1 on the three machines before it starts this one.
    cluster.ask("ben", &format!("submit --nodes 1 --wait {}", scene.tasks(&List::ring(2, 64, 2)))).says(0, &[]);
    assert_eq!(cluster.json("ana", "ps 1 --json")["node_count"], 4);
    cluster.ask("ana", "ps 1").says(0, &["too few machines are up"]);
    cluster.restart(lost);
    scene.release();
    assert_eq!(cluster.ask("ana", "wait 1 --out out").right(&list).count("nodes"), 4);
}

#[test]
fn a_run_whose_given_size_no_longer_fits_says_so() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 4 --cores 1");
    let (list, _) = start(&scene, &cluster, "--name unsized");
    cluster.ask("ana", "cancel 1").says(0, &[]);
    cluster.kill(&[3]);
    wait_for("the loss to be seen", || (cluster.count_machines("up") == 3).then_some(()));
    cluster.ask("ana", "resume 1 --nodes 4").says(0, &["too few machines are up", "4 nodes", "3 machines"]);
    let _drain = Run::start(&scene, cluster.command("admin", "cluster drain m3"));
    wait_for("the drain", || cluster.ask("ana", "ps 1").output.contains("m3, which is drained").then_some(()));
    cluster.ask("ana", "ps 1").says(0, &["can't start for now"]);
    cluster.ask("admin", &format!("cluster leave {}", cluster.machines[3].name)).says(0, &[]);
    cluster.ask("ana", "ps 1").says(0, &["can never start", "ledgerline resume 1 --nodes N"]);
    cluster.ask("ana", "cancel 1").says(0, &[]);
    cluster.ask("ana", "resume 1").says(2, &["could never start", "lower --nodes"]);
    scene.release();
    cluster.ask("ana", "resume 1 --nodes 3 --out out").right(&list);
}

#[test]
fn a_large_flood_gets_two_nodes_on_each_machine_unless_its_user_gives_their_size() {
    let scene = Scene::new();
    let storm = "terrain = { seed = 1, rows = 3072, cols = 3584, cell_m = 30 }\nduration_s = 100000\nrain_mm_h = 20\n";
    std::fs::write(scene.path("storm.toml"), storm).unwrap();
    let cluster = StandIn::up(&scene, "--machines 3 --cores 4");
    for (submit, nodes) in [("submit", 6), ("submit --workers 4", 3)] {
        let run = cluster.json("ana", &format!("{submit} flood storm.toml"));
        let started = || cluster.json("ana", &format!("ps {run} --json"))["nodes"].as_array().map(Vec::len);
        assert_eq!(wait_for("its start", || started().filter(|&count| count > 0)), nodes);
        cluster.ask("ana", &format!("cancel {run}")).says(0, &[]);
    }
}
