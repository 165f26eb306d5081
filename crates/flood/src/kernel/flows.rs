//! The velocities and fluxes that one step hands to the next. They live only while a task runs.

use std::cell::Cell;
use std::ops::Range;

use super::vector::Line;

/// The flow through one face of each cell in a row: the east faces, positive eastward, or the south faces, positive
/// southward.
#[derive(Clone)]
pub struct Faces {
    /// In metres a second. It is exactly 0 where the face is shut.
    pub velocity: Line,
    /// The depth of water that the next step moves from one cell to the other.
    pub flux: Line,
}

/// The flows of one row, which are zero outside `span`.
#[derive(Clone)]
pub struct Flows {
    /// Through its east faces and through its south faces, like the water tile's layers.
    pub faces: [Faces; 2],
    span: Range<usize>,
    len: usize,
}

impl Flows {
    /// Makes ready to write the columns of `span`.
    #[inline(always)]
    pub fn reuse(&mut self, span: &Range<usize>) {
        let stale = std::mem::replace(&mut self.span, span.clone());
        for cols in [stale.start..stale.end.min(span.start), stale.start.max(span.end)..stale.end] {
            for faces in self.faces.iter_mut().filter(|_| !cols.is_empty()) {
                faces.velocity.part_mut(&cols).fill(0.0);
                faces.flux.part_mut(&cols).fill(0.0);
            }
        }
    }
}

/// The rows in use by all of a task's stages. Stage 0 is the tile's state, and each later stage is a step.
///
/// A stage writes a row over the one two rows up that it has just finished reading, which is still in the cache.
#[derive(Default)]
pub struct Ring(Vec<Flows>);

thread_local! {
    /// A task writes every row before it reads it, so an earlier task's ring serves as well as a new one.
    static SPARE: Cell<Ring> = Cell::default();
}

impl Ring {
    /// A ring of rows of `len` cells, for stages that lie within `rows` rows of each other.
    pub fn new(len: usize, stages: usize, rows: usize) -> Self {
        let count = rows + 2 * stages + 2;
        let Ring(spare) = SPARE.take();
        if spare.len() >= count && spare[0].len >= len {
            return Self(spare);
        }
        let faces = Faces { velocity: Line::new(len, 0.0), flux: Line::new(len, 0.0) };
        Self(vec![Flows { faces: [faces.clone(), faces], span: 0..0, len }; count])
    }

    /// Leaves its memory to this thread's next task.
    pub fn spare(self) {
        SPARE.set(self);
    }

    #[inline(always)]
    fn slot(&self, stage: usize, row: usize) -> usize {
        ((row + self.0.len() - 2 * stage) as u32 % self.0.len() as u32) as usize
    }

    /// A stage's row.
    #[inline(always)]
    pub fn row(&self, stage: usize, row: usize) -> &Flows {
        &self.0[self.slot(stage, row)]
    }

    /// A stage's row, to write.
    #[inline(always)]
    pub fn row_mut(&mut self, stage: usize, row: usize) -> &mut Flows {
        let slot = self.slot(stage, row);
        &mut self.0[slot]
    }

    /// A stage's row to write, and the three rows around it of the stage before.
    #[inline(always)]
    pub fn step(&mut self, stage: usize, row: usize) -> (&mut Flows, [&Flows; 3]) {
        let (first, len) = (self.slot(stage, row), self.0.len());
        let slots = [0, 1, 2, 3].map(|later| if first + later < len { first + later } else { first + later - len });
        let [new, above, here, below] = self.0.get_disjoint_mut(slots).expect("a ring has four rows or more");
        (new, [above, here, below])
    }
}
