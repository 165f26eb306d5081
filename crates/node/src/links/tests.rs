//! What no result of a run shows, since another message or a roll-back makes up for it.

use std::sync::Arc;

use ledgerline_core::control::{Order, Peer, Role, RunLayout, Start, Status};
use ledgerline_core::engine::{self, Message};
use ledgerline_core::{NodeId, Rules};
use ledgerline_saves::{Caller, MemFs, Store};

use super::{LinkAction, LinkEvent};
use crate::{Config, Input, Named, Node, Timer};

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

#[test]
fn a_pause_that_comes_before_the_start_holds() {
    let start = Start {
        save: None,
        holders: Vec::new(),
        walked: 0,
        tasks: 0,
        announced: 0,
        first_reads: Vec::new(),
        wait_for_go: false,
        lost_prefix: 0,
        layout: RunLayout::equal(2),
        role: Role::Compute,
    };
    let mut node = node();
    [Order::Pause, Order::Start(start)].into_iter().for_each(|order| node.handle(Input::Order(order)));
    // An engine without work is idle, unless it is paused.
    assert!(!node.engine().is_idle());
    node.handle(Input::Order(Order::Go));
    assert!(node.engine().is_idle());
}

#[test]
fn a_peer_is_unreachable_while_connections_to_it_open_and_then_time_out() {
    let mut node = node();
    let is_unreachable = |node: &Node<Kernel>| node.status().unreachable == [PEER];
    for token in 1..=3 {
        node.handle_link(LinkEvent::Accepted(PEER, 1, token));
        assert_eq!(is_unreachable(&node), token == 3);
        node.handle_link(LinkEvent::TimedOut(PEER, token));
    }
    for number in 1..=3 {
        node.handle(Input::Timer(Timer::Link(PEER, number)));
        assert_eq!(is_unreachable(&node), number < 3);
    }
}
