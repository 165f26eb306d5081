//! Several floods on one terrain, and the maps of all of them together.
//!
//! A member is solved inside tasks, called [legs](leg), each of which takes it on by some counted work. So it lives on one
//! node, and the list has one task for a million steps of its blocks. Only a *wave* of members is in memory at once.
//!
//! In each round every member of the wave gets a leg. Their statuses are read together, some rounds late. From those
//! all nodes work out [how long](pacing) the next round is, and [which legs](dealing) fill it on each node. A member that is
//! [too large](sizing) for that, or so heavy that it would run on alone, is [spread] instead.

mod comparison;
mod dealing;
mod entry;
mod envelope;
mod guess;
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

use ledgerline::{Error, Flow, Result, ScratchTiles, Tile};

use self::guess::Guess;
use self::joint::Joint;
use self::member::Cuts;
use self::queue::Queue;
pub use self::queue::may_spread;
use self::rounds::Left;
use self::sites::Sites;
use self::sizing::Sizer;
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

impl Common {
    /// The model of the member at a place, as its legs have it.
    fn member(&self, place: usize) -> Result<Model> {
        self.all.member_among(place, self.queue.floods(place))
    }
}

/// Copies tiles into one, since every read costs all nodes a round trip.
fn pack(flow: &mut Flow, name: &str, parts: Vec<Tile<u8>>) -> Option<(Tile<u8>, ScratchTiles)> {
    let (bytes, mut tiles) = (parts.iter().map(|part| part.len()).reduce(|a, b| a + b)?, ScratchTiles::default());
    let pack = flow.adding_to(&mut tiles, |flow| flow.tile(name, bytes, 0));
    let parts = Vec::from_iter(parts.iter().map(|part| part.read()));
    flow.task("pack", (parts, pack.fill()), |(parts, pack)| pack.copy_from_slice(&parts.concat()));
    Some((pack, tiles))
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
    let mut guesses = Guess::of_each(&all, &[]);
    let is_long = sizing::is_long(&all, guesses.iter().map(|guess| guess.work).sum());
    let sizer = Sizer::new(flow, &all, is_long)?;
    if is_long && all.members.len() <= guess::MOST_SAMPLED {
        guesses = Guess::of_each(&all, &guess::sample(flow, &all)?);
    }
    let queue = Queue::new(&all, guesses, sizer.sizes.machines);
    let common = Arc::new(Common { queue, sites: Sites::default(), cuts: Cuts::new(&all), all });
    let mut joint = Joint::new(&common);
    sites::check_later_members(flow, &common);
    let Left { too_large, heavy, machines } = rounds::solve(flow, &common, sizer, &mut joint, &mut watch)?;
    for members in [heavy].into_iter().chain(too_large.into_iter().map(|place| vec![Turn::new(place, None)])) {
        spread::solve(flow, (&common, &mut joint), (members, machines), &mut watch)?;
    }
    joint.finish(flow)
}
