//! The run's early parts, which are kept beside the nodes' disks until the saves are deleted.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use ledgerline_coordinator::{self as coordinator, Instance, MachineId};
use ledgerline_core::control::{EARLY_FOLDER, Order, Report, early_part};
use ledgerline_files::{about, create_durably, sync};
use ledgerline_host::Command;
use ledgerline_results::{self as results, Folder};
use tokio::task::JoinSet;

use crate::saves;

pub(super) struct EarlyParts {
    disks: PathBuf,
    /// Each gives the answer for a node, and that node's machine.
    pub answers: JoinSet<(MachineId, Command)>,
}

impl EarlyParts {
    pub fn new(disks: &Path) -> Self {
        Self { disks: disks.into(), answers: JoinSet::new() }
    }

    /// If the event is a node's request to keep a part, sets about that.
    pub fn note(&mut self, machine: MachineId, event: &coordinator::Event) {
        let &coordinator::Event::Report(instance @ Instance { node, .. }, Report::Exported(part)) = event else {
            return;
        };
        let folder = ledgerline_host::node_dir(&saves::machine_dir(&self.disks, machine as u16), node);
        let (from, disks) = (early_part(&folder, part), self.disks.clone());
        self.answers.spawn_blocking(move || {
            let answer = keep(&from, &disks, part).map_err(about(&from)).map_err(|error| error.to_string());
            (machine, Command::Order(instance, Order::Kept(part, answer)))
        });
    }

    /// The parts of this launcher and of earlier ones.
    pub fn all(&self) -> Vec<PathBuf> {
        saves::entries(&self.disks.join(EARLY_FOLDER), "").collect()
    }
}

/// A repeated request finds the file moved.
fn keep(from: &Path, disks: &Path, part: u64) -> io::Result<()> {
    let (folder, to) = (disks.join(EARLY_FOLDER), early_part(disks, part));
    create_durably(&folder)?;
    sync(from).and_then(|()| fs::rename(from, &to)).or_else(|error| if to.exists() { Ok(()) } else { Err(error) })?;
    sync(&folder)
}

/// Leaves the files that are ready of a run that is not complete, and says what became of them.
pub(super) fn show_ready(parts: &[PathBuf], out: &Folder) -> String {
    let show = || -> results::Result<_> {
        out.clear_staging()?;
        let intake = out.intake();
        // A part that can't be read costs only the files that have pieces in it.
        let trouble = parts.chunks(16).filter_map(|some| intake.read_early_files(some).err()).last();
        Ok((out.show_ready(&intake)?, trouble))
    };
    out.describe_ready(show())
}
