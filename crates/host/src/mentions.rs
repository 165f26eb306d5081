//! Which environment variables a program's files mention, so that `submit` can ask whether to send them.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use ledgerline_files::about;
use memchr::memmem;

use crate::is_python;

/// The files of a program that hold its code.
#[derive(Default)]
pub struct Code {
    python: Vec<Vec<u8>>,
    scripts: Vec<Vec<u8>>,
    compiled: Vec<Vec<u8>>,
}

impl Code {
    /// Reads the Python files, `#!` scripts and executables among `files`.
    pub fn of(files: impl IntoIterator<Item = impl AsRef<Path>>) -> io::Result<Self> {
        Self::read(files, |path| std::fs::read(path))
    }

    /// Like [`Code::of`], without the executables.
    pub fn source_of(files: impl IntoIterator<Item = impl AsRef<Path>>) -> io::Result<Self> {
        Self::read(files, |_| Ok(Vec::new()))
    }

    fn read(
        files: impl IntoIterator<Item = impl AsRef<Path>>,
        read_executable: fn(&Path) -> io::Result<Vec<u8>>,
    ) -> io::Result<Self> {
        let mut code = Self::default();
        let mut add = |path: &Path| -> io::Result<()> {
            let (mut file, mut bytes) = (File::open(path)?, Vec::new());
            (&mut file).take(4).read_to_end(&mut bytes)?;
            let kind = match &bytes[..] {
                _ if is_python(path) => &mut code.python,
                [b'#', b'!', ..] => &mut code.scripts,
                b"\x7fELF" => return read_executable(path).map(|bytes| code.compiled.push(bytes)),
                _ => return Ok(()),
            };
            file.read_to_end(&mut bytes).map(|_| kind.push(bytes))
        };
        files.into_iter().try_for_each(|path| add(path.as_ref()).map_err(about(path.as_ref())))?;
        Ok(code)
    }

    /// Whether `name` is a word in a script, or in Python a whole string or a word after `$`.
    pub fn source_mentions(&self, name: &str) -> bool {
        let is_in_python = |before: &[u8], after: &[u8]| {
            matches!((before, after), ([.., b'"'], [b'"', ..]) | ([.., b'\''], [b'\'', ..]))
                || matches!(before, [.., b'$'] | [.., b'$', b'{'])
        };
        self.python.iter().any(|text| words(text, name).any(|(before, after)| is_in_python(before, after)))
            || self.scripts.iter().any(|text| words(text, name).next().is_some())
    }

    /// Whether an executable has the bytes of `name`. Its strings have no ends, so this may be by chance. Only an
    /// underscore after it is taken to show a longer name: every executable has `SHARED_VTABLE`, for one.
    pub fn executable_holds(&self, name: &str) -> bool {
        let holds = |bytes: &[u8]| memmem::find_iter(bytes, name).any(|at| bytes.get(at + name.len()) != Some(&b'_'));
        self.compiled.iter().map(Vec::as_slice).any(holds)
    }
}

/// What precedes and follows each place where `word` is no part of a longer one.
fn words<'a>(text: &'a [u8], word: &'a str) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
    let joins = |byte: Option<&u8>| byte.is_some_and(|&byte| byte.is_ascii_alphanumeric() || byte == b'_');
    let places = memmem::find_iter(text, word).map(|at| (&text[..at], &text[at + word.len()..]));
    places.filter(move |(before, after)| !joins(before.last()) && !joins(after.first()))
}

/// The names of this process's variables, but for the shell's `_`, which is no setting.
pub fn set_variables() -> impl Iterator<Item = String> {
    std::env::vars_os().filter_map(|(name, _)| name.into_string().ok()).filter(|name| name != "_")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mention_is_a_whole_name_where_its_language_could_ask_for_it() {
        let python = br#"OUT = environ["A"], getenv('B'), expandvars("$C/${D}"), "E F", "GG", "$HH""#.to_vec();
        let code =
            Code { python: vec![python], scripts: vec![b"#!/bin/sh\necho ${I:-1} $J_K".into()], ..Code::default() };
        let names = ["OUT", "A", "B", "C", "D", "E", "F", "G", "H", "I", "J", "K", "J_K"];
        let found = Vec::from_iter(names.into_iter().filter(|name| code.source_mentions(name)));
        assert_eq!(found, ["A", "B", "C", "D", "I", "J_K"]);
    }

    #[test]
    fn an_executable_holds_names_that_are_packed_end_to_end() {
        let code = Code { compiled: vec![b"RATESEEDbad MY_DT\0PROJECT_INHERIT".into()], ..Code::default() };
        assert!(["RATE", "SEED", "DT"].iter().all(|name| code.executable_holds(name)));
        assert!(!code.executable_holds("PROJECT"));
    }
}
