//! Scenarios that are read from files.

use crate::*;

/// A scenario's files.
pub struct Site(pub TempDir);

impl Site {
    pub fn new([rows, cols]: [usize; 2], cell_m: f64, bed: impl Fn(Cell) -> f64) -> Self {
        let height = |row, col| Some(bed(Cell { row, col })).filter(|m| !m.is_nan()).unwrap_or(-9999.0).to_string();
        let lines = (0..rows).map(|row| Vec::from_iter((0..cols).map(|col| height(row, col))).join(" ") + "\n");
        let head =
            format!("ncols {cols}\nnrows {rows}\nxllcorner 0\nyllcorner 0\ncellsize {cell_m}\nnodata_value -9999\n");
        let site = Self(tempfile::tempdir().unwrap());
        site.write("bed.asc", head + &String::from_iter(lines));
        site
    }

    pub fn write(&self, file: &str, bytes: impl AsRef<[u8]>) {
        let path = self.0.path().join(file);
        std::fs::create_dir_all(path.parent().unwrap()).and(std::fs::write(path, bytes)).unwrap();
    }

    /// The `keys` name the terrain, unless it is plain.
    pub fn scenario(&self, keys: &str) -> ledgerline_flood::io::Result<Scenario> {
        let terrain = if keys.contains("terrain") { "" } else { "terrain = 'bed.asc'" };
        self.write("s.toml", format!("{terrain}\n{keys}"));
        Scenario::open(&self.0.path().join("s.toml"))
    }

    pub fn solve(&self, keys: &str) -> Run {
        Run::of(&self.scenario(keys).unwrap())
    }

    /// Asserts that a scenario is refused before any step.
    #[track_caller]
    pub fn assert_refused(&self, keys: &str, words: &str) {
        let error = self.scenario(keys).and_then(|scenario| scenario.check()).unwrap_err().to_string();
        assert!(error.contains(words), "{error}");
    }
}
