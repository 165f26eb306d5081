//! A node's early parts, from its tasks' first piece until the run has their copies.
//!
//! **A node seals no save, and delivers no results, while a piece that it has written is not yet safe.** So a task that
//! a save includes has its piece in a safe part, and any other task is run again after a loss.

use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_core::control::{EARLY_FOLDER, Launch, early_part};
use ledgerline_core::{Edition, Position};
use ledgerline_node_io::Courier;
use ledgerline_results::PartWriter;
use parking_lot::{Condvar, Mutex};

use crate::Result;
use crate::edition::edition;
use crate::flow::early::EarlyParts;

/// A part gathers pieces for the node's age divided by this, within the bounds below, so that a long run has few parts.
const AGE_A_PART: u32 = 50;
const SHORTEST_GATHER: Duration = Duration::from_millis(500);
const LONGEST_GATHER: Duration = Duration::from_secs(60);

pub(crate) struct Outbox {
    courier: Courier,
    /// A part's number is this and its place among the process's parts, so no other process of the run has it.
    base: u64,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// The part that takes pieces, and when it is due.
    open: Option<(PartWriter, Instant)>,
    /// How many parts have been begun, are waited for, and are safe.
    begun: u64,
    awaited: u64,
    safe: u64,
    /// That of the last export in the list that has been begun.
    position: Position,
}

impl Outbox {
    pub fn open(courier: Courier) -> Arc<Self> {
        let (state, changed) = Default::default();
        let outbox = Arc::new(Self { courier, base: RandomState::new().hash_one(0), state, changed });
        // No save includes the tasks of an earlier process's parts that were not safe.
        outbox.clear();
        let (gate, sender) = (outbox.clone(), outbox.clone());
        courier.begin(move || gate.wait_until_safe(), move || sender.send());
        outbox
    }

    /// Has all that is written sent at once. Returns how many parts that makes.
    pub fn hurry(&self) -> u64 {
        let state = &mut *self.state.lock();
        state.awaited = state.begun;
        self.changed.notify_all();
        state.begun
    }

    /// Returns once all that has been written so far is safe.
    pub fn wait_until_safe(&self) {
        let count = self.hurry();
        self.changed.wait_while(&mut self.state.lock(), |state| state.safe < count);
    }

    fn send(&self) {
        loop {
            let (part, count) = self.next_due();
            let (number, position) = (self.base.wrapping_add(count), self.state.lock().position);
            part.finish().unwrap_or_else(|error| self.fail(error.into()));
            self.courier.hand_in(number, position).unwrap_or_else(|error| self.fail(anyhow::Error::msg(error)));
            _ = fs::remove_file(early_part(&self.courier.launch().dir, number));
            self.state.lock().safe = count;
            self.changed.notify_all();
        }
    }

    fn next_due(&self) -> (PartWriter, u64) {
        let mut state = self.state.lock();
        loop {
            let is_awaited = state.awaited == state.begun;
            if let Some((part, _)) = state.open.take_if(|(_, due)| is_awaited || *due <= Instant::now()) {
                return (part, state.begun);
            }
            match state.open {
                Some((_, due)) => _ = self.changed.wait_until(&mut state, due),
                None => self.changed.wait(&mut state),
            }
        }
    }

    fn open_part<'a>(&self, state: &'a mut State) -> Result<&'a PartWriter> {
        let open = state.open.take().map_or_else(|| self.begin_part(state), Ok)?;
        Ok(&state.open.insert(open).0)
    }

    fn begin_part(&self, state: &mut State) -> Result<(PartWriter, Instant)> {
        let Launch { dir, node, .. } = self.courier.launch();
        state.begun += 1;
        self.changed.notify_all();
        fs::create_dir_all(dir.join(EARLY_FOLDER))?;
        let path = early_part(dir, self.base.wrapping_add(state.begun));
        let part = PartWriter::create(&path, *node, None)?;
        Ok((part, Instant::now() + (self.courier.age() / AGE_A_PART).clamp(SHORTEST_GATHER, LONGEST_GATHER)))
    }

    fn clear(&self) {
        _ = fs::remove_dir_all(self.courier.launch().dir.join(EARLY_FOLDER));
    }

    /// Ends the node, which may do better after a restart or elsewhere, and gives back the room.
    fn fail(&self, error: anyhow::Error) -> ! {
        self.clear();
        self.courier.fail(format!("{error:#}"))
    }
}

/// What the run's parts call an early file. A run that began without origins goes on so.
pub(crate) fn label(file: &str, origin: u64) -> String {
    if edition() >= Edition::OF_0_8 { ledgerline_results::label(file, origin) } else { file.into() }
}

impl EarlyParts for Outbox {
    fn label(&self, file: &str, origin: u64) -> String {
        label(file, origin)
    }

    fn reach(&self, position: Position) {
        let state = &mut *self.state.lock();
        state.position = position.max(state.position);
    }

    fn write(&self, write: &dyn Fn(&PartWriter) -> Result<()>) -> Result<()> {
        // The node ends with the lock held, so a part with half an entry is never sent.
        let state = &mut *self.state.lock();
        self.open_part(state).and_then(write).or_else(|error| self.fail(error))
    }
}
