//! NVIDIA's driver, which is loaded when it is first needed. Nothing of CUDA is needed to build this or to run without it.

use std::collections::{BTreeSet, HashMap};
use std::ffi::{CStr, CString, c_char, c_void};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::ptr::null;
use std::sync::{Arc, LazyLock, OnceLock};

use crate::ptx::{Source, THREADS};
use crate::{Backend, Error, Launch, Result, SLOTS};

/// A context, a stream, a function and so on.
type Handle = usize;

/// The least compute capability, and the attributes that give a card's and its multiprocessors.
const LEAST_CAPABILITY: usize = 8;
const CAPABILITY: usize = 75;
const MULTIPROCESSORS: usize = 16;
/// The driver's error for that.
const OUT_OF_MEMORY: i32 = 2;
/// Its flags for a stream that waits for no other, an event without a clock, and a capture that lets other threads work.
const NON_BLOCKING: usize = 1;
const UNTIMED: usize = 2;
const RELAXED: usize = 2;

static LIBRARY: LazyLock<usize> = LazyLock::new(|| {
    // SAFETY: the name ends in a zero.
    unsafe { libc::dlopen(c"libcuda.so.1".as_ptr(), libc::RTLD_NOW) as usize }
});

fn find(name: &CStr) -> usize {
    // SAFETY: the library is open, and the name ends in a zero.
    if *LIBRARY == 0 { 0 } else { unsafe { libc::dlsym(*LIBRARY as *mut c_void, name.as_ptr()) as usize } }
}

/// Calls a function of the driver. All its arguments are whole numbers or pointers.
macro_rules! call {
    (@word $argument:expr) => { usize };
    (@code $name:literal $(, $argument:expr)*) => {{
        static FUNCTION: OnceLock<usize> = OnceLock::new();
        let (found, arguments) = (*FUNCTION.get_or_init(|| find($name)), [$($argument as usize),*]);
        let mut arguments = arguments.into_iter();
        (found != 0).then(|| {
            type Function = extern "C" fn($(call!(@word $argument)),*) -> i32;
            // SAFETY: the name and the arguments are those of the driver's manual.
            let function = unsafe { std::mem::transmute::<usize, Function>(found) };
            function($(arguments.next().unwrap_or(0) as call!(@word $argument)),*)
        })
    }};
    ($name:literal $(, $argument:expr)*) => { outcome($name, call!(@code $name $(, $argument)*)) };
}

/// Likewise, for one whose first argument is its result.
macro_rules! get {
    ($name:literal $(, $argument:expr)*) => {{
        let mut result = 0_usize;
        call!($name, &raw mut result $(, $argument)*).map(|()| result)
    }};
}

fn outcome(name: &CStr, code: Option<i32>) -> Result<()> {
    let name = name.to_string_lossy();
    match code {
        Some(0) => Ok(()),
        Some(OUT_OF_MEMORY) => Err(Error::Full),
        Some(code) => {
            let mut text: *const c_char = null();
            call!(@code c"cuGetErrorString", code, &raw mut text);
            // SAFETY: the driver's texts end in a zero, and stay.
            let text = if text.is_null() { c"unknown error" } else { unsafe { CStr::from_ptr(text) } };
            Err(Error::Failed(format!("{name} gave error {code}: {}", text.to_string_lossy())))
        }
        None => Err(Error::Failed(format!("NVIDIA's driver is too old to have {name}"))),
    }
}

/// The cards that this process can see and use. There is at least one.
pub fn cards() -> Result<Vec<Handle>> {
    if *LIBRARY == 0 {
        return Err(Error::Absent("this machine has no NVIDIA driver (libcuda.so.1)".into()));
    }
    let count = call!(c"cuInit", 0).and_then(|()| get!(c"cuDeviceGetCount"));
    let count = count.map_err(|why| Error::Absent(format!("NVIDIA's driver finds no card: {why}")))?;
    let mut cards = Vec::new();
    for number in 0..count {
        let card = get!(c"cuDeviceGet", number)?;
        cards.extend((get!(c"cuDeviceGetAttribute", CAPABILITY, card)? >= LEAST_CAPABILITY).then_some(card));
    }
    if cards.is_empty() {
        return Err(Error::Absent(format!("no card here has a compute capability of {LEAST_CAPABILITY}.0 or more")));
    }
    Ok(cards)
}

/// Marks a card as this process's until that ends, unless another has. The mark is a socket's name, which leaves no file.
fn claim(card: Handle) -> Option<UnixDatagram> {
    let mut id = 0_u128;
    call!(c"cuDeviceGetUuid", &raw mut id, card).ok()?;
    UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(format!("ledgerline-gpu-{id:x}")).ok()?).ok()
}

/// A card that is open.
pub struct Card {
    context: Handle,
    multiprocessors: usize,
    _claim: Option<UnixDatagram>,
}

/// A kernel, and how many of its groups the card holds at once.
pub type Function = (Handle, u32);

impl Card {
    /// Opens one that no other node has, if there is one.
    pub fn open() -> Result<Self> {
        let cards = cards()?;
        let free = cards.iter().find_map(|&card| Some((card, Some(claim(card)?))));
        let (card, _claim) = free.unwrap_or((cards[std::process::id() as usize % cards.len()], None));
        let multiprocessors = get!(c"cuDeviceGetAttribute", MULTIPROCESSORS, card)?;
        Ok(Self { context: get!(c"cuDevicePrimaryCtxRetain", card)?, multiprocessors, _claim })
    }

    /// The functions stay until the process ends.
    pub fn compile(&self, source: &Source) -> Result<Arc<[Function]>> {
        let text = |text: &str| CString::new(text).expect("it has no zeros");
        call!(c"cuCtxSetCurrent", self.context)?;
        let whole = text(&source.text);
        let module = get!(c"cuModuleLoadData", whole.as_ptr())?;
        let function = |name: CString| {
            let function = get!(c"cuModuleGetFunction", module, name.as_ptr())?;
            let each = get!(c"cuOccupancyMaxActiveBlocksPerMultiprocessor", function, THREADS, 0)?;
            Ok((function, (each * self.multiprocessors) as u32))
        };
        source.names.iter().map(|name| function(text(name))).collect()
    }

    pub fn stream(&self, functions: Arc<[Function]>) -> Result<Stream> {
        call!(c"cuCtxSetCurrent", self.context)?;
        let (context, stream) = (self.context, get!(c"cuStreamCreate", NON_BLOCKING)?);
        let (slots, allocated, graphs) = Default::default();
        let mut stream = Stream { context, stream, functions, slots, allocated, graphs };
        for slot in &mut stream.slots {
            slot.event = get!(c"cuEventCreate", UNTIMED)?;
        }
        Ok(stream)
    }
}

/// Memory of the host's that the card can reach.
#[derive(Default)]
struct Slot {
    start: usize,
    bytes: usize,
    /// It follows the last copy from or to there.
    event: Handle,
}

pub struct Stream {
    context: Handle,
    stream: Handle,
    functions: Arc<[Function]>,
    slots: [Slot; SLOTS],
    allocated: BTreeSet<u64>,
    graphs: HashMap<u64, Handle>,
}

impl Stream {
    /// Any thread may use a stream next.
    fn enter(&self) -> Result<()> {
        call!(c"cuCtxSetCurrent", self.context)
    }

    fn forget_graphs(&mut self) -> Result<()> {
        self.enter()?;
        call!(c"cuStreamSynchronize", self.stream)?;
        self.graphs.drain().try_for_each(|(_, graph)| call!(c"cuGraphExecDestroy", graph))
    }
}

impl Backend for Stream {
    fn groups(&self, kernel: usize) -> u32 {
        self.functions[kernel].1
    }

    fn allocate(&mut self, bytes: usize) -> Result<u64> {
        self.enter()?;
        let address = get!(c"cuMemAlloc_v2", bytes.max(1))? as u64;
        self.allocated.insert(address);
        Ok(address)
    }

    fn free(&mut self, address: u64) -> Result<()> {
        self.forget_graphs()?;
        self.allocated.remove(&address);
        call!(c"cuMemFree_v2", address)
    }

    fn fill(&mut self, to: u64, words: usize, value: u32) -> Result<()> {
        self.enter()?;
        if words == 0 { Ok(()) } else { call!(c"cuMemsetD32Async", to, value, words, self.stream) }
    }

    /// The driver has copied memory that is not pinned by the time that it returns.
    fn upload(&mut self, to: u64, from: &[u8]) -> Result<()> {
        self.enter()?;
        if from.is_empty() {
            Ok(())
        } else {
            call!(c"cuMemcpyHtoDAsync_v2", to, from.as_ptr(), from.len(), self.stream)
        }
    }

    fn slot(&mut self, slot: usize, bytes: usize) -> Result<&mut [u8]> {
        self.enter()?;
        let slot = &mut self.slots[slot];
        call!(c"cuEventSynchronize", slot.event)?;
        if slot.bytes < bytes.max(1) {
            if std::mem::take(&mut slot.bytes) > 0 {
                call!(c"cuMemFreeHost", slot.start)?;
            }
            let room = bytes.next_power_of_two();
            (slot.start, slot.bytes) = (get!(c"cuMemHostAlloc", room, 0)?, room);
        }
        // SAFETY: the driver has given these bytes, and the card has done with them.
        Ok(unsafe { std::slice::from_raw_parts_mut(slot.start as *mut u8, bytes) })
    }

    fn send(&mut self, slot: usize, to: u64, bytes: usize) -> Result<()> {
        let Slot { start, bytes: room, event } = self.slots[slot];
        assert!(bytes <= room, "a slot is filled before it is sent");
        self.enter()?;
        call!(c"cuMemcpyHtoDAsync_v2", to, start, bytes, self.stream)?;
        call!(c"cuEventRecord", event, self.stream)
    }

    fn fetch(&mut self, slot: usize, from: u64, bytes: usize) -> Result<()> {
        let start = self.slot(slot, bytes)?.as_mut_ptr();
        call!(c"cuMemcpyDtoHAsync_v2", start, from, bytes, self.stream)?;
        call!(c"cuEventRecord", self.slots[slot].event, self.stream)
    }

    fn launch(&mut self, Launch { kernel, groups: [across, down], arguments }: &Launch) -> Result<()> {
        let (function, all) = (self.functions[*kernel].0, [arguments.as_ptr()]);
        self.enter()?;
        call!(c"cuLaunchKernel", function, *across, *down, 1, THREADS, 1, 1, 0, self.stream, all.as_ptr(), 0)
    }

    fn repeat(&mut self, key: u64, launches: &dyn Fn() -> Vec<Launch>) -> Result<()> {
        self.enter()?;
        if !self.graphs.contains_key(&key) {
            let mut graph = 0_usize;
            call!(c"cuStreamBeginCapture_v2", self.stream, RELAXED)?;
            launches().iter().try_for_each(|launch| self.launch(launch))?;
            call!(c"cuStreamEndCapture", self.stream, &raw mut graph)?;
            self.graphs.insert(key, get!(c"cuGraphInstantiateWithFlags", graph, 0)?);
            call!(c"cuGraphDestroy", graph)?;
        }
        call!(c"cuGraphLaunch", self.graphs[&key], self.stream)
    }
}

impl Drop for Stream {
    /// Errors are left to the card's next user.
    fn drop(&mut self) {
        let _ = self.forget_graphs();
        for &address in &self.allocated {
            let _ = call!(c"cuMemFree_v2", address);
        }
        for slot in &self.slots {
            let _ = (slot.bytes > 0).then(|| call!(c"cuMemFreeHost", slot.start));
            let _ = call!(c"cuEventDestroy_v2", slot.event);
        }
        let _ = call!(c"cuStreamDestroy_v2", self.stream);
    }
}
