//! The handle through which an agent uses its group.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use ledgerline_wire::link::Link;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ClientWriteError, RaftError};
use openraft::{ChangeMembers, RaftMetrics, ReadPolicy};
use tokio::sync::{Mutex, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::bookmark::Bookmark;
use crate::disk::Disk;
use crate::encoding::{decode, encode};
use crate::member::{Local, Raft};
use crate::{Address, Config, Encoded, Error, Machine, Member, Status, Types, survey};

/// How long a request waits for a majority.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a new voter gets to copy the state.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);

/// One member's view of a replicated [`Machine`]. Clones share it, and it stops when the last is dropped.
pub struct Group<M: Machine> {
    local: Arc<Local<M>>,
    task: Arc<Mutex<JoinSet<()>>>,
}

impl<M: Machine> Clone for Group<M> {
    fn clone(&self) -> Self {
        Self { local: self.local.clone(), task: self.task.clone() }
    }
}

impl<M: Machine> Group<M> {
    /// Opens a member. On an empty disk it stays idle until a leader adds it, or until [`Group::found`].
    pub async fn open(config: Config) -> io::Result<Self> {
        let (dir, vouched) = (config.dir.clone(), config.trust_disk);
        let bookmark = Bookmark::new(&config.bookmarks, config.id, &dir)?;
        let disk = tokio::task::spawn_blocking(move || Disk::open::<M>(&dir, bookmark, vouched)).await??;
        let local = Arc::new(Local::new(config, disk));
        let (mut task, running) = (JoinSet::new(), local.clone());
        task.spawn(async move {
            if let Err(error) = running.run().await {
                running.status.send_replace(Status { stopped: Some(error.to_string()), ..Status::default() });
            }
        });
        Ok(Self { local, task: Arc::new(Mutex::new(task)) })
    }

    /// Makes a new group of this member alone and waits until it leads, unless its disk or a seed knows of a group.
    ///
    /// It waits for every seed to answer, since a silent one may hold a group that this disk has forgotten.
    pub async fn found(&self) -> io::Result<()> {
        let local = &self.local;
        while local.disk.group().is_none() {
            let answers = join_all(local.config.seeds.iter().map(|&seed| local.network.ask(seed))).await;
            if answers.iter().flatten().any(|answer| answer.group.is_some()) {
                break;
            }
            if answers.iter().any(Option::is_none) {
                tokio::time::sleep(survey::RETRY).await;
            } else if local.found(getrandom::u64().map_err(|error| io::Error::other(error.to_string()))?) {
                drop(self.status().wait_for(|status| status.leading || status.stopped.is_some()).await);
                return self.local.status.borrow().stopped.clone().map_or(Ok(()), |why| Err(io::Error::other(why)));
            }
        }
        Ok(())
    }

    /// Answers another member on a [`Service::Raft`](ledgerline_wire::link::Service::Raft) link, until it closes.
    ///
    /// It closes the link when this member stops. Callers keep their links, and would never reach its successor.
    pub async fn serve(&self, link: Link) -> io::Result<()> {
        let mut status = self.status();
        tokio::select! {
            biased;
            _ = status.wait_for(|status| status.stopped.is_some()) => Ok(()),
            served = self.local.serve(link) => served,
        }
    }

    /// Applies `command` on all members, and returns its reply once a majority has it on disk. Only the leader can.
    pub async fn propose(&self, command: M::Command) -> Result<M::Reply, Error> {
        let command = Encoded(encode(&command).map_err(stopped)?);
        let written = self.write(self.raft()?.client_write(command)).await?;
        decode(&written.data.0).map_err(stopped)
    }

    /// Looks at a state that includes every change confirmed before the call. Only the leader can.
    pub async fn read<T>(&self, look: impl FnOnce(&M) -> T) -> Result<T, Error> {
        match timeout(REQUEST_TIMEOUT, self.raft()?.ensure_linearizable(ReadPolicy::ReadIndex)).await {
            Ok(Ok(_)) => Ok(self.peek(look)),
            Ok(Err(RaftError::Fatal(fatal))) => Err(stopped(fatal)),
            Ok(Err(error)) if error.forward_to_leader().is_some() => Err(self.not_leader()),
            _ => Err(Error::Unknown),
        }
    }

    /// Looks at this member's copy, which may be old, even older than it was before a restart.
    pub fn peek<T>(&self, look: impl FnOnce(&M) -> T) -> T {
        self.local.replica.peek(look)
    }

    /// Follows the leadership and the membership.
    pub fn status(&self) -> watch::Receiver<Status> {
        self.local.status.subscribe()
    }

    /// Makes these the voters, once the new ones have copied the state. Only the leader can. It is safe to repeat.
    pub async fn set_voters(&self, voters: Vec<Member>) -> Result<(), Error> {
        let raft = self.raft()?;
        let nodes: BTreeMap<_, _> = voters.iter().map(|voter| (voter.id, Address(voter.address))).collect();
        let ids: BTreeSet<u64> = nodes.keys().copied().collect();
        let before = raft.metrics().borrow_watched().membership_config.clone();
        let newcomers = &ids - &before.voter_ids().collect();
        let added = self.write(raft.change_membership(ChangeMembers::SetNodes(nodes), false)).await?.log_id;
        let copied = |metrics: &RaftMetrics<Types>| {
            let progress = metrics.replication.as_ref();
            progress.is_none_or(|progress| newcomers.iter().all(|id| progress.get(id) >= Some(&Some(added))))
        };
        raft.wait(Some(CATCH_UP_TIMEOUT)).metrics(copied, "new voters catch up").await.map_err(|_| Error::Unknown)?;
        // An earlier call that gave up may have left learners behind.
        let abandoned = &before.membership().non_write_voter_ids().collect() - &ids;
        let change = vec![ChangeMembers::RemoveNodes(abandoned), ChangeMembers::ReplaceAllVoters(ids)];
        self.write(raft.change_membership(ChangeMembers::Batch(change), false)).await.map(drop)
    }

    /// Stops the member. Once this returns, its folder may be opened again.
    pub async fn shutdown(&self) {
        self.task.lock().await.shutdown().await;
        if let Some(raft) = self.local.raft.get() {
            drop(raft.shutdown().await);
        }
        self.local.disk.settle().await;
        self.local.status.send_replace(Status { stopped: Some("it was shut down".into()), ..Status::default() });
    }

    fn raft(&self) -> Result<&Raft<M>, Error> {
        if let Some(why) = &self.local.status.borrow().stopped {
            return Err(stopped(why));
        }
        self.local.raft.get().ok_or(Error::NotLeader(None))
    }

    fn not_leader(&self) -> Error {
        Error::NotLeader(self.local.status.borrow().leader.filter(|leader| leader.id != self.local.config.id))
    }

    async fn write<T>(
        &self,
        write: impl Future<Output = Result<T, RaftError<Types, ClientWriteError<Types>>>>,
    ) -> Result<T, Error> {
        timeout(REQUEST_TIMEOUT, write).await.map_err(|_| Error::Unknown)?.map_err(|error| match error {
            RaftError::Fatal(fatal) => stopped(fatal),
            RaftError::APIError(ClientWriteError::ForwardToLeader(_)) => self.not_leader(),
            // An entry that was discarded here may still commit through another member.
            RaftError::APIError(_) => Error::Unknown,
        })
    }
}

fn stopped(why: impl ToString) -> Error {
    Error::Stopped(why.to_string())
}
