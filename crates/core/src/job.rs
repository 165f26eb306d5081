//! One run of a kernel: its buffers, its stamps and its audit.

use std::sync::Arc;

use smallvec::SmallVec;

use crate::{Buffer, Mode, TileId, stamp};

/// What a kernel is handed for one access.
#[derive(Debug)]
pub enum View<'a> {
    /// A tile that it reads.
    Input(&'a [u8]),
    /// A tile that it updates or writes.
    Output(&'a mut [u8]),
}

impl View<'_> {
    /// Its bytes, to read.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        match self {
            View::Input(bytes) => bytes,
            View::Output(bytes) => bytes,
        }
    }

    /// Its bytes, for another language. Only an output's may be written through the pointer.
    #[inline]
    pub fn pointer(&mut self) -> *mut [u8] {
        match self {
            View::Input(bytes) => std::ptr::from_ref(*bytes).cast_mut(),
            View::Output(bytes) => *bytes,
        }
    }

    /// The same view, for a shorter time.
    #[inline]
    pub fn reborrow(&mut self) -> View<'_> {
        match self {
            View::Input(bytes) => View::Input(bytes),
            View::Output(bytes) => View::Output(bytes),
        }
    }
}

/// Where the buffer for one access comes from.
#[derive(Clone, Debug)]
pub enum Operand {
    /// The version to read.
    Read(Arc<Buffer>),
    /// The old version of an output. It is changed in place if nothing else holds it, and otherwise copied first.
    Reuse(Mode, Arc<Buffer>),
    /// An output that needs a new buffer, and of whose old version only the stamp counts.
    Fresh {
        /// `Write` or `Fill`.
        mode: Mode,
        /// The tile's size.
        bytes: usize,
        /// The old version's stamp.
        stamp: u64,
    },
}

/// Who writes a job's outputs, which decides their stamps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Writer {
    /// The task with this number.
    Task(u64),
    /// The recipe for this tile's version 0.
    Recipe(TileId),
}

/// A job's new versions, in the order of its accesses.
pub type Outputs = SmallVec<[Arc<Buffer>; 4]>;

/// A kernel's buffers.
#[derive(Clone, Debug)]
pub struct Job {
    /// Who is writing.
    pub writer: Writer,
    /// One for each access.
    pub operands: SmallVec<[Operand; 6]>,
    /// A bit for each of the first 64 operands: whether it is an output that another node is known to read.
    pub for_others: u64,
}

impl Operand {
    fn stamp(&self) -> u64 {
        match self {
            Operand::Read(buffer) | Operand::Reuse(_, buffer) => buffer.stamp(),
            Operand::Fresh { stamp, .. } => *stamp,
        }
    }

    /// Moves an output to memory that other nodes can read in place, where its later versions stay.
    fn make_lendable(&mut self) {
        let (mode, bytes, old) = match &*self {
            Operand::Reuse(_, old) if old.is_lendable() && Arc::strong_count(old) == 1 => return,
            Operand::Reuse(mode, old) => (*mode, old.bytes().len(), mode.reads().then_some(old)),
            Operand::Fresh { mode, bytes, .. } => (*mode, *bytes, None),
            Operand::Read(_) => return,
        };
        if let Some(mut buffer) = Buffer::lendable(bytes, self.stamp()) {
            old.into_iter().for_each(|old| buffer.bytes_mut().copy_from_slice(old.bytes()));
            *self = Operand::Reuse(mode, Arc::new(buffer));
        }
    }

    fn view(&mut self) -> View<'_> {
        if let Operand::Fresh { mode, bytes, stamp } = *self {
            *self = Operand::Reuse(mode, Arc::new(Buffer::scratch(bytes, stamp)));
        }
        match self {
            Operand::Read(buffer) => View::Input(buffer.bytes()),
            Operand::Reuse(mode, buffer) => {
                if !mode.reads() && (Arc::strong_count(buffer) > 1 || buffer.is_borrowed()) {
                    *buffer = Arc::new(Buffer::scratch(buffer.bytes().len(), buffer.stamp()));
                }
                let bytes = Arc::make_mut(buffer).bytes_mut();
                if *mode == Mode::Write {
                    bytes.fill(0);
                }
                View::Output(bytes)
            }
            Operand::Fresh { .. } => unreachable!("it has just been given a buffer"),
        }
    }
}

impl Job {
    /// The job that makes a tile's version 0, starting from zeros.
    pub fn recipe(tile: TileId, bytes: usize) -> Self {
        let operands = [Operand::Fresh { mode: Mode::Write, bytes, stamp: 0 }].into_iter().collect();
        Self { writer: Writer::Recipe(tile), operands, for_others: 0 }
    }

    /// Runs no kernel, which leaves a recipe's output as zeros.
    pub fn zeros(self) -> Outputs {
        let Ok(zeros) = self.run(|_| Ok::<_, std::convert::Infallible>(()));
        zeros
    }

    /// The size of its outputs together.
    pub fn output_bytes(&self) -> usize {
        let size = |operand: &Operand| match operand {
            Operand::Read(_) => 0,
            Operand::Reuse(_, buffer) => buffer.bytes().len(),
            Operand::Fresh { bytes, .. } => *bytes,
        };
        self.operands.iter().map(size).sum()
    }

    /// Runs `kernel`, and stamps the outputs from the very buffers that it was handed.
    pub fn run<E>(mut self, kernel: impl FnOnce(&mut [View]) -> Result<(), E>) -> Result<Outputs, E> {
        self.make_lendable();
        let outcome = kernel(&mut self.operands.iter_mut().map(Operand::view).collect::<SmallVec<[View; 8]>>());
        if let Err(error) = outcome {
            // A Python traceback, or a view that the kernel has kept, may still point into these buffers. The run is
            // over, so they are never freed or reused.
            std::mem::forget(self.operands);
            return Err(error);
        }
        let (number, first) = match self.writer {
            Writer::Task(number) => (number, None),
            Writer::Recipe(tile) => (0, Some(stamp::first(tile))),
        };
        let before: SmallVec<[u64; 8]> = self.operands.iter().map(Operand::stamp).collect();
        let mut next_stamp = stamp::outputs(number, before);
        let mut outputs = Outputs::new();
        for operand in self.operands {
            if let Operand::Reuse(_, mut buffer) = operand {
                Arc::make_mut(&mut buffer).set_stamp(first.unwrap_or_else(&mut next_stamp));
                outputs.push(buffer);
            }
        }
        Ok(outputs)
    }

    /// Runs `kernel` twice on the same inputs. Returns `None` if the two runs differ in any byte.
    ///
    /// Outputs that the kernel promises to fill start with different bytes each time, so a gap shows too.
    /// `affordable` is asked after the first run, whose outputs stand unchecked if it says no.
    pub fn audit<E>(
        mut self,
        mut kernel: impl FnMut(&mut [View]) -> Result<(), E>,
        affordable: impl FnOnce() -> bool,
    ) -> Result<Option<Outputs>, E> {
        let mut trial = self.clone();
        trial.poison(0xA5);
        let first = trial.run(&mut kernel)?;
        if !affordable() {
            return Ok(Some(first));
        }
        self.poison(0x5A);
        let second = self.run(&mut kernel)?;
        Ok(first.iter().zip(&second).all(|(a, b)| a.bytes() == b.bytes()).then_some(second))
    }

    #[inline]
    fn make_lendable(&mut self) {
        while self.for_others != 0 {
            self.operands[self.for_others.trailing_zeros() as usize].make_lendable();
            self.for_others &= self.for_others - 1;
        }
    }

    fn poison(&mut self, byte: u8) {
        self.make_lendable();
        for operand in &mut self.operands {
            let fills = matches!(operand, Operand::Reuse(Mode::Fill, _) | Operand::Fresh { mode: Mode::Fill, .. });
            if fills && let View::Output(bytes) = operand.view() {
                bytes.fill(byte);
            }
        }
    }
}
