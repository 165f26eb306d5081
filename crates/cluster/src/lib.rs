//! Everything between a run's coordinator and its node processes.
//!
//! [`host`] starts and watches one machine's nodes, and `drive` turns a coordinator's actions into commands for hosts.
//! [`local`] joins the two in one process, for a single run.
//!
//! On a standing cluster, every machine runs an [`agent`], which is a host for many runs. A few agents replicate the
//! `registry`, and the one that leads it drives the runs' coordinators, the `queue` and the copies of files, through a
//! `session` with every agent. A [`client`] talks to that leader in the [`protocol`], and
//! the [`web`] page shows what a client sees.

pub mod agent;
pub mod client;
mod disk;
mod drive;
pub mod host;
mod leader;
pub mod local;
pub mod package;
pub mod plan;
pub mod protocol;
mod queue;
mod registry;
mod session;
pub mod sizing;
pub mod web;
