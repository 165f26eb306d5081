//! A run on nodes has one flow. So that a second is noticed, a node delivers its results only when its program exits.

use anyhow::anyhow;
use ledgerline_core::control::NODE_ENV;
use parking_lot::Mutex;

use crate::{Flow, Result};

/// The flow that a node's program has closed.
static CLOSED: Mutex<Option<Flow>> = Mutex::new(None);

/// Delivers its results, if there is one, and then never returns.
fn end_closed(outcome: Result<()>) {
    let closed = CLOSED.lock().take();
    if let Some(flow) = closed {
        // SAFETY: a null stream stands for all of them.
        unsafe { libc::fflush(std::ptr::null_mut()) };
        _ = flow.deliver(outcome);
    }
}

extern "C" fn at_exit() {
    end_closed(Ok(()));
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
        // SAFETY: the handler is a plain function, which lasts as long as the process.
        if std::env::var_os(NODE_ENV).is_none() || unsafe { libc::atexit(at_exit) } != 0 {
            return self.deliver(Ok(()));
        }
        *CLOSED.lock() = Some(self);
        Ok(())
    }
}
