//! NumPy arrays that look straight at a task's buffers, and the check that none outlives its kernel.

use std::cell::Cell;
use std::ptr::null_mut;

use ledgerline::raw::View;
use numpy::npyffi::{self, NPY_ARRAY_WRITEABLE, NpyTypes, PY_ARRAY_API};
use numpy::{PyArrayDescr, PyArrayDescrMethods};
use pyo3::exceptions::{PyRuntimeError, PyTypeError};
use pyo3::prelude::*;
use pyo3::types::{PyList, PyTuple};
use smallvec::SmallVec;

/// A size or a stride for each axis.
pub type Axes = SmallVec<[usize; 3]>;

/// The arrays that have been lent to one run of a kernel.
pub struct Loan<'py> {
    pub py: Python<'py>,
    arrays: SmallVec<[Bound<'py, PyAny>; 8]>,
    /// Lists of outputs, in which the kernel may put no other array.
    pub output_lists: Vec<Bound<'py, PyList>>,
    /// Functions to call after the kernel, which raise an exception if it has done wrong.
    pub checks: Vec<Bound<'py, PyAny>>,
}

impl<'py> Loan<'py> {
    /// An array over `view`, read-only if it is an input. `strides` count items, and default to C's order.
    pub fn array(
        &mut self,
        view: &mut View,
        dtype: &Py<PyArrayDescr>,
        shape: &[usize],
        strides: Option<&[usize]>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let (py, dtype) = (self.py, dtype.bind(self.py).clone());
        let flags = if matches!(view, View::Output(_)) { NPY_ARRAY_WRITEABLE } else { 0 };
        let data = view.pointer();
        let span = |strides: &[usize]| 1 + shape.iter().zip(strides).map(|(len, by)| (len - 1) * by).sum::<usize>();
        assert!(strides.map_or(shape.iter().product(), span) * dtype.itemsize() <= data.len(), "a view fits its tile");
        let mut shape = Axes::from_slice(shape);
        let mut strides: Option<Axes> = strides.map(|by| by.iter().map(|by| by * dtype.itemsize()).collect());
        // SAFETY: the array lies within the buffer, as just checked. The buffer outlives it: `lend` fails the kernel
        // if the array is still in use afterwards, and a failed kernel's buffers are never freed or reused.
        let array = unsafe {
            let array = PY_ARRAY_API.PyArray_NewFromDescr(
                py,
                npyffi::get_type_object(py, NpyTypes::PyArray_Type),
                dtype.into_dtype_ptr(),
                shape.len() as i32,
                shape.as_mut_ptr().cast(),
                strides.as_mut().map_or(null_mut(), |strides| strides.as_mut_ptr().cast()),
                data.cast(),
                flags,
                null_mut(),
            );
            let array = Bound::from_owned_ptr_or_err(py, array)?;
            // With a base that is no buffer, NumPy refuses `setflags(write=True)`, and every slice refers to this array.
            if PY_ARRAY_API.PyArray_SetBaseObject(py, array.as_ptr().cast(), py.Ellipsis().into_ptr()) != 0 {
                return Err(PyErr::fetch(py));
            }
            array
        };
        self.arrays.push(array.clone());
        Ok(array)
    }

    fn is_repaid(&self) -> bool {
        // SAFETY: the arrays are alive, and this thread holds the GIL.
        self.arrays.iter().all(|array| unsafe { pyo3::ffi::Py_REFCNT(array.as_ptr()) } == 1)
    }

    fn settle(&mut self) -> PyResult<()> {
        self.checks.drain(..).try_for_each(|check| check.call0().map(drop))?;
        let is_lent = |item: &Bound<PyAny>| self.arrays.iter().any(|array| array.is(item));
        // A view has the array as its base.
        let is_own = |item: Bound<PyAny>| is_lent(&item) || item.getattr("base").is_ok_and(|base| is_lent(&base));
        if !self.output_lists.drain(..).all(|list| list.iter().all(is_own)) {
            return Err(PyTypeError::new_err("`tiles[i] = ...` leaves the tile as it was; write `tiles[i][:] =`"));
        }
        if !self.is_repaid() {
            // A debugger, a traceback or a cycle of garbage may be all that holds one.
            self.py.import("ledgerline._debuggers")?.call_method0("release")?;
            self.py.import("gc")?.call_method0("collect")?;
        }
        self.is_repaid().then_some(()).ok_or_else(|| {
            PyRuntimeError::new_err(
                "the kernel kept a view of a tile after it returned. The memory is the tile's; keep a `.copy()`",
            )
        })
    }
}

/// Runs `body`, which lends arrays to Python code, as a kernel. An exception becomes its traceback.
pub fn lend(body: impl for<'py> FnOnce(&mut Loan<'py>) -> PyResult<()>) -> Result<(), String> {
    keep_thread_state();
    Python::attach(|py| {
        let mut loan = Loan { py, arrays: SmallVec::new(), output_lists: Vec::new(), checks: Vec::new() };
        crate::unset::as_a_task(|| body(&mut loan)).and_then(|()| loan.settle()).map_err(|error| traceback(py, error))
    })
}

fn traceback(py: Python, error: PyErr) -> String {
    let (summary, error) = (error.to_string(), error.into_value(py));
    let described = py.import("ledgerline._process").and_then(|module| module.call_method1("describe", (error,)));
    described.map_or(summary, |text| text.to_string())
}

/// Calls a kernel's function, which has its effect through its arguments alone.
pub fn invoke<'py>(function: &Py<PyAny>, py: Python<'py>, arguments: &[Bound<'py, PyAny>]) -> PyResult<()> {
    if function.bind(py).call1(PyTuple::new(py, arguments)?)?.is_none() {
        return Ok(());
    }
    Err(PyTypeError::new_err("the kernel returned a value, which would be lost. Store it, as in `out[:] = value`"))
}

/// Python makes and frees a thread's state around each call from a foreign thread, unless one call is left open.
fn keep_thread_state() {
    thread_local!(static KEPT: Cell<bool> = const { Cell::new(false) });
    if !KEPT.replace(true) {
        // SAFETY: the interpreter is running, since it loaded this module. The count that is taken here is never
        // given back, and the GIL is left as it was found.
        Python::attach(|_| unsafe { pyo3::ffi::PyGILState_Ensure() });
    }
}
