//! The twin of [the CPU's lanes](crate::kernel::lanes). A lane is one of a GPU's threads.

use std::array::from_fn;
use std::marker::PhantomData;
use std::ops::{Add, BitAnd, BitOr, Div, Mul, Neg, Not, Sub};

use fearless_simd::Simd;
use ledgerline_gpu::ptx::{Float, Mask, Word};

/// A thread's register. The kind of vectors is only there because the formulas name one.
#[derive(Clone, Copy)]
pub struct Lane<S>(pub Float, PhantomData<S>);

#[derive(Clone, Copy)]
pub struct Lanes<S: Simd, const N: usize = 1>(pub [Lane<S>; N]);

#[derive(Clone, Copy)]
pub struct Flags<S: Simd, const N: usize = 1>(pub [Mask; N], PhantomData<S>);

pub fn lanes<S: Simd, const N: usize>(values: [Float; N]) -> Lanes<S, N> {
    Lanes(values.map(|value| Lane(value, PhantomData)))
}

pub fn flags<S: Simd, const N: usize>(masks: [Mask; N]) -> Flags<S, N> {
    Flags(masks, PhantomData)
}

pub fn uniform(value: f32) -> Float {
    Float::of(value)
}

pub trait Operand<S: Simd, const N: usize>: Copy {
    fn register(self, place: usize) -> Float;
}

impl<S: Simd, const N: usize> Operand<S, N> for f32 {
    fn register(self, _: usize) -> Float {
        Float::of(self)
    }
}

impl<S: Simd, const N: usize> Operand<S, N> for Float {
    fn register(self, _: usize) -> Float {
        self
    }
}

impl<S: Simd, const N: usize> Operand<S, N> for Lanes<S, N> {
    fn register(self, place: usize) -> Float {
        self.0[place].0
    }
}

macro_rules! operators {
    ($($operator:ident $name:ident),*) => {$(
        impl<S: Simd, const N: usize, O: Operand<S, N>> $operator<O> for Lanes<S, N> {
            type Output = Self;

            fn $name(self, other: O) -> Self { lanes(from_fn(|k| self.0[k].0.$name(other.register(k)))) }
        }
    )*};
}
operators!(Add add, Sub sub, Mul mul, Div div);

impl<S: Simd, const N: usize> Neg for Lanes<S, N> {
    type Output = Self;

    fn neg(self) -> Self {
        self.map(Float::neg)
    }
}

macro_rules! binary {
    ($($name:ident -> $result:ident $wrap:ident, |$a:ident, $b:ident| $value:expr;)*) => {$(
        pub fn $name(self, other: impl Operand<S, N>) -> $result<S, N> {
            $wrap(from_fn(|k| { let ($a, $b) = (self.0[k].0, other.register(k)); $value }))
        }
    )*};
}

impl<S: Simd, const N: usize> Lanes<S, N> {
    binary! {
        max -> Lanes lanes, |a, b| a.bits().max_signed(b.bits()).float();
        min -> Lanes lanes, |a, b| a.bits().min_signed(b.bits()).float();
        further -> Lanes lanes, |a, b| a.bits().max(b.bits()).float();
        nearer -> Lanes lanes, |a, b| a.bits().min(b.bits()).float();
        copysign -> Lanes lanes, |a, b| a.copysign(b);
        over -> Flags flags, |a, b| a.gt(b);
        reaches -> Flags flags, |a, b| a.ge(b);
        under -> Flags flags, |a, b| a.lt(b);
        equals -> Flags flags, |a, b| a.eq(b);
    }

    fn map(self, work: impl Fn(Float) -> Float) -> Self {
        lanes(self.0.map(|lane| work(lane.0)))
    }

    pub fn words(self) -> [Word; N] {
        self.0.map(|lane| lane.0.bits())
    }

    pub fn nth(self, place: usize) -> Lanes<S> {
        Lanes([self.0[place]])
    }

    pub fn all(self, value: f32) -> Self {
        lanes([Float::of(value); N])
    }

    pub fn abs(self) -> Self {
        self.map(Float::abs)
    }

    pub fn sqrt(self) -> Self {
        self.map(Float::sqrt)
    }

    pub fn mul_add(self, factor: impl Operand<S, N>, term: impl Operand<S, N>) -> Self {
        lanes(from_fn(|k| self.0[k].0.mul_add(factor.register(k), term.register(k))))
    }

    pub fn bits_mul_add(self, factor: f32, term: f32) -> Self {
        self.map(|it| it.bits().to_float()).mul_add(factor, term).map(|it| it.truncate().float())
    }

    pub fn power_of_two(self) -> Self {
        self.map(|it| (it.bits() & f32::INFINITY.to_bits()).float())
    }

    pub fn marked(self, bits: u32, chosen: Flags<S, N>) -> Self {
        lanes(from_fn(|k| ((self.words()[k] & !bits) | chosen.0[k].pick(bits, 0)).float()))
    }

    pub fn with_marks_of(self, bits: u32, other: Self) -> Self {
        lanes(from_fn(|k| ((self.words()[k] & !bits) | (other.words()[k] & bits)).float()))
    }

    pub fn is_set(self) -> Flags<S, N> {
        flags(self.words().map(|word| word.ne(0)))
    }

    pub fn has_mark(self, bit: u32) -> Flags<S, N> {
        flags(self.words().map(|word| word.has(bit)))
    }
}

impl<S: Simd> Lanes<S> {
    pub fn splat(_: S, value: f32) -> Self {
        lanes([Float::of(value)])
    }

    pub fn and(self, second: Self) -> Lanes<S, 2> {
        Lanes([self.0[0], second.0[0]])
    }

    pub fn bits(self) -> Word {
        self.words()[0]
    }
}

impl<S: Simd, const N: usize> Flags<S, N> {
    pub fn select(self, chosen: impl Operand<S, N>, otherwise: impl Operand<S, N>) -> Lanes<S, N> {
        lanes(from_fn(|k| self.0[k].select(chosen.register(k), otherwise.register(k))))
    }

    /// A formula may ask only in order to skip work that would change nothing.
    pub fn any(self) -> bool {
        true
    }
}

impl<S: Simd, const N: usize> Not for Flags<S, N> {
    type Output = Self;

    fn not(self) -> Self {
        flags(self.0.map(Mask::not))
    }
}

impl<S: Simd, const N: usize> BitAnd for Flags<S, N> {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        flags(from_fn(|k| self.0[k] & other.0[k]))
    }
}

impl<S: Simd, const N: usize> BitOr for Flags<S, N> {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        flags(from_fn(|k| self.0[k] | other.0[k]))
    }
}

/// These move values between lanes and the host's memory. The files of formulas mention them, and no kernel calls them.
mod only_on_the_cpu {
    use super::{Add, Lane, Lanes, Simd};

    impl<S: Simd> Lanes<S> {
        pub fn load(_: S, _: &[f32], _: usize) -> Self {
            unreachable!()
        }

        pub fn lane(self, _: usize) -> f32 {
            unreachable!()
        }

        pub fn greatest(self) -> f64 {
            unreachable!()
        }
    }

    impl<S> Lane<S> {
        pub fn as_slice(&self) -> &[f32] {
            unreachable!()
        }
    }

    impl<S> Add for Lane<S> {
        type Output = Self;

        fn add(self, _: Self) -> Self {
            unreachable!()
        }
    }
}
