//! Times a scenario on one core at each vector width that this CPU has: reading, solving and drawing the maps.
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
            let rate = report["cell_updates"].as_f64().unwrap_or(0.0) / seconds / 1e6;
            println!("{name}: {} steps in {seconds:.2} s, {rate:.0} million cell updates a second", report["steps"]);
        }
    }
    Ok(())
}
