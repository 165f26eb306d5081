//! A place in a bucket that gets a run's finished files, under their own names.
//!
//! Nothing is ever deleted there, and nothing is written unless the place has the [`Mark`] of these very results. Only an
//! empty place can get a mark.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures_util::TryStreamExt;
use object_store::aws::AmazonS3;
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use serde::{Deserialize, Serialize};

use crate::format::{open, seal};
use crate::objects::{LONG, OWN_FOLDER, SHORT, blocking, bucket, if_present, time_for};
use crate::place::Kind;
use crate::threads::within;
use crate::{Error, Place, Result};

const MARK: &str = ".ledgerline-results";

/// Says whose results a place has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// A hash of the run's command and inputs, which is known before it starts.
    pub command: [u8; 32],
    /// A hash of its results.
    pub results: [u8; 32],
}

/// One step in writing a file. A large file is written in stretches, by many machines at once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// Write the whole file.
    Whole,
    /// Begin a file of several stretches. The answer names that upload.
    Begin,
    /// Write this stretch of an upload, counting from 0. The answer is its tag.
    Stretch(String, usize),
    /// Make the file from the stretches with these tags.
    Finish(String, Vec<String>),
    /// Give the upload's room back.
    Abort(String),
}

/// An open place for results.
pub struct Outlet(Arc<PrefixStore<AmazonS3>>);

impl Outlet {
    /// It is reached with the `AWS_` variables of this process.
    pub async fn open(place: &Place) -> Result<Self> {
        let place = place.clone();
        let open = move || match place.kind() {
            Kind::Bucket { name, prefix } => Ok(Self(bucket(name, prefix, LONG)?.into())),
            Kind::Folder(_) => Err(Error::Refused("machines write results only to a bucket".into())),
        };
        within(SHORT, blocking(open)).await
    }

    /// Refuses a place that holds anything but results of this command.
    pub async fn admits(self, command: [u8; 32]) -> Result<()> {
        within(SHORT, async move { self.mark_of(command).await.map(drop) }).await
    }

    /// Marks the place for these results, and returns the files that it has already.
    pub async fn take(self, mark: Mark) -> Result<BTreeSet<String>> {
        let take = async move {
            match self.mark_of(mark.command).await? {
                None => drop(self.0.put_opts(&MARK.into(), seal(&mark).into(), PutMode::Create.into()).await?),
                Some(found) if found != mark => return Err(taken("other results of this command")),
                Some(_) => {}
            }
            Ok(self.0.list(None).map_ok(|object| object.location.to_string()).try_collect().await?)
        };
        within(SHORT, take).await
    }

    /// Does a step for `file`, with these `bytes` if it writes any.
    pub async fn write(self, mark: Mark, file: &str, step: Step, bytes: Vec<u8>) -> Result<String> {
        let path = Path::parse(file).map_err(|error| Error::Refused(error.to_string()))?;
        let limit = if matches!(step, Step::Finish(..)) { LONG } else { time_for(bytes.len() as u64) };
        let write = async move {
            if path.is_root() || self.mark().await? != Some(mark) {
                return Err(taken("no mark of these results"));
            }
            match step {
                Step::Whole => drop(self.0.put(&path, bytes.into()).await?),
                Step::Begin => return Ok(self.0.create_multipart(&path).await?),
                Step::Stretch(upload, number) => {
                    return Ok(self.0.put_part(&path, &upload, number, bytes.into()).await?.content_id);
                }
                Step::Finish(upload, tags) => {
                    let parts = tags.into_iter().map(|content_id| PartId { content_id }).collect();
                    match self.0.complete_multipart(&path, &upload, parts).await {
                        // The answer to an earlier try may have been lost.
                        Err(object_store::Error::NotFound { .. }) => drop(self.0.head(&path).await?),
                        finished => drop(finished?),
                    }
                }
                Step::Abort(upload) => self.0.abort_multipart(&path, &upload).await?,
            }
            Ok(String::new())
        };
        within(limit, write).await
    }

    async fn mark(&self) -> Result<Option<Mark>> {
        let file = async { self.0.get(&MARK.into()).await?.bytes().await };
        open(&if_present(file.await)?.unwrap_or_default())
    }

    /// `None` means that the place is empty. A store may lie there, since it keeps to a folder of its own.
    async fn mark_of(&self, command: [u8; 32]) -> Result<Option<Mark>> {
        match self.mark().await? {
            Some(mark) if mark.command != command => Err(taken("the results of another command or other inputs")),
            Some(mark) => Ok(Some(mark)),
            None => {
                // A web console makes a folder as an empty object with that name.
                let is_a_file = |path: &Path| !path.is_root() && path.parts().all(|part| part.as_ref() != OWN_FOLDER);
                let mut files = self.0.list(None).try_filter(|object| std::future::ready(is_a_file(&object.location)));
                files.try_next().await?.map_or(Ok(None), |_| Err(taken("other files")))
            }
        }
    }
}

fn taken(by: &str) -> Error {
    Error::Refused(format!(
        "it holds {by}, and nothing in a bucket is replaced. Choose another prefix, or empty this one"
    ))
}
