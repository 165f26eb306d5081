//! Whom an agent stops serving: modelers while it could miss a revocation, and peers that prove nothing.

use std::net::TcpStream;
use std::time::Duration;

use ledgerline_blobs::Blob;
use ledgerline_wire::credentials::Credentials;
use ledgerline_wire::link::Dialer;

use crate::stand_in::StandIn;
use crate::support::{Scene, wait_for};

#[test]
fn an_agent_serves_modelers_only_while_it_hears_a_leader() {
    let scene = Scene::new();
    let mut cluster = StandIn::founded(&scene, 2, "--voters 1");
    let (runtime, agent) = (tokio::runtime::Runtime::new().unwrap(), [cluster.machines[1].address]);
    let is_served = |user: &str| {
        let dialer = Dialer::new(&Credentials::load(&scene.path(&format!("cluster/{user}.pem"))).unwrap()).unwrap();
        let read =
            ledgerline_blobs::read(&dialer, &agent, Blob { hash: [0; 32], bytes: 1 }, Duration::from_secs(300), |_| ());
        runtime.block_on(read).unwrap_err().to_string().contains("it has no copy")
    };
    wait_for("an answer", || is_served("ana").then_some(()));
    cluster.kill(&[0]);
    wait_for("a refusal", || (!is_served("ana")).then_some(()));
    assert!(is_served("admin"));
    cluster.restart(0);
    wait_for("an answer again", || is_served("ana").then_some(()));
}

#[test]
fn connections_that_prove_nothing_do_not_use_up_an_agents_descriptors() {
    let scene = Scene::new();
    let mut cluster = StandIn::founding(&scene, 1, "");
    cluster.machines[0].command.splice(..0, ["prlimit", "--nofile=200"].map(String::from));
    cluster.restart(0);
    cluster.until_whole(1);
    let idle = Vec::from_iter((0..400).map(|_| TcpStream::connect(cluster.machines[0].address).unwrap()));
    let (mut most, late) = (0, &idle[300]);
    late.set_nonblocking(true).unwrap();
    wait_for("it to be closed", || {
        most = most.max(std::fs::read_dir(format!("/proc/{}/fd", cluster.machines[0].pid)).unwrap().count());
        late.peek(&mut [0]).is_ok().then_some(())
    });
    assert!(most < 150, "it held {most} descriptors");
    assert_eq!(cluster.runs(), 0);
}
