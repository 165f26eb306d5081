//! Machines that answer, and are too slow to be of use.

use serde_json::Value;

use crate::stand_in::StandIn;
use crate::support::{List, MIB, Scene, SmallDisks, Task, throttled, wait_for};

#[test]
fn a_very_slow_machine_is_left_named_given_no_work_and_taken_back_once_it_is_well() {
    let (scene, mut list) = (Scene::new(), List::default());
    let tiles = list.tiles(4096, 0..96);
    for turn in 0..96 * 60 {
        list.task(Task { work: 1_000_000, ..Task::update(tiles[turn % 96], &[tiles[(turn + 1) % 96]]) });
    }
    let cluster = StandIn::up(&scene, "--machines 4 --cores 1 --voters 3");
    let view = || cluster.json("ana", "cluster status --json")["machines"].take();
    let nodes_of = |run: u32| {
        wait_for("the nodes", || {
            let mut now = cluster.json("ana", &format!("ps {run} --json"));
            (now["state"] == "running" || now["state"] == "complete")
                .then(|| now["nodes"].as_array_mut().unwrap().clone())
        })
    };
    cluster.json("ana", &format!("submit --nodes 4 {}", scene.tasks(&list)));
    let is_no_leaders = |node: &&Value| {
        view().as_array().unwrap().iter().any(|it| it["name"] == node["machine"] && it["leader"] == false)
    };
    let victim = nodes_of(1).iter().find(is_no_leaders).unwrap().clone();
    let (name, pid) = (victim["machine"].as_str().unwrap(), victim["pid"].as_u64().unwrap() as u32);
    let place = cluster.machines.iter().position(|machine| machine.name == name).unwrap();
    let is_on_it = |nodes: Vec<Value>| nodes.iter().any(|node| node["machine"] == name);
    throttled(&[pid, cluster.machines[place].pid], || {
        wait_for("the verdict", || (view()[place]["sick"] == "processor").then_some(()));
        assert!(cluster.ask("ana", "cluster status").output.contains(&format!("{name} has a slow processor")));
        cluster.ask("ana", "wait 1 --out out").right_on_any_nodes(&list);
        assert!(!is_on_it(nodes_of(1)));
        let short = List::ring(3, 4096, 5);
        cluster.ask("ana", &format!("submit --nodes 3 --out short {}", scene.tasks(&short))).says(0, &[]);
        assert!(!is_on_it(nodes_of(2)));
        // This run has a node for every core, and must not wait for the machine to recover.
        cluster.ask("ana", &format!("submit --nodes 4 --out wide {}", scene.tasks(&short))).says(0, &[]);
    });
    wait_for("its return", || view()[place]["sick"].is_null().then_some(()));
}

#[test]
#[ignore = "needs mount namespaces"]
fn a_run_whose_workers_fit_only_on_a_sick_machine_starts_there() {
    let scene = Scene::new();
    let disks = SmallDisks::new(&scene, &["cluster/m3"], 100 * MIB);
    let mut cluster = StandIn::founding(&scene, 4, "--voters 3");
    cluster.machines[3].command.splice(..0, disks.enter());
    for (machine, options) in ["--cores=1", "--cores=1", "--cores=1", "--cores=4 --no-vote"].into_iter().enumerate() {
        cluster.machines[machine].command.extend(options.split(' ').map(String::from));
        cluster.restart(machine);
    }
    cluster.until_whole(3);
    std::fs::write(disks.path("cluster/m3/stranger"), vec![1; 97 * MIB as usize]).unwrap();
    let is_sick = || cluster.json("ana", "cluster status --json")["machines"][3]["sick"] == "full_disk";
    wait_for("the verdict", || is_sick().then_some(()));
    cluster.json("ana", &format!("submit --workers 4 {}", scene.tasks(&List::ring(4, 64, 2))));
    let has_word = |run: &Value| run["state"] != "queued" || run["waiting"].to_string().contains("too few machines");
    assert_ne!(crate::notices::until(&cluster, has_word)["state"], "queued");
}
