//! The processes through which a wrapper leads the program's output, as in `program | sort`.
//!
//! They are killed with the node, so its last report waits for them.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use rustix::stdio::{dup2_stderr, dup2_stdout, stderr, stdout};

const PATIENCE: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// One process's descriptor of a pipe.
struct End {
    process: u32,
    pipe: u64,
    writes: bool,
}

/// Ends standard output, and returns once the filters have ended too. If another process holds their input open, they
/// can't end, and it is enough that they have read all of it and are idle.
pub fn drain(pipe: u64) {
    let (ends, own) = (ends_of_pipes(), std::process::id());
    let filters = behind(pipe, &ends);
    let can_end = !ends.iter().any(|end| end.pipe == pipe && end.writes && end.process != own);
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
    let deadline = Instant::now() + PATIENCE;
    while !filters.iter().all(is_done) && Instant::now() < deadline {
        std::thread::sleep(LOOK_EVERY);
    }
}

/// The readers of `pipe`, and of the pipes that they write to, in that order. Our ancestors wait for us, and don't count.
fn behind(pipe: u64, ends: &[End]) -> Vec<u32> {
    let mut seen = BTreeSet::from_iter(std::iter::successors(Some(std::process::id()), |&it| Some(status(it)?.1)));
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
            Some(End { process, pipe: pipe.ok()?, writes: link.metadata().ok()?.mode() & libc::S_IWUSR != 0 })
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
