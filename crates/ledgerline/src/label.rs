//! The names of tiles. Every node hashes a tile's name, and only its owner spells it out.

use std::fmt;

use crate::Arg;

/// A tile's name: a `&str`, a `&String`, or what [`Block::label`](crate::grid::Block::label) returns.
pub trait Label {
    /// Folds the name into `hash`.
    fn fold_into(&self, hash: u64) -> u64;

    /// The name as results and errors give it.
    fn spelt(&self) -> String;
}

impl<T: AsRef<str> + ?Sized> Label for &T {
    fn fold_into(&self, hash: u64) -> u64 {
        self.as_ref().fold(hash)
    }

    fn spelt(&self) -> String {
        self.as_ref().to_owned()
    }
}

/// The name of one of a block's tiles, such as `ground 256,512`.
#[derive(Clone, Copy, Debug)]
pub struct BlockLabel<'a> {
    pub(crate) kind: &'a str,
    pub(crate) corner: (usize, usize),
    /// For a rim, its direction and its turn.
    pub(crate) rim: Option<(usize, usize)>,
}

impl fmt::Display for BlockLabel<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {},{}", self.kind, self.corner.0, self.corner.1)?;
        self.rim.map_or(Ok(()), |(direction, turn)| write!(f, " rim {direction}.{turn}"))
    }
}

impl Label for BlockLabel<'_> {
    #[inline]
    fn fold_into(&self, hash: u64) -> u64 {
        // A rim is declared right after its block, whose name is in the list's hash by then.
        self.rim.map_or_else(|| (self.kind, self.corner).fold(hash), |rim| rim.fold(hash))
    }

    fn spelt(&self) -> String {
        self.to_string()
    }
}
