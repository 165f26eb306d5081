//! Uploads wait for no one machine, and use all of a notice for what the store lacks.

use std::fs;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use crate::notices::{give_notice, until};
use crate::stand_in::StandIn;
use crate::store::{Lasting, cluster, number};
use crate::store_stops::{resumed_elsewhere, without_store};
use crate::support::{Scene, example, is_alive, signal, wait_for};

/// Restarts an agent with a library that has it hang whenever it calls `function` for a path with `word` in it. Its nodes
/// are left as they are.
fn restart_hanging(scene: &Scene, cluster: &mut StandIn, machine: usize, (function, word): (&str, &str)) {
    let source = format!(
        "#include <dlfcn.h>\n#include <string.h>\nint pause(void), unsetenv(char *);\n\
         __attribute__((constructor)) void start(void) {{ unsetenv(\"LD_PRELOAD\"); }}\n\
         long {function}(char *path, long more) {{ while (strstr(path, \"{word}\")) pause();\
         return ((long (*)(char *, long))dlsym((void *)-1, \"{function}\"))(path, more); }}"
    );
    fs::write(scene.path("hang.c"), source).unwrap();
    let words = ["-shared", "-fPIC", "hang.c", "-o", "hang.so", "-ldl"];
    assert!(Command::new("cc").args(words).current_dir(scene.path("")).status().unwrap().success());
    cluster.kill(&[machine]);
    cluster.machines[machine].command.insert(1, format!("LD_PRELOAD={}", scene.path("hang.so").display()));
    cluster.restart(machine);
    cluster.until_whole(1);
}

/// Making the folder for a copy of a save.
const DISK: (&str, &str) = ("mkdir", "/dock-");
const MOUNT: (&str, &str) = ("realpath", "ledgerline-store");

#[test]
fn a_machine_whose_disk_or_mount_hangs_holds_up_no_save_and_no_upload() {
    for (trouble, nodes) in [(DISK, 3), (MOUNT, 3), (DISK, 1)] {
        let lasting = Lasting::new();
        let mut cluster = StandIn::founded(&lasting.scene, 3, "--cores 1 --voters 1");
        lasting.start(&cluster, &format!("--nodes {nodes} --store-every 0.2"));
        cluster.ask("ana", "cancel 1").says(0, &[]);
        cluster.ask("ana", "resume 1").says(0, &[]);
        let running = until(&cluster, |run| run["state"] == "running");
        let machine = cluster.machines.iter().position(|it| running["nodes"][0]["machine"] == it.name).unwrap();
        cluster.ask("ana", "cancel 1").says(0, &[]);
        restart_hanging(&lasting.scene, &mut cluster, machine, trouble);
        cluster.ask("ana", "resume 1").says(0, &[]);
        for _ in 0..3 {
            let saved = number(&until(&cluster, |_| true), "tasks_saved");
            let run = until(&cluster, |run| number(run, "tasks_stored") > saved || run["store_error"].is_string());
            assert!(run["store_error"].is_null(), "{run}");
        }
        cluster.ask("ana", "cancel 1").says(0, &[]);
        let saved = number(&until(&cluster, |_| true), "tasks_saved");
        assert_eq!(resumed_elsewhere(&lasting), saved);
    }
}

/// The time limit of a call to the store is longer than the notice.
#[test]
fn a_notice_stores_the_save_though_the_leaders_mount_hangs() {
    let lasting = Lasting::new();
    let mut cluster = StandIn::founding(&lasting.scene, 3, "--voters 1 --notice 55");
    for (machine, cores) in [0, 1, 1].into_iter().enumerate() {
        cluster.machines[machine].command.push(format!("--cores={cores}"));
        cluster.restart(machine);
    }
    cluster.until_whole(1);
    let saved = lasting.start(&cluster, "--nodes 2");
    restart_hanging(&lasting.scene, &mut cluster, 0, MOUNT);
    give_notice(&cluster, &[0, 1, 2]);
    assert!(resumed_elsewhere(&lasting) >= saved);
}

#[test]
fn a_notice_waits_for_a_store_that_is_away() {
    let lasting = Lasting::new();
    let cluster = cluster(&lasting.scene, 2, "");
    let saved = lasting.start(&cluster, "--nodes 2");
    without_store(&lasting, || {
        cluster.machines.iter().for_each(|machine| signal(machine.pid, libc::SIGTERM));
        // This is how long the store is away: twice the time that a command tries it for.
        sleep(Duration::from_secs(8));
    });
    wait_for("the agents to stop", || (!cluster.machines.iter().any(|it| is_alive(it.pid))).then_some(()));
    assert!(resumed_elsewhere(&lasting) >= saved);
}

#[test]
fn a_notice_writes_no_export_again_that_the_store_has() {
    let (lasting, scenes) = (Scene::new(), [Scene::new(), Scene::new()]);
    let script = format!("exec {} 4 64 {}", example("frames").display(), lasting.path("").display());
    scenes.iter().for_each(|scene| scene.script("frames", &script));
    let [store, first, second] = ["store", "brake-2", "brake-3"].map(|name| lasting.path(name).display().to_string());
    [&first, &second].iter().for_each(|brake| fs::write(brake, "").unwrap());
    let submit = format!("submit --store {store} --save-every 0.1 --resume --output {first} --output {second}");
    let exports = || lasting.files("store").into_values().filter(|bytes| bytes.starts_with(b"LLPART"));

    let going = cluster(&scenes[0], 2, "");
    going.json("ana", &format!("{submit} --nodes 2 ./frames"));
    until(&going, |run| number(run, "early_parts") > 0 && number(run, "tasks_saved") >= 15);
    going.ask("ana", "cancel 1").says(0, &[]);
    let (before, stored) = (Vec::from_iter(exports()), number(&until(&going, |_| true), "tasks_stored"));
    fs::remove_file(&first).unwrap();
    going.ask("ana", "resume 1").says(0, &[]);
    let saved = number(&until(&going, |run| number(run, "tasks_saved") > stored), "tasks_saved");
    give_notice(&going, &[0, 1]);
    assert!(!before.is_empty() && before.iter().all(|part| exports().filter(|it| it == part).count() == 1));

    fs::remove_file(&second).unwrap();
    let next = cluster(&scenes[1], 2, "");
    next.ask("ana", &format!("{submit} --out out ./frames")).complete();
    assert!(number(&next.json("ana", "ps 1 --json"), "tasks_resumed") >= saved);
}

#[test]
#[ignore = "needs mount namespaces"]
fn nothing_counts_as_stored_in_the_empty_folder_under_a_mount_point() {
    let lasting = Lasting::new();
    let mut cluster = StandIn::founded(&lasting.scene, 2, "--cores 2 --voters 1");
    lasting.start(&cluster, "--nodes 2");
    cluster.kill(&[0, 1]);
    // A submission that was refused has left an empty store behind.
    let hide = "mount -t tmpfs none store && mkdir store/ledgerline-store && exec \"$@\"";
    for machine in 0..2 {
        let hide = ["unshare", "--map-root-user", "--mount", "sh", "-c", hide, "sh"];
        cluster.machines[machine].command.splice(..0, hide.map(String::from));
        cluster.restart(machine);
    }
    until(&cluster, |run| run["state"] == "running");
    cluster.ask("ana", "cancel 1").says(1, &["is not in its store", "check the mounts"]);
}
