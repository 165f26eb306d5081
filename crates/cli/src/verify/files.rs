//! Holds a results folder against the checksums that its run recorded.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::Result;
use ledgerline_core::Digest;
use ledgerline_files::in_parallel;
use ledgerline_results::{Checksum, REPORT_FILE, Report, dump_file, published_files};

use super::{Findings, Results};

/// Checks that each result file has the bytes that its owners delivered. One that `fetch --only` left out may be missing.
pub(super) fn check_results(dir: &Path, found: &Results) -> Result<Findings> {
    let (checksums, mut findings) = (&found.report.checksums, Findings::default());
    if Report::is_altered(dir) {
        findings.add(|| format!("{REPORT_FILE} has other bytes than the run wrote"));
    } else if checksums.is_empty() {
        return check_results_without_checksums(dir, found);
    }
    let added = found.report.not_fetched.iter().filter(|(name, _)| dir.join(name).exists());
    let checksums = Vec::from_iter(checksums.iter().chain(added));
    let names = Vec::from_iter(checksums.iter().map(|(name, _)| name.as_str()));
    for ((name, right), found) in checksums.into_iter().zip(Checksum::of_files(dir, &names)) {
        match found {
            Ok(found) if found == *right => {}
            Ok(Checksum { bytes, .. }) if bytes != right.bytes => {
                findings.add(|| format!("{name} has {bytes} bytes, and should have {}", right.bytes));
            }
            Ok(_) => findings.add(|| format!("{name} has other bytes than the run wrote")),
            Err(error) if error.kind() == ErrorKind::NotFound => findings.add(|| format!("{name} is missing")),
            Err(error) => findings.add(|| format!("{name} can't be read: {error}")),
        }
    }
    Ok(findings)
}

/// The first release listed its files, and only a dumped tile has a digest to be held against.
fn check_results_without_checksums(dir: &Path, found: &Results) -> Result<Findings> {
    let mut findings = Findings::default();
    let mut files = std::collections::BTreeSet::from_iter(published_files(dir)?);
    for missing in files.extract_if(.., |file| !dir.join(file).exists()) {
        findings.add(|| format!("{missing} is missing"));
    }
    let dumps = (0..).zip(&found.tiles).filter_map(|(tile, line)| Some((files.take(&dump_file(tile))?, line)));
    let damaged = in_parallel(&Vec::from_iter(dumps), |(file, line)| {
        std::fs::read(dir.join(file)).map(|bytes| (Digest::of(&bytes) != line.xxh3).then(|| file.clone()))
    })?;
    damaged.into_iter().flatten().for_each(|file| findings.add(|| format!("{file} has other bytes than its tile")));
    let release = &found.report.provenance.release;
    findings.unchecked.push(format!("the bytes of its files: release {release} recorded no checksums"));
    Ok(findings)
}
