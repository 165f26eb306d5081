//! Which patches are due at a step, and which of those steps are light. It mirrors the CPU's `schedule` and `wholes`.

use std::collections::HashMap;

use ledgerline_gpu::ptx::{Mask, Team, Word};

use super::memory::entry::{COPIES, NORTH_IS_DUE, SINCE, WEST_IS_DUE};
use super::memory::state::{
    ASKED, ASLEEP, COPY, FIRST, IS_AWAKE, IS_BARRED, IS_DUE, IS_FIT, IS_LIGHT, LAST_DUE, LEVEL, RANK, SURGES, WHOLE,
};
use super::patches::Scope;
pub use crate::kernel::schedule::SLOWEST;

/// The rows of patches that a warp plans.
pub const PLANNED: u32 = 4;

/// Where a step is in its cycle.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum When {
    First,
    /// It is the first of a later phase.
    Judged,
    Plain,
}

fn less(value: Word, by: impl ledgerline_gpu::ptx::Value<Word>) -> Word {
    (value - by).max_signed(0)
}

fn rank(s: &Scope, haste: Word) -> Word {
    less(Word::of(127), haste >> 23).min(s.slowest + 1)
}

/// The level of whole steps that the bits of a haste allow.
fn whole_level(haste: Word) -> Word {
    less(Word::of(126), haste >> 23).min(u32::from(SLOWEST))
}

/// A patch's `state`, given the bits of its greatest hastes at the cycle's start.
pub fn start(s: &Scope, state: Word, [haste, whole_haste]: [Word; 2]) -> Word {
    let (rank, whole, is_asleep) = (rank(s, haste), whole_level(whole_haste), haste.eq(0));
    let awake = state.with(LEVEL, less(rank, 1)).with(RANK, rank).with(ASKED, rank.min(s.slowest));
    is_asleep.pick(state, awake).with(WHOLE, whole) | IS_AWAKE
}

/// Likewise at the start of a later phase, at which it takes a whole step.
pub fn hear(s: &Scope, state: Word, [haste, whole_haste]: [Word; 2]) -> Word {
    let (rank, old_rank, whole) = (rank(s, haste), state.field(RANK), whole_level(whole_haste).min(state.field(WHOLE)));
    let least_news = old_rank.eq(ASLEEP).pick(1, (Word::of(128) - old_rank) << 23);
    let is_news = whole.lt(state.field(WHOLE)) | least_news.le(haste);
    let quickened = [(LEVEL, less(rank, 1)), (RANK, rank), (ASKED, rank.min(s.slowest))]
        .into_iter()
        .fold(state, |new, (bits, to)| new.with(bits, state.field(bits).min(to)));
    let state = is_news.pick(quickened, state).with(WHOLE, whole);
    let level = state.field(LEVEL);
    (level.lt(whole) & level.eq(state.field(FIRST))).pick(state, state & !IS_FIT)
}

/// The state of a patch that is due, and has its level for the step.
fn taken(s: &Scope, state: Word, when: When) -> Word {
    let (level, whole) = (state.field(LEVEL), state.field(WHOLE));
    let (is_fit, is_light) = if when == When::First {
        ((level + constant!(is_raining).bits()).lt(whole) & !state.has(IS_BARRED), None)
    } else {
        // A tangent is for one length of wait.
        let is_fit =
            state.has(IS_FIT) & !state.has(IS_BARRED) & level.eq(state.field(FIRST)) & level.le(number!(slowest_fit));
        (is_fit, Some(is_fit & number!(slowest_due).lt(whole)))
    };
    let state =
        ((state ^ (1 << COPY.0)) & !IS_FIT).with(LAST_DUE, s.step) | (IS_DUE | IS_AWAKE) | is_fit.pick(IS_FIT, 0);
    is_light.map_or(state, |is_light| state | is_light.pick(IS_LIGHT, 0))
}

/// Lists the patches that are due at a step, and the others that they touch. A thread has some rows of one column.
pub fn plan(s: &Scope, when: When) {
    let (col, top, lane) = (s.thread, Word::rows()[0] * PLANNED, s.thread & 31);
    let is_within = |row: Word, col: Word| (row - 1).lt(number!(down) - 2) & (col - 1).lt(s.across - 2);
    (col & !31).lt(s.across).then(|| {
        let (first, mut known) = (top * s.across + col, HashMap::new());
        let mut state = |down: i32, right: i32| {
            let read = || array!(old_states).at(first + s.across * down as u32, 1).on(right).read::<1>()[0];
            *known.entry((down, right)).or_insert_with(read)
        };
        let mut found = Vec::<([Word; 3], [(Mask, Word); 2])>::new();
        for down in 0..PLANNED as i32 {
            let (patch, is_real) = (first + s.across * down as u32, is_within(top + down as u32, col));
            let [(level, is_due), (_, west), (_, north)] =
                [(down, 0), (down, -1), (down - 1, 0)].map(|(down, right)| {
                    let mut level = state(down, right).field(LEVEL);
                    if when != When::Plain {
                        let asked =
                            [(0, -1), (0, 1), (-1, 0), (1, 0)].map(|by| state(down + by.0, right + by.1).field(ASKED));
                        level = asked.into_iter().fold(level, Word::min);
                    }
                    (level, is_real & level.le(number!(slowest_due)) & is_within(top + down as u32, col + right as u32))
                });
            let own = state(down, 0);
            let mut new = (own & !(IS_DUE | IS_LIGHT)).with(LEVEL, level);
            if when == When::First {
                new = new.with(FIRST, level);
            }
            if when != When::Plain {
                new = new | (state(down, 1) | state(down + 1, 0)).has(SURGES).pick(IS_BARRED, 0);
            }
            let new = is_due.pick(taken(s, new, when), new);
            is_real.then(|| array!(states).at(patch, 1).store([new]));
            let mut entry = west.pick(WEST_IS_DUE, 0) | north.pick(NORTH_IS_DUE, 0);
            for near in 1..8 {
                entry = entry | (state(down + near / 3 - 1, near % 3 - 1).field(COPY) << (COPIES + near as u32));
            }
            for (since, near) in SINCE.iter().zip([own, state(down, -1), state(down - 1, 0)]) {
                entry = entry | (near.field(LAST_DUE) << since.0);
            }
            let chosen = [is_due, !is_due & (west | north) & s.step.ne(0)];
            found.push(([patch, entry, new], chosen.map(|mask| (mask, Team::WARP.ballot(mask)))));
        }
        let (lens, before) = (total!(lists).array().at(s.step, 2), (Word::of(1) << lane) - 1);
        let starts = [0, 1].map(|list| {
            let len = found.iter().fold(Word::of(0), |len, (_, chosen)| len + chosen[list].1.count_ones());
            (lane.eq(0) & len.ne(0)).then_or([Word::of(0)], || [lens.on(list as i32).take(len)])[0]
        });
        for (list, array) in [array!(due), array!(touched)].into_iter().enumerate() {
            let mut start = starts[list].greatest();
            for &([patch, entry, state], chosen) in &found {
                let (is_chosen, ballot) = chosen[list];
                is_chosen.then(|| {
                    let [kind] = array!(kinds).at(patch, 1).read();
                    array.at(start + (ballot & before).count_ones(), 4).store([patch, entry, state, kind]);
                });
                start = start + ballot.count_ones();
            }
        }
    });
}
