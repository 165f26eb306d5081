//! Text for people: counts, and other users' words made harmless.

use indicatif::HumanCount;

/// A number and its noun: `1 task`, `1,000 tasks`.
pub fn count(number: u64, noun: &str) -> String {
    match (number, noun.strip_suffix('y')) {
        (1, _) => format!("1 {noun}"),
        (_, Some(stem)) => format!("{} {stem}ies", HumanCount(number)),
        (_, None) => format!("{} {noun}s", HumanCount(number)),
    }
}

/// Escapes control characters, so that another user's text can't steer the reader's terminal or forge a line.
pub fn printable(text: &str) -> String {
    let mut safe = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() && character != '\t' {
            safe.extend(character.escape_default());
        } else {
            safe.push(character);
        }
    }
    safe
}

/// Like [`printable`], but keeps line ends.
pub fn printable_lines(text: &str) -> String {
    text.lines().map(printable).collect::<Vec<_>>().join("\n")
}

/// Like [`printable_lines`], but indents all lines after the first, so that none passes for a new entry of a log.
pub fn printable_entry(text: &str) -> String {
    printable_lines(text).replace('\n', "\n    ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_characters_are_shown_and_other_text_is_kept() {
        assert_eq!(printable("Ærø \"1\"\ta\\b"), "Ærø \"1\"\ta\\b");
        assert_eq!(printable("a\x1b[2J\r\n\u{9b}"), r"a\u{1b}[2J\r\n\u{9b}");
        assert_eq!(printable_entry("ended:\na\x1b\nb"), "ended:\n    a\\u{1b}\n    b");
    }
}
