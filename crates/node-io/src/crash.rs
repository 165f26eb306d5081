//! Leaves a note of which task was running when a signal killed the process.

use std::cell::Cell;
use std::ffi::CString;
use std::io::Write;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::sync::OnceLock;

static NOTE: OnceLock<CString> = OnceLock::new();

thread_local! {
    static RUNNING: Cell<Option<(u64, &'static str)>> = const { Cell::new(None) };
}

/// From now on, a kernel that crashes writes its task's number and its name to `path`.
pub fn note_crashes_in(path: PathBuf) {
    _ = std::fs::remove_file(&path);
    let Ok(path) = CString::new(path.into_os_string().into_vec()) else { return };
    _ = NOTE.set(path);
    for signal in [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE, libc::SIGABRT] {
        // SAFETY: the action is fully initialised, and its handler makes only calls that are safe in one.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            action.sa_sigaction = on_crash as extern "C" fn(i32) as usize;
            action.sa_flags = libc::SA_ONSTACK | libc::SA_RESETHAND;
            libc::sigaction(signal, &action, std::ptr::null_mut());
        }
    }
}

/// Runs `body` as task `number`.
pub fn blaming<T>(number: u64, kernel: &'static str, body: impl FnOnce() -> T) -> T {
    RUNNING.set(Some((number, kernel)));
    let result = body();
    RUNNING.set(None);
    result
}

extern "C" fn on_crash(signal: i32) {
    if let (Some((number, kernel)), Some(path)) = (RUNNING.get(), NOTE.get()) {
        let mut line = [0; 256];
        let mut rest = &mut line[..];
        _ = writeln!(rest, "{number} {kernel}");
        let unused = rest.len();
        // SAFETY: both pointers are valid for their lengths, and both calls are safe in a signal handler.
        unsafe {
            let file = libc::open(path.as_ptr(), libc::O_WRONLY | libc::O_CREAT | libc::O_TRUNC, 0o600);
            libc::write(file, line.as_ptr().cast(), line.len() - unused);
        }
    }
    // SAFETY: `raise` is safe in a signal handler. The default action is back, so this ends the process.
    unsafe { libc::raise(signal) };
}
