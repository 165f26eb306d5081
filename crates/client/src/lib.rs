//! A standing cluster's client, for the command and for Python. It submits, follows and fetches runs.
//!
//! It prints nothing and catches no signal. What a user should hear goes to a [`Listener`], and any call stops when its
//! future is dropped. The calls need a Tokio runtime with threads.

#![deny(clippy::print_stdout, clippy::print_stderr)]

mod bucket;
pub mod connect;
mod download;
mod early;
pub mod exit;
mod fetch;
pub mod fetched;
mod files;
mod logs;
mod out;
pub mod program;
pub mod scratch;
pub mod spares;
pub mod store;
mod submit;
pub mod text;
mod upload;
mod wait;

use anyhow::Result;
use ledgerline_api::client::Client;
use ledgerline_api::{Line, Reply, Request, RunId, RunView};
use ledgerline_results::Report;

use crate::connect::{Connect, call, unexpected};
pub use crate::fetch::begin_with;
pub use crate::files::Files;
pub use crate::logs::Tail;
pub use crate::out::{Destination, Out};
pub use crate::submit::{Find, Packed};
pub use crate::upload::LocalFiles;

/// Hears what a client has to tell on the way. `()` ignores it all.
pub trait Listener {
    /// A remark of the client's own, such as what it waits for.
    fn note(&self, _text: &str) {}

    /// A new line in the log of the run that is waited for.
    fn line(&self, _line: &Line) {}

    /// That run, about once a second, and last when it has ended.
    fn view(&self, _run: &RunView) {}

    /// A run that has ended, once its results are where they were asked for. An error becomes the call's.
    fn concluded(&self, _run: &RunView, _report: &Report) -> Result<()> {
        Ok(())
    }
}

impl Listener for () {}

/// A cluster, as one user reaches it.
pub struct Cluster {
    connect: Connect,
    client: Client,
    listener: Box<dyn Listener>,
}

impl Cluster {
    /// Checks the settings. It connects on first use.
    pub fn new(connect: &Connect, listener: impl Listener + 'static) -> Result<Self> {
        Ok(Self { client: connect.client()?, connect: connect.clone(), listener: Box::new(listener) })
    }

    /// Makes any request. A refusal is [bad input](exit::BAD_INPUT).
    pub async fn call(&mut self, request: &Request) -> Result<Reply> {
        call(&mut self.client, request).await
    }

    /// Makes a request that is answered with one run.
    pub async fn view(&mut self, request: Request) -> Result<RunView> {
        match self.call(&request).await? {
            Reply::Run(run) => Ok(*run),
            other => Err(unexpected(&other)),
        }
    }

    /// One run, to be shown to the user. If it is complete, its results are [secured](Self::secure).
    pub async fn status(&mut self, id: RunId) -> Result<RunView> {
        let run = self.view(Request::Run(id)).await?;
        self.secure(&run).await;
        Ok(run)
    }

    /// Likewise all runs, or those of one `owner`, oldest first.
    pub async fn runs(&mut self, owner: Option<&str>) -> Result<Vec<RunView>> {
        let mut runs = match self.call(&Request::Runs).await? {
            Reply::Runs(runs) => runs,
            other => return Err(unexpected(&other)),
        };
        runs.retain(|run| owner.is_none_or(|owner| owner == run.owner));
        for run in &runs {
            self.secure(run).await;
        }
        Ok(runs)
    }

    fn note(&self, text: impl AsRef<str>) {
        self.listener.note(text.as_ref());
    }
}
