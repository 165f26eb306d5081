//! Several floods on one terrain, and the maps of all of them together.
//!
//! A member is solved inside tasks, called [legs](leg), each of which takes it on by some counted work. So it lives on one
//! node, and the list has one task for a million steps of its blocks. Only a *wave* of members is in memory at once.
//!
//! In each round every member of the wave gets a leg. Their statuses are read together, some rounds late. From those
//! all nodes work out [how long](pacing) the next legs are, and [where](dealing) they run. A member that is
//! [too large](sizing) for that, or so heavy that it would run on alone, is [spread] instead.

mod comparison;
mod dealing;
mod entry;
mod envelope;
mod joint;
mod leg;
mod member;
mod odds;
mod outcomes;
mod pacing;
mod piles;
mod queue;
mod rounds;
pub mod sheet;
mod sites;
mod sizing;
mod spread;

use std::sync::Arc;

use ledgerline::{Error, Flow, Result};

use self::joint::Joint;
use self::member::Cuts;
use self::queue::Queue;
use self::rounds::Left;
use self::sites::Sites;
pub use self::sizing::least_width;
use self::spread::Turn;
use crate::Model;

/// What the members of an ensemble have in common.
struct Common {
    all: Model,
    queue: Queue,
    sites: Sites,
    cuts: Cuts,
}

/// Says which member an error is of, unless it does so already.
pub fn named(name: &str) -> impl Fn(Error) -> Error {
    move |error| {
        let member = format!("member {name:?}");
        if format!("{error:#}").contains(&member) { error } else { error.context(member) }
    }
}

/// Solves all members, and gives `watch` the share of the work that they have done.
pub fn solve(flow: &mut Flow, all: Model, mut watch: impl FnMut(f64)) -> Result<()> {
    let common = Arc::new(Common { queue: Queue::new(&all), sites: Sites::default(), cuts: Cuts::new(&all), all });
    let mut joint = Joint::new(&common);
    sites::check_later_members(flow, &common);
    let Left { too_large, heavy, machines } = rounds::solve(flow, &common, &mut joint, &mut watch)?;
    for members in [heavy].into_iter().chain(too_large.into_iter().map(|place| vec![Turn::new(place, None)])) {
        spread::solve(flow, (&common, &mut joint), (members, machines), &mut watch)?;
    }
    joint.finish(flow)
}
