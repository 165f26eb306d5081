//! The processes through which a wrapper leads the program's output, as in `program | sort`.
//!
//! They are killed with the node, so its last report waits for them.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use ledgerline_core::control::printing::{CLOSE_SIGNAL, SUPERVISOR};
use rustix::stdio::{dup2_stderr, dup2_stdout, stderr, stdout};

const PATIENCE: Duration = Duration::from_secs(10);
/// How long the supervisor may take to have a descriptor closed. It can't for a process that it may not trace.
const CLOSING: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// One process's descriptor of a pipe.
struct End {
    process: u32,
    descriptor: u32,
    pipe: u64,
    writes: bool,
}

/// Ends standard output, and returns once the filters have ended too. If a process that doesn't just wait for this one holds
/// their input open, they can't end, and it is enough that they have read all of it and are idle.
pub fn drain(pipe: u64) {
    let (ends, own) = (ends_of_pipes(), std::process::id());
    let filters = behind(pipe, &ends);
    let can_end = ends.iter().filter(|end| end.pipe == pipe && end.writes && end.process != own).all(close);
    if let Some(nowhere) = File::options().write(true).open("/dev/null").ok().filter(|_| can_end) {
        if rustix::fs::fstat(stderr()).is_ok_and(|errors| errors.st_ino == pipe) {
            _ = dup2_stderr(&nowhere);
        }
        _ = dup2_stdout(&nowhere);
    }
    let is_done = |&filter: &u32| match status(filter) {
        None | Some(('Z', _)) => true,
        Some((state, _)) => state == 'S' && !can_end && rustix::io::ioctl_fionread(stdout()) == Ok(0),
    };
    wait_until(PATIENCE, || filters.iter().all(is_done));
}

/// Has the supervisor close an ancestor's end, such as that of `timeout`, which will never print again. Says whether it has.
fn close(end: &End) -> bool {
    let is_supervisor =
        |it: &u32| fs::read_to_string(format!("/proc/{it}/comm")).is_ok_and(|it| it.trim_end() == SUPERVISOR);
    let holds = ancestors().take_while(|it| !is_supervisor(it)).any(|it| it == end.process);
    let Some(supervisor) = ancestors().find(is_supervisor).filter(|_| holds) else { return false };
    let value = (u64::from(end.process) << 32 | u64::from(end.descriptor)) as *mut _;
    // SAFETY: the value is only a number.
    unsafe { libc::sigqueue(supervisor as i32, CLOSE_SIGNAL, libc::sigval { sival_ptr: value }) };
    let is_closed = || fs::symlink_metadata(format!("/proc/{}/fd/{}", end.process, end.descriptor)).is_err();
    wait_until(CLOSING, is_closed)
}

fn wait_until(patience: Duration, is_so: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + patience;
    while !is_so() && Instant::now() < deadline {
        std::thread::sleep(LOOK_EVERY);
    }
    is_so()
}

/// This process comes first.
fn ancestors() -> impl Iterator<Item = u32> {
    std::iter::successors(Some(std::process::id()), |&it| Some(status(it)?.1))
}

/// The readers of `pipe`, and of the pipes that they write to, in that order. Our ancestors wait for us, and don't count.
fn behind(pipe: u64, ends: &[End]) -> Vec<u32> {
    let mut seen = BTreeSet::from_iter(ancestors());
    let (mut filters, mut pipes) = (Vec::new(), vec![pipe]);
    while let Some(pipe) = pipes.pop() {
        for reader in ends.iter().filter(|end| end.pipe == pipe && !end.writes && seen.insert(end.process)) {
            filters.push(reader.process);
            pipes.extend(ends.iter().filter(|end| end.process == reader.process && end.writes).map(|end| end.pipe));
        }
    }
    filters
}

fn ends_of_pipes() -> Vec<End> {
    let entries = |path: &str| fs::read_dir(path).into_iter().flatten().flatten();
    let ends = |process: u32| {
        entries(&format!("/proc/{process}/fd")).filter_map(move |link| {
            let pipe = fs::read_link(link.path()).ok()?.to_str()?.strip_prefix("pipe:[")?.strip_suffix(']')?.parse();
            let descriptor = link.file_name().to_str()?.parse().ok()?;
            Some(End {
                process,
                descriptor,
                pipe: pipe.ok()?,
                writes: link.metadata().ok()?.mode() & libc::S_IWUSR != 0,
            })
        })
    };
    entries("/proc").filter_map(|it| it.file_name().to_str()?.parse().ok()).flat_map(ends).collect()
}

/// A process's state, and its parent.
fn status(process: u32) -> Option<(char, u32)> {
    let stat = fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
    let mut fields = stat.rsplit_once(')')?.1.split_whitespace();
    Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?))
}
