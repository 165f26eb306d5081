//! A finished flood's report, made from a passing copy of the files that it needs.

use std::io;
use std::path::{Component, Path};

use axum::http::StatusCode;
use axum::http::header::CONTENT_SECURITY_POLICY;
use axum::response::{Html, IntoResponse, Response};
use futures_util::{StreamExt, TryStreamExt, stream};
use ledgerline_api::{Reply, Request, RunId};
use tokio::io::AsyncWriteExt;

use crate::results::Results;
use crate::source::{Answer, Source, unexpected};

const FILES_AT_ONCE: usize = 32;
/// Its script is in the page, so it gets no access to this site. The page's own policy keeps it off the network.
const POLICY: &str = "sandbox allow-scripts; frame-ancestors 'none'";

/// Makes reports.
#[derive(Clone, Copy)]
pub struct Reporter {
    /// Those of a run's files that it reads.
    pub needs: fn(&[String]) -> Vec<String>,
    /// The page for a folder that has those, with a title.
    pub page: fn(&Path, &str) -> io::Result<String>,
}

impl Reporter {
    pub(crate) async fn answer(self, source: Source, id: RunId) -> Answer<Response> {
        let Reply::Run(run) = source.ask(Request::Run(id)).await? else { return unexpected() };
        let results = Results::of(&source, id).await?;
        let mut files = Vec::from_iter(results.files().map(|(name, _)| name.to_owned()));
        files.retain(|name| Path::new(name).components().all(|step| matches!(step, Component::Normal(_))));
        let make = async {
            let (folder, mut copies) = (tempfile::tempdir()?, Vec::new());
            for name in (self.needs)(&files) {
                let Some(size) = results.size(&name) else { continue };
                copies.push(copy(results.read(&name, 0..size)?.boxed(), folder.path().join(name)));
            }
            drop(results);
            stream::iter(copies).buffer_unordered(FILES_AT_ONCE).try_collect::<()>().await?;
            tokio::fs::write(folder.path().join("report.json"), run.to_json().to_string()).await?;
            tokio::task::spawn_blocking(move || (self.page)(folder.path(), &format!("Run {id}"))).await?
        };
        let refuse =
            |error: io::Error| (StatusCode::SERVICE_UNAVAILABLE, format!("can't make the report of run {id}: {error}"));
        Ok(([(CONTENT_SECURITY_POLICY, POLICY)], Html(make.await.map_err(refuse)?)).into_response())
    }
}

async fn copy(mut batches: stream::BoxStream<'static, io::Result<Vec<u8>>>, to: std::path::PathBuf) -> io::Result<()> {
    tokio::fs::create_dir_all(to.parent().unwrap_or(&to)).await?;
    let mut file = tokio::fs::File::create(to).await?;
    while let Some(batch) = batches.try_next().await? {
        file.write_all(&batch).await?;
    }
    file.flush().await
}
