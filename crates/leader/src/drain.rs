//! When a machine may be drained.
//!
//! A drain waits for the runs that could not have their copies without the machine. Meanwhile the cluster takes no more
//! such runs, so the wait ends.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::options::RunOptions;
use ledgerline_api::{Reply, Standing};
use ledgerline_coordinator::{MachineId, SaveEvery};
use ledgerline_registry::{Registry, machine_id};
use ledgerline_wire::credentials::Role;
use tokio::time::Instant;

use super::files::COPIES;
use super::{Leader, Live};

/// A command that waits for a drain asks ten times a second. After this long without a word, it has given up.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(3);

impl Live {
    /// Whether a run could not have its copies without `machine`. One that is down holds no copy either way.
    fn needs_for_copies(&self, registry: &Registry, options: &RunOptions, machine: MachineId) -> bool {
        let Some(own) = self.session(machine).filter(|_| registry.is_active(machine)) else { return false };
        // A run's saves are with its processes, which need cores.
        let needs_cores = options.save_every != SaveEvery::Never && own.profile.size.cores > 0;
        let others = self.working(registry).filter(|it| it.id != machine);
        others.filter(|it| !needs_cores || it.profile.size.cores > 0).count() < options.copies.into()
    }

    /// Refuses to submit or resume a run whose copies need a machine that is drained, or that a drain waits for.
    pub(super) fn check_drains(&self, registry: &Registry, options: &RunOptions) -> Result<(), String> {
        let copies = usize::from(options.copies);
        let mut awaited = self.drains.iter().filter(|(_, asked)| asked.elapsed() < GIVEN_UP_AFTER).map(|(&id, _)| id);
        let holders =
            registry.members().filter(|(_, it)| options.save_every == SaveEvery::Never || it.profile.size.cores > 0);
        let (active, drained): (Vec<_>, Vec<_>) = holders.map(|(id, _)| id).partition(|&id| registry.is_active(id));
        let drained = drained.first().copied().filter(|_| copies > active.len().max(COPIES));
        let Some(id) = drained.or_else(|| awaited.find(|&id| self.needs_for_copies(registry, options, id))) else {
            return Ok(());
        };
        let name = &registry.machines[&id].profile.name;
        let fewer = if copies > COPIES { ", or submit the run with --copies 2" } else { "" };
        Err(format!(
            "the admin is draining {name}, which the run needs for its {copies} copies: wait until it is back{fewer}"
        ))
    }
}

/// What to add to the refusal of a run that is too large, if some machines are drained.
pub fn note_on_drained(registry: &Registry) -> String {
    let drained = registry.members().filter(|(_, it)| it.standing == Standing::Draining);
    match &Vec::from_iter(drained.map(|(_, it)| it.profile.name.as_str()))[..] {
        [] => String::new(),
        [name] => format!(". That leaves out {name}, which is drained for now"),
        [name, others @ ..] => format!(". That leaves out {name} and {} more, which are drained for now", others.len()),
    }
}

impl Leader {
    pub(super) async fn set_standing(
        self: &Arc<Self>,
        role: &Role,
        name: &str,
        standing: Standing,
    ) -> Result<Reply, String> {
        if *role != Role::Admin {
            return Err(format!("only the admin may drain or remove a machine, and these credentials are for {role}"));
        }
        let (id, _alone) = (machine_id(name), self.changing_standing.lock().await);
        let wait = self.with(|live, registry| live.wait_before(registry, id, name, standing))?;
        if let Some(why) = wait {
            return Ok(Reply::Later(why));
        }
        self.stand(id, standing).await;
        self.live.lock().drains.remove(&id);
        Ok(Reply::Done)
    }
}

impl Live {
    /// Why a change of standing has to wait, if it does. An error refuses it.
    fn wait_before(
        &mut self,
        registry: &Registry,
        id: MachineId,
        name: &str,
        standing: Standing,
    ) -> Result<Option<String>, String> {
        let now = match (registry.machines.get(&id).map(|it| it.standing), standing) {
            (None, _) => return Err(format!("there is no machine {name:?}: `ledgerline cluster status` lists them")),
            (_, Standing::Left) => return Err("a machine must be leaving before it has left".into()),
            (Some(Standing::Left), Standing::Leaving) => return Ok(None),
            (Some(Standing::Left), _) => return Err(format!("{name} has left: start its agent to bring it back")),
            (_, Standing::Active) => return Ok(None),
            (Some(now), _) => now,
        };
        // Whether a machine may be forgotten depends on whether it was lost when it was told to leave.
        let is_undecided = self.session(id).is_none() && self.members.get(&id).is_some_and(|it| !it.is_lost());
        if standing == Standing::Leaving && is_undecided {
            return Ok(Some(format!("{name} is not connected, and not yet known to be lost")));
        } else if let Some(run) = self.stopped_run_that_keeps(registry, id) {
            return Err(format!(
                "{name} holds the last copy of saves of run {run}, which can't be moved: resume or rm it"
            ));
        } else if now == Standing::Active && self.working(registry).filter(|it| it.id != id).count() < COPIES {
            return Ok(Some(format!(
                "without {name}, fewer than two machines would hold the cluster's data: add one first"
            )));
        }
        let open = registry.runs.iter().filter(|(_, run)| run.ending().is_none());
        let mut wide = open.filter(|(_, run)| self.needs_for_copies(registry, &run.spec.options, id));
        let Some((first, run)) = wide.next() else { return Ok(None) };
        let others = match wide.count() {
            0 => String::new(),
            more => format!(", and likewise {more} more"),
        };
        self.drains.insert(id, Instant::now());
        Ok(Some(format!(
            "without {name}, run {first} could not have its {} copies{others}. No more such runs are taken meanwhile. Add a \
             machine, cancel them, or let them end, with a longer --patience if need be",
            run.copies()
        )))
    }
}
