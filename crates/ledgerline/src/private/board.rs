//! The tiles and the unfinished tasks of a flow inside this process, which any number of threads work off.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use anyhow::bail;
use ledgerline_core::job::{Job, Writer};
use ledgerline_core::{Access, Buffer, TileId, stamp};
use ledgerline_node_io::{SpareWork, stand_by};
use parking_lot::{Condvar, Mutex, MutexGuard};

use super::Crew;
use crate::kernel::{Failure, Kernel, Runner};
use crate::sequential::operand;
use crate::{Result, bad_input};

/// A task or a recipe.
pub(super) struct Work {
    pub kernel: Kernel,
    pub writer: Writer,
    /// Each with its tile's size at that point of the list.
    pub accesses: Vec<(Access, usize)>,
}

/// Work that has been added and has not succeeded yet.
struct Pending {
    /// A thread takes it from here.
    work: Option<Work>,
    /// How many others it still waits for, and those that wait for it.
    unmet: usize,
    followers: Vec<u64>,
}

/// A tile. It has one version at a time, so a writer waits for the readers before it.
#[derive(Default)]
struct Slot {
    /// It has none while it is all zeros, or is being written.
    value: Option<Arc<Buffer>>,
    /// Whether that comes from a task, and not from its recipe.
    is_written: bool,
    last_writer: Option<u64>,
    readers: Vec<u64>,
}

/// Work is known by its place in the list.
#[derive(Default)]
struct State {
    tiles: Vec<Slot>,
    pending: BTreeMap<u64, Pending>,
    ready: BTreeSet<u64>,
    failures: BTreeMap<u64, Failure>,
    added: u64,
}

impl State {
    fn add(&mut self, work: Work) {
        self.added += 1;
        let Self { tiles, pending, added: number, .. } = self;
        let number = *number;
        let mut unmet = 0;
        for (Access { tile, mode }, _) in &work.accesses {
            let Slot { last_writer, readers, .. } = &mut tiles[*tile as usize];
            for earlier in last_writer.iter().chain(readers.iter().take_while(|_| mode.is_output())) {
                if let Some(earlier) = pending.get_mut(earlier) {
                    earlier.followers.push(number);
                    unmet += 1;
                }
            }
            if mode.is_output() {
                *last_writer = Some(number);
                readers.clear();
                continue;
            }
            if readers.len() == readers.capacity() {
                readers.retain(|reader| pending.contains_key(reader));
                readers.reserve(readers.len());
            }
            readers.push(number);
        }
        pending.insert(number, Pending { work: Some(work), unmet, followers: Vec::new() });
        self.ready.extend((unmet == 0).then_some(number));
    }
}

/// What the threads share.
pub(super) struct Board {
    state: Mutex<State>,
    /// Whether any work is ready, and how much has ended, to look at without the lock.
    has_ready: AtomicBool,
    ended: AtomicU64,
    is_over: AtomicBool,
    /// Its own helpers wait for the first, and the program's thread for the second.
    is_ready: Condvar,
    has_finished: Condvar,
    /// That of its kernels' flows, or the one that it belongs to if it is such a flow.
    pub crew: Arc<Crew>,
    is_nested: bool,
}

thread_local! {
    /// It outlasts any one flow, so that short ones are audited too. A kernel's own flow gets another.
    static RUNNER: Cell<Option<(f64, Runner)>> = const { Cell::new(None) };
}

impl Board {
    pub fn new(crew: Arc<Crew>, is_nested: bool) -> Self {
        let (state, has_ready, ended, is_over, is_ready, has_finished) = Default::default();
        Self { state, has_ready, ended, is_over, is_ready, has_finished, crew, is_nested }
    }

    /// Works until the board is closed.
    pub fn help(&self) {
        let mut state = self.state.lock();
        while !self.is_over.load(Relaxed) {
            if self.run_one(&mut state) {
                continue;
            }
            let is_called = || self.has_ready() || self.crew.any() || self.is_over.load(Relaxed);
            let sleep = || {
                let mut state = self.state.lock();
                if state.ready.is_empty() && !is_called() {
                    self.is_ready.wait(&mut state);
                }
            };
            MutexGuard::unlocked(&mut state, || match self.crew.any() {
                true => self.crew.do_some(),
                false => stand_by(is_called, sleep),
            });
        }
    }

    /// Wakes a thread that has nothing to do.
    pub fn wake_one(&self) {
        _ = self.is_ready.notify_one() || self.has_finished.notify_one();
    }

    /// Wakes them all.
    pub fn wake_all(&self) {
        self.is_ready.notify_all();
        self.has_finished.notify_all();
    }

    pub fn close(&self) {
        let _state = self.state.lock();
        self.is_over.store(true, Relaxed);
        self.is_ready.notify_all();
    }

    pub fn declare(&self) {
        self.state.lock().tiles.push(Slot::default());
    }

    /// Adds work, and returns once no more than `ahead` is unfinished.
    pub fn add(&self, work: Work, ahead: usize) -> Result<()> {
        let mut state = self.state.lock();
        state.add(work);
        self.work_until(state, |state| state.pending.len() <= ahead)
    }

    pub fn finish_all(&self) -> Result<()> {
        self.work_until(self.state.lock(), |state| state.pending.is_empty())
    }

    /// A tile's value after all the work that has been added.
    pub fn value(&self, tile: TileId, bytes: usize) -> Result<Arc<Buffer>> {
        let state = self.state.lock();
        let writer = state.tiles[tile as usize].last_writer;
        self.work_until(state, |state| writer.is_none_or(|writer| !state.pending.contains_key(&writer)))?;
        Ok(self.state.lock().tiles[tile as usize].value.clone().unwrap_or_else(|| zeros(tile, bytes)))
    }

    /// The tiles that tasks have written, once all work is finished.
    pub fn written(&self) -> Vec<(TileId, Arc<Buffer>)> {
        let state = self.state.lock();
        let written = (0..).zip(&state.tiles).filter(|(_, slot)| slot.is_written);
        written.filter_map(|(tile, slot)| Some((tile, slot.value.clone()?))).collect()
    }

    /// Takes back what [`Board::written`] gave.
    pub fn restore(&self, values: Vec<(TileId, Arc<Buffer>)>) {
        let tiles = &mut self.state.lock().tiles;
        for (tile, value) in values {
            tiles[tile as usize] = Slot { value: Some(value), is_written: true, ..Slot::default() };
        }
    }

    pub fn has_ready(&self) -> bool {
        self.has_ready.load(Relaxed)
    }

    /// Runs the earliest work that is ready, if there is any.
    pub fn try_one(&self) -> bool {
        let mut state = self.state.lock();
        let has_run = self.run_one(&mut state);
        self.announce(&state);
        has_run
    }

    /// After a failure it finishes all earlier work, so that the error is the first in the list, as on one thread.
    fn work_until(&self, mut state: MutexGuard<State>, is_done: impl Fn(&State) -> bool) -> Result<()> {
        loop {
            match state.failures.first_key_value() {
                _ if self.crew.is_stopped() => bail!("the run was stopped"),
                Some((first, _)) if state.pending.keys().next() != Some(first) => {}
                Some((_, Failure::BadInput(why))) => return Err(bad_input(why)),
                Some((_, failure)) => bail!("{failure}"),
                None if is_done(&state) => break,
                None => {}
            }
            if self.is_nested && self.crew.has_urgent_before(self) {
                self.announce(&state);
                MutexGuard::unlocked(&mut state, || self.crew.do_some());
            } else if !self.run_one(&mut state) {
                self.wait(&mut state);
            }
        }
        self.announce(&state);
        Ok(())
    }

    /// Does the crew's other work, or else waits for some of this board's to end.
    fn wait(&self, state: &mut MutexGuard<State>) {
        let ended = self.ended.load(Relaxed);
        let sleep = || {
            let mut state = self.state.lock();
            if self.ended.load(Relaxed) == ended {
                self.has_finished.wait(&mut state);
            }
        };
        MutexGuard::unlocked(state, || match self.crew.any() {
            true => self.crew.do_some(),
            false => stand_by(|| self.ended.load(Relaxed) != ended || self.crew.any(), sleep),
        });
    }

    /// Calls for help if work is ready that this thread is not about to take.
    fn announce(&self, state: &State) {
        let has_ready = !state.ready.is_empty();
        let had_ready = self.has_ready.swap(has_ready, Relaxed);
        match self.is_nested {
            true if has_ready && !had_ready => self.crew.call(),
            false if has_ready => drop(self.is_ready.notify_one()),
            _ => {}
        }
    }

    fn run_one(&self, state: &mut MutexGuard<State>) -> bool {
        let number = state.ready.pop_first();
        // The thread that comes calls the next.
        self.has_ready.store(false, Relaxed);
        let Some(number) = number else { return false };
        self.announce(state);
        let work = state.pending.get_mut(&number).and_then(|pending| pending.work.take());
        let Work { kernel, writer, accesses } = work.expect("work is ready only once");
        let written = || accesses.iter().filter(|(it, _)| it.mode.is_output()).map(|(it, _)| it.tile as usize);
        let values = Vec::from_iter(accesses.iter().map(|(it, _)| state.tiles[it.tile as usize].value.clone()));
        // Letting go of the old versions allows the job to change them in place.
        written().for_each(|tile| state.tiles[tile].value = None);
        let outcome = MutexGuard::unlocked(state, || {
            let operands = accesses.iter().zip(values).map(|(&(Access { tile, mode }, bytes), old)| {
                operand(mode, old.unwrap_or_else(|| zeros(tile, bytes)), bytes)
            });
            let (job, audit) = (Job { writer, operands: operands.collect(), for_others: 0 }, self.crew.audit);
            let mut runner = RUNNER.take().filter(|it| it.0 == audit).map_or_else(|| Runner::new(audit), |it| it.1);
            let is_due = runner.audit_is_due(&kernel, &job);
            let outcome = runner.run(&{ kernel }, job, is_due);
            RUNNER.set(Some((audit, runner)));
            outcome
        });
        match outcome {
            Ok((outputs, _)) => {
                let State { tiles, pending, ready, .. } = &mut **state;
                for (tile, new) in written().zip(outputs) {
                    (tiles[tile].value, tiles[tile].is_written) = (Some(new), matches!(writer, Writer::Task(_)));
                }
                for follower in pending.remove(&number).into_iter().flat_map(|done| done.followers) {
                    let unmet = &mut pending.get_mut(&follower).expect("it has waited for this").unmet;
                    *unmet -= 1;
                    ready.extend((*unmet == 0).then_some(follower));
                }
            }
            Err(failure) => drop(state.failures.insert(number, failure)),
        }
        self.ended.fetch_add(1, Relaxed);
        self.has_finished.notify_one();
        true
    }
}

fn zeros(tile: TileId, bytes: usize) -> Arc<Buffer> {
    Arc::new(Buffer::zeros(bytes, stamp::first(tile)))
}
