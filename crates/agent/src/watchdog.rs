//! Notices a disk that hangs. It gives no error, and its agent would go on sending heartbeats while every run that
//! touches the machine waits for it. It also notices a disk that has died, whose copies would go on counting, and a
//! folder that is emptied under its agent.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::io::Errno;
use tokio::sync::watch;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, sleep, timeout};

use super::folder::STORE;

const PROBE_FILE: &str = "probe";
/// How long a probe may wait on a device that writes nothing, in multiples of the time for which a machine may be
/// silent, and at the least.
const LIMIT_IN_SILENCES: u32 = 10;
const SHORTEST_LIMIT: Duration = Duration::from_secs(20);
/// A device that writes less than this within the limit is as good as hung.
const PROGRESS_BYTES: u64 = 256 << 10;
/// A probe that takes this long is slow, unless the device has written this much meanwhile.
const SLOW_SYNC: Duration = Duration::from_millis(200);
const BUSY_BYTES_A_SECOND: f64 = 20e6;

/// What is wrong with a disk.
pub enum Trouble {
    /// This write is still under way.
    Hangs(JoinHandle<io::Result<()>>),
    Fails(io::Error),
}

impl Trouble {
    /// Returns once the disk of `dir` works again. It fails if that is another disk.
    pub async fn until_over(self, dir: &Path, silence: Duration) -> io::Result<()> {
        let mut outcome = match self {
            Self::Hangs(probe) => probe.await?,
            Self::Fails(error) => Err(error),
        };
        while outcome.is_err_and(|error| is_failure(&error)) {
            sleep(silence).await;
            let folder = dir.to_owned();
            let probe = move || match folder.join(STORE).try_exists() {
                Ok(false) => Err(emptied(&folder)),
                _ => Ok(write(&folder.join(PROBE_FILE), true, &watch::Sender::new(false))),
            };
            outcome = spawn_blocking(probe).await??;
        }
        Ok(())
    }
}

impl std::fmt::Display for Trouble {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Hangs(_) => write!(f, "hangs"),
            Self::Fails(error) => write!(f, "fails ({error})"),
        }
    }
}

/// A full disk still has its copies, and a process that is short of memory or descriptors says nothing of its disk.
fn is_failure(error: &io::Error) -> bool {
    let harmless = [Errno::NOSPC, Errno::DQUOT, Errno::NOMEM, Errno::MFILE, Errno::NFILE];
    Errno::from_io_error(error).is_none_or(|errno| !harmless.contains(&errno))
}

fn emptied(dir: &Path) -> io::Error {
    io::Error::other(format!("{} has been emptied or replaced under its agent: start the agent again", dir.display()))
}

/// Writes and syncs a file in `dir` after each `silence`, until that hangs or fails. It calls `is_slow` after one that was.
///
/// On a slow disk any step that changes the file can wait for minutes behind a save: even a `write` waits for the file
/// system's journal. That is no hang, for as long as the device goes on writing.
///
/// It fails if the file vanishes. Other files may be gone too, and only a restart checks them all.
pub async fn until_trouble(dir: &Path, silence: Duration, is_slow: impl Fn()) -> io::Result<Trouble> {
    // The time is counted in steps, so that a pause of this whole process is not taken for the disk's.
    let step = (silence * LIMIT_IN_SILENCES).max(SHORTEST_LIMIT) / LIMIT_IN_SILENCES;
    let folder = dir.to_owned();
    let (device, mut exists) = (spawn_blocking(move || device_counters(&folder)).await?, false);
    let written = || device.as_deref().and_then(bytes_written).unwrap_or(0);
    'probing: loop {
        let path = dir.join(PROBE_FILE);
        let (opens, is_open) = watch::channel(false);
        let mut probe = spawn_blocking(move || write(&path, !exists, &opens));
        let (mut before, mut idle_steps) = (written(), 0);
        let (began, at_first) = (Instant::now(), before);
        while idle_steps < LIMIT_IN_SILENCES {
            let Ok(outcome) = timeout(step, &mut probe).await else {
                // Opening a file that exists writes nothing, so a delay there is a hang, even on a busy device.
                let now = if !exists || *is_open.borrow() { written() } else { before };
                (before, idle_steps) = if now >= before + PROGRESS_BYTES { (now, 0) } else { (before, idle_steps + 1) };
                continue;
            };
            match outcome? {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Err(emptied(dir)),
                Err(error) if is_failure(&error) => return Ok(Trouble::Fails(error)),
                outcome => exists |= outcome.is_ok(),
            }
            let took = began.elapsed();
            if took > SLOW_SYNC
                && (written().saturating_sub(at_first) as f64) < took.as_secs_f64() * BUSY_BYTES_A_SECOND
            {
                is_slow();
            }
            sleep(silence).await;
            continue 'probing;
        }
        return Ok(Trouble::Hangs(probe));
    }
}

/// The kernel's file of counters for the block device under `dir`, if it has one.
fn device_counters(dir: &Path) -> Option<PathBuf> {
    let counters = |device| {
        let path = format!("/sys/dev/block/{}:{}/stat", rustix::fs::major(device), rustix::fs::minor(device));
        Some(PathBuf::from(path)).filter(|path| path.exists())
    };
    // Btrfs gives its files device numbers of its own, but its mount names the real device.
    let mounted_from = || {
        let (dir, mounts) = (dir.canonicalize().ok()?, fs::read_to_string("/proc/self/mounts").ok()?);
        let mounts = mounts.lines().filter_map(|line| line.split(' ').next().zip(line.split(' ').nth(1)));
        let (source, _) = mounts.filter(|(_, place)| dir.starts_with(place)).max_by_key(|(_, place)| place.len())?;
        counters(fs::metadata(source).ok()?.rdev())
    };
    counters(fs::metadata(dir).ok()?.dev()).or_else(mounted_from)
}

/// The seventh counter is of sectors, which are always of 512 bytes there.
fn bytes_written(counters: &Path) -> Option<u64> {
    Some(fs::read_to_string(counters).ok()?.split_whitespace().nth(6)?.parse::<u64>().ok()? * 512)
}

fn write(path: &Path, create: bool, opens: &watch::Sender<bool>) -> io::Result<()> {
    let mut file = File::options().write(true).create(create).truncate(false).open(path)?;
    opens.send_replace(true);
    file.write_all(b"\n")?;
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::OpenOptionsExt;

    use rustix::fs::{CWD, Mode, OFlags, mkfifoat};

    use super::*;

    /// A tmpfs has no counters either, and a full pipe stands for a flush that waits behind a save.
    #[tokio::test]
    #[should_panic(expected = "known issue")]
    async fn known_issue_a_slow_flush_on_a_busy_file_system_without_counters_is_no_hang() {
        let dir = tempfile::tempdir_in("/dev/shm").unwrap();
        let probe = dir.path().join(PROBE_FILE);
        mkfifoat(CWD, &probe, Mode::RWXU).unwrap();
        let at_once = OFlags::NONBLOCK.bits().cast_signed();
        let mut pipe = File::options().read(true).write(true).custom_flags(at_once).open(probe).unwrap();
        while pipe.write(&[0]).is_ok() {}
        let save = async {
            for _ in 0..3 * SHORTEST_LIMIT.as_secs() {
                fs::write(dir.path().join("save"), vec![0; 2 * PROGRESS_BYTES as usize]).unwrap();
                sleep(Duration::from_secs(1)).await;
            }
        };
        tokio::select! {
            () = save => {}
            trouble = until_trouble(dir.path(), Duration::from_secs(1), || ()) => {
                assert!(matches!(trouble.unwrap(), Trouble::Hangs(_)));
                panic!("known issue: the disk is taken to hang");
            }
        }
    }
}
