//! Scenario files, rasters and result files, through the crate's public face.

mod advice;
mod basin;
mod checks;
mod dates;
mod edits;
mod features;
mod first_depths;
mod gaps_and_systems;
mod gridded;
mod labels;
mod layers;
mod maps;
mod matrix;
mod meaning;
mod origins;
mod polygons;
mod rasters;
mod remedies;
mod scenarios;
mod series;
mod structures;
mod systems;
mod tiles;

use std::path::{Path, PathBuf};
use std::process::Command;

use ledgerline_flood_io::{Raster, Result, Scenario};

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

    /// Runs a shell command in the folder, and returns what it prints.
    #[track_caller]
    fn run(&self, command: &str) -> String {
        let done = Command::new("sh").args(["-ec", command]).current_dir(self.0.path()).output().unwrap();
        assert!(done.status.success(), "{command}: {}", String::from_utf8_lossy(&done.stderr));
        String::from_utf8(done.stdout).unwrap()
    }

    /// Has GDAL make a GeoTIFF of 40 by 40 cells, each holding `value`, with these options of `gdal_translate`.
    fn with_flat(self, name: &str, value: f64, options: &str) -> Folder {
        let head = "ncols 40\nnrows 40\nxllcorner 500000\nyllcorner 4000000\ncellsize 10\n";
        let folder = self.with("flat.asc", format!("{head}{}", format!("{value:?} ").repeat(1600)));
        folder.run(&format!("gdal_translate -q {options} flat.asc {name}"));
        folder
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Opens and checks a scenario of an hour on a terrain. The keys start on line 3.
    fn scenario_on(&self, terrain: impl AsRef<Path>, keys: &str) -> Result<Scenario> {
        std::fs::write(self.path("s.toml"), format!("terrain = {:?}\nduration_s = 3600\n{keys}", terrain.as_ref()))
            .unwrap();
        Scenario::open(&self.path("s.toml"))
            .and_then(|scenario| scenario.check().and_then(|()| scenario.check_the_rest()).map(|()| scenario))
    }

    fn scenario(&self, keys: &str) -> Result<Scenario> {
        self.scenario_on("t.asc", keys)
    }
}

#[track_caller]
fn assert_refused_with<T>(result: Result<T>, all: &[&str]) {
    let result = result.map(drop);
    all.iter().for_each(|words| assert_refused(result.clone(), words));
}

#[track_caller]
fn assert_refused<T>(result: Result<T>, words: &str) {
    let message = result.err().unwrap_or_else(|| panic!("accepted, instead of `{words}`")).to_string();
    assert!(message.contains(words), "`{words}` is not in: {message}");
}

/// The area of a raster's valid cells in square metres, then their least and their greatest value.
fn extent(raster: &Raster) -> [f64; 3] {
    let values: Vec<f64> = known(raster.read(raster.grid().window()).unwrap()).into_iter().flatten().collect();
    let [least, most] = [f64::min, f64::max].map(|pick| values.iter().copied().reduce(pick).unwrap());
    [values.len() as f64 * raster.grid().cell_m().powi(2), least, most]
}

#[track_caller]
fn assert_near(got: &[f64], right: &[f64], share: f64, case: &str) {
    let is_near = |(got, right): (&f64, &f64)| (got - right).abs() <= share * right.abs();
    assert!(got.len() == right.len() && got.iter().zip(right).all(is_near), "{got:?} is not {right:?}: {case}");
}

/// Values in a form that can be compared, as NaN equals nothing.
fn known(values: Vec<f64>) -> Vec<Option<f64>> {
    values.into_iter().map(|value| (!value.is_nan()).then_some(value)).collect()
}
