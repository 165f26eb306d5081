//! Which machines have a vote in the registry.

use std::collections::HashMap;
use std::time::Duration;

use ledgerline_api::Standing;
use ledgerline_blobs::Disk;
use ledgerline_coordinator::{MachineId, Zone};
use ledgerline_raft::Member as Voter;
use ledgerline_registry::session::Down;
use ledgerline_registry::{Enrolled, Registry};
use tokio::time::{Instant, sleep};

use super::files::COPIES;
use super::{Leader, Live, TICK};
use crate::{log, voters_among};

/// What speaks against machines as voters.
#[derive(Default)]
pub struct Faults {
    /// For how many ticks each voter has taken no part in the registry, though its agent is in session.
    absent: HashMap<MachineId, Duration>,
    /// When a change that would have given a machine a vote last failed.
    failed: HashMap<MachineId, Instant>,
}

/// What is known of a machine that takes work.
#[derive(Clone, Copy, Default)]
struct Conduct {
    votes: bool,
    /// Whether it is in session and, if it votes, takes part.
    answers: bool,
    /// For how long it has been lost, or has taken no part.
    away: Option<Duration>,
    /// Whether its disk is full, or it has lately failed to take a vote.
    is_unfit: bool,
    is_on_notice: bool,
}

/// A machine's claim to a vote, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Candidacy {
    Sitting,
    /// It has a vote, and has not been away for long.
    Silent,
    New,
    Unfit,
    /// It has a vote, and is on notice.
    Going,
    /// It has a vote, and has been away for long.
    Gone,
}

impl Candidacy {
    fn of(Conduct { votes, answers, away, is_unfit, is_on_notice }: Conduct, replace_after: Duration) -> Option<Self> {
        match (votes, answers) {
            (_, true) if is_on_notice => votes.then_some(Self::Going),
            (true, true) => Some(Self::Sitting),
            (true, false) if away.is_some_and(|away| away >= replace_after) => Some(Self::Gone),
            (true, false) => Some(Self::Silent),
            (false, true) => Some(if is_unfit { Self::Unfit } else { Self::New }),
            (false, false) => None,
        }
    }

    fn answers(self) -> bool {
        !matches!(self, Self::Silent | Self::Gone)
    }
}

/// Chooses the largest odd number of voters that the machines which are fit and not gone allow, up to `most`. With fewer
/// than three such machines they all vote, so that two hold the registry, and a gone one keeps its vote in case it returns.
///
/// A change commits only with a majority of the new voters, and can't be taken back. So there is no choice unless most
/// of them answer, or while nearly all machines are on notice.
fn choose_voters<T: Ord + Copy>(mut candidates: Vec<(Candidacy, T, Zone)>, most: usize) -> Option<Vec<T>> {
    candidates.sort_unstable();
    let count = |is: &dyn Fn(Candidacy) -> bool| candidates.iter().filter(|(claim, ..)| is(*claim)).count();
    if count(&|claim| claim == Candidacy::Going) > 0 && count(&|claim| claim < Candidacy::Going) < 2 {
        return None;
    }
    let seats = voters_among(count(&|claim| claim < Candidacy::Unfit).max(3), most);
    // Each seat goes to the zone that has the fewest so far.
    let mut chosen = Vec::new();
    let seats_of = |chosen: &[(Candidacy, T, Zone)], zone| chosen.iter().filter(|voter| voter.2 == zone).count();
    while let Some(at) = (0..candidates.len()).filter(|_| chosen.len() < seats).min_by_key(|&at| {
        let (claim, _, zone) = candidates[at];
        (claim.max(Candidacy::New), seats_of(&chosen, zone))
    }) {
        chosen.push(candidates.remove(at));
    }
    // Three votes in three zones outlive the loss of any, where five with three in one zone would not.
    let any_may_go =
        |chosen: &[(Candidacy, T, Zone)]| chosen.iter().all(|&(.., zone)| 2 * seats_of(chosen, zone) < chosen.len());
    if !any_may_go(&chosen) && chosen.get(..3).is_some_and(any_may_go) {
        chosen.truncate(3);
    }
    let answering = chosen.iter().filter(|(claim, ..)| claim.answers()).count();
    (2 * answering > chosen.len()).then(|| chosen.into_iter().map(|(_, voter, _)| voter).collect())
}

impl Leader {
    /// Keeps the votes on machines that are up, and tells all agents where they are.
    pub(super) async fn tend_voters(&self) {
        let (mut announced, mut faults) = (Vec::new(), Faults::default());
        loop {
            let mut voters = self.voters();
            voters.sort_unstable();
            if voters != announced {
                let addresses: Vec<_> = voters.iter().map(|voter| voter.address).collect();
                self.live.lock().sessions().for_each(|session| session.send(Down::Voters(addresses.clone())));
                announced.clone_from(&voters);
            }
            let absent = self.group.status().borrow().absent.clone();
            let wanted = self.with(|live, registry| {
                let longer = |id| (id, faults.absent.get(&id).map_or(Duration::ZERO, |&time| time + TICK));
                faults.absent = absent.into_iter().filter(|&id| live.session(id).is_some()).map(longer).collect();
                self.wanted_voters(live, registry, &voters, &faults)
            });
            let is_news =
                |wanted: &Vec<_>| wanted.len() != voters.len() || wanted.iter().any(|it| !voters.contains(it));
            if let Some(wanted) = wanted.filter(is_news) {
                let addresses: Vec<_> = wanted.iter().map(|voter| voter.address).collect();
                match self.group.set_voters(wanted.clone()).await {
                    Ok(()) => log(format_args!("the registry's voters are now {addresses:?}")),
                    Err(error) => {
                        log(format_args!("could not make {addresses:?} the registry's voters: {error}"));
                        let newcomers = wanted.iter().filter(|new| voters.iter().all(|old| old.id != new.id));
                        faults.failed.extend(newcomers.map(|voter| (voter.id, Instant::now())));
                    }
                }
            }
            sleep(TICK).await;
        }
    }

    /// Whether the registry is on one disk only for now. It stays there if the other machines all have `--no-vote`.
    pub(super) fn awaits_second_voter(&self) -> bool {
        let has_only_reclaimable = self.group.peek(|registry| {
            let mut others = registry.members().filter(|&(id, _)| id != self.id).peekable();
            others.peek().is_some() && others.all(|(_, machine)| machine.profile.no_vote)
        });
        self.voters().len() < COPIES.min(self.policy.voters) && !has_only_reclaimable
    }

    pub(super) fn wanted_voters(
        &self,
        live: &Live,
        registry: &Registry,
        voters: &[Voter],
        faults: &Faults,
    ) -> Option<Vec<Voter>> {
        // Until this machine has enrolled, the registry doesn't know all of its voters.
        registry.machines.get(&self.id)?;
        let candidate = |(id, machine): (MachineId, &Enrolled)| {
            let (votes, absent) = (voters.iter().any(|voter| voter.id == id), faults.absent.get(&id).copied());
            let failed = faults.failed.get(&id).copied().filter(|_| !votes);
            let conduct = Conduct {
                votes,
                // A founder enrols before it connects.
                answers: (id == self.id || live.session(id).is_some()) && absent.is_none(),
                away: absent.or(live.members.get(&id).and_then(|member| member.lost_for())),
                is_unfit: live.files.disk(id).is_some_and(Disk::is_full)
                    || failed.is_some_and(|at| at.elapsed() < self.policy.replace_voter),
                is_on_notice: live.session(id).is_some_and(|it| it.is_on_notice())
                    && !(id == self.id && live.leads_on(id)),
            };
            let claim = Candidacy::of(conduct, self.policy.replace_voter)
                .filter(|_| machine.standing == Standing::Active && !machine.profile.no_vote)?;
            // Those that have failed take turns.
            Some((
                claim,
                (failed, id != self.id, Voter { id, address: machine.profile.address }),
                machine.profile.place().zone,
            ))
        };
        let chosen = choose_voters(registry.members().filter_map(candidate).collect(), self.policy.voters)?;
        Some(chosen.into_iter().map(|(.., voter)| voter).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::Candidacy::{Going, Gone, New, Silent, Sitting, Unfit};
    use super::*;

    fn choose(claims: &[Candidacy], most: usize) -> Option<Vec<usize>> {
        choose_voters(claims.iter().zip(0..).map(|(&claim, at)| (claim, at, Zone::Alone(at as u64))).collect(), most)
    }

    fn in_zones(zones: &[&[Candidacy]]) -> Vec<u64> {
        let machines = (0..).zip(zones).flat_map(|(zone, claims)| claims.iter().map(move |&claim| (claim, zone)));
        let candidates = machines.zip(0..).map(|((claim, zone), at)| (claim, (at, zone), Zone::Named(zone))).collect();
        let mut chosen = Vec::from_iter(choose_voters(candidates, 5).unwrap().into_iter().map(|(_, zone)| zone));
        chosen.sort_unstable();
        chosen
    }

    #[test]
    fn votes_go_to_different_zones_and_are_fewer_if_only_that_lets_any_zone_go() {
        assert_eq!(in_zones(&[&[Sitting; 5], &[New; 3], &[New; 3]]), [0, 0, 1, 1, 2]);
        assert_eq!(in_zones(&[&[Sitting; 5], &[New], &[New], &[New], &[New]]), [0, 1, 2, 3, 4]);
        assert_eq!(in_zones(&[&[Sitting; 5], &[New], &[New]]), [0, 1, 2]);
        assert_eq!(in_zones(&[&[Sitting; 5], &[New; 5]]), [0, 0, 0, 1, 1]);
        assert_eq!(in_zones(&[&[Gone; 2], &[Sitting, Sitting, New], &[Sitting, New]]), [1, 1, 1, 2, 2]);
    }

    #[test]
    fn a_voter_on_notice_gives_its_vote_up_only_to_a_registry_that_would_last() {
        assert_eq!(choose(&[Going, Sitting, Sitting, New], 3).unwrap(), [1, 2, 3]);
        assert_eq!(choose(&[Going, Sitting, Sitting], 3).unwrap(), [1, 2, 0]);
        assert_eq!(choose(&[Going, Going, Going, Sitting, Sitting], 5).unwrap(), [3, 4, 0]);
        assert_eq!(choose(&[Going, Going, Going, Going, Sitting], 5), None);
    }

    #[test]
    fn a_founder_keeps_its_vote_between_enrolling_and_connecting() {
        let minute = Duration::from_secs(60);
        let claim = |votes, away| Candidacy::of(Conduct { votes, away, ..Conduct::default() }, minute);
        assert_eq!(claim(true, None), Some(Silent));
        assert_eq!(claim(false, None), None);
        assert_eq!(claim(true, Some(minute / 2)), Some(Silent));
        assert_eq!(claim(true, Some(minute)), Some(Gone));
        assert_eq!(choose(&[Silent, New], 1), None);
    }

    #[test]
    fn votes_go_to_an_odd_number_of_machines_that_are_up() {
        assert_eq!(choose(&[New, Sitting], 5).unwrap(), [1, 0]);
        assert_eq!(choose(&[New, New, New, Sitting], 5).unwrap(), [3, 0, 1]);
        assert_eq!(choose(&[Sitting; 5], 3).unwrap(), [0, 1, 2]);
        assert_eq!(choose(&[Gone, Sitting, Sitting, New], 5).unwrap(), [1, 2, 3]);
        assert_eq!(choose(&[Gone, Sitting, Sitting], 5).unwrap(), [1, 2, 0]);
        assert_eq!(choose(&[Gone, Sitting, Sitting, Sitting, Sitting], 5).unwrap(), [1, 2, 3]);
        assert_eq!(choose(&[Silent, Sitting, Sitting, New], 3).unwrap(), [1, 2, 0]);
        assert_eq!(choose(&[Gone, Sitting, Sitting, Unfit, New], 3).unwrap(), [1, 2, 4]);
    }

    #[test]
    fn no_voters_are_proposed_unless_most_of_them_answer() {
        assert_eq!(choose(&[Silent, Silent, Sitting, Sitting], 5).unwrap(), [2, 3, 0]);
        assert_eq!(choose(&[Silent, Silent, Sitting, New], 5), None);
        assert_eq!(choose(&[Gone, Sitting], 3), None);
    }
}
