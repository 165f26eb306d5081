//! Whether a submission is the job that its token already stands for.

use std::path::Path;

use ledgerline_api::options::RunOptions;
use ledgerline_api::package::{Arg, HELD_BACK, Package};
use ledgerline_api::{Submission, hash_value};
use ledgerline_blobs::Blob;
use ledgerline_registry::{Fingerprint, Spec};

/// What a submission computes.
pub struct Job {
    options: RunOptions,
    package: Package,
}

impl Job {
    pub fn of(Submission { options, package, .. }: &Submission) -> Self {
        Self { options: options.clone(), package: package.clone() }
    }

    /// It leaves out the variables, since it outlives its run and must tell nothing of a secret.
    pub fn fingerprint(&self) -> Fingerprint {
        hash_value(&(self.options.nodes, outline(&self.options, &self.package)))
    }

    /// The fingerprint that releases up to 0.4 stored, with `program` as the first file.
    fn old_fingerprint(&self, program: Blob) -> Fingerprint {
        let files = Vec::from_iter([program].into_iter().chain(self.package.files.iter().skip(1).map(|it| it.blob)));
        hash_value(&(self.options.nodes, files, &self.package.args))
    }

    /// Whether this is the job with that fingerprint, and with that spec unless its run has been removed.
    pub fn is(&self, fingerprint: Fingerprint, spec: Option<&Spec>) -> bool {
        let program = spec.map_or(&self.package, |spec| &spec.package).files[0].blob;
        let is_alike = |Spec { options, package, .. }: &Spec| {
            outline(options, package) == outline(&self.options, &self.package) && runs_alike(package, &self.package)
        };
        [self.fingerprint(), self.old_fingerprint(program)].contains(&fingerprint) && spec.is_none_or(is_alike)
    }
}

/// The files as the program finds them from its working folder, its arguments, and which results are asked for.
type Outline<'a> = (Vec<(&'a [u8], Blob)>, &'a [Arg], bool, bool);

fn outline<'a>(options: &RunOptions, package: &'a Package) -> Outline<'a> {
    let place = |path: &'a Path| path.strip_prefix(&package.folder).unwrap_or(path).as_os_str().as_encoded_bytes();
    // A built-in program is the same job in every release, though the command that has it is another file.
    let files = package.files.iter().skip(is_built_in(package).into());
    (files.map(|file| (place(&file.path), file.blob)).collect(), &package.args, options.dump, options.trace)
}

fn is_built_in(package: &Package) -> bool {
    let starts = |name: &str| package.args.starts_with(&["program", name, "--"].map(|word| Arg::Text(word.into())));
    // The first release did not record the command.
    package.provenance.command.first().map_or_else(|| ["tasks", "flood"].into_iter().any(starts), |name| starts(name))
}

/// Whether the same files get the same variables and the same Python. Another release may send more or fewer variables.
fn runs_alike(a: &Package, b: &Package) -> bool {
    let agrees = |(name, value): &(String, String)| {
        name == HELD_BACK || b.env.iter().all(|(other, its)| other != name || its == value)
    };
    let is_upgraded = a.provenance.release != b.provenance.release;
    let builds_alike = a.provenance.requirements.is_some() == b.provenance.requirements.is_some();
    a.python == b.python && builds_alike && (a.env == b.env || is_upgraded && a.env.iter().all(agrees))
}

#[cfg(test)]
mod tests {
    use ledgerline_api::options::Size;
    use ledgerline_api::package::Input;
    use ledgerline_coordinator::SaveEvery;
    use ledgerline_results::Provenance;

    use super::*;

    /// A task list as a release submits it, with a command that is `bytes` long.
    fn job(release: &str, bytes: u64, list: &str, rate: &str) -> Job {
        let file = |path: &str, bytes| Input {
            path: path.into(),
            blob: Blob { hash: [0; 32], bytes },
            shared: false,
            modified: None,
            mode: None,
        };
        let package = Package {
            files: vec![file("/bin/ledgerline", bytes), file(list, 7)],
            args: ["program", "tasks", "--"].map(|word| Arg::Text(word.into())).into(),
            folder: "/home".into(),
            env: vec![("RATE".into(), rate.into()), (HELD_BACK.into(), release.into())],
            python: None,
            folders: Default::default(),
            chunk_files: None,
            protocol: None,
            pythons: None,
            provenance: Provenance { release: release.into(), command: vec!["tasks".into()], ..Provenance::default() },
        };
        let options = RunOptions {
            nodes: 2,
            fit_to: None,
            workers: None,
            memory: None,
            receive_buffer: None,
            replay_budget: None,
            roll_back: false,
            fixed_shares: false,
            copies: 2,
            save_every: SaveEvery::Auto,
            stall_timeout: Default::default(),
            time_limit: None,
            audit: 0.0,
            dump: false,
            trace: false,
            gpu: false,
        };
        Job { options, package }
    }

    #[test]
    fn a_token_that_an_earlier_release_stored_stands_for_the_same_job_and_no_other() {
        let old = job("0.4.0", 4, "/home/list", "1");
        let stored = old.old_fingerprint(old.package.files[0].blob);
        let settings = old.options.settings(Size::default());
        let spec = Spec { options: old.options, settings, package: old.package, secret: [0; 32] };
        assert!(job("0.5.0", 5, "/home/list", "1").is(stored, Some(&spec)));
        assert!(!job("0.5.0", 5, "/home/other", "1").is(stored, Some(&spec)));
        assert!(!job("0.5.0", 5, "/home/list", "2").is(stored, Some(&spec)));
    }
}
