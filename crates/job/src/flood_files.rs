//! A flood's files, of which there may be tens of thousands.

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::PathBuf;

use ledgerline_chunks::{Extracts, into_packs};
use ledgerline_files::{Tree, is_object, without_steps_back};
use ledgerline_flood::io::Scenario;

/// A set of so many files, such as a terrain's tiles, goes to a cluster in packs.
const MANY: usize = 16;
/// If a flood has more files, each such set counts as one input, with one pin and one line in the report.
const LISTED_MAX: usize = 1000;

/// The files that a flood reads by chunk.
#[derive(Clone, Debug)]
pub struct FloodFiles {
    sets: Vec<Vec<PathBuf>>,
    /// The sets that count as one input, by the names that stand for them.
    pub as_one: HashMap<PathBuf, Tree>,
    /// What was taken from them once, so that no node need read them through.
    pub extracts: Extracts,
}

impl FloodFiles {
    /// Also returns the job's inputs.
    pub fn new(scenario: &Scenario) -> io::Result<(Self, Vec<PathBuf>)> {
        // A VRT on this machine may have its tiles in S3.
        let apart = |set: &Vec<PathBuf>| <[Vec<_>; 2]>::from(set.iter().cloned().partition(|path| !is_object(path)));
        let sets = &Vec::from_iter(scenario.input_sets().iter().flat_map(apart).filter(|set| !set.is_empty()))[..];
        let extracts = scenario.extracts().clone();
        let (mut files, mut inputs) = (Self { sets: sets.into(), as_one: HashMap::new(), extracts }, Vec::new());
        let lists_all = files.paths().count() <= LISTED_MAX;
        for (set, new) in sets.iter().zip(new_files(sets)) {
            // A file that no earlier set has gives it a name of its own.
            let Some(first) = new.first().filter(|_| !lists_all && set.len() >= MANY) else {
                inputs.extend(set.iter().cloned());
                continue;
            };
            let tree = Tree::of_files(set)?;
            let mut name = first.clone();
            name.as_mut_os_string().push(format!(" and {} more", set.len() - 1));
            inputs.push(name.clone());
            files.as_one.insert(name, tree);
        }
        Ok((files, inputs))
    }

    /// All of them, as the scenario opens them.
    pub fn paths(&self) -> impl Iterator<Item = &PathBuf> {
        self.sets.iter().flatten()
    }

    /// What a cluster holds: each list is one file, or a pack.
    pub fn stored(&self) -> io::Result<Vec<Vec<PathBuf>>> {
        let mut stored = Vec::new();
        for set in &new_files(&self.sets) {
            if set.len() < MANY {
                stored.extend(set.chunks(1).map(<[_]>::to_vec));
            } else if is_object(&set[0]) {
                stored.push(set.clone());
            } else {
                let tree = Tree::of_files(set)?;
                stored.extend(into_packs(&tree.root, &tree.files)?);
            }
        }
        Ok(stored)
    }
}

/// The sets without the files that came before, which a scenario may have spelt in another way.
fn new_files(sets: &[Vec<PathBuf>]) -> Vec<Vec<PathBuf>> {
    let mut seen = HashSet::new();
    let mut is_new = |path: &&PathBuf| without_steps_back(path).map_or(true, |place| seen.insert(place));
    sets.iter().map(|set| set.iter().filter(&mut is_new).cloned().collect()).collect()
}
