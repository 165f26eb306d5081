//! Marks the place in a restarted node's output from which on kernels may print too.

use std::io::stdout;
use std::sync::{Once, OnceLock};

use ledgerline_core::control::TASKS_GO_ON;

pub struct Mark {
    /// The pipe that is to get it, if the node has restored tasks.
    pub pipe: OnceLock<(u64, u64)>,
    written: Once,
}

impl Mark {
    pub fn new() -> Self {
        Self { pipe: OnceLock::new(), written: Once::new() }
    }

    /// Output that the program or a wrapper has sent elsewhere gets no mark, since nothing would take it out again.
    #[inline]
    pub fn before_task(&self) {
        self.written.call_once(|| {
            if rustix::fs::fstat(stdout()).is_ok_and(|out| self.pipe.get() == Some(&(out.st_dev, out.st_ino))) {
                _ = rustix::io::write(stdout(), format!("{TASKS_GO_ON}\n").as_bytes());
            }
        });
    }
}
