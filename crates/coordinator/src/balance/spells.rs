//! For how long each machine's share has been wrong.
//!
//! Among many machines some other one is slow in every second, so the evidence against one must be its own.

use std::collections::BTreeMap;
use std::time::Duration;

use super::dues::{ALIKE, Due, SLOW, dues};
use super::usage::{Machines, Start};
use crate::MachineId;
use crate::clock::doubled;

/// One long window may be a single stall, so a spell must have shown in this many.
const FEWEST_WINDOWS: u32 = 3;
/// A spell is taken to go on through a gap of its length divided by this. A run gains only if all its slow machines are
/// relieved, and among ten of them some one looks well in nearly every window.
const IN_GAPS: u32 = 4;
/// Load alone is believed after this many times `Config::patience`. By then a program has dealt out what was more work.
const FOR_LOAD_ALONE: u32 = 4;

/// How a share is wrong. One that is far too large is too large as well, and has a spell of each kind.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    FarTooLarge,
    TooLarge,
    TooSmall,
    /// It is too large by the load, whatever the speed says.
    Overloaded,
}

impl Kind {
    /// Whether it shows in a machine that has this share.
    fn shows(self, share: f64, due: &Due) -> bool {
        match self {
            Self::FarTooLarge => due.by_speed < share * SLOW,
            Self::TooLarge => due.by_speed < share / ALIKE,
            Self::TooSmall => due.share > share * ALIKE,
            Self::Overloaded => due.share < share.min(due.by_speed) / ALIKE,
        }
    }

    /// For how long it must have shown in any case, after so many changes of the shares.
    fn needs(self, patience: Duration, changes: u32) -> Duration {
        match self {
            Self::FarTooLarge => Duration::ZERO,
            Self::TooLarge | Self::TooSmall => patience,
            // One dear block overloads whichever machine has it.
            Self::Overloaded => doubled(patience * FOR_LOAD_ALONE, changes),
        }
    }
}

/// A share has been wrong for most of the time since that was first seen.
struct Spell {
    /// The end of its first window, in the middle of which it may have begun.
    start: Start,
    /// In how many windows it has shown, for how long in all, and for how long it has not.
    windows: u32,
    shown: Duration,
    hidden: Duration,
    /// For how long it has not shown of late.
    gap: Duration,
}

/// The spells that have lasted for some time. The figures are those of the one that has shown least.
pub(super) struct Evidence<'a> {
    spells: BTreeMap<(MachineId, Kind), &'a Spell>,
    /// All of them have lasted since then.
    pub start: &'a Start,
    pub shown: Duration,
    pub hidden: Duration,
}

impl Evidence<'_> {
    /// The least and the greatest factor by which it lets a machine's share change.
    pub fn bounds(&self, machine: MachineId) -> (f64, f64) {
        let has = |kind| self.spells.contains_key(&(machine, kind));
        let mildly = if has(Kind::TooLarge) { SLOW } else { 1.0 };
        (
            if has(Kind::FarTooLarge) || has(Kind::Overloaded) { 0.0 } else { mildly },
            if has(Kind::TooSmall) { f64::INFINITY } else { 1.0 },
        )
    }
}

#[derive(Default)]
pub(super) struct Spells(BTreeMap<(MachineId, Kind), Spell>);

impl Spells {
    /// Takes in a window, which ends at `next`. It counts for neither side of a machine that it has no news of.
    pub fn add(&mut self, window: &Machines, next: &Start) {
        for ((&machine, usage), due) in window.iter().zip(dues(window).values()) {
            let Some(lasted) = usage.news else { continue };
            for kind in [Kind::FarTooLarge, Kind::TooLarge, Kind::TooSmall, Kind::Overloaded] {
                if kind.shows(usage.share, due) {
                    let (windows, shown, hidden, gap) = Default::default();
                    let new = || Spell { start: next.clone(), windows, shown, hidden, gap };
                    let spell = self.0.entry((machine, kind)).or_insert_with(new);
                    (spell.windows, spell.shown, spell.gap) = (spell.windows + 1, spell.shown + lasted, Duration::ZERO);
                } else if let Some(spell) = self.0.get_mut(&(machine, kind)) {
                    (spell.hidden, spell.gap) = (spell.hidden + lasted, spell.gap + lasted);
                }
            }
        }
        self.0.retain(|_, spell| spell.hidden <= spell.shown);
    }

    /// Whether a machine's share has been too large for this long, though perhaps not just now.
    pub fn has_been_slow(&self, machine: MachineId, least: Duration) -> bool {
        self.0.get(&(machine, Kind::TooLarge)).is_some_and(|spell| spell.shown >= least)
    }

    /// The spells that go on, and have shown for `least`.
    pub fn evidence(&self, least: Duration, patience: Duration, changes: u32) -> Option<Evidence<'_>> {
        let counts = |(&key, spell): (&(MachineId, Kind), &Spell)| {
            let least = least.max(key.1.needs(patience, changes));
            spell.gap * IN_GAPS <= spell.shown && spell.windows >= FEWEST_WINDOWS && spell.shown >= least
        };
        let spells = BTreeMap::from_iter(self.0.iter().filter(|&it| counts(it)).map(|(&key, spell)| (key, spell)));
        let start = spells.values().map(|spell| &spell.start).max_by_key(|start| start.at)?;
        let &Spell { shown, hidden, .. } = *spells.values().min_by_key(|spell| spell.shown)?;
        Some(Evidence { spells, start, shown, hidden })
    }
}
