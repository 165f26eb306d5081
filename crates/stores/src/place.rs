//! Where a store is.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

const LONGEST: usize = 800;

/// An absolute path, or `s3://BUCKET/PREFIX`. It has no key and no server's address: each agent has its own.
#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Place(String);

pub(crate) enum Kind<'a> {
    Folder(PathBuf),
    Bucket { name: &'a str, prefix: &'a str },
}

impl Place {
    /// Its path, unless it is in a bucket.
    pub fn folder(&self) -> Option<PathBuf> {
        if let Kind::Folder(path) = self.kind() { Some(path) } else { None }
    }

    pub(crate) fn kind(&self) -> Kind<'_> {
        let Some(rest) = self.0.strip_prefix("s3://") else { return Kind::Folder(self.0.clone().into()) };
        let (name, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        Kind::Bucket { name, prefix }
    }
}

/// A `/` at the end makes no difference.
impl PartialEq for Place {
    fn eq(&self, other: &Self) -> bool {
        self.0.trim_end_matches('/') == other.0.trim_end_matches('/')
    }
}

impl TryFrom<String> for Place {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        if text.len() > LONGEST || text.contains(char::is_control) {
            return Err(format!("a store's name has up to {LONGEST} bytes, and no control character"));
        }
        let place = Self(text);
        let is_a_bucket = |name: &str| {
            name.starts_with(|it: char| it.is_ascii_alphanumeric())
                && name.chars().all(|it| it.is_ascii_alphanumeric() || "._-".contains(it))
        };
        match place.kind() {
            Kind::Folder(path) if path.is_relative() => Err("give a folder, or s3://BUCKET/PREFIX".into()),
            Kind::Bucket { name, .. } if !is_a_bucket(name) => {
                Err("give s3://BUCKET/PREFIX. The server's address and the keys belong in the agents' environment"
                    .into())
            }
            Kind::Bucket { prefix, .. }
                if prefix.starts_with('/') || object_store::path::Path::parse(prefix).is_err() =>
            {
                Err("give a prefix without `//`, `.` or `..`".into())
            }
            _ => Ok(place),
        }
    }
}

/// Reads what a user has typed. A relative path starts at the working folder.
impl FromStr for Place {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if ledgerline_files::refuse_url(text.as_ref()).is_err() || text.starts_with("s3:") {
            return text.to_owned().try_into();
        }
        let path = std::path::absolute(text).map_err(|error| error.to_string())?;
        path.into_os_string().into_string().map_err(|_| "give a path that is UTF-8")?.try_into()
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
