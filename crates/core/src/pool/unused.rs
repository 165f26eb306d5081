//! The pool's addresses that no block has had yet, and touching their pages before a block needs them.
//!
//! In a virtual machine, the first touch of a huge page can take 8 ms. A task that meets it holds up every node that
//! waits for its outputs, so a thread with a core to spare meets it first. See journal/fresh-pages.md.

use std::alloc::{Layout, handle_alloc_error};
use std::ops::Range;
use std::ptr;

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::{ALIGN, HUGE_PAGE, PAGE, release};

/// Address space is taken in pieces of this size. Only what is touched is memory.
pub(super) const REGION: usize = 64 << 20;
/// The pool's first bytes stay on small pages, so that a node with a few small tiles stays small.
const SMALL_START: usize = 512 << 10;
/// Pages are touched this far ahead, and at most half as far as the pool has come.
const MOST_AHEAD: usize = 16 << 20;

struct Unused {
    /// What is left of the newest region.
    range: Range<usize>,
    /// The bytes of all blocks so far.
    taken: usize,
    /// The end of the last huge page that [`touch_ahead`] has begun on.
    touched: usize,
}

static UNUSED: Mutex<Unused> = Mutex::new(Unused { range: 0..0, taken: 0, touched: 0 });
static TAKEN: Condvar = Condvar::new();
/// Held while that page is written to.
static TOUCHING: Mutex<()> = Mutex::new(());

/// The address of a new block.
pub(super) fn cut(size: usize, align: usize) -> usize {
    let mut unused = UNUSED.lock();
    if unused.range.start.next_multiple_of(align) + size > unused.range.end {
        drop(TOUCHING.lock());
        release(unused.range.start..unused.touched.max(unused.range.start));
        (unused.range, unused.touched) = (map(size.max(REGION), unused.range.end == 0), 0);
    }
    let start = unused.range.start.next_multiple_of(align);
    (unused.range.start, unused.taken) = (start + size, unused.taken + size);
    let may_be_touched_now = start < unused.touched && unused.touched < start + size + HUGE_PAGE;
    drop(unused);
    if may_be_touched_now {
        drop(TOUCHING.lock());
    }
    TAKEN.notify_one();
    start
}

/// Keeps the next few unused pages in memory, for ever. Call it on a thread of its own.
pub fn touch_ahead() {
    loop {
        let mut unused = UNUSED.lock();
        let page = loop {
            let Unused { ref range, taken, touched } = *unused;
            let page = range.start.next_multiple_of(HUGE_PAGE).max(touched);
            if page + HUGE_PAGE <= range.end.min(range.start + MOST_AHEAD.min(taken / 2)) {
                break page;
            }
            TAKEN.wait(&mut unused);
        };
        let touching = TOUCHING.lock();
        unused.touched = page + HUGE_PAGE;
        drop(unused);
        for address in (page..page + HUGE_PAGE).step_by(PAGE) {
            // SAFETY: the page is mapped and in no block. A block that is cut from it waits for `touching`.
            unsafe { ptr::with_exposed_provenance_mut::<u8>(address).write_volatile(0) };
        }
        MutexGuard::unlock_fair(touching);
    }
}

/// Maps a region of at least `size` bytes, with huge pages from a huge page's boundary on.
fn map(size: usize, first: bool) -> Range<usize> {
    let (length, flags) = (size + 2 * HUGE_PAGE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE);
    // SAFETY: a new anonymous mapping touches nothing else, and the advice stays inside it.
    unsafe {
        let start = libc::mmap(ptr::null_mut(), length, libc::PROT_READ | libc::PROT_WRITE, flags, -1, 0);
        if start == libc::MAP_FAILED {
            handle_alloc_error(Layout::from_size_align(size, ALIGN).expect("tile sizes are bounded"));
        }
        let huge = (start.expose_provenance() + SMALL_START).next_multiple_of(HUGE_PAGE);
        libc::madvise(start.with_addr(huge), size, libc::MADV_HUGEPAGE);
        huge - if first { SMALL_START } else { 0 }..huge + size
    }
}

/// The most memory that the pool's private blocks can take at present.
pub fn private_bytes() -> usize {
    UNUSED.lock().taken
}
