//! The one rule for where copies lie: on different machines, and in different zones as far as there are zones.
//!
//! A zone is a set of machines that may fail together, such as a rack. Saves, files, results and `cluster status` all
//! measure their copies with [`Spread`].

use crate::MachineId;

/// A set of machines that may fail together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Zone {
    /// A machine that names no zone is one by itself.
    Alone(MachineId),
    /// The machines that name the zone with this identity.
    Named(u64),
}

impl Zone {
    /// Whether it is more than a machine that names no zone.
    pub fn is_named(self) -> bool {
        matches!(self, Self::Named(_))
    }
}

/// Where a copy lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    /// The machine's zone.
    pub zone: Zone,
    /// The machine.
    pub machine: MachineId,
}

impl Place {
    /// A machine, with the identity of the zone that it names, if any.
    pub fn new(machine: MachineId, zone: Option<u64>) -> Self {
        Self { zone: zone.map_or(Zone::Alone(machine), Zone::Named), machine }
    }
}

/// On how many machines and in how many zones the copies of something must lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spread {
    /// How many different machines.
    pub machines: usize,
    /// How many different zones.
    pub zones: usize,
}

impl Spread {
    /// What outlives the loss of any one zone.
    pub const SAFE: Self = Self { machines: 2, zones: 2 };

    /// One machine for each of `copies`, and as many zones as the `usable` places have. A zone that is down doesn't count,
    /// so that its loss stops nothing.
    pub fn among(copies: usize, usable: impl IntoIterator<Item = Place>) -> Self {
        Self { machines: copies, zones: count_up_to(copies, usable.into_iter().map(|place| place.zone)) }
    }

    /// Whether copies in these places are enough.
    pub fn is_met_by(self, places: impl IntoIterator<Item = Place, IntoIter: Clone>) -> bool {
        let places = places.into_iter();
        count_up_to(self.machines, places.clone().map(|place| place.machine)) == self.machines
            && self.zones_lacking(places) == 0
    }

    /// The first of the `others` that bring these places nearer to being enough: for zones, and then for machines.
    pub(crate) fn completed_by(self, places: impl Iterator<Item = Place> + Clone, others: &[Place]) -> Vec<MachineId> {
        let mut added: Vec<Place> = Vec::new();
        let with = |added: &[Place]| places.clone().chain(added.to_vec());
        for &place in others {
            if self.zones_lacking(with(&added).chain([place])) < self.zones_lacking(with(&added)) {
                added.push(place);
            }
        }
        for place in others {
            if !added.contains(place) && !(Self { zones: 0, ..self }).is_met_by(with(&added)) {
                added.push(*place);
            }
        }
        added.into_iter().map(|place| place.machine).collect()
    }

    /// How many more zones these places would need.
    pub fn zones_lacking(self, places: impl IntoIterator<Item = Place>) -> usize {
        self.zones - count_up_to(self.zones, places.into_iter().map(|place| place.zone))
    }
}

/// How many different items there are, or `most` if that is fewer. It looks no further than it must.
fn count_up_to<T: PartialEq>(most: usize, mut items: impl Iterator<Item = T>) -> usize {
    let mut seen = Vec::with_capacity(most);
    while seen.len() < most
        && let Some(item) = items.find(|item| !seen.contains(item))
    {
        seen.push(item);
    }
    seen.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn places(zones: &[Option<u64>]) -> Vec<Place> {
        (0..).zip(zones).map(|(machine, &zone)| Place::new(machine, zone)).collect()
    }

    #[test]
    fn copies_need_as_many_zones_as_there_are() {
        let cluster = places(&[Some(7), Some(7), Some(7), Some(8)]);
        let pick = |machines: &[usize]| Vec::from_iter(machines.iter().map(|&machine| cluster[machine]));
        let (two, three) = (Spread::among(2, cluster.clone()), Spread::among(3, cluster.clone()));
        assert!(two.is_met_by(pick(&[0, 3])) && !two.is_met_by(pick(&[0, 1, 2])));
        assert!(three.is_met_by(pick(&[0, 1, 3])) && !three.is_met_by(pick(&[0, 3, 3])));
        assert!(Spread::among(2, pick(&[0, 1, 2])).is_met_by(pick(&[0, 1])));
    }

    #[test]
    fn a_machine_without_a_zone_is_one_by_itself() {
        assert!(Spread::SAFE.is_met_by(places(&[None, None])) && Spread::SAFE.is_met_by(places(&[Some(1), None])));
        assert!(!Spread::SAFE.is_met_by(places(&[Some(1), Some(1)])));
    }
}
