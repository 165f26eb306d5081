//! What `--requirements` names: one of pip's requirements files, or a folder of wheels.
//!
//! Nothing is resolved. Each line must stand for one version of one package, and exactly those are installed, so all
//! machines get the same whenever they build. The command reads it to refuse it early and to learn which files to
//! ship. Each machine then reads its own copy.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::{fs, io};

use anyhow::{Context, Result, bail, ensure};
use ledgerline_api::hash_value;
use ledgerline_api::package::Package;
use ledgerline_blobs::Blob;
use ledgerline_files::{about, in_parallel, normalized};
use ledgerline_results::RELEASE;
use regex::Regex;
use serde::Serialize;

const FREEZE: &str = "Write the file with `pip list --format=freeze`, `pip-compile` or `uv pip compile`";
const MAKE_WHEEL: &str = "make a wheel of it with `pip wheel --no-deps`, and name that file instead";
/// The options that pip gets as they are written.
const PASSED_ON: &str = "-i --index-url --extra-index-url --no-index --trusted-host --only-binary --no-binary \
                         --prefer-binary --pre --require-hashes --use-feature";

/// Packages, each at one version.
#[derive(Clone, Debug, Default)]
pub struct Requirements {
    /// The file or folder, as [`normalized`] gives it.
    pub path: PathBuf,
    /// The release of Ledgerline that goes with them.
    pub(super) release: String,
    pub(super) lines: Lines,
    /// The files to install from. To pip, all that came from one folder lie in one, which has a number as its name.
    pub(super) archives: Vec<(String, PathBuf)>,
    /// The requirements files that were read.
    texts: Vec<PathBuf>,
}

/// What pip is given. It has no comment, and no path that depends on where the files are.
#[derive(Clone, Debug, Default, Serialize)]
pub(super) struct Lines {
    options: Vec<String>,
    packages: Vec<String>,
    /// These are installed only where the machine has no ledgerline package to lend.
    ledgerline: Vec<String>,
}

impl Requirements {
    /// Reads `path`, for a command whose working folder is `folder`. All files are [mirrored](Package::mirror) under
    /// `root`, which is `/` for the originals. It blocks.
    pub fn read(root: &Path, folder: &Path, path: &Path) -> Result<Self> {
        Self::read_under(RELEASE.into(), root, folder, path)
    }

    /// The same for a script that runs under this release, which may be an earlier one.
    pub(super) fn read_under(release: String, root: &Path, folder: &Path, path: &Path) -> Result<Self> {
        let path = normalized(&folder.join(path))?;
        let found = Self { path: path.clone(), release, ..Self::default() };
        let mut reader = Reader { root, folder, numbered: Vec::new(), found };
        if reader.place(&path).is_dir() { reader.wheels(&path) } else { reader.file(&path) }?;
        Ok(reader.found)
    }

    /// All the files that a machine needs for it.
    pub fn files(&self) -> impl Iterator<Item = &PathBuf> {
        self.texts.iter().chain(self.archives.iter().map(|(_, path)| path))
    }

    /// The values here of the variables that its lines name, and of those that choose pip's index.
    pub(super) fn sources(&self) -> Vec<Option<String>> {
        static VARIABLE: LazyLock<Regex> = LazyLock::new(|| pattern(r"\$\{([A-Z0-9_]+)\}"));
        let Lines { options, packages, ledgerline } = &self.lines;
        let lines = options.iter().chain(packages).chain(ledgerline);
        let named = lines.flat_map(|line| VARIABLE.captures_iter(line)).map(|it| it.extract::<1>().1[0]);
        let has_index = !options.iter().any(|it| it == "--no-index");
        let pips = ["PIP_INDEX_URL", "PIP_EXTRA_INDEX_URL", "PIP_FIND_LINKS", "PIP_CONFIG_FILE"];
        named.chain(pips.into_iter().filter(|_| has_index)).map(|name| std::env::var(name).ok()).collect()
    }

    /// It is the same wherever the files lie, and whatever their comments. It blocks.
    pub(super) fn hash(&self) -> io::Result<[u8; 32]> {
        let archives = in_parallel(&self.archives, |(name, path)| Blob::of_file(path).map(|it| (name.clone(), it)))?;
        Ok(hash_value(&(&self.lines, archives)))
    }
}

struct Reader<'a> {
    root: &'a Path,
    folder: &'a Path,
    /// The folders that archives have come from.
    numbered: Vec<PathBuf>,
    found: Requirements,
}

impl Reader<'_> {
    fn place(&self, path: &Path) -> PathBuf {
        Package::mirror(self.root, path)
    }

    /// Takes every package in a folder. Among one package's wheels for several platforms, pip chooses.
    fn wheels(&mut self, folder: &Path) -> Result<()> {
        let (shown, mut versions) = (folder.display(), std::collections::BTreeMap::new());
        let fill = format!("Fill it with `pip wheel -r requirements.txt -w {shown}`");
        for file in archives_in(&self.place(folder)) {
            let Some((name, version)) = wheel(&file_name(&file)) else {
                bail!("{shown} has {}, which is source code and no wheel. {fill}", file_name(&file))
            };
            if let Some(other) = versions.insert(name.clone(), version.clone()).filter(|other| *other != version) {
                bail!("{shown} has both {name} {other} and {name} {version}: delete one of them");
            }
            self.archive(file);
        }
        ensure!(!versions.is_empty(), "the folder {shown} has no wheels. {fill}, or name a requirements file");
        self.found.lines.options = vec!["--no-index".into(), "--find-links 0".into()];
        versions.iter().try_for_each(|(name, version)| self.add(name, Some(version), format!("{name}=={version}")))
    }

    fn file(&mut self, path: &Path) -> Result<()> {
        static COMMENT: LazyLock<Regex> = LazyLock::new(|| pattern(r"(^|\s)#.*"));
        let place = self.place(path);
        if self.found.texts.contains(&place) {
            return Ok(());
        }
        ensure!(place.is_file(), "there is no requirements file or folder of wheels at {}", path.display());
        let bytes = fs::read(&place).map_err(about(path))?;
        self.found.texts.push(place);
        let (mut whole, mut first) = (String::new(), 1);
        for (number, line) in (1..).zip(encoding_rs::UTF_8.decode(&bytes).0.lines().chain([""])) {
            let line = COMMENT.replace(line, "");
            whole += line.trim_end().trim_end_matches('\\');
            if !line.trim_end().ends_with('\\') {
                self.line(path, whole.trim()).with_context(|| format!("{}, line {first}", path.display()))?;
                (whole, first) = (String::new(), number + 1);
            }
        }
        Ok(())
    }

    fn line(&mut self, file: &Path, line: &str) -> Result<()> {
        static OPTION: LazyLock<Regex> =
            LazyLock::new(|| pattern(r#"^(--[a-z-]+|-[a-z])[\s=]*("[^"]*"|'[^']*'|[^\s-]\S*)?\s*"#));
        let Some(parts) = OPTION.captures(line) else {
            return if line.is_empty() { Ok(()) } else { self.package(file, line) };
        };
        let (option, rest) = line.split_at(parts[0].len());
        let value = parts.get(2).map_or("", |value| value.as_str().trim_matches(['"', '\'']));
        match &parts[1] {
            "-r" | "--requirement" => {
                let nested = self.find(file, value, Path::is_file);
                self.file(&nested.with_context(|| format!("there is no file {value}. It must be on this computer"))?)?
            }
            // Constraints narrow a choice of versions, and there is none.
            "-c" | "--constraint" => {}
            "-f" | "--find-links" => self.find_links(file, value, option)?,
            "-e" | "--editable" if value.ends_with("#egg=ledgerline") => {}
            "-e" | "--editable" => bail!(
                "`{line}` is installed to be edited, so no version stands for its code. Delete the line if the script \
                 imports it from its own folder, or else {MAKE_WHEEL}"
            ),
            name if PASSED_ON.split(' ').any(|it| it == name) => self.found.lines.options.push(option.trim().into()),
            name => bail!("{name} is no option that a line can start with. Does the line above lack its closing `\\`?"),
        }
        self.line(file, rest)
    }

    fn find_links(&mut self, file: &Path, value: &str, option: &str) -> Result<()> {
        let option = match self.find(file, value, |place| !archives_in(place).is_empty()) {
            Some(folder) => {
                let place = self.place(&folder);
                archives_in(&place).into_iter().for_each(|file| drop(self.archive(file)));
                format!("--find-links {}", self.number(&place))
            }
            // It is on the network, or on the machines.
            None if local_path(value).is_none_or(|path| path.is_absolute()) => option.trim().into(),
            None => bail!("there is no folder {value} with wheels, beside this file or in the working folder"),
        };
        self.found.lines.options.push(option);
        Ok(())
    }

    fn package(&mut self, file: &Path, line: &str) -> Result<()> {
        const NAME: &str = r"([A-Za-z0-9][A-Za-z0-9._-]*)\s*(?:\[[^\]]*\])?\s*";
        static REST: LazyLock<Regex> = LazyLock::new(|| pattern(r"\s*;|\s+--"));
        static PIN: LazyLock<Regex> = LazyLock::new(|| pattern(&format!(r"^{NAME}\(?===?\s*([A-Za-z0-9.!+_-]+)\)?$")));
        static RANGE: LazyLock<Regex> = LazyLock::new(|| pattern(&format!(r"^{NAME}(\(?([<>]|[=!~]=).*)?$")));
        static PLACE: LazyLock<Regex> =
            LazyLock::new(|| pattern(&format!(r"^(?:{NAME}@\s*)?(.*?)(?:\[[^\]]*\])?(#.*)?$")));
        // The rest has markers and hashes, which are pip's business.
        let (what, rest) = line.split_at(REST.find(line).map_or(line.len(), |rest| rest.start()));
        let rest = Vec::from_iter(rest.split_whitespace()).join(" ");
        if let Some(pin) = PIN.captures(what) {
            return self.add(&pin[1], Some(&pin[2]), format!("{what} {rest}"));
        }
        let parts = PLACE.captures(what).expect("it matches any line");
        let [name, place, fragment] = [1, 2, 3].map(|part| parts.get(part).map_or("", |it| it.as_str()));
        let wheel = wheel(&file_name(place.as_ref()));
        let (name, version) = wheel.as_ref().map_or((name, None), |(name, version)| (name, Some(&**version)));
        if name.is_empty() && !is_archive(place) {
            ensure!(!RANGE.is_match(what), "`{what}` has no exact version, so machines could differ. {FREEZE}");
            ensure!(
                place.contains(['/', '.']) && !place.contains([' ', '"']),
                "`{line:.80}` is no line of a requirements file for pip. Other tools write one: try `uv export \
                 --no-emit-project`, `poetry export`, `pipenv requirements` or `pip list --format=freeze`"
            );
        }
        if let Some(path) = self.find(file, place, |found| found.is_file() && is_archive(place)) {
            let archive = self.archive(self.place(&path));
            return self.add(name, version, format!("${{LEDGERLINE_ARCHIVES}}/{archive}{fragment} {rest}"));
        }
        let (is_local, is_fixed) = (local_path(place).is_some(), is_fixed(place, fragment, &rest));
        if !is_local && is_fixed {
            self.add(name, version, format!("{what} {rest}"))
        } else if is_ledgerline(name) {
            check_release(version, &self.found.release)
        } else if is_local {
            bail!("`{what}` names no wheel on this computer. {FREEZE}. If no index has the package, {MAKE_WHEEL}")
        } else {
            bail!(
                "what `{what}` names can change, so machines could differ. End a repository's address with @ and a \
                 whole commit id, and a file's with #sha256= and its hash"
            )
        }
    }

    fn add(&mut self, name: &str, version: Option<&str>, line: String) -> Result<()> {
        let Lines { packages, ledgerline, .. } = &mut self.found.lines;
        let lines = if is_ledgerline(name) {
            check_release(version, &self.found.release).map(|()| ledgerline)?
        } else {
            packages
        };
        lines.push(line.trim_end().into());
        Ok(())
    }

    /// The path that `file` means by `written`: the one that `fits` beside it, or else from the working folder.
    fn find(&self, file: &Path, written: &str, fits: impl Fn(&Path) -> bool) -> Option<PathBuf> {
        let written = local_path(written)?;
        let mut paths = [file.parent()?, self.folder].into_iter().flat_map(|from| normalized(&from.join(&written)));
        paths.find(|path| fits(&self.place(path)))
    }

    fn number(&mut self, folder: &Path) -> usize {
        self.numbered.iter().position(|known| known == folder).unwrap_or_else(|| {
            self.numbered.push(folder.into());
            self.numbered.len() - 1
        })
    }

    /// Takes note of a file to install from, and returns what pip is to call it.
    fn archive(&mut self, file: PathBuf) -> String {
        let name = format!("{}/{}", self.number(file.parent().unwrap_or(&file)), file_name(&file));
        if self.found.archives.iter().all(|(known, _)| *known != name) {
            self.found.archives.push((name.clone(), file));
        }
        name
    }
}

fn pattern(text: &str) -> Regex {
    Regex::new(text).expect("the pattern is valid")
}

fn is_ledgerline(name: &str) -> bool {
    name.eq_ignore_ascii_case("ledgerline")
}

fn check_release(version: Option<&str>, release: &str) -> Result<()> {
    let Some(other) = version.filter(|version| *version != release) else { return Ok(()) };
    bail!(
        "it asks for ledgerline {other}, which can't run under release {release}. Leave it out: each machine has its own"
    )
}

/// Whether a URL stands for the same bytes for ever, by a commit id or by a hash.
fn is_fixed(url: &str, fragment: &str, options: &str) -> bool {
    let is_commit =
        |(_, revision): (_, &str)| revision.len() >= 40 && revision.bytes().all(|it| it.is_ascii_hexdigit());
    url.rsplit_once('@').is_some_and(is_commit) || fragment.contains("sha256=") || options.contains("--hash")
}

/// The path in a plain path or a `file:` URL.
fn local_path(written: &str) -> Option<PathBuf> {
    match written.strip_prefix("file://").or(written.strip_prefix("file:")) {
        Some(path) => Some(percent_encoding::percent_decode_str(path).decode_utf8_lossy().into_owned().into()),
        None => (!written.contains("://")).then(|| written.into()),
    }
}

fn file_name(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into()
}

fn is_archive(name: &str) -> bool {
    [".whl", ".tar.gz", ".tar.bz2", ".tgz", ".zip"].iter().any(|ending| name.ends_with(ending))
}

/// A folder's packages, in order. Their names have a version, unlike that of a `data.zip` beside them.
fn archives_in(folder: &Path) -> Vec<PathBuf> {
    let has_version = |name: &str| name.split('-').skip(1).any(|part| part.starts_with(|it: char| it.is_ascii_digit()));
    let is_package = |file: &PathBuf| Some(file_name(file)).is_some_and(|it| is_archive(&it) && has_version(&it));
    let files = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut files =
        Vec::from_iter(files.filter(|it| is_package(it) && !file_name(it).starts_with('.') && it.is_file()));
    files.sort();
    files
}

/// The package and the version in a wheel's name.
fn wheel(file_name: &str) -> Option<(String, String)> {
    let mut parts = file_name.strip_suffix(".whl")?.split('-');
    Some((parts.next()?.to_lowercase().replace(['_', '.'], "-"), parts.next()?.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    const DRAG: &str = "drag-1.0+cpu-py3-none-any.whl";

    /// Reads `path` from the working folder /ana, among these files of that folder.
    fn read(path: &str, files: &[(&str, &[u8])]) -> Result<(Requirements, [u8; 32])> {
        let root = tempfile::tempdir()?;
        for (name, contents) in files {
            let file = root.path().join("ana").join(name);
            fs::create_dir_all(file.parent().unwrap()).and_then(|()| fs::write(file, contents))?;
        }
        let found = Requirements::read(root.path(), "/ana".as_ref(), path.as_ref())?;
        let hash = found.hash()?;
        Ok((found, hash))
    }

    fn of_text(text: &str) -> Result<(Requirements, [u8; 32])> {
        let wheel = format!("env/my wheels/{DRAG}");
        read("env/r.txt", &[("env/r.txt", text.as_bytes()), (&wheel, b"1"), ("env/base.txt", b"-r r.txt\nsix==1")])
    }

    #[test]
    fn files_are_read_as_tools_write_them() {
        let (local, commit) =
            (format!("${{LEDGERLINE_ARCHIVES}}/0/{DRAG}"), format!("a @ git+ssh://git@h/a@{:040}", 1));
        for (text, line) in [
            (
                "# uv\r\na[b]==1 ; os_name == 'posix' \\\r\n  --hash=x \\\r\n  --hash=y\r\n  # via c",
                "a[b]==1 ; os_name == 'posix' --hash=x --hash=y",
            ),
            ("-c any.txt\n-r base.txt", "six==1"),
            (
                "ledgerline @ file:///gone\n-e git+https://h/l@1#egg=ledgerline\nA_b == 2!1.0rc1 # old \\",
                "A_b == 2!1.0rc1",
            ),
            (&format!("./my wheels/{DRAG}"), &local),
            (&format!("env/my wheels/{DRAG}[fast]"), &local),
            (
                "drag @ file:///ana/env/my%20wheels/drag-1.0%2Bcpu-py3-none-any.whl#sha256=1",
                &format!("{local}#sha256=1"),
            ),
            (&commit, &commit),
            ("https://h/a.zip#sha256=1", "https://h/a.zip#sha256=1"),
        ] {
            assert_eq!(of_text(text).unwrap().0.lines.packages, [line]);
        }
        let (found, _) = of_text("--no-index --find-links='my wheels'\n-f /on/machines\n-i https://h/simple").unwrap();
        assert_eq!(found.lines.options, ["--no-index", "--find-links 0", "-f /on/machines", "-i https://h/simple"]);
        assert_eq!(Vec::from_iter(found.files().map(|file| file_name(file))), ["r.txt", DRAG]);
        assert_eq!(read("r", &[("r", b"\xff\xfea\0=\0=\x001\0")]).unwrap().0.lines.packages, ["a==1"]);
    }

    #[test]
    fn what_could_differ_between_machines_is_refused_with_the_fix() {
        for (line, fix) in [
            ("scipy", "pip-compile"),
            ("zope.interface>=5", "pip-compile"),
            ("scipy==1.*", "pip-compile"),
            ("scipy @ file:///croot/scipy_17/work", "pip list --format=freeze"),
            (".", "pip wheel"),
            ("-e .", "pip wheel"),
            ("a @ git+https://h/a@main", "commit id"),
            ("https://h/a-1-py3-none-any.whl", "#sha256="),
            ("-f wheels", "no folder wheels"),
            ("version = 1", "uv export"),
            ("[[package]]", "poetry export"),
            ("--hash=1", "closing"),
            ("ledgerline==0.1.0", "Leave it out"),
        ] {
            let error = format!("{:#}", of_text(&format!("six==1 \\\n --hash=1\n{line}")).unwrap_err());
            assert!(error.starts_with("/ana/env/r.txt, line 3: ") && error.contains(fix), "{error}");
        }
    }

    #[test]
    fn a_folder_has_one_version_of_each_package() {
        let folder = |other: &str| read("w", &[("w/a_b-1-cp311-abi3-x86.whl", b""), (other, b""), ("w/data.zip", b"")]);
        let (found, _) = folder("w/a_b-1-cp311-abi3-arm.whl").unwrap();
        assert_eq!((found.files().count(), found.lines.packages.concat()), (2, "a-b==1".into()));
        assert!(folder("w/A.b-2-py3-none-any.whl").unwrap_err().to_string().contains("both a-b 2 and a-b 1"));
        assert!(folder("w/c-1.tar.gz").unwrap_err().to_string().contains("pip wheel"));
    }

    #[test]
    fn the_hash_follows_contents_and_not_places_or_comments() {
        let hash = |folder: &str, contents| read(folder, &[(&format!("{folder}/{DRAG}"), contents)]).unwrap().1;
        assert_eq!(hash("here", b"1"), hash("there", b"1"));
        assert_ne!(hash("here", b"1"), hash("here", b"2"));
        let [plain, commented, other] = ["a==1", "# May\na==1  # via b\n", "a==2"].map(|it| of_text(it).unwrap().1);
        assert!(plain == commented && plain != other);
    }
}
