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

#[cfg(test)]
mod tests {
    #[test]
    fn a_node_outlives_sigterm_and_its_forked_child_does_not() {
        super::outlive_sigterm();
        let mut status = 0;
        // SAFETY: the child makes only calls that are safe after a fork, and the parent waits for it.
        unsafe {
            libc::raise(libc::SIGTERM);
            let child = libc::fork();
            if child == 0 {
                libc::raise(libc::SIGTERM);
                libc::_exit(0);
            }
            libc::waitpid(child, &mut status, 0);
        }
        assert!(libc::WIFSIGNALED(status) && libc::WTERMSIG(status) == libc::SIGTERM);
    }
}
