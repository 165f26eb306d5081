//! Leading a cluster whose machines have different releases.

use std::time::Duration;

use ledgerline_core::protocol::Build;
use ledgerline_registry::{Change, Edit, Registry};
use ledgerline_wire::frame;

use crate::{Leader, log};

/// How often the leader looks whether the last machine has been upgraded, or has left.
const LOOK_EVERY: Duration = Duration::from_millis(200);

impl Leader {
    /// Moves the cluster on to this build's protocol, once all machines speak it.
    pub(super) async fn tend_upgrade(&self) {
        while let Some(old) = self.older_protocol() {
            tokio::time::sleep(LOOK_EVERY).await;
            if let Some(next) = self.group.peek(Registry::next_protocol) {
                self.commit(Edit::Adopt(next)).await;
                self.with(|live, registry| live.tell_all_revoked(registry));
                log(format_args!("the cluster was on {old}, and is on {}", self.group.peek(Registry::protocol)));
            }
        }
    }

    fn older_protocol(&self) -> Option<ledgerline_core::protocol::Protocol> {
        Some(self.group.peek(Registry::protocol)).filter(|&it| it < Build::this().protocols.newest)
    }

    /// Leaves out of a change the fields that some machine would not store, so that all voters keep the same state.
    pub(super) fn for_all_machines(&self, change: Change) -> Change {
        let Some(protocol) = self.older_protocol() else { return change };
        let told = frame::encode_in(protocol, &change).and_then(|bytes| frame::read(&mut &bytes[..], usize::MAX));
        told.expect("a leader makes no edit that the cluster's protocol lacks")
    }
}
