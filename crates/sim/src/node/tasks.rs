//! The walker, the workers and the spill file around the engine.

use std::convert::Infallible;
use std::rc::Rc;
use std::sync::{Arc, Weak};

use ledgerline_core::control::{Mark, Report, Status};
use ledgerline_core::engine::{self, Action, Engine, Message, Pin, Ticket, Work};
use ledgerline_core::job::{Job, Outputs, View, Writer};
use ledgerline_core::manifest::Manifest;
use ledgerline_core::walk::{self, Batch, Group, Walk};
use ledgerline_core::{Buffer, Name, NodeId};

use super::{Input, Node};
use crate::faults::Moment;
use crate::program::{self, Program};
use crate::world::World;

/// A kernel is the index of its step. A recipe needs none.
type Kernel = Option<usize>;
/// A version in the spill file.
pub type Spilled = Rc<Buffer>;

/// Something that the engine asked for, and that has now had its time.
#[derive(Debug)]
pub enum Done {
    Run(Ticket, Option<Kernel>, Job),
    Collected(Ticket, Name, Arc<Buffer>),
    Sent(Pin, Arc<Buffer>),
    Spilled(Pin, Arc<Buffer>),
    Loaded(Pin, Spilled),
}

#[derive(Clone, Debug, PartialEq)]
enum Walker {
    /// It has an [`Input::Walk`] coming.
    Walking,
    /// It has declared the first tiles, and waits for them to be filled.
    Filling,
    Ready,
    WindowFull,
    /// It waits for the value of a `flow.read`.
    Reading,
    Ended,
    Collecting,
    Delivered,
}

pub struct Tasks {
    pub engine: Engine<Kernel, Spilled>,
    walk: Walk,
    batch: Batch<Kernel>,
    walker: Walker,
    busy_workers: u32,
    pub results: Vec<Name>,
    /// Every buffer that the engine has been given, to weigh what it really holds.
    buffers: Vec<Weak<Buffer>>,
    receive_bound: u64,
}

pub fn copy(buffer: &Buffer) -> Buffer {
    Buffer::copy_of(buffer.bytes(), buffer.stamp())
}

impl Tasks {
    pub fn status(&self, go: bool) -> Status {
        let engine = &self.engine;
        let walker_waits = match &self.walker {
            Walker::Ready => !go,
            Walker::WindowFull => !engine.window_has_room(),
            Walker::Reading => engine.value_read().is_none(),
            walker => *walker != Walker::Walking,
        };
        let status = engine.status(self.busy_workers == 0);
        Status { idle: status.idle && walker_waits, ..status }
    }

    pub fn receive(&mut self, world: &mut World, peer: NodeId, message: Message) {
        if let Message::Have(_, buffer) = &message {
            self.buffers.push(Arc::downgrade(buffer));
        }
        self.engine.receive(peer, message);
        self.check_bounds(world);
    }

    fn watch(&mut self, buffer: Buffer) -> Arc<Buffer> {
        let buffer = Arc::new(buffer);
        self.buffers.push(Arc::downgrade(&buffer));
        buffer
    }

    fn check_bounds(&mut self, world: &mut World) {
        self.buffers.retain(|buffer| buffer.strong_count() > 0);
        let held: usize = self.buffers.iter().filter_map(Weak::upgrade).map(|buffer| buffer.bytes().len()).sum();
        let (counters, bound) = (self.engine.counters(), world.plan.engine.memory);
        if counters.peak_memory_bytes > bound || held as u64 > counters.peak_memory_bytes {
            world.violation(format!(
                "{held} bytes are in memory, with a peak of {} and a bound of {bound}",
                counters.peak_memory_bytes
            ));
        }
        if counters.peak_receive_bytes > self.receive_bound {
            world.violation(format!(
                "{} bytes were asked for, with a bound of {}",
                counters.peak_receive_bytes, self.receive_bound
            ));
        }
    }

    fn declare(&mut self, program: &Program, up_to: usize) {
        for tile in &program.tiles[self.walk.tiles() as usize..up_to] {
            let recipe = || tile.has_recipe.then_some(None);
            self.walk
                .declare(tile.bytes, Group::from(tile.group), 0, &mut self.batch, recipe)
                .expect("the tile is valid");
        }
    }

    /// Passes the program's next step.
    fn pass(&mut self, program: &Program) {
        let index = self.walk.position() as usize;
        let step = &program.steps[index];
        self.declare(program, step.declared);
        step.moves.iter().for_each(|&(group, node)| self.walk.place(Group::on(group, node.into())));
        if step.task.is_none() {
            self.walk.read(step.accesses[0].tile, &mut self.batch).expect("the read is valid");
            self.walker = Walker::Reading;
            return;
        }
        let step = walk::Step { fingerprint: index as u64, accesses: &step.accesses };
        if !self.walk.skip(step).expect("the task is valid") {
            self.walk.task(step, &mut self.batch, || Some(index)).expect("the task is valid");
        }
    }
}

/// Runs a kernel, or a recipe if there is no step. Returns the outputs with the names that they should have.
fn run(program: &Program, kernel: Option<Kernel>, job: Job) -> (Outputs, Vec<Name>) {
    let writer = job.writer;
    let accesses = kernel.flatten().map_or(&[][..], |step| &program.steps[step].accesses);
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

impl Node {
    /// The save is whole on the node's own disk, if there is one: loads it, and starts to walk.
    pub(super) fn begin(&mut self, world: &mut World, manifest: Option<&Manifest>) {
        let (me, cut) = (self.me.node, manifest.map(|manifest| &manifest.cut));
        let start = self.start.as_ref().expect("a node begins on its order to start");
        let mut buffers = Vec::new();
        let load =
            |entry: &_| self.keeper.store.load(entry).map(Arc::new).inspect(|it| buffers.push(Arc::downgrade(it)));
        let config = engine::Config { me, ..world.plan.engine.clone() };
        let engine = match Engine::resume(config, start, manifest, load, |buffer| Ok(Rc::new(copy(buffer)))) {
            Ok(engine) => engine,
            Err(error) => return self.give_up(world, error.to_string()),
        };
        let mut tasks = Tasks {
            engine,
            walk: Walk::new(me, world.program.nodes, cut),
            batch: Batch::default(),
            walker: Walker::Walking,
            busy_workers: 0,
            results: Vec::new(),
            buffers,
            receive_bound: world.plan.engine.receive_buffer.max(world.program.largest_remote_inputs(me)),
        };
        if self.go {
            world.later(self.pid, world.plan.walk, Input::Walk);
        } else {
            let program = &world.program;
            tasks.declare(program, program.steps.first().map_or(program.tiles.len(), |step| step.declared));
            tasks.engine.apply(&mut tasks.batch);
            tasks.engine.fill();
            tasks.walker = Walker::Filling;
        }
        self.tasks = Some(tasks);
        self.report(world, Report::Restored);
        std::mem::take(&mut self.early).into_iter().for_each(|input| self.take(world, input));
    }

    pub(super) fn give_up(&mut self, world: &mut World, error: String) {
        self.report(world, Report::Broken(error));
        self.exited = true;
    }

    pub(super) fn walk(&mut self, world: &mut World) {
        let (program, mut reports) = (world.program.clone(), Vec::new());
        let Some(tasks) = &mut self.tasks else { return };
        let mut marks = Vec::new();
        for _ in 0..world.dice.pick(&[1, 1, 3, 8]) {
            if tasks.walk.position() as usize == program.steps.len() {
                tasks.declare(&program, program.tiles.len());
                reports
                    .push(Report::Walked(tasks.walk.end(&mut tasks.batch).expect("no save is longer than the list")));
                tasks.walker = Walker::Ended;
                break;
            }
            tasks.pass(&program);
            if tasks.walk.at_stop() {
                let (stop, position) = (tasks.walk.stop(&mut tasks.batch), tasks.walk.position());
                assert!(!stop.differs_from_save, "the walk differs from its save at {position}");
                // A few marks are enough to compare, and each is a report to deliver.
                marks.extend(stop.mark.filter(|_| position % 32 == 0).map(|hash| Mark {
                    position,
                    hash,
                    what: String::new(),
                }));
            }
            if tasks.walker != Walker::Walking {
                break;
            }
        }
        tasks.engine.apply(&mut tasks.batch);
        if tasks.walker == Walker::Walking {
            tasks.walker = Walker::WindowFull;
            if !tasks.engine.window_is_full() {
                self.resume_walk(world);
            }
        }
        reports.extend((!marks.is_empty()).then_some(Report::Marks(marks)));
        reports.into_iter().for_each(|report| self.report(world, report));
    }

    fn resume_walk(&mut self, world: &mut World) {
        self.tasks.iter_mut().for_each(|tasks| tasks.walker = Walker::Walking);
        world.later(self.pid, world.plan.walk * self.sloth, Input::Walk);
    }

    /// Takes out of the engine all that is due.
    pub(super) fn pump(&mut self, world: &mut World) {
        loop {
            let Some(tasks) = &mut self.tasks else { return };
            let (mut messages, free_worker) =
                (Vec::new(), tasks.busy_workers < world.plan.workers + self.borrowed_workers);
            if let Some(work) = free_worker.then(|| tasks.engine.next_work()).flatten() {
                tasks.busy_workers += 1;
                let done = match work {
                    Work::Run(ticket, kernel, job) => Done::Run(ticket, kernel, job),
                    Work::Collect(ticket, name, buffer) => Done::Collected(ticket, name, buffer),
                };
                let usual =
                    if matches!(done, Done::Run(_, Some(Some(_)), _)) { world.plan.kernel } else { world.plan.disk };
                world.later(self.pid, usual * self.sloth, Input::Done(done));
            } else if let Some(action) = tasks.engine.poll_action() {
                self.act(world, action);
            } else if tasks.engine.has_messages() {
                tasks.engine.poll_messages(|peer, message, pin| messages.push((peer, message, pin)));
                messages.into_iter().for_each(|(peer, message, pin)| self.send(world, peer, message, pin));
            } else if !self.advance(world) {
                return;
            }
        }
    }

    /// Wakes the walker, or takes the next step towards the node's end. Says whether the engine has more to do.
    fn advance(&mut self, world: &mut World) -> bool {
        let Some(tasks) = &mut self.tasks else { return false };
        match tasks.walker.clone() {
            Walker::Filling if tasks.engine.is_drained() => {
                tasks.walker = Walker::Ready;
                self.report(world, Report::Ready);
                return true;
            }
            Walker::Ready if self.go => self.resume_walk(world),
            Walker::WindowFull if tasks.engine.window_has_room() => self.resume_walk(world),
            Walker::Reading if tasks.engine.value_read().is_some() => {
                // The list was made from the sequential run's values, so with any other this walk would part from it.
                let name = world.program.steps[tasks.walk.position() as usize - 1].inputs[0];
                if tasks.engine.value_read() != Some(&world.program.versions[&name].bytes) {
                    world.violation(format!("flow.read returned a wrong value for {name:?}"));
                }
                self.resume_walk(world);
            }
            Walker::Ended if tasks.engine.is_computed() => {
                tasks.walker = Walker::Collecting;
                tasks.walk.delivered().iter().for_each(|&tile| tasks.engine.collect(tasks.walk.current(tile)));
                self.report_status(world, false);
                self.report(world, Report::Computed);
                world.moment(Moment::Computed);
                return true;
            }
            Walker::Collecting if tasks.engine.is_drained() => {
                tasks.walker = Walker::Delivered;
                self.report(world, Report::Delivered);
            }
            _ => {}
        }
        false
    }

    fn act(&mut self, world: &mut World, action: Action<Kernel, Spilled>) {
        match action {
            Action::Spill(pin, buffer) => {
                world.later(self.pid, world.plan.disk, Input::Done(Done::Spilled(pin, buffer)))
            }
            Action::Load(pin, place) => world.later(self.pid, world.plan.disk, Input::Done(Done::Loaded(pin, place))),
            Action::Save { number, cut, items } => self.save(world, number, cut, items),
            Action::Gone { owner, name } => {
                world.tally.note("versions gone");
                self.report(world, Report::Gone { owner, tile: name.tile });
            }
            Action::Fault(fault) => world.violation(format!("node {} can't go on: {fault:?}", self.me.node)),
        }
    }

    pub(super) fn finish(&mut self, world: &mut World, done: Done) {
        let Some(tasks) = &mut self.tasks else { return };
        match done {
            Done::Run(ticket, kernel, job) => {
                let (outputs, names) = run(&world.program, kernel, job);
                names
                    .into_iter()
                    .zip(&outputs)
                    .for_each(|(name, buffer)| world.check_value(name, buffer, "from its task"));
                tasks.buffers.extend(outputs.iter().map(Arc::downgrade));
                tasks.busy_workers -= 1;
                tasks.engine.finish(ticket, outputs);
            }
            Done::Collected(ticket, name, buffer) => {
                world.check_value(name, &buffer, "in the results");
                drop(buffer);
                tasks.results.push(name);
                tasks.busy_workers -= 1;
                tasks.engine.finish(ticket, Outputs::new());
            }
            Done::Sent(pin, buffer) => {
                drop(buffer);
                tasks.engine.release(pin);
            }
            Done::Spilled(_, _) if world.machines[self.machine].full_until > world.clock.now => {
                return self.give_up(world, "the disk is too full to spill".into());
            }
            Done::Spilled(pin, buffer) => {
                world.tally.note(if pin.is_version() { "versions spilled" } else { "log segments spilled" });
                let place = Rc::new(copy(&buffer));
                drop(buffer);
                tasks.engine.spilled(pin, place);
            }
            Done::Loaded(pin, place) => {
                world.tally.note(if pin.is_version() { "versions loaded" } else { "log segments loaded" });
                let buffer = if pin.is_version() { tasks.watch(copy(&place)) } else { Arc::new(copy(&place)) };
                tasks.engine.loaded(pin, buffer);
            }
        }
        tasks.check_bounds(world);
    }
}
