//! This node's share of `trace.json`: its tasks and the versions that it receives, as Chrome trace events.

mod last;
mod totals;

use std::collections::BTreeSet;
use std::fmt::Write;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use ledgerline_core::{Name, NodeId};
use parking_lot::Mutex;
use serde_json::Value;

use self::last::Last;
use self::totals::Totals;

/// A run records about this many events, shared equally among its nodes. Perfetto struggles with more.
const EVENTS_A_RUN: usize = 2_000_000;

/// The row of a node's arrivals. Workers have the rows after it.
const ARRIVALS: u32 = 0;

#[derive(Clone, Copy)]
enum What {
    Task { kernel: &'static str, number: u64, worker: u32, took: Duration },
    Arrival { name: Name, from: NodeId, bytes: usize },
}

/// Stands for the program's own thread, in place of a worker's number.
pub const PROGRAM: u32 = 9_999;

pub struct Trace {
    /// Each with the time at which it ended.
    events: Mutex<(Vec<(Instant, What)>, Totals)>,
    limit: usize,
    pub last: Last,
}

impl Trace {
    pub fn new(nodes: NodeId) -> Self {
        Self { events: Mutex::default(), limit: EVENTS_A_RUN / usize::from(nodes), last: Last::new(nodes) }
    }

    /// A kernel has just ended. `number` is 0 for a tile's first value, and for a piece of another worker's task.
    pub fn task(&self, kernel: &'static str, number: u64, worker: u32, took: Duration) {
        self.record(What::Task { kernel, number, worker, took });
    }

    pub fn arrival(&self, name: Name, from: NodeId, bytes: usize) {
        self.record(What::Arrival { name, from, bytes });
    }

    fn record(&self, what: What) {
        let (events, totals) = &mut *self.events.lock();
        let now = Instant::now();
        match what {
            What::Task { kernel, took, .. } => totals.task(kernel, now - took, now),
            What::Arrival { name, .. } => totals.arrival(name.tile, now),
        }
        self.last.push(now, what);
        if events.len() < self.limit {
            events.push((now, what));
        }
    }

    /// The events as items of a JSON array, each after a comma. Times are the machine's wall clock.
    pub fn to_json(&self, node: NodeId) -> String {
        let (events, totals) = &mut *self.events.lock();
        let title = if events.len() == self.limit { "only the first events of node" } else { "node" };
        to_json(node, title, events, Some(totals))
    }
}

fn to_json(node: NodeId, title: &str, events: &[(Instant, What)], totals: Option<&mut Totals>) -> String {
    let (now, clock) = (Instant::now(), SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default());
    let micros = |time: Duration| format!("{}.{:03}", time.as_micros(), time.subsec_nanos() % 1000);
    let mut json = String::new();
    let mut add =
        |row: u32, fields: String| _ = write!(json, ",\n{{\"pid\":{node},\"tid\":{},{fields}}}", 10_000 + row);
    let label = |kind: &str, text: &str| format!(r#""ph":"M","name":"{kind}_name","args":{{"name":"{text}"}}"#);
    // Perfetto shows a process's number after its name.
    add(ARRIVALS, label("process", title));
    add(ARRIVALS, label("thread", "arrivals"));
    if let Some(totals) = totals {
        let totals = totals.finish(|moment| clock.saturating_sub(now - moment));
        add(ARRIVALS, format!(r#""ph":"i","name":"totals","ts":{},"args":{totals}"#, micros(clock)));
    }
    // A task's number is its outputs' version, so it also binds the arrow from the task to their arrivals. First
    // values have no number of their own, and Perfetto reports a binding without an arrow as lost data.
    let arrow = |end: &str, number: u64| match number {
        0 => String::new(),
        _ => format!(r#","bind_id":{number},"flow_{end}":true"#),
    };
    let mut named = BTreeSet::new();
    for (ended, what) in events.iter() {
        let ended = clock.saturating_sub(now - *ended);
        match *what {
            What::Task { kernel, number, worker, took } => {
                if named.insert(worker) {
                    let name = if worker == PROGRAM { "program".into() } else { format!("worker {worker}") };
                    add(1 + worker, label("thread", &name));
                }
                let (kernel, began, took) = (Value::from(kernel), micros(ended.saturating_sub(took)), micros(took));
                let fields = format!(r#""name":{kernel},"ts":{began},"dur":{took},"args":{{"task":{number}}}"#);
                add(1 + worker, format!(r#""ph":"X",{fields}{}"#, arrow("out", number)));
            }
            What::Arrival { name: Name { tile, version }, from, bytes } => {
                let args = format!(r#"{{"tile":{tile},"version":{version},"from":{from},"bytes":{bytes}}}"#);
                let fields = format!(r#""name":"arrival","ts":{},"dur":0.001,"args":{args}"#, micros(ended));
                add(ARRIVALS, format!(r#""ph":"X",{fields}{}"#, arrow("in", version)));
            }
        }
    }
    json
}
