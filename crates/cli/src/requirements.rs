//! `--requirements` in the command. `submit` only reads them, and `run` and `verify` also build them here.

use std::env;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use ledgerline_agent::python::Environments;
use ledgerline_host::{Machine, Unready};

use crate::job::Job;
use crate::progress::Progress;

/// How long the user's cache keeps an environment that is not used.
const KEEP: Duration = Duration::from_secs(7 * 24 * 3600);

/// Builds the environment of a job's requirements, if it has any, or finds it in the user's cache. It blocks.
pub fn build_environment(job: &mut Job) -> Result<()> {
    let Some(requirements) = job.requirements.clone() else { return Ok(()) };
    let cache = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|cache| cache.is_absolute());
    let cache = cache.or_else(|| Some(env::home_dir()?.join(".cache")));
    let cache = cache.context("there is no home folder for Python environments: set XDG_CACHE_HOME")?;
    let (all, base) = (Environments(cache.join("ledgerline/environments")), job.command());
    let built = crate::signals::block_on(async {
        let (machine, tell) = (Machine::on_loopback()?, |line: String| Progress::default().log(&line));
        let built = all.get(requirements, base.get_program().as_ref(), (&machine, "this machine"), tell).await;
        built.map_err(|(Unready::Run(why) | Unready::Machine(why))| anyhow!(why))
    });
    all.expire(KEEP);
    job.environment = Some(built?.into());
    Ok(())
}
