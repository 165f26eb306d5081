//! Typed tiles, and the accesses that turn into a kernel's slices.

use std::marker::PhantomData;

use bytemuck::Pod;
use ledgerline_core::job::View;
use ledgerline_core::{Access, Mode, TileId};
use smallvec::SmallVec;

/// A handle to a tile of `T`s. It is a number and a length: the data is on the tile's owner.
#[derive(Debug, PartialEq, Eq)]
pub struct Tile<T> {
    id: TileId,
    len: u32,
    item: PhantomData<fn() -> T>,
}

impl<T> Clone for Tile<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Tile<T> {}

impl<T: Pod> Tile<T> {
    /// The typed handle of a tile that was declared through [`raw`](crate::raw) with room for `len` items.
    pub fn from_raw(id: TileId, len: usize) -> Self {
        const { assert!(align_of::<T>() <= 64, "tiles are aligned to 64 bytes") };
        Self { id, len: len as u32, item: PhantomData }
    }

    /// The tile's number.
    pub fn id(self) -> TileId {
        self.id
    }

    /// How many items it holds.
    #[allow(clippy::len_without_is_empty, reason = "a tile is never empty")]
    pub fn len(self) -> usize {
        self.len as usize
    }

    /// The kernel gets `&[T]`: the value from before the task.
    pub fn read(self) -> Read<T> {
        Read(self)
    }

    /// The kernel gets `&mut [T]`, holding the value from before the task.
    pub fn update(self) -> Written<T> {
        Written(self, Mode::Update)
    }

    /// The kernel gets `&mut [T]`, zeroed.
    pub fn write(self) -> Written<T> {
        Written(self, Mode::Write)
    }

    /// The kernel gets `&mut [T]` with arbitrary contents, and must set every item.
    pub fn fill(self) -> Written<T> {
        Written(self, Mode::Fill)
    }
}

/// See [`Tile::read`].
#[derive(Clone, Copy, Debug)]
pub struct Read<T>(Tile<T>);

/// See [`Tile::update`], [`Tile::write`] and [`Tile::fill`].
#[derive(Clone, Copy, Debug)]
pub struct Written<T>(Tile<T>, Mode);

/// A task's accesses: one, or any nesting of tuples, arrays, `Vec`s, `SmallVec`s and `Option`s of them.
/// The kernel gets slices in the same shape.
pub trait Accesses: Send + Sync + 'static {
    /// What the kernel gets.
    type Slices<'a>;

    /// Lists the accesses, in order.
    fn list(&self, each: &mut impl FnMut(Access));

    /// Takes one view for each access, in the same order.
    fn slices<'a>(&self, views: &mut impl Iterator<Item = View<'a>>) -> Self::Slices<'a>;
}

impl<T: Pod> Accesses for Read<T> {
    type Slices<'a> = &'a [T];

    #[inline(always)]
    fn list(&self, each: &mut impl FnMut(Access)) {
        each(Access { tile: self.0.id, mode: Mode::Read });
    }

    fn slices<'a>(&self, views: &mut impl Iterator<Item = View<'a>>) -> &'a [T] {
        let Some(View::Input(bytes)) = views.next() else { unreachable!("a read is handed an input") };
        bytemuck::cast_slice(bytes)
    }
}

impl<T: Pod> Accesses for Written<T> {
    type Slices<'a> = &'a mut [T];

    #[inline(always)]
    fn list(&self, each: &mut impl FnMut(Access)) {
        each(Access { tile: self.0.id, mode: self.1 });
    }

    fn slices<'a>(&self, views: &mut impl Iterator<Item = View<'a>>) -> &'a mut [T] {
        let Some(View::Output(bytes)) = views.next() else { unreachable!("a write is handed an output") };
        bytemuck::cast_slice_mut(bytes)
    }
}

macro_rules! collections {
    ($([$($generics:tt)*] $type:ty => $slices:ty, |$all:ident, $one:ident| $map:expr;)*) => {$(
        impl<A: Accesses, $($generics)*> Accesses for $type {
            type Slices<'a> = $slices;

            #[inline(always)]
            fn list(&self, each: &mut impl FnMut(Access)) {
                self.iter().for_each(|access| access.list(each));
            }

            fn slices<'a>(&self, views: &mut impl Iterator<Item = View<'a>>) -> Self::Slices<'a> {
                let ($all, $one) = (self, |access: &A| access.slices(views));
                $map
            }
        }
    )*};
}
collections! {
    [] Option<A> => Option<A::Slices<'a>>, |all, one| all.as_ref().map(one);
    [] Vec<A> => Vec<A::Slices<'a>>, |all, one| all.iter().map(one).collect();
    [const N: usize] [A; N] => [A::Slices<'a>; N], |all, one| all.each_ref().map(one);
    [const N: usize] SmallVec<[A; N]> => SmallVec<[A::Slices<'a>; N]>, |all, one| all.iter().map(one).collect();
}

macro_rules! tuples {
    ($(($($name:ident)*))*) => {$(
        #[allow(non_snake_case)]
        impl<$($name: Accesses),*> Accesses for ($($name,)*) {
            type Slices<'a> = ($($name::Slices<'a>,)*);

            #[inline(always)]
            fn list(&self, each: &mut impl FnMut(Access)) {
                let ($($name,)*) = self;
                $($name.list(each);)*
            }

            fn slices<'a>(&self, views: &mut impl Iterator<Item = View<'a>>) -> Self::Slices<'a> {
                let ($($name,)*) = self;
                ($($name.slices(views),)*)
            }
        }
    )*};
}
tuples!((A) (A B) (A B C) (A B C D) (A B C D E) (A B C D E F) (A B C D E F G) (A B C D E F G H));
