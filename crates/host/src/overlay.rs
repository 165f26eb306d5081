//! A program that may write anywhere, and changes nothing for anybody else.

use std::collections::HashSet;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::{fs, io};

use ledgerline_files::PrivateView;
use serde::{Deserialize, Serialize};

use crate::watch::{Act, Use};

/// The program finds all files at their paths, and its changes go elsewhere. All paths are absolute, and without links.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Overlays {
    /// Those that take changes from the start. Others do once the program is heard to need that.
    pub folders: Vec<OsString>,
    /// A folder that stays the real one. Its subfolder `changes` gets those.
    pub shared: OsString,
}

impl Overlays {
    /// Puts them in place for this process, which has one thread, and its descendants. Its error has no number.
    ///
    /// What it returns must hear each use of a path, or else all other folders stay read-only.
    pub(crate) fn put_in_place(&self) -> io::Result<impl FnMut(Result<Use, &'static str>) + Send + use<>> {
        let mut view =
            PrivateView::enter(&Vec::from_iter(self.folders.iter().map(Into::into)), Some(self.shared.as_ref()))
                .map_err(|why| {
                    io::Error::other(format!("the program can't have a private view of its folders ({why})"))
                })?;
        let mut met = HashSet::new();
        // What can't be covered stays read-only, and the program's call says so.
        Ok(move |heard: Result<Use, _>| _ = heard.map(|used| prepare(&mut view, &mut met, &used)))
    }
}

fn prepare(view: &mut PrivateView, met: &mut HashSet<PathBuf>, used: &Use) -> io::Result<()> {
    // A process that has entered a folder would stay under any later overlay.
    if !used.changes() && !matches!(used.act, Act::Find | Act::Enter) {
        return Ok(());
    }
    let path = used.real_path(|step| fs::read_link(step).ok());
    let kind = path.symlink_metadata().ok().map(|it| it.file_type());
    let is_folder = kind.is_some_and(|it| it.is_dir());
    let folder = match used.changes() {
        true if kind.is_none_or(|it| it.is_file() || it.is_symlink()) || is_folder => path.parent(),
        false if is_folder && view.may_change(&path) => Some(&*path),
        _ => None,
    };
    let is_the_kernels =
        |it: &Path| ["/proc", "/sys", "/dev"].iter().any(|top| it.starts_with(top)) && !it.starts_with("/dev/shm");
    if let Some(folder) = folder.filter(|it| !is_the_kernels(it) && it.is_dir() && met.insert(it.into())) {
        view.cover_round(folder)?;
    }
    if is_folder && used.act == Act::MoveAway { view.loosen(&path) } else { Ok(()) }
}
