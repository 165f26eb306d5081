//! The leader's end of each agent's session.

use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ledgerline_api::limits::Footprint;
use ledgerline_api::{REQUEST_BYTES, RunId, Standing};
use ledgerline_coordinator::{MachineId, Place};
use ledgerline_registry::session::{self, Answer, Ask, Down, Hello, Keep, Listing, Presence, Up, Verdict};
use ledgerline_registry::{Edit, Profile, Registry, machine_id};
use ledgerline_wire::link::{Link, within};
use parking_lot::Mutex;
use tokio::io::ReadHalf;
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;

use super::notices::Notice;
use super::packing::Listed;
use super::runner::Input;
use super::{Leader, Live, deletion};
use crate::log;

const HELLO_LIMIT: Duration = Duration::from_secs(10);

/// One agent's session. What is sent to it after it has ended is dropped.
pub struct Session {
    pub id: MachineId,
    pub profile: Profile,
    pub place: Place,
    /// The shortest that its link had taken when it began.
    pub round_trip: Duration,
    pub notice: OnceLock<Notice>,
    pub ended: CancellationToken,
    /// The runs whose packing lists the machine may have, or has been asked to keep.
    pub packing_lists: Mutex<HashMap<RunId, Listed>>,
    /// What each run takes of the machine.
    pub footprints: Mutex<HashMap<RunId, Footprint>>,
    /// The runs of which the machine may have a process or a folder: those of its inventory, and those that it has been
    /// given something of since. Only these machines need hear when a run starts or stops.
    runs: Mutex<HashSet<RunId>>,
    down: mpsc::UnboundedSender<Down>,
    sent: AtomicU64,
    asks: AtomicU64,
    unanswered: Mutex<HashMap<u64, oneshot::Sender<Result<Answer, String>>>>,
}

impl Session {
    pub fn may_have(&self, run: RunId) -> bool {
        self.runs.lock().contains(&run)
    }

    pub fn send(&self, message: Down) {
        match message {
            Down::Open(run, _) | Down::Ask(_, Ask::KeepReceipt(run, _) | Ask::Store(run, ..)) => {
                _ = self.runs.lock().insert(run)
            }
            Down::Close(run, Keep::Logs(_) | Keep::Others(_) | Keep::Nothing) => _ = self.runs.lock().remove(&run),
            _ => {}
        }
        self.sent.fetch_add(1, Ordering::Relaxed);
        let _ = self.down.send(message);
    }

    /// The agent's answer or error, or `None` if the session ends first.
    pub async fn ask(&self, ask: Ask) -> Option<Result<Answer, String>> {
        let (number, (reply, answer)) = (self.asks.fetch_add(1, Ordering::Relaxed), oneshot::channel());
        self.unanswered.lock().insert(number, reply);
        self.send(Down::Ask(number, ask));
        self.ended.run_until_cancelled(answer).await?.ok()
    }
}

impl Leader {
    /// Serves an agent until its link breaks, it is replaced or declared lost, or this leader steps down.
    pub async fn serve_agent(self: Arc<Self>, link: Link) -> io::Result<()> {
        self.over.run_until_cancelled(self.converse(link)).await.unwrap_or(Ok(()))
    }

    async fn converse(self: &Arc<Self>, mut link: Link) -> io::Result<()> {
        let hello: Hello = within(HELLO_LIMIT, link.recv(REQUEST_BYTES)).await?;
        let verdict = self.admit(&hello).await?;
        link.send(&verdict).await?;
        if !matches!(verdict, Verdict::Welcome { .. }) {
            return Ok(());
        }
        let (down, queue) = mpsc::unbounded_channel();
        let (notice, packing_lists, footprints, runs, sent, asks, unanswered) = Default::default();
        let (place, profile) = (hello.profile.place(), hello.profile);
        let (id, ended) = (place.machine, self.over.child_token());
        let round_trip = link.round_trip();
        let session = Arc::new(Session {
            id,
            profile,
            place,
            round_trip,
            notice,
            ended,
            packing_lists,
            footprints,
            runs,
            down,
            sent,
            asks,
            unanswered,
        });
        let (protocol, (from, to)) = (link.protocol(), tokio::io::split(link));
        let mut told = None;
        let news = || self.group.confirmation().filter(|it| it.renew(&mut told)).map(Down::Confirmed);
        let result = tokio::select! {
            result = session::speak(protocol, to, queue, news) => result,
            result = self.listen(from, &session) => result,
            () = session.ended.cancelled() => Ok(()),
        };
        session.ended.cancel();
        self.hung_up(&session);
        result
    }

    async fn admit(self: &Arc<Self>, hello: &Hello) -> io::Result<Verdict> {
        if let Some(confirmed) = hello.confirmed {
            self.group.witness(confirmed);
        }
        self.confirm().await;
        let (Profile { name, address, boot, .. }, id) = (&hello.profile, machine_id(&hello.profile.name));
        let (cluster, enrolled) = self.group.peek(|registry| (registry.cluster, registry.machines.get(&id).cloned()));
        if hello.cluster.is_some_and(|theirs| theirs != cluster) {
            // Agents that belong elsewhere must outlast a cluster that was founded by mistake, so they are not stopped.
            log(format_args!("{name} belongs to another cluster. To move it to this one, empty its folder"));
            self.hear_stranger(name);
            tokio::time::sleep(Duration::from_secs(1)).await;
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        if enrolled.as_ref().is_some_and(|it| it.standing == Standing::Left && it.profile.boot == *boot) {
            return Ok(Verdict::Dismissed);
        }
        // The leader's own name is taken even before its agent has dialled it.
        let in_session = self.live.lock().session(id).map(|session| session.profile.address);
        if let Some(twin) = (id == self.id).then_some(self.address).or(in_session).filter(|twin| twin != address) {
            return Ok(Verdict::Refused(format!("the machine at {twin} is called {name} too: choose another --name")));
        }
        // A newcomer gets the name of a member at another address only once that is lost. It may just be dialling again.
        let is_namesake = hello.cluster.is_none() && enrolled.as_ref().is_some_and(|it| it.profile.address != *address);
        if is_namesake && id != self.id && self.live.lock().members.get(&id).is_some_and(|it| !it.is_lost()) {
            tokio::time::sleep(super::TICK).await;
            return Err(io::ErrorKind::ResourceBusy.into());
        }
        self.take_back_revocations(name, &hello.revocations);
        self.check_reach(id, &hello.profile).await?;
        let speaks = || self.group.peek(|registry| registry.check_speaks(&hello.profile));
        if speaks().is_ok() && enrolled.is_none_or(|it| it.profile != hello.profile) {
            self.commit(Edit::Enrol(hello.profile.clone())).await;
        }
        // The cluster may have moved on just before that commit.
        Ok(speaks().map_or_else(Verdict::Refused, |()| Verdict::Welcome { cluster }))
    }

    async fn listen(self: &Arc<Self>, mut from: ReadHalf<Link>, session: &Arc<Session>) -> io::Result<()> {
        loop {
            let batch: Vec<Up> = session::hear(&mut from).await?;
            if let Some(Up::Inventory(inventory, _)) = batch.iter().find(|it| matches!(it, Up::Inventory(..))) {
                self.skip_used_numbers(inventory).await;
            }
            let live = &mut *self.live.lock();
            if session.ended.is_cancelled() {
                return Ok(());
            }
            live.load.frames_in += 1;
            let count = |message: &Up| if let Up::Events(_, events) = message { events.len() as u64 } else { 1 };
            live.load.messages_in += batch.iter().map(count).sum::<u64>();
            live.load.messages_out += session.sent.swap(0, Ordering::Relaxed);
            live.heard_from(session.id);
            for message in batch {
                match message {
                    Up::Inventory(inventory, files) => {
                        self.group.peek(|registry| self.enter(live, registry, session, inventory, files))
                    }
                    Up::Present(run, presence) => {
                        if let Some(run) = live.runs.get(&run) {
                            self.group.peek(|registry| run.introduce(session, presence, registry));
                        }
                    }
                    Up::Events(run, events) => {
                        if let Some(run) = live.runs.get(&run) {
                            run.tell(Input::Events(session.id, events));
                        }
                    }
                    Up::Notice(left) => live.hear_notice(session, left),
                    Up::Starved(stretch) => _ = live.members.entry(session.id).and_modify(|it| it.stretch = stretch),
                    Up::SlowSync => self.suspect_disk(live, session.id),
                    Up::Room(disk) => live.files.measured(session.id, disk),
                    Up::Footprint(run, Footprint { disk: 0, memory: 0 }) => _ = session.footprints.lock().remove(&run),
                    Up::Footprint(run, footprint) => _ = session.footprints.lock().insert(run, footprint),
                    Up::Fetched(blob) => live.files.confirmed(session.id, blob),
                    Up::StoreAway(run, url, why) => self.await_input(live, run, url, why),
                    Up::Files(files) => {
                        live.files.listed(session.id, files.held);
                        live.files.listed_aside(session.id, files.set_aside);
                    }
                    Up::Answer(number, answer) => {
                        if let Some(asker) = session.unanswered.lock().remove(&number) {
                            let _ = asker.send(answer);
                        }
                    }
                }
            }
        }
    }

    /// A registry that has lost its last submissions must not give their numbers to other runs.
    async fn skip_used_numbers(&self, inventory: &[(RunId, Presence)]) {
        let highest = inventory.iter().map(|&(run, _)| run).max().unwrap_or(0);
        if self.group.peek(|registry| registry.last_run < highest) {
            log(format_args!("a machine has had run {highest}, of which the registry knows nothing"));
            self.commit(Edit::SkipTo(highest)).await;
        }
    }

    /// Takes a machine into use, and has it drop what it keeps for runs that are over.
    fn enter(
        self: &Arc<Self>,
        live: &mut Live,
        registry: &Registry,
        session: &Arc<Session>,
        inventory: Vec<(RunId, Presence)>,
        files: Listing,
    ) {
        live.members.entry(session.id).or_default().connect(session.clone());
        session.send(Down::Voters(self.voters().iter().map(|voter| voter.address).collect()));
        live.tell_revoked(registry, session);
        let mut inventory: HashMap<RunId, Presence> = inventory.into_iter().collect();
        session.runs.lock().extend(inventory.keys());
        session.packing_lists.lock().extend(inventory.keys().map(|&run| (run, Listed::Perhaps)));
        live.spare(registry, session, &inventory, &files);
        self.take_back_parts(registry, &inventory, &files.held);
        live.files.listed_anew(session.id, files.held);
        live.files.listed_aside(session.id, files.set_aside);
        self.take_back_results(registry, session, &inventory);
        live.unrecorded.note(registry, session.id, &inventory);
        live.note_folders(registry, session, &inventory);
        for (id, run) in &live.runs {
            run.introduce(session, inventory.remove(id).unwrap_or_default(), registry);
        }
        inventory.into_keys().for_each(|run| deletion::close([session], registry, run));
        self.requeue.notify_one();
    }
}
