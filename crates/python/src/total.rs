//! A reduction's total is one tile, which each round overwrites. A script that keeps two rounds' handles means two
//! values, so it is refused. One that keeps the first handle and drops the others means the tile.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use pyo3::prelude::*;

use crate::Error;

/// The newest round of one total whose handle is held, or has been used.
pub type Newest = Arc<AtomicU64>;

/// What a handle to a total knows.
pub struct Round {
    number: u64,
    newest: Newest,
    used: AtomicBool,
}

impl Round {
    pub fn next(newest: Newest) -> Self {
        Self { number: newest.fetch_add(1, Relaxed) + 1, newest, used: false.into() }
    }

    pub fn note_use(&self, reduction: &str) -> PyResult<()> {
        self.used.store(true, Relaxed);
        (self.newest.load(Relaxed) == self.number).then_some(()).ok_or_else(|| {
            Error::new_err(format!(
                "this total of `{reduction}` has been overwritten by a later one that was combined in the same way. \
                 To keep it, `flow.read` it first, or use a second reduction"
            ))
        })
    }
}

impl Drop for Round {
    fn drop(&mut self) {
        if !*self.used.get_mut() {
            _ = self.newest.compare_exchange(self.number, self.number - 1, Relaxed, Relaxed);
        }
    }
}
