//! Who is shut out. Agents keep that on their disks, and give back what a restored registry has lost.

use std::sync::Arc;

use ledgerline_api::Reply;
use ledgerline_registry::session::Down;
use ledgerline_registry::{Edit, Registry, Revocations, Revoked};
use ledgerline_wire::credentials::Role;

use super::sessions::Session;
use super::{Leader, Live};
use crate::log;

impl Live {
    /// With those that agents have given back, and that are not yet committed.
    pub(super) fn revoked(&self, registry: &Registry) -> Revoked {
        Revoked(registry.revoked.0.iter().chain(self.given_back.keys()).cloned().collect())
    }

    pub(super) fn tell_revoked(&self, registry: &Registry, session: &Session) {
        session.send(Down::Revoked(self.revoked(registry)));
        if registry.counts_revocations() {
            session.send(Down::Revocations(registry.revocations().chain(self.given_back.clone()).collect()));
        }
    }

    pub(super) fn tell_all_revoked(&self, registry: &Registry) {
        self.sessions().for_each(|session| self.tell_revoked(registry, session));
    }
}

impl Leader {
    pub(super) async fn revoke(&self, role: &Role, name: String, revoked: bool) -> Result<Reply, String> {
        if *role != Role::Admin {
            return Err(format!("only the admin may revoke or reinstate, and these credentials are for {role}"));
        }
        Role::Modeler(name.clone()).check().map_err(|error| error.to_string())?;
        let _alone = self.revoking.lock().await;
        self.commit(Edit::Revoke(name, revoked)).await;
        self.with(|live, registry| live.tell_all_revoked(registry));
        Ok(Reply::Done)
    }

    /// Takes in what a machine has kept. It holds at once, since a commit waits until all machines have been heard.
    pub(super) fn take_back_revocations(self: &Arc<Self>, machine: &str, kept: &Revocations) {
        self.with(|live, registry| {
            for (name, &number) in kept.iter().filter(|&(name, &number)| registry.has_lost_revocation(name, number)) {
                if live.given_back.insert(name.clone(), number).is_none() {
                    log(format_args!("{name} is revoked, as {machine} shows. The registry had lost that"));
                    live.tell_all_revoked(registry);
                    self.spawn(self.clone().revoke_again(name.clone()));
                }
            }
        });
    }

    async fn revoke_again(self: Arc<Self>, name: String) {
        let _alone = self.revoking.lock().await;
        self.commit(Edit::Revoke(name.clone(), true)).await;
        self.with(|live, registry| {
            live.given_back.remove(&name);
            live.tell_all_revoked(registry);
        });
    }
}
