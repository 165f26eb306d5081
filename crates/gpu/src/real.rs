//! One number, for a law that is written once for a CPU and a GPU.

use std::ops::{Add, BitAnd, BitOr, Div, Mul, Neg, Not, Sub};

use crate::ptx::{Float, Mask};

/// An `f32`, or a GPU's register. Both give the same bits, except for NaNs and the sign of the greater or lesser of two zeros.
#[allow(missing_docs, reason = "they are those of `f32`")]
pub trait Real:
    Copy
    + Add<Output = Self>
    + Sub<Output = Self>
    + Mul<Output = Self>
    + Div<Output = Self>
    + Neg<Output = Self>
    + Add<f32, Output = Self>
    + Mul<f32, Output = Self>
{
    /// Whether something holds.
    type Test: Copy + BitAnd<Output = Self::Test> + BitOr<Output = Self::Test> + Not<Output = Self::Test>;

    fn of(value: f32) -> Self;
    /// The first numbers if a test holds, and else the others. A GPU finds both.
    fn either<const N: usize>(
        test: Self::Test,
        yes: impl FnOnce() -> [Self; N],
        no: impl FnOnce() -> [Self; N],
    ) -> [Self; N];
    fn over(self, other: Self) -> Self::Test;
    fn reaches(self, other: Self) -> Self::Test;
    fn equals(self, other: Self) -> Self::Test;
    fn min(self, other: Self) -> Self;
    fn max(self, other: Self) -> Self;
    fn copysign(self, sign: Self) -> Self;
    fn abs(self) -> Self;
    fn sqrt(self) -> Self;
    /// That of a number which is positive, finite and normal.
    fn cbrt(self) -> Self;

    /// One number if a test holds, and else another.
    #[inline(always)]
    fn pick(test: Self::Test, yes: Self, no: Self) -> Self {
        Self::either(test, || [yes], || [no])[0]
    }

    /// Whether it is less.
    #[inline(always)]
    fn under(self, other: Self) -> Self::Test {
        other.over(self)
    }
}

/// Implements methods, each by an expression.
macro_rules! by {
    ($($name:ident($($argument:ident: $kind:ty),*) -> $result:ty = $value:expr;)*) => {$(
        #[inline(always)]
        fn $name($($argument: $kind),*) -> $result { $value }
    )*};
}

impl Real for f32 {
    type Test = bool;

    #[inline(always)]
    fn either<const N: usize>(test: bool, yes: impl FnOnce() -> [f32; N], no: impl FnOnce() -> [f32; N]) -> [f32; N] {
        if test { yes() } else { no() }
    }

    by! {
        of(value: f32) -> f32 = value;
        over(self: Self, other: f32) -> bool = self > other;
        reaches(self: Self, other: f32) -> bool = self >= other;
        equals(self: Self, other: f32) -> bool = self == other;
        min(self: Self, other: f32) -> f32 = f32::min(self, other);
        max(self: Self, other: f32) -> f32 = f32::max(self, other);
        copysign(self: Self, sign: f32) -> f32 = f32::copysign(self, sign);
        abs(self: Self) -> f32 = f32::abs(self);
        sqrt(self: Self) -> f32 = f32::sqrt(self);
        cbrt(self: Self) -> f32 = libm::cbrtf(self);
    }
}

impl Real for Float {
    type Test = Mask;

    fn either<const N: usize>(
        test: Mask,
        yes: impl FnOnce() -> [Self; N],
        no: impl FnOnce() -> [Self; N],
    ) -> [Self; N] {
        let (yes, no) = (yes(), no());
        std::array::from_fn(|at| test.select(yes[at], no[at]))
    }

    by! {
        of(value: f32) -> Self = Float::of(value);
        over(self: Self, other: Self) -> Mask = self.gt(other);
        reaches(self: Self, other: Self) -> Mask = self.ge(other);
        equals(self: Self, other: Self) -> Mask = self.eq(other);
        min(self: Self, other: Self) -> Self = Float::min(self, other);
        max(self: Self, other: Self) -> Self = Float::max(self, other);
        copysign(self: Self, sign: Self) -> Self = Float::copysign(self, sign);
        abs(self: Self) -> Self = Float::abs(self);
        sqrt(self: Self) -> Self = Float::sqrt(self);
    }

    /// It takes the two steps of Halley's method that `libm` takes, from the same guess.
    fn cbrt(self) -> Self {
        const GUESS: u32 = 709_958_130;
        let (value, mut root) = (self.widen(), (self.bits() / 3 + GUESS).float().widen());
        for _ in 0..2 {
            let cube = root * root * root;
            root = root * (value + value + cube) / (value + cube + cube);
        }
        root.narrow()
    }
}
