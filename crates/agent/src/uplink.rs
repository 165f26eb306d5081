//! An agent's session with the leader, whoever that is.
//!
//! Without a leader the machine's nodes go on computing. The next leader hears of them in the inventory, and kills
//! those that have been replaced meanwhile.

use std::collections::HashSet;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::future::join_all;
use ledgerline_api::client::{REVIEW_EVERY, Search, resolve};
use ledgerline_blobs::Disk;
use ledgerline_host::disk::{self, blocking};
use ledgerline_raft::Group;
use ledgerline_registry::Registry;
use ledgerline_registry::session::{self, Down, FRAME_BYTES, HEARTBEAT, Hello, Up, Verdict};
use ledgerline_wire::confirmation::Confirmation;
use ledgerline_wire::link::Service;
use ledgerline_wire::starvation;
use tokio::sync::{Notify, mpsc};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::runs::Runs;
use super::{Agent, Memory, executable, log, room};

pub const MEMORY_FILE: &str = "cluster";
/// How long a leader has to answer a hello.
const WELCOME_LIMIT: Duration = Duration::from_secs(5);
/// How often the machine's files are listed, which is how the leader learns of lost and unwanted ones.
const INVENTORY: Duration = Duration::from_secs(30);
/// How often a machine that has no leader says so.
pub const COMPLAINT: Duration = REVIEW_EVERY;
pub const ADVICE: &str = "If the disks of all that cluster's voters are gone, get the results with `ledgerline \
                          cluster salvage`. Then start anew: stop all agents, empty every agent's --dir, and only then \
                          start them again and give `ledgerline cluster init`";

/// Stays in session until the machine leaves the cluster or is refused.
pub async fn keep(agent: &Arc<Agent>, runs: &Arc<Runs>) -> Result<()> {
    let mut found = None;
    loop {
        let leader = match found.take() {
            Some(leader) => leader,
            None => find_leader(agent).await,
        };
        let cluster = agent.memory.borrow().cluster;
        let (confirmed, revocations) = (agent.witness.known(), agent.kept_revocations.get());
        let hello = Hello { profile: agent.profile.clone(), cluster, confirmed, revocations };
        let greet = async {
            let mut link = agent.dialer.dial(leader, Service::Agent).await?;
            io::Result::Ok((link.call(&hello, FRAME_BYTES, WELCOME_LIMIT).await?, link))
        };
        let ended = match greet.await {
            Ok((Verdict::Refused(why), _)) => bail!(why),
            Ok((Verdict::Dismissed, _)) => {
                log("this machine has left the cluster");
                return Ok(());
            }
            Ok((Verdict::Welcome { cluster }, link)) => {
                remember(agent, |memory| memory.cluster = Some(cluster));
                agent.cant_lead.send_replace(None);
                if agent.config.trust_disk {
                    let agent = agent.clone();
                    tokio::task::spawn_blocking(move || agent.trust.spend());
                }
                log(format_args!("in session with the leader at {leader}"));
                let ended = converse(agent, runs, link).await;
                runs.disconnect();
                ended
            }
            Err(error) => Err(error),
        };
        match ended {
            Ok(other) => found = Some(other),
            Err(error) => {
                log(format_args!("no session with the leader at {leader}: {error}"));
                sleep(Duration::from_millis(50)).await;
            }
        }
    }
}

async fn find_leader(agent: &Arc<Agent>) -> SocketAddr {
    // If a client has stopped the registry, a restart must not undo that.
    let keep_evidence = || bear_witness(agent, agent.group.borrow().as_ref().and_then(Group::witnessed));
    keep_evidence();
    let mut introductions = JoinSet::new();
    let mut review = |search: &Search| {
        log(format_args!("still looking for the leader: {}", search.trouble));
        keep_evidence();
        let Memory { cluster, voters } = agent.memory.borrow().clone();
        if cluster.is_some() {
            // Silence proves nothing about a disk. It is far more often a switch or a power cut.
            let are_gone = !voters.is_empty() && voters.iter().all(|voter| search.empty.contains(voter));
            let advice = if are_gone { ADVICE } else { "Keep the folder: the cluster goes on once they have a leader" };
            log(format_args!("this machine's folder belongs to a cluster with the voters {voters:?}. {advice}"));
        } else if let Some(group) = agent.group.borrow().clone().filter(|_| !search.known.is_empty()) {
            while introductions.try_join_next().is_some() {}
            introductions.spawn(introduce(group, agent.config.join.clone(), search.known.clone()));
        }
        agent.seeds()
    };
    loop {
        match Search::new(agent.dialer.clone(), agent.seeds()).leader_with(&mut review).await {
            Ok((leader, _)) => return leader,
            Err(error) => log(error),
        }
        sleep(COMPLAINT).await;
    }
}

/// Tells the `voters` of a cluster that has no leader where this empty machine is. It may be one whose vote they need,
/// at a new address.
async fn introduce(group: Group<Registry>, seeds: Vec<String>, voters: HashSet<SocketAddr>) {
    let joined = join_all(seeds.iter().map(|seed| resolve(seed))).await.into_iter().flatten().flatten();
    join_all(joined.chain(voters).map(|other| group.call_on(other))).await;
}

/// Obeys the leader until the link breaks, or until it is quiet and a leader answers elsewhere, whose address is
/// returned. So the agent leaves a slow leader only once it has found another.
async fn converse(agent: &Arc<Agent>, runs: &Arc<Runs>, link: ledgerline_wire::link::Link) -> io::Result<SocketAddr> {
    let (protocol, (mut from, to)) = (link.protocol(), tokio::io::split(link));
    let (up, queue) = mpsc::unbounded_channel();
    let heard = Notify::new();
    let obey = async {
        runs.connect(up.clone(), agent.files().await).await;
        let mut has_list = false;
        loop {
            for message in session::hear(&mut from).await? {
                has_list |= matches!(message, Down::Revoked(_));
                obey(agent, runs, &up, message).await;
            }
            if has_list {
                agent.revoked.renew();
            }
            heard.notify_one();
        }
    };
    let watch = async {
        loop {
            tokio::select! {
                biased;
                () = heard.notified() => {}
                leader = async { starvation::sleep(HEARTBEAT * 3).await; find_leader(agent).await } => return leader,
            }
        }
    };
    let list = async {
        loop {
            sleep(HEARTBEAT).await;
            let _ = timeout(INVENTORY, agent.store.missed()).await;
            let _ = up.send(Up::Files(agent.files().await));
        }
    };
    let measure = async {
        let mut told = None;
        loop {
            let is_news = |disk: &Disk| told.is_none_or(|told: u64| told.abs_diff(disk.free) > told / 16);
            if let Some(disk) = agent.disk().await.ok().filter(is_news) {
                told = Some(disk.free);
                let _ = up.send(Up::Room(disk));
            }
            sleep(room::CHECK_EVERY).await;
        }
    };
    let complain = async {
        loop {
            agent.slow_sync.notified().await;
            let _ = up.send(Up::SlowSync);
        }
    };
    let mut told = 1;
    let news = || Some(starvation::stretch()).filter(|&now| std::mem::replace(&mut told, now) != now).map(Up::Starved);
    tokio::select! {
        broken = session::speak(protocol, to, queue, news) => Err(broken.expect_err("this function holds a sender")),
        broken = obey => broken,
        leader = watch => Ok(leader),
        never = agent.notice.tell(&up) => never,
        never = list => never,
        never = measure => never,
        never = runs.tell_footprints(&up) => never,
        never = complain => never,
    }
}

async fn obey(agent: &Arc<Agent>, runs: &Arc<Runs>, up: &mpsc::UnboundedSender<Up>, message: Down) {
    match message {
        Down::Voters(voters) => {
            // A former voter follows them, to drop what they erase.
            agent.group.borrow().iter().for_each(|group| group.hint(&voters));
            remember(agent, |memory| memory.voters = voters);
        }
        Down::Confirmed(confirmed) => {
            agent.group.borrow().iter().for_each(|group| _ = group.witness(confirmed));
            bear_witness(agent, Some(confirmed));
            agent.trust.hear(confirmed);
        }
        Down::Open(run, opening) => runs.open(run, opening),
        Down::Command(run, command) => runs.obey(run, &command),
        Down::Close(run, keep) => runs.close(run, keep),
        Down::Recall(run) => runs.recall(run).await,
        // This is done before the next message, which may ask for one of these files again.
        Down::Delete(blobs) => {
            let (store, others) = (agent.store.clone(), blobs.into_iter().filter(|&blob| !executable::is(blob)));
            for error in blocking(move || store.remove_all(others)).await {
                log(format_args!("can't delete a file: {error}"));
            }
        }
        Down::Ask(number, ask) => runs.answer(ask, up.clone(), number),
        Down::Revoked(revoked) => agent.revoked.set(revoked),
        Down::Revocations(list) => agent.kept_revocations.set(list),
        Down::Released => agent.notice.released.notify_one(),
    }
}

fn bear_witness(agent: &Arc<Agent>, confirmed: Option<Confirmation>) {
    if confirmed.is_some_and(|it| agent.witness.hear(it)) {
        let agent = agent.clone();
        tokio::task::spawn_blocking(move || agent.witness.store());
    }
}

/// Changes what the machine remembers of its cluster, and stores it in the background. If that fails, the agent only
/// takes longer to find the leader after a restart.
fn remember(agent: &Arc<Agent>, change: impl FnOnce(&mut Memory)) {
    static WRITING: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    let changed = agent.memory.send_if_modified(|memory| {
        let before = memory.clone();
        change(memory);
        *memory != before
    });
    if changed {
        let agent = agent.clone();
        tokio::task::spawn_blocking(move || {
            let _writing = WRITING.lock();
            let memory = agent.memory.borrow().clone();
            let _ = disk::store(&agent.config.dir.join(MEMORY_FILE), &memory).inspect_err(|error| log(error));
        });
    }
}
