//! A stand-in cluster in a scene's folder, and its users.

use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Read};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::Command;
use std::thread;

use ledgerline_wire::Reserved;
use serde::Deserialize;
use serde_json::Value;

use crate::network::Network;
use crate::support::{COMMAND, Ended, Run, Scene, is_alive, signal, wait_for};

#[derive(Deserialize)]
pub struct Machine {
    pub name: String,
    pub address: SocketAddr,
    pub dir: PathBuf,
    pub pid: u32,
    pub command: Vec<String>,
}

/// Dropping it ends the agents.
pub struct StandIn<'a> {
    scene: &'a Scene,
    pub machines: Vec<Machine>,
    /// The words before a user's command, which put it in the right network namespace.
    pub enter: Vec<String>,
    /// `cluster up`, and the agents that have been started again.
    processes: Vec<Run<'a>>,
    /// The agents' ports, unless `cluster up` keeps them.
    _ports: Vec<Reserved>,
}

impl<'a> StandIn<'a> {
    /// Starts a cluster, with credentials for the modelers ana and ben.
    pub fn up(scene: &'a Scene, options: &str) -> Self {
        Self::up_within(scene, &[], options)
    }

    /// Like [`StandIn::up`], with these words before the command.
    pub fn up_within(scene: &'a Scene, enter: &[String], options: &str) -> Self {
        make_credentials(scene);
        let cores = if options.contains("--cores") { "" } else { "--cores 2" };
        let line = format!("cluster up --dir cluster {cores} {options}");
        let mut words = enter.iter().map(String::as_str).chain([COMMAND]).chain(line.split_whitespace());
        let mut command = Command::new(words.next().unwrap());
        command.args(words).current_dir(scene.path(""));
        let up = Run::start(scene, command);
        wait_for("the cluster to come up", || scene.path("cluster/env").exists().then_some(()));
        let list: Value = serde_json::from_slice(&fs::read(scene.path("cluster/machines.json")).unwrap()).unwrap();
        Self {
            scene,
            machines: Vec::deserialize(&list["machines"]).unwrap(),
            enter: Vec::new(),
            processes: vec![up],
            _ports: Vec::new(),
        }
    }

    /// Starts an agent on each of the first `count` machines of `network`.
    pub fn on(scene: &'a Scene, network: &Network, count: usize) -> Self {
        make_credentials(scene);
        let machine = |number| {
            let (name, address) = (format!("m{number}"), Network::address(number));
            let found = if number == 0 { "--found" } else { "--join 10.0.0.1" };
            let agent = format!("agent --name {name} --dir cluster/{name} --listen {address} --cores 2 {found}");
            let mut command = [&network.enter(Some(number))[..], &[COMMAND.into()]].concat();
            command.extend(agent.split(' ').chain(["--credentials", "cluster/machine.pem"]).map(String::from));
            Machine { dir: scene.path("cluster").join(&name), name, address, pid: 0, command }
        };
        let machines = (0..count).map(machine).collect();
        let mut cluster =
            Self { scene, machines, enter: network.enter(None).into(), processes: Vec::new(), _ports: Vec::new() };
        (0..count).for_each(|machine| cluster.restart(machine));
        wait_for("all machines to vote", || (cluster.count_machines("voter") == count).then_some(()));
        cluster
    }

    /// Starts `count` agents on the disks that are already in `cluster/m0` and so on. `env` is added to their environment.
    pub fn on_disks(scene: &'a Scene, count: usize, env: &str, options: &str) -> Self {
        let mut cluster = Self::on_loopback(scene, count, env, |_, all| format!("--join {} {options}", all[0]));
        (0..count).for_each(|machine| cluster.restart(machine));
        cluster
    }

    /// `count` agents that have yet to be started. All are given each other, and the first `--found`.
    pub fn founding(scene: &'a Scene, count: usize, options: &str) -> Self {
        let found = |number| if number == 0 { "--found" } else { "" };
        Self::on_loopback(scene, count, "", |number, all| {
            format!("--join {} {} {options}", all.join(","), found(number))
        })
    }

    /// Like [`StandIn::founding`], once all are up, the votes are given out, and each has stored which cluster it is in.
    pub fn founded(scene: &'a Scene, count: usize, options: &str) -> Self {
        let mut cluster = Self::founding(scene, count, options);
        (0..count).for_each(|machine| cluster.restart(machine));
        cluster.until_whole(if options.contains("--voters 1") { 1 } else { count });
        let has_stored = |machine: &Machine| machine.dir.join("cluster").exists();
        wait_for("the cluster to be remembered", || cluster.machines.iter().all(has_stored).then_some(()));
        cluster
    }

    /// Gives a machine's agent this `--join` from its next start on.
    pub fn set_join(&mut self, machine: usize, agents: &str) {
        let words = &mut self.machines[machine].command;
        let join = words.iter().position(|word| word == "--join").unwrap();
        words[join + 1] = agents.into();
    }

    /// Has every `--join` name only the first `count` agents.
    pub fn join_only(&mut self, count: usize) {
        let agents = Vec::from_iter(self.machines[..count].iter().map(|it| it.address.to_string())).join(",");
        (0..self.machines.len()).for_each(|machine| self.set_join(machine, &agents));
    }

    /// The process of `cluster up`.
    pub fn launcher(&self) -> u32 {
        self.processes[0].pid()
    }

    pub fn until_whole(&self, voters: usize) {
        let wanted = [self.machines.len(), voters];
        wait_for("all machines", || (["up", "voter"].map(|flag| self.count_machines(flag)) == wanted).then_some(()));
    }

    /// `options` is given an agent's number, and the addresses of all.
    fn on_loopback(scene: &'a Scene, count: usize, env: &str, options: impl Fn(usize, &[String]) -> String) -> Self {
        make_credentials(scene);
        let ports = low_ports(count);
        let addresses = Vec::from_iter(ports.iter().map(|port| port.address));
        let all = Vec::from_iter(addresses.iter().map(SocketAddr::to_string));
        let machine = |(number, &address)| {
            let name = format!("m{number}");
            let agent = format!("env {env} {COMMAND} agent --name {name} --dir cluster/{name} --listen {address}");
            let agent = format!("{agent} --credentials cluster/machine.pem {}", options(number, &all));
            let command = agent.split_whitespace().map(String::from).collect();
            Machine { dir: scene.path("cluster").join(&name), name, address, pid: 0, command }
        };
        let machines = addresses.iter().enumerate().map(machine).collect();
        Self { scene, machines, enter: Vec::new(), processes: Vec::new(), _ports: ports }
    }

    /// `ledgerline` with these arguments, and the credentials of `user`.
    pub fn command(&self, user: &str, line: &str) -> Command {
        let agents: Vec<_> = self.machines.iter().map(|machine| machine.address.to_string()).collect();
        let line = self.scene.with_brakes(line);
        let mut command = self.spell(self.enter.iter().map(String::as_str).chain([COMMAND]).chain(line.split(' ')));
        // `submit` asks about each set variable whose name is in an executable, even by chance.
        command.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
        command.env("LEDGERLINE_CLUSTER", agents.join(",")).env("LEDGERLINE_PATIENCE", "300");
        command.env("LEDGERLINE_CREDENTIALS", self.scene.path(&format!("cluster/{user}.pem")));
        command
    }

    fn spell<'w>(&self, mut words: impl Iterator<Item = &'w str>) -> Command {
        let mut command = Command::new(words.next().unwrap());
        command.args(words).current_dir(self.scene.path(""));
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

    /// How many machines have this flag in `cluster status`.
    pub fn count_machines(&self, flag: &str) -> usize {
        let view = self.json("admin", "cluster status --json");
        view["machines"].as_array().unwrap().iter().filter(|machine| machine[flag] == true).count()
    }

    /// Kills agents at one moment. Their nodes die with them.
    pub fn kill(&self, machines: &[usize]) {
        let pids = || machines.iter().map(|&machine| self.machines[machine].pid);
        pids().for_each(|pid| signal(pid, libc::SIGSTOP));
        pids().for_each(|pid| signal(pid, libc::SIGKILL));
        // The main thread may be dead while another still holds the agent's port.
        let has_threads = |pid| fs::read_dir(format!("/proc/{pid}/task")).is_ok_and(|threads| threads.count() > 1);
        wait_for("the agents to die", || (!pids().any(|pid| is_alive(pid) || has_threads(pid))).then_some(()));
    }

    pub fn restart(&mut self, machine: usize) {
        let agent = Run::start(self.scene, self.spell(self.machines[machine].command.iter().map(String::as_str)));
        self.machines[machine].pid = agent.pid();
        self.processes.push(agent);
    }

    /// Waits until an agent that [`StandIn::restart`] has started logs these words.
    pub fn until_said(&mut self, machine: usize, words: &str) {
        let agent = self.processes.iter_mut().find(|it| it.pid() == self.machines[machine].pid).unwrap();
        wait_for(words, || agent.output().contains(words).then_some(()));
    }

    /// What all agents have logged, in their files or since [`StandIn::restart`].
    pub fn logged(&mut self) -> String {
        let files = self.machines.iter().filter_map(|it| fs::read_to_string(it.dir.with_extension("log")).ok());
        files.chain(self.processes.iter_mut().map(Run::output)).collect()
    }

    pub fn runs(&self) -> usize {
        self.json("ana", "ps --json").as_array().unwrap().len()
    }
}

/// The system gives no connection a port this low, so a server finds its own free when it starts again.
pub fn low_ports(count: usize) -> Vec<Reserved> {
    let ports = (0..).map(|draw: u32| 2000 + (RandomState::new().hash_one(draw) % 5000) as u16);
    ports.flat_map(|port| Reserved::new(([127, 0, 0, 1], port).into())).take(count).collect()
}

fn make_credentials(scene: &Scene) {
    scene.ledgerline("credentials init cluster").says(0, &["admin.pem", "machine.pem"]);
    for name in ["ana", "ben"] {
        scene.ledgerline(&format!("credentials add {name} --credentials cluster/admin.pem")).says(0, &[]);
    }
}

impl Drop for StandIn<'_> {
    fn drop(&mut self) {
        for machine in self.machines.iter().filter(|_| thread::panicking()) {
            println!("{}", fs::read_to_string(machine.dir.with_extension("log")).unwrap_or_default());
        }
    }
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
