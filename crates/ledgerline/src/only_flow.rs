//! A run on nodes has one flow. So that a second is noticed, a node delivers its results only when its program exits.
//! A program that then exits with an error fails the run.

use std::ffi::{c_int, c_void};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::{env, fs, process};

use anyhow::{Context, anyhow};
use ledgerline_core::control::NODE_ENV;
use ledgerline_results::START_ENV;
use parking_lot::Mutex;

use crate::{Flow, Result};

/// The flow that a node's program has closed.
static CLOSED: Mutex<Option<Flow>> = Mutex::new(None);
/// The process that has closed it. A forked child has the same handler.
static CLOSER: AtomicU32 = AtomicU32::new(0);

/// Delivers its results, if there is one, and then never returns.
fn end_closed(outcome: Result<()>) {
    let closed = CLOSED.lock().take();
    if let Some(flow) = closed {
        // SAFETY: a null stream stands for all of them.
        unsafe { libc::fflush(std::ptr::null_mut()) };
        _ = flow.deliver(outcome);
    }
}

/// The file that a sequential program has beside its `start` file, from its flow's end until it exits with 0.
pub fn unfinished_mark(start: &Path) -> PathBuf {
    start.with_extension("unfinished")
}

fn own_mark() -> Option<PathBuf> {
    env::var_os(START_ENV).map(|start| unfinished_mark(start.as_ref()))
}

/// The mark goes first, so that no results are ever published without it.
fn mark_unfinished() -> Result<()> {
    let Some(mark) = own_mark() else { return Ok(()) };
    watch_exit();
    fs::write(&mark, "").with_context(|| format!("can't make {}", mark.display()))
}

extern "C" fn at_exit(status: c_int, _: *mut c_void) {
    match status & 0xFF {
        _ if CLOSER.load(Relaxed) != process::id() => {}
        0 => {
            _ = own_mark().map(fs::remove_file);
            end_closed(Ok(()));
        }
        code => end_closed(Err(anyhow!("the program exited with code {code} after its flow had ended"))),
    }
}

/// Keeps this code in memory, if it is in a shared library that the program may close before it exits.
fn stay_loaded() {
    // SAFETY: all zeros are a valid `Dl_info`, and the name that `dladdr` gives lasts while the library is loaded.
    unsafe {
        let mut about: libc::Dl_info = std::mem::zeroed();
        if libc::dladdr(at_exit as *const c_void, &mut about) != 0 {
            libc::dlopen(about.dli_fname, libc::RTLD_LAZY | libc::RTLD_NOLOAD | libc::RTLD_NODELETE);
            // An executable is no library.
            libc::dlerror();
        }
    }
}

/// Says whether it could.
fn watch_exit() -> bool {
    stay_loaded();
    CLOSER.store(process::id(), Relaxed);
    #[cfg(target_env = "gnu")]
    unsafe extern "C" {
        fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
    }
    /// Other C libraries don't tell a handler the status.
    #[cfg(not(target_env = "gnu"))]
    unsafe fn on_exit(_: extern "C" fn(c_int, *mut c_void), _: *mut c_void) -> c_int {
        extern "C" fn handler() {
            at_exit(0, std::ptr::null_mut());
        }
        // SAFETY: as below.
        unsafe { libc::atexit(handler) }
    }
    // SAFETY: the handler is a plain function, which lasts as long as the process.
    unsafe { on_exit(at_exit, std::ptr::null_mut()) == 0 }
}

/// Fails the run if this node's program has closed a flow already.
pub(crate) fn refuse_a_second() {
    end_closed(Err(anyhow!(
        "the program opens a second flow, and a run has one. Put all the work in one flow, or start a run for each"
    )));
}

impl Flow {
    /// Like [`Flow::close`], except that a node returns once it has run its tasks, and delivers when the program exits.
    pub fn close_at_exit(mut self, outcome: Result<()>) -> Result<()> {
        self.end(outcome)?;
        if env::var_os(NODE_ENV).is_some() && watch_exit() {
            *CLOSED.lock() = Some(self);
            return Ok(());
        }
        self.deliver(mark_unfinished())
    }
}
