//! All that the leader has machines delete.
//!
//! A run's saves and results go only on the evidence of a commit: its completion or its removal. That the registry does
//! not know a run is no such evidence, since the registry may be an old one. So every copy of a part has its run's
//! [`Claim`] on its own disk, and only files with no standing claim are treated as a cache.

use std::cell::LazyCell;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::{RunId, STILL_SENDING_EVERY};
use ledgerline_blobs::Blob;
use ledgerline_coordinator::MachineId;
use ledgerline_registry::session::{Claim, Down, Listing, Presence};
use ledgerline_registry::{Edit, Registry, Run, receipt};
use tokio::time::Instant;

use super::sessions::Session;
use super::{Leader, Live};
use crate::log;

/// How long a client has to put a submission's files on the machines, whatever `--keep-files` says.
const UPLOAD_LIMIT: Duration = Duration::from_secs(3600);
/// For this long after its client's last word, an upload may take all of a disk's room.
const UPLOAD_SILENCE: Duration = STILL_SENDING_EVERY.saturating_mul(6);

/// The files that no run needs, and why they are still kept.
#[derive(Default)]
pub struct Spared {
    unneeded_since: HashMap<Blob, Instant>,
    /// The files of submissions that have yet to be confirmed, and when their clients last asked about them.
    expected: HashMap<Blob, Instant>,
    /// The claims that machines have shown or have been given, by the hashes of their files.
    claims: HashMap<[u8; 32], BTreeSet<Claim>>,
    /// For a machine that has had runs which the registry does not know: those, and the files that may be theirs. Inputs
    /// have no claims, and neither have the parts that releases up to 0.5.0 stored.
    of_lost_runs: HashMap<MachineId, (Vec<RunId>, HashSet<Blob>)>,
}

impl Spared {
    /// Says whether the claim is new.
    pub fn claim(&mut self, hash: [u8; 32], claim: Claim) -> bool {
        self.claims.entry(hash).or_default().insert(claim)
    }

    /// Takes back a claim that this leader has made, for a part that no commit came to name.
    pub fn withdraw(&mut self, blob: Blob, claim: Claim) {
        self.claims.entry(blob.hash).and_modify(|claims| _ = claims.remove(&claim));
    }

    pub fn claims(&self, blob: Blob) -> impl Iterator<Item = Claim> {
        self.claims.get(&blob.hash).into_iter().flatten().copied()
    }

    /// Whether a run may need `blob` although the registry does not say so. A claim stands until its run is removed, or
    /// is complete, since the registry then names all of its parts.
    fn is_claimed(&self, registry: &Registry, removed: &HashSet<RunId>, blob: Blob) -> bool {
        self.claims(blob).any(|claim| {
            let is_settled = |run: &Run| run.is_complete() && run.spec.receipt(blob) == claim.receipt;
            !is_void(registry, removed, &blob.hash, claim) && !registry.runs.get(&claim.run).is_some_and(is_settled)
        })
    }

    /// The time for which a file is kept starts anew.
    pub fn used(&mut self, blob: Blob) {
        self.unneeded_since.remove(&blob);
    }

    /// The files that go as soon as their room is needed.
    pub fn cached(&self) -> impl Iterator<Item = Blob> {
        self.unneeded_since.keys().copied()
    }

    pub fn expect(&mut self, blobs: &[Blob]) {
        self.expected.extend(blobs.iter().map(|&blob| (blob, Instant::now())));
    }

    /// A client that sends files keeps asking about them.
    pub fn asked_about(&mut self, blobs: &[Blob]) {
        blobs.iter().for_each(|&blob| _ = self.expected.entry(blob).and_modify(|asked| *asked = Instant::now()));
    }

    pub fn is_expected(&self, blob: Blob) -> bool {
        self.expected.contains_key(&blob)
    }

    pub fn arrived(&mut self, blobs: &[Blob]) {
        blobs.iter().for_each(|blob| _ = self.expected.remove(blob));
    }
}

/// Whether the run that has this claim on a file is removed. It may be a lost one, whose number a known run has too.
fn is_void(registry: &Registry, removed: &HashSet<RunId>, file: &[u8; 32], claim: Claim) -> bool {
    let secret = registry.runs.get(&claim.run).map(|run| &run.spec.secret);
    let secret = secret.or_else(|| Some(&registry.removed.get(&claim.run)?.secret));
    match secret.is_some_and(|secret| receipt(secret, file) != claim.receipt) {
        true => registry.removed_unknown.contains(&claim.run),
        false => removed.contains(&claim.run),
    }
}

/// Has machines stop a run's nodes, and delete what the committed registry says is of no more use.
pub fn close<'a>(sessions: impl IntoIterator<Item = &'a Arc<Session>>, registry: &Registry, run: RunId) {
    let keep = registry.keep(run);
    sessions.into_iter().for_each(|session| session.send(Down::Close(run, keep)));
}

impl Live {
    /// Takes note of a machine's claims, and keeps all its `files` if it has had a run of which the registry knows nothing.
    pub fn spare(
        &mut self,
        registry: &Registry,
        session: &Session,
        inventory: &HashMap<RunId, Presence>,
        files: &Listing,
    ) {
        inventory.values().flat_map(|it| &it.claims).for_each(|&(hash, claim)| _ = self.spared.claim(hash, claim));
        let mut runs = Vec::from_iter(inventory.keys().copied());
        runs.retain(|&run| !registry.runs.contains_key(&run) && !registry.is_removed(run));
        self.spared.of_lost_runs.remove(&session.id);
        if !runs.is_empty() {
            runs.sort_unstable();
            let name = &session.profile.name;
            log(format_args!("{name} keeps the runs {runs:?}, which the registry has lost. The admin can `rm` them"));
            let needed = self.needed(registry);
            let files = files.held.iter().chain(&files.set_aside).copied().filter(|blob| !needed.contains_key(blob));
            self.spared.of_lost_runs.insert(session.id, (runs, files.collect()));
        }
    }

    /// Those of the `files` that are results of a run which the registry has lost, each with that run.
    pub fn of_lost_runs(&self, registry: &Registry, files: impl Iterator<Item = Blob>) -> Vec<(Blob, RunId)> {
        let removed = LazyCell::new(|| registry.removed_runs().collect());
        let of_lost_run = |blob: Blob| {
            let is_lost = |claim: &Claim| {
                registry.runs.get(&claim.run).is_none_or(|run| run.spec.receipt(blob) != claim.receipt)
                    && !is_void(registry, &removed, &blob.hash, *claim)
            };
            Some((blob, self.spared.claims(blob).find(is_lost)?.run))
        };
        files.filter_map(of_lost_run).collect()
    }

    /// A run that the registry has lost, and of which this machine holds results.
    pub fn lost_run_on(&self, registry: &Registry, machine: MachineId) -> Option<RunId> {
        self.session(machine)?;
        Some(self.of_lost_runs(registry, self.files.held_by(machine)).first()?.1)
    }

    /// Deletes those of `blobs` that nothing needs or claims. The caller has just confirmed that it leads.
    ///
    /// Whatever is about to need a file pins it and then asks for it on the same sessions, so it finds the file either
    /// kept or already gone.
    pub fn delete_unneeded(&mut self, registry: &Registry, blobs: impl IntoIterator<Item = Blob>) {
        let (needed, mut by_machine) = (self.needed(registry), HashMap::<MachineId, Vec<Blob>>::new());
        // A machine names a file by its hash alone, so one that it has listed with a wrong size may be mended by now.
        let wanted = HashSet::<_>::from_iter(needed.into_keys().chain(self.files.pinned()).map(|blob| blob.hash));
        let removed = registry.removed_runs().collect();
        let goes = |blob: &Blob| !wanted.contains(&blob.hash) && !self.spared.is_claimed(registry, &removed, *blob);
        for blob in blobs.into_iter().filter(goes) {
            self.files.places(blob).for_each(|id| by_machine.entry(id).or_default().push(blob));
        }
        for (id, blobs) in by_machine {
            if let Some(session) = self.session(id).cloned() {
                self.files.deleted(id, &blobs);
                session.send(Down::Delete(blobs));
            }
        }
    }

    /// The files that nothing has needed for `keep`, and then the oldest of those that nothing needs, until they take
    /// less of each disk than it has free.
    fn expired(&mut self, registry: &Registry, keep: Duration) -> Vec<Blob> {
        let (needed, files, spared) = (self.needed(registry), &self.files, &mut self.spared);
        spared.expected.retain(|_, asked| asked.elapsed() < UPLOAD_LIMIT);
        let removed = HashSet::from_iter(registry.removed_runs());
        spared.of_lost_runs.retain(|_, (runs, _)| runs.iter().any(|run| !removed.contains(run)));
        spared.claims.iter_mut().for_each(|(file, it)| it.retain(|&claim| !is_void(registry, &removed, file, claim)));
        spared.claims.retain(|_, claims| !claims.is_empty());
        let is_spared = |blob: &Blob| {
            spared.is_claimed(registry, &removed, *blob)
                || spared.expected.get(blob).is_some_and(|asked| asked.elapsed() < UPLOAD_SILENCE)
                || spared.of_lost_runs.values().any(|(_, files)| files.contains(blob))
        };
        let unneeded = files.all().filter(|blob| !needed.contains_key(blob) && !is_spared(blob));
        let since = |blob: Blob| spared.unneeded_since.get(&blob).copied().unwrap_or_else(Instant::now);
        spared.unneeded_since = unneeded.map(|blob| (blob, since(blob))).collect();
        let mut newest_first = Vec::from_iter(spared.unneeded_since.iter().map(|(&blob, &since)| (since, blob)));
        newest_first.sort_unstable_by(|a, b| b.cmp(a));
        let mut room: HashMap<_, _> = self.members.keys().flat_map(|&id| Some((id, files.disk(id)?.free))).collect();
        newest_first.retain(|&(since, blob)| {
            let is_in_the_way = files.holders(blob).any(|id| room.get(&id).is_some_and(|&room| room < blob.bytes));
            let goes = is_in_the_way || since.elapsed() >= keep && !spared.expected.contains_key(&blob);
            files.holders(blob).filter(|_| !goes).for_each(|id| _ = room.entry(id).and_modify(|it| *it -= blob.bytes));
            goes
        });
        newest_first.into_iter().map(|(_, blob)| blob).collect()
    }

    /// The parts of removed runs that need not be looked for any more.
    fn swept(&self, registry: &Registry) -> BTreeSet<Blob> {
        let needed = self.needed(registry);
        let has_told = |id| self.session(id).is_some() && !self.files.deleting.contains(&id);
        let all_have_told = registry.members().all(|(id, _)| has_told(id));
        let is_gone = |part| all_have_told && self.files.places(part).next().is_none();
        let removed = registry.removed_runs().collect();
        let is_anothers = |part| needed.contains_key(&part) || self.spared.is_claimed(registry, &removed, part);
        registry.removed_parts.iter().copied().filter(|&part| is_anothers(part) || is_gone(part)).collect()
    }
}

impl Leader {
    /// Deletes the cached files whose time is up, and what machines still have of removed runs' results.
    pub(super) fn sweep_files(self: &Arc<Self>) {
        let (goes, swept) = self.with(|live, registry| {
            let mut goes = live.expired(registry, self.policy.keep_files);
            let is_in_reach = |part: &&Blob| live.files.places(**part).any(|id| live.session(id).is_some());
            goes.extend(registry.removed_parts.iter().filter(is_in_reach));
            (goes, live.swept(registry))
        });
        let leader = self.clone();
        self.spawn(async move {
            if !goes.is_empty() {
                leader.confirm().await;
                leader.with(|live, registry| live.delete_unneeded(registry, goes));
            }
            if !swept.is_empty() {
                leader.commit(Edit::Swept(swept)).await;
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_blobs::Disk;

    use super::*;

    #[test]
    fn an_upload_that_fits_is_kept_for_as_long_as_its_client_is_heard() {
        let deleted_from_a_disk_of = |total: u64, is_heard: bool| {
            let (mut live, upload) = (Live::default(), [1, 2, 3, 4].map(|it| Blob { hash: [it; 32], bytes: 25 << 20 }));
            live.members.entry(0).or_default();
            live.spared.expect(&upload);
            live.spared.expected.values_mut().for_each(|asked| *asked -= UPLOAD_SILENCE);
            live.spared.asked_about(if is_heard { &upload } else { &[] });
            live.files.listed(0, upload.into());
            live.files.measured(0, Disk { total, free: total - (100 << 20) });
            live.expired(&Registry::default(), UPLOAD_LIMIT).len()
        };
        assert_eq!(deleted_from_a_disk_of(270 << 20, false), 0);
        assert_eq!(deleted_from_a_disk_of(135 << 20, false), 3);
        assert_eq!(deleted_from_a_disk_of(135 << 20, true), 0);
    }
}
