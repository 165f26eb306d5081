//! The agents that write one run's results to a bucket. Work that one fails at goes to another.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use ledgerline_api::client::Client;
use ledgerline_api::delivery::{self, Error};
use ledgerline_api::holders::{Failed, Holders};
use ledgerline_api::{Reply, Request, RunId};
use ledgerline_blobs::Blob;
use ledgerline_wire::link::Dialer;
use tokio::sync::{Mutex, Semaphore};

use crate::connect::{call, unexpected};
use crate::download::RETRY;
use crate::exit::bad_input;

/// Each takes one of the client's descriptors.
const MOST_AT_ONCE: usize = 512;
const AT_ONCE_A_MACHINE: usize = 3;

/// What the leader last said.
#[derive(Default)]
pub struct Roster {
    machines: Vec<SocketAddr>,
    pub parts: Vec<Blob>,
    pub early_parts: Vec<Blob>,
    holders: HashMap<Blob, Vec<SocketAddr>>,
    /// How often each machine has failed, and how much work it has been given.
    records: HashMap<SocketAddr, (u64, u64)>,
}

pub struct Crew<'a> {
    pub dialer: Dialer,
    pub roster: parking_lot::Mutex<Roster>,
    /// With when it last asked the leader.
    client: Mutex<(&'a mut Client, Option<Instant>)>,
    run: Option<RunId>,
    patience: Duration,
    turns: Semaphore,
    failed: Failed,
    /// The error for which all further work is given up.
    failure: std::sync::OnceLock<Error>,
}

impl<'a> Crew<'a> {
    /// With a `run`, which must be complete, it also knows who holds its parts.
    pub async fn new(client: &'a mut Client, run: Option<RunId>, patience: Duration) -> Result<Self> {
        let (dialer, turns, (roster, failed, failure)) =
            (client.dialer().clone(), Semaphore::new(1), Default::default());
        let crew = Self { dialer, roster, client: Mutex::new((client, None)), run, patience, turns, failed, failure };
        crew.look_again().await?;
        crew.turns.add_permits(MOST_AT_ONCE.min(AT_ONCE_A_MACHINE * crew.roster.lock().machines.len()));
        Ok(crew)
    }

    async fn look_again(&self) -> Result<()> {
        let (client, asked) = &mut *self.client.lock().await;
        if asked.is_some_and(|asked| asked.elapsed() < RETRY) || self.failure.get().is_some() {
            return Ok(());
        }
        let machines = match call(client, &Request::Cluster).await? {
            Reply::Cluster(view) => view.machines.iter().filter(|it| it.up).map(|it| it.address).collect(),
            other => return Err(unexpected(&other)),
        };
        let mut held = [Vec::new(), Vec::new()];
        for (request, held) in
            self.run.iter().flat_map(|&id| [Request::Results(id), Request::EarlyParts(id)]).zip(&mut held)
        {
            *held = match call(client, &request).await? {
                Reply::Results(_, held) | Reply::EarlyParts(held) => held,
                Reply::Run(run) => bail!("{}", run.view.error.unwrap_or_default()),
                other => return Err(unexpected(&other)),
            };
        }
        let roster = &mut *self.roster.lock();
        [roster.parts, roster.early_parts] = held.each_ref().map(|held| held.iter().map(|(part, _)| *part).collect());
        (roster.machines, roster.holders, *asked) =
            (machines, held.into_iter().flatten().collect(), Some(Instant::now()));
        Ok(())
    }

    /// The machines that hold a part, or else all, with the best to ask first.
    pub fn machines(&self, holding: Option<Blob>) -> Vec<SocketAddr> {
        let roster = self.roster.lock();
        let mut machines = holding.and_then(|part| roster.holders.get(&part)).unwrap_or(&roster.machines).clone();
        machines.sort_by_key(|machine| roster.records.get(machine));
        machines
    }

    /// For reading a part.
    pub fn holders(&self, part: Blob) -> Holders {
        let parts = [(part, self.machines(Some(part)))].into();
        Holders { dialer: self.dialer.clone(), parts, failed: self.failed.clone() }
    }

    /// Tries `work` with one of the [machines](Self::machines) after the other.
    pub async fn with_any<T>(
        &self,
        holding: Option<Blob>,
        work: impl AsyncFn(SocketAddr) -> Result<T, Error>,
    ) -> Result<T> {
        self.patiently(async || self.try_once(holding, &work).await).await
    }

    /// Repeats `work`, with a new roster each time, until it has failed for the client's patience.
    pub async fn patiently<T>(&self, work: impl AsyncFn() -> Result<T, Error>) -> Result<T> {
        let (_turn, mut failing_since) = (self.turns.acquire().await?, None);
        loop {
            match self.failure.get() {
                Some(Error::Refused(why)) => return Err(bad_input(why)),
                Some(error) => bail!("{error}"),
                None => {}
            }
            let error = match work().await {
                Ok(done) => return Ok(done),
                Err(error) => error,
            };
            if matches!(error, Error::Refused(_))
                || failing_since.get_or_insert_with(Instant::now).elapsed() > self.patience
            {
                let _ = self.failure.set(error);
                continue;
            }
            tokio::time::sleep(RETRY).await;
            if let Err(error) = self.look_again().await {
                let _ = self.failure.set(Error::Failed(format!("{error:#}")));
            }
        }
    }

    async fn try_once<T>(
        &self,
        holding: Option<Blob>,
        work: &impl AsyncFn(SocketAddr) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let none = || Error::Failed("no machine that is up holds a part of the results".into());
        let machine = *self.machines(holding).first().ok_or_else(none)?;
        self.roster.lock().records.entry(machine).or_default().1 += 1;
        work(machine).await.inspect_err(|_| self.roster.lock().records.entry(machine).or_default().0 += 1)
    }

    /// Makes a request of any machine.
    pub async fn ask(&self, request: delivery::Request) -> Result<delivery::Reply> {
        self.with_any(None, async |agent| delivery::ask(&self.dialer, agent, &request).await).await
    }
}
