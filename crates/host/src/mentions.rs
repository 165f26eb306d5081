//! Which environment variables a program's files mention, as they must for it to ask for them.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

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
        Self::read(files, true)
    }

    /// Like [`Code::of`], without the executables.
    pub fn source_of(files: impl IntoIterator<Item = impl AsRef<Path>>) -> io::Result<Self> {
        Self::read(files, false)
    }

    /// Like [`Code::of`], with the files that a `#!` script among them names, and may hand its arguments to.
    pub fn with_wrapped(files: &[PathBuf]) -> io::Result<Self> {
        let mut all = files.to_vec();
        for file in files {
            for script in Self::source_of([file])?.scripts.iter().map(|it| String::from_utf8_lossy(it)) {
                let words = script.split_whitespace().skip(1).map(|word| Path::new(word.trim_matches(['"', '\''])));
                let places =
                    words.flat_map(|word| [word.into(), file.with_file_name(word.file_name().unwrap_or_default())]);
                let hands_on = ["$@", "$*", "${@"].iter().any(|it| script.contains(it));
                all.extend(places.filter(|place: &PathBuf| hands_on && place.is_file() && File::open(place).is_ok()));
            }
        }
        Self::of(all)
    }

    fn read(files: impl IntoIterator<Item = impl AsRef<Path>>, compiled_too: bool) -> io::Result<Self> {
        let mut code = Self::default();
        let mut add = |path: &Path| -> io::Result<()> {
            let (mut file, mut bytes) = (File::open(path)?, Vec::new());
            (&mut file).take(4).read_to_end(&mut bytes)?;
            let kind = match &bytes[..] {
                _ if is_python(path) => &mut code.python,
                [b'#', b'!', ..] => &mut code.scripts,
                b"\x7fELF" if compiled_too => &mut code.compiled,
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

    /// Whether there is any sign that the program knows the option `--name`.
    pub fn may_take_option(&self, name: &str) -> bool {
        let in_source = |text: &Vec<u8>| String::from_utf8_lossy(text).replace('_', "-").contains(name);
        // A compiler may compare a short string as numbers of 4 or 8 bytes.
        let option = format!("--{name}");
        let signs = [name, &name.replace('-', "_"), &option[..if option.len() < 8 { 4 } else { 8 }]];
        let in_executable =
            |file: &Vec<u8>| signs.iter().any(|it| memmem::find(loaded_part(file), it.as_bytes()).is_some());
        // With a Python script, an executable is only its interpreter.
        self.python.iter().chain(&self.scripts).any(in_source)
            || self.python.is_empty() && self.compiled.iter().any(in_executable)
    }

    /// Whether a script may read a variable that it doesn't mention. Python and the shells keep a copy of the environment,
    /// so they are never heard to ask.
    pub fn computes_a_name(&self) -> bool {
        let in_python = |text: &Vec<u8>| {
            let uses = ["environ", "environb", "getenv", "getenvb", "expandvars"].map(|word| words(text, word));
            !uses.into_iter().flatten().all(|(before, after)| is_plain_use(before, after))
        };
        let in_script = |text: &Vec<u8>| {
            let lists = |(before, after): (&[u8], &[u8])| !before.ends_with(b"/") && is_one_of(after, &["|", ")", "`"]);
            // Set-up tools print commands for `eval`, and are heard themselves.
            let evaluates = |(_, after): (&[u8], &[u8])| !is_one_of(after, &["\"$(", "$(", "`"]);
            ["printenv", "envsubst", "ENV", "ENVIRON"].iter().any(|word| words(text, word).next().is_some())
                || memmem::find(text, b"${!").is_some()
                || words(text, "eval").any(evaluates)
                || words(text, "env").any(lists)
        };
        self.python.iter().chain(&self.scripts).any(in_python) || self.scripts.iter().any(in_script)
    }

    /// Whether an executable has the bytes of `name`. Its strings have no ends, so this may be by chance. Only an
    /// underscore after it is taken to show a longer name: every executable has `SHARED_VTABLE`, for one.
    pub fn executable_holds(&self, name: &str) -> bool {
        let holds = |bytes: &[u8]| memmem::find_iter(bytes, name).any(|at| bytes.get(at + name.len()) != Some(&b'_'));
        self.compiled.iter().map(Vec::as_slice).any(holds)
    }

    /// Whether it has them in its code or data, and they don't go on as a longer name or a sentence.
    pub fn executable_names(&self, name: &str) -> bool {
        let goes_on = |byte: Option<&u8>| matches!(byte, Some(b'A'..=b'Z' | b'0'..=b'9' | b'_' | b' '));
        let names = |bytes: &[u8]| memmem::find_iter(bytes, name).any(|at| !goes_on(bytes.get(at + name.len())));
        self.compiled.iter().map(|file| loaded_part(file)).any(names)
    }
}

/// An executable without its symbols and debugging records, which hold nearly every word.
fn loaded_part(file: &[u8]) -> &[u8] {
    use object::{Object, ObjectSegment};
    let ends = object::File::parse(file)
        .ok()
        .and_then(|it| it.segments().map(|it| it.file_range()).map(|(at, bytes)| at + bytes).max());
    ends.and_then(|end| file.get(..end as usize)).unwrap_or(file)
}

/// Whether Python's `environ` or the like, between `before` and `after`, is only imported or asked for a plain string.
fn is_plain_use(before: &[u8], after: &[u8]) -> bool {
    let line = before.rsplit(|&byte| byte == b'\n').next().unwrap_or_default().trim_ascii();
    if line.starts_with(b"#") || line.starts_with(b"from ") && !is_one_of(after, &["as "]) {
        return true;
    }
    if is_for_a_child(before) {
        return true;
    }
    let tested = line.strip_suffix(b"os.").unwrap_or(line).trim_ascii_end().strip_suffix(b" in");
    if let Some([.., b'"' | b'\'']) = tested.map(|it| it.strip_suffix(b" not").unwrap_or(it)) {
        return true;
    }
    let argument = ["(", "[", ".get(", ".setdefault(", ".pop("].iter().find_map(|it| after.strip_prefix(it.as_bytes()));
    let Some([quote @ (b'"' | b'\''), rest @ ..]) = argument.map(<[u8]>::trim_ascii_start) else { return false };
    memchr::memchr(*quote, rest).is_some_and(|end| is_one_of(&rest[end + 1..], &[")", "]", ","]))
}

/// Whether what follows `before` is the environment in a call of `subprocess`. A child is heard itself.
fn is_for_a_child(before: &[u8]) -> bool {
    const STARTERS: [&str; 5] = ["Popen", "call", "check_call", "check_output", "run"];
    let call = ["env=os.", "env={**os.", "env=dict(os."].iter().find_map(|it| before.strip_suffix(it.as_bytes()));
    let Some(call) = call else { return false };
    let mut depth = 0;
    let opening = call.iter().rposition(|byte| {
        depth += i32::from(b")]}".contains(byte)) - i32::from(b"([{".contains(byte));
        depth < 0
    });
    let Some((head, [b'(', arguments @ ..])) = opening.map(|at| call.split_at(at)) else { return false };
    let is_imported = |name: &str| {
        let mut imports = head.split(|&byte| byte == b'\n').filter(|it| it.starts_with(b"from subprocess import "));
        imports.any(|line| words(line, name).next().is_some())
    };
    let is_its = |name: &&str| {
        let Some((owner, _)) = words(head, name).find(|(_, after)| after.is_empty()) else { return false };
        owner.ends_with(b"subprocess.") || !owner.ends_with(b".") && is_imported(name)
    };
    STARTERS.iter().any(is_its) && words(arguments, "lambda").next().is_none()
}

/// Whether `text` goes on with one of `starts`, after any space.
fn is_one_of(text: &[u8], starts: &[&str]) -> bool {
    starts.iter().any(|start| text.trim_ascii_start().starts_with(start.as_bytes()))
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
    fn a_name_is_computed_unless_every_use_of_the_environment_is_plain() {
        let python = |text: &str| Code { python: vec![text.into()], ..Code::default() }.computes_a_name();
        let plain = ["os.environ['A'] = 1", "from os import environ, getenv", "if 'A' not in os.environ:", "# environ"];
        assert!(
            !plain.into_iter().chain(["getenv( \"A\", b)", "environ.setdefault('A', b)", "environment"]).any(python)
        );
        let computed =
            ["getenv(f'{a}')", "environ['A' + b]", "env = os.environ", "for a in os.environ:", "expandvars(a)"];
        assert!(computed.into_iter().chain(["os.environ.items()", "from os import getenv as get"]).all(python));
        let handed =
            ["subprocess.run(\n  [a(b)], env=os.environ)", "from subprocess import run\nrun(a, env={**os.environ})"];
        assert!(!handed.into_iter().any(python));
        let defaults =
            ["lambda k, env=os.environ: 1", "async def f(env=os.environ):", "def run(\n  env=os.environ,\n):"];
        assert!(defaults.into_iter().chain(["setting(k, env=os.environ)", "model.run(env=os.environ)"]).all(python));
        let script = |text: &str| Code { scripts: vec![text.into()], ..Code::default() }.computes_a_name();
        assert!(!script("#!/usr/bin/env bash\nenv A=$B ./model"));
        assert!(["echo ${!a}", "eval echo \\$$a", "env | grep RAIN", "os.getenv(a)"].into_iter().all(script));
    }

    #[test]
    fn an_executable_holds_names_that_are_packed_end_to_end() {
        let code = Code { compiled: vec![b"RATESEEDbad MY_DT\0PROJECT_INHERIT".into()], ..Code::default() };
        assert!(["RATE", "SEED", "DT"].iter().all(|name| code.executable_holds(name)));
        assert!(!code.executable_holds("PROJECT"));
    }
}
