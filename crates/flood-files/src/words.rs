//! Text as plain words, so that case and punctuation make no difference to what it says.

/// Whether a word is in a list, whose words are parted by spaces.
pub fn is_among(word: &str, list: &str) -> bool {
    list.split(' ').any(|known| known == word)
}

/// Signs and spellings that mean something, though they are no plain words.
const SPELT_OUT: [(&str, &str); 15] = [
    ("³", "3"),
    ("²", "2"),
    ("¹", "1"),
    ("a.s.l", " asl"),
    ("a.o.d", " aod"),
    ("/", " per "),
    ("%", " percent "),
    ("(in)", " inch "),
    ("(\")", " inch "),
    ("[\"]", " inch "),
    ("('')", " inch "),
    ("(')", " ft "),
    ("[']", " ft "),
    ("**", "^"),
    ("×", "*"),
];

/// The marks for feet and for inches, as they are typed, and as programs curl them.
pub const FOOT_MARKS: [char; 5] = ['\'', '′', '’', '‘', '´'];
/// What people write for inches.
pub const INCH_MARKS: [char; 4] = ['"', '″', '”', '“'];

/// Runs of letters and digits, in lower case. A number keeps its decimal mark, as a point, and a star before it is `x`.
pub fn words(text: &str) -> Vec<String> {
    // A superscript 3 from a Windows code page has become the replacement character.
    let mut text = text.to_lowercase().replace(char::REPLACEMENT_CHARACTER, "³");
    if !text.is_ascii() {
        text = text.replace(FOOT_MARKS, "'").replace(INCH_MARKS, "\"");
        let powers = (1..).zip("¹²³⁴⁵⁶⁷⁸⁹".chars());
        text = powers.fold(text, |text, (power, sign)| text.replace(&format!("10{sign}"), &format!("1e{power} ")));
    }
    let text = SPELT_OUT
        .iter()
        .fold(text, |text, (sign, word)| if text.contains(sign) { text.replace(sign, word) } else { text });
    let is_digit = |c: char| c.is_ascii_digit();
    let mut plain = String::new();
    for (at, c) in text.char_indices() {
        match c {
            '.' | ',' if plain.ends_with(is_digit) && text[at + 1..].starts_with(is_digit) => plain.push('.'),
            '*' if text[at + 1..].trim_start().starts_with(is_digit) => plain += " x ",
            _ => plain.push(if c.is_alphanumeric() { c } else { ' ' }),
        }
    }
    plain.split_whitespace().map(str::to_owned).collect()
}
