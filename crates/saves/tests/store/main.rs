//! The store's tests: its logic on in-memory disks, and the spill file on a real one.

mod crashes;
mod disks;
mod packed;
mod pair;
mod spill;
