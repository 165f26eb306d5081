//! The calls behind the Python class `Flow`.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use ledgerline::grid::Layout;
use ledgerline::raw::{self, Foreign, Op, RawArray, RawReduction, Shape, TileId, Variable, VariableLog, View, intern};
use ledgerline::{Arg, Block, Flow, Group, Tiling};
use numpy::{PyArrayDescr, PyArrayDescrMethods};
use parking_lot::Mutex;
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::cell::Cell;
use crate::chunks;
use crate::grid::{Grid, GridSpec};
use crate::padding::Padding;
use crate::tiles::{Array, Cut, Family, Tile, block_key};
use crate::total::{Newest, Round};
use crate::trail::Trail;
use crate::views::{Axes, invoke, lend};
use crate::walker::Walker;

/// How an array's tiles are spread over the nodes. It changes speed and never results.
#[pyclass(frozen, module = "ledgerline")]
pub struct Placement(ledgerline::Placement);

#[pymethods]
impl Placement {
    /// Each node gets one compact patch. Best for stencils.
    #[staticmethod]
    fn blocks() -> Self {
        Self(ledgerline::Placement::blocks())
    }

    /// Squares of `side` by `side` tiles are dealt out in turn. Best when the work moves across the array.
    #[staticmethod]
    #[pyo3(signature = (side=1))]
    fn block_cyclic(side: usize) -> Self {
        Self(ledgerline::Placement::block_cyclic(side))
    }

    /// Compact patches of about equal total cost. `costs` has one for each tile.
    #[staticmethod]
    fn weighted(costs: &Bound<PyAny>) -> PyResult<Self> {
        Ok(Self(ledgerline::Placement::weighted(flat(costs)?.extract::<Vec<f64>>()?)))
    }

    /// `groups` has a number for each tile. Group g lives on node g mod N, unless `nodes` has a node for each tile.
    #[staticmethod]
    #[pyo3(signature = (groups, nodes=None))]
    fn by_hand(groups: &Bound<PyAny>, nodes: Option<&Bound<PyAny>>) -> PyResult<Self> {
        let ids: Vec<u64> = flat(groups)?.extract()?;
        let nodes: Vec<usize> = flat(nodes.unwrap_or(groups))?.extract()?;
        if nodes.len() != ids.len() {
            return Err(PyValueError::new_err(format!("there are {} groups and {} nodes", ids.len(), nodes.len())));
        }
        let groups = ids.into_iter().zip(nodes).map(|(id, node)| Group::on(id, node));
        Ok(Self(ledgerline::Placement::listed(groups)))
    }
}

fn flat<'py>(values: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    values.py().import("numpy")?.call_method1("ravel", (values,))?.call_method0("tolist")
}

/// An open flow.
#[pyclass(frozen, module = "ledgerline._native")]
pub struct Session {
    walker: Arc<Walker>,
    totals: Mutex<HashMap<TileId, Newest>>,
    variable_log: Option<VariableLog>,
}

/// Refuses pure kernels in a run whose saves have others' values.
#[pyfunction]
pub fn allow_pure_kernels() -> PyResult<()> {
    allow(raw::Changed::PureKernels)
}

/// The same for the flood solver.
#[pyfunction]
pub fn allow_flood_solver() -> PyResult<()> {
    allow(raw::Changed::FloodSolver)
}

/// Whether `init` reads an array that is not in memory tile by tile. Up to release 0.6.1 all of it entered the list's hash.
#[pyfunction]
pub fn reads_lazily() -> bool {
    raw::edition() >= raw::Edition::OF_0_7
}

/// Whether it does so for an array of a file that xarray has cached. In 0.7 all of that entered the list's hash.
#[pyfunction]
pub fn ignores_caches() -> bool {
    raw::edition() >= raw::Edition::OF_0_8
}

fn allow(part: raw::Changed) -> PyResult<()> {
    raw::allow(part).map_err(|error| crate::Error::new_err(error.to_string()))
}

/// An `init` function or a fold.
#[derive(FromPyObject)]
pub struct Code {
    pub function: Py<PyAny>,
    number: usize,
    pure: bool,
}

impl Code {
    pub fn foreign(&self) -> Foreign {
        Foreign { id: self.number, pure: self.pure }
    }
}

type Dtype<'py> = Bound<'py, PyArrayDescr>;

fn bytes_of(shape: &[usize], dtype: &Dtype) -> usize {
    shape.iter().fold(dtype.itemsize(), |bytes, len| bytes.saturating_mul(*len))
}

/// NumPy makes and frees a tile-sized temporary for each operator. By default glibc gives that memory back after each
/// kernel, and faulting it in again takes longer than the arithmetic. These are the highest limits that glibc would
/// ever choose by itself.
fn keep_temporaries() {
    #[cfg(target_env = "gnu")]
    // SAFETY: the call only sets two limits of the allocator.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 32 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 64 << 20);
    }
}

/// A Python function that writes tiles' first values.
struct Recipe {
    code: Code,
    dtype: Py<PyArrayDescr>,
    padding: Padding,
}

impl Recipe {
    fn of(code: Option<Code>, dtype: &Dtype) -> PyResult<Option<Arc<Self>>> {
        let padding = Padding::of(dtype)?;
        Ok(code.map(|code| Arc::new(Self { code, dtype: dtype.clone().unbind(), padding })))
    }

    /// The kernel for a tile of `shape`. The function also gets the tile's `block` of an array, if it has one.
    fn kernel(self: &Arc<Self>, shape: Axes, block: Option<Block>) -> raw::Kernel {
        let recipe = self.clone();
        raw::Kernel::recipe(move |tile| {
            lend(|loan| {
                let array = loan.array(&mut View::Output(tile), &recipe.dtype, &shape, None)?;
                let key = block.as_ref().map(|block| block_key(loan.py, block, shape.len())).transpose()?;
                invoke(&recipe.code.function, loan.py, &[array].into_iter().chain(key).collect::<Vec<_>>())
            })
            .map(|()| recipe.padding.clear(tile))
        })
    }
}

impl Session {
    fn family(&self, name: &str, dtype: Dtype, first: TileId, grid: &[usize], cut: Cut) -> PyResult<Family> {
        Ok(Family {
            walker: self.walker.clone(),
            name: name.into(),
            padding: Padding::of(&dtype)?,
            dtype: dtype.unbind(),
            first,
            grid: grid.into(),
            cut,
            round: None,
        })
    }

    /// Makes a call that runs `code`, if there is any.
    fn call<V: Send>(
        &self,
        py: Python,
        code: Option<Foreign>,
        add: impl FnOnce(&mut Flow) -> anyhow::Result<V> + Send,
    ) -> PyResult<V> {
        self.walker.patiently(py, |flow| if let Some(code) = code { flow.call_foreign(code, add) } else { add(flow) })
    }

    fn own(&self, walker: &Arc<Walker>) -> PyResult<()> {
        Arc::ptr_eq(&self.walker, walker)
            .then_some(())
            .ok_or_else(|| PyValueError::new_err("it belongs to another flow"))
    }

    fn id(&self, tile: &Tile) -> PyResult<TileId> {
        self.own(&tile.family.walker).map(|()| tile.id())
    }

    /// The same, for a tile whose value is wanted.
    fn id_of_value(&self, tile: &Tile) -> PyResult<TileId> {
        tile.family.note_use().and_then(|()| self.id(tile))
    }

    /// The group with this number, or that of this tile or cell.
    fn group(&self, group: &Bound<PyAny>) -> PyResult<Group> {
        if let Ok(cell) = group.cast::<Cell>().map(Bound::get) {
            self.own(&cell.grid.get().walker)?;
            return self.walker.quickly(|flow| flow.group_raw(cell.tile()));
        }
        match group.cast::<Tile>() {
            Ok(tile) => self.id(tile.get()).and_then(|id| self.walker.quickly(|flow| flow.group_raw(id))),
            Err(_) => Ok(group.extract::<u64>()?.into()),
        }
    }

    /// A declared array. A reduction's parts are not one, which `refusal` explains.
    fn raw_array(&self, data: &Bound<PyAny>, refusal: &'static str) -> PyResult<RawArray> {
        let family = &data.cast::<Array>()?.get().family;
        self.own(&family.walker)?;
        let Cut::Array(tiling) = family.cut else { return Err(PyTypeError::new_err(refusal)) };
        Ok(RawArray { first: family.first, tiling, item_bytes: family.dtype.bind(data.py()).itemsize() })
    }

    fn combine(&self, py: Python, parts: &Array, code: Option<Foreign>, kernel: &raw::Kernel) -> PyResult<Tile> {
        let Family { name, dtype, first, .. } = &*parts.family;
        let reduction = RawReduction { first: *first, parts: parts.family.len() };
        let total = self.call(py, code, |flow| reduction.combine(flow, kernel))?;
        let family = self.family(name, dtype.bind(py).clone(), total, &[], Cut::Alike(parts.family.shape(0)))?;
        let round = Some(Round::next(self.totals.lock().entry(total).or_default().clone()));
        Ok(Tile { family: Arc::new(Family { round, ..family }), index: 0 })
    }
}

#[pymethods]
impl Session {
    #[new]
    fn open(py: Python) -> Self {
        keep_temporaries();
        let flow = py.detach(Flow::open);
        Self { variable_log: flow.variable_log(), walker: Arc::new(Walker::new(flow)), totals: Mutex::default() }
    }

    fn end(&self, py: Python) -> PyResult<()> {
        self.walker.end(py)
    }

    fn close(&self, py: Python, error: Option<String>) -> PyResult<()> {
        self.walker.close(py, error)
    }

    fn nodes(&self) -> PyResult<usize> {
        self.walker.quickly(|flow| Ok(flow.nodes()))
    }

    fn tile(
        &self,
        name: &str,
        shape: Vec<usize>,
        dtype: Dtype,
        group: &Bound<PyAny>,
        init: Option<Code>,
    ) -> PyResult<Tile> {
        let code = init.as_ref().map(Code::foreign);
        let group = self.group(group)?;
        let (recipe, bytes) = (Recipe::of(init, &dtype)?, bytes_of(&shape, &dtype));
        let declared = Shape { bytes, group, fingerprint: name.fold(recipe.is_some().into()) };
        let local = || (name.to_owned(), recipe.map(|recipe| recipe.kernel(shape[..].into(), None)));
        let id = self.call(dtype.py(), code, |flow| flow.declare_raw(declared, local))?;
        Ok(Tile { family: Arc::new(self.family(name, dtype, id, &[], Cut::Alike(shape.into()))?), index: 0 })
    }

    fn array(
        &self,
        name: &str,
        shape: Vec<usize>,
        tile: Vec<usize>,
        dtype: Dtype,
        placement: &Placement,
        init: Option<Code>,
    ) -> PyResult<Array> {
        let code = init.as_ref().map(Code::foreign);
        let tiling = match (&shape[..], &tile[..]) {
            (&[len], &[tile]) => Tiling::vector(len, tile),
            (&[rows, cols], &[down, across]) => Tiling::matrix([rows, cols], [down, across]),
            _ => return Err(PyValueError::new_err("an array and its tiles have one axis each, or two each")),
        };
        let (recipe, size, axes) = (Recipe::of(init, &dtype)?, dtype.itemsize(), shape.len());
        let array = self.call(dtype.py(), code, |flow| {
            let kernel = recipe.map(|recipe| {
                move |block: Block| recipe.kernel([block.rows.len(), block.cols.len()][..axes].into(), Some(block))
            });
            flow.array_raw(name, tiling, size, &placement.0, kernel.as_ref().map(|kernel| kernel as _))
        })?;
        Ok(Array::new(self.family(name, dtype, array.first, &tiling.grid()[..axes], Cut::Array(tiling))?))
    }

    /// `sizes` are those of the grid, a block, the halo and the layers.
    fn grid(
        &self,
        name: &str,
        sizes: ((usize, usize), (usize, usize), usize, usize),
        dtype: Dtype,
        placement: &Placement,
        init: Code,
    ) -> PyResult<Grid> {
        let (cells, block, halo, layers) = sizes;
        let layout = Layout { cells, block, halo, layers };
        Grid::new(
            self.walker.clone(),
            GridSpec { name, layout, placement: &placement.0, recipe: Arc::new(init) },
            dtype,
        )
    }

    /// Declares a reduction, and returns its parts.
    fn reduction(&self, name: &str, beside: &Bound<PyAny>, shape: Vec<usize>, dtype: Dtype) -> PyResult<Array> {
        let tiles: Vec<TileId> = match beside.cast::<Grid>() {
            Ok(grid) => self.own(&grid.get().walker).map(|()| grid.get().tiles.clone())?,
            Err(_) => beside.try_iter()?.map(|tile| self.id(tile?.cast::<Tile>()?.get())).collect::<PyResult<_>>()?,
        };
        let grid: Vec<usize> = beside.getattr_opt("grid")?.map_or(Ok(vec![tiles.len()]), |grid| grid.extract())?;
        let bytes = bytes_of(&shape, &dtype);
        let reduction = self.walker.patiently(dtype.py(), |flow| flow.reduction_raw(name, bytes, &tiles))?;
        Ok(Array::new(self.family(name, dtype, reduction.first, &grid, Cut::Alike(shape.into()))?))
    }

    /// Combines a reduction's parts without Python, if they are floats.
    fn combine_floats(&self, py: Python, parts: &Array, op: &str) -> PyResult<Option<Tile>> {
        let op = match op {
            "sum" => Op::Sum,
            "min" => Op::Min,
            _ => Op::Max,
        };
        let is = |other: Dtype| parts.family.dtype.bind(py).is_equiv_to(&other);
        let double = is(numpy::dtype::<f64>(py)).then(|| op.kernel::<f64>());
        let kernel = double.or_else(|| is(numpy::dtype::<f32>(py)).then(|| op.kernel::<f32>()));
        kernel.map(|kernel| self.combine(py, parts, None, &kernel)).transpose()
    }

    fn combine_with(&self, py: Python, parts: &Array, name: &str, fold: Code) -> PyResult<Tile> {
        let (family, code) = (parts.family.clone(), fold.foreign());
        let kernel = raw::folding(intern(name), move |total: &mut [u8], next| {
            lend(|loan| {
                let mut array = |mut view: View| loan.array(&mut view, &family.dtype, &family.shape(0), None);
                let arrays = [array(View::Output(total))?, array(View::Input(next))?];
                invoke(&fold.function, loan.py, &arrays)
            })
            .map(|()| family.padding.clear(total))
        });
        self.combine(py, parts, Some(code), &kernel)
    }

    fn place(&self, group: &Bound<PyAny>, node: usize) -> PyResult<()> {
        let group = self.group(group)?;
        self.walker.quickly(|flow| {
            flow.place(group, node);
            Ok(())
        })
    }

    fn balance(&self, data: &Bound<PyAny>, costs: &Bound<PyAny>) -> PyResult<()> {
        let costs: Vec<f64> = flat(costs)?.extract()?;
        if let Ok(Grid { walker, layout, tiles, .. }) = data.cast::<Grid>().map(Bound::get) {
            self.own(walker)?;
            return walker.quickly(|flow| flow.balance_blocks_raw(*layout, &|block| Some(tiles[block]), &costs));
        }
        let array =
            self.raw_array(data, "a reduction's parts move with the tiles that they are beside; balance those")?;
        self.walker.quickly(|flow| flow.balance_raw(array, &costs))
    }

    fn discard(&self, data: &Bound<PyAny>) -> PyResult<()> {
        let (walker, tiles) = if let Ok(grid) = data.cast::<Grid>().map(Bound::get) {
            // A block's rims are a set, which keeps its shape.
            (&grid.walker, grid.tiles.clone())
        } else if let Ok(tile) = data.cast::<Tile>().map(Bound::get) {
            (&tile.family.walker, vec![tile.id()])
        } else {
            let family = &data.cast::<Array>()?.get().family;
            (&family.walker, (family.first..).take(family.len()).collect())
        };
        self.own(walker)?;
        self.walker.patiently(data.py(), |flow| {
            tiles.iter().for_each(|&tile| flow.discard((tile..tile + 1).into()));
            Ok(())
        })
    }

    fn read<'py>(&self, py: Python<'py>, tile: &Tile) -> PyResult<Bound<'py, PyBytes>> {
        let id = self.id_of_value(tile)?;
        Ok(PyBytes::new(py, &self.walker.patiently(py, |flow| flow.read_raw(id))?))
    }

    fn export(&self, data: &Bound<PyAny>, descr: &str, file: &str, when: &str) -> PyResult<()> {
        let export = |add: &(dyn Fn(&mut Flow) -> anyhow::Result<()> + Sync)| {
            self.walker.patiently(data.py(), |flow| export_at(flow, when, add))
        };
        if let Ok(grid) = data.cast::<Grid>().map(Bound::get) {
            self.own(&grid.walker)?;
            return export(&|flow| grid.export(flow, descr, file));
        }
        if let Ok(tile) = data.cast::<Tile>().map(Bound::get) {
            let id = self.id_of_value(tile)?;
            return export(&|flow| {
                let start = flow.write_npy_header(file, descr, &tile.family.shape(tile.index))?;
                flow.export_raw(id, file, start)
            });
        }
        let array = self.raw_array(data, "a reduction's parts can't be exported; export its total")?;
        export(&|flow| flow.export_npy_raw(array, descr, file))
    }

    /// Says whether they are compressed.
    fn export_chunks(&self, py: Python, grid: &Grid, layer: usize, prefix: &str, when: &str) -> PyResult<bool> {
        self.own(&grid.walker)?;
        let size = grid.item.dtype.bind(py).itemsize();
        let add = |flow: &mut Flow| chunks::export(grid, flow, layer, size, prefix);
        self.walker.patiently(py, |flow| export_at(flow, when, add)).map(|()| chunks::are_compressed())
    }

    fn note_data(&self, digest: u64) -> PyResult<()> {
        self.walker.quickly(|flow| {
            flow.note_data(digest);
            Ok(())
        })
    }

    fn compare_value(&self, what: &str, digest: u64, earlier: u64) -> PyResult<()> {
        self.walker.quickly(|flow| {
            flow.compare_value(what, digest, earlier);
            Ok(())
        })
    }

    fn note_unread_value(&self, what: &str, digest: u64, earlier: u64) -> PyResult<()> {
        self.walker.quickly(|flow| {
            flow.note_unread_value(what, digest, earlier);
            Ok(())
        })
    }

    /// A new one, for the variable with this description.
    fn trail(&self, what: String) -> Trail {
        self.variable_log.map_or_else(Trail::default, |log| Trail::noted_in(log, what))
    }

    /// The keywords are the fields of a [`Variable`]. Tasks may call it too.
    #[pyo3(signature = (what, *, digests=None, changed_from=None, readers=None, cleared=None))]
    fn note_variable(
        &self,
        what: String,
        digests: Option<BTreeMap<u64, Option<u64>>>,
        changed_from: Option<u64>,
        readers: Option<BTreeMap<String, u64>>,
        cleared: Option<String>,
    ) {
        if let Some(log) = &self.variable_log {
            let (digests, readers) = (digests.unwrap_or_default(), readers.unwrap_or_default());
            log.note(what, &Variable { digests, changed_from, readers, cleared: BTreeSet::from_iter(cleared) });
        }
    }

    /// On node 0, adds a line to the run's log. Tasks may call it too.
    fn say(&self, line: String) {
        self.variable_log.inspect(|log| log.say(line));
    }

    /// On a node, ends the process and fails the run for good. Tasks may call it too.
    fn refuse(&self, py: Python, error: String) {
        if let Some(log) = &self.variable_log {
            py.detach(|| {
                log.refuse(error);
            });
        }
    }

    fn write_file(&self, file: &str, bytes: &[u8]) -> PyResult<()> {
        self.walker.quickly(|flow| {
            flow.write_file(file, bytes);
            Ok(())
        })
    }

    fn report(&self, key: &str, json: &str) -> PyResult<()> {
        self.walker.quickly(|flow| {
            flow.report(key, serde_json::from_str::<serde_json::Value>(json)?);
            Ok(())
        })
    }

    fn show(&self, label: &str, value: &str) -> PyResult<()> {
        self.walker.quickly(|flow| {
            flow.show(label, value);
            Ok(())
        })
    }

    fn progress(&self, py: Python, share: f64) -> PyResult<()> {
        self.walker.patiently(py, |flow| {
            flow.progress(share);
            Ok(())
        })
    }
}

/// Makes the exports of `add` as the Python method named `when` does.
fn export_at(flow: &mut Flow, when: &str, add: impl FnOnce(&mut Flow) -> anyhow::Result<()>) -> anyhow::Result<()> {
    match when {
        "export_now" => flow.export_now(add).and_then(|()| flow.check()),
        "snapshot" => flow.snapshot(add),
        _ => add(flow),
    }
}
