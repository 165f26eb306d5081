//! Why a list can't be used.

use std::io;
use std::path::PathBuf;

/// Why a list can't be used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The list breaks a rule.
    #[error("{}: line {line}: {why}", path.display())]
    Refused {
        /// The list.
        path: PathBuf,
        /// The first line that breaks one, from 1.
        line: usize,
        /// What is wrong with it.
        why: String,
    },
    /// The list, or its compiled form, can't be read.
    #[error("{}: {cause}", path.display())]
    Unreadable {
        /// The file.
        path: PathBuf,
        /// Why.
        cause: io::Error,
    },
    /// The compiled form can't be written. Unlike the others, this is no fault of the input.
    #[error("can't write the compiled list to {}: {cause}", path.display())]
    Unwritable {
        /// The file.
        path: PathBuf,
        /// Why.
        cause: io::Error,
    },
}
