//! Hashes and copies the usual kinds of argument without pickling them, which takes ten times as long.
//!
//! The hash covers all that the pickle would: each part's class and contents, in order. Any other argument is left to
//! pickle, and so is one that holds an object twice. That choice depends on the value alone, so all nodes make it alike.

use std::ptr::null_mut;
use std::sync::Arc;

use foldhash::HashSet;
use ledgerline::Arg;
use ledgerline::raw::{digest_of, fold_bytes, scramble};
use numpy::npyffi::{NPY_ARRAY_WRITEABLE, NPY_ORDER, PY_ARRAY_API};
use numpy::{PyArrayDescr, PyArrayDescrMethods, PyUntypedArray, PyUntypedArrayMethods};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{
    PyBool, PyBytes, PyComplex, PyDict, PyFloat, PyFrozenSet, PyInt, PyList, PySet, PySlice, PyString, PyTuple,
};
use smallvec::SmallVec;

use crate::kinds::{Form, Kind, OwnCode};
use crate::own;
use crate::value::Number;

/// What is nested deeper is left to pickle, so that the stack stays small.
const DEEPEST: usize = 24;

/// An argument as it was at its call. The script has no way to change it.
pub enum Copied {
    /// An object that can't change, and so needs no copy.
    Itself(Py<PyAny>),
    /// An array, and whether the kernel may write its copy.
    Array(Py<PyUntypedArray>, bool),
    Parts(Whole, Box<[Copied]>),
}

/// What some parts make up. Those of a dict, and of an object's `__dict__`, are keys and values in turn.
pub enum Whole {
    Tuple,
    List,
    Set,
    Dict,
    Object(Arc<Kind>),
}

impl Copied {
    /// The copy, its hash and the script's code in it, unless the object has to be pickled.
    pub fn of(object: &Bound<PyAny>) -> Option<(Self, u64, OwnCode)> {
        let mut copier = Copier::default();
        let copied = copier.copy(object)?;
        Some((copied, copier.hash, copier.code))
    }

    /// The hash that [`Copied::of`] gives a Python number.
    #[inline]
    pub fn hash_of(number: Number) -> u64 {
        match number {
            Number::Int(int) => noted(0, Tag::Int, halves(int.into())),
            Number::Float(float) => noted(0, Tag::Float, float),
        }
    }

    /// A new object for one run of a kernel.
    pub fn object<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let (whole, parts) = match self {
            Self::Itself(object) => return Ok(object.bind(py).clone()),
            Self::Array(array, is_writable) => {
                let array = copy_of(array.bind(py))?.into_any();
                if !is_writable {
                    array.call_method1(intern!(py, "setflags"), (false,))?;
                }
                return Ok(array);
            }
            Self::Parts(whole, parts) => (whole, parts.iter().map(|part| part.object(py))),
        };
        let parts = parts.collect::<PyResult<SmallVec<[_; 8]>>>()?;
        let fill = |dict: Bound<'py, PyAny>| {
            parts.chunks(2).try_for_each(|pair| dict.set_item(&pair[0], &pair[1])).map(|()| dict)
        };
        match whole {
            Whole::Tuple => PyTuple::new(py, parts).map(Bound::into_any),
            Whole::List => PyList::new(py, parts).map(Bound::into_any),
            Whole::Set => PySet::new(py, parts).map(Bound::into_any),
            Whole::Dict => fill(PyDict::new(py).into_any()),
            Whole::Object(kind) if kind.form == Form::NamedTuple => {
                kind.itself.bind(py).call_method1(intern!(py, "_make"), (PyTuple::new(py, parts)?,))
            }
            Whole::Object(kind) => {
                let object = kind.itself.bind(py).call_method1(intern!(py, "__new__"), (&kind.itself,))?;
                if kind.form == Form::Attributes {
                    fill(object.getattr(intern!(py, "__dict__"))?)?;
                }
                for (slot, part) in kind.slots.iter().zip(&parts) {
                    // A frozen dataclass's own method refuses.
                    py.get_type::<PyAny>().call_method1(intern!(py, "__setattr__"), (&object, slot, part))?;
                }
                Ok(object)
            }
        }
    }
}

/// Goes before each part in the hash, in place of the name of a built-in class.
#[derive(Clone, Copy)]
enum Tag {
    None,
    Ellipsis,
    Bool,
    Int,
    Float,
    Complex,
    Text,
    Bytes,
    Slice,
    Tuple,
    List,
    Set,
    FrozenSet,
    Dict,
    Array,
    Dtype,
}

#[inline]
fn noted(hash: u64, tag: Tag, contents: impl Arg) -> u64 {
    contents.fold(scramble(tag as u64).fold(hash))
}

#[inline]
fn halves(int: i128) -> (u64, u64) {
    (int as u64, (int >> 64) as u64)
}

type Parts = SmallVec<[Copied; 4]>;

/// Its methods return `None` for what has to be pickled. That includes any error, which pickle then explains.
#[derive(Default)]
struct Copier {
    hash: u64,
    code: OwnCode,
    depth: usize,
    /// The addresses of the objects that can change. The first few are not worth a table.
    met_first: SmallVec<[usize; 8]>,
    met_later: Option<HashSet<usize>>,
}

impl Copier {
    #[inline]
    fn note(&mut self, tag: Tag, contents: impl Arg) {
        self.hash = noted(self.hash, tag, contents);
    }

    #[inline]
    fn note_bytes(&mut self, tag: Tag, bytes: &[u8]) {
        self.note(tag, (bytes.len(), if bytes.len() <= 256 { fold_bytes(1, bytes) } else { digest_of(bytes) }));
    }

    /// A kernel can tell whether two parts that can change are one object, so only pickle may copy those.
    fn meet_once(&mut self, object: &Bound<PyAny>) -> Option<()> {
        let address = object.as_ptr().addr();
        if self.met_first.contains(&address) {
            return None;
        } else if self.met_first.len() < self.met_first.inline_size() {
            self.met_first.push(address);
            return Some(());
        }
        self.met_later.get_or_insert_default().insert(address).then_some(())
    }

    #[inline]
    fn copy(&mut self, object: &Bound<PyAny>) -> Option<Copied> {
        if let Ok(float) = object.cast_exact::<PyFloat>() {
            self.note(Tag::Float, float.value());
        } else if object.is_exact_instance_of::<PyInt>() {
            let int = object.extract::<i64>().map(i128::from).or_else(|_| object.extract::<i128>()).ok()?;
            self.note(Tag::Int, halves(int));
        } else if let Ok(text) = object.cast_exact::<PyString>() {
            self.note_bytes(Tag::Text, &own::without_mirror(text.to_str().ok()?.as_bytes()));
        } else if object.is_none() {
            self.note(Tag::None, ());
        } else if let Ok(flag) = object.cast_exact::<PyBool>() {
            self.note(Tag::Bool, flag.is_true());
        } else {
            self.depth += 1;
            let copied = (self.depth <= DEEPEST).then(|| self.composite(object)).flatten();
            self.depth -= 1;
            return copied;
        }
        Some(Copied::Itself(object.clone().unbind()))
    }

    fn composite(&mut self, object: &Bound<PyAny>) -> Option<Copied> {
        let py = object.py();
        if let Ok(tuple) = object.cast_exact::<PyTuple>() {
            return self.tuple(tuple, Whole::Tuple);
        } else if object.is_exact_instance_of::<PySlice>() {
            self.note(Tag::Slice, ());
            for name in [intern!(py, "start"), intern!(py, "stop"), intern!(py, "step")] {
                self.constant(&object.getattr(name).ok()?)?;
            }
        } else if let Ok(array) = object.cast_exact::<PyUntypedArray>() {
            self.meet_once(object)?;
            return self.array(array);
        } else if let Ok(list) = object.cast_exact::<PyList>() {
            self.note(Tag::List, list.len());
            return self.container(object, Whole::List, list.len(), list.iter());
        } else if let Ok(dict) = object.cast_exact::<PyDict>() {
            return self.dict(dict, Whole::Dict);
        } else if let Ok(set) = object.cast_exact::<PySet>() {
            self.note(Tag::Set, set.len());
            return self.container(object, Whole::Set, set.len(), set.iter());
        } else if let Ok(set) = object.cast_exact::<PyFrozenSet>() {
            self.note(Tag::FrozenSet, set.len());
            set.iter().try_for_each(|item| self.constant(&item))?;
        } else if let Ok(bytes) = object.cast_exact::<PyBytes>() {
            self.note_bytes(Tag::Bytes, &own::without_mirror(bytes.as_bytes()));
        } else if let Ok(number) = object.cast_exact::<PyComplex>() {
            self.note(Tag::Complex, (number.real(), number.imag()));
        } else if object.is(py.Ellipsis()) {
            self.note(Tag::Ellipsis, ());
        } else if let Ok(dtype) = object.cast::<PyArrayDescr>() {
            self.dtype(dtype)?;
        } else {
            return self.instance(object);
        }
        Some(Copied::Itself(object.clone().unbind()))
    }

    /// For an object whose class is not built in.
    fn instance(&mut self, object: &Bound<PyAny>) -> Option<Copied> {
        let py = object.py();
        let kind = self.kind(&object.get_type(), false)?;
        match kind.form {
            Form::Code => drop(self.kind(object, true)?),
            Form::Constant => {
                self.constant(&object.call_method1(intern!(py, "__reduce_ex__"), (5,)).ok()?.get_item(1).ok()?)?;
            }
            Form::Path => self.constant(object.str().ok()?.as_any())?,
            Form::Zone => self.constant(&object.call_method0(intern!(py, "__getinitargs__")).ok()?)?,
            Form::Scalar => {
                // SAFETY: the object is one of NumPy's scalars, and the call returns a new reference or null.
                let array = unsafe {
                    Bound::from_owned_ptr_or_err(py, PY_ARRAY_API.PyArray_FromScalar(py, object.as_ptr(), null_mut()))
                };
                self.items(array.ok()?.cast().ok()?)?;
            }
            Form::Member => {
                for name in [intern!(py, "_name_"), intern!(py, "_value_")] {
                    self.constant(&object.getattr(name).ok()?)?;
                }
            }
            Form::NamedTuple => return self.tuple(object.cast().ok()?, Whole::Object(kind)),
            Form::Attributes => {
                let attributes = object.getattr(intern!(py, "__dict__")).ok()?;
                return self.dict(attributes.cast_exact().ok()?, Whole::Object(kind));
            }
            Form::Slots => {
                let parts = kind.slots.iter().map(|slot| object.getattr(slot).ok());
                let parts = parts.collect::<Option<SmallVec<[_; 8]>>>()?;
                return self.container(object, Whole::Object(kind), parts.len(), parts.into_iter());
            }
            Form::Other => return None,
        }
        Some(Copied::Itself(object.clone().unbind()))
    }

    fn kind(&mut self, code: &Bound<PyAny>, is_itself: bool) -> Option<Arc<Kind>> {
        let kind = Kind::of(code).ok()?;
        self.hash = kind.hash.fold(self.hash);
        if kind.is_own {
            self.code.add(code, is_itself);
        }
        Some(kind)
    }

    /// Hashes a part of an object that is not copied, so the part must be unable to change too.
    fn constant(&mut self, part: &Bound<PyAny>) -> Option<()> {
        matches!(self.copy(part)?, Copied::Itself(_)).then_some(())
    }

    fn tuple(&mut self, tuple: &Bound<PyTuple>, whole: Whole) -> Option<Copied> {
        self.note(Tag::Tuple, tuple.len());
        let mut parts = Parts::new();
        for part in tuple.iter_borrowed() {
            parts.push(self.copy(&part)?);
        }
        Some(match parts.iter().all(|part| matches!(part, Copied::Itself(_))) {
            true => Copied::Itself(tuple.clone().into_any().unbind()),
            false => Copied::Parts(whole, parts.into_boxed_slice()),
        })
    }

    fn dict(&mut self, dict: &Bound<PyDict>, whole: Whole) -> Option<Copied> {
        self.note(Tag::Dict, dict.len());
        self.container(dict, whole, 2 * dict.len(), dict.iter().flat_map(<[_; 2]>::from))
    }

    fn container<'py>(
        &mut self,
        object: &Bound<PyAny>,
        whole: Whole,
        len: usize,
        items: impl Iterator<Item = Bound<'py, PyAny>>,
    ) -> Option<Copied> {
        self.meet_once(object)?;
        let mut parts = Vec::with_capacity(len);
        for item in items {
            parts.push(self.copy(&item)?);
        }
        Some(Copied::Parts(whole, parts.into()))
    }

    /// The copy is laid out as pickle's would be, since the order of a sum depends on that.
    fn array(&mut self, array: &Bound<PyUntypedArray>) -> Option<Copied> {
        // Some releases of NumPy keep the order of axes that have been swapped.
        if !is_plain(&array.dtype()) || (array.ndim() > 2 && !array.is_contiguous()) {
            return None;
        }
        // SAFETY: the array is alive.
        let flags = unsafe { (*array.as_array_ptr()).fields.flags };
        let is_writable =
            flags & NPY_ARRAY_WRITEABLE != 0 || !array.is_contiguous() || b"Mm".contains(&array.dtype().kind());
        let copy = copy_of(array).ok()?;
        self.note(Tag::Array, (copy.shape(), copy.is_c_contiguous(), is_writable));
        self.items(&copy)?;
        Some(Copied::Array(copy.unbind(), is_writable))
    }

    /// Hashes the type and the items of a new array.
    fn items(&mut self, array: &Bound<PyUntypedArray>) -> Option<()> {
        let dtype = array.dtype();
        self.dtype(&dtype).filter(|()| array.is_contiguous())?;
        // SAFETY: a contiguous array's items are these bytes, and NumPy allocates even for an empty one.
        let bytes = unsafe {
            std::slice::from_raw_parts((*array.as_array_ptr()).fields.data.cast(), array.len() * dtype.itemsize())
        };
        self.note_bytes(Tag::Bytes, bytes);
        Some(())
    }

    fn dtype(&mut self, dtype: &Bound<PyArrayDescr>) -> Option<()> {
        let py = dtype.py();
        if !is_plain(dtype) || !dtype.getattr(intern!(py, "metadata")).ok()?.is_none() {
            return None;
        }
        self.note(Tag::Dtype, (dtype.kind(), dtype.itemsize()));
        // Only its text has the unit of a time.
        if b"Mm".contains(&dtype.kind()) { self.constant(&dtype.getattr(intern!(py, "str")).ok()?) } else { Some(()) }
    }
}

/// Whether its items are numbers or times, without padding. Text may hold paths, which pickle's hash allows for.
fn is_plain(dtype: &Bound<PyArrayDescr>) -> bool {
    b"?bhilqBHILQefdFDMm".contains(&dtype.char())
        && b"biufcMm".contains(&dtype.kind())
        && dtype.is_native_byteorder() != Some(false)
}

/// In Fortran's order if the array is, and otherwise in C's.
fn copy_of<'py>(array: &Bound<'py, PyUntypedArray>) -> PyResult<Bound<'py, PyUntypedArray>> {
    let py = array.py();
    // SAFETY: the array is alive, and the call returns a new reference to an array, or null.
    unsafe {
        let copy = PY_ARRAY_API.PyArray_NewCopy(py, array.as_array_ptr(), NPY_ORDER::NPY_ANYORDER);
        Ok(Bound::from_owned_ptr_or_err(py, copy)?.cast_into_unchecked())
    }
}
