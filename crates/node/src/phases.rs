//! A node's phases, and how it gets from its order to start to its walk.
//!
//! ```text
//! Unstarted -> Restoring -> Computing
//!                        -> Resharding   if the run goes on in another layout
//!                        -> Serving      if that has no place for this node
//!                        -> RollCall     if the save is out of reach
//! ```

use std::io;
use std::sync::Arc;

use ledgerline_core::control::{Report, Role, Start};
use ledgerline_core::manifest::{Cut, Manifest};
use ledgerline_saves::RestoreError;

use crate::reshard::Resharding;
use crate::roll_call::RollCall;
use crate::{Action, Conversation, DiskJob, Engine, Named, Node};

/// How often a save is restored again, when it turns out to be damaged as it is loaded.
const RELOADS: u32 = 2;

pub(crate) enum Phase {
    /// It only answers requests for saves.
    Unstarted,
    /// It makes its save whole on its own disk, and loads it.
    Restoring { reloads: u32 },
    /// It walks the list and runs its tasks.
    Computing {
        /// The cut that the walk begins from, until the program takes its walk.
        restored: Option<Box<Cut>>,
        /// Whether it is making its tiles' first values, and has yet to report that it is ready.
        filling: bool,
    },
    /// It walks only to write its part of the save in another layout.
    Resharding(Box<Resharding>),
    /// It answers requests for saves, and keeps its own part's copies whole.
    Serving,
    /// It walks only to learn its tiles' names.
    RollCall(Box<RollCall>),
}

impl Phase {
    #[inline]
    pub fn computes(&self) -> bool {
        matches!(self, Phase::Computing { .. })
    }
}

impl<K: Named> Node<K> {
    pub(crate) fn started(&self) -> &Start {
        self.start.as_ref().expect("the node has had its order to start")
    }

    pub(crate) fn begin(&mut self, start: Start) {
        if matches!(self.phase, Phase::Unstarted) {
            (self.start, self.phase) = (Some(start), Phase::Restoring { reloads: 0 });
            self.restore();
        }
    }

    /// Begins one round of tries to make the save whole on the own disk.
    pub(crate) fn restore(&mut self) {
        let Start { save: Some(save), holders, .. } = self.started() else { return self.begin_role(None) };
        let conversation = Conversation::restore(*save, holders.clone());
        self.saves.channels.converse(conversation, &mut self.out);
    }

    pub(crate) fn restored(&mut self, outcome: Result<Arc<Manifest>, RestoreError>) {
        let start = self.started().clone();
        match (self.saves.duties.restored(&start, outcome), &self.phase) {
            (Err(RestoreError::Disk(error)), _) => {
                self.out.exit_with(self.config.disk_failure("restore the save", error));
            }
            (Ok(_), Phase::RollCall(_)) => self.out.report(Report::Found),
            (Err(RestoreError::Missing { tiles, all_answered }), Phase::RollCall(_)) => {
                self.report_missing(tiles, all_answered);
            }
            (Err(RestoreError::Missing { .. }), _) => {
                self.phase = Phase::RollCall(RollCall::new(start.first_reads).into())
            }
            (Ok(manifest), _) => self.begin_role(manifest),
        }
    }

    /// The node has its part of the save on its own disk, or needs none.
    fn begin_role(&mut self, manifest: Option<Arc<Manifest>>) {
        let (config, start) = (self.config.engine.clone(), self.started().clone());
        self.phase = match (start.role.clone(), manifest) {
            (Role::Compute, None) => return self.compute(Engine::afresh(config, &start), None),
            (Role::Compute, Some(manifest)) => {
                return self.out.push(Action::Disk(DiskJob::Load { config, start: start.into(), manifest }));
            }
            (Role::Reshard { to, sources }, _) => {
                Phase::Resharding(Box::new(Resharding::new(to, sources, start.announced)))
            }
            (Role::Serve, _) => Phase::Serving,
        };
        self.out.report(Report::Restored);
    }

    pub(crate) fn loaded(&mut self, manifest: &Manifest, engine: io::Result<Box<Engine<K>>>) {
        match (engine, &mut self.phase) {
            (Ok(engine), _) => {
                self.names.restore(manifest);
                self.compute(*engine, Some(Box::new(manifest.cut.clone())));
            }
            // What has been damaged since the restore checked it may come from another disk.
            (Err(_), Phase::Restoring { reloads }) if *reloads < RELOADS => {
                *reloads += 1;
                self.restore();
            }
            (Err(error), _) => self.out.exit_with(self.config.disk_failure("read the restored save", error)),
        }
    }

    fn compute(&mut self, engine: Engine<K>, restored: Option<Box<Cut>>) {
        self.variables = restored.as_ref().map(|cut| cut.variables.clone()).unwrap_or_default();
        (self.engine, self.phase) = (engine, Phase::Computing { restored, filling: false });
        if self.is_paused {
            self.engine.pause();
        }
        self.out.report(Report::Restored);
        self.pass_on_early_news();
    }
}
