//! Keeping a run's lay-out apart from the tidying after it. Both block, so dropping a future stops neither.

use std::sync::Arc;

use parking_lot::Mutex;

/// One opening of a run. It holds whether the run has been closed.
#[derive(Clone, Default)]
pub struct Turns(Arc<Mutex<bool>>);

impl Turns {
    /// Does `work`, unless the run has been closed.
    pub fn while_open<T>(&self, work: impl FnOnce() -> T) -> Option<T> {
        let closed = self.0.lock();
        (!*closed).then(work)
    }

    /// Waits for the work that is under way, and lets no more begin. It blocks.
    pub fn close(&self) {
        *self.0.lock() = true;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_lay_out_overlaps_or_follows_the_close() {
        let turns = Turns::default();
        assert_eq!(turns.while_open(|| turns.0.is_locked()), Some(true));
        turns.close();
        assert_eq!(turns.while_open(|| ()), None);
    }
}
