//! A private view of all files, in which a process and its descendants change nothing for anybody else.
//!
//! Everything is read-only at first. A folder that is *covered* takes changes, which go to an overlay.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{CStr, CString, OsString};
use std::fs::{self, File};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::{env, io};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags};
use rustix::mount::{MountFlags, UnmountFlags, mount, mount_bind_recursive, mount_move, unmount};

/// Holds the changes that are kept in memory. Every system has this folder, and no program needs it.
const MEMORY: &str = "/proc/fs";
const NO_GROUP: u32 = 65534;

/// This process's view. All paths are absolute, and without links.
pub struct PrivateView {
    changes: PathBuf,
    /// The mounts that it has made.
    own: BTreeSet<PathBuf>,
    /// The user and the group, if only their files can be changed.
    only_of: Option<(u32, u32)>,
    /// What lies under each overlay.
    real: BTreeMap<PathBuf, OwnedFd>,
    /// The real pipes that it has mounted.
    pipes: BTreeSet<PathBuf>,
    /// The table of mounts, which signals each change, and whether a mount that has come since may be writable.
    table: File,
    has_news: bool,
}

impl PrivateView {
    /// Gives this process, which has one thread, a view in which `bytes` of changes stay in memory. As much
    /// [round](Self::cover_round) these `folders` is covered as can be.
    pub fn in_memory(folders: &[PathBuf], bytes: u64) -> io::Result<Self> {
        let (working_folder, mut view) = (env::current_dir()?, Self::read_only(MEMORY.into(), libc::MS_PRIVATE)?);
        mount("tmpfs", MEMORY, "tmpfs", MountFlags::empty(), &*CString::new(format!("size={bytes}"))?)?;
        let points = mount_points()?;
        for folder in BTreeSet::from_iter(folders).into_iter().rev() {
            // No real pipe may be left in a covered folder, so the mounts in it are covered too, or it is not.
            let mut inside = points.iter().rev().filter(|it| *it != folder && it.starts_with(folder) && !it.is_file());
            _ = inside.try_for_each(|point| view.cover(point)).and_then(|()| view.cover_round(folder));
        }
        env::set_current_dir(working_folder)?;
        Ok(view)
    }

    fn read_only(changes: PathBuf, propagation: u64) -> io::Result<Self> {
        let (only_of, table) = (enter_namespace()?, File::open("/proc/self/mounts")?);
        set_read_only("/".as_ref(), true, propagation)?;
        let (own, real, pipes) = Default::default();
        Ok(Self { changes, own, only_of, real, pipes, table, has_news: false })
    }

    /// Gives this process, which has one thread, a view in which these `folders` are covered.
    ///
    /// The `scratch` folder stays the real one, and takes the changes in its subfolder `changes`. If the view
    /// `gets_later_mounts`, as of shares that are mounted on demand, each change must wait for [`Self::close_later_mounts`].
    pub fn enter(folders: &[PathBuf], scratch: &Path, gets_later_mounts: bool) -> io::Result<Self> {
        let propagation = if gets_later_mounts { libc::MS_SLAVE } else { libc::MS_PRIVATE };
        let (working_folder, mut view) = (env::current_dir()?, Self::read_only(scratch.join("changes"), propagation)?);
        mount_bind_recursive(scratch, scratch)?;
        set_read_only(scratch, false, 0)?;
        // The program's own checks may need a view too, and write their users there.
        _ = set_read_only("/proc".as_ref(), false, 0);
        view.own.insert(scratch.into());
        // The inner ones come first, so that no overlay lies on another.
        for folder in BTreeSet::from_iter(folders).into_iter().rev() {
            match view.cover(folder) {
                // A user may lay nothing over the system's mounts. The folders beside those can still be covered.
                Err(_) if view.only_of.is_some() && view.has_foreign_mounts(folder, &mount_points()?) => {}
                covered => covered?,
            }
        }
        env::set_current_dir(working_folder)?;
        Ok(view)
    }

    /// The folders that take changes.
    pub fn covered(&self) -> impl Iterator<Item = &Path> {
        self.real.keys().map(PathBuf::as_path)
    }

    /// Makes the mounts that have arrived read-only. They come as they are outside.
    pub fn close_later_mounts(&mut self) -> io::Result<()> {
        let mut waits = [PollFd::new(&self.table, PollFlags::PRI)];
        self.has_news |= poll(&mut waits, Some(&Timespec::default())) != Ok(0);
        if self.has_news {
            let is_foreign = |point: &Path| !self.own.contains(point) && !point.starts_with("/proc");
            let is_scratch = |point: &Path| self.changes.parent().is_some_and(|scratch| point.starts_with(scratch));
            for (point, _) in mounts()?.iter().filter(|(it, writes)| **writes && is_foreign(it) && !is_scratch(it)) {
                set_mount(point, [libc::MOUNT_ATTR_RDONLY, 0, 0], 0).or_else(|error| match error.raw_os_error() {
                    // It lies under another, or is out of this user's reach.
                    Some(libc::EINVAL | libc::ENOENT | libc::EACCES) => Ok(()),
                    _ => Err(error),
                })?;
            }
            self.has_news = false;
        }
        Ok(())
    }

    /// Puts the real named pipe in the place of an overlay's own, at whose other end nobody would wait.
    pub fn reach_pipe(&mut self, path: &Path) -> io::Result<()> {
        if mount_points()?.contains(path) {
            return Ok(());
        }
        // The outermost overlay lies on the real files, unless it came later.
        for (folder, real) in &self.real {
            let Ok(inside) = path.strip_prefix(folder) else { continue };
            let real = Path::new(&path_of(real)).join(inside);
            if real.metadata().is_ok_and(|it| it.file_type().is_fifo()) && !is_in_an_overlay(&real) {
                mount_bind_recursive(real, path)?;
                self.pipes.insert(path.into());
                break;
            }
        }
        Ok(())
    }

    /// Takes a real pipe away again, so that its name can be removed, moved or replaced. What is open stays so.
    pub fn leave_pipe(&mut self, path: &Path) -> io::Result<()> {
        if self.pipes.remove(path) { Ok(unmount(path, UnmountFlags::DETACH)?) } else { Ok(()) }
    }

    /// Lets a covered file be written that no overlay can copy, since its owner or its group is unknown here.
    pub fn replace_if_foreign(&mut self, file: &Path) -> io::Result<()> {
        let found = file.metadata()?;
        // An unknown group shows as `nogroup`, which may be the user's. Then only a try can tell.
        let is_refused =
            || File::options().write(true).open(file).is_err_and(|it| it.raw_os_error() == Some(libc::EOVERFLOW));
        let is_foreign = |ids| ids != (found.uid(), found.gid()) || found.gid() == NO_GROUP && is_refused();
        if is_in_an_overlay(file) && !self.own.contains(file) && self.only_of.is_some_and(is_foreign) {
            let copy = self.changes.join(format!("file-{}", self.own.len()));
            copy_tree(file, &copy)?;
            mount_bind_recursive(&copy, file)?;
            self.own.insert(file.into());
        }
        Ok(())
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
        let layers = [open(folder)?, open(&upper)?, open(&work)?];
        let [lower, upper, work] = layers.each_ref().map(path_of);
        let options = CString::new(format!("lowerdir={lower},upperdir={upper},workdir={work},userxattr"))?;
        mount("overlay", folder, "overlay", MountFlags::empty(), &*options)?;
        let [real, ..] = layers;
        self.own.insert(folder.into());
        self.real.insert(folder.into(), real);
        // A mount that is moved stays the same one for the processes that work in it.
        inside.iter().try_for_each(|(old, point)| {
            Ok(mount_move(path_of(old), point).or_else(|_| mount_bind_recursive(path_of(old), point))?)
        })
    }
}

fn path_of(opened: &OwnedFd) -> String {
    format!("/proc/self/fd/{}", opened.as_raw_fd())
}

fn is_in_an_overlay(path: &Path) -> bool {
    rustix::fs::statfs(path).is_ok_and(|it| it.f_type == libc::OVERLAYFS_SUPER_MAGIC)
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
    match is_read_only {
        true => set_mount(point, [libc::MOUNT_ATTR_RDONLY, 0, propagation], libc::AT_RECURSIVE),
        false => set_mount(point, [0, libc::MOUNT_ATTR_RDONLY, propagation], 0),
    }
}

fn set_mount(point: &Path, [attr_set, attr_clr, propagation]: [u64; 3], flags: i32) -> io::Result<()> {
    let flags = flags | libc::AT_NO_AUTOMOUNT;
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
    Ok(mounts()?.into_keys().collect())
}

/// Each mount point, with whether some mount there is writable.
fn mounts() -> io::Result<BTreeMap<PathBuf, bool>> {
    // Every backslash begins three octal digits.
    let unescaped = |text: &[u8]| {
        let mut pieces = text.split(|&it| it == b'\\');
        let first = pieces.next().unwrap_or_default().to_vec();
        let bytes = pieces.filter_map(|piece| piece.split_at_checked(3)).fold(first, |before, (digits, rest)| {
            [&before, &[digits.iter().fold(0_u8, |byte, digit| byte << 3 | digit & 7)][..], rest].concat()
        });
        PathBuf::from(OsString::from_vec(bytes))
    };
    let mut mounts = BTreeMap::new();
    for line in fs::read("/proc/self/mountinfo")?.split(|&it| it == b'\n') {
        if let [_, _, _, _, point, options, ..] = Vec::from_iter(line.split(|&it| it == b' '))[..] {
            *mounts.entry(unescaped(point)).or_default() |= options.starts_with(b"rw");
        }
    }
    Ok(mounts)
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
