//! The faraway files and the variables that a program's own text names. Compiled code tells nobody what it asks for.

use std::collections::{BTreeSet, HashSet};
use std::ffi::OsStr;
use std::fs::{DirEntry, File};
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs};

use ledgerline_files::{hash_file, resolved};

use crate::{Code, is_python, set_variables};

/// The system's own folders.
const NOT_DATA: [&str; 12] =
    ["/bin", "/boot", "/dev", "/etc", "/lib", "/lib64", "/proc", "/run", "/sbin", "/sys", "/usr", "/var/cache"];
/// Compilers leave the names of such files in an executable.
const SOURCES: [&str; 8] = ["c", "cc", "cpp", "f90", "F90", "h", "hpp", "rs"];
/// A larger file holds data, and no settings.
const SETTINGS_BYTES: u64 = 64 << 10;
const PLACES_MAX: usize = 1000;

/// What a program's code and its files of settings name.
#[derive(Default)]
pub struct Named {
    /// Files and folders that exist.
    pub(super) places: BTreeSet<PathBuf>,
    /// Those that are set.
    pub(super) variables: BTreeSet<String>,
    /// The wrappers' patterns for files in the working folder, such as `*.csv`.
    pub(super) patterns: BTreeSet<String>,
    /// The program's hash, if it is a Python script.
    pub(super) script: Option<[u8; 32]>,
}

impl Named {
    /// Searches a program's `files`, of which it is the first, all other code that they run, and the values of its variables.
    pub fn by(files: &[PathBuf], working_folder: &Path) -> Self {
        let code_of = |file: &PathBuf| Some(file).filter(|it| it.is_file()).and_then(|it| Code::strings_of([it]).ok());
        let mut code = Vec::from_iter(files.iter().filter_map(code_of));
        let lines = code.iter().flat_map(Code::scripts).flat_map(|text| text.split(|&byte| byte == b'\n'));
        let words = BTreeSet::from_iter(lines.flat_map(|line| words(line).take_while(|word| *word != b"#")));
        let is_a_pattern = |word: &&str| word.contains("*.") && !word.contains(['/', '$']);
        let patterns =
            words.iter().flat_map(|word| str::from_utf8(word)).filter(is_a_pattern).map(String::from).collect();

        let folders = Vec::from_iter([working_folder].into_iter().chain(files.first().and_then(|it| it.parent())));
        // A script may put its own folder before a name.
        let readings = |word| [Some(word), <[u8]>::strip_prefix(word, b"/")].into_iter().flatten().map(path);
        let in_folders = |name| folders.iter().map(move |folder| folder.join(name));
        let named = BTreeSet::from_iter(words.into_iter().flat_map(readings).flat_map(in_folders));
        let (wrapped, others): (Vec<_>, Vec<_>) = named.into_iter().partition(is_a_program);
        // Those that lie elsewhere set up tools such as conda, and read the variables of a login.
        let is_sourced = |file: &&PathBuf| {
            file.extension().is_some_and(|it| it == "sh") && file.parent().is_some_and(|it| folders.contains(&it))
        };
        code.extend(others.iter().filter(is_sourced).filter_map(|it| settings(it)).map(Code::of_shell));
        let libraries = BTreeSet::from_iter(files.first().into_iter().chain(&wrapped).flat_map(|it| libraries_of(it)));
        // One with a version in its name is installed, and names variables of its own, such as those of MPI.
        let own = libraries.iter().filter(|it| it.extension().is_some_and(|ending| ending == "so"));
        code.extend(wrapped.iter().chain(own).filter_map(code_of));

        let is_named = |name: &String| code.iter().any(|it| it.seems_to_read(name));
        let variables = BTreeSet::from_iter(set_variables().filter(is_named));
        let values = variables.iter().filter(|name| !name.ends_with("PATH")).filter_map(env::var_os);
        let more =
            Vec::from_iter(values.map(|it| it.into_encoded_bytes()).chain(files.iter().filter_map(|it| settings(it))));
        let texts = code.iter().flat_map(Code::texts).chain(&more);
        let mut places = BTreeSet::from_iter(texts.flat_map(|text| places_in(text, working_folder)).take(PLACES_MAX));
        places.extend(subfolders(&places, code.iter().flat_map(Code::sources)).into_iter().chain(libraries));
        let script = files.first().filter(|it| is_python(it)).and_then(|it| hash_file(it).ok());
        Self { places, variables, patterns, script }
    }
}

/// The shared libraries that an executable is linked to, but for the system's.
fn libraries_of(program: &Path) -> Vec<PathBuf> {
    let mut magic = [0; 4];
    if File::open(program).and_then(|mut it| it.read_exact(&mut magic)).is_err() || magic != *b"\x7fELF" {
        return Vec::new();
    }
    let listed = Command::new("ldd").arg(program).stdin(Stdio::null()).output().map(|it| it.stdout).unwrap_or_default();
    let library = |line: &str| {
        let (name, _address) = line.rsplit_once(" (")?;
        std::path::absolute(name.rsplit("=> ").next()?.trim()).ok()
    };
    String::from_utf8_lossy(&listed)
        .lines()
        .filter_map(library)
        .filter(|it| it.is_file() && !is_the_systems(it))
        .collect()
}

/// The folders below some places whose names stand in the `sources` too, as in `DATA / "terrain"`.
fn subfolders<'a>(places: &BTreeSet<PathBuf>, sources: impl Iterator<Item = &'a Vec<u8>>) -> Vec<PathBuf> {
    let names = HashSet::<_>::from_iter(sources.flat_map(|text| words(text)).flat_map(|word| path(word).iter()));
    let is_named =
        |entry: &DirEntry| names.contains(&*entry.file_name()) && entry.file_type().is_ok_and(|it| it.is_dir());
    let (mut unseen, mut found) = (Vec::from_iter(places.iter().cloned()), Vec::new());
    while let Some(place) = unseen.pop().filter(|_| !names.is_empty() && found.len() < PLACES_MAX) {
        let inside = Vec::from_iter(fs::read_dir(place).into_iter().flatten().flatten().filter(is_named));
        found.extend(inside.iter().map(DirEntry::path));
        unseen.extend(inside.iter().map(DirEntry::path));
    }
    found
}

#[expect(clippy::ptr_arg)]
fn is_a_program(file: &PathBuf) -> bool {
    let may_run =
        file.metadata().is_ok_and(|it| it.is_file() && (it.permissions().mode() & 0o111 != 0 || is_python(file)));
    may_run && !is_the_systems(file)
}

fn is_the_systems(place: &Path) -> bool {
    NOT_DATA.iter().any(|folder| place.starts_with(folder)) && !place.starts_with("/dev/shm")
}

/// A file's text, if it is short.
pub(super) fn settings(file: &Path) -> Option<Vec<u8>> {
    file.metadata().ok().filter(|it| it.is_file() && it.len() <= SETTINGS_BYTES).and_then(|_| fs::read(file).ok())
}

fn path(bytes: &[u8]) -> &Path {
    OsStr::from_bytes(bytes).as_ref()
}

fn words(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|byte| *byte <= b' ' || b"\"'`=,;:()[]<>|&".contains(byte)).filter(|word| !word.is_empty())
}

/// The files and folders whose paths begin with `/`, `../` or `~/` in some text.
pub(super) fn places_in(text: &[u8], working_folder: &Path) -> BTreeSet<PathBuf> {
    let home = env::home_dir().map(|it| resolved(&it)).unwrap_or_default();
    let tops = HashSet::<_>::from_iter(fs::read_dir("/").into_iter().flatten().flatten().map(|it| it.file_name()));
    // Some compilers put their strings end to end.
    let begin = |word: &[u8]| {
        memchr::memchr_iter(b'/', word).find_map(|at| {
            let (before, rest) = (&word[..at], path(&word[at + 1..]));
            match before {
                [.., b'.', b'.'] => Some(working_folder.join("..").join(rest)),
                b"~" | b"$HOME" | b"${HOME}" => Some(home.join(rest)),
                _ => tops.contains(rest.iter().next()?).then(|| Path::new("/").join(rest)),
            }
        })
    };
    let is_data = |place: &PathBuf| {
        // All the machine's programs keep files in these.
        let is_common =
            place.iter().count() <= 2 || [&*env::temp_dir(), "/dev/shm".as_ref(), &home].contains(&&**place);
        let is_a_source = place.extension().is_some_and(|ending| SOURCES.iter().any(|it| ending == *it));
        let is_a_tools = place.strip_prefix(&home).is_ok_and(|it| it.as_os_str().as_bytes().starts_with(b"."));
        let is_installed = place.iter().any(|name| name == "site-packages" || name == "dist-packages");
        !(is_the_systems(place) || is_installed || is_common || is_a_source || is_a_tools)
    };
    let with_spaces =
        text.split(|byte| *byte < b' ' || b"\"'".contains(byte)).filter(|it| it.len() < 256 && it.contains(&b' '));
    let paths = BTreeSet::from_iter(
        words(text).filter_map(begin).chain(with_spaces.filter_map(begin).filter(|it| it.exists())),
    );
    paths.iter().filter_map(|it| existing(it)).filter(|it| is_data(&resolved(it))).take(PLACES_MAX).collect()
}

/// What a path names, or the file with whose name it begins, or the folder in which a pattern or a format would look.
fn existing(named: &Path) -> Option<PathBuf> {
    let there = named.ancestors().find(|it| it.exists())?;
    let Some(next) = named.strip_prefix(there).ok()?.iter().next().map(OsStr::as_bytes) else {
        return Some(there.into());
    };
    let mut files = (1..=next.len().min(80)).rev().map(|end| there.join(path(&next[..end])));
    files.find(|it| it.is_file()).or_else(|| next.iter().any(|byte| b"*?%${".contains(byte)).then(|| there.into()))
}
