//! The leader's work must not grow with the number of queued runs times the number of machines.

use ledgerline_api::sizing::JobSize;
use ledgerline_api::{Reply, Request};

use crate::commands::{client, endless};
use crate::resume::until;
use crate::stand_in::StandIn;
use crate::support::{List, Scene, wait_for};
use crate::tokens::submission;

fn load(cluster: &StandIn, figure: &str) -> u64 {
    cluster.json("admin", "cluster status --json")["load"][figure].as_u64().unwrap()
}

#[tokio::test]
async fn queued_runs_cost_no_commit_when_a_machine_is_lost_and_each_says_why_it_waits() {
    const RUNS: u64 = 600;
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 4 --cores 1 --voters 3");
    cluster.json("admin", &format!("submit --nodes 4 {}", scene.tasks(&endless())));
    until(&cluster, 1, |now| now.state == "running");
    scene.script("model", "exit 1");
    cluster.json("admin", "submit ./model");
    let mut client = client(&scene, &cluster);
    for run in 3..=RUNS {
        let mut submission = submission(&scene, &["model"]);
        (submission.token, submission.options.fit_to) = (run.to_string(), Some(JobSize::UNKNOWN));
        let reply = client.call(&Request::Submit(submission.into())).await;
        assert!(matches!(reply, Ok(Reply::Submitted(id)) if id == run), "{reply:?}");
    }
    cluster.kill(&[cluster.leader()]);
    wait_for("the loss", || (cluster.count_machines("up") == 3).then_some(()));
    until(&cluster, 1, |now| now.state == "running" && now.recoveries > 0);
    let runs = cluster.json("ana", "ps --json");
    let why = "it needs its share of the cores, and 0 are free; admin holds 4 (run 1)";
    let waiting = runs.as_array().unwrap().iter().filter(|run| run["waiting"] == why).map(|run| run["run"].as_u64());
    assert!(waiting.eq((2..=RUNS).map(Some)), "{}", runs[1]);
    assert!(load(&cluster, "commits") < RUNS / 10);
}

#[test]
fn machines_that_have_no_part_in_a_run_are_not_told_of_it() {
    let messages_a_run = |machines: u64| {
        let scene = Scene::new();
        let cluster = StandIn::up(&scene, &format!("--machines {machines} --cores 1 --voters 1"));
        let submit = format!("submit --nodes 2 --wait {}", scene.tasks(&List::ring(2, 8, 1)));
        (0..10).for_each(|_| _ = cluster.ask("ana", &submit).says(0, &[]));
        load(&cluster, "messages_out") / 10
    };
    let (few, many) = (messages_a_run(4), messages_a_run(24));
    assert!(many < few + 20, "{few} and {many}");
}
