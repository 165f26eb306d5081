//! A size that the cluster chose follows its machines.

use crate::resume::{finish, start};
use crate::stand_in::StandIn;
use crate::support::{Run, Scene, wait_for};

#[test]
fn a_run_with_given_nodes_goes_on_once_a_machine_is_replaced_by_one_with_less_memory() {
    for resumes_first in [true, false] {
        let scene = Scene::new();
        let cluster = StandIn::up(&scene, "--machines 3 --cores 1 --memory 1GiB");
        let (list, _) = start(&scene, &cluster, "--nodes 3");
        cluster.ask("ana", "cancel 1").says(0, &[]);
        let number = (cluster.leader() + 1) % 3;
        let (old, seed) = (&cluster.machines[number], cluster.machines[(number + 1) % 3].address);
        cluster.kill(&[number]);
        wait_for("the loss", || (cluster.count_machines("up") == 2).then_some(()));
        if resumes_first {
            cluster.ask("ana", "resume 1").says(0, &["queued"]);
        }
        let agent = format!(
            "agent --name m{number} --dir cluster/m{number} --listen {} --join {seed} --cores 1 --memory 1023MiB \
             --credentials cluster/machine.pem",
            old.address
        );
        let _smaller = Run::start(&scene, scene.command(&agent));
        wait_for("the new machine", || (cluster.count_machines("up") == 3).then_some(()));
        finish(&scene, &cluster, &list);
    }
}
