//! Times a scenario on one core at each vector width that this CPU has: reading, solving and drawing the maps.
//!
//! The rate is the grid's cells times the steps, which is the work of a solver that updates every cell at every step.
//!
//! `cargo run --release -p ledgerline-flood --example rate -- SCENARIO.toml [RUNS]`

use std::time::Instant;

use ledgerline::{Error, Flow, Result};
use ledgerline_flood::io::Scenario;
use ledgerline_flood::{Level, Model, solve};

fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let path = args.next().ok_or_else(|| Error::msg("give a scenario file"))?;
    let runs = args.next().map_or(Ok(3), |runs| runs.parse())?;
    let scenario = Scenario::open(path.as_ref())?;
    let cells = (scenario.terrain.grid().rows * scenario.terrain.grid().cols) as f64;
    let mut levels = vec![("widest", Level::new())];
    #[cfg(target_arch = "x86_64")]
    levels.extend(Level::new().as_avx2().map(|avx2| ("AVX2", Level::Avx2(avx2))));
    for _ in 0..runs {
        for &(name, level) in &levels {
            let (out, began) = (tempfile::tempdir()?, Instant::now());
            let mut flow = Flow::sequential(Some(out.path()));
            let outcome = solve(&mut flow, Model::new(scenario.clone())?.with_level(level));
            let seconds = began.elapsed().as_secs_f64();
            flow.close(outcome)?;
            let report: serde_json::Value = serde_json::from_slice(&std::fs::read(out.path().join("report.json"))?)?;
            let [steps, updates] = ["steps", "cell_updates"].map(|key| report[key].as_f64().unwrap_or(0.0));
            let (rate, percent) = (cells * steps / seconds / 1e6, 100.0 * updates / (cells * steps));
            println!(
                "{name}: {steps} steps in {seconds:.2} s, {rate:.0} million cell steps a second, {percent:.0}% computed"
            );
        }
    }
    Ok(())
}
