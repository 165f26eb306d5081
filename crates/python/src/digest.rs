//! The digest of any Python value. `ledgerline._contents` takes apart the kinds that are not known here.

use std::collections::HashSet;

use ledgerline::Arg;
use ledgerline::raw::{Edition, digest_of, edition, fold_bytes};
use numpy::{PyArrayDescrMethods, PyUntypedArray, PyUntypedArrayMethods};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBool, PyBytes, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use smallvec::SmallVec;

use crate::own;

/// Work is counted in units of about 2 ns: an item, 64 bytes of an array, and a call into Python.
const ITEM: u64 = 4;
const BYTES_A_UNIT: usize = 64;
const PYTHON_CALL: u64 = 1024;

/// How many words of a large array a glance takes.
const SAMPLES: usize = 8;

/// What is nested deeper is digested afterwards, so that the stack stays small.
const DEPTH: usize = 24;

/// What a digest is for.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// To compare with other nodes at every call. It covers what this much work pays for, and samples larger arrays.
    Glance(u64),
    /// To compare with other nodes.
    Whole,
    /// For saves, and to compare at once. It leaves out the contents of arrays, which may be work space that has yet to
    /// be written, and bytecode, which another Python changes.
    Saves,
    /// The same as the saves of 0.3.0 have it, without absolute paths.
    EarlierSaves,
    /// To notice a change on this node.
    Local,
}

pub fn digest(value: &Bound<PyAny>, purpose: Purpose) -> PyResult<u64> {
    Ok(digest_and_cost(value, purpose)?.0)
}

pub fn digest_and_cost(value: &Bound<PyAny>, purpose: Purpose) -> PyResult<(u64, u64)> {
    let mut digester = Digester::new(purpose);
    Ok((digester.whole(value)?, digester.cost))
}

/// The digest of each array inside a value, for nodes to compare.
pub fn digests_of_arrays(value: &Bound<PyAny>) -> PyResult<Vec<u64>> {
    let mut digester = Digester { arrays: Some(Vec::new()), ..Digester::new(Purpose::Whole) };
    digester.whole(value)?;
    Ok(digester.arrays.unwrap_or_default())
}

struct Digester<'py> {
    purpose: Purpose,
    cost: u64,
    /// The addresses of the containers that it is inside.
    inside: SmallVec<[usize; 8]>,
    /// The values below [`DEPTH`], each once, and their addresses.
    deep: Vec<Bound<'py, PyAny>>,
    is_deep: Option<HashSet<usize>>,
    /// The digests of the arrays that it has met, if those are wanted.
    arrays: Option<Vec<u64>>,
}

impl<'py> Digester<'py> {
    fn new(purpose: Purpose) -> Self {
        Self { purpose, cost: 0, inside: SmallVec::new(), deep: Vec::new(), is_deep: None, arrays: None }
    }

    fn whole(&mut self, value: &Bound<'py, PyAny>) -> PyResult<u64> {
        let mut digest = self.digest(value)?;
        if !self.deep.is_empty() && self.purpose != Purpose::EarlierSaves {
            self.inside.resize(DEPTH, 0);
            let mut done = 0;
            while let Some(value) = self.deep.get(done).cloned() {
                digest = self.composite(&value)?.fold(digest);
                done += 1;
            }
        }
        Ok(digest)
    }

    fn is_for_saves(&self) -> bool {
        matches!(self.purpose, Purpose::Saves | Purpose::EarlierSaves)
    }

    /// What a kind's digests begin with. In earlier editions a small number cancels a small value, so that `0` and `True`
    /// have one digest.
    fn tag(&self, kind: u64) -> u64 {
        let mixed_from = match self.purpose {
            Purpose::Local => Edition::UP_TO_0_5,
            Purpose::Glance(_) | Purpose::Whole => Edition::OF_0_6_1,
            Purpose::Saves => Edition::OF_0_7,
            Purpose::EarlierSaves => return kind,
        };
        if edition() >= mixed_from { kind.fold(0) } else { kind }
    }

    fn pays(&mut self, cost: u64) -> bool {
        self.cost += cost;
        !matches!(self.purpose, Purpose::Glance(most) if self.cost > most)
    }

    fn digest(&mut self, value: &Bound<'py, PyAny>) -> PyResult<u64> {
        let digest = self.without_class(value)?;
        let has_class = edition() >= Edition::OF_0_7 && self.purpose != Purpose::EarlierSaves;
        Ok(if has_class { digest.fold(class_of(value)?) } else { digest })
    }

    fn without_class(&mut self, value: &Bound<'py, PyAny>) -> PyResult<u64> {
        if let Ok(float) = value.cast::<PyFloat>() {
            return Ok(float.value().fold(self.tag(1)));
        } else if let Some(int) = value.cast_exact::<PyInt>().ok().and_then(|int| int.extract::<i64>().ok()) {
            return Ok(int.fold(self.tag(2)));
        } else if let Ok(flag) = value.cast_exact::<PyBool>() {
            return Ok(flag.is_true().fold(self.tag(3)));
        } else if value.is_none() {
            return Ok(4);
        } else if let Some(text) = value.cast::<PyString>().ok().and_then(|text| text.to_str().ok()) {
            let is_left_out = self.purpose == Purpose::EarlierSaves && text.starts_with('/');
            return Ok(if is_left_out { 5 } else { self.text(text.as_bytes()) });
        } else if let Ok(bytes) = value.cast_exact::<PyBytes>() {
            return Ok(self.text(bytes.as_bytes()));
        }
        let address = value.as_ptr().addr();
        if self.inside.contains(&address) {
            return Ok(6);
        } else if self.inside.len() == DEPTH {
            self.deep.extend(self.is_deep.get_or_insert_default().insert(address).then(|| value.clone()));
            return Ok(6);
        }
        self.inside.push(address);
        let digest = self.composite(value);
        self.inside.pop();
        digest
    }

    fn composite(&mut self, value: &Bound<'py, PyAny>) -> PyResult<u64> {
        let digest = self.contents(value)?;
        if let Some(arrays) = self.arrays.as_mut().filter(|_| value.is_instance_of::<PyUntypedArray>()) {
            arrays.push(digest);
        }
        Ok(digest)
    }

    fn contents(&mut self, value: &Bound<'py, PyAny>) -> PyResult<u64> {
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
            let shape = array.shape().fold(self.tag(7));
            if self.is_for_saves() {
                return Ok(shape);
            }
            let size = array.len() * array.dtype().itemsize();
            if let Some(bytes) = plain_bytes(array, size) {
                return Ok(self.bytes(bytes).fold(array.is_c_contiguous().fold(shape)));
            }
            self.cost += (size / BYTES_A_UNIT * 16) as u64;
        }
        if !self.pays(PYTHON_CALL) {
            return Ok(8);
        }
        let parts = PARTS.import(value.py(), "ledgerline._contents", "parts")?;
        self.digest(&parts.call1((value, self.purpose == Purpose::Local, self.is_for_saves()))?)
    }

    fn text(&mut self, text: &[u8]) -> u64 {
        self.bytes(&own::without_mirror(text))
    }

    fn bytes(&mut self, bytes: &[u8]) -> u64 {
        match bytes.len() {
            len if !self.pays((len / BYTES_A_UNIT) as u64) => bytes
                .chunks(len.div_ceil(SAMPLES).max(8))
                .fold(0, |hash, part| fold_bytes(hash, &part[..part.len().min(8)])),
            ..=64 => fold_bytes(self.tag(9), bytes),
            _ => digest_of(bytes),
        }
    }

    fn items<I>(&mut self, len: usize, items: impl FnOnce() -> I) -> PyResult<u64>
    where
        I: Iterator<Item = Bound<'py, PyAny>>,
    {
        if !self.pays(len as u64 * ITEM) {
            return Ok(len.fold(self.tag(10)));
        }
        items().try_fold(len.fold(self.tag(10)), |hash, item| Ok(self.digest(&item)?.fold(hash)))
    }
}

/// What tells a value from an equal one of another class, or an array from one with other items.
fn class_of(value: &Bound<PyAny>) -> PyResult<u64> {
    let is_tagged = value.is_exact_instance_of::<PyFloat>()
        || value.is_exact_instance_of::<PyInt>()
        || value.is_exact_instance_of::<PyString>()
        || value.is_exact_instance_of::<PyTuple>();
    // A module that is loaded lazily changes its class.
    if is_tagged || value.is_instance_of::<PyModule>() {
        return Ok(0);
    }
    let Ok(array) = value.cast::<PyUntypedArray>() else { return Ok(value.get_type().name()?.to_str()?.fold(0)) };
    // An array of texts is as wide as its longest, which may be a path.
    let items = array.dtype();
    Ok((items.kind(), if b"SU".contains(&items.kind()) { 0 } else { items.itemsize() }).fold(0))
}

pub fn is_function(value: &Bound<PyAny>) -> PyResult<bool> {
    static FUNCTION: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    Ok(value.get_type().is(FUNCTION.import(value.py(), "types", "FunctionType")?))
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
