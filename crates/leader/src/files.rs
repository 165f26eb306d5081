//! Keeping as many copies of every file as the runs that need it ask for, and none of the others.
//!
//! The registry says which files are needed, and the machines' disks say who holds them.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use ledgerline_blobs::{Blob, Disk};
use ledgerline_coordinator::MachineId;
use ledgerline_core::stamp::scramble;
use ledgerline_registry::Registry;
use ledgerline_registry::session::{Ask, Down};
use tokio::time::{Instant, sleep};

use super::early::backups_of;
use super::sessions::Session;
use super::{Leader, Live, TICK};
use crate::log;

/// The fewest copies that count as safe.
pub const COPIES: usize = 2;
/// How many files are copied at a time, for one purpose.
pub const AT_ONCE: usize = 64;
/// How many machines are tried for one file's copies, and how many are named as its sources.
const TRIES: usize = 6;
/// How often all files are looked over, even if nothing is known to have changed.
const SWEEP: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Files {
    holders: HashMap<Blob, BTreeSet<MachineId>>,
    held: HashMap<MachineId, HashSet<Blob>>,
    /// Files that must not be deleted, because a submission or a collection is about to commit them.
    pinned: HashMap<Blob, u32>,
    unneeded_since: HashMap<Blob, Instant>,
    disks: HashMap<MachineId, Disk>,
    /// Whether a needed file may have lost a copy.
    touched: bool,
}

impl Files {
    pub fn touch(&mut self) {
        self.touched = true;
    }

    /// Takes note of all that a machine holds.
    pub fn listed(&mut self, machine: MachineId, blobs: Vec<Blob>) {
        let (before, now) = (self.held.remove(&machine).unwrap_or_default(), HashSet::from_iter(blobs));
        self.touched |= before.is_empty() || !before.is_subset(&now);
        self.held.insert(machine, HashSet::new());
        for &blob in before.difference(&now) {
            // The list may have been made just before a pinned file arrived.
            self.set(machine, blob, self.pinned.contains_key(&blob));
        }
        now.into_iter().for_each(|blob| self.set(machine, blob, true));
    }

    /// Takes note of a machine's free room. With more, it may take a copy, and with less it may have to shed some.
    pub fn measured(&mut self, machine: MachineId, disk: Disk) {
        self.disks.insert(machine, disk);
        self.touch();
    }

    pub fn disk(&self, machine: MachineId) -> Option<Disk> {
        self.disks.get(&machine).copied()
    }

    /// Whether the machine holds `blob`, or has not said what it holds.
    pub fn may_hold(&self, machine: MachineId, blob: Blob) -> bool {
        self.held.get(&machine).is_none_or(|held| held.contains(&blob))
    }

    pub fn set(&mut self, machine: MachineId, blob: Blob, holds: bool) {
        let (holders, held) = (self.holders.entry(blob).or_default(), self.held.entry(machine).or_default());
        if holds {
            holders.insert(machine);
            held.insert(blob);
        } else {
            holders.remove(&machine);
            held.remove(&blob);
            if holders.is_empty() {
                self.holders.remove(&blob);
            }
        }
    }

    pub fn holders(&self, blob: Blob) -> impl Iterator<Item = MachineId> {
        self.holders.get(&blob).into_iter().flatten().copied()
    }
}

/// An order of machines that is different for each file, and the same for every leader.
fn rank(blob: Blob, machine: MachineId) -> u64 {
    scramble(u64::from_le_bytes(*blob.hash.first_chunk().expect("a hash has 32 bytes")) ^ machine)
}

/// The files that runs need, with the most copies that any of those asks for.
fn needed(registry: &Registry) -> HashMap<Blob, usize> {
    let mut needed = HashMap::new();
    for run in registry.runs.values() {
        for blob in run.needs() {
            let copies = needed.entry(blob).or_default();
            *copies = run.copies().max(*copies);
        }
    }
    needed
}

impl Live {
    /// Some machines that are up and hold `blob`.
    pub fn sources(&self, blob: Blob) -> Vec<SocketAddr> {
        let mut sources: Vec<_> = self.files.holders(blob).filter_map(|id| self.session(id)).collect();
        sources.sort_by_key(|session| rank(blob, session.id));
        sources.iter().take(TRIES).map(|session| session.profile.address).collect()
    }

    /// The addresses of those of these machines that are up.
    pub fn addresses(&self, machines: &[MachineId]) -> Vec<SocketAddr> {
        machines.iter().filter_map(|&id| Some(self.session(id)?.profile.address)).collect()
    }

    /// Where a further copy of `blob` belongs, if it is an early part.
    fn hints(&self, registry: &Registry, blob: Blob) -> Vec<SocketAddr> {
        let run = registry.runs.values().find(|run| run.early_parts.contains(&blob));
        let holder = self.files.holders(blob).find(|&id| self.session(id).is_some());
        run.zip(holder).map(|(run, holder)| self.addresses(&backups_of(run, holder))).unwrap_or_default()
    }

    /// The best machines to hold `blob`: first those that do, or that `hints` names, and last those with no room.
    pub fn homes(&self, registry: &Registry, blob: Blob, hints: &[SocketAddr]) -> Vec<Arc<Session>> {
        let holds = |id| self.files.holders.get(&blob).is_some_and(|holders| holders.contains(&id));
        let mut homes: Vec<_> = self.working(registry).collect();
        // An input takes its room twice on a machine that runs it.
        let is_full = |id| self.files.disk(id).is_some_and(|disk| disk.free / 2 < blob.bytes);
        homes.sort_by_cached_key(|it| {
            (!holds(it.id), !hints.contains(&it.profile.address), is_full(it.id), rank(blob, it.id))
        });
        homes.into_iter().take(TRIES).cloned().collect()
    }

    /// Whether enough machines work for a safe number of copies, but too few hold `blob` or have the `room` for it.
    pub fn lacks_room(&self, registry: &Registry, blob: Blob, room: fn(Disk) -> u64) -> bool {
        let fits = |id| self.files.may_hold(id, blob) || self.files.disk(id).is_none_or(|it| room(it) >= blob.bytes);
        let machines = || self.working(registry);
        machines().take(COPIES).count() == COPIES && machines().filter(|it| fits(it.id)).take(COPIES).count() < COPIES
    }

    pub fn copies(&self, registry: &Registry, blob: Blob) -> usize {
        self.files.holders(blob).filter(|&id| self.session(id).is_some() && registry.is_active(id)).count()
    }

    /// How many of `wanted` copies the machines that take work could hold, and no fewer than is safe.
    pub fn attainable(&self, registry: &Registry, wanted: usize) -> usize {
        self.working(registry).take(wanted).count().max(COPIES)
    }

    /// The files with fewer copies than they could have, and how many they are to have.
    pub fn short_of_copies(&self, registry: &Registry) -> Vec<(Blob, usize)> {
        let is_short = |&(blob, wanted): &_| self.copies(registry, blob) < self.attainable(registry, wanted);
        needed(registry).into_iter().filter(is_short).collect()
    }

    /// Whether a file on this machine, which takes no work, is short of copies elsewhere.
    pub fn is_needed_for_files(&self, registry: &Registry, machine: MachineId) -> bool {
        let Some(held) = self.files.held.get(&machine) else { return false };
        held.iter().any(|blob| self.files.pinned.contains_key(blob) && self.copies(registry, *blob) < COPIES)
            || self.short_of_copies(registry).iter().any(|(blob, _)| held.contains(blob))
    }

    /// Deletes those of `blobs` that nothing needs. The caller has just confirmed that it leads.
    ///
    /// Whatever is about to need a file pins it and then asks for it on the same sessions, so it finds the file either
    /// kept or already gone.
    pub fn delete_unneeded(&mut self, registry: &Registry, blobs: impl IntoIterator<Item = Blob>) {
        let (needed, mut by_machine) = (needed(registry), HashMap::<MachineId, Vec<Blob>>::new());
        for blob in blobs.into_iter().filter(|blob| !needed.contains_key(blob) && !self.files.pinned.contains_key(blob))
        {
            self.files.holders(blob).for_each(|id| by_machine.entry(id).or_default().push(blob));
        }
        for (id, blobs) in by_machine {
            if let Some(session) = self.session(id).cloned() {
                blobs.iter().for_each(|&blob| self.files.set(id, blob, false));
                session.send(Down::Delete(blobs));
            }
        }
    }

    /// The files that nothing has needed for `keep`, and then the oldest of those that nothing needs, until they take
    /// less of each disk than it has free.
    fn expired(&mut self, registry: &Registry, keep: Duration) -> Vec<Blob> {
        let (needed, files) = (needed(registry), &mut self.files);
        let unneeded = files.holders.keys().filter(|blob| !needed.contains_key(blob));
        let since = |blob: &Blob| files.unneeded_since.get(blob).copied().unwrap_or_else(Instant::now);
        files.unneeded_since = unneeded.map(|blob| (*blob, since(blob))).collect();
        let mut newest_first = Vec::from_iter(files.unneeded_since.iter().map(|(&blob, &since)| (since, blob)));
        newest_first.sort_unstable_by(|a, b| b.cmp(a));
        let mut room: HashMap<_, _> = files.disks.iter().map(|(&id, disk)| (id, disk.free)).collect();
        newest_first.retain(|&(since, blob)| {
            let is_in_the_way = files.holders(blob).any(|id| room.get(&id).is_some_and(|&room| room < blob.bytes));
            let goes = is_in_the_way || since.elapsed() >= keep;
            files.holders(blob).filter(|_| !goes).for_each(|id| _ = room.entry(id).and_modify(|it| *it -= blob.bytes));
            goes
        });
        newest_first.into_iter().map(|(_, blob)| blob).collect()
    }
}

/// Keeps a file from being deleted while it exists.
pub struct Pinned {
    leader: Arc<Leader>,
    pub blob: Blob,
}

impl Drop for Pinned {
    fn drop(&mut self) {
        let files = &mut self.leader.live.lock().files;
        files.unneeded_since.remove(&self.blob);
        if let Some(pins) = files.pinned.remove(&self.blob).filter(|&pins| pins > 1) {
            files.pinned.insert(self.blob, pins - 1);
        }
    }
}

/// Why a file could not be given its copies.
pub enum Uncopied {
    /// No machine that is up has it whole.
    Lacking,
    /// Too few machines could take it, for this reason.
    Short(String),
}

impl Leader {
    /// Has `wanted` machines confirm that they hold `blob`, fetching it from its holders or from `hints` if need be.
    /// Where only two can, that will do, and the third copy is made later.
    pub(super) async fn replicate(
        self: &Arc<Self>,
        blob: Blob,
        wanted: usize,
        hints: &[SocketAddr],
    ) -> Result<Pinned, Uncopied> {
        let homes = self.with(|live, registry| {
            *live.files.pinned.entry(blob).or_default() += 1;
            live.homes(registry, blob, hints)
        });
        let pinned = Pinned { leader: self.clone(), blob };
        let (mut copies, mut trouble) = (0, "fewer than two machines are up and take work".to_owned());
        for home in &homes {
            let sources = [&self.live.lock().sources(blob), hints].concat();
            let Some(answer) = home.ask(Ask::Hold(blob, sources)).await else { continue };
            self.live.lock().files.set(home.id, blob, answer.is_ok());
            match answer {
                Ok(_) if copies + 1 == wanted => return Ok(pinned),
                Ok(_) => copies += 1,
                Err(error) => {
                    if homes.len() >= COPIES {
                        trouble = format!("{}: {error}", home.profile.name);
                    }
                    let holders: Vec<_> = self.live.lock().files.holders(blob).take(TRIES).collect();
                    holders.into_iter().for_each(|holder| self.doubt(holder));
                }
            }
        }
        // A machine that has yet to dial this leader, or to be given up, may still take a copy.
        if copies >= COPIES {
            let is_settled = self.live.lock().is_settled();
            return if is_settled { Ok(pinned) } else { Err(Uncopied::Short("a machine has yet to answer".into())) };
        }
        Err(if copies == 0 && homes.len() >= COPIES { Uncopied::Lacking } else { Uncopied::Short(trouble) })
    }

    pub(super) async fn tend_files(self: &Arc<Self>) {
        let mut swept = Instant::now();
        loop {
            sleep(TICK).await;
            let due = swept.elapsed() >= SWEEP.min(self.policy.keep_files);
            let found = self.with(|live, registry| {
                // A machine that has yet to dial this leader still holds its files.
                (live.is_settled() && (std::mem::take(&mut live.files.touched) || due)).then(|| {
                    let mut short = live.short_of_copies(registry);
                    short.retain(|&(blob, _)| !live.sources(blob).is_empty());
                    (short, live.expired(registry, self.policy.keep_files))
                })
            });
            let Some((short, expired)) = found else { continue };
            swept = Instant::now();
            if !expired.is_empty() {
                self.confirm().await;
                self.with(|live, registry| live.delete_unneeded(registry, expired));
            }
            let copies = futures_util::stream::iter(short).map(|(blob, wanted)| async move {
                let hints = self.with(|live, registry| live.hints(registry, blob));
                self.replicate(blob, wanted, &hints).await.is_ok()
            });
            let copied: Vec<bool> = copies.buffer_unordered(AT_ONCE).collect().await;
            if !copied.is_empty() {
                let done = copied.iter().filter(|&&ok| ok).count();
                log(format_args!("{done} of {} files that were short of a copy have two or more again", copied.len()));
            }
        }
    }
}
