//! The [`Edition`] that this process follows.

use std::sync::LazyLock;

use anyhow::ensure;
use ledgerline_core::Edition;
use ledgerline_core::control::NODE_ENV;
use ledgerline_core::edition::{Changed, EDITION_ENV};

use crate::Result;

/// The edition of this process's run, or of the results that it verifies.
#[inline]
pub fn edition() -> Edition {
    static GIVEN: LazyLock<Edition> = LazyLock::new(|| {
        std::env::var(EDITION_ENV).ok().and_then(|number| number.parse().ok()).map_or(Edition::CURRENT, Edition)
    });
    *GIVEN
}

/// Refuses the use of a `part` whose values differ from those in the run's saves. A sequential run has none.
pub fn allow(part: Changed) -> Result<()> {
    ensure!(
        !edition().differs_in(part) || std::env::var_os(NODE_ENV).is_none(),
        "this run began under another release, whose {part} can give other values, and a result could mix the two. \
         Its saves are kept: run or submit it again, from the start. On a cluster, use this release's command, once the \
         cluster's upgrade is final"
    );
    Ok(())
}
