//! Machines in network namespaces of their own, joined by a bridge in one more. None of it touches the host's network.

use std::fs;
use std::net::SocketAddr;
use std::process::Command;

use crate::support::{Run, Scene, wait_for};

/// Each namespace lives as long as the process that holds it.
pub struct Network<'a> {
    hub: Run<'a>,
    machines: Vec<Run<'a>>,
}

impl<'a> Network<'a> {
    pub fn new(scene: &'a Scene, machines: usize) -> Self {
        let trial = "ip link add hub type bridge && ip link add name a type veth peer name b && command -v nsenter";
        let trial = Command::new("unshare").args(["--net", "sh", "-c", trial]).output();
        assert!(trial.is_ok_and(|it| it.status.success()), "this user may not make namespaces and bridges");
        let network = Self { hub: namespace(scene), machines: (0..machines).map(|_| namespace(scene)).collect() };
        ip(&network.hub, "link add hub up type bridge");
        ip(&network.hub, "address add 10.0.0.254/24 dev hub");
        for (number, machine) in network.machines.iter().enumerate() {
            ip(
                &network.hub,
                &format!("link add m{number} up master hub type veth peer name eth netns {}", machine.pid()),
            );
            ip(machine, &format!("address add {}/24 dev eth", Self::address(number).ip()));
            ip(machine, "link set eth up");
            ip(machine, "link set lo up");
        }
        network
    }

    /// Takes the IPv4 addresses away, and gives the machines `fd00::1` and so on.
    pub fn use_only_ipv6(&self) {
        let machines = self.machines.iter().zip(1..).map(|(machine, number)| (machine, "eth", number));
        for (holder, device, number) in machines.chain([(&self.hub, "hub", 254)]) {
            ip(holder, &format!("-4 address flush dev {device}"));
            ip(holder, &format!("address add fd00::{number}/64 dev {device} nodad"));
        }
    }

    pub fn address(machine: usize) -> SocketAddr {
        ([10, 0, 0, 1 + machine as u8], 7411).into()
    }

    /// The words before a command that is to run on `machine`, or else on the bridge.
    pub fn enter(&self, machine: Option<usize>) -> [String; 2] {
        enter(machine.map_or(&self.hub, |machine| &self.machines[machine]))
    }

    /// Drops all of a machine's packets, without a word to either side.
    pub fn cut(&self, machine: usize) {
        ip(&self.hub, &format!("link set m{machine} nomaster"));
    }

    /// Adds or deletes a rule by which others' connections to a machine's agent get no answer. Its own still work.
    pub fn block_agent(&self, machine: usize, verb: &str) {
        let port = Self::address(machine).port();
        ip(&self.machines[machine], &format!("rule {verb} ipproto tcp sport {port} blackhole"));
    }

    /// Refuses a machine's new connections to agents. Those that it has, as to the leader, stay.
    pub fn refuse_calls_to_agents(&self, machine: usize) {
        let ([program, target], port) = (self.enter(Some(machine)), Self::address(machine).port());
        let rules = format!(
            "add table ip cut; add chain ip cut out {{ type filter hook output priority 0; }}; \
             add rule ip cut out tcp dport {port} tcp flags == syn reject with tcp reset"
        );
        assert!(Command::new(program).args([&target, "nft", &rules]).status().unwrap().success());
    }

    pub fn heal(&self, machine: usize) {
        ip(&self.hub, &format!("link set m{machine} master hub"));
    }
}

fn namespace(scene: &Scene) -> Run<'_> {
    let mut command = Command::new("unshare");
    command.args(["--net", "sleep", "1000"]);
    let holder = Run::start(scene, command);
    // Until it has left the host's namespace, a command that entered it would change the host's network.
    let is_sleep = || fs::read_to_string(format!("/proc/{}/comm", holder.pid())).is_ok_and(|name| name == "sleep\n");
    wait_for("a namespace", || is_sleep().then_some(()));
    holder
}

fn enter(holder: &Run) -> [String; 2] {
    ["nsenter".into(), format!("--net=/proc/{}/ns/net", holder.pid())]
}

fn ip(holder: &Run, line: &str) {
    let [program, target] = enter(holder);
    assert!(Command::new(program).args([&target, "ip"]).args(line.split(' ')).status().unwrap().success(), "ip {line}");
}
