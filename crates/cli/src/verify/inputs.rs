//! Holds a command and its inputs against those that a run recorded, each in its place.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::path::{Component, Path, PathBuf};

use anyhow::Result;
use ledgerline_files::{Pin, Tree, in_parallel, is_journal, is_object, shown};
use ledgerline_host::is_python;
use ledgerline_results::{Report, Source, path_in};

use super::Findings;
use crate::inputs::hash_of;
use crate::job::Job;
use crate::program::BuiltIn;

/// A file of today, and the recorded files of which it must be one.
type Pair<'a> = (PathBuf, Vec<&'a Source>);

/// Checks that the job's arguments and data are the run's, as the list's hash does not cover what a kernel loads. Code
/// and scenarios can change without changing the result, so a change to them is left unchecked.
pub(super) fn check(dir: &Path, report: &Report, job: &Job) -> Result<Findings> {
    let (mut findings, recorded) = (Findings::default(), &report.provenance);
    if job.built_in == Some(BuiltIn::Tasks) {
        return Ok(findings);
    }
    let Some(program) = &recorded.program else {
        findings.lacks("its command and inputs: it recorded none".into());
        return Ok(findings);
    };
    let mut pairs = Vec::new();
    if job.built_in.is_none() {
        pairs = pair_arguments(report, job, &mut findings);
        pairs.push((job.program.clone(), vec![program]));
    }
    let arguments = HashSet::<_>::from_iter(job.args.iter().filter_map(|arg| Some(path_in(arg)?.1)));
    let is_argument = |file: &PathBuf| job.built_in.is_none() && arguments.contains(&**file);
    for input in job.inputs.iter().filter(|file| !is_argument(file)) {
        let is_namesake = |source: &Source| Path::new(&source.path).file_name() == input.file_name();
        // A library may have made it since, as GDAL does for its statistics. A journal holds later commits.
        if job.companions.contains(input) && !recorded.inputs.iter().any(is_namesake) {
            match is_journal(input) && is_at_least(&recorded.release, 8) {
                true => findings.add(|| format!("{} holds changes that the run's input did not have", shown(input))),
                false => findings.unchecked.push(format!("{}: the run recorded no such file", shown(input))),
            }
            continue;
        }
        // Earlier releases recorded each file of a flood, however many it had.
        let files = match job.set(input).filter(|_| !is_at_least(&recorded.release, 6)) {
            Some(set) => set.paths().collect(),
            None => vec![input.clone()],
        };
        pairs.extend(files.into_iter().map(|file| (file.clone(), namesakes(report, &file))));
    }
    // The rest were given with `--input` or `--shared`.
    let paired: HashSet<&str> = pairs.iter().flat_map(|(_, sources)| sources).map(|it| it.path.as_str()).collect();
    for source in recorded.inputs.iter().filter(|source| !paired.contains(source.path.as_str())) {
        let moved = moved_with(source.path.as_ref(), program.path.as_ref(), &job.program);
        match moved.into_iter().chain([source.path.clone().into()]).find(|file| file.exists()) {
            Some(file) => pairs.push((file, vec![source])),
            None => findings.lacks(format!("the input {}: it is not there", source.path)),
        }
    }

    let pin = |(path, sources): &Pair| match path {
        _ if *path == job.program => Pin::program(path, hash_of),
        _ if let Some(set) = job.set(path) => Pin::folder(set, hash_of),
        _ if path.is_dir() => Pin::folder(&Tree::list(path, &left_out(report, job, path, sources))?, hash_of),
        _ => Pin::input(path, hash_of),
    };
    let hash = |pair: &Pair| match is_object(&pair.0) {
        true => job.hash_in_bucket(&pair.0, hash_of).map(|hash| (Some(hash), None)),
        false => pin(pair).map(|pin| (pin.hash(), Some(pin))),
    };
    let (hashes, pins): (Vec<_>, Vec<_>) = in_parallel(&pairs, hash)?.into_iter().unzip();
    let hashes = hashes.into_iter().flatten().map(|it| blake3::Hash::from(it).to_string());
    findings.pins = pins.into_iter().flatten().filter(|pin| !pin.is_program()).collect();
    let dir = dir.canonicalize()?;
    for ((file, sources), _) in
        pairs.iter().zip(hashes).filter(|((_, all), hash)| all.iter().all(|it| it.blake3 != *hash))
    {
        let name = shown(file);
        let in_dir = file.canonicalize().ok().and_then(|file| Some(file.strip_prefix(&dir).ok()?.to_str()?.to_owned()));
        let is_scenario = job.built_in.is_some() && job.args.last().is_some_and(|scenario| scenario == file);
        let was_input = |name: &String| sources.iter().any(|input| Path::new(&input.path).ends_with(name));
        let is_a_result = |name: &String| report.checksums.keys().any(|result| Path::new(result).starts_with(name));
        if in_dir.is_some_and(|name| is_a_result(&name) && was_input(&name)) {
            findings.replaced_input = Some(name.to_string());
        } else if *file == job.program || is_python(file) || is_scenario {
            findings.lacks(format!("whether the changes to {name} since the run alter its kernels"));
        } else {
            findings
                .add(|| format!("{name} is not an input that the run had in that place: the report has another hash"));
        }
    }
    Ok(findings)
}

/// What is no part of `folder`: the outputs of today, and those that the run had in its `sources`.
fn left_out(report: &Report, job: &Job, folder: &Path, sources: &[&Source]) -> Vec<PathBuf> {
    let outputs = report.provenance.outputs.iter().map(Path::new);
    let inside = outputs.flat_map(|output| sources.iter().flat_map(|source| output.strip_prefix(&source.path)));
    inside.map(|output| folder.join(output)).chain(job.outputs.clone()).collect()
}

/// Whether a release recorded such an argument: files after a `=` since 0.5, and folders since 0.6.
fn has_recorded(release: &str, before: &OsStr, path: &Path) -> bool {
    is_at_least(release, if path.is_dir() { 6 } else { 5 }) || before.is_empty() && !path.is_dir()
}

fn is_at_least(release: &str, minor: u32) -> bool {
    Vec::from_iter(release.split('.').map_while(|number| number.parse::<u32>().ok())) >= vec![0, minor]
}

/// Compares the arguments that are words, and pairs those that are files or folders.
fn pair_arguments<'a>(report: &'a Report, job: &Job, findings: &mut Findings) -> Vec<Pair<'a>> {
    let (recorded, args, mut pairs) = (&report.provenance, &job.args, Vec::new());
    let words = recorded.command.get(1..).unwrap_or_default();
    findings.note(format_args!("the number of arguments of `{}`", recorded.command.join(" ")), words.len(), args.len());
    // The report has the plain arguments' files first and in order, so the first that is left is the one that a word
    // named. Those after a `=` are last, and outputs are left out, so there the longer name chooses first.
    let (mut left, mut taken) = (Vec::from_iter(&recorded.inputs), HashMap::new());
    let mut both = Vec::from_iter(
        words.iter().zip(args).map(|(then, now)| (then, now, path_in(now).unwrap_or((now, Path::new(""))))),
    );
    both.sort_by_key(|(then, _, (before, _))| {
        (!before.is_empty()).then(|| Reverse(then.len().saturating_sub(before.len())))
    });
    for (then, now, (before, path)) in both {
        let (is_input, is_known) =
            (job.inputs.iter().any(|it| it == path), has_recorded(&recorded.release, before, path));
        let named = then.strip_prefix(&*before.to_string_lossy()).filter(|_| is_input && (is_known || path.is_file()));
        let source = named.and_then(|named| {
            *taken.entry(named).or_insert_with(|| {
                let named = PathBuf::from_iter(Path::new(named).components().filter(|it| *it != Component::CurDir));
                let mut fits = left.iter().map(|source| Path::new(&source.path).ends_with(&named));
                let place = if before.is_empty() { fits.position(|it| it) } else { fits.rposition(|it| it) };
                Some(left.remove(place?))
            })
        });
        match source {
            Some(source) => pairs.push((path.into(), vec![source])),
            None if is_input && !is_known => findings.lacks(format!(
                "{then}: release {} recorded no hash of such an argument. If the program writes it, give --output",
                recorded.release
            )),
            None if named.is_some_and(|named| Path::new(named) == path && !was_an_output(report, path)) => {
                findings.lacks(format!("{then}: the run had no such input. If the program writes it, give --output"))
            }
            None => findings.note("one of the run's arguments", then.as_str(), &now.to_string_lossy()),
        }
    }
    pairs
}

/// Releases before 0.6 guessed which arguments were outputs, and did not record that.
fn was_an_output(report: &Report, named: &Path) -> bool {
    !is_at_least(&report.provenance.release, 6) || is_listed_as_output(report, named)
}

pub(super) fn is_listed_as_output(report: &Report, named: &Path) -> bool {
    let named = named.strip_prefix(".").unwrap_or(named);
    report.provenance.outputs.iter().any(|output| Path::new(output).ends_with(named))
}

/// The recorded inputs whose paths end most like this one. If none has its name, it may be any of them, renamed.
fn namesakes<'a>(report: &'a Report, file: &Path) -> Vec<&'a Source> {
    let (file, inputs) = (std::path::absolute(file).unwrap_or_default(), &report.provenance.inputs);
    let likeness = |source: &Source| common_end(source.path.as_ref(), &file);
    let most = inputs.iter().map(likeness).max();
    inputs.iter().filter(|source| Some(likeness(source)) == most).collect()
}

/// Where `file` is, if it has moved along with a program that was at `then` and is at `now`.
fn moved_with(file: &Path, then: &Path, now: &Path) -> Option<PathBuf> {
    let steps = Some(common_end(then, now)).filter(|&steps| steps > 0)?;
    Some(now.ancestors().nth(steps)?.join(file.strip_prefix(then.ancestors().nth(steps)?).ok()?))
}

fn common_end(one: &Path, other: &Path) -> usize {
    one.components().rev().zip(other.components().rev()).take_while(|(one, other)| one == other).count()
}

/// Whether the run read a file that lies in its own results folder.
pub(super) fn lie_in(dir: &Path, report: &Report) -> bool {
    let inputs = report.provenance.inputs.iter().flat_map(|input| Path::new(&input.path).canonicalize());
    dir.canonicalize().is_ok_and(|dir| inputs.into_iter().any(|input| input.starts_with(&dir)))
}
