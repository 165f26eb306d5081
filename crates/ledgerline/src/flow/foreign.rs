//! Calls of kernels and recipes in other languages.

use foldhash::HashSet;
use ledgerline_core::job::Job;

use crate::kernel::{FloatingPoint, Foreign, Kernel, Runner};
use crate::raw::{Shape, fold_bytes};
use crate::{Flow, Result};

/// Every node makes one tile with each recipe, if the tile is no larger than this.
const COMPARED_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct Calls {
    /// The code of the call that is being made.
    pub current: Option<Foreign>,
    /// The program's floating-point settings, while the library computes with its own.
    pub floats: Option<FloatingPoint>,
    /// The recipes whose results the nodes have compared.
    compared: HashSet<usize>,
}

impl Calls {
    /// What makes a kernel one of the present call.
    #[inline]
    pub fn marker(&self) -> impl Fn(Kernel) -> Kernel + Copy + use<> {
        let (code, floats) = (self.current, self.floats);
        move |kernel| match code {
            Some(code) => kernel.of(code, floats.unwrap_or_else(FloatingPoint::current)),
            None => kernel,
        }
    }
}

impl Flow {
    /// Makes one call of a kernel or a recipe in another language: `add` adds its tasks, or declares its tiles.
    ///
    /// Such code can read the program's variables. So unless it is pure, this node's share of the call runs on this
    /// thread before the call returns, in the order in which the inputs arrive.
    #[inline]
    pub fn call_foreign<V>(&mut self, code: Foreign, add: impl FnOnce(&mut Self) -> Result<V>) -> Result<V> {
        ledgerline_node_io::printing::note_foreign_program();
        self.calls.current = Some(code);
        if !code.pure {
            self.backend.begin_call();
        }
        let added = add(self);
        self.calls.current = None;
        // After an error the other nodes may never send the inputs.
        let added = added.and_then(|added| self.check().map(|()| added))?;
        self.backend.end_call();
        Ok(added)
    }

    /// Returns once this node has finished its tasks so far. The program may then change what pure kernels read.
    pub fn await_tasks(&mut self) {
        self.backend.await_tasks();
    }

    /// Has the nodes compare the digest of data that each has loaded for itself.
    pub fn note_data(&mut self, digest: u64) {
        self.walk.note_data(digest);
    }

    /// Whether the tile about to be declared is the first of a recipe that may read the program's variables.
    /// A lone node has nobody to compare with, but its saves must have the hash that any number of nodes would.
    pub(crate) fn is_to_compare(&mut self, shape: Shape) -> bool {
        let code = self.calls.current.filter(|code| !code.pure && self.backend.is_node());
        code.is_some_and(|code| shape.bytes <= COMPARED_BYTES && self.calls.compared.insert(code.id))
    }

    /// Runs a recipe, as every node does. If the variables that it reads differ between them, so do their walks.
    pub(crate) fn compare(&mut self, recipe: &Kernel, shape: Shape) -> Result<()> {
        let job = Job::recipe(self.walk.tiles(), shape.bytes);
        let (outputs, _) = Runner::new(0.0).run(recipe, job, false)?;
        self.walk.note_first_value(fold_bytes(0, &outputs[0].digest().0));
        Ok(())
    }
}
