//! Turns the writes of one save into few system calls, and keeps a backup's out of the page cache.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use ledgerline_core::Buffer;

use crate::fs::BLOCK;
use crate::heap::{Blob, Heap};

/// Writes shorter than this are gathered, because a system call costs more than copying them.
const GATHER_BELOW: usize = 16 << 10;
/// The most that is gathered for the page cache.
const WARM_RUN: usize = 64 << 10;
/// The most that is gathered for a write past the page cache, which waits for the disk.
const COLD_RUN: usize = 2 << 20;
/// A run shorter than this is not worth that wait.
const PAST_CACHE_FROM: usize = 256 << 10;

/// Writes to a heap. What it has gathered must be flushed or forgotten before the room for it is given up.
pub(crate) struct Writer {
    heap: Arc<Heap>,
    cold: bool,
    /// Stands for a stretch of the file that starts at a multiple of its length, so that blocks stay aligned.
    buffer: Option<Buffer>,
    /// The part of the file that is in the buffer.
    gathered: Range<u64>,
    failed: bool,
}

impl Writer {
    pub fn new(heap: Arc<Heap>) -> Self {
        Self { heap, cold: false, buffer: None, gathered: 0..0, failed: false }
    }

    /// A writer for about `bytes` that nobody will read soon. If they are many, they stay out of the page cache.
    pub fn cold(heap: Arc<Heap>, bytes: u64) -> Self {
        let mut writer = Self::new(heap);
        writer.cold = bytes >= COLD_RUN as u64;
        writer
    }

    /// Writes part of a blob, now or by the next flush.
    pub fn write(&mut self, blob: &Blob, start: usize, bytes: &[u8]) -> io::Result<()> {
        self.heap.settle_room().inspect_err(|_| self.failed = true)?;
        for (offset, part) in blob.runs(start, bytes.len()) {
            if self.cold || part.len() < GATHER_BELOW {
                self.gather(offset, &bytes[part])?;
            } else {
                self.heap.fs.write_at(&self.heap.name, offset, &bytes[part]).inspect_err(|_| self.failed = true)?;
            }
        }
        Ok(())
    }

    /// Writes what has been gathered. After a failure it is forgotten.
    pub fn flush(&mut self) -> io::Result<()> {
        let Range { start, end } = std::mem::take(&mut self.gathered);
        let Some(buffer) = self.buffer.as_ref().map(Buffer::bytes).filter(|_| start < end) else { return Ok(()) };
        let bytes = &buffer[(start % buffer.len() as u64) as usize..][..(end - start) as usize];
        let Heap { fs, name, .. } = &*self.heap;
        let written = if bytes.len() >= PAST_CACHE_FROM {
            fs.write_past_cache(name, start, bytes)
        } else {
            fs.write_at(name, start, bytes)
        };
        written.inspect_err(|_| self.failed = true)
    }

    /// Drops what has been gathered.
    pub fn forget(&mut self) {
        self.gathered = 0..0;
    }

    fn gather(&mut self, mut offset: u64, mut bytes: &[u8]) -> io::Result<()> {
        let run = if self.cold { COLD_RUN } else { WARM_RUN };
        while !bytes.is_empty() {
            let place = (offset % run as u64) as usize;
            if offset != self.gathered.end || place == 0 {
                self.flush()?;
                self.gathered = offset..offset;
            }
            let (now, later) = bytes.split_at(bytes.len().min(run - place));
            let into = &mut self.buffer.get_or_insert_with(|| Buffer::scratch(run, 0)).bytes_mut()[place..];
            if self.cold && now.len() >= BLOCK {
                copy_to_memory(now, &mut into[..now.len()]);
            } else {
                into[..now.len()].copy_from_slice(now);
            }
            self.gathered.end += now.len() as u64;
            (offset, bytes) = (self.gathered.end, later);
        }
        Ok(())
    }
}

/// A save that didn't fit leaves the disk to others until its next try. Its blobs must be dropped first.
impl Drop for Writer {
    fn drop(&mut self) {
        if self.failed {
            self.heap.trim(0);
        }
    }
}

/// Copies past the processor's caches. A virtual disk reads the buffer from some other core, and an ordinary copy
/// then takes ten times as long, winning each line back from that core's cache.
#[cfg(target_arch = "x86_64")]
fn copy_to_memory(from: &[u8], into: &mut [u8]) {
    use std::arch::x86_64::{__m128i, _mm_loadu_si128, _mm_sfence, _mm_stream_si128};

    // SAFETY: any bytes are a vector. Each load has 16 bytes behind it, each store is aligned, and the fence comes
    // before anything else touches what was stored.
    unsafe {
        let (head, vectors, tail) = into.align_to_mut::<__m128i>();
        head.copy_from_slice(&from[..head.len()]);
        tail.copy_from_slice(&from[from.len() - tail.len()..]);
        for (vector, bytes) in vectors.iter_mut().zip(from[head.len()..].chunks_exact(16)) {
            _mm_stream_si128(vector, _mm_loadu_si128(bytes.as_ptr().cast()));
        }
        _mm_sfence();
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn copy_to_memory(from: &[u8], into: &mut [u8]) {
    into.copy_from_slice(from);
}
