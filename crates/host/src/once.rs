//! Shows each line of a program's output once, though restarted nodes and understudies print lines again.
//!
//! A line has the same [`LineId`] in every process that prints it. So it doesn't matter which tasks were saved, which
//! process is heard first, or how often a machine sends a line.

use std::collections::BTreeMap;

use ledgerline_coordinator::Instance;
use ledgerline_core::Digest;
use serde::{Deserialize, Serialize};

/// A longer line of output is passed on in pieces of this size.
pub const LINE_BYTES: usize = 64 << 10;

/// How many different texts of the walk are told apart, and how many of the latest tasks' texts.
pub(crate) const REMEMBERED: usize = 1 << 16;

/// Further texts are known by blocks of this many lines.
pub(crate) const BLOCK: u64 = 256;
const IN_BLOCK: u64 = 1 << 63;
const CHAIN_BITS: u32 = 48;

/// What a line's text is known by. The registry stores these.
pub fn fingerprint(line: &[u8]) -> u64 {
    u128::from_le_bytes(Digest::of(line).0) as u64
}

/// Which line of a run's output this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LineId {
    /// The task that printed it, or 0 for the walk.
    pub task: u64,
    /// Its [`fingerprint`].
    pub text: u64,
    /// How often that task has printed this text, this time included.
    pub count: u64,
}

impl LineId {
    /// The identity of a block's line, from 1. `chain` is a hash of the block up to its end.
    ///
    /// A set keeps only the last one. So whether a line is a repeat shows once its process has got that far.
    pub(crate) fn in_block(task: u64, block: u64, line: u64, chain: u64) -> Self {
        Self { task, text: block, count: IN_BLOCK | line << CHAIN_BITS | chain >> (u64::BITS - CHAIN_BITS) }
    }

    /// Orders it among the lines of its text or block.
    fn place(count: u64) -> u64 {
        if count < IN_BLOCK { count } else { count >> CHAIN_BITS }
    }
}

/// A line with its end, or a part of one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    /// Which.
    pub id: LineId,
    /// Its bytes.
    pub text: Vec<u8>,
    /// Whether its process died in the middle of it. A successor would print the whole line.
    pub is_cut_off: bool,
}

/// A set of lines, of bounded size.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Shown {
    /// How often the walk has printed each text.
    of_walk: BTreeMap<u64, u64>,
    /// The same for each of the latest tasks that have printed.
    of_tasks: BTreeMap<(u64, u64), u64>,
    /// The process that printed the latest line.
    latest: Option<Instance>,
}

impl Shown {
    /// The set of lines with these fingerprints, if nothing says which tasks printed them.
    pub fn of_texts(texts: impl Iterator<Item = u64>) -> Self {
        let mut shown = Self::default();
        texts.for_each(|text| *shown.of_walk.entry(text).or_default() += 1);
        shown
    }

    /// Whether it has no line.
    pub fn is_empty(&self) -> bool {
        self.of_walk.is_empty() && self.of_tasks.is_empty()
    }

    fn count(&self, id: LineId) -> u64 {
        let count = if id.task == 0 { self.of_walk.get(&id.text) } else { self.of_tasks.get(&(id.task, id.text)) };
        count.copied().unwrap_or(0)
    }

    /// Adds a line that `source` has printed.
    pub fn insert(&mut self, source: Instance, id: LineId) {
        self.latest = Some(source);
        self.raise(id);
    }

    /// Adds lines that were shown later.
    pub fn append(&mut self, more: Shown) {
        self.latest = more.latest.or(self.latest);
        let lines = more.of_walk.into_iter().map(|(text, count)| ((0, text), count)).chain(more.of_tasks);
        lines.for_each(|((task, text), count)| self.raise(LineId { task, text, count }));
    }

    fn raise(&mut self, LineId { task, text, count }: LineId) {
        // Only a walk whose lines differ at every start, as with a time in each, gets so many.
        if self.of_walk.len() > 4 * REMEMBERED {
            self.of_walk.clear();
        }
        let known = match task {
            0 => self.of_walk.entry(text).or_default(),
            _ => self.of_tasks.entry((task, text)).or_default(),
        };
        *known = std::cmp::max_by_key(*known, count, |it| LineId::place(*it));
        if self.of_tasks.len() > REMEMBERED {
            self.of_tasks.pop_first();
        }
    }
}

/// Decides which of one run's lines are shown.
#[derive(Default)]
pub struct Once {
    shown: Shown,
    /// The lines in which the latest process died, until another gets further.
    cut_off: Vec<(Instance, Piece)>,
    /// The lines of blocks that may be repeats.
    in_doubt: Vec<(Instance, Piece)>,
}

impl Once {
    /// Goes on after an earlier driver of the run.
    pub fn after(shown: Shown) -> Self {
        Self { shown, ..Self::default() }
    }

    /// What is to be shown now that `source` has printed `piece`.
    pub fn pass(&mut self, source: Instance, piece: Piece) -> Vec<Piece> {
        let (id, known) = (piece.id, self.shown.count(piece.id));
        if id.count < IN_BLOCK || piece.is_cut_off {
            return Vec::from_iter(self.is_new(source, &piece).then_some(piece));
        } else if LineId::place(id.count) < LineId::place(known) {
            // A machine that redials sends its lines again.
            self.in_doubt.retain(|(_, held)| held.id != id);
            self.in_doubt.push((source, piece));
            return Vec::new();
        }
        let is_before =
            |(by, held): &mut (Instance, Piece)| *by == source && (held.id.task, held.id.text) == (id.task, id.text);
        let before = Vec::from_iter(self.in_doubt.extract_if(.., is_before).map(|(_, held)| held));
        if self.is_new(source, &piece) { before.into_iter().chain([piece]).collect() } else { Vec::new() }
    }

    /// The same for a piece alone.
    pub fn is_new(&mut self, source: Instance, piece: &Piece) -> bool {
        let (count, known) = (piece.id.count, self.shown.count(piece.id));
        if count == known || LineId::place(count) < LineId::place(known) {
            return false;
        }
        if !piece.is_cut_off {
            self.cut_off.clear();
            self.shown.insert(source, piece.id);
        } else if self.shown.latest.max(self.cut_off.last().map(|held| held.0)) <= Some(source) {
            self.cut_off.retain(|(other, held)| *other == source && held.id != piece.id);
            self.cut_off.push((source, piece.clone()));
        }
        !piece.is_cut_off
    }

    /// For a run that is over: the lines to be offered again, since nothing has shown them to be repeats. If it has
    /// `stopped` short, those that nobody will finish are among them.
    pub fn rest(&mut self, stopped: bool) -> Vec<(Instance, Piece)> {
        let unique = |(source, piece): (Instance, Piece)| {
            (source, Piece { id: LineId { text: piece.id.text ^ piece.id.count, count: 1, ..piece.id }, ..piece })
        };
        let rest = self.in_doubt.drain(..).map(unique).chain(self.cut_off.drain(..).filter(|_| stopped));
        rest.map(|(source, piece)| (source, Piece { is_cut_off: false, ..piece })).collect()
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_core::control::printing::{Frame, Kind};

    use super::*;
    use crate::printout::Lines;

    fn frame(task: u64, at_call: bool, text: &str) -> String {
        let kind = if at_call { Kind::AtCall } else { Kind::Aside };
        String::from_utf8(Frame { task, kind, text: text.as_bytes() }.encode()).unwrap()
    }

    /// All that a task prints, at its call.
    fn task(number: u64, text: &str) -> String {
        frame(number, true, text) + &frame(number, true, "")
    }

    /// What is shown of a process that prints this and dies.
    fn shown(once: &mut Once, incarnation: u32, printed: &[&str]) -> String {
        let source = Instance { epoch: 1, node: 0, incarnation };
        let (mut lines, mut shown) = (Lines::of(source), vec![]);
        let mut show = |piece: Piece| shown.extend(once.pass(source, piece).into_iter().map(|it| it.text));
        lines.take(printed.concat().as_bytes(), &mut show);
        lines.finish(&mut show);
        String::from_utf8(shown.concat()).unwrap()
    }

    #[test]
    fn a_restart_shows_only_what_is_new() {
        let (once, kernel) = (&mut Once::default(), task(1, "in a kernel\n"));
        assert_eq!(shown(once, 1, &["step\n", &kernel, "step\n"]), "step\nin a kernel\nstep\n");
        assert_eq!(shown(once, 2, &["step\nstep\nstep\ndone\n"]), "step\ndone\n");
    }

    #[test]
    fn an_unfinished_line_is_shown_only_if_no_successor_prints_and_even_if_it_arrives_late() {
        let last_line = |lines: &[(u32, &str)]| {
            let once = &mut Once::default();
            for &(incarnation, line) in lines {
                assert_eq!(shown(once, incarnation, &[line]).is_empty(), !line.ends_with('\n'));
            }
            Vec::from_iter(once.rest(true).into_iter().flat_map(|(_, piece)| piece.text))
        };
        assert_eq!(last_line(&[(1, "day 1 ..."), (2, "day 1 ... done\n")]), b"");
        assert_eq!(last_line(&[(2, "day 1 ... done\n"), (1, "day 1 ...")]), b"");
        assert_eq!(last_line(&[(1, "day 1 ..."), (2, "day 2 ...")]), b"day 2 ...");
        // An understudy has come and gone.
        assert_eq!(last_line(&[(2, "day 1 ..."), (1, "day 1 ... done\n"), (1, "the end")]), b"the end");
    }

    #[test]
    fn a_machine_that_redials_neither_repeats_lines_nor_hides_later_ones() {
        let once = &mut Once::default();
        for (incarnation, printed, new) in [(1, 1, 1), (2, 2, 1), (1, 1, 0), (2, 2, 0), (2, 5, 3)] {
            assert_eq!(shown(once, incarnation, &vec!["step\n"; printed]), "step\n".repeat(new));
        }
    }

    #[test]
    fn a_line_that_one_saved_kernel_has_printed_is_shown_for_the_next_one() {
        let once = &mut Once::default();
        shown(once, 1, &[&task(1, "warning\n")]);
        assert_eq!(shown(once, 2, &[&task(2, "warning\n")]), "warning\n");
    }

    #[test]
    fn equal_lines_that_began_while_a_save_was_written_are_shown_once() {
        let (once, lines) = (&mut Once::default(), task(1, "overflow\n") + &task(2, "overflow\n"));
        shown(once, 1, &[&lines]);
        assert_eq!(shown(once, 2, &[&lines]), "");
    }

    #[test]
    fn equal_lines_of_walk_and_tasks_add_up_wherever_the_save_and_the_death_are_and_under_a_new_leader() {
        let steps = |saved, done| {
            let kernel = |step| if step > saved { task(step, "x\nx\n") } else { String::new() };
            String::from_iter((1..=done).map(|step| format!("x\nsolving: {}done\n", kernel(step))))
        };
        let whole = shown(&mut Once::default(), 1, &[&steps(0, 5)]);
        assert_eq!(whole, "x\nsolving: x\nx\ndone\n".repeat(5));
        for (saved, done) in (0..=5).flat_map(|done| (0..=done).map(move |saved| (saved, done))) {
            let mut once = Once::default();
            let first = shown(&mut once, 1, &[&steps(0, done)]);
            assert_eq!(first + &shown(&mut Once::after(once.shown), 2, &[&steps(saved, 5)]), whole);
        }
    }

    #[test]
    fn a_new_leader_shows_the_next_equal_lines_of_a_process_whose_first_ones_it_never_hears() {
        let (source, mut pieces, mut old) = (Instance { epoch: 1, node: 0, incarnation: 1 }, vec![], Once::default());
        let printed = String::from_iter((1..=6).map(|step| format!("step\n{}", task(step, "warning\n"))));
        Lines::default().take(printed.as_bytes(), &mut |piece| pieces.push(piece));
        assert!(pieces[..10].iter().all(|piece| old.is_new(source, piece)));
        let mut new = Once::after(old.shown);
        assert!(pieces[8..].iter().map(|piece| new.is_new(source, piece)).eq([false, false, true, true]));
    }

    #[test]
    fn tasks_on_workers_tear_nobodys_line() {
        let [a, b, c, d] = [(1, "one"), (2, "two"), (2, "\n"), (1, "\n")].map(|(task, text)| frame(task, false, text));
        assert_eq!(shown(&mut Once::default(), 1, &["wa\0", &a, &b, &c, "lk\n", &d]), "two\nwa\0lk\none\n");
    }

    #[test]
    fn a_very_long_log_remembers_all_of_the_walks_lines_and_drops_no_others_unseen() {
        let lines = |count| String::from_iter((1..=count).map(|step| format!("step {step}\n{}", task(step, "x\n"))));
        let (mut once, first) = (Once::default(), lines(100_000));
        assert_eq!(shown(&mut once, 1, &[&first]).lines().count(), 200_000);
        assert!(once.shown.of_walk.len() + once.shown.of_tasks.len() <= 2 * REMEMBERED + 100_000 / BLOCK as usize);
        let forgotten = "x\n".repeat(100_000 - REMEMBERED);
        assert!(shown(&mut Once::after(once.shown), 2, &[&lines(100_001)]) == forgotten + "step 100001\nx\n");
    }

    #[test]
    fn late_in_a_long_log_a_line_that_differs_is_shown_with_no_more_than_its_block() {
        let first = Vec::from_iter((0..REMEMBERED + 600).map(|step| format!("{step}\n")));
        for (differs, ends) in [(0, 700), (255, 700), (300, 600), (599, 600), (520, 530)] {
            let (mut once, mut second) = (Once::default(), first.clone());
            shown(&mut once, 1, &[&first.concat()]);
            second.extend((600..ends).map(|step| format!("new {step}\n")));
            second.truncate(REMEMBERED + ends);
            second[REMEMBERED + differs] = "other\n".into();
            let mut again = shown(&mut once, 2, &[&second.concat()]).into_bytes();
            once.rest(false).into_iter().for_each(|(by, piece)| again.extend(once.pass(by, piece).remove(0).text));
            let is_due = |line: &usize| line / BLOCK as usize == differs / BLOCK as usize || *line >= 600;
            let due = String::from_iter((0..ends).filter(is_due).map(|line| &*second[REMEMBERED + line]));
            assert_eq!(String::from_utf8(again).unwrap(), due);
        }
    }

    #[test]
    fn a_line_whose_author_is_not_known_is_shown_for_each_start_and_hides_none_of_the_walks() {
        let say = |kind| String::from_utf8(Frame { kind, ..Frame::default() }.encode()).unwrap();
        let (once, mixed, unmixed) = (&mut Once::default(), say(Kind::Mixed), say(Kind::Unmixed));
        assert_eq!(shown(once, 1, &["x\n", &mixed, "x\nx\nhalf"]), "x\nx\nx\nhalf\n");
        assert_eq!(shown(once, 1, &["x\n", &mixed, "x\nx\nhalf"]), "", "a machine has redialled");
        assert_eq!(shown(once, 2, &["x\n", &mixed, "x\n", &unmixed, "x\n"]), "x\nx\n");
    }
}
