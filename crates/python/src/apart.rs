//! Calls a function in a forked process, which leaves no trace in this one or in any file.

use std::fs::{self, File};
use std::io::{Read, Seek, Write};
use std::os::fd::AsRawFd;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use ledgerline::raw::OwnChild;
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::signal::Signal;
use parking_lot::Mutex;
use pyo3::exceptions::PyTimeoutError;
use pyo3::prelude::*;

use crate::confined::{Changes, confine};

/// A node can tell only one such child from its kernels'.
static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

/// The bytes that `function` returns, which are none if its process ends early or can't be confined, and whether it has
/// done just what it would have done unconfined.
///
/// It is ended at its first change of a file, unless it has `private` folders. It raises `TimeoutError` if it hangs.
#[pyfunction]
pub fn apart(function: &Bound<PyAny>, seconds: f64, private: Option<Vec<PathBuf>>) -> PyResult<(Vec<u8>, bool)> {
    let (py, changes) = (function.py(), private.as_deref().map_or(Changes::Fatal, Changes::PrivateIn));
    let _turn = loop {
        match ONE_AT_A_TIME.try_lock() {
            Some(turn) => break turn,
            None => py.detach(|| std::thread::sleep(Duration::from_millis(1))),
        }
    };
    loop {
        let mut answer = File::from(memfd_create("answer", MFdFlags::MFD_CLOEXEC).map_err(std::io::Error::from)?);
        let Some(child) = start(function, changes, &answer) else { return Ok((Vec::new(), false)) };
        let began = Instant::now();
        while !child.has_ended() && !child.is_in_the_way() {
            if began.elapsed().as_secs_f64() > seconds || is_deadlocked(child.id()) {
                return Err(PyTimeoutError::new_err(()));
            }
            py.detach(|| std::thread::sleep((began.elapsed() / 16).min(Duration::from_millis(20))));
            py.check_signals()?;
        }
        if !child.is_in_the_way() {
            let mut bytes = Vec::new();
            answer.rewind()?;
            answer.read_to_end(&mut bytes)?;
            let is_plain = bytes.pop() == Some(1);
            return Ok((bytes, is_plain));
        }
    }
}

fn start(function: &Bound<PyAny>, changes: Changes, mut answer: &File) -> Option<OwnChild> {
    // SAFETY: this thread has the GIL, and makes the calls of `os.fork`. The child never returns from here.
    unsafe {
        pyo3::ffi::PyOS_BeforeFork();
        let child = libc::fork();
        if child != 0 {
            let child = (child > 0).then(|| OwnChild::adopt(child));
            pyo3::ffi::PyOS_AfterFork_Parent();
            return child;
        }
        _ = catch_unwind(AssertUnwindSafe(|| -> anyhow::Result<()> {
            // The kernel may open a flow of its own.
            ONE_AT_A_TIME.force_unlock();
            libc::setpgid(0, 0);
            let confinement = confine(changes, answer.as_raw_fd())?;
            nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
            pyo3::ffi::PyOS_AfterFork_Child();
            let mut bytes = function.call0()?.extract::<Vec<u8>>()?;
            bytes.push(confinement.was_not_felt().into());
            Ok(answer.write_all(&bytes)?)
        }));
        libc::_exit(0)
    }
}

/// Whether its only thread waits for a lock for ever. The threads that might have woken it were not forked.
fn is_deadlocked(process: i32) -> bool {
    let call = || fs::read_to_string(format!("/proc/{process}/syscall")).unwrap_or_default();
    let is_alone = || fs::read_dir(format!("/proc/{process}/task")).is_ok_and(|threads| threads.count() == 1);
    let waits = |call: String| match Vec::from_iter(call.split(' '))[..] {
        // The operation has `FUTEX_PRIVATE_FLAG`, and there is no time limit.
        [number, _, "0x80" | "0x89" | "0x189", _, "0x0", ..] => number.parse() == Ok(libc::SYS_futex),
        _ => false,
    };
    waits(call()) && is_alone() && waits(call())
}
