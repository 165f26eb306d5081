//! Makes the lines of a run's log out of what its node 0 prints.

use std::collections::{HashSet, VecDeque};

use ledgerline_api::Line;
use ledgerline_coordinator::Instance;
use ledgerline_core::SaveId;
use ledgerline_host::once::{LINE_BYTES, LineId, Once, Piece, fingerprint};
use ledgerline_registry::Log;
use ledgerline_registry::verdicts::{Unvouched, Verdict};

pub struct Printed {
    once: Once,
    /// The line that has been begun, and its pieces. They count as shown only in the commit that has the line.
    begun: Vec<u8>,
    pieces: Vec<(Instance, LineId)>,
    /// As many of the last lines as a log can hold: each one's fingerprint, and its task or 0.
    latest: VecDeque<(u64, u64)>,
    /// The fingerprints of those that may be withdrawn.
    in_doubt: HashSet<u64>,
    /// The last save that was announced, and how many lines have come since.
    announced: Option<(SaveId, usize)>,
    /// The last process that took a cut, and the number up to which that has all its tasks.
    cut: Option<(Instance, u64)>,
    /// The first process that is not in doubt, and the line that such a one has begun, whether or not that is new.
    sound_from: Option<Instance>,
    sound_line: Vec<u8>,
}

impl Printed {
    /// Goes on after the `committed` log. Returns also the start of the next commit.
    pub fn after(committed: &Log) -> (Self, Log) {
        let (mut shown, mut next) = (committed.shown.clone(), Log::default());
        next.shown = committed.shown_by_text();
        shown.append(next.shown.clone());
        let text = |line: &Line| fingerprint(line.text.as_bytes());
        let latest = committed.lines.iter().filter(|line| line.printed).map(|line| (text(line), 0)).collect();
        let in_doubt = committed.lines.iter().filter(|line| line.withdrawn).map(text).collect();
        let (begun, pieces, announced, cut, sound_from, sound_line) = Default::default();
        (
            Self { once: Once::after(shown), begun, pieces, latest, in_doubt, announced, cut, sound_from, sound_line },
            next,
        )
    }

    /// No machine has checked its inputs for this save yet.
    pub fn announce(&mut self, save: SaveId) {
        self.announced = Some((save, 0));
    }

    pub fn cut(&mut self, node: Instance, whole_to: u64) {
        self.cut = Some((node, whole_to));
    }

    /// The `node` seals its part of a save. Other machines may have checked their inputs long before, so that save vouches
    /// only for its own tasks' lines, and for those from before it was announced. Commit the `log` next.
    pub fn seal(&mut self, node: Instance, number: u64, log: &mut Log) {
        let save = SaveId { epoch: node.epoch, number };
        let last = self.announced.filter(|it| it.0 == save).map_or(usize::MAX, |it| it.1).min(self.latest.len());
        let whole_to = self.cut.filter(|it| it.0 == node).map_or(0, |it| it.1);
        let unsaved = self.latest.iter().rev().take(last).filter(|(_, task)| !(1..=whole_to).contains(task));
        log.verdicts.push(Verdict::Sealed(save, Unvouched { last, texts: unsaved.map(|line| line.0).collect() }));
    }

    /// Withdraws the lines `since` a save, until a process from `sound_from` on prints them again. Commit the `log` next.
    pub fn withdraw(&mut self, since: Option<SaveId>, sound_from: Instance, log: &mut Log) {
        log.verdicts.push(Verdict::Undone(since));
        self.in_doubt = self.latest.iter().map(|line| line.0).collect();
        (self.sound_from, self.sound_line) = (Some(sound_from), Vec::new());
    }

    fn is_undone(&self, source: Instance) -> bool {
        self.sound_from.is_some_and(|sound| source.epoch == sound.epoch && source < sound)
    }

    /// Lets the withdrawn lines stand of which this piece ends a repeat.
    fn reinstate(&mut self, piece: &Piece, log: &mut Log) {
        self.sound_line.extend(&piece.text);
        if ends_line(&mut self.sound_line) {
            let text = fingerprint(String::from_utf8_lossy(&std::mem::take(&mut self.sound_line)).as_bytes());
            match (self.in_doubt.take(&text), log.verdicts.last_mut()) {
                (Some(text), Some(Verdict::Repeated(texts))) => _ = texts.insert(text),
                (Some(text), _) => log.verdicts.push(Verdict::Repeated([text].into())),
                (None, _) => {}
            }
        }
    }

    pub fn take(&mut self, source: Instance, piece: Piece, log: &mut Log) {
        if !self.in_doubt.is_empty() && !self.is_undone(source) && !piece.is_cut_off {
            self.reinstate(&piece, log);
        }
        for piece in self.once.pass(source, piece) {
            self.pieces.push((source, piece.id));
            self.begun.extend(piece.text);
            if ends_line(&mut self.begun) {
                self.end_line(log);
            }
        }
    }

    /// The run is over. If it has `stopped` short, nobody will finish the lines in which its node died.
    pub fn finish(&mut self, stopped: bool, log: &mut Log) {
        for (source, piece) in self.once.rest(stopped) {
            self.take(source, piece, log);
        }
        if !self.begun.is_empty() {
            self.end_line(log);
        }
    }

    fn end_line(&mut self, log: &mut Log) {
        let text = String::from_utf8_lossy(&std::mem::take(&mut self.begun)).into_owned();
        let withdrawn = self.pieces.iter().any(|&(source, _)| self.is_undone(source));
        let tasks = || self.pieces.iter().map(|(_, id)| id.task);
        let line = (fingerprint(text.as_bytes()), tasks().max().filter(|_| tasks().all(|it| it > 0)).unwrap_or(0));
        self.pieces.drain(..).for_each(|(source, id)| log.shown.insert(source, id));
        self.latest.push_back(line);
        self.in_doubt.extend(withdrawn.then_some(line.0));
        self.announced.iter_mut().for_each(|(_, lines)| *lines += 1);
        self.latest.drain(..self.latest.len().saturating_sub(Log::BYTES / Log::size_of("")));
        log.push(Line { printed: true, withdrawn, ..Line::event(text) });
    }
}

/// Whether a line is whole, or too long. Takes its end off.
fn ends_line(line: &mut Vec<u8>) -> bool {
    line.pop_if(|last| *last == b'\n').is_some() || line.len() >= LINE_BYTES
}
