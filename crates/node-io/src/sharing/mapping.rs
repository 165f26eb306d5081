//! A read-only view of part of another node's arena.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::ptr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_core::Buffer;

/// Linux allows a process 65,530 mappings by default. Past this many, loans are copied.
const MOST_MAPPINGS: usize = 16_384;

static MAPPINGS: AtomicUsize = AtomicUsize::new(0);

pub enum Mapping {
    Mapped { start: usize, len: usize },
    Copied(Buffer),
}

impl Mapping {
    /// The lender must leave these bytes alone until this is dropped.
    pub fn of(file: &File, offset: u64, len: usize) -> io::Result<Self> {
        if offset.saturating_add(len as u64) > file.metadata()?.len() {
            return Err(ErrorKind::InvalidData.into());
        }
        if MAPPINGS.load(Relaxed) < MOST_MAPPINGS {
            let flags = libc::MAP_SHARED | libc::MAP_POPULATE;
            // SAFETY: a new mapping touches nothing else.
            let start =
                unsafe { libc::mmap(ptr::null_mut(), len, libc::PROT_READ, flags, file.as_raw_fd(), offset as i64) };
            if start != libc::MAP_FAILED {
                MAPPINGS.fetch_add(1, Relaxed);
                return Ok(Self::Mapped { start: start.expose_provenance(), len });
            }
        }
        let mut copy = Buffer::scratch(len, 0);
        file.read_exact_at(copy.bytes_mut(), offset)?;
        Ok(Self::Copied(copy))
    }

    pub fn bytes(&self) -> &[u8] {
        match self {
            // SAFETY: they are mapped until this is dropped, and nobody changes them.
            &Self::Mapped { start, len } => unsafe {
                std::slice::from_raw_parts(ptr::with_exposed_provenance(start), len)
            },
            Self::Copied(copy) => copy.bytes(),
        }
    }

    /// Puts a private copy in the view's place, if there is memory for one. Other threads may go on reading.
    pub fn detach(&self) {
        let &Self::Mapped { start, len } = self else { return };
        let (access, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
        // SAFETY: the copy is a new mapping of `len` bytes, and replaces equal bytes in one step.
        unsafe {
            let copy = libc::mmap(ptr::null_mut(), len, access, flags, -1, 0);
            if copy == libc::MAP_FAILED {
                return;
            }
            libc::madvise(copy, len, libc::MADV_HUGEPAGE);
            ptr::copy_nonoverlapping(self.bytes().as_ptr(), copy.cast(), len);
            let place: *mut libc::c_void = ptr::with_exposed_provenance_mut(start);
            if libc::mremap(copy, len, len, libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED, place) == libc::MAP_FAILED {
                libc::munmap(copy, len);
            }
        }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        if let Self::Mapped { start, len } = *self {
            MAPPINGS.fetch_sub(1, Relaxed);
            // SAFETY: it is this value's own mapping, and no reference to its bytes is left.
            unsafe { libc::munmap(ptr::with_exposed_provenance_mut(start), len) };
        }
    }
}
