//! The options of `submit --store`.

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

use ledgerline_api::store::{Identity, Place, Start, Storing};
use ledgerline_client::program::BuiltIn;

use crate::options::positive_seconds;

#[derive(clap::Args, Clone)]
#[group(skip)]
pub(super) struct Args {
    /// Also keep a save, and then the results, outside the cluster: in a folder that every machine has at this path, or at
    /// s3://BUCKET/PREFIX. The same command goes on from there, on any cluster
    #[arg(long, value_name = "FOLDER|URL")]
    store: Option<Place>,
    /// The time between stored saves. One is also stored when a machine gets notice, and when the run stops
    #[arg(long, value_name = "SECONDS", default_value = "600", value_parser = positive_seconds, requires = "store")]
    store_every: Duration,
    /// Go on from your program's stored work, if there is any. This vouches that all it reads beside its inputs is unchanged
    #[arg(long, requires = "store", conflicts_with = "fresh")]
    resume: bool,
    /// Delete the stored work, and start anew
    #[arg(long, requires = "store")]
    fresh: bool,
}

impl Args {
    /// The store, if it is a folder. It is never a part of an input.
    pub fn folder(&self) -> Option<PathBuf> {
        self.store.as_ref()?.folder()
    }

    pub fn storing(&self, words: &[OsString], identity: &ledgerline_local::Identity) -> Option<Storing> {
        let start = match BuiltIn::named(&words[0]) {
            _ if self.fresh => Start::Fresh,
            None if !self.resume => Start::Unsaid,
            _ => Start::Resume,
        };
        let [program, args, inputs] = identity.hashes();
        Some(Storing {
            place: self.store.clone()?,
            every: self.store_every,
            identity: Identity { program, args, inputs },
            start,
        })
    }
}
