//! What makes two commands the same run, for the saves of `run` and for the store of `submit`.

use std::ffi::OsString;
use std::path::{Path, absolute};

use ledgerline_core::NodeId;
use ledgerline_host::Exec;
use ledgerline_local::Identity;

use crate::inputs::Hashed;
use crate::job::Job;
use crate::program::BuiltIn;

impl Job {
    /// `hashed` has its inputs and its program. A variable that is not set has no value.
    pub fn identity(
        &self,
        nodes: NodeId,
        words: &[OsString],
        hashed: &[Hashed],
        variables: impl Iterator<Item = (String, Option<OsString>)>,
    ) -> Identity {
        let (program, inputs): (Vec<_>, Vec<_>) = hashed.iter().partition(|file| file.path == self.program);
        let inputs = Vec::from_iter(inputs.into_iter().map(|input| (input.path.clone(), self.with_name(input))));
        let built_in = |program| Identity::by_contents(nodes, &Exec::of(&self.command()), program, &inputs);
        match self.built_in {
            Some(BuiltIn::Flood) => built_in(blake3::hash(env!("FLOOD_SOLVER").as_bytes()).into()),
            Some(BuiltIn::Tasks) => built_in(program[0].hash),
            None => {
                // The same files as plain inputs make another run.
                let builds = self.requirements.as_ref().map(|_| ("--requirements".into(), None));
                let mut variables = Vec::from_iter(variables.chain(builds).map(variable_hash));
                variables.sort();
                variables.dedup();
                let hashes = inputs.iter().map(|(_, hash)| *hash).chain(variables).collect();
                Identity::of_program(nodes, words, program[0].hash, hashes)
            }
        }
    }

    /// A name can give a file its meaning, as with a chunk of a Zarr array. It counts from the folder of the scenario or of the
    /// program, so that this may move. Only a scenario or a task list may be renamed.
    fn with_name(&self, Hashed { path, hash, .. }: &Hashed) -> [u8; 32] {
        let whole = |path: &Path| absolute(path).unwrap_or(path.into());
        let (path, main) = match self.built_in.and(self.args.last()) {
            Some(main) if path == main => return *hash,
            Some(scenario) => (whole(path), whole(scenario.as_ref())),
            None => (path.clone(), self.program.clone()),
        };
        let name = main.parent().and_then(|folder| path.strip_prefix(folder).ok()).unwrap_or(&path);
        let steps = name.components().filter(|step| step.as_os_str() != ".");
        blake3::keyed_hash(hash, std::path::PathBuf::from_iter(steps).as_os_str().as_encoded_bytes()).into()
    }
}

fn variable_hash((name, value): (String, Option<OsString>)) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new();
    hasher.update(name.as_bytes());
    if let Some(value) = value {
        hasher.update(b"=").update(value.as_encoded_bytes());
    }
    hasher.finalize().into()
}
