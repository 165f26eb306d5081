//! The threads of one process, as helpers of the flows that its kernels run.
//!
//! A thread that runs such a flow works on that. One that has nothing to do takes tasks of the flow that comes first in
//! the outer list. So does every thread, between its own tasks, if an earlier flow is urgent.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_core::Position;
use ledgerline_node_io::SpareWork;
use parking_lot::RwLock;

use super::board::Board;

pub(crate) struct Crew {
    /// By position.
    open: RwLock<Vec<Open>>,
    /// Wakes an idle thread.
    call: Box<dyn Fn() + Send + Sync>,
    /// The share of the kernels' time that the audit takes.
    pub(super) audit: f64,
    stop: Arc<AtomicBool>,
}

/// A flow that a kernel is running.
struct Open {
    position: Position,
    is_urgent: bool,
    board: Arc<Board>,
}

/// A board's place in the crew's care, which ends when this is dropped.
pub(super) struct Place(Arc<Board>);

impl Crew {
    /// Setting `stop` fails all its flows at their next tasks.
    pub fn new(audit: f64, stop: Arc<AtomicBool>, call: impl Fn() + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self { open: RwLock::default(), call: Box::new(call), audit, stop })
    }

    pub fn without_helpers(audit: f64) -> Arc<Self> {
        Self::new(audit, Arc::default(), || ())
    }

    pub(super) fn call(&self) {
        (self.call)();
    }

    pub(super) fn is_stopped(&self) -> bool {
        self.stop.load(Relaxed)
    }

    /// Takes in the board of the kernel at a position.
    pub(super) fn enter(&self, board: &Arc<Board>, position: Position, is_urgent: bool) -> Place {
        let mut open = self.open.write();
        let at = open.partition_point(|it| it.position < position);
        open.insert(at, Open { position, is_urgent, board: board.clone() });
        Place(board.clone())
    }

    /// Whether an urgent flow before this one has work ready.
    pub(super) fn has_urgent_before(&self, own: &Board) -> bool {
        let open = self.open.read();
        open.iter().take_while(|it| !std::ptr::eq(&*it.board, own)).any(|it| it.is_urgent && it.board.has_ready())
    }
}

impl SpareWork for Crew {
    fn any(&self) -> bool {
        self.open.read().iter().any(|it| it.board.has_ready())
    }

    fn do_some(&self) {
        let first = {
            let open = self.open.read();
            open.iter().filter(|it| it.board.has_ready()).min_by_key(|it| !it.is_urgent).map(|it| it.board.clone())
        };
        first.inspect(|board| _ = board.try_one());
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.0.crew.open.write().retain(|it| !Arc::ptr_eq(&it.board, &self.0));
    }
}
