//! What a member does when its disk may have forgotten something, which Raft assumes never happens.
//!
//! An empty disk has a new Raft id, so it has promised nothing, and the leader swaps it for the old id. A disk that may
//! be old has a Raft id that may have promised more than it remembers. Whoever received those promises knows of them,
//! so the member stays out of Raft until it has asked the others. In one write it then takes their highest vote and
//! their most advanced log. Members answer even while they recover, so a group whose machines all reboot comes back.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::future::join_all;
use ledgerline_wire::confirmation::Confirmation;
use ledgerline_wire::starvation::stretch;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::disk::{Disk, Summary, Trust, random_id};
use crate::lineage::Lineage;
use crate::network::Network;
use crate::reigns::term_of_a_new_era;
use crate::{Config, LogId, Member, Membership, RaftId, Seeds, Status, Vote, file, say};

/// How long members wait for a silent voter before they go on without it. Its elections and leases end far sooner.
const GRACE: Duration = Duration::from_secs(10);
/// How long a sole voter listens for callers. A leader or a recovering member calls more often than this.
const LISTEN: Duration = Duration::from_secs(1);
/// How often a member that has lost its vote asks whether the voters have purged their logs.
const FOLLOW_EVERY: Duration = Duration::from_secs(5);
pub(crate) const RETRY: Duration = Duration::from_millis(100);

/// Each machine's answer.
type Heard = BTreeMap<u64, (SocketAddr, Summary)>;

/// One round of answers, which includes the asker's own.
pub(crate) struct Answers {
    own: Summary,
    heard: Heard,
    /// The newest that any of them holds.
    membership: Membership,
    /// The members, the seeds, and the voters that seeds have heard of, that did not answer.
    silent: Vec<String>,
    /// What was known to be confirmed before anyone was asked.
    owed: Option<Confirmation>,
}

/// What a member with an unproven disk does.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Verdict {
    /// It keeps its Raft id, once the verdict has stood for this long.
    KeepId(Duration),
    NewId,
    Wait,
}

/// A Raft id whose disk is gone, and without which the group has no majority.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Vacancy {
    id: RaftId,
    /// Whether the group can't have committed anything, or changed its voters, unknown to the disks that are left.
    is_safe: bool,
}

pub(crate) struct Recovery<'a> {
    pub config: &'a Config,
    pub disk: &'a Disk,
    pub network: &'a Network,
    pub status: &'a watch::Sender<Status>,
}

impl Recovery<'_> {
    /// Returns once the disk is proven.
    pub async fn prove_disk(&self) -> io::Result<()> {
        let (mut last_verdict, mut since, mut explained) = (Verdict::Wait, Instant::now(), false);
        let mut has_seen_power_cut = false;
        loop {
            let answers = self.ask().await;
            if answers.may_give_up(self.config.has_admins_word()) {
                say("no disk has the last work that the registry confirmed. It is given up, as --trust-disk says");
                self.network.evidence.send_modify(|evidence| evidence.given_up = answers.owed);
                continue;
            }
            let after_power_cut = has_seen_power_cut || answers.show_a_power_cut();
            let verdict = answers.verdict(self.config.has_admins_word(), after_power_cut);
            // The others count as proven once their own grace is over, which may be before this member's.
            has_seen_power_cut |= after_power_cut && verdict != Verdict::Wait;
            if verdict != last_verdict {
                (last_verdict, since) = (verdict, Instant::now());
            }
            self.explain(match verdict {
                Verdict::Wait => Some(answers.advice(self.config.has_admins_word())),
                Verdict::KeepId(GRACE) if !answers.silent.is_empty() => Some(format!(
                    "the registry gives the agents at [{}] some {} s to answer, and then goes on without them",
                    answers.silent.join(", "),
                    GRACE.as_secs()
                )),
                _ => None,
            });
            let id = match verdict {
                Verdict::KeepId(wait) if since.elapsed() >= wait * stretch() => Some(answers.own.id),
                Verdict::NewId => Some(random_id()?),
                _ => None,
            };
            if let Some(id) = id
                && self.restore(id, &answers).await?
            {
                return Ok(());
            }
            if verdict == Verdict::Wait && since.elapsed() >= GRACE && !std::mem::replace(&mut explained, true) {
                say(answers.advice(self.config.has_admins_word()));
            }
            sleep(RETRY).await;
        }
    }

    fn explain(&self, waits: Option<String>) {
        self.status.send_if_modified(|status| std::mem::replace(&mut status.waits, waits) != status.waits);
    }

    /// Replaces a log that has [branched off](crate::lineage) with the true one.
    pub async fn give_way(&self) -> io::Result<()> {
        say("an old image or backup of the registry was put back. This machine's log is not the one to go on from");
        self.disk.distrust();
        self.prove_disk().await
    }

    /// Returns only if this member must stand in for its machine's former disk, as when one of two voters is wiped.
    /// No leader can be elected to swap the two, so this is the one case in which a Raft id passes to another disk.
    pub async fn until_needed(&self) -> (RaftId, Answers) {
        let mut explained = false;
        loop {
            self.network.called_by_former_id.notified().await;
            let answers = self.ask().await;
            match answers.vacancy() {
                Some(Vacancy { id, is_safe }) if is_safe || self.config.has_admins_word() => {
                    self.network.stands_in.store(!is_safe, Ordering::Relaxed);
                    return (id, answers);
                }
                Some(Vacancy { id, .. }) if answers.heard.values().any(|(_, it)| it.stands_in) => return (id, answers),
                Some(_) if !std::mem::replace(&mut explained, true) => say(
                    "the registry waits, because most of its voters have lost their disks, this one among them. Bring \
                     one of those disks back. To go on from the disks that are left, which may lack the last \
                     submissions, restart this agent once with --trust-disk",
                ),
                _ => {}
            }
            sleep(RETRY).await;
        }
    }

    /// Returns once this member has no vote, and holds entries that the others have purged. Nobody sends it the commands
    /// that [erase](crate::Machine::erases) things, so it copies a newer log instead.
    ///
    /// Its questions also find the voters that have new addresses, without which no leader may be possible.
    ///
    /// It can't just delete its log, which may be the only one to tell a voter with an old disk that the voters changed.
    pub async fn until_outdated(&self, status: watch::Receiver<Status>) -> (RaftId, Answers) {
        loop {
            sleep(FOLLOW_EVERY).await;
            if status.borrow().leader.is_some() || self.disk.summary().membership.is_none() {
                continue;
            }
            let answers = self.ask().await;
            if !answers.is_voter() && answers.best().is_some_and(|(_, best)| best.purged > answers.own.purged) {
                let dir = self.config.dir.clone();
                tokio::task::spawn_blocking(move || file::discard_damaged(&dir));
                return (answers.own.id, answers);
            }
        }
    }

    /// Returns once a group has called this empty disk, sent it nothing, and then fallen silent. The disk is then free
    /// for another group, as it would be after a restart.
    pub async fn until_forsaken(&self) {
        loop {
            let claimed = self.disk.group().is_some();
            let is_silent = timeout(GRACE, self.network.called.notified()).await.is_err();
            if self.disk.summary().membership.is_some() {
                return std::future::pending().await;
            } else if claimed && is_silent {
                return;
            }
        }
    }

    /// Makes the disk that of `id`, with the best of `answers`. `false` means that the log could not be copied.
    pub async fn restore(&self, id: RaftId, answers: &Answers) -> io::Result<bool> {
        let mut log = self.disk.log();
        let mut votes = Vec::from_iter(answers.heard.values().map(|(_, answer)| answer.vote).chain([log.vote]));
        let own = answers.rank(&self.disk.summary());
        let is_better = |it: &Summary| answers.is_branch(&answers.own) || answers.rank(it) > own;
        if let Some((address, best)) = answers.best().filter(|(_, it)| is_better(it)) {
            match self.network.copy_log(*address, best.bytes).await {
                Some(copy) if copy.group == log.group && copy.end() >= best.end => log = copy,
                _ => return Ok(false),
            }
            votes.push(log.vote);
        }
        if answers.heard.values().all(|(_, it)| it.trust != Trust::Proven || it.membership.is_none()) {
            // If all these disks are old, the terms after theirs have been used, and two entries must never share an id.
            votes.push(Some(Vote::new(term_of_a_new_era(), id)));
        }
        // Later work must come after what is given up.
        votes.push(self.network.evidence.borrow().given_up.map(|it| Vote::new(it.entry.0.0, id)));
        // Uncommitted, because the vote may be for this member, which must not take itself for that leader.
        let highest = votes.into_iter().flatten().max_by_key(|vote| vote.leader_id);
        log.vote = highest.map(|vote| Vote { committed: false, ..vote });
        self.disk.restore(id, log).await.map(|()| true)
    }

    /// Asks the seeds, the contacts, the members of the newest membership that any answer shows, those that have moved, and
    /// the voters that any answer hints at.
    async fn ask(&self) -> Answers {
        let (owed, own) = (self.network.owed(), self.disk.summary());
        let Seeds { addresses: seeds, unresolved } = self.config.seeds.borrow().clone();
        let mut heard = BTreeMap::from([(own.machine, (self.config.address, own.clone()))]);
        let mut asked = BTreeSet::from([self.config.address]);
        let mut answered = BTreeSet::from([Member { id: own.machine, address: self.config.address }]);
        loop {
            let memberships = unbranched(&heard, owed).filter_map(|(_, answer)| answer.membership.as_ref());
            let membership = memberships.max_by_key(|membership| *membership.log_id()).cloned().unwrap_or_default();
            let unheard = membership.nodes().filter(|(_, member)| !heard.contains_key(&member.id));
            let mut needed: BTreeSet<_> = unheard.map(|(_, it)| it.address).collect();
            // Only a seed's hints are waited for. Any machine that has long been off has outdated ones.
            let of_seeds = answered.iter().filter(|it| seeds.contains(&it.address)).map(|it| &heard[&it.id].1.hints);
            needed.extend(seeds.iter().chain(of_seeds.flatten()));
            let mut others = self.network.contacts.lock().clone();
            others.extend(heard.values().flat_map(|(_, answer)| answer.moved.iter().chain(&answer.hints)));
            let next = &(&needed | &others) - &asked;
            if next.is_empty() {
                let mut silent = &needed - &answered.iter().map(|member| member.address).collect();
                for (_, member) in membership.nodes() {
                    let Some(&(address, _)) = heard.get(&member.id) else { continue };
                    self.network.found(*member, if answered.contains(member) { member.address } else { address });
                    // A seed may be the former address of a member, unless another that is silent has it too.
                    if membership.nodes().all(|(_, it)| it.address != member.address || heard.contains_key(&it.id)) {
                        silent.remove(&member.address);
                    }
                }
                let silent = silent.iter().map(SocketAddr::to_string).chain(unresolved).collect();
                return Answers { own, heard, membership, silent, owed };
            }
            for (&address, answer) in next.iter().zip(join_all(next.iter().map(|&it| self.network.ask(it))).await) {
                let is_rival = |it: &Lineage| {
                    it.branches_from(&own.lineage)
                        && !it.gives_way_to(&own.lineage, owed)
                        && !own.lineage.gives_way_to(it, owed)
                };
                let is_ours =
                    |it: &Summary| it.group.is_none_or(|group| Some(group) == own.group) && !is_rival(&it.lineage);
                if let Some(answer) = answer.filter(is_ours) {
                    answered.insert(Member { id: answer.machine, address });
                    heard.entry(answer.machine).or_insert((address, answer));
                }
            }
            asked.extend(next);
        }
    }
}

/// The answers whose logs give way to none of the others.
fn unbranched(heard: &Heard, owed: Option<Confirmation>) -> impl Iterator<Item = &(SocketAddr, Summary)> {
    heard
        .values()
        .filter(move |(_, it)| !heard.values().any(|(_, other)| it.lineage.gives_way_to(&other.lineage, owed)))
}

impl Answers {
    fn is_branch(&self, disk: &Summary) -> bool {
        unbranched(&self.heard, self.owed).all(|(_, it)| it.machine != disk.machine)
    }

    /// The disk with the most advanced log, and among equals the one that has purged most.
    fn best(&self) -> Option<&(SocketAddr, Summary)> {
        unbranched(&self.heard, self.owed).max_by_key(|(_, answer)| self.rank(answer))
    }

    fn rank(&self, disk: &Summary) -> (bool, Option<LogId>, Option<LogId>) {
        (!disk.lineage.lacks(self.owed), disk.end, disk.purged)
    }

    /// Whether confirmed work is on none of the disks to go on from.
    fn lack_work(&self) -> bool {
        self.best().is_some_and(|(_, best)| best.lineage.lacks(self.owed))
    }

    /// Whether there is such work, nobody is left to wait for, and the admin has given some member the word.
    fn may_give_up(&self, trust_disk: bool) -> bool {
        let mut members = self.membership.nodes().filter_map(|(_, member)| self.heard.get(&member.id));
        let has_word = trust_disk || members.any(|(_, it)| it.has_admins_word);
        has_word && self.lack_work() && self.all_members_answered() && self.silent.is_empty()
    }

    /// Why the member waits, and what ends that.
    fn advice(&self, trust_disk: bool) -> String {
        let silent = self.silent.join(", ");
        let give_up = "restart this agent once with --trust-disk. That work is then lost, and its runs' numbers may be \
                       given out again. So are the admin's commands since then: check the revocations, quotas and drains \
                       in `cluster status`, and give `cluster keep-results` again, which is lifted";
        if self.lack_work() && self.silent.is_empty() {
            return format!(
                "the registry waits, since it has gone back in time: a machine, a client or the anchor knows of confirmed \
                 work that no disk here has. Bring back the newest disk of a voter. To go on without it, {give_up}"
            );
        }
        let replace = "start agents of their names on empty folders, on any machines";
        let sound = "Only they can show that no disk is damaged or was put back from an older image";
        let (why, remedy) = match (self.lack_work(), trust_disk) {
            (true, _) => (
                "It has gone back in time, and only they may have the work that was confirmed since",
                format!("then {replace}, and {give_up}"),
            ),
            (false, true) => (sound, format!("then {replace}")),
            (false, false) => {
                (sound, "and this disk was not put back, restart this agent once with --trust-disk".into())
            }
        };
        format!(
            "the registry waits for the agents at [{silent}]. {why}. Bring them back. Take any that has left the cluster \
             out of --join, and restart this agent. If others are gone for good {remedy}"
        )
    }

    /// The trust of the disk that has this Raft id, if it has answered.
    fn trust(&self, id: RaftId) -> Option<Trust> {
        let (_, disk) = self.heard.values().find(|(_, answer)| answer.id == id)?;
        Some(if self.is_branch(disk) { Trust::Unsound } else { disk.trust })
    }

    fn count(&self, voters: &BTreeSet<RaftId>, trusts: &[Trust]) -> usize {
        voters.iter().filter_map(|&id| self.trust(id)).filter(|trust| trusts.contains(trust)).count()
    }

    fn all_members_answered(&self) -> bool {
        self.membership.nodes().all(|(_, member)| self.heard.contains_key(&member.id))
    }

    fn is_voter(&self) -> bool {
        self.membership.voter_ids().any(|id| id == self.own.id)
    }

    /// Whether no voter that answers has kept its memory, or has an empty disk.
    fn show_a_power_cut(&self) -> bool {
        let has_stayed_up = |member: &Member| self.heard.get(&member.id).is_some_and(|it| it.1.trust == Trust::Proven);
        !self.membership.voter_ids().filter_map(|id| self.membership.get_node(&id)).any(has_stayed_up)
    }

    /// Any disk that is in doubt may be an old image. But after a power cut all are in doubt, and only one is taken to
    /// have forgotten anything. journal/power-cuts.md says why no rule can allow for more there.
    fn verdict(&self, trust_disk: bool, after_power_cut: bool) -> Verdict {
        use Trust::{InDoubt, Proven, Unsound, Vouched};
        let configs = || self.membership.get_joint_config().iter();
        // Whether every majority includes a disk that has answered and is up to date, if this many of those in doubt
        // are old images.
        let is_witnessed_despite = |images: usize| {
            configs().all(|voters| {
                let sound = self.count(voters, &[InDoubt]).saturating_sub(images);
                2 * (self.count(voters, &[Proven, Vouched]) + sound) >= voters.len()
            })
        };
        let is_dispensable = configs().all(|voters| 2 * self.count(voters, &[Proven]) > voters.len());
        let images = match self.membership.voter_ids().filter(|&id| self.trust(id) == Some(Unsound)).count() {
            unsound @ 0..=1 if after_power_cut => 1 - unsound,
            _ => usize::MAX,
        };
        // Without witnesses the membership itself may be old, and a seed may know of a newer one.
        let is_complete =
            self.all_members_answered() && (is_witnessed_despite(1) || trust_disk || self.silent.is_empty());
        if self.lack_work() {
            Verdict::Wait
        } else if !self.is_voter() {
            if is_dispensable || self.all_members_answered() { Verdict::NewId } else { Verdict::Wait }
        } else if is_complete && self.membership.voter_ids().count() == 1 {
            Verdict::KeepId(if self.own.trust == Unsound { GRACE } else { LISTEN })
        } else if is_complete {
            Verdict::KeepId(Duration::ZERO)
        } else if is_dispensable {
            // The silent voter may still count on a promise of the old id's. A new id has made none.
            Verdict::NewId
        } else if is_witnessed_despite(images) {
            Verdict::KeepId(GRACE)
        } else {
            Verdict::Wait
        }
    }

    fn vacancy(&self) -> Option<Vacancy> {
        if self.is_voter() || !self.all_members_answered() {
            return None;
        }
        let configs = || self.membership.get_joint_config().iter();
        let left = |voters: &BTreeSet<RaftId>| voters.iter().filter(|&&id| self.trust(id).is_some()).count();
        let is_mine = |id: &RaftId| self.membership.get_node(id).is_some_and(|member| member.id == self.own.machine);
        let id = configs().filter(|voters| 2 * left(voters) <= voters.len()).flatten().copied().find(is_mine)?;
        // Every change of voters is first stored by a majority of the old ones, so half of their disks can't all miss it.
        let is_kept = |id: &&RaftId| self.heard.values().any(|(_, it)| it.id == **id || it.former_id == Some(**id));
        Some(Vacancy { id, is_safe: configs().all(|voters| 2 * voters.iter().filter(is_kept).count() >= voters.len()) })
    }
}

#[cfg(test)]
mod tests;
