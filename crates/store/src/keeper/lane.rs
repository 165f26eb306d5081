//! Threads that start when they are first needed.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::OnceLock;
use std::sync::mpsc::{Sender, channel};
use std::thread;

type Work = Box<dyn FnOnce() + Send>;

/// A panic ends the node, which is then restarted. With only the thread gone, its saves would hang.
pub(super) fn spawn(name: &str, work: impl FnOnce() + Send + 'static) {
    let work = || catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| std::process::abort());
    thread::Builder::new().name(name.to_owned()).spawn(work).expect("the machine should have room for another thread");
}

/// A thread that does what it is given, in order.
pub(super) struct Lane {
    name: &'static str,
    queue: OnceLock<Sender<Work>>,
}

impl Lane {
    pub fn new(name: &'static str) -> Self {
        Self { name, queue: OnceLock::new() }
    }

    pub fn push(&self, work: impl FnOnce() + Send + 'static) {
        let queue = self.queue.get_or_init(|| {
            let (queue, queued) = channel::<Work>();
            spawn(self.name, move || queued.into_iter().for_each(|work| work()));
            queue
        });
        queue.send(Box::new(work)).expect("the thread lasts as long as its queue");
    }
}
