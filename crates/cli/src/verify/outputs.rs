//! Keeps a program that is verified from writing to the user's files. Its writes go to overlays, and are thrown away.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, io};

use anyhow::Result;
use ledgerline_files::{remove_tree, resolved};
use ledgerline_host::{Exec, Overlays};

use crate::alone::{failure_alone, status_alone};
use crate::job::Job;

/// Runs the program with a private view of all files, and expects it to write in the working folder and its `outputs`. Only `scratch` is shared with it.
/// Says why not, if the system allows no such view.
pub(super) fn run_aside<'a>(
    job: &Job,
    command: &Command,
    outputs: impl Iterator<Item = &'a PathBuf>,
    scratch: &Path,
) -> Result<Option<String>> {
    let outputs = outputs.map(|path| resolved(path)).filter(|it| it.is_file() || it.is_dir() || !it.exists());
    let folders = outputs.filter_map(|path| Some(path.ancestors().find(|it| it.is_dir())?.to_owned()));
    let mut folders = Vec::from_iter(BTreeSet::from_iter(folders.chain([env::current_dir()?])));
    folders.dedup_by(|next, kept| next.starts_with(kept));
    let (scratch, folders) = (resolved(scratch), folders.into_iter().map(Into::into).collect());
    let changes = scratch.join("changes");
    let overlays = Overlays { folders, shared: scratch.into() };
    let ended = status_alone(job, Exec { overlays: Some(overlays), ..Exec::of(command) });
    remove_tree(&changes)?;
    match ended {
        Ok(status) if status.success() => Ok(None),
        Ok(status) => {
            eprintln!("note: the program had a private view of its folders. If that is why it failed, give --in-place");
            Err(failure_alone(status, super::UPSHOT))
        }
        Err(error) => match error.downcast_ref::<io::Error>().filter(|it| it.raw_os_error().is_none()) {
            Some(why) => {
                Ok(Some(format!("{why}. With --in-place it runs all the same, and writes its own files again")))
            }
            None => Err(error),
        },
    }
}
