//! Measures what a list costs the last of 600 nodes, when none of it concerns that node.
//!
//! `skip_cost LIST COMPILED` compiles the list, and `skip_cost COMPILED` walks it. Each prints one JSON object. They
//! are two commands so that the parser's freed memory doesn't hide the walk's.

use std::error::Error;
use std::hint::black_box;
use std::path::{Path, PathBuf};
use std::time::Instant;

use ledgerline_core::walk::{Batch, Step, Walk};
use ledgerline_tasks::{Entry, List, compile};
use serde_json::{Value, json};

const NODES: u16 = 600;

fn main() -> Result<(), Box<dyn Error>> {
    let paths: Vec<PathBuf> = std::env::args_os().skip(1).map(PathBuf::from).collect();
    let figures = match &paths[..] {
        [list, compiled] => compiling(list, compiled)?,
        [compiled] => skipping(compiled)?,
        _ => return Err("usage: skip_cost [LIST] COMPILED".into()),
    };
    println!("{figures}");
    Ok(())
}

fn compiling(list: &Path, compiled: &Path) -> Result<Value, Box<dyn Error>> {
    let began = Instant::now();
    compile(list, compiled)?;
    Ok(json!({"compile_seconds": began.elapsed().as_secs_f64(), "compiled_bytes": compiled.metadata()?.len()}))
}

fn skipping(compiled: &Path) -> Result<Value, Box<dyn Error>> {
    let list = List::open(compiled)?;
    let (mut entries, began) = (list.entries(), Instant::now());
    while black_box(entries.next_entry()?).is_some() {}
    let decoding = began.elapsed();

    let (mut entries, mut batch) = (list.entries(), Batch::<()>::default());
    let mut walk = Walk::new(NODES - 1, NODES, None);
    let (before, began) = (private_bytes()?, Instant::now());
    while let Some(entry) = entries.next_entry()? {
        match entry {
            Entry::Tile(tile) => {
                walk.declare(tile.bytes as usize, tile.group.into(), tile.fingerprint(), &mut batch, || None)?;
            }
            Entry::Task(mix, accesses) => {
                if !walk.skip(Step { fingerprint: mix.fingerprint(), accesses })? {
                    return Err(format!("task {} concerns the node; use groups below 599", walk.tasks() + 1).into());
                }
                if walk.at_stop() {
                    black_box(walk.stop(&mut batch));
                }
            }
        }
    }
    Ok(json!({
        "task_ns": began.elapsed().as_nanos() as f64 / walk.tasks() as f64,
        "decoding_ns": decoding.as_nanos() as f64 / walk.tasks() as f64,
        "tile_bytes": (private_bytes()? - before) as f64 / f64::from(walk.tiles()),
    }))
}

/// The process's resident memory, apart from mapped files.
fn private_bytes() -> Result<u64, Box<dyn Error>> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).ok_or("the kernel gives no RssAnon")?;
    Ok(line.trim().trim_end_matches(" kB").parse::<u64>()? << 10)
}
