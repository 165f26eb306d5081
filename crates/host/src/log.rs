//! A node's log: the beginning and the end of what it has printed.
//!
//! The node writes to a pipe, and the file is written behind it. So a disk that is full or slow never fails or delays
//! a `print`, and no flood of output takes more than the log's limit, on disk or in memory.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ledgerline_core::NodeId;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::disk::blocking;

/// The bytes of log that a run's nodes share, and the least and the most for one node.
const RUN_BYTES: usize = 32 << 20;
const LEAST_BYTES: usize = 128 << 10;
const MOST_BYTES: usize = 2 << 20;
/// How much of a dead node's output is quoted.
const QUOTED_BYTES: usize = 2000;
/// The least time between two writes of the file.
const PAUSE: Duration = Duration::from_millis(200);
const EVENTS: &str = "events";
const CUT: &[u8] = b"\n[output is left out here, to keep the log short]\n";

pub(super) struct NodeLog {
    path: PathBuf,
    limit: usize,
    unwritten: Mutex<Vec<u8>>,
    last: Mutex<Vec<u8>>,
    grown: Notify,
}

impl NodeLog {
    pub fn new(logs: &Path, node: NodeId, nodes: NodeId) -> Self {
        let limit = (RUN_BYTES / usize::from(nodes)).clamp(LEAST_BYTES, MOST_BYTES);
        let (unwritten, last, grown) = Default::default();
        Self { path: path(logs, node), limit, unwritten, last, grown }
    }

    pub fn push(&self, bytes: &[u8]) {
        let (mut unwritten, mut last) = (self.unwritten.lock(), self.last.lock());
        unwritten.extend_from_slice(bytes);
        shorten(&mut unwritten, self.limit);
        last.extend_from_slice(&bytes[bytes.len().saturating_sub(QUOTED_BYTES)..]);
        let excess = last.len().saturating_sub(QUOTED_BYTES);
        last.drain(..excess);
        self.grown.notify_one();
    }

    /// The last few lines that were pushed.
    pub fn last_lines(&self) -> String {
        String::from_utf8_lossy(&self.last.lock()).trim_end().into()
    }

    /// Keeps the file up to date until `over` ends, and then writes the rest.
    pub async fn write_until(&self, over: impl Future) {
        tokio::pin!(over);
        loop {
            let pause = async {
                sleep(PAUSE).await;
                self.grown.notified().await;
            };
            let is_over = tokio::select! {
                _ = &mut over => true,
                () = pause => false,
            };
            self.write().await;
            if is_over {
                return;
            }
        }
    }

    /// What can't be written now is kept for the next try.
    async fn write(&self) {
        let (path, limit, bytes) = (self.path.clone(), self.limit, std::mem::take(&mut *self.unwritten.lock()));
        if bytes.is_empty() {
            return;
        }
        if let Err(bytes) = blocking(move || append(&path, &bytes, limit).map_err(|_| bytes)).await {
            let unwritten = &mut *self.unwritten.lock();
            unwritten.splice(..0, bytes);
            shorten(unwritten, limit);
            self.grown.notify_one();
        }
    }
}

/// Cuts the middle out of a log that is over its limit.
fn shorten(log: &mut Vec<u8>, limit: usize) {
    if log.len() > limit {
        log.splice(limit / 8..log.len() - limit / 2, CUT.iter().copied());
    }
}

fn append(path: &Path, bytes: &[u8], limit: usize) -> io::Result<()> {
    path.parent().map_or(Ok(()), ledgerline_files::create_private)?;
    let mut file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    let length = file.metadata()?.len();
    if length + bytes.len() as u64 <= limit as u64 {
        return file.write_all_at(bytes, length).inspect_err(|_| drop(file.set_len(length)));
    }
    let mut log = Vec::new();
    (&mut file).take(limit as u64).read_to_end(&mut log)?;
    log.extend_from_slice(bytes);
    shorten(&mut log, limit);
    file.write_all_at(&log, 0)?;
    file.set_len(log.len() as u64)
}

fn path(logs: &Path, node: NodeId) -> PathBuf {
    logs.join(format!("node-{node}.log"))
}

/// A node's log, from the folder `logs`.
pub fn read(logs: &Path, node: NodeId) -> io::Result<String> {
    let mut file = File::open(path(logs, node))?;
    io::Seek::seek(&mut file, io::SeekFrom::End(-(MOST_BYTES as i64))).unwrap_or_default();
    let mut log = Vec::new();
    file.take(MOST_BYTES as u64).read_to_end(&mut log)?;
    Ok(String::from_utf8_lossy(&log).into())
}

/// Where a node with `--trace` keeps its latest events, as items of a JSON array, each after a comma.
pub(super) fn events_file(logs: &Path, node: NodeId) -> PathBuf {
    path(logs, node).with_extension(EVENTS)
}

/// Whether a file among the logs is such a one.
pub fn is_events(file: &Path) -> bool {
    file.extension().is_some_and(|it| it == EVENTS)
}

/// The events of all the nodes that have had the folder `logs`.
pub fn last_events(logs: &Path) -> String {
    let files = logs.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
    let texts = files.filter(|file| is_events(file)).flat_map(std::fs::read_to_string);
    // They are not synced, so a power cut may have left one unfinished.
    texts.filter(|text| text.ends_with('}') && !text.contains('\0')).collect()
}

/// The text of a `trace.json` with these events.
pub fn timeline(events: &str) -> String {
    format!("[{}]", events.trim_start_matches(','))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[tokio::test]
    async fn a_log_keeps_its_first_and_last_lines_however_it_is_written() {
        for lines_a_write in [1000, 30_000, 1_000_000] {
            let dir = tempfile::tempdir().unwrap();
            let log = NodeLog::new(dir.path(), 0, 1000);
            for line in 0..200_000 {
                log.push(format!("line {line}\n").as_bytes());
                if line % lines_a_write == lines_a_write - 1 {
                    log.write().await;
                }
            }
            log.write_until(async {}).await;
            let text = read(dir.path(), 0).unwrap();
            assert!((LEAST_BYTES / 2..=LEAST_BYTES).contains(&text.len()), "{} bytes", text.len());
            assert!(text.starts_with("line 0\nline 1\n") && text.ends_with("line 199998\nline 199999\n"));
            assert!(text.contains("left out") && log.last_lines().ends_with("line 199999"));
        }
    }

    #[tokio::test]
    async fn output_that_can_not_be_written_is_written_once_it_can() {
        let dir = tempfile::tempdir().unwrap();
        let logs = dir.path().join("logs");
        fs::write(&logs, "in the way").unwrap();
        let log = NodeLog::new(&logs, 0, 1);
        log.push(b"one\n");
        log.write().await;
        fs::remove_file(&logs).unwrap();
        log.push(b"two\n");
        log.write().await;
        assert_eq!(read(&logs, 0).unwrap(), "one\ntwo\n");
    }
}
