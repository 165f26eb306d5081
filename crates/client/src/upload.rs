//! Sending the cluster the files of a run that it lacks.

use std::collections::{BTreeSet, HashMap};
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use futures_util::{StreamExt, stream};
use ledgerline_api::client::Client;
use ledgerline_api::{Reply, Request, STILL_SENDING_EVERY};
use ledgerline_blobs::Blob;
use ledgerline_wire::link::Dialer;

use crate::connect::{call, unexpected};
use crate::exit;

/// A machine's link may be much slower than the client's, and a large input goes to many machines.
const UPLOADS_AT_ONCE: usize = 16;
const RETRY: Duration = Duration::from_millis(300);

/// Where a run's files are on this machine. A pack has several paths.
pub type LocalFiles = HashMap<Blob, Vec<PathBuf>>;

/// The rounds of one command, which asks the cluster what it lacks and sends that until it lacks nothing.
pub(super) struct Upload {
    patience: Duration,
    failing_since: Option<Instant>,
    /// The machines that have taken files.
    sources: Vec<SocketAddr>,
}

impl Upload {
    pub fn new(patience: Duration) -> Self {
        Self { patience, failing_since: None, sources: Vec::new() }
    }

    /// One round. It returns the sources to ask again with, and fails only if another round would be of no use.
    pub async fn send(
        &mut self,
        client: &mut Client,
        files: &LocalFiles,
        lacking: Vec<Blob>,
    ) -> Result<Vec<SocketAddr>> {
        let first_try = self.sources.is_empty();
        let (mut other, all) = (client.another(), Request::Locate(files.keys().copied().collect()));
        let keep_asking = async {
            loop {
                tokio::time::sleep(STILL_SENDING_EVERY).await;
                let _ = other.call(&all).await;
            }
        };
        let sent = tokio::select! {
            sent = self.put_all(client, files, lacking) => sent,
            never = keep_asking => never,
        };
        let trouble = match sent {
            Err(error) if exit::code_of(&error) == exit::BAD_INPUT => return Err(error),
            Err(error) => error,
            Ok(()) if first_try => return Ok(self.sources.clone()),
            Ok(()) => anyhow!("the cluster keeps losing the files that it was sent"),
        };
        if self.failing_since.get_or_insert_with(Instant::now).elapsed() > self.patience {
            return Err(trouble);
        }
        tokio::time::sleep(RETRY).await;
        Ok(self.sources.clone())
    }

    /// Puts each of `blobs` on one machine. The cluster makes the second copies.
    async fn put_all(&mut self, client: &mut Client, files: &LocalFiles, blobs: Vec<Blob>) -> Result<()> {
        let blobs = Vec::from_iter(BTreeSet::from_iter(blobs));
        let locations = match call(client, &Request::Locate(blobs.clone())).await? {
            Reply::Located(locations) => locations,
            other => return Err(unexpected(&other)),
        };
        let dialer = client.dialer();
        let puts = blobs.into_iter().zip(locations).map(|(blob, location)| async move {
            let paths = files.get(&blob).context("the cluster asks for a file that is not part of this run")?;
            put_on_any(dialer, &location.put_on, paths, blob).await
        });
        let mut puts = stream::iter(puts).buffer_unordered(UPLOADS_AT_ONCE);
        while let Some(machine) = puts.next().await.transpose()? {
            if !self.sources.contains(&machine) {
                self.sources.push(machine);
            }
        }
        Ok(())
    }
}

async fn put_on_any(dialer: &Dialer, machines: &[SocketAddr], paths: &[PathBuf], blob: Blob) -> Result<SocketAddr> {
    let mut why = "none is up".to_owned();
    for &machine in machines {
        match ledgerline_blobs::put_stored(dialer, machine, paths, blob).await {
            Ok(()) => return Ok(machine),
            Err(error) if error.kind() == ErrorKind::Other => why = error.to_string(),
            Err(local) => return Err(exit::bad_input(local)),
        }
    }
    bail!("no machine took {}: {why}", paths[0].display())
}
