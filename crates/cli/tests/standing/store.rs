//! `submit --store`: runs that outlast their whole cluster.

use std::fs;
use std::path::PathBuf;

use serde_json::Value;

use crate::notices::{give_notice, until};
use crate::s3::{self, S3};
use crate::stand_in::StandIn;
use crate::support::{List, MIB, Scene, SmallDisks, example, signal, wait_for};

pub const RIVER: &str = "terrain = { seed = 1, rows = 300, cols = 900, cell_m = 20 }\nduration_s = 5000\n\
                     snapshots_s = [500, 1500, 4800]\nedges = 'closed'\n\
                     [[inflow]]\nx = 10\ny = 3000\nm3_s = 900\n";

/// A cluster whose agents have these variables, and no others but `PATH`.
pub fn cluster<'a>(scene: &'a Scene, machines: usize, env: &str) -> StandIn<'a> {
    let mut cluster = StandIn::founding(scene, machines, "--cores 2 --notice 9999");
    let path = format!("PATH={}", std::env::var("PATH").unwrap());
    for machine in 0..machines {
        let words = ["-i", &path].into_iter().chain(env.split_whitespace()).map(String::from);
        cluster.machines[machine].command.splice(1..1, words);
        cluster.restart(machine);
    }
    cluster.until_whole(machines);
    cluster
}

/// Three agents with these variables, of which m2 has the `odd` ones instead, and never leads.
pub fn cluster_with_odd_machine<'a>(scene: &'a Scene, env: &str, odd: &str) -> StandIn<'a> {
    let mut cluster = StandIn::founding(scene, 3, "--cores 2 --voters 1 --silence 9999");
    for (machine, env) in [env, env, odd].into_iter().enumerate() {
        cluster.machines[machine].command.splice(1..1, env.split(' ').map(String::from));
        cluster.restart(machine);
    }
    cluster.until_whole(1);
    cluster
}

pub fn number(run: &Value, key: &str) -> u64 {
    run[key].as_u64().unwrap()
}

/// What outlasts the clusters: a store, and a braked list.
pub struct Lasting {
    pub scene: Scene,
    pub list: List,
}

impl Lasting {
    pub fn new() -> Self {
        let (scene, list) = (Scene::new(), List::ring(6, 4096, 400));
        scene.model("held", &list, 40, "");
        Self { scene, list }
    }

    pub fn scene_for_cluster(&self) -> Scene {
        let scene = Scene::new();
        fs::copy(self.scene.path("held"), scene.path("held")).unwrap();
        scene
    }

    pub fn submit(&self, options: &str) -> String {
        let [store, brake] = ["store", "held.d/brake"].map(|name| self.scene.path(name));
        format!("submit --store {} --output {} {options} ./held", store.display(), brake.display())
    }

    /// Submits run 1, and returns its saved tasks once it has some.
    pub fn start(&self, cluster: &StandIn, options: &str) -> u64 {
        cluster.json("ana", &self.submit(&format!("--save-every 0.2 {options}")));
        number(&until(cluster, |run| number(run, "tasks_saved") > 40), "tasks_saved")
    }

    /// Has a cluster of three store a save and vanish. Returns the save's tasks.
    pub fn store_a_save(&self) -> u64 {
        let scene = self.scene_for_cluster();
        let cluster = cluster(&scene, 3, "");
        let saved = self.start(&cluster, "--nodes 3");
        cluster.ask("ana", "cancel 1").says(0, &[]);
        number(&until(&cluster, |run| number(run, "tasks_stored") >= saved), "tasks_stored")
    }

    pub fn objects(&self, ending: &str) -> Vec<PathBuf> {
        let names = self.scene.names("store/ledgerline-store").into_iter().filter(|name| name.ends_with(ending));
        names.map(|name| self.scene.path("store/ledgerline-store").join(name)).collect()
    }

    /// Lets run 1 end, checks its results, and returns how `ps` shows it.
    pub fn finish(&self, cluster: &StandIn) -> Value {
        let _ = fs::remove_dir(self.scene.path("held.d/brake"));
        cluster.ask("ana", "wait 1 --out out").right_on_any_nodes(&self.list);
        cluster.json("ana", "ps 1 --json")
    }
}

/// Three clusters in turn: one is lost after two snapshots, one ends the flood, and one only fetches the results.
fn flood_on_three_clusters(lasting: &Scene, store: &str, env: &str) {
    fs::write(lasting.path("river.toml"), RIVER).unwrap();
    let tasks = lasting.run("--sequential", "flood river.toml").complete().count("tasks");
    let maps = |scene: &Scene| Vec::from_iter(scene.files("out").into_iter().filter(|it| it.0.ends_with(".tif")));
    assert_eq!(maps(lasting).iter().filter(|(name, _)| name.starts_with("depth_")).count(), 3);
    fs::create_dir(lasting.path("brake")).unwrap();
    let scenes = [(); 3].map(|()| Scene::new());
    let script = format!("cd '{}'\nexec ./program braked-flood river.toml", lasting.path("").display());
    scenes.iter().for_each(|scene| scene.script("river", &script));
    let submit =
        |options| format!("submit --store {store} --store-every 0.2 --save-every 0.1 --resume {options} ./river");

    let first = cluster(&scenes[0], 3, env);
    first.json("ana", &submit("--nodes 5"));
    let exported = until(&first, |run| run["progress"].as_f64() > Some(0.5) && number(run, "early_parts") > 0);
    let stored = until(&first, |run| number(run, "tasks_stored") >= number(&exported, "tasks_done"));
    first.kill(&[0, 1, 2]);
    let has_key = |bytes: &Vec<u8>| bytes.windows(11).any(|it| it == b"open-sesame");
    assert!(!scenes[0].files("cluster/m0/registry").values().any(has_key));
    lasting.release();

    let second = cluster(&scenes[1], 2, env);
    let ended = second.ask("ana", &submit("--nodes 3 --out out")).complete();
    assert!(ended.count("tasks_executed") <= tasks - number(&stored, "tasks_stored"));
    second.kill(&[0, 1]);

    let third = cluster(&scenes[2], 2, env);
    let fetched = third.ask("ben", &submit("--nodes 2 --out out")).complete();
    assert_eq!((fetched.count("tasks_executed"), fetched.count("nodes"), &fetched.tiles), (0, 3, &ended.tiles));
    assert!(maps(&scenes[1]) == maps(lasting) && maps(&scenes[2]) == maps(lasting));
}

#[test]
fn a_flood_with_snapshots_outlasts_its_clusters_in_a_folder() {
    let lasting = Scene::new();
    flood_on_three_clusters(&lasting, lasting.path("store").to_str().unwrap(), "");
    assert_eq!(lasting.names("store/ledgerline-store").iter().filter(|it| it.ends_with(".manifest")).count(), 1);
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_flood_with_snapshots_outlasts_its_clusters_in_s3() {
    let lasting = Scene::new();
    flood_on_three_clusters(&lasting, "s3://runs/ana/river", &S3::start(&lasting).env());
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_server_that_hangs_holds_up_no_save_and_gets_the_results_later() {
    let lasting = Lasting::new();
    let s3 = S3::start(&lasting.scene);
    let cluster = cluster(&lasting.scene, 3, &s3.env());
    cluster
        .json("ana", "submit --store s3://runs --store-every 0.1 --save-every 0.2 --stall-timeout 5 --nodes 3 ./held");
    let before = until(&cluster, |run| number(run, "tasks_stored") > 0);
    signal(s3.server.pid(), libc::SIGSTOP);
    until(&cluster, |run| number(run, "saves") > number(&before, "saves") + 5);
    fs::remove_dir(lasting.scene.path("held.d/brake")).unwrap();
    cluster.ask("ana", "wait 1 --out waited").says(1, &["is not in its store"]);
    cluster.ask("ana", "fetch 1 --out out").right_on_any_nodes(&lasting.list);
    assert_eq!(lasting.scene.files("waited")["tiles.jsonl"], lasting.scene.files("out")["tiles.jsonl"]);
    assert_eq!(cluster.json("ana", "ps 1 --json")["results_stored"], false);
    signal(s3.server.pid(), libc::SIGCONT);
    until(&cluster, |run| run["results_stored"] == true);
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_bucket_that_the_agents_can_not_use_is_refused_at_once() {
    let lasting = Scene::new();
    let s3 = S3::start(&lasting);
    for (secret, why) in [("", "AWS_SECRET_ACCESS_KEY"), ("wrong", "403")] {
        let scene = Scene::new();
        let cluster = cluster(&scene, 2, &s3.env().replace("open-sesame", secret));
        let submit = format!("submit --store s3://runs/list {}", scene.tasks(&List::ring(2, 64, 2)));
        cluster.ask("ana", &submit).refused(&["s3://runs/list", why]);
    }
}

#[test]
fn a_cluster_that_goes_on_notice_stores_all_of_its_work_and_a_larger_one_goes_on() {
    let lasting = Lasting::new();
    let scenes = [(); 2].map(|()| lasting.scene_for_cluster());
    let first = cluster(&scenes[0], 2, "");
    first.json("ana", &lasting.submit("--nodes 1 --save-every 9999"));
    let done = number(&until(&first, |run| number(run, "tasks_done") > 40), "tasks_done");
    give_notice(&first, &[0, 1]);
    let second = cluster(&scenes[1], 3, "");
    second.json("ana", &lasting.submit("--nodes 6 --resume"));
    assert!(number(&lasting.finish(&second), "tasks_resumed") >= done);
}

#[test]
fn another_command_is_refused_and_a_program_must_be_told_what_to_do() {
    let lasting = Lasting::new();
    lasting.store_a_save();
    let (cluster, before) = (cluster(&lasting.scene, 2, ""), lasting.scene.files("store"));
    cluster.ask("ana", &lasting.submit("--nodes 2")).refused(&["--resume", "--fresh"]);
    cluster.ask("ana", &(lasting.submit("--resume") + " 7")).refused(&["other arguments"]);
    cluster.ask("ana", &lasting.submit("--resume --input held.d/list")).refused(&["another input"]);
    cluster.ask("ana", &lasting.submit("--resume --env PATH")).refused(&["--env"]);
    cluster.ask("ana", "submit --store store tasks held.d/list").refused(&["another program"]);
    cluster.ask("ben", &lasting.submit("--fresh")).refused(&["only ana"]);
    cluster.ask("ana", "submit --store held/inside ./held").refused(&["may write"]);
    assert!(lasting.scene.files("store") == before && cluster.runs() == 0);
    cluster.json("ana", &lasting.submit("--fresh"));
    assert_eq!(lasting.finish(&cluster)["tasks_resumed"], 0);
}

#[test]
fn a_flood_or_a_list_needs_no_word_to_go_on_and_is_refused_if_it_has_changed() {
    let scene = Scene::new();
    let cluster = cluster(&scene, 2, "");
    let lists = [3, 4].map(|rounds| List::ring(4, 64, rounds).text().to_owned());
    for (kind, [text, changed]) in [("flood", [RIVER.into(), RIVER.replace("= 900\n", "= 901\n")]), ("tasks", lists)] {
        let submit = |file: &str, text: &str, nodes: u32| {
            fs::write(scene.path(file), text).unwrap();
            cluster.ask("ana", &format!("submit --store {kind}-store --nodes {nodes} --out out {kind} {file}"))
        };
        submit("first", &text, 4).complete();
        assert_eq!(submit("renamed", &text, 2).complete().count("tasks_executed"), 0);
        scene.ledgerline(&format!("verify out {kind} renamed")).says(0, &[]);
        submit("first", &changed, 4).says(2, &["another input"]);
    }
}

#[test]
fn the_same_bytes_under_another_name_are_another_input() {
    let scene = Scene::new();
    let cluster = cluster(&scene, 2, "");
    let write = |file: &str, text: &str| {
        fs::create_dir_all(scene.path(file).parent().unwrap()).and_then(|()| fs::write(scene.path(file), text)).unwrap()
    };
    write("a/basin.toml", "terrain = 'tiles/*.asc'\nduration_s = 60\nrain_mm_h = 10\n");
    write("a/tiles/0.asc", "ncols 3\nnrows 3\nxllcorner 0\nyllcorner 0\ncellsize 10\n1 2 3\n1 2 3\n1 2 3\n");
    let submit = |words: &str| cluster.ask("ana", &format!("submit --wait --resume --store {words}"));
    submit("first flood a/basin.toml").says(0, &[]);
    submit("second --input a/tiles/0.asc ./program sum").says(0, &[]);
    fs::rename(scene.path("a"), scene.path("b")).unwrap();
    submit("first flood b/basin.toml").says(0, &["fetching the work"]);
    submit("second --input b/tiles/0.asc ./program sum").says(2, &["another input"]);
    fs::rename(scene.path("b/tiles/0.asc"), scene.path("b/tiles/1.asc")).unwrap();
    submit("first flood b/basin.toml").says(2, &["another input"]);
}

#[test]
fn exports_that_rot_in_the_store_are_written_again() {
    let scene = Scene::new();
    let cluster = cluster(&scene, 2, "");
    scene.script("frames", &format!("exec {} 4 64 {}", example("frames").display(), scene.path("").display()));
    fs::write(scene.path("brake-3"), "").unwrap();
    let submit = "submit --store store --store-every 0.2 --save-every 0.1 --resume --nodes 2 --output brake-3";
    cluster.json("ana", &format!("{submit} ./frames"));
    let exported = until(&cluster, |run| number(run, "tasks_done") > 30 && number(run, "early_parts") > 0);
    until(&cluster, |run| number(run, "tasks_stored") >= number(&exported, "tasks_done"));
    let parts = Vec::from_iter(scene.files("store").into_iter().filter(|(_, bytes)| bytes.starts_with(b"LLPART")));
    assert!(!parts.is_empty());
    parts.iter().for_each(|(name, bytes)| fs::write(scene.path("store").join(name), vec![1; bytes.len()]).unwrap());
    fs::remove_file(scene.path("brake-3")).unwrap();
    cluster.ask("ana", "wait 1").says(0, &[]);
    assert_eq!(cluster.ask("ana", &format!("{submit} --out out ./frames")).complete().count("tasks_executed"), 0);
}

#[test]
fn a_server_that_quotes_the_request_shows_no_user_the_agents_keys() {
    let server = s3::mock(|head| (if head.starts_with("HEAD") { 404 } else { 400 }, format!("\r\n{head}")));
    let keys = "AWS_ACCESS_KEY_ID=hidden-name AWS_SECRET_ACCESS_KEY=hidden-key AWS_SESSION_TOKEN=hidden-token";
    let env = format!("{keys} AWS_ENDPOINT_URL=http://{server}");
    let scene = Scene::new();
    let cluster = cluster(&scene, 2, &env);
    let said = || Some(cluster.ask("ana", "submit --patience 2 --store s3://runs ./program sum").output);
    assert!(!wait_for("the server's words", || said().filter(|it| it.contains("security-token"))).contains("hidden"));
}

#[test]
fn a_torn_save_costs_its_work_and_nothing_else() {
    type Tear = fn(&PathBuf);
    let tears: [(&str, Tear); 3] = [
        (".0", |piece| fs::remove_file(piece).unwrap()),
        (".0", |piece| fs::write(piece, vec![1; fs::read(piece).unwrap().len()]).unwrap()),
        (".manifest", |manifest| fs::write(manifest, &fs::read(manifest).unwrap()[..99]).unwrap()),
    ];
    for (ending, tear) in tears {
        let lasting = Lasting::new();
        lasting.store_a_save();
        tear(&lasting.objects(ending)[0]);
        let cluster = cluster(&lasting.scene, 2, "");
        cluster.json("ana", &lasting.submit("--resume"));
        let ended = lasting.finish(&cluster);
        assert!(ended["tasks_resumed"] == 0 && ended["results_stored"] == true);
    }
}

#[test]
fn a_store_that_is_away_is_named_and_used_again_when_it_is_back_under_another_leader() {
    let lasting = Lasting::new();
    let (cluster, [store, away]) = (cluster(&lasting.scene, 3, ""), ["store", "away"].map(|it| lasting.scene.path(it)));
    fs::create_dir(&away).and_then(|()| std::os::unix::fs::symlink(&away, &store)).unwrap();
    cluster.json("ana", &lasting.submit("--nodes 3 --save-every 0.2 --store-every 0.2"));
    until(&cluster, |run| number(run, "tasks_stored") > 0);
    fs::remove_file(&store).unwrap();
    let failing = until(&cluster, |run| run["store_error"].is_string());
    until(&cluster, |run| number(run, "tasks_saved") > number(&failing, "tasks_saved"));
    cluster.ask("ana", "ps 1").says(0, &["has a save of", "The last try to use it failed"]);
    cluster.kill(&[cluster.leader()]);
    std::os::unix::fs::symlink(&away, &store).unwrap();
    until(&cluster, |run| {
        number(run, "tasks_stored") > number(&failing, "tasks_saved") && run["store_error"].is_null()
    });
    lasting.finish(&cluster);
}

#[test]
#[ignore = "needs mount namespaces"]
fn a_full_store_is_given_its_room_back_and_costs_no_run() {
    let (scene, list) = (Scene::new(), List::ring(4, 400_000, 400));
    let disks = SmallDisks::new(&scene, &["small"], MIB);
    let cluster = StandIn::up_within(&scene, &disks.enter(), "--machines 2");
    scene.model("held", &list, 40, "");
    cluster.json("ana", "submit --store small --nodes 4 --save-every 0.2 ./held");
    until(&cluster, |run| number(run, "tasks_saved") > 40);
    cluster.ask("ana", "cancel 1").says(1, &["run 1: cancelled", "is not in its store"]);
    until(&cluster, |run| run["store_error"].as_str().is_some_and(|error| error.contains("No space")));
    wait_for("room", || fs::write(disks.path("small/other"), vec![1; 900_000]).ok());
    fs::remove_dir(scene.path("held.d/brake")).unwrap();
    cluster.ask("ana", "resume 1 --out out").right_on_any_nodes(&list);
}

#[test]
fn a_second_cluster_takes_the_store_from_a_live_one_and_both_end_right() {
    let lasting = Lasting::new();
    let scenes = [(); 2].map(|()| lasting.scene_for_cluster());
    let [first, second] = scenes.each_ref().map(|scene| cluster(scene, 2, ""));
    let submit = lasting.submit("--nodes 4 --save-every 0.2 --store-every 0.2 --resume");
    first.json("ana", &submit);
    until(&first, |run| number(run, "tasks_stored") > 0);
    second.json("ana", &submit);
    let ousted = until(&first, |run| run["store_error"].as_str().is_some_and(|it| it.contains("taken the store over")));
    assert!(number(&lasting.finish(&second), "tasks_resumed") >= number(&ousted, "tasks_stored"));
    assert_eq!(lasting.finish(&first)["tasks_stored"], ousted["tasks_stored"]);
}

type Taken = Vec<(PathBuf, Vec<u8>)>;

/// Leaves run 1 cancelled, with a save that only its store has. Returns that save's tasks.
fn lose_a_stored_save(lasting: &Lasting, cluster: &StandIn) -> (u64, Taken) {
    lasting.start(cluster, "--nodes 3 --stall-timeout 9999");
    cluster.ask("ana", "cancel 1").says(0, &[]);
    let stored = number(&until(cluster, |run| number(run, "tasks_stored") > 0), "tasks_stored");
    (stored, lose_tiles(lasting))
}

/// Takes node 1's saved tiles from all machines, and returns what it has taken.
pub fn lose_tiles(lasting: &Lasting) -> Taken {
    let files = walkdir::WalkDir::new(lasting.scene.path("cluster")).into_iter().flatten();
    let tiles = files.filter(|file| file.file_name() == "1.tiles");
    let taken = Taken::from_iter(tiles.map(|file| (file.path().into(), fs::read(file.path()).unwrap())));
    taken.iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
    taken
}

#[test]
fn a_run_whose_disks_have_lost_the_stored_save_fetches_it_again() {
    let lasting = Lasting::new();
    let cluster = cluster(&lasting.scene, 3, "");
    let (stored, _) = lose_a_stored_save(&lasting, &cluster);
    cluster.ask("ana", "resume 1").says(0, &[]);
    assert_eq!(lasting.finish(&cluster)["tasks_resumed"], stored);
    cluster.ask("ana", "logs 1").says(0, &["fetched from its store again"]);
}

fn until_waiting(cluster: &StandIn) {
    wait_for("the reason", || cluster.ask("ana", "ps").output.contains("store can be read").then_some(()));
}

/// Has the store go away, and then `start` the run. It must leave its cores to another run, and end once the store is back.
fn waits_for_its_store(lasting: &Lasting, cluster: &StandIn, run: u64, start: &str) -> Value {
    let [store, away] = ["store", "away"].map(|it| lasting.scene.path(it));
    fs::rename(&store, &away).unwrap();
    cluster.ask("ana", start).says(0, &[]);
    until_waiting(cluster);
    cluster.ask("ben", "submit --wait --nodes 6 ./program sum").says(0, &[]);
    assert_eq!(cluster.json("ana", &format!("ps {run} --json"))["state"], "queued");
    fs::rename(&away, &store).and_then(|()| fs::remove_dir(lasting.scene.path("held.d/brake"))).unwrap();
    cluster.ask("ana", &format!("wait {run} --out out")).right_on_any_nodes(&lasting.list);
    cluster.json("ana", &format!("ps {run} --json"))
}

#[test]
fn a_run_that_can_not_fetch_from_its_store_waits_in_the_queue() {
    let lasting = Lasting::new();
    let (stored, cluster) = (lasting.store_a_save(), cluster(&lasting.scene, 3, ""));
    cluster.json("ana", "submit --nodes 6 ./held");
    cluster.json("ana", &lasting.submit("--nodes 3 --resume"));
    assert_eq!(waits_for_its_store(&lasting, &cluster, 2, "cancel 1")["tasks_resumed"], stored);
}

#[test]
fn a_run_whose_save_is_only_in_a_store_that_is_away_waits_in_the_queue() {
    let lasting = Lasting::new();
    let cluster = cluster(&lasting.scene, 3, "");
    let (stored, _) = lose_a_stored_save(&lasting, &cluster);
    assert_eq!(waits_for_its_store(&lasting, &cluster, 1, "resume 1")["tasks_resumed"], stored);
}

#[test]
fn a_run_whose_disks_have_its_save_again_does_not_wait_for_its_store() {
    let lasting = Lasting::new();
    let cluster = cluster(&lasting.scene, 3, "");
    let (stored, taken) = lose_a_stored_save(&lasting, &cluster);
    fs::rename(lasting.scene.path("store"), lasting.scene.path("away")).unwrap();
    cluster.ask("ana", "resume 1").says(0, &[]);
    until_waiting(&cluster);
    cluster.ask("ana", "cancel 1").says(0, &[]);
    taken.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    cluster.ask("ana", "resume 1").says(0, &[]);
    until(&cluster, |run| number(run, "tasks_saved") > stored);
}

#[test]
fn a_token_stands_for_one_store() {
    let scene = Scene::new();
    let cluster = cluster(&scene, 2, "");
    let submit = |options: &str| cluster.ask("ana", &format!("submit {options} ./program sum"));
    for options in ["--token a", "--token b --store first", "--token b --store first", "--token b --store first/"] {
        submit(options).says(0, &[]);
    }
    submit("--token a --store first").says(2, &["run 1, which has no --store"]);
    for options in ["--token b", "--token b --store second"] {
        submit(options).says(2, &["run 2, which has --store", "first"]);
    }
    assert_eq!(cluster.runs(), 2);
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_store_that_refuses_to_delete_gets_the_saves_and_a_warning() {
    let lasting = Lasting::new();
    let s3 = S3::start(&lasting.scene);
    let door = s3.door();
    door.refuse(|request| (request.starts_with("DELETE ") || request.contains("?delete")).then_some(403));
    let cluster = cluster(&lasting.scene, 3, &door.env);
    cluster.json("ana", "submit --store s3://runs --store-every 0.1 --save-every 0.2 --nodes 3 ./held");
    until(&cluster, |run| number(run, "tasks_stored") > 0 && run["store_delete_error"].is_string());
    cluster.ask("ana", "ps 1").says(0, &["grows with each save", "403"]);
    door.refuse(|_| None);
    lasting.finish(&cluster);
    until(&cluster, |run| run["store_delete_error"].is_null());
    cluster.ask("ana", "logs 1").says(0, &["warning: s3://runs grows with each save"]);
}
