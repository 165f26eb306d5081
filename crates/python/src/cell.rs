//! One cell of a grid, for a gauge or a source.

use ledgerline::grid::Block;
use ledgerline::raw::TileId;
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};

use crate::grid::Grid;
use crate::kernel::Kernel;

/// A cell of a grid. As a `group`, it stands for the block that holds it.
#[pyclass(frozen, module = "ledgerline")]
pub struct Cell {
    pub grid: Py<Grid>,
    block: Block,
    index: (usize, usize),
}

impl Cell {
    pub fn new(grid: &Bound<Grid>, row: usize, col: usize) -> Self {
        let block = grid.get().layout.holding(row, col);
        let index = (row - block.row + block.halo, col - block.col + block.halo);
        Self { grid: grid.clone().unbind(), block, index }
    }

    /// Its block's tile.
    pub fn tile(&self) -> TileId {
        self.grid.get().tiles[self.block.index]
    }
}

#[pymethods]
impl Cell {
    /// Its row and column in the array that a kernel gets for its block, which begins with the halo.
    #[getter]
    fn index(&self) -> PyResult<(usize, usize)> {
        (self.block.layers == 1).then_some(self.index).ok_or_else(|| {
            PyTypeError::new_err(
                "the grid has layers, so NumPy would take `cell.index` for a layer and a row. Pass `cell.at(layer)`, \
                 and write `h[at]`. `cell.at(slice(None))` picks all layers, and `cell.at(0)[1:]` is the row and column",
            )
        })
    }

    /// The same for a grid with layers: `layer`, which may be a slice, and then its row and column.
    fn at(&self, layer: Py<PyAny>) -> PyResult<(Py<PyAny>, usize, usize)> {
        let at = (self.block.layers > 1).then_some((layer, self.index.0, self.index.1));
        at.ok_or_else(|| PyTypeError::new_err("the grid has no layers. Use `cell.index`"))
    }

    /// Its block's place in the grid's `blocks` and `strides`.
    #[getter]
    fn block(&self) -> usize {
        self.block.index
    }

    /// Like `Grid.sweep`, but adds only the task for this cell's block.
    #[pyo3(signature = (kernel, /, *args, **keywords))]
    fn visit(&self, kernel: &Kernel, args: &Bound<PyTuple>, keywords: Option<&Bound<PyDict>>) -> PyResult<()> {
        Grid::add_tasks(self.grid.bind(args.py()), Some(&self.block), kernel, args, keywords)
    }
}
