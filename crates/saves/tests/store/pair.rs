//! An owner and its backup on in-memory disks, joined by a queue.

use std::collections::VecDeque;
use std::sync::Arc;

use ledgerline_core::engine::Content;
use ledgerline_core::manifest::{Cut, Entry, Manifest};
use ledgerline_core::{Buffer, Name, NodeId, Rules, SaveId};
use ledgerline_saves::*;

pub const EPOCH: u64 = 77;
pub const OWNER: NodeId = 0;
pub const BACKUP: NodeId = 1;

pub fn id(number: u64) -> SaveId {
    SaveId { epoch: EPOCH, number }
}

/// Bytes that differ with `seed`, and are all zero for seed 0.
pub fn tile(seed: u64, len: usize) -> Vec<u8> {
    let word = |at: u64| if seed == 0 { 0 } else { ledgerline_core::stamp::scramble(seed << 32 | at) | 1 };
    (0..).flat_map(|at| word(at).to_le_bytes()).take(len).collect()
}

pub fn item(version: u64, tile: u32, bytes: &[u8]) -> Item {
    let content = Content::Memory(Arc::new(Buffer::copy_of(bytes, version)));
    Item { name: Name { version, tile }, stamp: version, bytes: bytes.len() as u32, content }
}

pub fn items(version: u64, tiles: &[Vec<u8>]) -> Vec<Item> {
    (0..).zip(tiles).map(|(tile, bytes)| item(version, tile, bytes)).collect()
}

pub fn manifest(save: SaveId, entries: Vec<Entry>) -> Arc<Manifest> {
    Arc::new(Manifest { save, node: OWNER, disks: vec![OWNER, BACKUP], cut: Cut::default(), entries })
}

pub struct Node {
    pub fs: MemFs,
    pub me: Caller,
    pub rules: Rules,
    pub store: Store,
}

impl Node {
    pub fn on(fs: MemFs, me: Caller, rules: Rules) -> Self {
        Self { store: Store::open(Arc::new(fs.clone()), me, rules).unwrap(), fs, me, rules }
    }

    pub fn restart_on(&mut self, fs: MemFs) {
        *self = Self::on(fs, Caller { incarnation: self.me.incarnation + 1, ..self.me }, self.rules);
    }

    pub fn restart(&mut self) {
        self.restart_on(self.fs.clone());
    }

    pub fn power_loss(&mut self, seed: u64) {
        self.fs.power_loss(seed);
        self.restart();
    }

    pub fn write(&self, save: SaveId, tiles: &[Vec<u8>]) -> Result<(), StoreError> {
        let mut draft = self.store.draft();
        let entries = items(save.number, tiles).into_iter().map(|item| draft.put(item)).collect::<Result<_, _>>()?;
        self.store.seal(draft, manifest(save, entries))
    }

    /// The owner's tiles in a save, if this disk has all of them.
    pub fn tiles(&self, save: SaveId) -> Option<Vec<Vec<u8>>> {
        let load = |entry| Some(self.store.load_from(OWNER, entry).ok()?.bytes().to_vec());
        self.store.manifest(OWNER, save)?.entries.iter().map(load).collect()
    }

    pub fn saves(&self) -> Vec<u64> {
        let mut numbers: Vec<_> = self.store.acks().iter().map(|ack| ack.save.number).collect();
        numbers.sort();
        numbers
    }

    /// Changes one byte of the owner's tiles file.
    pub fn damage(&self, offset: u64) {
        let mut byte = [0];
        self.fs.read_at("0.tiles", offset, &mut byte).unwrap();
        self.fs.write_at("0.tiles", offset, &[!byte[0]]).unwrap();
    }
}

pub struct Pair {
    pub owner: Node,
    pub backup: Node,
    /// Tiles' bytes that have crossed, in either direction.
    pub sent: usize,
    /// Whether the backup answers.
    pub linked: bool,
}

impl Pair {
    pub fn new() -> Self {
        Self::with(Rules::ALL)
    }

    pub fn with(rules: Rules) -> Self {
        let node = |node| Node::on(MemFs::new(), Caller { epoch: EPOCH, node, incarnation: 1 }, rules);
        Self { owner: node(OWNER), backup: node(BACKUP), sent: 0, linked: true }
    }

    /// Runs an exchange, and shows each request to `meddle` first.
    pub fn run<E: Exchange>(&mut self, mut exchange: E, mut meddle: impl FnMut(&Node, &mut Request)) -> E::Outcome {
        let (mut session, mut responses) = (Session::new(self.owner.me), VecDeque::new());
        loop {
            match exchange.poll(&self.owner.store) {
                Step::Done(outcome) => return outcome,
                Step::Wait(_) => exchange.answer(&self.owner.store, responses.pop_front()),
                Step::Send(to, mut request) if to == BACKUP && self.linked => {
                    self.owner.store.fill(&mut request);
                    meddle(&self.backup, &mut request);
                    if let Request::Put(_, data) = &request {
                        self.sent += data.len();
                    }
                    let response = self.backup.store.handle(&mut session, request);
                    if let Response::Data(_, data) = &response {
                        self.sent += data.len();
                    }
                    responses.push_back(response);
                }
                Step::Send(..) => exchange.answer(&self.owner.store, None),
            }
        }
    }

    pub fn copy(&mut self, save: SaveId) -> Result<(), (NodeId, StoreError)> {
        self.run(Copying::new(save, BACKUP), |_, _| {})
    }

    pub fn save(&mut self, number: u64, tiles: &[Vec<u8>]) -> Result<(), (NodeId, StoreError)> {
        self.owner.write(id(number), tiles).map_err(|error| error.on(OWNER))?;
        self.copy(id(number))
    }

    pub fn commit(&self, save: SaveId) {
        self.owner.store.committed(save);
        self.backup.store.committed(save);
    }

    pub fn restore(&mut self, save: SaveId) -> Result<Vec<Vec<u8>>, RestoreError> {
        self.run(Restoring::new(&self.owner.store, save, &[9, BACKUP][usize::from(self.linked)..]), |_, _| {})?;
        Ok(self.owner.tiles(save).expect("a restored save is whole"))
    }

    pub fn take_sent(&mut self) -> usize {
        std::mem::take(&mut self.sent)
    }
}
