//! Says which task was running when a signal killed the process.

use std::cell::Cell;
use std::ffi::CString;
use std::io::Write;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::sync::OnceLock;

use ledgerline_core::job::Writer;

/// Ample for [`on_crash`] and for the processor's state.
const SIGNAL_STACK_BYTES: usize = 64 << 10;

static NOTE: OnceLock<CString> = OnceLock::new();

thread_local! {
    static RUNNING: Cell<Option<(u64, &'static str)>> = const { Cell::new(None) };
    static STACK: SignalStack = SignalStack::new();
}

/// Where a thread's handlers run once a kernel has overflowed its stack. Only in a Rust program has it one already.
struct SignalStack(Option<Vec<u8>>);

impl SignalStack {
    fn new() -> Self {
        let mut stack = Self::disabled();
        // SAFETY: this only reads the thread's present stack.
        unsafe { libc::sigaltstack(std::ptr::null(), &mut stack) };
        Self((stack.ss_flags == libc::SS_DISABLE).then(|| {
            let mut room = vec![0; SIGNAL_STACK_BYTES];
            stack = libc::stack_t { ss_sp: room.as_mut_ptr().cast(), ss_flags: 0, ss_size: room.len() };
            // SAFETY: the room lasts until `drop` has taken it from the thread.
            unsafe { libc::sigaltstack(&stack, std::ptr::null_mut()) };
            room
        }))
    }

    fn disabled() -> libc::stack_t {
        libc::stack_t { ss_sp: std::ptr::null_mut(), ss_flags: libc::SS_DISABLE, ss_size: 0 }
    }
}

impl Drop for SignalStack {
    fn drop(&mut self) {
        if self.0.is_some() {
            // SAFETY: this names no memory.
            unsafe { libc::sigaltstack(&Self::disabled(), std::ptr::null_mut()) };
        }
    }
}

/// From now on, a kernel that crashes writes its task's number and its name to `path`.
pub fn note_crashes_in(path: PathBuf) {
    _ = std::fs::remove_file(&path);
    let Ok(path) = CString::new(path.into_os_string().into_vec()) else { return };
    _ = NOTE.set(path);
    name_crashes();
}

/// From now on, a kernel that crashes is named: in the note if there is one, and else on standard error.
pub fn name_crashes() {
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

/// The number under which a job's crash is noted.
pub fn number_of(writer: Writer) -> u64 {
    if let Writer::Task(number) = writer { number } else { 0 }
}

/// Runs `body` as task `number`.
pub fn blaming<T>(number: u64, kernel: &'static str, body: impl FnOnce() -> T) -> T {
    _ = STACK.try_with(|_| ());
    RUNNING.set(Some((number, kernel)));
    let result = body();
    RUNNING.set(None);
    result
}

extern "C" fn on_crash(signal: i32) {
    if let Some((number, kernel)) = RUNNING.get() {
        let mut line = [0; 256];
        let mut rest = &mut line[..];
        _ = match NOTE.get() {
            Some(_) => writeln!(rest, "{number} {kernel}"),
            None => writeln!(rest, "error: task {number} ({kernel}) crashed"),
        };
        let unused = rest.len();
        // SAFETY: both pointers are valid for their lengths, and both calls are safe in a signal handler.
        unsafe {
            let open =
                |path: &CString| libc::open(path.as_ptr(), libc::O_WRONLY | libc::O_CREAT | libc::O_TRUNC, 0o600);
            libc::write(NOTE.get().map_or(libc::STDERR_FILENO, open), line.as_ptr().cast(), line.len() - unused);
        }
    }
    // SAFETY: `raise` is safe in a signal handler. The default action is back, so this ends the process.
    unsafe { libc::raise(signal) };
}
