//! Gives a flood's nodes the chunks of their inputs as they ask for them.
//!
//! A chunk comes from the machine's own store, from a holder, from a shared path or from S3. Whoever reads it from a disk checks
//! it, and the node checks it again. One that all nodes read comes [by way of other machines](Relay). No chunk is stored here.
//! A node never hears of a failure: it waits, and the run is told.

use std::collections::HashMap;
use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::os::linux::net::SocketAddrExt;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::options::random;
use ledgerline_api::package::{Package, SEND_AGAIN};
use ledgerline_api::{Location, Reply, Request};
use ledgerline_blobs::{Blob, Relay, Way};
use ledgerline_chunks::objects::AWAY;
use ledgerline_chunks::{Origin, Span, Want, changed};
use ledgerline_core::control::Report;
use ledgerline_files::{is_object, shown};
use ledgerline_host::disk::blocking;
use ledgerline_registry::session::Sources;
use parking_lot::Mutex;
use rustix::process::{Pid, getpgid};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::OnceCell;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::{Agent, log};

/// The wait for a holder that says nothing. It doubles with each round in which no holder gave the chunk.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
const MOST_PATIENCE: Duration = Duration::from_secs(30);
/// The wait for a machine on the route to begin passing a whole file on.
pub const ROUTE_PATIENCE: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(500);
/// A larger file that is read from end to end is fetched whole. Machines then pass it on to each other, which spares its holders.
const RELAYED_BYTES_MIN: u64 = 1 << 20;

/// How long a machine tries to reach holders that are up, before it asks for its nodes to be moved.
pub fn cut_off_after(stall_timeout: Duration) -> Duration {
    Duration::from_secs(10).min(stall_timeout / 2)
}

/// The process id of the node that a request comes from. It leads the group of all its processes.
pub type Asker = Option<u32>;

/// What the supply tells the run's host.
pub enum News {
    /// To pass on, in the name of the node that asked.
    Report(Asker, Box<Report>),
    /// The machine now holds this file.
    Fetched(Blob),
    /// See [`Up::StoreAway`](ledgerline_registry::session::Up::StoreAway).
    StoreAway(String, String),
}

/// One run's supply on this machine.
pub struct Supply {
    agent: Arc<Agent>,
    files: HashMap<Blob, Source>,
    relay: Arc<Relay>,
    route: Vec<SocketAddr>,
    stall_timeout: Duration,
    tell: Box<dyn Fn(News) + Send + Sync>,
    /// How many of each node's requests are stalled.
    stalled: Mutex<HashMap<Asker, usize>>,
    /// Held while the leader is asked where a file is, so that it hears one question at a time from this machine.
    asking: tokio::sync::Mutex<()>,
}

enum Source {
    /// Every machine reads it at its path.
    Shared,
    /// The cluster holds it.
    Held { holders: Mutex<Vec<SocketAddr>>, fetched_whole: OnceCell<()> },
}

impl Supply {
    pub fn new(
        agent: Arc<Agent>,
        package: &Package,
        sources: &Sources,
        stall_timeout: Duration,
        tell: impl Fn(News) + Send + Sync + 'static,
    ) -> Self {
        let holders = HashMap::<_, _>::from_iter(package.shipped().zip(&sources.holders));
        let mut files = HashMap::new();
        // Of two files with the same contents, a shipped one serves for both.
        for input in package.all_files().filter(|it| !it.shared).chain(package.all_files().filter(|it| it.shared)) {
            let holders = holders.get(&input.blob).map(|it| it.to_vec()).unwrap_or_default().into();
            let source =
                if input.shared { Source::Shared } else { Source::Held { holders, fetched_whole: OnceCell::new() } };
            files.entry(input.blob).or_insert(source);
        }
        let (relay, route, (stalled, asking)) = (agent.store.relay(), sources.route.clone(), Default::default());
        Self { agent, files, relay, route, stall_timeout, tell: Box::new(tell), stalled, asking }
    }

    /// Serves at a new socket, until the set of tasks that it returns is dropped.
    pub fn serve(self) -> io::Result<(Origin, JoinSet<()>)> {
        let name = format!("ledgerline-inputs-{:032x}", u128::from_le_bytes(random()));
        let listener = std::os::unix::net::SocketAddr::from_abstract_name(&name)?;
        let listener = std::os::unix::net::UnixListener::bind_addr(&listener)?;
        listener.set_nonblocking(true)?;
        let mut serving = JoinSet::new();
        serving.spawn(Arc::new(self).accept(UnixListener::from_std(listener)?));
        Ok((Origin::Agent(name), serving))
    }

    async fn accept(self: Arc<Self>, listener: UnixListener) {
        // Any user can connect to an abstract socket.
        let is_ours =
            |link: &UnixStream| link.peer_cred().is_ok_and(|it| it.uid() == rustix::process::geteuid().as_raw());
        let mut links = JoinSet::new();
        loop {
            match listener.accept().await {
                Ok((link, _)) if is_ours(&link) => drop(links.spawn(self.clone().answer(link))),
                Ok(_) => {}
                Err(_) => sleep(RETRY).await,
            }
            while links.try_join_next().is_some() {}
        }
    }

    async fn answer(self: Arc<Self>, mut link: UnixStream) -> io::Result<()> {
        let group = link.peer_cred()?.pid().and_then(Pid::from_raw).and_then(|pid| getpgid(Some(pid)).ok());
        let asker = group.map(|group| group.as_raw_pid().cast_unsigned());
        loop {
            let mut request = vec![0; link.read_u16().await?.into()];
            link.read_exact(&mut request).await?;
            let want = Want::decode(&request).ok_or(io::ErrorKind::InvalidData)?;
            let source = is_object(want.path.as_ref()).then_some(&Source::Shared);
            let source = source.or(self.files.get(&want.span.stored().into())).ok_or(io::ErrorKind::NotFound)?;
            let got = tokio::select! {
                got = self.get(asker, source, &want) => got,
                // A node says nothing while it waits, so it has ended.
                _ = link.read_u8() => return Ok(()),
            };
            match got {
                Ok(bytes) => link.write_all(&bytes).await?,
                Err(error) => {
                    self.report(asker, Report::Failed { error, bad_input: false });
                    // The node asks again, in case the report was lost.
                    sleep(MOST_PATIENCE / 6).await;
                    return Ok(());
                }
            }
        }
    }

    /// The bytes that a node wants, or else why the run must fail.
    async fn get(
        &self,
        asker: Asker,
        source: &Source,
        want @ Want { path, span, reads_through, .. }: &Want,
    ) -> Result<Vec<u8>, String> {
        let Source::Held { holders, fetched_whole } = source else {
            return self.get_shared(asker, path.as_ref(), span).await;
        };
        if *reads_through && span.pack.is_none() && span.of.bytes >= RELAYED_BYTES_MIN {
            let holders = holders.lock().clone();
            fetched_whole.get_or_init(|| self.try_to_fetch(span.of.into(), holders)).await;
        }
        self.get_held(asker, want, holders).await
    }

    /// Shared storage may be away for a while, or not answer at all. Only other bytes fail the run at once.
    /// If an S3 server stays away, the run doesn't fail, but waits in the queue.
    async fn get_shared(&self, asker: Asker, path: &Path, span: &Span) -> Result<Vec<u8>, String> {
        let (began, mut stall) = (Instant::now(), None);
        let fix = match is_object(path) {
            true => "Check the object, its server, and the agents' AWS_ variables",
            false => "Make it readable at that path on every machine",
        };
        let mut wait_on = |error: &dyn Display, is_away: bool| {
            let why = format!("{} can't read {} ({error})", self.agent.config.name, shown(path));
            let stalled = self.stall(asker, &mut stall, began, &why, fix);
            if stalled.is_err() && is_away && is_object(path) {
                (self.tell)(News::StoreAway(shown(path), format!("{}: {error}", self.agent.config.name)));
                return Ok(());
            }
            stalled
        };
        loop {
            let (span, own) = (span.clone(), path.to_owned());
            let mut reading = pin!(blocking(move || span.read_from(&own)));
            let read = loop {
                match timeout(FIRST_PATIENCE, &mut reading).await {
                    Ok(read) => break read,
                    Err(_) => wait_on(&"its storage doesn't answer", true)?,
                }
            };
            match read {
                Ok(bytes) => return Ok(bytes),
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    return Err(changed(path, &error).to_string());
                }
                Err(error) if error.kind() == io::ErrorKind::InvalidInput && is_object(path) => {
                    return Err(format!("{} can't read {}: {error}", self.agent.config.name, shown(path)));
                }
                Err(error) => wait_on(&error, error.kind() == AWAY)?,
            }
            sleep(RETRY).await;
        }
    }

    /// Shows the run as stalled for a request that `began` then, or says why it must fail if that was too long ago.
    fn stall<'a>(
        &'a self,
        asker: Asker,
        stall: &mut Option<Stall<'a>>,
        began: Instant,
        why: &str,
        fix: &str,
    ) -> Result<(), String> {
        if began.elapsed() >= self.stall_timeout {
            return Err(format!(
                "gave up after {} s: {why}. {fix}. The run can be resumed",
                self.stall_timeout.as_secs_f64()
            ));
        }
        stall.get_or_insert_with(|| Stall::new(self, asker));
        self.report(asker, Report::LacksInput(Some(format!("{why}. {fix}"))));
        Ok(())
    }

    /// If this fails, as on a full disk, the file is still read by spans.
    async fn try_to_fetch(&self, blob: Blob, holders: Vec<SocketAddr>) {
        let is_passed_on = self.relay.fetch(blob, &self.route, ROUTE_PATIENCE).await;
        let fetched = if is_passed_on { Ok(()) } else { self.agent.store.fetch(blob, &holders).await };
        match fetched {
            Ok(()) => (self.tell)(News::Fetched(blob)),
            Err(error) => log(format_args!("can't fetch a file whole, so it is read in parts: {error}")),
        }
    }

    async fn get_held(
        &self,
        asker: Asker,
        Want { path, span, is_common, .. }: &Want,
        holders: &Mutex<Vec<SocketAddr>>,
    ) -> Result<Vec<u8>, String> {
        let (began, name, path) = (Instant::now(), &self.agent.config.name, path.display());
        let (mut patience, mut stall, mut is_held) = (FIRST_PATIENCE, None, false);
        loop {
            let asked = holders.lock().clone();
            let got = if *is_common {
                self.relay.get_common(span, &Way { route: self.route.clone(), holders: asked.clone(), patience }).await
            } else {
                self.relay.get_own(span, &asked, patience).await
            };
            let error = match got {
                Ok(bytes) => return Ok(bytes),
                Err(error) => error,
            };
            // The first failure may only mean that the file's copies have moved.
            if patience > FIRST_PATIENCE {
                let why = format!("{name} can't reach any copy of {path} ({error})");
                if is_held && began.elapsed() >= cut_off_after(self.stall_timeout) {
                    self.report(asker, Report::CutOff(why.clone()));
                }
                self.stall(
                    asker,
                    &mut stall,
                    began,
                    &why,
                    &format!("Bring back a machine that holds it, or {SEND_AGAIN}"),
                )?;
                sleep(RETRY).await;
            }
            patience = MOST_PATIENCE.min(patience * 2);
            let _asking = self.asking.lock().await;
            if *holders.lock() == asked {
                let found = self.locate(span.stored().into()).await;
                is_held = found.as_ref().is_none_or(|found| found.held);
                match found {
                    Some(found) if found.gone => {
                        return Err(format!("{path}: no machine has a copy of it any more: {SEND_AGAIN}"));
                    }
                    Some(found) if found.held => *holders.lock() = found.holders,
                    _ => {}
                }
            }
        }
    }

    fn report(&self, asker: Asker, report: Report) {
        (self.tell)(News::Report(asker, report.into()));
    }

    async fn locate(&self, blob: Blob) -> Option<Location> {
        match self.agent.client(FIRST_PATIENCE).call(&Request::Locate(vec![blob])).await {
            Ok(Reply::Located(mut found)) => found.pop(),
            _ => None,
        }
    }
}

/// Counts a request as stalled for as long as it exists. A node's last one to go tells the run.
struct Stall<'a>(&'a Supply, Asker);

impl<'a> Stall<'a> {
    fn new(supply: &'a Supply, asker: Asker) -> Self {
        *supply.stalled.lock().entry(asker).or_default() += 1;
        Self(supply, asker)
    }
}

impl Drop for Stall<'_> {
    fn drop(&mut self) {
        let Self(supply, asker) = *self;
        let mut stalled = supply.stalled.lock();
        if *stalled.entry(asker).and_modify(|count| *count -= 1).or_default() == 0 {
            stalled.remove(&asker);
            supply.report(asker, Report::LacksInput(None));
        }
    }
}
