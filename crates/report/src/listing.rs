//! The files of a run, by its own report, and whether they are as it wrote them.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result, bail};
use ledgerline_results::{Checksum, REPORT_FILE};
use serde::Deserialize;
use serde_json::Value;

use crate::choice::{Choice, path};

pub struct Listing {
    pub report: Value,
    /// In order.
    pub files: Vec<String>,
    /// Those that the page would have, if `fetch --only` had not left them out.
    pub not_fetched: Vec<String>,
    /// A cluster's own record of a run has none, as its files come straight from there.
    checksums: BTreeMap<String, Checksum>,
}

impl Listing {
    pub fn of(results: &Path) -> Result<Self> {
        let present = files_in(results).with_context(|| format!("can't list {}", results.display()))?;
        // A member's files are in the report of its ensemble.
        let (whole, own) = (results.canonicalize()?, results.join(REPORT_FILE));
        let (file, prefix) = match whole.file_name().filter(|_| !own.exists()) {
            Some(name) => (whole.with_file_name(REPORT_FILE), format!("{}/", name.display())),
            None => (own, String::new()),
        };
        let unchecked =
            || format!("{} has no results of a flood that can be checked against a {REPORT_FILE}", results.display());
        let report: Value = serde_json::from_slice(&fs::read(file).with_context(unchecked)?).with_context(unchecked)?;
        let within = |(name, sum): (String, Checksum)| Some((name.strip_prefix(&prefix)?.to_owned(), sum));
        let listed = |key: &str| {
            let all = Option::<BTreeMap<String, Checksum>>::deserialize(&report[key]).with_context(unchecked)?;
            anyhow::Ok(all.map(|all| BTreeMap::from_iter(all.into_iter().filter_map(within))))
        };
        let (checksums, left_out) = (listed("checksums")?, listed("not_fetched")?.unwrap_or_default());
        let files = match &checksums {
            Some(checksums) => checksums.keys().cloned().collect(),
            None => present,
        };
        let mut not_fetched =
            Choice::among(&Vec::from_iter(files.iter().chain(left_out.keys()).cloned()), &[])?.files();
        not_fetched.retain(|name| left_out.contains_key(name));
        Ok(Self { report, files, not_fetched, checksums: checksums.unwrap_or_default() })
    }

    /// Refuses any of some files that is missing or has changed.
    pub fn check(&self, results: &Path, names: &[String]) -> Result<()> {
        let names = Vec::from_iter(names.iter().map(String::as_str).filter(|name| self.checksums.contains_key(*name)));
        for (name, found) in names.iter().zip(Checksum::of_files(results, &names)) {
            let why = match found {
                Ok(found) if found == self.checksums[*name] => continue,
                Ok(_) => "is not as its run wrote it".to_owned(),
                Err(error) => format!("can't be read: {error}"),
            };
            bail!("{} {why}. Copy, fetch or make the results again", results.join(name).display());
        }
        Ok(())
    }
}

/// The files of a folder and of its folders, in order. Earlier results and links to folders are left out.
fn files_in(results: &Path) -> io::Result<Vec<String>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(results)? {
        let (entry, mut inner) = (entry?, Vec::new());
        let name = entry.file_name().to_string_lossy().into_owned();
        if !entry.file_type()?.is_dir() {
            files.push(name);
            continue;
        } else if !name.starts_with("ledgerline") && !name.starts_with('.') {
            inner = fs::read_dir(entry.path())?.collect::<io::Result<_>>()?;
        }
        files.extend(inner.iter().map(|it| path(&name, &it.file_name().to_string_lossy())));
    }
    files.sort();
    Ok(files)
}
