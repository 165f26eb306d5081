//! Outliving SIGTERM. Slurm sends it to every process of a job, and the node's agent needs the node for a last save.

use std::sync::atomic::{AtomicI32, Ordering};

static NODE: AtomicI32 = AtomicI32::new(0);

/// Has SIGTERM do nothing to this process, unless the program handles it. Its children still die of it, which they would
/// not if it were ignored or blocked.
pub fn outlive_sigterm() {
    NODE.store(std::process::id() as i32, Ordering::Relaxed);
    // SAFETY: the actions are fully initialised, and the handler makes only calls that are safe in one.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        if libc::sigaction(libc::SIGTERM, std::ptr::null(), &mut action) == 0 && action.sa_sigaction == libc::SIG_DFL {
            action.sa_sigaction = on_sigterm as extern "C" fn(i32) as usize;
            action.sa_flags = libc::SA_RESTART | libc::SA_ONSTACK;
            libc::sigaction(libc::SIGTERM, &action, std::ptr::null_mut());
        }
    }
}

/// A child that was forked and has not started another program inherits this, and must end as usual.
extern "C" fn on_sigterm(signal: i32) {
    // SAFETY: these calls are safe in a handler, and touch no memory.
    unsafe {
        if libc::getpid() != NODE.load(Ordering::Relaxed) {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
    }
}
