//! Passing on what all of a run's machines read, so that its holders hear from only a few of them.
//!
//! The machines form a tree. Each is given its *route*: the machines above it, nearest first. It asks the first of those
//! that answers, and asks the holders only if none does. A machine that is asked for a span gets it in the same way, once
//! for all who ask, and keeps it in memory for a while.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_chunks::Span;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::protocol::{IDLE_TIMEOUT, Request, Way};
use crate::spans::Miss;
use crate::{Blob, Spans, Store};

/// How many machines ask the holders, and how many ask each other machine.
const BRANCHES: usize = 8;
/// The spans that a machine keeps. The nodes of a run keep pace with each other, so they ask at about the same time.
const KEPT_BYTES: usize = 32 << 20;
/// How long a machine that has let an asker down is left out of its routes.
const PASSED_OVER_FOR: Duration = Duration::from_secs(60);

/// The route of the machine at `place` among a run's `machines`. All runs must put machines in the same order, so that no
/// two wait for each other.
pub fn route<T>(machines: &[T], place: usize) -> impl Iterator<Item = &T> {
    std::iter::successors(Some(place), |place| (place / BRANCHES).checked_sub(1)).skip(1).map(|above| &machines[above])
}

type Arrival = Arc<OnceCell<Result<Vec<u8>, String>>>;

/// One machine's part in the trees of all its runs. See [`Store::relay`].
pub struct Relay {
    store: Store,
    spans: Spans,
    kept: Mutex<Kept>,
    /// With the time since when.
    passed_over: Mutex<HashMap<SocketAddr, Instant>>,
}

/// The spans that have arrived, or are on their way.
#[derive(Default)]
struct Kept {
    arrivals: HashMap<Span, Arrival>,
    /// The oldest first.
    order: VecDeque<Span>,
    bytes: usize,
}

impl Kept {
    fn arrival(&mut self, span: &Span) -> Arrival {
        if !self.arrivals.contains_key(span) {
            self.order.push_back(span.clone());
            self.bytes += span.bytes();
            while let Some(oldest) = self.order.pop_front_if(|oldest| self.bytes - oldest.bytes() >= KEPT_BYTES) {
                self.arrivals.remove(&oldest);
                self.bytes -= oldest.bytes();
            }
        }
        self.arrivals.entry(span.clone()).or_default().clone()
    }
}

impl Relay {
    pub(crate) fn new(store: Store, spans: Spans) -> Self {
        Self { store, spans, kept: Mutex::default(), passed_over: Mutex::default() }
    }

    /// Gets a span that few machines read: from this machine's own copy, or else straight from one of `holders`.
    pub async fn get_own(&self, span: &Span, holders: &[SocketAddr], patience: Duration) -> io::Result<Vec<u8>> {
        match self.read_here(span).await {
            Some(bytes) => Ok(bytes),
            None => self.spans.get(span, holders, patience).await,
        }
    }

    /// Gets a span that all machines read.
    pub async fn get_common(&self, span: &Span, way: &Way) -> io::Result<Vec<u8>> {
        if let Some(bytes) = self.read_here(span).await {
            return Ok(bytes);
        }
        let arrive = async || {
            let checked = |bytes: Vec<u8>| span.is(&bytes).then_some(bytes).ok_or_else(crate::stream::mismatch);
            self.ask(span, way).await.and_then(checked).map_err(|error| {
                self.kept.lock().arrivals.remove(span);
                error.to_string()
            })
        };
        let arrival = self.kept.lock().arrival(span);
        arrival.get_or_init(arrive).await.clone().map_err(io::Error::other)
    }

    async fn read_here(&self, span: &Span) -> Option<Vec<u8>> {
        if self.store.has(span.stored().into()) { self.store.read_span(span.clone()).await.ok() } else { None }
    }

    async fn ask(&self, span: &Span, way: &Way) -> io::Result<Vec<u8>> {
        for (place, &machine) in way.route.iter().enumerate().filter(|(_, machine)| self.may_ask(machine)) {
            let request =
                Request::PassOnSpan(span.clone(), Way { route: way.route[place + 1..].into(), ..way.clone() });
            let asked = Instant::now();
            match self.spans.get_from(machine, request, span, way.patience).await {
                Ok(bytes) => return Ok(bytes),
                // The holders may be in reach from here, though they are not from there.
                Err(Miss::Refusal(_)) => {
                    if asked.elapsed() >= way.patience.min(IDLE_TIMEOUT) {
                        self.pass_over(machine);
                    }
                    break;
                }
                Err(Miss::Silence(_)) => self.pass_over(machine),
            }
        }
        self.spans.get(span, &way.holders, way.patience).await
    }

    /// Tries to [fetch](Store::fetch) a blob from a machine on `route`, which fetches it at about the same time.
    /// Says whether it is here now. One that is silent for `patience`, or has not begun to get the blob by then, is given up.
    pub async fn fetch(&self, blob: Blob, route: &[SocketAddr], patience: Duration) -> bool {
        for &machine in route.iter().filter(|machine| self.may_ask(machine)) {
            match self.store.fetch_from(blob, &[machine], Some(patience)).await {
                Ok(()) => return true,
                Err(_) => self.pass_over(machine),
            }
        }
        false
    }

    fn may_ask(&self, machine: &SocketAddr) -> bool {
        self.passed_over.lock().get(machine).is_none_or(|since| since.elapsed() >= PASSED_OVER_FOR)
    }

    fn pass_over(&self, machine: SocketAddr) {
        self.passed_over.lock().insert(machine, Instant::now());
    }
}
