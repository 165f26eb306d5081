//! Completing a run from its packing list, when the registry was put back from before the run's end.
//!
//! Its saves went when it completed, so it could only fail. A list is written only after a completion is committed, and the
//! claims on its parts show that it is this run's.

use std::collections::HashMap;
use std::sync::Arc;

use ledgerline_api::RunId;
use ledgerline_api::packing::PackingList;
use ledgerline_blobs::Blob;
use ledgerline_coordinator::Outcome;
use ledgerline_registry::session::{Answer, Ask, Claim, Presence};
use ledgerline_registry::{Contents, Edit, Ending, Registry, Run};
use serde::Deserialize;

use crate::log;
use crate::sessions::Session;
use crate::{Leader, Live};

impl Leader {
    /// Looks for the lists of the runs that seem unfinished, and have parts on this machine.
    pub(crate) fn take_back_results(
        self: &Arc<Self>,
        registry: &Registry,
        session: &Arc<Session>,
        inventory: &HashMap<RunId, Presence>,
    ) {
        let seems_unfinished = |id| registry.runs.get(id).is_some_and(|run| !run.is_complete());
        for (&id, _) in inventory.iter().filter(|(id, it)| !it.claims.is_empty() && seems_unfinished(id)) {
            let (leader, session) = (self.clone(), session.clone());
            self.spawn(async move { leader.complete_from_list(id, &session).await });
        }
    }

    async fn complete_from_list(&self, id: RunId, session: &Session) {
        let Some(Ok(Answer::PackingLists(files))) = session.ask(Ask::PackingLists(id)).await else { return };
        let mut lists = files.iter().flat_map(|file| PackingList::open(file));
        let found = self.with(|live, registry| {
            let run = registry.runs.get(&id).filter(|run| !run.is_complete())?;
            let list = lists.find(|list| live.has_all_of(list, run))?;
            Some(Edit::FoundResults(id, ending_of(&list, run).into(), list.early_parts.into_iter().collect()))
        });
        let Some(edit) = found else { return };
        self.commit(edit).await;
        log(format_args!("run {id} is complete, as {} shows. The registry had lost that", session.profile.name));
        self.with(|live, registry| {
            live.close(registry, id);
            live.files.touch();
        });
        self.endings.send_replace(());
        self.requeue.notify_one();
    }
}

impl Live {
    /// Whether machines hold all parts of the list for this very run.
    fn has_all_of(&self, list: &PackingList, run: &Run) -> bool {
        let is_its = |&part: &Blob| {
            let claim = Claim { run: list.run, receipt: run.spec.receipt(part) };
            self.files.holders(part).next().is_some() && self.spared.claims(part).any(|it| it == claim)
        };
        list.parts.iter().chain(&list.early_parts).all(is_its)
    }
}

/// An ending that gives the list's report.
fn ending_of(PackingList { report, ended, parts, .. }: &PackingList, run: &Run) -> Ending {
    let mut view = ledgerline_host::drive::view_of(report);
    view.earlier_seconds -= ended.duration_since(run.submitted).unwrap_or_default().as_secs_f64();
    let notes = report.extra.get("notes").and_then(|notes| Vec::deserialize(notes).ok()).unwrap_or_default();
    let contents = vec![Contents { notes, error: report.error.clone(), ..Contents::default() }];
    Ending { at: *ended, contents, ..Ending::new(Outcome::Complete, view, parts.clone()) }
}
