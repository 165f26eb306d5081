//! Text files as strings whose lines end in `\n`.

use std::path::Path;

use crate::files::Bytes;
use crate::{Error, Result};

/// Every node reads these files whole. A series of a million points fits.
const BYTES_MAX: u64 = 32 << 20;

/// For files in which only numbers and ASCII words matter: a byte that is not UTF-8 becomes U+FFFD.
pub fn read_lossy(path: &Path) -> Result<String> {
    let file = Bytes::open(path)?;
    if file.len() > BYTES_MAX {
        let limit = BYTES_MAX >> 20;
        return Err(Error::in_file(path, format_args!("it is over {limit} MiB, the limit for any text but a grid")));
    }
    let bytes = file.start(usize::MAX).map_err(|error| Error::unreadable(path, error))?;
    Ok(lossy(&bytes))
}

/// The same for bytes that have been read.
pub fn lossy(bytes: &[u8]) -> String {
    let (text, _, _) = encoding_rs::UTF_8.decode(bytes);
    text.replace("\r\n", "\n").replace('\r', "\n")
}
