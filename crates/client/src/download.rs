//! Streams a run's parts from the machines that hold them into the output folder's files.

use std::collections::{HashMap, HashSet};
use std::io::{self, Read};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, stream};
use ledgerline_api::client::Client;
use ledgerline_api::{Reply, Request, RunId, RunView};
use ledgerline_blobs::{Blob, Disk};
use ledgerline_results::{Folder, Intake, Only, Part, Report};
use ledgerline_wire::link::Dialer;

use crate::connect::{call, unexpected};

/// One stream is often slower than the client's link, and neighbouring parts are on different machines.
pub(super) const DOWNLOADS_AT_ONCE: usize = 16;
pub(super) const RETRY: Duration = Duration::from_millis(500);
/// How long a machine may send nothing before another copy is tried. It doubles whenever all copies of a part fail.
pub(super) const FIRST_SILENCE: Duration = Duration::from_secs(2);
pub(super) const LONGEST_SILENCE: Duration = Duration::from_secs(20);

/// An output folder, and what has arrived in its staging folder.
pub(super) struct Download {
    pub folder: Folder,
    /// The files to get, unless all are wanted.
    pub only: Option<Only>,
    /// The release that has computed the results, once they are published.
    pub release: Option<String>,
    intake: Arc<Intake>,
    /// Each node's part, and what it holds once it has arrived.
    parts: Vec<(Blob, Option<Part>)>,
    early_parts: HashSet<Blob>,
    last_arrival: Instant,
    silence: Duration,
}

impl Download {
    pub fn new(folder: Folder) -> Self {
        Self {
            intake: folder.intake().into(),
            folder,
            only: None,
            release: None,
            parts: Vec::new(),
            early_parts: HashSet::new(),
            last_arrival: Instant::now(),
            silence: FIRST_SILENCE,
        }
    }

    /// Gets what it can of a run that has not ended. [`Download::finish`] gets the rest, and reports the errors: a part
    /// that is damaged now will have been made again by then.
    pub async fn begin(&mut self, client: &mut Client, run: &RunView) {
        if run.early_parts > self.early_parts.len() {
            let _ = self.get_early(client, run.id).await;
        }
        if run.is_delivered
            && let Ok(Reply::Results(_, held)) = client.call(&Request::Results(run.id)).await
        {
            let _ = self.get_missing(client, &held).await;
        }
    }

    /// Gets a complete run's parts and publishes them. After a failure it asks afresh who holds them, until none has
    /// arrived for `patience`. If a part turns out to be lost, it returns the run as it then is.
    pub async fn finish(
        &mut self,
        client: &mut Client,
        id: RunId,
        report: &mut Report,
        patience: Duration,
    ) -> Result<Option<RunView>> {
        self.last_arrival = Instant::now();
        loop {
            let (run, held) = match call(client, &Request::Results(id)).await? {
                Reply::Results(run, held) => (run, held),
                Reply::Run(run) if run.results_lost => return Ok(Some(*run)),
                other => return Err(unexpected(&other)),
            };
            let (what, trouble) = match self.get_missing(client, &held).await? {
                Some(trouble) => (format!("results from nodes {:?}", self.missing()), Some(trouble)),
                None if run.early_parts > 0 => ("early exports".into(), self.get_missing_early(client, id).await?),
                None => break,
            };
            let Some(trouble) = trouble else { break };
            if self.last_arrival.elapsed() > patience {
                bail!(
                    "no good copy of run {id}'s {what} is in reach: {trouble}. \
                     Fetch it again when the machines are back, or submit it again"
                );
            }
            tokio::time::sleep(RETRY).await;
        }
        let parts = Vec::from_iter(self.parts.drain(..).filter_map(|(_, part)| part));
        if let Some(only) = &self.only {
            only.check_against(&self.intake.files(parts.iter())).map_err(crate::exit::bad_input)?;
        }
        // The program's own fields, such as its notes, come with the parts.
        let written = tokio::task::block_in_place(|| self.folder.complete(&self.intake, parts, report))?;
        (report.extra, report.error, self.release) = (written.extra, written.error, Some(written.provenance.release));
        Ok(None)
    }

    /// Like [`Download::get_missing`], for the early parts.
    async fn get_missing_early(&mut self, client: &mut Client, id: RunId) -> Result<Option<io::Error>> {
        let before = self.early_parts.len();
        let trouble = self.get_early(client, id).await?;
        if self.early_parts.len() > before {
            self.last_arrival = Instant::now();
        }
        if trouble.is_some() {
            self.silence = LONGEST_SILENCE.min(2 * self.silence);
        }
        Ok(trouble)
    }

    async fn get_early(&mut self, client: &mut Client, id: RunId) -> Result<Option<io::Error>> {
        super::early::get_missing(client, id, self.only.as_ref(), &self.intake, &mut self.early_parts, self.silence)
            .await
    }

    fn missing(&self) -> Vec<usize> {
        (0..self.parts.len()).filter(|&node| self.parts[node].1.is_none()).collect()
    }

    /// Tries once for each part that has not arrived. If some still have not, it returns the last reason.
    async fn get_missing(&mut self, client: &Client, held: &[(Blob, Vec<SocketAddr>)]) -> Result<Option<io::Error>> {
        if !self.parts.iter().map(|(blob, _)| blob).eq(held.iter().map(|(blob, _)| blob)) {
            // A part that was made again after a loss may have other pieces, such as a shorter timeline.
            if !std::mem::take(&mut self.parts).is_empty() {
                self.early_parts.clear();
                self.intake = self.folder.intake().into();
                self.folder.clear_staging()?;
            }
            let (bytes, free) =
                (held.iter().map(|(blob, _)| blob.bytes).sum::<u64>(), Disk::of(self.folder.staging())?.free);
            let may_fit = bytes <= free || self.only.is_some();
            let why = format!("can't write the results: no room for {bytes} bytes: {free} are free");
            ensure!(may_fit, io::Error::new(io::ErrorKind::StorageFull, why));
            self.parts = held.iter().map(|(blob, _)| (*blob, None)).collect();
        }
        let (silence, only, held) = (self.silence, self.only.as_ref(), &spread(held));
        let get = |node: usize| {
            let (intake, name) = (self.intake.clone(), PathBuf::from(format!("node {node}'s part of the results")));
            let take_in = move |bytes: &mut dyn Read| intake.read(&name, bytes);
            async move { (node, read_part(client.dialer(), &held[node], only, silence, take_in).await) }
        };
        let (mut gets, mut trouble) = (stream::iter(self.missing()).map(get).buffer_unordered(DOWNLOADS_AT_ONCE), None);
        while let Some((node, result)) = gets.next().await {
            match result {
                Ok(part) => {
                    self.parts[node].1 = Some(part.context("can't write the results")?);
                    self.last_arrival = Instant::now();
                }
                Err(error) => (trouble, self.silence) = (Some(error), LONGEST_SILENCE.min(2 * silence)),
            }
        }
        Ok(trouble)
    }
}

/// Hands `consume` a part from one of its holders, with the bytes of `only` some files, or of all.
pub(super) async fn read_part<T: Send + 'static>(
    dialer: &Dialer,
    (part, holders): &(Blob, Vec<SocketAddr>),
    only: Option<&Only>,
    silence: Duration,
    consume: impl FnOnce(&mut dyn Read) -> T + Clone + Send + 'static,
) -> io::Result<T> {
    match only {
        Some(only) => ledgerline_blobs::read_excerpt(dialer, holders, (*part, &only.query()), silence, consume).await,
        None => ledgerline_blobs::read(dialer, holders, *part, silence, consume).await,
    }
}

/// Puts first, for each part, the holder that has least to send so far. One machine's link is slower than the client's.
fn spread(held: &[(Blob, Vec<SocketAddr>)]) -> Vec<(Blob, Vec<SocketAddr>)> {
    // The bytes that each machine is to send, and how many of the remaining parts it holds.
    let mut loads = HashMap::<SocketAddr, (u64, usize)>::new();
    held.iter().flat_map(|(_, sources)| sources).for_each(|&source| loads.entry(source).or_default().1 += 1);
    let mut held = held.to_vec();
    for (blob, sources) in &mut held {
        sources.sort_by_key(|source| loads[source]);
        for (place, source) in sources.iter().enumerate() {
            let (bytes, parts) = loads[source];
            loads.insert(*source, (bytes + if place == 0 { blob.bytes } else { 0 }, parts - 1));
        }
    }
    held
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_machine_of_a_ring_sends_one_part_whichever_copy_is_listed_first() {
        let machine = |number: u16| SocketAddr::from(([127, 0, 0, 1], number % 6));
        for order in 0..1 << 6 {
            let part = |node: u16| {
                let first = order >> node & 1;
                (Blob { hash: [0; 32], bytes: 9 }, vec![machine(node + first), machine(node + 1 - first)])
            };
            let spread = spread(&Vec::from_iter((0..6).map(part)));
            assert_eq!(HashSet::<_>::from_iter(spread.iter().map(|(_, sources)| sources[0])).len(), 6);
            assert!(spread.iter().all(|(_, sources)| sources.len() == 2));
        }
    }
}
