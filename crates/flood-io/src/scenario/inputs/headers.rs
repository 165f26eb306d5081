//! Reading the headers of many files once for a whole run.
//!
//! Every node must know where each of ten thousand tiles lies. So each reads its share of the headers, in tasks, and
//! all get the numbers through the flow. The launcher has no flow, and reads them on all its cores.

use std::path::PathBuf;
use std::sync::Arc;

use ledgerline::{Arg, Flow, Read};
use ledgerline_files::in_parallel;

use super::Inputs;
use crate::{Error, Result};

/// How many files one task opens.
const FILES_PER_TASK: usize = 32;
/// Every node opens so few by itself, which is quicker than waiting for the others.
const FEW: usize = 2;
/// The tasks' groups lie beyond the solver's.
const FIRST_GROUP: u64 = 1 << 44;

/// Gives the numbers of the file with a place in a list.
type Job = Arc<dyn Fn(usize) -> Result<Vec<f64>> + Send + Sync>;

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
        match gather(flow, &mut self.shared.header_tasks, paths, &counts, Arc::new(job)) {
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

/// `tasks` counts those of the whole scenario.
fn gather(
    flow: &mut Flow,
    tasks: &mut u64,
    paths: &[PathBuf],
    counts: &[usize],
    job: Job,
) -> ledgerline::Result<Vec<f64>> {
    let mut each = Vec::new();
    for (first, own) in (0..).step_by(FILES_PER_TASK).zip(counts.chunks(FILES_PER_TASK)) {
        *tasks += 1;
        let (job, places, len) = (Arc::clone(&job), first..first + own.len(), own.iter().sum());
        let tile = flow.tile::<f64>(&format!("headers {tasks}"), len, FIRST_GROUP + *tasks);
        // Nodes that find other files in a folder must not take each other's word.
        let name = |path: &PathBuf| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let names = paths[places.clone()].iter().fold(0, |hash, path| name(path).as_str().fold(hash));
        flow.task_with("read headers", names, (None::<Read<u8>>, tile.fill()), move |_, (_, to)| {
            let numbers = places.clone().map(&*job).collect::<Result<Vec<_>>>()?.concat();
            if numbers.len() != to.len() {
                return Err(ledgerline::bad_input("an input changed while it was in use. Start the run again"));
            }
            to.copy_from_slice(&numbers);
            Ok(())
        });
        each.push(tile.read());
    }
    let all = flow.tile::<f64>(&format!("all headers {tasks}"), counts.iter().sum(), FIRST_GROUP);
    flow.task("gather headers", (each, all.fill()), |(each, all)| all.copy_from_slice(&each.concat()));
    flow.read(all)
}
