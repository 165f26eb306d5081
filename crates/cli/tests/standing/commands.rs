//! The commands with which modelers use a standing cluster, against real agents.

use std::fs;
use std::path::PathBuf;

use ledgerline_api::client::Client;
use ledgerline_api::package::{Input, Package};
use ledgerline_api::{REQUEST_BYTES, Reply, Request, Submission};
use ledgerline_blobs::Blob;
use ledgerline_wire::credentials::Credentials;
use ledgerline_wire::link::{Dialer, Service};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::stand_in::{StandIn, lossy_way_to};
use crate::support::{COMMAND, List, Run, Scene, Task, signal, wait_for};

/// A run that holds its cores until it is cancelled.
pub fn endless() -> List {
    let mut list = List::default();
    let tile = list.tile(8, 0);
    list.task(Task::update(tile, &[]).sleeping(3_600_000_000));
    list
}

/// One node, and no other option.
pub fn default_options() -> ledgerline_api::options::RunOptions {
    #[derive(clap::Parser)]
    struct Defaults {
        #[command(flatten)]
        options: ledgerline_cli::options::Options,
    }
    <Defaults as clap::Parser>::parse_from(["", "--nodes", "1"]).options.resolved()
}

pub fn client(scene: &Scene, cluster: &StandIn) -> Client {
    let dialer = Dialer::new(&Credentials::load(&scene.path("cluster/ana.pem")).unwrap()).unwrap();
    Client::new(dialer, vec![cluster.machines[0].address.to_string()], std::time::Duration::from_secs(300))
}

async fn first_byte_of_the_page(dialer: &Dialer, agent: std::net::SocketAddr) -> std::io::Result<u8> {
    let mut link = dialer.dial(agent, Service::Http).await?;
    link.write_all(b"GET / HTTP/1.1\r\nHost: ledgerline\r\n\r\n").await?;
    link.flush().await?;
    link.read_u8().await
}

#[test]
fn credentials_are_never_overwritten_and_only_the_admins_make_more() {
    let scene = Scene::new();
    scene.ledgerline("credentials init keys").says(0, &[]);
    let admin = fs::read(scene.path("keys/admin.pem")).unwrap();
    scene.ledgerline("credentials init keys").says(2, &["never overwritten"]);
    scene.ledgerline("credentials add ana --credentials keys/admin.pem").says(0, &["keys/ana.pem"]);
    scene.ledgerline("credentials show keys/ana.pem").says(0, &["modeler ana"]);
    scene.ledgerline("credentials add ben --credentials keys/ana.pem").says(2, &["only the admin's"]);
    scene.ledgerline("credentials add ../ben --credentials keys/admin.pem").says(2, &["can't be a modeler's name"]);
    scene.ledgerline("credentials add ben --credentials keys/admin.pem --out keys/admin.pem").says(2, &[]);
    assert_eq!(fs::read(scene.path("keys/admin.pem")).unwrap(), admin);
}

#[test]
fn a_run_is_submitted_fetched_and_removed_only_by_those_who_may() {
    let (scene, list) = (Scene::new(), List::ring(6, 4096, 5));
    let cluster = StandIn::up(&scene, "--machines 3");
    let tasks = scene.tasks(&list);
    cluster.ask("ana", &format!("submit --nodes 3 --out out {tasks}")).exact(&list);
    scene.ledgerline(&format!("verify out {tasks}")).says(0, &[]);
    for machine in &cluster.machines {
        let run = &cluster.json("ben", &format!("ps --json --cluster {}", machine.address))[0];
        assert_eq!([&run["owner"], &run["name"], &run["state"]], ["ana", "list.jsonl", "complete"]);
    }
    cluster.ask("ben", "fetch 1 --out out").exact(&list);
    cluster.ask("ana", "wait 9 --out out").says(2, &["no run 9"]).tiles.expect("a wrong number clears nothing");

    let tasks = scene.tasks(&endless());
    cluster.ask("ben", &format!("submit --nodes 1 {tasks}")).says(0, &[]);
    cluster.ask("ana", &format!("submit --nodes 7 {tasks}")).says(2, &["could never start"]);
    cluster.ask("machine", &format!("submit --nodes 1 {tasks}")).says(2, &["machine's credentials"]);
    cluster.ask("ben", "fetch 2 --out out").says(1, &["ledgerline wait 2"]);
    cluster.ask("ben", "rm 2").says(2, &["has not ended"]);
    cluster.ask("ana", "cancel 2").says(2, &["belongs to ben"]);
    cluster.ask("ben", "cancel 1 2").says(2, &["belongs to ana", "run 2: cancelled"]);
    cluster.ask("ben", "wait 2 --out out").failed(1, &["cancelled"]);
    cluster.ask("ben", "rm 1").says(2, &["belongs to ana"]);
    cluster.ask("admin", "rm 1 2").says(0, &["run 1: removed", "run 2: removed"]);
    cluster.ask("ana", "fetch 1 --out out").says(2, &["has been removed"]);
    assert_eq!(cluster.runs(), 0);

    scene.ledgerline("credentials init other").says(0, &[]);
    cluster.ask("../other/admin", "ps").says(2, &["not a machine of the cluster"]);
}

#[tokio::test]
async fn a_revoked_modeler_is_shut_out_of_every_machine_until_reinstated_and_restarts_change_nothing() {
    let (scene, list) = (Scene::new(), List::ring(2, 64, 2));
    let mut cluster = StandIn::up(&scene, "--machines 3");
    cluster.ask("ana", &format!("submit --nodes 2 --wait {}", scene.tasks(&list))).says(0, &[]);
    let submit = format!("submit --nodes 2 {}", scene.tasks(&endless()));
    assert_eq!(cluster.json("ana", &submit), 2);
    let (mut ana, file) = (client(&scene, &cluster), scene.path("cluster/env"));
    ana.call(&Request::Runs).await.unwrap();
    let (dialer, blob) = (ana.dialer().clone(), Blob::of_file(&file).unwrap());
    let addresses: Vec<_> = cluster.machines.iter().map(|machine| machine.address).collect();
    // How many of the machines' stores of files and web pages serve her.
    let served = async || {
        let mut served = 0;
        for &address in &addresses {
            served += usize::from(ledgerline_blobs::put(&dialer, address, &file, blob).await.is_ok());
            served += usize::from(first_byte_of_the_page(&dialer, address).await.is_ok());
        }
        served
    };
    assert_eq!(served().await, 6);

    cluster.ask("ben", "credentials revoke ana").says(2, &["only the admin"]);
    cluster.ask("admin", "credentials revoke admin").says(2, &["can't be a modeler's name"]);
    cluster.ask("admin", "credentials revoke Ana").says(0, &["spelling"]);
    cluster.ask("admin", "credentials revoke ana").says(0, &["ledgerline cancel 2"]);
    assert!(ana.call(&Request::Runs).await.unwrap_err().to_string().contains("revoked"));
    // The agents hear of it a moment after the registry.
    tokio::time::timeout(std::time::Duration::from_secs(300), async { while served().await > 0 {} }).await.unwrap();
    cluster.kill(&[0, 1, 2]);
    (0..3).for_each(|machine| cluster.restart(machine));
    for line in [&submit, "ps", "fetch 1 --out out", "cancel 2"] {
        cluster.ask("ana", line).says(2, &["modeler ana have been revoked"]);
    }
    assert_eq!(served().await, 0);
    cluster.ask("ben", "cluster status").says(0, &["revoked: Ana, ana"]);
    cluster.ask("ben", "fetch 1 --out out").exact(&list);

    cluster.ask("admin", "credentials reinstate ana").says(0, &[]);
    cluster.ask("ana", "fetch 1 --out out").exact(&list);
}

#[test]
fn a_submission_whose_reply_is_lost_runs_once() {
    let (scene, list) = (Scene::new(), List::ring(2, 64, 2));
    let cluster = StandIn::up(&scene, "--machines 2 --voters 1");
    let tasks = scene.tasks(&list);
    let submit = format!("submit --nodes 2 --token monday {tasks}");
    assert_eq!([cluster.json("ana", &submit), cluster.json("ana", &submit), cluster.json("ben", &submit)], [1, 1, 2]);
    let lossy = lossy_way_to(cluster.machines[0].address);
    assert_eq!(cluster.json("ana", &format!("submit --nodes 2 --cluster {lossy} {tasks}")), 3);
    assert_eq!(cluster.runs(), 3);
    cluster.ask("ana", "wait 3 --out out").right(&list);
    scene.tasks(&List::ring(2, 64, 3));
    cluster.ask("ana", &submit).says(2, &["already stands for run 1"]);
}

#[test]
fn inputs_are_shipped_and_shared_ones_are_pinned() {
    let (scene, list) = (Scene::new(), List::ring(2, 64, 2));
    let cluster = StandIn::up(&scene, "--machines 2");
    scene.tasks(&list);
    fs::create_dir_all(scene.path("data/deep")).unwrap();
    ledgerline_tasks::compile(&scene.path("list.jsonl"), &scene.path("list.compiled")).unwrap();
    fs::write(scene.path("data/deep/note"), "from a folder \x1b[2J\n").unwrap();
    fs::write(scene.path("big"), "from shared storage\n").unwrap();
    scene.script("model", &format!("cat data/deep/note big\nexec '{COMMAND}' program tasks \"$1\""));
    let submit =
        format!("submit --nodes 2 --input data --shared big ./model {}", scene.path("list.compiled").display());

    // The two runs wait in the queue while their inputs are changed and removed.
    assert_eq!(cluster.json("ben", &format!("submit --nodes 4 {}", scene.tasks(&endless()))), 1);
    assert_eq!(cluster.json("ana", &submit), 2);
    fs::write(scene.path("big"), "changed on shared storage\n").unwrap();
    assert_eq!(cluster.json("ana", &submit), 3);
    cluster.ask("ana", "submit --input absent ./model").says(2, &["absent"]);
    fs::remove_dir_all(scene.path("data")).unwrap();
    ["model", "list.compiled"].iter().for_each(|file| fs::remove_file(scene.path(file)).unwrap());
    assert_eq!(cluster.json("ana", "ps 3 --json")["state"], "queued");
    cluster.ask("ben", "cancel 1").says(0, &[]);

    let changed = cluster.ask("ana", "wait 2 --out out");
    assert!(changed.code != Some(0) && changed.tiles.is_none() && changed.output.contains("big has changed"));
    cluster.ask("ana", "wait 3 --out out").right(&list);
    for logs in ["logs 3 --follow", "logs 3 --node 1"] {
        cluster.ask("ben", logs).says(0, &[r"from a folder \u{1b}[2J", "changed on shared storage"]);
    }
}

#[test]
fn a_scenario_given_by_absolute_path_brings_its_files_and_its_notes_are_shown() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 2");
    fs::create_dir_all(scene.path("work/basin")).unwrap();
    let terrain = "ncols 3\nnrows 2\nxllcorner 0\nyllcorner 0\ncellsize 10\n3 2 1\n4 3 2\n";
    fs::write(scene.path("work/dem.asc"), terrain).unwrap();
    let scenario =
        "terrain = \"../dem.asc\"\nduration_s = 600\nmanning = 0.05\nedges = \"free\"\nrain_mm_h = [[0, 50]]\n";
    fs::write(scene.path("work/basin/flood.toml"), scenario).unwrap();
    let flood = format!("flood {}", scene.path("work/basin/flood.toml").display());
    let reference = scene.run("--sequential", &flood).complete();
    cluster.json("ben", &format!("submit --nodes 4 {}", scene.tasks(&endless())));
    cluster.json("ana", &format!("submit --nodes 2 {flood}"));
    fs::remove_dir_all(scene.path("work")).unwrap();
    cluster.ask("ben", "cancel 1").says(0, &[]);
    assert_eq!(cluster.ask("ana", "wait 2 --out out").complete().values(), reference.values());
    let notes = &reference.report["notes"];
    cluster.ask("ana", "wait 2").says(0, &[&format!("note: {}", notes[0].as_str().unwrap())]);
    assert_eq!(cluster.json("ana", "wait 2 --json")["notes"], *notes);
}

#[tokio::test]
async fn fetch_passes_over_a_damaged_copy_and_a_lost_leader_and_never_gives_damage() {
    let (scene, list) = (Scene::new(), List::ring(4, 4096, 3));
    let cluster = StandIn::up(&scene, "--machines 3");
    cluster.ask("ana", &format!("submit --nodes 4 --wait {}", scene.tasks(&list))).says(0, &["complete"]);
    let mut client = client(&scene, &cluster);
    let Ok(Reply::Cluster(view)) = client.call(&Request::Cluster).await else { panic!("no cluster") };
    let leader = view.machines.iter().find(|machine| machine.leader).unwrap();
    signal(cluster.machines.iter().find(|machine| machine.name == leader.name).unwrap().pid, libc::SIGKILL);
    cluster.ask("ana", "fetch 1 --out out").exact(&list);

    // This client was told of one agent only, the founder, which most likely led. It must have learnt of the others.
    let parts = loop {
        let Ok(Reply::Results(_, parts)) = client.call(&Request::Results(1)).await else { panic!("no results") };
        if parts.iter().all(|(_, holders)| holders.len() == 2 && !holders.contains(&leader.address)) {
            break parts;
        }
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    };
    let file = |blob: Blob, holder: &_| {
        let machine = cluster.machines.iter().find(|machine| machine.address == *holder).unwrap();
        machine.dir.join(format!("files/v1/{blob}"))
    };
    let damage = |blob: Blob, holder| {
        fs::write(scene.path("zeros"), vec![0; blob.bytes as usize]).unwrap();
        fs::rename(scene.path("zeros"), file(blob, holder)).unwrap();
    };
    parts[1..].iter().for_each(|(blob, holders)| damage(*blob, &holders[0]));
    cluster.ask("ana", "fetch 1 --out out").exact(&list);

    let (blob, holders) = &parts[0];
    holders.iter().for_each(|holder| damage(*blob, holder));
    assert!(cluster.ask("ana", "fetch 1 --out out --patience 10").says(3, &["node 0", "are lost"]).tiles.is_none());
}

fn submission(files: Vec<Input>, folder: &str) -> Request {
    let (args, env, python, provenance) = Default::default();
    let package = Package {
        files,
        args,
        folder: folder.into(),
        env,
        python,
        provenance,
        folders: Default::default(),
        chunk_files: None,
        protocol: None,
        pythons: None,
    };
    let (token, name) = ("token".into(), "name".into());
    Request::Submit(
        Submission {
            token,
            name,
            priority: Default::default(),
            options: default_options(),
            package,
            store: None,
            sources: Vec::new(),
        }
        .into(),
    )
}

#[tokio::test]
async fn the_agents_own_executable_is_not_asked_for() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 2");
    let mut client = client(&scene, &cluster);
    let program = PathBuf::from(env!("CARGO_BIN_EXE_ledgerline"));
    fs::write(scene.path("input"), "data").unwrap();
    let input =
        |path: PathBuf| Input { blob: Blob::of_file(&path).unwrap(), path, shared: false, modified: None, mode: None };
    let files = Vec::from([program, scene.path("input")].map(input));
    let lacking = files[1].blob;
    let reply = client.call(&submission(files, "/a")).await;
    assert!(matches!(&reply, Ok(Reply::Lacking(blobs)) if *blobs == [lacking]), "{reply:?}");
}

#[tokio::test]
async fn escaping_paths_and_bad_frames_are_refused_and_the_agent_goes_on() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 2 --voters 1");
    let mut client = client(&scene, &cluster);
    let blob = Blob::of_file(&scene.path("cluster/env")).unwrap();
    for (path, folder) in [("/a/../../b", "/a"), ("../b", "/a"), ("b", "/a"), ("/", "/a"), ("/a/b", "/a/../..")] {
        let files = vec![Input { path: PathBuf::from(path), blob, shared: false, modified: None, mode: None }];
        let refusal = client.call(&submission(files, folder)).await.unwrap_err();
        assert!(refusal.to_string().contains("a run's file") || refusal.to_string().contains("a folder"), "{refusal}");
    }
    for junk in [vec![0xff; 3], vec![0; REQUEST_BYTES + 1]] {
        let mut link = client.dialer().dial(cluster.machines[0].address, Service::Client).await.unwrap();
        let answer = async { link.send(&(u32::MAX, junk)).await.and(link.recv::<Reply>(1 << 20).await) };
        assert!(matches!(answer.await, Err(_) | Ok(Reply::Refused(_))));
    }
    assert_eq!(cluster.runs(), 0);
}

#[test]
fn an_unanswered_submission_says_how_to_repeat_it() {
    let scene = Scene::new();
    scene.ledgerline("credentials init keys").says(0, &[]);
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let reach = format!("--cluster {} --credentials keys/admin.pem", silent.local_addr().unwrap());
    let tasks = scene.tasks(&endless());
    let submit = Run::start(&scene, scene.command(&format!("submit {reach} --patience 300 {tasks}")));
    silent.set_nonblocking(true).unwrap();
    let _held = wait_for("a connection", || silent.accept().ok());
    signal(submit.pid(), libc::SIGINT);
    submit.wait().says(1, &["SIGINT", "--token"]);
    scene.ledgerline(&format!("submit {reach} --patience 0.2 {tasks}")).says(1, &["did not answer", "--token"]);
}

#[test]
fn killed_submissions_do_not_pile_up_in_the_temporary_space() {
    let scene = Scene::new();
    scene.ledgerline("credentials init keys").says(0, &[]);
    fs::create_dir_all(scene.path("tmp/ledgerline-notes")).unwrap();
    let lists = || {
        let folders = fs::read_dir(scene.path("tmp")).unwrap().map(|entry| entry.unwrap().path());
        folders.filter(|folder| folder.join("tasks.compiled").exists()).collect::<Vec<_>>()
    };
    let tasks = scene.tasks(&endless());
    // Each submission is held up just after it has compiled its list.
    let begin = || {
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let reach = format!("--cluster {} --credentials keys/admin.pem", silent.local_addr().unwrap());
        let mut command = scene.command(&format!("submit {reach} --patience 300 {tasks}"));
        command.env("TMPDIR", scene.path("tmp"));
        let submit = Run::start(&scene, command);
        silent.set_nonblocking(true).unwrap();
        (submit, wait_for("a connection", || silent.accept().ok()))
    };
    let end = |(submit, _held): (Run, _), how| {
        signal(submit.pid(), how);
        submit.wait();
    };
    let slow = begin();
    let in_use = lists();
    for _ in 0..3 {
        end(begin(), libc::SIGKILL);
        assert_eq!(lists().len(), 2, "only the last one that was killed has left its list");
    }
    end(begin(), libc::SIGINT);
    assert_eq!(lists(), in_use);
    end(slow, libc::SIGTERM);
    let left: Vec<_> = fs::read_dir(scene.path("tmp")).unwrap().map(|entry| entry.unwrap().file_name()).collect();
    assert_eq!(left, ["ledgerline-notes"]);
}

#[test]
fn submit_prints_where_a_floods_water_left() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 3");
    let storm = "terrain = { seed = 1, rows = 60, cols = 60, cell_m = 20 }\nduration_s = 900\nrain_mm_h = 100\n";
    fs::write(scene.path("storm.toml"), storm).unwrap();
    cluster.ask("ana", "submit --nodes 2 --out out flood storm.toml").says(0, &["\nnote: ", "left by the east edge"]);
}

#[test]
fn a_submission_of_30_000_files_with_ordinary_paths_fits_in_a_request() {
    let folder = "/home/ana/projects/fennmoor/upper-basin/observations/gauges-2024";
    let input = |number| Input {
        path: format!("{folder}/station-{number:05}-discharge-2024-05-01T00-00-00Z.csv").into(),
        blob: Blob { hash: [0; 32], bytes: 1 },
        shared: false,
        modified: None,
        mode: None,
    };
    let request = submission((0..30_000).map(input).collect(), folder);
    assert!(matches!(&request, Request::Submit(it) if it.package.check().is_ok()));
    assert!(ledgerline_wire::frame::encode(&request).unwrap().len() <= REQUEST_BYTES);
}
