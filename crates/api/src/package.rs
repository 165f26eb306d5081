//! A submitted program with its files, and how a machine lays them out.
//!
//! Every file has the absolute path that it had for the submitter. A machine mirrors these paths under a folder of the
//! run's own and starts the program in the mirror of the submitter's working folder, so relative paths still work.
//! A flood's inputs are not laid out. Its nodes [read them by chunk](ledgerline_chunks), from their agent.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::fs;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Component, Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use ledgerline_blobs::{Blob, Store};
use ledgerline_chunks::{Access, Origin};
use ledgerline_core::protocol::{Build, NewField, Protocol};
pub use ledgerline_files::normalized;
use ledgerline_files::{Pin, Tree, about, create_private, follow_links, is_object, remove_tree, resolved};
use ledgerline_host::{Code, Exec, Unready, is_python, set_variables};
use ledgerline_results::Provenance;
use serde::{Deserialize, Serialize};

/// The most files that a package may have: its program and 50,000 inputs, such as tiles with the files beside them.
pub const MAX_FILES: usize = 50_001;

/// What to do about a run whose inputs the cluster has lost.
pub const SEND_AGAIN: &str = "give `ledgerline resume` where you submitted the run, which sends its files again";

/// In [`Package::env`], the variables that the submitter has left to each machine, with commas between them. The nodes of
/// a package without it, from an earlier release, get all of their agent's.
pub const HELD_BACK: &str = "LEDGERLINE_HELD_BACK";

/// Tells a program the folder under which its machine mirrors the files. Python's nodes compare paths without it.
const MIRROR_ENV: &str = "LEDGERLINE_MIRROR";

/// What to run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Package {
    /// The executable or script, and then its inputs.
    pub files: Vec<Input>,
    /// Its arguments.
    pub args: Vec<Arg>,
    /// The submitter's working folder.
    pub folder: PathBuf,
    /// Additions to its environment, such as [`ledgerline_host::settled_environment`].
    pub env: Vec<(String, String)>,
    /// The Python that runs a script, at this path on every machine, if not each agent's own.
    #[serde(default)]
    pub python: Option<PathBuf>,
    /// How the submitter's command described it, for the report.
    #[serde(default)]
    pub provenance: Provenance,
    /// Its folders, where the files alone don't tell them.
    #[serde(default)]
    pub folders: Folders,
    /// If the program reads its inputs by chunk: their catalog, and then their hash list.
    #[serde(default)]
    pub chunk_files: Option<[Input; 2]>,
    /// The newest protocol that its program and the cluster both spoke at its submission. Releases up to 0.6 stored none.
    #[serde(default)]
    pub protocol: Option<Protocol>,
    /// For a script without a `python`: those that the cluster had then.
    #[serde(default)]
    pub pythons: Option<Pythons>,
}

/// Where a cluster's machines have one release's Python.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pythons {
    /// The release.
    pub release: String,
    /// Each path that some machine has named.
    pub paths: BTreeSet<PathBuf>,
}

/// What a machine has for a program, besides the files in its store.
pub struct Provided<'a> {
    /// Where its nodes ask for their inputs, if they read them by chunk.
    pub origin: Option<Origin>,
    /// Whether [the agent's own executable runs it](Package::runs_on_agents), so that it needs no copy.
    pub is_agents_own: bool,
    /// The Python for a script, if it is neither the package's choice nor the agent's own.
    pub python: Option<&'a Path>,
}

/// The folders of a [`Package`], with paths as [`normalized`] gives them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Folders {
    /// Those that are inputs as a whole, so that nothing may be added to them.
    pub inputs: Vec<PathBuf>,
    /// The files and folders inside those that the program may write all the same.
    pub outputs: Vec<PathBuf>,
    /// Those that must be there although they hold no file: empty inputs, and the places of outputs.
    pub empty: Vec<PathBuf>,
    /// Those of the inputs that every machine reads where they lie.
    #[serde(default)]
    pub shared: Vec<PathBuf>,
    /// All that the program may write, and that may so have changed when the run is resumed.
    #[serde(default)]
    pub written: Vec<PathBuf>,
    /// The inputs and the folders in them, with their [times](Input::modified).
    #[serde(default)]
    pub modified: Vec<(PathBuf, i64)>,
    /// The links among the inputs and on the way to them, each with its text. A file's path may lead through them.
    #[serde(default, with = "NewField::<12>")]
    pub links: Vec<(PathBuf, PathBuf)>,
}

/// Finds where a package's paths lead on a machine. It follows their links by itself, so that none leads out of `root`.
struct Places<'a> {
    root: &'a Path,
    links: HashMap<&'a Path, &'a PathBuf>,
}

impl Places<'_> {
    fn of(&self, path: &Path) -> PathBuf {
        Package::mirror(self.root, &follow_links(path, |step| self.links.get(step).map(|&text| text.clone())))
    }

    /// Makes the links. What is written under the root afterwards could go through them.
    fn make_links(&self) -> io::Result<()> {
        let places = Vec::from_iter(self.links.iter().map(|(link, text)| (Package::mirror(self.root, link), text)));
        // All folders come first, so that a link under another link is an error.
        places.iter().try_for_each(|(place, _)| make_folder_of(place))?;
        places.iter().try_for_each(|(place, text)| {
            let text = if text.is_absolute() { Package::mirror(self.root, text) } else { text.to_path_buf() };
            std::os::unix::fs::symlink(text, place).map_err(about(place))
        })
    }
}

fn make_folder_of(place: &Path) -> io::Result<()> {
    place.parent().map_or(Ok(()), fs::create_dir_all).map_err(about(place))
}

/// One of a package's files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Input {
    /// Its path, as [`normalized`] gives it.
    pub path: PathBuf,
    /// Its contents.
    pub blob: Blob,
    /// Whether every machine reads it at `path`, on shared storage, instead of being sent a copy.
    pub shared: bool,
    /// Its time of modification in nanoseconds since 1970, which a copy gets too. A built-in program needs none.
    #[serde(default)]
    pub modified: Option<i64>,
    /// Likewise its permissions.
    #[serde(default)]
    pub mode: Option<u32>,
}

/// An argument of a package's program.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Arg {
    /// Passed as it is.
    Text(OsString),
    /// The machine's own path to this one of [`Package::files`].
    File(u32),
    /// This text and then this path. An absolute one becomes the machine's own path to that file or folder.
    Path(OsString, PathBuf),
}

impl Package {
    /// Its files, and then those that describe their chunks.
    pub fn all_files(&self) -> impl Iterator<Item = &Input> {
        self.files.iter().chain(self.chunk_files.iter().flatten())
    }

    /// The files that the cluster must hold.
    pub fn shipped(&self) -> impl Iterator<Item = Blob> {
        self.all_files().filter(|file| !file.shared).map(|file| file.blob)
    }

    /// The files that the program opens by itself, so that nothing checks them as they are read. Its machine must vouch for them.
    pub fn unchecked_files(&self) -> &[Input] {
        if self.chunk_files.is_some() { self.files.get(..1).unwrap_or_default() } else { &self.files }
    }

    /// Whether one of those is read where it lies. Only a machine's own pins show that such a file changed and changed back,
    /// and they go with its agent. So what one lost node has sent can't be trusted, and all must go back to the save.
    pub fn has_shared_files(&self) -> bool {
        let has_folder = self.chunk_files.is_none() && !self.folders.shared.is_empty();
        has_folder || self.unchecked_files().iter().any(|file| file.shared)
    }

    /// Whether those include a script or data, in which rot could change what a node sends without a trace. A task list does not
    /// count: all that it says is in the walk's hash, which travels with each version.
    pub fn has_inputs(&self) -> bool {
        !self.is_built_in("tasks")
            && self.unchecked_files().iter().enumerate().any(|(i, it)| i > 0 || is_python(&it.path))
    }

    /// Refuses a package that could not be laid out inside a run's folder.
    pub fn check(&self) -> Result<(), String> {
        if !(1..=MAX_FILES).contains(&self.files.len()) {
            return Err(format!("a run has 1 to {MAX_FILES} files, and this one has {}", self.files.len()));
        }
        let mut folders: HashSet<&Path> = self.folder.ancestors().collect();
        folders.extend(self.files.iter().flat_map(|file| file.path.ancestors().skip(1)));
        let mut seen = HashSet::new();
        let Folders { inputs, outputs, empty, shared, written, modified, links } = &self.folders;
        if links.len() > MAX_FILES {
            return Err(format!("a run has at most {MAX_FILES} symbolic links"));
        } else if let Some((link, _)) = links.iter().find(|(_, text)| text.to_str().is_none_or(|it| it.len() > 4096)) {
            return Err(format!("{link:?} can't be sent to a cluster, as it leads to a name that is not UTF-8"));
        }
        if inputs.len().max(shared.len()) + outputs.len() + empty.len().max(written.len()) > MAX_FILES
            || modified.len() > 2 * MAX_FILES
        {
            return Err(format!("a run has at most {MAX_FILES} folders that are empty or that its command names"));
        }
        inputs
            .iter()
            .chain(outputs)
            .chain(empty)
            .chain(shared)
            .chain(modified.iter().map(|(folder, _)| folder))
            .chain(links.iter().map(|(link, _)| link))
            .chain([&self.folder])
            .try_for_each(|path| check_path(path))?;
        folders.extend(inputs.iter().chain(empty).flat_map(|folder| folder.ancestors()));
        for Input { path, .. } in &self.files {
            check_path(path)?;
            if folders.contains(path.as_path()) || !seen.insert(path) {
                return Err(format!("{path:?} is given twice, or as both a file and a folder"));
            }
        }
        for arg in &self.args {
            match arg {
                Arg::Path(_, path) if path.is_absolute() => check_path(path)?,
                _ => {}
            }
        }
        if self.chunk_files.is_some() && !self.is_built_in("flood") {
            return Err("only a flood reads its inputs by chunk".into());
        }
        if let Some(python) = &self.python {
            check_path(python)?;
            if !is_python(&self.files[0].path) {
                return Err("--python is only for a program whose name ends in .py".into());
            }
        }
        if self.args.iter().any(|arg| matches!(arg, Arg::File(index) if *index as usize >= self.files.len())) {
            return Err("an argument names a file that the run doesn't have".into());
        }
        Ok(())
    }

    /// Whether its program is the command's own of this name.
    pub fn is_built_in(&self, which: &str) -> bool {
        self.args.starts_with(&["program", which, "--"].map(|word| Arg::Text(word.into())))
    }

    /// The protocol that its nodes speak, from its submission to its end.
    pub fn protocol(&self) -> Protocol {
        self.protocol.unwrap_or(Protocol::FIRST).max(Build::this().protocols.oldest)
    }

    /// Whether the command that submitted it can still talk to this build's agents.
    fn is_understood(&self) -> bool {
        self.protocol.is_some_and(|it| Build::this().protocols.include(it))
    }

    /// Whether a machine runs its agent's executable for it. `is_same` says whether that is a given file.
    ///
    /// A task list's result does not depend on the build, so any build of its release will do. So will a later release,
    /// once its own is no longer understood.
    pub fn runs_on_agents(&self, is_same: impl FnOnce(Blob) -> bool) -> bool {
        let is_list = self.is_built_in("tasks");
        let any_will_do = self.provenance.release == Build::this().release || !self.is_understood();
        is_list && any_will_do || (is_list || self.chunk_files.is_some()) && is_same(self.files[0].blob)
    }

    /// Refuses a flood whose command, which is its solver, can't talk to this build's agents.
    pub fn check_release(&self) -> Result<(), String> {
        if !self.is_built_in("flood") || self.is_understood() {
            return Ok(());
        }
        Err(format!(
            "this flood was submitted with release {}, and runs only under that. If it has saved, {} can neither \
             continue those saves nor recompute them. They stay untouched until `rm`: submit the scenario again",
            self.provenance.release,
            Build::this().release
        ))
    }

    /// Where a machine lays out one of a package's paths.
    pub fn mirror(root: &Path, path: &Path) -> PathBuf {
        root.join(path.strip_prefix("/").unwrap_or(path))
    }

    /// Mirrors the [unchecked files](Self::unchecked_files) under `root`, from a store that holds the shipped ones.
    pub fn lay_out(&self, root: &Path, store: &Store, provided: Provided) -> Result<(Exec, Vec<Pin>), Unready> {
        let Provided { origin, is_agents_own, python } = provided;
        self.check().and_then(|()| self.check_release()).map_err(Unready::Run)?;
        let mirror = |path: &Path| Self::mirror(root, path);
        remove_tree(root).map_err(about(root))?;
        let places = Places { root, links: self.folders.links.iter().map(|(link, text)| (&**link, text)).collect() };
        create_private(root).and_then(|()| fs::create_dir_all(places.of(&self.folder))).map_err(about(root))?;
        let mut made = HashSet::new();
        for (index, file) in self.unchecked_files().iter().enumerate() {
            let place = places.of(&file.path);
            // Several paths may lead to one file.
            if !made.insert(place.clone()) {
                continue;
            }
            make_folder_of(&place)?;
            if file.shared {
                std::os::unix::fs::symlink(&file.path, &place).map_err(about(&place))?;
            } else if index == 0 && is_agents_own {
                let agent = format!("/proc/{}/exe", std::process::id());
                std::os::unix::fs::symlink(agent, &place).map_err(about(&place))?;
            } else if index == 0 && !is_python(&file.path) {
                // The kernel lets nobody write to a running executable, so runs can share it.
                fs::hard_link(store.path(file.blob), &place).map_err(about(&place))?;
            } else {
                // A link would let a program that writes to its input spoil that of other runs.
                fs::copy(store.path(file.blob), &place).map_err(about(&place))?;
                file.modified.into_iter().try_for_each(|time| set_modified(&place, time))?;
                // The agent's account must be able to read it, and nothing may be setuid.
                let modes = file.mode.map(|mode| fs::Permissions::from_mode(mode & 0o777 | 0o400));
                modes.into_iter().try_for_each(|mode| fs::set_permissions(&place, mode)).map_err(about(&place))?;
            }
        }
        if origin.is_none() || self.chunk_files.is_none() {
            self.lay_out_folders(&places)?;
        }
        let (mut pins, mut program) = (Vec::new(), None);
        for (index, file) in self.unchecked_files().iter().enumerate() {
            match index {
                _ if file.shared => pins.push(file.pin_shared().map_err(Unready::Run)?),
                0 if is_agents_own => {}
                0 if !is_python(&file.path) => program = Some(Pin::copy(&mirror(&file.path))?),
                _ => pins.push(Pin::copy(&mirror(&file.path))?),
            }
        }
        let argument = |arg: &Arg| match arg {
            Arg::Text(text) => text.clone(),
            Arg::File(index) if origin.is_some() => self.files[*index as usize].path.clone().into(),
            Arg::File(index) => mirror(&self.files[*index as usize].path).into(),
            Arg::Path(before, path) if path.is_relative() => [before, path.as_os_str()].join(OsStr::new("")),
            Arg::Path(before, path) => [before, root.as_os_str(), path.as_os_str()].join(OsStr::new("")),
        };
        if let Some(python) = self.python.as_ref().filter(|python| !python.is_file()) {
            let why = "is not on every machine. --python must name a Python that they all have at that path";
            return Err(Unready::Run(format!("{} {why}", python.display())));
        }
        let mut command =
            ledgerline_host::command_under(self.python.as_deref().or(python), &mirror(&self.files[0].path));
        command.args(self.args.iter().map(argument)).envs(self.env.iter().cloned()).current_dir(mirror(&self.folder));
        command.env(MIRROR_ENV, root);
        for name in self.strays(pins.iter().map(Pin::path).chain([&*mirror(&self.files[0].path)]))? {
            command.env_remove(name);
        }
        pins.extend(program);
        match origin.zip(self.chunk_files.as_ref()) {
            Some((origin, [catalog, _])) => {
                command.env(ledgerline_chunks::ENV, Access { catalog: catalog.blob.into(), origin }.to_env());
                self.check_shared_storage().map_err(Unready::Run)?;
            }
            None => pins.extend([self.pin_folders(root)?, self.pin_shared_folders().map_err(Unready::Run)?].concat()),
        }
        Ok((Exec::of(&command), pins))
    }

    /// Opens one shared file of each folder, so that a missing mount shows at the start, and not at some late read.
    fn check_shared_storage(&self) -> Result<(), String> {
        let mut seen = HashSet::new();
        let mut firsts =
            self.files.iter().filter(|file| file.shared && !is_object(&file.path) && seen.insert(file.path.parent()));
        firsts.try_for_each(|file| fs::File::open(&file.path).map(drop).map_err(about(&file.path))).map_err(unshared)
    }

    /// Makes the folders that no file has brought, and the links.
    fn lay_out_folders(&self, places: &Places) -> io::Result<()> {
        let Folders { inputs, empty, modified, .. } = &self.folders;
        for folder in inputs.iter().chain(empty).map(|folder| places.of(folder)) {
            fs::create_dir_all(&folder).map_err(about(&folder))?;
        }
        places.make_links()?;
        let is_inside = |place: &PathBuf| place.canonicalize().is_ok_and(|it| it.starts_with(resolved(places.root)));
        let timed = modified.iter().map(|(folder, time)| (places.of(folder), *time));
        timed.filter(|(place, _)| is_inside(place)).try_for_each(|(place, time)| set_modified(&place, time))
    }

    /// Pins the names in the folders that are inputs.
    fn pin_folders(&self, root: &Path) -> io::Result<Vec<Pin>> {
        let outputs = Vec::from_iter(self.folders.outputs.iter().map(|path| Self::mirror(root, path)));
        self.folders
            .inputs
            .iter()
            .map(|folder| Pin::names(&Tree::list(&Self::mirror(root, folder), &outputs)?))
            .collect()
    }

    /// Pins the names in the shared folders themselves, which a program may open without the mirror.
    fn pin_shared_folders(&self) -> Result<Vec<Pin>, String> {
        let paths = self.files.iter().map(|file| &file.path).chain(&self.folders.empty);
        let known = HashSet::<_>::from_iter(paths.flat_map(|path| path.ancestors()));
        let pin = |folder: &PathBuf| {
            let tree = Tree::list(folder, &self.folders.outputs).map_err(unshared)?;
            let subfolders = tree.subfolders().map(|inside| folder.join(inside));
            match tree.paths().chain(subfolders).find(|path| !known.contains(&**path)) {
                Some(new) => {
                    Err(format!("{} has appeared since the run was submitted: submit it again", new.display()))
                }
                None => Pin::names(&tree).map_err(unshared),
            }
        };
        self.folders.shared.iter().map(pin).collect()
    }

    /// This machine's variables that the source in `files` mentions, and that were not set for the submitter.
    fn strays<'a>(&self, files: impl Iterator<Item = &'a Path>) -> io::Result<Vec<String>> {
        let value = |wanted: &str| self.env.iter().find(|(name, _)| name == wanted).map(|(_, value)| value);
        let Some(held_back) = value(HELD_BACK) else { return Ok(Vec::new()) };
        let code = Code::source_of(files)?;
        let is_unnamed = |name: &String| value(name).is_none() && !held_back.split(',').any(|held| held == name);
        Ok(set_variables().filter(|name| is_unnamed(name) && code.source_mentions(name)).collect())
    }
}

impl Input {
    fn pin_shared(&self) -> Result<Pin, String> {
        let pin = Pin::input(&self.path, |path| Ok(Blob::of_file(path)?.hash)).map_err(unshared)?;
        if pin.hash() != Some(self.blob.hash) {
            return Err(format!("{} has changed since the run was submitted: submit it again", self.path.display()));
        }
        Ok(pin)
    }
}

fn set_modified(path: &Path, nanoseconds: i64) -> io::Result<()> {
    let span = Duration::from_nanos(nanoseconds.unsigned_abs());
    let time = if nanoseconds < 0 { UNIX_EPOCH - span } else { UNIX_EPOCH + span };
    fs::File::open(path).and_then(|file| file.set_modified(time)).map_err(about(path))
}

/// What to say of an error in reading a shared input. The error names the file.
fn unshared(error: io::Error) -> String {
    format!("{error}. Every machine must be able to read a shared input at that path")
}

fn check_path(path: &Path) -> Result<(), String> {
    let mut steps = path.components();
    let is_normal = steps.next() == Some(Component::RootDir) && steps.all(|step| matches!(step, Component::Normal(_)));
    let bytes = path.as_os_str().as_encoded_bytes();
    if path.to_str().is_none() {
        return Err(format!("{path:?} can't be sent to a cluster, as its name is not UTF-8: rename it"));
    }
    if !is_normal || bytes.len() > 2048 || bytes.contains(&0) {
        return Err(format!(
            "{path:?} can't be a run's file: give an absolute path of up to 2,048 bytes, without `..`"
        ));
    }
    Ok(())
}
