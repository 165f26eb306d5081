//! What an agent makes of its `--dir`: somebody else's, renamed, restored, failing, or littered by a program.

use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt, symlink};
use std::path::PathBuf;
use std::process::Command;

use crate::resume::until;
use crate::stand_in::StandIn;
use crate::support::{List, Run, Scene, example, signal, wait_for};

/// Starts an agent that is expected to refuse its folder.
fn refusal(scene: &Scene, cluster: &StandIn, options: &str, words: &[&str]) {
    let line = format!("agent --found --credentials cluster/machine.pem --listen {}", cluster.machines[0].address);
    let mut agent = Run::start(scene, scene.command(&format!("{line} {options}")));
    let said = wait_for("its first line", || Some(agent.output()).filter(|said| said.contains('\n')));
    assert!(!said.contains("listens on"), "{said}");
    agent.wait().says(1, words);
}

pub fn copy(scene: &Scene, from: &str, to: &str) {
    assert!(Command::new("cp").arg("-a").args([from, to].map(|it| scene.path(it))).status().unwrap().success());
}

pub fn put_back(scene: &Scene, backup: &str, dir: &str) {
    fs::remove_dir_all(scene.path(dir)).and_then(|()| fs::rename(scene.path(backup), scene.path(dir))).unwrap();
}

#[test]
fn a_folder_with_other_files_is_refused_and_left_as_it_is() {
    let scene = Scene::new();
    let mut cluster = StandIn::founding(&scene, 1, "");
    fs::create_dir_all(scene.path("data/runs/1")).unwrap();
    fs::write(scene.path("data/runs/1/calibration.csv"), "a year's work").unwrap();
    let state = || (scene.files("data"), fs::metadata(scene.path("data")).unwrap().permissions());
    let before = state();
    refusal(&scene, &cluster, "--dir data", &["holds other files", "\"runs\""]);
    assert_eq!(state(), before);

    // The top of a new disk will do, and so will the folder once something else has come to be in it.
    fs::create_dir_all(scene.path("cluster/m0/lost+found")).unwrap();
    for _ in 0..2 {
        cluster.restart(0);
        cluster.until_whole(1);
        fs::write(scene.path("cluster/m0/notes"), "").unwrap();
        cluster.kill(&[0]);
    }
}

#[test]
fn a_voter_under_another_name_is_told_its_own() {
    let scene = Scene::new();
    let cluster = StandIn::founded(&scene, 2, "");
    cluster.kill(&[0]);
    refusal(&scene, &cluster, "--dir cluster/m0 --name m0.example.org", &["--name m0."]);
}

#[test]
fn a_machine_whose_disk_fails_is_out_until_it_works_again() {
    let scene = Scene::new();
    let cluster = StandIn::founded(&scene, 3, "--silence 2");
    let (probe, other) = (scene.path("cluster/m2/probe"), scene.path("cluster/m2/other"));
    // It can't be opened for writing while it leads to a folder.
    symlink(".", &other).and_then(|()| fs::rename(&other, &probe)).unwrap();
    wait_for("it to be out", || (cluster.count_machines("up") == 2).then_some(()));
    fs::write(&other, "").and_then(|()| fs::rename(&other, &probe)).unwrap();
    cluster.until_whole(3);
}

#[test]
fn a_sole_voter_from_before_the_vote_moved_follows_the_real_leader() {
    let scene = Scene::new();
    let mut cluster = StandIn::founded(&scene, 3, "--voters 1");
    cluster.kill(&[0]);
    copy(&scene, "cluster/m0", "backup");
    cluster.restart(0);
    cluster.ask("admin", "cluster drain m0").says(0, &[]);
    cluster.ask("admin", "credentials revoke ben").says(0, &[]);
    cluster.kill(&[0]);
    put_back(&scene, "backup", "cluster/m0");
    let log = || fs::read(scene.path("cluster/m0/registry/raft.log")).unwrap();
    let old = log();
    cluster.restart(0);
    // The file is first written once the member has decided whose log to go on from.
    let recovered = wait_for("its disk to recover", || Some(log()).filter(|now| *now != old));
    assert!(String::from_utf8_lossy(&recovered).contains("Revoke"), "it went on from its own log");
    cluster.until_whole(1);
    assert_ne!(cluster.leader(), 0);
}

#[test]
fn a_number_that_a_restored_registry_gives_out_again_runs_on_an_agent_that_has_closed_it() {
    let (scene, list) = (Scene::new(), List::ring(4, 64, 2));
    let mut cluster = StandIn::founded(&scene, 2, "--voters 1 --cores 2");
    cluster.kill(&[0]);
    copy(&scene, "cluster/m0", "backup");
    let submit = format!("submit --nodes 4 --out out {}", scene.tasks(&list));
    for is_first in [true, false] {
        cluster.restart(0);
        cluster.until_whole(1);
        cluster.ask("ana", &submit).right(&list);
        cluster.ask("ana", "rm 1").says(0, &[]);
        let is_gone = |kind| !scene.path(&format!("cluster/m1/{kind}/1")).exists();
        wait_for("its folders to go", || ["runs", "logs"].into_iter().all(is_gone).then_some(()));
        cluster.kill(&[0]);
        if is_first {
            put_back(&scene, "backup", "cluster/m0");
            cluster.machines[0].command.push("--trust-disk".into());
        }
    }
}

#[test]
fn programs_run_from_a_store_that_was_restored_without_modes() {
    let (scene, list) = (Scene::new(), List::ring(2, 64, 2));
    let cluster = StandIn::up(&scene, "--machines 2 --cores 1");
    let submit = format!("submit --nodes 2 --out out {}", scene.tasks(&list));
    cluster.ask("ana", &submit).right(&list);
    for file in cluster.machines.iter().flat_map(|machine| fs::read_dir(machine.dir.join("files/v1")).unwrap()) {
        fs::set_permissions(file.unwrap().path(), fs::Permissions::from_mode(0o644)).unwrap();
    }
    cluster.ask("ana", &submit).right(&list);
}

#[test]
#[ignore = "needs user namespaces"]
fn a_read_only_folder_of_the_programs_blocks_neither_resume_nor_rm() {
    let (scene, list) = (Scene::new(), List::ring(2, 4096, 100));
    let as_a_user = ["unshare", "--map-user=1000", "--map-group=1000"].map(String::from);
    let cluster = StandIn::up_within(&scene, &as_a_user, "--machines 2 --cores 1");
    scene.model("model", &list, 20, "mkdir unpacked; touch unpacked/table; chmod 555 unpacked");
    cluster.json("ana", "submit --nodes 2 --save-every 0.2 ./model");
    wait_for("a save", || (cluster.json("ana", "ps 1 --json")["tasks_saved"].as_u64() > Some(0)).then_some(()));
    cluster.ask("ana", "cancel 1").says(0, &[]);
    fs::remove_dir(scene.path("model.d/brake")).unwrap();
    cluster.ask("ana", "resume 1 --out out").right(&list);
    cluster.ask("ana", "rm 1").says(0, &[]);
    wait_for("its folders to go", || cluster.machines.iter().all(|it| !it.dir.join("runs/1").exists()).then_some(()));
}

/// A run with the input `rain` that has saved, and that file's copy on one machine.
fn run_with_an_input<'a>(scene: &'a Scene, list: &List) -> (StandIn<'a>, PathBuf) {
    let cluster = StandIn::up(scene, "--machines 2 --cores 1");
    scene.model("model", list, 20, "");
    fs::write(scene.path("rain"), "12 mm").unwrap();
    cluster.json("ana", "submit --nodes 2 --save-every 0.2 --input rain ./model");
    wait_for("a save", || (cluster.json("ana", "ps 1 --json")["tasks_saved"].as_u64() > Some(0)).then_some(()));
    let mut files = walkdir::WalkDir::new(cluster.machines[1].dir.join("runs/1/files")).into_iter().flatten();
    let rain = files.find(|file| file.file_name() == "rain").unwrap().into_path();
    (cluster, rain)
}

#[test]
fn rot_in_a_laid_out_file_fails_the_run_which_resumes_from_a_sound_copy() {
    let (scene, list) = (Scene::new(), List::ring(2, 4096, 100));
    let (cluster, rain) = run_with_an_input(&scene, &list);
    // Rot leaves the time of modification as it is, so nothing may look in between.
    signal(cluster.machines[1].pid, libc::SIGSTOP);
    fs::set_permissions(&rain, fs::Permissions::from_mode(0o755)).unwrap();
    let file = fs::File::options().write(true).open(&rain).unwrap();
    let modified = file.metadata().unwrap().modified().unwrap();
    file.write_all_at(b"9", 0).and_then(|()| file.set_modified(modified)).unwrap();
    signal(cluster.machines[1].pid, libc::SIGCONT);
    fs::remove_dir(scene.path("model.d/brake")).unwrap();
    cluster.ask("ana", "wait 1").says(1, &["rain has changed or been damaged on the disk of m1"]);
    cluster.ask("ana", "resume 1 --out out").right(&list);
}

#[test]
fn a_laid_out_file_that_goes_is_laid_out_again() {
    for nodes in [2, 4] {
        let (scene, list) = (Scene::new(), List::ring(4, 4096, 100));
        let cluster = StandIn::up(&scene, "--machines 2 --cores 2");
        scene.model("model", &list, 20, "test -f rain || exit 1");
        fs::write(scene.path("rain"), "12 mm").unwrap();
        cluster.json("ana", &format!("submit --nodes {nodes} --save-every 0.2 --input rain ./model"));
        until(&cluster, 1, |now| now.tasks_saved >= 20);
        let mut files = walkdir::WalkDir::new(cluster.machines[1].dir.join("runs/1/files")).into_iter().flatten();
        let rain = files.find(|file| file.file_name() == "rain").unwrap().into_path();
        fs::remove_file(&rain).unwrap();
        fs::remove_dir(scene.path("model.d/brake")).unwrap();
        let ended = cluster.ask("ana", "wait 1 --out out").right(&list);
        assert!(ended.count("recoveries") > 0);
        assert!(!ended.output.contains("no save is made"), "{}", ended.output);
    }
}

#[test]
fn rot_on_a_machine_that_is_lost_before_the_next_save_is_not_replayed_from() {
    assert_eq!(sum_after_rot_and_loss("replay"), 1 + 2 + 3 + 4);
}

#[test]
fn going_back_to_the_save_undoes_rot_on_a_machine_that_is_lost() {
    assert_eq!(sum_after_rot_and_loss("roll-back"), 1 + 2 + 3 + 4);
}

#[test]
fn rot_on_a_machine_that_is_drained_fails_the_run() {
    let scene = Scene::new();
    let (cluster, machine) = run_on_rotten_rain(&scene, "replay");
    cluster.ask("admin", &format!("cluster drain {}", cluster.machines[machine].name)).says(0, &[]);
    fs::remove_dir(scene.path("signs/brake-3")).unwrap();
    cluster.ask("ana", "wait 1").says(1, &["rain has changed or been damaged"]);
    assert_eq!(sum_of(&scene, &cluster, "resume 1"), 1 + 2 + 3 + 4);
}

#[test]
fn no_early_export_has_another_machines_rot_in_it_and_the_run_resumes() {
    let scene = Scene::new();
    fs::create_dir_all(scene.path("signs/early-sum")).unwrap();
    let (cluster, machine) = run_until_step_1(&scene, "replay");
    wait_for("the sound export", || {
        cluster.ask("ana", "fetch 1 --out out");
        scene.path("out/ledgerline-partial/sum-1.bin").exists().then_some(())
    });
    spoil_rain_and_go_on(&scene, &cluster, machine);
    cluster.ask("ana", "wait 1 --out out").says(1, &["rain has changed or been damaged"]);
    let is_ready = |step| scene.path(&format!("out/ledgerline-partial/sum-{step}.bin")).exists();
    assert_eq!([1, 2, 3].map(is_ready), [true, false, false]);
    fs::remove_dir(scene.path("signs/brake-3")).unwrap();
    assert_all_sums(&scene, &cluster, "resume 1");
    fs::remove_dir_all(scene.path("out")).unwrap();
    assert_all_sums(&scene, &cluster, "fetch 1");
}

#[test]
fn rot_that_nobody_finds_reaches_no_early_export() {
    for recovery in ["replay", "roll-back"] {
        let scene = Scene::new();
        fs::create_dir_all(scene.path("signs/early-sum")).unwrap();
        let (cluster, machine) = run_until_step_1(&scene, recovery);
        signal(cluster.machines[machine].pid, libc::SIGSTOP);
        spoil_rain_and_go_on(&scene, &cluster, machine);
        wait_for_step(&scene, 3);
        cluster.ask("ana", "fetch 1 --out out");
        // Once that machine is given up, they are made again from sound rain.
        for (step, sum) in [(2, 3_u64), (3, 6)] {
            let ready = fs::read(scene.path(&format!("out/ledgerline-partial/sum-{step}.bin")));
            assert!(ready.is_err() || ready.unwrap() == sum.to_le_bytes());
        }
        cluster.kill(&[machine]);
        fs::remove_dir(scene.path("signs/brake-3")).unwrap();
        assert_all_sums(&scene, &cluster, "wait 1");
    }
}

#[test]
fn rot_is_found_in_a_file_that_is_named_after_an_equals_sign_and_the_program_may_write_another() {
    let scene = Scene::new();
    fs::write(scene.path("log"), "old").unwrap();
    let (cluster, machine) = run_with(&scene, "echo new > ${2#*=}", "--output log ./model --rain=rain --log=log");
    spoil_rain_and_go_on(&scene, &cluster, machine);
    fs::remove_dir(scene.path("signs/brake-3")).unwrap();
    cluster.ask("ana", "wait 1").says(1, &["rain has changed or been damaged"]);
    assert_eq!(sum_of(&scene, &cluster, "resume 1"), 1 + 2 + 3 + 4);
}

fn assert_all_sums(scene: &Scene, cluster: &StandIn, command: &str) {
    assert_eq!(sum_of(scene, cluster, command), 1 + 2 + 3 + 4);
    let sums = [1, 2, 3, 4].map(|step| fs::read(scene.path(&format!("out/sum-{step}.bin"))).unwrap());
    assert_eq!(sums, [1, 3, 6, 10].map(u64::to_le_bytes));
}

fn sum_after_rot_and_loss(recovery: &str) -> u64 {
    let scene = Scene::new();
    let (cluster, machine) = run_on_rotten_rain(&scene, recovery);
    cluster.kill(&[machine]);
    fs::remove_dir(scene.path("signs/brake-3")).unwrap();
    sum_of(&scene, &cluster, "wait 1")
}

fn sum_of(scene: &Scene, cluster: &StandIn, command: &str) -> u64 {
    cluster.ask("ana", &command.replacen(' ', " --out out ", 1)).says(0, &[]);
    u64::from_le_bytes(fs::read(scene.path("out/sum.bin")).unwrap().try_into().unwrap())
}

/// A run that waits after step 3 of 4, and the machine on which node 1 has read rotten rain since step 2.
fn run_on_rotten_rain<'a>(scene: &'a Scene, recovery: &str) -> (StandIn<'a>, usize) {
    let (cluster, machine) = run_until_step_1(scene, recovery);
    spoil_rain_and_go_on(scene, &cluster, machine);
    wait_for_step(scene, 3);
    (cluster, machine)
}

fn wait_for_step(scene: &Scene, step: u32) {
    wait_for("a step", || scene.path(&format!("signs/reached-{step}")).exists().then_some(()));
}

/// A run that waits after step 1, and the machine of node 1, which reads the rain.
fn run_until_step_1<'a>(scene: &'a Scene, recovery: &str) -> (StandIn<'a>, usize) {
    run_with(scene, "", &format!("--recovery {recovery} ./model rain"))
}

fn run_with<'a>(scene: &'a Scene, prelude: &str, command: &str) -> (StandIn<'a>, usize) {
    let cluster = StandIn::up(scene, "--machines 4 --cores 1");
    let (program, signs) = (example("rain_total"), scene.path("signs"));
    scene.script("model", &format!("{prelude}\nexec '{}' 4 ${{1#*=}} '{}'", program.display(), signs.display()));
    ["brake-1", "brake-3"].iter().for_each(|sign| fs::create_dir_all(signs.join(sign)).unwrap());
    fs::write(scene.path("rain"), "1").unwrap();
    cluster.json("ana", &format!("submit --nodes 2 --save-every 1000 --audit 0 {command}"));
    wait_for_step(scene, 1);
    let name =
        wait_for("its place", || cluster.json("ana", "ps 1 --json")["nodes"][1]["machine"].as_str().map(String::from));
    let machine = cluster.machines.iter().position(|it| name == it.name).unwrap();
    (cluster, machine)
}

fn spoil_rain_and_go_on(scene: &Scene, cluster: &StandIn, machine: usize) {
    let mut files = walkdir::WalkDir::new(cluster.machines[machine].dir.join("runs/1/files")).into_iter().flatten();
    let rain = files.find(|file| file.file_name() == "rain").unwrap().into_path();
    fs::set_permissions(&rain, fs::Permissions::from_mode(0o755)).unwrap();
    let file = fs::File::options().write(true).open(&rain).unwrap();
    let modified = file.metadata().unwrap().modified().unwrap();
    file.write_all_at(b"9", 0).and_then(|()| file.set_modified(modified)).unwrap();
    fs::remove_dir(scene.path("signs/brake-1")).unwrap();
}

#[test]
fn a_backup_by_hard_links_does_not_disturb_a_run() {
    let (scene, list) = (Scene::new(), List::ring(2, 4096, 100));
    let (cluster, rain) = run_with_an_input(&scene, &list);
    fs::hard_link(rain, scene.path("backup")).unwrap();
    fs::remove_dir(scene.path("model.d/brake")).unwrap();
    cluster.ask("ana", "wait 1 --out out").right(&list);
}
