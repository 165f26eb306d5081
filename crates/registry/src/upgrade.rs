//! The protocol that a cluster is on. It is the newest that all of its machines speak, and it only ever rises.

use ledgerline_api::package::{Package, Pythons};
use ledgerline_core::protocol::{Build, Protocol};
use serde::{Deserialize, Serialize};

use crate::{Profile, Registry};

/// A cluster's protocol. A build that lacks it can't decode this, so it never applies, leads or rewrites a registry that
/// has more than it understands.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(try_from = "Protocol")]
pub struct Adopted(Protocol);

impl Default for Adopted {
    fn default() -> Self {
        Self(Protocol::FIRST)
    }
}

impl TryFrom<Protocol> for Adopted {
    type Error = String;

    fn try_from(protocol: Protocol) -> Result<Self, String> {
        let Build { release, protocols } = Build::this();
        (protocol <= protocols.newest).then_some(Self(protocol)).ok_or_else(|| {
            format!("the cluster has been upgraded to {protocol}, and release {release} speaks only {protocols}")
        })
    }
}

impl Registry {
    /// The protocol of all that is written to it, and the newest that a run may have.
    pub fn protocol(&self) -> Protocol {
        // After an upgrade of all machines at once, it may be one that nobody speaks any more.
        self.protocol.0.max(Build::this().protocols.oldest)
    }

    /// The protocol to adopt, if every machine now speaks a newer one. Those that are down count too.
    pub fn next_protocol(&self) -> Option<Adopted> {
        let newest = self.members().map(|(_, machine)| Some(machine.profile.protocols?.newest)).min()??;
        Adopted::try_from(newest).ok().filter(|next| next.0 > self.protocol.0)
    }

    pub(crate) fn adopt(&mut self, next: Adopted) {
        let speaks = |profile: &Profile| profile.protocols.is_some_and(|it| it.newest >= next.0);
        if next.0 > self.protocol.0 && self.members().all(|(_, machine)| speaks(&machine.profile)) {
            self.protocol = next;
        }
    }

    /// Gives a submission the protocol that it keeps to its end. An executable brings its own build. A script takes its module
    /// from the machines, so it gets the release that the cluster is on, whichever command has sent it.
    pub fn settle_release(&self, package: &mut Package) {
        let protocol = self.protocol();
        (package.protocol, package.pythons) = (package.protocol.map(|newest| newest.min(protocol)), None);
        if package.python.is_none() && package.files.first().is_some_and(|it| ledgerline_host::is_python(&it.path)) {
            let profiles = self.members().map(|(_, machine)| &machine.profile);
            let current = Vec::from_iter(profiles.filter(|it| it.protocols.is_some_and(|it| it.newest == protocol)));
            let releases = current.iter().filter_map(|it| it.release.clone());
            // Releases that share a protocol compute alike.
            let release = releases.max_by_key(|release| *release == package.provenance.release);
            let paths = current.iter().filter(|it| it.release == release).filter_map(|it| it.python.clone()).collect();
            (package.protocol, package.pythons) = (Some(protocol), release.map(|release| Pythons { release, paths }));
        }
    }

    /// Refuses a machine whose release is too old for the cluster, or too new for it or for a run that has not ended.
    pub fn check_speaks(&self, profile: &Profile) -> Result<(), String> {
        let (Some(spoken), Some(release)) = (profile.protocols, &profile.release) else { return Ok(()) };
        let (machine, protocol) =
            (format!("{} has release {release}, which speaks {spoken}", profile.name), self.protocol());
        if spoken.newest < protocol {
            return Err(format!("{machine}, and the cluster has been upgraded to {protocol}: upgrade this machine"));
        } else if spoken.oldest > protocol {
            return Err(format!(
                "{machine}, and the cluster is still on {protocol}: finish the upgrade before this one"
            ));
        }
        let mut live = self.runs.iter().filter(|(_, run)| run.ending().is_none() && run.check_release().is_ok());
        live.find(|(_, run)| run.spec.package.protocol() < spoken.oldest).map_or(Ok(()), |(id, run)| {
            let needed = run.spec.package.protocol();
            Err(format!("{machine}, and run {id} needs {needed}: let it end, or cancel it, before this upgrade"))
        })
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_api::{Reply, Request, delivery};
    use ledgerline_core::control::{Launch, Order, Report};
    use ledgerline_core::edition::Changed;
    use ledgerline_wire::link::Service;

    use super::*;
    use crate::Change;
    use crate::early::tests::stopped_with;
    use crate::session::{Down, Hello, Up, Verdict};

    #[test]
    fn messages_keep_the_shapes_of_their_protocol() {
        type OfClients = (Service, Request, Reply, delivery::Request, Result<delivery::Reply, delivery::Error>);
        type OfAgents = (Hello, Verdict, Up, Down, Launch, Order, Report);
        ledgerline_shapes::assert_kept::<(OfClients, OfAgents, Registry, Change)>("cluster");
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn known_issue_a_script_with_its_own_new_python_may_solve_floods_during_an_upgrade() {
        let mut package = stopped_with(Box::default()).spec.package.clone();
        (package.python, package.protocol) = (Some("/new/bin/python".into()), Some(Protocol::OF_0_8));
        Registry::default().settle_release(&mut package);
        assert!(
            !package.protocol().edition().differs_in(Changed::FloodSolver),
            "known issue: it is refused the solver"
        );
    }

    #[test]
    fn a_registry_that_has_moved_on_to_a_newer_protocol_is_not_decoded() {
        let newest = Build::this().protocols.newest.0;
        assert!(postcard::from_bytes::<Adopted>(&[newest]).is_ok());
        assert!(postcard::from_bytes::<Adopted>(&[newest + 1]).is_err());
    }
}
