//! The store's tests: its logic on in-memory disks, and the keeper on real disks and sockets.

mod crashes;
mod disks;
mod duties;
mod keeper;
mod pair;
