//! Wording that several messages share.

/// The first few of `items`.
pub(crate) fn some_of<T: ToString>(items: impl IntoIterator<Item = T>) -> String {
    const SHOWN: usize = 8;
    let mut items = items.into_iter();
    let shown: Vec<String> = items.by_ref().take(SHOWN).map(|item| item.to_string()).collect();
    match items.count() {
        0 => shown.join(", "),
        more => format!("{} and {more} more", shown.join(", ")),
    }
}

/// The start of a message about these tiles, if there are any.
pub(crate) fn out_of_reach(tiles: &[String]) -> String {
    if tiles.is_empty() { String::new() } else { format!("tiles {} are out of reach: ", some_of(tiles)) }
}

/// Bytes a second, as `2.5 MB/s`.
pub(crate) fn rate(bytes: f64) -> String {
    match bytes / 1e6 {
        ..0.1 => format!("{:.0} kB/s", bytes / 1e3),
        megabytes @ ..10.0 => format!("{megabytes:.1} MB/s"),
        megabytes => format!("{megabytes:.0} MB/s"),
    }
}
