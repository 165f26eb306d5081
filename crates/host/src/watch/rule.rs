//! What a use of a path makes of it. The first use decides what the path is to the run.

use super::calls::Act;
use super::notes::{Bytes, Note};
use super::sightings::Found;

/// A call, with what was at its path just before it.
pub(super) struct Step<'a> {
    pub act: Act,
    /// Whether it makes the file, if that is absent.
    pub makes: bool,
    pub found: Option<&'a Found>,
}

impl Step<'_> {
    /// The path's note after this step, if it may be a new one.
    ///
    /// `in_own_folder` says whether the program has made a folder above it, and `again` gives the bytes that the program
    /// has read before with their new times, if the file that is found still has them.
    pub fn after(
        &self,
        old: Option<&Note>,
        in_own_folder: impl Fn() -> bool,
        again: impl Fn(Bytes, &Bytes) -> Option<Bytes>,
    ) -> Option<Note> {
        let Self { act, makes, found } = *self;
        let file = if let Some(Found::File(bytes)) = found { Some(bytes) } else { None };
        let is_opened = matches!(act, Act::Read | Act::Update);
        let is_written = if found.is_some() { matches!(act, Act::Write | Act::Append) } else { makes };
        let is_anothers =
            || matches!(old, None | Some(Note::Present | Note::Measured(_) | Note::Appended)) && !in_own_folder();
        Some(match (old, file) {
            (Some(Note::Input(bytes) | Note::Own(Some(bytes))), Some(file))
                if act == Act::Read && bytes.is_untouched(file) =>
            {
                return None;
            }
            (Some(Note::Input(bytes)), Some(file)) if is_opened && !bytes.is_untouched(file) => {
                again(*bytes, file).map_or(Note::Mixed, Note::Input)
            }
            (Some(Note::Input(_) | Note::Mixed), _) => return None,
            (_, Some(_)) if act == Act::Append && is_anothers() => Note::Appended,
            _ if is_written => Note::Own(None),
            (Some(Note::MovedAway), _) => return None,
            _ if act == Act::MoveAway && found.is_some() && (is_anothers() || matches!(old, Some(Note::Link(_)))) => {
                Note::MovedAway
            }
            _ if matches!(act, Act::Remove | Act::MoveAway) && found.is_some() => Note::Removed,
            (Some(Note::Own(_) | Note::Removed), Some(file)) if is_opened => {
                Note::Own((act == Act::Read).then_some(*file))
            }
            (None, Some(file)) if in_own_folder() => Note::Own((act == Act::Read).then_some(*file)),
            (None | Some(Note::Present | Note::Measured(_) | Note::Appended), Some(file)) if is_opened => {
                Note::Input(*file)
            }
            (None | Some(Note::Present), Some(file)) if act == Act::Measure => Note::Measured(file.date),
            (Some(_), _) => return None,
            (None, _) if found.is_none() => Note::Absent,
            (None, _) if in_own_folder() => Note::Own(None),
            (None, _) if let Some(Found::Link(target)) = found => Note::Link(target.clone()),
            (None, _) => Note::Present,
        })
    }
}
