//! The numbers that the formulas work on.
//!
//! They use only operations that IEEE 754 rounds exactly, and no sum runs across lanes. So every vector width and every CPU
//! gives the same bits.

use std::ops::{Add, BitAnd, BitOr, Div, Mul, Neg, Not, Sub};

use fearless_simd::prelude::*;

/// `N` vectors of floats. Each operation is done to all of them before the next, so a CPU can overlap their formulas.
#[derive(Clone, Copy)]
pub struct Lanes<S: Simd, const N: usize = 1>(pub [S::f32s; N]);

/// Whether something holds, for each of their lanes.
#[derive(Clone, Copy)]
pub struct Flags<S: Simd, const N: usize = 1>(pub [S::mask32s; N]);

/// A vector among floats. With debug assertions, the library's own loads would each pass through the stack to be checked.
#[repr(C, packed(4))]
struct Unaligned<T>(T);

/// An array of `N` values, each found from its place. A closure here would not get the CPU's vector instructions.
macro_rules! each {
    ($place:ident, $value:expr) => {{
        let mut values = [{
            let $place = 0;
            $value
        }; N];
        let mut $place = 1;
        while $place < N {
            values[$place] = $value;
            $place += 1;
        }
        values
    }};
}

/// Without an instruction for it, this takes about a hundred. Inlined, it would be most of what the kernel has to compile.
#[inline(never)]
fn emulated_mul_add<S: Simd>(value: S::f32s, factor: S::f32s, term: S::f32s) -> S::f32s {
    value.mul_add_precise(factor, term)
}

/// A number that all lanes share, for arithmetic in a formula. On a [GPU](super::gpu) it is a register.
#[inline(always)]
pub fn uniform(value: f32) -> f32 {
    value
}

/// Lanes, or one number for all of them.
pub trait Operand<S: Simd, const N: usize>: Copy {
    /// One of its vectors.
    fn vector(self, simd: S, place: usize) -> S::f32s;
}

impl<S: Simd, const N: usize> Operand<S, N> for f32 {
    #[inline(always)]
    fn vector(self, simd: S, _: usize) -> S::f32s {
        S::f32s::splat(simd, self)
    }
}

impl<S: Simd, const N: usize> Operand<S, N> for Lanes<S, N> {
    #[inline(always)]
    fn vector(self, _: S, place: usize) -> S::f32s {
        self.0[place]
    }
}

/// A method of two operands, given what it does to one vector of each.
macro_rules! binary {
    ($(#[$doc:meta])* $vis:vis $name:ident -> $result:ident, |$a:ident, $b:ident| $value:expr) => {
        $(#[$doc])*
        #[inline(always)]
        $vis fn $name(self, other: impl Operand<S, N>) -> $result<S, N> {
            $result(each!(k, {
                let ($a, $b) = (self.0[k], other.vector(self.simd(), k));
                $value
            }))
        }
    };
}

macro_rules! operator {
    ($operator:ident, $name:ident) => {
        impl<S: Simd, const N: usize, O: Operand<S, N>> $operator<O> for Lanes<S, N> {
            type Output = Self;

            #[inline(always)]
            fn $name(self, other: O) -> Self {
                Self(each!(k, self.0[k].$name(other.vector(self.simd(), k))))
            }
        }
    };
}
operator!(Add, add);
operator!(Sub, sub);
operator!(Mul, mul);
operator!(Div, div);

impl<S: Simd, const N: usize> Neg for Lanes<S, N> {
    type Output = Self;

    #[inline(always)]
    fn neg(self) -> Self {
        Self(each!(k, -self.0[k]))
    }
}

impl<S: Simd, const N: usize> Lanes<S, N> {
    #[inline(always)]
    fn simd(self) -> S {
        self.0[0].token()
    }

    /// One of its vectors.
    #[inline(always)]
    pub fn nth(self, place: usize) -> Lanes<S> {
        Lanes([self.0[place]])
    }

    /// As many lanes, which all have one value.
    #[inline(always)]
    pub fn all(self, value: f32) -> Self {
        Self([S::f32s::splat(self.simd(), value); N])
    }

    binary! {
        /// The larger of two floats, of which at least one is not negative. It compares their bits, which any unit of a CPU
        /// can do, and which treats zeros and NaNs alike on all CPUs.
        pub max -> Lanes, |a, b| S::f32s::from_bits(a.to_bits().cast_signed().max(b.to_bits().cast_signed()).cast_unsigned())
    }
    binary! {
        /// The smaller, likewise.
        pub min -> Lanes, |a, b| S::f32s::from_bits(a.to_bits().cast_signed().min(b.to_bits().cast_signed()).cast_unsigned())
    }
    binary! {
        /// Of two floats with one sign, that which is further from 0.
        pub further -> Lanes, |a, b| S::f32s::from_bits(a.to_bits().max(b.to_bits()))
    }
    binary! {
        /// That which is nearer, likewise.
        pub nearer -> Lanes, |a, b| S::f32s::from_bits(a.to_bits().min(b.to_bits()))
    }
    binary! {
        /// With the other's sign.
        pub copysign -> Lanes, |a, b| a.copysign(b)
    }
    binary! {
        /// Whether it is greater.
        pub over -> Flags, |a, b| a.simd_gt(b)
    }
    binary! {
        /// Whether it is greater or equal.
        pub reaches -> Flags, |a, b| a.simd_ge(b)
    }
    binary! {
        /// Whether it is less.
        pub under -> Flags, |a, b| a.simd_lt(b)
    }
    binary! {
        /// Whether it is equal.
        pub equals -> Flags, |a, b| a.simd_eq(b)
    }

    /// Without its sign.
    #[inline(always)]
    pub fn abs(self) -> Self {
        Self(each!(k, self.0[k].abs()))
    }

    /// Its square root.
    #[inline(always)]
    pub fn sqrt(self) -> Self {
        Self(each!(k, self.0[k].sqrt()))
    }

    /// Times a factor and plus a term, rounded once.
    #[inline(always)]
    pub fn mul_add(self, factor: impl Operand<S, N>, term: impl Operand<S, N>) -> Self {
        Self(each!(k, {
            let (factor, term) = (factor.vector(self.simd(), k), term.vector(self.simd(), k));
            if const { S::f32s::LEN == 4 && !cfg!(target_arch = "aarch64") } {
                emulated_mul_add::<S>(self.0[k], factor, term)
            } else {
                self.0[k].mul_add_precise(factor, term)
            }
        }))
    }

    /// The float whose bits are its own, read as a whole number, times a factor and plus a term.
    #[inline(always)]
    pub fn bits_mul_add(self, factor: f32, term: f32) -> Self {
        let bits = Self(each!(k, self.0[k].to_bits().cast_signed().to_float())).mul_add(factor, term);
        Self(each!(k, S::f32s::from_bits(bits.0[k].to_int::<S::i32s>().cast_unsigned())))
    }

    /// The greatest power of 2 that its size reaches.
    #[inline(always)]
    pub fn power_of_two(self) -> Self {
        Self(each!(k, S::f32s::from_bits(self.0[k].to_bits() & f32::INFINITY.to_bits())))
    }

    /// With some of its bits set in the lanes that are `chosen`, and cleared in the others.
    #[inline(always)]
    pub fn marked(self, bits: u32, chosen: Flags<S, N>) -> Self {
        Self(each!(k, {
            let marks = chosen.0[k].select(S::u32s::splat(self.simd(), bits), S::u32s::splat(self.simd(), 0));
            S::f32s::from_bits(self.0[k].to_bits() & !bits | marks)
        }))
    }

    /// Whether any of its bits is set.
    #[inline(always)]
    pub fn is_set(self) -> Flags<S, N> {
        Flags(each!(k, self.0[k].to_bits().simd_ne(0)))
    }

    /// The greatest bits of all its lanes.
    #[inline(always)]
    pub fn greatest_bits(self) -> u32 {
        let mut greatest = self.0[0].to_bits();
        for vector in self.0 {
            greatest = greatest.max(vector.to_bits());
        }
        greatest.reduce_max()
    }

    /// With some of its bits as they are in the `other`.
    #[inline(always)]
    pub fn with_marks_of(self, bits: u32, other: Self) -> Self {
        Self(each!(k, S::f32s::from_bits(self.0[k].to_bits() & !bits | other.0[k].to_bits() & bits)))
    }

    /// Whether it has a bit set.
    #[inline(always)]
    pub fn has_mark(self, bit: u32) -> Flags<S, N> {
        Flags(each!(k, (self.0[k].to_bits() << bit.leading_zeros()).cast_signed().simd_lt(0)))
    }
}

impl<S: Simd> Lanes<S> {
    /// One vector whose lanes all have a value.
    #[inline(always)]
    pub fn splat(simd: S, value: f32) -> Self {
        Self([S::f32s::splat(simd, value)])
    }

    /// The vector that starts at a place.
    #[inline(always)]
    pub fn load(_: S, values: &[f32], at: usize) -> Self {
        // SAFETY: a vector is laid out as so many floats, and its token is at hand.
        Self([unsafe { (*values[at..at + S::f32s::LEN].as_ptr().cast::<Unaligned<S::f32s>>()).0 }])
    }

    /// Puts it there.
    #[inline(always)]
    pub fn store(self, values: &mut [f32], at: usize) {
        // SAFETY: likewise.
        unsafe { *values[at..at + S::f32s::LEN].as_mut_ptr().cast() = Unaligned(self.0[0]) };
    }

    /// The bits of its lanes. Of lanes with no sign, a NaN has the greatest.
    #[inline(always)]
    pub fn bits(self) -> S::u32s {
        self.0[0].to_bits()
    }

    /// The greatest of lanes that have no sign. A NaN counts as the greatest float.
    pub fn greatest(self) -> f64 {
        f32::from_bits(self.bits().reduce_max().min(f32::MAX.to_bits())).into()
    }

    /// One of its lanes.
    #[inline(always)]
    pub fn lane(self, place: usize) -> f32 {
        self.0[0].as_slice()[place]
    }

    /// Together with a second vector.
    #[inline(always)]
    pub fn and(self, second: Self) -> Lanes<S, 2> {
        Lanes([self.0[0], second.0[0]])
    }
}

impl<S: Simd, const N: usize> Flags<S, N> {
    /// One value where it holds, and another elsewhere.
    #[inline(always)]
    pub fn select(self, chosen: impl Operand<S, N>, otherwise: impl Operand<S, N>) -> Lanes<S, N> {
        let simd = self.0[0].token();
        Lanes(each!(k, self.0[k].select(chosen.vector(simd, k), otherwise.vector(simd, k))))
    }

    /// Whether it holds in any lane.
    #[inline(always)]
    pub fn any(self) -> bool {
        let mut any = self.0[0];
        for flags in self.0 {
            any |= flags;
        }
        any.any_true()
    }
}

impl<S: Simd, const N: usize> Not for Flags<S, N> {
    type Output = Self;

    #[inline(always)]
    fn not(self) -> Self {
        Self(each!(k, !self.0[k]))
    }
}

impl<S: Simd, const N: usize> BitAnd for Flags<S, N> {
    type Output = Self;

    #[inline(always)]
    fn bitand(self, other: Self) -> Self {
        Self(each!(k, self.0[k] & other.0[k]))
    }
}

impl<S: Simd, const N: usize> BitOr for Flags<S, N> {
    type Output = Self;

    #[inline(always)]
    fn bitor(self, other: Self) -> Self {
        Self(each!(k, self.0[k] | other.0[k]))
    }
}
