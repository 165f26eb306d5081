//! A folder in memory that fails as disks do, for the simulator and the tests.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use ledgerline_core::stamp::scramble;
use parking_lot::{Mutex, MutexGuard};

use super::Fs;

/// A handle on a deterministic in-memory folder. Clones share the folder.
#[derive(Clone, Default)]
pub struct MemFs(Arc<Mutex<State>>);

#[derive(Clone, Default)]
struct State {
    files: BTreeMap<u64, File>,
    files_made: u64,
    names: BTreeMap<String, u64>,
    durable_names: BTreeMap<String, u64>,
    /// Each of these reaches the disk whole or not at all, in any order.
    unsynced_names: Vec<Vec<(String, Option<u64>)>>,
    full: bool,
    failing_syncs: u32,
    changes_left: Option<u64>,
}

#[derive(Clone, Default)]
struct File {
    cached: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<Change>,
}

#[derive(Clone)]
enum Change {
    Write(usize, Vec<u8>),
    Truncate(usize),
}

impl Change {
    fn apply(&self, to: &mut Vec<u8>) {
        match self {
            Change::Write(offset, bytes) => {
                to.resize(to.len().max(offset + bytes.len()), 0);
                to[*offset..][..bytes.len()].copy_from_slice(bytes);
            }
            Change::Truncate(len) => to.truncate(*len),
        }
    }

    /// The part of this that got to the disk before the power failed.
    fn torn(self, dice: &mut Dice) -> Option<Change> {
        match (dice.below(3), self) {
            (0, _) => None,
            (1, Change::Write(offset, bytes)) => {
                let from = dice.below(bytes.len() + 1);
                let to = from + dice.below(bytes.len() - from + 1);
                Some(Change::Write(offset + from, bytes[from..to].to_vec()))
            }
            (_, whole) => Some(whole),
        }
    }
}

struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: usize) -> usize {
        self.0 = scramble(self.0);
        (self.0 % bound as u64) as usize
    }
}

impl State {
    fn file(&mut self, name: &str) -> io::Result<&mut File> {
        self.names.get(name).and_then(|id| self.files.get_mut(id)).ok_or_else(|| ErrorKind::NotFound.into())
    }

    fn change(&mut self, name: &str, change: Change) -> io::Result<()> {
        let file = self.file(name)?;
        change.apply(&mut file.cached);
        file.unsynced.push(change);
        Ok(())
    }

    fn link(&mut self, links: Vec<(String, Option<u64>)>) {
        relink(&mut self.names, &links);
        self.unsynced_names.push(links);
    }

    /// Makes the names durable as they stand.
    fn settle_names(&mut self) {
        self.unsynced_names.clear();
        self.durable_names = self.names.clone();
        self.files.retain(|id, _| self.names.values().any(|named| named == id));
    }

    fn sync_fails(&mut self) -> io::Result<()> {
        let Some(left) = self.failing_syncs.checked_sub(1) else { return Ok(()) };
        self.failing_syncs = left;
        Err(io::Error::other("the sync failed"))
    }

    fn pick(&self, dice: &mut Dice) -> Option<String> {
        self.names.keys().nth(dice.below(self.names.len().max(1))).cloned()
    }
}

fn relink(names: &mut BTreeMap<String, u64>, links: &[(String, Option<u64>)]) {
    for (name, file) in links {
        match file {
            Some(id) => names.insert(name.clone(), *id),
            None => names.remove(name),
        };
    }
}

impl MemFs {
    /// An empty folder.
    pub fn new() -> Self {
        Self::default()
    }

    /// An independent copy, such as an old disk to put back later.
    pub fn snapshot(&self) -> Self {
        Self(Arc::new(Mutex::new(self.0.lock().clone())))
    }

    /// Keeps, tears or drops each unsynced write, and keeps or drops each unsynced change of a name.
    pub fn power_loss(&self, seed: u64) {
        let (state, mut dice) = (&mut *self.0.lock(), Dice(seed));
        for file in state.files.values_mut() {
            for change in file.unsynced.drain(..).filter_map(|change| change.torn(&mut dice)) {
                change.apply(&mut file.durable);
            }
            file.cached.clone_from(&file.durable);
        }
        state.names = state.durable_names.clone();
        for links in state.unsynced_names.iter().filter(|_| dice.below(2) == 0) {
            relink(&mut state.names, links);
        }
        state.settle_names();
        state.changes_left = None;
    }

    /// Flips one bit of one file. Returns whether there was one to flip.
    pub fn rot(&self, seed: u64) -> bool {
        let mut dice = Dice(seed);
        let name = self.0.lock().pick(&mut dice);
        name.is_some_and(|name| self.rot_in(&name, dice.0))
    }

    /// Flips one bit of this file. Returns whether there was one to flip.
    pub fn rot_in(&self, name: &str, seed: u64) -> bool {
        let (mut state, mut dice) = (self.0.lock(), Dice(seed));
        let Some(file) = state.file(name).ok().filter(|file| !file.cached.is_empty()) else { return false };
        let (at, bit) = (dice.below(file.cached.len()), 1 << dice.below(8));
        for byte in [file.cached.get_mut(at), file.durable.get_mut(at)].into_iter().flatten() {
            *byte ^= bit;
        }
        true
    }

    /// Deletes one file for good. Returns whether there was one.
    pub fn lose_file(&self, seed: u64) -> bool {
        let mut state = self.0.lock();
        let Some(name) = state.pick(&mut Dice(seed)) else { return false };
        state.names.remove(&name);
        state.durable_names.remove(&name);
        true
    }

    /// While the disk is full, no file can grow. A write that would grow one is cut short, and fails.
    pub fn set_full(&self, full: bool) {
        self.0.lock().full = full;
    }

    /// The next `count` syncs fail. As on Linux, a file's unsynced writes can then still be read, but no later sync
    /// makes them durable.
    pub fn fail_syncs(&self, count: u32) {
        self.0.lock().failing_syncs = count;
    }

    /// Fails every change after the next `changes`, as if the process had died there. `None` ends that, and so does
    /// a power loss. A second count can only bring the halt forward, since a dead process makes no more changes.
    pub fn halt_after(&self, changes: Option<u64>) {
        let left = &mut self.0.lock().changes_left;
        *left = changes.map(|changes| changes.min(left.unwrap_or(u64::MAX)));
    }

    /// The sum of the files' lengths.
    pub fn bytes_used(&self) -> u64 {
        let state = self.0.lock();
        state.names.values().map(|id| state.files[id].cached.len() as u64).sum()
    }

    fn changing(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.0.lock();
        if let Some(left) = &mut state.changes_left {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("the disk has halted"))?;
        }
        Ok(state)
    }
}

impl Fs for MemFs {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().names.keys().cloned().collect())
    }

    fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        Ok(self.0.lock().file(name)?.cached.clone())
    }

    fn read_at(&self, name: &str, offset: u64, into: &mut [u8]) -> io::Result<()> {
        let (mut state, offset) = (self.0.lock(), offset as usize);
        let bytes = state.file(name)?.cached.get(offset..offset + into.len());
        into.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (mut state, offset) = (self.changing()?, offset as usize);
        if !state.names.contains_key(name) {
            state.files_made += 1;
            let id = state.files_made;
            state.files.insert(id, File::default());
            state.link(vec![(name.to_owned(), Some(id))]);
        }
        let room = state.file(name)?.cached.len().saturating_sub(offset);
        if state.full && room < bytes.len() {
            if room > 0 {
                state.change(name, Change::Write(offset, bytes[..room].to_vec()))?;
            }
            return Err(ErrorKind::StorageFull.into());
        }
        state.change(name, Change::Write(offset, bytes.to_vec()))
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        let mut state = self.changing()?;
        let changes = std::mem::take(&mut state.file(name)?.unsynced);
        state.sync_fails()?;
        let file = state.file(name)?;
        changes.iter().for_each(|change| change.apply(&mut file.durable));
        Ok(())
    }

    fn sync_folder(&self) -> io::Result<()> {
        let mut state = self.changing()?;
        state.sync_fails()?;
        state.settle_names();
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.changing()?;
        let id = *state.names.get(from).ok_or(ErrorKind::NotFound)?;
        state.link(vec![(from.to_owned(), None), (to.to_owned(), Some(id))]);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.changing()?;
        if state.names.contains_key(name) {
            state.link(vec![(name.to_owned(), None)]);
        }
        Ok(())
    }

    fn discard(&self, name: &str, offset: u64, len: Option<u64>) {
        let _ = self.changing().and_then(|mut state| {
            let offset = offset as usize;
            let room = state.file(name)?.cached.len().saturating_sub(offset);
            match len {
                _ if room == 0 => Ok(()),
                Some(len) => state.change(name, Change::Write(offset, vec![0; room.min(len as usize)])),
                None => state.change(name, Change::Truncate(offset)),
            }
        });
    }
}
