//! Seeing whether any process has opened a file, or written to it, even once the file is gone.

use std::collections::HashMap;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, Reader, WatchFlags};

/// A queue has one watch for a file, so each kind of use has its own.
static OPENS: Watches = Watches { kind: WatchFlags::OPEN, queue: Mutex::new(None) };
static WRITES: Watches = Watches { kind: WatchFlags::MODIFY, queue: Mutex::new(None) };

/// What has been done to one file since this was made. A file that the system won't watch counts as only read.
#[derive(Debug)]
pub(crate) struct Uses {
    opens: Option<i32>,
    writes: Option<i32>,
}

impl Uses {
    /// No other may watch the same file.
    pub fn watch(file: &Path) -> Self {
        Self { opens: OPENS.add(file), writes: WRITES.add(file) }
    }

    pub fn was_opened(&self) -> bool {
        self.opens.is_none_or(|watch| OPENS.has_seen(watch))
    }

    pub fn was_written(&self) -> bool {
        self.writes.is_some_and(|watch| WRITES.has_seen(watch))
    }
}

impl Drop for Uses {
    fn drop(&mut self) {
        self.opens.iter().for_each(|&watch| OPENS.remove(watch));
        self.writes.iter().for_each(|&watch| WRITES.remove(watch));
    }
}

/// Each watch ends at its first event, so the queue stays short.
struct Watches {
    kind: WatchFlags,
    queue: Mutex<Option<Queue>>,
}

struct Queue {
    events: OwnedFd,
    seen: HashMap<i32, bool>,
}

impl Watches {
    /// With all events so far taken in.
    fn lock(&self) -> MutexGuard<'_, Option<Queue>> {
        let mut queue = self.queue.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(Queue { events, seen }) = &mut *queue {
            let mut buffer = [MaybeUninit::uninit(); 1024];
            let mut reader = Reader::new(&*events, &mut buffer);
            while let Ok(event) = reader.next() {
                if event.events().intersects(ReadFlags::OPEN | ReadFlags::MODIFY) {
                    seen.entry(event.wd()).and_modify(|seen| *seen = true);
                }
            }
        }
        queue
    }

    fn add(&self, file: &Path) -> Option<i32> {
        let mut queue = self.lock();
        if queue.is_none() {
            let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok()?;
            *queue = Some(Queue { events, seen: HashMap::new() });
        }
        let Queue { events, seen } = queue.as_mut()?;
        let watch = inotify::add_watch(events, file, self.kind | WatchFlags::ONESHOT).ok()?;
        seen.insert(watch, false);
        Some(watch)
    }

    fn has_seen(&self, watch: i32) -> bool {
        self.lock().as_ref().is_some_and(|queue| queue.seen[&watch])
    }

    fn remove(&self, watch: i32) {
        if let Some(Queue { events, seen }) = &mut *self.lock() {
            seen.remove(&watch);
            let _ = inotify::remove_watch(events, watch);
        }
    }
}
