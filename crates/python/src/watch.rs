//! Digests of the outer variables that a task's function names. `ledgerline._state` says what they are used for.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use ledgerline::Arg;
use ledgerline::raw::{digest_of, fold_bytes};
use numpy::{PyArrayDescrMethods, PyUntypedArray, PyUntypedArrayMethods};
use parking_lot::Mutex;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBool, PyBytes, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use smallvec::SmallVec;

/// Work is counted in units of about 2 ns: an item, 64 bytes of an array, and a call into Python.
const ITEM: u64 = 4;
const BYTES_A_UNIT: usize = 64;
const PYTHON_CALL: u64 = 1024;

/// What a node spends on a variable at each call that it passes.
const AT_A_CALL: u64 = 128;
/// The same, when the variable has been given another object.
const AT_A_NEW_VALUE: u64 = 16384;
/// What it spends on a variable before a task of its own, and again after, on average.
const AT_A_TASK: u64 = 4096;

/// How many words of a large array a glance takes.
const SAMPLES: usize = 8;

/// The deepest nesting that is followed.
const DEPTH: usize = 24;

/// What a digest is for.
#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    /// To compare with other nodes at every call. It covers what this much work pays for, and samples larger arrays.
    Glance(u64),
    /// To compare with other nodes.
    Whole,
    /// The same, without the contents of arrays, which may be work space that has yet to be written.
    WithoutArrays,
    /// To notice a change on this node.
    Local,
}

struct Digester {
    purpose: Purpose,
    cost: u64,
    /// The addresses of the containers that it is inside.
    inside: SmallVec<[usize; 8]>,
}

impl Digester {
    fn new(purpose: Purpose) -> Self {
        Self { purpose, cost: 0, inside: SmallVec::new() }
    }

    fn pays(&mut self, cost: u64) -> bool {
        self.cost += cost;
        !matches!(self.purpose, Purpose::Glance(most) if self.cost > most)
    }

    fn digest(&mut self, value: &Bound<PyAny>) -> PyResult<u64> {
        if let Ok(float) = value.cast::<PyFloat>() {
            return Ok(float.value().fold(1));
        } else if let Some(int) = value.cast_exact::<PyInt>().ok().and_then(|int| int.extract::<i64>().ok()) {
            return Ok(int.fold(2));
        } else if let Ok(flag) = value.cast_exact::<PyBool>() {
            return Ok(flag.is_true().fold(3));
        } else if value.is_none() {
            return Ok(4);
        } else if let Some(text) = value.cast::<PyString>().ok().and_then(|text| text.to_str().ok()) {
            // The folders of a run's inputs, and temporary ones, have other paths on each machine.
            let is_path = text.starts_with('/') && self.purpose != Purpose::Local;
            return Ok(if is_path { 5 } else { self.bytes(text.as_bytes()) });
        } else if let Ok(bytes) = value.cast_exact::<PyBytes>() {
            return Ok(self.bytes(bytes.as_bytes()));
        }
        let address = value.as_ptr().addr();
        if self.inside.len() == DEPTH || self.inside.contains(&address) {
            return Ok(6);
        }
        self.inside.push(address);
        let digest = self.composite(value);
        self.inside.pop();
        digest
    }

    fn composite(&mut self, value: &Bound<PyAny>) -> PyResult<u64> {
        static PARTS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        if let Ok(items) = value.cast::<PyTuple>() {
            return self.items(items.len(), || items.iter());
        } else if let Ok(items) = value.cast::<PyList>() {
            return self.items(items.len(), || items.iter());
        } else if let Ok(items) = value.cast::<PyDict>() {
            // Python code may run between the items, and change the dict.
            let flat = || items.iter().flat_map(<[_; 2]>::from).collect::<Vec<_>>().into_iter();
            return self.items(2 * items.len(), flat);
        } else if let Ok(array) = value.cast::<PyUntypedArray>() {
            let shape = array.shape().fold(7);
            if self.purpose == Purpose::WithoutArrays {
                return Ok(shape);
            }
            let size = array.len() * array.dtype().itemsize();
            if let Some(bytes) = plain_bytes(array, size) {
                return Ok(self.bytes(bytes).fold(shape));
            }
            self.cost += (size / BYTES_A_UNIT * 16) as u64;
        }
        if !self.pays(PYTHON_CALL) {
            return Ok(8);
        }
        let parts = PARTS.import(value.py(), "ledgerline._contents", "parts")?;
        self.digest(&parts.call1((value, self.purpose == Purpose::Local))?)
    }

    fn bytes(&mut self, bytes: &[u8]) -> u64 {
        match bytes.len() {
            len if !self.pays((len / BYTES_A_UNIT) as u64) => bytes
                .chunks(len.div_ceil(SAMPLES).max(8))
                .fold(0, |hash, part| fold_bytes(hash, &part[..part.len().min(8)])),
            ..=64 => fold_bytes(9, bytes),
            _ => digest_of(bytes),
        }
    }

    fn items<'py, I>(&mut self, len: usize, items: impl FnOnce() -> I) -> PyResult<u64>
    where
        I: Iterator<Item = Bound<'py, PyAny>>,
    {
        if !self.pays(len as u64 * ITEM) {
            return Ok(len.fold(10));
        }
        items().try_fold(len.fold(10), |hash, item| Ok(self.digest(&item)?.fold(hash)))
    }
}

fn is_function(value: &Bound<PyAny>) -> PyResult<bool> {
    static FUNCTION: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    Ok(value.get_type().is(FUNCTION.import(value.py(), "types", "FunctionType")?))
}

/// Whether it is of the common kinds that can't change.
fn is_constant(value: &Bound<PyAny>) -> PyResult<bool> {
    let is_number = value.is_exact_instance_of::<PyFloat>() || value.is_exact_instance_of::<PyInt>();
    Ok(is_number || value.is_exact_instance_of::<PyString>() || is_function(value)?)
}

/// An array's memory, if it is one run of numbers without padding, and no large part of a mapped file.
fn plain_bytes<'a>(array: &'a Bound<PyUntypedArray>, size: usize) -> Option<&'a [u8]> {
    let dtype = array.dtype();
    let is_plain = b"biufcSUMm".contains(&dtype.kind()) && !b"gG".contains(&dtype.char());
    let is_in_memory = || {
        let mut owner = array.clone().into_any();
        while owner.is_instance_of::<PyUntypedArray>() {
            owner = owner.getattr(intern!(array.py(), "base")).ok()?;
        }
        owner.is_none().then_some(())
    };
    let is_exact = array.is_exact_instance_of::<PyUntypedArray>();
    (is_exact && is_plain && array.is_contiguous() && size > 0 && (size <= 1 << 18 || is_in_memory().is_some()))
        // SAFETY: a contiguous array's items are these bytes, and it outlives the slice.
        .then(|| unsafe { std::slice::from_raw_parts((*array.as_array_ptr()).fields.data.cast(), size) })
}

/// A digest of all the values that a variable has had at calls.
#[pyclass(frozen, module = "ledgerline._native")]
#[derive(Default)]
pub struct Trail(AtomicU64);

#[pymethods]
impl Trail {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    fn add(&self, digest: u64) {
        self.0.store(digest.fold(self.digest()), Relaxed);
    }

    fn digest(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// Where a value is found: under a key of a dict or else an attribute, and so on along the keys.
#[pyclass(frozen, module = "ledgerline._native")]
pub struct Slot {
    root: Py<PyAny>,
    keys: Vec<Py<PyString>>,
    trail: Py<Trail>,
    /// Its local digest when it was last looked at, and what that cost.
    last: AtomicU64,
    cost: AtomicU64,
    is_settled: AtomicBool,
    /// Its value at the last call.
    at_call: Mutex<Option<Py<PyAny>>>,
    /// That value's digest if it can't change, or else 0.
    constant: AtomicU64,
}

#[pymethods]
impl Slot {
    #[new]
    fn new(root: Py<PyAny>, keys: Vec<Py<PyString>>, trail: Py<Trail>) -> Self {
        Self {
            root,
            keys,
            trail,
            last: 0.into(),
            cost: 0.into(),
            is_settled: false.into(),
            at_call: Mutex::default(),
            constant: 0.into(),
        }
    }

    /// The present value, or `None` if there is none.
    fn value<'py>(&self, py: Python<'py>) -> Bound<'py, PyAny> {
        let step = |owner: Bound<'py, PyAny>, key: &Py<PyString>| match owner.cast_exact::<PyDict>() {
            Ok(dict) => dict.get_item(key).ok()?,
            Err(_) => owner.getattr(key).ok(),
        };
        self.keys.iter().try_fold(self.root.bind(py).clone(), step).unwrap_or_else(|| py.None().into_bound(py))
    }

    /// For nodes to compare.
    fn digest(&self, py: Python, arrays: bool) -> PyResult<u64> {
        Digester::new(if arrays { Purpose::Whole } else { Purpose::WithoutArrays }).digest(&self.value(py))
    }

    /// Whether it has the object that it had at the last call.
    fn is_as_called(&self, py: Python) -> bool {
        let value = self.value(py);
        self.at_call.lock().as_ref().is_some_and(|last| last.is(&value))
    }

    /// Whether the value has changed since the last look.
    fn look(&self, py: Python) -> PyResult<bool> {
        let (value, mut digester) = (self.value(py), Digester::new(Purpose::Local));
        let digest = if is_function(&value)? { value.as_ptr().addr() as u64 } else { digester.digest(&value)? };
        self.cost.store(digester.cost, Relaxed);
        Ok(self.last.swap(digest, Relaxed) != digest)
    }

    /// Whether it is too large to look at around every task.
    fn is_large(&self) -> bool {
        self.cost.load(Relaxed) >= AT_A_TASK
    }

    /// Stops looking at it around tasks, or starts again.
    fn settle(&self, settled: bool) {
        self.is_settled.store(settled, Relaxed);
    }
}

impl Slot {
    /// Adds the value at a call to the trail.
    #[inline]
    fn glance(&self, py: Python) -> PyResult<()> {
        let value = self.value(py);
        let is_new = !self.at_call.lock().as_ref().is_some_and(|last| last.is(&value));
        if is_new {
            let _last = self.at_call.lock().replace(value.clone().unbind());
        }
        let mut digest = self.constant.load(Relaxed);
        if is_new || digest == 0 {
            let most = if is_new && !self.is_settled.load(Relaxed) { AT_A_NEW_VALUE } else { AT_A_CALL };
            digest = Digester::new(Purpose::Glance(most)).digest(&value)?;
            self.constant.store(if is_constant(&value)? { digest } else { 0 }, Relaxed);
        }
        self.trail.get().add(digest);
        Ok(())
    }
}

type Slots = Vec<Py<Slot>>;

/// The slots of one function.
#[pyclass(frozen, module = "ledgerline._native")]
pub struct Watch {
    slots: Mutex<Vec<Py<Slot>>>,
    /// Gets the number of calls so far, at some of them. It returns the number at which it is due again.
    at_call: Py<PyAny>,
    calls: AtomicU64,
    due: AtomicU64,
}

#[pymethods]
impl Watch {
    #[new]
    fn new(at_call: Py<PyAny>) -> Self {
        Self { slots: Mutex::default(), at_call, calls: 0.into(), due: 0.into() }
    }

    fn set_slots(&self, slots: Vec<Py<Slot>>) {
        let old = std::mem::replace(&mut *self.slots.lock(), slots);
        drop(old);
    }

    /// Begins again, for another flow.
    fn reset(&self) {
        self.set_slots(Vec::new());
        self.calls.store(0, Relaxed);
        self.due.store(0, Relaxed);
    }

    /// The script makes a call of the function. Every node passes every call, whichever runs its tasks.
    #[inline]
    pub fn pass_call(&self, py: Python) -> PyResult<()> {
        let calls = self.calls.load(Relaxed);
        self.calls.store(calls + 1, Relaxed);
        if calls == self.due.load(Relaxed) {
            self.due.store(self.at_call.call1(py, (calls,))?.extract(py)?, Relaxed);
        }
        for slot in (0..).map_while(|index| self.slot(py, index)) {
            slot.get().glance(py)?;
        }
        Ok(())
    }

    /// Looks at the slots that are due before a function's run with this number. Returns them, and those that changed.
    fn before(&self, py: Python, run: u64) -> PyResult<(Slots, Slots)> {
        let is_due = |slot: &Py<Slot>| {
            !slot.get().is_settled.load(Relaxed) && run.is_multiple_of(slot.get().cost.load(Relaxed) / AT_A_TASK + 1)
        };
        let due: Vec<_> = (0..).map_while(|index| self.slot(py, index)).filter(is_due).collect();
        let changed = Self::after(py, due.iter().map(|slot| slot.clone_ref(py)).collect())?;
        Ok((due, changed))
    }

    /// Those of the slots that have changed since the last look.
    #[staticmethod]
    fn after(py: Python, slots: Vec<Py<Slot>>) -> PyResult<Vec<Py<Slot>>> {
        let changed = |slot: Py<Slot>| slot.get().look(py).map(|changed| changed.then_some(slot)).transpose();
        slots.into_iter().filter_map(changed).collect()
    }
}

impl Watch {
    /// The lock is never held while Python code runs, which may let another thread have the GIL.
    #[inline]
    fn slot(&self, py: Python, index: usize) -> Option<Py<Slot>> {
        self.slots.lock().get(index).map(|slot| slot.clone_ref(py))
    }
}
