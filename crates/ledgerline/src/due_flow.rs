//! Marks a sequential run when a program that has loaded this library exits with an error, or is killed. If a pipe hid that, the flow
//! before would otherwise pass for the whole run.

use std::ffi::{c_int, c_void};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::{env, fs, process};

use ledgerline_results::START_ENV;

use crate::only_flow::{call_at_exit, marks_beside, stay_loaded};

/// It sorts after the flows' marks, which say more.
const MARK: &str = "next";

/// The process that has loaded the library. A forked child has the same handler.
static LOADER: AtomicU32 = AtomicU32::new(0);
/// That process's own mark, which stays if it is killed.
static RUNNING: OnceLock<PathBuf> = OnceLock::new();

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = at_load;

/// The `ledgerline` command takes itself out of a run that has started it, and then has none.
fn mark() -> Option<PathBuf> {
    env::var_os(START_ENV).map(|start| marks_beside(start.as_ref()).join(MARK))
}

extern "C" fn at_load() {
    if let Some(mark) = mark() {
        // A program may end its own workers by killing them.
        let executable = |pid| fs::read_link(format!("/proc/{pid}/exe")).ok();
        if executable(process::id()) != executable(std::os::unix::process::parent_id()) {
            let why = "a program was killed before it had opened its flow, or failed by `_exit`. If it calls `exec`, let it exit instead";
            _ = fs::write(RUNNING.get_or_init(|| mark.with_extension(process::id().to_string())), why);
        }
        LOADER.store(process::id(), Relaxed);
        stay_loaded();
        call_at_exit(at_exit);
    }
}

extern "C" fn at_exit(status: c_int, _: *mut c_void) {
    let why = "a program failed before it had opened its flow. Put `set -e -o pipefail` in the script to see which";
    if LOADER.load(Relaxed) == process::id() {
        _ = mark().filter(|_| status & 0xFF != 0).map(|mark| fs::write(mark, why));
    }
    leave_on_purpose();
}

/// For a program that is about to end, or to become another. It allocates nothing, so a signal's handler may call it.
pub fn leave_on_purpose() {
    if LOADER.load(Relaxed) == process::id() {
        _ = RUNNING.get().map(fs::remove_file);
    }
}

/// A flow has ended well, so no program that failed before it was the run's last.
pub(crate) fn note_an_end() {
    // This makes the linker take it from a static library.
    std::hint::black_box(&CONSTRUCTOR);
    let marks = mark().and_then(|mark| fs::read_dir(mark.parent()?).ok()).into_iter().flatten().flatten();
    marks.map(|mark| mark.path()).filter(|mark| is_one(mark)).for_each(|mark| _ = fs::remove_file(mark));
}

/// Whether a mark is that of a program with no flow.
pub(crate) fn is_one(mark: &Path) -> bool {
    mark.file_stem().is_some_and(|stem| stem == MARK)
}
