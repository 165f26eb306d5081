//! The user's files that had to leave their places. They go to [`REPLACED_FOLDER`], which nothing deletes.

use std::fs;
use std::path::{Path, PathBuf};

use crate::error::At;
use crate::names::sidecars;
use crate::{REPLACED_FOLDER, Result, sync};

/// Moves the file `name` of the folder `from` there, with its sidecars. Returns each one's old name and new path.
pub(crate) fn keep_for_user(out: &Path, from: &Path, name: &str) -> Result<Vec<(String, PathBuf)>> {
    let new_path = unused(out.join(REPLACED_FOLDER).join(name));
    let keep = |member: String| {
        let new_name = member.strip_prefix(name).map_or(member.clone().into(), |end| with_end(&new_path, end));
        keep_as(out, &from.join(&member), &new_name).map(|kept| (member, kept))
    };
    // The file goes last, so that no crash leaves its sidecars to another raster.
    sidecars(name).chain([name.into()]).filter(|member| is_taken(&from.join(member))).map(keep).collect()
}

/// Moves one file there, under `name` or a numbered form of it, and returns its new path.
pub(crate) fn keep_as(out: &Path, file: &Path, name: &Path) -> Result<PathBuf> {
    let to = unused(out.join(REPLACED_FOLDER).join(name));
    make_parent(&to)?;
    fs::rename(file, &to).at(file)?;
    to.ancestors().skip(1).take_while(|folder| folder.starts_with(out)).try_for_each(sync)?;
    Ok(to)
}

/// Whether anything but a folder has this name.
pub(crate) fn is_taken(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|file| !file.is_dir())
}

/// The first of the folders on the way from `top` to the file `name` that is a link. Such a link is the user's, and so is
/// all behind it.
pub(crate) fn link_above<'a>(top: &Path, name: &'a str) -> Option<&'a str> {
    name.match_indices('/').map(|(slash, _)| &name[..slash]).find(|folder| top.join(folder).is_symlink())
}

pub(crate) fn make_parent(path: &Path) -> Result<()> {
    path.parent().map_or(Ok(()), fs::create_dir_all).at(path)
}

/// Removes the folders between `top` and a file that has gone, as far as they are empty.
pub(crate) fn remove_empty_parents(top: &Path, file: &Path) {
    _ = file.ancestors().skip(1).take_while(|folder| *folder != top).try_for_each(fs::remove_dir);
}

/// `path`, or else the first of `path-1`, `path-2` and so on that names nothing.
pub(crate) fn unused(path: PathBuf) -> PathBuf {
    let numbered = (1u64..).map(|number| with_end(&path, &format!("-{number}")));
    [path.clone()].into_iter().chain(numbered).find(|path| path.symlink_metadata().is_err()).expect("numbers don't end")
}

fn with_end(path: &Path, end: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(end);
    name.into()
}
