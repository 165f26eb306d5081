//! Reading a run's files through again, where their times can't vouch for them.

use std::sync::Arc;
use std::time::Instant;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use ledgerline_files::Pin;
use tokio::sync::Mutex;

use crate::Unready;
use crate::disk::blocking;

/// Reads a run's files through, and says what follows if they are not as they should be.
pub type Reread = Arc<dyn Fn() -> BoxFuture<'static, Result<(), Unready>> + Send + Sync>;

/// Checks the `pins` fully, but for programs and copies, and then calls `also`, which may block.
pub fn reread(pins: &[Pin], also: impl Fn() -> Result<(), Unready> + Send + Sync + 'static) -> Reread {
    let pins = Vec::from_iter(pins.iter().filter(|pin| !pin.is_program() && !pin.is_copy()).cloned());
    let pass = move || pins.iter().try_for_each(Pin::check_fully).map_err(Unready::Run).and_then(|()| also());
    let (pass, passed) = (Arc::new(pass), Arc::new(Mutex::new(None)));
    Arc::new(move || {
        let (asked, pass, passed) = (Instant::now(), pass.clone(), passed.clone());
        let check = async move {
            // One pass serves all the nodes that asked before it began.
            let mut passed = passed.lock().await;
            if passed.is_none_or(|began| began <= asked) {
                let began = Instant::now();
                blocking(move || pass()).await?;
                *passed = Some(began);
            }
            Ok(())
        };
        check.boxed()
    })
}
