//! Where a map's values are.

use std::sync::Arc;

use ledgerline::Tile;

use crate::Window;

/// One block's values of one quantity. The block's cell (r, c) is at `start + r * stride + c` of the tile.
#[derive(Debug, Clone, Copy)]
pub struct Plane {
    /// The tile, which may hold other things too.
    pub tile: Tile<f32>,
    /// The block's cells. Any that are off the grid are ignored.
    pub cells: Window,
    /// Where the first cell is in the tile.
    pub start: usize,
    /// How far apart the rows are in the tile.
    pub stride: usize,
}

impl Plane {
    /// One of the layers of a tile that has nothing else, each row by row.
    pub fn of_layer(tile: Tile<f32>, cells: Window, layer: usize) -> Self {
        Self { tile, cells, start: layer * cells.cells(), stride: cells.cols }
    }
}

/// The planes of one map. Every node needs those of every block, so each is worked out when it is wanted.
#[derive(Clone)]
pub struct Planes {
    count: usize,
    nth: Arc<dyn Fn(usize) -> Plane + Send + Sync>,
}

impl Planes {
    /// Those that `nth` gives for the numbers below `count`.
    pub fn new(count: usize, nth: impl Fn(usize) -> Plane + Send + Sync + 'static) -> Self {
        Self { count, nth: Arc::new(nth) }
    }

    /// The one with this number.
    pub fn nth(&self, number: usize) -> Plane {
        (self.nth)(number)
    }

    /// All of them, in order.
    pub fn iter(&self) -> impl Iterator<Item = Plane> {
        (0..self.count).map(&*self.nth)
    }
}

impl FromIterator<Plane> for Planes {
    fn from_iter<I: IntoIterator<Item = Plane>>(planes: I) -> Self {
        let planes = Vec::from_iter(planes);
        Self::new(planes.len(), move |number| planes[number])
    }
}
