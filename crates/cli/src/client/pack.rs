//! Turns a [job](crate::job::Job) into a [`Package`]: which files go, which stay on shared storage, and their hashes.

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
use ledgerline_results::{Start, path_in};
use walkdir::WalkDir;

use crate::environment::Named;
use crate::exit::bad_input;
use crate::job;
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
    job.check_options::<super::submit::Args>()?;
    let folder = std::env::current_dir()?;
    let shared = [files_in(shared)?, opened_by_absolute_path(words, &folder)?].concat();
    let added = files_in(inputs)?;
    let shipped = [std::slice::from_ref(&job.program), &job.inputs, &job.option_files, &added].concat();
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
    let argument = |text| argument(text, inputs, &added, |path| numbers.get(&place(path).ok()?).copied());
    let args = job.args.iter().map(argument).collect::<Result<_>>()?;
    let env = variables.for_nodes(if job.built_in.is_none() { &paths } else { &[] })?;
    // Its links are not followed: an environment's Python is a link to the system's.
    let python = python.map(normalized).transpose()?;
    let provenance = start.provenance.clone();
    let package = Package { files, args, folder, env, python, provenance };
    package.check().map_err(bad_input)?;
    Ok(Packed { package, files: local, start, size: job.size()? })
}

/// An argument that names an input is rewritten on each machine, unless it stays inside the working folder. `inputs` are
/// those of `--input`, and `added` their files.
fn argument(
    text: &OsString,
    inputs: &[PathBuf],
    added: &[PathBuf],
    number_of: impl Fn(&Path) -> Option<usize>,
) -> Result<Arg> {
    let Some((before, path)) = path_in(text) else { return Ok(Arg::Text(text.clone())) };
    let (place, leaves) =
        (normalized(path)?, path.components().any(|step| matches!(step, Component::RootDir | Component::ParentDir)));
    let holds =
        |folder: &Path, path: &Path| Ok::<_, std::io::Error>(normalized(path)?.starts_with(normalized(folder)?));
    Ok(match number_of(path) {
        Some(_) if !before.is_empty() => Arg::Path(before.into(), if leaves { place } else { path.into() }),
        Some(number) if leaves => Arg::File(number as u32),
        _ if path.is_relative() || !path.is_dir() => Arg::Text(text.clone()),
        _ if inputs.iter().any(|input| holds(input, path).unwrap_or(false)) => {
            Arg::Path(before.into(), if text.as_encoded_bytes().ends_with(b"/") { place.join("") } else { place })
        }
        _ if added.iter().any(|file| holds(path, file).unwrap_or(false)) => {
            let why = "would be read in place, and not the copies of the files in it that --input names";
            return Err(bad_input(format!(
                "{} {why}. Give the whole folder to --input, or its files to --shared",
                path.display()
            )));
        }
        _ => Arg::Text(text.clone()),
    })
}

/// The files among `paths`, and those inside the folders among them.
fn files_in(paths: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in paths.iter().flat_map(|path| WalkDir::new(path).follow_links(true).sort_by_file_name()) {
        let entry = entry.map_err(|error| bad_input(error.to_string()))?;
        if files.len() == MAX_FILES && entry.file_type().is_file() {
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

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::ffi::OsStrExt;

    use super::*;

    fn packed(args: &[String], inputs: &[PathBuf]) -> Result<Package> {
        let words =
            Vec::from_iter(["/bin/true"].into_iter().chain(args.iter().map(String::as_str)).map(OsString::from));
        pack(&words, inputs, &[], None, &Named::holding_back_all(), Path::new("/absent")).map(|packed| packed.package)
    }

    #[test]
    fn arguments_name_the_shipped_copies() {
        let dir = tempfile::tempdir().unwrap();
        let (data, rates) = (dir.path().join("data"), dir.path().join("rates"));
        fs::create_dir(&data)
            .and_then(|()| fs::write(data.join("day"), "1"))
            .and_then(|()| fs::write(&rates, "2"))
            .unwrap();
        let args = [format!("{}/", data.display()), format!("--rates={}", rates.display())];
        let package = packed(&args, std::slice::from_ref(&data)).unwrap();
        assert_eq!(package.args, [Arg::Path("".into(), data.clone()), Arg::Path("--rates=".into(), rates.clone())]);
        assert!(package.files.iter().any(|file| file.path == rates));

        let error = packed(&args, &[data.join("day")]).unwrap_err();
        assert!(error.to_string().contains("would be read in place"), "{error}");
    }

    #[test]
    fn a_name_that_is_not_utf_8_is_refused_by_name() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join(std::ffi::OsStr::from_bytes(b"d\xe9bit")), "1").unwrap();
        assert!(packed(&[], &[dir.path().into()]).unwrap_err().to_string().contains("not UTF-8"));
    }

    #[test]
    fn as_many_inputs_as_the_limit_are_taken() {
        let dir = tempfile::tempdir().unwrap();
        (0..10_000).for_each(|number| fs::write(dir.path().join(number.to_string()), "").unwrap());
        packed(&[], &[dir.path().into()]).unwrap();
        fs::write(dir.path().join("more"), "").unwrap();
        packed(&[], &[dir.path().into()]).unwrap_err();
    }
}
