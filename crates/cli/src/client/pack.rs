//! Turns a [`Job`] into a [`Package`]: which files go, which stay on shared storage, and their hashes.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::path::{Component, Path, PathBuf};

use anyhow::Result;
use ledgerline_api::package::{Arg, Input, MAX_FILES, Package, normalized};
use ledgerline_api::sizing::JobSize;
use ledgerline_blobs::Blob;
use ledgerline_files::in_parallel;
use ledgerline_flood::io::Scenario;
use ledgerline_results::Start;
use walkdir::WalkDir;

use crate::environment::Named;
use crate::exit::bad_input;
use crate::job::{self, Job};
use crate::program::BuiltIn;

/// Where a package says that files made for the submission are, so that repeating it gives the same package.
const MADE_FILES: &str = "/.ledgerline";

/// A package, and where its shipped files are on this machine.
pub(super) struct Packed {
    pub package: Package,
    pub files: HashMap<Blob, PathBuf>,
    /// For the folder that gets its results.
    pub start: Start,
    pub size: JobSize,
}

/// Checks and hashes what `words` name, with the further files and folders `inputs` and `shared`. It blocks.
pub(super) fn pack(
    words: &[OsString],
    inputs: &[PathBuf],
    shared: &[PathBuf],
    python: Option<&Path>,
    variables: &Named,
    scratch: &Path,
) -> Result<Packed> {
    let job = job::prepare(words, scratch)?;
    let folder = std::env::current_dir()?;
    let shared = [files_in(shared)?, opened_by_absolute_path(words, &folder)?].concat();
    let shipped = [vec![job.program.clone()], job.inputs.clone(), files_in(inputs)?].concat();
    let place = |path: &Path| match path.strip_prefix(scratch) {
        Ok(made) => Ok(Path::new(MADE_FILES).join(made)),
        Err(_) => normalized(path),
    };

    let (mut files, mut local, mut numbers) = (Vec::<Input>::new(), HashMap::new(), HashMap::new());
    let paths = [&shipped[..], &shared].concat();
    let blobs = in_parallel(&paths, |path| Blob::of_file(path)).map_err(bad_input)?;
    let mut described = HashSet::new();
    let hashes = paths.iter().cloned().zip(blobs.iter().map(|blob| blob.hash));
    let hashes = Vec::from_iter(hashes.filter(|(path, _)| described.insert(normalized(path).ok())));
    let start = Start { reads_others: false, ..job.start(words, &hashes)? };
    for (index, (path, blob)) in paths.iter().zip(blobs).enumerate() {
        let input = Input { path: place(path)?, blob, shared: index >= shipped.len() };
        local.insert(input.blob, path.clone());
        match numbers.entry(input.path.clone()) {
            Entry::Vacant(number) => {
                number.insert(files.len());
                files.push(input);
            }
            Entry::Occupied(number) if files[*number.get()].blob == input.blob => files[*number.get()] = input,
            Entry::Occupied(_) => {
                let why = "has changed just now, or a `..` after a symbolic link gives two files this one path";
                return Err(bad_input(format!("{} {why}", input.path.display())));
            }
        }
    }
    let args = arguments(&job, |path| numbers.get(&place(path).ok()?).copied());
    let env = variables.for_nodes(if job.built_in.is_none() { &paths } else { &[] })?;
    // Its links are not followed: an environment's Python is a link to the system's.
    let python = python.map(normalized).transpose()?;
    let provenance = start.provenance.clone();
    let package = Package { files, args, folder, env, python, provenance };
    package.check().map_err(bad_input)?;
    Ok(Packed { package, files: local, start, size: job.size()? })
}

/// An argument that names an input is rewritten on each machine, unless it stays inside the working folder.
fn arguments(job: &Job, number_of: impl Fn(&Path) -> Option<usize>) -> Vec<Arg> {
    let argument = |text: &OsString| {
        let path = Path::new(text);
        let leaves = path.components().any(|step| matches!(step, Component::RootDir | Component::ParentDir));
        number_of(path).filter(|_| leaves).map_or_else(|| Arg::Text(text.clone()), |number| Arg::File(number as u32))
    };
    job.args.iter().map(argument).collect()
}

/// The files among `paths`, and those inside the folders among them.
fn files_in(paths: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in paths.iter().flat_map(|path| WalkDir::new(path).follow_links(true).sort_by_file_name()) {
        let entry = entry.map_err(|error| bad_input(error.to_string()))?;
        if files.len() == MAX_FILES {
            let path = entry.path().display();
            return Err(bad_input(format!("{path}: a run has at most {MAX_FILES} files. Name fewer, or pack them")));
        } else if entry.file_type().is_file() {
            files.push(entry.into_path());
        } else if !entry.file_type().is_dir() {
            return Err(bad_input(format!("{} is neither a plain file nor a folder", entry.path().display())));
        }
    }
    Ok(files)
}

/// The files that a scenario names by absolute path. Every node opens those at that path, so a copy would be unused.
fn opened_by_absolute_path(words: &[OsString], folder: &Path) -> Result<Vec<PathBuf>> {
    let (Some(BuiltIn::Flood), [_, scenario]) = (BuiltIn::named(&words[0]), words) else { return Ok(Vec::new()) };
    // Opened by a relative path, a scenario gives absolute paths only for the files that it names so.
    let mut relative: PathBuf = folder.components().skip(1).map(|_| Component::ParentDir).collect();
    relative.extend(folder.join(scenario).components().skip(1));
    let scenario = Scenario::open(&relative).map_err(bad_input)?;
    Ok(scenario.inputs().iter().filter(|path| path.is_absolute()).cloned().collect())
}
