//! `ledgerline cluster init`: the admin's word that these agents are to be a new cluster.

use anyhow::{Result, bail};
use futures_util::future::join_all;
use ledgerline_api::client::ask_agent;
use ledgerline_api::{Reply, Request};
use ledgerline_wire::link::Dialer;
use tokio::time::{Instant, sleep};

use crate::connect::Connect;
use crate::exit::bad_input;

/// What came of one try.
enum Outcome {
    Made,
    /// The agent at this place knows of a cluster.
    Exists(String),
    NotYet(String),
}

pub async fn run(connect: &Connect) -> Result<()> {
    if let Some(agent) = unless_there_is_one(connect).await? {
        eprintln!("nothing was done, since the agent at {agent} has a cluster. `ledgerline cluster status` shows it");
    } else {
        eprintln!("the cluster is made. `ledgerline cluster status` lists its machines");
    }
    Ok(())
}

/// Makes a cluster once all the agents that are named have answered, or names one of them that has a cluster.
pub(super) async fn unless_there_is_one(connect: &Connect) -> Result<Option<String>> {
    let (client, began) = (connect.client()?, Instant::now());
    // Two commands at once then go to the same agent.
    let mut agents = connect.cluster.clone();
    agents.sort();
    loop {
        match try_once(client.dialer(), &agents).await? {
            Outcome::Made => return Ok(None),
            Outcome::Exists(agent) => return Ok(Some(agent)),
            Outcome::NotYet(why) if began.elapsed() >= connect.patience => bail!("no cluster was made, since {why}"),
            Outcome::NotYet(_) => sleep(super::POLL).await,
        }
    }
}

async fn try_once(dialer: &Dialer, agents: &[String]) -> Result<Outcome> {
    let silent = |agent: &str, error| Outcome::NotYet(format!("the agent at {agent} does not answer: {error}"));
    let mut doubt = None;
    for (agent, answer) in
        agents.iter().zip(join_all(agents.iter().map(|it| ask_agent(dialer, it, &Request::Leader))).await)
    {
        match answer {
            Ok(Reply::Elsewhere(voters, _)) if voters.is_empty() => {}
            Ok(_) => return Ok(Outcome::Exists(agent.clone())),
            Err(error) if error.kind() == std::io::ErrorKind::PermissionDenied => return Err(bad_input(error)),
            Err(error) => doubt = Some(silent(agent, error)),
        }
    }
    if let Some(doubt) = doubt {
        return Ok(doubt);
    }
    for agent in agents {
        match ask_agent(dialer, agent, &Request::Found).await {
            Ok(Reply::Done) => return Ok(Outcome::Made),
            Ok(Reply::Refused(why)) => return Err(bad_input(why)),
            Ok(Reply::Later(why)) => return Ok(Outcome::NotYet(why)),
            Ok(_) => {}
            Err(error) => return Ok(silent(agent, error)),
        }
    }
    Err(bad_input("all of these agents have --no-vote: name one that may vote"))
}
