//! Making a new cluster, as soon as neither this machine nor any agent of `--join` knows of one.
//!
//! An agent that knows of one may be about to be emptied too, so they are asked for as long as this machine has none.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::join_all;
use ledgerline_api::{REPLY_BYTES, Reply, Request};
use ledgerline_raft::Group;
use ledgerline_registry::Registry;
use ledgerline_wire::link::{Service, within};
use tokio::time::{Instant, sleep};

use super::uplink::{ADVICE, COMPLAINT};
use super::{Agent, log};

/// How long to wait if there is nobody to ask. If this disk was wiped, a cluster that still runs can enrol it meanwhile.
const DELAY_ALONE: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(100);
const ANSWER_LIMIT: Duration = Duration::from_secs(3);

/// Returns once this machine belongs to a cluster, new or old.
pub async fn found(agent: &Agent, group: &Group<Registry>, seeds: &[SocketAddr]) -> io::Result<()> {
    log("founding a cluster, unless an agent of --join knows of one. All of them must answer first");
    sleep(if seeds.is_empty() { DELAY_ALONE } else { Duration::ZERO }).await;
    let tries = async {
        let mut complained = Instant::now();
        while agent.voters().is_empty() {
            match join_all(seeds.iter().map(|&seed| objection(agent, seed))).await.into_iter().flatten().next() {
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

/// The agent is asked, and not only its member of the registry, which is empty on a machine that has never voted.
async fn objection(agent: &Agent, seed: SocketAddr) -> Option<String> {
    let ask = async {
        agent.dialer.dial(seed, Service::Client).await?.call(&Request::Leader, REPLY_BYTES, ANSWER_LIMIT).await
    };
    match within(ANSWER_LIMIT, ask).await {
        Ok(Reply::Elsewhere(voters)) if voters.is_empty() => None,
        Ok(_) => Some(format!("the agent at {seed} knows of one. {ADVICE}")),
        Err(error) => Some(format!("the agent at {seed} does not answer: {error}")),
    }
}
