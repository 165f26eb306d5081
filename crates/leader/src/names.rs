//! Finding tiles' names for a client.

use std::time::Duration;

use ledgerline_api::{NAMES_AT_ONCE, Reply, RunId};
use ledgerline_core::{NodeId, TileId};
use tokio::sync::oneshot;

use super::Leader;
use super::runner::Input;

/// How long the owners have to answer. Later answers serve the next request.
const OWNERS_ANSWER: Duration = Duration::from_millis(200);

impl Leader {
    pub(super) async fn tile_names(&self, id: RunId, tiles: &[(NodeId, TileId)]) -> Result<Reply, String> {
        if tiles.len() > NAMES_AT_ONCE {
            return Err(format!("ask for at most {NAMES_AT_ONCE} names at once"));
        }
        let ask = async || {
            let (answer, names) = oneshot::channel();
            self.live.lock().under_way(id)?.tell(Input::Names(tiles.to_vec(), answer));
            names.await.ok()
        };
        let mut names = ask().await;
        if names.as_ref().is_some_and(|names| names.len() < tiles.len()) {
            tokio::time::sleep(OWNERS_ANSWER).await;
            names = ask().await;
        }
        Ok(Reply::Names(names.unwrap_or_default()))
    }
}
