//! Requests between members, one at a time on each link.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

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

use crate::disk::Disk;
use crate::survey::Standing;
use crate::{Address, Member, Snapshot, SnapshotBytes, SnapshotMeta, Types, Vote};

/// The largest request, which is a whole snapshot. Only machines may send one.
pub(crate) const REQUEST_LIMIT: usize = 1 << 30;
const REPLY_LIMIT: usize = 1 << 20;
/// openraft suggests the heartbeat interval, which one sync of a busy disk can exceed.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// A large request gets time to cross a link this slow.
const BYTES_PER_SECOND_MIN: u64 = 100_000;
const IDLE_LINKS_MAX: usize = 4;

/// Each is answered with an `Option` of its reply: `None` means that the member won't take part yet.
#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Survey { from: SocketAddr },
    Raft { from: SocketAddr, to: u64, group: u64, rpc: Box<Rpc> },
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
    address: SocketAddr,
    dialer: Dialer,
    disk: Disk,
    /// openraft makes a client for each vote, and a handshake each time would slow elections on a long link.
    idle: Arc<Mutex<HashMap<SocketAddr, Vec<Link>>>>,
}

impl Network {
    pub fn new(address: SocketAddr, dialer: Dialer, disk: Disk) -> Self {
        Self { address, dialer, disk, idle: Arc::default() }
    }

    pub async fn ask(&self, address: SocketAddr) -> Option<Standing> {
        self.call(address, &Request::Survey { from: self.address }).await.ok()
    }

    /// A link goes back to the pool only after a whole exchange, so a dropped call leaves nothing half sent.
    async fn call<T: DeserializeOwned>(&self, address: SocketAddr, request: &Request) -> io::Result<T> {
        let bytes = postcard::experimental::serialized_size(request).map_err(io::Error::other)? as u64;
        let timeout = CALL_TIMEOUT + Duration::from_secs(bytes / BYTES_PER_SECOND_MIN);
        let exchange = async {
            loop {
                let pooled = self.idle.lock().get_mut(&address).and_then(Vec::pop);
                let reused = pooled.is_some();
                let mut link = match pooled {
                    Some(link) => link,
                    None => self.dialer.dial(address, Service::Raft).await?,
                };
                match link.call::<Option<T>>(request, REPLY_LIMIT, timeout).await {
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
        let (link, reply) = outcome.inspect_err(|_| links.clear())?;
        links.truncate(IDLE_LINKS_MAX - 1);
        links.push(link);
        reply.ok_or_else(|| io::Error::other("the member has not caught up yet"))
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Client;

    async fn new_client(&mut self, id: u64, address: &Address) -> Client {
        Client { network: self.clone(), target: Member { id, address: address.0 } }
    }
}

pub(crate) struct Client {
    network: Network,
    target: Member,
}

type Reply<T> = Result<T, RPCError<Types>>;

impl Client {
    async fn send<T: DeserializeOwned>(&self, rpc: Rpc) -> Result<T, Unreachable<Types>> {
        let group = self.network.disk.group().expect("Raft starts only on a disk that belongs to a group");
        let request = Request::Raft { from: self.network.address, to: self.target.id, group, rpc: Box::new(rpc) };
        self.network.call(self.target.address, &request).await.map_err(|error| Unreachable::new(&error))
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
