//! A node's memory for the large versions that others read: an unnamed file in memory, which other processes of its user can map.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::{ptr, slice};

use ledgerline_core::job::View;
use ledgerline_core::pool::{self, HUGE_PAGE, PAGE};
use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};

/// Asking for huge pages makes a call on every core, which takes milliseconds if they are busy. So they are made
/// ahead: a quarter as many as are in use, up to this much.
const MOST_AHEAD: usize = 32 << 20;
/// An arena's bound in address space. Only what is touched is memory.
const LARGEST: u64 = 1 << 42;
const MADV_COLLAPSE: i32 = 25;

static ARENA: OnceLock<Option<Arena>> = OnceLock::new();

/// How another process finds an arena.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Address {
    process: u32,
    descriptor: i32,
    /// Part of the file's name. In another container, the same process number is another process.
    nonce: u64,
}

impl Address {
    pub fn process(&self) -> u32 {
        self.process
    }

    pub fn open(&self) -> io::Result<File> {
        let path = format!("/proc/{}/fd/{}", self.process, self.descriptor);
        if !std::fs::read_link(&path)?.to_string_lossy().contains(&file_name(self.nonce)) {
            return Err(ErrorKind::NotFound.into());
        }
        File::open(path)
    }
}

fn file_name(nonce: u64) -> String {
    format!("ledgerline-tiles-{nonce:016x}")
}

pub struct Arena {
    file: OwnedFd,
    nonce: u64,
    /// Where it is mapped.
    whole: Range<usize>,
    /// What is backed by memory and has not been cut. Nothing after it has been touched.
    ready: Mutex<Range<usize>>,
    /// Its pages cost more to make than private ones, so it is used only once there is a neighbour.
    is_active: AtomicBool,
    /// Before Linux 6.1 it can't have huge pages, and small ones cost more than the copies would.
    lacks_huge_pages: AtomicBool,
}

impl Arena {
    /// The process's arena, for a node with this bound on its `memory`, unless the system allows none.
    pub fn for_process(memory: u64) -> Option<&'static Self> {
        let arena = ARENA.get_or_init(|| Self::new((memory.saturating_mul(2)).clamp(1 << 30, LARGEST) as usize));
        arena.as_ref().inspect(|&arena| pool::lend_from(arena))
    }

    fn new(bytes: usize) -> Option<Self> {
        // Passing a limit on files' sizes raises a signal, and the program may need the address space that is left.
        let is_limited = |resource| getrlimit(resource).current.is_some();
        if is_limited(Resource::Fsize) || is_limited(Resource::As) || rustix::param::page_size() != PAGE {
            return None;
        }
        let (bytes, nonce) = (bytes.next_multiple_of(HUGE_PAGE), getrandom::u64().ok()?);
        let file = memfd_create(file_name(nonce), MemfdFlags::CLOEXEC).ok()?;
        ftruncate(&file, bytes as u64).ok()?;
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
        // SAFETY: a new anonymous mapping touches nothing else.
        let room = unsafe { libc::mmap(ptr::null_mut(), bytes + HUGE_PAGE, libc::PROT_NONE, flags, -1, 0) };
        let start = (room != libc::MAP_FAILED).then(|| room.expose_provenance().next_multiple_of(HUGE_PAGE))?;
        let (whole, (is_active, lacks_huge_pages)) = (start..start + bytes, Default::default());
        let arena = Self { file, nonce, ready: Mutex::new(start..start), whole, is_active, lacks_huge_pages };
        // SAFETY: the child's handler only makes system calls and copies bytes.
        let is_ready = arena.map(libc::MAP_SHARED)
            && unsafe { libc::pthread_atfork(Some(before_fork), Some(in_parent), Some(in_child)) } == 0;
        is_ready.then_some(arena)
    }

    fn map(&self, sharing: i32) -> bool {
        let (start, access) = (ptr::with_exposed_provenance_mut(self.whole.start), libc::PROT_READ | libc::PROT_WRITE);
        let flags = sharing | libc::MAP_FIXED | libc::MAP_NORESERVE;
        // SAFETY: these addresses are the arena's, and hold either nothing or this very file.
        let mapped = unsafe { libc::mmap(start, self.whole.len(), access, flags, self.file.as_raw_fd(), 0) };
        // A core dump would make every page of it.
        mapped != libc::MAP_FAILED && advise(self.whole.clone(), libc::MADV_DONTDUMP).is_ok()
    }

    pub fn address(&self) -> Address {
        Address { process: std::process::id(), descriptor: self.file.as_raw_fd(), nonce: self.nonce }
    }

    /// It is used from now on.
    pub fn activate(&self) {
        self.is_active.store(true, Relaxed);
    }

    /// Where `bytes` are in the file, if they are in it.
    pub fn offset_of(&self, bytes: &[u8]) -> Option<u64> {
        let address = bytes.as_ptr().addr();
        self.whole.contains(&address).then(|| (address - self.whole.start) as u64)
    }

    /// Backs the huge pages that lie inside `range` with memory. Most systems give such a file none unless asked this way.
    fn make_huge(&self, range: Range<usize>) {
        let pages = range.start.next_multiple_of(HUGE_PAGE)..range.end / HUGE_PAGE * HUGE_PAGE;
        if pages.is_empty() {
            return;
        }
        // There must be something to collapse.
        pages.clone().step_by(HUGE_PAGE).for_each(|page| _ = advise(page..page + PAGE, libc::MADV_POPULATE_READ));
        if advise(pages, MADV_COLLAPSE).is_err_and(|error| error.kind() == ErrorKind::InvalidInput) {
            self.lacks_huge_pages.store(true, Relaxed);
        }
    }
}

// SAFETY: blocks are cut once from a mapping that is never removed, and their sizes are whole pages.
unsafe impl pool::Source for Arena {
    fn cut(&self, size: usize) -> Option<usize> {
        if !self.is_active.load(Relaxed) || self.lacks_huge_pages.load(Relaxed) {
            return None;
        }
        let mut ready = self.ready.lock();
        if ready.len() < size {
            let ahead = ((ready.start - self.whole.start) / 4).min(MOST_AHEAD);
            let end =
                Some((ready.start + size + ahead).next_multiple_of(HUGE_PAGE)).filter(|&end| end <= self.whole.end)?;
            self.make_huge(std::mem::replace(&mut ready.end, end)..end);
        }
        ready.start += size;
        Some(ready.start - size)
    }

    fn release(&self, block: Range<usize>) {
        _ = advise(block, libc::MADV_REMOVE);
    }

    fn reclaim(&self, block: Range<usize>) {
        self.make_huge(block);
    }
}

/// For pages of the arena. `MADV_REMOVE` is only for those of a free block.
fn advise(pages: Range<usize>, advice: i32) -> io::Result<()> {
    // SAFETY: the pages are mapped, and no other advice that is given here changes their bytes.
    let outcome = unsafe { libc::madvise(ptr::with_exposed_provenance_mut(pages.start), pages.len(), advice) };
    if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// The outputs in the arena of the kernel that a thread is running, and their bytes while that forks.
#[derive(Default)]
struct Written {
    ranges: Vec<Range<usize>>,
    at_fork: Vec<u8>,
}

thread_local!(static WRITTEN: RefCell<Written> = RefCell::default());

/// Runs a kernel. If that forks, the child keeps the outputs as they were then, as it does any other memory.
#[inline]
pub fn with_outputs<R>(views: &mut [View], kernel: impl FnOnce(&mut [View]) -> R) -> R {
    let Some(Some(arena)) = ARENA.get() else { return kernel(views) };
    let outputs = views.iter().filter(|view| matches!(view, View::Output(_))).map(|view| view.bytes().as_ptr_range());
    let ranges = outputs.map(|bytes| bytes.start.expose_provenance()..bytes.end.addr());
    WRITTEN.with_borrow_mut(|written| written.ranges.extend(ranges.filter(|range| arena.whole.contains(&range.start))));
    let outcome = kernel(views);
    WRITTEN.with_borrow_mut(|written| written.ranges.clear());
    outcome
}

extern "C" fn before_fork() {
    _ = WRITTEN.try_with(|written| {
        let Written { ranges, at_fork } = &mut *written.borrow_mut();
        for range in ranges {
            // SAFETY: it is in the arena, which stays mapped, and the kernel that writes it is in this call.
            at_fork
                .extend(unsafe { slice::from_raw_parts(ptr::with_exposed_provenance::<u8>(range.start), range.len()) });
        }
    });
}

extern "C" fn in_parent() {
    _ = WRITTEN.try_with(|written| written.borrow_mut().at_fork = Vec::new());
}

/// A private mapping keeps the child's writes from the parent, but the parent's from the child only in written pages.
extern "C" fn in_child() {
    if ARENA.get().and_then(Option::as_ref).is_some_and(|arena| arena.map(libc::MAP_PRIVATE)) {
        _ = WRITTEN.try_with(|written| {
            let Written { ranges, at_fork } = &mut *written.borrow_mut();
            let mut from = at_fork.as_ptr();
            for range in ranges.drain(..) {
                // SAFETY: `before_fork` has copied these ranges in this order, and no other thread lives on.
                unsafe {
                    ptr::copy_nonoverlapping(from, ptr::with_exposed_provenance_mut(range.start), range.len());
                    from = from.add(range.len());
                }
            }
            at_fork.clear();
        });
    }
}
