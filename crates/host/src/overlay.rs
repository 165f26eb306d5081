//! Folders that a program may write to without changing them for anybody else.

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::{env, io};

use nix::mount::{MsFlags, mount};
use serde::{Deserialize, Serialize};

use crate::private_copies::enter_namespace;

/// The program finds all of `folder` at its path, and its changes there go to `changes`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Overlay {
    /// Absolute, and without links.
    pub folder: OsString,
    /// An absolute path that does not exist yet.
    pub changes: OsString,
}

/// Puts them in place for this process, which has one thread, and its descendants. Some systems forbid that.
pub(crate) fn put_in_place(overlays: &[Overlay]) -> io::Result<()> {
    if overlays.is_empty() {
        return Ok(());
    }
    let (working_folder, mounts) = (env::current_dir()?, fs::read("/proc/self/mounts")?);
    enter_namespace()?;
    for Overlay { folder, changes } in overlays {
        let is_inside = |point: &str| Path::new(point).parent().is_some_and(|it| it.starts_with(folder));
        if String::from_utf8_lossy(&mounts).lines().filter_map(|line| line.split(' ').nth(1)).any(is_inside) {
            return Err(io::Error::other("an overlay would hide a mount"));
        }
        let [upper, work] = ["upper", "work"].map(|name| Path::new(changes).join(name));
        [&upper, &work].into_iter().try_for_each(fs::create_dir_all)?;
        // A path could have a comma or a colon in it.
        let layers = [File::open(folder)?, File::open(upper)?, File::open(work)?];
        let [lower, upper, work] = layers.each_ref().map(|it| format!("/proc/self/fd/{}", it.as_raw_fd()));
        let options = format!("lowerdir={lower},upperdir={upper},workdir={work},userxattr");
        mount(Some("overlay"), &**folder, Some("overlay"), MsFlags::empty(), Some(&*options))?;
    }
    // It may lie under one of them.
    env::set_current_dir(working_folder)
}
