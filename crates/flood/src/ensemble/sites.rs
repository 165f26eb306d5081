//! What members have to find out before their first step. Those of one [site](ledgerline_flood_io::Member::site) share their edges.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use ledgerline::private::{Nest, Nested};
use ledgerline::{Arg, Flow, Result, bad_input};
use ledgerline_flood_io::Field;
use parking_lot::Mutex;

use super::{Common, least_width, named};
use crate::basin::Basin;
use crate::edges::{Edges, Refusal};
use crate::{Model, solve};

/// A process keeps the edges of so many sites.
const SITES_KEPT: usize = 64;
/// A task checks so many members.
const CHECKS_A_TASK: usize = 8;

/// The edges of the sites that this process wanted last, the newest first.
#[derive(Default)]
pub struct Sites(Mutex<VecDeque<(u64, Arc<Found>)>>);

type Found = Mutex<Option<Arc<Edges>>>;

impl Sites {
    /// The edges of a model of this site. It adds no task, so a leg's list is the same whether or not they were known.
    pub fn edges(&self, site: u64, model: &Model) -> Result<Arc<Edges>> {
        // The note on a river's outlet depends on the roughness.
        let site = match model.scenario.manning {
            _ if model.scenario.inflows.is_empty() => site,
            Field::Uniform(manning) => manning.fold(site),
            Field::Raster(_) => model.name().fold(site),
        };
        let found = {
            let mut known = self.0.lock();
            let entry = known.iter().position(|(it, _)| *it == site).and_then(|at| known.remove(at));
            known.truncate(SITES_KEPT - 1);
            known.push_front(entry.unwrap_or((site, Arc::default())));
            Arc::clone(&known[0].1)
        };
        let mut found = found.lock();
        let find =
            || Edges::of(&model.scenario).map_err(|error| error.downcast::<Refusal>().map_or_else(|it| it, bad_input));
        let edges = found.take().map_or_else(|| find().map(Arc::new), Ok)?;
        Ok(Arc::clone(found.insert(edges)))
    }
}

/// Adds tasks that refuse now what would else be refused only when a member's turn comes.
pub fn check_later_members(flow: &mut Flow, common: &Arc<Common>) {
    let (members, mut seen) = (&common.all.members, HashSet::new());
    let is_due = |&(_, &place): &(usize, &usize)| {
        seen.insert(members[place].site) || members[place].scenario.continue_from.is_some()
    };
    let (due, first) = (common.queue.order.iter().enumerate().filter(is_due), least_width(&common.all));
    let places = Vec::from_iter(due.filter(|&(turn, _)| turn >= first).map(|(_, &place)| place));
    flow.with_scratch_tiles(|flow| {
        for (number, places) in (0_u64..).zip(places.chunks(CHECKS_A_TASK)) {
            let (done, common, places) = (flow.tile::<u8>("checked", 1, number), Arc::clone(common), places.to_vec());
            let (key, nest) = (places.iter().fold(0, |hash, place| place.fold(hash)), flow.nest(false));
            flow.task_with("check members", key, done.update(), move |_, _| {
                places.iter().try_for_each(|&at| check(&common, &nest, at).map_err(named(&common.all.members[at].name)))
            });
        }
    });
}

fn check(Common { all, sites, .. }: &Common, nest: &Nest, place: usize) -> Result<()> {
    Nested::open(nest, &[])?.run(nest, |flow| {
        let model = solve::settle(flow, all.member(place)?, |_, model| sites.edges(all.members[place].site, model))?;
        // Each block holds the state to its ground as it takes its water from there.
        if model.resumed.is_some() { Basin::new(flow, &model)?.survey(flow).read(flow).map(drop) } else { Ok(()) }
    })
}

#[cfg(test)]
mod tests {
    use ledgerline_flood_io::Scenario;

    use super::*;

    #[test]
    fn storms_of_other_durations_share_a_site_unless_a_river_or_a_sea_has_a_part() {
        let folder = tempfile::tempdir().unwrap();
        let keys = "terrain = { rows = 8, cols = 8, cell_m = 10 }\nedges = 'closed'\nrain_mm_h = 5";
        let matrix = "[matrix]\nlength = { short.duration_s = 5, long.duration_s = 50 }";
        let share = |more: &str| {
            std::fs::write(folder.path().join("s.toml"), format!("{keys}\n{more}\n{matrix}")).unwrap();
            let members = Scenario::open(&folder.path().join("s.toml")).unwrap().members;
            assert_ne!(members[0].scenario.duration_s, members[1].scenario.duration_s);
            members[0].site == members[1].site
        };
        assert!(share("") && !share("inflow = [{ x = 35, y = 35, m3_s = 1 }]"));
    }

    #[test]
    fn rivers_share_their_edges_only_if_they_are_as_rough() {
        let folder = tempfile::tempdir().unwrap();
        let keys = "terrain = { rows = 8, cols = 8, cell_m = 10 }\nduration_s = 5\nedges = 'closed'";
        let matrix = "[matrix]\nn = { a.manning = 0.02, b.manning = 0.2, c.manning = 0.02 }";
        let share = |more: &str| {
            std::fs::write(folder.path().join("s.toml"), format!("{keys}\n{more}\n{matrix}")).unwrap();
            let (all, sites) =
                (Model::new(Scenario::open(&folder.path().join("s.toml")).unwrap()).unwrap(), Sites::default());
            let [a, b, c] = [0, 1, 2].map(|at| sites.edges(all.members[at].site, &all.member(at).unwrap()).unwrap());
            [b, c].map(|other| Arc::ptr_eq(&a, &other))
        };
        assert_eq!(share("rain_mm_h = 5"), [true, true]);
        assert_eq!(share("inflow = [{ x = 35, y = 35, m3_s = 1 }]"), [false, true]);
    }
}
