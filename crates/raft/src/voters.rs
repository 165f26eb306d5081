//! The leader's changes of membership. Callers name machines, and this finds the Raft ids of their disks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::try_join_all;
use openraft::async_runtime::WatchReceiver;
use openraft::{ChangeMembers, EntryPayload, Precondition, RaftMetrics};

use crate::member::{Local, Raft};
use crate::network::Refusal;
use crate::recovery::RETRY;
use crate::{Error, Machine, Member, Membership, RaftId, Types};

/// How long a new voter gets to copy the state.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);

impl<M: Machine> Local<M> {
    pub async fn set_voters(&self, voters: &[Member]) -> Result<(), Error> {
        let _alone = self.changing_voters.lock().await;
        self.change_voters(&self.sound_raft()?, voters).await
    }

    /// While this member leads, gives each voter's new disk the vote of its old one, and ends half-made changes.
    pub async fn replace_lost_disks(&self, raft: &Raft<M>) -> ! {
        let mut status = self.status.subscribe();
        loop {
            drop(status.wait_for(|status| status.leading).await);
            tokio::time::sleep(RETRY).await;
            let _alone = self.changing_voters.lock().await;
            let membership = raft.metrics().borrow_watched().membership_config.clone();
            let Some((newest, older)) = membership.get_joint_config().split_last() else { continue };
            if !older.is_empty() || newest.iter().any(|&id| self.is_lost(id)) {
                let voters = Vec::from_iter(newest.iter().filter_map(|id| membership.get_node(id).copied()));
                drop(self.change_voters(raft, &voters).await);
            }
        }
    }

    async fn change_voters(&self, raft: &Raft<M>, voters: &[Member]) -> Result<(), Error> {
        self.confirm_lead(raft).await?;
        let before = raft.metrics().borrow_watched().membership_config.clone();
        let ids = try_join_all(voters.iter().map(|voter| self.raft_id(voter, &before))).await?;
        let nodes: BTreeMap<_, _> = ids.into_iter().zip(voters.iter().copied()).collect();
        let ids: BTreeSet<RaftId> = nodes.keys().copied().collect();
        let newcomers = &ids - &before.voter_ids().collect();
        let added = self.write(raft.change_membership(ChangeMembers::SetNodes(nodes), false)).await?.log_id;
        let any_is_lost = || newcomers.iter().any(|&id| self.is_lost(id));
        let copied = |metrics: &RaftMetrics<Types>| {
            let progress = metrics.replication.as_ref();
            progress.is_some_and(|progress| newcomers.iter().all(|id| progress.get(id) >= Some(&Some(added))))
        };
        let settled = |metrics: &RaftMetrics<Types>| copied(metrics) || !metrics.state.is_leader() || any_is_lost();
        if !raft.wait(Some(CATCH_UP_TIMEOUT)).metrics(settled, "new voters catch up").await.is_ok_and(|it| copied(&it))
        {
            return Err(Error::Unknown);
        }
        // openraft would skip the joint step for a change of one voter. Recovery relies on the old majority's storing it.
        let now = raft.metrics().borrow_watched().membership_config.clone();
        if let [old] = &now.get_joint_config()[..]
            && *old != ids
        {
            let nodes: BTreeMap<_, _> = now.nodes().map(|(&id, &member)| (id, member)).collect();
            let joint = openraft::Membership::new(vec![old.clone(), ids.clone()], nodes).map_err(|_| Error::Unknown)?;
            let unchanged = Precondition::LastMembershipLogId { last_membership_log_id: *now.log_id() };
            self.write(raft.append_membership(joint, EntryPayload::Blank, [unchanged])).await?;
        }
        // An earlier call that gave up may have left learners behind.
        let abandoned = &before.membership().non_write_voter_ids().collect() - &ids;
        let change = vec![ChangeMembers::RemoveNodes(abandoned), ChangeMembers::ReplaceAllVoters(ids)];
        self.write(raft.change_membership(ChangeMembers::Batch(change), false)).await.map(drop)
    }

    /// The id under which `machine` votes now, unless that disk is known to be gone. Otherwise it asks.
    async fn raft_id(&self, machine: &Member, membership: &Membership) -> Result<RaftId, Error> {
        let is_its = |id: &RaftId| membership.get_node(id).is_some_and(|member| member.id == machine.id);
        match membership.get_joint_config().iter().rev().flatten().copied().find(is_its) {
            Some(id) if !self.is_lost(id) => Ok(id),
            _ => {
                let answer = self.network.ask(self.network.address_of(machine)).await;
                answer.filter(|answer| answer.machine == machine.id).map(|answer| answer.id).ok_or(Error::Unknown)
            }
        }
    }

    fn is_lost(&self, id: RaftId) -> bool {
        self.network.refusal(id) == Some(Refusal::OtherDisk)
    }
}
