//! Machines that reach the leader, but that can't be reached themselves, as behind a wrong firewall rule.
//!
//! Their heartbeats arrive, but nobody could get a file from them, so no run with a node there could end. The leader
//! dials a machine whose files could not be had, and treats it as lost for as long as that fails.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use ledgerline_blobs::Blob;
use ledgerline_coordinator::{LinkSpeed, MachineId};
use ledgerline_registry::Profile;
use ledgerline_registry::session::{Answer, Ask};
use ledgerline_wire::link::Service;

use super::sessions::Session;
use super::{Leader, Member};
use crate::log;

/// The pause before the second and last dial.
const REDIAL: Duration = Duration::from_secs(1);

/// What is known against a machine.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Doubt {
    Checking,
    Unreachable,
}

/// Those of the `targets` with which a machine can exchange large packets.
pub(super) fn probe(
    sessions: &HashMap<MachineId, Arc<Session>>,
    machine: MachineId,
    targets: Vec<MachineId>,
) -> impl Future<Output = Vec<MachineId>> + use<> {
    let (targets, addresses): (Vec<_>, _) =
        targets.into_iter().filter_map(|id| Some((id, sessions.get(&id)?.profile.address))).unzip();
    let session = sessions.get(&machine).cloned();
    let ask = async move { session?.ask(Ask::Probe(addresses)).await?.ok() };
    async move {
        let Some(Answer::Reached(reached)) = ask.await else { return Vec::new() };
        targets.into_iter().zip(reached).filter_map(|(id, is_reached)| is_reached.then_some(id)).collect()
    }
}

/// How fast a machine's link is, by an exchange of up to `bytes` with each of the `partners`.
pub(super) fn time_link(
    sessions: &HashMap<MachineId, Arc<Session>>,
    machine: MachineId,
    partners: &[MachineId],
    bytes: u64,
) -> impl Future<Output = Option<LinkSpeed>> + use<> {
    let addresses = partners.iter().filter_map(|id| Some(sessions.get(id)?.profile.address)).collect();
    let session = sessions.get(&machine).cloned();
    async move {
        let Answer::LinkTimed(speed) = session?.ask(Ask::TimeLink(addresses, bytes)).await?.ok()? else { return None };
        speed
    }
}

impl Leader {
    /// Checks a machine in the background, unless that is being done.
    pub(super) fn doubt(self: &Arc<Self>, id: MachineId) {
        let live = &mut *self.live.lock();
        let Some(session) = live.session(id).filter(|_| id != self.id && !live.doubts.contains_key(&id)) else {
            return;
        };
        let (leader, profile) = (self.clone(), session.profile.clone());
        live.doubts.insert(id, Doubt::Checking);
        self.spawn(async move {
            let Err(error) = leader.dial(profile.address).await else {
                leader.live.lock().doubts.remove(&id);
                return;
            };
            log(format_args!("{} is out of use until its agent can be reached: {error}", profile.name));
            let live = &mut *leader.live.lock();
            live.doubts.insert(id, Doubt::Unreachable);
            live.members.get_mut(&id).map(Member::hang_up);
        });
    }

    /// Fails if the machine has been found unreachable, and still is.
    pub(super) async fn check_reach(&self, id: MachineId, profile: &Profile) -> std::io::Result<()> {
        if self.live.lock().doubts.get(&id) == Some(&Doubt::Unreachable) {
            self.dial(profile.address).await?;
            self.live.lock().doubts.remove(&id);
        }
        Ok(())
    }

    /// Those of these files of which no holder answers now. A machine that has just died still counts as up for a while.
    pub(super) async fn without_answering_holder(&self, blobs: Vec<Blob>) -> Vec<Blob> {
        let held = self.with(|live, _| Vec::from_iter(blobs.into_iter().map(|blob| (blob, live.sources(blob)))));
        let holders = HashSet::<_>::from_iter(held.iter().flat_map(|(_, holders)| holders).copied());
        let answers = holders.into_iter().map(|address| async move { self.dial(address).await.map(|()| address) });
        let answering = HashSet::<_>::from_iter(join_all(answers).await.into_iter().flatten());
        let lacking = held.into_iter().filter(|(_, holders)| !holders.iter().any(|it| answering.contains(it)));
        lacking.map(|(blob, _)| blob).collect()
    }

    async fn dial(&self, address: SocketAddr) -> std::io::Result<()> {
        if self.dialer.dial(address, Service::Client).await.is_ok() {
            return Ok(());
        }
        tokio::time::sleep(REDIAL).await;
        self.dialer.dial(address, Service::Client).await.map(drop)
    }
}
