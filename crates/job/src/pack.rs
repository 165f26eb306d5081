//! Turns a [job](crate::job::Job) into a [`Package`]: which files go, which stay on shared storage, and their hashes.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Result, bail};
use ledgerline_api::package::{Arg, Folders, HELD_BACK, Input, MAX_FILES, Package, normalized};
use ledgerline_api::sizing::JobSize;
use ledgerline_blobs::Blob;
use ledgerline_chunks::Commit;
use ledgerline_client::LocalFiles;
use ledgerline_files::{Tree, about, follow_links, in_parallel, resolved, without_steps_back};
use ledgerline_flood::io::Scenario;
use ledgerline_host::watch::UNWATCHED_ENV;
use ledgerline_results::{Start, path_in};

use crate::environment::Named;
use crate::exit::bad_input;
use crate::flood_files::FloodFiles;
use crate::inputs::{Declared, Hashed};
use crate::job::{self, Job};

/// Where a package says that files made for the submission are, so that repeating it gives the same package.
const MADE_FILES: &str = "/.ledgerline";
/// How the names begin of the files that Python writes for one submission. It deletes them afterwards, so they are always sent.
const FILES_OF_A_DICT: &str = ".scenario-";
/// Every node loads their catalog, at about 150 bytes a file.
const FLOOD_FILES_MAX: usize = 250_000;

/// A package, and where its shipped files are on this machine.
pub(super) struct Contents {
    pub package: Package,
    pub files: LocalFiles,
    /// For the folder that gets its results.
    pub start: Start,
    pub size: JobSize,
    pub identity: ledgerline_local::Identity,
    pub notes: Vec<String>,
}

/// What the user has given to `submit`.
pub(super) struct Parcel {
    pub words: Vec<OsString>,
    /// The command's file, unless this process runs it.
    pub command: Option<PathBuf>,
    pub declared: Declared,
    pub shared: Vec<PathBuf>,
    pub python: Option<PathBuf>,
    pub variables: Named,
    /// The folders of the results and of the store.
    pub written: Vec<PathBuf>,
}

/// The program or an input, with its files.
struct Item {
    path: PathBuf,
    tree: Option<Tree>,
    files: Vec<PathBuf>,
    is_shared: bool,
}

/// One file or one pack, as a cluster holds it.
struct Stored {
    paths: Vec<PathBuf>,
    blob: Blob,
    shared: bool,
}

impl Parcel {
    /// Checks and hashes it. It blocks.
    pub fn pack(&self, scratch: &Path) -> Result<Contents> {
        let mut job = job::prepare(&self.words, scratch)?;
        if let Some(command) = self.command.as_ref().filter(|_| job.built_in.is_some()) {
            job.program.clone_from(command);
        }
        job.declare_beside(&self.declared, &self.written, &self.shared)?;
        job.refuse_streams(true)?;
        let (folder, items) = (std::env::current_dir()?, self.items(&job)?);
        let place = |path: &Path| match path.strip_prefix(scratch) {
            Ok(made) => Ok(Path::new(MADE_FILES).join(made)),
            Err(_) if job.reads_by_chunk() => without_steps_back(path),
            Err(_) => normalized(path),
        };

        let commit = Commit::default();
        let of_flood = self.flood_items(&job, &folder, &commit)?;
        let is_alone =
            |path: &&PathBuf| job.flood.is_none() || **path == job.program || commit.contents(path).is_none();
        let alone = items.iter().flat_map(|item| item.files.iter().filter(is_alone).map(|path| (path, item.is_shared)));
        let alone = Vec::from_iter(alone);
        let paths = Vec::from_iter(alone.iter().map(|&(path, _)| path.clone()));
        let distinct = Vec::from_iter(HashSet::<_>::from_iter(&paths));
        let blobs = in_parallel(&distinct, |path| Blob::of_file(path)).map_err(bad_input)?;
        let blobs = HashMap::<_, _>::from_iter(distinct.into_iter().zip(blobs));
        let alone =
            alone.into_iter().map(|(path, shared)| Stored { paths: vec![path.clone()], blob: blobs[path], shared });
        let (mut files, mut local, mut numbers) = (Vec::<Input>::new(), HashMap::new(), HashMap::new());
        for Stored { paths, blob, shared } in alone.chain(of_flood) {
            let modified = job.built_in.is_none().then(|| modified(&paths[0])).transpose()?;
            let mode = modified.and_then(|_| paths[0].metadata().ok()).map(|file| file.mode() & 0o777);
            let input = Input { path: place(&paths[0])?, blob, shared, modified, mode };
            local.insert(blob, paths);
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
        let hash_of = |path: &PathBuf| {
            let blob = blobs.get(path).copied().or_else(|| commit.contents(path).map(Blob::from));
            blob.expect("each file has been hashed").hash
        };
        let mut described = HashSet::new();
        let hashed = items.iter().filter(|item| described.insert(place(&item.path).ok())).map(|item| {
            let hash = item
                .tree
                .as_ref()
                .map_or_else(|| hash_of(&item.path), |tree| tree.hash(item.files.iter().map(hash_of)));
            Hashed { path: item.path.clone(), hash, tree: item.tree.clone() }
        });
        let hashed = Vec::from_iter(hashed);
        let start = Start { reads_others: false, ..job.start(&self.words, &hashed)? };
        let chunk_files = job.flood.as_ref().map(|(files, _)| commit.write(scratch, &files.extracts)).transpose()?;
        let chunk_files = chunk_files.map(|written| {
            written.map(|file| {
                local.insert(file.contents.into(), vec![file.path.clone()]);
                let path = Path::new(MADE_FILES).join(file.path.file_name().unwrap_or_default());
                Input { path, blob: file.contents.into(), shared: false, modified: None, mode: None }
            })
        });

        let mut folders = folders(&items, &self.declared.output, job.built_in.is_none())?;
        if job.built_in.is_none() {
            folders.links = links(&items)?;
        }
        let argument = |text| argument(text, &folders, |path| numbers.get(&place(path).ok()?).copied());
        let args = job.args.iter().map(argument).collect::<Result<_>>()?;
        let mut notes = Vec::new();
        let env = self.variables.for_nodes(if job.built_in.is_none() { &paths } else { &[] }, &mut notes)?;
        let sent = env
            .iter()
            .filter(|(name, _)| name != HELD_BACK && name != UNWATCHED_ENV)
            .map(|(name, value)| (name.clone(), Some(value.into())));
        let identity = job.identity(1, &self.words, &hashed, sent);
        // Its links are not followed: an environment's Python is a link to the system's.
        let python = self.python.as_deref().map(normalized).transpose()?;
        let protocol = Some(ledgerline_core::protocol::Build::this().protocols.newest);
        let package = Package {
            files,
            args,
            folder,
            env,
            python,
            provenance: start.provenance.clone(),
            folders,
            chunk_files,
            protocol,
            pythons: None,
        };
        package.check().map_err(bad_input)?;
        Ok(Contents { package, files: local, start, size: job.size()?, identity, notes })
    }

    /// Hashes a flood's files. It reads no others, so `--shared` only says which of them need not be sent.
    fn flood_items(&self, job: &Job, folder: &Path, commit: &Commit) -> Result<Vec<Stored>> {
        let Some(((files, _), scenario)) = job.flood.as_ref().zip(self.words.last().map(Path::new)) else {
            return Ok(Vec::new());
        };
        if files.paths().count() > FLOOD_FILES_MAX {
            return Err(bad_input(format!(
                "a flood on a cluster has at most {FLOOD_FILES_MAX} files: merge some of them"
            )));
        }
        let mut shared = HashSet::<_>::from_iter(named_by_absolute_path(scenario, files, folder)?);
        for path in &self.shared {
            path.metadata().map_err(about(path)).map_err(bad_input)?;
            shared.insert(without_steps_back(path)?);
        }
        let is_of_a_dict = |path: &Path| path.iter().any(|step| step.to_string_lossy().starts_with(FILES_OF_A_DICT));
        let is_shared = |path: &PathBuf| {
            !is_of_a_dict(path) && without_steps_back(path).is_ok_and(|it| it.ancestors().any(|it| shared.contains(it)))
        };
        let hash = |paths: &Vec<PathBuf>| {
            let blob = commit.add_stored(paths).map_err(bad_input)?.into();
            Ok(Stored { paths: paths.clone(), blob, shared: paths.iter().all(is_shared) })
        };
        in_parallel(&files.stored().map_err(bad_input)?, hash)
    }

    /// The program comes first, and the shared inputs last.
    fn items(&self, job: &Job) -> Result<Vec<Item>> {
        let shared = if job.flood.is_some() { &[][..] } else { &self.shared };
        let shipped = [&job.program].into_iter().chain(&job.inputs).map(|path| (path, false));
        let item = |(path, is_shared): (&PathBuf, bool)| {
            let tree = job.list(path)?;
            let files = tree.as_ref().map_or_else(|| vec![path.clone()], |tree| tree.paths().collect());
            if files.len() >= MAX_FILES && job.set(path).is_none() {
                let (path, most) = (path.display(), MAX_FILES - 1);
                return Err(bad_input(format!(
                    "{path}: a run has at most {most} files as inputs. Name fewer, or pack them. \
                     If the program only writes there, give --output {path}"
                )));
            }
            Ok(Item { path: path.clone(), tree, files, is_shared })
        };
        shipped.chain(shared.iter().map(|path| (path, true))).map(item).collect()
    }
}

/// Finds the `lost` files of a package on this machine, and makes those again that its submission had made. It blocks,
/// and changes the working folder meanwhile. `command` is as in [`Order::pack`](crate::Order::pack).
pub fn find_again(command: Option<PathBuf>, package: &Package, lost: &[Blob], scratch: &Path) -> Result<LocalFiles> {
    let (lost, mut files) = (HashSet::<_>::from_iter(lost), LocalFiles::new());
    let lost = Vec::from_iter(package.all_files().filter(|file| lost.contains(&file.blob)));
    if package.chunk_files.is_some() || lost.iter().any(|file| file.path.starts_with(MADE_FILES)) {
        let parcel = Parcel {
            words: package.provenance.command.iter().map(Into::into).collect(),
            command,
            declared: Declared::default(),
            shared: Vec::new(),
            python: None,
            variables: Named::holding_back_all(),
            written: Vec::new(),
        };
        let here = std::env::current_dir()?;
        std::env::set_current_dir(&package.folder).map_err(about(&package.folder))?;
        let packed = parcel.pack(scratch);
        std::env::set_current_dir(here)?;
        files = packed?.files;
    }
    let is_there = |file: &&&Input| Blob::of_file(&file.path).is_ok_and(|found| found == file.blob);
    let plain = Vec::from_iter(lost.iter().filter(|file| !files.contains_key(&file.blob)).filter(is_there));
    files.extend(plain.into_iter().map(|file| (file.blob, vec![file.path.clone()])));
    match lost.iter().find(|file| !files.contains_key(&file.blob)) {
        Some(file) if package.chunk_files.is_some() || file.path.starts_with(MADE_FILES) => {
            bail!("its inputs have changed since it was submitted")
        }
        Some(file) => bail!("{} is gone, or has changed since the run was submitted", file.path.display()),
        None => Ok(files),
    }
}

fn modified(path: &Path) -> Result<i64> {
    let found = path.metadata().map_err(about(path)).map_err(bad_input)?;
    Ok(found.mtime().saturating_mul(1_000_000_000).saturating_add(found.mtime_nsec()))
}

fn folders(items: &[Item], outputs: &[PathBuf], with_times: bool) -> Result<Folders> {
    let mut folders = Folders::default();
    for (tree, is_shared) in items.iter().filter_map(|item| Some((item.tree.as_ref()?, item.is_shared))) {
        let root = normalized(&tree.root)?;
        let filled = HashSet::<_>::from_iter(tree.files.iter().chain(&tree.folders).filter_map(|it| it.parent()));
        folders.empty.extend(tree.folders.iter().skip(1).filter(|it| !filled.contains(&***it)).map(|it| root.join(it)));
        folders.outputs.extend(tree.left_out.iter().map(|path| root.join(path)));
        folders.shared.extend(is_shared.then(|| root.clone()));
        for inside in tree.folders.iter().filter(|_| with_times) {
            folders.modified.push((root.iter().chain(inside).collect(), modified(&tree.root.join(inside))?));
        }
        folders.inputs.push(root);
    }
    for output in outputs {
        let place = normalized(output)?;
        folders.empty.extend(place.ancestors().find(|folder| folder.is_dir()).map(Into::into));
        folders.written.push(place);
    }
    Ok(folders)
}

/// The links in the inputs and on the way to them, by their real places.
fn links(items: &[Item]) -> Result<Vec<(PathBuf, PathBuf)>> {
    let mut links = BTreeMap::new();
    for path in items.iter().flat_map(|item| item.tree.iter().flat_map(Tree::links).chain([item.path.clone()])) {
        follow_links(&normalized(&path)?, |step| {
            let target = step.read_link().ok().filter(|_| !step.starts_with("/proc"))?;
            // A folder that the text enters and leaves again may not be shipped.
            let has_detour = target.iter().skip_while(|it| *it == ".." || *it == ".").any(|it| it == "..");
            let target = if has_detour { resolved(step) } else { target };
            links.insert(step.to_owned(), target.clone());
            Some(target)
        });
    }
    Ok(links.into_iter().collect())
}

/// An argument that names an input is rewritten on each machine, unless it stays inside the working folder.
fn argument(text: &OsString, folders: &Folders, number_of: impl Fn(&Path) -> Option<usize>) -> Result<Arg> {
    let Some((before, path)) = path_in(text) else { return Ok(Arg::Text(text.clone())) };
    let place = normalized(path)?;
    let leaves = path.components().any(|step| matches!(step, Component::RootDir | Component::ParentDir));
    Ok(match number_of(path) {
        Some(_) if !before.is_empty() => Arg::Path(before.into(), if leaves { place } else { path.into() }),
        Some(number) if leaves => Arg::File(number as u32),
        None if leaves && folders.inputs.contains(&place) => {
            Arg::Path(before.into(), if text.as_encoded_bytes().ends_with(b"/") { place.join("") } else { place })
        }
        _ => Arg::Text(text.clone()),
    })
}

/// The files that a scenario names by absolute path. Those are taken to lie on shared storage.
fn named_by_absolute_path(scenario: &Path, files: &FloodFiles, folder: &Path) -> Result<Vec<PathBuf>> {
    let place = |path: &PathBuf| path.is_absolute().then(|| Ok(without_steps_back(path)?));
    // Opened by a relative path, a scenario gives absolute paths only for the files that it names so.
    if scenario.is_relative() {
        return files.paths().filter_map(place).collect();
    }
    let mut relative: PathBuf = folder.components().skip(1).map(|_| Component::ParentDir).collect();
    relative.extend(scenario.components().skip(1));
    Scenario::open(&relative).map_err(bad_input)?.inputs().iter().filter_map(place).collect()
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::ffi::OsStrExt;

    use super::*;

    fn packed(args: &[String], inputs: &[PathBuf]) -> Result<Package> {
        let words =
            Vec::from_iter(["/bin/true"].into_iter().chain(args.iter().map(String::as_str)).map(OsString::from));
        let (declared, variables) =
            (Declared { input: inputs.into(), ..Declared::default() }, Named::holding_back_all());
        let parcel =
            Parcel { words, command: None, declared, shared: Vec::new(), python: None, variables, written: Vec::new() };
        parcel.pack(Path::new("/absent")).map(|packed| packed.package)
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
        let package = packed(&args, &[]).unwrap();
        assert_eq!(package.args, [Arg::Path("".into(), data.clone()), Arg::Path("--rates=".into(), rates.clone())]);
        assert_eq!(Vec::from_iter(package.files[1..].iter().map(|file| &file.path)), [&data.join("day"), &rates]);
    }

    #[test]
    fn a_folder_that_is_named_through_another_is_found_without_that() {
        let folder = normalized(Path::new("../cli/src")).unwrap();
        assert_eq!(packed(&["../cli/tests/../src".into()], &[]).unwrap().args, [Arg::Path("".into(), folder)]);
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
        (1..MAX_FILES).for_each(|number| fs::write(dir.path().join(number.to_string()), "").unwrap());
        packed(&[], &[dir.path().into()]).unwrap();
        fs::write(dir.path().join("more"), "").unwrap();
        packed(&[], &[dir.path().into()]).unwrap_err();
    }
}
