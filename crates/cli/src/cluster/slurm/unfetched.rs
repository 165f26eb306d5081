//! Results that a job ends too soon to copy out. Its machines leave them behind, for `cluster salvage`.
//!
//! A task may have nobody left to ask by then. So a *marker* beside the spare copies is not empty while some results are on
//! the cluster alone. A file's length can be set on a disk that has room for no byte and no file.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use ledgerline_agent::Remains;
use ledgerline_api::RunView;
use ledgerline_client::spares;

use crate::connect::Connect;

pub fn marker(connect: &Connect) -> Option<PathBuf> {
    Some(spares::folder(connect)?.join("unfetched.txt"))
}

/// Makes the marker.
pub fn begin(connect: &Connect) {
    let _ = marker(connect).map(fs::File::create);
}

/// Removes it, if it is empty.
pub fn end(connect: &Connect) {
    let _ = marker(connect).filter(|marker| !is_marked(marker)).map(fs::remove_file);
}

/// Fills or empties the marker.
pub fn mark(connect: &Connect, runs: &[RunView]) {
    let ids = Vec::from_iter(spares::at_risk(connect, runs).iter().map(|run| run.id));
    let text = format!(
        "The results of the runs {ids:?} have not been copied out. If the job has ended, its machines have left them in \
         $TMPDIR/ledgerline-JOB-kept.*. Copy those folders to one place, and give them to `ledgerline cluster salvage`.\n"
    );
    let text = if ids.is_empty() { "" } else { &text };
    let write = |marker| {
        let mut file = fs::File::options().write(true).open(marker)?;
        file.set_len(text.len() as u64).and_then(|()| file.write_all(text.as_bytes()))
    };
    let _ = marker(connect).map(write);
}

pub fn is_marked(marker: &Path) -> bool {
    // NFS asks its server only when a file is opened.
    fs::File::open(marker).and_then(|file| file.metadata()).is_ok_and(|it| it.len() > 0)
}

/// Moves the results out of the folder of an agent that has ended, if the marker says so.
pub fn leave_behind(agents_folder: &Path, marker: Option<&Path>, job: &str) -> io::Result<()> {
    if !marker.is_some_and(is_marked) {
        return Ok(());
    }
    let remains = Remains::open(agents_folder)?;
    if remains.runs().into_iter().any(|run| !remains.lists(run).is_empty()) {
        let (name, private) = (format!("ledgerline-{job}-kept."), fs::Permissions::from_mode(0o700));
        let kept = tempfile::Builder::new().prefix(&name).permissions(private).tempdir()?.keep();
        remains.move_to(&kept)?;
        let host = gethostname::gethostname();
        ledgerline_leader::log(format_args!("{} leaves unfetched results in {}", host.display(), kept.display()));
    }
    Ok(())
}
