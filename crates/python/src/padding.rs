//! The bytes of an item that hold no value: between a record's fields, and the last six of an x86 long double.
//!
//! NumPy and C copy whatever was on the stack into them, so they are cleared after each kernel.

use ledgerline::raw::View;
use numpy::PyArrayDescr;
use pyo3::prelude::*;

/// A type's padding.
#[derive(Clone)]
pub struct Padding {
    /// For each byte of an item, 0 if it is padding and else 255. It is empty for a type without any.
    mask: Vec<u8>,
}

impl Padding {
    pub fn of(dtype: &Bound<PyArrayDescr>) -> PyResult<Self> {
        let mask = dtype.py().import("ledgerline._values")?.call_method1("padding_mask", (dtype,))?.extract()?;
        Ok(Self { mask })
    }

    #[inline]
    pub fn clear(&self, items: &mut [u8]) {
        if !self.mask.is_empty() {
            items.iter_mut().zip(self.mask.iter().cycle()).for_each(|(byte, mask)| *byte &= mask);
        }
    }

    /// Clears it in an output.
    #[inline]
    pub fn clear_in(&self, view: &mut View) {
        if let View::Output(items) = view {
            self.clear(items);
        }
    }
}
