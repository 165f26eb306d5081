//! Reading the headers of many files once for a whole run.
//!
//! Every node must know where each of ten thousand tiles lies. So each reads its share of the headers, in tasks, and
//! all get the numbers through the flow. The launcher has no flow, and reads them on all its cores.

use std::path::PathBuf;
use std::sync::Arc;

use ledgerline::Arg;
use ledgerline_files::in_parallel;

use super::Inputs;
use crate::{Error, Job, Result, gather};

/// How many files one task opens.
const FILES_PER_TASK: usize = 32;
/// Every node opens so few by itself, which is quicker than waiting for the others.
const FEW: usize = 2;

impl Inputs<'_> {
    /// What `job` gives for each of some files: as many numbers as `count` says.
    pub fn of_each(
        &mut self,
        paths: &[PathBuf],
        count: impl Fn(usize) -> usize,
        job: impl Fn(usize) -> Result<Vec<f64>> + Send + Sync + 'static,
    ) -> Result<Vec<Vec<f64>>> {
        let places = Vec::from_iter(0..paths.len());
        let Some(flow) = self.flow.as_deref_mut().filter(|_| paths.len() > FEW) else {
            return in_parallel(&places, |&place| job(place));
        };
        let counts = Vec::from_iter(places.into_iter().map(count));
        let (job, mut jobs) = (Arc::new(job), Vec::new());
        for (first, own) in (0..).step_by(FILES_PER_TASK).zip(counts.chunks(FILES_PER_TASK)) {
            let (job, places) = (Arc::clone(&job), first..first + own.len());
            jobs.push(Job::new(own.iter().sum(), move || {
                Ok(places.clone().map(&*job).collect::<Result<Vec<_>>>()?.concat())
            }));
        }
        // Nodes that find other files in a folder must not take each other's word.
        let name = |path: &PathBuf| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let names = paths.iter().fold(0, |hash, path| name(path).as_str().fold(hash));
        self.shared.header_rounds += 1;
        match gather(flow, ("read headers", names), &format!("headers {}", self.shared.header_rounds), jobs) {
            Ok(all) => {
                let mut all = all.into_iter();
                Ok(counts.iter().map(|&count| all.by_ref().take(count).collect()).collect())
            }
            Err(failure) => {
                let error = Error::in_file(self.document.path(), &failure);
                self.shared.failure = Some(failure);
                Err(error)
            }
        }
    }
}
