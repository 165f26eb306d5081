//! Serving modelers only while this agent would have heard that they are revoked, and keeping that for a registry that
//! may lose it.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::disk;
use ledgerline_registry::Revoked;
use ledgerline_wire::credentials::Role;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use super::log;

/// How long the leader's list holds after its last word. That outlasts an election.
const LEASE: Duration = Duration::from_secs(8);
/// How long a modeler's new connection waits for a list that holds.
const WAIT: Duration = Duration::from_secs(5);

/// The leader's list, and until when it holds.
#[derive(Default)]
pub struct Revocations(watch::Sender<Option<(Revoked, Instant)>>);

impl Revocations {
    pub fn set(&self, revoked: Revoked) {
        self.0.send_replace(Some((revoked, Instant::now() + LEASE)));
    }

    /// The leader that gave the list has been heard again, in the same session.
    pub fn renew(&self) {
        self.0.send_modify(|list| list.iter_mut().for_each(|(_, until)| *until = Instant::now() + LEASE));
    }

    /// Does `work` for as long as `role` is known not to be revoked. The leader judges clients' requests by itself.
    pub async fn unless_revoked(&self, role: &Role, work: impl Future<Output = io::Result<()>>) -> io::Result<()> {
        if !matches!(role, Role::Modeler(_)) {
            return work.await;
        }
        let mut list = self.0.subscribe();
        let holds = |list: &Option<(Revoked, Instant)>| list.as_ref().is_some_and(|(_, until)| *until > Instant::now());
        timeout(WAIT, async { drop(list.wait_for(holds).await) }).await?;
        let ended = async {
            loop {
                let allowed = |list: &(Revoked, Instant)| (!list.0.includes(role)).then_some(list.1);
                let Some(until) = list.borrow_and_update().as_ref().and_then(allowed) else { return };
                tokio::select! {
                    biased;
                    _ = list.changed() => {}
                    () = sleep_until(until) => return,
                }
            }
        };
        tokio::select! {
            biased;
            () = ended => Ok(()),
            done = work => done,
        }
    }
}

/// The revocations that this machine has on its disk.
pub struct Kept {
    path: PathBuf,
    list: Mutex<ledgerline_registry::Revocations>,
    writing: Mutex<()>,
}

impl Kept {
    /// It blocks.
    pub fn open(path: PathBuf) -> Arc<Self> {
        let list = disk::load(&path).inspect_err(|error| log(error)).ok().flatten().unwrap_or_default();
        Arc::new(Self { path, list: Mutex::new(list), writing: Mutex::default() })
    }

    pub fn get(&self) -> ledgerline_registry::Revocations {
        self.list.lock().clone()
    }

    /// Stores them in the background. If that fails, the other machines have them.
    pub fn set(self: &Arc<Self>, list: ledgerline_registry::Revocations) {
        if std::mem::replace(&mut *self.list.lock(), list.clone()) != list {
            let kept = self.clone();
            tokio::task::spawn_blocking(move || {
                let _writing = kept.writing.lock();
                let _ = disk::store(&kept.path, &kept.get()).inspect_err(|error| log(error));
            });
        }
    }
}
