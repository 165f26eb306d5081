//! Fetching only some of a run's files.

use std::io::{Read, Write};
use std::path::Path;

use glob::{MatchOptions, Pattern};

use crate::error::At;
use crate::names::TRACE_SHARES;
use crate::part::{Output, PIECE_BYTES_MAX, PartEntry, PartReader};
use crate::{Checksum, Error, Query, READS_FILE, REPORT_FILE, Result, TILES_FILE, TRACE_FILE};

/// All patterns travel in one small request.
const QUERY_BYTES_MAX: usize = 4000;
/// The most files that an error lists.
const LISTED: usize = 20;

/// A choice of files, by patterns as a shell has them. A pattern that matches a folder takes all that is in it.
#[derive(Clone, Debug)]
pub struct Only(Vec<Pattern>);

impl Only {
    /// The files that match any of `patterns`.
    pub fn new<'a>(patterns: impl IntoIterator<Item = &'a str>) -> Result<Self> {
        let mut bytes = 0;
        let parse = |text: &str| {
            let refusal = |why| Error::Name { name: text.into(), what: "a pattern", why };
            bytes += text.len() + 1;
            if bytes > QUERY_BYTES_MAX {
                return Err(refusal("all patterns together may have 4,000 bytes"));
            } else if text.contains(char::is_control) {
                return Err(refusal("it has a control character"));
            }
            Pattern::new(text.trim_start_matches("./").trim_end_matches('/')).map_err(|error| refusal(error.msg))
        };
        patterns.into_iter().map(parse).collect::<Result<_>>().map(Self)
    }

    /// What to ask a part's holder.
    pub fn query(&self) -> Vec<u8> {
        Query::Files(self.0.iter().map(Pattern::to_string).collect()).encode()
    }

    /// Copies a part. For a piece of any file that is not chosen, the copy has only the checksum.
    pub fn excerpt(&self, part: impl Read, to: impl Write) -> Result<()> {
        let path = Path::new("a part of the results");
        let mut reader = PartReader::new(path, part)?;
        let (mut output, mut unflushed) = (Output::begin(to).at(path)?, 0);
        loop {
            match reader.next()? {
                PartEntry::Piece { file, span, staged: false } => {
                    let bytes = reader.payload(&file, span)?;
                    unflushed += bytes.len();
                    if self.takes(crate::file_of(&file)) {
                        output.append(path, PartEntry::Piece { file, span, staged: false }, bytes)?;
                    } else {
                        output.append(
                            path,
                            PartEntry::Omitted { file, span, crc32: Checksum::of(bytes).crc32 },
                            &[],
                        )?;
                    }
                }
                PartEntry::End => return output.append(path, PartEntry::End, &[]),
                entry => output.append(path, entry, &[])?,
            }
            if unflushed >= PIECE_BYTES_MAX {
                unflushed = 0;
                output.file.flush().at(path)?;
            }
        }
    }

    /// `verify` needs the log of reads, so that is always taken.
    fn takes(&self, file: &str) -> bool {
        file == READS_FILE || self.0.iter().any(|pattern| matches(pattern, file))
    }

    /// Refuses a pattern that matches none of a run's files, since it is likely to be mistyped.
    pub fn check_against(&self, files: &[String]) -> Result<()> {
        let all = || files.iter().map(String::as_str).chain([REPORT_FILE, TILES_FILE]);
        let Some(idle) = self.0.iter().find(|pattern| !all().any(|file| matches(pattern, file))) else { return Ok(()) };
        let more = if all().count() > LISTED { ", and more" } else { "" };
        let files = Vec::from_iter(all().take(LISTED)).join(", ") + more;
        Err(Error::Unmatched { pattern: idle.to_string(), files })
    }
}

fn matches(pattern: &Pattern, file: &str) -> bool {
    let file = if Path::new(file).starts_with(TRACE_SHARES) { TRACE_FILE } else { file };
    let options = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
    let folders = file.match_indices('/').map(|(slash, _)| &file[..slash]);
    folders.chain([file]).any(|name| pattern.matches_with(name, options))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_are_a_shells_and_a_folder_takes_what_is_in_it() {
        let files = ["depth.tif", "wet/depth.tif", "wet/state/a.bin", "wetter.csv", "trace.shares/3", READS_FILE];
        for (pattern, right) in [
            ("*.tif", &[0, 5][..]),
            ("**/depth.tif", &[0, 1, 5]),
            ("./wet/", &[1, 2, 5]),
            ("*/state", &[2, 5]),
            ("trace.json", &[4, 5]),
        ] {
            let only = Only::new([pattern, "other"]).unwrap();
            assert_eq!(Vec::from_iter((0..6).filter(|&at| only.takes(files[at]))), right, "{pattern}");
        }
        for bad in ["a[", "a\nb", &"a".repeat(QUERY_BYTES_MAX)] {
            assert!(Only::new([bad]).is_err());
        }
    }
}
