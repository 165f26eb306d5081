//! Reclaimed machines that were forgotten, and have had no other come in their place.

use ledgerline_api::options::Size;
use ledgerline_coordinator::MachineId;

use crate::{Profile, Registry};

impl Registry {
    /// Gives a machine that enrols its own place back. A new one that may be reclaimed takes another's, if it can stand in.
    pub(crate) fn take_a_forgotten_place(&mut self, id: MachineId, profile: &Profile) {
        if self.forgotten_sizes.remove(&id).is_none() && profile.no_vote && !self.machines.contains_key(&id) {
            let places = self.forgotten_sizes.iter().filter(|(_, it)| it.cores == 0 || profile.size.cores > 0);
            let place = places.min_by_key(|(_, it)| it.cores == 0).map(|(&id, _)| id);
            place.inspect(|id| _ = self.forgotten_sizes.remove(id));
        }
    }

    /// The machines that an earlier format only counted are taken to have had no cores.
    pub(crate) fn list_the_counted(&mut self) {
        let unlisted = std::mem::take(&mut self.counted_as_forgotten).saturating_sub(self.forgotten_sizes.len());
        self.forgotten_sizes.extend((0..unlisted as MachineId).map(|id| (id, Size::default())));
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_raft::Machine;

    use super::*;
    use crate::{Change, Edit};

    #[test]
    fn an_old_count_is_kept_and_each_newcomer_takes_one_place_that_it_can_fill() {
        let mut old = serde_json::to_value(Registry::default()).unwrap();
        old["forgotten"] = 3.into();
        old["forgotten_sizes"] = serde_json::json!({ "99": Size::new(4, 1) });
        let mut registry: Registry = serde_json::from_value(old).unwrap();
        let cores = |registry: &Registry| Vec::from_iter(registry.forgotten_sizes.values().map(|it| it.cores));
        registry.apply(Change::Lead(7));
        assert_eq!(cores(&registry), [0, 0, 4]);
        for (name, offered, left) in [("a", 0, &[0, 4][..]), ("b", 2, &[0]), ("b", 2, &[0]), ("c", 2, &[])] {
            let (address, size) = (([127, 0, 0, 1], 1).into(), Size::new(offered, 1));
            let profile = Profile {
                name: name.into(),
                address,
                size,
                boot: 0,
                release: None,
                protocols: None,
                python: None,
                zone: None,
                no_vote: true,
            };
            registry.apply(Change::In(1, Edit::Enrol(profile)));
            assert_eq!(cores(&registry), left);
        }
    }
}
