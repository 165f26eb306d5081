//! What a folder holds, at any depth.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::passing::is_passing;
use crate::{about, resolved};

/// The most files and folders that a [`Tree`] may have.
const MAX_ENTRIES: usize = 1_000_000;

/// A listing of a folder, through its symbolic links. All but `root` is relative to that, and sorted by name.
#[derive(Clone, Debug, Default)]
pub struct Tree {
    /// The folder, as it was named.
    pub root: PathBuf,
    /// Its plain files.
    pub files: Vec<PathBuf>,
    /// The folder itself, and those inside it.
    pub folders: Vec<PathBuf>,
    /// What is no part of it, whether or not that exists yet.
    pub left_out: Vec<PathBuf>,
    /// The entries that may be reached through a symbolic link.
    pub(crate) links: Vec<PathBuf>,
    /// The links that lead nowhere.
    pub(crate) broken_links: Vec<PathBuf>,
}

impl Tree {
    /// Lists `root`, without the files and folders `left_out`.
    pub fn list(root: &Path, left_out: &[PathBuf]) -> io::Result<Self> {
        let left_out = Vec::from_iter(left_out.iter().map(|path| resolved(path)));
        let mut tree = Self { root: root.into(), ..Self::default() };
        tree.add_folder(Path::new(""), &left_out, &mut Vec::new())?;
        Ok(tree)
    }

    /// Only these files, under the deepest folder that holds them all. It has no `folders`, since others may come and go there.
    pub fn of_files(paths: &[PathBuf]) -> io::Result<Self> {
        let paths = paths.iter().map(std::path::absolute).collect::<io::Result<Vec<_>>>()?;
        let mut above = paths.first().into_iter().flat_map(|first| first.ancestors().skip(1));
        let root = above.find(|root| paths.iter().all(|path| path.starts_with(root))).unwrap_or(Path::new("/"));
        let files = Vec::from_iter(paths.iter().map(|path| path.strip_prefix(root).unwrap_or(path).to_owned()));
        Ok(Self { root: root.into(), links: files.clone(), files, ..Self::default() })
    }

    /// `above` has the real paths of the folders on the way, so that a link back to one of them is not followed.
    fn add_folder(&mut self, folder: &Path, left_out: &[PathBuf], above: &mut Vec<PathBuf>) -> io::Result<()> {
        let place = self.root.join(folder);
        let real = place.canonicalize().map_err(about(&place))?;
        if above.contains(&real) {
            return Ok(());
        }
        let inside = left_out.iter().filter_map(|path| path.strip_prefix(&real).ok());
        for path in inside.filter(|path| *path != Path::new("")).map(|path| folder.join(path)) {
            if !self.left_out.contains(&path) {
                self.left_out.push(path);
            }
        }
        self.folders.push(folder.into());
        above.push(real);
        for name in names_in(&place)? {
            let (path, place) = (folder.join(&name), place.join(&name));
            if self.left_out.contains(&path) {
                continue;
            }
            if place.is_symlink() && left_out.contains(&resolved(&place)) {
                self.left_out.push(path);
                continue;
            }
            if self.files.len() + self.folders.len() >= MAX_ENTRIES {
                let why = format!("it holds over {MAX_ENTRIES} files and folders");
                return Err(about(&self.root)(io::Error::other(why)));
            }
            // A socket, a pipe or a link that leads nowhere has no contents.
            let Ok(found) = fs::metadata(&place) else {
                self.broken_links.push(path);
                continue;
            };
            self.links.extend(place.is_symlink().then(|| path.clone()));
            if found.is_dir() {
                self.add_folder(&path, left_out, above)?;
            } else if found.is_file() {
                self.files.push(path);
            }
        }
        above.pop();
        Ok(())
    }

    /// The paths of its files.
    pub fn paths(&self) -> impl Iterator<Item = PathBuf> {
        self.files.iter().map(|file| self.root.join(file))
    }

    /// The paths of the links in it, broken ones too.
    pub fn links(&self) -> impl Iterator<Item = PathBuf> {
        self.links.iter().chain(&self.broken_links).map(|link| self.root.join(link))
    }

    /// The folders inside it, but for those on the way to an output, which may come and go.
    pub fn subfolders(&self) -> impl Iterator<Item = &PathBuf> {
        self.folders.iter().skip(1).filter(|folder| !self.left_out.iter().any(|output| output.starts_with(folder)))
    }

    /// One hash of its subfolders' names and its files' names and contents, from the hash of each file.
    pub fn hash(&self, of_files: impl IntoIterator<Item = [u8; 32]>) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_derive_key("ledgerline folder 1");
        for (name, hash) in self.files.iter().zip(of_files) {
            hasher.update(name.as_os_str().as_encoded_bytes()).update(&[0]).update(&hash);
        }
        for folder in self.subfolders() {
            hasher.update(folder.as_os_str().as_encoded_bytes()).update(b"/\0");
        }
        hasher.finalize().into()
    }
}

/// The names in a folder, sorted.
pub(crate) fn names_in(folder: &Path) -> io::Result<Vec<OsString>> {
    let names = fs::read_dir(folder).and_then(|entries| entries.map(|entry| Ok(entry?.file_name())).collect());
    let mut names: Vec<OsString> = names.map_err(about(folder))?;
    names.retain(|name| !is_passing(folder, name));
    names.sort();
    Ok(names)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_listing_follows_links_but_not_in_circles_and_leaves_out_what_it_is_told_to() {
        let top = tempfile::tempdir().unwrap();
        let path = |name: &str| top.path().join(name);
        for file in ["data/a", "data/logs/old", "data/__pycache__/a.pyc", "elsewhere/b", "results/c"] {
            fs::create_dir_all(path(file).parent().unwrap()).and_then(|()| fs::write(path(file), "")).unwrap();
        }
        for (target, link) in [("../elsewhere", "far"), (".", "circle"), ("absent", "broken"), ("../results", "out")] {
            symlink(target, path("data").join(link)).unwrap();
        }
        let tree = Tree::list(&path("data"), &["data/logs", "elsewhere/new", "results"].map(path)).unwrap();
        assert_eq!(tree.files, ["a", "far/b"].map(PathBuf::from));
        assert_eq!(tree.left_out, ["logs", "far/new", "out"].map(PathBuf::from));
    }
}
