//! A process's workers.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_core::Name;
use ledgerline_core::control::Pace;
use ledgerline_core::engine::Work;
use ledgerline_core::job::{Job, Outputs, View, Writer};
use ledgerline_core::walk::Lane;
use ledgerline_node::Named;

use super::{Driver, Input};
use crate::program::{self, Program};
use crate::world::{Event, World};

#[derive(Clone, Copy, Debug)]
pub struct Kernel {
    /// The index of its step. A recipe has none.
    pub step: Option<usize>,
    /// Which threads may run it.
    pub lane: Lane,
}

impl Named for Kernel {
    fn name(&self) -> &str {
        "mix"
    }
}

/// Work that has started, with the kind of thread that does it and the pace at which it goes.
#[derive(Debug)]
pub struct Running(Lane, Work<Kernel>, Pace);

impl Driver {
    /// Gives a free worker something to do. Says whether that was worth a try.
    pub(super) fn start_work(&mut self, world: &mut World) -> bool {
        let tries = self.busy_workers < self.node.workers() && self.node.engine().has_work();
        if tries && let Some(work) = self.node.next_work() {
            self.busy_workers += 1;
            self.run(world, Lane::Workers, work);
        }
        tries
    }

    pub(super) fn run(&mut self, world: &mut World, lane: Lane, work: Work<Kernel>) {
        let kernel = if let Work::Run(_, kernel, _) = &work { *kernel } else { None };
        if kernel.map_or(Lane::Workers, |kernel| kernel.lane) != lane {
            world.violation(format!("{work:?} runs on the wrong thread"));
        }
        let is_task = kernel.is_some_and(|kernel| kernel.step.is_some());
        if is_task && !self.conduct.has_go {
            world.violation(format!("node {} runs a task before all nodes are ready", self.me.node));
        }
        world.history.tasks_started += u64::from(is_task);
        let usual = if is_task { world.conditions.kernel } else { world.conditions.disk };
        let needed = world.dice.delay(usual * self.slowdown);
        let pace = world.pace(self.machine, needed);
        let takes = pace.nanos / 1000;
        if is_task {
            world.demand_progress(self.machine, takes);
        }
        world.clock.after(takes, Event::Node(self.pid, Input::Work(Running(lane, work, pace))));
    }

    pub(super) fn finish(&mut self, world: &mut World, Running(lane, work, pace): Running) {
        let (ticket, outputs) = match work {
            Work::Run(ticket, kernel, job) => {
                let (outputs, names) = compute(&world.program, kernel, job);
                for (name, buffer) in names.into_iter().zip(&outputs) {
                    world.check_value(name, buffer, "from its task");
                    self.seen.buffers.push(Arc::downgrade(buffer));
                }
                (ticket, outputs)
            }
            Work::Collect(ticket, name, buffer) => {
                world.check_value(name, &buffer, "in the results");
                self.seen.results.push(name);
                (ticket, Outputs::new())
            }
        };
        self.node.note_pace(pace);
        self.node.finish(ticket, outputs, Duration::from_nanos(pace.nanos));
        match lane {
            Lane::Workers => self.busy_workers -= 1,
            Lane::Program => self.ran_in_call(world),
        }
    }
}

/// Runs a kernel, or leaves zeros if there is none. Returns the outputs with the names that they should have.
fn compute(program: &Program, kernel: Option<Kernel>, job: Job) -> (Outputs, Vec<Name>) {
    let writer = job.writer;
    let accesses = kernel.and_then(|kernel| kernel.step).map_or(&[][..], |step| &program.steps[step].accesses);
    let names: Vec<Name> = match writer {
        Writer::Recipe(tile) => vec![Name { tile, version: 0 }],
        Writer::Task(version) => accesses
            .iter()
            .filter(|access| access.mode.is_output())
            .map(|access| Name { tile: access.tile, version })
            .collect(),
    };
    let Ok(outputs) = job.run(|views| {
        let read = views.iter().zip(accesses).filter(|(_, access)| access.mode.reads()).map(|(view, _)| match view {
            View::Input(bytes) => *bytes,
            View::Output(bytes) => &**bytes,
        });
        let mixed = if let Writer::Task(task) = writer { program::mix(task, read) } else { 0 };
        let outputs =
            views.iter_mut().filter_map(|view| if let View::Output(bytes) = view { Some(bytes) } else { None });
        for (bytes, name) in outputs.zip(&names).filter(|_| kernel.is_some()) {
            program::fill(program::output_seed(mixed, name.tile), bytes);
        }
        Ok::<(), Infallible>(())
    });
    (outputs, names)
}
