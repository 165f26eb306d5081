//! Compiled kernels: functions with C's calling convention, which run without the GIL.

use std::cell::RefCell;
use std::ffi::{c_int, c_void};

use libffi::middle::{Arg, Cif, CodePtr, Type};
use numpy::{PyArrayDescr, PyArrayDescrMethods};
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use smallvec::SmallVec;

use crate::value::Number;

/// How one parameter is passed.
enum Slot {
    /// The address of a tile, whose items must be of this type if it is known.
    Tile(Option<Py<PyArrayDescr>>),
    Number {
        scalar: Scalar,
        by_reference: bool,
    },
}

#[derive(Clone, Copy, Debug)]
enum Scalar {
    Int32,
    Int64,
    Size,
    Float32,
    Float64,
}

impl Scalar {
    fn of(dtype: &Bound<PyArrayDescr>) -> PyResult<Self> {
        Ok(match (dtype.kind(), dtype.itemsize()) {
            (b'i', 4) => Scalar::Int32,
            (b'i', 8) => Scalar::Int64,
            (b'u', 8) => Scalar::Size,
            (b'f', 4) => Scalar::Float32,
            (b'f', 8) => Scalar::Float64,
            _ => return Err(PyTypeError::new_err(format!("{dtype} is not an int32, int64, size_t, float or double"))),
        })
    }

    fn ffi(self) -> Type {
        match self {
            Scalar::Int32 => Type::i32(),
            Scalar::Int64 => Type::i64(),
            Scalar::Size => Type::u64(),
            Scalar::Float32 => Type::f32(),
            Scalar::Float64 => Type::f64(),
        }
    }

    /// A word whose first bytes hold `number` as this type, if it is of that kind and fits.
    fn word(self, number: Number) -> Option<u64> {
        let first_half = |half: u32| bytemuck::cast([half, 0]);
        match (self, number) {
            (Scalar::Int32, Number::Int(int)) => Some(first_half(i32::try_from(int).ok()?.cast_unsigned())),
            (Scalar::Int64, Number::Int(int)) => Some(int.cast_unsigned()),
            (Scalar::Size, Number::Int(int)) => int.try_into().ok(),
            (Scalar::Float32 | Scalar::Float64, Number::Int(int)) => self.word(Number::Float(int as f64)),
            (Scalar::Float32, Number::Float(float)) => Some(first_half((float as f32).to_bits())),
            (Scalar::Float64, Number::Float(float)) => Some(float.to_bits()),
            _ => None,
        }
    }
}

/// What a task gives for one parameter.
pub enum Passed {
    Pointer(*mut u8),
    /// `None` stands for an argument that is not a number.
    Number(Option<Number>),
}

/// A function and its signature.
pub struct Compiled {
    address: usize,
    cif: Cif,
    slots: Vec<Slot>,
    returns_status: bool,
    /// Keeps the code loaded.
    _owner: Py<PyAny>,
}

// SAFETY: libffi only reads a prepared `Cif`, and the rest is plain data.
unsafe impl Send for Compiled {}
// SAFETY: as above.
unsafe impl Sync for Compiled {}

thread_local! {
    /// How the compiled kernel that this thread is running has fared so far.
    static RUNNING: RefCell<Option<Result<(), String>>> = const { RefCell::new(None) };
}

/// Fails the compiled kernel that this thread is running, and says whether there is one. Numba and ctypes can't raise
/// an exception through C, so they hand it to `sys.unraisablehook` and return as if all were well.
#[pyfunction]
pub fn fail_compiled_kernel(message: String) -> bool {
    RUNNING.with_borrow_mut(|running| running.as_mut().map(|outcome| *outcome = Err(message)).is_some())
}

/// For one parameter: whether it is a tile, the type of its number or items, and whether that is behind a pointer.
pub type Declared<'py> = (bool, Option<Bound<'py, PyArrayDescr>>, bool);

impl Compiled {
    pub fn new(owner: Py<PyAny>, address: usize, parameters: Vec<Declared>, returns_status: bool) -> PyResult<Self> {
        let slot = |(is_tile, dtype, by_reference): Declared| match dtype {
            Some(dtype) if !is_tile => Ok(Slot::Number { scalar: Scalar::of(&dtype)?, by_reference }),
            dtype => Ok(Slot::Tile(dtype.map(Bound::unbind))),
        };
        let slots: Vec<Slot> = parameters.into_iter().map(slot).collect::<PyResult<_>>()?;
        let types = slots.iter().map(|slot| match slot {
            Slot::Number { scalar, by_reference: false } => scalar.ffi(),
            _ => Type::pointer(),
        });
        let cif = Cif::new(types, if returns_status { Type::c_int() } else { Type::void() });
        Ok(Self { address, cif, slots, returns_status, _owner: owner })
    }

    /// The type that the items of the tile for parameter `index` must have, if `dtype` is not it.
    #[inline]
    pub fn mismatch<'py>(&self, index: usize, dtype: &Bound<'py, PyArrayDescr>) -> Option<&Py<PyArrayDescr>> {
        let Slot::Tile(Some(wanted)) = &self.slots[index] else { return None };
        (!wanted.bind(dtype.py()).is_equiv_to(dtype)).then_some(wanted)
    }

    pub fn call(&self, passed: impl Iterator<Item = Passed>) -> Result<(), String> {
        let word = |(index, (passed, slot)): (usize, (Passed, &Slot))| match (passed, slot) {
            (Passed::Pointer(tile), Slot::Tile(_)) => Ok(tile.expose_provenance() as u64),
            (Passed::Number(number), Slot::Number { scalar, .. }) => number
                .and_then(|number| scalar.word(number))
                .ok_or_else(|| format!("argument {} must be a number that fits the type {scalar:?}", index + 1)),
            _ => unreachable!("operands follow the parameters"),
        };
        let mut words: SmallVec<[u64; 16]> = passed.zip(&self.slots).enumerate().map(word).collect::<Result<_, _>>()?;
        let addresses: SmallVec<[*mut u64; 16]> = words.iter_mut().map(std::ptr::from_mut).collect();
        let arguments = self.slots.iter().zip(&addresses).map(|(slot, address)| match slot {
            Slot::Number { by_reference: true, .. } => Arg::new(address),
            // SAFETY: it points into `words`, which outlives the call.
            _ => Arg::new(unsafe { &**address }),
        });
        let (code, arguments) = (CodePtr(self.address as *mut c_void), arguments.collect::<SmallVec<[Arg; 16]>>());
        RUNNING.set(Some(Ok(())));
        // SAFETY: the script vouches for the signature, and for the function staying inside its tiles.
        let status = unsafe {
            if self.returns_status {
                self.cif.call::<c_int>(code, &arguments)
            } else {
                self.cif.call::<()>(code, &arguments);
                0
            }
        };
        RUNNING.take().unwrap_or(Ok(()))?;
        ledgerline::raw::status(status)
    }
}
