//! Which machines hold each file, and which files are short of a copy.
//!
//! The registry says which files are needed, and the machines' disks say who holds them.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_blobs::{Blob, Disk};
use ledgerline_coordinator::MachineId;
use ledgerline_core::stamp::scramble;
use ledgerline_registry::Registry;
use tokio::time::Instant;

use super::sessions::Session;
use super::zones::alternate_zones;
use super::{Leader, Live};

/// The fewest copies that count as safe.
pub const COPIES: usize = 2;
/// How many files are copied at a time, for one purpose.
pub const AT_ONCE: usize = 64;
/// How many machines are tried for one file's copies, and how many are named as its sources.
pub const TRIES: usize = 6;
/// A small machine takes this much in, or sends it, within a few seconds.
const BUNDLE_BYTES: u64 = 256 << 20;

#[derive(Default)]
pub struct Files {
    holders: HashMap<Blob, BTreeSet<MachineId>>,
    held: HashMap<MachineId, HashSet<Blob>>,
    /// The files that a machine has found damaged or unreadable, if it has any.
    set_aside: HashMap<MachineId, Vec<Blob>>,
    /// The files whose damaged copies have failed to mend each other: on which machines, and when.
    pub unmended: HashMap<Blob, (Vec<MachineId>, Instant)>,
    /// What each machine has confirmed since its last list, which may have been made just before.
    arrived: HashMap<MachineId, HashSet<Blob>>,
    /// The machines that have been told to delete files since their last list.
    pub deleting: HashSet<MachineId>,
    /// Files that must not be deleted, because a submission or a collection is about to commit them.
    pins: HashMap<Blob, Pins>,
    disks: HashMap<MachineId, Disk>,
    /// For each input, the number that chooses its [bundle](Self::bundle)'s machines.
    bundles: HashMap<Blob, u64>,
    /// Whether a needed file may have lost a copy.
    touched: bool,
}

#[derive(Default)]
struct Pins {
    count: u32,
    /// How many copies are kept up. It is 0 until the file has had them.
    copies: usize,
}

impl Files {
    pub fn touch(&mut self) {
        self.touched = true;
    }

    pub fn take_touched(&mut self) -> bool {
        std::mem::take(&mut self.touched)
    }

    /// Puts a run's inputs into bundles of about [`BUNDLE_BYTES`]. All files of a bundle rank the machines alike, so they
    /// get their first copies together, and new ones together after a loss. A run needs all of its files. If thousands
    /// had machines of their own, nearly any two machines would have the only copies of one.
    ///
    /// A file that an earlier run has stays in that run's bundle.
    pub fn bundle(&mut self, inputs: impl Iterator<Item = Blob>) {
        let inputs = Vec::from_iter(inputs);
        let mut rest = &inputs[..];
        while !rest.is_empty() {
            let mut bytes = 0_u64;
            let fitting = rest.iter().take_while(|blob| {
                bytes = bytes.saturating_add(blob.bytes);
                bytes <= BUNDLE_BYTES
            });
            let bundle;
            (bundle, rest) = rest.split_at(fitting.count().max(1));
            let number = bundle.iter().fold(0, |number, &blob| rank(blob, number));
            bundle.iter().for_each(|&blob| _ = self.bundles.entry(blob).or_insert(number));
        }
    }

    /// Bundles the inputs of the registry's runs, as a new leader must, and forgets the files that are gone for good.
    pub fn bundle_all(&mut self, registry: &Registry, is_expected: impl Fn(Blob) -> bool) {
        self.bundles.retain(|blob, _| self.holders.contains_key(blob) || is_expected(*blob));
        registry.runs.values().filter(|run| !run.is_complete()).for_each(|run| self.bundle(run.spec.package.shipped()));
    }

    pub fn is_pinned(&self, blob: Blob) -> bool {
        self.pins.contains_key(&blob)
    }

    pub fn pinned(&self) -> impl Iterator<Item = Blob> {
        self.pins.keys().copied()
    }

    /// The files that some machine has, readable or not.
    pub fn all(&self) -> impl Iterator<Item = Blob> {
        self.holders.keys().chain(self.set_aside.values().flatten()).copied()
    }

    /// The machines on which `blob` takes room, readable or not.
    pub fn places(&self, blob: Blob) -> impl Iterator<Item = MachineId> {
        self.holders(blob).chain(self.damaged(blob))
    }

    /// The machines that have set their copy of `blob` aside.
    fn damaged(&self, blob: Blob) -> impl Iterator<Item = MachineId> {
        let aside = self.set_aside.iter().filter(move |(_, files)| files.iter().any(|file| file.hash == blob.hash));
        aside.map(|(&id, _)| id)
    }

    /// Takes note that a machine is told to delete these.
    pub fn deleted(&mut self, machine: MachineId, blobs: &[Blob]) {
        blobs.iter().for_each(|&blob| self.set(machine, blob, false));
        self.forget_damaged(machine, blobs);
        self.deleting.insert(machine);
    }

    fn forget_damaged(&mut self, machine: MachineId, blobs: &[Blob]) {
        if let Some(files) = self.set_aside.get_mut(&machine) {
            files.retain(|file| blobs.iter().all(|blob| blob.hash != file.hash));
        }
    }

    /// Takes note of all that a machine holds as its session begins. Nothing that it said before counts.
    pub fn listed_anew(&mut self, machine: MachineId, blobs: Vec<Blob>) {
        self.arrived.remove(&machine);
        self.set_aside.remove(&machine);
        self.listed(machine, blobs);
        self.touch();
    }

    /// Drops all that is known of a machine.
    pub fn forget(&mut self, machine: MachineId) {
        self.listed_anew(machine, Vec::new());
        self.held.remove(&machine);
        self.disks.remove(&machine);
    }

    /// Takes note of all that a machine holds.
    pub fn listed(&mut self, machine: MachineId, blobs: Vec<Blob>) {
        let (before, now) = (self.held.remove(&machine).unwrap_or_default(), HashSet::from_iter(blobs));
        let arrived = self.arrived.remove(&machine).unwrap_or_default();
        self.deleting.remove(&machine);
        self.touched |= before.is_empty() || !before.is_subset(&now);
        self.held.insert(machine, HashSet::new());
        for &blob in before.difference(&now) {
            self.set(machine, blob, self.is_pinned(blob) && arrived.contains(&blob));
        }
        now.into_iter().for_each(|blob| self.set(machine, blob, true));
    }

    /// Takes note of all that a machine has and can't read.
    pub fn listed_aside(&mut self, machine: MachineId, blobs: Vec<Blob>) {
        let known = HashSet::<&Blob>::from_iter(self.set_aside.get(&machine).into_iter().flatten());
        self.touched |= !blobs.iter().all(|blob| known.contains(blob));
        self.set_aside.insert(machine, blobs);
        self.set_aside.retain(|_, files| !files.is_empty());
    }

    /// Takes note that a machine has just said that it holds `blob`.
    pub fn confirmed(&mut self, machine: MachineId, blob: Blob) {
        self.arrived.entry(machine).or_default().insert(blob);
        self.forget_damaged(machine, &[blob]);
        self.set(machine, blob, true);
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
            self.unmended.remove(&blob);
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

    pub fn held_by(&self, machine: MachineId) -> impl Iterator<Item = Blob> {
        self.held.get(&machine).into_iter().flatten().copied()
    }

    pub fn holders(&self, blob: Blob) -> impl Iterator<Item = MachineId> {
        self.holders.get(&blob).into_iter().flatten().copied()
    }
}

/// An order of machines that is different for each file, and the same for every leader.
pub fn rank(blob: Blob, machine: MachineId) -> u64 {
    scramble(u64::from_le_bytes(*blob.hash.first_chunk().expect("a hash has 32 bytes")) ^ machine)
}

/// How many of `wanted` copies the active machines could hold if all were up, and no fewer than is safe.
pub fn attainable(registry: &Registry, wanted: usize) -> usize {
    registry.members().filter(|&(id, _)| registry.is_active(id)).take(wanted).count().max(COPIES)
}

/// How many of `wanted` copies a commit needs. Machines that are down, full, drained or forgotten lower nothing. It is
/// fewer only if the admin has removed machines, and the cluster then takes no new run that wants more.
pub fn required(registry: &Registry, wanted: usize) -> usize {
    required_among(registry.members().count(), registry, wanted)
}

/// The same if only this many members can hold a copy.
pub fn required_among(members: usize, registry: &Registry, wanted: usize) -> usize {
    members.saturating_add(registry.forgotten_sizes.len()).min(wanted).max(COPIES)
}

/// How many machines could hold a copy of a running run's save. Those are with its processes, which need cores.
pub fn machines_with_cores(registry: &Registry) -> usize {
    registry.members().filter(|(_, machine)| machine.profile.size.cores > 0).count()
}

/// Where a file is to have copies.
pub enum Want {
    /// On this many machines.
    Anywhere(usize),
    /// On this many machines, and on these if they can take it.
    First(Vec<MachineId>, usize),
    /// On these, though it has enough copies elsewhere.
    On(Vec<MachineId>),
    /// The same, on the first of these that can take it. No machine waits for that, since none of them may be able to.
    OnOneOf(Vec<MachineId>),
}

impl Live {
    /// Some machines that are up and hold `blob`.
    pub fn sources(&self, blob: Blob) -> Vec<SocketAddr> {
        let mut sources: Vec<_> = self.files.holders(blob).filter_map(|id| self.session(id)).collect();
        sources.sort_by_key(|session| (self.sick.machines.contains_key(&session.id), rank(blob, session.id)));
        sources.iter().take(TRIES).map(|session| session.profile.address).collect()
    }

    /// The machines that are up and have a damaged copy of `blob`.
    pub fn with_damaged(&self, blob: Blob) -> Vec<MachineId> {
        Vec::from_iter(BTreeSet::from_iter(self.files.damaged(blob).filter(|&id| self.session(id).is_some())))
    }

    /// Whether `blob` has no sound copy within reach, but damaged ones that have not failed to mend each other `lately`.
    pub fn is_to_be_mended(&self, blob: Blob, lately: Duration) -> bool {
        let machines = self.with_damaged(blob);
        let has_failed =
            self.files.unmended.get(&blob).is_some_and(|(on, at)| *on == machines && at.elapsed() < lately);
        machines.len() > 1 && !has_failed && self.sources(blob).is_empty()
    }

    /// A machine's [route](ledgerline_blobs::route) among those of a run that are up. They are in the order of their ids.
    pub fn route(&self, run: ledgerline_api::RunId, machine: MachineId) -> Vec<SocketAddr> {
        let placed = self.runs.get(&run).into_iter().flat_map(|active| active.placed.keys());
        let machines = Vec::from_iter(placed.filter_map(|&id| self.session(id)));
        let place = machines.partition_point(|other| other.id < machine);
        ledgerline_blobs::route(&machines, place).map(|above| above.profile.address).collect()
    }

    /// The addresses of those of these machines that are up.
    pub fn addresses(&self, machines: &[MachineId]) -> Vec<SocketAddr> {
        machines.iter().filter_map(|&id| Some(self.session(id)?.profile.address)).collect()
    }

    /// The machines that may hold a file which needs this many copies. Those on notice count only if too few others work,
    /// so that a run can still save or complete when all are going.
    pub fn keepers<'a>(&'a self, registry: &'a Registry, copies: usize) -> impl Iterator<Item = &'a Arc<Session>> {
        let are_few = self.working(registry).take(copies).count() < copies;
        self.sessions().filter(move |it| registry.is_active(it.id) && (are_few || !it.is_on_notice()))
    }

    /// The best machines to hold a file: first those that do or did, or that `hints` names, and last those that are sick or have no room. The
    /// zones take turns. An input goes by its bundle, and takes no hints. No store has it, so its first machine can't be
    /// reclaimed, if there is such a machine.
    pub fn homes_for(&self, registry: &Registry, blob: Blob, copies: usize, hints: &[SocketAddr]) -> Vec<Arc<Session>> {
        let bundle = self.files.bundles.get(&blob);
        let hints = if bundle.is_some() { &[] } else { hints };
        let rank = |id| bundle.map_or_else(|| rank(blob, id), |number| scramble(number ^ id));
        let holds = |id| self.files.holders.get(&blob).is_some_and(|holders| holders.contains(&id));
        let damaged = self.with_damaged(blob);
        let is_named = |it: &Session| holds(it.id) || damaged.contains(&it.id) || hints.contains(&it.profile.address);
        let shunned = self.shunned(registry, copies);
        let is_unfit = |id| self.room_on(id) < blob.bytes || shunned.contains(&id);
        let is_last_resort = |it: &Session| (it.is_on_notice(), !is_named(it) && is_unfit(it.id));
        let mut homes: Vec<_> = self.keepers(registry, copies).collect();
        homes.sort_by_cached_key(|it| (is_last_resort(it), !holds(it.id), !is_named(it), rank(it.id)));
        let lasting = homes.iter().position(|it| !it.profile.no_vote && is_last_resort(it) == (false, false));
        if let Some(place) = lasting.filter(|_| bundle.is_some()) {
            homes[..=place].rotate_right(1);
        }
        homes.chunk_by_mut(|a, b| is_last_resort(a) == is_last_resort(b)).for_each(alternate_zones);
        homes.into_iter().take(TRIES).cloned().collect()
    }

    /// The same for the fewest copies that are safe.
    pub fn homes(&self, registry: &Registry, blob: Blob, hints: &[SocketAddr]) -> Vec<Arc<Session>> {
        self.homes_for(registry, blob, COPIES, hints)
    }

    /// Whether enough machines work for a safe number of copies, but too few hold `blob` or have the `room` for it.
    pub fn lacks_room(&self, registry: &Registry, blob: Blob, room: fn(Disk) -> u64) -> bool {
        let has = |id| self.files.may_hold(id, blob) || self.files.damaged(blob).any(|it| it == id);
        let fits = |id| has(id) || self.files.disk(id).is_none_or(|it| room(it) >= blob.bytes);
        let machines = || self.working(registry);
        machines().take(COPIES).count() == COPIES && machines().filter(|it| fits(it.id)).take(COPIES).count() < COPIES
    }

    pub fn copies(&self, registry: &Registry, blob: Blob) -> usize {
        self.files.holders(blob).filter(|&id| self.works(registry, id)).count()
    }

    /// The files that must have copies, and how many.
    pub fn needed(&self, registry: &Registry) -> HashMap<Blob, usize> {
        let pinned = self.files.pins.iter().filter(|(_, pins)| pins.copies > 0);
        let mut needed = HashMap::from_iter(pinned.map(|(&blob, pins)| (blob, pins.copies)));
        for run in registry.runs.values() {
            for blob in run.needs() {
                let copies = needed.entry(blob).or_default();
                *copies = run.copies().max(*copies);
            }
        }
        let lost = self.of_lost_runs(registry, self.files.all().filter(|blob| !needed.contains_key(blob)));
        needed.extend(lost.into_iter().map(|(blob, _)| (blob, COPIES)));
        needed
    }

    /// If `blob` is an input that only reclaimable machines hold: the best few of the others that have room for it.
    fn lasting_homes(&self, registry: &Registry, blob: Blob) -> Option<Vec<MachineId>> {
        let (number, lasts) = (self.files.bundles.get(&blob)?, |session: &Arc<Session>| !session.profile.no_vote);
        let holders = self.files.holders(blob).filter(|&id| self.works(registry, id));
        if holders.filter_map(|id| self.session(id)).any(lasts) {
            return None;
        }
        let with_room = self.working(registry).filter(|it| lasts(it) && self.room_on(it.id) >= blob.bytes);
        let mut homes = Vec::from_iter(with_room.map(|it| it.id));
        homes.sort_by_key(|id| scramble(number ^ id));
        homes.truncate(TRIES);
        Some(homes).filter(|homes| !homes.is_empty())
    }

    /// The files that lack a copy, and where they are to have them.
    pub fn short_of_copies(&self, registry: &Registry) -> HashMap<Blob, Want> {
        let (mut short, zones) = (HashMap::new(), self.zones(registry));
        for (blob, wanted) in self.needed(registry) {
            if !self.has_copies(registry, &zones, blob, attainable(registry, wanted)) {
                short.insert(blob, Want::Anywhere(wanted));
            } else if let Some(homes) = self.lasting_homes(registry, blob) {
                short.insert(blob, Want::OnOneOf(homes));
            }
        }
        for (part, machines) in registry.runs.values().flat_map(|run| self.parts_astray(registry, run)) {
            let want = short.entry(part).or_insert_with(|| Want::On(machines.clone()));
            if let Want::Anywhere(copies) = *want {
                *want = Want::First(machines, copies);
            }
        }
        short
    }

    /// A run that may need this machine's damaged copy of a file, to mend another with.
    pub fn run_to_mend_from(&self, registry: &Registry, machine: MachineId) -> Option<ledgerline_api::RunId> {
        let damaged = self.files.set_aside.get(&machine)?;
        let is_wanted =
            |&blob: &Blob| damaged.iter().any(|it| it.hash == blob.hash) && self.copies(registry, blob) < COPIES;
        registry.runs.iter().find(|(_, run)| run.needs().iter().any(is_wanted)).map(|(&id, _)| id)
    }

    /// Whether a file that this machine may hold is short of copies elsewhere. The machine takes no work.
    pub fn is_needed_for_files(&self, registry: &Registry, machine: MachineId) -> bool {
        let is_arriving = |&blob: &Blob| self.files.may_hold(machine, blob) && self.copies(registry, blob) < COPIES;
        let is_awaited = |(blob, want)| !matches!(want, Want::OnOneOf(_)) && self.files.may_hold(machine, blob);
        self.files.pins.keys().any(is_arriving) || self.short_of_copies(registry).into_iter().any(is_awaited)
    }
}

/// Keeps a file from being deleted while it exists.
pub struct Pinned {
    leader: Arc<Leader>,
    pub blob: Blob,
}

impl Pinned {
    pub fn new(leader: &Arc<Leader>, blob: Blob) -> Self {
        leader.live.lock().files.pins.entry(blob).or_default().count += 1;
        Self { leader: leader.clone(), blob }
    }

    /// From here on the file's copies are counted and kept up, like those of a file that the registry names.
    pub fn keep_up(&self, copies: usize) {
        self.leader.live.lock().files.pins.entry(self.blob).and_modify(|pins| pins.copies = pins.copies.max(copies));
    }
}

impl Drop for Pinned {
    fn drop(&mut self) {
        let live = &mut *self.leader.live.lock();
        live.spared.used(self.blob);
        if let Some(pins) = live.files.pins.remove(&self.blob).filter(|pins| pins.count > 1) {
            live.files.pins.insert(self.blob, Pins { count: pins.count - 1, ..pins });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ONE: Blob = Blob { hash: [1; 32], bytes: 10 };
    const OTHER: Blob = Blob { hash: [2; 32], bytes: 10 };

    /// A failed read may tell of the loss before the machine's list does.
    #[test]
    fn new_damage_has_the_files_looked_over_though_the_machine_has_no_more_of_it_than_before() {
        let mut files = Files::default();
        files.listed_aside(1, vec![ONE]);
        assert!(files.take_touched());
        files.listed_aside(1, vec![ONE]);
        assert!(!files.take_touched());
        files.listed_aside(1, vec![OTHER]);
        assert!(files.take_touched());
    }

    #[test]
    fn a_mended_copy_no_longer_counts_as_damaged() {
        let mut files = Files::default();
        files.listed_aside(1, vec![ONE, OTHER]);
        files.confirmed(1, ONE);
        assert_eq!([ONE, OTHER].map(|blob| files.damaged(blob).count()), [0, 1]);
    }
}
