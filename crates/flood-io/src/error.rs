//! The one kind of error here: something is wrong with a file that the user gave.

use std::fmt::Display;
use std::path::Path;

/// What is wrong with an input, where, and what to do about it.
#[derive(Debug, Clone, thiserror::Error)]
#[error("{0}")]
pub struct Error(String);

/// A value, or what is wrong with the input.
pub type Result<T, E = Error> = std::result::Result<T, E>;

impl Error {
    pub(crate) fn in_file(path: &Path, what: impl Display) -> Error {
        Error(format!("{}: {what}", path.display()))
    }

    pub(crate) fn unreadable(path: &Path, error: std::io::Error) -> Error {
        Error::in_file(path, format_args!("can't read it: {error}"))
    }

    /// A fault in a raster, with the GDAL command that makes a usable copy. The path is quoted for a shell.
    pub(crate) fn with_command(path: &Path, what: impl Display, command: impl Display) -> Error {
        // A relative path that starts with a dash would pass for an option.
        let path_text = if path.to_string_lossy().starts_with('-') { Path::new(".").join(path) } else { path.into() };
        let quoted = path_text.to_string_lossy().replace('\'', r"'\''");
        Error::in_file(path, format_args!("{what}. Make a usable copy with:\n  {command} '{quoted}' fixed.tif"))
    }

    pub(crate) fn on_line(path: &Path, line: usize, what: impl Display) -> Error {
        Error::in_file(path, format_args!("line {line}: {what}"))
    }
}
