//! Carries out what the engine wants of the disk: spills, loads and saves.

use std::io;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, OnceLock};

use ledgerline_core::Buffer;
use ledgerline_core::control::Report;
use ledgerline_core::engine::Pin;
use ledgerline_core::manifest::Cut;
use ledgerline_store::{Item, Spill, Spilled};

use super::{Node, SMALL_STACK};

type Chore = Box<dyn FnOnce() -> io::Result<()> + Send>;

pub(super) struct Disk {
    pub spill: Spill,
    /// Most nodes never spill, so the thread starts on first use.
    chores: OnceLock<Sender<Chore>>,
}

impl Disk {
    pub fn new(spill: Spill) -> Self {
        Self { spill, chores: OnceLock::new() }
    }
}

impl Node {
    pub(super) fn spill(&'static self, pin: Pin, buffer: Arc<Buffer>) {
        self.in_background(move || {
            let spilled = Arc::new(self.disk.spill.put(&buffer)?);
            drop(buffer);
            self.update(|state| state.engine.spilled(pin, spilled));
            Ok(())
        });
    }

    pub(super) fn load(&'static self, pin: Pin, spilled: Arc<Spilled>) {
        self.in_background(move || {
            let buffer = Arc::new(self.disk.spill.get(&spilled)?);
            self.update(|state| state.engine.loaded(pin, buffer));
            Ok(())
        });
    }

    pub(super) fn save(&'static self, number: u64, cut: Cut, items: Vec<(Item, Option<Pin>)>) {
        self.keeper.save(number, cut, items, move |pin| {
            if let Some(pin) = pin {
                self.update(|state| state.engine.release(pin));
            }
        });
    }

    /// Ends the node because its disk has failed. A restart, maybe elsewhere, may help.
    pub(super) fn disk_failed(&self, doing: &str, error: impl std::fmt::Display) -> ! {
        self.agent.exit_with(Report::Broken(format!("can't {doing} in {}: {error}", self.launch.dir.display())))
    }

    fn in_background(&'static self, chore: impl FnOnce() -> io::Result<()> + Send + 'static) {
        let chores = self.disk.chores.get_or_init(|| {
            let (sender, chores) = channel::<Chore>();
            self.spawn("spill", SMALL_STACK, move || {
                if let Err(error) = chores.into_iter().try_for_each(|chore| chore()) {
                    self.disk_failed("use the spill file", error);
                }
            });
            sender
        });
        _ = chores.send(Box::new(chore));
    }
}
