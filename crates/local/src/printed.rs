//! The program's output on its way to a reader who may be slow.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use super::Notice;

/// A line that is yet to be shown. While too many exist, the program waits.
pub struct Printed {
    line: Vec<u8>,
    unshown: Arc<AtomicUsize>,
}

impl Printed {
    pub(super) fn new(line: Vec<u8>, unshown: Arc<AtomicUsize>) -> Self {
        unshown.fetch_add(line.len() + size_of::<Notice>(), Ordering::Relaxed);
        Self { line, unshown }
    }

    /// Its bytes, with its line end if it has one.
    pub fn bytes(&self) -> &[u8] {
        &self.line
    }
}

impl Drop for Printed {
    fn drop(&mut self) {
        self.unshown.fetch_sub(self.line.len() + size_of::<Notice>(), Ordering::Relaxed);
    }
}
