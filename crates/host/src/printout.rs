//! Reads node 0's standard output, cuts it into lines, and gives each the identity that it has in every start of the node.
//!
//! A line whose author is not known has an identity that no other start shares. So it is shown, even if it may be a repeat.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_coordinator::Instance;
use ledgerline_core::control::Report;
use ledgerline_core::control::printing::{Frame, Kind};
use parking_lot::Mutex;
use tokio::net::unix::pipe;

use crate::log::NodeLog;
use crate::once::{BLOCK, LINE_BYTES, LineId, Piece, REMEMBERED, fingerprint};

/// How far the program may get ahead of a slow reader of its output, and how often it then looks again.
const UNSHOWN_BYTES: usize = 16 << 20;
const UNSHOWN_POLL: Duration = Duration::from_millis(10);

/// The pipe that one process prints to.
pub(crate) struct Printout<'a> {
    pipe: pipe::Receiver,
    lines: Mutex<Lines>,
    log: &'a NodeLog,
    pass: &'a (dyn Fn(Piece) + Sync),
}

impl<'a> Printout<'a> {
    pub fn new(pipe: pipe::Receiver, source: Instance, log: &'a NodeLog, pass: &'a (dyn Fn(Piece) + Sync)) -> Self {
        Self { pipe, lines: Lines::of(source).into(), log, pass }
    }

    /// Passes lines on until the pipe closes.
    pub async fn relay(&self, unshown: &AtomicUsize, dead: &AtomicBool) {
        while self.pipe.readable().await.is_ok() {
            match self.pipe.try_io(|| self.read()) {
                Ok(1..) => tokio::task::yield_now().await,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                _ => return,
            }
            while unshown.load(Relaxed) > UNSHOWN_BYTES && !dead.load(Relaxed) {
                tokio::time::sleep(UNSHOWN_POLL).await;
            }
        }
    }

    pub fn has_lines(&self) -> bool {
        self.lines.lock().has_begun
    }

    /// A report that ends the run, or puts tasks beyond redoing, must not overtake what was printed before it.
    pub fn catch_up_with(&self, report: &Report) {
        match report {
            // No task has run so far.
            Report::Up(_) => {
                _ = self.read();
                self.lines.lock().end_set_up();
            }
            Report::Sealing(_) => _ = self.read(),
            Report::Delivered | Report::Failed { .. } | Report::NotDeterministic(_) => {
                self.lines.lock().is_over = true;
                self.finish();
            }
            Report::Panicked { .. } => self.finish(),
            _ => {}
        }
    }

    /// Passes on all that has been printed, even unfinished lines.
    pub fn finish(&self) {
        _ = self.read();
        self.lines.lock().finish(&mut |piece| self.emit(piece));
    }

    /// Reads all that the pipe holds, and so no half of a frame.
    fn read(&self) -> io::Result<usize> {
        let mut lines = self.lines.lock();
        let mut bytes = vec![0];
        if rustix::io::read(&self.pipe, &mut bytes[..])? == 0 {
            return Ok(0);
        }
        bytes.resize(1 + rustix::io::ioctl_fionread(&self.pipe)? as usize, 0);
        let count = 1 + rustix::io::read(&self.pipe, &mut bytes[1..])?;
        lines.take(&bytes[..count], &mut |piece| self.emit(piece));
        Ok(count)
    }

    fn emit(&self, piece: Piece) {
        self.log.push(&piece.text);
        (self.pass)(piece);
    }
}

/// One process's lines.
#[derive(Default)]
pub(crate) struct Lines {
    /// The walk's is at 0.
    voices: HashMap<u64, Voice>,
    /// The task for which the walk waits, or 0.
    called: u64,
    /// That of the lines whose author is not known.
    unknown: Voice,
    /// Whether bytes without a frame are those, once that is settled.
    is_mixed: Option<bool>,
    has_begun: bool,
    /// Whether the program has ended, so that no successor will finish a line.
    is_over: bool,
}

impl Lines {
    pub fn of(source: Instance) -> Self {
        let own_text = Some(fingerprint(format!("\0{source:?}").as_bytes()));
        Self { unknown: Voice { own_text, ..Voice::default() }, ..Self::default() }
    }

    /// If no frame has come by now, none can: a wrapper has led the output elsewhere.
    pub fn end_set_up(&mut self) {
        self.is_mixed.get_or_insert(true);
    }

    pub fn take(&mut self, mut bytes: &[u8], pass: &mut dyn FnMut(Piece)) {
        while !bytes.is_empty() {
            let (task, at_call, text) = match Frame::take(&mut bytes) {
                Frame { task, kind: Kind::Call, .. } => {
                    self.called = task;
                    continue;
                }
                Frame { kind: kind @ (Kind::Mixed | Kind::Unmixed), .. } => {
                    self.is_mixed = Some(kind == Kind::Mixed);
                    self.unknown.end_line().into_iter().for_each(&mut *pass);
                    continue;
                }
                Frame { kind: Kind::Bare, text, .. } if self.is_mixed == Some(true) && !text.is_empty() => {
                    self.has_begun = true;
                    self.voices.get_mut(&0).and_then(Voice::start_of_line).into_iter().for_each(&mut *pass);
                    self.unknown.take(text, pass);
                    continue;
                }
                Frame { kind: Kind::Bare, text, .. } => (self.called, self.called > 0, text),
                Frame { task, kind, text } => (task, kind == Kind::AtCall, text),
            };
            self.has_begun |= !text.is_empty();
            if at_call && text.is_empty() {
                self.called = 0;
            } else if at_call && let Some(start) = self.voices.get_mut(&0).and_then(Voice::start_of_line) {
                pass(start);
            }
            if task > 0 && text.is_empty() {
                self.voices.remove(&task).and_then(|mut voice| voice.end_line()).into_iter().for_each(&mut *pass);
            } else {
                self.voices.entry(task).or_insert_with(|| Voice { task, ..Voice::default() }).take(text, pass);
            }
        }
    }

    pub fn finish(&mut self, pass: &mut dyn FnMut(Piece)) {
        let mut rest = Vec::from_iter(self.voices.values_mut().filter_map(Voice::end_line));
        rest.sort_by_key(|piece| piece.id);
        rest.into_iter().for_each(|piece| pass(Piece { is_cut_off: !self.is_over, ..piece }));
        // No successor is sure to print this one again.
        if !self.unknown.line.is_empty() && !self.is_over {
            self.unknown.take(b"\n", pass);
        }
        self.unknown.end_line().into_iter().for_each(pass);
    }
}

/// The lines of the walk, or of one task.
#[derive(Default)]
struct Voice {
    task: u64,
    /// What all its lines are known by, if not by their texts.
    own_text: Option<u64>,
    /// The line that it has begun, and how much of that has been passed on.
    line: Vec<u8>,
    passed: usize,
    /// How often it has printed each text, and a hash of the first [`REMEMBERED`] texts.
    counts: HashMap<u64, u64>,
    all_texts: u64,
    /// How many lines with other texts have followed, and a hash of those in the last block.
    further: u64,
    chain: u64,
    lines: u64,
}

impl Voice {
    fn take(&mut self, mut text: &[u8], pass: &mut dyn FnMut(Piece)) {
        while !text.is_empty() {
            let fits = &text[..text.len().min(LINE_BYTES - self.line.len())];
            let end = memchr::memchr(b'\n', fits).map_or(fits.len(), |at| at + 1);
            self.line.extend_from_slice(&text[..end]);
            text = &text[end..];
            if self.line.ends_with(b"\n") || self.line.len() == LINE_BYTES {
                self.end_line().into_iter().for_each(&mut *pass);
            }
        }
    }

    /// What the walk has begun of a line that a task goes on with. Only a start of the node that runs the task cuts
    /// the line here, so this piece is known by the line's number, and the rest by the whole line.
    fn start_of_line(&mut self) -> Option<Piece> {
        let text = Some(self.line[self.passed..].to_vec()).filter(|text| !text.is_empty())?;
        self.passed = self.line.len();
        let id = LineId { task: self.task, text: !fingerprint(&self.line), count: self.lines + 1 };
        Some(Piece { id, text, is_cut_off: false })
    }

    fn end_line(&mut self) -> Option<Piece> {
        let (mut line, passed) = (std::mem::take(&mut self.line), std::mem::take(&mut self.passed));
        if line.len() == passed {
            return None;
        }
        let text = self.own_text.unwrap_or_else(|| fingerprint(line.strip_suffix(b"\n").unwrap_or(&line)));
        let id = if self.counts.len() < REMEMBERED || self.counts.contains_key(&text) {
            let count = self.counts.entry(text).or_default();
            self.all_texts ^= if *count == 0 { text } else { 0 };
            *count += 1;
            LineId { task: self.task, text, count: *count }
        } else {
            let joined = |one: u64, other: u64| fingerprint([one, other].map(u64::to_le_bytes).as_flattened());
            let (block, before) = (joined(self.all_texts, self.further / BLOCK), self.further % BLOCK);
            (self.chain, self.further) = (joined(if before == 0 { 0 } else { self.chain }, text), self.further + 1);
            LineId::in_block(self.task, block, before + 1, self.chain)
        };
        self.lines += 1;
        line.drain(..passed);
        Some(Piece { id, text: line, is_cut_off: false })
    }
}
