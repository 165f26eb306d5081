//! A task's arguments other than tiles: hashed alike on every node, and fixed as they were when the task was added.

use std::sync::Arc;

use ledgerline::Arg;
use ledgerline::raw::{Edition, edition, fold_bytes};
use numpy::PyReadonlyArray1;
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBool, PyBytes, PyFloat, PyInt, PyString, PyTuple, PyType};

use crate::copy::Copied;
use crate::kinds::OwnCode;
use crate::own;
use crate::views::Loan;

/// What a compiled kernel can take.
#[derive(Clone, Copy)]
pub enum Number {
    Int(i64),
    Float(f64),
}

impl Number {
    #[inline]
    fn of(object: &Bound<PyAny>) -> Option<Self> {
        match object.cast::<PyFloat>() {
            Ok(float) => Some(Number::Float(float.value())),
            Err(_) => whole_number(object).map(Number::Int),
        }
    }

    #[inline]
    fn hash(self) -> u64 {
        match self {
            _ if edition() >= Edition::OF_0_7 => Copied::hash_of(self),
            Number::Int(int) => int.fold(1),
            Number::Float(float) => float.fold(1 << 62),
        }
    }
}

/// The value of a Python or NumPy integer that fits 64 bits. A `bool` is not one.
#[inline]
pub fn whole_number(object: &Bound<PyAny>) -> Option<i64> {
    static INTEGER: PyOnceLock<Py<PyType>> = PyOnceLock::new();
    // SAFETY: both objects are alive, and the second is a type. `isinstance` takes several times as long to say no.
    let is_a =
        |kind: &Bound<PyType>| unsafe { pyo3::ffi::PyObject_TypeCheck(object.as_ptr(), kind.as_type_ptr()) } != 0;
    let is_numpy = || INTEGER.import(object.py(), "numpy", "integer").is_ok_and(is_a);
    (object.is_exact_instance_of::<PyInt>() || is_numpy()).then(|| object.extract().ok()).flatten()
}

/// NumPy's narrower floats are no `float`s, yet compiled kernels take them.
fn narrow_float(object: &Bound<PyAny>) -> Option<Number> {
    static KINDS: [PyOnceLock<Py<PyType>>; 2] = [const { PyOnceLock::new() }; 2];
    let mut kinds =
        KINDS.iter().zip(["float32", "float16"]).flat_map(|(kind, name)| kind.import(object.py(), "numpy", name));
    kinds.any(|kind| object.is_exact_instance(kind)).then(|| object.extract().ok().map(Number::Float)).flatten()
}

/// One argument.
pub struct Value {
    pub hash: u64,
    pub number: Option<Number>,
    kept: Kept,
    /// The script's functions and classes in it.
    code: OwnCode,
}

enum Kept {
    /// An object of the usual kinds.
    Copied(Copied),
    /// Any other, with the random generators in it if there are any. Each run of the kernel unpickles a copy.
    Pickled(Py<PyAny>, Option<Py<PyAny>>),
}

/// The hash that editions before 0.7 give an object that can't change, if it is of the common kinds. Unlike ones may share it.
fn plain_hash(object: &Bound<PyAny>) -> Option<u64> {
    if let Ok(text) = object.cast_exact::<PyString>() {
        Some(str::from_utf8(&own::without_mirror(text.to_str().ok()?.as_bytes())).ok()?.fold(2))
    } else if let Ok(items) = object.cast_exact::<PyTuple>() {
        // Deeper tuples are pickled, so that this recursion has an end.
        let flat = |item: Bound<PyAny>| (!item.is_instance_of::<PyTuple>()).then(|| plain_hash(&item)).flatten();
        items.iter().try_fold(3, |hash, item| Some(flat(item)?.fold(hash)))
    } else if let Ok(flag) = object.cast_exact::<PyBool>() {
        Some(flag.is_true().fold(4))
    } else if object.is_none() {
        Some(6)
    } else {
        Number::of(object).map(Number::hash)
    }
}

impl Value {
    #[inline]
    pub fn of(object: &Bound<PyAny>) -> PyResult<Self> {
        let number = Number::of(object);
        let itself = |hash| {
            let kept = Kept::Copied(Copied::Itself(object.clone().unbind()));
            Ok(Self { hash, number, kept, code: OwnCode::default() })
        };
        let is_built_in = object.is_exact_instance_of::<PyInt>() || object.is_exact_instance_of::<PyFloat>();
        if let Some(number) = number.filter(|_| is_built_in) {
            return itself(number.hash());
        } else if let Some(hash) = (edition() < Edition::OF_0_7).then(|| plain_hash(object)).flatten() {
            return itself(hash);
        }
        let any_number = number.or_else(|| narrow_float(object));
        match ((edition() > Edition::UP_TO_0_5).then(|| Copied::of(object)).flatten(), number) {
            (Some((copied, hash, code)), _) => Ok(Self { hash, number: any_number, kept: Kept::Copied(copied), code }),
            // A class that is derived from a number's may be beyond pickle. Its attributes count if they are not.
            (None, Some(number)) => {
                let state = object.call_method0("__getstate__").and_then(|state| Self::pickled(&state, None));
                let hash = state.map_or(0, |state| state.hash).fold(number.hash());
                itself(object.get_type().qualname()?.to_str()?.fold(hash))
            }
            (None, None) => Self::pickled(object, any_number),
        }
    }

    fn pickled(object: &Bound<PyAny>, number: Option<Number>) -> PyResult<Self> {
        static PICKLE: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let pickled = PICKLE.import(object.py(), "ledgerline._arguments", "pickle_argument")?.call1((object,))?;
        let (pickled, hashed, generators, code): (Bound<PyAny>, Bound<PyAny>, _, Vec<_>) = pickled.extract()?;
        let bytes = hashed.cast::<PyBytes>()?.as_bytes();
        let submitted: Option<Vec<u8>> = match own::may_hold_mirror(bytes) {
            true => object
                .py()
                .import("ledgerline._arguments")?
                .call_method1("pickle_as_submitted", (object,))?
                .extract()?,
            false => None,
        };
        let hash = fold_bytes(7, submitted.as_deref().unwrap_or(bytes));
        Ok(Self { hash, number, kept: Kept::Pickled(pickled.unbind(), generators), code: OwnCode(code.into()) })
    }

    /// Notes that more tasks get it, and adds the script's code in it to `code`.
    #[inline]
    pub fn give(&self, py: Python, tasks: usize, code: &mut OwnCode) -> PyResult<()> {
        code.add_all(py, &self.code);
        let Kept::Pickled(_, Some(generators)) = &self.kept else { return Ok(()) };
        generators.call_method1(py, "give", (tasks,)).map(drop)
    }

    pub fn object<'py>(&self, loan: &mut Loan<'py>) -> PyResult<Bound<'py, PyAny>> {
        static LOADS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let py = loan.py;
        match &self.kept {
            Kept::Copied(copied) => copied.object(py),
            Kept::Pickled(bytes, generators) => {
                let copy = LOADS.import(py, "pickle", "loads")?.call1((bytes,))?;
                if let Some(generators) = generators {
                    loan.checks.push(generators.bind(py).call_method1("check_for", (&copy,))?);
                }
                Ok(copy)
            }
        }
    }
}

/// One argument for each task of a `Kernel.map`.
#[pyclass(frozen, module = "ledgerline")]
#[derive(Clone)]
pub struct Each(Arc<Column>);

enum Column {
    Ints(Vec<i64>),
    Floats(Vec<f64>),
    Values(Vec<Value>),
}

#[pymethods]
impl Each {
    #[new]
    fn new(values: &Bound<PyAny>) -> PyResult<Self> {
        let column = if let Ok(ints) = values.extract::<PyReadonlyArray1<i64>>() {
            Column::Ints(ints.as_array().to_vec())
        } else if let Ok(floats) = values.extract::<PyReadonlyArray1<f64>>() {
            Column::Floats(floats.as_array().to_vec())
        } else {
            Column::Values(values.try_iter()?.map(|value| Value::of(&value?)).collect::<PyResult<_>>()?)
        };
        Ok(Self(Arc::new(column)))
    }

    pub fn __len__(&self) -> usize {
        match &*self.0 {
            Column::Ints(ints) => ints.len(),
            Column::Floats(floats) => floats.len(),
            Column::Values(values) => values.len(),
        }
    }
}

impl Each {
    #[inline]
    pub fn number(&self, at: usize) -> Option<Number> {
        match &*self.0 {
            Column::Ints(ints) => Some(Number::Int(ints[at])),
            Column::Floats(floats) => Some(Number::Float(floats[at])),
            Column::Values(values) => values[at].number,
        }
    }

    #[inline]
    pub fn hash(&self, at: usize) -> u64 {
        match &*self.0 {
            Column::Values(values) => values[at].hash,
            _ => self.number(at).map_or(0, Number::hash),
        }
    }

    /// Its values, unless they are an array's numbers.
    pub fn values(&self) -> &[Value] {
        if let Column::Values(values) = &*self.0 { values } else { &[] }
    }

    pub fn object<'py>(&self, loan: &mut Loan<'py>, at: usize) -> PyResult<Bound<'py, PyAny>> {
        let py = loan.py;
        match &*self.0 {
            Column::Ints(ints) => ints[at].into_bound_py_any(py),
            Column::Floats(floats) => floats[at].into_bound_py_any(py),
            Column::Values(values) => values[at].object(loan),
        }
    }
}
