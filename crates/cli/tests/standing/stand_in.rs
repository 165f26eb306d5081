//! A stand-in cluster in a scene's folder, and its users.

use std::fs;
use std::io::{self, Read};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;
use std::thread;

use serde::Deserialize;
use serde_json::Value;

use crate::support::{Ended, Run, Scene, is_alive, signal, wait_for};

#[derive(Deserialize)]
pub struct Machine {
    pub name: String,
    pub address: SocketAddr,
    pub dir: PathBuf,
    pub pid: u32,
    command: Vec<String>,
}

/// Dropping it ends the agents.
pub struct StandIn<'a> {
    scene: &'a Scene,
    pub machines: Vec<Machine>,
    /// `cluster up`, and the agents that have been started again.
    processes: Vec<Run<'a>>,
}

impl<'a> StandIn<'a> {
    /// Starts a cluster, with credentials for the modelers ana and ben.
    pub fn up(scene: &'a Scene, options: &str) -> Self {
        scene.ledgerline("credentials init cluster").says(0, &["admin.pem", "machine.pem"]);
        for name in ["ana", "ben"] {
            scene.ledgerline(&format!("credentials add {name} --credentials cluster/admin.pem")).says(0, &[]);
        }
        let up = Run::start(scene, scene.command(&format!("cluster up --dir cluster --cores 2 {options}")));
        wait_for("the cluster to come up", || scene.path("cluster/env").exists().then_some(()));
        let list: Value = serde_json::from_slice(&fs::read(scene.path("cluster/machines.json")).unwrap()).unwrap();
        Self { scene, machines: Vec::deserialize(&list["machines"]).unwrap(), processes: vec![up] }
    }

    /// `ledgerline` with these arguments, and the credentials of `user`.
    pub fn command(&self, user: &str, line: &str) -> Command {
        let agents: Vec<_> = self.machines.iter().map(|machine| machine.address.to_string()).collect();
        let mut command = self.scene.command(line);
        command.env("LEDGERLINE_CLUSTER", agents.join(",")).env("LEDGERLINE_PATIENCE", "300");
        command.env("LEDGERLINE_CREDENTIALS", self.scene.path(&format!("cluster/{user}.pem")));
        command
    }

    pub fn ask(&self, user: &str, line: &str) -> Ended {
        Run::start(self.scene, self.command(user, line)).wait()
    }

    /// The standard output of a command that succeeds. A bare number is JSON too.
    #[track_caller]
    pub fn json(&self, user: &str, line: &str) -> Value {
        let output = self.command(user, line).output().unwrap();
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        serde_json::from_slice(&output.stdout).unwrap()
    }

    /// The number of the machine that leads the registry.
    pub fn leader(&self) -> usize {
        wait_for("a leader", || {
            let view = self.json("admin", "cluster status --json");
            let leader = view["machines"].as_array().unwrap().iter().find(|machine| machine["leader"] == true)?;
            self.machines.iter().position(|machine| leader["name"] == machine.name)
        })
    }

    /// Kills agents at one moment. Their nodes die with them.
    pub fn kill(&self, machines: &[usize]) {
        let pids = || machines.iter().map(|&machine| self.machines[machine].pid);
        pids().for_each(|pid| signal(pid, libc::SIGSTOP));
        pids().for_each(|pid| signal(pid, libc::SIGKILL));
        wait_for("the agents to die", || (!pids().any(is_alive)).then_some(()));
    }

    pub fn restart(&mut self, machine: usize) {
        let machine = &mut self.machines[machine];
        let mut command = Command::new(&machine.command[0]);
        command.args(&machine.command[1..]);
        let agent = Run::start(self.scene, command);
        machine.pid = agent.pid();
        self.processes.push(agent);
    }

    pub fn runs(&self) -> usize {
        self.json("ana", "ps --json").as_array().unwrap().len()
    }
}

impl Drop for StandIn<'_> {
    fn drop(&mut self) {
        for machine in self.machines.iter().filter(|_| thread::panicking()) {
            println!("{}", fs::read_to_string(machine.dir.with_extension("log")).unwrap_or_default());
        }
    }
}

/// Writes an executable shell script.
pub fn script(scene: &Scene, name: &str, body: &str) {
    fs::write(scene.path(name), format!("#!/bin/sh\nset -e\n{body}\n")).unwrap();
    fs::set_permissions(scene.path(name), fs::Permissions::from_mode(0o755)).unwrap();
}

/// A way to `agent` that cuts each connection's replies short, a few bytes later every time. The step is smaller than
/// any reply, so each reply is lost at least once after its request has taken effect.
pub fn lossy_way_to(agent: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for (client, allowed) in listener.incoming().zip((500..).step_by(12)) {
            let (client, server) = (client.unwrap(), TcpStream::connect(agent).unwrap());
            let (mut requests, mut forwarded) = (client.try_clone().unwrap(), server.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut requests, &mut forwarded).and(forwarded.shutdown(Shutdown::Both)));
            thread::spawn(move || {
                io::copy(&mut server.take(allowed), &mut &client).and(client.shutdown(Shutdown::Both))
            });
        }
    });
    address
}
