//! Scenario files, rasters and result files, through the crate's public face.

mod basin;
mod maps;
mod rasters;
mod scenarios;
mod series;

use std::path::{Path, PathBuf};

use ledgerline_flood_io::{Result, Scenario};

/// 2 rows of 3 cells of 10 m, from (100, 200), with nodata in the middle of the southern row.
const TERRAIN: &str =
    "ncols 3\nnrows 2\nxllcorner 100\nyllcorner 200\ncellsize 10\nNODATA_value -9999\n1 2 3\n4 -9999 6.5\n";

fn fixture(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name)
}

/// A folder of inputs, which starts with [`TERRAIN`] as `t.asc`.
struct Folder(tempfile::TempDir);

impl Folder {
    fn new() -> Folder {
        Folder(tempfile::tempdir().unwrap()).with("t.asc", TERRAIN)
    }

    fn with(self, name: &str, bytes: impl AsRef<[u8]>) -> Folder {
        std::fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        std::fs::write(self.path(name), bytes).unwrap();
        self
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Opens and checks a scenario of an hour on a terrain. The keys start on line 3.
    fn scenario_on(&self, terrain: impl AsRef<Path>, keys: &str) -> Result<Scenario> {
        std::fs::write(self.path("s.toml"), format!("terrain = {:?}\nduration_s = 3600\n{keys}", terrain.as_ref()))
            .unwrap();
        Scenario::open(&self.path("s.toml")).and_then(|scenario| scenario.check().map(|()| scenario))
    }

    fn scenario(&self, keys: &str) -> Result<Scenario> {
        self.scenario_on("t.asc", keys)
    }
}

#[track_caller]
fn assert_refused<T>(result: Result<T>, words: &str) {
    let message = result.err().unwrap_or_else(|| panic!("accepted, instead of `{words}`")).to_string();
    assert!(message.contains(words), "`{words}` is not in: {message}");
}

/// Values in a form that can be compared, as NaN equals nothing.
fn known(values: Vec<f64>) -> Vec<Option<f64>> {
    values.into_iter().map(|value| (!value.is_nan()).then_some(value)).collect()
}
