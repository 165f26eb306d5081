//! Text files as strings whose lines end in `\n`.

use std::path::Path;

use crate::files::Bytes;
use crate::{Error, Result};

/// Every node reads these files whole. A series of a million points fits.
const BYTES_MAX: u64 = 32 << 20;

/// For files in which only numbers and ASCII words matter: a byte that is not UTF-8 becomes U+FFFD.
pub fn read_lossy(path: &Path) -> Result<String> {
    Ok(lossy(&bytes(path)?))
}

/// For files with names, where different bytes must stay different letters. One that is not Unicode is taken for
/// Windows-1252, which has a letter for every byte. Returns whether it was.
pub fn read_names(path: &Path) -> Result<(String, bool)> {
    let bytes = bytes(path)?;
    Ok(match encoding_rs::UTF_8.decode(&bytes) {
        (_, encoding, true) if encoding == encoding_rs::UTF_8 => {
            let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
            (with_plain_lines(&encoding_rs::WINDOWS_1252.decode_without_bom_handling(bytes).0), true)
        }
        (text, ..) => (with_plain_lines(&text), false),
    })
}

fn bytes(path: &Path) -> Result<Vec<u8>> {
    let file = Bytes::open(path)?;
    if file.len() > BYTES_MAX {
        let limit = BYTES_MAX >> 20;
        return Err(Error::in_file(path, format_args!("it is over {limit} MiB, the limit for any text but a grid")));
    }
    file.start(usize::MAX).map_err(|error| Error::unreadable(path, error))
}

/// As [`read_lossy`], for bytes that have been read.
pub fn lossy(bytes: &[u8]) -> String {
    with_plain_lines(&encoding_rs::UTF_8.decode(bytes).0)
}

fn with_plain_lines(text: &str) -> String {
    text.replace("\r\n", "\n").replace('\r', "\n")
}
