//! Trying what a store's rules rest on, before a run does.

use object_store::PutMode;
use serde::{Deserialize, Serialize};

use crate::listing::{Name, Object};
use crate::{Error, Outside, Place, Result};

/// An empty object with a name of its own. Only a machine that reaches the same store can see it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Probe([u8; 32]);

impl Probe {
    fn name(self) -> Name {
        Object::Piece(self.0, 0).of(0)
    }

    /// Whether this machine sees it at `place`.
    pub async fn is_seen_in(self, place: &Place) -> Result<bool> {
        match Outside::open(place).await {
            Err(_) if place.folder().is_some() => Ok(false),
            opened => opened?.has(self.name()).await,
        }
    }
}

impl Outside {
    /// Fails unless the store takes a write, and refuses a second one to that name. Nothing else keeps two writers apart.
    pub async fn try_writing(&self) -> Result<()> {
        self.with_probe(|_| async { Ok(()) }).await
    }

    /// The same, and it then runs `look` while the object is there. If that can't be deleted, the next upload tries again.
    pub async fn with_probe<F: Future<Output = Result<()>>>(&self, look: impl FnOnce(Probe) -> F) -> Result<()> {
        let probe = Probe(std::array::from_fn(|_| fastrand::u8(..)));
        let put = || self.put(probe.name(), Vec::new(), PutMode::Create);
        put().await?;
        // An upload may delete it at any moment, so one second write that passes proves nothing.
        let looked = if put().await? && put().await? {
            Err(Error::Refused(
                "it lets a write replace an object in spite of `If-None-Match`, so two runs could overwrite each other's work. \
                 Use a server that has conditional writes, or a shared folder"
                    .into(),
            ))
        } else {
            match look(probe).await {
                Err(_) if !self.has(probe.name()).await? => Err(crate::generations::overtaken()),
                looked => looked,
            }
        };
        let _ = self.delete(vec![probe.name()]).await;
        looked
    }
}
