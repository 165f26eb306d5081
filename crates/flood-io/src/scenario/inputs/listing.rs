//! The files that a path, a folder or a pattern names.

use std::path::{Path, PathBuf};

use glob::Pattern;
use toml::{Spanned, Value};

use super::super::document::beside;
use super::Inputs;
use crate::{Error, Result, files};

/// How deep a folder is searched. Links may make a loop.
const DEPTH_MAX: usize = 8;
/// The endings of the files that lie beside rasters.
const SIDECARS: [&str; 11] = ["prj", "tfw", "tifw", "tiffw", "wld", "xml", "aux", "msk", "ovr", "rrd", "vrt"];

/// What a key's files are.
pub(in crate::scenario) struct Kind {
    /// The endings of those that are taken from a folder.
    pub endings: &'static [&'static str],
    /// Whether a folder is itself such a file, as a Zarr store is.
    pub is_whole: fn(&Path) -> bool,
}

pub(in crate::scenario) fn has_ending(path: &Path, endings: &[&str]) -> bool {
    path.extension().is_some_and(|ending| endings.iter().any(|known| ending.eq_ignore_ascii_case(known)))
}

pub(in crate::scenario) fn is_a_pattern(text: &str) -> bool {
    text.contains(['*', '?', '['])
}

impl Inputs<'_> {
    /// The files of each entry of `files`, which is a text or a list of texts. Those of one entry are in the order of their paths.
    pub fn listed(&self, at: &Spanned<Value>, key: &str, files: &Value, kind: &Kind) -> Result<Vec<Vec<PathBuf>>> {
        let entries =
            files.as_array().filter(|list| !list.is_empty()).map_or(std::slice::from_ref(files), Vec::as_slice);
        let list = |entry: &Value| match entry.as_str() {
            Some(written) => self.named_by(at, key, written, kind),
            None => Err(self.document.error(at, format_args!("`{key}` has {entry}, which is no path in quotes"))),
        };
        entries.iter().map(list).collect()
    }

    fn named_by(&self, at: &Spanned<Value>, key: &str, written: &str, kind: &Kind) -> Result<Vec<PathBuf>> {
        let refuse = |what: String| self.document.error(at, format_args!("`{key}`: {what}"));
        let (path, mut found) = (beside(self.document.path(), written), Vec::new());
        let shown = ledgerline_files::shown(&path);
        if files::is_file(&path) || (kind.is_whole)(&path) {
            return Ok(vec![path]);
        }
        if files::is_folder(&path) {
            find(&path, &[None, Some(Pattern::new("*").expect("it is a pattern"))], kind, 0, &mut found)?;
            found.retain(|path| has_ending(path, kind.endings));
            if found.is_empty() {
                let endings = kind.endings.join(", .");
                return Err(refuse(format!(
                    "the folder {shown:?} has no file that ends in .{endings}. Name its files by a pattern, as in \"{written}/*.dat\""
                )));
            }
        } else if is_a_pattern(written) {
            let written = written.replace('\\', "/");
            let plain = written.split_inclusive('/').take_while(|part| !is_a_pattern(part)).map(str::len).sum();
            let part = |part: &str| (part != "**").then(|| Pattern::new(part)).transpose();
            let parts =
                written[plain..].split('/').filter(|part| !part.is_empty()).map(part).collect::<Result<Vec<_>, _>>();
            let parts =
                parts.map_err(|error| refuse(format!("{written:?} is no file and no pattern: {}", error.msg)))?;
            find(&beside(self.document.path(), &written[..plain]), &parts, kind, 0, &mut found)?;
            if !has_ending(&path, &SIDECARS) {
                found.retain(|path| !has_ending(path, &SIDECARS));
            }
            if found.is_empty() {
                return Err(refuse(format!(
                    "no file matches {shown:?}. Patterns are relative to the scenario file, and upper and lower case differ"
                )));
            }
        } else {
            found.push(self.document.file(at, key, written)?);
        }
        found.sort();
        found.dedup();
        Ok(found)
    }
}

/// Adds the files below a folder that match some parts of a pattern. `None` stands for any number of folders.
fn find(folder: &Path, parts: &[Option<Pattern>], kind: &Kind, depth: usize, found: &mut Vec<PathBuf>) -> Result<()> {
    let Some((part, rest)) = parts.split_first() else { return Ok(()) };
    if depth > DEPTH_MAX {
        return Err(Error::in_file(
            folder,
            format_args!("it is over {DEPTH_MAX} folders deep. Name the files by a pattern"),
        ));
    }
    if part.is_none() {
        find(folder, rest, kind, depth, found)?;
    }
    for (name, is_folder) in files::list(folder)? {
        let (text, path) = (name.to_string_lossy(), folder.join(&name));
        // A Mac puts a hidden twin beside each file that it copies.
        if text.starts_with('.') || part.as_ref().is_some_and(|part| !part.matches(&text)) {
            continue;
        }
        // Any folder of tiles may have been behind it.
        if !is_folder && (part.is_none() || !rest.is_empty()) && files::is_link(&path) && !files::is_file(&path) {
            return Err(Error::in_file(&path, "this link leads nowhere. Bring its target back, or delete it"));
        }
        match (is_folder && !(kind.is_whole)(&path), part) {
            (true, None) => find(&path, parts, kind, depth + 1, found)?,
            (true, Some(_)) => find(&path, rest, kind, depth + 1, found)?,
            (false, Some(_)) if rest.is_empty() => found.push(path),
            (false, _) => {}
        }
    }
    Ok(())
}
