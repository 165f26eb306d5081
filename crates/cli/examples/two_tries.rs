//! Programs whose list, or a choice in it, comes out otherwise in a second try. They are for tests, so don't copy them.
//!
//! Each waits near its end while there is a folder `signs/brake`.

use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use ledgerline::Flow;

const BYTES: usize = 600;

fn main() -> ExitCode {
    let how = std::env::args().nth(1).unwrap();
    ledgerline::main(|flow| {
        let process = u64::from(std::process::id());
        match how.as_str() {
            "by-nodes" => frames(flow, flow.nodes()),
            "chosen" => flow.choose("parts", flow.nodes() as u64).map(|parts| frames(flow, parts as usize))?,
            "process" => flow.choose("process", process).map(|value| sums(flow, value))?,
            "proposed" => {
                let proposal = flow.propose("process", process.to_le_bytes().into());
                flow.chosen(proposal).map(|value| sums(flow, u64::from_le_bytes(value.try_into().unwrap())))?
            }
            "workers" => {
                let first = flow.tile::<u8>("first", 1, 1);
                flow.read(first)?;
                wait_for("signs/gate");
                let proposal = flow.propose("workers", vec![flow.workers() as u8]);
                let workers = flow.chosen(proposal)?[0];
                let tiles = Vec::from_iter((0..3).map(|node| flow.tile::<u8>(&format!("on {node}"), 1, node)));
                for (at, &tile) in (0..).zip(&tiles) {
                    flow.task_with("set", workers, tile.fill(), |workers, it| it.fill(workers));
                    flow.export(tile, "workers", at);
                }
                flow.read(tiles[2])?;
                wait_for("signs/brake");
            }
            _ => panic!("no such test program: {how}"),
        }
        Ok(())
    })
}

/// Exports a frame in so many parts: as one file, and as a file for each part.
fn frames(flow: &mut Flow, parts: usize) {
    let tiles = Vec::from_iter((0..parts).map(|at| flow.tile::<u8>(&format!("part {at}"), BYTES / parts, at as u64)));
    tiles.iter().for_each(|tile| flow.task_with("fill", parts, tile.fill(), |parts, it| it.fill(parts as u8)));
    flow.export_now(|flow| {
        for (at, &tile) in tiles.iter().enumerate() {
            flow.export(tile, "frames/whole", (at * BYTES / parts) as u64);
            flow.export(tile, &format!("frames/{at}-of-{parts}"), 0);
        }
    });
    flow.task("brake", tiles[0].update(), |_| wait_for("signs/brake"));
}

/// Adds `value` to a tile of each node. The list does not depend on it.
fn sums(flow: &mut Flow, value: u64) {
    for node in 0..3 {
        let tile = flow.tile::<u64>(&format!("sum {node}"), 1, node);
        flow.task("add", tile.update(), move |sum| sum[0] += value);
        flow.task("brake", tile.update(), |_| wait_for("signs/brake"));
        flow.export(tile, "sums", 8 * node);
    }
}

/// Waits until a sign has gone.
fn wait_for(sign: &str) {
    while Path::new(sign).exists() {
        std::thread::sleep(Duration::from_millis(20));
    }
}
