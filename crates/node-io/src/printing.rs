//! Tells the host which task has printed what, and keeps a kernel's reruns quiet.
//!
//! Threads share standard output, so the bytes are taken where the thread is still known: in `write`, in C's `stdout`
//! and in Python's. Whatever goes round those, as a child process's output does, belongs to the task for which the walk waits.
//! So frames also say when such a task begins and ends, and when kernels on workers make it anybody's.

mod filters;

#[cfg(all(target_env = "gnu", any(target_arch = "x86_64", target_arch = "aarch64")))]
#[path = "printing"]
mod hooks {
    mod stdio;
    mod write;
    pub use {stdio::StandIn, write::link};
}

#[cfg(not(all(target_env = "gnu", any(target_arch = "x86_64", target_arch = "aarch64"))))]
mod hooks {
    pub struct StandIn;

    impl StandIn {
        pub fn new() -> Self {
            Self
        }
    }

    pub fn link() {}
}

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::io::IoSlice;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use ledgerline_core::Digest;
use ledgerline_core::control::Report;
use ledgerline_core::control::printing::{FRAME_TEXT_BYTES, Frame, Kind};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fd::{BorrowedFd, OwnedFd};
use rustix::fs::FileType;
use rustix::io::Errno;

use crate::kernel::Foreign;

unsafe extern "C" {
    static mut stdout: *mut libc::FILE;
}

// SAFETY: it is only looked at.
const STDOUT: BorrowedFd = unsafe { BorrowedFd::borrow_raw(libc::STDOUT_FILENO) };

/// The pipe whose lines are shown as the run's, and the process that has been given it.
static SHOWN: OnceLock<((u64, u64), u32)> = OnceLock::new();
/// A descriptor of that pipe, if standard output led there at first. The program may lead it elsewhere.
static FRAMES: OnceLock<OwnedFd> = OnceLock::new();
/// How often tasks have printed. Most never do, and need no frame for their end.
static PRINTS: AtomicU64 = AtomicU64::new(0);
/// Whether the host has been told that the walk waits for a task. The walk's other threads then need frames too.
static IS_IN_CALL: AtomicBool = AtomicBool::new(false);
/// Whether the host has been told that bytes without a frame may be anybody's. The walk's then need frames too.
static IS_MIXED: AtomicBool = AtomicBool::new(false);
/// How many kernels in other languages run on workers, and the stand-in that frames what the walk prints in C meanwhile.
static MIXERS: Mutex<(usize, Option<hooks::StandIn>)> = Mutex::new((0, None));
/// Whether the program is in another language than Rust. Its kernels in Rust are then the library's, which never print.
static IS_FOREIGN: AtomicBool = AtomicBool::new(false);

thread_local! {
    static VOICE: Cell<Voice> = const { Cell::new(Voice { task: 0, at_call: false, round: Round::Only, muted: None }) };
    /// The digests of what the first run of an audited task has written.
    static FIRST_WRITES: RefCell<BTreeSet<[u8; 16]>> = const { RefCell::new(BTreeSet::new()) };
}

/// Which run of a task this is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Round {
    Only,
    First,
    Again,
}

/// Whose output a thread prints.
#[derive(Clone, Copy)]
pub(crate) struct Voice {
    /// 0 stands for the walk, and for recipes, which every start of a node may run.
    task: u64,
    at_call: bool,
    round: Round,
    /// For a rerun, where standard output led as it began. A kernel may lead it elsewhere, to read what it prints.
    muted: Option<(u64, u64)>,
}

impl Voice {
    pub fn of_this_thread() -> Self {
        VOICE.get()
    }

    #[inline]
    pub fn speak<T>(self, body: impl FnOnce() -> T) -> T {
        struct Restore(Voice);
        impl Drop for Restore {
            fn drop(&mut self) {
                VOICE.set(self.0);
            }
        }
        let _restore = Restore(VOICE.replace(self));
        body()
    }

    /// Output that the program or a wrapper has sent elsewhere gets no frames, since nothing would take them out again.
    fn is_framed(self) -> bool {
        (self.task > 0 || IS_IN_CALL.load(Relaxed) || IS_MIXED.load(Relaxed)) && is_shown()
    }

    fn is_muted(self) -> bool {
        self.muted.is_some() && self.muted == target()
    }

    fn say(self, text: &[u8]) {
        self.frame(if self.at_call { Kind::AtCall } else { Kind::Aside }, text);
    }

    fn frame(self, kind: Kind, text: &[u8]) {
        let Some(pipe) = FRAMES.get() else { return };
        let frame = Frame { task: self.task, kind, text }.encode();
        // Unlike `write`, this has no stand-in.
        let write = || rustix::io::writev(pipe, &[IoSlice::new(&frame)]);
        while let Err(Errno::INTR | Errno::AGAIN) = write() {
            _ = poll(&mut [PollFd::new(pipe, PollFlags::OUT)], None);
        }
    }
}

/// Whether standard output leads straight to the host, which shows it.
fn is_shown() -> bool {
    FRAMES
        .get()
        .and(SHOWN.get())
        .is_some_and(|&(pipe, process)| target() == Some(pipe) && process == std::process::id())
}

/// The device and inode of standard output.
fn target() -> Option<(u64, u64)> {
    rustix::fs::fstat(STDOUT).ok().map(|out| (out.st_dev, out.st_ino))
}

/// Readies a node's standard output. `shown` is its pipe, if the run's lines are taken from that.
pub(crate) fn begin(shown: Option<(u64, u64)>) {
    // C keeps whole blocks of output to a pipe. A killed node would leave half a line, and its successor's would come late.
    // SAFETY: the stream keeps its buffer, and the C library locks it for each call.
    unsafe {
        libc::setvbuf(stdout, std::ptr::null_mut(), libc::_IOLBF, 0);
        libc::fflush(stdout);
    }
    if let Some(pipe) = shown {
        SHOWN.get_or_init(|| (pipe, std::process::id()));
    }
    if let Some(pipe) = STDOUT.try_clone_to_owned().ok().filter(|_| shown.is_some() && shown == target()) {
        FRAMES.get_or_init(|| pipe);
        VOICE.get().frame(Kind::Unmixed, &[]);
    }
    hooks::link();
}

/// The program prints no more. Returns once a wrapper's filters have passed on what they can.
pub(crate) fn end() {
    flush();
    pipe_to_a_filter().into_iter().for_each(filters::drain);
}

/// For a node that has gone on from a save. Nothing shows what its predecessor's filters had passed on.
pub(crate) fn note_on_filters() -> Option<Report> {
    let note = "lines may be missing here: a wrapper's filter loses what it holds when its node stops, and saved tasks don't \
                print again. Filter the command's output instead";
    pipe_to_a_filter().map(|_| Report::Note(note.into()))
}

/// The inode of the pipe into which a wrapper has led the output that is shown, if it has.
fn pipe_to_a_filter() -> Option<u64> {
    let is_pipe = rustix::fs::fstat(STDOUT).is_ok_and(|out| FileType::from_raw_mode(out.st_mode).is_fifo());
    SHOWN.get().and_then(|&(shown, _)| target().filter(|&it| is_pipe && it != shown)).map(|(_, pipe)| pipe)
}

/// Says that the program is in another language than Rust.
#[inline]
pub fn note_foreign_program() {
    if !IS_FOREIGN.load(Relaxed) {
        IS_FOREIGN.store(true, Relaxed);
    }
}

/// Tells the host that bytes without a frame may be anybody's, until [`unmix`].
fn mix(stand_in: &mut Option<hooks::StandIn>) {
    if !IS_MIXED.load(Relaxed) {
        *stand_in = IS_FOREIGN.load(Relaxed).then(hooks::StandIn::new);
        VOICE.get().frame(Kind::Mixed, &[]);
        IS_MIXED.store(true, Relaxed);
    }
}

/// Ends that, if no kernel is left on the workers. A Rust program's own lines all have frames, so there it never ends.
#[inline]
pub(crate) fn unmix() {
    if IS_MIXED.load(Relaxed)
        && IS_FOREIGN.load(Relaxed)
        && let (0, stand_in) = &mut *MIXERS.lock()
        && is_shown()
    {
        VOICE.get().frame(Kind::Unmixed, &[]);
        IS_MIXED.store(false, Relaxed);
        *stand_in = None;
    }
}

/// A kernel in another language whose bytes the host can't tell from the walk's.
struct Mixer;

impl Mixer {
    fn new() -> Self {
        let (count, stand_in) = &mut *MIXERS.lock();
        *count += 1;
        mix(stand_in);
        Self
    }
}

impl Drop for Mixer {
    fn drop(&mut self) {
        MIXERS.lock().0 -= 1;
    }
}

fn flush() {
    // SAFETY: the C library locks the stream.
    unsafe { libc::fflush(stdout) };
}

/// Runs `kernel` as one round of this task.
#[inline]
pub(crate) fn as_task<T>(task: u64, code: Option<Foreign>, round: Round, kernel: impl FnOnce() -> T) -> T {
    if round == Round::Only && SHOWN.get().is_none() {
        return kernel();
    }
    // The tasks of a flow inside a kernel print for that kernel.
    let outer = VOICE.get();
    if outer.task > 0 || outer.round != Round::Only {
        return kernel();
    }
    if round == Round::First {
        FIRST_WRITES.take();
    }
    let muted = (round == Round::Again).then(target).flatten();
    let (voice, prints) =
        (Voice { task, at_call: code.is_some_and(|code| !code.pure), round, muted }, PRINTS.load(Relaxed));
    let is_call = voice.at_call && task > 0 && voice.is_framed();
    if is_call {
        mark_call(true, || voice.frame(Kind::Call, &[]));
    }
    let mixes = !is_call && task > 0 && FRAMES.get().is_some();
    let _mixer = (mixes && code.is_some()).then(Mixer::new);
    if mixes && !IS_MIXED.load(Relaxed) && !IS_FOREIGN.load(Relaxed) {
        mix(&mut MIXERS.lock().1);
    }
    let needs_stand_in = if voice.at_call { muted.is_some() } else { code.is_some() };
    let _stand_in = needs_stand_in.then(hooks::StandIn::new);
    let result = voice.speak(kernel);
    if is_call {
        mark_call(false, || _ = voice.is_framed().then(|| voice.say(&[])));
    } else if PRINTS.load(Relaxed) != prints && task > 0 && voice.is_framed() {
        voice.say(&[]);
    }
    result
}

/// Has `mark` tell the host that a call begins or ends, after what C has kept of an unfinished line.
fn mark_call(begins: bool, mark: impl FnOnce()) {
    flush();
    IS_IN_CALL.store(true, Relaxed);
    mark();
    IS_IN_CALL.store(begins, Relaxed);
}

/// Takes what this thread prints to standard output, if that is a task's. If it returns `false`, the caller writes it.
pub fn take(text: &[u8]) -> bool {
    let voice = VOICE.get();
    voice.is_muted() || send(voice, text)
}

/// Likewise, for bytes from a buffer in which others' output may have waited. Only a repeat is dropped then.
#[cfg_attr(not(target_env = "gnu"), allow(dead_code))]
fn take_buffered(text: &[u8]) -> bool {
    let voice = VOICE.get();
    let is_repeat = |first: &RefCell<BTreeSet<_>>| match (voice.round, first.try_borrow_mut()) {
        (Round::First, Ok(mut first)) => {
            first.insert(Digest::of(text).0);
            false
        }
        (_, first) => voice.is_muted() && first.is_ok_and(|first| first.contains(&Digest::of(text).0)),
    };
    (voice.round != Round::Only && FIRST_WRITES.with(is_repeat)) || send(voice, text)
}

fn send(voice: Voice, text: &[u8]) -> bool {
    let is_framed = voice.is_framed();
    if is_framed {
        PRINTS.fetch_add(1, Relaxed);
        text.chunks(FRAME_TEXT_BYTES).for_each(|text| voice.say(text));
    }
    is_framed
}
