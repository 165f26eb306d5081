//! Several floods on one terrain, and the maps of all of them together.
//!
//! A member is solved inside tasks, called [legs](leg), each of which takes it on by some counted work. So it lives on one
//! node, and the list has one task for a million steps of its blocks. Only a *wave* of members is in memory at once.
//!
//! In each round every member of the wave gets a leg. Their statuses are read together, some rounds late. From those
//! all nodes work out [how long](pacing) the next legs are, and [where](dealing) they run. A member that is
//! [too large](sizing) for that is *spread*: it is solved in the run's own list, as a single flood is.

mod dealing;
mod entry;
mod envelope;
mod joint;
mod leg;
mod member;
mod outcomes;
mod pacing;
mod piles;
mod queue;
mod rounds;
mod sheet;
mod sites;
mod sizing;

use std::sync::Arc;

use ledgerline::{Error, Flow, Result, ScratchTiles};

use self::joint::Joint;
use self::member::{Cuts, Member};
use self::queue::Queue;
use self::sites::Sites;
pub use self::sizing::least_width;
use crate::Model;
use crate::solve::{self, Unstable};
use crate::watch::Kept;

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
    for place in rounds::solve(flow, &common, &mut joint, &mut watch)? {
        spread(flow, &common, place, &mut joint, &mut watch).map_err(named(&common.all.members[place].name))?;
    }
    joint.finish(flow)
}

/// Solves the member at a place on all nodes.
fn spread(
    flow: &mut Flow,
    common: &Common,
    place: usize,
    joint: &mut Joint,
    watch: &mut impl FnMut(f64),
) -> Result<()> {
    let (model, mut tiles) = (common.all.member(place)?, ScratchTiles::default());
    let sights = Kept::new(flow, &model, 0.into());
    let list = sights.list;
    joint.shown.begin(place, &model, sights, common.queue.parts[place]);
    let solve = |flow: &mut Flow, joint: &mut Joint| {
        let mut member = Member::start(flow, &mut tiles, model, list, solve::find_edges)?;
        while member.advance(flow, &mut tiles)? {
            joint.shown.note(place, member.progress());
            watch(joint.show(flow));
        }
        joint.shown.note(place, member.progress());
        member.finish(flow, &mut tiles, &common.cuts)
    };
    let outcome = match solve(flow, joint) {
        Ok(ended) => Ok(ended),
        Err(error) => Err(error.downcast::<Unstable>()?),
    };
    flow.discard(tiles);
    joint.add(flow, place, outcome).into_iter().try_for_each(|output| output.export(flow))?;
    watch(joint.show(flow));
    Ok(())
}
