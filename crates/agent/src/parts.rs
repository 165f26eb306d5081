//! Taking a node's part of the results into the machine's store.

use std::io;

use ledgerline_blobs::{Offer, Store};
use ledgerline_host::disk::blocking;
use ledgerline_registry::Contents;
use ledgerline_registry::session::Answer;

/// Syncs and checks a part. The answer has up to `room` bytes of its tiles' names.
pub async fn adopt(store: &Store, offer: Offer, mut room: usize) -> io::Result<Answer> {
    let blob = offer.keep().await?;
    // The held copy is what is checked, since the hash vouches for those bytes from here on.
    let held = store.path(blob);
    blocking(move || {
        let mut contents = Contents::default();
        let notes = ledgerline_results::check_part(&held, |name| {
            room = room.saturating_sub(name.len() + 1);
            contents.tiles += 1;
            contents.names.extend((room > 0).then_some(name));
        })?;
        Ok(Answer::Adopted(blob, Contents { notes: first_of(notes, Contents::NOTE_BYTES), ..contents }))
    })
    .await
}

/// The `notes` that fit in `room` bytes, and then how many more there are.
fn first_of(mut notes: Vec<String>, mut room: usize) -> Vec<String> {
    let count = notes.len();
    notes.retain(|note| {
        room = room.saturating_sub(note.len() + 1);
        room > 0
    });
    if notes.len() < count {
        notes.push(format!("{} more notes are in report.json, which `ledgerline fetch` gets", count - notes.len()));
    }
    notes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notes_that_do_not_fit_are_counted() {
        let notes = || Vec::from(["north", "south", "sea"].map(String::from));
        assert_eq!(first_of(notes(), 100), notes());
        assert_eq!(first_of(notes(), 10), ["north", "2 more notes are in report.json, which `ledgerline fetch` gets"]);
    }
}
