//! One member's life: it waits to belong to a group, surveys the others, runs Raft, catches up, and reports.

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ledgerline_wire::link::Link;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{StreamAppendResult, VoteRequest};
use openraft::{Instant, RaftMetrics, SnapshotPolicy};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::disk::{Change, Disk};
use crate::machine::Replica;
use crate::network::{Network, REQUEST_LIMIT, Request, Rpc};
use crate::survey::{Floor, RETRY, Trust, survey};
use crate::{Address, Config, LogId, Machine, Snapshot, Status, Types, Vote, voters};

/// After this long without word from its leader or its majority, a member says that it knows no leader.
const OUT_OF_TOUCH: Duration = Duration::from_secs(4);

pub(crate) type Raft<M> = openraft::Raft<Types, Replica<M>>;
type Failure = Box<dyn Error + Send + Sync>;

pub(crate) struct Local<M: Machine> {
    pub config: Config,
    pub disk: Disk,
    pub replica: Replica<M>,
    pub network: Network,
    /// Set once the survey is over.
    pub raft: OnceLock<Raft<M>>,
    pub status: watch::Sender<Status>,
    /// The log that a candidate must have, until this member has it too.
    floor: Mutex<Option<LogId>>,
    /// The members that have called. An empty or old disk may know of none of them.
    callers: Mutex<BTreeSet<SocketAddr>>,
    joined: Notify,
    founder: AtomicBool,
}

fn settings() -> openraft::Config {
    openraft::Config {
        heartbeat_interval: 150,
        // A follower waits for the maximum, which is the leader's lease, and then for a time in this range.
        election_timeout_min: 800,
        election_timeout_max: 1200,
        enable_pre_vote: Some(true),
        // Both would let a member stand before it has caught up.
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        backoff: Some("50ms 100ms ...400ms".into()),
        install_snapshot_timeout: 600_000,
        max_payload_entries: 64,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(2000),
        max_in_snapshot_log_to_keep: 200,
        ..Default::default()
    }
}

impl<M: Machine> Local<M> {
    pub fn new(mut config: Config, disk: Disk) -> Self {
        config.seeds.retain(|&seed| seed != config.address);
        Self {
            replica: Replica::new(disk.clone()),
            network: Network::new(config.address, config.dialer.clone(), disk.clone()),
            raft: OnceLock::new(),
            status: watch::Sender::default(),
            floor: Mutex::default(),
            callers: Mutex::default(),
            joined: Notify::new(),
            founder: AtomicBool::new(false),
            config,
            disk,
        }
    }

    /// Makes this member the founder of a new group, unless it has joined another meanwhile.
    pub fn found(&self, group: u64) -> bool {
        let founder = self.disk.join(group);
        self.founder.fetch_or(founder, Ordering::SeqCst);
        self.joined.notify_one();
        founder
    }

    /// Runs until something fails.
    pub async fn run(&self) -> Result<(), Failure> {
        if self.disk.group().is_none() {
            self.joined.notified().await;
        }
        let founder = self.founder.load(Ordering::SeqCst);
        if !founder {
            self.disk.rewrite().await?;
            self.adopt(self.survey().await).await?;
        }
        let (id, settings) = (self.config.id, Arc::new(settings().validate()?));
        let raft = Raft::new(id, settings, self.network.clone(), self.disk.clone(), self.replica.clone()).await?;
        let raft = self.raft.get_or_init(|| raft);
        if founder {
            raft.initialize(BTreeMap::from([(id, Address(self.config.address))])).await?;
        }
        tokio::try_join!(self.catch_up(raft, founder), self.report(raft))?;
        Ok(())
    }

    async fn survey(&self) -> Floor {
        let contacts = || self.config.seeds.iter().copied().chain(self.callers.lock().clone()).collect();
        survey(&self.network, self.disk.standing(self.config.id), contacts).await
    }

    async fn adopt(&self, floor: Floor) -> io::Result<()> {
        *self.floor.lock() = floor.last;
        let own = self.disk.standing(self.config.id).vote.map(|vote| vote.leader_id);
        match floor.vote.filter(|vote| Some(vote.leader_id) > own) {
            // Uncommitted, because the vote may be for this member, which must not take itself for that leader.
            Some(vote) => self.disk.commit(Change::Vote(Vote { committed: false, ..vote })).await,
            None => Ok(()),
        }
    }

    async fn catch_up(&self, raft: &Raft<M>, founder: bool) -> Result<(), Failure> {
        let reached = async {
            while self.disk.standing(self.config.id).last < *self.floor.lock() {
                tokio::time::sleep(RETRY / 10).await;
            }
        };
        // The floor may be an entry that never committed, on a machine that has since died. Any survey's floor is safe.
        let lower = async {
            loop {
                tokio::time::sleep(10 * RETRY).await;
                let last = self.survey().await.last;
                let mut floor = self.floor.lock();
                *floor = last.min(*floor);
            }
        };
        tokio::select! { () = reached => {}, () = lower => {} }
        let standing = self.disk.standing(self.config.id);
        if standing.trust != Trust::Proven {
            self.disk.commit(Change::Trust).await?;
        }
        *self.floor.lock() = None;
        self.status.send_modify(|status| status.caught_up = true);
        raft.runtime_config().elect(true);
        if founder || standing.membership.is_some_and(|membership| membership.voter_ids().eq([self.config.id])) {
            // With nobody to wait for, an election time-out would only delay the start.
            raft.trigger().elect(false).await?;
        }
        Ok(())
    }

    async fn report(&self, raft: &Raft<M>) -> Result<(), Failure> {
        let mut metrics = raft.metrics();
        loop {
            let now = metrics.borrow_watched().clone();
            now.running_state.clone()?;
            self.status.send_if_modified(|status| {
                let new = Status { caught_up: status.caught_up, ..describe(&now) };
                std::mem::replace(status, new) != *status
            });
            // Silence changes the status too.
            if let Ok(changed) = tokio::time::timeout(OUT_OF_TOUCH / 8, metrics.changed()).await {
                metrics.borrow_watched().running_state.clone()?;
                changed?;
            }
        }
    }

    pub async fn serve(&self, mut link: Link) -> io::Result<()> {
        loop {
            match link.recv(REQUEST_LIMIT).await? {
                Request::Survey { from } => {
                    self.callers.lock().insert(from);
                    link.send(&Some(self.disk.standing(self.config.id))).await?;
                }
                Request::Raft { from, to, group, rpc } => {
                    if to != self.config.id || !self.disk.join(group) {
                        return Err(io::Error::other("the request is for another member, or another group"));
                    }
                    self.callers.lock().insert(from);
                    self.joined.notify_one();
                    self.answer(*rpc, &mut link).await?;
                }
            }
        }
    }

    async fn answer(&self, rpc: Rpc, link: &mut Link) -> io::Result<()> {
        let worthy = |candidate: &VoteRequest<Types>| candidate.last_log_id >= *self.floor.lock();
        let Some(raft) = self.raft.get() else { return link.send(&None::<()>).await };
        match rpc {
            Rpc::Append(rpc) => {
                let reply = raft.append_entries(rpc).await.ok();
                link.send(&reply.map(|reply| -> StreamAppendResult<Types> { reply.map_err(Into::into) })).await
            }
            Rpc::Snapshot(vote, meta, snapshot) => {
                link.send(&raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await.ok()).await
            }
            Rpc::Vote(rpc) if worthy(&rpc) => link.send(&raft.vote(rpc).await.ok()).await,
            Rpc::PreVote(rpc) if worthy(&rpc) => link.send(&raft.pre_vote(rpc).await.ok()).await,
            Rpc::Transfer(rpc) if self.status.borrow().caught_up => {
                link.send(&raft.handle_transfer_leader(rpc).await.ok()).await
            }
            Rpc::Vote(_) | Rpc::PreVote(_) | Rpc::Transfer(_) => link.send(&None::<()>).await,
        }
    }
}

fn describe(metrics: &RaftMetrics<Types>) -> Status {
    let voters = voters(&metrics.membership_config);
    let elected = metrics.state.is_leader();
    let heard = if elected { metrics.last_quorum_acked } else { metrics.last_leader_contact };
    let in_touch = (elected && voters.len() == 1) || heard.is_some_and(|at| at.elapsed() < OUT_OF_TOUCH);
    let leader = voters.iter().copied().find(|voter| in_touch && Some(voter.id) == metrics.current_leader);
    let applied_own_entry = metrics.last_applied.is_some_and(|id| id.leader_id == metrics.vote.leader_id);
    let leading = elected && leader.is_some() && applied_own_entry;
    Status { leader, term: metrics.current_term, leading, voters, ..Status::default() }
}
