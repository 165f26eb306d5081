//! Why results could not be written or read.

use std::io;
use std::path::{Path, PathBuf};

/// The result of this crate's functions.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why results could not be written or read.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A pattern of [`Only`](crate::Only) chooses nothing.
    #[error("{pattern:?} matches none of the run's files: {files}")]
    Unmatched {
        /// The pattern.
        pattern: String,
        /// The first of the files.
        files: String,
    },
    /// The file system refused.
    #[error("{}: {cause}", path.display())]
    Io {
        /// The file or folder.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// A file is cut short, fails its checksum or is of another format. Another copy of it may be whole.
    #[error("{} is damaged: {why}", path.display())]
    Damaged {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        why: String,
    },
    /// Another run holds the output folder.
    #[error("another run is writing its results to {}: wait for it, or choose another folder", .0.display())]
    Busy(PathBuf),
    /// The run would move or delete one of its own inputs.
    #[error("{} is an input, and this run would move or delete it: copy it out of the results folder", .0.display())]
    Displaced(PathBuf),
    /// An input is not what it was when the run began.
    #[error("{0}")]
    Changed(String),
    /// The program chose a name that it may not use.
    #[error("{name:?} can't name {what}: {why}")]
    Name {
        /// The name.
        name: String,
        /// What it was to name.
        what: &'static str,
        /// The rule that it breaks.
        why: &'static str,
    },
    /// No early part that could be read has some of these files' bytes.
    #[error("{0} was exported while the run went on, and some of it is lost")]
    Lost(String),
    /// The parts are whole, but don't add up to one result.
    #[error("the results don't fit together: {0}")]
    Misfit(String),
}

impl Error {
    pub(crate) fn written_twice(file: &str, byte: u64) -> Self {
        let file = crate::file_of(file);
        Self::Misfit(format!(
            "the program writes byte {byte} of {file} twice. Give each export its own range of the file"
        ))
    }

    /// Whether it says that this file can't be read, or is damaged.
    pub fn is_about(&self, file: &Path) -> bool {
        matches!(self, Self::Io { path, .. } | Self::Damaged { path, .. } if path == file)
    }

    pub(crate) fn damaged(path: &Path, why: impl ToString) -> Self {
        Self::Damaged { path: path.into(), why: why.to_string() }
    }
}

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        let kind = match &error {
            Error::Io { cause, .. } => cause.kind(),
            Error::Busy(_) => io::ErrorKind::ResourceBusy,
            Error::Name { .. } | Error::Unmatched { .. } | Error::Displaced(_) => io::ErrorKind::InvalidInput,
            Error::Damaged { .. } | Error::Lost(_) | Error::Misfit(_) | Error::Changed(_) => io::ErrorKind::InvalidData,
        };
        Self::new(kind, error)
    }
}

/// Adds the path to an I/O error.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T> {
        self.map_err(|cause| Error::Io { path: path.into(), cause })
    }
}
