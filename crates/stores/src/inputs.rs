//! Reading a flood's inputs from buckets.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use ledgerline_chunks::objects::{AWAY, Buckets, Listing, ODD_KEY, Version};
use ledgerline_files::{in_bucket, path_or_object};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::{ClientConfigKey, GetOptions, ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;

use crate::objects::{BRIEF, LONG, client, if_present};
use crate::{Error, Place, Result};

/// Bounds the connections, and the memory that their answers take.
const TURNS: usize = 32;

/// S3, as the `AWS_` variables name it when it is first used. Its keys, connections and threads end with it, so a process that
/// makes one for each call may renew its keys, or fork.
#[derive(Default)]
pub struct S3Inputs {
    clients: Mutex<BTreeMap<String, AmazonS3>>,
    threads: OnceLock<io::Result<(Runtime, Arc<Semaphore>)>>,
}

impl S3Inputs {
    /// Whether the server fails to answer a request for the object at `url`. A refusal is an answer.
    pub async fn is_away(url: String) -> bool {
        let Some((bucket, key)) = in_bucket(&path_or_object(url.as_ref())) else { return false };
        let read = tokio::task::spawn_blocking(move || Self::default().read(&bucket, &key, 0..1)).await;
        matches!(read, Ok(Err(error)) if error.kind() == AWAY)
    }

    /// An error is of the kind `InvalidInput`, since no waiting mends it.
    fn open(&self, name: &str, key: &str) -> io::Result<(AmazonS3, Path)> {
        let refusal = |why: String| io::Error::new(ErrorKind::InvalidInput, why);
        Place::try_from(format!("s3://{name}")).map_err(refusal)?;
        let key = Path::parse(key).map_err(|error| refusal(error.to_string()))?;
        let mut clients = self.clients.lock();
        if !clients.contains_key(name) {
            let limit = AmazonS3ConfigKey::Client(ClientConfigKey::Timeout);
            let builder = AmazonS3Builder::from_env().with_bucket_name(name);
            let made = client(builder.with_config(limit, format!("{}s", BRIEF.as_secs())));
            clients.insert(name.into(), made.map_err(|error| refusal(error.to_string()))?);
        }
        Ok((clients[name].clone(), key))
    }

    /// It blocks any thread, also one of another runtime.
    fn wait_for<T: Send + 'static>(&self, work: impl Future<Output = Result<T>> + Send + 'static) -> io::Result<T> {
        let start = || {
            let mut builder = tokio::runtime::Builder::new_multi_thread();
            Ok((builder.worker_threads(2).thread_name("inputs").enable_all().build()?, Semaphore::new(TURNS).into()))
        };
        let (runtime, turns) =
            self.threads.get_or_init(start).as_ref().map_err(|why| io::Error::other(why.to_string()))?;
        let ((tell, told), turns) = (std::sync::mpsc::channel(), turns.clone());
        runtime.spawn(async move {
            let _turn = turns.acquire().await;
            let late = |_| Err(Error::Failed(format!("it has not answered for {} s", LONG.as_secs())));
            tell.send(tokio::time::timeout(LONG, work).await.unwrap_or_else(late))
        });
        told.recv().map_err(io::Error::other)?.map_err(|error| match error {
            Error::Failed(why) => io::Error::new(AWAY, why),
            other => io::Error::other(other),
        })
    }
}

impl Drop for S3Inputs {
    fn drop(&mut self) {
        // A runtime's own drop may not happen on a thread of another.
        if let Some(Ok((runtime, _))) = self.threads.take() {
            runtime.shutdown_background();
        }
    }
}

impl Buckets for S3Inputs {
    fn list(&self, bucket: &str, prefix: &str) -> io::Result<Listing> {
        let (bucket, prefix) = self.open(bucket, prefix)?;
        self.wait_for(async move {
            let found = match bucket.list_with_delimiter(Some(&prefix)).await {
                Ok(found) => found,
                Err(object_store::Error::InvalidPath { source }) => {
                    let why = format!("{source}. Rename that key, or name the files beside it one by one");
                    return Ok(Err(io::Error::new(ODD_KEY, why)));
                }
                // The library tells wrong keys from passing trouble in a look at one object, and not in a listing.
                Err(error) => return if_present(bucket.head(&prefix.join("any")).await).and(Err(error.into())),
            };
            // Some programs mark a folder with an empty object, which the library gives the folder's own name.
            let objects =
                found.objects.iter().filter(|it| it.location != prefix).map(|it| (&it.location, Some(it.size)));
            let all = objects.chain(found.common_prefixes.iter().map(|folder| (folder, None)));
            Ok(Ok(all.filter_map(|(path, bytes)| Some((path.filename()?.to_owned(), bytes))).collect()))
        })?
    }

    fn length(&self, bucket: &str, key: &str) -> io::Result<Option<u64>> {
        let (bucket, key) = self.open(bucket, key)?;
        self.wait_for(async move { Ok(if_present(bucket.head(&key).await)?.map(|object| object.size)) })
    }

    fn read(&self, bucket: &str, key: &str, range: Range<u64>) -> io::Result<(Vec<u8>, Version)> {
        let (bucket, key) = self.open(bucket, key)?;
        self.wait_for(async move {
            let options = GetOptions { range: Some(range.clone().into()), ..GetOptions::default() };
            let (object, bytes) = match bucket.get_opts(&key, options).await.map_err(Error::from) {
                Ok(got) => (got.meta.clone(), got.bytes().await?.into()),
                // The refusal of a range beyond the end would pass for a server's trouble.
                Err(error @ Error::Failed(_)) => {
                    (bucket.head(&key).await.ok().filter(|it| it.size < range.end).ok_or(error)?, Vec::new())
                }
                Err(error) => return Err(error),
            };
            Ok((bytes, Version { bytes: object.size, tag: object.e_tag }))
        })
    }
}
