//! What an agent does while its member of the registry leads: it watches the machines, starts queued runs, drives
//! their coordinators, keeps the copies of every file, and answers clients.
//!
//! All that a leader knows beyond the registry, it learns again from the agents' inventories. So on any doubt it simply
//! steps down, and the next leader, here or elsewhere, starts afresh.

mod anchor;
mod collection;
mod copying;
mod deletion;
mod disks;
mod drain;
mod early;
mod files;
mod gate;
mod gauges;
mod losses;
mod machines;
mod names;
mod notices;
mod packing;
mod printed;
mod proof;
mod reach;
mod repair;
mod requests;
mod resume;
mod revocations;
mod runner;
mod schedule;
mod sessions;
mod sick;
mod sizes;
mod stints;
mod store;
mod submit;
mod tally;
mod token;
mod unrecorded;
mod upgrade;
mod voters;
mod witnesses;
mod zones;

use std::cell::OnceCell;
use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::options::random;
use ledgerline_api::{Line, Load, RunId};
use ledgerline_coordinator::MachineId;
use ledgerline_queue::{Gauge, Intent, Room};
use ledgerline_raft::{Group, Machine};
use ledgerline_registry::{Change, Edit, Log, Profile, Registry, Revocations, machine_id};
use ledgerline_stores::Place;
use ledgerline_wire::link::Dialer;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use self::anchor::Anchoring;
use self::deletion::Spared;
use self::files::Files;
use self::machines::Member;
use self::proof::Proof;
use self::reach::Doubt;
use self::repair::Repairs;
use self::runner::Active;
pub use self::store::StoredResults;

/// How often the leader checks its machines and runs.
const TICK: Duration = Duration::from_millis(250);

/// A leader's settings. Give every agent the same ones.
#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// The most voters that the registry has.
    pub voters: usize,
    /// How long a machine may be silent, or a node paused, before it is replaced.
    pub silence: Duration,
    /// The same for a machine that has always been on time, while the others still are.
    pub least_silence: Duration,
    /// How long a voter may be lost before another machine gets its vote.
    pub replace_voter: Duration,
    /// How long a file that no run needs is kept, in case it is submitted again.
    pub keep_files: Duration,
    /// How long a machine that may be reclaimed is lost before it is forgotten.
    pub forget_after: Duration,
}

/// How many voters the registry has among this many machines, if it may have `most`.
pub fn voters_among(machines: usize, most: usize) -> usize {
    most.min(if machines <= 2 { machines } else { (machines - 1) | 1 })
}

/// Writes a line to the agent's log, which is its standard error. A full disk must not stop the agent.
pub fn log(line: impl std::fmt::Display) {
    let now = humantime::format_rfc3339_millis(std::time::SystemTime::now());
    let _ = std::io::Write::write_all(&mut std::io::stderr(), format!("{now} {line}\n").as_bytes());
}

/// A leader, from when it takes over until it steps down.
pub struct Leader {
    group: Group<Registry>,
    id: MachineId,
    address: SocketAddr,
    fencing_token: u64,
    policy: Policy,
    dialer: Dialer,
    anchoring: Option<Anchoring>,
    began: Instant,
    over: CancellationToken,
    /// Taken before the registry is looked at, never while it is.
    live: Mutex<Live>,
    /// Held from the check of a change of standing until its commit, so that two can't both pass the check.
    changing_standing: tokio::sync::Mutex<()>,
    /// Held during a revocation or a reinstatement, so that one which is given back can't undo the admin's later word.
    revoking: tokio::sync::Mutex<()>,
    /// Tells the queue that a run or some room may have turned up.
    requeue: Notify,
    /// Changes whenever a run or a repair ends, or a run is delivered.
    endings: watch::Sender<()>,
}

/// What the leader knows that the registry doesn't.
#[derive(Default)]
struct Live {
    members: HashMap<MachineId, Member>,
    doubts: HashMap<MachineId, Doubt>,
    /// The machines whose drains wait for runs, and when each drain was last asked for.
    drains: HashMap<MachineId, Instant>,
    runs: HashMap<RunId, Active>,
    /// What the runs take of each machine. It is a cache, cleared on every change.
    used: OnceCell<Room>,
    files: Files,
    holdings: disks::Holdings,
    sick: sick::Sick,
    repairs: Repairs,
    proofs: HashMap<RunId, Proof>,
    spared: Spared,
    stores: HashMap<RunId, store::StoreWatch>,
    /// For the submissions that are taking a store, by its place.
    store_turns: HashMap<String, Arc<tokio::sync::Mutex<()>>>,
    /// What the queue's last decision has set cores aside for.
    intent: Intent,
    gauges: HashMap<RunId, Gauge>,
    /// The machine of another cluster that called last, and when.
    stranger: Option<(String, Instant)>,
    /// The runs that have stopped, and whose endings wait for the anchor.
    set_down: HashMap<RunId, std::sync::Weak<()>>,
    unrecorded: unrecorded::Unrecorded,
    lost_lists: packing::LostLists,
    /// The revocations that agents have given back, until they are committed.
    given_back: Revocations,
    load: Load,
}

impl Leader {
    /// Takes a fencing token, which shuts out the changes of all earlier leaders, and takes over the runs under way.
    ///
    /// It gives `None` if this member no longer leads. After an error it must make way for another.
    pub async fn take_over(
        group: Group<Registry>,
        own: &Profile,
        policy: Policy,
        anchor: Option<Place>,
        dialer: Dialer,
    ) -> std::io::Result<Option<Arc<Self>>> {
        let Ok(fencing_token) = group.propose(Change::Lead(u64::from_le_bytes(random()))).await else {
            return Ok(None);
        };
        let members = group.peek(|registry| registry.members().map(|(id, _)| (id, Member::default())).collect());
        let leader = Arc::new(Self {
            group,
            id: machine_id(&own.name),
            address: own.address,
            fencing_token,
            policy,
            dialer,
            anchoring: anchor.map(Anchoring::new),
            began: Instant::now(),
            over: CancellationToken::new(),
            live: Mutex::new(Live { members, ..Live::default() }),
            changing_standing: Default::default(),
            revoking: Default::default(),
            requeue: Notify::new(),
            endings: watch::Sender::new(()),
        });
        let begin = async {
            leader.meet_anchor().await.map_err(std::io::Error::other)?;
            leader.end_outdated_runs().await;
            std::io::Result::Ok(())
        };
        if leader.over.run_until_cancelled(begin).await.transpose()?.is_none() {
            return Ok(None);
        }
        leader.review_sick();
        leader.with(Live::survey_disks);
        leader.launch_started();
        log(format_args!("leading the registry, with fencing token {fencing_token}"));
        Ok(Some(leader))
    }

    /// Leads until this member no longer does. After an error it must make way for another.
    pub async fn lead(self: &Arc<Self>) -> std::io::Result<()> {
        let _ends = self.over.drop_guard_ref();
        let mut status = self.group.status();
        // These take the locks for longest, and this task also accepts the agent's connections and sends its heartbeats.
        let (queue, files) = (self.clone(), self.clone());
        let queue = AbortOnDropHandle::new(tokio::spawn(async move { queue.tend_queue().await }));
        let files = AbortOnDropHandle::new(tokio::spawn(async move { files.tend_files().await }));
        let deserted = tokio::select! {
            Err(crash) = queue => return Err(crash.into()),
            Err(crash) = files => return Err(crash.into()),
            () = self.until_alone_without_anchor() => return Err(std::io::Error::other("it led, and another voter reaches the anchor that it can't")),
            () = self.over.cancelled() => false,
            _ = status.wait_for(|status| !status.leading) => false,
            _ = async { tokio::join!(self.tend_voters(), self.tend_leavers(), self.tend_notices(), self.tend_stores(), self.tend_anchor(), self.tend_sick(), self.tend_upgrade(), self.tend_disks(), self.tend_unrecorded()) } => false,
            () = self.watch_machines() => true,
        };
        log("no longer leading");
        if deserted { Err(std::io::Error::other("it led, and no other agent reached it")) } else { Ok(()) }
    }

    /// Commits an edit. If that fails this leader steps down, and the caller is dropped.
    async fn commit(&self, mut edit: Edit) {
        let _held = self.set_down_while_anchor_is_away(&mut edit).await;
        let change = self.for_all_machines(Change::In(self.fencing_token, edit));
        if Registry::confirms(&change) {
            self.until_free_to_confirm().await;
        }
        self.propose(change).await;
    }

    /// Like [`Leader::commit`], for an edit that confirms work and rests on a check. The anchor may take any time, so the
    /// check comes after that.
    async fn commit_checked<T>(&self, check: impl FnOnce() -> Result<(Edit, T), String>) -> Result<T, String> {
        self.until_free_to_confirm().await;
        let (edit, found) = check()?;
        self.propose(self.for_all_machines(Change::In(self.fencing_token, edit))).await;
        Ok(found)
    }

    async fn until_free_to_confirm(&self) {
        self.hear_witnesses().await;
        self.until_anchor_is_met().await;
    }

    async fn propose(&self, change: Change) {
        let bytes = postcard::experimental::serialized_size(&change).unwrap_or(0);
        let committed = self.group.propose(change).await;
        self.hold_on(committed).await;
        let load = &mut self.live.lock().load;
        load.commits += 1;
        load.commit_bytes += bytes as u64;
    }

    /// Adds a line to a run's log, without waiting for that.
    fn log_for(self: &Arc<Self>, run: RunId, text: String) {
        let (leader, mut log) = (self.clone(), Log::default());
        log.push(Line::event(text));
        self.spawn(async move { leader.commit(Edit::Log(run, log)).await });
    }

    /// Returns only if a majority confirms that this is still the leader, so that the registry here is up to date.
    async fn confirm(&self) {
        self.hold_on(self.group.read(|registry| registry.fencing_token).await).await;
    }

    async fn hold_on(&self, fencing_token: Result<u64, ledgerline_raft::Error>) {
        if fencing_token != Ok(self.fencing_token) {
            let _ = fencing_token.inspect_err(|error| log(error));
            self.over.cancel();
            std::future::pending().await
        }
    }

    /// Looks at what the leader knows and at the registry, both at one moment.
    fn with<T>(&self, look: impl FnOnce(&mut Live, &Registry) -> T) -> T {
        let mut live = self.live.lock();
        self.group.peek(|registry| look(&mut live, registry))
    }

    /// Does `work` to its end, even if the caller gives up. `None` means that this leader has stepped down.
    async fn see_through<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> Option<T> {
        tokio::spawn(self.over.clone().run_until_cancelled_owned(work)).await.ok().flatten()
    }

    /// Runs `work` in the background, for as long as this leader leads.
    fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.over.clone().run_until_cancelled_owned(work));
    }
}
