//! Saying which of a run's inputs or results no machine can give.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_api::RunView;
use ledgerline_api::package::SEND_AGAIN;
use ledgerline_blobs::Blob;
use ledgerline_coordinator::{Cause, MachineId, Outcome, State};
use ledgerline_registry::{Ending, Registry, Run};

use super::Live;
use super::files::attainable;
use super::tally::Gap;

/// How many names a message gives.
const NAMES_SHOWN: usize = 10;
const UNACCOUNTED: &str = "the registry names no part with the rest. If an old copy of it was put back, submit the run \
                           again. If not, the program writes some of their bytes twice";

/// Some files that no machine that is up holds.
struct Missing<T> {
    files: Vec<T>,
    /// The machines that are down, and held one of them or may have.
    down: BTreeSet<MachineId>,
}

impl Live {
    /// The machines that are down and may hold `blob`, if none that is up does. A machine that is not yet known to be
    /// down counts as up, and damaged copies count until they have failed to mend each other.
    pub fn out_of_reach(&self, blob: Blob) -> Option<Vec<MachineId>> {
        if self.files.holders(blob).any(|id| self.session(id).is_some()) || self.is_to_be_mended(blob, Duration::MAX) {
            return None;
        }
        let possible = self.members.iter().filter(|(id, _)| self.files.may_hold(**id, blob));
        possible.map(|(&id, member)| member.is_lost().then_some(id)).collect()
    }

    /// Whether no machine holds `blob`, not even one that is down.
    pub fn is_gone(&self, blob: Blob) -> bool {
        self.out_of_reach(blob).is_some_and(|down| down.is_empty())
    }

    fn missing<T>(&self, files: impl Iterator<Item = (T, Blob)>) -> Option<Missing<T>> {
        let (files, down): (Vec<_>, Vec<_>) =
            files.filter_map(|(it, blob)| Some((it, self.out_of_reach(blob)?))).unzip();
        (!files.is_empty()).then(|| Missing { files, down: down.into_iter().flatten().collect() })
    }

    /// Adds to a run's view what has become of its files.
    pub fn show_losses(&self, registry: &Registry, run: &Run, shown: &mut RunView) {
        match run.ending().filter(|ending| ending.outcome == Outcome::Complete) {
            Some(ending) => self.show_lost_results(registry, run, ending, shown),
            None => self.show_lost_inputs(registry, run, shown),
        }
    }

    /// How a run ends whose early exports are not whole.
    pub fn failure_for(&self, registry: &Registry, gap: &Gap) -> Outcome {
        let why = match self.missing(gap.unread.iter().map(|&part| ((), part))) {
            Some(missing) if missing.down.is_empty() => {
                missing.advice_to(registry, "resume the run to get all its other results")
            }
            Some(missing) => missing
                .advice_to(registry, "have the admin remove them, and resume the run to get all its other results"),
            None if gap.unread.is_empty() => UNACCOUNTED.into(),
            None => "their machines were out of reach".into(),
        };
        let error = format!("{}: {why}", gap.loss());
        Outcome::Failed { error, cause: Cause::MissingExports, missing_tiles: Vec::new() }
    }

    fn show_lost_results(&self, registry: &Registry, run: &Run, ending: &Ending, shown: &mut RunView) {
        let (wanted, zones) = (attainable(registry, run.copies()), self.zones(registry));
        let parts = run.needs();
        shown.view.short_of_copies =
            parts.iter().filter(|&&part| !self.has_copies(registry, &zones, part, wanted)).count() as u32;
        let Some(missing) = self.missing(parts.into_iter().enumerate()) else { return };
        shown.results_may_return = !run.needs().into_iter().any(|part| self.is_gone(part));
        let contents = || missing.files.iter().filter_map(|&node| ending.contents.get(node));
        let mut names = Vec::from_iter(contents().flat_map(|part| part.names.iter().cloned()));
        names.sort_unstable();
        let tiles = match contents().map(|part| part.tiles).sum() {
            0 => String::new(),
            count => format!(", with the tiles {},", some_of(names.iter().map(|name| format!("{name:?}")), count)),
        };
        let (nodes, early) = missing.files.split_at(missing.files.partition_point(|&at| at < ending.parts.len()));
        let early = (!early.is_empty()).then(|| "some early exports".to_owned());
        let named = some_of(nodes.iter().map(|node| format!("node {node}")), nodes.len());
        let results = (!nodes.is_empty()).then(|| format!("the results of {named}{tiles}"));
        let lost = Vec::from_iter(early.into_iter().chain(results)).join(" and ");
        let error = format!("{lost} are lost: {}", missing.advice(registry));
        (shown.view.state, shown.view.error, shown.results_lost) = (State::Failed, Some(error.clone()), true);
        shown.view.missing_tiles.clone_from(&names);
        shown.outcome = Some(Outcome::Failed { error, cause: Cause::MissingTiles, missing_tiles: names });
    }

    fn show_lost_inputs(&self, registry: &Registry, run: &Run, shown: &mut RunView) {
        if let Some(missing) = self.missing(run.early_parts.difference(&run.unsaved_parts).map(|&part| ((), part))) {
            let fix = match run.store.as_ref().filter(|store| store.closed.is_none() && store.stored.is_some()) {
                Some(_) => "let the run end, when it takes them from its store and names any that are not there",
                None => "submit the run again",
            };
            add_loss(shown, format!("some of its early exports are lost: {}", missing.advice_to(registry, fix)));
        }
        let needs = BTreeSet::from_iter(run.needs());
        let inputs = run.spec.package.all_files().filter(|file| !file.shared && needs.contains(&file.blob));
        let Some(missing) = self.missing(inputs.map(|file| (&file.path, file.blob))) else { return };
        let paths = some_of(missing.files.iter().map(|path| path.display().to_string()), missing.files.len());
        add_loss(shown, format!("its files {paths} are lost: {}", missing.advice_to(registry, SEND_AGAIN)));
    }
}

impl Gap {
    pub fn loss(&self) -> String {
        format!("these early exports are not whole: {}", some_of(self.files.iter().cloned(), self.files.len()))
    }
}

fn add_loss(shown: &mut RunView, lost: String) {
    shown.view.error = Some(shown.view.error.take().map_or(lost.clone(), |error| format!("{error}\n{lost}")));
    shown.inputs_lost = Some(lost);
}

impl<T> Missing<T> {
    fn advice(&self, registry: &Registry) -> String {
        self.advice_to(registry, "submit the run again")
    }

    fn advice_to(&self, registry: &Registry, fix: &str) -> String {
        let names =
            BTreeSet::from_iter(self.down.iter().filter_map(|id| Some(&registry.machines.get(id)?.profile.name)));
        match names.len() {
            0 => format!("no machine has a copy. {}{}", fix[..1].to_uppercase(), &fix[1..]),
            count => {
                let names = some_of(names.into_iter().cloned(), count);
                format!("no machine that is up has a copy. Bring back {names}, or {fix}")
            }
        }
    }
}

/// The first of `count` names.
fn some_of(names: impl Iterator<Item = String>, count: usize) -> String {
    let shown = Vec::from_iter(names.take(NAMES_SHOWN));
    match count.saturating_sub(shown.len()) {
        0 => shown.join(", "),
        more => format!("{} and {more} more", shown.join(", ")),
    }
}
