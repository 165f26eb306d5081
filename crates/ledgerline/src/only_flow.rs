//! How a flow ends. A program that exits with an error after its flow fails the run, on nodes and sequentially.
//!
//! A run on nodes has one flow. So that a second is noticed, a node delivers its results only when its program exits.
//! A sequential run may have several. Each leaves a [`Mark`] for the command until it has ended well.

use std::ffi::{c_int, c_void};
use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::{env, fs, io, process};

use anyhow::{Context, anyhow};
use ledgerline_core::control::NODE_ENV;
use ledgerline_results::START_ENV;
use parking_lot::Mutex;

use crate::{Flow, Result, due_flow};

/// The flow that a node's program has closed.
static CLOSED: Mutex<Option<Flow>> = Mutex::new(None);
/// The process that has closed it. A forked child has the same handler.
static CLOSER: AtomicU32 = AtomicU32::new(0);

/// Whether the program's exit decides how its sequential flows have ended.
static EXIT_DECIDES: AtomicBool = AtomicBool::new(false);
/// The marks that wait for that exit, each with the process that made it.
static WAITING: Mutex<Vec<(u32, Mark)>> = Mutex::new(Vec::new());

/// Delivers its results, if there is one, and then never returns.
fn end_closed(outcome: Result<()>) {
    let closed = CLOSED.lock().take();
    if let Some(flow) = closed {
        _ = flow.deliver(outcome);
    }
}

/// A node never gets to the very end of its exit, where these are flushed.
pub(crate) fn flush_streams() -> Result<()> {
    _ = io::Write::flush(&mut io::stdout());
    flush_c_streams().context("can't write the end of a file that the program has left open")
}

/// Those with something to write. `fflush(NULL)` would wait for any other too, as for one that a thread is reading.
#[cfg(target_env = "gnu")]
fn flush_c_streams() -> io::Result<()> {
    unsafe extern "C" {
        fn _IO_list_lock();
        fn _IO_list_unlock();
        fn _IO_iter_begin() -> *mut c_void;
        fn _IO_iter_end() -> *mut c_void;
        fn _IO_iter_next(at: *mut c_void) -> *mut c_void;
        fn _IO_iter_file(at: *mut c_void) -> *mut libc::FILE;
        fn __fpending(stream: *mut libc::FILE) -> usize;
    }
    // SAFETY: no stream is closed while the list is locked.
    unsafe {
        _IO_list_lock();
        let (mut at, mut outcome) = (_IO_iter_begin(), Ok(()));
        while at != _IO_iter_end() {
            let stream = _IO_iter_file(at);
            if __fpending(stream) > 0 && libc::fflush(stream) != 0 {
                outcome = Err(io::Error::last_os_error());
            }
            at = _IO_iter_next(at);
        }
        _IO_list_unlock();
        outcome
    }
}

#[cfg(not(target_env = "gnu"))]
fn flush_c_streams() -> io::Result<()> {
    // SAFETY: a null stream stands for all of them.
    if unsafe { libc::fflush(std::ptr::null_mut()) } == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// A file that says why a sequential run is not complete. It lies beside the command's `start` file, from a flow's
/// opening until that has ended well. So no crash can pass unseen, even where a pipe hides the exit code.
pub(crate) struct Mark(PathBuf);

pub(crate) fn marks_beside(start: &Path) -> PathBuf {
    start.with_extension("unfinished")
}

/// Readies the file `start` for another sequential run.
pub fn forget_flows(start: &Path) -> io::Result<()> {
    let marks = marks_beside(start);
    if marks.exists() {
        fs::remove_dir_all(&marks)?
    }
    fs::create_dir(marks)
}

/// Says why a flow of the sequential run that was given the file `start` has not ended well, if one has not. One that was never
/// opened counts only if the program `claims_success`, since its exit code says more.
pub fn unfinished_flow(start: &Path, claims_success: bool) -> io::Result<Option<String>> {
    let marks = fs::read_dir(marks_beside(start))?.map(|mark| Ok(mark?.path())).collect::<io::Result<Vec<_>>>()?;
    marks.into_iter().filter(|mark| claims_success || !due_flow::is_one(mark)).min().map(fs::read_to_string).transpose()
}

impl Mark {
    /// Marks a flow that opens, if a command has started this program.
    pub fn open() -> Result<Option<Self>> {
        let Some(start) = env::var_os(START_ENV) else { return Ok(None) };
        let folder = marks_beside(start.as_ref());
        let mark = folder.join(format!("{:016x}", RandomState::new().hash_one(process::id())));
        let made = fs::write(&mark, "a flow of the program did not end");
        made.map(|()| Some(Self(mark))).with_context(|| format!("can't make a file in {}", folder.display()))
    }

    pub fn say(&self, why: &str) {
        _ = fs::write(&self.0, why);
    }

    /// The flow has delivered its results.
    pub fn close(self) {
        due_flow::note_an_end();
        if EXIT_DECIDES.load(Relaxed) {
            self.say("the program died after its flow had ended");
            WAITING.lock().push((process::id(), self));
        } else {
            _ = fs::remove_file(self.0);
        }
    }
}

extern "C" fn at_exit(status: c_int, _: *mut c_void) {
    IS_EXITING.store(false, Relaxed);
    let outcome = match status & 0xFF {
        0 => Ok(()),
        code => Err(anyhow!("the program exited with code {code} after its flow had ended")),
    };
    for (_, mark) in WAITING.lock().drain(..).filter(|(maker, _)| *maker == process::id()) {
        match &outcome {
            Ok(()) => _ = fs::remove_file(mark.0),
            Err(error) => mark.say(&error.to_string()),
        }
    }
    end_closed(outcome);
}

/// Whether `exit` has begun. It drops its thread's variables before it calls any handler.
static IS_EXITING: AtomicBool = AtomicBool::new(false);

struct NotesExit;

impl Drop for NotesExit {
    fn drop(&mut self) {
        IS_EXITING.store(true, Relaxed);
    }
}

/// For a program that calls `_exit`. If one of its exit handlers does, the last handler would never run, so it runs now.
pub fn before_sudden_exit(status: c_int) {
    if status & 0xFF == 0 {
        due_flow::leave_on_purpose();
    }
    if IS_EXITING.load(Relaxed) && CLOSER.load(Relaxed) == process::id() {
        at_exit(status, std::ptr::null_mut());
    }
}

/// Keeps this code in memory, if it is in a shared library that the program may close before it exits.
pub(crate) fn stay_loaded() {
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

/// Has [`at_exit`] run when this process exits.
fn watch_exit() {
    stay_loaded();
    CLOSER.store(process::id(), Relaxed);
    thread_local!(static NOTE: NotesExit = const { NotesExit });
    _ = NOTE.try_with(|_| ());
    // This makes the linker take it from a static library.
    std::hint::black_box(&DESTRUCTOR);
}

/// The program's exit handlers and its libraries' destructors close its files, as Fortran's units and C++'s streams. A
/// handler that a destructor registers runs after them all.
#[used]
#[unsafe(link_section = ".fini_array")]
static DESTRUCTOR: extern "C" fn() = run_last;

extern "C" fn run_last() {
    if CLOSER.load(Relaxed) != process::id() {
        return;
    }
    call_at_exit(at_exit);
}

type Handler = extern "C" fn(c_int, *mut c_void);

/// Has `handler` called with the exit status.
#[cfg(target_env = "gnu")]
pub(crate) fn call_at_exit(handler: Handler) {
    unsafe extern "C" {
        fn on_exit(handler: Handler, argument: *mut c_void) -> c_int;
    }
    // SAFETY: the handler is a plain function, which lasts as long as the process.
    unsafe { on_exit(handler, std::ptr::null_mut()) };
}

/// Other C libraries don't tell a handler the status.
#[cfg(not(target_env = "gnu"))]
pub(crate) fn call_at_exit(handler: Handler) {
    static HANDLERS: Mutex<Vec<Handler>> = Mutex::new(Vec::new());
    extern "C" fn call_latest() {
        let latest = HANDLERS.lock().pop();
        latest.into_iter().for_each(|handler| handler(0, std::ptr::null_mut()));
    }
    HANDLERS.lock().push(handler);
    // SAFETY: as above.
    unsafe { libc::atexit(call_latest) };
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
        if env::var_os(NODE_ENV).is_some() {
            watch_exit();
            *CLOSED.lock() = Some(self);
            return Ok(());
        }
        if env::var_os(START_ENV).is_some() {
            watch_exit();
            EXIT_DECIDES.store(true, Relaxed);
        }
        self.deliver(Ok(()))
    }
}
