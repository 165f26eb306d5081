//! Copies of inputs in memory that another process has mapped. It could change one and change it back with no trace.
//!
//! The program finds each copy at its input's own path, in a mount namespace of its own.

use std::collections::HashSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use ledgerline_files::{Pin, about, hash_file};
use nix::mount::{MsFlags, mount};
use nix::sched::{CloneFlags, unshare};
use serde::{Deserialize, Serialize};

use crate::process::all_processes;

const NONE: Option<&str> = None;

/// An input, and what its program reads in its place.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrivateCopy {
    /// Its [`Pin::absolute`].
    pub input: std::ffi::OsString,
    copy: std::ffi::OsString,
}

impl PrivateCopy {
    /// Copies those of some files that need it into the folder `scratch`.
    pub fn of(pins: &[Pin], scratch: &Path) -> io::Result<Vec<Self>> {
        let mapped = std::cell::LazyCell::new(mapped_for_writing);
        let is_mapped = |file: fs::Metadata| {
            let (major, minor) = (rustix::fs::major(file.dev()), rustix::fs::minor(file.dev()));
            mapped.contains(&format!("{major:02x}:{minor:02x} {}", file.ino()))
        };
        let copy = |(number, pin): (usize, &Pin)| {
            let copy: PathBuf = std::path::absolute(scratch.join(format!("input-{number}")))?;
            _ = fs::remove_file(&copy);
            fs::copy(pin.absolute(), &copy).map_err(about(&copy))?;
            match Some(hash_file(&copy)?) == pin.hash() {
                true => Ok(Self { input: pin.absolute().into(), copy: copy.into() }),
                false => Err(about(pin.path())(io::Error::other("it is changing"))),
            }
        };
        let needs_one = |pin: &&Pin| pin.is_in_memory() && pin.absolute().metadata().is_ok_and(is_mapped);
        pins.iter().filter(needs_one).enumerate().map(copy).collect()
    }
}

/// The device and inode of each file that has a shared and writable mapping.
fn mapped_for_writing() -> HashSet<String> {
    let file = |line: &str| match Vec::from_iter(line.split(' ').take(5))[..] {
        [_, "rw-s" | "-w-s" | "rwxs", _, device, inode] => Some(format!("{device} {inode}")),
        _ => None,
    };
    let maps = all_processes().filter_map(|pid| fs::read(format!("/proc/{pid}/maps")).ok());
    maps.flat_map(|lines| Vec::from_iter(String::from_utf8_lossy(&lines).lines().filter_map(file))).collect()
}

/// Puts the copies in place for this process, which has one thread, and its descendants. Some systems forbid that.
pub(crate) fn put_in_place(copies: &[PrivateCopy]) -> io::Result<()> {
    if copies.is_empty() {
        return Ok(());
    }
    enter_namespace()?;
    for PrivateCopy { input, copy } in copies {
        mount(Some(&**copy), &**input, NONE, MsFlags::MS_BIND, NONE)?;
        // A user may not drop these.
        let kept = MsFlags::from_bits_truncate(rustix::fs::statvfs(input)?.f_flag.bits() as _)
            & (MsFlags::MS_NOSUID | MsFlags::MS_NODEV | MsFlags::MS_NOEXEC);
        mount(NONE, &**input, NONE, kept | MsFlags::MS_BIND | MsFlags::MS_REMOUNT | MsFlags::MS_RDONLY, NONE)?;
    }
    Ok(())
}

/// Gives this process, which has one thread, mounts of its own.
pub(crate) fn enter_namespace() -> io::Result<()> {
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
    Ok(mount(NONE, "/", NONE, MsFlags::MS_REC | MsFlags::MS_SLAVE, NONE)?)
}
