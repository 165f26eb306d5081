//! Keeps the files that the run's program wrote itself, since it writes them again when it is verified.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result};
use ledgerline_files::{about, resolved};
use ledgerline_results::REPORT_FILE;

/// A larger file in a folder is kept only if it was written during the run.
const SMALL_BYTES: u64 = 1 << 20;

/// The files among `outputs`, and those in its folders that a run may have written, which took `seconds` and has its
/// results in `out`. What is newer than those is somebody else's.
pub(super) fn files_of(outputs: &[PathBuf], out: &Path, seconds: f64) -> BTreeSet<PathBuf> {
    let (out, here) = (resolved(out), resolved(".".as_ref()));
    let ended = modified(&out.join(REPORT_FILE)).unwrap_or(SystemTime::now());
    let (mut files, mut unseen) = (BTreeSet::new(), Vec::new());
    for output in outputs.iter().map(|it| resolved(it)) {
        files.extend(output.is_file().then(|| output.clone()));
        // A working folder has the user's own files too.
        unseen.push((here.starts_with(&output), output));
    }
    while let Some((is_mixed, folder)) = unseen.pop() {
        for entry in fs::read_dir(&folder).into_iter().flatten().flatten() {
            let (path, Ok(found)) = (entry.path(), entry.metadata()) else { continue };
            let age = found.modified().ok().and_then(|time| ended.duration_since(time).ok());
            if found.is_dir() && path != out {
                unseen.push((is_mixed, path));
            } else if found.is_file()
                && age.is_some_and(|age| age.as_secs_f64() <= seconds + 1.0 || !is_mixed && found.len() <= SMALL_BYTES)
            {
                files.insert(path);
            }
        }
    }
    files
}

/// Calls `work`, and then gives some files their bytes and times back. Their copies outlast a command that can't do that.
pub(super) fn keeping<T>(files: &BTreeSet<PathBuf>, work: impl FnOnce() -> Result<T>) -> Result<T> {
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
    let failures = Vec::from_iter(changed.filter_map(|file| copy(&copy_of(file), file).err()));
    copies.disable_cleanup(!failures.is_empty());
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
