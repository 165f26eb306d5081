//! Values outside the tiles that nodes compare by name, so that an error can say which one differs.

use std::collections::BTreeMap;

use ledgerline_core::Digest;
use ledgerline_core::control::Values;

use crate::raw::{VariableLog, fold_bytes};
use crate::{Arg, Flow, Result};

/// Later files are compared only through the walk's hash, since each report repeats all the names.
const NAMED_FILES: usize = 256;

/// The most names that an error lists.
const LISTED: usize = 12;

#[derive(Default)]
pub(crate) struct Compared {
    values: Values,
    /// Whether the run has yet to hear of some.
    has_news: bool,
    /// How often each named file has been written from its start.
    files: BTreeMap<String, usize>,
    named_files: usize,
    /// The values that saves depend on.
    saved: Vec<String>,
}

/// The digest of any number of bytes.
pub fn digest_of(bytes: &[u8]) -> u64 {
    fold_bytes(0, &Digest::of(bytes).0)
}

impl Compared {
    fn add(&mut self, what: String, digest: u64) {
        self.values.fixed.push((what, digest));
        self.has_news = true;
    }

    /// Takes note of the bytes that a file begins with.
    pub fn file(&mut self, file: &str, bytes: &[u8]) {
        if self.named_files < NAMED_FILES {
            self.named_files += 1;
            let count = self.files.entry(file.into()).and_modify(|count| *count += 1).or_insert(1);
            let again = if *count == 1 { String::new() } else { format!(" (write {count})") };
            self.add(format!("the result file `{file}`{again}"), digest_of(bytes));
        }
    }
}

impl Flow {
    /// Fails the run, naming `what`, unless all nodes and all their starts give this digest for it. Every node must
    /// make this call at the same place in the list, and only once for each `what`. The saves of 0.3.0 have
    /// `earlier` for it.
    pub fn compare_value(&mut self, what: &str, digest: u64, earlier: u64) {
        self.walk.note_value(what.fold(digest), what.fold(earlier));
        self.compared.saved.push(what.into());
        self.compared.add(what.into(), digest);
    }

    /// In its place, for a value that no task reads. Saves up to 0.4.0 may cover it all the same.
    pub fn note_unread_value(&mut self, what: &str, digest: u64, earlier: u64) {
        self.walk.note_unread_value(what.fold(digest), what.fold(earlier));
    }

    /// On a node, where to note what is learnt of the program's variables. Saves keep all that was noted before their
    /// tasks ended, and the run judges it once all tasks have.
    pub fn variable_log(&self) -> Option<VariableLog> {
        self.backend.variable_log()
    }

    /// Has the nodes compare the fields of the report, which are final once the list has ended.
    pub(crate) fn compare_report(&mut self) {
        self.compared.values.fields = Some(self.exports.fields().iter().map(|(key, _)| key.clone()).collect());
        self.compared.has_news = true;
        for (key, value) in self.exports.fields() {
            self.compared.add(format!("the report's field `{key}`"), digest_of(value.to_string().as_bytes()));
        }
    }

    /// Sends what is new. It goes ahead of the walk's hashes, which would show a difference without naming it.
    pub(crate) fn send_values(&mut self) {
        if std::mem::take(&mut self.compared.has_news) {
            self.backend.compare(&self.compared.values);
        }
    }

    /// The walk is at a stop, just after the call that `what` describes.
    pub(crate) fn stop(&mut self, what: &dyn Fn() -> String) -> Result<()> {
        self.send_values();
        self.backend.stop(&mut self.walk, what).map_err(|error| match &self.compared.saved[..] {
            [] => error,
            saved => anyhow::anyhow!(
                "{error:#}. These must be as they were, too: {}{}",
                saved[..saved.len().min(LISTED)].join(", "),
                if saved.len() > LISTED { ", and the other variables that kernels read" } else { "" }
            ),
        })
    }
}
