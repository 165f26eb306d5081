//! Folders that a program may write to without changing them for anybody else.

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::{env, io};

use nix::mount::{MsFlags, mount};
use nix::sched::{CloneFlags, unshare};
use serde::{Deserialize, Serialize};

/// The program finds all of each folder at its path, and its changes there go elsewhere. All paths are absolute, and without links.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Overlays {
    /// None is in another.
    pub folders: Vec<OsString>,
    /// Where the changes go. It does not exist yet.
    pub changes: OsString,
    /// A folder that stays the real one, even if it is in one of those.
    pub shared: OsString,
}

impl Overlays {
    /// Puts them in place for this process, which has one thread, and its descendants. Its error has no number.
    pub(crate) fn put_in_place(&self) -> io::Result<()> {
        self.mount()
            .map_err(|why| io::Error::other(format!("the program can't have a private view of its folders ({why})")))
    }

    fn mount(&self) -> io::Result<()> {
        let (working_folder, mounts) = (env::current_dir()?, fs::read("/proc/self/mounts")?);
        let mounts = String::from_utf8_lossy(&mounts);
        enter_namespace()?;
        // A path could have a comma or a colon in it, or lie under an overlay.
        let path_of = |opened: &File| format!("/proc/self/fd/{}", opened.as_raw_fd());
        let shared = File::open(&self.shared)?;
        for (number, folder) in self.folders.iter().enumerate() {
            let is_inside = |point: &String| Path::new(point).parent().is_some_and(|it| it.starts_with(folder));
            let points = mounts.lines().filter_map(|line| line.split(' ').nth(1));
            if let Some(point) = points.map(|point| point.replace("\\040", " ")).find(is_inside) {
                return Err(io::Error::other(format!("it would hide the mount {point}")));
            }
            let [upper, work] = ["upper", "work"].map(|name| Path::new(&self.changes).join(format!("{name}-{number}")));
            [&upper, &work].into_iter().try_for_each(fs::create_dir_all)?;
            let layers = [File::open(folder)?, File::open(upper)?, File::open(work)?];
            let [lower, upper, work] = layers.each_ref().map(path_of);
            let options = format!("lowerdir={lower},upperdir={upper},workdir={work},userxattr");
            mount(Some("overlay"), &**folder, Some("overlay"), MsFlags::empty(), Some(&*options))?;
            if Path::new(&self.shared).starts_with(folder) {
                mount(Some(&*path_of(&shared)), &*self.shared, None::<&str>, MsFlags::MS_BIND, None::<&str>)?;
            }
        }
        env::set_current_dir(working_folder)
    }
}

/// Gives this process, which has one thread, mounts of its own.
fn enter_namespace() -> io::Result<()> {
    if unshare(CloneFlags::CLONE_NEWNS).is_err() {
        // There the process would get in, and then have no user.
        let restriction = fs::read("/proc/sys/kernel/apparmor_restrict_unprivileged_userns");
        if restriction.is_ok_and(|it| it.starts_with(b"1")) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let (user, group) = (rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw());
        unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWNS)?;
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("{user} {user} 1"))?;
        fs::write("/proc/self/gid_map", format!("{group} {group} 1"))?;
    }
    Ok(mount(None::<&str>, "/", None::<&str>, MsFlags::MS_REC | MsFlags::MS_SLAVE, None::<&str>)?)
}
