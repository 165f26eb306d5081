//! The output folder: clearing an earlier run's results from it, and publishing this run's.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io::{self, BufWriter, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Instant;

use ledgerline_files::{create_durably, if_present, in_parallel};

use crate::error::At;
use crate::gather::{Gathered, gather};
use crate::names::{TRACE_FILE, TRACE_SHARES, check_piece_name};
use crate::part::Span;
use crate::{Error, REPORT_FILE, Report, Result, Status, TILES_FILE};

/// Where files are built. It is inside the output folder, so that publishing one is a rename.
const STAGING: &str = ".ledgerline-staging";
/// Lists the files that the last run published, a name a line, so that the next run removes those and no others.
const PUBLISHED: &str = ".ledgerline-files";
const PUBLISHED_HEADER: &str = "ledgerline files, format 1\n";

/// An output folder that one run holds. Dropping it removes whatever was staged and not published.
#[derive(Debug)]
pub struct Folder {
    out: PathBuf,
    staging: PathBuf,
    /// The folder itself, locked.
    handle: File,
}

/// Makes the folder `out` if need be, locks it against other runs, and clears an earlier run's results from it.
pub fn prepare(out: &Path) -> Result<Folder> {
    // The saves are deleted once the results are published, so a power loss must not unlink the folder itself.
    create_durably(out).at(out)?;
    let out = out.canonicalize().at(out)?;
    let handle = File::open(&out).at(&out)?;
    // Some network file systems can't lock a folder, which is no reason to refuse them.
    if let Err(TryLockError::WouldBlock) = handle.try_lock() {
        return Err(Error::Busy(out));
    }
    let folder = Folder { staging: out.join(STAGING), out, handle };
    folder.clear()?;
    if_present(fs::remove_dir_all(&folder.staging)).at(&folder.staging)?;
    fs::create_dir(&folder.staging).at(&folder.staging)?;
    Ok(folder)
}

/// The files that the last run published in `out`, apart from the report and the tiles.
pub fn published_files(out: &Path) -> Result<Vec<String>> {
    let path = out.join(PUBLISHED);
    let Some(list) = if_present(fs::read_to_string(&path)).at(&path)? else { return Ok(Vec::new()) };
    let files = list.strip_prefix(PUBLISHED_HEADER).map(|names| names.lines().map(String::from).collect::<Vec<_>>());
    files.filter(|files| files.iter().all(|file| check_piece_name(file).is_ok())).ok_or_else(|| {
        Error::damaged(&path, "it should list an earlier run's files. Empty the folder, or choose another")
    })
}

impl Folder {
    /// The absolute path of the staging folder, for [`PartWriter::create`](crate::PartWriter::create).
    pub fn staging(&self) -> &Path {
        &self.staging
    }

    /// Checks the parts, one for each of the report's nodes, and publishes the program's files, the report and,
    /// last, the tiles. Returns the report as written: complete, with the program's fields, and with the time that
    /// this call took added to `total_seconds`. After an error it may be called again, or [`Folder::fail`].
    pub fn assemble(&self, parts: &[impl AsRef<Path> + Sync], report: &Report) -> Result<Report> {
        let began = Instant::now();
        let Gathered { tiles, fields, files } = gather(parts, &self.staging, report)?;
        let (shares, files): (Vec<_>, Vec<_>) =
            files.iter().partition(|(file, _)| Path::new(file).starts_with(TRACE_SHARES));
        let mut files: Vec<&str> = files.into_iter().map(|(file, _)| file.as_str()).collect();
        if !shares.is_empty() {
            self.join_trace(&shares)?;
            files.push(TRACE_FILE);
        }
        self.stage(TILES_FILE, |file| {
            tiles.iter().try_for_each(|(_, line)| {
                serde_json::to_writer(&mut *file, line)?;
                file.write_all(b"\n")
            })
        })?;
        in_parallel(&[&files[..], &[TILES_FILE]].concat(), |file| sync(&self.staging.join(file)))?;
        self.publish_files(&files)?;

        let mut report = Report { status: Status::Complete, error: None, ..report.clone() };
        report.extra.extend(fields);
        report.total_seconds += began.elapsed().as_secs_f64();
        self.publish_text(REPORT_FILE, &report.to_json())?;
        self.publish(TILES_FILE)?;
        self.sync()?;
        Ok(report)
    }

    /// Publishes the report of a run that failed, and withdraws any result.
    pub fn fail(&self, report: &Report) -> Result<()> {
        self.clear()?;
        // A full disk may be why the run failed, and the report needs a little room.
        let _ = fs::remove_dir_all(&self.staging);
        fs::create_dir_all(&self.staging).at(&self.staging)?;
        self.publish_text(REPORT_FILE, &Report { status: Status::Failed, ..report.clone() }.to_json())
    }

    fn join_trace(&self, shares: &[(&String, &Vec<Span>)]) -> Result<()> {
        self.stage(TRACE_FILE, |trace| {
            trace.write_all(br#"[{"ph":"M","pid":0,"name":"process_name","args":{"name":"node"}}"#)?;
            for (file, spans) in shares {
                // A lost node may have left a longer share than its replacement wrote over it.
                let length = spans.last().map_or(0, |span| span.end());
                io::copy(&mut File::open(self.staging.join(file))?.take(length), trace)?;
            }
            trace.write_all(b"]\n")
        })
    }

    fn clear(&self) -> Result<()> {
        // The mark of a complete run goes first, so that no crash leaves it beside half of that run's files.
        if self.remove(TILES_FILE)? {
            self.sync()?;
        }
        self.remove(REPORT_FILE)?;
        let files = published_files(&self.out)?;
        in_parallel(&files, |file| self.remove(file))?;
        for folder in folders_of(&files).into_iter().rev() {
            // This fails, rightly, for a folder in which someone keeps files of their own.
            let _ = fs::remove_dir(self.out.join(folder));
        }
        self.remove(PUBLISHED).map(drop)
    }

    fn publish_files(&self, files: &[&str]) -> Result<()> {
        if files.is_empty() {
            return Ok(());
        }
        // The list goes first, so that no crash leaves a file that the next run doesn't know to remove.
        self.publish_text(PUBLISHED, &format!("{PUBLISHED_HEADER}{}\n", files.join("\n")))?;
        let folders: Vec<PathBuf> = folders_of(files).into_iter().map(|folder| self.out.join(folder)).collect();
        folders.iter().try_for_each(|folder| fs::create_dir_all(folder).at(folder))?;
        files.iter().try_for_each(|file| self.publish(file))?;
        in_parallel(&folders, |folder| sync(folder)).map(drop)
    }

    fn publish_text(&self, name: &str, text: &str) -> Result<()> {
        self.stage(name, |file| file.write_all(text.as_bytes()))?;
        sync(&self.staging.join(name))?;
        self.publish(name)?;
        self.sync()
    }

    fn stage(&self, name: &str, write: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>) -> Result<()> {
        let path = self.staging.join(name);
        let mut file = BufWriter::with_capacity(256 << 10, File::create(&path).at(&path)?);
        write(&mut file).and_then(|()| file.flush()).at(&path)
    }

    fn publish(&self, name: &str) -> Result<()> {
        let path = self.out.join(name);
        fs::rename(self.staging.join(name), &path).at(&path)
    }

    /// Returns whether the file was there.
    fn remove(&self, name: &str) -> Result<bool> {
        let path = self.out.join(name);
        Ok(if_present(fs::remove_file(&path)).at(&path)?.is_some())
    }

    fn sync(&self) -> Result<()> {
        self.handle.sync_all().at(&self.out)
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        // What can't be removed now is removed by the next run.
        let _ = fs::remove_dir_all(&self.staging);
    }
}

/// Every folder above the files, each before those inside it.
fn folders_of(files: &[impl AsRef<str>]) -> BTreeSet<&str> {
    files.iter().map(AsRef::as_ref).flat_map(|file| file.match_indices('/').map(|(slash, _)| &file[..slash])).collect()
}

fn sync(path: &Path) -> Result<()> {
    ledgerline_files::sync(path).at(path)
}
