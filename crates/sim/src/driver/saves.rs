//! A process's connections for saves: its own conversations, and the sessions in which it answers others'.

use std::collections::BTreeMap;

use ledgerline_core::SaveId;
use ledgerline_core::control::Peer;
use ledgerline_core::{Incarnation, NodeId, Rule};
use ledgerline_node::{self as node, ChannelId, Conversation, Outcome};
use ledgerline_saves::{Caller, Exchange, Request, Response, RestoreError, Session, Step};

use super::conduct::Obligation;
use super::{Driver, Input};
use crate::dice::Micros;
use crate::faults::Moment;
use crate::net::{Conn, Packet, Purpose};
use crate::world::{Event, World};

struct Asking {
    conversation: Conversation,
    connection: Option<(Peer, Conn)>,
    answers: u64,
}

struct Answering {
    conn: Conn,
    caller: Caller,
    session: Session,
    /// An offer that the node has yet to admit.
    held: Option<Request>,
}

#[derive(Default)]
pub struct Channels {
    conversations: BTreeMap<ChannelId, Asking>,
    sessions: BTreeMap<ChannelId, Answering>,
}

impl Channels {
    /// Whom the conversations are with.
    pub fn far_ends(&self) -> impl Iterator<Item = (NodeId, Incarnation)> {
        self.conversations
            .values()
            .filter_map(|asking| asking.connection)
            .map(|(peer, _)| (peer.node, peer.incarnation))
    }

    fn conversation_on(&self, conn: Conn) -> Option<ChannelId> {
        let is_on = |asking: &Asking| asking.connection.is_some_and(|(_, its)| its == conn);
        self.conversations.iter().find(|(_, asking)| is_on(asking)).map(|(&channel, _)| channel)
    }

    fn session_on(&self, conn: Conn) -> Option<ChannelId> {
        self.sessions.iter().find(|(_, answering)| answering.conn == conn).map(|(&channel, _)| channel)
    }
}

impl Driver {
    pub(super) fn begin_conversation(&mut self, world: &mut World, channel: ChannelId, conversation: Conversation) {
        if !self.seen.restored && conversation.time_limit().is_some() {
            world.moment(Moment::Restore);
        }
        self.channels.conversations.insert(channel, Asking { conversation, connection: None, answers: 0 });
        world.later(self.pid, world.conditions.disk, Input::Converse(channel));
    }

    /// Carries a conversation on until it waits for an answer, or ends.
    pub(super) fn converse(&mut self, world: &mut World, channel: ChannelId) {
        let Asking { conversation, connection, answers } =
            self.channels.conversations.get_mut(&channel).expect("only its own last step ends a conversation");
        let store = &self.disk.store;
        let outcome = loop {
            match conversation.poll(store) {
                Step::Done(outcome) => break outcome,
                Step::Wait(_) if connection.is_none() => conversation.answer(store, None),
                Step::Wait(_) => {
                    if let Some(limit) = conversation.time_limit() {
                        let event = Event::Node(self.pid, Input::TimeOut(channel, *answers));
                        world.clock.after(limit.as_micros() as Micros, event);
                    }
                    return;
                }
                Step::Send(node, mut request) => {
                    if let Some((_, other)) = connection.take_if(|(peer, _)| peer.node != node) {
                        world.close(other, self.pid);
                    }
                    *connection = connection.or_else(|| {
                        let peer = self.node.route(channel, node)?;
                        Some((peer, world.dial(self.pid, self.me, peer, Purpose::Saves, 0)))
                    });
                    store.fill(&mut request);
                    match *connection {
                        Some((_, conn)) => world.send(conn, self.pid, Packet::Request(request)),
                        None => conversation.answer(store, None),
                    }
                }
            }
        };
        connection.iter().for_each(|&(_, conn)| world.close(conn, self.pid));
        // A restore that has fetched anything ends with a sync.
        let syncs = *answers > 0 && matches!(outcome, Outcome::Restored(Ok(_)));
        self.channels.conversations.remove(&channel);
        self.note_outcome(world, channel, &outcome);
        match &outcome {
            Outcome::Restored(Err(RestoreError::Missing { tiles, .. })) => self.seen.lacks_manifest = tiles.is_none(),
            Outcome::Repaired => world.tally.note("disks repaired"),
            Outcome::Gathered(number, outcome) => {
                world.tally.note(if outcome.is_ok() {
                    "resharded parts written"
                } else {
                    "resharded parts that failed"
                });
                world.filed(&self.disk.store, self.me.node, SaveId { epoch: self.me.epoch, number: *number });
                world.moment(Moment::Reshard);
            }
            Outcome::Borrowed(manifests) => self.seen.borrowed = Some(manifests.clone()),
            Outcome::Fetched(Some(_)) => world.tally.note("log segments borrowed"),
            Outcome::Fetched(None) => self.seen.failed_fetches += 1,
            _ => {}
        }
        match if syncs { world.disk_delay(self.machine, true) } else { 0 } {
            0 => self.node.handle(node::Input::Conversed(channel, outcome)),
            delay => {
                let input = Input::Conversed(channel, outcome, self.disk.store.meter().wait());
                world.clock.after(delay, Event::Node(self.pid, input));
            }
        }
    }

    pub(super) fn answered(&mut self, world: &mut World, conn: Conn, response: Response) {
        if let Some(channel) = self.channels.conversation_on(conn) {
            self.pass_answer(world, channel, Some(response));
        }
    }

    pub(super) fn time_out(&mut self, world: &mut World, channel: ChannelId, answers: u64) {
        if self.channels.conversations.get(&channel).is_some_and(|asking| asking.answers == answers) {
            world.tally.note("conversations timed out");
            self.hang_up(world, channel);
        }
    }

    pub(super) fn channel_broke(&mut self, world: &mut World, conn: Conn) {
        if let Some(channel) = self.channels.conversation_on(conn).or(self.channels.session_on(conn)) {
            self.hang_up(world, channel);
        }
    }

    pub(super) fn hang_up(&mut self, world: &mut World, channel: ChannelId) {
        if let Some(answering) = self.channels.sessions.remove(&channel) {
            world.close(answering.conn, self.pid);
            self.node.handle(node::Input::SessionEnded(channel));
        } else if let Some((_, conn)) =
            self.channels.conversations.get_mut(&channel).and_then(|asking| asking.connection.take())
        {
            world.close(conn, self.pid);
            self.pass_answer(world, channel, None);
        }
    }

    fn pass_answer(&mut self, world: &mut World, channel: ChannelId, response: Option<Response>) {
        let asking = self.channels.conversations.get_mut(&channel).expect("it has a connection");
        asking.answers += 1;
        asking.conversation.answer(&self.disk.store, response);
        self.converse(world, channel);
    }

    pub(super) fn accept_saves(&mut self, conn: Conn, caller: Caller) {
        let channel = self.node.open_session(caller.node, caller.incarnation);
        let answering = Answering {
            conn,
            caller,
            session: Session::new(self.node.caller(caller.node, caller.incarnation)),
            held: None,
        };
        self.channels.sessions.insert(channel, answering);
    }

    pub(super) fn asked(&mut self, world: &mut World, conn: Conn, request: Request) {
        let Some(channel) = self.channels.session_on(conn) else { return };
        let offered = request.offered_save();
        let delay = if request == Request::Seal { world.disk_delay(self.machine, true) } else { 0 };
        let earlier = self.channels.sessions.get_mut(&channel).and_then(|answering| answering.held.replace(request));
        assert!(earlier.is_none(), "nothing follows an offer until it is answered");
        match offered {
            Some(save) => {
                self.conduct.due.insert(Obligation::AnswerOffer(channel), world.clock.now);
                self.node.handle(node::Input::Offered(channel, save));
            }
            None if delay > 0 => {
                let input = Input::Request(channel, self.disk.store.meter().wait());
                world.clock.after(delay, Event::Node(self.pid, input));
            }
            None => self.admit(world, channel),
        }
    }

    /// Answers the request that a session holds.
    pub(super) fn admit(&mut self, world: &mut World, channel: ChannelId) {
        let Some(Answering { conn, caller, session, held }) = self.channels.sessions.get_mut(&channel) else { return };
        let request = held.take().expect("an offer is admitted once");
        let seals = request == Request::Seal;
        let (conn, caller, response) = (*conn, *caller, self.disk.store.handle(session, request));
        let is_taken = matches!(response, Response::Lacking(_) | Response::Done);
        if is_taken && world.rules.on(Rule::Fencing) && self.is_replaced((caller.node, caller.incarnation)) {
            world.violation(format!("node {} lets a node that has been replaced write to its disk", self.me.node));
        }
        world.send(conn, self.pid, Packet::Response(response));
        if seals {
            world.check_room(&self.disk.store, caller.node);
        }
    }
}
