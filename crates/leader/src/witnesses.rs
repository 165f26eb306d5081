//! Hearing the machines and clients that may know of work which this registry has lost.

use std::time::Duration;

use ledgerline_api::Reply;
use ledgerline_coordinator::Voters;
use ledgerline_wire::confirmation::Confirmation;
use tokio::time::{Instant, sleep};

use super::Leader;

/// How long a new leader waits for machines to find it. They look every second.
const HEARING: Duration = Duration::from_secs(3);
const CHECK_EVERY: Duration = Duration::from_millis(20);
/// A machine of another cluster calls more often than this.
const STRANGERS_CALL: Duration = Duration::from_secs(5);

impl Leader {
    /// Returns once the machines without a vote have had their say. An old image that confirms work can't be undone.
    pub(super) async fn hear_witnesses(&self) {
        while self.began.elapsed() < HEARING {
            let voters = self.voters();
            let has_vote = |id| voters.iter().any(|voter| voter.id == id);
            if self.live.lock().members.iter().all(|(&id, it)| it.has_been_heard() || it.is_lost() || has_vote(id)) {
                return;
            }
            sleep(CHECK_EVERY).await;
        }
    }

    pub(super) fn voters_now(&self) -> Voters {
        let (voters, live) = (self.voters(), self.live.lock());
        let boots = voters.iter().filter_map(|voter| Some(live.session(voter.id)?.profile.boot)).collect();
        Voters { count: voters.len(), boots }
    }

    /// Answers a client that shows what was last confirmed to it. Unlike a machine, it may have talked to a copy of the cluster.
    pub(super) fn hear_client(&self, known: Option<Confirmation>) -> Reply {
        match known {
            Some(known) if !self.group.may_be_of_a_copy(known) && self.group.witness(known) => {
                Reply::GoneBack { goes_on: false }
            }
            Some(known) if self.group.has_lost(known) => Reply::GoneBack { goes_on: true },
            _ => Reply::Done,
        }
    }

    /// Takes note of a machine that belongs to another cluster.
    pub(super) fn hear_stranger(&self, name: &str) {
        self.live.lock().stranger = Some((name.into(), Instant::now()));
    }

    /// Why this cluster, which has had no run, may have been founded by mistake.
    pub(super) fn doubt_of_founding(&self) -> Option<String> {
        self.with(|live, registry| {
            let (name, _) =
                live.stranger.as_ref().filter(|(_, at)| registry.last_run == 0 && at.elapsed() < STRANGERS_CALL)?;
            Some(format!(
                "this cluster is new, but {name} belongs to an earlier one. To go back to that, empty the new cluster's \
                 machines, and start them again. To keep the new one, stop {name} or empty its folder"
            ))
        })
    }
}
