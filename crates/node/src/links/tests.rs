//! What no result of a run shows, since another message or a roll-back makes up for it.

use std::sync::Arc;

use ledgerline_core::control::{Order, Peer, Status};
use ledgerline_core::engine::{self, Message};
use ledgerline_core::{NodeId, Rules};
use ledgerline_store::{Caller, MemFs, Store};

use super::{LinkAction, LinkEvent};
use crate::{Config, Input, Named, Node};

const PEER: NodeId = 1;
const PROGRESS: Message = Message::Progress { prefix: 1, save: 0 };

#[derive(Clone)]
struct Kernel;

impl Named for Kernel {
    fn name(&self) -> &str {
        "kernel"
    }
}

fn node() -> Node<Kernel> {
    let me = Caller { epoch: 1, node: 0, incarnation: 1 };
    let engine = engine::Config {
        me: me.node,
        nodes: 2,
        window: 1,
        receive_buffer: 1,
        memory: 1,
        copy_budget: 0,
        replay_budget: 0,
        replay_memory: 0,
        relay_bytes: 1,
        relay_fanout: 1,
        read_fanout: 1,
        read_log_memory: 0,
        rules: Rules::ALL,
    };
    let config = Config { me, folder: "node".into(), engine, workers: 1, borrowed_workers: 0, write_step_bytes: 1 };
    let store = Store::open(Arc::new(MemFs::new()), me, Rules::ALL).unwrap();
    Node::new(config, Arc::new(store), Arc::default())
}

fn actions(node: &mut Node<Kernel>) -> Vec<LinkAction> {
    let mut actions = Vec::new();
    node.poll_links(&mut actions);
    actions
}

fn has_received(node: &Node<Kernel>) -> bool {
    let mut status = Status::default();
    node.links.report(&mut status);
    status.received != 0
}

#[test]
fn a_message_that_waits_for_an_address_is_sent_when_it_comes() {
    let mut node = node();
    assert!(node.links.send(PEER, PROGRESS, None).is_none());
    assert!(actions(&mut node).is_empty());

    let peer = Peer { node: PEER, incarnation: 1, address: ([127, 0, 0, 1], 1).into() };
    node.handle(Input::Order(Order::Peers(vec![peer])));
    let [LinkAction::Dial(dial)] = actions(&mut node)[..] else { panic!("it does not dial") };
    node.handle_link(LinkEvent::Dialled(dial, Some(7)));
    assert!(matches!(actions(&mut node)[..], [LinkAction::Send(7, Message::Progress { prefix: 1, .. }, None)]));
}

/// The peer's count starts again at a reset, and the two counts must agree for a deadlock to be proved.
#[test]
fn a_message_from_a_closed_connection_is_not_counted() {
    let mut node = node();
    node.handle_link(LinkEvent::Accepted(PEER, 1, 7));
    node.handle_link(LinkEvent::Broken(PEER, 7));
    assert!(matches!(actions(&mut node)[..], [LinkAction::Close(7)]));
    node.handle_link(LinkEvent::Accepted(PEER, 1, 8));

    node.handle_link(LinkEvent::Received(PEER, 7, PROGRESS));
    assert!(!has_received(&node));
    node.handle_link(LinkEvent::Received(PEER, 8, PROGRESS));
    assert!(has_received(&node));
}
