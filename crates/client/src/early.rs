//! Getting the parts that a run's nodes have handed in while it went on.

use std::cell::RefCell;
use std::collections::HashSet;
use std::fs::File;
use std::io::{self, Read, Seek};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use ledgerline_api::client::Client;
use ledgerline_api::{Reply, Request, RunId};
use ledgerline_blobs::Blob;
use ledgerline_results::{Folder, Intake, Only};

use super::download::{DOWNLOADS_AT_ONCE, FIRST_SILENCE, LONGEST_SILENCE, RETRY, read_part};
use crate::connect::{call, unexpected};

/// Leaves the files that are ready of a run that is not complete, and says what became of them.
pub(super) async fn show_ready(client: &mut Client, id: RunId, folder: &Folder, only: Option<&Only>) -> String {
    let show = async {
        folder.clear_staging()?;
        let intake = Arc::new(folder.intake());
        let (mut arrived, mut silence) = (HashSet::new(), FIRST_SILENCE);
        let trouble = loop {
            match get_missing(client, id, only, &intake, &mut arrived, silence).await? {
                Some(_) if silence < LONGEST_SILENCE => silence = LONGEST_SILENCE.min(2 * silence),
                trouble => break trouble,
            }
            tokio::time::sleep(RETRY).await;
        };
        anyhow::Ok((tokio::task::block_in_place(|| folder.show_ready(&intake))?, trouble))
    };
    folder.describe_ready(show.await)
}

/// Tries once for each part that has not arrived. If some still have not, it returns the last reason.
pub(super) async fn get_missing(
    client: &mut Client,
    id: RunId,
    only: Option<&Only>,
    intake: &Arc<Intake>,
    arrived: &mut HashSet<Blob>,
    silence: Duration,
) -> Result<Option<io::Error>> {
    let mut held = match call(client, &Request::EarlyParts(id)).await? {
        Reply::EarlyParts(held) => held,
        other => return Err(unexpected(&other)),
    };
    held.retain(|(part, _)| !arrived.contains(part));
    // A machine may hold thousands of parts. Once it has kept one waiting, it is the last choice for the others.
    let (dialer, slow) = (client.dialer(), &RefCell::new(HashSet::new()));
    let get = |(part, mut sources): (Blob, Vec<_>)| {
        sources.sort_by_key(|source| slow.borrow().contains(source));
        let (intake, staging) = (intake.clone(), intake.staging().to_owned());
        // Reading a part writes its pieces into the files, so that waits until the copy is known to have its hash.
        let hold = move |bytes: &mut dyn Read| {
            let mut file = tempfile::tempfile_in(staging)?;
            io::copy(bytes, &mut file).and_then(|_| file.rewind()).map(|()| file)
        };
        async move {
            let began = Instant::now();
            let held = read_part(dialer, &(part, sources.clone()), only, silence, hold).await;
            slow.borrow_mut().extend(sources.first().copied().filter(|_| began.elapsed() >= silence));
            let take_in = move |file: io::Result<File>| {
                anyhow::Ok(intake.read_early(Path::new("an early part of the results"), file?)?)
            };
            match held {
                Ok(file) => (part, Ok(tokio::task::spawn_blocking(move || take_in(file)).await)),
                Err(error) => (part, Err(error)),
            }
        }
    };
    let (mut gets, mut trouble) = (stream::iter(held).map(get).buffer_unordered(DOWNLOADS_AT_ONCE), None);
    while let Some((part, result)) = gets.next().await {
        match result {
            Ok(read) => _ = arrived.insert(read?.map(|()| part).context("can't write the results")?),
            Err(error) => trouble = Some(error),
        }
    }
    Ok(trouble)
}
