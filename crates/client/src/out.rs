//! Where `--out` sends a cluster's results: to a folder on this machine, or to a bucket.

use std::fmt;
use std::path::PathBuf;

use anyhow::Result;
use clap::builder::{PathBufValueParser, TypedValueParser, ValueParser, ValueParserFactory};
use ledgerline_api::store::Place;
use ledgerline_api::{RunId, RunView};
use ledgerline_files::refuse_url;
use ledgerline_results::{Folder, Start};

use super::bucket::Bucket;
use super::fetch;
use crate::Cluster;
use crate::exit::bad_input;

/// What `--out` names.
#[derive(Clone)]
pub enum Destination {
    /// A folder on this machine.
    Folder(PathBuf),
    /// A place in S3.
    Bucket(Place),
}

impl ValueParserFactory for Destination {
    type Parser = ValueParser;

    fn value_parser() -> ValueParser {
        PathBufValueParser::new().try_map(Self::parse).into()
    }
}

impl fmt::Display for Destination {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(path) => path.display().fmt(f),
            Self::Bucket(place) => place.fmt(f),
        }
    }
}

impl Destination {
    /// The one that a path or a URL names.
    pub fn parse(path: PathBuf) -> Result<Self, String> {
        match refuse_url(&path) {
            Ok(()) => Ok(Self::Folder(path)),
            Err(_) => path.to_string_lossy().parse().map(Self::Bucket),
        }
    }

    /// Its path, if it is a folder.
    pub fn folder(&self) -> Option<PathBuf> {
        if let Self::Folder(path) = self { Some(path.clone()) } else { None }
    }

    /// The place in it for one of several runs.
    pub fn of_run(&self, run: RunId) -> Result<Self> {
        Ok(match self {
            Self::Folder(path) => Self::Folder(path.join(run.to_string())),
            Self::Bucket(place) => {
                Self::Bucket(format!("{}/{run}", place.to_string().trim_end_matches('/')).parse().map_err(bad_input)?)
            }
        })
    }

    /// Takes it for a run.
    pub fn hold(&self) -> Result<Out> {
        Ok(match self {
            Self::Folder(path) => Out::Folder(Folder::hold(path)?.into()),
            Self::Bucket(place) => Out::Bucket(Bucket(place.clone())),
        })
    }
}

/// A destination that this client has taken for a run.
pub enum Out {
    /// It is locked.
    Folder(Box<Folder>),
    /// It is marked only when it gets results.
    Bucket(Bucket),
}

impl Out {
    /// Refuses a run whose results could not go there, before it is submitted.
    pub async fn admits(&self, cluster: &mut Cluster, start: &Start) -> Result<()> {
        match self {
            Self::Folder(folder) => folder.admits(start).map_err(bad_input),
            Self::Bucket(bucket) => bucket.admits(cluster, &start.provenance).await,
        }
    }

    /// Makes a folder the run's. A bucket is left alone until the run is complete.
    pub fn begin(self, run: &RunView) -> Result<Self> {
        match self {
            Self::Folder(folder) => Ok(Self::Folder(fetch::begin(*folder, run)?.into())),
            bucket => Ok(bucket),
        }
    }
}
