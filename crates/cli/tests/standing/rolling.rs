//! Upgrading a machine at a time, from the command to `examples/next_release.rs`.

use std::fs;
use std::process::Command;

use serde_json::Value;

use crate::chunks::terrain;
use crate::notices::give_notice;
use crate::resume::until;
use crate::stand_in::StandIn;
use crate::support::{COMMAND, List, Run, Scene, example, wait_for};

const NEXT: &str = "99.0.0";

/// The same command, given to the next release.
fn by_next(command: &Command) -> Command {
    let mut next = Command::new(example("next_release"));
    next.args(command.get_args()).current_dir(command.get_current_dir().unwrap()).env_clear();
    next.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    next
}

fn status(cluster: &StandIn) -> Value {
    cluster.json("admin", "cluster status --json")
}

fn replace(cluster: &mut StandIn, machine: usize, old: &str, new: &str) {
    cluster.machines[machine].command.iter_mut().for_each(|word| *word = word.replace(old, new));
}

/// Starts the next release on a machine whose agent has stopped, and waits as the manual says.
fn start_next(cluster: &mut StandIn, machine: usize) {
    replace(cluster, machine, COMMAND, example("next_release").to_str().unwrap());
    cluster.restart(machine);
    let is_back = |it: &Value| it["machines"][machine]["release"] == NEXT && it["machines"][machine]["up"] == true;
    wait_for("the machine", || Some(status(cluster)).filter(|it| is_back(it) && it["short_of_copies"] == 0));
}

fn upgrade(cluster: &mut StandIn, machine: usize) {
    give_notice(cluster, &[machine]);
    start_next(cluster, machine);
}

fn map(scene: &Scene, out: &str) -> Vec<u8> {
    fs::read(scene.path(out).join("max_depth.tif")).unwrap()
}

#[test]
fn runs_end_under_the_build_that_they_began_with_though_a_machine_is_lost_on_the_way() {
    let (scene, list) = (Scene::new(), List::ring(4, 4096, 400));
    fs::write(scene.path("dem.tif"), terrain()).unwrap();
    for (name, seconds) in [("long", 3600), ("short", 60)] {
        let text = format!("terrain = 'dem.tif'\nduration_s = {seconds}\nrain_mm_h = 50\nedges = 'closed'");
        fs::write(scene.path(&format!("{name}.toml")), text).unwrap();
        scene.ledgerline(&format!("run --sequential --out {name} flood {name}.toml")).says(0, &[]);
    }
    Run::start(&scene, by_next(&scene.command("run --nodes 1 --out short-next flood short.toml"))).wait().says(0, &[]);
    assert!(map(&scene, "short") != map(&scene, "short-next"));

    let mut cluster = StandIn::founding(&scene, 4, "--cores 9 --notice 9999");
    (0..4).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(3);
    let protocol = status(&cluster)["protocol"].as_u64().unwrap();
    // Each waits, from before the first upgrade or from the middle until after the last, and then fetches.
    let submit = |cluster: &StandIn, run: usize, is_next: bool, rest: &str| {
        let command = cluster.command("ana", &format!("submit --out out-{run} {rest}"));
        let waiting = Run::start(&scene, if is_next { by_next(&command) } else { command });
        wait_for("the submission", || (cluster.runs() == run).then_some(()));
        waiting
    };
    scene.model("held", &list, 40, "");
    scene.model("stopped", &list, 40, "");
    let held = submit(&cluster, 1, false, "--nodes 4 --workers 1 ./held");
    let stopped = submit(&cluster, 2, false, "--nodes 4 --workers 1 --save-every 0.2 ./stopped");
    until(&cluster, 2, |now| now.tasks_saved > 0);
    let every_core = "--priority low --nodes 4 --workers 9";
    let queued = submit(&cluster, 3, false, &format!("{every_core} flood short.toml"));
    let tasks = submit(&cluster, 4, false, &format!("{every_core} {}", scene.tasks(&list)));

    let first = cluster.leader();
    let [second, lost, last] = [1, 2, 3].map(|step| (first + step) % 4);
    upgrade(&mut cluster, first);
    upgrade(&mut cluster, second);
    let early = submit(&cluster, 5, true, &format!("{every_core} flood short.toml"));
    // From here on, this run's save is copied by agents of both releases.
    cluster.ask("ana", "cancel 2").says(0, &[]);
    stopped.wait();
    // Each machine has room for just one of its nodes.
    let long = submit(&cluster, 6, false, "--nodes 4 --workers 5 --save-every 0.2 flood long.toml");
    let running = until(&cluster, 6, |now| now.tasks_saved > 0);
    let works = |machine: usize| running.nodes.iter().any(|it| it.machine == Some(format!("m{machine}")));
    assert!((0..4).all(works));
    cluster.kill(&[lost]);
    fs::remove_dir_all(&cluster.machines[lost].dir).unwrap();
    let votes = |it: &Value| it["machines"].as_array().unwrap().iter().all(|it| it["voter"] == it["up"]);
    let is_mended = |it: &Value| it["machines"][lost]["up"] == false && votes(it) && it["short_of_copies"] == 0;
    wait_for("the loss to be made up for", || Some(status(&cluster)).filter(is_mended));
    upgrade(&mut cluster, last);
    cluster.ask("admin", "cluster status").says(0, &[&format!("an upgrade is under way, and waits for m{lost}\n")]);
    assert_eq!(status(&cluster)["protocol"], protocol);
    cluster.machines[lost].command.retain(|word| word != "--found");
    start_next(&mut cluster, lost);
    wait_for("the next protocol", || (status(&cluster)["protocol"] == protocol + 1).then_some(()));
    let late = submit(&cluster, 7, true, "--nodes 2 --workers 1 flood short.toml");

    assert!([3, 4, 5].iter().all(|run| cluster.json("ana", &format!("ps {run} --json"))["state"] == "queued"));
    ["held", "stopped"].iter().for_each(|name| fs::remove_dir(scene.path(&format!("{name}.d/brake"))).unwrap());
    [held, long, queued, tasks, early, late].into_iter().for_each(|waiting| _ = waiting.wait().says(0, &[]));
    for (run, reference) in [(6, "long"), (3, "short"), (5, "short-next"), (7, "short-next")] {
        assert!(map(&scene, &format!("out-{run}")) == map(&scene, reference), "run {run} has another map");
    }
    assert!(cluster.json("ana", "ps 6 --json")["recoveries"].as_u64() > Some(0));
    for line in ["fetch 1 --out out", "fetch 4 --out out", "resume 2 --out out"] {
        cluster.ask("ana", line).right_on_any_nodes(&list);
    }
    assert!(cluster.ask("ana", "logs 2").output.contains("from the last save"));
}

#[test]
fn a_machine_may_go_back_until_the_last_is_upgraded_and_scripts_keep_their_python() {
    let scene = Scene::new();
    for release in ["old", "new"] {
        fs::create_dir(scene.path(release)).unwrap();
        scene.script(
            &format!("{release}/python"),
            &format!("test $1 = -c && exit; echo the {release} Python >&2; exit 2"),
        );
    }
    fs::write(scene.path("model.py"), "").unwrap();
    let mut cluster = StandIn::founding(&scene, 3, "--cores 1 --notice 9999");
    let python = format!("LEDGERLINE_PYTHON={}", scene.path("old/python").display());
    for machine in 0..3 {
        cluster.machines[machine].command.insert(1, python.clone());
        cluster.restart(machine);
    }
    cluster.until_whole(3);
    let (old, protocol) = (cluster.machines[0].command.clone(), status(&cluster)["protocol"].clone());
    let go_back = |cluster: &mut StandIn| {
        give_notice(cluster, &[0]);
        cluster.machines[0].command.clone_from(&old);
        cluster.restart(0);
    };
    upgrade(&mut cluster, 0);
    cluster.until_whole(3);
    go_back(&mut cluster);
    cluster.until_whole(3);
    // The scripts wait behind it until the upgrade is over.
    scene.model("held", &List::ring(3, 64, 400), 0, "");
    cluster.json("ana", "submit --nodes 3 ./held");
    let submit = |cluster: &StandIn| cluster.command("ana", "submit --nodes 3 model.py");
    Run::start(&scene, submit(&cluster)).wait().says(0, &[]);
    for machine in 0..3 {
        replace(&mut cluster, machine, "old/python", "new/python");
        give_notice(&cluster, &[machine]);
        if machine == 1 {
            fs::remove_dir_all(&cluster.machines[machine].dir).unwrap();
        }
        start_next(&mut cluster, machine);
        cluster.until_whole(3);
        if machine == 1 {
            Run::start(&scene, by_next(&submit(&cluster))).wait().says(0, &[]);
        }
    }
    wait_for("the next protocol", || (status(&cluster)["protocol"] != protocol).then_some(()));
    Run::start(&scene, submit(&cluster)).wait().says(0, &[]);
    assert!((2..=4).all(|run| cluster.json("ana", &format!("ps {run} --json"))["state"] == "queued"));
    cluster.ask("ana", "cancel 1").says(0, &[]);
    for (run, own, other) in [(2, "old", "new"), (3, "old", "new"), (4, "new", "old")] {
        cluster.ask("ana", &format!("wait {run}")).says(1, &[&format!("the {own} Python")]);
        assert!(!cluster.ask("ana", &format!("logs {run}")).output.contains(&format!("the {other} Python")));
    }

    cluster.until_whole(3);
    go_back(&mut cluster);
    cluster.until_said(0, "upgrade this machine");
    start_next(&mut cluster, 0);
    cluster.until_whole(3);
}
