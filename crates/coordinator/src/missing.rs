//! Which tiles go with the parts of the save that are out of reach, and what the user is told.

use std::collections::BTreeSet;

use ledgerline_core::{NodeId, TileId};

use crate::nodes::Phase;
use crate::run::Run;
use crate::text::some_of;

/// What a node has said of a part that it can't restore. See [`Report::Missing`](ledgerline_core::control::Report::Missing).
#[derive(Default)]
pub(crate) struct Answer {
    pub tiles: Vec<String>,
    pub only: Option<Vec<TileId>>,
    pub is_partial: bool,
}

/// Some nodes' parts of the record's save.
#[derive(Default)]
pub(crate) struct Missing {
    nodes: Vec<NodeId>,
    pub tiles: Vec<String>,
    /// Whether they may have more tiles.
    is_partial: bool,
    /// The same, since the roster is not yet whole and no walk has made up for that.
    lacks_newest: bool,
}

impl Missing {
    pub fn parts<'a>(run: &Run, parts: impl IntoIterator<Item = (NodeId, Option<&'a Answer>)>) -> Self {
        let mut this = Self::default();
        parts.into_iter().for_each(|(node, answer)| this.add(run, node, answer));
        Self { tiles: each_once(this.tiles), ..this }
    }

    fn add(&mut self, run: &Run, node: NodeId, answer: Option<&Answer>) {
        let roster = run.tiles();
        self.nodes.push(node);
        if let Some(Answer { tiles, only: Some(only), .. }) = answer {
            let name = |(&tile, said): (&TileId, &String)| roster.name(tile).unwrap_or_else(|| said.clone());
            return self.tiles.extend(only.iter().zip(tiles).map(name));
        }
        self.tiles.extend(roster.of(node));
        // A save that was only found on the disks has no roster, so the node's walk must add to an earlier one.
        let is_whole = run.record.roster.save == run.record.save && run.record.roster.unlisted.is_empty();
        let is_known = is_whole && roster.names_all_of(node);
        self.lacks_newest |= !is_known && answer.is_none();
        if let Some(answer) = answer.filter(|_| !is_known) {
            // A walk names all that the node has ever had. The save's own roster lacks only names, and knows where the others are.
            let placed = if run.record.roster.save == run.record.save && roster.has_any_of(node) {
                roster.names()
            } else {
                BTreeSet::new()
            };
            self.tiles.extend(answer.tiles.iter().filter(|name| !placed.contains(name.as_str())).cloned());
            self.tiles.extend_from_slice(&run.assignment(node).late_tiles);
            self.is_partial |= answer.is_partial;
        }
    }

    /// What is missing, and what to do about it.
    pub fn describe(&self, run: &Run) -> String {
        let tiles = some_of(&self.tiles);
        let disks = some_of(self.nodes.iter().map(|&node| match &run.assignment(node).holders[..] {
            [] => format!("node {node} (no backup)"),
            holders => format!("node {node} (backed up by node {})", some_of(holders)),
        }));
        // A node's walk may have been cut short before it met its tiles.
        let missing = if !tiles.is_empty() && self.is_partial {
            format!("tiles {tiles} are missing, and any that come after a flow.read whose saved value is lost too")
        } else if !tiles.is_empty() && self.lacks_newest {
            format!("tiles {tiles} are missing, and perhaps newer ones whose names are not yet on record")
        } else if !tiles.is_empty() {
            format!("tiles {tiles} are missing")
        } else {
            "tiles are missing, whose names can't be learnt without the saved values of flow.read".into()
        };
        let holders = self.nodes.iter().flat_map(|&node| run.assignment(node).holders.iter().copied().chain([node]));
        let mut away = BTreeSet::from_iter(holders.flat_map(|disk| run.hosts.folders_of(disk)));
        away.extend(self.nodes.iter().flat_map(|&node| &run.assignment(node).saved_on));
        let absent = BTreeSet::from_iter(run.hosts.absent());
        // With a lost or old record, nobody knows which folders an absent machine has.
        let away = Some(&away & &absent).filter(|away| !away.is_empty()).unwrap_or(absent);
        let places = match some_of(away.into_iter().map(|machine| run.hosts.name_of(machine))) {
            names if names.is_empty() => "one of those nodes' machines or folders".into(),
            names => format!("{names}, or one of those nodes' folders,"),
        };
        format!(
            "{missing}: no disk within reach holds the saved copy of {disks}. Bring back {places} while the run \
             waits, or else run it again from the start"
        )
    }
}

pub(crate) fn each_once(mut tiles: Vec<String>) -> Vec<String> {
    let mut seen = BTreeSet::new();
    tiles.retain(|tile| seen.insert(tile.clone()));
    tiles
}

/// The nodes that have yet to restore a part which the record knows only on machines that are away.
pub(crate) fn stranded(run: &Run) -> BTreeSet<NodeId> {
    if run.nodes.all_running() || run.record.is_in_doubt() || !run.hosts.unheard().is_empty() {
        return BTreeSet::new();
    }
    let is_stranded = |&node: &NodeId| {
        let part = run.assignment(node);
        (run.nodes[node].phase != Phase::Running && part.tasks > 0 && !part.saved_on.is_empty())
            && !part.saved_on.iter().any(|&machine| run.hosts.is_connected(machine))
            && run.tiles().of(node).next().is_some()
    };
    run.nodes.ids().filter(is_stranded).collect()
}

/// Fails the run for a node that can't run. The machines that took its program with them may have taken tiles too.
pub(crate) fn fail_for_node(run: &mut Run, error: String) {
    let missing = Missing::parts(run, stranded(run).into_iter().map(|node| (node, None)));
    if missing.tiles.is_empty() {
        return run.blame_program(error);
    }
    run.fail_for_tiles(format!("{}. Also, {error}", missing.describe(run)), missing.tiles);
}

#[cfg(test)]
mod tests {
    use ledgerline_core::SaveId;

    use super::*;
    use crate::{Config, Record, Time, startup};

    #[test]
    fn a_record_of_0_6_0_names_tiles_by_its_own_reads_and_names() {
        let mut record = Record { save: Some(SaveId { epoch: 1, number: 1 }), first_reads: vec![7], ..Record::new(1) };
        record.nodes[0].late_tiles = vec!["late".into()];
        let run = Run::new(Config::new(1, 0, 1), record, Time::ZERO);
        assert_eq!(startup::start_of(&run, 0).first_reads, [7]);
        let answer = Answer { tiles: vec!["early".into()], only: None, is_partial: true };
        assert_eq!(Missing::parts(&run, [(0, Some(&answer))]).tiles, ["early", "late"]);
    }
}
