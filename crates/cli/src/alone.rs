//! Running a job's program by itself, as `plan` and `verify` do.

use std::process::{Command, ExitStatus};

use anyhow::{Context, Result};
use ledgerline_host::{Exec, Machine, Supervised};

use crate::exit;
use crate::job::Job;

/// Runs a [`Job::command`] to its end, without its standard output. It can't outlive this process. If it fails,
/// the error begins with `upshot`.
pub fn run_alone(job: &Job, command: &Command, upshot: &str) -> Result<()> {
    match status_alone(job, Exec::of(command))? {
        status if status.success() => Ok(()),
        status => Err(failure_alone(status, upshot)),
    }
}

/// The same, but it only says how the program has ended.
pub fn status_alone(job: &Job, exec: Exec) -> Result<ExitStatus> {
    crate::signals::block_on(async {
        let (machine, mut stop) = (Machine::on_loopback()?, crate::signals::Stop::new()?);
        let child = Supervised::start_quietly(&machine, exec).await;
        let mut child = child.with_context(|| format!("can't start {}", job.program.display()))?;
        tokio::select! {
            _ = child.wait() => {}
            _ = stop.heard() => child.kill(),
        }
        Ok(child.wait().await?)
    })
}

/// The error for a program that has failed in [`status_alone`].
pub fn failure_alone(status: ExitStatus, upshot: &str) -> anyhow::Error {
    exit::like_program(status, format!("{upshot}: the sequential run failed ({status})"))
}
