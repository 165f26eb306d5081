//! Opening a store, and reaching its objects.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_files::{about, create_durably, sync_parent, without_logins};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Key};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, PutMode, RetryConfig};
use parking_lot::Mutex;

use crate::calls::{self, Call, Caller, Said};
use crate::files::PIECE;
use crate::format::READS;
use crate::listing::{Listing, Name, Object};
use crate::place::Kind;
use crate::threads::within_at;
use crate::{Error, Generation, Place, Result};

/// Nothing outside this folder of a store is ever written or deleted.
pub(crate) const OWN_FOLDER: &str = "ledgerline-store";
const SECRETS: [&str; 4] = ["AWS_SESSION_TOKEN", "AWS_TOKEN", "AWS_SECRET_ACCESS_KEY", "AWS_ACCESS_KEY_ID"];
/// How long a listing or a look at one object may take.
pub(crate) const SHORT: Duration = Duration::from_secs(60);
/// The same for a whole piece of a file. It allows for 1 Mbit/s a machine.
pub(crate) const LONG: Duration = Duration::from_secs(1200);

/// How long one request for an input may take before it is made again.
pub(crate) const BRIEF: Duration = Duration::from_secs(30);

/// The time limit for moving this many bytes.
pub(crate) fn time_for(bytes: u64) -> Duration {
    SHORT + LONG.mul_f64(bytes as f64 / PIECE as f64)
}

/// An open store. Clones share it.
#[derive(Clone)]
pub struct Outside {
    caller: Caller,
    pub(crate) place: Place,
}

impl From<object_store::Error> for Error {
    fn from(error: object_store::Error) -> Self {
        use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
        let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |it| it.source());
        let (said, cause) = (error.to_string(), causes.last().map(ToString::to_string).unwrap_or_default());
        let text = if said.contains(&cause) { said } else { format!("{said}: {cause}") }.replace('\n', " ");
        let text = without(text, SECRETS.iter().flat_map(std::env::var));
        match error {
            NotFound { .. } | PermissionDenied { .. } | Unauthenticated { .. } => Self::Refused(text),
            _ => Self::Failed(text),
        }
    }
}

/// A server's refusal may quote the request, and errors go to the run's log, which every user can read.
fn without(text: String, secrets: impl Iterator<Item = String>) -> String {
    let text = secrets.filter(|secret| !secret.is_empty()).fold(text, |text, secret| text.replace(&secret, "…"));
    without_logins(&text)
}

impl Outside {
    /// Like [`Outside::open`], but it makes the folder if need be. That is private, as an agent's own is.
    pub async fn create(place: &Place) -> Result<Self> {
        if let Some(folder) = place.folder() {
            let make = move || {
                make_folder(&folder).map_err(about(&folder)).map_err(|error| match error.kind() {
                    ErrorKind::StorageFull | ErrorKind::QuotaExceeded => error.into(),
                    _ => Error::Refused(format!("{error}. Name a folder in which the agents' account may write")),
                })
            };
            within_at(place, SHORT, blocking(make)).await?;
        }
        Self::open(place).await
    }

    /// A folder must exist. A bucket is reached with the `AWS_` variables of this process.
    pub async fn open(place: &Place) -> Result<Self> {
        let (asked, place) = (place, place.clone());
        let open = move || {
            let objects: Arc<dyn ObjectStore> = match place.kind() {
                Kind::Folder(path) => {
                    Arc::new(LocalFileSystem::new_with_prefix(path.join(OWN_FOLDER))?.with_fsync(true))
                }
                Kind::Bucket { name, prefix } => Arc::new(PrefixStore::new(bucket(name, prefix, LONG)?, OWN_FOLDER)),
            };
            Ok(Self::through(calls::direct(objects, &place), place))
        };
        within_at(asked, SHORT, blocking(open)).await
    }

    /// The store that `caller` reaches.
    pub fn through(caller: Caller, place: Place) -> Self {
        Self { caller, place }
    }

    /// Makes a call, as for a machine that lacks the store.
    pub async fn call(&self, call: Call) -> Result<Said> {
        (self.caller)(call).await
    }

    pub(crate) async fn ask(&self, call: calls::Kind) -> Result<Said> {
        self.call(Call(call)).await
    }

    /// Whether some run has claimed it. A folder under a mount point has at most a probe.
    pub async fn is_claimed(&self) -> Result<bool> {
        Ok(self.list().await?.names().any(|name| matches!(name.object, Object::Claim | Object::Manifest)))
    }

    pub(crate) async fn list(&self) -> Result<Listing> {
        let found = self.ask(calls::Kind::List).await?.listed;
        Ok(Listing(found.iter().filter_map(|(name, bytes)| Some((Name::parse(name)?, *bytes))).collect()))
    }

    pub(crate) async fn has(&self, name: Name) -> Result<bool> {
        Ok(self.ask(calls::Kind::Has(name.path().into())).await?.is_so)
    }

    /// The object should have this many `bytes`.
    pub(crate) async fn get(&self, name: Name, bytes: u64) -> Result<Option<Vec<u8>>> {
        Ok(self.ask(calls::Kind::Get(name.path().into(), bytes)).await?.bytes)
    }

    /// Says whether it has written the object. With [`PutMode::Create`] it leaves one that exists.
    pub(crate) async fn put(&self, name: Name, bytes: Vec<u8>, mode: PutMode) -> Result<bool> {
        let replaces = mode == PutMode::Overwrite;
        Ok(self.ask(calls::Kind::Put { name: name.path().into(), bytes, replaces }).await?.is_so)
    }

    /// Writes an object, and fails unless the store then gives the same bytes back.
    pub(crate) async fn put_and_check(&self, name: Name, bytes: Vec<u8>) -> Result<()> {
        let hashed = |bytes: Vec<u8>| blocking(move || Ok((blake3::hash(&bytes), bytes)));
        let (length, (sent, bytes)) = (bytes.len() as u64, hashed(bytes).await?);
        self.put(name, bytes, PutMode::Overwrite).await?;
        for _ in 0..READS {
            self.ask(calls::Kind::Uncache(name.path().into())).await?;
            if hashed(self.get(name, length).await?.unwrap_or_default()).await?.0 == sent {
                return Ok(());
            }
        }
        Err(Error::Failed(format!("it gives {} back with other bytes than were written", name.path())))
    }

    pub(crate) async fn delete(&self, names: Vec<Name>) -> Result<()> {
        self.ask(calls::Kind::Delete(names.iter().map(|name| name.path().into()).collect())).await.map(drop)
    }

    pub(crate) async fn delete_drafts_before(&self, generation: Generation) -> Result<()> {
        self.ask(calls::Kind::DeleteDraftsBefore(generation)).await.map(drop)
    }
}

fn make_folder(store: &Path) -> io::Result<()> {
    let own = store.join(OWN_FOLDER);
    create_durably(store)?;
    DirBuilder::new().recursive(true).mode(0o700).create(&own)?;
    fs::read_dir(&own).and_then(|_| sync_parent(&own))
}

/// A bucket's client is kept, with its connections. Each of its requests ends after `limit`.
pub(crate) fn bucket(name: &str, prefix: &str, limit: Duration) -> Result<PrefixStore<AmazonS3>> {
    static CLIENTS: Mutex<BTreeMap<(String, Duration), AmazonS3>> = Mutex::new(BTreeMap::new());
    let (mut clients, key) = (CLIENTS.lock(), (name.to_owned(), limit));
    if !clients.contains_key(&key) {
        let (builder, limit) = (AmazonS3Builder::from_env().with_bucket_name(name), format!("{}s", limit.as_secs()));
        clients.insert(key.clone(), client(builder.with_config(Key::Client(ClientConfigKey::Timeout), limit))?);
    }
    Ok(PrefixStore::new(
        clients[&key].clone(),
        object_store::path::Path::parse(prefix).expect("a place has been checked"),
    ))
}

/// Without keys the library would ask a metadata address for some, so no such client is ever built.
pub(crate) fn client(builder: AmazonS3Builder) -> Result<AmazonS3> {
    let value = |key| builder.get_config_value(&key).filter(|value| !value.is_empty());
    if value(Key::AccessKeyId).is_none() || value(Key::SecretAccessKey).is_none() {
        let fix = "put AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment of every agent, \
                   and of the command if it names inputs in S3";
        return Err(Error::Refused(format!("the keys for S3 are missing: {fix}")));
    }
    let is_plain = value(Key::S3Endpoint).or(value(Key::Endpoint)).is_some_and(|it| it.starts_with("http://"));
    // It fails only if this was done before.
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but every agent has it already")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    // The leader tries again in any case, and meanwhile says what is wrong.
    let retry = RetryConfig { max_retries: 5, ..RetryConfig::default() };
    let built = builder.with_allow_http(is_plain).with_retry(retry).build();
    built.map_err(|error| Error::Refused(format!("{}. Check the AWS_ variables", Error::from(error))))
}

pub(crate) fn if_present<T>(result: object_store::Result<T>) -> Result<Option<T>> {
    match result {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        result => Ok(Some(result?)),
    }
}

pub(crate) async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(io::Error::from)?
}
