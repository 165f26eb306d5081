//! The one kind of error here: something is wrong with a file that the user gave.

use std::fmt::{self, Display, Formatter};
use std::path::Path;

/// What is wrong with an input, where, and what to do about it.
///
/// It is no `std::error::Error`, so that `?` can turn it into [`ledgerline::bad_input`] wherever a file is read.
#[derive(Debug, Clone)]
pub struct Error(String);

impl Display for Error {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl From<Error> for ledgerline::Error {
    fn from(error: Error) -> Self {
        ledgerline::bad_input(error)
    }
}

/// A value, or what is wrong with the input.
pub type Result<T, E = Error> = std::result::Result<T, E>;

impl Error {
    /// A fault of a whole file.
    pub fn in_file(path: &Path, what: impl Display) -> Error {
        Error(format!("{}: {what}", ledgerline_files::shown(path)))
    }

    /// What a [`Job`](crate::Job) has found, which names its file already.
    pub fn of_job(error: impl Display) -> Error {
        Error(error.to_string())
    }

    /// The same, with the `rest` of its sentence.
    pub fn and(self, rest: impl Display) -> Error {
        Error(format!("{} {rest}", self.0))
    }

    /// The same, in a member of an ensemble.
    pub fn in_member(self, name: &str) -> Error {
        Error(format!("{} (in member {name:?})", self.0))
    }

    /// A file that can't be read.
    pub fn unreadable(path: &Path, error: std::io::Error) -> Error {
        Error::in_file(path, format_args!("can't read it: {error}"))
    }

    /// A fault on one line of a file.
    pub fn on_line(path: &Path, line: usize, what: impl Display) -> Error {
        Error::in_file(path, format_args!("line {line}: {what}"))
    }
}
