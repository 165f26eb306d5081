//! What the real keeper's threads do with the store, one step at a time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use ledgerline_core::control::{Peer, Report};
use ledgerline_core::engine::{Content, Item, Pin};
use ledgerline_core::manifest::{Cut, Manifest};
use ledgerline_core::{NodeId, SaveId, TileId};
use ledgerline_store::{Action, Caller, Copying, Duties, Exchange, Job};
use ledgerline_store::{Request, Response, RestoreError, Restoring, Session, Step, Store, Writing};

use super::tasks::{Spilled, copy};
use super::{Input, Node};
use crate::dice::{MS, Micros, SECOND};
use crate::faults::Moment;
use crate::net::{Conn, Packet, Purpose};
use crate::world::{Event, World};

#[derive(Debug)]
pub enum Chore {
    /// The writer takes its next step.
    Write,
    /// The syncer does the oldest thing that it has been given.
    Sync,
    Copy(Job),
    Restore,
}

struct Save {
    writing: Writing,
    items: VecDeque<(Item<Spilled>, Option<Pin>)>,
}

enum Sync {
    Seal(Box<Writing>),
    Committed(SaveId),
    Abandoned(u64, u64),
}

enum Talk {
    Copy(Job, Copying),
    Restore(Box<Restoring>),
    Repair(Box<Restoring>),
}

pub struct Keeper {
    pub store: Store,
    pub duties: Duties,
    writes: VecDeque<Save>,
    syncs: VecDeque<Sync>,
    /// The jobs that have yet to start.
    jobs: Vec<Job>,
    /// The conversations that wait for an answer, with whom from.
    talks: BTreeMap<Conn, (NodeId, Talk)>,
    sessions: BTreeMap<Conn, Session>,
    /// How many rounds of tries have not found the save.
    misses: u32,
    last_miss: Option<Report>,
}

impl Keeper {
    pub fn new(store: Store, me: Caller) -> Self {
        let (writes, syncs, jobs, talks, sessions) = Default::default();
        Self { store, duties: Duties::new(me), writes, syncs, jobs, talks, sessions, misses: 0, last_miss: None }
    }

    pub fn uses(&self, conn: Conn) -> bool {
        self.talks.contains_key(&conn) || self.sessions.contains_key(&conn)
    }
}

impl Node {
    pub(super) fn keep(&mut self, world: &mut World, chore: Chore) {
        match chore {
            Chore::Write => self.write(world),
            Chore::Sync => self.sync(world),
            Chore::Copy(job) if self.keeper.jobs.contains(&job) => {
                self.keeper.jobs.retain(|other| *other != job);
                self.converse(world, Talk::Copy(job, Copying::new(job.save, job.to)), None);
            }
            Chore::Copy(_) => {}
            Chore::Restore => self.restore(world),
        }
    }

    pub(super) fn save(&mut self, world: &mut World, number: u64, cut: Cut, items: Vec<(Item<Spilled>, Option<Pin>)>) {
        let writing = Writing::new(&self.keeper.store, self.keeper.duties.begin(number, cut));
        self.keeper.writes.push_back(Save { writing, items: items.into() });
        if self.keeper.writes.len() == 1 {
            world.later(self.pid, world.plan.disk, Input::Keeper(Chore::Write));
        }
        self.do_duties(world);
    }

    pub(super) fn committed(&mut self, world: &mut World, save: SaveId) {
        self.keeper.duties.committed(save);
        self.sync_later(world, Sync::Committed(save));
    }

    pub(super) fn abandoned(&mut self, world: &mut World, after: u64, before: u64) {
        self.keeper.duties.abandoned(after, before);
        self.sync_later(world, Sync::Abandoned(after, before));
    }

    fn sync_later(&mut self, world: &mut World, sync: Sync) {
        self.keeper.syncs.push_back(sync);
        world.later(self.pid, world.plan.disk, Input::Keeper(Chore::Sync));
    }

    fn write(&mut self, world: &mut World) {
        let Some(mut save) = self.keeper.writes.pop_front() else { return };
        (0..world.dice.pick(&[1, 4, 20])).for_each(|_| self.write_item(&mut save));
        if save.items.is_empty() {
            self.sync_later(world, Sync::Seal(Box::new(save.writing)));
        } else {
            self.keeper.writes.push_front(save);
        }
        if !self.keeper.writes.is_empty() {
            world.later(self.pid, world.plan.disk, Input::Keeper(Chore::Write));
        }
    }

    fn write_item(&mut self, Save { writing, items }: &mut Save) {
        let Some((Item { name, stamp, bytes, content }, pin)) = items.pop_front() else { return };
        // The simulator has no spill file, so what is spilled reaches the store as bytes in memory.
        let content = match content {
            Content::Stamp => Content::Stamp,
            Content::Memory(buffer) => Content::Memory(buffer),
            Content::Spilled(place) => Content::Memory(Arc::new(copy(&place))),
        };
        let wanted = self.keeper.duties.is_writing(writing.manifest().save.number);
        writing.put(Item { name, stamp, bytes, content }, wanted);
        if let (Some(pin), Some(tasks)) = (pin, &mut self.tasks) {
            tasks.engine.release(pin);
        }
    }

    fn sync(&mut self, world: &mut World) {
        let Keeper { store, duties, syncs, .. } = &mut self.keeper;
        match syncs.pop_front() {
            Some(Sync::Committed(save)) => store.committed(save),
            Some(Sync::Abandoned(after, before)) => store.abandoned(after, before),
            Some(Sync::Seal(writing)) => {
                let save = writing.manifest().save;
                let sealed = writing.seal(store, duties.is_writing(save.number));
                duties.written(save.number, sealed);
                // Even a seal that fails may have filed the manifest.
                let filed = store.manifest(self.me.node, save);
                world
                    .ledger
                    .manifests
                    .extend(filed.map(|manifest| ((save.epoch, save.number, self.me.node), manifest)));
            }
            None => {}
        }
    }

    pub(super) fn do_duties(&mut self, world: &mut World) {
        for action in self.keeper.duties.poll() {
            match action {
                Action::Copy(job) => {
                    self.keeper.jobs.push(job);
                    let pause = world.plan.disk + job.delay().as_micros() as Micros;
                    world.later(self.pid, pause, Input::Keeper(Chore::Copy(job)));
                }
                Action::Cancel(job) => {
                    self.keeper.jobs.retain(|other| *other != job);
                    let cancelled = self
                        .keeper
                        .talks
                        .extract_if(.., |_, (_, talk)| matches!(talk, Talk::Copy(its, _) if *its == job));
                    cancelled.for_each(|(conn, _)| world.close(conn, self.pid));
                }
                Action::Repair(save, holders) => {
                    world.tally.note("disks repaired");
                    let restoring = Restoring::new(&self.keeper.store, save, &holders);
                    self.converse(world, Talk::Repair(Box::new(restoring)), None);
                }
                Action::Report(report) => self.report(world, report),
            }
        }
    }

    pub(super) fn restore(&mut self, world: &mut World) {
        let Some(start) = &self.start else { return };
        let Some(save) = start.save else { return self.begin(world, None) };
        let restoring = Restoring::new(&self.keeper.store, save, &start.holders);
        world.moment(Moment::Restore);
        self.converse(world, Talk::Restore(Box::new(restoring)), None);
    }

    fn restored(&mut self, world: &mut World, outcome: Result<Arc<Manifest>, RestoreError>) {
        let start = self.start.as_ref().expect("a restore follows the order to start");
        match self.keeper.duties.restored(start, outcome) {
            Ok(_) if self.keeper.misses > 0 => self.report(world, Report::Found),
            Ok(manifest) => {
                world.tally.note(if manifest.is_some() {
                    "saves restored"
                } else {
                    "saves without tasks done without"
                });
                world.check_restored(self.me.node, start.save.expect("it was restored"), manifest.as_deref());
                self.begin(world, manifest.as_deref());
            }
            Err(RestoreError::Missing { tiles, all_answered }) => {
                let own = (0..world.program.tiles.len() as TileId)
                    .filter(|&tile| world.program.ever_owns(self.me.node, tile));
                let tiles = tiles.unwrap_or_else(|| own.collect()).iter().map(TileId::to_string).collect();
                let report = Report::Missing { tiles, all_answered };
                if self.keeper.last_miss.replace(report.clone()).as_ref() != Some(&report) {
                    world.tally.note("saves missing");
                    self.report(world, report);
                }
                let pause = ((200 * MS) << self.keeper.misses.min(6)).min(8 * SECOND);
                self.keeper.misses += 1;
                world.clock.after(pause, Event::Node(self.pid, Input::Keeper(Chore::Restore)));
            }
            Err(error) => self.give_up(world, error.to_string()),
        }
    }

    /// Carries a conversation on until it waits for an answer, or ends.
    fn converse(&mut self, world: &mut World, mut talk: Talk, mut link: Option<(NodeId, Conn)>) {
        let waits = match &mut talk {
            Talk::Copy(job, copying) => {
                self.drive(world, copying, &mut link).map(|outcome| self.keeper.duties.copied(*job, outcome))
            }
            Talk::Restore(restoring) => {
                self.drive(world, &mut **restoring, &mut link).map(|outcome| self.restored(world, outcome))
            }
            Talk::Repair(restoring) => self.drive(world, &mut **restoring, &mut link).map(drop),
        };
        match (waits, link) {
            (None, Some((node, conn))) => drop(self.keeper.talks.insert(conn, (node, talk))),
            (Some(()), Some((_, conn))) => world.close(conn, self.pid),
            (_, None) => {}
        }
    }

    fn drive<E: Exchange>(
        &self,
        world: &mut World,
        exchange: &mut E,
        link: &mut Option<(NodeId, Conn)>,
    ) -> Option<E::Outcome> {
        loop {
            match exchange.poll(&self.keeper.store) {
                Step::Done(outcome) => return Some(outcome),
                Step::Wait(_) if link.is_some() => return None,
                Step::Wait(_) => exchange.answer(&self.keeper.store, None),
                Step::Send(node, mut request) => {
                    self.keeper.store.fill(&mut request);
                    if let Some((_, other)) = link.take_if(|(other, _)| *other != node) {
                        world.close(other, self.pid);
                    }
                    let peer = self.peers[usize::from(node)].expect("peers are known before the start");
                    let (_, conn) =
                        *link.get_or_insert_with(|| (node, world.dial(self.pid, self.me, peer, Purpose::Saves, 0)));
                    world.send(conn, self.pid, Packet::Request(request));
                }
            }
        }
    }

    /// Takes an answer, or with `None` the end of a connection.
    pub(super) fn answered(&mut self, world: &mut World, conn: Conn, response: Option<Response>) {
        self.keeper.sessions.remove(&conn);
        let Some((node, mut talk)) = self.keeper.talks.remove(&conn) else { return };
        let link = response.is_some().then_some((node, conn));
        match &mut talk {
            Talk::Copy(_, copying) => copying.answer(&self.keeper.store, response),
            Talk::Restore(restoring) | Talk::Repair(restoring) => restoring.answer(&self.keeper.store, response),
        }
        self.converse(world, talk, link);
    }

    pub(super) fn accept_saves(&mut self, world: &mut World, conn: Conn, caller: Caller) {
        if caller.epoch != self.me.epoch {
            world.tally.note("zombies refused");
            return world.close(conn, self.pid);
        }
        self.keeper.sessions.insert(conn, Session::new(caller));
    }

    pub(super) fn answer(&mut self, world: &mut World, conn: Conn, request: Request) {
        if let Some(session) = self.keeper.sessions.get_mut(&conn) {
            let response = self.keeper.store.handle(session, request);
            world.send(conn, self.pid, Packet::Response(response));
        }
    }

    /// Ends this node's conversations with a peer that has `moved`. The store itself refuses the old one's writes.
    pub(super) fn fence(&mut self, world: &mut World, peer: Peer, moved: bool) {
        self.keeper.store.fence(peer.node, peer.incarnation);
        let stale: Vec<Conn> = self
            .keeper
            .talks
            .iter()
            .filter(|(_, (node, _))| moved && *node == peer.node)
            .map(|(&conn, _)| conn)
            .collect();
        for conn in stale {
            world.close(conn, self.pid);
            self.answered(world, conn, None);
        }
    }
}
