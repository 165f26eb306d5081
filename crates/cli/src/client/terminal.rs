//! Prints what the client has to tell.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use anyhow::Result;
use ledgerline_api::{Line, RunView};
use ledgerline_client::{Cluster, Listener};
use ledgerline_coordinator::Outcome;
use ledgerline_results::Report;

use crate::connect::Connect;
use crate::progress::{Progress, summary};
use crate::text::{printable, printable_entry, say};

/// On a busy cluster the reason for a wait changes all the time. It is shown at most this often.
const REASON_EVERY: Duration = Duration::from_secs(30);

/// A client that prints. With `json`, it prints each run that ends as an object.
pub(super) fn cluster(connect: &Connect, json: bool) -> Result<Cluster> {
    Cluster::new(connect, Terminal { json, followed: RefCell::default() })
}

struct Terminal {
    json: bool,
    followed: RefCell<Option<Followed>>,
}

/// The run that is being waited for.
#[derive(Default)]
struct Followed {
    progress: Progress,
    /// The last reason that was shown for its being in the queue, and when.
    reason: Option<(String, Instant)>,
}

impl Listener for Terminal {
    fn note(&self, text: &str) {
        match &*self.followed.borrow() {
            Some(followed) => followed.progress.log(text),
            None => Progress::default().log(text),
        }
    }

    fn line(&self, line: &Line) {
        self.note(&printable_entry(&line.marked_text()));
    }

    fn view(&self, run: &RunView) {
        let followed = &mut *self.followed.borrow_mut();
        if run.outcome.is_some() {
            return *followed = None;
        }
        let Followed { progress, reason } = followed.get_or_insert_default();
        let Some(why) = &run.waiting else { return progress.view(&run.view) };
        if reason.as_ref().is_none_or(|(shown, at)| shown != why && at.elapsed() >= REASON_EVERY) {
            progress.log(&format!("queued: {}", printable(why)));
            *reason = Some((why.clone(), Instant::now()));
        }
    }

    fn concluded(&self, run: &RunView, report: &Report) -> Result<()> {
        if self.json {
            say(run.to_json())?;
        }
        if run.outcome == Some(Outcome::Complete) {
            self.note(&summary(report));
        }
        Ok(())
    }
}
