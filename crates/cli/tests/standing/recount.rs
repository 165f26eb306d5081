//! Files are counted again at the commit that relies on them, and get all the copies that were asked for.

use std::fs;

use ledgerline_results::Found;

use crate::copies::{destroy, holders, name_of, parts};
use crate::resume::until;
use crate::stand_in::StandIn;
use crate::support::{List, Run, Scene, signal, wait_for};

/// No machine is given up within a test, so nothing but the commit's own count makes a lost copy again.
fn patient_cluster(scene: &Scene) -> StandIn<'_> {
    let cluster = StandIn::up(scene, "--machines 5 --cores 1 --silence 3000");
    wait_for("five voters", || (cluster.count_machines("voter") == 5).then_some(()));
    cluster
}

#[test]
fn a_file_that_loses_a_copy_while_another_gets_its_own_has_two_when_the_run_is_confirmed() {
    let scene = Scene::new();
    let mut cluster = patient_cluster(&scene);
    let leader = cluster.leader();
    let [source, slow, lost] = [1, 2, 3].map(|step| (leader + step) % 5);
    scene.script("model", "exit 1");
    fs::create_dir(scene.path("data")).unwrap();
    let mut files = Vec::from_iter((0..60).map(|number| scene.path(&format!("data/{number}"))));
    files.iter().zip(0..).for_each(|(file, number)| fs::write(file, format!("{number}")).unwrap());
    files.push(scene.path("model"));
    // One machine has them all cached. The second copies go where the leader believes that there are some: the program's to
    // the slow machine, and the others to one whose copies are damaged.
    let place =
        |cluster: &StandIn, machine: usize, file| cluster.machines[machine].dir.join("files/v1").join(name_of(file));
    for (machine, cached) in [(source, &files[..]), (slow, &files[60..]), (lost, &files[..60])] {
        cluster.kill(&[machine]);
        for file in cached {
            let bytes = fs::read(file).unwrap().into_iter().map(|byte| byte ^ u8::from(machine == lost));
            fs::write(place(&cluster, machine, file), Vec::from_iter(bytes)).unwrap();
        }
        cluster.restart(machine);
        cluster.until_said(machine, "in session");
    }
    wait_for("the machine", || (cluster.count_machines("up") == 5).then_some(()));
    signal(cluster.machines[slow].pid, libc::SIGSTOP);
    // It is too wide to start without the lost machine, so no node fetches a file.
    let submit = Run::start(&scene, cluster.command("ana", "submit --nodes 5 --input data ./model"));
    let is_copied = |file| fs::read(place(&cluster, lost, file)).ok() == fs::read(file).ok();
    wait_for("some copies", || (files.iter().filter(|file| is_copied(file)).count() >= 5).then_some(()));
    destroy(&cluster, &[lost]);
    wait_for("the loss", || (cluster.count_machines("up") == 4).then_some(()));
    signal(cluster.machines[slow].pid, libc::SIGCONT);
    submit.wait().says(0, &[]);
    assert!(files.iter().all(|file| holders(&cluster, &name_of(file)).len() >= 2));
}

#[test]
fn a_part_that_loses_a_copy_while_another_gets_its_own_has_two_when_the_run_is_complete() {
    let (scene, list) = (Scene::new(), List::ring(4, 4096, 5));
    let cluster = patient_cluster(&scene);
    // A first run shows what the parts are called.
    scene.model("done", &list, u64::MAX, "");
    scene.model("held", &list, 0, "");
    cluster.ask("ana", "submit --nodes 4 --save-every never --wait ./done").says(0, &[]);
    let names = Vec::from_iter(parts(&cluster));
    let place = |machine: usize, name: &str| cluster.machines[machine].dir.join("files/v1").join(name);
    let has_t0 = |name: &&String| {
        let mut found = false;
        let is_t0 = |it| found |= matches!(it, Found::Tile(tile) if tile == "t0");
        ledgerline_results::check_part(&place(holders(&cluster, name)[0], name), is_t0).unwrap();
        found
    };
    let first = names.iter().find(has_t0).unwrap().clone();
    cluster.ask("ana", "rm 1").says(0, &[]);
    wait_for("its parts to go", || parts(&cluster).is_empty().then_some(()));

    cluster.json("ana", "submit --nodes 4 --save-every never --stall-timeout 600 ./held");
    let running = until(&cluster, 2, |now| now.state == "running");
    let home =
        |node: usize| cluster.machines.iter().position(|it| Some(&it.name) == running.nodes[node].machine.as_ref());
    // A folder in its place keeps every other machine from taking node 0's part.
    let others = Vec::from_iter((0..5).filter(|&machine| Some(machine) != home(0)));
    others.iter().for_each(|&machine| fs::create_dir_all(place(machine, &first).join("in-the-way")).unwrap());
    fs::remove_dir(scene.path("held.d/brake")).unwrap();
    let rest = || names.iter().filter(|&name| *name != first);
    wait_for("the other parts' copies", || rest().all(|name| holders(&cluster, name).len() == 2).then_some(()));
    let leader = cluster.leader();
    let lost = (1..4).filter_map(home).find(|&machine| machine != leader).unwrap();
    cluster.kill(&[lost]);
    wait_for("the loss", || (cluster.count_machines("up") == 4).then_some(()));
    others.iter().for_each(|&machine| fs::remove_dir_all(place(machine, &first)).unwrap());
    cluster.ask("ana", "wait 2").says(0, &[]);
    assert!(names.iter().all(|name| holders(&cluster, name).len() >= 2));
}

#[test]
fn a_drain_says_which_run_it_waits_for_and_no_more_such_runs_are_taken() {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 1000));
    let cluster = StandIn::up(&scene, "--machines 3 --cores 1");
    scene.model("held", &list, 0, "");
    let submit = "submit --nodes 3 --copies 3 ./held";
    assert_eq!(cluster.json("ana", submit), 1);
    let mut drain = crate::support::Run::start(&scene, cluster.command("admin", "cluster drain m2"));
    wait_for("its reason", || drain.output().contains("run 1 could not have its 3 copies").then_some(()));
    cluster.ask("ana", submit).says(2, &["draining m2", "--copies 2"]);
    fs::remove_dir(scene.path("held.d/brake")).unwrap();
    drain.wait().says(0, &["is empty"]);
    cluster.ask("ana", submit).says(2, &["draining m2", "--copies 2"]);
    cluster.ask("ana", "submit --nodes 3 ./held").says(2, &["m2, which is drained for now"]);
    cluster.ask("admin", "cluster undrain m2").says(0, &[]);
    assert_eq!(cluster.json("ana", submit), 2);
}

#[test]
fn with_three_copies_nothing_is_confirmed_until_a_third_machine_has_it() {
    let (scene, list) = (Scene::new(), List::ring(4, 4096, 5));
    let mut cluster = StandIn::up(&scene, "--machines 3");
    scene.model("held", &list, 0, "");
    assert_eq!(cluster.json("ana", "submit --nodes 2 --copies 3 --save-every never ./held"), 1);
    let running = until(&cluster, 1, |now| now.state == "running");
    let is_idle = |name: &String| running.nodes.iter().all(|node| node.machine.as_ref() != Some(name));
    let third = cluster.machines.iter().position(|machine| is_idle(&machine.name)).unwrap();
    let drain = format!("cluster drain m{third} --patience 2");
    cluster.ask("admin", &drain).says(1, &["run 1 could not have its 3 copies"]);
    destroy(&cluster, &[third]);
    wait_for("the loss", || (cluster.count_machines("up") == 2).then_some(()));
    cluster.ask("ana", "submit --nodes 2 --copies 3 --patience 10 ./held").says(1, &["fewer than 3 machines"]);
    fs::remove_dir(scene.path("held.d/brake")).unwrap();
    wait_for("the run to wait", || cluster.ask("ana", "logs 1").output.contains("wait for 3 machines").then_some(()));
    assert!(cluster.json("ana", "ps 1 --json")["ended"].is_null());
    cluster.restart(third);
    cluster.ask("ana", "wait 1 --out out").right(&list);
    assert!(parts(&cluster).iter().all(|part| holders(&cluster, part).len() == 3));
    cluster.ask("admin", &format!("cluster leave m{third}")).says(0, &[]);
    cluster.ask("ana", "submit --nodes 2 --copies 3 ./held").says(2, &["needs as many machines"]);
}
