//! Finds out what a starting member's disk may have forgotten.
//!
//! A disk restored from a snapshot looks exactly like a good one, so every start is treated with suspicion. Whatever
//! this member once voted for or stored, the candidate or leader that asked it to knows too. So it takes no part in
//! Raft until it has asked the other voters. It then behaves as if it had cast their highest vote and held their
//! longest log: it refuses older leaders, and candidates with less, and doesn't stand until it has that much itself.
//!
//! Members answer a survey even during their own, so a group whose machines all restart comes back at once.
//! When a voter stays silent, [`verdict`] decides.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::network::Network;
use crate::{LogId, Membership, Vote, voters};

/// How long a majority waits for a silent voter before it goes on without it.
const GRACE: Duration = Duration::from_secs(10);
/// How long a sole voter listens for callers. A leader or a surveying member calls more often than this.
const LISTEN: Duration = Duration::from_secs(1);
pub(crate) const RETRY: Duration = Duration::from_millis(100);

/// What one member's disk holds.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub id: u64,
    pub group: Option<u64>,
    pub vote: Option<Vote>,
    pub last: Option<LogId>,
    pub membership: Option<Membership>,
    pub trust: Trust,
}

/// What is known about whether a disk has forgotten anything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Trust {
    /// It was empty, damaged, a copy, or behind its bookmark.
    #[default]
    Unsound,
    /// It looks sound, as an old image would too. Its machine has rebooted, so there is no bookmark.
    Plausible,
    /// It has reached its bookmark, or its member has caught up since it started.
    Proven,
}

/// The most that a member can have promised or stored.
pub(crate) struct Floor {
    pub vote: Option<Vote>,
    pub last: Option<LogId>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Verdict {
    Go,
    GoAfter(Duration),
    /// It could go on if none of the plausible disks were old.
    Doubt,
    Wait,
}

/// Asks until enough voters have answered. `contacts` gives other agents that may know who the voters are.
pub(crate) async fn survey(network: &Network, own: Standing, contacts: impl Fn() -> Vec<SocketAddr>) -> Floor {
    let mut answers = BTreeMap::from([(own.id, own.clone())]);
    let (mut last_verdict, mut since) = (Verdict::Wait, Instant::now());
    let mut explained = own.trust != Trust::Plausible;
    loop {
        let known = newest_membership(&answers).cloned();
        let silent = known.iter().flat_map(voters).filter(|voter| !answers.contains_key(&voter.id));
        let addresses: BTreeSet<_> = silent.map(|voter| voter.address).chain(contacts()).collect();
        for answer in join_all(addresses.into_iter().map(|address| network.ask(address))).await.into_iter().flatten() {
            if answer.id != own.id && answer.group.is_none_or(|group| Some(group) == own.group) {
                answers.insert(answer.id, answer);
            }
        }
        let now = newest_membership(&answers).map_or(Verdict::Wait, |newest| verdict(&own, newest, &answers));
        if now != last_verdict {
            (last_verdict, since) = (now, Instant::now());
        }
        match now {
            Verdict::Go => break,
            Verdict::GoAfter(wait) if since.elapsed() >= wait => break,
            Verdict::Doubt if since.elapsed() >= GRACE && !std::mem::replace(&mut explained, true) => {
                explain_doubt(&answers);
            }
            _ if newest_membership(&answers) != known.as_ref() => {}
            _ => tokio::time::sleep(RETRY).await,
        }
    }
    Floor {
        vote: answers.values().filter_map(|answer| answer.vote).max_by_key(|vote| vote.leader_id),
        last: answers.values().filter_map(|answer| answer.last).max(),
    }
}

fn explain_doubt(answers: &BTreeMap<u64, Standing>) {
    let silent =
        newest_membership(answers).into_iter().flat_map(voters).filter(|voter| !answers.contains_key(&voter.id));
    let silent: Vec<String> = silent.map(|voter| voter.address.to_string()).collect();
    eprintln!(
        "the registry waits for the voter at {}. This machine has rebooted, so only that voter can show that this disk \
         was not put back from an older image. Bring it back. If it is gone for good and this disk was not put back, \
         restart this agent once with --trust-disk",
        silent.join(" or ")
    );
}

fn newest_membership(answers: &BTreeMap<u64, Standing>) -> Option<&Membership> {
    answers.values().filter_map(|answer| answer.membership.as_ref()).max_by_key(|membership| *membership.log_id())
}

/// Decides whether `answers`, which include the member's own, are enough.
///
/// With a voter silent, the rest go on if every majority includes a proven disk that has answered, or two plausible
/// ones. So no single old disk is ever relied on, whether or not it shows its age.
fn verdict(own: &Standing, membership: &Membership, answers: &BTreeMap<u64, Standing>) -> Verdict {
    let meets_every_majority = |old_images: usize| {
        membership.get_joint_config().iter().all(|voters| {
            let count = |trust| voters.iter().filter(|id| answers.get(id).is_some_and(|it| it.trust == trust)).count();
            2 * (count(Trust::Proven) + count(Trust::Plausible).saturating_sub(old_images)) >= voters.len()
        })
    };
    if membership.voter_ids().eq([own.id]) {
        // It has nobody to ask, but the group may have grown since this disk was current.
        Verdict::GoAfter(if own.trust == Trust::Unsound { GRACE } else { LISTEN })
    } else if membership.voter_ids().all(|id| answers.contains_key(&id)) {
        Verdict::Go
    } else if !meets_every_majority(0) {
        Verdict::Wait
    } else if !meets_every_majority(1) {
        Verdict::Doubt
    } else if membership.voter_ids().any(|id| id == own.id) {
        Verdict::GoAfter(GRACE)
    } else {
        // A newcomer is often there to replace the silent voter, and it is in no majority yet.
        Verdict::Go
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Address;

    /// One letter for each voter: `t` proven, `p` plausible, `u` unsound, `-` silent. Member `own` is asking.
    fn judge(own: u64, voters: &str) -> Verdict {
        let standing = |id, trust| Standing { id, group: None, vote: None, last: None, membership: None, trust };
        let nodes: BTreeMap<_, _> = (0..voters.len() as u64).map(|id| (id, Address::default())).collect();
        let heard = (0..).zip(voters.chars()).filter(|&(_, letter)| letter != '-');
        let trust = |letter| match letter {
            't' => Trust::Proven,
            'p' => Trust::Plausible,
            _ => Trust::Unsound,
        };
        let answers = heard.map(|(id, letter)| (id, standing(id, trust(letter)))).collect();
        verdict(&standing(own, Trust::Unsound), &Membership::new(None, nodes.into()), &answers)
    }

    #[test]
    fn an_unsound_disk_never_stands_in_for_a_silent_voter() {
        for voters in ["ttt", "utt", "uut"] {
            assert_eq!(judge(0, voters), Verdict::Go, "{voters}");
        }
        for voters in ["u", "tt-", "ttt--", "uttt-"] {
            assert_eq!(judge(0, voters), Verdict::GoAfter(GRACE), "{voters}");
        }
        for voters in ["t--", "ut-", "tu-", "utt--", "uutt-"] {
            assert_eq!(judge(0, voters), Verdict::Wait, "{voters}");
        }
        assert_eq!(judge(9, "tt-"), Verdict::Go);
        assert_eq!(judge(9, "t--"), Verdict::Wait);
    }

    #[test]
    fn no_majority_rests_on_one_disk_that_may_be_an_old_image() {
        assert_eq!(judge(0, "ppp"), Verdict::Go);
        assert_eq!(judge(0, "pppp-"), Verdict::GoAfter(GRACE));
        for voters in ["pp-", "pt-", "ptt--", "uppp-"] {
            assert_eq!(judge(0, voters), Verdict::Doubt, "{voters}");
        }
    }
}
