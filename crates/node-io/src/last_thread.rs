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

/// If this thread ever ends by itself, the process exits once the program's other threads have ended too.
pub fn watch_this_thread() {
    let mut key = 0;
    // SAFETY: the destructor is a plain function, and ignores the value, which only has to be other than null.
    unsafe {
        if libc::pthread_key_create(&mut key, Some(ended)) == 0 {
            libc::pthread_setspecific(key, std::ptr::dangling());
        }
    }
}

extern "C" fn ended(_: *mut c_void) {
    if rustix::thread::gettid() == rustix::process::getpid() {
        exit_after_the_others()
    }
    // This thread can't wait, since another may join it.
    _ = std::thread::Builder::new().spawn(|| {
        as_own(|| {
            wait_until(main_has_ended);
            exit_after_the_others()
        })
    });
}

/// The main thread stays in the list when it has ended.
fn exit_after_the_others() -> ! {
    wait_until(|| {
        let own = OWN_THREADS.load(SeqCst);
        let all = std::fs::read_dir("/proc/self/task").map(Iterator::count);
        all.is_ok_and(|all| all <= 1 + own.min(OWN_THREADS.load(SeqCst)))
    });
    std::process::exit(0)
}

fn main_has_ended() -> bool {
    std::fs::read_to_string("/proc/self/status").is_ok_and(|status| status.contains("\nState:\tZ"))
}

fn wait_until(holds: impl Fn() -> bool) {
    while !holds() {
        std::thread::sleep(Duration::from_millis(20));
    }
}
