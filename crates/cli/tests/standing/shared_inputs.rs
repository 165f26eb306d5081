//! Inputs that every machine reads where they lie.

use std::fs;

use crate::resume::until;
use crate::stand_in::StandIn;
use crate::support::{List, Scene, example, wait_for};

#[test]
fn a_change_that_only_lost_agents_could_have_seen_reaches_no_result() {
    let scene = Scene::new();
    let mut cluster = StandIn::up(&scene, "--machines 3");
    let (program, signs) = (example("rain_total"), scene.path("signs"));
    scene.script("model", &format!("exec '{}' 8 rain.txt '{}'", program.display(), signs.display()));
    fs::write(scene.path("rain.txt"), "1").unwrap();
    ["spoil-4", "brake-4"].iter().for_each(|sign| fs::create_dir_all(signs.join(sign)).unwrap());
    cluster.json("ana", "submit --nodes 2 --audit 0 --save-every 3600 --shared rain.txt ./model");
    let at_the_brake = |cluster: &StandIn, recoveries: u64| {
        wait_for("the brake", || {
            let run = cluster.json("ana", "ps 1 --json");
            (run["state"] == "failed" || run["recoveries"].as_u64() >= Some(recoveries) && run["tasks_done"] == 8)
                .then_some(run)
        })
    };
    let nodes = at_the_brake(&cluster, 0)["nodes"].clone();
    fs::write(scene.path("rain.txt"), "1").and_then(|()| fs::remove_dir(signs.join("spoil-4"))).unwrap();

    // Each restarted agent pins the file anew.
    for (node, recoveries) in nodes.as_array().unwrap().iter().zip(1..) {
        let machine = cluster.machines.iter().position(|machine| node["machine"] == machine.name).unwrap();
        cluster.kill(&[machine]);
        cluster.restart(machine);
        at_the_brake(&cluster, recoveries);
    }
    fs::remove_dir(signs.join("brake-4")).unwrap();
    cluster.ask("ana", "wait 1").says(1, &["rain.txt changed"]);
}

#[test]
fn a_file_that_appears_in_a_shared_folder_fails_the_run_and_its_resumption() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 2");
    scene.model("model", &List::ring(2, 64, 40), 4, "");
    fs::create_dir(scene.path("archive")).and_then(|()| fs::write(scene.path("archive/old"), "1")).unwrap();
    cluster.json("ana", "submit --nodes 2 --shared archive ./model");
    until(&cluster, 1, |now| now.tasks_done > 0);
    fs::write(scene.path("archive/new"), "2").unwrap();
    fs::remove_dir(scene.path("model.d/brake")).unwrap();
    cluster.ask("ana", "wait 1").says(1, &["archive/new appeared"]);
    cluster.ask("ana", "resume 1 --wait").says(1, &["archive/new has appeared since the run was submitted"]);
}
