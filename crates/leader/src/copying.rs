//! Giving files their copies, counting them again before a commit, and keeping them up.

mod surplus;

use std::collections::{HashMap, HashSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::{self, FuturesUnordered};
use ledgerline_blobs::Blob;
use ledgerline_coordinator::{Place, Spread};
use ledgerline_registry::Registry;
use ledgerline_registry::session::Ask;
use tokio::time::{Instant, MissedTickBehavior};

use super::files::{AT_ONCE, COPIES, Pinned, TRIES, Want, required};
use super::sessions::Session;
use super::{Leader, Live, TICK};
use crate::log;

/// How often all files are looked over, even if nothing is known to have changed.
const SWEEP: Duration = Duration::from_secs(15);

/// How long after a failure damaged copies try again to mend each other. A link or a full disk may have been the cause.
const MEND_AGAIN: Duration = Duration::from_secs(600);

/// A look at the files takes one at every run. It is followed by a rest of this many times as long.
const REST: u32 = 20;

/// Why a file could not be given its copies.
pub enum Uncopied {
    /// No machine that is up has it whole.
    Lacking,
    /// Too few machines could take it, for this reason.
    Short(String),
}

impl Live {
    /// What `copies` copies of `blob` need now.
    fn spread_of(&self, registry: &Registry, blob: Blob, copies: usize) -> Spread {
        self.zones(registry).spread(copies, blob.bytes, &self.places(registry, self.files.holders(blob)))
    }
}

impl Leader {
    /// Has the [`required`] machines confirm that they hold a file whole, fetching it from its holders or from `hints` if need
    /// be. A machine that holds it already reads it through.
    pub(super) async fn replicate(
        self: &Arc<Self>,
        blob: Blob,
        wanted: usize,
        hints: &[SocketAddr],
    ) -> Result<Pinned, Uncopied> {
        let pinned = Pinned::new(self, blob);
        let (homes, spread) = self.with(|live, registry| {
            let copies = required(registry, wanted);
            (live.homes_for(registry, blob, copies, hints), live.spread_of(registry, blob, copies))
        });
        self.hold(blob, &homes, spread, hints).await?;
        pinned.keep_up(wanted);
        Ok(pinned)
    }

    /// Asks `homes` in turn, until those that hold `blob` are enough for `spread`. One that is slow and sick is asked last.
    async fn hold(
        self: &Arc<Self>,
        blob: Blob,
        homes: &[Arc<Session>],
        spread: Spread,
        hints: &[SocketAddr],
    ) -> Result<(), Uncopied> {
        let (wanted, mut copies) = (spread.machines, Vec::<Place>::new());
        let mut trouble = format!("fewer than {wanted} machines are up and take work");
        let mut turns = VecDeque::from_iter(homes.iter().map(|home| (home, true)));
        while let Some((home, is_first_turn)) = turns.pop_front() {
            if copies.len() >= wanted && copies.iter().any(|place| place.zone == home.place.zone) {
                continue;
            }
            let sources =
                self.with(|live, _| [&live.sources(blob), hints, &live.addresses(&live.with_damaged(blob))].concat());
            let claims = self.live.lock().spared.claims(blob).collect();
            let answer = tokio::select! {
                answer = home.ask(Ask::Hold(blob, claims, sources)) => answer,
                () = self.until_lagging(home.id), if is_first_turn && !turns.is_empty() => {
                    turns.push_back((home, false));
                    continue;
                }
            };
            match answer {
                Some(Ok(_)) => {
                    self.live.lock().files.confirmed(home.id, blob);
                    copies.push(home.place);
                    if spread.is_met_by(copies.iter().copied()) {
                        return Ok(());
                    }
                }
                Some(Err(error)) => {
                    self.live.lock().files.set(home.id, blob, false);
                    if homes.len() >= wanted {
                        trouble = format!("{}: {error}", home.profile.name);
                    }
                    let holders: Vec<_> = self.live.lock().files.holders(blob).take(TRIES).collect();
                    holders.into_iter().for_each(|holder| self.doubt(holder));
                }
                None => {}
            }
        }
        Err(if copies.is_empty() && homes.len() >= wanted { Uncopied::Lacking } else { Uncopied::Short(trouble) })
    }

    /// Counts the copies of files that have had them, and makes those that have gone since. It returns the files that
    /// can't get them. If there are none, all have their copies at the moment that it returns, so call it right
    /// before the commit that relies on them.
    pub(super) async fn recount(self: &Arc<Self>, blobs: &[Blob], wanted: usize) -> Vec<(Blob, Uncopied)> {
        loop {
            let short: Vec<_> = self.with(|live, registry| {
                let (wanted, zones) = (required(registry, wanted), live.zones(registry));
                let keepers = HashMap::<_, _>::from_iter(live.keepers(registry, wanted).map(|it| (it.id, it.place)));
                let is_short = |&blob: &Blob| {
                    let held = live.files.holders(blob).filter_map(|id| keepers.get(&id).copied());
                    !zones.are_enough(wanted, blob.bytes, &Vec::from_iter(held))
                };
                blobs.iter().copied().filter(is_short).collect()
            });
            if short.is_empty() {
                return Vec::new();
            }
            let failed = self.reread(short, wanted).await;
            if !failed.is_empty() {
                return failed;
            }
        }
    }

    /// [Replicates](Self::replicate) files that are needed already, and returns those for which that fails.
    pub(super) async fn reread(self: &Arc<Self>, blobs: Vec<Blob>, wanted: usize) -> Vec<(Blob, Uncopied)> {
        let failure = |blob: Blob| async move { Some((blob, self.replicate(blob, wanted, &[]).await.err()?)) };
        stream::iter(blobs).map(failure).buffer_unordered(AT_ONCE).filter_map(std::future::ready).collect().await
    }

    /// Has the holders of these files read them, and returns those of which each says that its copy is gone or past mending.
    pub(super) async fn without_sound_copy(&self, blobs: Vec<Blob>) -> Vec<Blob> {
        let lost = |blob: Blob| async move {
            let (holders, sources, claims) = self.with(|live, _| {
                let holders = Vec::from_iter(live.files.holders(blob).flat_map(|id| live.session(id).cloned()));
                let sources = [live.sources(blob), live.addresses(&live.with_damaged(blob))].concat();
                (holders, sources, Vec::from_iter(live.spared.claims(blob)))
            });
            // Two are asked at a time, so that one which is paused holds nobody up.
            let ask = |holder: Arc<Session>| {
                let hold = Ask::Hold(blob, claims.clone(), sources.clone());
                async move { (holder.id, holder.ask(hold).await) }
            };
            let mut answers = stream::iter(holders).map(ask).buffer_unordered(COPIES);
            while let Some((holder, answer)) = answers.next().await {
                answer?.err()?;
                self.live.lock().files.set(holder, blob, false);
            }
            Some(blob)
        };
        stream::iter(blobs).map(lost).buffer_unordered(AT_ONCE).filter_map(std::future::ready).collect().await
    }

    /// Makes as many of a needed file's copies as the machines that are up allow, and says whether that worked.
    async fn mend(self: &Arc<Self>, blob: Blob, want: Want) -> bool {
        let _pinned = Pinned::new(self, blob);
        let (homes, spread) = self.with(|live, registry| {
            let (homes, wanted) = match &want {
                Want::Anywhere(copies) => (live.homes(registry, blob, &[]), *copies),
                Want::First(machines, copies) => (live.homes(registry, blob, &live.addresses(machines)), *copies),
                Want::On(machines) | Want::OnOneOf(machines) => {
                    (machines.iter().flat_map(|&id| live.session(id).cloned()).collect(), machines.len())
                }
            };
            let spread = live.spread_of(registry, blob, wanted.min(homes.len()).max(COPIES));
            match want {
                Want::On(_) => (homes, Spread { zones: 0, ..spread }),
                Want::OnOneOf(_) => (homes, Spread { machines: 1, zones: 0 }),
                Want::Anywhere(_) | Want::First(..) => (homes, spread),
            }
        });
        let damaged = self.live.lock().with_damaged(blob);
        if damaged.len() > 1 {
            // Only a machine with a damaged copy can mend, and one that drains is no home.
            let menders = self.with(|live, _| Vec::from_iter(damaged.iter().flat_map(|&id| live.session(id).cloned())));
            let _ = self.hold(blob, &menders, Spread { machines: 1, zones: 0 }, &[]).await;
        }
        let is_done = self.hold(blob, &homes, spread, &[]).await.is_ok();
        if damaged.len() > 1 && self.live.lock().sources(blob).is_empty() {
            self.live.lock().files.unmended.insert(blob, (damaged, Instant::now()));
        }
        let claims = Vec::from_iter(self.live.lock().spared.claims(blob));
        join_all(claims.into_iter().map(|claim| self.give_receipts(claim.run, blob))).await;
        if is_done && matches!(want, Want::First(..)) {
            self.live.lock().files.touch();
        }
        is_done
    }

    /// The files that are short of a copy which the machines that are up could make, the most urgent last.
    fn to_mend(&self) -> Vec<(Blob, Want)> {
        self.with(|live, registry| {
            live.files.bundle_all(registry, |blob| live.spared.is_expected(blob));
            let machines = live.working(registry).count();
            let mut short = Vec::from_iter(live.short_of_copies(registry));
            let can_be_copied = |blob| !live.sources(blob).is_empty() && live.copies(registry, blob) < machines;
            short.retain(|&(blob, _)| can_be_copied(blob) || live.is_to_be_mended(blob, MEND_AGAIN));
            short.sort_by_cached_key(|&(blob, _)| std::cmp::Reverse(live.copies(registry, blob)));
            short
        })
    }

    /// Keeps up the copies of needed files, and deletes the others in time. A slow copy holds up no other.
    pub(super) async fn tend_files(self: &Arc<Self>) {
        let mut ticker = tokio::time::interval(TICK);
        ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut waiting, mut busy, mut copies) = (Vec::new(), HashSet::new(), FuturesUnordered::new());
        let (mut swept, mut done, mut tried) = (Instant::now(), 0, 0);
        // The files that a sweep has passed over as they were being copied, perhaps to a machine that is lost since.
        let mut passed_over = HashSet::new();
        let mut rest = Duration::ZERO;
        let mut shedding = FuturesUnordered::new();
        let (mut listing, mut lists_are_due) = (FuturesUnordered::new(), false);
        loop {
            tokio::select! {
                Some(()) = shedding.next() => {}
                Some(()) = listing.next() => {}
                Some((blob, is_done)) = copies.next() => {
                    busy.remove(&blob);
                    (done, tried) = (done + usize::from(is_done), tried + 1);
                    lists_are_due = true;
                    if passed_over.remove(&blob) {
                        self.live.lock().files.touch();
                    }
                }
                _ = ticker.tick() => {
                    let is_due = swept.elapsed() >= SWEEP.min(self.policy.keep_files);
                    // A machine that has yet to dial this leader still holds its files.
                    if swept.elapsed() >= rest && self.with(|live, _| live.is_settled() && (live.files.take_touched() || is_due)) {
                        (swept, waiting) = (Instant::now(), self.to_mend());
                        passed_over.extend(waiting.extract_if(.., |(blob, _)| busy.contains(blob)).map(|(blob, _)| blob));
                        self.sweep_files();
                        rest = (swept.elapsed() * REST).min(SWEEP);
                        lists_are_due = true;
                        if shedding.is_empty() {
                            shedding.push(self.shed_surplus());
                        }
                    }
                    if listing.is_empty() && std::mem::take(&mut lists_are_due) {
                        listing.push(self.send_all_lists());
                    }
                }
            }
            while busy.len() < AT_ONCE
                && let Some((blob, want)) = waiting.pop()
            {
                busy.insert(blob);
                copies.push(async move { (blob, self.mend(blob, want).await) });
            }
            if busy.is_empty() && tried > 0 {
                log(format_args!("{done} of {tried} files that were short of a copy have two or more again"));
                (done, tried) = (0, 0);
            }
        }
    }
}
