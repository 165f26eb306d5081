//! Grids with halos.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::bail;
use ledgerline::grid::{self, Block, Layout};
use ledgerline::raw::{Access, Mode, TileId, View, digest_of};
use ledgerline::{Arg, Flow, Placement, Pod, Result};
use numpy::{PyArrayDescr, PyArrayDescrMethods};
use parking_lot::Mutex;
use pyo3::exceptions::{PyIndexError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyTuple};
use smallvec::SmallVec;

use crate::call::{self, Call, Cells, Operand, Operands, describe};
use crate::cell::Cell;
use crate::kernel::Kernel;
use crate::padding::Padding;
use crate::session::Code;
use crate::tiles::{all_keys, slices};
use crate::views::{Axes, invoke, lend};
use crate::walker::Walker;

/// A list of accesses that is known only at run time.
struct Listed(call::Accesses);

impl ledgerline::Accesses for Listed {
    type Slices<'a> = SmallVec<[View<'a>; 8]>;

    fn list(&self, each: &mut impl FnMut(Access)) {
        self.0.iter().copied().for_each(each);
    }

    fn slices<'a>(&self, views: &mut impl Iterator<Item = View<'a>>) -> Self::Slices<'a> {
        views.take(self.0.len()).collect()
    }
}

/// Folds in all that decides which tiles an operand gives to which block, and how.
fn fold_tiles(hash: u64, operand: &Operand) -> u64 {
    match operand {
        Operand::Tile(mode, tile) => (0, *mode as u8, tile.id()).fold(hash),
        Operand::List(mode, tiles) => tiles.iter().fold(hash, |hash, tile| (0, *mode as u8, tile.id()).fold(hash)),
        Operand::Tiles(mode, tiles) => {
            (1, *mode as u8, tiles.family.first, digest_of(bytemuck::cast_slice(&tiles.indices))).fold(hash)
        }
        Operand::Blocks(mode, grid) => (2 + i32::from(mode.is_output()), grid.get().tiles[0]).fold(hash),
        Operand::Absent | Operand::Value(_) | Operand::Each(_) | Operand::Whereabouts(_) => hash,
    }
}

/// A block's shape and strides as NumPy sees it: layers, if there are several, then rows and columns with their halos.
pub fn shape_and_strides(block: &Block) -> (Axes, Axes) {
    let axes = |all: [usize; 3]| Axes::from_slice(&all[usize::from(block.layers == 1)..]);
    let shape = axes([block.layers, block.rows + 2 * block.halo, block.cols + 2 * block.halo]);
    (shape, axes([block.stride, block.pitch(), 1]))
}

fn cells<'a>(block: &Block, bytes: &'a mut [u8], item: &'a Item) -> Cells<'a> {
    let (shape, strides) = shape_and_strides(block);
    Cells { bytes, item, shape, strides }
}

/// The rows and columns of the whole grid that a block covers, with `margin` more on each side.
pub fn window<'py>(py: Python<'py>, block: &Block, margin: usize) -> PyResult<Bound<'py, PyAny>> {
    let span = |first: usize, len: usize| (first as isize - margin as isize, (first + len + margin) as isize);
    slices(py, &[span(block.row, block.rows), span(block.col, block.cols)])
}

/// The type of a grid's items.
pub struct Item {
    pub dtype: Py<PyArrayDescr>,
    pub padding: Padding,
}

/// A grid of items of some size. Halos are only copied, so the size is all that the grid needs to know.
trait AnyGrid: Send {
    fn sweep(&mut self, flow: &mut Flow, name: &'static str, call: Arc<Call>, item: Arc<Item>);
    fn visit(&mut self, flow: &mut Flow, name: &'static str, block: &Block, call: Arc<Call>, item: Arc<Item>);
    /// Fills one block's halo, or all.
    fn fill_halos(&mut self, flow: &mut Flow, only: Option<&Block>);
    fn export(&self, flow: &mut Flow, descr: &str, file: &str) -> Result<()>;
    fn tile(&self, block: &Block) -> TileId;
}

impl<T: Pod> AnyGrid for grid::Grid<T> {
    fn sweep(&mut self, flow: &mut Flow, name: &'static str, call: Arc<Call>, item: Arc<Item>) {
        let (blocks, mut accesses, shared) = (self.layout().blocks().len(), call::Accesses::new(), call.clone());
        let differs = call.operands.iter().any(|operand| matches!(operand, Operand::Each(_)));
        let hashed = if differs || flow.hashes_each_task() { blocks } else { 1 };
        let arguments = (0..hashed).fold(0, |hash, at| describe(&call.operands, at, 0, &mut accesses).fold(hash));
        let others = |block: &Block| {
            let mut accesses = call::Accesses::new();
            describe(&call.operands, block.index, 0, &mut accesses);
            Listed(accesses)
        };
        let key = call.operands.iter().fold(0, fold_tiles);
        self.sweep_keyed(flow, name, arguments, key, others, move |_, block, items, mut views| {
            shared.run(block.index, Some(cells(block, bytemuck::cast_slice_mut(items), &item)), &mut views)
        });
    }

    fn visit(&mut self, flow: &mut Flow, name: &'static str, block: &Block, call: Arc<Call>, item: Arc<Item>) {
        let mut accesses = call::Accesses::new();
        let arguments = describe(&call.operands, block.index, 0, &mut accesses);
        grid::Grid::visit(self, flow, name, arguments, block, Listed(accesses), move |_, block, items, mut views| {
            call.run(block.index, Some(cells(block, bytemuck::cast_slice_mut(items), &item)), &mut views)
        });
    }

    fn fill_halos(&mut self, flow: &mut Flow, only: Option<&Block>) {
        match only {
            Some(block) => {
                grid::Grid::visit(self, flow, "halo", (), block, None::<ledgerline::Read<T>>, |(), _, _, _| ())
            }
            None => grid::Grid::fill_halos(self, flow),
        }
    }

    fn export(&self, flow: &mut Flow, descr: &str, file: &str) -> Result<()> {
        self.export_npy_raw(flow, descr, file)
    }

    fn tile(&self, block: &Block) -> TileId {
        grid::Grid::tile(self, block).expect("every block has been added").0.id()
    }
}

/// What a grid is made from.
pub struct GridSpec<'a> {
    pub name: &'a str,
    pub layout: Layout,
    pub placement: &'a Placement,
    /// Fills a block with its halo, given the window of the grid that they cover.
    pub recipe: Arc<Code>,
}

fn build<T: Pod>(flow: &mut Flow, spec: &GridSpec, item: &Arc<Item>) -> Result<Box<dyn AnyGrid>> {
    let mut grid = grid::Grid::<T>::empty(flow, spec.name, spec.layout);
    flow.check()?;
    let groups = spec.layout.groups(spec.placement, flow.shares())?;
    for (block, group) in spec.layout.blocks().zip(groups) {
        let (recipe, item) = (spec.recipe.clone(), item.clone());
        grid.add_with_halos(flow, block, group, move |items: &mut [T]| {
            let Cells { bytes, item, shape, strides } = cells(&block, bytemuck::cast_slice_mut(items), &item);
            lend(|loan| {
                let array = loan.array(&mut View::Output(bytes), &item.dtype, &shape, Some(&strides))?;
                invoke(&recipe.function, loan.py, &[array, window(loan.py, &block, block.halo)?])
            })
            .map(|()| item.padding.clear(bytes))
        });
    }
    Ok(Box::new(grid))
}

/// A two-dimensional grid in blocks, whose tasks find their halos filled.
#[pyclass(frozen, module = "ledgerline")]
pub struct Grid {
    pub walker: Arc<Walker>,
    pub layout: Layout,
    /// The name that it was declared with.
    #[pyo3(get)]
    pub name: String,
    pub item: Arc<Item>,
    /// Each block's tile.
    pub tiles: Vec<TileId>,
    /// Whether its cells have changed since its halos were filled.
    halos_are_old: AtomicBool,
    /// Locked only inside the walker's calls, so never contended.
    inner: Mutex<Box<dyn AnyGrid>>,
}

impl Grid {
    pub fn new(walker: Arc<Walker>, spec: GridSpec, dtype: Bound<PyArrayDescr>) -> PyResult<Self> {
        let (py, size) = (dtype.py(), dtype.itemsize());
        let item = Arc::new(Item { padding: Padding::of(&dtype)?, dtype: dtype.unbind() });
        let declare = |flow: &mut Flow| match size {
            1 => build::<u8>(flow, &spec, &item),
            2 => build::<u16>(flow, &spec, &item),
            4 => build::<u32>(flow, &spec, &item),
            8 => build::<u64>(flow, &spec, &item),
            16 => build::<[u64; 2]>(flow, &spec, &item),
            _ => bail!("a grid's items have 1, 2, 4, 8 or 16 bytes, not {size}; give it layers for several values"),
        };
        let inner = walker.patiently(py, |flow| flow.call_foreign(spec.recipe.foreign(), declare))?;
        let (name, layout) = (spec.name.to_owned(), spec.layout);
        let tiles = layout.blocks().map(|block| inner.tile(&block)).collect();
        Ok(Self { walker, layout, name, item, tiles, halos_are_old: false.into(), inner: Mutex::new(inner) })
    }

    /// Checks that this grid's blocks cover the same cells as those of `swept`.
    fn check_matches(&self, swept: &Grid) -> PyResult<()> {
        let cut = |grid: &Grid| (grid.layout.cells, grid.layout.nth(0).rows, grid.layout.nth(0).cols);
        let told = |grid: &Grid| {
            format!("`{}` has {:?} cells in blocks of {:?}", grid.name, grid.layout.cells, grid.layout.block)
        };
        (cut(self) == cut(swept)).then_some(()).ok_or_else(|| {
            PyValueError::new_err(format!("{}, and {}. A sweep's grids must be cut alike", told(swept), told(self)))
        })
    }

    /// A sweep leaves each halo as the neighbours were before it, so readers need one more sweep that changes nothing.
    fn renew_halos(&self, flow: &mut Flow, only: Option<&Block>) {
        if self.halos_are_old.fetch_and(only.is_some(), Ordering::Relaxed) {
            self.inner.lock().fill_halos(flow, only);
        }
    }

    /// Adds a task for one block, or for each.
    pub fn add_tasks(
        grid: &Bound<Self>,
        only: Option<&Block>,
        kernel: &Kernel,
        args: &Bound<PyTuple>,
        keywords: Option<&Bound<PyDict>>,
    ) -> PyResult<()> {
        let (py, this, mut operands) = (args.py(), grid.get(), Operands::new());
        let reads = kernel.block_mode(this.item.dtype.bind(py))? == Mode::Read;
        operands.extend(reads.then(|| Operand::Blocks(Mode::Read, grid.clone().unbind())));
        kernel.parse(args, keywords, Some(&this.layout), only.is_none(), &mut operands)?;
        kernel.walker(&operands, Some(&this.walker))?;
        operands.iter().filter_map(Operand::grid).try_for_each(|other| other.check_matches(this))?;
        let mut blocks = only.map_or(0..this.tiles.len(), |block| block.index..block.index + 1);
        let manner = kernel.pass_call(py, &operands, kernel.count(&operands, Some(blocks.len()))?)?;
        let call = Arc::new(Call { swept: Some(grid.clone().unbind()), ..kernel.call(operands)? });
        this.walker.patiently(py, |flow| {
            for operand in &call.operands {
                let Operand::Blocks(mode, other) = operand else { continue };
                // Until a grid's first sweep, nothing would mend a halo that one visit has written over.
                other.get().halos_are_old.fetch_or(mode.is_output() && only.is_some(), Ordering::Relaxed);
                other.get().renew_halos(flow, only);
                other.get().halos_are_old.fetch_or(mode.is_output(), Ordering::Relaxed);
            }
            this.halos_are_old.fetch_or(!reads, Ordering::Relaxed);
            flow.call_foreign(manner.code, |flow| {
                match only {
                    _ if reads => return blocks.try_for_each(|at| kernel.add(flow, &call, at)),
                    Some(block) => this.inner.lock().visit(flow, kernel.name, block, call, this.item.clone()),
                    None => this.inner.lock().sweep(flow, kernel.name, call, this.item.clone()),
                }
                Ok(())
            })
        })?;
        manner.end_call(py, &this.walker)
    }

    pub fn export(&self, flow: &mut Flow, descr: &str, file: &str) -> Result<()> {
        self.inner.lock().export(flow, descr, file)
    }
}

#[pymethods]
impl Grid {
    /// Adds one task for each block. The kernel gets the block with its halo, then the arguments as in `Kernel.map`.
    ///
    /// For a grid that is given as a `Read` or an `Update`, it gets the matching block with its halo. If its first
    /// parameter is a `Read`, this grid is only read.
    #[pyo3(signature = (kernel, /, *args, **keywords))]
    fn sweep(
        this: &Bound<Self>,
        kernel: &Kernel,
        args: &Bound<PyTuple>,
        keywords: Option<&Bound<PyDict>>,
    ) -> PyResult<()> {
        Self::add_tasks(this, None, kernel, args, keywords)
    }

    /// The cell in a row and a column, through which tasks reach the one block that holds it.
    fn cell(this: &Bound<Self>, row: isize, col: isize) -> PyResult<Cell> {
        let Self { layout, name, .. } = this.get();
        let (rows, cols) = layout.cells;
        if !(0..rows as isize).contains(&row) || !(0..cols as isize).contains(&col) {
            let size = format!("which has {rows} rows and {cols} columns");
            return Err(PyIndexError::new_err(format!("the cell ({row}, {col}) is outside `{name}`, {size}")));
        }
        Ok(Cell::new(this, row as usize, col as usize))
    }

    /// The shape of the whole grid, with layers first if there are several.
    #[getter]
    fn shape<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        let Layout { cells: (rows, cols), layers, .. } = self.layout;
        PyTuple::new(py, &[layers, rows, cols][usize::from(layers == 1)..])
    }

    /// How many blocks it has down and across.
    #[getter]
    fn grid(&self) -> (usize, usize) {
        self.layout.counts()
    }

    /// The type of its items.
    #[getter]
    fn dtype(&self, py: Python) -> Py<PyArrayDescr> {
        self.item.dtype.clone_ref(py)
    }

    /// For each block, its rows and columns of the whole grid, without the halo.
    #[getter]
    fn blocks<'py>(&self, py: Python<'py>) -> PyResult<Vec<Bound<'py, PyAny>>> {
        let (down, across) = self.layout.counts();
        let rows = (0..down).map(|at| self.layout.nth(at * across)).map(|block| block.row..block.row + block.rows);
        all_keys(py, rows, (0..across).map(|at| self.layout.nth(at)).map(|block| block.col..block.col + block.cols))
    }

    /// For each block, the items from the start of one line to the next, which a compiled kernel needs.
    #[getter]
    fn strides(&self) -> Vec<usize> {
        self.layout.blocks().map(|block| block.stride).collect()
    }

    /// The current bytes of a block without its halo, in C's order.
    fn _read<'py>(&self, py: Python<'py>, index: usize) -> PyResult<Bound<'py, PyBytes>> {
        let (block, size) = (self.layout.nth(index), self.item.dtype.bind(py).itemsize());
        let tile = self.walker.patiently(py, |flow| flow.read_raw(self.tiles[index]))?;
        let starts =
            (0..block.layers).flat_map(|layer| (0..block.rows as isize).map(move |row| block.at(layer, row, 0)));
        let lines: Vec<&[u8]> = starts.map(|start| &tile[start * size..][..block.cols * size]).collect();
        Ok(PyBytes::new(py, &lines.concat()))
    }
}
