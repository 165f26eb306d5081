//! Whether a program that is about to be started will load this library too.

use core::ffi::c_char;

use super::*;

const R_OK: usize = 4;
const X_OK: usize = 1;

/// Tells of the start of the executable at `path` with these variables.
pub unsafe fn starts(path: usize, variables: usize) {
    if IS_READY.load(Relaxed) {
        let errno = *__errno_location();
        tell(if is_handed_on(variables as _) { STARTS } else { HIDES }, HERE, path);
        *__errno_location() = errno;
    }
}

/// Likewise for one that is to be searched for on the `PATH`.
pub unsafe fn searches(name: usize, variables: usize) {
    if text(name).contains(&b'/') || !IS_READY.load(Relaxed) {
        return starts(name, variables);
    }
    let (folders, errno) = (value_in(environ, b"PATH"), *__errno_location());
    let folders = if folders.is_null() { b"/bin:/usr/bin" } else { text(folders as usize) };
    for folder in folders.split(|&byte| byte == b':').map(|it| if it.is_empty() { b"." } else { it }) {
        let mut path = [0; PIPE_BUF];
        let bytes = folder.iter().chain(b"/").chain(text(name));
        path[..PIPE_BUF - 1].iter_mut().zip(bytes).for_each(|(to, byte)| *to = *byte);
        if may(X_OK, path.as_ptr() as usize) {
            starts(path.as_ptr() as usize, variables);
            break;
        }
    }
    *__errno_location() = errno;
}

/// Where the loader would not find the library, and would print an error, its name is blanked out.
unsafe fn is_handed_on(variables: *const *const c_char) -> bool {
    let (path, preloads) = (OWN_PATH.load(Relaxed), value_in(variables, b"LD_PRELOAD"));
    let (folder, name) = text(path).split_at(text(path).len() - file_name(text(path)).len());
    let mut entries = text(preloads as usize).split(|byte| b" :".contains(byte));
    let Some(entry) = entries.find(|&it| it == text(path) || it == name) else { return false };
    let mut searched = text(value_in(variables, b"LD_LIBRARY_PATH") as usize).split(|&byte| byte == b':');
    let is_found = (entry != name || searched.any(|it| Some(it) == folder.strip_suffix(b"/"))) && may(R_OK, path);
    if !is_found {
        let (at, bytes) = (entry.as_ptr().offset_from(preloads.cast()), entry.len());
        preloads.cast_mut().offset(at).write_bytes(b' ', bytes);
    }
    is_found
}

unsafe fn may(mode: usize, path: usize) -> bool {
    faccessat::NEXT.call([HERE, path, mode, 0, 0, 0]) as c_int == 0
}

/// A process under another account can't reach the launcher.
pub unsafe fn becomes(user: usize) {
    if ![u32::MAX, geteuid()].contains(&(user as u32)) {
        tell(LEAVES, HERE, c"another account".as_ptr() as usize);
    }
}

/// Nor can one in a user namespace.
pub unsafe fn enters(namespaces: usize) {
    const CLONE_NEWUSER: usize = 0x1000_0000;
    if namespaces & CLONE_NEWUSER != 0 {
        tell(LEAVES, HERE, c"a user namespace".as_ptr() as usize);
    }
}
