//! The files that are ready of a run that is not complete. They lie apart, so that they can't pass for its results.

use std::fmt::Display;
use std::fs;
use std::path::PathBuf;

use ledgerline_files::{if_present, in_parallel};

use crate::earlier::unused;
use crate::error::At;
use crate::names::PARTIAL_OWNER;
use crate::{Folder, Intake, PARTIAL_FOLDER, Result, sync};

impl Folder {
    /// Where they are.
    pub fn partial(&self) -> PathBuf {
        self.out().join(PARTIAL_FOLDER)
    }

    /// Shows the files of which the early parts in `intake` have every byte, and says how many there are.
    pub fn show_ready(&self, intake: &Intake) -> Result<usize> {
        let files = intake.ready_files();
        self.show(&files).map(|()| files.len())
    }

    /// Shows these whole files of the staging folder, which keeps them too. Each appears at once.
    pub fn show(&self, files: &[impl AsRef<str> + Sync]) -> Result<()> {
        self.set_others_partial_aside()?;
        if !files.is_empty() && !self.owns_partial() {
            let mark = self.out().join(PARTIAL_OWNER);
            fs::write(&mark, self.command()).at(&mark)?;
        }
        let show = |file: &str| {
            let (staged, shown) = (self.staging().join(file), self.partial().join(file));
            sync(&staged)?;
            shown.parent().map_or(Ok(()), fs::create_dir_all).at(&shown)?;
            if fs::hard_link(&staged, &shown).is_ok() {
                return Ok(());
            }
            // Not every file system has links.
            let draft = self.staging().join(format!(".ledgerline-copy-{:?}", std::thread::current().id()));
            fs::copy(&staged, &draft).at(&draft)?;
            sync(&draft)?;
            fs::rename(&draft, &shown).at(&shown)
        };
        in_parallel(files, |file| show(file.as_ref())).map(drop)
    }

    /// For people: how many files [`Folder::show_ready`] has shown and why there are not more, or why it failed.
    pub fn describe_ready(&self, shown: Result<(usize, Option<impl Display>), impl Display>) -> String {
        let (count, trouble) = match shown {
            Ok(shown) => shown,
            Err(error) => return format!("the files that are ready could not be written: {error:#}"),
        };
        let ready = match count {
            0 => "no file is ready".into(),
            1 => format!("the 1 file that is ready is in {}", self.partial().display()),
            _ => format!("the {count} files that are ready are in {}", self.partial().display()),
        };
        trouble.map_or(ready.clone(), |why| format!("{ready}, and some could not be had: {why}"))
    }

    /// Deletes the files that this very command has shown before, since it makes them again.
    pub(crate) fn delete_own_partial(&self) -> Result<()> {
        if self.owns_partial() {
            if_present(fs::remove_dir_all(self.partial())).at(&self.partial())?;
            fs::remove_file(self.out().join(PARTIAL_OWNER)).at(self.out())?;
        }
        Ok(())
    }

    /// Gives another command's files a number, so that they can't pass for this run's.
    pub(crate) fn set_others_partial_aside(&self) -> Result<()> {
        if self.partial().exists() && !self.owns_partial() {
            fs::rename(self.partial(), unused(self.partial())).at(&self.partial())?;
            if_present(fs::remove_file(self.out().join(PARTIAL_OWNER))).at(self.out())?;
        }
        Ok(())
    }

    fn owns_partial(&self) -> bool {
        fs::read_to_string(self.out().join(PARTIAL_OWNER)).is_ok_and(|owner| owner == self.command())
    }

    fn command(&self) -> String {
        self.start().provenance.command.join("\0")
    }
}
