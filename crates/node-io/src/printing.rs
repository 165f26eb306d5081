//! Lets the host tell which lines of a restarted node's output are new.

use std::io::stdout;
use std::sync::{Once, OnceLock};

use ledgerline_core::control::TASKS_GO_ON;

/// C keeps whole blocks of output to a pipe. A killed node would leave half a line, and its successor's would come late.
pub fn flush_each_line() {
    unsafe extern "C" {
        #[link_name = "stdout"]
        static STDOUT: *mut libc::FILE;
    }
    // SAFETY: the stream keeps its buffer, and the C library locks it for each call.
    unsafe {
        libc::setvbuf(STDOUT, std::ptr::null_mut(), libc::_IOLBF, 0);
        libc::fflush(STDOUT);
    }
}

/// Marks the place from which on kernels may print too.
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
