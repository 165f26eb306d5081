//! How a part stores [labels](crate::origins), so that the command of 0.7 can still read it.
//!
//! Entries have plain names. A *heading* gives the origin of those that follow it. It is stored as a release that begins with
//! the labels' separator, since 0.7 heeds only a part's last release. So a part with headings ends with its true one.

use crate::origins::{SEPARATOR, file_of};
use crate::part::PartEntry;

/// Ends the heading of the files that the final part lists.
const LISTED: char = '!';

/// The heading in force, once there is one: the separator, any origin, and [`LISTED`] if that holds.
#[derive(Default)]
pub(crate) struct Heading(Option<String>);

fn label_in(entry: &mut PartEntry) -> Option<&mut String> {
    match entry {
        PartEntry::Piece { file, .. } | PartEntry::Whole { file, .. } | PartEntry::Omitted { file, .. } => Some(file),
        _ => None,
    }
}

impl Heading {
    pub fn has_been_used(&self) -> bool {
        self.0.is_some()
    }

    /// What to store for an entry: a new heading if it needs one, and then itself with a plain name.
    pub fn store(&mut self, entry: PartEntry) -> (Option<PartEntry>, PartEntry) {
        let (mut entry, mark) = match entry {
            PartEntry::Listed(file, bytes) => (PartEntry::Whole { file, bytes }, Some(LISTED)),
            other => (other, None),
        };
        let Some(label) = label_in(&mut entry) else { return (None, entry) };
        let mut heading = label.split_off(file_of(label).len());
        if heading.is_empty() && self.0.is_some() {
            heading.push(SEPARATOR);
        }
        heading.extend(mark);
        let is_new = heading != self.0.as_deref().unwrap_or_default();
        (is_new.then(|| PartEntry::Release(self.0.insert(heading).clone())), entry)
    }

    /// Undoes [`Heading::store`]. A heading gives nothing.
    pub fn read(&mut self, mut stored: PartEntry) -> Option<PartEntry> {
        if let PartEntry::Release(heading) = &mut stored
            && heading.starts_with(SEPARATOR)
        {
            self.0 = Some(std::mem::take(heading));
            return None;
        }
        let heading = self.0.as_deref().filter(|it| it.len() > SEPARATOR.len_utf8()).unwrap_or_default();
        label_in(&mut stored).into_iter().for_each(|label| label.push_str(heading.trim_end_matches(LISTED)));
        Some(match stored {
            PartEntry::Whole { file, bytes } if heading.ends_with(LISTED) => PartEntry::Listed(file, bytes),
            other => other,
        })
    }
}
