//! Shows each line of a program's output once, though a restarted node prints its walk's lines again.
//!
//! Lines are matched by their text, and counted. A restarted node prints all of them again, but for those of the kernels
//! in its save, which must not hide the equal lines of later kernels. So a repeated text that it has not printed before
//! [`TASKS_GO_ON`] is matched only with the lines that came after the save.

use std::collections::{HashMap, HashSet};

use ledgerline_coordinator::Instance;
use ledgerline_core::control::TASKS_GO_ON;
use ledgerline_core::{Digest, Incarnation};

/// A longer line of output is passed on in pieces of this size.
pub(crate) const LINE_BYTES: usize = 64 << 10;

/// What a line is known by. The registry stores these.
pub fn fingerprint(line: &[u8]) -> u64 {
    u128::from_le_bytes(Digest::of(line).0) as u64
}

/// What has been shown of one run's output.
#[derive(Default)]
pub struct Once {
    /// How often each line has been shown.
    shown: HashMap<u64, u64>,
    /// How often each process has printed each line. A replaced process's lines can arrive among its successor's.
    heard: HashMap<(Instance, u64), u64>,
    /// How many of node 0's tasks are saved, and how often each line has been shown since they were.
    saved_tasks: u64,
    unsaved: HashMap<u64, u64>,
    /// The processes that have gone past lines which will never be heard from them, each with those that it will repeat.
    ahead: HashMap<Instance, HashMap<u64, u64>>,
    /// The latest process that has printed, and the line that it left unfinished if it has ended in one.
    latest: Incarnation,
    unfinished: Option<(Instance, Vec<u8>)>,
}

impl Once {
    /// Past this many different lines a restart may repeat some, rather than memory growing with the output.
    const LINES: usize = 1 << 20;

    /// Notes the [`fingerprint`] of a line that an earlier driver of the run has shown, and if that was after the save.
    pub fn was_shown(&mut self, line: u64, is_unsaved: bool) {
        *self.shown.entry(line).or_default() += 1;
        if is_unsaved {
            *self.unsaved.entry(line).or_default() += 1;
        }
    }

    /// Notes how many of node 0's tasks are saved, and says whether that has changed.
    pub fn note_save(&mut self, tasks: u64) -> bool {
        let is_new = std::mem::replace(&mut self.saved_tasks, tasks) != tasks;
        if is_new {
            self.unsaved.clear();
        }
        is_new
    }

    /// Whether `line` is held back, since its process has ended in the middle of it. However the process ended, it may have a
    /// successor, which prints the whole line. Call this for every line as it came, with its newline.
    pub fn holds_back(&mut self, source: Instance, line: &[u8]) -> bool {
        if source.incarnation > self.latest {
            (self.latest, self.unfinished) = (source.incarnation, None);
        }
        let is_unfinished = !line.ends_with(b"\n") && line.len() < LINE_BYTES && line != TASKS_GO_ON.as_bytes();
        if is_unfinished && source.incarnation == self.latest {
            self.unfinished = Some((source, line.into()));
        }
        is_unfinished
    }

    /// The line that is still held back when the run ends, if it is yet to be shown.
    pub fn last_line(&mut self) -> Option<Vec<u8>> {
        self.unfinished.take().filter(|(source, line)| self.is_new(*source, line)).map(|(_, line)| line)
    }

    /// Of the output that a machine has kept, and may have sent before, the lines that are yet to be shown.
    pub fn catch_up(&mut self, output: impl Iterator<Item = (Instance, String)>, lacks_start: bool) -> Vec<String> {
        let before = std::mem::take(&mut self.heard);
        let known = HashSet::<_>::from_iter(before.keys().map(|&(source, _)| source));
        let (mut new, mut latest) = (Vec::new(), Vec::new());
        for (source, line) in output {
            if line == TASKS_GO_ON || lacks_start && !known.contains(&source) {
                self.ahead.entry(source).or_default();
            }
            let key = (source, fingerprint(line.as_bytes()));
            if self.ahead.contains_key(&source) && !before.contains_key(&key) {
                latest.push(key);
            }
            if line != TASKS_GO_ON && self.count(key, 0) {
                new.push(line);
            }
        }
        let latest = latest.into_iter().filter_map(|key| Some((key, *self.shown.get(&key.1)?)));
        for (key, count) in before.into_iter().chain(latest) {
            let heard = self.heard.entry(key).or_default();
            *heard = count.max(*heard);
        }
        new
    }

    /// Whether `line`, which `source` has printed, is yet to be shown.
    pub fn is_new(&mut self, source: Instance, line: &[u8]) -> bool {
        if line == TASKS_GO_ON.as_bytes() {
            self.ahead.insert(source, self.unsaved.clone());
            return false;
        }
        let line = fingerprint(line);
        let skipped = match (self.ahead.get(&source), self.shown.get(&line)) {
            (Some(repeated), Some(&shown @ 2..)) => shown - repeated.get(&line).unwrap_or(&0),
            _ => 0,
        };
        self.count((source, line), skipped)
    }

    /// `skipped` is how many such lines the process has gone past, if this is its first.
    fn count(&mut self, (source, line): (Instance, u64), skipped: u64) -> bool {
        if self.shown.len() >= Self::LINES && !self.shown.contains_key(&line) {
            return true;
        }
        if self.heard.len() >= 2 * Self::LINES {
            self.heard.retain(|(other, _), _| *other == source);
        }
        let heard = self.heard.entry((source, line)).or_insert(skipped);
        *heard += 1;
        let is_new = *heard > self.shown.get(&line).copied().unwrap_or(0);
        if is_new {
            self.was_shown(line, true);
        }
        is_new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restart_shows_only_what_is_new() {
        let mut once = Once::default();
        let mut shown = |incarnation, lines: &[&'static str]| -> Vec<&str> {
            let source = Instance { epoch: 1, node: 0, incarnation };
            lines.iter().copied().filter(|line| once.is_new(source, line.as_bytes())).collect()
        };
        assert_eq!(shown(1, &["step", "in a kernel", "step"]), ["step", "in a kernel", "step"]);
        assert_eq!(shown(2, &["step", "step", "step", "done"]), ["step", "done"]);
    }

    #[test]
    fn an_unfinished_line_is_shown_only_if_no_successor_prints_and_even_if_it_arrives_late() {
        let last_line = |lines: &[(u32, &str)]| {
            let mut once = Once::default();
            for &(incarnation, line) in lines {
                let is_held = once.holds_back(Instance { epoch: 1, node: 0, incarnation }, line.as_bytes());
                assert_eq!(is_held, !line.ends_with('\n'));
            }
            once.last_line()
        };
        assert_eq!(last_line(&[(1, "day 1 ..."), (2, "day 1 ... done\n")]), None);
        assert_eq!(last_line(&[(2, "day 1 ... done\n"), (1, "day 1 ...")]), None);
        assert_eq!(last_line(&[(1, "day 1 ..."), (2, "day 2 ...")]), Some("day 2 ...".into()));
    }

    #[test]
    fn a_machine_that_redials_neither_repeats_lines_nor_hides_later_ones() {
        let mut once = Once::default();
        let source = |incarnation| Instance { epoch: 1, node: 0, incarnation };
        let kept = |incarnation, count| std::iter::repeat_n((source(incarnation), "step".to_owned()), count);
        let shown = [1, 2, 2].map(|incarnation| once.is_new(source(incarnation), b"step"));
        assert_eq!(shown, [true, false, true]);
        // The replaced source's machine, then the live one's with only its latest line, then with a missed one.
        for (incarnation, count, missed) in [(1, 1, 0), (2, 1, 0), (2, 5, 1)] {
            assert_eq!(once.catch_up(kept(incarnation, count), false).len(), missed);
            assert!(once.is_new(source(2), b"step"));
        }
    }

    fn new_lines(once: &mut Once, incarnation: u32, lines: &[&'static str]) -> Vec<&'static str> {
        let source = Instance { epoch: 1, node: 0, incarnation };
        lines.iter().copied().filter(|line| once.is_new(source, line.as_bytes())).collect()
    }

    #[test]
    fn after_a_save_equal_lines_of_kernels_are_shown_and_those_of_the_walk_are_not_repeated() {
        let once = &mut Once::default();
        new_lines(once, 1, &["step", "warning", "step", "warning", "step", "task 3"]);
        once.note_save(1);
        let again = ["step", "step", TASKS_GO_ON, "step", "task 3", "step", "warning", "warning"];
        assert_eq!(new_lines(once, 2, &again), ["step", "warning", "warning"]);
        let kept = again.map(|line| (Instance { epoch: 1, node: 0, incarnation: 2 }, line.to_owned()));
        assert!(once.catch_up(kept.into_iter(), false).is_empty());
        assert_eq!(new_lines(once, 2, &["warning", "step"]), ["warning", "step"]);
    }

    #[test]
    fn a_new_leader_shows_the_next_equal_lines_of_a_process_whose_first_ones_it_never_hears() {
        let once = &mut Once::default();
        ["step", "warning"].repeat(5).iter().for_each(|line| once.was_shown(fingerprint(line.as_bytes()), true));
        let kept = (Instance { epoch: 1, node: 0, incarnation: 1 }, "step".to_owned());
        assert!(once.catch_up(std::iter::repeat_n(kept, 2), true).is_empty());
        assert_eq!(new_lines(once, 1, &["step", "warning"]), ["step", "warning"]);
    }

    #[test]
    fn equal_lines_that_the_walk_began_to_print_after_the_save_are_shown_once() {
        let once = &mut Once::default();
        new_lines(once, 1, &["step 1"]);
        once.note_save(1);
        new_lines(once, 1, &["step 2", "overflow", "step 3", "overflow"]);
        for incarnation in [2, 3] {
            once.note_save(1);
            let again = ["step 1", TASKS_GO_ON, "step 2", "overflow", "step 3", "overflow"];
            assert!(new_lines(once, incarnation, &again).is_empty());
        }
        assert_eq!(new_lines(once, 3, &["overflow"]), ["overflow"]);
    }

    #[test]
    fn each_task_has_one_line_whichever_were_saved_or_done_again() {
        let once = &mut Once::default();
        assert_eq!(new_lines(once, 1, &["warning"; 5]).len(), 5);
        once.note_save(1);
        assert_eq!(new_lines(once, 1, &["warning"; 3]).len(), 3);
        new_lines(once, 2, &[TASKS_GO_ON]);
        once.note_save(2);
        assert_eq!(new_lines(once, 2, &["warning"; 7]).len(), 4);
    }
}
