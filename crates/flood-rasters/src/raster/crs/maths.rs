//! The maths that converts lines, with the same bits on every processor.
//!
//! The libraries of projections call the system's sines and logarithms, whose last bit depends on the processor and on
//! the C library's version. A program that links this crate gets the `libm` crate's in their place.

use std::mem::MaybeUninit;

macro_rules! portable {
    ($($name:ident($($argument:ident),*))*) => {$(
        // SAFETY: it has the signature and the meaning of the C function whose name it takes.
        #[unsafe(no_mangle)]
        extern "C" fn $name($($argument: f64),*) -> f64 {
            libm::$name($($argument),*)
        }
    )*};
}

portable! {
    sin(x) cos(x) tan(x) asin(x) acos(x) atan(x) atan2(y, x) sinh(x) cosh(x) tanh(x) asinh(x) acosh(x) atanh(x)
    exp(x) exp2(x) expm1(x) log(x) log1p(x) log2(x) log10(x) pow(x, y) hypot(x, y)
}

/// The compiler calls it for the sine and the cosine of one angle.
// SAFETY: as above. Its callers pass two places to write to.
#[unsafe(no_mangle)]
extern "C" fn sincos(x: f64, sin: &mut MaybeUninit<f64>, cos: &mut MaybeUninit<f64>) {
    sin.write(libm::sin(x));
    cos.write(libm::cos(x));
}
