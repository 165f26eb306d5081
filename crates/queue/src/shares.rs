//! Fair shares: the modelers share the cores equally, and so do each modeler's runs. What one can't use goes to the others.

use std::collections::{BTreeMap, HashMap};

/// What one modeler's runs could use.
#[derive(Clone, Default)]
pub(crate) struct Claims {
    /// The cores of all their runs that can't change size. These count as one run.
    pub rigid: u64,
    /// The most that each of the others can use.
    pub elastic: Vec<u64>,
}

/// One modeler's share.
#[derive(Clone, Copy, Default)]
pub(crate) struct Share {
    /// For all their runs.
    pub cores: f64,
    /// The most that one of them gets.
    pub for_one: f64,
}

pub(crate) fn divide(cores: u64, claims: BTreeMap<&str, Claims>) -> HashMap<String, Share> {
    let total = |claims: &Claims| claims.rigid + claims.elastic.iter().sum::<u64>();
    let most = level(cores as f64, claims.values().map(total).collect());
    let share = |(owner, claims): (&str, Claims)| {
        let cores = most.min(total(&claims) as f64);
        (owner.to_owned(), Share { cores, for_one: level(cores, [claims.elastic, vec![claims.rigid]].concat()) })
    };
    claims.into_iter().map(share).collect()
}

/// The most that any of the `claims` gets, if the smaller ones are met in full and the others alike.
fn level(mut cores: f64, mut claims: Vec<u64>) -> f64 {
    claims.sort_unstable();
    for (met, &claim) in claims.iter().enumerate() {
        let each = cores / (claims.len() - met) as f64;
        if claim as f64 > each {
            return each;
        }
        cores -= claim as f64;
    }
    f64::INFINITY
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_one_modeler_or_run_cannot_use_goes_to_the_others() {
        let claims = |rigid, elastic: &[u64]| Claims { rigid, elastic: elastic.into() };
        let all = [("ana", claims(0, &[500, 500, 5])), ("ben", claims(6, &[])), ("cy", claims(15, &[200]))];
        let shares = divide(96, all.into());
        let of = |owner: &str| (shares[owner].cores, shares[owner].for_one);
        assert_eq!([of("ana"), of("ben"), of("cy")], [(45.0, 20.0), (6.0, f64::INFINITY), (45.0, 30.0)]);
    }
}
