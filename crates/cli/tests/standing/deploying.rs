//! What a firm sets up around a cluster: the systemd unit, and its modelers' Python environments.

use std::fs;

use ledgerline_wire::credentials::{Credentials, Role};

use crate::stand_in::StandIn;
use crate::support::{List, Run, Scene, signal};

#[test]
fn each_run_gets_the_python_that_it_names() {
    let (scene, list) = (Scene::new(), List::ring(3, 64, 2));
    let cluster = StandIn::up(&scene, "--machines 2");
    fs::write(scene.path("model.py"), "").unwrap();
    // A stand-in for an environment's Python, which is a link and must be started by that name.
    scene.model("system-python", &list, u64::MAX, "echo \"$0 runs ${1##*/}\"");
    for name in ["ana", "ben"] {
        std::os::unix::fs::symlink("system-python", scene.path(&format!("{name}-python"))).unwrap();
        cluster.ask(name, &format!("submit --nodes 2 --python {name}-python --out out model.py")).exact(&list);
    }
    cluster.ask("ana", "logs 1").says(0, &["/ana-python runs model.py"]);
    cluster.ask("ana", "logs 2").says(0, &["/ben-python runs model.py"]);
    cluster.ask("ana", "submit --python absent --wait model.py").says(1, &["absent is not on every machine"]);
    cluster.ask("ana", "submit --python ana-python ./program sum").says(2, &["ends in .py"]);
}

#[test]
fn the_systemd_units_command_founds_a_cluster_and_stops_cleanly() {
    let scene = Scene::new();
    let admin = Credentials::new_cluster().unwrap();
    admin.save(&scene.path("admin.pem")).unwrap();
    admin.issue(Role::Machine).unwrap().save(&scene.path("machine.pem")).unwrap();
    let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let unit = include_str!("../../../../deploy/ledgerline-agent.service");
    let line = unit.lines().find_map(|line| line.strip_prefix("ExecStart=/usr/local/bin/ledgerline ")).unwrap();
    let line = line.replace("/var/lib/", "").replace("/etc/ledgerline/", "");
    let agent = Run::start(&scene, scene.command(&line.replace("$OPTIONS", &format!("--found --listen {address}"))));
    let status = || scene.ledgerline(&format!("cluster status --cluster {address} --credentials admin.pem"));
    let listed = crate::support::wait_for("the machine", || Some(status()).filter(|it| it.output.contains("leader  ")));
    listed.says(0, &["release", env!("CARGO_PKG_VERSION"), "free disk"]);
    signal(agent.pid(), libc::SIGTERM);
    agent.wait().says(0, &[]);
}

#[test]
fn the_systemd_unit_stops_before_network_mounts() {
    let unit = include_str!("../../../../deploy/ledgerline-agent.service");
    let mut after = unit.lines().filter_map(|line| line.strip_prefix("After=")).flat_map(str::split_whitespace);
    assert!(after.any(|it| it == "remote-fs.target"));
}
