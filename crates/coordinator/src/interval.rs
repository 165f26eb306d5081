//! The checkpoint interval: how long after the start of one save the next is due.

use std::time::Duration;

use crate::SaveEvery;

/// By default, a run shorter than this never saves.
const FIRST_AFTER: Duration = Duration::from_secs(5);
/// Up to this age, nor does one whose progress says that it will have ended by then.
const BRIEF: Duration = Duration::from_secs(8);
const SHORTEST: Duration = Duration::from_secs(2);
const LONGEST: Duration = Duration::from_secs(600);
/// The interval, in prices of a save. Saves then take 2.5% of the run.
const IN_PRICES: u32 = 40;
/// The same while a node is near its replay budget.
const IN_PRICES_NEAR_BUDGET: u32 = 10;
/// The nodes price a save against their speed in the pause before it, so there must be one.
const PAUSE: Duration = Duration::from_secs(1);
/// Saving more often than this many times in a run's age would wear its disks for no gain worth having.
const IN_AGE: u32 = 50;
/// Half of the work must be saved once a run is 15 s old. This aims a tenth short, for a save that is slow.
const HALF_SAVED_FROM: Duration = Duration::from_millis(13_500);
/// The next save may be this many times slower than the last, or the work faster. With it, storms keep 49 to 58% saved.
const MARGIN: f64 = 1.25;
/// A replay may take a tenth of the run, within these bounds, or else 3% of it. With the time to notice a loss and to
/// restore, that adds under 8 s to a run of 30 s, and under 5% to one of ten minutes or more.
const REPLAY_SECONDS: (f64, f64) = (2.5, 18.0);
/// For the sake of a short replay, the interval falls to this many prices, or further only while that gains time.
const IN_PRICES_FOR_REPLAY: f64 = 10.0;
/// While a node's memory is mostly versions kept for replay: the interval in durations of a save, and its least.
const IN_DURATIONS_REPLAY_HEAVY: u32 = 10;
const SHORTEST_REPLAY_HEAVY: Duration = Duration::from_millis(200);

/// What the interval depends on.
#[derive(Clone, Copy, Default)]
pub(crate) struct Situation {
    /// How long the last save took, from its announcement to its commit.
    pub duration: Option<Duration>,
    /// The time that a save takes from the run. Work goes on during a save, so this is mostly far less.
    pub price: Duration,
    /// How long the run had computed at the start of the last save, and for how long it has since.
    pub saved_time: Duration,
    pub unsaved_time: Duration,
    /// How much of the latter it has stood still for a loss.
    pub stood_still: Duration,
    /// The tasks at the start of the last save, and since.
    pub saved_tasks: u64,
    pub unsaved_tasks: u64,
    /// How far the program says that it has got, from 0 to 1.
    pub progress: Option<f64>,
    /// How long the whole run is expected to take.
    pub length: Duration,
    /// The time from one loss to the next, if there have been several.
    pub loss_every: Option<Duration>,
    /// The seconds that a lost node would need to redo a second of the run.
    pub replay_time: f64,
    /// Whether some node's memory is mostly versions kept for replay.
    pub replay_heavy: bool,
    /// Whether some node has used half of its replay budget.
    pub near_budget: bool,
}

impl Situation {
    pub fn interval(&self, setting: SaveEvery) -> Option<Duration> {
        let usual = match setting {
            SaveEvery::Never => return None,
            SaveEvery::Fixed(interval) => interval,
            SaveEvery::Auto => self.by_default(),
        };
        // A commit frees what is kept for replay, which is worth an early save but not endless saving.
        let early = (self.price * IN_PRICES_NEAR_BUDGET).max(self.duration.unwrap_or_default() + PAUSE);
        Some(if self.near_budget { usual.min(early) } else { usual })
    }

    fn by_default(&self) -> Duration {
        let age = (self.saved_time + self.unsaved_time - self.stood_still).as_secs_f64();
        let is_brief = self.progress.is_some_and(|done| age < done * BRIEF.as_secs_f64());
        let first = if is_brief { BRIEF } else { FIRST_AFTER };
        let usual = self.duration.map_or(first, |duration| {
            let affordable = (self.price * IN_PRICES).max(self.saved_time / IN_AGE);
            let affordable = affordable.min(self.keeping_replay_short(duration)).max(duration + PAUSE);
            // A save that commits within half an interval of the end costs as much as any, and protects little. Progress
            // may be wrong, so the rule of half still holds.
            let soon = (duration + PAUSE.max(affordable / 2)).as_secs_f64();
            let ends_soon = self.progress.is_some_and(|done| age * (1.0 - done) < done * soon);
            let affordable = if ends_soon { LONGEST } else { affordable + self.stood_still };
            affordable.clamp(SHORTEST, LONGEST).min(self.keeping_half_saved()).min(self.among_losses())
        });
        // A small state with much traffic is far cheaper to save often than to keep filling fresh memory for.
        let often = (self.duration.unwrap_or_default() * IN_DURATIONS_REPLAY_HEAVY).max(SHORTEST_REPLAY_HEAVY);
        if self.replay_heavy { usual.min(often) } else { usual }
    }

    /// The longest interval with which a loss just before the next commit is replayed in the time allowed. But
    /// dear saves come no sooner than where all of them together take as long as that replay.
    fn keeping_replay_short(&self, duration: Duration) -> Duration {
        let length = self.length.as_secs_f64();
        let allowed = (length / 10.0).clamp(REPLAY_SECONDS.0, REPLAY_SECONDS.1).max(length * 0.03);
        let price = self.price.as_secs_f64();
        let least = (price * IN_PRICES_FOR_REPLAY).min((length * price / self.replay_time).sqrt());
        let longest = Duration::try_from_secs_f64(allowed / self.replay_time).unwrap_or(Duration::MAX);
        longest.saturating_sub(duration).max(Duration::from_secs_f64(least))
    }

    /// Young's interval, at which saves cost as much as the replays that they shorten.
    fn among_losses(&self) -> Duration {
        let seconds =
            |every: Duration| (2.0 * self.price.as_secs_f64() * every.as_secs_f64() / self.replay_time).sqrt();
        let young = self.loss_every.and_then(|every| Some((every, Duration::try_from_secs_f64(seconds(every)).ok()?)));
        // The price is measured roughly, and a run that saves too seldom between losses never gets anywhere.
        young.map_or(Duration::MAX, |(every, interval)| interval.clamp(every / 20, every / 4))
    }

    /// The longest interval with which the next save commits before the work done has doubled, in time or in tasks.
    pub fn keeping_half_saved(&self) -> Duration {
        let seconds_a_task = self.unsaved_time.as_secs_f64() / self.unsaved_tasks.max(1) as f64;
        let doubling = self.saved_time.as_secs_f64().min(self.saved_tasks as f64 * seconds_a_task);
        let deadline = Duration::from_secs_f64(doubling / MARGIN).max(HALF_SAVED_FROM.saturating_sub(self.saved_time));
        deadline.saturating_sub(self.duration.unwrap_or_default().mul_f64(MARGIN))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When each save starts in a run of `length` seconds, of which `tasks` says how far it is at any time.
    fn starts(length: f64, duration: f64, price: f64, tasks: fn(f64) -> f64) -> Vec<f64> {
        let (seconds, mut starts) = (Duration::from_secs_f64, Vec::<f64>::new());
        for now in (0..(length * 20.0) as u32).map(|tick| f64::from(tick) / 20.0) {
            let last = starts.last().copied().unwrap_or(0.0);
            let situation = Situation {
                duration: starts.last().map(|_| seconds(duration)),
                price: seconds(price),
                saved_time: seconds(last),
                unsaved_time: seconds(now - last),
                saved_tasks: tasks(last) as u64,
                unsaved_tasks: (tasks(now) - tasks(last)) as u64,
                ..Situation::default()
            };
            let is_free = starts.is_empty() || now >= last + duration;
            if is_free && situation.unsaved_time >= situation.interval(SaveEvery::Auto).unwrap() {
                starts.push(now);
            }
        }
        starts
    }

    #[test]
    fn half_of_the_work_is_saved_from_15_s_on_whatever_a_save_costs() {
        let steady_and_quickening: [fn(f64) -> f64; 2] = [|time| 1e3 * time, |time| 1e3 * time.powf(1.2)];
        for tasks in steady_and_quickening {
            for (duration, price) in [(0.1, 0.0), (1.0, 1.0), (3.0, 0.1), (3.0, 3.0)] {
                for pair in starts(600.0, duration, price, tasks).windows(2) {
                    let commit = pair[1] + duration;
                    assert!(commit < 15.0 || tasks(pair[0]) >= tasks(commit) / 2.0, "{duration} s: {pair:?}");
                }
            }
        }
    }

    #[test]
    fn the_interval_follows_the_price_and_not_the_duration() {
        let last_interval = |duration, price| {
            let starts = starts(200.0, duration, price, |time| 1e3 * time);
            (starts[starts.len() - 1] - starts[starts.len() - 2]).round()
        };
        assert_eq!([(3.0, 0.25), (0.25, 0.25), (7.0, 0.01)].map(|(d, p)| last_interval(d, p)), [10.0, 10.0, 8.0]);
    }

    #[test]
    fn a_save_that_would_commit_as_the_run_ends_is_put_off_but_not_for_ever() {
        let seconds = Duration::from_secs;
        let (duration, saved_time, unsaved_time) = (Some(seconds(4)), seconds(45), seconds(5));
        let at = |progress| {
            let tasks = Situation { saved_tasks: 450, unsaved_tasks: 50, ..Situation::default() };
            Situation { duration, saved_time, unsaved_time, progress, ..tasks }.interval(SaveEvery::Auto)
        };
        assert_eq!([None, Some(0.8), Some(0.95)].map(at), [5, 5, 31].map(|it| Some(seconds(it))));
    }

    #[test]
    fn no_save_commits_within_half_an_interval_of_the_end_and_a_standstill_does_not_count() {
        let seconds = Duration::from_secs;
        let interval = |(progress, still)| {
            let (duration, price, saved_time) = (Some(seconds(1)), seconds(1) / 4, seconds(80));
            let (unsaved_time, stood_still, progress) = (seconds(10 + still), seconds(still), Some(progress));
            let tasks = Situation { saved_tasks: 800, unsaved_tasks: 100, ..Situation::default() };
            Situation { duration, price, saved_time, unsaved_time, stood_still, progress, ..tasks }
                .by_default()
                .as_secs()
        };
        assert_eq!([(0.93, 0), (0.93, 4), (0.94, 0), (0.94, 4)].map(interval), [10, 14, 62, 62]);
    }

    #[test]
    fn the_first_save_waits_only_in_a_run_that_is_about_to_end() {
        let at = |progress| {
            Situation { unsaved_time: FIRST_AFTER, progress, ..Situation::default() }.interval(SaveEvery::Auto)
        };
        assert_eq!([None, Some(0.6), Some(0.7), Some(1.0)].map(at), [FIRST_AFTER, FIRST_AFTER, BRIEF, BRIEF].map(Some));
    }

    #[test]
    fn dear_saves_come_sooner_if_a_replay_would_take_too_long_for_the_runs_length() {
        let seconds = Duration::from_secs;
        let interval = |(length, replay_time)| {
            let (duration, price, saved_time, unsaved_time) = (Some(seconds(1)), seconds(1), seconds(100), seconds(1));
            let tasks = Situation { saved_tasks: 100, unsaved_tasks: 1, replay_time, ..Situation::default() };
            let situation = Situation { duration, price, saved_time, unsaved_time, length: seconds(length), ..tasks };
            situation.interval(SaveEvery::Auto).unwrap().as_secs()
        };
        assert_eq!([(120, 1.0), (120, 0.5), (600, 1.0), (600, 0.25), (3600, 1.0)].map(interval), [11, 23, 17, 40, 40]);
    }

    #[test]
    fn very_dear_saves_take_no_more_time_than_the_replay_that_they_shorten() {
        let seconds = Duration::from_secs;
        let (duration, price, saved_time, length) = (Some(seconds(10)), seconds(5), seconds(150), seconds(250));
        let tasks = Situation { saved_tasks: 150, unsaved_tasks: 1, unsaved_time: seconds(1), ..Situation::default() };
        let situation = Situation { duration, price, saved_time, length, replay_time: 0.78, ..tasks };
        assert_eq!(situation.by_default().as_secs(), 40);
    }

    #[test]
    fn losses_that_follow_each_other_bring_saves_closer_even_near_the_end() {
        let seconds = Duration::from_secs;
        let interval = |loss_every: Option<u64>| {
            let (duration, price, saved_time) = (Some(seconds(1)), seconds(1) / 2, seconds(80));
            let (progress, loss_every) = (Some(0.99), loss_every.map(seconds));
            let tasks = Situation { saved_tasks: 800, unsaved_tasks: 10, replay_time: 1.0, ..Situation::default() };
            Situation { duration, price, saved_time, unsaved_time: seconds(1), progress, loss_every, ..tasks }
                .by_default()
                .as_secs()
        };
        assert_eq!([Some(8), Some(100), None].map(interval), [2, 10, 62]);
    }

    #[test]
    fn a_long_run_saves_less_often_even_if_saves_are_free() {
        let starts = starts(3600.0, 0.1, 0.0, |time| 1e3 * time);
        assert!(starts.len() < 250, "{}", starts.len());
        assert!(starts.windows(2).all(|pair| pair[1] - pair[0] < 2.1_f64.max(pair[1] / 49.0)));
    }
}
