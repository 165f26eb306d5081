//! The agents that this machine's member of the registry waits for, if its disk may be old.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use ledgerline_api::client::resolve;
use ledgerline_raft::{Group, Seeds};
use ledgerline_registry::Registry;
use tokio::sync::watch;
use tokio::time::sleep;

use super::Agent;

const LOOK_UP_EVERY: Duration = Duration::from_secs(1);

/// The agents of `--join` and the stored `voters`, and why some names have no address.
pub async fn look_up(agent: &Agent, voters: &[SocketAddr]) -> (Seeds, Vec<io::Error>) {
    let (own, mut seeds, mut errors) = (agent.profile.address, Seeds::default(), Vec::new());
    // A sole voter's stored address is left out: it is this machine's own, and may have changed.
    if voters.len() > 1 {
        seeds.addresses.extend(voters.iter().filter(|&&voter| voter != own));
    }
    for name in &agent.config.join {
        match resolve(name).await {
            Ok(found) if found.contains(&own) => {}
            Ok(found) => seeds.addresses.extend(found.iter().min_by_key(|seed| seed.is_ipv4() != own.is_ipv4())),
            Err(error) => {
                seeds.unresolved.push(name.clone());
                errors.push(error);
            }
        }
    }
    (seeds, errors)
}

/// Looks the seeds up again whenever the member has no leader, until every name has an address.
pub async fn follow(agent: &Agent, group: &Group<Registry>, voters: &[SocketAddr], seeds: watch::Sender<Seeds>) {
    while !seeds.borrow().unresolved.is_empty() {
        sleep(LOOK_UP_EVERY).await;
        drop(group.status().wait_for(|status| status.leader.is_none()).await);
        seeds.send_replace(look_up(agent, voters).await.0);
    }
}
