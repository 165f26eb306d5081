//! A kernel with its operands: one task, or many that differ by an index.

use std::sync::Arc;

use ledgerline::Arg;
use ledgerline::raw::{Access, Mode, TileId, View};
use numpy::PyArrayDescr;
use pyo3::prelude::*;
use pyo3::types::PyList;
use smallvec::SmallVec;

use crate::foreign::{Foreign, Passed};
use crate::tiles::{Family, Tile, Tiles};
use crate::value::{Each, Value};
use crate::views::{Axes, Loan, invoke, lend};

/// What stands for one of a kernel's parameters.
pub enum Operand {
    Tile(Mode, Tile),
    /// The kernel gets a list of arrays.
    List(Mode, Vec<Tile>),
    /// One tile for each task.
    Tiles(Mode, Tiles),
    /// `None` in place of a tile.
    Absent,
    Value(Value),
    /// One value for each task.
    Each(Each),
}

pub type Operands = SmallVec<[Operand; 6]>;
pub type Accesses = SmallVec<[Access; 8]>;

impl Operand {
    /// The families of the tiles that it names.
    #[inline]
    pub fn families(&self) -> impl Iterator<Item = &Family> {
        let (tiles, more) = match self {
            Operand::Tile(_, tile) => (std::slice::from_ref(tile), None),
            Operand::List(_, tiles) => (&tiles[..], None),
            Operand::Tiles(_, tiles) => (&[][..], Some(&*tiles.family)),
            _ => (&[][..], None),
        };
        tiles.iter().map(|tile| &*tile.family).chain(more)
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

/// Lists the accesses of task `at`, and folds its arguments into `hash`.
#[inline]
pub fn describe(operands: &[Operand], at: usize, mut hash: u64, accesses: &mut Accesses) -> u64 {
    accesses.clear();
    let mut access = |mode: &Mode, tile: TileId| accesses.push(Access { tile, mode: *mode });
    for operand in operands {
        match operand {
            Operand::Tile(mode, tile) => access(mode, tile.id()),
            Operand::Tiles(mode, tiles) => access(mode, tiles.family.first + tiles.indices[at]),
            Operand::List(mode, tiles) => {
                tiles.iter().for_each(|tile| access(mode, tile.id()));
                hash = tiles.len().fold(hash);
            }
            Operand::Absent => hash = u64::MAX.fold(hash),
            Operand::Value(value) => hash = value.hash.fold(hash),
            Operand::Each(values) => hash = values.hash(at).fold(hash),
        }
    }
    hash
}

/// The code that a task runs.
pub enum Body {
    Python(Py<PyAny>),
    Compiled(Arc<Foreign>),
}

/// A grid's block with its halo, which a sweep's kernel gets before its operands.
pub struct Cells<'a> {
    pub bytes: &'a mut [u8],
    pub dtype: &'a Py<PyArrayDescr>,
    pub shape: Axes,
    pub strides: Axes,
}

/// All that is needed to run the tasks, on any thread and at any later time.
pub struct Call {
    pub body: Body,
    pub operands: Operands,
}

impl Call {
    /// Runs task `at`. `views` has one for each of its accesses.
    pub fn run(&self, at: usize, cells: Option<Cells>, views: &mut [View]) -> Result<(), String> {
        match &self.body {
            Body::Python(function) => lend(|loan| invoke(function, loan.py, &self.arguments(at, cells, views, loan)?)),
            Body::Compiled(function) => {
                let mut pointers = views.iter_mut().map(|view| match view {
                    View::Input(bytes) => bytes.as_ptr().cast_mut(),
                    View::Output(bytes) => bytes.as_mut_ptr(),
                });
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
        cells: Option<Cells>,
        views: &mut [View],
        loan: &mut Loan<'py>,
    ) -> PyResult<SmallVec<[Bound<'py, PyAny>; 8]>> {
        let (py, mut views) = (loan.py, views.iter_mut());
        let cells = cells.map(|Cells { bytes, dtype, shape, strides }| {
            loan.array(&mut View::Output(bytes), dtype, &shape, Some(&strides))
        });
        let mut array = |family: &Family, index: usize| {
            loan.array(views.next().expect("each tile has a view"), &family.dtype, &family.shape(index), None)
        };
        let operands = self.operands.iter().map(|operand| match operand {
            Operand::Tile(_, tile) => array(&tile.family, tile.index),
            Operand::Tiles(_, tiles) => array(&tiles.family, tiles.indices[at] as usize),
            Operand::List(_, tiles) => {
                let arrays: PyResult<Vec<_>> = tiles.iter().map(|tile| array(&tile.family, tile.index)).collect();
                Ok(PyList::new(py, arrays?)?.into_any())
            }
            Operand::Absent => Ok(py.None().into_bound(py)),
            Operand::Value(value) => value.object(py),
            Operand::Each(values) => values.object(py, at),
        });
        cells.into_iter().chain(operands).collect()
    }
}
