//! Which files and folders are a job's inputs. `run`, `submit` and `verify` all go by this one rule.

use std::collections::{BTreeSet, HashSet};
use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf, absolute};

use anyhow::Result;
use ledgerline_agent::python::Requirements;
use ledgerline_blobs::Blob;
use ledgerline_chunks::objects::Object;
use ledgerline_core::protocol::Build;
use ledgerline_files::{Tree, about, follow_links, in_parallel, is_object, resolved, shown};
use ledgerline_host::is_python;
use ledgerline_results::{Provenance, Source, Start, path_in};

use crate::companions::companions;
use crate::exit::bad_input;
use crate::imports::{drop_stale_bytecode, modules_on_the_path, own_modules};
use crate::job::Job;
use crate::program::BuiltIn;

/// What the user says about the program's files.
#[derive(clap::Args, Clone, Default)]
pub struct Declared {
    /// A file or folder that your program reads, other than those among its arguments. It must not change during the run
    #[arg(long, value_name = "PATH")]
    pub input: Vec<PathBuf>,
    /// A file or folder that your program writes. Without this, one that an argument names is an input
    #[arg(long, value_name = "PATH")]
    pub output: Vec<PathBuf>,
    /// Run your script with exactly these Python packages: a requirements file with pinned versions, or a folder of
    /// wheels. Each machine builds the environment once
    #[arg(long, value_name = "FILE|FOLDER")]
    pub requirements: Option<PathBuf>,
}

/// The program or an input, as it was when the run began.
#[derive(Clone)]
pub struct Hashed {
    /// As the job names it.
    pub path: PathBuf,
    /// Of its contents.
    pub hash: [u8; 32],
    /// What it holds, if it is a folder.
    pub tree: Option<Tree>,
}

/// The hash of a file's contents, here or in S3.
pub fn hash_of(file: &Path) -> io::Result<[u8; 32]> {
    if is_object(file) {
        return Object::open(file).and_then(|object| object.hash()).map_err(about(file));
    }
    Blob::of_file(file).map(|blob| blob.hash)
}

impl Job {
    /// Settles its inputs and outputs. `own` has the command's own folders, such as that of `--out`.
    ///
    /// The inputs come in this order, on which `verify` relies: the plain arguments, a script's modules, those of
    /// `--input`, the companions, those of `--requirements`, and the arguments that follow a `=`.
    pub fn declare(&mut self, declared: &Declared, own: &[PathBuf]) -> Result<()> {
        self.declare_beside(declared, own, &[])
    }

    /// The same for a job that also reads some `shared` files where they lie.
    pub(crate) fn declare_beside(&mut self, declared: &Declared, own: &[PathBuf], shared: &[PathBuf]) -> Result<()> {
        // The command's own output may be sent to a file inside an input folder.
        let printed = ["/proc/self/fd/1", "/proc/self/fd/2"].iter().flat_map(std::fs::canonicalize);
        self.outputs = own.iter().chain(&declared.output).map(|path| resolved(path)).chain(printed).collect();
        if let Some(both) = declared.input.iter().find(|path| self.outputs.contains(&resolved(path))) {
            let why =
                "is given to --input, and is also written. Name only the files and folders that the program reads";
            return Err(bad_input(format!("{} {why}", both.display())));
        }
        let is_input = |(_, path): &(&OsStr, &Path)| {
            self.built_in.is_none() && (path.is_file() || path.is_dir()) && !self.outputs.contains(&resolved(path))
        };
        let (mut plain, mut after_a_sign) = (Vec::new(), Vec::new());
        for (before, path) in self.args.iter().filter_map(|arg| path_in(arg)).filter(is_input) {
            if before.is_empty() { &mut plain } else { &mut after_a_sign }.push(path.to_owned());
        }
        let mut modules = BTreeSet::new();
        for script in [&self.program].into_iter().chain(&plain).chain(&after_a_sign) {
            if is_python(script) && script.is_file() {
                modules.extend(own_modules(&absolute(script)?).map_err(bad_input)?);
            }
        }
        self.requirements = declared.requirements.as_deref().map(|path| self.read_requirements(path)).transpose()?;
        if self.built_in.is_none() {
            let named = plain.iter().chain(&after_a_sign).chain(&declared.input).chain(shared).map(PathBuf::as_path);
            self.companions = companions(named, &self.outputs);
        }
        let named = declared
            .input
            .iter()
            .chain(&self.companions)
            .chain(self.requirements.iter().flat_map(|it| it.files()))
            .cloned();
        self.inputs.extend(plain.into_iter().chain(modules).chain(named).chain(after_a_sign));
        let mut folders = HashSet::new();
        self.inputs.retain(|path| *path != self.program && (!path.is_dir() || folders.insert(absolute(path).ok())));
        if self.built_in.is_none() {
            let sources = self.inputs.iter().chain([&self.program]).filter(|it| is_python(it) && it.is_file());
            let on_the_path = modules_on_the_path(sources.cloned().collect());
            self.inputs.iter().chain(&on_the_path).for_each(|path| drop_stale_bytecode(path));
        }
        Ok(())
    }

    /// Reads and checks what `--requirements` names.
    fn read_requirements(&self, path: &Path) -> Result<Requirements> {
        if !is_python(&self.program) {
            return Err(bad_input("--requirements is only for a program whose name ends in .py"));
        }
        Requirements::read("/".as_ref(), &std::env::current_dir()?, path)
            .map_err(|error| bad_input(format!("{error:#}")))
    }

    /// Refuses an argument from which the program would not read what the user has sent: standard input, which is empty
    /// in a run, or a pipe if that `has_nodes`.
    pub fn refuse_streams(&self, has_nodes: bool) -> Result<()> {
        for (_, path) in self.args.iter().filter_map(|arg| path_in(arg)).filter(|_| self.built_in.is_none()) {
            let is_a_pipe = path.metadata().is_ok_and(|it| it.file_type().is_fifo());
            let why = match descriptor_of(path) {
                Some((0, _)) => "is standard input, which is empty in a run",
                Some((1 | 2, _) | (_, false)) => continue,
                _ if is_a_pipe && has_nodes && !self.outputs.contains(&resolved(path)) => {
                    "is a pipe, which only one node could read, and only once"
                }
                _ => continue,
            };
            let remedy = "Put the data in a file, and name that. If the program writes to a pipe, give it to --output";
            return Err(bad_input(format!("{} {why}. {remedy}", path.display())));
        }
        Ok(())
    }

    /// The files that an input stands for, if it is a set of a flood's.
    pub fn set(&self, input: &Path) -> Option<&Tree> {
        self.flood.as_ref()?.0.as_one.get(input)
    }

    /// The hash of an input that is in S3. It has no pin: its chunks' hashes guard it.
    pub fn hash_in_bucket(
        &self,
        input: &Path,
        hash: impl Fn(&Path) -> io::Result<[u8; 32]> + Sync,
    ) -> io::Result<[u8; 32]> {
        let hash = |path: &Path| hash(path).map_err(ledgerline_files::about(path));
        let Some(set) = self.set(input) else { return hash(input) };
        Ok(set.hash(in_parallel(&Vec::from_iter(set.paths()), |path| hash(path))?))
    }

    /// What an input holds, if it is a folder or a set of a flood's files.
    pub fn list(&self, input: &Path) -> Result<Option<Tree>> {
        if let Some(set) = self.set(input) {
            return Ok(Some(set.clone()));
        }
        let tree = input.is_dir().then(|| Tree::list(input, &self.outputs));
        tree.transpose().map_err(|error| not_an_input(input, &error))
    }

    /// Describes the job that `words` named to its output folder. `hashed` has its program and all its inputs.
    pub fn start(&self, words: &[OsString], hashed: &[Hashed]) -> Result<Start> {
        let mut hashed = Vec::from_iter(hashed);
        let mut list = None;
        if self.built_in == Some(BuiltIn::Tasks) {
            // The user knows the list by its text, unless that came through a pipe.
            hashed.retain(|it| it.path != self.inputs[0]);
            if let Some(path) = words.last().map(Path::new).filter(|list| list.is_file()) {
                list = Some(Hashed { path: path.into(), hash: hash_of(path)?, tree: None });
            }
        }
        let command = words.iter().map(|word| word.to_string_lossy().into_owned()).collect();
        let requirements = self.requirements.as_ref().map(|it| it.path.display().to_string());
        let release = Build::this().release.into();
        let mut provenance = Provenance { release, command, requirements, ..Provenance::default() };
        let mut inputs = Vec::new();
        for Hashed { path, hash, tree } in list.iter().chain(hashed) {
            let place = absolute(path)?;
            let source = Source { path: shown(&place), blake3: blake3::Hash::from(*hash).to_string() };
            match *path == self.program {
                true => provenance.program = Some(source),
                false => provenance.inputs.push(source),
            }
            if let Some(tree) = tree {
                provenance.outputs.extend(tree.left_out.iter().map(|it| place.join(it).display().to_string()));
                let root = absolute(&tree.root)?;
                inputs.extend(tree.files.iter().map(|file| root.join(file).into()));
            }
            inputs.push(place.into());
        }
        // `verify` must tell these from inputs that were absent.
        let words = self.args.iter().filter_map(|arg| arg.to_str()).filter(|_| self.built_in.is_none());
        let named = words
            .flat_map(|word| [0].into_iter().chain(word.match_indices('=').map(|it| it.0 + 1)).map(|at| &word[at..]));
        let written = named.flat_map(absolute).filter(|path| self.outputs.contains(&resolved(path)));
        provenance.outputs.extend(written.map(|path| shown(&path)));
        Ok(Start { provenance, inputs, reads_others: self.built_in.is_none(), ..Start::default() })
    }
}

/// Which of this process's descriptors a path leads through, and whether that is open for reading.
fn descriptor_of(path: &Path) -> Option<(u32, bool)> {
    let (ours, mut found) = (resolved("/proc/self/fd".as_ref()), None);
    follow_links(&absolute(path).ok()?, |step| {
        if step.parent() == Some(&ours) {
            found.get_or_insert(step.to_owned());
        }
        step.read_link().ok()
    });
    let link = found?;
    Some((link.file_name()?.to_str()?.parse().ok()?, link.symlink_metadata().ok()?.mode() & 0o400 != 0))
}

/// The refusal of a folder that can't be read through.
pub fn not_an_input(folder: &Path, error: &io::Error) -> anyhow::Error {
    let folder = folder.display();
    bad_input(format!(
        "the folder {folder} is an input, and can't be hashed: {error}. \
         If the program only writes there, give --output {folder}"
    ))
}
