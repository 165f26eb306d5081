//! How many cores a run may ask for, when its user has left that open.
//!
//! A run keeps its cores to the end. With equal shares a long run would get few of them in a busy hour, and go on alone
//! long after the others. So runs get cores in proportion to their work, and the backlog ends all at once.

use std::collections::HashSet;

/// A run that is queued or under way.
#[derive(Clone, Copy)]
pub struct Claim<'a> {
    /// Who submitted it.
    pub owner: &'a str,
    /// About how much work it has left, or 0 if that is not known.
    pub core_seconds: f64,
}

/// A cluster's cores, and all claims on them.
pub struct Shares {
    cores: u32,
    runs: u32,
    owners: u32,
    core_seconds: f64,
}

impl Shares {
    /// Adds up the claims.
    pub fn new<'a>(cores: u32, claims: impl IntoIterator<Item = Claim<'a>>) -> Self {
        let (mut runs, mut owners, mut core_seconds) = (0, HashSet::new(), 0.0);
        for claim in claims {
            (runs, core_seconds) = (runs + 1, core_seconds + claim.core_seconds);
            owners.insert(claim.owner);
        }
        Self { cores, runs: runs.max(1), owners: owners.len().max(1) as u32, core_seconds }
    }

    /// The share of the claim that has this much work. While another modeler has a claim, it is at most half.
    pub fn of(&self, core_seconds: u64) -> u32 {
        if core_seconds == 0 {
            return self.cores / self.owners;
        }
        let by_work = f64::from(self.cores) * core_seconds as f64 / self.core_seconds;
        (by_work.round() as u32).max(self.cores / self.runs).min(self.cores / self.owners.min(2))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shares(claims: &[(&str, u64)]) -> Vec<u32> {
        let shares = Shares::new(96, claims.iter().map(|&(owner, work)| Claim { owner, core_seconds: work as f64 }));
        claims.iter().map(|&(_, work)| shares.of(work)).collect()
    }

    #[test]
    fn long_runs_get_more_cores_and_short_ones_no_fewer_than_an_equal_share() {
        assert_eq!(shares(&[("ana", 5)]), [96]);
        assert_eq!(shares(&[("ana", 5); 4]), [24; 4]);
        let names = Vec::from_iter((0..40).map(|number| number.to_string()));
        let mut claims = Vec::from_iter(names.iter().map(|name| (name.as_str(), 10)));
        claims[0].1 = 195;
        assert_eq!(shares(&claims)[..2], [32, 2]);
    }

    #[test]
    fn no_run_takes_over_half_from_other_modelers_and_unknown_work_gets_a_modelers_share() {
        assert_eq!(shares(&[("ana", 100_000), ("ben", 1)]), [48, 48]);
        assert_eq!(shares(&[("ana", 0), ("ana", 0), ("ben", 0), ("cy", 0)]), [32; 4]);
    }
}
