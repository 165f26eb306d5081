//! Arguments of tasks, which are hashed into the walk.

use std::ops::Range;

pub use ledgerline_core::stamp::fold_bytes;
use ledgerline_core::walk::absorb;

/// A value that can be hashed the same way on every node. Floats count by their bits.
pub trait Arg {
    /// Folds the value into `hash`. For a struct, chain the calls of its fields.
    fn fold(&self, hash: u64) -> u64;
}

macro_rules! words {
    ($($type:ty),*) => {$(
        impl Arg for $type {
            #[inline(always)]
            fn fold(&self, hash: u64) -> u64 {
                absorb(hash, *self as u64)
            }
        }
    )*};
}
words!(bool, char, u8, u16, u32, u64, usize, i8, i16, i32, i64, isize);

macro_rules! through {
    ($([$($generics:tt)*] $type:ty, |$value:ident| $simpler:expr;)*) => {$(
        impl<$($generics)*> Arg for $type {
            #[inline(always)]
            fn fold(&self, hash: u64) -> u64 {
                let $value = self;
                $simpler.fold(hash)
            }
        }
    )*};
}
through! {
    [] f32, |x| x.to_bits();
    [] f64, |x| x.to_bits();
    [] String, |text| text.as_str();
    [A: Arg] Vec<A>, |items| items.as_slice();
    [A: Arg] Option<A>, |item| item.as_slice();
    [A: Arg, const N: usize] [A; N], |items| items.as_slice();
    [A: Arg] Range<A>, |range| (&range.start, &range.end);
}

impl<A: Arg + ?Sized> Arg for &A {
    #[inline(always)]
    fn fold(&self, hash: u64) -> u64 {
        A::fold(self, hash)
    }
}

impl<A: Arg> Arg for [A] {
    #[inline(always)]
    fn fold(&self, hash: u64) -> u64 {
        self.iter().fold(self.len().fold(hash), |hash, item| item.fold(hash))
    }
}

impl Arg for str {
    #[inline(always)]
    fn fold(&self, hash: u64) -> u64 {
        fold_bytes(hash, self.as_bytes())
    }
}

macro_rules! tuples {
    ($(($($name:ident)*))*) => {$(
        #[allow(non_snake_case)]
        impl<$($name: Arg),*> Arg for ($($name,)*) {
            #[inline(always)]
            fn fold(&self, hash: u64) -> u64 {
                let ($($name,)*) = self;
                $(let hash = $name.fold(hash);)*
                hash
            }
        }
    )*};
}
tuples!(() (A) (A B) (A B C) (A B C D) (A B C D E) (A B C D E F) (A B C D E F G) (A B C D E F G H));
