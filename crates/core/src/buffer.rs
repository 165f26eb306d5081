//! The bytes of one tile version.

use std::fmt;
use std::sync::OnceLock;

use crate::Digest;
use crate::pool::Block;

/// A version's bytes, aligned to 64, with the stamp that travels with them.
pub struct Buffer {
    block: Block,
    stamp: u64,
    digest: OnceLock<Digest>,
}

impl Buffer {
    /// A buffer whose bytes are left over from earlier use. The caller overwrites them all.
    pub fn scratch(bytes: usize, stamp: u64) -> Self {
        Self { block: Block::new(bytes), stamp, digest: OnceLock::new() }
    }

    /// A buffer of zeros.
    pub fn zeros(bytes: usize, stamp: u64) -> Self {
        let mut buffer = Self::scratch(bytes, stamp);
        buffer.bytes_mut().fill(0);
        buffer
    }

    /// A buffer with a copy of `bytes`.
    pub fn copy_of(bytes: &[u8], stamp: u64) -> Self {
        let mut buffer = Self::scratch(bytes.len(), stamp);
        buffer.bytes_mut().copy_from_slice(bytes);
        buffer
    }

    /// The bytes.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        self.block.bytes()
    }

    /// The bytes, to change.
    #[inline]
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        self.digest.take();
        self.block.bytes_mut()
    }

    /// The stamp.
    #[inline]
    pub fn stamp(&self) -> u64 {
        self.stamp
    }

    /// Replaces the stamp.
    #[inline]
    pub fn set_stamp(&mut self, stamp: u64) {
        self.stamp = stamp;
    }

    /// The digest of the bytes, computed on first use.
    pub fn digest(&self) -> Digest {
        *self.digest.get_or_init(|| Digest::of(self.bytes()))
    }
}

impl fmt::Debug for Buffer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Buffer({} bytes, stamp {:016x})", self.bytes().len(), self.stamp)
    }
}

impl Clone for Buffer {
    fn clone(&self) -> Self {
        Self::copy_of(self.bytes(), self.stamp)
    }
}
