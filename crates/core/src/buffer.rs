//! The bytes of one tile version.

use std::fmt;
use std::sync::OnceLock;

use crate::Digest;
use crate::pool::Block;

/// A version's bytes, aligned to 64, with the stamp that travels with them.
pub struct Buffer {
    bytes: Bytes,
    stamp: u64,
    digest: OnceLock<Digest>,
}

enum Bytes {
    Own(Block),
    Borrowed(Box<dyn AsRef<[u8]> + Send + Sync>),
}

impl Buffer {
    /// A buffer whose bytes are left over from earlier use. The caller overwrites them all.
    pub fn scratch(bytes: usize, stamp: u64) -> Self {
        Self { bytes: Bytes::Own(Block::new(bytes)), stamp, digest: OnceLock::new() }
    }

    /// Like [`Buffer::scratch`], in memory that other nodes of this machine can read in place, if that is worth having.
    #[inline]
    pub fn lendable(bytes: usize, stamp: u64) -> Option<Self> {
        Some(Self { bytes: Bytes::Own(Block::lendable(bytes)?), stamp, digest: OnceLock::new() })
    }

    /// Whether it was made by [`Buffer::lendable`].
    pub fn is_lendable(&self) -> bool {
        matches!(&self.bytes, Bytes::Own(block) if block.is_lendable)
    }

    /// A buffer for aligned bytes that are another's. They are copied if they are to be changed.
    pub fn borrowed(bytes: impl AsRef<[u8]> + Send + Sync + 'static, stamp: u64) -> Self {
        Self { bytes: Bytes::Borrowed(Box::new(bytes)), stamp, digest: OnceLock::new() }
    }

    /// Whether it was made by [`Buffer::borrowed`], and has not been changed.
    pub fn is_borrowed(&self) -> bool {
        matches!(self.bytes, Bytes::Borrowed(_))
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
        match &self.bytes {
            Bytes::Own(block) => block.bytes(),
            Bytes::Borrowed(bytes) => (**bytes).as_ref(),
        }
    }

    /// The bytes, to change.
    #[inline]
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        self.digest.take();
        if self.is_borrowed() {
            *self = self.clone();
        }
        let Bytes::Own(block) = &mut self.bytes else { unreachable!("a clone has its own bytes") };
        block.bytes_mut()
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
