//! Whether files and saves lie far enough apart, by the rule of [`Spread`], and which zones the cluster could lose.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use ledgerline_api::ZoneView;
use ledgerline_blobs::{Blob, Disk};
use ledgerline_coordinator::{MachineId, Place, Record, Spread, Zone};
use ledgerline_registry::Registry;

use super::Live;
use super::proof::machines_of_parts;
use super::sessions::Session;

/// The size to give for a save, whose own is not known: any disk that isn't full is taken to have room.
pub const ANY_ROOM: u64 = 1;

/// The zones that take copies now, each by its machine with the most room, and that room.
#[derive(Default)]
pub struct Zones(Vec<(Place, u64)>);

impl Zones {
    /// What `copies` copies of this many bytes need. A zone counts if it has one of the `holders`, or room for another.
    pub fn spread(&self, copies: usize, bytes: u64, holders: &[Place]) -> Spread {
        let with_room = self.0.iter().filter(|&&(_, room)| room >= bytes).map(|&(place, _)| place);
        Spread::among(copies, holders.iter().copied().chain(with_room))
    }

    /// Whether the `holders` are enough for that.
    pub fn are_enough(&self, copies: usize, bytes: u64, holders: &[Place]) -> bool {
        self.spread(copies, bytes, holders).is_met_by(holders.iter().copied())
    }
}

/// Sorts machines so that each zone's first comes before any zone's second, and otherwise keeps their order.
pub fn alternate_zones(machines: &mut [&Arc<Session>]) {
    let mut seen = HashMap::<Zone, usize>::new();
    let turn = |it: &&Arc<Session>| (it.id, *seen.entry(it.place.zone).and_modify(|count| *count += 1).or_default());
    let turns = HashMap::<_, _>::from_iter(machines.iter().map(turn));
    machines.sort_by_key(|it| turns[&it.id]);
}

impl Live {
    /// The largest file that a machine is asked to take. An input takes its room twice on a machine that runs it.
    pub fn room_on(&self, machine: MachineId) -> u64 {
        self.files.disk(machine).map_or(u64::MAX, |disk: Disk| if disk.is_full() { 0 } else { disk.free / 2 })
    }

    pub fn zones(&self, registry: &Registry) -> Zones {
        let mut zones = HashMap::new();
        for session in self.working(registry) {
            let (place, room) = (session.place, self.room_on(session.id));
            zones.entry(place.zone).and_modify(|(_, most)| *most = room.max(*most)).or_insert((place, room));
        }
        Zones(zones.into_values().collect())
    }

    /// Where those of these machines are that work.
    pub fn places(&self, registry: &Registry, machines: impl IntoIterator<Item = MachineId>) -> Vec<Place> {
        let working = machines.into_iter().filter(|&id| self.works(registry, id));
        working.filter_map(|id| Some(self.session(id)?.place)).collect()
    }

    /// Whether working machines hold this many copies of `blob`, far enough apart.
    pub fn has_copies(&self, registry: &Registry, zones: &Zones, blob: Blob, copies: usize) -> bool {
        zones.are_enough(copies, blob.bytes, &self.places(registry, self.files.holders(blob)))
    }

    /// The zones that machines name, and for each the first thing that its loss would take or stop.
    /// A machine that names none is a zone by itself, which is listed under the machine's name if it is needed.
    pub fn zone_views(&self, registry: &Registry, electorates: &[Vec<MachineId>]) -> Vec<ZoneView> {
        let profiles = || registry.members().map(|(_, it)| &it.profile);
        let named = HashSet::<_>::from_iter(profiles().filter(|it| it.zone.is_some()).map(|it| it.place().zone));
        if named.is_empty() {
            return Vec::new();
        }
        let mut zones = BTreeMap::new();
        for profile in profiles() {
            let name = profile.zone.as_ref().unwrap_or(&profile.name);
            let new = || ZoneView { name: name.clone(), machines: 0, needed_for: None };
            zones.entry(profile.place().zone).or_insert_with(new).machines += 1;
        }
        let up = |id| Some(self.session(id)?.place);
        for (&zone, view) in &mut zones {
            let is_outside = |id: &&MachineId| up(**id).is_some_and(|place| place.zone != zone);
            let needs_it = |voters: &Vec<MachineId>| 2 * voters.iter().filter(is_outside).count() <= voters.len();
            view.needed_for = electorates.iter().any(needs_it).then(|| "the registry's majority".into());
        }
        // What is not safe needs the zone of its copies, or every zone that may have one while none is proved.
        let mut judge = |proved: Vec<Place>, likely: &[Place], what: &dyn Fn() -> String| {
            let needed = if proved.is_empty() { likely } else { &proved };
            for place in needed.iter().filter(|_| !Spread::SAFE.is_met_by(proved.iter().copied())) {
                zones.entry(place.zone).and_modify(|view| _ = view.needed_for.get_or_insert_with(what));
            }
        };
        for (&id, run) in &registry.runs {
            let saved = run.record().filter(|record| record.save().is_some());
            for machines in saved.into_iter().flat_map(|record| machines_of_parts(record, Record::backups)) {
                let proved = machines.iter().copied().filter(|&it| self.is_proved(id, it)).filter_map(up).collect();
                judge(proved, &Vec::from_iter(machines.into_iter().filter_map(up)), &|| {
                    format!("the save of run {id}")
                });
            }
            for blob in run.needs() {
                judge(self.files.holders(blob).filter_map(up).collect(), &[], &|| format!("the files of run {id}"));
            }
        }
        zones.retain(|zone, view| named.contains(zone) || view.needed_for.is_some());
        let mut zones = Vec::from_iter(zones.into_values());
        zones.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
        zones
    }
}
