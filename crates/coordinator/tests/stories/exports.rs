//! An early part is kept at once, and shown only when another node's walk agrees with its own.

use ledgerline_coordinator::*;
use ledgerline_core::control::{Mark, Report};

use crate::stage::Stage;

const PART: u64 = 7;

fn passes(stage: &mut Stage, node: u16, position: u64, hash: u64) {
    stage.say(node, Report::Marks(vec![Mark { position, hash, what: "an export".into() }]));
}

fn is_withheld(stage: &Stage) -> bool {
    stage.record.as_ref().unwrap().withholds(PART)
}

/// Node 0 has handed in a part with an export at position 19, in a call that ends at 20.
fn exported(nodes: u16) -> Stage {
    let mut stage = Stage::new(nodes, nodes.into(), |_| {});
    passes(&mut stage, 0, 10, 1);
    passes(&mut stage, nodes - 1, 10, 1);
    passes(&mut stage, 0, 20, 2);
    stage.say(0, Report::Exported(PART, 19));
    assert!(matches!(stage.actions.last(), Some(Action::Keep(.., PART))));
    stage
}

#[test]
fn a_part_is_withheld_until_another_node_has_walked_as_far() {
    let mut stage = exported(3);
    stage.kill(0, None);
    passes(&mut stage, 0, 20, 2);
    assert!(is_withheld(&stage), "its own node is no second party");
    passes(&mut stage, 1, 20, 2);
    assert!(!is_withheld(&stage));
    assert!(!is_withheld(&exported(1)));
}

#[test]
fn a_later_leader_shows_a_part_only_if_the_walks_agree_on_the_call_that_it_came_of() {
    for hash in [2, 3] {
        let mut stage = exported(2);
        stage.nodes.clear();
        stage.run = Coordinator::new(Config { seed: 2, ..stage.config.clone() }, stage.record.clone(), stage.now);
        stage.connect(2);
        (0..2).for_each(|node| passes(&mut stage, node, 20, hash));
        assert_eq!(is_withheld(&stage), hash != 2);
    }
}
