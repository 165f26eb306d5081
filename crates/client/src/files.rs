//! A complete run's files, one by one, for a reader who may need few of them.

use std::fs;
use std::io::{self, Write};
use std::path::{Component, Path};
use std::time::Instant;

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use ledgerline_api::holders::{Failed, Holders};
use ledgerline_api::{Reply, Request, RunId};
use ledgerline_blobs::Blob;
use ledgerline_results::{Contents, Folder, Only, REPORT_FILE, Report};

use crate::connect::unexpected;
use crate::download::{DOWNLOADS_AT_ONCE, Download, RETRY};
use crate::exit::bad_input;
use crate::scratch::Scratch;
use crate::{Cluster, fetch};

/// How much of one file is in memory at a time.
const WINDOW_BYTES: u64 = 64 << 20;

/// Which files a run has, and in which parts their pieces are.
pub struct Files {
    run: RunId,
    pub(crate) contents: Contents<Blob>,
}

impl Files {
    /// All but the report, the list of tiles and a trace, which only a fetch makes.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.contents.files(true).map(|(name, _)| name)
    }

    pub(crate) async fn list(run: RunId, holders: &Holders) -> io::Result<Self> {
        let table = async |&part| holders.table(part).await.map(|table| (part, table));
        let mut tables = stream::iter(holders.parts.keys()).map(table).buffer_unordered(DOWNLOADS_AT_ONCE);
        let mut contents = Contents::default();
        while let Some((part, table)) = tables.try_next().await? {
            contents.add(part, &table).map_err(io::Error::other)?;
        }
        Ok(Self { run, contents })
    }

    /// The outer error is this machine's, and the inner the cluster's. The file appears only when it is whole.
    async fn copy(&self, holders: &Holders, name: &str, folder: &Path) -> Result<io::Result<()>> {
        let size = self
            .contents
            .size(name, true)
            .filter(|_| Path::new(name).components().all(|it| matches!(it, Component::Normal(_))));
        let size = size.ok_or_else(|| bad_input(format!("run {} has no file {name:?}", self.run)))?;
        let (path, mut draft) = (folder.join(name), tempfile::NamedTempFile::new_in(folder)?);
        for start in (0..size).step_by(WINDOW_BYTES as usize) {
            let window = start..size.min(start + WINDOW_BYTES);
            match holders.read(self.contents.pieces(name, window.clone())?, window).await {
                Ok(bytes) => draft.write_all(&bytes).with_context(|| format!("can't write {}", path.display()))?,
                Err(trouble) => return Ok(Err(trouble)),
            }
        }
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        draft.persist(path)?;
        Ok(Ok(()))
    }
}

impl Cluster {
    /// Lists a complete run's files.
    pub async fn files(&mut self, id: RunId) -> Result<Files> {
        self.with_holders(id, async |holders| Ok(Files::list(id, holders).await)).await
    }

    /// Copies those of these files into `folder` that are not there yet. Each piece is held to its checksum.
    pub async fn copy_files(&mut self, files: &Files, names: &[String], folder: &Path) -> Result<()> {
        let copy_missing = async |holders: &Holders| {
            let missing = stream::iter(names.iter().filter(|name| !folder.join(name).exists()));
            let copies = missing.map(|name| files.copy(holders, name, folder)).buffer_unordered(DOWNLOADS_AT_ONCE);
            copies.try_fold(Ok(()), async |all, one| Ok(one.and(all))).await
        };
        self.with_holders(files.run, copy_missing).await
    }

    /// A complete run's whole report. The machines read all its parts through for that, but send none of their files.
    pub async fn report(&mut self, id: RunId) -> Result<Report> {
        let (run, scratch) = (self.view(Request::Run(id)).await?, Scratch::new()?);
        let mut report = run.report().context("the run has not ended")?;
        let mut download = Download::new(fetch::begin(Folder::hold(scratch.path())?.throwaway(), &run)?);
        download.only = Some(Only::new([REPORT_FILE])?);
        if download.finish(&mut self.client, id, &mut report, self.connect.patience).await?.is_some() {
            bail!("the results of run {id} are lost");
        }
        let mut report = Report::read(scratch.path())?;
        report.checksums.append(&mut report.not_fetched);
        Ok(report)
    }

    /// Who holds a complete run's parts now, unless some are lost.
    pub(crate) async fn holders(&mut self, id: RunId) -> Result<Option<Holders>> {
        let mut parts = Vec::new();
        for request in [Request::Results(id), Request::EarlyParts(id)] {
            match self.call(&request).await? {
                Reply::Results(_, held) | Reply::EarlyParts(held) => parts.extend(held),
                Reply::Run(run) if run.results_lost => return Ok(None),
                other => return Err(unexpected(&other)),
            }
        }
        let dialer = self.client.dialer().clone();
        Ok(Some(Holders { dialer, parts: parts.into_iter().collect(), failed: Failed::default() }))
    }

    /// Repeats `work` with the holders of the moment, while they fail it and patience lasts.
    async fn with_holders<T>(&mut self, id: RunId, work: impl AsyncFn(&Holders) -> Result<io::Result<T>>) -> Result<T> {
        let mut failing_since = None;
        loop {
            let trouble = match self.holders(id).await? {
                Some(holders) => match work(&holders).await? {
                    Ok(done) => return Ok(done),
                    Err(trouble) => trouble.to_string(),
                },
                None => "no machine that is up holds some of them".into(),
            };
            if failing_since.get_or_insert_with(Instant::now).elapsed() > self.connect.patience {
                bail!(
                    "no good copy of run {id}'s results is in reach: {trouble}. Try again when the machines are back"
                );
            }
            tokio::time::sleep(RETRY).await;
        }
    }
}
