//! An agent's environments, for the runs on its machine.

use std::path::Path;
use std::time::Duration;

use ledgerline_api::package::Package;
use ledgerline_blobs::Disk;
use ledgerline_host::disk::blocking;
use ledgerline_host::{Machine, Setup, Unready};

use super::{Earlier, Environments, Requirements};
use crate::{Agent, folder};

/// The least and the most time between two looks for environments that have expired.
const LOOK_EVERY: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(5)];

fn environments(agent: &Agent) -> Environments {
    Environments(agent.config.dir.join(folder::ENVIRONMENTS))
}

/// Has `setup` run its script in the environment that the package asks for, if any. Its files are laid out under `root`.
pub(crate) async fn equip(
    mut setup: Setup,
    (package, root): (&Package, &Path),
    earlier: Option<Earlier>,
    (agent, machine): (&Agent, &Machine),
    tell: impl Fn(String),
) -> Result<Setup, Unready> {
    let Some(path) = package.provenance.requirements.clone() else { return Ok(setup) };
    let (root, folder, name) = (root.to_owned(), package.folder.clone(), &agent.config.name);
    let release = earlier.map_or(ledgerline_results::RELEASE.into(), |it| it.release);
    let requirements = blocking(move || Requirements::read_under(release, &root, &folder, path.as_ref())).await;
    let requirements = requirements.map_err(|error| Unready::Run(format!("on {name}, {error:#}")))?;
    let environment = environments(agent).get(requirements, setup.exec.program.as_ref(), (machine, name), tell).await?;
    setup.exec.program = environment.python().into();
    setup.services.spawn(async move {
        let _in_use = environment;
        std::future::pending().await
    });
    Ok(setup)
}

/// Deletes the environments that no run has used for `--keep-files`, or at once if the disk is full.
pub(crate) async fn expire_for_ever(agent: &Agent) -> ! {
    let keep = agent.config.policy.keep_files;
    loop {
        tokio::time::sleep(keep.clamp(LOOK_EVERY[0], LOOK_EVERY[1])).await;
        let all = environments(agent);
        blocking(move || all.expire(if Disk::of(&all.0).is_ok_and(Disk::is_full) { Duration::ZERO } else { keep }))
            .await;
    }
}
