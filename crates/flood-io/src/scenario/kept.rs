//! The folder `state` in a run's results, from which another run can continue. The solver knows what its files mean.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use toml::Spanned;

use super::document::beside;
use super::inputs::Inputs;
use crate::table::Start;
use crate::{Error, Fills, Initial, Raster, Result, Scenario, files, text};

/// Version 1 has no `start`, and version 2 no `initial`. Up to version 3, coarse rain was hashed on the terrain's grid.
const VERSION: u32 = 4;
const FOLDER: &str = "state";
const INDEX: &str = "state.json";

/// What `state.json` holds.
#[derive(Clone, Serialize, Deserialize)]
struct Index {
    version: u32,
    /// The run's duration.
    time_s: f64,
    /// The `start` of the first run of all, if it had one.
    start: Option<String>,
    /// The water that the first run of all began with.
    initial: Option<FirstWater>,
    /// The ground that it filled, if that run said.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    initial_fills: Option<Fills>,
    /// Whether its terrain was sub-grid.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    subgrid: bool,
    /// Whether the hollows of its roofs, if it had any, were filled. Up to release 0.6.1 they were not.
    #[serde(default)]
    roofs_drain: bool,
    /// The other files of the folder.
    files: Vec<String>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum FirstWater {
    Dry,
    LevelM(f64),
    /// It is in [`KeptState::INITIAL_DEPTH`].
    Depth,
}

/// The state that an earlier run kept.
#[derive(Clone)]
pub struct KeptState {
    folder: PathBuf,
    index: Index,
}

impl KeptState {
    /// The map of the greatest level. It is beside the folder, or in it if `maps` leaves it out.
    pub const MAX_LEVEL: &str = "max_level.tif";
    /// The map of the first depths, which is in the folder if the first run had one.
    pub const INITIAL_DEPTH: &str = "initial_depth.tif";

    /// The state in a run's results.
    pub fn open(results: &Path) -> Result<KeptState> {
        let folder = results.join(FOLDER);
        let path = folder.join(INDEX);
        let mut index: Index =
            serde_json::from_str(&text::read_lossy(&path)?).map_err(|error| Error::in_file(&path, error))?;
        if !(1..=VERSION).contains(&index.version) {
            return Err(Error::in_file(&path, format_args!("this Ledgerline reads only versions 1 to {VERSION}")));
        }
        // A sub-grid state has no such map and needs none, but 0.6.0 listed it.
        index.files.retain(|file| !index.subgrid || file != Self::MAX_LEVEL);
        Ok(KeptState { folder, index })
    }

    /// The name in the results of one of the state's files.
    pub fn result_name(file: &str) -> String {
        format!("{FOLDER}/{file}")
    }

    /// The name and the bytes of the file that lists a state's other files.
    pub fn index(scenario: &Scenario, files: Vec<String>) -> (String, Vec<u8>) {
        let start =
            scenario.continue_from.as_ref().and_then(|state| state.index.start.clone()).or(scenario.start.clone());
        let initial = Some(match scenario.initial {
            Initial::Dry => FirstWater::Dry,
            Initial::Level(level_m) => FirstWater::LevelM(level_m),
            Initial::Depth(_) => FirstWater::Depth,
        });
        let json = serde_json::to_vec_pretty(&Index {
            version: VERSION,
            time_s: scenario.duration_s,
            start,
            initial,
            initial_fills: scenario.initial_fills,
            subgrid: scenario.subgrid.is_some(),
            roofs_drain: !scenario.has_hollow_roofs,
            files,
        });
        (Self::result_name(INDEX), json.expect("numbers and names can be written"))
    }

    /// The results that it is in.
    pub fn results(&self) -> &Path {
        self.folder.parent().expect("it was joined to them")
    }

    /// The names of its own files in those.
    pub fn result_names(&self) -> impl Iterator<Item = String> {
        self.index.files.iter().map(String::as_str).chain([INDEX]).map(Self::result_name)
    }

    /// The version of its format.
    pub fn version(&self) -> u32 {
        self.index.version
    }

    /// Whether that run's terrain was sub-grid.
    pub fn is_subgrid(&self) -> bool {
        self.index.subgrid
    }

    /// Whether its water may stand in hollows of roofs.
    pub(super) fn may_have_hollow_roofs(&self) -> bool {
        !self.index.roofs_drain
    }

    /// When that run ended.
    pub fn time_s(&self) -> f64 {
        self.index.time_s
    }

    /// The water that the first run of all began with, if the state says.
    pub fn initial(&self, terrain: &Raster) -> Result<Option<Initial>> {
        let initial = |first| match first {
            FirstWater::Dry => Ok(Initial::Dry),
            FirstWater::LevelM(level_m) => Ok(Initial::Level(level_m)),
            FirstWater::Depth => self.map(Self::INITIAL_DEPTH, terrain).map(Initial::Depth),
        };
        self.index.initial.map(initial).transpose()
    }

    /// The ground that it filled, if that run said.
    pub fn initial_fills(&self) -> Option<Fills> {
        self.index.initial_fills
    }

    /// Whether it has a file.
    pub fn has(&self, file: &str) -> bool {
        self.index.files.iter().any(|listed| listed == file)
    }

    /// One of its files.
    pub fn bytes(&self, file: &str) -> Result<Vec<u8>> {
        files::read(&self.folder.join(file))
    }

    /// One of its maps, which must be on the terrain's grid.
    pub fn map(&self, file: &str, terrain: &Raster) -> Result<Raster> {
        self.map_at(&self.folder.join(file), terrain)
    }

    /// Whether the results still have [`Self::MAX_LEVEL`].
    pub fn has_max_level(&self) -> bool {
        files::is_file(&self.folder.with_file_name(Self::MAX_LEVEL))
    }

    /// That map.
    pub fn max_level(&self, terrain: &Raster) -> Result<Raster> {
        let folder = if self.has(Self::MAX_LEVEL) { &self.folder } else { self.results() };
        self.map_at(&folder.join(Self::MAX_LEVEL), terrain)
    }

    fn map_at(&self, path: &Path, terrain: &Raster) -> Result<Raster> {
        let map = Raster::open(path)?;
        let grid = crate::Grid { unit_m: terrain.grid().unit_m, ..*map.grid() };
        if grid != *terrain.grid() {
            let what = "it has another grid than the terrain's. Continue on the first run's terrain";
            let [kept_m, own_m] = [&grid, terrain.grid()].map(|grid| grid.cell_m() as f32);
            let size = if kept_m == own_m { String::new() } else { format!(", with `cell_m = {kept_m}`") };
            return Err(self.error(format_args!("{what}{size}")));
        }
        Ok(map)
    }

    /// Why no run can continue from it.
    pub fn error(&self, what: impl std::fmt::Display) -> Error {
        Error::in_file(&self.folder, what)
    }

    /// The error for one of its files that can't be understood.
    pub fn damaged(&self, file: &str) -> Error {
        self.error(format_args!("{file} is damaged. Fetch or make the first run's results again"))
    }

    /// Refuses a `start` that is not the first run's, as it would shift every date.
    fn check_start(&self, start: Option<Start>, duration_s: f64) -> Result<(), String> {
        let (Some(start), 2..) = (start, self.index.version) else { return Ok(()) };
        let Some(first) = &self.index.start else {
            let fix =
                "Delete `start` and count times in seconds from that run's beginning, or run it again with a `start`";
            return Err(format!("that run had no `start`, so the dates of its times are not known. {fix}"));
        };
        let back_s = start.seconds_to_text(first).ok();
        if back_s == Some(0.0)
            && Start::read(first).is_some_and(|first| first.offset.is_some() == start.offset.is_some())
        {
            return Ok(());
        }
        Err(format!(
            "`start` and `duration_s` count from the first run's start. Write:\n  start = {}\n  duration_s = {}",
            toml::Value::from(first.as_str()),
            duration_s - back_s.unwrap_or(0.0)
        ))
    }
}

/// The folder of a member in an ensemble's results, if it has a state.
pub(super) fn of_member(scenario: &Path, results: &str, name: &str) -> Option<String> {
    let folder = format!("{}/{name}", results.replace('\\', "/"));
    files::is_file(&beside(scenario, &folder).join(KeptState::result_name(INDEX))).then_some(folder)
}

impl Inputs<'_> {
    /// The state in the results that `continue_from` names. Series then have to cover only the rest of the run.
    pub fn kept_state(&mut self, written: &Spanned<String>) -> Result<KeptState> {
        let named = |file: &str| Path::new(written.get_ref()).join(KeptState::result_name(file)).display().to_string();
        let refuse = |what: String| self.document.error(written, format_args!("`continue_from`: {what}"));
        let path = self.file(written, "continue_from", &named(INDEX)).map_err(|_| {
            let fix = "Name the results of a complete run that had `keep_state = true`, relative to the scenario file. \
                       An ensemble's results continue the members of the same names: for any other run, name one member's folder";
            refuse(format!("there is no file {:?}. {fix}", named(INDEX)))
        })?;
        let state = KeptState::open(path.ancestors().nth(2).expect("it is two levels into the results"))?;
        let time_s = state.time_s();
        state.check_start(self.run.start, self.run.duration_s).map_err(refuse)?;
        if time_s >= self.run.duration_s {
            let fix = "`duration_s` counts from the first run's start, so it must be more than that";
            return Err(refuse(format!("that run ended at {time_s} s. {fix}")));
        }
        for file in &state.index.files {
            self.file(written, "continue_from", &named(file))?;
        }
        if state.has_max_level() {
            self.file(written, "continue_from", &format!("{}/{}", written.get_ref(), KeptState::MAX_LEVEL))?;
        }
        self.run.from_s = time_s;
        self.run.start = self.run.start.or(state.index.start.as_deref().and_then(Start::read));
        Ok(state)
    }
}
