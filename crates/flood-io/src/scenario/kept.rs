//! The folder `state` in a run's results, from which another run can continue. The solver knows what its files mean.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use toml::Spanned;

use super::inputs::Inputs;
use crate::{Error, Raster, Result, text};

const VERSION: u32 = 1;
const FOLDER: &str = "state";
const INDEX: &str = "state.json";

/// What `state.json` holds.
#[derive(Clone, Serialize, Deserialize)]
struct Index {
    version: u32,
    /// The run's duration.
    time_s: f64,
    /// The other files of the folder.
    files: Vec<String>,
}

/// The state that an earlier run kept.
#[derive(Clone)]
pub struct KeptState {
    folder: PathBuf,
    index: Index,
}

impl KeptState {
    /// The state in a run's results.
    pub fn open(results: &Path) -> Result<KeptState> {
        let folder = results.join(FOLDER);
        let path = folder.join(INDEX);
        let index: Index =
            serde_json::from_str(&text::read_lossy(&path)?).map_err(|error| Error::in_file(&path, error))?;
        if index.version != VERSION {
            return Err(Error::in_file(&path, format_args!("this Ledgerline reads only version {VERSION}")));
        }
        Ok(KeptState { folder, index })
    }

    /// The name in the results of one of the state's files.
    pub fn result_name(file: &str) -> String {
        format!("{FOLDER}/{file}")
    }

    /// The name and the bytes of the file that lists a state's other files.
    pub fn index(time_s: f64, files: Vec<String>) -> (String, Vec<u8>) {
        let json = serde_json::to_vec_pretty(&Index { version: VERSION, time_s, files });
        (Self::result_name(INDEX), json.expect("numbers and names can be written"))
    }

    /// When that run ended.
    pub fn time_s(&self) -> f64 {
        self.index.time_s
    }

    /// Whether it has a file.
    pub fn has(&self, file: &str) -> bool {
        self.index.files.iter().any(|listed| listed == file)
    }

    /// One of its files.
    pub fn bytes(&self, file: &str) -> Result<Vec<u8>> {
        let path = self.folder.join(file);
        std::fs::read(&path).map_err(|error| Error::unreadable(&path, error))
    }

    /// One of its maps, which must be on the terrain's grid.
    pub fn map(&self, file: &str, terrain: &Raster) -> Result<Raster> {
        let map = Raster::open(&self.folder.join(file))?;
        if (crate::Grid { unit_m: terrain.grid().unit_m, ..*map.grid() }) != *terrain.grid() {
            return Err(self.error("it has another grid than the terrain's. Continue on the first run's terrain"));
        }
        Ok(map)
    }

    /// Why no run can continue from it.
    pub fn error(&self, what: impl std::fmt::Display) -> Error {
        Error::in_file(&self.folder, what)
    }
}

impl Inputs<'_> {
    /// The state in the results that `continue_from` names. Series then have to cover only the rest of the run.
    pub fn kept_state(&mut self, written: &Spanned<String>) -> Result<KeptState> {
        let named = |file: &str| Path::new(written.get_ref()).join(KeptState::result_name(file)).display().to_string();
        let refuse = |what: String| self.document.error(written, format_args!("`continue_from`: {what}"));
        let path = self.file(written, "continue_from", &named(INDEX)).map_err(|_| {
            let fix = "Name the results of a complete run that had `keep_state = true`, relative to the scenario file";
            refuse(format!("there is no file {:?}. {fix}", named(INDEX)))
        })?;
        let state = KeptState::open(path.ancestors().nth(2).expect("it is two levels into the results"))?;
        let time_s = state.time_s();
        if time_s >= self.run.duration_s {
            let fix = "`duration_s` counts from the first run's start, so it must be more than that";
            return Err(refuse(format!("that run ended at {time_s} s. {fix}")));
        }
        for file in &state.index.files {
            self.file(written, "continue_from", &named(file))?;
        }
        self.run.from_s = time_s;
        Ok(state)
    }
}
