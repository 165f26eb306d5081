//! A program whose `main` ends in `pthread_exit` exits with its last thread. The node's own threads must not count.

use std::ffi::c_void;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

static OWN_THREADS: AtomicUsize = AtomicUsize::new(0);

/// Runs the body of one of the node's threads.
pub fn as_own(body: impl FnOnce()) {
    OWN_THREADS.fetch_add(1, SeqCst);
    body();
    OWN_THREADS.fetch_sub(1, SeqCst);
}

/// If this is the main thread and ever ends by itself, it waits for the program's other threads, and then exits.
pub fn watch_main() {
    let (mut key, is_main) = (0, rustix::thread::gettid() == rustix::process::getpid());
    // SAFETY: the destructor is a plain function, and ignores the value, which only has to be other than null.
    unsafe {
        if is_main && libc::pthread_key_create(&mut key, Some(ended)) == 0 {
            libc::pthread_setspecific(key, std::ptr::dangling());
        }
    }
}

extern "C" fn ended(_: *mut c_void) {
    let is_last = || {
        let own = OWN_THREADS.load(SeqCst);
        let all = std::fs::read_dir("/proc/self/task").map(Iterator::count);
        all.is_ok_and(|all| all <= 1 + own.min(OWN_THREADS.load(SeqCst)))
    };
    while !is_last() {
        std::thread::sleep(Duration::from_millis(20));
    }
    std::process::exit(0)
}
