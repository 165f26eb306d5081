//! Memory for tiles.
//!
//! Tiles come in a few sizes, and are freed on another thread than made them. `malloc` fragments badly under that,
//! and a fresh page costs more than filling it does. So freed blocks wait in lists by size, and new ones are cut
//! from huge pages. Before the pool takes fresh memory it gives as much idle memory back, so the process stays
//! close to the most that it has held in tiles at once.

mod unused;

use std::ops::Range;
use std::ptr::{self, NonNull};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;

pub use self::unused::{private_bytes, touch_ahead};

const ALIGN: usize = 64;
/// The size of a small page.
pub const PAGE: usize = 4 << 10;
/// The size of a huge page.
pub const HUGE_PAGE: usize = 2 << 20;
/// From this size, blocks are whole pages, and so can be given back one by one.
const WHOLE_PAGES: usize = 32 << 10;
/// A smaller block is copied through a socket about as fast as it is mapped.
const LENDABLE_FROM: usize = 128 << 10;
/// This much idle memory is never given back, so that two sizes don't keep taking it from each other.
const SLACK: usize = 16 << 20;
/// Idle small blocks are counted each time that this much fresh memory has been taken.
const COUNT_SMALL_EVERY: usize = 1 << 20;

/// Eight sizes for each doubling, from 64 bytes to 2 GiB.
const CLASSES: usize = 8 * 24;

struct Class {
    /// Free blocks whose pages are in memory, the most recently used last.
    warm: Vec<usize>,
    /// Free blocks whose pages have been given back.
    cold: Vec<usize>,
}

/// Each class has a cache line of its own.
#[repr(align(64))]
struct Padded(Mutex<Class>);

/// The private blocks of each class, and then the lendable ones.
static FREE: [[Padded; CLASSES]; 2] =
    [const { [const { Padded(Mutex::new(Class { warm: Vec::new(), cold: Vec::new() })) }; CLASSES] }; 2];

fn free(is_lendable: bool, class: usize) -> &'static Mutex<Class> {
    &FREE[usize::from(is_lendable)][class].0
}

static SOURCE: OnceLock<&'static dyn Source> = OnceLock::new();

/// Memory that other nodes of the machine can read in place.
///
/// # Safety
///
/// [`Source::cut`] must give page-aligned, initialised memory that nothing else uses, and that lasts for ever.
pub unsafe trait Source: Sync {
    /// The address of a new block, if there is room and anyone to read it.
    fn cut(&self, size: usize) -> Option<usize>;
    /// Gives a free block's pages back to the system.
    fn release(&self, block: Range<usize>);
    /// A block that was released is about to be used again.
    fn reclaim(&self, block: Range<usize>);
}

/// Takes lendable blocks from `source`. Only the first call counts.
pub fn lend_from(source: &'static dyn Source) {
    SOURCE.get_or_init(|| source);
}

/// The class of blocks that hold `len` bytes.
fn class_of(len: usize) -> usize {
    let lines = len.max(1).div_ceil(ALIGN) - 1;
    let shift = (usize::BITS - lines.leading_zeros()).saturating_sub(4) as usize;
    8 * shift + (lines >> shift)
}

fn size_of_class(class: usize) -> usize {
    let shift = (class / 8).saturating_sub(1);
    ((class - 8 * shift + 1) << shift) * ALIGN
}

/// An owned run of initialised bytes, aligned to 64. They are zeros, or left over from an earlier block.
pub(crate) struct Block {
    start: NonNull<u8>,
    len: u32,
    pub(crate) is_lendable: bool,
}

// SAFETY: a block owns its bytes, as a `Box<[u8]>` does.
unsafe impl Send for Block {}
// SAFETY: as above.
unsafe impl Sync for Block {}

impl Block {
    pub(crate) fn new(len: usize) -> Self {
        let class = class_of(len);
        let warm = free(false, class).lock().warm.pop();
        Self::at(warm.unwrap_or_else(|| fresh(class)), len, false)
    }

    /// A block from the [`Source`], if it is worth lending and can be had.
    #[inline]
    pub(crate) fn lendable(len: usize) -> Option<Self> {
        let source = SOURCE.get().filter(|_| len >= LENDABLE_FROM)?;
        let class = class_of(len);
        let warm = free(true, class).lock().warm.pop();
        Some(Self::at(warm.or_else(|| fresh_from(*source, class))?, len, true))
    }

    fn at(address: usize, len: usize, is_lendable: bool) -> Self {
        let start = NonNull::new(ptr::with_exposed_provenance_mut(address)).expect("nothing is mapped at 0");
        Self { start, len: len.try_into().expect("the largest class is 2 GiB"), is_lendable }
    }

    #[inline]
    pub(crate) fn bytes(&self) -> &[u8] {
        // SAFETY: the block owns `len` initialised bytes.
        unsafe { std::slice::from_raw_parts(self.start.as_ptr(), self.len as usize) }
    }

    #[inline]
    pub(crate) fn bytes_mut(&mut self) -> &mut [u8] {
        // SAFETY: the block owns `len` initialised bytes.
        unsafe { std::slice::from_raw_parts_mut(self.start.as_ptr(), self.len as usize) }
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        free(self.is_lendable, class_of(self.len as usize)).lock().warm.push(self.start.addr().get());
    }
}

/// A block whose pages are not in memory yet.
fn fresh(class: usize) -> usize {
    let size = size_of_class(class);
    give_back_small(size);
    if size >= WHOLE_PAGES {
        give_back(size);
    }
    if let Some(address) = free(false, class).lock().cold.pop() {
        return address;
    }
    // Large blocks are not aligned to huge pages: a small block between two of them would take a whole one.
    unused::cut(size, if size >= WHOLE_PAGES { PAGE } else { ALIGN })
}

fn fresh_from(source: &dyn Source, class: usize) -> Option<usize> {
    let (size, cold) = (size_of_class(class), free(true, class).lock().cold.pop());
    let address = cold.inspect(|&address| source.reclaim(address..address + size)).or_else(|| source.cut(size))?;
    give_back_small(size);
    give_back(size);
    Some(address)
}

/// Gives about `bytes` of idle blocks back to the system, if more than the slack is idle.
fn give_back(bytes: usize) {
    let of_kind = |is_lendable| {
        (class_of(WHOLE_PAGES)..CLASSES)
            .rev()
            .map(move |class| (is_lendable, size_of_class(class), free(is_lendable, class)))
    };
    // Lendable pages cost more to get again, so they go last.
    let classes = || of_kind(false).chain(of_kind(true));
    let idle: usize = classes().map(|(_, size, class)| size * class.lock().warm.len()).sum();
    let mut excess = idle.saturating_sub(SLACK).min(bytes);
    for (is_lendable, size, class) in classes() {
        while excess > 0 {
            let Some(address) = class.lock().warm.pop() else { break };
            match SOURCE.get().filter(|_| is_lendable) {
                Some(source) => source.release(address..address + size),
                None => release(address..address + size),
            }
            class.lock().cold.push(address);
            excess = excess.saturating_sub(size);
        }
    }
}

/// Before `bytes` of fresh memory are taken: if small blocks of more than the slack are idle, gives back the pages that
/// hold no live one. They share pages, so that takes them all together.
fn give_back_small(bytes: usize) {
    static TAKEN: AtomicUsize = AtomicUsize::new(0);
    let classes = || (0..class_of(WHOLE_PAGES)).map(|class| (size_of_class(class), free(false, class)));
    if TAKEN.fetch_add(bytes, Ordering::Relaxed) % COUNT_SMALL_EVERY + bytes < COUNT_SMALL_EVERY
        || classes().map(|(size, class)| size * class.lock().warm.len()).sum::<usize>() <= SLACK
    {
        return;
    }
    let mut idle = Vec::new();
    for (size, class) in classes() {
        let Class { warm, cold } = &mut *class.lock();
        idle.extend(warm.drain(..).chain(cold.drain(..)).map(|address| (address, size)));
    }
    idle.sort_unstable();
    for adjacent in idle.chunk_by(|&(address, size), &(next, _)| address + size == next) {
        let (last, size) = adjacent[adjacent.len() - 1];
        release(adjacent[0].0..last + size);
    }
    idle.into_iter().for_each(|(address, size)| free(false, class_of(size)).lock().cold.push(address));
}

/// Gives the pages within `free`, which no live block has, back to the system. They then read as zeros.
fn release(free: Range<usize>) {
    // SAFETY: nothing uses these pages of a private mapping.
    unsafe {
        let pages = pages_within(free, libc::sysconf(libc::_SC_PAGESIZE) as usize);
        libc::madvise(ptr::with_exposed_provenance_mut(pages.start), pages.len(), libc::MADV_DONTNEED);
    }
}

/// The system's pages may be larger than [`PAGE`], and `madvise` would round a length up, into the next block.
fn pages_within(block: Range<usize>, page: usize) -> Range<usize> {
    block.start.next_multiple_of(page)..block.end / page * page
}

#[cfg(test)]
mod tests {
    use super::unused::REGION;
    use super::*;
    use crate::names::MAX_TILE_BYTES;

    #[test]
    fn every_size_gets_the_smallest_class_that_holds_it() {
        let powers = (6..=30).flat_map(|power| [(1 << power) - 1, 1 << power, (1 << power) + 1, 3 << power >> 1]);
        for len in (1..70_000).chain(powers).filter(|&len| len <= MAX_TILE_BYTES) {
            let (class, size) = (class_of(len), size_of_class(class_of(len)));
            assert!(class < CLASSES && size >= len && (class == 0 || size_of_class(class - 1) < len), "{len}");
            assert!(size <= len + len / 8 + ALIGN && (size < WHOLE_PAGES || size.is_multiple_of(PAGE)), "{len}");
        }
    }

    #[test]
    fn only_pages_inside_a_block_are_given_back() {
        let within = |start: usize, end: usize, page: usize| pages_within(start << 10..end << 10, page << 10);
        assert_eq!(within(64, 100, 4), 64 << 10..100 << 10);
        assert_eq!(within(60, 200, 64), 64 << 10..192 << 10);
        assert_eq!([within(64, 100, 64).len(), within(68, 104, 64).len()], [0, 0]);
    }

    #[test]
    fn live_blocks_keep_their_bytes_while_others_are_freed_and_given_back() {
        let sizes = [1, 100, 5000, 40_000, 1 << 20, 3 << 20, REGION + 1];
        let filled = |(index, &len): (usize, &usize)| {
            let mut block = Block::new(len);
            block.bytes_mut().fill(index as u8);
            (index as u8, block)
        };
        let mut blocks: Vec<_> = sizes.iter().cycle().take(21).enumerate().map(filled).collect();
        blocks.retain(|(index, _)| index % 2 == 0);
        blocks.extend([50_000, 5 << 20, REGION + 1].iter().cycle().take(6).enumerate().map(filled));
        for (index, block) in &blocks {
            assert!(block.bytes().as_ptr().addr().is_multiple_of(ALIGN));
            assert!(block.bytes().iter().all(|byte| byte == index));
        }
    }
}
