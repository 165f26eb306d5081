//! No change of standing or of voters leaves the registry without the machines that it needs.

use ledgerline_api::client::Client;
use ledgerline_api::{Reply, Request, Standing};
use ledgerline_wire::credentials::Credentials;
use ledgerline_wire::link::Dialer;

use crate::stand_in::StandIn;
use crate::support::{Scene, wait_for};

#[test]
fn a_drain_while_two_of_five_voters_are_dead_leaves_a_majority_that_is_up() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 5 --replace-voter 3000");
    let until_five = || wait_for("five voters", || (cluster.count_machines("voter") == 5).then_some(()));
    until_five();
    // A drain with all machines up shows which of them are first in line for the votes.
    let spare = (cluster.leader() + 1) % 5;
    cluster.ask("admin", &format!("cluster drain m{spare}")).says(0, &[]);
    let view = cluster.json("admin", "cluster status --json");
    let is_follower = |&it: &usize| view["machines"][it]["voter"] == true && view["machines"][it]["leader"] == false;
    let dead = Vec::from_iter((0..5).filter(is_follower));
    cluster.ask("admin", &format!("cluster undrain m{spare}")).says(0, &[]);
    until_five();
    cluster.kill(&dead);
    wait_for("the losses", || (cluster.count_machines("up") == 3).then_some(()));
    cluster.ask("admin", &format!("cluster drain m{spare}")).says(0, &["is empty"]);
    cluster.kill(&[spare]);
    assert_eq!(cluster.count_machines("voter"), 3);
}

#[tokio::test]
async fn of_two_drains_at_once_that_would_leave_one_machine_only_one_is_accepted() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 3 --voters 1");
    let leader = cluster.leader();
    let admin = || {
        let dialer = Dialer::new(&Credentials::load(&scene.path("cluster/admin.pem")).unwrap()).unwrap();
        Client::new(dialer, vec![cluster.machines[leader].address.to_string()], std::time::Duration::from_secs(300))
    };
    let (mut one, mut other) = (admin(), admin());
    let stand = |step, standing| Request::Stand(format!("m{}", (leader + step) % 3), standing);
    for _ in 0..10 {
        wait_for("all machines", || (cluster.count_machines("up") == 3).then_some(()));
        let drains = [1, 2].map(|step| stand(step, Standing::Draining));
        let accepted = tokio::select! {
            reply = one.call(&drains[0]) => reply,
            reply = other.call(&drains[1]) => reply,
        };
        assert!(matches!(accepted, Ok(Reply::Done)));
        let view = cluster.json("admin", "cluster status --json");
        assert!(view["machines"].as_array().unwrap().iter().filter(|it| it["standing"] == "active").count() >= 2);
        (one, other) = (admin(), admin());
        for (client, step) in [(&mut one, 1), (&mut other, 2)] {
            client.call(&stand(step, Standing::Active)).await.unwrap();
        }
    }
}
