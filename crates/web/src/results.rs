//! Reading a run's files from the machines that hold its parts, without fetching the rest.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use axum::http::StatusCode;
use futures_util::{Stream, StreamExt, stream};
use ledgerline_api::holders::{Failed, Holders};
use ledgerline_api::{Reply, Request, RunId};
use ledgerline_blobs::Blob;
use ledgerline_results::Contents;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

use crate::source::{Answer, Source, unexpected};

/// For how many runs the tables of pieces are kept.
const RUNS_KEPT: usize = 8;
const TABLES_AT_ONCE: usize = 32;
/// A long range is read in batches of about this many bytes, and of so few pieces that one request can name them.
const BATCH_BYTES: u64 = 8 << 20;
const BATCH_PIECES: usize = 128;
const BATCHES_AT_ONCE: usize = 4;

/// What is remembered from one request to the next.
#[derive(Default)]
pub struct Recent {
    /// The run that was read last comes first.
    runs: Mutex<VecDeque<(RunId, Arc<tokio::sync::Mutex<Tables>>)>>,
    failed: Failed,
}

#[derive(Default)]
struct Tables {
    parts: HashSet<Blob>,
    contents: Contents<Blob>,
}

impl Recent {
    fn tables(&self, id: RunId) -> Arc<tokio::sync::Mutex<Tables>> {
        let mut runs = self.runs.lock();
        let known = runs.iter().position(|(run, _)| *run == id).and_then(|at| runs.remove(at));
        runs.push_front(known.unwrap_or((id, Arc::default())));
        runs.truncate(RUNS_KEPT);
        runs[0].1.clone()
    }
}

/// The files that a run has now: all if it is complete, and otherwise those that it has exported early.
pub struct Results {
    holders: Arc<Holders>,
    tables: OwnedMutexGuard<Tables>,
    is_complete: bool,
}

impl Results {
    pub async fn of(source: &Source, id: RunId) -> Answer<Self> {
        let Reply::Run(run) = source.ask(Request::Run(id)).await? else { return unexpected() };
        let (is_complete, mut parts) = (run.state() == "complete", BTreeMap::new());
        if is_complete {
            let Reply::Results(_, held) = source.ask(Request::Results(id)).await? else { return unexpected() };
            parts.extend(held);
        }
        if run.early_parts > 0 {
            let Reply::EarlyParts(held) = source.ask(Request::EarlyParts(id)).await? else { return unexpected() };
            parts.extend(held.into_iter().filter(|(_, holders)| is_complete || !holders.is_empty()));
        }
        let holders = Holders { dialer: source.dialer.clone(), parts, failed: source.recent.failed.clone() };
        let mut tables = source.recent.tables(id).lock_owned().await;
        if tables.parts.iter().any(|part| !holders.parts.contains_key(part)) {
            *tables = Tables::default();
        }
        complete(&holders, &mut tables).await.map_err(|error| {
            (StatusCode::SERVICE_UNAVAILABLE, format!("can't read the results of run {id} for now: {error}"))
        })?;
        Ok(Self { holders: holders.into(), tables, is_complete })
    }

    pub fn files(&self) -> impl Iterator<Item = (&str, u64)> {
        self.tables.contents.files(self.is_complete)
    }

    pub fn size(&self, name: &str) -> Option<u64> {
        self.tables.contents.size(name, self.is_complete)
    }

    /// These bytes of a file, in order. None is given before it has passed its checksum.
    pub fn read(&self, name: &str, bytes: Range<u64>) -> io::Result<impl Stream<Item = io::Result<Vec<u8>>> + use<>> {
        let mut pieces = self.tables.contents.pieces(name, bytes.clone())?.into_iter().peekable();
        let (holders, mut from) = (Arc::clone(&self.holders), bytes.start);
        let batches = std::iter::from_fn(move || {
            let limit = bytes.end.min(from.saturating_add(BATCH_BYTES));
            let batch = std::iter::from_fn(|| pieces.next_if(|piece| piece.in_file().start < limit));
            let batch = Vec::from_iter(batch.take(BATCH_PIECES));
            let to = batch.last().map_or(limit, |last| last.in_file().end.min(bytes.end));
            let (holders, range) = (holders.clone(), std::mem::replace(&mut from, to)..to);
            (!range.is_empty()).then_some(async move { holders.read(batch, range).await })
        });
        Ok(stream::iter(batches).buffered(BATCHES_AT_ONCE))
    }
}

/// Adds the tables that are missing.
async fn complete(holders: &Holders, tables: &mut Tables) -> io::Result<()> {
    let missing = holders.parts.keys().copied().filter(|part| !tables.parts.contains(part));
    let gets = Vec::from_iter(missing.map(|part| async move { (part, holders.table(part).await) }));
    let mut gets = stream::iter(gets).buffer_unordered(TABLES_AT_ONCE);
    while let Some((part, table)) = gets.next().await {
        tables.contents.add(part, &table?)?;
        tables.parts.insert(part);
    }
    Ok(())
}
