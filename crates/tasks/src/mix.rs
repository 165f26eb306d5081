//! The `mix` kernel. It reads every word of its inputs, and writes every word of its outputs.

use std::hint::black_box;
use std::time::Duration;

use bytemuck::{cast_slice, cast_slice_mut};
use ledgerline::Arg;
use ledgerline::raw::{GOLDEN, View, scramble};
use multiversion::multiversion;

/// The kernel's name in a task list.
pub const NAME: &str = "mix";

/// Words in one step of the vector loops: two AVX-512 registers, or four of AVX2.
const LANES: usize = 16;

/// A task's numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Mix {
    /// Goes into the outputs.
    pub arg: u64,
    /// Dependent rounds of `scramble` to run as CPU load.
    pub work: u64,
    /// How long to hold the worker.
    pub sleep_us: u64,
}

impl Mix {
    /// About how long its load takes. A round of `scramble` is a chain of some 14 cycles.
    pub fn extra_seconds(&self) -> f64 {
        self.work as f64 * 4.5e-9 + self.sleep_us as f64 * 1e-6
    }

    /// What the task adds to the list's hash, apart from its accesses.
    #[inline(always)]
    pub fn fingerprint(self) -> u64 {
        (NAME, self.arg, self.work, self.sleep_us).fold(0)
    }

    /// Runs the task. It reads the first `inputs` views, which are those of its `read` and `update` lists.
    pub fn run(self, inputs: usize, views: &mut [View]) {
        let mut hash = scramble(self.arg);
        for view in &views[..inputs] {
            let words: &[u64] = cast_slice(view.bytes());
            hash = scramble(scramble(hash ^ u64::from_le(words[0])) ^ fold(words));
        }
        black_box((0..self.work).fold(hash, |scratch, _| scramble(scratch)));
        if self.sleep_us > 0 {
            std::thread::sleep(Duration::from_micros(self.sleep_us));
        }
        for view in views {
            if let View::Output(bytes) = view {
                hash = scramble(hash);
                fill(cast_slice_mut(bytes), hash);
            }
        }
    }
}

/// Gives a tile its first value.
pub fn start(words: &mut [u64], seed: u64) {
    fill(words, scramble(seed));
}

/// The sum of `words[i] * (2i + 1)`.
#[inline]
fn fold(words: &[u64]) -> u64 {
    if words.len() < 2 * LANES { fold_from(0, words) } else { fold_wide(words) }
}

#[inline(always)]
fn fold_from(first: usize, words: &[u64]) -> u64 {
    let weighted = words.iter().zip(first as u64..).map(|(word, i)| u64::from_le(*word).wrapping_mul(2 * i + 1));
    weighted.fold(0, u64::wrapping_add)
}

/// Vector units multiply 64-bit words slowly or not at all, so the loop only adds, as Fletcher's checksum does:
/// a sum of running sums weights each row by how many rows follow it.
#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
fn fold_wide(words: &[u64]) -> u64 {
    let (rows, tail) = words.as_chunks::<LANES>();
    let (mut sums, mut sums_of_sums) = ([0u64; LANES], [0u64; LANES]);
    for row in rows {
        for lane in 0..LANES {
            sums[lane] = sums[lane].wrapping_add(u64::from_le(row[lane]));
            sums_of_sums[lane] = sums_of_sums[lane].wrapping_add(sums[lane]);
        }
    }
    // Weigh each word as if it stood just past the rows, then take off 2 * LANES for each row that it is short.
    let (sums, short) = (black_box(sums), black_box(sums_of_sums).into_iter().fold(0, u64::wrapping_add));
    let end = rows.len() * LANES;
    let rows = fold_from(end, &sums.map(u64::to_le)).wrapping_sub(short.wrapping_mul(2 * LANES as u64));
    rows.wrapping_add(fold_from(end, tail))
}

/// Sets `words[i]` to `first + i * GOLDEN`.
#[inline]
fn fill(words: &mut [u64], first: u64) {
    if words.len() < LANES { ramp(words, first) } else { fill_wide(words, first) }
}

#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
fn fill_wide(words: &mut [u64], first: u64) {
    ramp(words, first);
}

#[inline(always)]
fn ramp(words: &mut [u64], mut next: u64) {
    for word in words {
        *word = next.to_le();
        next = next.wrapping_add(GOLDEN);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_vector_loops_match_the_definitions_at_every_length() {
        for length in (1..200).chain([4096, 65_537]) {
            // Random words, not a ramp, so that a fold that skipped any of them would be wrong.
            let mut words: Vec<u64> = (0..length).map(|i| scramble(i + length)).collect();
            let sum = (0..length).fold(0u128, |sum, i| sum + u128::from(words[i as usize]) * u128::from(2 * i + 1));
            assert_eq!(fold(&words), sum as u64, "{length} words");
            fill(&mut words, length);
            assert!((0..length).all(|i| words[i as usize] == length.wrapping_add(i.wrapping_mul(GOLDEN))));
        }
    }
}
