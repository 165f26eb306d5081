//! What a store's work outlasts: other users, damage, and machines that can't fetch it.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::notices::until;
use crate::s3::S3;
use crate::stand_in::StandIn;
use crate::store::{Lasting, cluster, cluster_with_odd_machine, lose_tiles, number};
use crate::support::{List, Run, Scene, example, wait_for};

fn rot(path: &Path) {
    fs::write(path, vec![1; fs::read(path).unwrap().len()]).unwrap();
}

/// Cancels run 1 once it has saved more than it has stored, and returns what is stored then.
fn store_more(cluster: &StandIn) -> u64 {
    until(cluster, |run| number(run, "tasks_saved") > number(run, "tasks_stored"));
    cluster.ask("ana", "cancel 1").says(0, &[]);
    number(&until(cluster, |run| number(run, "tasks_stored") >= number(run, "tasks_saved")), "tasks_stored")
}

#[test]
fn another_user_or_fewer_options_delete_no_stored_results() {
    let scene = Scene::new();
    let (cluster, tasks) = (cluster(&scene, 2, ""), scene.tasks(&List::ring(2, 4096, 3)));
    let submit = |user, options: &str| cluster.ask(user, &format!("submit --store store --wait {options}{tasks}"));
    submit("ana", "").says(0, &[]);
    submit("ben", "--dump ").says(2, &["only ana"]);
    submit("ana", "--dump ").says(0, &[]);
    let before = scene.files("store");
    for user in ["ana", "ben"] {
        submit(user, "").says(2, &["results with --dump"]);
    }
    submit("ben", "--dump ").says(0, &["fetching the work"]);
    assert!(scene.files("store") == before);
}

#[test]
fn another_user_does_not_take_the_store_from_a_run() {
    for (owner, why) in [("ana", "only ana"), ("admin", "run 1 of admin uses it")] {
        let lasting = Lasting::new();
        let cluster = cluster(&lasting.scene, 2, "");
        cluster.json(owner, &lasting.submit("--nodes 2"));
        cluster.ask("ben", &lasting.submit("--resume")).says(2, &[why]);
    }
}

#[test]
#[ignore = "needs SeaweedFS"]
fn of_two_commands_that_want_one_empty_store_at_once_one_is_refused() {
    let scene = Scene::new();
    let s3 = S3::start(&scene);
    let door = s3.door();
    door.refuse(|request| {
        sleep(Duration::from_secs(if request.starts_with("PUT ") && request.contains(".claim") { 3 } else { 0 }));
        None
    });
    let cluster = cluster(&scene, 2, &door.env);
    let submit =
        |word| Run::start(&scene, cluster.command("ana", &format!("submit --store s3://runs ./program {word}")));
    let mut codes = ["sum", "warnings"].map(submit).map(|submission| submission.wait().code);
    codes.sort();
    assert_eq!(codes, [Some(0), Some(2)]);
}

#[test]
#[ignore = "needs SeaweedFS"]
fn of_two_clusters_that_want_one_empty_store_at_once_one_is_refused() {
    static CLAIMS: AtomicUsize = AtomicUsize::new(0);
    let scenes = [Scene::new(), Scene::new()];
    let s3 = S3::start(&scenes[0]);
    let door = s3.door();
    door.refuse(|request| {
        if request.starts_with("PUT ") && request.contains(".claim") {
            CLAIMS.fetch_add(1, Ordering::SeqCst);
            wait_for("both claims", || (CLAIMS.load(Ordering::SeqCst) > 1).then_some(()));
        }
        None
    });
    let clusters = scenes.each_ref().map(|scene| cluster(scene, 2, &door.env));
    let submit = |(at, word): (usize, _)| {
        Run::start(&scenes[at], clusters[at].command("ana", &format!("submit --store s3://runs ./program {word}")))
    };
    let mut codes = [(0, "sum"), (1, "warnings")].map(submit).map(|submission| submission.wait().code);
    codes.sort();
    assert_eq!((codes, clusters[0].runs() + clusters[1].runs()), ([Some(0), Some(2)], 1));
}

#[test]
fn a_run_that_was_cancelled_for_its_lost_save_does_not_hold_its_store() {
    let lasting = Lasting::new();
    let cluster = StandIn::founded(&lasting.scene, 5, "--cores 1");
    lasting.start(&cluster, "--nodes 5 --stall-timeout 9999");
    kill_a_pair(&cluster);
    until(&cluster, |run| run["missing_tiles"].as_array().is_some_and(|tiles| !tiles.is_empty()));
    cluster.ask("ana", "cancel 1").says(1, &["run 1: cancelled"]);
    cluster.json("ana", &lasting.submit("--resume --nodes 2"));
    cluster.ask("ana", "rm 1").says(0, &[]);
}

#[test]
fn a_run_that_fails_for_a_later_save_than_its_store_has_says_how_to_go_on_from_the_store() {
    let lasting = Lasting::new();
    let stored = lasting.store_a_save();
    let cluster = StandIn::founded(&lasting.scene, 5, "--cores 1");
    cluster.json("ana", &lasting.submit("--resume --nodes 5 --save-every 0.2 --stall-timeout 10"));
    until(&cluster, |run| number(run, "tasks_saved") > stored);
    kill_a_pair(&cluster);
    cluster.ask("ana", "wait 1").says(3, &[&format!("it goes on from the {stored} tasks in its store")]);
    cluster.json("ana", &lasting.submit("--resume --nodes 3"));
    crate::resume::until(&cluster, 2, |now| now.state == "running");
    assert_eq!(cluster.json("ana", "ps 2 --json")["tasks_resumed"], stored);
}

#[test]
#[ignore = "needs mount namespaces"]
fn a_leader_that_lacks_the_stores_mount_starts_no_run_from_zero() {
    let lasting = Lasting::new();
    let stored = lasting.store_a_save();
    let mut cluster = StandIn::founding(&lasting.scene, 3, "--cores 2 --voters 1");
    let hide = ["unshare", "--map-root-user", "--mount", "sh", "-c", "mount -t tmpfs none store && exec \"$@\"", "sh"];
    cluster.machines[0].command.splice(..0, hide.map(String::from));
    (0..3).for_each(|machine| cluster.restart(machine));
    cluster.until_whole(1);
    for start in ["--resume", "--fresh"] {
        cluster.ask("ana", &lasting.submit(&format!("{start} --nodes 3"))).says(2, &["check the mounts"]);
    }
    assert_eq!(cluster.runs(), 0);

    cluster.kill(&[0]);
    cluster.machines[0].command.drain(..hide.len());
    cluster.restart(0);
    cluster.until_whole(1);
    cluster.json("ana", &lasting.submit("--resume --nodes 3"));
    assert_eq!(until(&cluster, |run| number(run, "tasks_done") > 0)["tasks_resumed"], stored);
}

#[test]
#[ignore = "needs mount namespaces"]
fn a_new_leader_that_lacks_the_stores_mount_stores_through_another_machine() {
    // A submission that was refused there has left an empty store behind.
    for left in ["", "mkdir store/ledgerline-store && "] {
        let lasting = Lasting::new();
        let mut cluster = StandIn::founded(&lasting.scene, 3, "--cores 2 --voters 1");
        lasting.start(&cluster, "--nodes 3 --store-every 9999");
        cluster.kill(&[0]);
        let hide = format!("mount -t tmpfs none store && {left}exec \"$@\"");
        let hide = ["unshare", "--map-root-user", "--mount", "sh", "-c", &hide, "sh"];
        cluster.machines[0].command.splice(..0, hide.map(String::from));
        cluster.restart(0);
        cluster.until_whole(1);
        let stored = store_more(&cluster);
        drop(cluster);

        let scene = lasting.scene_for_cluster();
        let cluster = self::cluster(&scene, 3, "");
        cluster.json("ana", &lasting.submit("--resume --nodes 3"));
        assert_eq!(until(&cluster, |run| number(run, "tasks_done") > 0)["tasks_resumed"], stored);
    }
}

#[test]
fn a_server_that_ignores_conditional_writes_is_refused() {
    let server = crate::s3::mock(|head| match head.split(' ').next() {
        Some("PUT") => (200, "ETag: 1\r\n\r\n".into()),
        Some("GET") => (200, "\r\n<ListBucketResult></ListBucketResult>".into()),
        _ => (404, "\r\n".into()),
    });
    let scene = Scene::new();
    let cluster = cluster(&scene, 2, &crate::s3::env(server));
    cluster.ask("ana", "submit --store s3://runs ./program sum").says(2, &["If-None-Match"]);
}

/// Kills the machines of node 0 and of its backup.
fn kill_a_pair(cluster: &StandIn) {
    let nodes = until(cluster, |run| run["state"] == "running")["nodes"].take();
    let pair = [0, nodes[0]["backups"][0].as_u64().unwrap() as usize];
    cluster.kill(&pair.map(|node| cluster.machines.iter().position(|it| nodes[node]["machine"] == it.name).unwrap()));
}

#[test]
fn rot_in_all_that_the_newest_save_names_costs_only_that_save() {
    let scene = Scene::new();
    let cluster = cluster(&scene, 2, "");
    scene.script("frames", &format!("exec {} 4 64 {}", example("frames").display(), scene.path("").display()));
    ["brake-2", "brake-3"].iter().for_each(|brake| fs::write(scene.path(brake), "").unwrap());
    let submit = "submit --store store --save-every 0.1 --resume --nodes 2 --output brake-2 --output brake-3";
    cluster.json("ana", &format!("{submit} ./frames"));
    until(&cluster, |run| number(run, "early_parts") > 0 && number(run, "tasks_saved") >= 15);
    let earlier = store_more(&cluster);
    fs::remove_file(scene.path("brake-2")).unwrap();
    cluster.ask("ana", "resume 1").says(0, &[]);
    store_more(&cluster);

    let objects = scene.files("store/ledgerline-store");
    let newest = objects.iter().filter(|(name, _)| name.ends_with(".manifest")).max().unwrap().1;
    let newest: Value = serde_json::from_slice(&newest["ledgerline store 1\n".len()..newest.len() - 32]).unwrap();
    for file in newest["files"].as_array().unwrap() {
        let generation = format!("{:08}.", number(file, "generation"));
        let pieces = objects.keys().filter(|name| name.starts_with(&generation) && name.ends_with(".0"));
        pieces.for_each(|name| rot(&scene.path("store/ledgerline-store").join(name)));
    }
    fs::remove_file(scene.path("brake-3")).unwrap();
    cluster.ask("ana", &format!("{submit} --out out ./frames")).complete();
    assert_eq!(cluster.json("ana", "ps 2 --json")["tasks_resumed"], earlier);
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_machine_that_can_not_fetch_is_left_out() {
    let lasting = Lasting::new();
    let s3 = S3::start(&lasting.scene);
    let door = s3.door();
    let cluster = cluster_with_odd_machine(&lasting.scene, &s3.env(), &door.env);
    let stored = store_in_s3(&lasting, &cluster);
    door.refuse(|_| Some(400));
    cluster.ask("ana", &format!("{TO_S3} --out out ./held")).right_on_any_nodes(&lasting.list).says(0, &["m2: "]);
    assert_eq!(cluster.json("ana", "ps 2 --json")["tasks_resumed"], stored);
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_piece_that_can_not_be_read_fails_the_run_and_is_kept() {
    let lasting = Lasting::new();
    let s3 = S3::start(&lasting.scene);
    let door = s3.door();
    let cluster = cluster(&lasting.scene, 3, &door.env);
    let stored = store_in_s3(&lasting, &cluster);
    door.refuse(|request| gets_a_piece(request).then_some(400));
    let began = Instant::now();
    cluster.ask("ana", &format!("{TO_S3} --stall-timeout 30 --wait ./held")).says(1, &["can't be read", "--fresh"]);
    assert!(began.elapsed() > Duration::from_secs(30), "the server might have recovered");
    door.refuse(|_| None);
    cluster.ask("ana", "resume 2 --out out").right_on_any_nodes(&lasting.list);
    assert_eq!(cluster.json("ana", "ps 2 --json")["tasks_resumed"], stored);
}

#[test]
#[ignore = "needs SeaweedFS"]
fn an_upload_that_does_not_come_back_does_not_count() {
    let lasting = Lasting::new();
    let s3 = S3::start(&lasting.scene);
    let door = s3.door();
    door.refuse(|request| gets_a_piece(request).then_some(404));
    let cluster = cluster(&lasting.scene, 3, &door.env);
    cluster.json("ana", &format!("{TO_S3} --store-every 0.2 ./held"));
    let is_noticed = |run: &Value| run["store_error"].as_str().is_some_and(|error| error.contains("other bytes"));
    assert_eq!(until(&cluster, |run| is_noticed(run) || run["tasks_stored"] != 0)["tasks_stored"], 0);
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_piece_may_take_longer_than_the_s3_librarys_own_time_limit() {
    let lasting = Lasting::new();
    let s3 = S3::start(&lasting.scene);
    let door = s3.door();
    door.refuse(|request| {
        // The door passes at most 64 KiB of a body at a time, so 8 MiB take over 30 s.
        sleep(Duration::from_millis(if request.len() >= 2000 { 260 } else { 0 }));
        None
    });
    let (cluster, tasks) = (cluster(&lasting.scene, 2, &door.env), lasting.scene.tasks(&List::ring(2, 4 << 20, 1)));
    cluster.ask("ana", &format!("submit --store s3://runs --nodes 1 --dump --wait {tasks}")).says(0, &[]);
    assert_eq!(cluster.json("ana", "ps 1 --json")["results_stored"], true);
}

#[test]
fn a_run_that_has_changed_its_size_fetches_the_same_work_from_its_store() {
    let lasting = Lasting::new();
    let (stored, cluster) = (lasting.store_a_save(), cluster(&lasting.scene, 3, ""));
    cluster.json("ana", &lasting.submit("--nodes 2 --resume --save-every 9999 --balance never --stall-timeout 9999"));
    until(&cluster, |run| number(run, "tasks_done") > stored);
    cluster.ask("ana", "cancel 1").says(0, &[]);
    lose_tiles(&lasting);
    cluster.ask("ana", "resume 1").says(0, &[]);
    assert_eq!(lasting.finish(&cluster)["tasks_resumed"], stored);
}

#[test]
fn a_run_that_fetches_again_needs_no_room_for_all_of_its_nodes() {
    let lasting = Lasting::new();
    let (stored, cluster) = (lasting.store_a_save(), StandIn::founded(&lasting.scene, 5, "--cores 1"));
    cluster.json("ana", &lasting.submit("--nodes 5 --resume --save-every 9999 --balance never --stall-timeout 9999"));
    until(&cluster, |run| number(run, "tasks_done") > stored);
    kill_a_pair(&cluster);
    lasting.finish(&cluster);
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_claim_that_fails_at_the_submission_is_made_before_any_upload_is_due() {
    let lasting = Lasting::new();
    let s3 = S3::start(&lasting.scene);
    let door = s3.door();
    let cluster = cluster(&lasting.scene, 3, &door.env);
    let submit = "submit --store s3://runs --resume --store-every 9999 --nodes 1 --workers 1 ./held";
    cluster.json("ana", submit);
    door.refuse(|request| (request.starts_with("PUT ") && request.contains(".claim")).then_some(400));
    cluster.json("ana", submit);
    let has_claim = || s3.curl("/ledgerline-store/00000003.claim", &["-I"]);
    assert!(!has_claim());
    door.refuse(|_| None);
    wait_for("the claim", || has_claim().then_some(()));
    assert_eq!(cluster.json("ana", "ps 2 --json")["tasks_stored"], 0);
}

fn gets_a_piece(request: &str) -> bool {
    request.starts_with("GET ") && request.contains(".0 HTTP")
}

const TO_S3: &str = "submit --store s3://runs --resume --save-every 0.2 --nodes 6";

/// Has run 1 store a save and stop, and returns that save's tasks.
fn store_in_s3(lasting: &Lasting, cluster: &StandIn) -> u64 {
    cluster.json("ana", &format!("{TO_S3} ./held"));
    let stored = store_more(cluster);
    fs::remove_dir(lasting.scene.path("held.d/brake")).unwrap();
    stored
}

#[test]
fn more_exports_than_an_agent_may_open_files_are_stored_and_fetched() {
    let scene = Scene::new();
    let mut cluster = StandIn::founded(&scene, 2, "--cores 3");
    scene.script("frames", &format!("exec {} 900 64 {}", example("frames").display(), scene.path("").display()));
    fs::write(scene.path("slow"), "").unwrap();
    let submit = "submit --store store --resume --nodes 6 --wait ./frames";
    cluster.ask("ana", submit).says(0, &[]);
    let parts = number(&cluster.json("ana", "ps 1 --json"), "early_parts");
    assert!(parts > 200, "{parts}");
    cluster.ask("ana", "rm 1").says(0, &[]);
    cluster.kill(&[0, 1]);
    for machine in 0..2 {
        cluster.machines[machine].command.splice(..0, ["prlimit", "--nofile=100"].map(String::from));
        cluster.restart(machine);
    }
    cluster.until_whole(2);
    cluster.ask("ana", submit).says(0, &["fetching the work"]);
}

#[test]
fn a_run_that_waits_for_its_store_tries_its_own_disks_again() {
    let lasting = Lasting::new();
    let (cluster, path) = (cluster(&lasting.scene, 3, ""), |name| lasting.scene.path(name));
    lasting.start(&cluster, "--nodes 3 --stall-timeout 9999");
    let stored = store_more(&cluster);
    let taken = lose_tiles(&lasting);
    fs::rename(path("store"), path("away")).unwrap();
    cluster.ask("ana", "resume 1").says(0, &[]);
    until(&cluster, |run| run["waiting"].as_str().is_some_and(|why| why.contains("store")));
    taken.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    until(&cluster, |run| number(run, "tasks_saved") > stored);
    fs::rename(path("away"), path("store")).unwrap();
    lasting.finish(&cluster);
}

#[test]
fn results_that_another_release_has_stored_come_with_its_name() {
    let scene = Scene::new();
    let cluster = cluster(&scene, 2, "");
    let submit = || cluster.ask("ana", "submit --store store --resume --wait ./program sum");
    submit().says(0, &[]);
    assert!(!submit().says(0, &["fetching the work"]).output.contains("release"));
    let (name, file) = scene.files("store").into_iter().find(|(name, _)| name.ends_with(".manifest")).unwrap();
    let text = String::from_utf8(file[..file.len() - 32].into()).unwrap();
    for release in ["0.7.0", "99.0.0"] {
        let text = text.replace(&format!("\"{}\"", env!("CARGO_PKG_VERSION")), &format!("\"{release}\""));
        let sealed = [text.as_bytes(), blake3::hash(text.as_bytes()).as_bytes()].concat();
        fs::write(scene.path("store").join(&name), sealed).unwrap();
        submit().says(0, &[&format!("release {release} computed these results")]);
    }
}
