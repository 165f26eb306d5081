//! The programs that the command's tests run. Most are wrong on purpose, so don't copy them.

use std::collections::HashMap;
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use fastrand::Rng;
use ledgerline::raw::Kernel;
use ledgerline::{Flow, Result, Tile, bad_input};
use ledgerline_flood::Model;
use ledgerline_flood::io::Scenario;
use ledgerline_tasks::{Entry, List, mix};

fn main() -> ExitCode {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let words: Vec<&str> = words.iter().map(String::as_str).collect();
    // Only one node can make the folder.
    if words.first() == Some(&"late") && std::fs::create_dir("late").is_ok() {
        sleep(Duration::from_secs(1));
    }
    if let ["watched", .., folder] = words[..] {
        while Path::new(folder).join("gate").exists() {
            sleep(Duration::from_millis(20));
        }
    }
    if words == ["fails-before-its-flow"] {
        return ExitCode::FAILURE;
    }
    if words == ["fails-after-its-flow"] {
        ledgerline::main(sum);
        return ExitCode::FAILURE;
    }
    if words == ["two-flows"] {
        ledgerline::main(sum);
        return ledgerline::main(sum);
    }
    ledgerline::main(|flow| {
        match words[..] {
            ["braked", list, free] => braked(flow, list.as_ref(), free.parse()?, Path::new(""))?,
            ["watched", list, free, folder] => {
                let compiled = format!("{folder}/{}.compiled", std::process::id());
                ledgerline_tasks::compile(list.as_ref(), compiled.as_ref())?;
                braked(flow, compiled.as_ref(), free.parse()?, PathBuf::from(folder).leak())?;
            }
            ["braked-flood", scenario] => braked_flood(flow, scenario.as_ref(), |model| model)?,
            ["braked-legs", scenario] => {
                braked_flood(flow, scenario.as_ref(), |model| model.with_legs_of(Duration::from_millis(4)))?
            }
            ["braked-gpu", scenario] => braked_flood(flow, scenario.as_ref(), |model| model.with_gpu(Some(gpu())))?,
            ["random" | "late", seed] => random(flow, seed.parse()?, None)?,
            ["paced", seed] => random(flow, seed.parse()?, Some(Duration::from_millis(8)))?,
            ["by-node-count", seed] => {
                flow.tile::<u8>(&format!("one of {}", flow.nodes()), 1, 0);
                random(flow, seed.parse()?, Some(Duration::from_millis(8)))?
            }
            ["bad-task", how] => bad_task(flow, how.into()),
            ["declared-late"] => declared_late(flow)?,
            ["lockstep"] => lockstep(flow)?,
            ["moved"] => moved(flow),
            ["lone-owner"] => lone_owner(flow)?,
            ["hash-map"] => hash_map(flow),
            ["hoard", what, rounds] => hoard(flow, what, rounds.parse()?)?,
            ["sum"] => sum(flow)?,
            ["own-report"] => flow.report("process", std::process::id()),
            ["own-file"] => flow.write_file("process.txt", std::process::id().to_string()),
            ["notes", ref names @ ..] => names.iter().for_each(|name| flow.write_file(name, "a note")),
            ["warnings"] => warnings(flow),
            ["noisy"] => noisy(flow),
            ["output-twice"] => {
                let tile = flow.tile::<u8>("a", 1, 0);
                flow.task("twice", (tile.write(), tile.write()), |_| ());
            }
            ["bad-input"] => return Err(bad_input("no such basin")),
            _ => panic!("no such test program: {words:?}"),
        }
        Ok(())
    })
}

/// Runs a compiled list, in which each task after the first `free` dawdles while `folder` has a `brake`.
/// If it has a file called `executed`, each kernel adds its process and task numbers to that.
fn braked(flow: &mut Flow, list: &Path, free: u64, folder: &'static Path) -> Result<()> {
    let executed =
        File::options().append(true).open(folder.join("executed")).ok().map(|file| &*Box::leak(Box::new(file)));
    let list = List::open(list)?;
    let (mut entries, mut number) = (list.entries(), 0);
    while let Some(entry) = entries.next_entry()? {
        match entry {
            Entry::Tile(tile) => {
                let seed = tile.seed;
                flow.tile_with(tile.name, tile.bytes as usize / 8, tile.group, move |words| mix::start(words, seed));
            }
            Entry::Task(task, accesses) => {
                number += 1;
                let inputs = accesses.iter().filter(|access| access.mode.reads()).count();
                flow.task_raw(mix::NAME, task.fingerprint(), accesses, || {
                    Kernel::new(mix::NAME, move |views| {
                        if let Some(mut file) = executed {
                            file.write_all(format!("{} {number}\n", std::process::id()).as_bytes()).unwrap();
                        }
                        for _ in (0..25).take_while(|_| number > free && folder.join("brake").exists()) {
                            sleep(Duration::from_millis(20));
                        }
                        task.run(inputs, views);
                        Ok(())
                    })
                })?;
            }
        }
    }
    Ok(())
}

/// A flood that goes at full speed, but not beyond four fifths of its duration while `brake` exists.
fn braked_flood(flow: &mut Flow, scenario: &Path, change: fn(Model) -> Model) -> Result<()> {
    let model = change(Model::new(Scenario::open_in(flow, scenario)?)?);
    ledgerline_flood::solve_watched(flow, model, |share| {
        while share > 0.8 && Path::new("brake").exists() {
            sleep(Duration::from_millis(20));
        }
    })
}

/// The emulator. The first process to find the file `broken` deletes it, and gets kernels that make the driver fail.
fn gpu() -> ledgerline_flood::Opener {
    static IS_BROKEN: std::sync::OnceLock<bool> = std::sync::OnceLock::new();
    std::sync::Arc::new(|source| {
        let mut source = source.clone();
        if *IS_BROKEN.get_or_init(|| std::fs::remove_file("broken").is_ok()) {
            source.text = source.text.replace("mul.lo.u32", "sub.u32");
        }
        ledgerline_gpu::Device::open(ledgerline_gpu::Kind::Emulated)?.queue(&source)
    })
}

/// A thousand tasks that print the same line. The second half dawdle while there is a `brake`.
fn warnings(flow: &mut Flow) {
    let tile = flow.tile::<u64>("count", 1, 0);
    for _ in 0..1000 {
        flow.task("warn", tile.update(), |count| {
            if count[0] >= 500 && Path::new("brake").exists() {
                sleep(Duration::from_millis(500));
            }
            count[0] += 1;
            println!("no convergence");
        });
    }
}

/// A ring that is read after every round, so that its walk is never far ahead. It dawdles while there is a `brake`.
fn lockstep(flow: &mut Flow) -> Result<()> {
    const ROUNDS: u32 = 2000;
    let tiles = Vec::from_iter((0..36).map(|at| flow.tile_with(&format!("t{at}"), 512, at / 9, move |it| it.fill(at))));
    for round in 0..ROUNDS {
        for at in (0..36).step_by(2).chain((1..36).step_by(2)) {
            flow.task("mix", (tiles[(at + 1) % 36].read(), tiles[at].update()), |(next, own)| {
                if Path::new("brake").exists() {
                    sleep(Duration::from_millis(10));
                }
                own.iter_mut().zip(next).for_each(|(own, next): (&mut u64, _)| *own = own.wrapping_mul(31) ^ next);
            });
        }
        flow.read(tiles[35])?;
        flow.progress(f64::from(round) / f64::from(ROUNDS));
    }
    Ok(())
}

/// A random program on the typed API. What it reads from its tiles seeds the rest of its list. With an odd
/// seed it also moves groups, and has tasks that write two.
/// With a `pace` it lasts for several saves, and prints a line at each branch. If the file `brake` holds a step's number,
/// it then dawdles from that step on.
fn random(flow: &mut Flow, seed: u64, pace: Option<Duration>) -> Result<()> {
    let (mut rng, mut tiles, mut branches) = (Rng::with_seed(seed), Vec::<Tile<u32>>::new(), 0);
    let free = std::fs::read_to_string("brake").map_or(Ok(u32::MAX), |step| step.parse())?;
    for step in 0..1000u32 {
        let pace = pace.map(|pace| if step < free { pace } else { Duration::from_millis(500) });
        if tiles.is_empty() || rng.u8(..30) == 0 {
            let (name, len, group) = (format!("t{step}"), 1 + (rng.usize(..8000) >> rng.u8(..12)), rng.u64(..11));
            tiles.push(match rng.bool() {
                true => flow.tile(&name, len, group),
                false => flow.tile_with(&name, len, group, move |words| words.fill(step)),
            });
        }
        let [a, b, target] = [(); 3].map(|()| tiles[rng.usize(..tiles.len())]);
        if seed % 2 == 1 && step % 25 == 0 {
            flow.place(u64::from(step) % 11, step as usize / 25);
            if a.id() != target.id() {
                flow.task("swap", (target.update(), a.update()), |(target, a)| {
                    std::mem::swap(&mut target[0], &mut a[0])
                });
            }
        }
        match rng.u8(..40) {
            0 => {
                rng.seed(rng.clone().u64(..) ^ u64::from(checksum(&flow.read(a)?)));
                branches += 1;
                if pace.is_some() {
                    println!("branch {branches} at step {step}");
                }
            }
            // It sets one word, so the rest shows whether the buffer arrived zeroed.
            1..10 => flow.task("poke", (a.read(), target.write()), |(a, target)| target[0] = checksum(a)),
            10..15 => flow.task_with("fill", step, target.fill(), |step, target| target.fill(step)),
            _ => flow.task("stir", (a.read(), target.update(), b.read()), move |(a, target, b)| {
                pace.into_iter().for_each(sleep);
                let salt = checksum(a).rotate_left(7) ^ checksum(b);
                target.iter_mut().zip(0..).for_each(|(word, i)| *word = word.wrapping_mul(31).wrapping_add(salt ^ i));
            }),
        }
    }
    tiles.iter().fold(0, |offset, &tile| {
        flow.export(tile, "tiles.bin", offset);
        offset + 4 * tile.len() as u64
    });
    flow.report("branches", branches);
    Ok(())
}

fn checksum(words: &[u32]) -> u32 {
    words.iter().fold(1, |sum, word| sum.wrapping_mul(0x0100_0193) ^ word)
}

fn counters(flow: &mut Flow, count: u64) -> Vec<Tile<u64>> {
    (0..count).map(|group| flow.tile(&format!("t{group}"), 1, group)).collect()
}

fn bad_task(flow: &mut Flow, how: String) {
    for (number, tile) in (1..).zip(counters(flow, 101)) {
        if number != 51 {
            flow.task("good", tile.update(), |tile| tile[0] += 1);
            continue;
        }
        flow.task_with("bad", how.clone(), tile.update(), |how, _| match &*how {
            "panic" => panic!("no dry land"),
            "long" => panic!("no dry land in {} at all", "é".repeat(1 << 20)),
            "segfault" => {
                // SAFETY: there is none. Nothing is mapped there, and the crash is what the test is about.
                unsafe { std::ptr::dangling_mut::<u64>().write_volatile(1) };
                Ok(())
            }
            _ => Err("no dry land"),
        });
    }
}

/// A sum whose value depends on the order in which it is taken.
fn sum(flow: &mut Flow) -> Result<()> {
    let homes = counters(flow, 100);
    let reduction = flow.reduction::<f64, _>("sum", 1, homes);
    for (part, term) in reduction.parts().zip([1e16, 1.0, -1e16, 1.0].into_iter().cycle()) {
        flow.task_with("term", term, part.write(), |term, part| part[0] = term);
    }
    let total = reduction.sum(flow);
    let total = flow.read(total)?[0];
    flow.report("sum", total);
    Ok(())
}

/// Declares tile `tn` on node n only after a read, as a flood does when a river spreads, and then crawls on.
fn declared_late(flow: &mut Flow) -> Result<()> {
    // It is large enough to be a segment of the log of reads.
    let count = flow.tile_with("count", 100_000, 0, |count: &mut [u64]| count[0] = 4);
    let count = flow.read(count)?[0];
    for tile in counters(flow, count).into_iter().cycle().take(1_000_000) {
        flow.task("crawl", tile.update(), |_| sleep(Duration::from_millis(20)));
    }
    Ok(())
}

/// Node 0 declares every tile, and node 1 then writes `t0` slowly and for ever.
fn moved(flow: &mut Flow) {
    let tile = flow.tile::<u64>("t0", 1, 0);
    flow.place(0, 1);
    for _ in 0..1_000_000 {
        flow.task("crawl", tile.update(), |tile| {
            tile[0] += 1;
            sleep(Duration::from_millis(20));
        });
    }
}

/// Node 0 counts, and all nodes read each count. Node 1 owns a tile that no task writes. Tasks dawdle while
/// `brake` exists.
fn lone_owner(flow: &mut Flow) -> Result<()> {
    let count = flow.tile::<u64>("count", 1, 0);
    let step = flow.tile_with("step", 1, 1, |step: &mut [u64]| step[0] = 3);
    for round in 1..=3000 {
        flow.task("count", (step.read(), count.update()), |(step, count)| {
            count[0] += step[0];
            sleep(Duration::from_millis(if Path::new("brake").exists() { 20 } else { 0 }));
        });
        assert_eq!(flow.read(count)?[0], 3 * round);
    }
    Ok(())
}

/// Goes through a MiB in each round: in a `read`, a `reread` of one version, an `argument`, a `capture` or a `file`.
/// Small tasks follow, which dawdle while `brake` exists.
fn hoard(flow: &mut Flow, what: &str, rounds: u64) -> Result<()> {
    const WORDS: usize = 1 << 17;
    static MAPPED: AtomicU64 = AtomicU64::new(0);
    let (tile, small) = (flow.tile::<u64>("big", WORDS, 0), flow.tile::<u64>("small", 1, 0));
    for round in 1..=rounds {
        if what == "reread" && round > 1 {
            flow.task("pause", small.update(), |_| sleep(Duration::from_millis(5)));
            assert_eq!((flow.read(small)?[0], flow.read(tile)?[WORDS - 1]), (0, 1));
            continue;
        }
        let step = move |big: &mut [u64], values: &[u64]| {
            big.iter_mut().zip(values).for_each(|(word, value)| *word += value);
            sleep(Duration::from_millis(5));
        };
        let ones = vec![1; WORDS];
        match what {
            "argument" => flow.task_with("step", ones, tile.update(), move |ones, big| step(big, &ones)),
            // Noise, which a save can't pack.
            "reread" => flow.task("step", tile.update(), |big| {
                big.iter_mut().zip(0..).for_each(|(word, at)| *word = ledgerline_core::stamp::scramble(at));
                big[WORDS - 1] = 1;
            }),
            // As an allocator of the program's own would, this bypasses `malloc`.
            "mapping" | "pooled" => {
                use memmap2::MmapMut;
                use std::sync::Mutex;
                static FREED: Mutex<Vec<MmapMut>> = Mutex::new(Vec::new());
                struct Block(Vec<MmapMut>, bool);
                impl Drop for Block {
                    fn drop(&mut self) {
                        FREED.lock().unwrap().extend(self.0.pop().filter(|_| self.1));
                    }
                }
                let mut mapping = FREED.lock().unwrap().pop().map_or_else(|| MmapMut::map_anon(8 * WORDS), Ok)?;
                mapping.fill(1);
                let block = Block(vec![mapping], what == "pooled");
                MAPPED.store(round, Relaxed);
                flow.task("step", tile.update(), move |big| {
                    // On a busy machine the walk is slower than the tasks, so the first lets it get as far ahead as it may.
                    let ticks = (0..3000).take_while(|_| round == 1 && MAPPED.load(Relaxed) < rounds);
                    ticks.for_each(|_| sleep(Duration::from_millis(10)));
                    step(big, &[block.0[0][0].into()]);
                });
            }
            _ => flow.task("step", tile.update(), move |big| step(big, &ones)),
        }
        if what == "file" {
            flow.write_file(&format!("{round}.bin"), vec![round as u8; 8 * WORDS]);
        }
        if matches!(what, "read" | "reread") {
            assert_eq!(flow.read(tile)?[WORDS - 1], round);
        }
    }
    for _ in 0..4000 {
        flow.task("dawdle", (tile.read(), small.update()), |_| {
            sleep(Duration::from_millis(if Path::new("brake").exists() { 100 } else { 0 }));
        });
    }
    Ok(())
}

/// Each process iterates a `HashMap` in an order of its own.
fn hash_map(flow: &mut Flow) {
    let tiles = counters(flow, 50);
    for (previous, tile) in tiles.iter().zip(&tiles[1..]).enumerate().collect::<HashMap<_, _>>().into_values() {
        flow.task("visit", (previous.read(), tile.update()), |(previous, tile)| tile[0] = previous[0] + 1);
    }
}

/// A kernel with a random seed of its own, run often enough for the default audit to get to it.
fn noisy(flow: &mut Flow) {
    for tile in counters(flow, 3).into_iter().cycle().take(30_000) {
        flow.task("noisy", tile.update(), |tile| {
            sleep(Duration::from_micros(100));
            tile[0] = RandomState::new().hash_one(tile[0]);
        });
    }
}
