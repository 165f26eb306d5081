//! NumPy's file format: a header, then the items row by row.

use bytemuck::Pod;

use crate::{Flow, Result};

/// An item that NumPy has a name for.
pub trait Number: Pod {
    /// That name, as it stands in a file's header.
    const DESCR: &str;
}

macro_rules! numbers {
    ($($type:ty: $code:literal),*) => {$(
        impl Number for $type {
            const DESCR: &str = concat!("'<", $code, "'");
        }
    )*};
}
numbers!(f32: "f4", f64: "f8", i8: "i1", i16: "i2", i32: "i4", i64: "i8", u8: "u1", u16: "u2", u32: "u4", u64: "u8");

const MAGIC_AND_VERSION: &[u8] = b"\x93NUMPY\x01\x00";

impl Flow {
    /// Begins the result file `file` as an array of `shape`, and returns the offset at which to export its items.
    pub fn write_npy_header(&mut self, file: &str, descr: &str, shape: &[usize]) -> Result<u64> {
        let sizes: String = shape.iter().map(|size| format!("{size},")).collect();
        let fields = format!("{{'descr': {descr}, 'fortran_order': False, 'shape': ({sizes})}}");
        let lead = MAGIC_AND_VERSION.len() + size_of::<u16>();
        let end = (lead + fields.len() + 1).next_multiple_of(64);
        let mut header = [MAGIC_AND_VERSION, &u16::try_from(end - lead)?.to_le_bytes(), fields.as_bytes()].concat();
        header.resize(end - 1, b' ');
        header.push(b'\n');
        self.write_bytes(file, 0, header)?;
        Ok(end as u64)
    }
}
