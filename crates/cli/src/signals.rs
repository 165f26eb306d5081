//! The async runtime of the commands that start processes, and the signals that ask them to stop.

use std::future::poll_fn;
use std::task::Poll;

use tokio::signal::unix::{Signal, SignalKind, signal};

/// Relaying messages takes few threads, and the nodes need the cores.
const THREADS: usize = 4;

/// A new runtime.
pub fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()
}

/// Runs `work`, and returns without waiting for the blocking work that it has abandoned.
pub fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = runtime()?;
    let result = runtime.block_on(work);
    runtime.shutdown_background();
    result
}

/// While this exists, SIGINT and SIGTERM no longer end the process.
pub struct Stop([(Signal, &'static str); 2]);

impl Stop {
    /// Starts to listen. Must be called within [`block_on`].
    pub fn new() -> std::io::Result<Self> {
        Ok(Self([(signal(SignalKind::interrupt())?, "SIGINT"), (signal(SignalKind::terminate())?, "SIGTERM")]))
    }

    /// Waits for a signal, and gives its name.
    pub async fn heard(&mut self) -> &'static str {
        poll_fn(|context| {
            let mut heard =
                self.0.iter_mut().filter_map(|(signal, name)| signal.poll_recv(context).is_ready().then_some(*name));
            heard.next().map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }
}
