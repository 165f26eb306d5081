//! An ensemble of reservoirs, each under its own random rain. `peak.npy` has each member's highest storage, and the
//! report has their mean.

use std::process::ExitCode;

use clap::Parser;
use ledgerline::{Placement, Tiling};

/// The share of its storage that a reservoir releases each hour.
const RELEASE: f64 = 0.05;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 64)]
    members: usize,
    #[arg(long, default_value_t = 100)]
    years: u64,
}

/// A number from 0 to 1 that depends only on `key`, so that a task that is redone draws the same rain.
fn random(key: u64) -> f64 {
    let mix = |x: u64, by: u64| (x ^ x >> 32).wrapping_mul(by);
    let bits = mix(mix(key.wrapping_mul(0x9E37_79B9_7F4A_7C15), 0xBF58_476D_1CE4_E5B9), 0x94D0_49BB_1331_11EB);
    (bits >> 11) as f64 / (1u64 << 53) as f64
}

fn main() -> ExitCode {
    let Args { members, years } = Args::parse();
    ledgerline::main(|flow| {
        // Two arrays that are cut and placed alike share their groups, so one task may update both.
        let (tiling, placement) = (Tiling::vector(members, 1), Placement::block_cyclic(1));
        let storage = flow.array::<f64>("storage", tiling, &placement);
        let peak = flow.array::<f64>("peak", tiling, &placement);
        let total = flow.reduction::<f64, _>("total", 1, peak.tiles());
        for year in 0..years {
            for member in 0..members {
                let state = (storage.tile(member).update(), peak.tile(member).update());
                flow.task_with("year", (member as u64, year), state, |(member, year), (storage, peak)| {
                    for hour in year * 8760..(year + 1) * 8760 {
                        storage[0] += random(member << 40 | hour) - RELEASE * storage[0];
                        peak[0] = peak[0].max(storage[0]);
                    }
                });
            }
        }
        for (peak, part) in peak.tiles().zip(total.parts()) {
            flow.task("copy", (peak.read(), part.fill()), |(peak, part)| part[0] = peak[0]);
        }
        let total = total.sum(flow);
        let mean = flow.read(total)?[0] / members as f64;
        flow.report("mean_peak", mean);
        flow.export_npy(peak, "peak.npy");
        Ok(())
    })
}
