//! A cluster's *anchor*: a place outside it that knows how far its registry has got.
//!
//! All that it knows is in the names of empty objects. So one listing reads it, and writers need no lock.

use crate::calls::Kind;
use crate::{Error, Outside, Place, Result};

/// The object that shows a place to be an anchor, and no folder that lacks its mount. It names the format.
const MARK: &str = "anchor-1";

/// How far a registry had got at one time. Only its leader knows what the numbers mean.
pub type Point = [u64; 7];

/// An open anchor.
pub struct Anchor(Outside);

impl Anchor {
    /// Makes an anchor, or leaves the one that is there as it is.
    pub async fn create(place: &Place) -> Result<()> {
        Self(Outside::create(place).await?).put(MARK.into()).await
    }

    /// Whether this view of a place shows an anchor that can be written.
    pub async fn works_in(outside: Outside) -> bool {
        let is_marked = outside.ask(Kind::Has(MARK.into())).await.is_ok_and(|said| said.is_so);
        is_marked && Self(outside).put(MARK.into()).await.is_ok()
    }

    /// Opens an anchor, and reads its points.
    pub async fn read(place: &Place) -> Result<(Self, Vec<Point>)> {
        let read = async {
            let outside = Outside::open(place).await?;
            let found = outside.ask(Kind::List).await?.listed;
            let names = || found.iter().map(|(name, _)| name.as_str());
            if names().all(|name| name != MARK) {
                return Err(Error::Refused("it has no anchor's mark".into()));
            }
            Ok((Self(outside), names().filter_map(point_of).collect()))
        };
        read.await.map_err(|error| {
            let fix = "Mount it on every voter. If it is new, make it with `ledgerline cluster anchor`";
            Error::Failed(format!("the anchor {place} can't be read: {error}. {fix}"))
        })
    }

    /// Adds a point for good, and then deletes some that it outdates.
    pub async fn add(&self, point: Point, outdated: &[Point]) -> Result<()> {
        let failed = |error| Error::Failed(format!("the anchor {} can't be written: {error}", self.0.place));
        self.put(name_of(point)).await.map_err(failed)?;
        // What stays is tried again with the next point.
        _ = self.0.ask(Kind::Delete(outdated.iter().copied().map(name_of).collect())).await;
        Ok(())
    }

    async fn put(&self, name: String) -> Result<()> {
        self.0.ask(Kind::Put { name, bytes: Vec::new(), replaces: true }).await.map(drop)
    }
}

fn name_of(point: Point) -> String {
    format!("{MARK}.{}", point.map(|number| format!("{number:x}")).join("."))
}

fn point_of(name: &str) -> Option<Point> {
    let numbers = name.strip_prefix(MARK)?.strip_prefix('.')?.split('.');
    numbers.map(|number| u64::from_str_radix(number, 16).ok()).collect::<Option<Vec<_>>>()?.try_into().ok()
}
