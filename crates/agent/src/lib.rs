//! The one process that a machine runs for a standing cluster.
//!
//! It keeps a session with the registry's leader and does as that says. It may also be a member of the registry, and
//! while that member leads, so does this agent.

mod abridged;
mod checkup;
mod copies;
mod delivery;
mod dock;
mod executable;
mod folder;
mod founding;
mod memory;
mod notice;
mod output;
mod packing;
mod parts;
mod probe;
pub mod python;
mod revoked;
mod room;
mod runs;
mod scrub;
mod seeds;
mod stopwatch;
mod supply;
mod tenants;
mod thin;
mod trust;
mod turns;
mod uplink;
mod watchdog;

use std::io;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::FutureExt;
use futures_util::future::OptionFuture;
use ledgerline_api::client::Client;
use ledgerline_api::options::{Size, random};
use ledgerline_api::witness::Witness;
use ledgerline_api::{REQUEST_BYTES, Reply, Request};
use ledgerline_blobs::Store;
use ledgerline_core::protocol::Build;
use ledgerline_files::{about, create_durably, remove_tree};
use ledgerline_host::disk::{self, blocking};
use ledgerline_leader::{Leader, Policy, log};
use ledgerline_raft::Group;
use ledgerline_registry::session::Listing;
use ledgerline_registry::{Profile, Registry, machine_id};
use ledgerline_wire::credentials::Credentials;
use ledgerline_wire::link::{self, Dialer, Link, Service};
use ledgerline_wire::node::Switchboard;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use self::notice::Notice;
pub use self::packing::Remains;
use self::revoked::Revocations;
use self::runs::Runs;
use self::trust::Trust;

/// How long a client's connection may stay unused.
const CLIENT_IDLE: Duration = Duration::from_secs(600);
/// How long a client that seeks the leader is kept waiting, in case this agent is about to lead. Every machine
/// asks every voter this often while there is no leader.
const LEADER_WAIT: Duration = Duration::from_millis(1500);
/// The pause before a member whose disk has failed is opened again.
const REOPEN: Duration = Duration::from_secs(2);

/// The registry's heartbeats have a thread of their own. It needs so little time that it gets a core at once, even while
/// the agent's other threads are swamped, or starved by other processes.
static RAFT: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(1).thread_keep_alive(Duration::from_secs(1)).thread_name("raft").enable_all().build()
});

/// How to run an agent.
pub struct Config {
    /// The machine's name, unique in the cluster.
    pub name: String,
    /// Its disk.
    pub dir: PathBuf,
    /// Where a voter notes how far its disk has got. It is in memory, so that no image of the disk includes it.
    pub bookmarks: PathBuf,
    /// A machine's credentials.
    pub credentials: Credentials,
    /// Their file. What must outlast `dir` is noted beside it.
    pub credentials_file: PathBuf,
    /// Where the agent listens. Its nodes listen on the same interface.
    pub listen: SocketAddr,
    /// Where other machines reach the agent.
    pub advertise: SocketAddr,
    /// The ports for its nodes, if not any free one. Nodes that find none of them free share the agent's.
    pub node_ports: Option<RangeInclusive<u16>>,
    /// Other agents, each a `host:port`.
    pub join: Vec<String>,
    /// Whether to make a new cluster, if `dir` never had one and none of `join` knows of one. It is the file that lists
    /// the folders which have had one.
    pub found: Option<PathBuf>,
    /// A place outside the cluster that knows how far the registry has got.
    pub anchor: Option<ledgerline_stores::Place>,
    /// Whether the admin has made sure that this disk was not put back from an image.
    pub trust_disk: bool,
    /// The set of machines that may fail together with this one, such as its rack.
    pub zone: Option<String>,
    /// Whether the machine may be reclaimed, and so is to have no vote.
    pub no_vote: bool,
    /// For how long the agent may hand its work on, once it has notice.
    pub notice: Duration,
    /// What the machine offers to runs.
    pub size: Size,
    /// The kind of its GPUs.
    pub gpu: ledgerline_gpu::Kind,
    /// How this agent acts while it leads.
    pub policy: Policy,
}

/// What a machine remembers of its cluster.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Memory {
    cluster: Option<u64>,
    voters: Vec<SocketAddr>,
}

/// A running agent.
pub struct Agent {
    config: Config,
    profile: Profile,
    dialer: Dialer,
    store: Store,
    memory: watch::Sender<Memory>,
    witness: Witness,
    group: watch::Sender<Option<Group<Registry>>>,
    leader: watch::Sender<Option<Arc<Leader>>>,
    /// Why it was elected and could not lead, until there is a leader again.
    cant_lead: watch::Sender<Option<String>>,
    revoked: Revocations,
    kept_revocations: Arc<revoked::Kept>,
    trust: Trust,
    /// Held while it tries to make a cluster.
    founding: tokio::sync::Mutex<()>,
    notice: Notice,
    /// The watchdog has waited long for a sync.
    slow_sync: tokio::sync::Notify,
}

/// Runs an agent until its machine leaves the cluster, or has handed its work on after `notice` and has `leave` to go.
/// Dropping the future kills its nodes.
///
/// Nodes are hosted on `hosting`, where a slow disk can't delay this runtime's heartbeats.
pub async fn run(
    config: Config,
    hosting: tokio::runtime::Handle,
    notice: impl Future<Output = ()>,
    leave: impl Future<Output = ()>,
) -> Result<()> {
    ledgerline_host::raise_descriptor_limit()?;
    let dir = std::path::absolute(&config.dir)?;
    folder::check_files(&dir)?;
    create_durably(&dir).map_err(about(&dir))?;
    let lock = disk::lock(&dir, Duration::from_secs(2)).await?;
    let _lock = lock.with_context(|| format!("another agent is using {}", dir.display()))?;
    ledgerline_host::end_strays(&dir).await.map_err(about(&dir))?;
    folder::check_name(&dir, &config.name)?;
    // A disk that is too full for the mark has an older one, or no room for the store either.
    let _ = folder::mark(&dir, &config.name).inspect_err(|error| log(error));
    let listener =
        TcpListener::bind(config.listen).await.with_context(|| format!("can't listen on {}", config.listen))?;
    let dialer = Dialer::new(&config.credentials)?;
    let memory = disk::load(&dir.join(uplink::MEMORY_FILE)).inspect_err(|error| log(error)).unwrap_or_default();
    let (name, address, size) = (config.name.clone(), config.advertise, config.size);
    let config = Config { dir: dir.clone(), ..config };
    let agent = Arc::new(Agent {
        profile: Profile {
            name,
            address,
            size,
            boot: u64::from_le_bytes(random()),
            release: Some(Build::this().release.into()),
            protocols: Some(Build::this().protocols),
            python: blocking(python::own).await.filter(|it| it.to_str().is_some()).map(Into::into),
            zone: config.zone.clone(),
            no_vote: config.no_vote,
        },
        store: Store::open(dir.join(folder::STORE), address, dialer.clone())?,
        dialer,
        memory: watch::Sender::new(memory.unwrap_or_default()),
        witness: Witness::open(Some(dir.join(folder::CONFIRMED))),
        group: watch::Sender::new(None),
        leader: watch::Sender::new(None),
        slow_sync: Default::default(),
        cant_lead: watch::Sender::new(None),
        revoked: Revocations::default(),
        notice: Notice::default(),
        kept_revocations: revoked::Kept::open(dir.join(folder::REVOKED)),
        trust: Trust::open(&config),
        founding: Default::default(),
        config,
    });
    let switchboard = Switchboard::default();
    let runs = Runs::new(agent.clone(), hosting, switchboard.clone())?;
    log(format_args!("{} listens on {}, and is reached at {address}", agent.config.name, agent.config.listen));
    let server = agent.clone();
    let serve = move |service, link| server.clone().serve(service, link);
    let result = tokio::select! {
        result = link::serve_with_nodes(listener, &agent.config.credentials, switchboard, serve) => Ok(result?),
        result = Box::pin(agent.take_part(&runs)) => result,
        () = notice::serve(&agent, &runs, notice, leave) => Ok(()),
        never = runs.guard_disk() => never,
        never = runs.guard_memory() => never,
        never = python::expire_for_ever(&agent) => never,
        never = scrub::for_ever(&agent) => never,
    };
    runs.dismiss_all().await;
    // What is still being written may bring a vanished folder back.
    if result.is_err() && create_durably(&agent.config.dir).is_ok() {
        folder::mark_again(&agent.config.dir, &agent.config.name);
    }
    result
}

impl Agent {
    /// A client of this agent's cluster, with the machine's credentials.
    pub fn client(&self, patience: Duration) -> Client {
        Client::new(self.dialer.clone(), self.seeds(), patience)
    }

    /// The agents that may lead, or know who does.
    fn seeds(&self) -> Vec<String> {
        let known = self.voters().into_iter().chain([self.profile.address]);
        // A leader calls the machines that it has lost, which may know of none of today's voters.
        let callers = self.group.borrow().as_ref().map(Group::contacts).unwrap_or_default();
        known.chain(callers).map(|address| address.to_string()).chain(self.config.join.iter().cloned()).collect()
    }

    fn voters(&self) -> Vec<SocketAddr> {
        let members = self.group.borrow().as_ref().map(|group| group.status().borrow().voters.clone());
        let mut voters = self.memory.borrow().voters.clone();
        voters.extend(members.into_iter().flatten().map(|member| member.address));
        voters.sort_unstable();
        voters.dedup();
        voters
    }

    /// Why this machine's member of the registry takes no part for now.
    fn waits(&self) -> Option<String> {
        if self.founding.try_lock().is_err() {
            return Some(format!("{}{}", self.config.name, founding::FOUNDING));
        }
        let waits = self.group.borrow().as_ref().and_then(|group| group.status().borrow().waits.clone());
        let waits = waits.map(|why| if self.trust.is_spent { format!("{why}. {}", trust::SPENT) } else { why });
        waits.or_else(|| self.cant_lead.borrow().clone())
    }

    /// An agent that is founding has voters before it stops saying so, so this looks in the other order.
    fn elsewhere(&self) -> Reply {
        let waits = self.waits();
        Reply::Elsewhere(self.voters(), waits)
    }

    async fn serve(self: Arc<Self>, service: Service, link: Link) -> io::Result<()> {
        let (group, leader) = (self.group.borrow().clone(), self.leader.borrow().clone());
        let role = link.peer().clone();
        match (service, group, leader) {
            (Service::Blobs, ..) => {
                let serve = self
                    .store
                    .serve_with(link, |query, part, to| Ok(ledgerline_results::Query::answer(query, part, to)?));
                self.revoked.unless_revoked(&role, serve).await
            }
            (Service::Delivery, ..) => self.revoked.unless_revoked(&role, delivery::serve(&self, link)).await,
            (Service::Probe, ..) => probe::serve(link).await,
            (Service::Client, ..) => self.serve_client(link).await,
            (Service::Http, ..) => {
                let site = ledgerline_web::Site::new(self.client(ledgerline_web::PATIENCE));
                self.revoked.unless_revoked(&role, site.serve(link)).await
            }
            (Service::Raft, Some(group), _) => group.serve(link).await,
            (Service::Agent, _, Some(leader)) => leader.serve_agent(link).await,
            _ => Ok(()),
        }
    }

    async fn serve_client(&self, mut link: Link) -> io::Result<()> {
        let (role, mut first, mut spoke) = (link.peer().clone(), true, std::time::Instant::now());
        let (mut is_witness, mut told) = (false, None);
        loop {
            let request = match link::within(CLIENT_IDLE, link.recv(REQUEST_BYTES)).await {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    return link.send(&Reply::Refused(error.to_string())).await;
                }
                request => request?,
            };
            if !std::mem::take(&mut first) && matches!(request, Request::Leader) {
                let _ = timeout(LEADER_WAIT, self.leader.subscribe().wait_for(Option::is_some)).await;
            }
            let leader = self.leader.borrow().clone();
            is_witness |= matches!(request, Request::Witness(_));
            let is_timely = ledgerline_api::client::is_timely(&request, spoke.elapsed());
            let answer = async {
                match request {
                    _ if !is_timely => Some(Reply::Later("the request took too long to arrive".into())),
                    Request::Found => Some(founding::answer(self, &role).await),
                    request => leader?.answer(&role, request).await,
                }
            };
            tokio::pin!(answer);
            let reply = loop {
                match timeout(ledgerline_api::client::ANSWER_EVERY, &mut answer).await {
                    Ok(reply) => break reply.unwrap_or_else(|| self.elsewhere()),
                    Err(_) => link.send(&Reply::Pending).await?,
                }
            };
            spoke = std::time::Instant::now();
            let confirmation = self.group.borrow().as_ref().filter(|_| is_witness).and_then(Group::confirmation);
            if let Some(news) = confirmation.filter(|it| it.renew(&mut told)) {
                link.send(&Reply::Confirmed(news)).await?;
            }
            link.send(&reply).await?;
        }
    }

    /// Stays in session and in the registry, except while the disk hangs or fails. The others then take the machine
    /// for lost.
    async fn take_part(self: &Arc<Self>, runs: &Arc<Runs>) -> Result<()> {
        let (dir, silence) = (&self.config.dir, self.config.policy.silence);
        loop {
            let trouble = tokio::select! {
                result = uplink::keep(self, runs) => break result?,
                never = self.keep_member() => never,
                trouble = watchdog::until_trouble(dir, silence, || self.slow_sync.notify_waiters()) => trouble?,
            };
            // The log may be on that disk.
            let line = format!("the disk of {} {trouble}: this machine stays out until it answers", dir.display());
            tokio::task::spawn_blocking(|| log(line));
            runs.disconnect();
            self.leader.send_replace(None);
            self.close_member().await;
            trouble.until_over(dir, silence).await?;
            log("the disk answers again");
        }
        // The machine has left. It would never hear of the removals that erase runs' variables from its log.
        let (group, voters) = (self.group.borrow().clone(), self.voters());
        let is_superseded = OptionFuture::from(group.as_ref().map(|it| it.is_superseded_by(&voters))).await;
        self.close_member().await;
        if is_superseded != Some(true) {
            return Ok(());
        }
        let registry = dir.join(folder::REGISTRY);
        // An agent that failed would be started again, and so join again.
        let _ =
            blocking(move || remove_tree(&registry).map_err(about(&registry))).await.inspect_err(|error| log(error));
        Ok(())
    }

    async fn close_member(&self) {
        if let Some(group) = self.group.send_replace(None) {
            group.shutdown().await;
        }
    }

    /// Keeps this machine's member of the registry open. It is idle unless a leader makes it a voter.
    async fn keep_member(&self) -> ! {
        loop {
            let Err(error) = self.be_member().await;
            log(format_args!("this machine can't take part in the registry for now: {error}"));
            self.close_member().await;
            sleep(REOPEN).await;
        }
    }

    async fn be_member(&self) -> io::Result<std::convert::Infallible> {
        let Profile { ref name, address, .. } = self.profile;
        let dir = self.config.dir.join(folder::REGISTRY);
        let hints = self.memory.borrow().voters.clone();
        let (seeds, errors) = seeds::look_up(self, &hints).await;
        errors.into_iter().for_each(log);
        let (found_seeds, seeds) = watch::channel(seeds);
        let (id, bookmarks, trust_disk) = (machine_id(name), self.config.bookmarks.clone(), self.trust.holds.clone());
        let dialer = self.dialer.clone();
        let config = ledgerline_raft::Config {
            id,
            address,
            dir,
            bookmarks,
            trust_disk,
            dialer,
            seeds,
            hints: hints.clone(),
            confirmed: self.witness.known(),
        };
        let runtime = RAFT.as_ref().map_err(|error| io::Error::other(error.to_string()))?;
        let group = runtime.spawn(Group::open(config)).await??;
        self.group.send_replace(Some(group.clone()));
        let found =
            OptionFuture::from(self.config.found.as_deref().map(|list| founding::found_once(self, list))).map(Ok);
        let follow = seeds::follow(self, &group, &hints, found_seeds).map(Ok);
        tokio::try_join!(found, follow, self.lead_when_elected(&group)).map(|(_, (), never)| never)
    }

    async fn lead_when_elected(&self, group: &Group<Registry>) -> io::Result<std::convert::Infallible> {
        let mut status = group.status();
        loop {
            let changed = status.wait_for(|status| status.leading || status.stopped.is_some()).await;
            if let Some(why) = changed.map_err(io::Error::other)?.stopped.clone() {
                return Err(io::Error::other(why));
            }
            let (policy, anchor, dialer) = (self.config.policy, self.config.anchor.clone(), self.dialer.clone());
            let taken = Leader::take_over(group.clone(), &self.profile, policy, anchor, dialer).await;
            self.cant_lead.send_replace(taken.as_ref().err().map(io::Error::to_string));
            if let Some(leader) = taken? {
                self.leader.send_replace(Some(leader.clone()));
                let led = tokio::select! {
                    led = leader.lead() => led,
                    never = founding::call_the_lost(group, &leader) => never,
                };
                self.leader.send_replace(None);
                led?;
            }
            sleep(Duration::from_millis(100)).await;
        }
    }

    async fn disk(&self) -> io::Result<ledgerline_blobs::Disk> {
        let dir = self.config.dir.clone();
        blocking(move || ledgerline_blobs::Disk::of(&dir)).await
    }

    /// The files that this machine has.
    async fn files(&self) -> Listing {
        let store = self.store.clone();
        // A file that can't be listed counts as lost, and is copied again.
        let held = blocking(move || store.list()).await.inspect_err(|error| log(error)).unwrap_or_default();
        Listing { held, set_aside: self.store.set_aside() }
    }
}
