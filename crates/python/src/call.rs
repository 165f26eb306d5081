//! A kernel with its operands: one task, or many that differ by an index.

use std::cell::Cell;
use std::sync::Arc;

use ledgerline::Arg;
use ledgerline::raw::{Access, Mode, TileId, View};
use numpy::PyArrayDescr;
use pyo3::prelude::*;
use pyo3::types::PyList;
use smallvec::SmallVec;

use crate::blame::{Caller, blame};
use crate::compiled::{Compiled, Passed};
use crate::grid::{Grid, Item, shape_and_strides};
use crate::kinds::OwnCode;
use crate::parameters::Whereabouts;
use crate::tiles::{Family, Tile, Tiles};
use crate::value::{Each, Value};
use crate::views::{Axes, Loan, invoke, lend};
use crate::walker::Walker;
use crate::watch::Watch;

/// What stands for one of a kernel's parameters.
pub enum Operand {
    Tile(Mode, Tile),
    /// The kernel gets a list of arrays.
    List(Mode, Vec<Tile>),
    /// One tile for each task.
    Tiles(Mode, Tiles),
    /// A further grid of a sweep: one block with its halo for each task.
    Blocks(Mode, Py<Grid>),
    /// `None` in place of a tile.
    Absent,
    Value(Value),
    /// One value for each task.
    Each(Each),
    /// What a parameter that is annotated as `Block` gets.
    Whereabouts(Whereabouts),
}

pub type Operands = SmallVec<[Operand; 6]>;
pub type Accesses = SmallVec<[Access; 8]>;

impl Operand {
    /// The tiles that it names one by one, or the family from which each task gets one.
    #[inline]
    fn families(&self) -> (&[Tile], Option<&Family>) {
        match self {
            Operand::Tile(_, tile) => (std::slice::from_ref(tile), None),
            Operand::List(_, tiles) => (tiles, None),
            Operand::Tiles(_, tiles) => (&[], Some(&tiles.family)),
            _ => (&[], None),
        }
    }

    /// The flow and the type of each of the tiles that it names.
    #[inline]
    pub fn sources(&self) -> impl Iterator<Item = (&Arc<Walker>, &Py<PyArrayDescr>)> {
        let (tiles, more) = self.families();
        let families = tiles.iter().map(|tile| &*tile.family).chain(more);
        families
            .map(|family| (&family.walker, &family.dtype))
            .chain(self.grid().map(|grid| (&grid.walker, &grid.item.dtype)))
    }

    /// The grid that it is, if it is one.
    #[inline]
    pub fn grid(&self) -> Option<&Grid> {
        match self {
            Operand::Blocks(_, grid) => Some(grid.get()),
            _ => None,
        }
    }

    /// How many tasks it is for, if it differs between them.
    pub fn count(&self) -> Option<usize> {
        match self {
            Operand::Tiles(_, tiles) => Some(tiles.indices.len()),
            Operand::Each(values) => Some(values.__len__()),
            _ => None,
        }
    }
}

/// Notes that `count` tasks get these operands, unless one may not be used. `watch` is told of the code in them.
#[inline]
pub fn give(py: Python, operands: &[Operand], count: usize, watch: Option<&Watch>) -> PyResult<()> {
    let mut code = OwnCode::default();
    operands.iter().try_for_each(|operand| match operand {
        Operand::Tile(_, tile) => tile.family.note_use(),
        Operand::List(_, tiles) => tiles.iter().try_for_each(|tile| tile.family.note_use()),
        Operand::Value(value) => value.give(py, count, &mut code),
        Operand::Each(values) => values.values().iter().try_for_each(|value| value.give(py, 1, &mut code)),
        _ => Ok(()),
    })?;
    watch.filter(|_| !code.0.is_empty()).map_or(Ok(()), |watch| watch.pass_code(py, code))
}

/// Lists the accesses of task `at`, and folds its arguments into `hash`.
#[inline]
pub fn describe(operands: &[Operand], at: usize, mut hash: u64, accesses: &mut Accesses) -> u64 {
    accesses.clear();
    let mut access = |mode: &Mode, tile: TileId| accesses.push(Access { tile, mode: *mode });
    for operand in operands {
        match operand {
            Operand::Tile(mode, tile) => access(mode, tile.id()),
            Operand::Tiles(mode, tiles) => access(mode, tiles.family.first + tiles.indices[at]),
            Operand::Blocks(mode, grid) => access(mode, grid.get().tiles[at]),
            Operand::List(mode, tiles) => {
                tiles.iter().for_each(|tile| access(mode, tile.id()));
                hash = tiles.len().fold(hash);
            }
            Operand::Absent => hash = u64::MAX.fold(hash),
            Operand::Value(value) => hash = value.hash.fold(hash),
            Operand::Each(values) => hash = values.hash(at).fold(hash),
            Operand::Whereabouts(whereabouts) => hash = whereabouts.hash.fold(hash),
        }
    }
    hash
}

/// Holds the maths libraries to one thread on a worker, as the flow does on the thread that opens it.
#[inline]
fn limit_this_thread() -> Result<(), String> {
    thread_local!(static IS_LIMITED: Cell<bool> = const { Cell::new(false) });
    if IS_LIMITED.replace(true) {
        return Ok(());
    }
    lend(|loan| loan.py.import("ledgerline._process")?.call_method0("limit_this_thread").map(drop))
}

/// The code that a task runs.
#[derive(Clone)]
pub enum Body {
    Python(Arc<Py<PyAny>>),
    Compiled(Arc<Compiled>),
}

/// A grid's block with its halo, which a sweep's kernel gets before its operands.
pub struct Cells<'a> {
    pub bytes: &'a mut [u8],
    pub item: &'a Item,
    pub shape: Axes,
    pub strides: Axes,
}

/// All that is needed to run the tasks, on any thread and at any later time.
pub struct Call {
    pub body: Body,
    pub operands: Operands,
    /// The grid that is swept or visited.
    pub swept: Option<Py<Grid>>,
    /// Where a pure kernel was called.
    pub caller: Option<Caller>,
}

impl Call {
    /// Runs task `at`. `views` has one for each of its accesses.
    pub fn run(&self, at: usize, mut cells: Option<Cells>, views: &mut [View]) -> Result<(), String> {
        limit_this_thread()?;
        self.run_body(at, cells.as_mut(), views).map_err(|error| blame(self, at, &error))?;
        if let Some(cells) = cells {
            cells.item.padding.clear(cells.bytes);
        }
        let mut views = views.iter_mut();
        for operand in &self.operands {
            let (tiles, family) = operand.families();
            let families = tiles.iter().map(|tile| &*tile.family).chain(family);
            families.zip(&mut views).for_each(|(family, view)| family.padding.clear_in(view));
            operand.grid().into_iter().zip(&mut views).for_each(|(grid, view)| grid.item.padding.clear_in(view));
        }
        Ok(())
    }

    fn run_body(&self, at: usize, cells: Option<&mut Cells>, views: &mut [View]) -> Result<(), String> {
        match &self.body {
            Body::Python(function) => lend(|loan| invoke(function, loan.py, &self.arguments(at, cells, views, loan)?)),
            Body::Compiled(function) => {
                let mut pointers = views.iter_mut().map(|view| view.pointer().cast());
                let passed = self.operands.iter().map(|operand| match operand {
                    Operand::Value(value) => Passed::Number(value.number),
                    Operand::Each(values) => Passed::Number(values.number(at)),
                    Operand::Absent => Passed::Pointer(std::ptr::null_mut()),
                    _ => Passed::Pointer(pointers.next().expect("each tile has a view")),
                });
                function.call(cells.map(|cells| Passed::Pointer(cells.bytes.as_mut_ptr())).into_iter().chain(passed))
            }
        }
    }

    fn arguments<'py>(
        &self,
        at: usize,
        cells: Option<&mut Cells>,
        views: &mut [View],
        loan: &mut Loan<'py>,
    ) -> PyResult<SmallVec<[Bound<'py, PyAny>; 8]>> {
        let (py, mut views) = (loan.py, views.iter_mut());
        let cells = cells.map(|Cells { bytes, item, shape, strides }| {
            loan.array(&mut View::Output(bytes), &item.dtype, shape, Some(strides))
        });
        let mut next = |loan: &mut Loan<'py>, dtype: &Py<PyArrayDescr>, shape: Axes, strides: Option<&[usize]>| {
            loan.array(views.next().expect("each tile has a view"), dtype, &shape, strides)
        };
        let operands = self.operands.iter().map(|operand| match operand {
            Operand::Tile(_, tile) => next(loan, &tile.family.dtype, tile.family.shape(tile.index), None),
            Operand::Tiles(_, Tiles { family, indices }) => {
                next(loan, &family.dtype, family.shape(indices[at] as usize), None)
            }
            Operand::Blocks(_, grid) => {
                let (shape, strides) = shape_and_strides(&grid.get().layout.nth(at));
                next(loan, &grid.get().item.dtype, shape, Some(&strides))
            }
            Operand::List(mode, tiles) => {
                let array = |Tile { family, index }: &Tile| next(loan, &family.dtype, family.shape(*index), None);
                let arrays: PyResult<Vec<_>> = tiles.iter().map(array).collect();
                let list = PyList::new(py, arrays?)?;
                loan.output_lists.extend(mode.is_output().then(|| list.clone()));
                Ok(list.into_any())
            }
            Operand::Absent => Ok(py.None().into_bound(py)),
            Operand::Value(value) => value.object(loan),
            Operand::Each(values) => values.object(loan, at),
            Operand::Whereabouts(whereabouts) => whereabouts.slices(py, at),
        });
        cells.into_iter().chain(operands).collect()
    }
}
