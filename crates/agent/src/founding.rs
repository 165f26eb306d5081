//! Making a new cluster, as soon as neither this machine nor any agent of `--join` knows of one.
//!
//! An agent that knows of one may be about to be emptied too, so they are asked for as long as this machine has none.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::join_all;
use ledgerline_api::{REPLY_BYTES, Reply, Request};
use ledgerline_leader::Leader;
use ledgerline_raft::Group;
use ledgerline_registry::Registry;
use ledgerline_wire::link::{Service, within};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::uplink::{ADVICE, COMPLAINT};
use super::{Agent, log};

/// How long to wait if there is nobody to ask. If this disk was wiped, a cluster that still runs calls meanwhile.
const DELAY_ALONE: Duration = Duration::from_secs(1);
/// The same with a `--join` that names only this machine, beside which `--found` is likely to have stayed.
const DELAY_AS_ONLY_SEED: Duration = Duration::from_secs(5);
/// How often the leader calls the machines that are lost.
const CALL_EVERY: Duration = Duration::from_millis(800);
const RETRY: Duration = Duration::from_millis(100);
const ANSWER_LIMIT: Duration = Duration::from_secs(3);

/// Returns once this machine belongs to a cluster, new or old.
pub async fn found(agent: &Agent, group: &Group<Registry>, seeds: &[SocketAddr]) -> io::Result<()> {
    log("founding a cluster, unless an agent of --join knows of one. All of them must answer first");
    if seeds.is_empty() {
        sleep(if agent.config.join.is_empty() { DELAY_ALONE } else { DELAY_AS_ONLY_SEED }).await;
    }
    let tries = async {
        let mut complained = Instant::now();
        while agent.voters().is_empty() {
            let callers = group.contacts().into_iter().map(|caller| objection(agent, caller, false));
            let asked = seeds.iter().map(|&seed| objection(agent, seed, true)).chain(callers);
            match join_all(asked).await.into_iter().flatten().next() {
                None => group.found().await?,
                Some(why) if complained.elapsed() >= COMPLAINT => {
                    log(format_args!("no cluster is founded, since {why}"));
                    complained = Instant::now();
                }
                Some(_) => {}
            }
            sleep(RETRY).await;
        }
        Ok(())
    };
    let mut memory = agent.memory.subscribe();
    tokio::select! {
        biased;
        _ = memory.wait_for(|memory| memory.cluster.is_some()) => Ok(()),
        founded = tries => founded,
    }
}

/// Calls the machines that are lost, for ever. One that is back on an empty disk may know of nobody else.
pub async fn call_the_lost(group: &Group<Registry>, leader: &Leader) -> ! {
    let mut calls = JoinSet::new();
    loop {
        for address in leader.lost_machines() {
            let group = group.clone();
            calls.spawn(async move { group.call_on(address).await });
        }
        sleep(CALL_EVERY).await;
        while calls.try_join_next().is_some() {}
    }
}

async fn objection(agent: &Agent, other: SocketAddr, must_answer: bool) -> Option<String> {
    match known_to(agent, other).await {
        Ok(voters) => (!voters.is_empty()).then(|| format!("the agent at {other} knows of one. {ADVICE}")),
        Err(error) => must_answer.then(|| format!("the agent at {other} does not answer: {error}")),
    }
}

/// The voters that another agent knows of. The agent is asked, and not only its member of the registry, which is empty
/// on a machine that has never voted.
async fn known_to(agent: &Agent, other: SocketAddr) -> io::Result<Vec<SocketAddr>> {
    let ask = async {
        agent.dialer.dial(other, Service::Client).await?.call(&Request::Leader, REPLY_BYTES, ANSWER_LIMIT).await
    };
    match within(ANSWER_LIMIT, ask).await? {
        Reply::Elsewhere(voters) => Ok(voters),
        _ => Ok(vec![other]),
    }
}
