//! Everything between a run's coordinator and its node processes.
//!
//! [`host`] starts and watches one machine's nodes, and `drive` turns a coordinator's actions into commands for
//! hosts. [`local`] joins them in one process for a single run.

mod disk;
pub mod drive;
pub mod host;
pub mod local;
pub mod plan;
