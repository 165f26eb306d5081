//! Bounding what a program says of its failure. Every voter keeps that, and every `ps` shows it.

use ledgerline_core::control::Report;
use ledgerline_host::Event;

/// So many bytes are kept of a text's start, and as many of its end, where a traceback has its cause.
const KEPT: usize = 8 << 10;

pub fn abridged(mut event: Event) -> Event {
    if let Event::Exited { crash: Some(text), .. }
    | Event::Report(
        _,
        Report::Panicked { error: text, .. }
        | Report::Failed { error: text, .. }
        | Report::Broken(text)
        | Report::NotDeterministic(text),
    ) = &mut event
        && text.len() > 2 * KEPT
    {
        let (start, end) = (text.floor_char_boundary(KEPT), text.ceil_char_boundary(text.len() - KEPT));
        *text = format!("{} … {} bytes are left out … {}", &text[..start], end - start, &text[end..]);
    }
    event
}
