//! Times three ways to write a save, to show why the store overwrites one file through the page cache.
//!
//! `cargo bench -p ledgerline-saves --bench writes -- [WRITERS]` runs that many writers at once, 1 by default, in the
//! temporary folder. "Pinned" is how long tasks would wait for their tiles.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::Instant;

use rustix::time::{ClockId, clock_gettime};

const SAVE: usize = 80 << 20;
const TILE: usize = 2 << 20;
const ROUNDS: usize = 9;

#[derive(Clone, Copy, Debug)]
enum Way {
    NewFile,
    Overwrite,
    DirectOverwrite,
}

fn cpu_seconds() -> f64 {
    let now = clock_gettime(ClockId::ThreadCPUTime);
    now.tv_sec as f64 + now.tv_nsec as f64 * 1e-9
}

/// The seconds pinned, the seconds until durable, and the writer's CPU seconds.
fn save(way: Way, stem: &Path, round: usize, bytes: &[u8]) -> [f64; 3] {
    let path = |number: usize| stem.with_extension(format!("{way:?}{number}"));
    let (path_now, offset, flags) = match way {
        Way::NewFile => (path(round), 0, 0),
        Way::Overwrite => (path(0), round % 2 * SAVE, 0),
        Way::DirectOverwrite => (path(0), round % 2 * SAVE, libc::O_DIRECT),
    };
    let (start, cpu) = (Instant::now(), cpu_seconds());
    let file = File::options().write(true).create(true).truncate(false).custom_flags(flags).open(path_now).unwrap();
    for (at, tile) in (offset..).step_by(TILE).zip(bytes.chunks(TILE)) {
        file.write_all_at(tile, at as u64).unwrap();
    }
    let pinned = start.elapsed().as_secs_f64();
    file.sync_data().unwrap();
    let durable = start.elapsed().as_secs_f64();
    if let (Way::NewFile, 1..) = (way, round) {
        fs::remove_file(path(round - 1)).unwrap();
    }
    [pinned, durable, cpu_seconds() - cpu]
}

fn main() {
    let writers: usize = std::env::args().find_map(|word| word.parse().ok()).unwrap_or(1);
    let folder = tempfile::tempdir().unwrap();
    let memory: Vec<u8> = (0..SAVE + 4096).map(|at| (at % 251) as u8).collect();
    let bytes = &memory[memory.as_ptr().align_offset(4096)..][..SAVE];
    let ways = [Way::NewFile, Way::Overwrite, Way::DirectOverwrite];
    let mut times = ways.map(|_| Vec::new());
    for round in 0..ROUNDS {
        for (way, times) in ways.into_iter().zip(&mut times) {
            std::thread::scope(|scope| {
                let stems = (0..writers).map(|writer| folder.path().join(writer.to_string()));
                let threads: Vec<_> = stems.map(|stem| scope.spawn(move || save(way, &stem, round, bytes))).collect();
                // The first two saves of a run fill new room, whatever the way.
                times.extend(threads.into_iter().map(|thread| thread.join().unwrap()).filter(|_| round >= 2));
            });
        }
    }
    println!("{writers} x {} MiB, median ms    pinned  durable      CPU", SAVE >> 20);
    for (way, mut times) in ways.into_iter().zip(times) {
        let [pinned, durable, cpu] = [0, 1, 2].map(|column| {
            times.sort_by(|a, b| a[column].total_cmp(&b[column]));
            times[times.len() / 2][column] * 1e3
        });
        println!("{:24} {pinned:8.0} {durable:8.0} {cpu:8.0}", format!("{way:?}"));
    }
}
