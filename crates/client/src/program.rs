//! What a client knows of the programs that are part of the command.

use std::ffi::OsStr;
use std::path::Path;

use clap::ValueEnum;
use ledgerline_results::{Folder, Report};

use crate::exit;

/// A program that is part of the command. It takes one file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum BuiltIn {
    /// A task list.
    Tasks,
    /// The flood solver.
    Flood,
}

impl BuiltIn {
    /// The one that a user's word names, if any.
    pub fn named(word: &OsStr) -> Option<Self> {
        Self::from_str(word.to_str()?, false).ok()
    }

    /// That word.
    pub fn name(self) -> String {
        self.to_possible_value().expect("none is skipped").get_name().into()
    }
}

/// Tells the output folder that its run has failed with this exit code. A built-in program makes some checks of its input
/// only on the nodes, and what those refuse must cost the folder no more than any other refusal.
pub fn report_failure(folder: &Folder, report: &Report, code: u8) -> ledgerline_results::Result<()> {
    let is_built_in = folder.start().provenance.command.first().is_some_and(|it| BuiltIn::named(it.as_ref()).is_some());
    if is_built_in && code == exit::BAD_INPUT { folder.refuse(report) } else { folder.fail(report) }
}

/// The file or folder that an input of a report stands for. A set's name has only its first file, whose folder must do.
pub fn place_of_input(name: &str) -> &Path {
    let set = name.strip_suffix(" more").and_then(|rest| rest.rsplit_once(" and "));
    let first = set.filter(|(_, count)| count.parse::<usize>().is_ok()).map(|(first, _)| Path::new(first));
    first.and_then(Path::parent).unwrap_or(name.as_ref())
}
