//! Which machines have a vote in the registry.

use std::collections::HashMap;
use std::time::Duration;

use ledgerline_api::Standing;
use ledgerline_blobs::Disk;
use ledgerline_coordinator::MachineId;
use ledgerline_raft::Member as Voter;
use ledgerline_registry::session::Down;
use ledgerline_registry::{Enrolled, Registry};
use tokio::time::{Instant, sleep};

use super::{Leader, Live, TICK};
use crate::{log, voters_among};

/// What speaks against machines as voters.
#[derive(Default)]
struct Faults {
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
}

/// A machine's claim to a vote, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    Sitting,
    /// It has a vote, and has not been away for long.
    Silent,
    New,
    Unfit,
    /// It has a vote, and has been away for long.
    Gone,
}

impl Claim {
    fn of(Conduct { votes, answers, away, is_unfit }: Conduct, replace_after: Duration) -> Option<Self> {
        match (votes, answers) {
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
/// of them answer.
fn choose_voters<T: Ord + Copy>(mut candidates: Vec<(Claim, T)>, most: usize) -> Option<Vec<T>> {
    candidates.sort_unstable();
    let present = candidates.iter().filter(|(claim, _)| *claim < Claim::Unfit).count();
    candidates.truncate(voters_among(present.max(3), most));
    let answering = candidates.iter().filter(|(claim, _)| claim.answers()).count();
    (2 * answering > candidates.len()).then(|| candidates.into_iter().map(|(_, voter)| voter).collect())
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

    fn wanted_voters(&self, live: &Live, registry: &Registry, voters: &[Voter], faults: &Faults) -> Option<Vec<Voter>> {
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
            };
            let claim =
                Claim::of(conduct, self.policy.replace_voter).filter(|_| machine.standing == Standing::Active)?;
            // Those that have failed take turns.
            Some((claim, (failed, id != self.id, Voter { id, address: machine.profile.address })))
        };
        let chosen = choose_voters(registry.members().filter_map(candidate).collect(), self.policy.voters)?;
        Some(chosen.into_iter().map(|(.., voter)| voter).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::Claim::{Gone, New, Silent, Sitting, Unfit};
    use super::*;

    fn choose(claims: &[Claim], most: usize) -> Option<Vec<usize>> {
        choose_voters(claims.iter().copied().zip(0..).collect(), most)
    }

    #[test]
    fn a_founder_keeps_its_vote_between_enrolling_and_connecting() {
        let minute = Duration::from_secs(60);
        let claim = |votes, away| Claim::of(Conduct { votes, away, ..Conduct::default() }, minute);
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
