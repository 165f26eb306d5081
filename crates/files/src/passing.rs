//! The entries that Python and Ledgerline make in a user's folders unasked. They are no part of an input.

use std::ffi::OsStr;
use std::fs;
use std::path::Path;

/// Python makes this beside any module that it imports.
const PYTHON_CACHE: &str = "__pycache__";
/// In the user's state folder, this has what clusters have confirmed.
pub const WITNESS_FOLDER: &str = "ledgerline";
/// How the names of those files begin.
pub const WITNESS_PREFIX: &str = "confirmed-";
/// A Slurm job keeps copies of results in `.ledgerline-JOB-spare`, with a further number if that is taken.
pub const SPARE: &str = "spare";

pub(crate) fn is_passing(folder: &Path, name: &OsStr) -> bool {
    let are_digits = |word: &str| !word.is_empty() && word.bytes().all(|it| it.is_ascii_digit());
    let name = name.to_str().unwrap_or_default();
    let is_a_witness = |hash: &str| hash.bytes().all(|it| it.is_ascii_hexdigit()) && folder.ends_with(WITNESS_FOLDER);
    let is_spare = |rest: &str| match Vec::from_iter(rest.split('-'))[..] {
        [job, SPARE] => are_digits(job),
        [job, SPARE, count] => are_digits(job) && are_digits(count),
        _ => false,
    };
    name == PYTHON_CACHE
        || name.strip_prefix(WITNESS_PREFIX).is_some_and(is_a_witness)
        || name.strip_prefix(".ledgerline-").is_some_and(is_spare)
}

pub(crate) fn has_passing(folder: &Path) -> bool {
    fs::read_dir(folder).into_iter().flatten().flatten().any(|entry| is_passing(folder, &entry.file_name()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_our_own_names_pass() {
        let passes = |path: &&str| is_passing(Path::new(path).parent().unwrap(), Path::new(path).file_name().unwrap());
        let ours = ["a/__pycache__", "state/ledgerline/confirmed-0f", ".ledgerline-7-spare", ".ledgerline-7-spare-2"];
        assert!(ours.iter().all(passes));
        let users =
            ["cases/confirmed-0f", "ledgerline/confirmed-cases.csv", "ledgerline-7-results", ".ledgerline-my-spare"];
        assert!(!users.iter().any(passes));
    }
}
