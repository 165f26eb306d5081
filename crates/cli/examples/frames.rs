//! A test program that exports a frame at every step: `frames STEPS WORDS FOLDER`.
//!
//! Files in the folder steer it. It goes slowly while `slow` exists, stops after step N while `brake-N` does, and fails
//! after step N if `fail-N` does. With `late-N`, one export of step N falls behind.

use std::path::Path;
use std::process::ExitCode;
use std::thread::sleep;
use std::time::Duration;

use ledgerline::{Error, Tile};

const TILES: usize = 6;

fn main() -> ExitCode {
    let words: Vec<String> = std::env::args().skip(1).collect();
    ledgerline::main(|flow| {
        let (steps, len, folder): (u32, usize, _) = (words[0].parse()?, words[1].parse()?, Path::new(&words[2]));
        let first =
            |tile| move |words: &mut [u32]| words.iter_mut().zip(tile * len..).for_each(|(to, at)| *to = at as u32);
        let tiles: [Tile<u32>; TILES] =
            std::array::from_fn(|it| flow.tile_with(&format!("t{it}"), len, it as u64, first(it)));
        let clock = flow.tile::<u32>("clock", 1, 0);
        for step in 1..=steps {
            for (index, tile) in tiles.iter().enumerate() {
                flow.task("mix", (tile.update(), tiles[(index + 1) % TILES].read()), |(words, next)| {
                    words
                        .iter_mut()
                        .zip(next)
                        .for_each(|(word, next)| *word = word.wrapping_mul(31).wrapping_add(*next));
                });
            }
            let file = format!("frames/{step:03}.bin");
            flow.with_scratch_tiles(|flow| {
                // The last tile goes by way of a copy on another node, which moves before it is discarded.
                let (mut all, group) = (tiles, 100 + u64::from(step));
                all[TILES - 1] = flow.tile(&file, len, group);
                let delay = Duration::from_secs(folder.join(format!("late-{step}")).exists().into());
                flow.task("copy", (all[TILES - 1].fill(), tiles[TILES - 1].read()), move |(to, from)| {
                    sleep(delay);
                    to.copy_from_slice(from)
                });
                flow.place(group, step as usize / 2);
                flow.export_now(|flow| {
                    flow.write_file(&file, step.to_le_bytes());
                    (0..TILES).for_each(|index| flow.export(all[index], &file, (4 + 4 * index * len) as u64));
                });
            });
            flow.task("tick", (clock.update(), tiles[0].read()), |(clock, _)| clock[0] += 1);
            flow.read(clock)?;
            if folder.join("slow").exists() {
                sleep(Duration::from_millis(60));
            }
            while folder.join(format!("brake-{step}")).exists() {
                sleep(Duration::from_millis(20));
            }
            if folder.join(format!("fail-{step}")).exists() {
                return Err(Error::msg("the dam broke"));
            }
        }
        flow.write_file("summary.txt", "done");
        Ok(())
    })
}
