//! Which of the early pieces belong to the results.
//!
//! A run that is resumed may walk another list than before, beyond its last save. The early parts of both tries are kept,
//! and one part may have pieces that a save includes beside pieces that the new list never makes. So an early part names a
//! file by a *label*: its name and its *origin*, which is a hash of the list up to the file's first piece. Node 0's final
//! part lists the labels of the list that has completed, and **only those count**.
//!
//! A plain name is its own label. Final parts have those, and so have the early parts of runs that began before 0.8.

use std::borrow::Cow;

use ledgerline_core::Digest;

/// No name has it, and it sorts before all else.
pub(crate) const SEPARATOR: char = '\0';

/// The label of an early `file` with this origin.
pub fn label(file: &str, origin: u64) -> String {
    format!("{file}{SEPARATOR}{origin:016x}")
}

/// The name of the file that has this label.
pub fn file_of(label: &str) -> &str {
    label.split_once(SEPARATOR).map_or(label, |(file, _)| file)
}

/// Whether pieces with this label count only if the final part lists it.
pub(crate) fn has_origin(label: &str) -> bool {
    label.contains(SEPARATOR)
}

/// Where a label's pieces lie in the staging folder, until they are known to count.
pub(crate) fn staged_name(label: &str) -> Cow<'_, str> {
    if has_origin(label) { format!(".ledgerline-early-{}", Digest::of(label.as_bytes())).into() } else { label.into() }
}

/// Before a run is complete, several tries may each have made a whole file of one name. It is ready only if they agree.
pub(crate) fn agreed<T>(mut whole: impl Iterator<Item = T>, is_same: impl Fn(&T, &T) -> bool) -> Option<T> {
    whole.next().filter(|first| whole.all(|other| is_same(first, &other)))
}
