//! The options that `run` and `submit` share.

use std::ffi::OsString;
use std::time::Duration;

use bytesize::ByteSize;
use clap::{ValueEnum, value_parser};
use ledgerline_api::options::{MAX_WORKERS, RunOptions};
pub use ledgerline_client::connect::seconds;
use ledgerline_client::exit::bad_input;
use ledgerline_client::program::BuiltIn;
use ledgerline_coordinator::SaveEvery;
use ledgerline_core::NodeId;
use ledgerline_core::names::MAX_NODES;
use ledgerline_gpu::Kind;

/// How a run is run. None of it changes the result.
#[derive(clap::Args, Clone, Debug)]
pub struct Options {
    /// Node processes, 1 to 1000 [default: to suit the job and the machines]
    #[arg(long, value_name = "N", value_parser = node_count())]
    pub nodes: Option<NodeId>,
    /// Kernel threads on each node [default: with `run`, the cores divided by the nodes; with `submit`, to suit the machines,
    /// or 1 if --nodes is given]
    #[arg(long, value_name = "W", value_parser = value_parser!(u32).range(1..=i64::from(MAX_WORKERS)))]
    pub workers: Option<u32>,
    /// Each node's bound on the tile data in its memory; the rest goes to its disk [default: its share of 3/4 of the
    /// machine's memory]
    #[arg(long, value_name = "BYTES", value_parser = positive_bytes)]
    pub memory: Option<u64>,
    /// Each node's bound on bytes that it has asked for and not yet used [default: 64MiB, or 1/4 of --memory if less]
    #[arg(long, value_name = "BYTES", value_parser = positive_bytes)]
    pub receive_buffer: Option<u64>,
    /// The aim for the time between saves: seconds, `never`, or `auto` to follow the measured cost of a save
    #[arg(long, value_name = "SECONDS", default_value = "auto", value_parser = save_every)]
    pub save_every: SaveEvery,
    /// How many disks hold each save
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = value_parser!(u8).range(2..=3))]
    pub copies: u8,
    /// What to do when a node is lost
    #[arg(long, value_enum, default_value_t = Recovery::Replay)]
    pub recovery: Recovery,
    /// Whether a machine that is slow, or whose link loses packets, gets less of the work
    #[arg(long, value_enum, default_value_t = Balance::Auto)]
    pub balance: Balance,
    /// Each node's bound on old versions kept for replay [default: 1/4 of --memory]
    #[arg(long, value_name = "BYTES", value_parser = bytes)]
    pub replay_budget: Option<u64>,
    /// How long to wait for missing tiles before stopping with an error
    #[arg(long, value_name = "SECONDS", default_value = "300", value_parser = seconds)]
    pub stall_timeout: Duration,
    /// Stop the run with an error after this long, not counting its wait in a queue. Its saves are kept [default: none]
    #[arg(long, value_name = "SECONDS", value_parser = positive_seconds)]
    pub time_limit: Option<Duration>,
    /// The share of kernel time spent rerunning tasks to check that they are deterministic, 0 to 1
    #[arg(long, value_name = "SHARE", default_value_t = ledgerline::DEFAULT_AUDIT, value_parser = share)]
    pub audit: f64,
    /// Also write each final tile's bytes to data/<tile number>.bin
    #[arg(long)]
    pub dump: bool,
    /// Also write a timeline of tasks and transfers that opens in Perfetto
    #[arg(long)]
    pub trace: bool,
    /// Solve a flood on an NVIDIA GPU, with the same results. Each node gets a card
    #[arg(long)]
    pub gpu: bool,
}

/// Parses `--nodes`.
pub fn node_count() -> clap::builder::RangedI64ValueParser<NodeId> {
    value_parser!(NodeId).range(1..=MAX_NODES as i64)
}

/// How a run gets over a lost node.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recovery {
    /// Restart only the lost nodes, if the others still hold what they need, and otherwise roll back
    Replay,
    /// Restart all nodes from the last save
    RollBack,
}

/// Whether the machines' shares follow their speeds.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq, Eq)]
pub enum Balance {
    /// Change the shares when the run would gain by it
    Auto,
    /// Keep each machine's share, however slow it is
    Never,
}

impl Options {
    /// The kind of GPU that a run is to have. `LEDGERLINE_GPU` implies `--gpu` for a flood, and means nothing to other jobs.
    pub fn gpu(&self, words: &[OsString]) -> anyhow::Result<Option<Kind>> {
        if words.first().and_then(|word| BuiltIn::named(word)) == Some(BuiltIn::Flood) {
            return Ok(Kind::from_env().map_err(bad_input)?.or(self.gpu.then_some(Kind::Card)));
        }
        if self.gpu { Err(bad_input("--gpu is only for `flood SCENARIO`")) } else { Ok(None) }
    }

    /// These options as a run stores them. Without `--nodes` it has the fewest nodes that hold each copy of a save.
    pub fn resolved(&self) -> RunOptions {
        RunOptions {
            nodes: self.nodes.unwrap_or(self.copies.into()),
            fit_to: None,
            workers: self.workers,
            memory: self.memory,
            receive_buffer: self.receive_buffer,
            replay_budget: self.replay_budget,
            roll_back: self.recovery == Recovery::RollBack,
            fixed_shares: self.balance == Balance::Never,
            copies: self.copies,
            save_every: self.save_every,
            stall_timeout: self.stall_timeout,
            time_limit: self.time_limit,
            audit: self.audit,
            dump: self.dump,
            trace: self.trace,
            gpu: self.gpu,
        }
    }
}

/// Parses a size such as `4096`, `64MiB` or `2GB`.
pub fn bytes(text: &str) -> Result<u64, String> {
    text.parse().map(|ByteSize(bytes)| bytes).map_err(|_| "give bytes, or a size such as 64MiB or 2GB".into())
}

/// Like [`bytes`], but not 0.
pub fn positive_bytes(text: &str) -> Result<u64, String> {
    Some(bytes(text)?).filter(|&bytes| bytes > 0).ok_or_else(|| "give a size above 0, such as 64MiB".into())
}

/// Like [`seconds`], but not 0.
pub fn positive_seconds(text: &str) -> Result<Duration, String> {
    Some(seconds(text)?).filter(|time| !time.is_zero()).ok_or_else(|| "give seconds above 0, such as 3600".into())
}

fn save_every(text: &str) -> Result<SaveEvery, String> {
    match (text, seconds(text)) {
        ("auto", _) => Ok(SaveEvery::Auto),
        ("never", _) => Ok(SaveEvery::Never),
        (_, Ok(interval)) if !interval.is_zero() => Ok(SaveEvery::Fixed(interval)),
        _ => Err("give seconds above 0, such as 30 or 0.5, or `auto` or `never`".into()),
    }
}

fn share(text: &str) -> Result<f64, String> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or_else(|| "give a number from 0 to 1".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_and_times_are_read_as_people_write_them() {
        assert_eq!(["4096", "64MiB", "64 mib", "2GB"].map(bytes), [4096, 64 << 20, 64 << 20, 2_000_000_000].map(Ok));
        assert!(["", "-1", "0", "lots"].iter().all(|text| positive_bytes(text).is_err()));
        assert_eq!(save_every("0.5"), Ok(SaveEvery::Fixed(Duration::from_millis(500))));
        assert!(["0", "-1", "nan", "inf", "1e30", "often"].iter().all(|text| save_every(text).is_err()));
    }
}
