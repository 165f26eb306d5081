//! URLs where paths are expected. An object in S3 goes by the path that GDAL gives it, such as `/vsis3/bucket/dem.tif`.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

const BUCKETS: &str = "/vsis3";

/// The path of what a user has named, which may be `s3://BUCKET/KEY`.
pub fn path_or_object(written: &Path) -> PathBuf {
    let key = written.to_str().and_then(|text| text.strip_prefix("s3://"));
    key.map_or(written.into(), |key| format!("{BUCKETS}/{key}").into())
}

/// The bucket and the key, if a path is that of an object or a prefix in S3.
pub fn in_bucket(path: &Path) -> Option<(String, String)> {
    let normal = path.starts_with(BUCKETS).then(|| crate::normalized(path))?.ok()?;
    let text = normal.strip_prefix(BUCKETS).ok()?.to_string_lossy();
    let (bucket, key) = text.split_once('/').unwrap_or((&text, ""));
    Some((bucket.into(), key.into()))
}

/// Whether it is.
pub fn is_object(path: &Path) -> bool {
    in_bucket(path).is_some()
}

/// A path as its user would write it.
pub fn shown(path: &Path) -> String {
    in_bucket(path).map_or_else(|| path.display().to_string(), |(bucket, key)| format!("s3://{bucket}/{key}"))
}

/// Refuses a URL such as `s3://bucket/run`, which the system would take for a local folder named `s3:`.
pub fn refuse_url(path: &Path) -> io::Result<()> {
    let is_scheme =
        |text: &str| !text.is_empty() && text.chars().all(|it| it.is_ascii_alphanumeric() || "+.-".contains(it));
    if path.to_string_lossy().split_once("://").is_some_and(|(scheme, _)| is_scheme(scheme)) {
        let why = "it is a URL, and only a path on this machine works here. Give a local or mounted one, and copy the files yourself";
        return Err(io::Error::new(ErrorKind::InvalidInput, why));
    }
    Ok(())
}

/// A message in which no URL has a user's name or password. Either may be a secret, and every user reads a run's errors.
pub fn without_logins(text: &str) -> String {
    let hide = |(index, rest): (usize, &str)| {
        let authority = rest.split(|it: char| it == '/' || it.is_whitespace()).next().unwrap_or_default();
        authority.rfind('@').filter(|_| index > 0).map_or(rest.into(), |at| format!("…{}", &rest[at..]))
    };
    Vec::from_iter(text.split("://").enumerate().map(hide)).join("://")
}

#[cfg(test)]
mod tests {
    #[test]
    fn logins_leave_urls_and_nothing_else_does() {
        let said = "ana@h: GET http://proxy:p@ss@h:1/a@b, https://token@h and s3://runs for ben@h";
        assert_eq!(super::without_logins(said), "ana@h: GET http://…@h:1/a@b, https://…@h and s3://runs for ben@h");
    }
}
