//! Sweeps: runs of tasks whose accesses recur, of which a walk visits only those that concern its node.
//!
//! A task is *idle* if passing it would change nothing but its outputs' versions, and the walk jumps over idle tasks.
//! Owners, homes and the marks of copies are therefore always up to date, and only versions and their writers' hashes
//! lag. [`Sweeps::newest`] derives those from the number of the sweep's first task and the writer's place in it.
//!
//! A task that is not known to be idle is *busy*. Visiting a task is always right, so every doubt makes it busy, and only
//! [`Walk::is_idle`] makes it idle again. Whatever that function looks at must change through [`Walk::set_home`],
//! [`Walk::note_new_owner`] or [`Walk::note_copy`].

use foldhash::HashMap;

use super::{Step, Table, Walk, WalkError, absorb, absorb_access};
use crate::stamp::GOLDEN;
use crate::{Access, NodeId, TileId};

/// A pattern knows which of its tasks use a tile only roughly: by *runs* of so many records, and by words of 64 tasks.
const RECORDS_A_RUN: usize = 32;

/// A sweep, as the walk sees it.
#[derive(Clone, Copy, Debug)]
pub struct Sweep {
    /// Names the sweeps that write the same tiles at the same places, such as all those of one grid.
    pub series: u64,
    /// Sweeps of one series with the same key and number of tasks must have the same accesses.
    pub key: u64,
    /// The hash of its kernel and of all its tasks' arguments. Each of its tasks has this fingerprint.
    pub fingerprint: u64,
    /// How many tasks it has.
    pub tasks: u32,
}

/// The sweeps that may write a tile without the walk's visit. Any other task that writes it is never idle.
#[derive(Clone, Copy, PartialEq)]
struct Sweepers {
    /// The place of the writer in each of them.
    place: u32,
    series: u16,
    /// One bit for each pattern of the series.
    patterns: u16,
}

impl Sweepers {
    /// No sweep claims the tile.
    const FREE: Self = Self { place: 0, series: 0, patterns: 0 };

    fn patterns(self) -> impl Iterator<Item = usize> {
        let rest = std::iter::successors(Some(self.patterns), |bits| Some(bits & bits.wrapping_sub(1)));
        rest.take_while(|&bits| bits != 0).map(|bits| bits.trailing_zeros() as usize)
    }
}

/// One sweep's place in the list.
#[derive(Clone, Copy)]
struct Pass {
    /// The number of the task before its first.
    base: u64,
    /// The hash of the list before it, and of the whole sweep.
    hash: u64,
    /// What the running hash has beside the list's.
    data: u64,
}

impl Pass {
    /// The list's hash after the task with this number.
    fn list_hash(self, number: u64) -> u64 {
        absorb(self.hash, number)
    }
}

/// What the walk keeps of the accesses that a key stands for.
struct Pattern {
    key: u64,
    /// The hash of all the accesses.
    hash: u64,
    /// That of each task's, by which a visit finds a key that is wrong.
    digests: Vec<u32>,
    /// One bit for each task.
    busy: Vec<u64>,
    /// Each word of `busy`, with each run of records that its tasks use.
    uses: Vec<(u32, u32)>,
    /// [`Sweeps::arrivals`], as far as `busy` allows for them.
    arrivals: u64,
    /// Its newest pass, which may be under way, and the one before.
    passes: [Option<Pass>; 2],
}

impl Pattern {
    fn set_busy(&mut self, place: u32, is_busy: bool) {
        let (word, bit) = (&mut self.busy[place as usize / 64], place % 64);
        *word = *word & !(1 << bit) | u64::from(is_busy) << bit;
    }

    /// Makes the tasks busy that may use a tile which has come to this node since the last call.
    #[cold]
    fn wake(&mut self, last_arrivals: &[u64], arrivals: u64) {
        for &(word, _) in self.uses.iter().filter(|&&(_, run)| last_arrivals[run as usize] > self.arrivals) {
            self.busy[word as usize] = !0;
        }
        self.arrivals = arrivals;
    }

    /// The first busy task from `place` on. It may lie past the last task.
    fn next_busy(&self, place: u64) -> Option<u64> {
        let (word, rest) = (place / 64, self.busy[place as usize / 64..].iter());
        let words =
            (word..).zip(rest).map(|(at, &bits)| (at, if at == word { bits & !0 << (place % 64) } else { bits }));
        words.filter(|&(_, bits)| bits != 0).map(|(at, bits)| at * 64 + u64::from(bits.trailing_zeros())).next()
    }
}

#[derive(Default)]
struct Series {
    /// All have the same number of tasks.
    patterns: Vec<Pattern>,
    claimed: Vec<TileId>,
}

/// The sweep that is under way.
#[derive(Clone, Copy)]
struct Current {
    series: usize,
    pattern: usize,
    pass: Pass,
    fingerprint: u64,
    /// The number of its last task.
    last: u64,
}

/// It stays empty until the first sweep, so that other programs pay nothing for it.
#[derive(Default)]
pub(super) struct Sweeps {
    series: Vec<Series>,
    /// Each series' place in `series`.
    places: HashMap<u64, usize>,
    /// For each record of the [`Table`], up to the last that was declared before a pattern was learnt.
    claims: Vec<Sweepers>,
    /// How often one of those has come to this node.
    arrivals: u64,
    /// For each run of them, that count when the last of its records came.
    last_arrivals: Vec<u64>,
    current: Option<Current>,
}

impl Sweeps {
    #[inline(always)]
    pub fn is_under_way(&self) -> bool {
        self.current.is_some()
    }

    /// The last of the first `tasks` tasks to write a tile by its claim, and the running hash just after that.
    #[inline]
    pub fn newest(&self, record: usize, tasks: u64) -> Option<(u64, u64)> {
        let claim = self.claim(record);
        let passes =
            claim.patterns().flat_map(|pattern| &self.series[usize::from(claim.series)].patterns[pattern].passes);
        let writers = passes.flatten().map(|pass| (pass.base + u64::from(claim.place) + 1, pass));
        let (number, pass) = writers.filter(|&(number, _)| number <= tasks).max_by_key(|&(number, _)| number)?;
        Some((number, pass.list_hash(number) ^ pass.data))
    }

    #[inline]
    fn claim(&self, record: usize) -> Sweepers {
        self.claims.get(record).copied().unwrap_or(Sweepers::FREE)
    }

    /// Has the walk visit the tasks that claim a tile, and all that use it if it `has_arrived` on this node.
    fn disturb(&mut self, record: usize, has_arrived: bool) {
        let claim = self.claim(record);
        for pattern in claim.patterns() {
            self.series[usize::from(claim.series)].patterns[pattern].set_busy(claim.place, true);
        }
        if let Some(last) = self.last_arrivals.get_mut(record / RECORDS_A_RUN).filter(|_| has_arrived) {
            self.arrivals += 1;
            *last = self.arrivals;
        }
    }

    /// Claims the outputs of a new pattern's task. Says whether it got each, once.
    fn stake(&mut self, tiles: &Table, accesses: &[Access], wanted: Option<Sweepers>) -> bool {
        let mut has_all = true;
        for &Access { tile, mode } in accesses {
            if tile >= tiles.len() {
                return false;
            }
            let claim = &mut self.claims[tiles.record(tile)];
            match wanted {
                _ if !mode.is_output() || !tiles.is_first(tile) => {}
                Some(wanted) if claim.patterns == 0 => {
                    *claim = wanted;
                    self.series[usize::from(wanted.series)].claimed.push(tile);
                }
                Some(wanted) if (claim.series, claim.place) == (wanted.series, wanted.place) => {
                    has_all &= claim.patterns & wanted.patterns == 0;
                    claim.patterns |= wanted.patterns;
                }
                _ => has_all = false,
            }
        }
        has_all && tiles.check_sets(accesses).is_ok()
    }
}

/// The claim of one task on its outputs. Past 65,536 series, tasks have none.
fn claim_of(series: usize, pattern: usize, place: u32) -> Option<Sweepers> {
    Some(Sweepers { place, series: series.try_into().ok()?, patterns: 1 << pattern })
}

impl Walk {
    /// Begins a sweep. If its key is new, `list` is called for each task's place, to fill an empty list with its accesses.
    ///
    /// Then pass each task that [`Walk::next_in_sweep`] names, as any other. Until that has named all, make no other
    /// call but [`Walk::stop`].
    pub fn begin_sweep(&mut self, sweep: Sweep, list: &mut dyn FnMut(u32, &mut Vec<Access>)) {
        assert!(!self.sweeps.is_under_way(), "a sweep is under way");
        if sweep.tasks == 0 {
            return;
        }
        let Sweeps { series: all, places, .. } = &mut self.sweeps;
        let series = *places.entry(sweep.series).or_insert_with(|| {
            all.push(Series::default());
            all.len() - 1
        });
        let is_known = |known: &Pattern| (known.key, known.digests.len()) == (sweep.key, sweep.tasks as usize);
        let pattern = all[series].patterns.iter().position(is_known).unwrap_or_else(|| self.learn(series, sweep, list));
        let known = &mut self.sweeps.series[series].patterns[pattern];
        let hash = [sweep.fingerprint, known.hash].into_iter().fold(self.list_hash, absorb);
        let pass = Pass { base: self.tasks, hash, data: self.data_hash ^ self.values_hash };
        known.passes = [Some(pass), known.passes[0]];
        let (fingerprint, last) = (sweep.fingerprint, self.tasks + u64::from(sweep.tasks));
        self.sweeps.current = Some(Current { series, pattern, pass, fingerprint, last });
    }

    /// Jumps to the sweep's next task that is busy or has a stop after it, and returns its place. With no such task, it
    /// ends the sweep.
    #[inline]
    pub fn next_in_sweep(&mut self) -> Option<u32> {
        let Current { series, pattern, pass, last, .. } = self.sweeps.current?;
        let pattern = &mut self.sweeps.series[series].patterns[pattern];
        if pattern.arrivals != self.sweeps.arrivals {
            pattern.wake(&self.sweeps.last_arrivals, self.sweeps.arrivals);
        }
        let to_busy = pattern.next_busy(self.tasks - pass.base).map(|place| pass.base + place - self.tasks);
        let to_stop = self.next_stop.checked_sub(self.position + 1);
        let idle = [to_busy, to_stop].into_iter().flatten().fold(last - self.tasks, u64::min);
        if idle > 0 {
            (self.position, self.tasks) = (self.position + idle, self.tasks + idle);
            self.list_hash = pass.list_hash(self.tasks);
        }
        self.sweeps.current.take_if(|_| self.tasks == last).is_none().then(|| (self.tasks - pass.base) as u32)
    }

    /// [`Walk::advance`] for a task of the sweep that is under way.
    #[inline(never)]
    pub(super) fn advance_in_sweep(&mut self, step: Step) -> Result<NodeId, WalkError> {
        let Current { series, pattern, pass, fingerprint, last } = self.sweeps.current.expect("one is under way");
        let place = (self.tasks - pass.base) as u32;
        let (runner, digest) = self.write_outputs(step.accesses, GOLDEN ^ step.fingerprint ^ fingerprint)?;
        if digest as u32 != self.sweeps.series[series].patterns[pattern].digests[place as usize] {
            return Err(WalkError::NotAsKeyed);
        }
        self.count_task(step.accesses, pass.list_hash(self.tasks + 1));
        let is_idle = self.is_idle(step.accesses, claim_of(series, pattern, place));
        self.sweeps.series[series].patterns[pattern].set_busy(place, !is_idle);
        self.sweeps.current.take_if(|_| self.tasks == last);
        Ok(runner)
    }

    /// Whether [`Walk::skip`] would pass a task, give no tile another owner, and write only versions that follow from
    /// `claim`. A tile that is going to come to this node counts as here already.
    fn is_idle(&self, accesses: &[Access], claim: Option<Sweepers>) -> bool {
        let first = accesses.iter().find(|access| access.mode.is_output());
        let (Some(first), Some(own), false) = (first, claim, self.jumps_nothing) else { return false };
        let runner = self.home(first.tile);
        accesses.iter().all(|&Access { tile, mode }| {
            let state = self.tiles[tile];
            let is_claimed = || {
                let claim = self.sweeps.claim(self.tiles.record(tile));
                Sweepers { patterns: claim.patterns & own.patterns, ..claim } == own
            };
            let is_elsewhere = state.owner != self.me && state.home != self.me;
            is_elsewhere && (!mode.is_output() || (state.owner == runner && !state.has_copy() && is_claimed()))
        })
    }

    /// Adds a sweep's pattern to its series, and returns its place there.
    fn learn(&mut self, series: usize, sweep: Sweep, list: &mut dyn FnMut(u32, &mut Vec<Access>)) -> usize {
        let (known, tasks) = (&self.sweeps.series[series].patterns, sweep.tasks as usize);
        if known.len() == u16::BITS as usize || known.first().is_some_and(|known| known.digests.len() != tasks) {
            self.forget(series);
        }
        self.sweeps.claims.resize(self.tiles.states.len(), Sweepers::FREE);
        self.sweeps.last_arrivals.resize(self.tiles.states.len().div_ceil(RECORDS_A_RUN), 0);
        let mut last_words = vec![u32::MAX; self.sweeps.last_arrivals.len()];
        let (index, mut accesses) = (self.sweeps.series[series].patterns.len(), Vec::new());
        let mut pattern = Pattern {
            key: sweep.key,
            hash: GOLDEN,
            digests: Vec::with_capacity(tasks),
            busy: vec![0; tasks.div_ceil(64)],
            uses: Vec::new(),
            arrivals: self.sweeps.arrivals,
            passes: [None; 2],
        };
        for place in 0..sweep.tasks {
            accesses.clear();
            list(place, &mut accesses);
            let (digest, claim) = (accesses.iter().fold(GOLDEN, absorb_access), claim_of(series, index, place));
            pattern.hash = absorb(pattern.hash, digest);
            pattern.digests.push(digest as u32);
            for run in accesses.iter().map(|access| self.tiles.record(access.tile) / RECORDS_A_RUN) {
                if last_words.get_mut(run).is_some_and(|last| std::mem::replace(last, place / 64) != place / 64) {
                    pattern.uses.push((place / 64, run as u32));
                }
            }
            // A task that breaks the rules is busy, so every node refuses it.
            pattern
                .set_busy(place, !(self.sweeps.stake(&self.tiles, &accesses, claim) && self.is_idle(&accesses, claim)));
        }
        self.sweeps.series[series].patterns.push(pattern);
        index
    }

    /// Stores the versions that a series' patterns stand for, and drops those.
    fn forget(&mut self, series: usize) {
        for tile in std::mem::take(&mut self.sweeps.series[series].claimed) {
            let record = self.tiles.record(tile);
            (self.tiles.states[record].version, self.tiles.written_by[record]) = self.written_in(record);
            self.sweeps.claims[record] = Sweepers::FREE;
        }
        self.sweeps.series[series].patterns.clear();
    }

    /// Has a tile's later versions written at `home`.
    pub(super) fn set_home(&mut self, tile: TileId, home: NodeId) {
        if std::mem::replace(&mut self.tiles[tile].home, home) != home {
            self.sweeps.disturb(self.tiles.record(tile), home == self.me);
        }
    }

    /// A task has given a tile another owner. If that is its home, its readers have been busy since it moved.
    #[cold]
    pub(super) fn note_new_owner(&mut self, tile: TileId) {
        self.sweeps.disturb(self.tiles.record(tile), self.owner(tile) == self.me && self.home(tile) != self.me);
    }

    /// This node uses a tile's current version, and so has a copy unless it is the owner.
    #[inline]
    pub(super) fn note_copy(&mut self, tile: TileId) {
        let is_copy = self.owner(tile) != self.me;
        if !self.tiles.set_copied(tile, is_copy) && is_copy {
            self.sweeps.disturb(self.tiles.record(tile), false);
        }
    }
}

#[cfg(test)]
mod tests;
