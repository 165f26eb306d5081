//! Reading a flood's inputs from buckets.

use std::io::{self, ErrorKind};
use std::ops::Range;

use ledgerline_chunks::objects::{AWAY, Buckets, Listing, ODD_KEY, Version};
use ledgerline_files::{in_bucket, path_or_object};
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt};
use tokio::sync::Semaphore;

use crate::objects::{BRIEF, LONG, bucket, if_present};
use crate::threads::{runtime, within};
use crate::{Error, Place, Result};

/// Bounds the connections, and the memory that their answers take.
static TURNS: Semaphore = Semaphore::const_new(32);

/// S3, as the `AWS_` variables of this process name it.
pub struct S3Inputs;

impl S3Inputs {
    /// Whether the server fails to answer a request for the object at `url`. A refusal is an answer.
    pub async fn is_away(url: String) -> bool {
        let Some((bucket, key)) = in_bucket(&path_or_object(url.as_ref())) else { return false };
        let read = tokio::task::spawn_blocking(move || Self.read(&bucket, &key, 0..1)).await;
        matches!(read, Ok(Err(error)) if error.kind() == AWAY)
    }
}

impl Buckets for S3Inputs {
    fn list(&self, bucket: &str, prefix: &str) -> io::Result<Listing> {
        let (bucket, prefix) = open(bucket, prefix)?;
        wait_for(async move {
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
        let (bucket, key) = open(bucket, key)?;
        wait_for(async move { Ok(if_present(bucket.head(&key).await)?.map(|object| object.size)) })
    }

    fn read(&self, bucket: &str, key: &str, range: Range<u64>) -> io::Result<(Vec<u8>, Version)> {
        let (bucket, key) = open(bucket, key)?;
        wait_for(async move {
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

/// An error is of the kind `InvalidInput`, since no waiting mends it.
fn open(name: &str, key: &str) -> io::Result<(PrefixStore<AmazonS3>, Path)> {
    let refusal = |why: String| io::Error::new(ErrorKind::InvalidInput, why);
    Place::try_from(format!("s3://{name}")).map_err(refusal)?;
    let key = Path::parse(key).map_err(|error| refusal(error.to_string()))?;
    Ok((bucket(name, "", BRIEF).map_err(|error| refusal(error.to_string()))?, key))
}

/// It blocks any thread, also one of another runtime.
fn wait_for<T: Send + 'static>(work: impl Future<Output = Result<T>> + Send + 'static) -> io::Result<T> {
    let (tell, told) = std::sync::mpsc::channel();
    runtime().map_err(io::Error::other)?.spawn(async move {
        let _turn = TURNS.acquire().await;
        tell.send(within(LONG, work).await)
    });
    told.recv().map_err(io::Error::other)?.map_err(|error| match error {
        Error::Failed(why) => io::Error::new(AWAY, why),
        other => io::Error::other(other),
    })
}
