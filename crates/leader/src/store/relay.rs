//! Reaching a run's store through another machine, if this leader lacks its mount, or that hangs.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use ledgerline_api::RunId;
use ledgerline_registry::session::Answer;
use ledgerline_registry::store::Errand;
use ledgerline_stores::{Error, Outside, Place, Result};
use tokio::time::timeout;

use super::Errands;
use crate::Leader;
use crate::sessions::Session;

/// How many machines are asked whether they have the store, and for how long.
const ASKED: usize = 16;
const PATIENCE: Duration = Duration::from_secs(10);
/// For how long the leader tries its own mount alone.
const HEAD_START: Duration = Duration::from_secs(2);

impl Leader {
    /// Opens a store that a run has been granted, and which so has a claim in it. Without the mount, a folder of that name is
    /// absent or empty. So an empty one counts only if a second machine sees it, as at a submission.
    pub(super) async fn open_store(&self, id: RunId, place: &Place) -> Result<Outside> {
        if place.folder().is_none() {
            return Outside::open(place).await;
        }
        let own = Outside::open(place).shared();
        let own_view = own.clone().then(if_claimed).shared();
        if let Ok(Some(view)) = timeout(HEAD_START, own_view.clone()).await {
            return Ok(view);
        }
        let mut others = Vec::from_iter(self.live.lock().sessions().filter(|it| it.id != self.id).cloned());
        others.sort_by_key(|it| Reverse(it.may_have(id)));
        let views = others.into_iter().take(ASKED).map(|machine| if_claimed(Ok(through(machine, id, place))).boxed());
        let views = FuturesUnordered::from_iter(views.chain([own_view.boxed()]));
        match timeout(PATIENCE, views.filter_map(std::future::ready).next()).await {
            Ok(Some(view)) => Ok(view),
            _ => {
                let own = own.await?;
                match self.confirm_store(&own, place).await {
                    Err(Error::Refused(why)) => Err(Error::Failed(why)),
                    confirmed => confirmed.map(|()| own),
                }
            }
        }
    }
}

async fn if_claimed(view: Result<Outside>) -> Option<Outside> {
    let view = view.ok()?;
    (view.is_claimed().await == Ok(true)).then_some(view)
}

/// A place as `machine` sees it.
pub fn through(machine: Arc<Session>, id: RunId, place: &Place) -> Outside {
    let own_place = place.clone();
    let caller = move |call| {
        let (machine, place) = (machine.clone(), own_place.clone());
        Box::pin(async move {
            match Errands::new(id, &place, 0).ask(&machine, Errand::Call(call)).await? {
                Answer::Relayed(said) => Ok(said),
                _ => Err(Error::Failed(format!("{} has passed on no answer", machine.profile.name))),
            }
        }) as _
    };
    Outside::through(Arc::new(caller), place.clone())
}
