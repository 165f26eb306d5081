//! Tells a program's own listing of a folder from those that Python, GDAL and some tools make, by who asks for it.

use super::*;

static NEXT: Next = Next("opendir\0", AtomicPtr::new(null_mut()));
/// These are of Python's stable interface, and null in any other program.
static PYTHON: [(&CStr, AtomicPtr<c_void>); 6] = [
    (c"Py_IsInitialized", AtomicPtr::new(null_mut())),
    (c"PyGILState_Ensure", AtomicPtr::new(null_mut())),
    (c"PyGILState_Release", AtomicPtr::new(null_mut())),
    (c"PyEval_GetGlobals", AtomicPtr::new(null_mut())),
    (c"PyDict_GetItemString", AtomicPtr::new(null_mut())),
    (c"PyUnicode_AsUTF8AndSize", AtomicPtr::new(null_mut())),
];
/// The starts of the names of the modules that list every folder of `sys.path`.
const IMPORTERS: [&[u8]; 3] = [b"importlib", b"_frozen_importlib", b"pkg_resources"];

/// These tools walk whole trees, to report what is no input: the files' sizes, and how they differ from `.git`.
const REPORTERS: [&[u8]; 2] = [b"du", b"git"];

unsafe extern "C" {
    static program_invocation_short_name: usize;
}

/// Tells of a listing, unless it is one of theirs.
pub unsafe fn lists(folder: usize, path: usize) {
    if !REPORTERS.contains(&text(program_invocation_short_name)) {
        tell(LISTS, folder, path);
    }
}

pub unsafe fn initialise() {
    NEXT.find();
    PYTHON.iter().for_each(|(name, function)| function.store(dlsym(null_mut(), name.as_ptr()), Relaxed));
}

#[cfg(target_arch = "x86_64")]
#[unsafe(naked)]
#[unsafe(no_mangle)]
unsafe extern "C" fn opendir() {
    core::arch::naked_asm!("mov rsi, [rsp]", "jmp {}", sym opendir_for)
}

#[cfg(target_arch = "aarch64")]
#[unsafe(naked)]
#[unsafe(no_mangle)]
unsafe extern "C" fn opendir() {
    core::arch::naked_asm!("mov x1, x30", "b {}", sym opendir_for)
}

#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
#[unsafe(no_mangle)]
unsafe extern "C" fn opendir(path: usize) -> isize {
    opendir_for(path, null_mut())
}

unsafe extern "C" fn opendir_for(path: usize, caller: *mut c_void) -> isize {
    // A child that has just been forked lists its descriptors, and must take no lock.
    if IS_READY.load(Relaxed) && !text(path).starts_with(b"/proc/") && !text(path).starts_with(b"/dev/fd") {
        let (errno, library) = (*__errno_location(), path_of_code(caller));
        if file_name(text(library)).starts_with(b"libgdal") {
            tell(SEEKS_SIDECARS, HERE, path);
        } else if is_pythons_importer(library) {
            tell(SEEKS_MODULES, HERE, path);
        } else {
            lists(HERE, path);
        }
        *__errno_location() = errno;
    }
    NEXT.call([path, 0, 0, 0, 0, 0])
}

/// Python lets go of its lock just for `opendir`, so taking it here waits for nothing that the caller would not.
unsafe fn is_pythons_importer(library: usize) -> bool {
    type Function = Option<unsafe extern "C" fn(usize, usize) -> usize>;
    let functions = PYTHON.each_ref().map(|(_, it)| core::mem::transmute::<_, Function>(it.load(Relaxed)));
    let [Some(is_initialised), Some(lock), Some(unlock), Some(globals), Some(item), Some(utf8)] = functions else {
        return false;
    };
    if library != path_of_code(lock as _) {
        return false;
    }
    if is_initialised(0, 0) as c_int == 0 {
        return true;
    }
    let (state, given) = (lock(0, 0), |object: usize| Some(object).filter(|&it| it != 0));
    let module = given(globals(0, 0)).and_then(|it| given(item(it, c"__name__".as_ptr() as usize)));
    let is_it = module.is_some_and(|name| IMPORTERS.iter().any(|it| text(utf8(name, 0)).starts_with(it)));
    unlock(state, 0);
    is_it
}
