//! Large versions go to another node of the same machine without a copy.
//!
//! Each node writes the large versions that others read into an [`Arena`], which its neighbours can map. In place of a version's bytes it sends
//! their place there, as a [`Loan`], and holds a reference to the buffer until the reader returns the loan. A buffer with
//! a second reference is never changed or reused, so the bytes stay what their name says. To the engines this is an
//! ordinary transfer, and the reader counts the mapping as its copy.

mod arena;
mod mapping;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytemuck::{Pod, Zeroable};
use ledgerline_core::Buffer;
use ledgerline_node::Token;
use ledgerline_wire::frame;
use ledgerline_wire::node::{HANDSHAKE_TIMEOUT, Stream};
use parking_lot::Mutex;
use slab::Slab;

pub use self::arena::{Address, Arena, with_outputs};
use self::mapping::Mapping;
use crate::process::SMALL_STACK;

const OFFER_LIMIT: usize = 256;
/// After a connection closes, most of its mappings are dropped within this time, and need not be copied.
const DETACH_AFTER: Duration = Duration::from_secs(1);

/// Where a version's bytes are in its sender's arena.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Loan {
    offset: u64,
    bytes: u32,
    /// Names it on its connection.
    number: u32,
}

/// Finds out, on a new blocking connection, whether each end can map the other's arena. Gives the peer's if so.
pub fn negotiate(arena: Option<&'static Arena>, mut stream: Stream) -> io::Result<(Stream, Option<Address>)> {
    if stream.is_encrypted() {
        return Ok((stream, None));
    }
    stream.socket().set_read_timeout(Some(HANDSHAKE_TIMEOUT))?;
    frame::write(&mut stream, &arena.map(Arena::address))?;
    let offered: Option<Address> = frame::read(&mut stream, OFFER_LIMIT)?;
    let reachable = offered.filter(|theirs| arena.is_some() && theirs.open().is_ok());
    frame::write(&mut stream, &reachable.is_some())?;
    let is_mutual: bool = frame::read(&mut stream, OFFER_LIMIT)?;
    let agreed = reachable.filter(|_| is_mutual);
    agreed.and(arena).into_iter().for_each(Arena::activate);
    Ok((stream, agreed))
}

/// A loan that nothing here uses any more.
struct Finished {
    token: Token,
    number: u32,
    mapping: Arc<Mapping>,
}

/// Where buffers leave their loans. They are dropped under the node's lock, which is no place to unmap or to send.
struct Returns {
    finished: Mutex<Vec<Finished>>,
    wake: Box<dyn Fn() + Send + Sync>,
}

struct Borrowed(Option<Finished>, Arc<Returns>);

impl AsRef<[u8]> for Borrowed {
    fn as_ref(&self) -> &[u8] {
        self.0.as_ref().map_or(&[], |loan| loan.mapping.bytes())
    }
}

impl Drop for Borrowed {
    fn drop(&mut self) {
        let mut finished = self.1.finished.lock();
        finished.extend(self.0.take());
        if finished.len() == 1 {
            (self.1.wake)();
        }
    }
}

/// The loans on one connection, both ways.
struct Neighbour {
    address: Address,
    /// Its arena, once it has lent something.
    file: Option<File>,
    lent: Slab<Arc<Buffer>>,
    borrowed: HashMap<u32, Weak<Mapping>>,
}

/// All of a node's loans.
pub struct Loans {
    arena: Option<&'static Arena>,
    /// How many more bytes may be lent. A loan can outlive its version, and so is outside the engine's count of memory.
    budget: u64,
    neighbours: HashMap<Token, Neighbour>,
    /// What was lent on connections that have closed, by process. It may be read for as long as that process lives.
    orphans: Vec<(u32, Slab<Arc<Buffer>>)>,
    returns: Arc<Returns>,
}

impl Loans {
    /// `wake` is called when [`Loans::take_finished`] has something.
    pub fn new(arena: Option<&'static Arena>, budget: u64, wake: impl Fn() + Send + Sync + 'static) -> Self {
        let returns = Arc::new(Returns { finished: Mutex::default(), wake: Box::new(wake) });
        Self { arena, budget, neighbours: HashMap::new(), orphans: Vec::new(), returns }
    }

    pub fn open(&mut self, token: Token, address: Address) {
        self.neighbours.insert(token, Neighbour { address, file: None, lent: Slab::new(), borrowed: HashMap::new() });
    }

    /// Lends a buffer, unless it has to be copied.
    pub fn lend(&mut self, token: Token, buffer: &Arc<Buffer>) -> Option<Loan> {
        let (offset, bytes) = (self.arena?.offset_of(buffer.bytes())?, buffer.bytes().len() as u32);
        let neighbour = self.neighbours.get_mut(&token)?;
        self.budget = self.budget.checked_sub(bytes.into())?;
        Some(Loan { offset, bytes, number: neighbour.lent.insert(buffer.clone()) as u32 })
    }

    /// The peer has finished with a loan.
    pub fn returned(&mut self, token: Token, number: u32) -> io::Result<()> {
        let neighbour = self.neighbours.get_mut(&token).ok_or(ErrorKind::InvalidData)?;
        let buffer = neighbour.lent.try_remove(number as usize).ok_or(ErrorKind::InvalidData)?;
        self.budget += buffer.bytes().len() as u64;
        Ok(())
    }

    /// The buffer that the peer has lent.
    pub fn borrow(&mut self, token: Token, Loan { offset, bytes, number }: Loan, stamp: u64) -> io::Result<Buffer> {
        let neighbour = self.neighbours.get_mut(&token).ok_or(ErrorKind::InvalidData)?;
        let file = match &mut neighbour.file {
            Some(file) => file,
            unopened => unopened.insert(neighbour.address.open()?),
        };
        let mapping = Arc::new(Mapping::of(file, offset, bytes as usize)?);
        neighbour.borrowed.insert(number, Arc::downgrade(&mapping));
        Ok(Buffer::borrowed(Borrowed(Some(Finished { token, number, mapping }), self.returns.clone()), stamp))
    }

    /// Unmaps the loans that nothing here uses any more, and gives their connections and numbers.
    pub fn take_finished(&mut self) -> Vec<(Token, u32)> {
        let mut taken = Vec::new();
        let finished = std::mem::take(&mut *self.returns.finished.lock());
        for Finished { token, number, mapping } in finished {
            // Its connection may have closed, and another have got the token.
            let Some(Neighbour { borrowed, .. }) = self.neighbours.get_mut(&token) else { continue };
            if borrowed.get(&number).is_some_and(|known| known.as_ptr() == Arc::as_ptr(&mapping)) {
                borrowed.remove(&number);
                taken.push((token, number));
            }
        }
        taken
    }

    pub fn close(&mut self, token: Token) {
        let Some(Neighbour { address, lent, borrowed, .. }) = self.neighbours.remove(&token) else { return };
        self.orphans.extend((!lent.is_empty()).then_some((address.process(), lent)));
        // One mapping would keep all of a dead node's arena in memory.
        if !borrowed.is_empty() {
            _ = std::thread::Builder::new().name("detach".into()).stack_size(SMALL_STACK).spawn(move || {
                std::thread::sleep(DETACH_AFTER);
                borrowed.values().filter_map(Weak::upgrade).for_each(|mapping| mapping.detach());
            });
        }
    }

    /// Frees what was lent to processes that have ended.
    pub fn collect_orphans(&mut self) {
        let has_ended =
            |(process, _): &mut (u32, _)| matches!(Path::new(&format!("/proc/{process}")).try_exists(), Ok(false));
        for (_, lent) in self.orphans.extract_if(.., has_ended) {
            self.budget += lent.iter().map(|(_, buffer)| buffer.bytes().len() as u64).sum::<u64>();
        }
    }
}
