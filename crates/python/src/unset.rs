//! An allocator for NumPy that clears the script's new arrays. Tasks keep NumPy's own, which is faster.

use std::cell::Cell;
use std::ffi::{CStr, c_void};
use std::sync::OnceLock;

use pyo3::ffi::{PyCapsule_GetPointer, PyCapsule_New, PyObject};
use pyo3::prelude::*;

const NAME: &str = "ledgerline";
const CAPSULE: &CStr = c"mem_handler";
/// The places of `PyDataMem_SetHandler` and `PyDataMem_GetHandler` in NumPy's table of functions.
const SET_HANDLER: usize = 304;
const GET_HANDLER: usize = 305;

/// NumPy's `PyDataMem_Handler`.
#[repr(C)]
#[derive(Clone, Copy)]
struct Handler {
    name: [u8; 127],
    version: u8,
    context: usize,
    malloc: unsafe extern "C" fn(usize, usize) -> *mut c_void,
    calloc: unsafe extern "C" fn(usize, usize, usize) -> *mut c_void,
    realloc: usize,
    free: usize,
}

static NUMPYS: OnceLock<Handler> = OnceLock::new();

thread_local!(static IS_IN_TASK: Cell<bool> = const { Cell::new(false) });

pub fn as_a_task<T>(body: impl FnOnce() -> T) -> T {
    let before = IS_IN_TASK.replace(true);
    let returned = body();
    IS_IN_TASK.set(before);
    returned
}

unsafe extern "C" fn malloc(context: usize, bytes: usize) -> *mut c_void {
    let Some(numpys) = NUMPYS.get() else { return std::ptr::null_mut() };
    // SAFETY: the context is that handler's own, and its `free` takes the memory of either function.
    unsafe { if IS_IN_TASK.get() { (numpys.malloc)(context, bytes) } else { (numpys.calloc)(context, bytes, 1) } }
}

/// Makes it the allocator of this thread's arrays, and returns its name.
#[pyfunction]
pub fn clear_new_arrays(numpy: &Bound<PyModule>) -> PyResult<&'static str> {
    let (py, table) = (numpy.py(), numpy.getattr("_ARRAY_API")?);
    // SAFETY: since NumPy 1.22 the table has these functions there, and a handler's capsule holds a `Handler`. Neither
    // handler is ever freed, since arrays need them until the process ends.
    unsafe {
        let table = PyCapsule_GetPointer(table.as_ptr(), std::ptr::null()).cast::<*const c_void>();
        let get = *table.add(GET_HANDLER).cast::<unsafe extern "C" fn() -> *mut PyObject>();
        let set = *table.add(SET_HANDLER).cast::<unsafe extern "C" fn(*mut PyObject) -> *mut PyObject>();
        let present = Bound::from_owned_ptr_or_err(py, get())?.into_ptr();
        let numpys = NUMPYS.get_or_init(|| *PyCapsule_GetPointer(present, CAPSULE.as_ptr()).cast());
        let ours = Box::leak(Box::new(Handler { name: [0; 127], version: 1, malloc, ..*numpys }));
        ours.name[..NAME.len()].copy_from_slice(NAME.as_bytes());
        let capsule = PyCapsule_New(std::ptr::from_mut(ours).cast(), CAPSULE.as_ptr(), None);
        Bound::from_owned_ptr_or_err(py, set(Bound::from_owned_ptr_or_err(py, capsule)?.as_ptr()))?;
    }
    Ok(NAME)
}
