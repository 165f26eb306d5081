//! A program that may write anywhere, and changes nothing for anybody else.

use std::collections::HashSet;
use std::ffi::OsString;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use ledgerline_files::PrivateView;
use nix::errno::Errno;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::watch::{self, Act, Hear, Use};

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
    /// What it returns must hear each use of a path. Where the system allows no listening, all other folders stay read-only.
    pub(crate) fn put_in_place(&self) -> io::Result<Option<impl Hear + use<>>> {
        let (folders, is_heard) = (Vec::from_iter(self.folders.iter().map(Into::into)), watch::check_system().is_ok());
        let view = PrivateView::enter(&folders, self.shared.as_ref(), is_heard)
            .map_err(|why| io::Error::other(format!("the program can't have a private view of its folders ({why})")))?;
        let covers = Mutex::new(Covers { view, met: HashSet::new() });
        Ok(is_heard.then_some(move |heard: Result<Use, &'static str>| match heard {
            Ok(used) => prepare(&covers, &used),
            Err(_) => covers.lock().view.close_later_mounts().map_err(|_| Errno::EROFS),
        }))
    }
}

struct Covers {
    view: PrivateView,
    met: HashSet<PathBuf>,
}

fn prepare(covers: &Mutex<Covers>, used: &Use) -> Result<(), Errno> {
    // This look mounts a share that is mounted on demand.
    let path = used.real_path(|step| fs::read_link(step).ok());
    let kind = path.symlink_metadata().ok().map(|it| it.file_type());
    let mut covers = covers.lock();
    if covers.view.close_later_mounts().is_err() && used.changes() {
        return Err(Errno::EROFS);
    }
    // What can't be covered stays read-only, and the program's call says so.
    _ = covers.cover(used, &path, kind);
    Ok(())
}

impl Covers {
    fn cover(&mut self, used: &Use, path: &Path, kind: Option<fs::FileType>) -> io::Result<()> {
        let Self { view, met } = self;
        if kind.is_some_and(|it| it.is_fifo()) {
            match used.act {
                Act::Read | Act::Update | Act::Append => return view.reach_pipe(path),
                // A rename follows no link.
                Act::Write if used.follows => return view.reach_pipe(path),
                Act::Write | Act::Remove | Act::MoveAway => view.leave_pipe(path)?,
                _ => {}
            }
        }
        let [is_file, is_folder] =
            [fs::FileType::is_file, fs::FileType::is_dir].map(|is| kind.as_ref().is_some_and(is));
        let folder = match used.changes() {
            true if kind.is_none_or(|it| it.is_symlink()) || is_file || is_folder => path.parent(),
            // A process that has entered a folder would stay under any later overlay.
            false if is_folder && matches!(used.act, Act::Find | Act::Enter) && view.may_change(path) => Some(path),
            _ => None,
        };
        let is_the_kernels =
            |it: &Path| ["/proc", "/sys", "/dev"].iter().any(|top| it.starts_with(top)) && !it.starts_with("/dev/shm");
        if let Some(folder) = folder.filter(|it| !is_the_kernels(it) && it.is_dir() && met.insert(it.into())) {
            view.cover_round(folder)?;
        }
        match used.act {
            Act::MoveAway if is_folder => view.loosen(path),
            Act::Update | Act::Append | Act::Write if is_file && used.follows => view.replace_if_foreign(path),
            _ => Ok(()),
        }
    }
}
