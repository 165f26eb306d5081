//! A library that `ledgerline run` preloads into a user's program, to hear which files and variables it asks for.
//!
//! It stands in front of the C library's functions, tells the launcher of each new path or name, and passes the call on
//! unchanged. It may be called in a signal handler, in a forked child or by an allocator, so it neither
//! allocates nor, in those places, locks. If it can't reach the launcher it says nothing. `build.rs` compiles it.

#![no_std]

mod children;
mod listings;
mod protocol;

use core::ffi::{CStr, c_char, c_int, c_void};
use core::ptr::{null, null_mut};
use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicBool, AtomicPtr, AtomicU64, AtomicUsize};

use protocol::*;

const RTLD_NEXT: *mut c_void = -1_isize as _;
const AT_FDCWD: c_int = -100;
const O_ACCMODE: c_int = 3;
const O_WRONLY: c_int = 1;
const O_RDWR: c_int = 2;
const O_CREAT: c_int = 0o100;
const O_EXCL: c_int = 0o200;
const O_TRUNC: c_int = 0o1000;
const O_CLOEXEC: c_int = 0o2000000;
const O_PATH: c_int = 0o10000000;
const EINTR: c_int = 4;
const ENOSYS: c_int = 38;
/// A pipe takes this many bytes in one piece.
const PIPE_BUF: usize = 4096;

unsafe extern "C" {
    static environ: *const *const c_char;
    fn __errno_location() -> *mut c_int;
    fn abort() -> !;
    fn close(file: c_int) -> c_int;
    fn dladdr(address: *mut c_void, about: *mut [usize; 4]) -> c_int;
    fn dl_iterate_phdr(visit: unsafe extern "C" fn(&Object) -> c_int, data: usize) -> c_int;
    fn dlerror() -> *const c_char;
    fn dlsym(library: *mut c_void, name: *const c_char) -> *mut c_void;
    fn getcwd(to: *mut u8, bytes: usize) -> *mut u8;
    fn geteuid() -> u32;
    fn readlink(link: *const u8, to: *mut u8, bytes: usize) -> isize;
    fn write(file: c_int, from: *const u8, bytes: usize) -> isize;
}

/// The start of `dl_phdr_info`.
#[repr(C)]
struct Object {
    address: usize,
    path: usize,
}

/// Not a constant, so that the launcher's text is read.
static mut PIPE: [u8; 48] = PIPE_PLACEHOLDER;
/// Until the library has been initialised it only passes calls on.
static IS_READY: AtomicBool = AtomicBool::new(false);
/// The text of this library's path.
static OWN_PATH: AtomicUsize = AtomicUsize::new(0);
/// The hashes of recent records. One that has been pushed out is sent again.
static SENT: [AtomicU64; 4096] = [const { AtomicU64::new(0) }; 4096];

/// The function of this name that the program would have called without this library.
struct Next(&'static str, AtomicPtr<c_void>);

impl Next {
    unsafe fn find(&self) -> *mut c_void {
        if self.1.load(Relaxed).is_null() {
            let name = self.0.as_ptr().cast();
            // Some C libraries keep `__xstat` and its kin only under their old versions.
            let of_version = |version: &CStr| {
                type Find = unsafe extern "C" fn(*mut c_void, *const c_char, *const c_char) -> *mut c_void;
                let find = core::mem::transmute::<_, Option<Find>>(dlsym(RTLD_NEXT, c"dlvsym".as_ptr()))?;
                Some(find(RTLD_NEXT, name, version.as_ptr())).filter(|it| !it.is_null())
            };
            let found = Some(dlsym(RTLD_NEXT, name)).filter(|it| !it.is_null());
            let found =
                found.or_else(|| [c"GLIBC_2.2.5", c"GLIBC_2.4", c"GLIBC_2.17"].into_iter().find_map(of_version));
            self.1.store(found.unwrap_or(null_mut()), Relaxed);
        }
        self.1.load(Relaxed)
    }

    /// Whether it is a function of the user's own, which only shares the name. A sanitizer's is the C library's in effect.
    unsafe fn is_a_namesake(&self) -> bool {
        let library = file_name(text(path_of_code(self.find())));
        let known = ["libc.", "libc-", "libpthread", "ld-musl", "libasan", "libtsan"];
        !library.is_empty() && !known.iter().any(|it| library.starts_with(it.as_bytes()))
    }

    /// Every function here takes at most six numbers or pointers, which all travel in registers.
    unsafe fn call(&self, [a, b, c, d, e, f]: [usize; 6]) -> isize {
        match core::mem::transmute::<_, Option<unsafe extern "C" fn(usize, ...) -> isize>>(self.find()) {
            Some(next) => next(a, b, c, d, e, f),
            None => {
                *__errno_location() = ENOSYS;
                -1
            }
        }
    }
}

/// Defines each function, to do `before` and `after` with its arguments around the call that it passes on.
macro_rules! stand_in {
    ($($($name:ident)+: |$args:ident| $before:expr $(, then $after:expr)?;)+) => {
        $(stand_in!(@each [$($name)+] $args { $before } { $($after)? });)+

        unsafe extern "C" fn initialise() {
            $($(if $name::NEXT.is_a_namesake() {
                $name::ENTRY.store($name::NEXT.find(), Relaxed);
            })+)+
            listings::initialise();
            OWN_PATH.store(path_of_code(initialise as _), Relaxed);
            // No C library has them all.
            dlerror();
            IS_READY.store(!open::NEXT.is_a_namesake() && !faccessat::NEXT.is_a_namesake(), Relaxed);
            tell_loaded();
        }
    };
    (@each [$($name:ident)+] $args:ident $before:block $after:block) => {$(
        mod $name {
            use super::*;

            pub static NEXT: Next = Next(concat!(stringify!($name), "\0"), AtomicPtr::new(null_mut()));
            /// Where a call goes.
            pub static ENTRY: AtomicPtr<c_void> = AtomicPtr::new(stand_in as _);

            unsafe extern "C" fn stand_in(a: usize, b: usize, c: usize, d: usize, e: usize, f: usize) -> isize {
                let $args = [a, b, c, d, e, f];
                $before;
                let result = NEXT.call($args);
                $after;
                result
            }
        }

        /// A jump leaves a namesake's arguments as they are, whatever their types.
        #[cfg(target_arch = "x86_64")]
        #[unsafe(naked)]
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name() {
            core::arch::naked_asm!("jmp qword ptr [rip + {}]", sym $name::ENTRY)
        }

        #[cfg(not(target_arch = "x86_64"))]
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(a: usize, b: usize, c: usize, d: usize, e: usize, f: usize) -> isize {
            Next("", $name::ENTRY.load(Relaxed).into()).call([a, b, c, d, e, f])
        }
    )+};
}

const HERE: usize = AT_FDCWD as usize;

stand_in! {
    open open64 __open_2 __open64_2: |it| tell(of_flags(it[1] as c_int), HERE, it[0]);
    openat openat64 __openat_2 __openat64_2: |it| tell(of_flags(it[2] as c_int), it[0], it[1]);
    fopen fopen64 freopen freopen64: |it| tell(of_mode(it[1]), HERE, it[0]);
    stat stat64 lstat lstat64 access eaccess euidaccess: |it| tell(FINDS, HERE, it[0]);
    __xstat __xstat64 __lxstat __lxstat64: |it| tell(FINDS, HERE, it[1]);
    fstatat fstatat64 statx faccessat: |it| tell(FINDS, it[0], it[1]);
    __fxstatat __fxstatat64: |it| tell(FINDS, it[1], it[2]);
    scandir scandir64: |it| listings::lists(HERE, it[0]);
    fdopendir: |it| listings::lists(it[0], c".".as_ptr() as usize);
    creat creat64: |it| tell(MAKES, HERE, it[0]);
    mkdir: |it| tell(NAMES_IF_NEW, HERE, it[0]);
    mkdirat: |it| tell(NAMES_IF_NEW, it[0], it[1]);
    remove unlink: |it| tell(NAMES, HERE, it[0]);
    unlinkat: |it| tell(NAMES, it[0], it[1]);
    rename: |it| (tell(MOVES, HERE, it[0]), tell(NAMES, HERE, it[1]));
    renameat renameat2: |it| (tell(MOVES, it[0], it[1]), tell(NAMES, it[2], it[3]));
    link: |it| (tell(LINKS, HERE, it[0]), tell(NAMES, HERE, it[1]));
    linkat: |it| (tell(LINKS, it[0], it[1]), tell(NAMES, it[2], it[3]));
    symlink: |it| tell(NAMES, HERE, it[1]);
    symlinkat: |it| tell(NAMES, it[1], it[2]);
    mkstemp mkstemp64 mkostemp mkostemp64 mkstemps mkstemps64 mkostemps mkostemps64 mkdtemp:
        |it| (), then tell(MAKES, HERE, it[0]);
    execve: |it| children::starts(it[0], it[2]);
    execv: |it| children::starts(it[0], environ as usize);
    execvpe: |it| children::searches(it[0], it[2]);
    execvp: |it| children::searches(it[0], environ as usize);
    posix_spawn: |it| children::starts(it[1], it[5]);
    posix_spawnp: |it| children::searches(it[1], it[5]);
    setuid seteuid: |it| children::becomes(it[0]);
    setreuid setresuid: |it| children::becomes(it[1]);
    unshare: |it| children::enters(it[0]);
}

#[used]
#[unsafe(link_section = ".init_array")]
static INITIALISE: unsafe extern "C" fn() = initialise;

/// An allocator may call this as it starts, when looking for the next function could call it back.
#[unsafe(no_mangle)]
unsafe extern "C" fn getenv(name: *const c_char) -> *const c_char {
    tell(ASKS, HERE, name as usize);
    value_in(environ, text(name as usize))
}

unsafe fn value_in(mut entry: *const *const c_char, name: &[u8]) -> *const c_char {
    while !name.is_empty() && !entry.is_null() && !(*entry).is_null() {
        if let Some([b'=', ..]) = CStr::from_ptr(*entry).to_bytes().strip_prefix(name) {
            return (*entry).add(name.len() + 1);
        }
        entry = entry.add(1);
    }
    null()
}

/// AddressSanitizer would otherwise refuse to start behind another library, if a wrapper has replaced `ASAN_OPTIONS`.
#[unsafe(no_mangle)]
extern "C" fn __asan_default_options() -> *const c_char {
    c"verify_asan_link_order=0".as_ptr()
}

fn of_flags(flags: c_int) -> u8 {
    match flags & O_ACCMODE {
        _ if flags & O_PATH != 0 => FINDS,
        _ if flags & (O_TRUNC | O_EXCL) != 0 => MAKES,
        O_WRONLY => WRITES,
        _ if flags & O_CREAT != 0 => UPDATES_OR_MAKES,
        O_RDWR => UPDATES,
        _ => READS,
    }
}

/// Which of the two depends on whether the file exists.
const UPDATES_OR_MAKES: u8 = b'?';
/// Making a folder that exists does nothing.
const NAMES_IF_NEW: u8 = b'+';

unsafe fn of_mode(mode: usize) -> u8 {
    match text(mode) {
        [b'r', rest @ ..] if rest.contains(&b'+') => UPDATES,
        [b'r', ..] => READS,
        [b'a', rest @ ..] if rest.contains(&b'+') => UPDATES_OR_MAKES,
        [b'a', ..] => WRITES,
        _ => MAKES,
    }
}

/// Some programs pass no path, to see whether a function is there.
unsafe fn text<'a>(pointer: usize) -> &'a [u8] {
    if pointer == 0 { &[] } else { CStr::from_ptr(pointer as _).to_bytes() }
}

fn file_name(path: &[u8]) -> &[u8] {
    path.rsplit(|&byte| byte == b'/').next().unwrap_or_default()
}

/// The text of the path of the executable or library that has this address.
unsafe fn path_of_code(address: *mut c_void) -> usize {
    let mut about = [0; 4];
    dladdr(address, &mut about);
    about[0]
}

unsafe fn tell(kind: u8, folder: usize, path: usize) {
    if IS_READY.load(Relaxed) && !text(path).is_empty() {
        let errno = *__errno_location();
        send(kind, folder as c_int, path);
        // Standing in for `dlopen` would change where it searches, so a node is asked again as it seals a save.
        if matches!(kind, MAKES | NAMES) && text(path).ends_with(b".manifest") {
            tell_loaded();
        }
        *__errno_location() = errno;
    }
}

/// The kernel and the loader open code without the C library's functions.
unsafe fn tell_loaded() {
    unsafe extern "C" fn visit(object: &Object) -> c_int {
        tell(LOADS, HERE, object.path);
        0
    }
    let mut executable = [0; PIPE_BUF];
    readlink(c"/proc/self/exe".as_ptr().cast(), executable.as_mut_ptr(), PIPE_BUF - 1);
    tell(LOADS, HERE, executable.as_ptr() as usize);
    dl_iterate_phdr(visit, 0);
}

unsafe fn send(kind: u8, folder: c_int, path: usize) -> Option<()> {
    let (mut record, name) = ([0; PIPE_BUF], text(path));
    let is_whole = matches!(kind, ASKS | LEAVES) || name.starts_with(b"/");
    let start = 1 + if is_whole { 0 } else { put_folder(folder, &mut record[1..])? };
    let record = record.get_mut(..start + name.len() + 1)?;
    record[start..][..name.len()].copy_from_slice(name);
    record[0] = kind;
    let hash = record.iter().fold(0xcbf29ce484222325_u64, |hash, &it| (hash ^ it as u64).wrapping_mul(0x100000001b3));
    let sent = &SENT[(hash >> 20) as usize % SENT.len()];
    // This also ends the calls that another preloaded library makes in answer to those below.
    let before = sent.swap(hash, Relaxed);
    if before == hash {
        return None;
    }
    let is_missing = || faccessat::NEXT.call([folder as usize, path, 0, 0, 0, 0]) as c_int != 0;
    record[0] = match kind {
        READS | UPDATES | FINDS | LISTS if is_missing() => MISSES,
        UPDATES_OR_MAKES | WRITES if is_missing() => MAKES,
        UPDATES_OR_MAKES => UPDATES,
        NAMES_IF_NEW => is_missing().then_some(NAMES)?,
        _ => kind,
    };
    // A program may try again until the file comes, and the call that succeeds is no repeat.
    if record[0] == MISSES {
        sent.store(!hash, Relaxed);
        (before != !hash).then_some(())?;
    }
    // The program may close or reuse any descriptor, so none is kept. A pipe with a reader raises no signal.
    let pipe = open::NEXT.call([&raw const PIPE as usize, (O_RDWR | O_CLOEXEC) as usize, 0, 0, 0, 0]) as c_int;
    if pipe >= 0 {
        while write(pipe, record.as_ptr(), record.len()) < 0 && *__errno_location() == EINTR {}
        close(pipe);
    }
    Some(())
}

/// Writes the path of an open folder and a slash, and says how many bytes that is.
unsafe fn put_folder(folder: c_int, to: &mut [u8]) -> Option<usize> {
    let bytes = if folder == AT_FDCWD {
        text(getcwd(to.as_mut_ptr(), to.len()) as usize).len()
    } else {
        let mut link = *b"/proc/self/fd/\0\0\0\0\0\0\0\0\0\0\0";
        let (number, digits) = (u32::try_from(folder).ok()?, folder.checked_ilog10().unwrap_or(0));
        (0..=digits).for_each(|at| link[14 + at as usize] = b'0' + (number / 10_u32.pow(digits - at) % 10) as u8);
        readlink(link.as_ptr(), to.as_mut_ptr(), to.len()).try_into().ok()?
    };
    *to.get_mut(bytes).filter(|_| bytes > 0)? = b'/';
    Some(bytes + 1)
}

#[panic_handler]
fn panic(_: &core::panic::PanicInfo) -> ! {
    // SAFETY: it takes nothing.
    unsafe { abort() }
}
