//! Keeps the files that the run's program wrote itself, since it writes them again when it is verified.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

use anyhow::{Context, Result};
use ledgerline_files::{about, remove_tree, resolved};
use ledgerline_host::{Exec, Overlay};
use ledgerline_results::REPORT_FILE;

use crate::job::{Job, failure_alone};

const UPSHOT: &str = "nothing is verified";

/// What a run has written besides its results.
pub(super) struct Outputs {
    files: BTreeSet<PathBuf>,
    /// Other runs may write in these too. None is in another.
    folders: Vec<PathBuf>,
    /// When the run ended, and how long it took.
    ended: SystemTime,
    seconds: f64,
}

impl Outputs {
    /// Those at some `paths` without links, of a run that took `seconds` and has its results in `out`.
    pub fn new(paths: impl Iterator<Item = PathBuf>, out: &Path, seconds: f64) -> Self {
        let paths = BTreeSet::from_iter(paths);
        let mut folders = Vec::from_iter(paths.iter().filter(|path| path.is_dir()).cloned());
        folders.dedup_by(|next, kept| next.starts_with(kept));
        let ended = modified(&out.join(REPORT_FILE)).unwrap_or(SystemTime::now());
        Self { files: paths.into_iter().filter(|path| path.is_file()).collect(), folders, ended, seconds }
    }

    /// Runs the program again, with its results in `reference`, and leaves the outputs as they were.
    pub fn kept_from(&self, job: &Job, command: &Command, reference: &Path) -> Result<()> {
        let would_hide_results = self.folders.iter().any(|folder| resolved(reference).starts_with(folder));
        if self.folders.is_empty() || would_hide_results || !self.runs_on_overlays(job, command, reference)? {
            let guessed = written_in(&self.folders, self.ended, self.seconds);
            keeping(&self.files, &guessed, || job.run_alone(command, UPSHOT))?;
        }
        Ok(())
    }

    /// Says whether that has worked. A system may forbid it, and a program can't rename a file into an overlay.
    fn runs_on_overlays(&self, job: &Job, command: &Command, reference: &Path) -> Result<bool> {
        let changes = std::path::absolute(reference.with_file_name("changes"))?;
        let overlay = |(number, folder): (usize, &PathBuf)| Overlay {
            folder: folder.into(),
            changes: changes.join(number.to_string()).into(),
        };
        let exec = Exec { overlays: self.folders.iter().enumerate().map(overlay).collect(), ..Exec::of(command) };
        let is_outside = |file: &&PathBuf| !self.folders.iter().any(|folder| file.starts_with(folder));
        let outside = self.files.iter().filter(is_outside).cloned().collect();
        let status = keeping(&outside, &BTreeSet::new(), || Ok(job.status_alone(exec).ok()));
        remove_tree(&changes)?;
        match status? {
            Some(status) if status.success() => return Ok(true),
            Some(status) if status.code().is_none() => return Err(failure_alone(status, UPSHOT)),
            Some(_) => {
                eprintln!("the program has failed in a private view of its output folders, so it runs on the real ones")
            }
            None => {}
        }
        remove_tree(reference)?;
        Ok(false)
    }
}

/// The files in some folders that a run may have written, which took `seconds`.
fn written_in(folders: &[PathBuf], ended: SystemTime, seconds: f64) -> BTreeSet<PathBuf> {
    let is_in_the_run = |time| ended.duration_since(time).is_ok_and(|age| age.as_secs_f64() <= seconds + 1.0);
    let (mut files, mut unseen) = (BTreeSet::new(), folders.to_vec());
    while let Some(folder) = unseen.pop() {
        for entry in fs::read_dir(&folder).into_iter().flatten().flatten() {
            let (path, Ok(found)) = (entry.path(), entry.metadata()) else { continue };
            // Results and saves belong to their commands.
            let name = entry.file_name();
            if name.to_string_lossy().trim_start_matches('.').starts_with("ledgerline")
                || path.join(REPORT_FILE).exists()
            {
                continue;
            } else if found.is_dir() {
                unseen.push(path);
            } else if found.is_file() && found.modified().is_ok_and(is_in_the_run) {
                files.insert(path);
            }
        }
    }
    files
}

/// Calls `work`, and then gives some files their bytes and times back. Their copies outlast a command that can't do that.
/// Another process may have written the `guessed` ones, so what replaces those is kept too.
fn keeping<T>(named: &BTreeSet<PathBuf>, guessed: &BTreeSet<PathBuf>, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let files = named | guessed;
    if files.is_empty() {
        return work();
    }
    let mut copies = tempfile::Builder::new()
        .prefix("ledgerline-outputs.")
        .permissions(PermissionsExt::from_mode(0o700))
        .tempdir()?;
    let place = copies.path().to_owned();
    let copy_of = |file: &Path| place.join(file.strip_prefix("/").unwrap_or(file));
    files
        .iter()
        .try_for_each(|file| copy(file, &copy_of(file)))
        .context("can't keep a copy of the program's outputs in TMPDIR")?;
    eprintln!("until they are put back, the program's outputs are kept in {}", place.display());
    let result = work();
    let changed = files.iter().filter(|file| modified(file).ok() != modified(&copy_of(file)).ok());
    let mut has_newer = false;
    let mut put_back = |file: &PathBuf| {
        if !named.contains(file) && file.exists() {
            has_newer = true;
            copy(file, &copy_of(file).with_added_extension("newer"))?;
        }
        copy(&copy_of(file), file)
    };
    let failures = Vec::from_iter(changed.filter_map(|file| put_back(file).err()));
    copies.disable_cleanup(has_newer || !failures.is_empty());
    if has_newer {
        eprintln!(
            "files in an output folder were put back. What had replaced them stays in {}, as *.newer",
            place.display()
        );
    }
    match failures.into_iter().next() {
        Some(error) => Err(error).with_context(|| format!("can't put an output back from {}", place.display())),
        None => result,
    }
}

fn modified(file: &Path) -> io::Result<SystemTime> {
    file.metadata()?.modified()
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    to.parent().into_iter().try_for_each(fs::create_dir_all).map_err(about(to))?;
    fs::copy(from, to).and_then(|_| File::open(to)?.set_modified(modified(from)?)).map_err(about(to))
}
