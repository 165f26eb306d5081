//! All that is ever asked of a store's objects, each within a time limit. A machine that lacks the store has another ask.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::{StreamExt, TryStreamExt, stream};
use ledgerline_files::uncache;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use serde::{Deserialize, Serialize};

use crate::listing::Name;
use crate::objects::{LONG, OWN_FOLDER, SHORT, blocking, if_present, time_for};
use crate::threads::within_at;
use crate::{Generation, Place, Result};

/// One request to a store. Objects go by their names in its own folder.
#[derive(Clone, Serialize, Deserialize)]
pub struct Call(pub(crate) Kind);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Kind {
    List,
    Has(String),
    /// With the length that it should have.
    Get(String, u64),
    Put {
        name: String,
        bytes: Vec<u8>,
        replaces: bool,
    },
    /// Has the next read of a synced object in a folder go to the disk or the file server, and not to the machine's memory.
    Uncache(String),
    Delete(Vec<String>),
    /// A machine that dies in the middle of a write to a folder leaves `NAME#1`, which no listing shows.
    DeleteDraftsBefore(Generation),
}

/// The answer to a [`Call`].
#[derive(Default, Serialize, Deserialize)]
pub struct Said {
    /// Each object's name and length.
    pub(crate) listed: Vec<(String, u64)>,
    /// Whether the object is there, or has been written.
    pub(crate) is_so: bool,
    pub(crate) bytes: Option<Vec<u8>>,
}

/// Makes calls.
pub type Caller = Arc<dyn Fn(Call) -> BoxFuture<'static, Result<Said>> + Send + Sync>;

/// Makes them on this machine.
pub(crate) fn direct(objects: Arc<dyn ObjectStore>, place: &Place) -> Caller {
    let folder = place.folder().map(|folder| folder.join(OWN_FOLDER));
    let place = place.clone();
    Arc::new(move |Call(call)| {
        let (place, objects, folder) = (place.clone(), objects.clone(), folder.clone());
        Box::pin(async move { within_at(&place, call.limit(), call.make(objects, folder)).await })
    })
}

impl Kind {
    fn limit(&self) -> Duration {
        match self {
            Self::List | Self::Has(_) | Self::Uncache(_) => SHORT,
            Self::Get(_, bytes) => time_for(*bytes),
            Self::Put { bytes, .. } => time_for(bytes.len() as u64),
            Self::Delete(names) => SHORT + Duration::from_millis(100) * names.len() as u32,
            Self::DeleteDraftsBefore(_) => LONG,
        }
    }

    async fn make(self, objects: Arc<dyn ObjectStore>, folder: Option<PathBuf>) -> Result<Said> {
        let mut said = Said::default();
        match (self, folder) {
            (Self::List, _) => {
                let found = objects.list_with_delimiter(None).await?.objects;
                said.listed = found.into_iter().map(|it| (it.location.into(), it.size)).collect();
            }
            (Self::Has(name), _) => said.is_so = if_present(objects.head(&name.into()).await)?.is_some(),
            (Self::Get(name, _), _) => {
                let get = async { objects.get(&name.into()).await?.bytes().await.map(Vec::from) };
                said.bytes = if_present(get.await)?;
            }
            (Self::Put { name, bytes, replaces }, _) => {
                let mode = if replaces { PutMode::Overwrite } else { PutMode::Create };
                said.is_so = match objects.put_opts(&name.into(), bytes.into(), mode.into()).await {
                    Err(object_store::Error::AlreadyExists { .. }) => false,
                    written => written.map(|_| true)?,
                };
            }
            (Self::Delete(names), _) => {
                let deleted = objects.delete_stream(stream::iter(names).map(|name| Ok(name.into())).boxed());
                deleted.map(|it| if_present(it).map(drop)).try_collect::<()>().await?;
            }
            (Self::Uncache(name), Some(folder)) => {
                let path = folder.join(Path::from(name).as_ref());
                // The read says what is wrong with a file that can't be opened. An empty range means the whole file.
                blocking(move || Ok(fs::File::open(path).map(|file| uncache(&file, 0..0)).ok())).await?;
            }
            (Self::DeleteDraftsBefore(generation), Some(folder)) => {
                let is_old = move |path: &PathBuf| {
                    let name = path.file_name().and_then(|name| Name::parse(name.to_str()?.split_once('#')?.0));
                    name.is_some_and(|name| name.generation < generation)
                };
                let delete = move || {
                    let paths = fs::read_dir(folder)?.flatten().map(|entry| entry.path());
                    // What stays is tried again after the next upload.
                    paths.filter(is_old).for_each(|path| _ = fs::remove_file(path));
                    Ok(())
                };
                blocking(delete).await?;
            }
            (Self::Uncache(_) | Self::DeleteDraftsBefore(_), None) => {}
        }
        Ok(said)
    }
}
