//! Requests between members, one at a time on each link.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Once};
use std::time::Duration;

use ledgerline_wire::confirmation::Confirmation;
use ledgerline_wire::link::{Dialer, Link, Service, within};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendResult, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};

use crate::disk::{Disk, Summary};
use crate::evidence::Evidence;
use crate::lineage::Lineage;
use crate::log::Log;
use crate::{Member, RaftId, Snapshot, SnapshotBytes, SnapshotMeta, Types, Vote, say};

/// The largest message, which is a whole snapshot or log. Only machines may send one.
pub(crate) const MESSAGE_LIMIT: usize = 1 << 30;
/// openraft suggests the heartbeat interval, which one sync of a busy disk can exceed.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// A large message gets time to cross a link this slow.
const BYTES_PER_SECOND_MIN: u64 = 100_000;
const IDLE_LINKS_MAX: usize = 4;
const TWO_HISTORIES: &str = "the registry has two histories, since an old image went on alone. Both are kept, and \
                             the image's voters stop. Stop all agents, empty the `registry` folders of the history that you \
                             give up, and start the other's voters once with --trust-disk";
/// More than a jumbo frame holds.
const PROBE_BYTES: usize = 16 << 10;

/// It is sent after the caller's [`Member`], [`Lineage`] and [`Evidence`], and answered with its reply or a [`Refusal`].
#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Summary,
    Log,
    Raft {
        machine: u64,
        id: RaftId,
        group: u64,
        rpc: Box<Rpc>,
    },
    /// Its bytes only test the way.
    Probe(Vec<u8>),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("the member is down or recovering")]
    Absent,
    #[error("the machine's disk has another Raft id now")]
    OtherDisk,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Rpc {
    Append(AppendEntriesRequest<Types>),
    Vote(VoteRequest<Types>),
    PreVote(VoteRequest<Types>),
    Snapshot(Vote, SnapshotMeta, SnapshotBytes),
    Transfer(TransferLeaderRequest<Types>),
}

#[derive(Clone)]
pub(crate) struct Network {
    own: Member,
    dialer: Dialer,
    disk: Disk,
    /// openraft makes a client for each vote, and a handshake each time would slow elections on a long link.
    idle: Arc<Mutex<HashMap<SocketAddr, Vec<Link>>>>,
    /// The members whose last call from Raft failed.
    refusals: Arc<Mutex<HashMap<RaftId, Refusal>>>,
    /// The members that have called, and the hints. An old disk may know of none of them.
    pub contacts: Arc<Mutex<BTreeSet<SocketAddr>>>,
    /// The latest hints.
    hints: Arc<Mutex<Vec<SocketAddr>>>,
    /// Where members have answered that were not at their stored addresses, which only a leader can change.
    moved: Arc<Mutex<BTreeMap<Member, SocketAddr>>>,
    /// Signalled when the disk's group calls.
    pub called: Arc<Notify>,
    /// Signalled when a call is for this machine, but for a disk that it no longer has.
    pub called_by_former_id: Arc<Notify>,
    /// The last log heard of to which this member's had to give way.
    truer: watch::Sender<Lineage>,
    /// Whether this member's log has turned out to be a [rival](Lineage::is_rival_of) of another's.
    is_rival: watch::Sender<bool>,
    pub evidence: watch::Sender<Evidence>,
    /// See [`Summary::stands_in`].
    pub stands_in: Arc<AtomicBool>,
}

impl Network {
    pub fn new(own: Member, dialer: Dialer, disk: Disk) -> Self {
        let (idle, refusals, contacts, hints, moved, called, called_by_former_id, truer) = Default::default();
        let (is_rival, evidence, stands_in) = Default::default();
        Self {
            own,
            dialer,
            disk,
            idle,
            refusals,
            contacts,
            hints,
            moved,
            called,
            called_by_former_id,
            truer,
            is_rival,
            evidence,
            stands_in,
        }
    }

    pub fn called_by(&self, caller: Member) {
        self.contacts.lock().insert(caller.address);
        self.moved.lock().remove(&caller);
    }

    /// What this member's log must hold.
    pub fn owed(&self) -> Option<Confirmation> {
        let group = self.disk.group();
        self.evidence.borrow().owed(group)
    }

    /// An empty disk takes note for any group, since its machine may be asked.
    pub fn witness(&self, confirmation: Confirmation) {
        let group = self.disk.group().or(Some(confirmation.group));
        self.evidence
            .send_if_modified(|own| own.add(Evidence { confirmed: Some(confirmation), given_up: None }, group));
    }

    /// Takes note of what another member has and knows, and says whether Raft may listen to it.
    pub fn compare(&self, other: &Lineage, evidence: Evidence) -> bool {
        let (own, group) = (self.disk.lineage(), self.disk.group());
        if !other.branches_from(&own) {
            self.evidence.send_if_modified(|own| own.add(evidence, group));
        }
        let (is_kin, owed) = (own.is_kin_of(other), self.owed());
        if own.gives_way_to(other, owed) {
            self.truer.send_replace(other.clone());
        } else if !is_kin && !other.gives_way_to(&own, owed) {
            static SAID: Once = Once::new();
            SAID.call_once(|| say(TWO_HISTORIES));
            self.is_rival.send_modify(|is_rival| *is_rival |= own.is_rival_of(other, owed));
        }
        is_kin && !other.has_skipped(owed)
    }

    /// Returns once another member or a confirmation has shown that this member's log must give way.
    pub async fn until_outranked(&self) {
        let (mut truer, mut evidence) = (self.truer.subscribe(), self.evidence.subscribe());
        loop {
            let (owed, own) = (self.owed(), self.disk.lineage());
            if own.has_skipped(owed) || own.gives_way_to(&truer.borrow(), owed) {
                return;
            }
            tokio::select! {
                _ = truer.changed() => {}
                _ = evidence.changed() => {}
                // Its own log may be the next to change, as when it is elected.
                () = tokio::time::sleep(Duration::from_millis(500)), if own.lacks(owed) => {}
            }
        }
    }

    /// Returns once this member's log is known to be a branch that must neither go on nor be given up.
    pub async fn until_rival(&self) {
        drop(self.is_rival.subscribe().wait_for(|&is_rival| is_rival).await);
    }

    /// Whether a message of several packets reaches a member. Its disk plays no part.
    pub async fn carries_to(&self, member: &Member) -> bool {
        self.call::<()>(self.address_of(member), &Request::Probe(vec![0; PROBE_BYTES]), 0).await.is_ok()
    }

    pub async fn keep_link(&self, member: &Member) {
        let address = self.address_of(member);
        if self.idle.lock().get(&address).is_none_or(Vec::is_empty) {
            let _ = self.call::<()>(address, &Request::Probe(Vec::new()), 0).await;
        }
    }

    pub fn hint(&self, voters: &[SocketAddr]) {
        self.contacts.lock().extend(voters);
        *self.hints.lock() = voters.into();
    }

    /// Takes note of where a member has answered.
    pub fn found(&self, member: Member, address: SocketAddr) {
        self.moved.lock().insert(member, address);
    }

    /// What this member tells those that ask.
    pub fn summary(&self) -> Summary {
        let moved = self.moved.lock().iter().filter(|&(member, &at)| at != member.address).map(|(_, &at)| at).collect();
        let (evidence, stands_in) = (*self.evidence.borrow(), self.stands_in.load(Ordering::Relaxed));
        Summary { moved, hints: self.hints.lock().clone(), evidence, stands_in, ..self.disk.summary() }
    }

    pub fn address_of(&self, member: &Member) -> SocketAddr {
        self.moved.lock().get(member).copied().unwrap_or(member.address)
    }

    pub async fn ask(&self, address: SocketAddr) -> Option<Summary> {
        self.call(address, &Request::Summary, 0)
            .await
            .ok()
            .inspect(|it: &Summary| _ = self.compare(&it.lineage, it.evidence))
    }

    /// A member's whole log, which has about this many bytes.
    pub async fn copy_log(&self, address: SocketAddr, bytes: u64) -> Option<Log> {
        self.call(address, &Request::Log, bytes).await.ok()
    }

    pub fn refusal(&self, id: RaftId) -> Option<Refusal> {
        self.refusals.lock().get(&id).copied()
    }

    /// A link goes back to the pool only after a whole exchange, so a dropped call leaves nothing half sent.
    async fn call<T: DeserializeOwned>(
        &self,
        address: SocketAddr,
        request: &Request,
        reply_bytes: u64,
    ) -> Result<T, Refusal> {
        let evidence = *self.evidence.borrow();
        let request = &(self.own, self.disk.lineage(), evidence, request);
        let bytes = postcard::experimental::serialized_size(request).unwrap_or(0) as u64 + reply_bytes;
        let timeout = CALL_TIMEOUT + Duration::from_secs(bytes / BYTES_PER_SECOND_MIN);
        let exchange = async {
            loop {
                let pooled = self.idle.lock().get_mut(&address).and_then(Vec::pop);
                let reused = pooled.is_some();
                let mut link = match pooled {
                    Some(link) => link,
                    None => self.dialer.dial(address, Service::Raft).await?,
                };
                match link.call::<Result<T, Refusal>>(request, MESSAGE_LIMIT, timeout).await {
                    Ok(reply) => return Ok((link, reply)),
                    // The other end may have restarted since the link was last used.
                    Err(_) if reused => {}
                    Err(error) => return Err(error),
                }
            }
        };
        let outcome = within(timeout, exchange).await;
        let mut idle = self.idle.lock();
        let links = idle.entry(address).or_default();
        let (link, reply) = outcome.inspect_err(|_| links.clear()).map_err(|_| Refusal::Absent)?;
        links.truncate(IDLE_LINKS_MAX - 1);
        links.push(link);
        reply
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Client;

    async fn new_client(&mut self, id: RaftId, target: &Member) -> Client {
        Client { network: self.clone(), id, target: *target }
    }
}

pub(crate) struct Client {
    network: Network,
    id: RaftId,
    target: Member,
}

type Reply<T> = Result<T, RPCError<Types>>;

impl Client {
    async fn send<T: DeserializeOwned>(&self, rpc: Rpc) -> Result<T, Unreachable<Types>> {
        let group = self.network.disk.group().expect("Raft starts only on a disk that belongs to a group");
        let request = Request::Raft { machine: self.target.id, id: self.id, group, rpc: Box::new(rpc) };
        let reply = self.network.call(self.network.address_of(&self.target), &request, 0).await;
        let mut refusals = self.network.refusals.lock();
        match reply {
            Ok(_) => refusals.remove(&self.id),
            Err(refusal) => refusals.insert(self.id, refusal),
        };
        reply.map_err(|refusal| Unreachable::new(&refusal))
    }
}

impl RaftNetworkV2<Types> for Client {
    type SnapshotData = SnapshotBytes;

    async fn append_entries(&mut self, rpc: AppendEntriesRequest<Types>, _: RPCOption) -> Reply<AppendResult<Types>> {
        Ok(self.send::<StreamAppendResult<Types>>(Rpc::Append(rpc)).await?.map_err(Into::into))
    }

    async fn vote(&mut self, rpc: VoteRequest<Types>, _: RPCOption) -> Reply<VoteResponse<Types>> {
        Ok(self.send(Rpc::Vote(rpc)).await?)
    }

    async fn pre_vote(&mut self, rpc: VoteRequest<Types>, _: RPCOption) -> Reply<VoteResponse<Types>> {
        Ok(self.send(Rpc::PreVote(rpc)).await?)
    }

    async fn transfer_leader(
        &mut self,
        rpc: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Reply<TransferLeaderResponse<Types>> {
        Ok(self.send(Rpc::Transfer(rpc)).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            sent = self.send(Rpc::Snapshot(vote, snapshot.meta, snapshot.snapshot)) => Ok(sent?),
            closed = cancel => Err(closed.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_keep_the_shapes_of_their_protocol() {
        type Call = (Member, Lineage, Evidence, Request);
        type Replies = (
            Summary,
            Log,
            StreamAppendResult<Types>,
            VoteResponse<Types>,
            SnapshotResponse<Types>,
            TransferLeaderResponse<Types>,
        );
        ledgerline_shapes::assert_kept::<(Call, Result<Replies, Refusal>)>("raft");
    }
}
