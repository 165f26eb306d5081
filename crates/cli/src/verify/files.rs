//! Holds a results folder against what its run recorded: its files' checksums and its inputs' hashes.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::Result;
use ledgerline_blobs::Blob;
use ledgerline_core::Digest;
use ledgerline_files::in_parallel;
use ledgerline_host::is_python;
use ledgerline_results::{Checksum, Report, dump_file, published_files};

use super::{Findings, Results};
use crate::job::Job;
use crate::program::BuiltIn;

/// Checks that each result file has the bytes that its owners delivered.
pub(super) fn check_results(dir: &Path, found: &Results) -> Result<Findings> {
    let (checksums, mut findings) = (&found.report.checksums, Findings::default());
    if checksums.is_empty() {
        return check_results_without_checksums(dir, found);
    }
    let names = Vec::from_iter(checksums.keys().map(String::as_str));
    for ((name, right), found) in checksums.iter().zip(Checksum::of_files(dir, &names)) {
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
        std::fs::read(dir.join(file)).map(|bytes| (Digest::of(&bytes).to_string() != line.xxh3).then(|| file.clone()))
    })?;
    damaged.into_iter().flatten().for_each(|file| findings.add(|| format!("{file} has other bytes than its tile")));
    let release = &found.report.provenance.release;
    findings.unchecked.push(format!("the bytes of its files and inputs: release {release} recorded no checksums"));
    Ok(findings)
}

/// Checks that the job's data are the run's, as the list's hash does not cover what a kernel loads. Code and
/// scenarios can change without changing the result, so for them it only takes note.
pub(super) fn check_inputs(dir: &Path, report: &Report, job: &Job) -> Result<Findings> {
    let (mut findings, recorded) = (Findings::default(), &report.provenance);
    if job.built_in == Some(BuiltIn::Tasks) {
        return Ok(findings);
    } else if recorded.program.is_none() {
        findings.unchecked.extend((!report.checksums.is_empty()).then(|| "its inputs: it recorded none".into()));
        return Ok(findings);
    }
    let files = Vec::from_iter(job.inputs.iter().chain(job.built_in.is_none().then_some(&job.program)));
    let hashes = in_parallel(&files, |file| Blob::of_file(file).map(|blob| blob.to_string()))?;
    let then = || recorded.inputs.iter().chain(&recorded.program).map(|source| &source.blake3);
    // Otherwise the others are files that were not there then, such as one that the program itself writes.
    let lacks_an_input = recorded.inputs.iter().any(|input| !hashes.contains(&input.blake3));
    let dir = dir.canonicalize()?;
    for (file, _) in files.into_iter().zip(&hashes).filter(|(_, hash)| then().all(|then| then != *hash)) {
        let name = file.display();
        let in_dir = file.canonicalize().ok().and_then(|file| Some(file.strip_prefix(&dir).ok()?.to_str()?.to_owned()));
        let is_scenario = job.built_in.is_some() && job.args.last().is_some_and(|scenario| scenario == file);
        let was_input = |name: &String| recorded.inputs.iter().any(|input| Path::new(&input.path).ends_with(name));
        if in_dir.is_some_and(|name| report.checksums.contains_key(&name) && was_input(&name)) {
            findings.replaced_input = Some(name.to_string());
        } else if *file == job.program || is_python(file) || is_scenario {
            findings.unchecked.push(format!("whether the changes to {name} since the run alter its kernels"));
        } else if lacks_an_input {
            findings.add(|| format!("{name} is not an input that the run had: its hash is not in the report"));
        }
    }
    Ok(findings)
}
