//! The only source of choice in a simulation.

/// A simulated time or duration, in microseconds.
pub type Micros = u64;

pub const MS: Micros = 1000;
pub const SECOND: Micros = 1000 * MS;

pub struct Dice(fastrand::Rng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(fastrand::Rng::with_seed(ledgerline_core::stamp::scramble(seed)))
    }

    pub fn any(&mut self) -> u64 {
        self.0.u64(..)
    }

    pub fn between(&mut self, low: u64, high: u64) -> u64 {
        self.0.u64(low..=high)
    }

    pub fn index(&mut self, len: usize) -> usize {
        self.0.u64(..len as u64) as usize
    }

    pub fn one_in(&mut self, n: u64) -> bool {
        self.0.u64(..n) == 0
    }

    pub fn pick<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.index(items.len())]
    }

    /// About `usual`, and now and then many times that: races hide in the tail.
    pub fn delay(&mut self, usual: Micros) -> Micros {
        let longest = if self.one_in(16) { 24 * usual } else { 2 * usual };
        self.between(1, longest)
    }
}
