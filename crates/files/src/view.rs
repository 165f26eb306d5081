//! A private view of all files, in which a process and its descendants change nothing for anybody else.
//!
//! Everything is read-only at first. A folder that is *covered* takes changes, which go to an overlay.

use std::collections::BTreeSet;
use std::ffi::{CStr, CString, OsString};
use std::fs::{self, File};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::{env, io};

use rustix::fs::{Mode, OFlags};
use rustix::mount::{MountFlags, mount, mount_bind_recursive, mount_move};

/// Holds the changes that are kept in memory. Every system has this folder, and no program needs it.
const MEMORY: &str = "/proc/fs";

/// This process's view. All paths are absolute, and without links.
pub struct PrivateView {
    changes: PathBuf,
    /// The mounts that it has made.
    own: BTreeSet<PathBuf>,
    /// The user and the group, if only their files can be changed.
    only_of: Option<(u32, u32)>,
}

impl PrivateView {
    /// Gives this process, which has one thread, a view in which these `folders` are covered.
    ///
    /// A `scratch` folder stays the real one, and takes the changes in its subfolder `changes`. With none, they stay in memory.
    pub fn enter(folders: &[PathBuf], scratch: Option<&Path>) -> io::Result<Self> {
        let (working_folder, only_of) = (env::current_dir()?, enter_namespace()?);
        // A program that runs for long must see what is mounted on demand.
        let propagation = if scratch.is_some() { libc::MS_SLAVE } else { libc::MS_PRIVATE };
        set_read_only("/".as_ref(), true, propagation)?;
        let changes = scratch.map_or(MEMORY.into(), |scratch| scratch.join("changes"));
        match scratch {
            Some(scratch) => {
                mount_bind_recursive(scratch, scratch)?;
                set_read_only(scratch, false, 0)?;
                // The program's own checks may need a view too, and write their users there.
                _ = set_read_only("/proc".as_ref(), false, 0);
            }
            None => mount("tmpfs", MEMORY, "tmpfs", MountFlags::empty(), c"size=1g")?,
        }
        let mut view = Self { changes, own: scratch.map(Into::into).into_iter().collect(), only_of };
        // The inner ones come first, so that no overlay lies on another.
        for folder in BTreeSet::from_iter(folders).into_iter().rev() {
            match view.cover(folder) {
                // A user may lay nothing over the system's mounts. The folders beside those can still be covered.
                Err(_) if only_of.is_some() && view.has_foreign_mounts(folder, &mount_points()?) => {}
                covered => covered?,
            }
        }
        env::set_current_dir(working_folder)?;
        Ok(view)
    }

    /// Lets `folder` take changes. It covers as much round it as one overlay can, so that files can be renamed there.
    pub fn cover_round(&mut self, folder: &Path) -> io::Result<()> {
        let points = mount_points()?;
        let may_rise = |it: &Path| {
            let has_room = |above: &Path| above.parent().is_some() && !self.has_foreign_mounts(above, &points);
            !points.contains(it) && self.may_change(it) && it.parent().is_some_and(has_room)
        };
        let mut own_above =
            folder.ancestors().take_while(|it| self.may_change(it) || self.own.contains(*it) || points.contains(*it));
        match own_above.find_map(|it| points.contains(it).then(|| self.own.contains(it))) {
            Some(true) => Ok(()),
            _ => self.cover(folder.ancestors().find(|it| !may_rise(it)).unwrap_or(folder)),
        }
    }

    /// Whether an overlay can copy this folder, as it must for any change in it.
    pub fn may_change(&self, folder: &Path) -> bool {
        // Others' folders show as those of `nobody`, who may be the user. Only an owner may open one so.
        let is_own =
            || rustix::fs::open(folder, OFlags::NOATIME | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()).is_ok();
        self.only_of.is_none_or(|ids| folder.metadata().is_ok_and(|it| (it.uid(), it.gid()) == ids) && is_own())
    }

    /// Lets `folder` be renamed. An overlay does that only for its own folders, so an old one is replaced by a copy.
    pub fn loosen(&self, folder: &Path) -> io::Result<()> {
        let (points, copy) = (mount_points()?, folder.with_file_name(".ledgerline-moving"));
        let is_covered = folder.ancestors().find(|it| points.contains(*it)).is_some_and(|it| self.own.contains(it));
        if !is_covered || points.iter().any(|point| point.starts_with(folder)) {
            return Ok(());
        }
        match fs::rename(folder, &copy) {
            Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {
                copy_tree(folder, &copy).inspect_err(|_| _ = crate::remove_tree(&copy))?;
                crate::remove_tree(folder)?
            }
            renamed => renamed?,
        }
        fs::rename(copy, folder)
    }

    fn has_foreign_mounts(&self, folder: &Path, points: &BTreeSet<PathBuf>) -> bool {
        points.iter().any(|point| point != folder && point.starts_with(folder) && !self.own.contains(point))
    }

    fn cover(&mut self, folder: &Path) -> io::Result<()> {
        if self.own.contains(folder) {
            return Ok(());
        } else if folder.parent().is_none() {
            return Err(io::Error::other("nothing can be laid over the root folder"));
        }
        // No server answers at an overlay's copy of its socket.
        let servers = (self.changes != Path::new(MEMORY)).then(servers).into_iter().flatten();
        let kept = BTreeSet::from_iter(mount_points()?.into_iter().chain(servers));
        let mut inside = Vec::from_iter(kept.into_iter().filter(|it| it != folder && it.starts_with(folder)));
        inside.dedup_by(|next, kept| next.starts_with(kept));
        let open = |path: &Path| rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        let inside = Vec::from_iter(inside.into_iter().filter_map(|point| Some((open(&point).ok()?, point))));
        let [upper, work] = ["upper", "work"].map(|name| self.changes.join(format!("{name}-{}", self.own.len())));
        [&upper, &work].into_iter().try_for_each(fs::create_dir_all)?;
        // A path could have a comma or a colon in it, or lie under the overlay.
        let path_of = |opened: &OwnedFd| format!("/proc/self/fd/{}", opened.as_raw_fd());
        let layers = [open(folder)?, open(&upper)?, open(&work)?];
        let [lower, upper, work] = layers.each_ref().map(path_of);
        let options = CString::new(format!("lowerdir={lower},upperdir={upper},workdir={work},userxattr"))?;
        mount("overlay", folder, "overlay", MountFlags::empty(), &*options)?;
        self.own.insert(folder.into());
        // A mount that is moved stays the same one for the processes that work in it.
        inside.iter().try_for_each(|(old, point)| {
            Ok(mount_move(path_of(old), point).or_else(|_| mount_bind_recursive(path_of(old), point))?)
        })
    }
}

/// Gives this process mounts of its own. Returns its user and group, if that has taken a namespace with only those.
fn enter_namespace() -> io::Result<Option<(u32, u32)>> {
    // SAFETY: these calls take and return only numbers.
    let (user, group, unshare) = unsafe { (libc::geteuid(), libc::getegid(), |flags| libc::unshare(flags) == 0) };
    if unshare(libc::CLONE_NEWNS) {
        return Ok(None);
    }
    // There the process would get in, and then have no user.
    if fs::read("/proc/sys/kernel/apparmor_restrict_unprivileged_userns").is_ok_and(|it| it.starts_with(b"1")) {
        return Err(io::ErrorKind::PermissionDenied.into());
    } else if !unshare(libc::CLONE_NEWUSER | libc::CLONE_NEWNS) {
        return Err(io::Error::last_os_error());
    }
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/uid_map", format!("{user} {user} 1"))?;
    fs::write("/proc/self/gid_map", format!("{group} {group} 1"))?;
    Ok(Some((user, group)))
}

/// Makes a mount and all in it read-only, or else that one writable.
fn set_read_only(point: &Path, is_read_only: bool, propagation: u64) -> io::Result<()> {
    let (attr_set, attr_clr, flags) = match is_read_only {
        true => (libc::MOUNT_ATTR_RDONLY, 0, libc::AT_RECURSIVE),
        false => (0, libc::MOUNT_ATTR_RDONLY, 0),
    };
    let attributes = libc::mount_attr { attr_set, attr_clr, propagation, userns_fd: 0 };
    let point: &CStr = &CString::new(point.as_os_str().as_bytes())?;
    // SAFETY: the call only reads the path and the attributes.
    match unsafe {
        libc::syscall(libc::SYS_mount_setattr, -1, point.as_ptr(), flags, &attributes, size_of_val(&attributes))
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

fn mount_points() -> io::Result<BTreeSet<PathBuf>> {
    // Every backslash begins three octal digits.
    let unescaped = |text: &[u8]| {
        let mut pieces = text.split(|&it| it == b'\\');
        let first = pieces.next().unwrap_or_default().to_vec();
        let bytes = pieces.filter_map(|piece| piece.split_at_checked(3)).fold(first, |before, (digits, rest)| {
            [&before, &[digits.iter().fold(0_u8, |byte, digit| byte << 3 | digit & 7)][..], rest].concat()
        });
        PathBuf::from(OsString::from_vec(bytes))
    };
    let mounts = fs::read("/proc/self/mounts")?;
    Ok(mounts.split(|&it| it == b'\n').filter_map(|line| line.split(|&it| it == b' ').nth(1)).map(unescaped).collect())
}

/// The sockets that are bound by their whole paths.
fn servers() -> Vec<PathBuf> {
    let sockets = String::from_utf8_lossy(&fs::read("/proc/net/unix").unwrap_or_default()).into_owned();
    let paths = BTreeSet::from_iter(sockets.lines().filter_map(|line| Some(&line[line.find(" /")? + 1..])));
    let paths = paths.into_iter().flat_map(fs::canonicalize);
    paths.filter(|it| it.metadata().is_ok_and(|it| it.file_type().is_socket())).collect()
}

/// It keeps links, permissions and times of modification.
fn copy_tree(from: &Path, to: &Path) -> io::Result<()> {
    let found = from.symlink_metadata()?;
    if found.is_symlink() {
        return std::os::unix::fs::symlink(from.read_link()?, to);
    } else if found.is_dir() {
        fs::create_dir(to)?;
        fs::read_dir(from)?
            .try_for_each(|entry| entry.and_then(|it| copy_tree(&it.path(), &to.join(it.file_name()))))?;
    } else if found.is_file() {
        fs::copy(from, to)?;
    } else {
        return Err(io::ErrorKind::Unsupported.into());
    }
    File::open(to)?.set_modified(found.modified()?)?;
    fs::set_permissions(to, found.permissions())
}
