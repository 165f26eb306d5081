//! The handle through which an agent uses its group.

use std::io;
use std::net::SocketAddr;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::join_all;
use ledgerline_wire::confirmation::Confirmation;
use ledgerline_wire::link::Link;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, watch};
use tokio::task::JoinSet;

use crate::bookmark::Bookmark;
use crate::disk::{Disk, random_id};
use crate::encoding::{decode, encode};
use crate::member::{Local, stopped};
use crate::recovery::RETRY;
use crate::{Config, Encoded, Error, Machine, Member, Seeds, Status};

/// One member's view of a replicated [`Machine`]. Clones share it, and it stops when the last is dropped.
pub struct Group<M: Machine> {
    local: Arc<Local<M>>,
    task: Arc<Mutex<JoinSet<()>>>,
    runtime: Handle,
}

impl<M: Machine> Clone for Group<M> {
    fn clone(&self) -> Self {
        Self { local: self.local.clone(), task: self.task.clone(), runtime: self.runtime.clone() }
    }
}

impl<M: Machine> Group<M> {
    /// Opens a member. On an empty disk it stays idle until a leader adds it, or until [`Group::found`].
    ///
    /// It does all its work on the caller's runtime, wherever it is used from.
    pub async fn open(config: Config) -> io::Result<Self> {
        let (dir, id, vouched) = (config.dir.clone(), config.id, config.has_admins_word());
        let bookmark = Bookmark::new(&config.bookmarks, id, &dir)?;
        let disk = tokio::task::spawn_blocking(move || Disk::open::<M>(&dir, id, bookmark, vouched)).await??;
        let local = Arc::new(Local::new(config, disk));
        let (mut task, running) = (JoinSet::new(), local.clone());
        task.spawn(async move {
            let Err(error) = AssertUnwindSafe(running.run()).catch_unwind().await.unwrap_or(Err("it panicked".into()));
            running.status.send_replace(Status { stopped: Some(error.to_string()), ..Status::default() });
        });
        Ok(Self { local, task: Arc::new(Mutex::new(task)), runtime: Handle::current() })
    }

    /// Makes a new group of this member alone and waits until it leads, unless its disk or a seed knows of a group.
    ///
    /// It waits for every seed to answer, since a silent one may hold a group that this disk has forgotten.
    pub async fn found(&self) -> io::Result<()> {
        let local = &self.local;
        while local.disk.group().is_none() {
            let Seeds { addresses, unresolved } = local.config.seeds.borrow().clone();
            let others = addresses.into_iter().filter(|&seed| seed != local.config.address);
            let answers = join_all(others.map(|seed| local.network.ask(seed))).await;
            if answers.iter().flatten().any(|answer| answer.group.is_some()) {
                break;
            }
            if answers.iter().any(Option::is_none) || !unresolved.is_empty() {
                tokio::time::sleep(RETRY).await;
            } else if local.disk.join(random_id()?) {
                local.found().await?;
                drop(self.status().wait_for(|status| status.leading || status.stopped.is_some()).await);
                return self.local.status.borrow().stopped.clone().map_or(Ok(()), |why| Err(io::Error::other(why)));
            }
        }
        Ok(())
    }

    /// Answers another member on a [`Service::Raft`](ledgerline_wire::link::Service::Raft) link, until it closes.
    ///
    /// It closes the link when this member stops. Callers keep their links, and would never reach its successor.
    pub async fn serve(&self, mut link: Link) -> io::Result<()> {
        let (mut status, local, mut serving) = (self.status(), self.local.clone(), JoinSet::new());
        let serve = async move {
            link.move_here()?;
            local.serve(link).await
        };
        serving.spawn_on(serve, &self.runtime);
        tokio::select! {
            biased;
            _ = status.wait_for(|status| status.stopped.is_some()) => Ok(()),
            Some(served) = serving.join_next() => served?,
        }
    }

    /// Applies `command` on all members, and returns its reply once a majority has it on disk. Only the leader can.
    pub async fn propose(&self, command: M::Command) -> Result<M::Reply, Error> {
        let command = Encoded(encode(&command).map_err(stopped)?);
        loop {
            match self.local.write(self.local.sound_raft()?.client_write(command.clone())).await {
                // openraft takes no command once its majority is a second late.
                Err(Error::NotLeader(None)) if self.local.status.borrow().leading => tokio::time::sleep(RETRY).await,
                written => return decode(&written?.data.0).map_err(stopped),
            }
        }
    }

    /// Looks at a state that includes every change confirmed before the call. Only the leader can.
    pub async fn read<T>(&self, look: impl FnOnce(&M) -> T) -> Result<T, Error> {
        self.local.confirm_lead(&self.local.sound_raft()?).await.map(|()| self.peek(look))
    }

    /// Looks at this member's copy, which may be old, even older than it was before a restart.
    pub fn peek<T>(&self, look: impl FnOnce(&M) -> T) -> T {
        let replica = self.local.running.borrow().as_ref().map(|(_, replica)| replica.clone());
        match replica {
            Some(replica) => replica.peek(look),
            None => look(&M::default()),
        }
    }

    /// The leader's word for the last work that was confirmed, for others to keep and to [show](Group::witness).
    pub fn confirmation(&self) -> Option<Confirmation> {
        let confirmation = self.local.running.borrow().as_ref()?.1.confirmation()?;
        let status = self.local.status.borrow();
        (status.leading && status.term == confirmation.by.0).then_some(confirmation)
    }

    /// Takes note of what a leader once confirmed. If the group has lost that, and has confirmed nothing since, it stops
    /// until it has it back, or the admin [gives it up](Config::trust_disk). On a leader, it says whether that is so.
    pub fn witness(&self, confirmation: Confirmation) -> bool {
        self.local.network.witness(confirmation);
        let owed = self.local.network.owed();
        self.local.disk.lineage().lacks(owed)
    }

    /// Whether this leader's history has gone on without what was once confirmed.
    pub fn has_lost(&self, confirmation: Confirmation) -> bool {
        self.local.running.borrow().as_ref().is_some_and(|(_, replica)| replica.has_lost(confirmation))
    }

    /// Whether it may come from a copy of the group: from voters that had all been restored or rebooted, in an era in which
    /// this leader's history has no part.
    pub fn may_be_of_a_copy(&self, confirmation: Confirmation) -> bool {
        self.local.running.borrow().as_ref().is_some_and(|(_, replica)| !replica.shares_the_era_of(confirmation))
    }

    /// The last confirmation that it has been shown, by anyone.
    pub fn witnessed(&self) -> Option<Confirmation> {
        self.local.network.owed()
    }

    /// Whether one of these `voters` shows a log that has all of this member's history.
    pub async fn is_superseded_by(&self, voters: &[SocketAddr]) -> bool {
        let others = voters.iter().filter(|&&it| it != self.local.config.address);
        let answers = join_all(others.map(|&it| self.local.network.ask(it))).await;
        let own = self.local.disk.summary();
        answers
            .iter()
            .flatten()
            .any(|it| it.group == own.group && it.lineage.is_kin_of(&own.lineage) && it.end >= own.end)
    }

    /// The agents whose members have called this one, and its [hints](Config::hints).
    pub fn contacts(&self) -> Vec<SocketAddr> {
        self.local.network.contacts.lock().iter().copied().collect()
    }

    /// Renews the [hints](Config::hints). The earlier ones stay among the [contacts](Group::contacts).
    pub fn hint(&self, voters: &[SocketAddr]) {
        self.local.network.hint(voters);
    }

    /// Makes this member one of the [contacts](Group::contacts) of the one at `address`, if there is one.
    pub async fn call_on(&self, address: SocketAddr) {
        self.local.network.ask(address).await;
    }

    /// Follows the leadership and the membership.
    pub fn status(&self) -> watch::Receiver<Status> {
        self.local.status.subscribe()
    }

    /// Makes these the voters, once the new ones have copied the state. Only the leader can. It is safe to repeat.
    ///
    /// A voter whose disk is replaced gets its vote back without this call.
    pub async fn set_voters(&self, voters: Vec<Member>) -> Result<(), Error> {
        self.local.set_voters(&voters).await
    }

    /// Stops the member. Once this returns, its folder may be opened again.
    pub async fn shutdown(&self) {
        self.task.lock().await.shutdown().await;
        let running = self.local.running.borrow().clone();
        if let Some((raft, _)) = running {
            drop(raft.shutdown().await);
        }
        self.local.disk.settle().await;
        self.local.status.send_replace(Status { stopped: Some("it was shut down".into()), ..Status::default() });
    }
}
