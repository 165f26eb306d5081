//! Putting a run in the queue: a new one exactly once, or a stopped one again.

use std::path::{Path, PathBuf};

use anyhow::Result;
use ledgerline_api::package::Package;
use ledgerline_api::{REQUEST_BYTES, Reply, Request, RunId, RunView, Submission};
use ledgerline_blobs::Blob;
use ledgerline_core::NodeId;
use ledgerline_results::Start;

use crate::Cluster;
use crate::connect::unexpected;
use crate::exit::bad_input;
use crate::scratch::Scratch;
use crate::text::printable;
use crate::upload::{LocalFiles, Upload};

/// A run that is ready to be sent.
pub struct Packed {
    /// What the cluster is asked.
    pub submission: Submission,
    /// Where its shipped files are on this machine.
    pub files: LocalFiles,
    /// For the folder that gets its results.
    pub start: Start,
    /// What was settled without the user's being asked.
    pub notes: Vec<String>,
}

/// Finds some files of a package on this machine, and may make them in a scratch folder. It blocks.
pub trait Find: FnOnce(&Package, &[Blob], &Path) -> Result<LocalFiles> + Send + 'static {}

impl<F: FnOnce(&Package, &[Blob], &Path) -> Result<LocalFiles> + Send + 'static> Find for F {}

impl Cluster {
    /// Returns once the run would survive the loss of a machine. After any error but [bad input](crate::exit::BAD_INPUT),
    /// or if the call is dropped, the run may be queued. Another call with its token then gives that run.
    pub async fn submit(&mut self, packed: &Packed) -> Result<RunId> {
        packed.notes.iter().for_each(|note| self.note(note));
        let mut submission = packed.submission.clone();
        // The rest is for its sources.
        if ledgerline_wire::frame::encode(&submission)?.len() > REQUEST_BYTES - (1 << 20) {
            return Err(bad_input(format!(
                "the list of this run's files takes about {} MiB or more, which is the limit: give it fewer files, or shorter paths",
                REQUEST_BYTES >> 20
            )));
        }
        // Asking first means that a refusal, or a repeat of a confirmed submission, uploads nothing.
        let mut upload = Upload::new(self.connect.patience);
        loop {
            submission.sources = match self.call(&Request::Submit(Box::new(submission.clone()))).await? {
                Reply::Submitted(id) => return Ok(id),
                Reply::Lacking(lacking) => upload.send(&mut self.client, &packed.files, lacking).await?,
                other => return Err(unexpected(&other)),
            };
        }
    }

    /// Queues a failed or cancelled run again, perhaps with another number of `nodes`. The undeclared files at `outputs`
    /// may have changed. Inputs that no machine which is up has are sent again, from where `find` says they are.
    pub async fn resume(
        &mut self,
        id: RunId,
        nodes: Option<NodeId>,
        outputs: &[PathBuf],
        find: impl Find,
    ) -> Result<RunView> {
        self.send_lost_inputs(id, find).await?;
        let outputs = outputs.iter().map(|path| ledgerline_files::resolved(path).to_string_lossy().into()).collect();
        self.view(Request::Resume(id, nodes, outputs)).await
    }

    async fn send_lost_inputs(&mut self, id: RunId, find: impl Find) -> Result<()> {
        let Reply::Lost(package, mut lost) = self.call(&Request::Restock(id, Vec::new())).await? else {
            return Ok(());
        };
        let scratch = Scratch::new()?;
        let (wanted, dir) = (lost.clone(), std::path::absolute(scratch.path())?);
        let files = match tokio::task::spawn_blocking(move || find(&package, &wanted, &dir)).await? {
            Ok(files) => files,
            Err(error) => {
                let what = printable(&format!("run {id} lacks files, and they can't be sent again: {error:#}"));
                return match self.call(&Request::Locate(lost)).await? {
                    Reply::Located(places) if places.iter().any(|place| place.gone) => Err(bad_input(format!(
                        "{what}. Its save is kept: put them back as they were, and resume it again"
                    ))),
                    _ => {
                        self.note(format!("{what}. It needs the machines that hold them"));
                        Ok(())
                    }
                };
            }
        };
        self.note(format!("sending the files of run {id} that the cluster has lost"));
        let mut upload = Upload::new(self.connect.patience);
        loop {
            let sources = upload.send(&mut self.client, &files, lost).await?;
            lost = match self.call(&Request::Restock(id, sources)).await? {
                Reply::Done => return Ok(()),
                Reply::Lost(_, lost) => lost,
                other => return Err(unexpected(&other)),
            };
        }
    }
}
