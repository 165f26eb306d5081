//! Kernels. Calling one adds a task.

use std::sync::Arc;

use ledgerline::grid::Layout;
use ledgerline::raw::{self, Foreign, Mode, intern};
use ledgerline::{Arg, Flow};
use numpy::PyArrayDescr;
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList, PyTuple};

use crate::blame::Caller;
use crate::call::{Accesses, Body, Call, Operand, Operands, describe, give};
use crate::compiled::{Compiled, Declared};
use crate::grid::Grid;
use crate::parameters::{Parameter, Whereabouts, bind};
use crate::tiles::{Array, Tile, Tiles};
use crate::value::{Each, Value};
use crate::walker::Walker;
use crate::watch::Watch;

/// `map` looks for Ctrl-C after this many tasks.
const TASKS_BETWEEN_SIGNALS: usize = 1 << 16;

/// How one call's tasks are run.
#[derive(Clone, Copy)]
pub struct Manner {
    pub code: Foreign,
    /// Whether they run on the workers, and yet the script must stand still meanwhile.
    is_awaited: bool,
}

impl Manner {
    /// For when they have all been added.
    pub fn end_call(self, py: Python, walker: &Walker) -> PyResult<()> {
        let wait = |flow: &mut Flow| {
            flow.await_tasks();
            Ok(())
        };
        if self.is_awaited { walker.patiently(py, wait) } else { Ok(()) }
    }
}

/// A function over tiles. Calling it adds a task to the flow of the tiles that it is given.
#[pyclass(frozen, dict, module = "ledgerline")]
pub struct Kernel {
    pub name: &'static str,
    fingerprint: u64,
    parameters: Vec<Parameter>,
    /// How many of them take an argument.
    arguments: usize,
    /// A pure Python kernel's function is called at each call, and returns the function that its tasks run.
    body: Body,
    code: Foreign,
    /// Returns the exception for arguments that don't fit the parameters.
    misfit: Py<PyAny>,
    /// The outer variables that a Python function names.
    watch: Option<Py<Watch>>,
}

#[pymethods]
impl Kernel {
    #[new]
    #[pyo3(signature = (name, parameters, function, misfit, identity, compiled=None))]
    fn new(
        name: &str,
        parameters: Vec<(Bound<PyAny>, Option<usize>, bool)>,
        function: Py<PyAny>,
        misfit: Py<PyAny>,
        identity: (usize, bool, Option<Py<Watch>>),
        compiled: Option<(usize, Vec<Declared>, bool)>,
    ) -> PyResult<Self> {
        let parameter = |(it, mode, is_block): (_, Option<usize>, _)| {
            Parameter::new(&it, mode.map(|mode| Mode::ALL[mode]), is_block)
        };
        let parameters = parameters.into_iter().map(parameter).collect::<PyResult<Vec<_>>>()?;
        let arguments = parameters.iter().filter(|parameter| !parameter.is_block).count();
        let body = match compiled {
            Some((address, slots, status)) => {
                Body::Compiled(Arc::new(Compiled::new(function, address, slots, status)?))
            }
            None => Body::Python(Arc::new(function)),
        };
        let code = Foreign { id: identity.0, pure: identity.1 };
        Ok(Self {
            name: intern(name),
            fingerprint: name.fold(0),
            parameters,
            arguments,
            body,
            code,
            misfit,
            watch: identity.2,
        })
    }

    #[pyo3(signature = (*args, **keywords))]
    fn __call__(&self, args: &Bound<PyTuple>, keywords: Option<&Bound<PyDict>>) -> PyResult<()> {
        let (py, mut accesses, mut operands) = (args.py(), Accesses::new(), Operands::new());
        self.parse(args, keywords, None, false, &mut operands)?;
        let walker = self.walker(&operands, None)?.clone();
        let code = self.pass_call(py, &operands, 1)?.code;
        let fingerprint = describe(&operands, 0, self.fingerprint, &mut accesses);
        let kernel = || {
            let call = self.call(operands).map_err(|error| error.to_string());
            raw::Kernel::new(self.name, move |views| call.as_ref()?.run(0, None, views))
        };
        walker.add_one(py, |flow| {
            flow.call_foreign(code, |flow| flow.task_raw(self.name, fingerprint, &accesses, kernel))
        })
    }

    /// Adds one task for each tile of the arrays and selections that it is given, as a loop over them would.
    #[pyo3(signature = (*args, **keywords))]
    fn map(&self, args: &Bound<PyTuple>, keywords: Option<&Bound<PyDict>>) -> PyResult<()> {
        let (py, mut operands) = (args.py(), Operands::new());
        self.parse(args, keywords, None, true, &mut operands)?;
        let (walker, count) = (self.walker(&operands, None)?.clone(), self.count(&operands, None)?);
        let manner @ Manner { code, .. } = self.pass_call(py, &operands, count)?;
        let call = Arc::new(self.call(operands)?);
        let add = |flow: &mut Flow, at| self.add(flow, &call, at);
        for first in (0..count).step_by(TASKS_BETWEEN_SIGNALS) {
            let mut tasks = first..count.min(first + TASKS_BETWEEN_SIGNALS);
            walker.patiently(py, |flow| flow.call_foreign(code, |flow| tasks.try_for_each(|at| add(flow, at))))?;
            py.check_signals()?;
        }
        manner.end_call(py, &walker)
    }

    fn __repr__(&self) -> String {
        format!("<kernel {}>", self.name)
    }
}

impl Kernel {
    /// Checks the arguments against the parameters. If a grid is `swept`, the first parameter gets its block.
    #[inline]
    pub fn parse(
        &self,
        args: &Bound<PyTuple>,
        keywords: Option<&Bound<PyDict>>,
        swept: Option<&Layout>,
        many: bool,
        operands: &mut Operands,
    ) -> PyResult<()> {
        let (py, given) = (args.py(), usize::from(swept.is_some()));
        if keywords.is_some_and(|keywords| !keywords.is_empty()) || args.len() + given != self.arguments {
            let Some(bound) = bind(&self.parameters[given..], args, keywords) else {
                return Err(PyErr::from_value(self.misfit.bind(py).call1((given, args, keywords))?));
            };
            return self.parse(&PyTuple::new(py, bound)?, None, swept, many, operands);
        }
        let (first, mut args) = (operands.len(), args.iter_borrowed());
        for (index, parameter) in self.parameters.iter().enumerate().skip(given) {
            let arg = if parameter.is_block { None } else { args.next() };
            let operand = match (arg, parameter.mode) {
                (None, _) => Operand::Absent,
                (Some(arg), Some(mode @ (Mode::Read | Mode::Update))) if given > 0 && arg.is_instance_of::<Grid>() => {
                    Operand::Blocks(mode, arg.extract()?)
                }
                (Some(arg), Some(mode)) => self.tiles(index, mode, &arg, many)?,
                (Some(arg), None) => self.value(index, &arg, many)?,
            };
            if matches!(self.body, Body::Compiled(_)) {
                operand.sources().try_for_each(|(_, dtype)| self.check_dtype(index, dtype.bind(py)))?;
            }
            operands.push(operand);
        }
        if self.arguments < self.parameters.len() {
            self.fill_blocks(swept, &mut operands[first..])?;
        }
        Ok(())
    }

    /// Sets the operands of the parameters that are annotated as `Block`, which may come before the first tile's.
    fn fill_blocks(&self, swept: Option<&Layout>, operands: &mut [Operand]) -> PyResult<()> {
        let given = usize::from(swept.is_some());
        let first_tile = self.parameters.iter().position(|parameter| parameter.mode.is_some());
        for index in (given..self.parameters.len()).filter(|&index| self.parameters[index].is_block) {
            let found = swept.copied().map(Whereabouts::in_grid).or_else(|| Whereabouts::of(&operands[first_tile?]));
            let why = "is a `Block`, which says where the first tile lies, so put a tile of an array first";
            operands[index - given] = Operand::Whereabouts(found.ok_or_else(|| self.wrong(index, why))?);
        }
        Ok(())
    }

    /// What the first parameter does with a grid's block, if it can take one.
    pub fn block_mode(&self, dtype: &Bound<PyArrayDescr>) -> PyResult<Mode> {
        let rule = "the first parameter gets a grid's block, so it must be an `Update` or a `Read`";
        match self.parameters.first().and_then(|first| first.mode) {
            Some(mode @ (Mode::Update | Mode::Read)) => self.check_dtype(0, dtype).map(|()| mode),
            _ => Err(PyTypeError::new_err(format!("{}: {rule}", self.name))),
        }
    }

    /// Takes note of a call that adds `count` tasks, whichever nodes run them. Returns how they are to be run.
    #[inline]
    pub fn pass_call(&self, py: Python, operands: &[Operand], count: usize) -> PyResult<Manner> {
        let watch = self.watch.as_ref().map(Py::get);
        give(py, operands, count, watch)?;
        watch.map_or(Ok(()), |watch| watch.pass_call(py))?;
        let may_wait = watch.is_none_or(Watch::may_wait);
        let pure = self.code.pure && (may_wait || count > 1);
        Ok(Manner { code: Foreign { pure, ..self.code }, is_awaited: pure && !may_wait })
    }

    /// Adds task `at` of a call.
    #[inline]
    pub fn add(&self, flow: &mut Flow, call: &Arc<Call>, at: usize) -> anyhow::Result<()> {
        let mut accesses = Accesses::new();
        let fingerprint = describe(&call.operands, at, self.fingerprint, &mut accesses);
        flow.task_raw(self.name, fingerprint, &accesses, || {
            let call = call.clone();
            raw::Kernel::new(self.name, move |views| call.run(at, None, views))
        })
    }

    /// The one flow that all the tiles belong to.
    #[inline]
    pub fn walker<'a>(&self, operands: &'a [Operand], mut found: Option<&'a Arc<Walker>>) -> PyResult<&'a Arc<Walker>> {
        let mut mixed = false;
        for operand in operands {
            operand.sources().for_each(|(walker, _)| mixed |= !Arc::ptr_eq(found.get_or_insert(walker), walker));
        }
        found.filter(|_| !mixed).ok_or_else(|| {
            PyValueError::new_err(format!("{}: a task needs at least one tile, and all from one flow", self.name))
        })
    }

    /// The number of tasks, on which all the operands must agree.
    pub fn count(&self, operands: &[Operand], known: Option<usize>) -> PyResult<usize> {
        let counts: Vec<usize> = known.into_iter().chain(operands.iter().filter_map(Operand::count)).collect();
        counts.first().copied().filter(|first| counts.iter().all(|count| count == first)).ok_or_else(|| {
            let rule = "give at least one array, selection or `each`, and all of one length";
            PyValueError::new_err(format!("{}: {rule}; these have the lengths {counts:?}", self.name))
        })
    }

    pub fn call(&self, operands: Operands) -> PyResult<Call> {
        let for_later = |py: Python| match &self.body {
            Body::Python(prepare) => PyResult::Ok((Body::Python(Arc::new(prepare.call0(py)?)), Caller::now(py))),
            body => Ok((body.clone(), Caller::now(py))),
        };
        let (body, caller) = if self.code.pure { Python::attach(for_later)? } else { (self.body.clone(), None) };
        Ok(Call { body, operands, swept: None, caller })
    }

    #[inline]
    fn tiles(&self, index: usize, mode: Mode, arg: &Bound<PyAny>, many: bool) -> PyResult<Operand> {
        if let Ok(tile) = arg.cast_exact::<Tile>() {
            return Ok(Operand::Tile(mode, tile.get().clone()));
        }
        if arg.is_none() {
            return Ok(Operand::Absent);
        }
        let several = arg.cast::<Tiles>().map(|tiles| tiles.get().clone());
        if let Ok(tiles) = several.or_else(|_| arg.cast::<Array>().map(|array| array.get().all())) {
            let why = "takes one tile. Use `.map` for one task a tile, or `list(tiles)` for one task on them all";
            return if many { Ok(Operand::Tiles(mode, tiles)) } else { Err(self.wrong(index, why)) };
        }
        if arg.is_instance_of::<Grid>() {
            return Err(
                self.wrong(index, "is given a grid, which only a sweep or a visit takes, as a `Read` or an `Update`")
            );
        }
        let is_list = arg.is_instance_of::<PyList>() || arg.is_instance_of::<PyTuple>();
        let tiles = arg.extract::<Vec<Bound<Tile>>>().ok().filter(|_| is_list && matches!(self.body, Body::Python(_)));
        let tiles = tiles.ok_or_else(|| self.wrong(index, &format!("takes a tile, not a {}", arg.get_type())))?;
        Ok(Operand::List(mode, tiles.iter().map(|tile| tile.get().clone()).collect()))
    }

    #[inline]
    fn value(&self, index: usize, arg: &Bound<PyAny>, many: bool) -> PyResult<Operand> {
        if let Ok(values) = arg.cast_exact::<Each>() {
            let each = many.then(|| Operand::Each(values.get().clone()));
            return each.ok_or_else(|| self.wrong(index, "is given an `each`, which only `.map` and sweeps take"));
        }
        Value::of(arg).map(Operand::Value).map_err(|error| {
            let advice = "If it is a tile, annotate it as `Read`, `Update`, `Write` or `Fill`";
            self.wrong(index, &format!("must be a value that can be pickled ({error}). {advice}"))
        })
    }

    fn check_dtype(&self, index: usize, dtype: &Bound<PyArrayDescr>) -> PyResult<()> {
        let Body::Compiled(function) = &self.body else { return Ok(()) };
        let wrong = |wanted| Err(self.wrong(index, &format!("points to {wanted}, and the tile holds {dtype}")));
        function.mismatch(index, dtype).map_or(Ok(()), wrong)
    }

    #[cold]
    fn wrong(&self, index: usize, why: &str) -> PyErr {
        PyTypeError::new_err(format!("{}: the parameter `{}` {why}", self.name, self.parameters[index].name))
    }
}
