//! One member: it checks that its disk is up to date, runs Raft, answers the others, and reports its status.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::future::join_all;
use ledgerline_wire::confirmation::Confirmation;
use ledgerline_wire::link::Link;
use ledgerline_wire::starvation::stretch;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ClientWriteError, RaftError};
use openraft::raft::StreamAppendResult;
use openraft::{Instant, RaftMetrics, ReadPolicy, SnapshotPolicy};
use serde::Serialize;
use tokio::sync::{Mutex, watch};
use tokio::time::{sleep, timeout};

use crate::disk::{Disk, Summary, Trust, random_id};
use crate::log::Log;
use crate::machine::Replica;
use crate::network::{MESSAGE_LIMIT, Network, Refusal, Request, Rpc};
use crate::recovery::{Answers, RETRY, Recovery};
use crate::{Config, Encoded, Error, Machine, Member, RaftId, Snapshot, Status, Types};

/// After this long without word from its leader or its majority, a member says that it knows no leader.
const OUT_OF_TOUCH: Duration = Duration::from_secs(4);
/// How long a request waits for a majority that is out of touch.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const CHOKED: &str = "it led, and its large packets did not reach the voters. Check the MTU of its link";

pub(crate) type Raft<M> = openraft::Raft<Types, Replica<M>>;
type Failure = Box<dyn std::error::Error + Send + Sync>;

pub(crate) struct Local<M: Machine> {
    pub config: Config,
    pub disk: Disk,
    pub network: Network,
    /// `None` while the disk recovers.
    pub running: watch::Sender<Option<(Raft<M>, Replica<M>)>>,
    pub status: watch::Sender<Status>,
    pub changing_voters: Mutex<()>,
}

/// What a member stops Raft for.
enum Next {
    Copy(RaftId, Box<Answers>),
    Empty,
    GiveWay,
    Retire,
}

fn settings() -> openraft::Config {
    openraft::Config {
        heartbeat_interval: 150,
        // A follower waits for the maximum, which is the leader's lease, and then for a time in this range.
        election_timeout_min: 800,
        election_timeout_max: 1200,
        enable_pre_vote: Some(true),
        // A member that restarts must not go on as the leader that it was: it may have lost entries that it had sent.
        enable_leader_restore: Some(false),
        // A member that recovers without the leader can hold less than it once acknowledged.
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
    pub fn new(config: Config, disk: Disk) -> Self {
        let own = Member { id: config.id, address: config.address };
        let network = Network::new(own, config.dialer.clone(), disk.clone());
        network.hint(&config.hints);
        config.confirmed.into_iter().for_each(|confirmed| network.witness(confirmed));
        Self {
            network,
            running: watch::Sender::new(None),
            status: watch::Sender::default(),
            changing_voters: Mutex::default(),
            config,
            disk,
        }
    }

    /// Runs until something fails.
    pub async fn run(&self) -> Result<Infallible, Failure> {
        tokio::select! {
            biased;
            () = self.network.until_rival() => self.stop_raft().await?,
            failed = self.take_part() => return failed,
        }
        std::future::pending().await
    }

    async fn stop_raft(&self) -> Result<(), Failure> {
        let running = self.running.send_replace(None);
        self.status.send_replace(Status::default());
        if let Some((raft, _)) = running {
            raft.shutdown().await?;
        }
        Ok(())
    }

    async fn take_part(&self) -> Result<Infallible, Failure> {
        let recovery =
            Recovery { config: &self.config, disk: &self.disk, network: &self.network, status: &self.status };
        match self.disk.summary().trust {
            Trust::Proven => self.disk.rewrite().await?,
            _ => recovery.prove_disk().await?,
        }
        loop {
            let raft = self.start().await?;
            let erased = self.running.borrow().as_ref().expect("it has just started").1.erased();
            let next = tokio::select! {
                failed = self.report(&raft) => return failed,
                () = self.until_choked(&raft) => Next::Retire,
                never = crate::compaction::keep_short(&raft, &self.disk, &self.config.dir, erased) => never,
                never = self.keep_links() => never,
                never = self.replace_lost_disks(&raft) => never,
                (id, answers) = recovery.until_needed() => Next::Copy(id, answers.into()),
                (id, answers) = recovery.until_outdated(self.status.subscribe()) => Next::Copy(id, answers.into()),
                () = recovery.until_forsaken() => Next::Empty,
                () = self.network.until_outranked() => Next::GiveWay,
                never = self.answer_to_evidence(&raft) => never,
            };
            self.stop_raft().await?;
            match next {
                Next::Copy(id, answers) => _ = recovery.restore(id, &answers).await?,
                Next::Empty => self.disk.restore(random_id()?, Log::default()).await?,
                Next::GiveWay => recovery.give_way().await?,
                Next::Retire => return Err(CHOKED.into()),
            }
        }
    }

    /// A leader that lacks confirmed work shows that the group has gone back, so that no log without it may go on. If the
    /// admin has given that work up, it commits later work instead, after which nobody misses it.
    async fn answer_to_evidence(&self, raft: &Raft<M>) -> ! {
        let (mut status, mut evidence) = (self.status.subscribe(), self.network.evidence.subscribe());
        loop {
            drop(status.wait_for(|status| status.leading).await);
            let given_up = evidence.borrow_and_update().given_up;
            let owed = self.network.owed();
            if self.disk.lineage().lacks(owed) {
                if let (Some(owed), Ok(())) = (owed, self.confirm_lead(raft).await)
                    && self.disk.lineage().lacks(Some(owed))
                {
                    self.network.witness(Confirmation { by: (0, 0), ..owed });
                }
            } else if self.disk.lineage().lacks(given_up) {
                drop(self.write(raft.client_write(Encoded::default())).await);
            } else {
                drop(evidence.changed().await);
                continue;
            }
            sleep(RETRY).await;
        }
    }

    /// Its Raft, unless the log lacks confirmed work, and does not yet say that this is given up.
    pub fn sound_raft(&self) -> Result<Raft<M>, Error> {
        let (raft, group) = (self.raft()?, self.disk.group());
        let confirmed = self.network.evidence.borrow().confirmed.filter(|it| Some(it.group) == group);
        if self.disk.lineage().lacks(confirmed) { Err(self.not_leader()) } else { Ok(raft) }
    }

    /// Dials the other voters ahead of an election. By then every agent is dialling them too.
    async fn keep_links(&self) -> ! {
        let mut status = self.status.subscribe();
        loop {
            drop(status.wait_for(|status| status.caught_up).await);
            let voters = status.borrow().voters.clone();
            join_all(voters.iter().filter(|it| it.id != self.config.id).map(|it| self.network.keep_link(it))).await;
            sleep(OUT_OF_TOUCH).await;
        }
    }

    /// Returns if this member leads and commits nothing, because its heartbeats arrive and its entries don't.
    async fn until_choked(&self, raft: &Raft<M>) {
        let (mut logged, mut strikes) = (None, 0);
        while strikes < 2 {
            sleep(OUT_OF_TOUCH / 2).await;
            let (metrics, status) = (raft.metrics().borrow_watched().clone(), self.status.borrow().clone());
            let is_stuck =
                metrics.last_applied.map(|id| id.index) < std::mem::replace(&mut logged, metrics.last_log_index);
            // Of two voters, neither can lead without the other.
            if !is_stuck || !status.leading || status.voters.len() < 3 {
                strikes = 0;
                continue;
            }
            let others = status.voters.iter().filter(|voter| voter.id != self.config.id);
            let reached = join_all(others.map(|voter| self.network.carries_to(voter))).await;
            let has_majority = 2 * (1 + reached.into_iter().filter(|&it| it).count()) > status.voters.len();
            strikes = if has_majority || !self.status.borrow().leading { 0 } else { strikes + 1 };
        }
    }

    async fn start(&self) -> Result<Raft<M>, Failure> {
        let (own, replica) = (self.disk.summary(), Replica::new(self.disk.clone()));
        let settings = Arc::new(settings().validate()?);
        let raft = Raft::new(own.id, settings, self.network.clone(), self.disk.clone(), replica.clone()).await?;
        self.running.send_replace(Some((raft.clone(), replica)));
        if own.membership.is_some_and(|membership| membership.voter_ids().eq([own.id])) {
            // With nobody to wait for, an election time-out would only delay the start.
            raft.trigger().elect(false).await?;
        }
        Ok(raft)
    }

    /// Starts the group that this member's empty disk has just joined, with this member alone.
    pub async fn found(&self) -> io::Result<()> {
        drop(self.running.subscribe().wait_for(Option::is_some).await);
        let own = Member { id: self.config.id, address: self.config.address };
        let raft = self.raft().map_err(io::Error::other)?;
        raft.initialize(BTreeMap::from([(self.disk.id(), own)])).await.map_err(io::Error::other)
    }

    pub fn raft(&self) -> Result<Raft<M>, Error> {
        if let Some(why) = &self.status.borrow().stopped {
            return Err(stopped(why));
        }
        self.running.borrow().as_ref().map(|(raft, _)| raft.clone()).ok_or(Error::NotLeader(None))
    }

    /// Returns once a majority has confirmed that this member leads, and it has applied all that was committed.
    pub async fn confirm_lead(&self, raft: &Raft<M>) -> Result<(), Error> {
        loop {
            match self.while_leading(raft.ensure_linearizable(ReadPolicy::ReadIndex)).await? {
                Ok(_) => return Ok(()),
                Err(RaftError::Fatal(fatal)) => return Err(stopped(fatal)),
                Err(error) if error.forward_to_leader().is_some() => return Err(self.not_leader()),
                // openraft waits only for a second. One slow round is no reason to step down.
                _ if self.status.borrow().leading => sleep(RETRY).await,
                _ => return Err(Error::Unknown),
            }
        }
    }

    pub async fn write<T>(
        &self,
        write: impl Future<Output = Result<T, RaftError<Types, ClientWriteError<Types>>>>,
    ) -> Result<T, Error> {
        self.while_leading(write).await?.map_err(|error| match error {
            RaftError::Fatal(fatal) => stopped(fatal),
            RaftError::APIError(ClientWriteError::ForwardToLeader(_)) => self.not_leader(),
            // An entry that was discarded here may still commit through another member.
            RaftError::APIError(_) => Error::Unknown,
        })
    }

    /// A majority that answers heartbeats is waited for however long its syncs take, as they may behind a large save.
    async fn while_leading<T>(&self, request: impl Future<Output = T>) -> Result<T, Error> {
        let given_up = async {
            sleep(REQUEST_TIMEOUT).await;
            drop(self.status.subscribe().wait_for(|status| !status.leading).await);
        };
        tokio::select! {
            outcome = request => Ok(outcome),
            () = given_up => Err(Error::Unknown),
        }
    }

    fn not_leader(&self) -> Error {
        Error::NotLeader(self.status.borrow().leader.filter(|leader| leader.id != self.config.id))
    }

    async fn report(&self, raft: &Raft<M>) -> Result<Infallible, Failure> {
        let (mut metrics, mut vote, mut voted) = (raft.metrics(), None, tokio::time::Instant::now());
        let mut elects = true;
        loop {
            let now = metrics.borrow_watched().clone();
            now.running_state.clone()?;
            if vote.replace(now.vote) != Some(now.vote) {
                voted = tokio::time::Instant::now();
            }
            // openraft's time-outs are fixed, so a starved member holds its elections back.
            let quiet = now.last_leader_contact.map_or(Duration::MAX, |at| at.elapsed()).min(voted.elapsed());
            let may_elect = quiet >= OUT_OF_TOUCH / 2 * (stretch() - 1);
            // The call wakes Raft, whose metrics then change.
            if std::mem::replace(&mut elects, may_elect) != may_elect {
                raft.runtime_config().elect(may_elect);
            }
            let new = self.describe(&now);
            self.network.stands_in.fetch_and(new.leader.is_none(), Ordering::Relaxed);
            self.status.send_if_modified(|status| std::mem::replace(status, new) != *status);
            // Silence changes the status too.
            if let Ok(changed) = timeout(OUT_OF_TOUCH / 8, metrics.changed()).await {
                metrics.borrow_watched().running_state.clone()?;
                changed?;
            }
        }
    }

    fn describe(&self, metrics: &RaftMetrics<Types>) -> Status {
        let membership = &metrics.membership_config;
        let mut electorates: Vec<BTreeMap<_, Member>> = Vec::new();
        for stored in [&metrics.committed_membership_config, membership] {
            let member = |id: &_| Some((*id, *stored.get_node(id)?));
            electorates.extend(stored.get_joint_config().iter().map(|ids| ids.iter().filter_map(member).collect()));
        }
        electorates.dedup();
        let by_id: BTreeMap<_, _> = electorates.iter().flat_map(BTreeMap::clone).collect();
        let elected = metrics.state.is_leader();
        let heard = if elected { metrics.last_quorum_acked } else { metrics.last_leader_contact };
        let in_touch = (elected && by_id.len() == 1) || heard.is_some_and(|at| at.elapsed() < OUT_OF_TOUCH * stretch());
        let leader = metrics.current_leader.filter(|_| in_touch).and_then(|id| by_id.get(&id).copied());
        let applied_own_entry = metrics.last_applied.is_some_and(|id| id.leader_id == metrics.vote.leader_id);
        let absent = by_id.iter().filter(|&(&id, _)| elected && id != metrics.id && self.network.refusal(id).is_some());
        Status {
            leader,
            term: metrics.current_term,
            leading: elected && leader.is_some() && applied_own_entry,
            voters: Vec::from_iter(BTreeSet::from_iter(by_id.values().copied())),
            electorates: electorates.iter().map(|voters| voters.values().map(|voter| voter.id).collect()).collect(),
            absent: absent.map(|(_, member)| member.id).collect(),
            caught_up: membership.voter_ids().any(|id| id == metrics.id) && membership.get_joint_config().len() == 1,
            waits: None,
            stopped: None,
        }
    }

    pub async fn serve(&self, mut link: Link) -> io::Result<()> {
        loop {
            let (caller, lineage, evidence, request): (Member, _, _, _) = link.recv(MESSAGE_LIMIT).await?;
            if self.status.borrow().stopped.is_some() {
                return Ok(());
            }
            self.network.called_by(caller);
            let is_kin = self.network.compare(&lineage, evidence);
            match request {
                Request::Probe(_) => reply(&mut link, Some(())).await?,
                Request::Summary => {
                    let summary = Summary { has_admins_word: self.config.has_admins_word(), ..self.network.summary() };
                    reply(&mut link, Some(summary)).await?
                }
                Request::Log => reply(&mut link, Some(self.disk.log())).await?,
                Request::Raft { machine, group, .. } if machine != self.config.id || !self.disk.join(group) => {
                    return Err(io::Error::other("the request is for another machine, or another group"));
                }
                Request::Raft { .. } if !is_kin => reply(&mut link, None::<()>).await?,
                Request::Raft { id, rpc, .. } => {
                    self.network.called.notify_one();
                    match self.raft() {
                        _ if id != self.disk.id() => {
                            self.network.called_by_former_id.notify_one();
                            link.send(&Err::<(), _>(Refusal::OtherDisk)).await?;
                        }
                        Ok(raft) if *raft.node_id() == id => answer(&raft, *rpc, &mut link).await?,
                        _ => reply(&mut link, None::<()>).await?,
                    }
                }
            }
        }
    }
}

async fn answer<M: Machine>(raft: &Raft<M>, rpc: Rpc, link: &mut Link) -> io::Result<()> {
    match rpc {
        Rpc::Append(rpc) => {
            let appended = raft.append_entries(rpc).await.ok();
            reply(link, appended.map(|it| -> StreamAppendResult<Types> { it.map_err(Into::into) })).await
        }
        Rpc::Snapshot(vote, meta, snapshot) => {
            reply(link, raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await.ok()).await
        }
        Rpc::Vote(rpc) => reply(link, raft.vote(rpc).await.ok()).await,
        Rpc::PreVote(rpc) => reply(link, raft.pre_vote(rpc).await.ok()).await,
        Rpc::Transfer(rpc) => reply(link, raft.handle_transfer_leader(rpc).await.ok()).await,
    }
}

async fn reply(link: &mut Link, answer: Option<impl Serialize>) -> io::Result<()> {
    link.send(&answer.ok_or(Refusal::Absent)).await
}

pub(crate) fn stopped(why: impl ToString) -> Error {
    Error::Stopped(why.to_string())
}
