//! Lets a kernel share out work whose parts keep waiting for one another, such as the bands of a stencil with no halos.
//!
//! A part never blocks: it returns when it can't go on. So the parts need no worker each. One that no worker has come for
//! is advanced by the worker of a part before it, and a single thread can take them all in turn. So is one whose worker has
//! lost its core, or each step would wait for the scheduler.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::team::Mates;
use crate::{pieces, spare, wakefulness};

/// A worker that has been stuck for this long looks for a part whose own worker has lost its core.
const SPIN: Duration = Duration::from_micros(150);
/// If it finds none for this long, that worker is in the midst of its part, and may need this very core.
const SEARCH: Duration = Duration::from_micros(500);
/// After this long it sleeps between its tries.
const YIELD: Duration = Duration::from_millis(5);
const NAP: Duration = Duration::from_micros(100);
/// The work of a node's round is averaged over about this many rounds, since tasks come in any order.
const ROUNDS: u64 = 16;
/// The most that a part should take, as a share of a round that kept all workers busy. Parts that outnumber the workers hold up
/// the others, and each task's number is rounded up. See journal/cost-of-an-update.md.
const GRAIN: f64 = 1.3;

/// What a call has done with a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Advance {
    /// Nothing: it waits for another part.
    Stuck,
    /// Some of its work.
    Moved,
    /// The last of its work.
    Done,
}

#[repr(align(128))]
struct Seat<'a, P> {
    /// It is gone once it is done.
    part: Mutex<Option<&'a mut P>>,
    /// When its worker last tried it, in nanoseconds from the crew's start.
    tried: AtomicU64,
}

struct Crew<'a, P> {
    seats: Vec<Seat<'a, P>>,
    /// For each part, whether a worker has come for it.
    is_taken: Vec<AtomicBool>,
    has_panicked: AtomicBool,
    began: Instant,
}

/// Calls `advance` on each part until it is [done](Advance::Done). Inside a kernel, idle workers of its node take a part
/// each, and spin while that is stuck. Unless all parts are done, one of them must be able to move.
///
/// ```
/// # use ledgerline_node_io::{Advance, in_lockstep};
/// use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
///
/// // Three players take turns.
/// let (turn, mut players) = (AtomicUsize::new(0), [0, 1, 2]);
/// in_lockstep(&mut players, |next| {
///     if turn.compare_exchange(*next, *next + 1, SeqCst, SeqCst).is_err() {
///         return Advance::Stuck;
///     }
///     *next += 3;
///     if *next < 30 { Advance::Moved } else { Advance::Done }
/// });
/// assert_eq!(players, [30, 31, 32]);
/// ```
pub fn in_lockstep<P: Send>(parts: &mut [P], advance: impl Fn(&mut P) -> Advance + Sync) {
    let crew = Crew::of(parts);
    let Some(last) = crew.seats.len().checked_sub(1) else { return };
    let order = spread(last + 1);
    pieces::meanwhile(last, |piece| crew.work(order[piece + 1], &advance), || crew.work(0, &advance));
}

/// The numbers up to `count`, in an order whose every beginning is about evenly spread.
fn spread(count: usize) -> Vec<usize> {
    let mut order = Vec::from_iter(0..count);
    order.sort_unstable_by_key(|number| number.reverse_bits());
    order
}

impl<'a, P> Crew<'a, P> {
    fn of(parts: &'a mut [P]) -> Self {
        Self {
            is_taken: parts.iter().map(|_| AtomicBool::new(false)).collect(),
            seats: parts.iter_mut().map(|part| Seat { part: Mutex::new(Some(part)), tried: 0.into() }).collect(),
            has_panicked: AtomicBool::new(false),
            began: Instant::now(),
        }
    }

    /// Advances one part, and those after it that no worker has come for, until all of them are done.
    fn work(&self, own: usize, advance: &impl Fn(&mut P) -> Advance) {
        let _alarm = Alarm(&self.has_panicked);
        let (count, mut moved_at) = (self.seats.len(), self.now());
        let others = || (own + 1..count).chain(0..own);
        let mut now = moved_at;
        while !self.has_panicked.load(Relaxed) {
            let before = now;
            if !self.is_taken[own].load(Relaxed) {
                self.is_taken[own].store(true, Relaxed);
            }
            let adopted = others().take_while(|&next| !self.is_taken[next].load(Relaxed));
            let (mut has_moved, mut are_done) = (false, true);
            for seat in [own].into_iter().chain(adopted) {
                let advance = self.seats[seat].try_advance(advance);
                has_moved |= advance == Some(Advance::Moved);
                are_done &= advance.is_none_or(|advance| advance == Advance::Done);
                let tried = if advance == Some(Advance::Stuck) { before } else { self.now() };
                self.seats[seat].tried.store(tried, Relaxed);
            }
            if are_done {
                return;
            }
            now = self.now();
            if has_moved {
                moved_at = now;
                continue;
            }
            spare::note_time_waited(Duration::from_nanos(now - before));
            let waited = Duration::from_nanos(now - moved_at);
            if waited < SPIN {
                // A try slows the kernel on the core's other thread.
                (0..4).for_each(|_| std::hint::spin_loop());
            } else if let Some(left) = others().find(|&seat| self.seats[seat].is_left(now, advance)) {
                self.is_taken[left].store(false, Relaxed);
                now = self.now();
                moved_at = now;
            } else if waited < SEARCH {
                (0..16).for_each(|_| std::hint::spin_loop());
            } else if waited < wakefulness::OWN.extend(YIELD, self.began) {
                std::thread::yield_now();
            } else {
                std::thread::sleep(NAP);
            }
        }
    }

    fn now(&self) -> u64 {
        self.began.elapsed().as_nanos() as u64
    }
}

impl<P> Seat<'_, P> {
    /// Returns nothing if the part was done already.
    fn try_advance(&self, advance: &impl Fn(&mut P) -> Advance) -> Option<Advance> {
        let Some(mut seat) = self.part.try_lock() else { return Some(Advance::Stuck) };
        // A part that panics stays taken out.
        let part = seat.take()?;
        let advance = advance(part);
        *seat = Some(part).filter(|_| advance != Advance::Done);
        Some(advance)
    }

    /// Advances it if it can move, and its worker has not tried it for long.
    fn is_left(&self, now: u64, advance: &impl Fn(&mut P) -> Advance) -> bool {
        Duration::from_nanos(now.saturating_sub(self.tried.load(Relaxed))) > SPIN
            && !self.part.is_locked()
            && self.try_advance(advance).is_some_and(|advance| advance != Advance::Stuck)
    }
}

/// Tells the other workers that a part has panicked, so that they don't wait for it.
struct Alarm<'a>(&'a AtomicBool);

impl Drop for Alarm<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.store(true, Relaxed);
        }
    }
}

/// A task that comes again in every round, such as one block's in a grid's sweeps. Keep one for each, in the process's memory.
#[derive(Default)]
pub struct Recurring {
    /// All the work that its node had been told of when it last came.
    told: AtomicU64,
    /// [`ROUNDS`] times the work of its node between two of its turns.
    rounds: AtomicU64,
}

impl Recurring {
    /// Into how many parts [`in_lockstep`] the task should be cut, if one worker would take about this long.
    ///
    /// That goes by its share of all such work since its last turn.
    pub fn parts(&self, work: Duration) -> usize {
        let Some(mates) = Mates::of_this_thread().filter(Mates::have_cores) else { return 1 };
        let (pieces, work) = (mates.pieces(), work.as_nanos() as u64);
        let share = self.share(work, pieces.told.fetch_add(work, Relaxed) + work);
        ((pieces.workers() as f64 * share / GRAIN).ceil() as usize).clamp(1, pieces.workers())
    }

    fn share(&self, work: u64, told: u64) -> f64 {
        let (before, rounds) = (self.told.swap(told, Relaxed), self.rounds.load(Relaxed));
        if before == 0 {
            return 0.0;
        }
        let round = told.saturating_sub(before);
        let rounds = if rounds == 0 { round * ROUNDS } else { rounds - rounds / ROUNDS + round };
        self.rounds.store(rounds, Relaxed);
        ((work * ROUNDS) as f64 / rounds.max(1) as f64).min(1.0)
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::SeqCst;

    use super::*;

    /// A part takes a step only while neither neighbour is behind it.
    fn step(taken: &[AtomicUsize], part: usize) -> Advance {
        let own = taken[part].load(SeqCst);
        if taken[part.saturating_sub(1)..taken.len().min(part + 2)].iter().any(|other| other.load(SeqCst) < own) {
            return Advance::Stuck;
        }
        if taken[part].fetch_add(1, SeqCst) == 49 { Advance::Done } else { Advance::Moved }
    }

    #[test]
    fn all_parts_end_however_many_workers_come() {
        for helpers in 0..7 {
            let (taken, mut parts) = ([(); 7].map(|()| AtomicUsize::new(0)), Vec::from_iter(0..7));
            let (crew, advance) = (&Crew::of(&mut parts), &|part: &mut usize| step(&taken, *part));
            std::thread::scope(|scope| {
                spread(7)[..=helpers].iter().for_each(|&own| drop(scope.spawn(move || crew.work(own, advance))));
            });
            assert_eq!(taken.each_ref().map(|steps| steps.load(SeqCst)), [50; 7]);
        }
        assert_eq!(spread(7), [0, 4, 2, 6, 1, 5, 3]);
    }

    #[test]
    fn no_worker_waits_for_a_part_that_has_panicked() {
        let mut parts = [0, 1];
        let crew = &Crew::of(&mut parts);
        crew.is_taken[1].store(true, Relaxed);
        let advance = &|part: &mut usize| if *part == 1 { panic!("the second") } else { Advance::Stuck };
        std::thread::scope(|scope| {
            scope.spawn(|| crew.work(0, advance));
            assert!(catch_unwind(AssertUnwindSafe(|| crew.work(1, advance))).is_err());
        });
    }

    #[test]
    fn a_task_is_due_its_share_of_a_round_in_whatever_order_the_tasks_come() {
        let (tasks, mut told, mut shares) = ([(); 3].map(|()| Recurring::default()), 0, [0.0; 3]);
        for round in 0..200 {
            for task in (0..3).map(|place| if round % 2 == 0 { place } else { 2 - place }) {
                let work = [600, 300, 100][task];
                told += work;
                shares[task] = tasks[task].share(work, told);
            }
        }
        assert!(shares.iter().zip([0.6, 0.3, 0.1]).all(|(share, due)| (share / due - 1.0).abs() < 0.05), "{shares:?}");
    }
}
