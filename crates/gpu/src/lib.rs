//! Writes kernels for NVIDIA's GPUs, and runs them on a card or in an emulator, with the bits that a CPU gives.
//!
//! A kernel is Rust code on [registers](ptx) whose operations write PTX. The driver compiles that, so no CUDA toolkit is needed.
//!
//! ```
//! use ledgerline_gpu::ptx::{Long, Source, Word};
//! use ledgerline_gpu::{Device, Kind, Launch};
//!
//! let mut source = Source::default();
//! source.add::<u64>("squares", 1, || Long::argument(0).at(Word::thread(), 1).store([Word::thread() * Word::thread()]));
//! let mut queue = Device::open(Kind::Emulated)?.queue(&source)?;
//! let array = queue.allocate(512)?;
//! queue.launch(&Launch { kernel: 0, groups: [1, 1], arguments: array.to_le_bytes().into() })?;
//! queue.fetch(0, array, 512)?;
//! assert_eq!(queue.slot(0, 512)?[4 * 9], 81);
//! # Ok::<(), ledgerline_gpu::Error>(())
//! ```

mod driver;
mod emulator;
pub mod ptx;
mod real;
mod self_test;

use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use ptx::Source;
pub use real::Real;

/// The variable that says which [`Kind`] of device a process is to use.
pub const ENV: &str = "LEDGERLINE_GPU";
/// Its value for a node whose run has asked for a device, on a machine that has none.
pub const ABSENT: &str = "absent";
/// The name of the first tile of a run that has asked for a device.
pub const FIRST_TILE: &str = "GPU";
/// How many [slots](Backend::slot) a queue has.
pub const SLOTS: usize = 4;

/// Why a device can't do something.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// There is none.
    #[error("{0}")]
    Absent(String),
    /// It has no room.
    #[error("the GPU has too little memory free")]
    Full,
    /// It or its driver has failed, and nothing on it can be trusted.
    #[error("the GPU has failed: {0}")]
    Failed(String),
}

/// With that error.
pub type Result<T> = std::result::Result<T, Error>;

/// A kind of device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// One of NVIDIA's cards.
    Card,
    /// The emulator, which is for tests.
    Emulated,
}

impl Kind {
    /// The one that [`ENV`] names, if any.
    pub fn from_env() -> std::result::Result<Option<Self>, String> {
        match std::env::var(ENV).unwrap_or_default().as_str() {
            "" | ABSENT => Ok(None),
            "card" => Ok(Some(Self::Card)),
            "emulated" => Ok(Some(Self::Emulated)),
            other => Err(format!("{ENV} is `{other}`; set it to `card` or `emulated`, or unset it")),
        }
    }

    /// Its name there.
    pub fn name(self) -> &'static str {
        if self == Self::Card { "card" } else { "emulated" }
    }

    /// How many this process can use, or why it has none.
    pub fn count(self) -> Result<u32> {
        if self == Self::Card { Ok(driver::cards()?.len() as u32) } else { Ok(1) }
    }
}

/// Ends this process at once. A driver that has failed may hang in any later call, those at a usual exit included.
pub fn end_process() -> ! {
    // SAFETY: this names no memory.
    unsafe { libc::raise(libc::SIGKILL) };
    std::process::abort()
}

/// One run of a kernel.
#[derive(Clone)]
pub struct Launch {
    /// The kernel's number in its [`Source`].
    pub kernel: usize,
    /// The [groups](ptx::THREADS) in a row, and the rows. Neither is 0.
    pub groups: [u32; 2],
    /// The bytes of its arguments.
    pub arguments: Vec<u8>,
}

/// Work for a device, which does it in order, and the memory that it needs. That is freed with it.
pub type Queue = Box<dyn Backend + Send>;

/// What a [`Queue`] does. Only `slot` and `free` wait for the device.
pub trait Backend {
    /// How many of a kernel's groups the device holds at once.
    fn groups(&self, kernel: usize) -> u32;
    /// The address of some bytes of nonsense.
    fn allocate(&mut self, bytes: usize) -> Result<u64>;
    /// Gives them back, and forgets all that is [repeated](Self::repeat).
    fn free(&mut self, address: u64) -> Result<()>;
    /// Sets some words to one value.
    fn fill(&mut self, to: u64, words: usize, value: u32) -> Result<()>;
    /// Copies a few bytes to the device.
    fn upload(&mut self, to: u64, from: &[u8]) -> Result<()>;
    /// The first bytes of a buffer through which copies are fast, once its last copy has ended. They are aligned to 8.
    fn slot(&mut self, slot: usize, bytes: usize) -> Result<&mut [u8]>;
    /// Copies those to the device.
    fn send(&mut self, slot: usize, to: u64, bytes: usize) -> Result<()>;
    /// Copies them from it.
    fn fetch(&mut self, slot: usize, from: u64, bytes: usize) -> Result<()>;
    /// Runs a kernel.
    fn launch(&mut self, launch: &Launch) -> Result<()>;
    /// Runs many at the cost of one launch. They are listed only if the `key` is new.
    fn repeat(&mut self, key: u64, launches: &dyn Fn() -> Vec<Launch>) -> Result<()>;
}

/// The sources that a device has compiled.
type Compiled<T> = Mutex<Vec<(Source, Arc<[T]>)>>;

/// A device that has passed its self-test.
pub struct Device(Inner);

enum Inner {
    Card(driver::Card, Compiled<driver::Function>),
    Emulated(Compiled<emulator::Kernel>),
}

impl Device {
    /// This process's device of a kind. Of several cards, it takes one that no other such process has.
    pub fn open(kind: Kind) -> Result<&'static Self> {
        static DEVICES: [OnceLock<Result<Device>>; 2] = [const { OnceLock::new() }; 2];
        let open = || {
            let device = Self(match kind {
                Kind::Card => Inner::Card(driver::Card::open()?, Compiled::default()),
                Kind::Emulated => Inner::Emulated(Compiled::default()),
            });
            self_test::run(&device).map(|()| device)
        };
        DEVICES[kind as usize].get_or_init(open).as_ref().map_err(Error::clone)
    }

    /// A new queue for some kernels, which are compiled once in a process.
    pub fn queue(&self, source: &Source) -> Result<Queue> {
        Ok(match &self.0 {
            Inner::Card(card, all) => Box::new(card.stream(once(all, source, || card.compile(source))?)?),
            Inner::Emulated(all) => {
                Box::new(emulator::Emulated::new(once(all, source, || Ok(emulator::parse(source)))?))
            }
        })
    }
}

fn once<T>(all: &Compiled<T>, source: &Source, compile: impl FnOnce() -> Result<Arc<[T]>>) -> Result<Arc<[T]>> {
    let mut all = all.lock().unwrap_or_else(PoisonError::into_inner);
    match all.iter().find(|(known, _)| known == source) {
        Some((_, kernels)) => Ok(Arc::clone(kernels)),
        None => compile().inspect(|kernels| all.push((source.clone(), Arc::clone(kernels)))),
    }
}

#[cfg(test)]
mod tests {
    use super::ptx::{Float, Long, Team, Word};
    use super::*;

    fn run(kernel: fn(Long)) -> Result<()> {
        let mut source = Source::default();
        source.add::<u64>("kernel", 1, || kernel(Long::argument(0)));
        let mut queue = Device::open(Kind::Emulated)?.queue(&source)?;
        let array = queue.allocate(4 * ptx::THREADS as usize)?;
        queue.launch(&Launch { kernel: 0, groups: [1, 1], arguments: array.to_le_bytes().into() })
    }

    #[test]
    fn the_emulator_refuses_what_a_card_would_get_wrong() {
        let error = |kernel| run(kernel).unwrap_err().to_string();
        run(|array| array.at(Word::thread(), 1).store([Word::thread()])).unwrap();
        assert!(error(|array| array.at(Word::thread() + 1, 1).store([Word::thread()])).contains("out of bounds"));
        assert!(error(|array| _ = array.at(1, 1).load::<2>()).contains("not aligned"));
        let divided = |_| Word::thread().eq(3).then(|| _ = Team::WARP.ballot(Word::thread().eq(0)));
        assert!(error(divided).contains("another way"));
    }

    #[test]
    #[should_panic = "a CPU's arithmetic on a GPU's register"]
    fn arithmetic_on_the_name_of_a_register_is_caught() {
        Float::of(std::hint::black_box(Float::of(1.0).named()) * 2.0);
    }
}
