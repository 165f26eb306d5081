//! Making a new cluster, on an admin's word: `cluster init`, or the first start of a folder with `--found`.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;

use futures_util::future::join_all;
use ledgerline_api::client::ask_agent;
use ledgerline_api::options::random;
use ledgerline_api::{Reply, Request};
use ledgerline_files::{about, if_present, sync_parent};
use ledgerline_host::disk::blocking;
use ledgerline_leader::Leader;
use ledgerline_raft::Group;
use ledgerline_registry::Registry;
use ledgerline_stores::Anchor;
use ledgerline_wire::credentials::Role;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::uplink::{ADVICE, COMPLAINT};
use super::{Agent, log, seeds};

/// How long `--found` waits if there is nobody to ask. A cluster that still runs calls its lost machines meanwhile.
const DELAY_ALONE: Duration = Duration::from_secs(1);
/// How often the leader calls the machines that are lost.
const CALL_EVERY: Duration = Duration::from_millis(800);
const RETRY: Duration = Duration::from_millis(100);
/// What an agent says after its name to those that seek the leader, from before it asks the others until it is done.
pub const FOUNDING: &str = " is about to make a cluster";

/// Answers `cluster init`.
pub async fn answer(agent: &Agent, role: &Role) -> Reply {
    if *role != Role::Admin {
        return Reply::Refused("only the admin may make a cluster".into());
    } else if agent.config.no_vote {
        return Reply::Elsewhere(Vec::new(), None);
    }
    found(agent, async || Ok(())).await.map_or_else(Reply::Later, |()| Reply::Done)
}

/// Obeys `--found`, which works once for a folder. The proof is kept in `list`, since it must outlast the folder.
pub async fn found_once(agent: &Agent, list: &Path) {
    let spend = async || {
        let (list, dir) = (list.to_owned(), agent.config.dir.clone());
        blocking(move || enter(&list, &dir).map_err(about(&list))).await.map_err(|error| error.to_string())
    };
    let init = "If a new cluster is wanted, the admin makes it with `ledgerline cluster init`";
    let is_spent = {
        let (list, dir) = (list.to_owned(), agent.config.dir.clone());
        blocking(move || is_entered(&list, &dir).map_err(about(&list))).await
    };
    let tries = async {
        match is_spent {
            Ok(false) => {
                log("founding a cluster, unless an agent of --join knows of one. All of them must answer first")
            }
            Ok(true) => return log(format_args!("--found does nothing, since this folder has had a cluster. {init}")),
            Err(error) => return log(format_args!("--found does nothing: {error}. {init}")),
        }
        if seeds::look_up(agent, &[]).await.0.addresses.is_empty() {
            sleep(DELAY_ALONE).await;
        }
        let note = async || spend().await.map_err(|error| format!("that can't be noted: {error}. {init}"));
        let mut complained = Instant::now();
        while let Err(why) = found(agent, &note).await {
            if complained.elapsed() >= COMPLAINT {
                log(format_args!("no cluster is founded, since {why}"));
                complained = Instant::now();
            }
            sleep(RETRY).await;
        }
    };
    if agent.voters().is_empty() {
        tries.await;
    }
    // A folder that has a cluster from elsewhere, or from an earlier release, has had its turn too.
    drop(agent.memory.subscribe().wait_for(|memory| memory.cluster.is_some()).await);
    let _ = spend().await;
}

fn line_of(dir: &Path) -> Vec<u8> {
    [dir.as_os_str().as_bytes().escape_ascii().to_string().as_bytes(), b"\n"].concat()
}

fn is_entered(list: &Path, dir: &Path) -> io::Result<bool> {
    let (lines, own) = (if_present(fs::read(list))?.unwrap_or_default(), line_of(dir));
    Ok(lines.split_inclusive(|&byte| byte == b'\n').any(|line| line == own))
}

fn enter(list: &Path, dir: &Path) -> io::Result<()> {
    if !is_entered(list, dir)? {
        let mut file = File::options().create(true).append(true).open(list)?;
        file.write_all(&line_of(dir)).and_then(|()| file.sync_all()).and_then(|()| sync_parent(list))?;
    }
    Ok(())
}

/// Makes a cluster unless this machine has one, or says what stands against that. `note` is its last step before.
async fn found(agent: &Agent, note: impl AsyncFnOnce() -> Result<(), String>) -> Result<(), String> {
    if !agent.voters().is_empty() {
        return Ok(());
    }
    // Of two agents that say so before they ask each other, at least one hears it. They then try again at different times.
    sleep(RETRY.mul_f64(f64::from(random::<1>()[0]) / 256.0)).await;
    let _says_so = agent.founding.lock().await;
    let group = agent.group.borrow().clone().ok_or("this machine can't take part in the registry for now")?;
    let (seeds, errors) = seeds::look_up(agent, &[]).await;
    // A name that doesn't resolve yet may hold the cluster.
    errors.first().map_or(Ok(()), |error| Err(format!("an agent of --join can't be found: {error}")))?;
    let callers = group.contacts().into_iter().map(|caller| objection(agent, caller, false));
    let asked = seeds.addresses.iter().map(|&seed| objection(agent, seed, true)).chain(callers);
    join_all(asked).await.into_iter().flatten().next().map_or(Ok(()), Err)?;
    if let Some(place) = &agent.config.anchor
        && !Anchor::read(place).await.map_err(|error| error.to_string())?.1.is_empty()
    {
        return Err(format!("the anchor {place} knows of one. To start anew, name another"));
    }
    note().await?;
    group.found().await.map_err(|error| error.to_string())?;
    if agent.voters().is_empty() { Err("another cluster has called this machine".into()) } else { Ok(()) }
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

/// The agent is asked, and not only its member of the registry, which is empty on a machine that has never voted.
async fn objection(agent: &Agent, other: SocketAddr, must_answer: bool) -> Option<String> {
    match ask_agent(&agent.dialer, &other.to_string(), &Request::Leader).await {
        Ok(Reply::Elsewhere(voters, waits)) if voters.is_empty() => {
            // An address of --join may be this agent's own.
            let is_another = |it: &&str| it.strip_suffix(FOUNDING).is_some_and(|name| name != agent.config.name);
            waits.as_deref().filter(is_another).map(String::from)
        }
        Ok(_) => Some(format!("the agent at {other} knows of one. {ADVICE}")),
        Err(error) => must_answer.then(|| format!("the agent at {other} does not answer: {error}")),
    }
}
