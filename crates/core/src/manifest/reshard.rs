//! Working out one node's part of a save in another layout.
//!
//! Which tasks a save includes, and which versions it holds, doesn't depend on who ran them. A committed save includes
//! every earlier writer of a saved task's outputs, so a task is saved just if its output's newest saved version is
//! that task's or a later one. Each node of the new layout walks the list without running anything, and takes the
//! saved tasks that are now its own, with their versions.

use std::sync::Arc;

use foldhash::HashMap;

use super::{Cut, Entry, Manifest};
use crate::control::RunLayout;
use crate::engine::place_in_log;
use crate::walk::{Batch, Op, Reached, Walk};
use crate::{Name, NodeId, Position, Rule, Rules, TileId};

/// A node's part of a save in the new layout.
#[derive(Clone, Debug, Default)]
pub struct NewPart {
    /// Its tasks.
    pub cut: Cut,
    /// Its entries, each with the node whose part of the old save has it.
    pub entries: Vec<(NodeId, Entry)>,
}

/// Why a save can't be resharded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReshardError {
    /// It has nothing to check a walk in another layout against.
    #[error("release 0.1 made the save, which must first be resumed on its own node count, until it has saved again")]
    Unchecked,
    /// The walk is not the one that was saved.
    #[error(
        "the program makes another list than the one that was saved. Its tiles and tasks must not depend on the number of nodes"
    )]
    OtherList,
}

/// Turns what a walk in the new layout finds into a [`NewPart`].
pub struct Reshard {
    /// Each tile's newest saved version, and the newest of all.
    newest: HashMap<TileId, u64>,
    last_task: u64,
    saved: HashMap<Name, (NodeId, Entry)>,
    /// The part with the longest log of reads, and how much of that log the walk has passed.
    longest_log: Arc<Manifest>,
    read_bytes: usize,
    /// Where each part was cut, ascending, and the list's hash there. A save can commit before the nodes have compared
    /// their walks that far, so any one of them may have made other calls.
    checks: Vec<(Position, u64)>,
    layout: RunLayout,
    part: NewPart,
    /// Whether the walk has passed all that is saved. It may still have to go on to the last check.
    is_cut: bool,
}

impl Reshard {
    /// Begins from the parts of a committed save that have tasks, of which there must be one.
    pub fn new(parts: &[Arc<Manifest>], layout: RunLayout, rules: Rules) -> Result<Self, ReshardError> {
        let (mut newest, mut saved) = (HashMap::<TileId, u64>::default(), HashMap::default());
        for (node, entry) in parts.iter().flat_map(|part| part.versions().map(|entry| (part.node, *entry))) {
            let version = newest.entry(entry.name.tile).or_default();
            *version = entry.name.version.max(*version);
            saved.insert(entry.name, (node, entry));
        }
        let last_of = |part: &Manifest| part.versions().map(|entry| entry.name.version).max().unwrap_or(0);
        let checks = parts.iter().map(|part| Some((part.cut.walked, part.cut.list_hash?)));
        let mut checks = checks.collect::<Option<Vec<_>>>().ok_or(ReshardError::Unchecked)?;
        checks.sort_unstable();
        checks.dedup();
        if checks.array_windows().any(|[a, b]| a.0 == b.0) {
            return Err(ReshardError::OtherList);
        }
        let longest_log = parts.iter().max_by_key(|part| part.log_bytes());
        let mut part = NewPart::default();
        for (what, variable) in parts.iter().flat_map(|part| part.cut.variables.iter()) {
            Arc::make_mut(&mut part.cut.variables).entry(what.clone()).or_default().merge(variable);
        }
        Ok(Self {
            newest,
            last_task: parts.iter().map(|part| last_of(part)).max().expect("a save has tasks"),
            saved,
            longest_log: longest_log.filter(|_| rules.on(Rule::LongestLog)).unwrap_or(&parts[0]).clone(),
            read_bytes: 0,
            checks,
            layout,
            part,
            is_cut: false,
        })
    }

    /// The part whose log of reads the walk must follow.
    pub fn log(&self) -> Arc<Manifest> {
        self.longest_log.clone()
    }

    /// The walk whose findings it takes.
    pub fn walk(&self, me: NodeId) -> Walk {
        Walk::new(me, self.layout.nodes(), None).in_layout(&self.layout).expecting(&self.checks)
    }

    /// Takes in, and empties, what the walk has found. Returns the part once the walk has gone far enough.
    pub fn take_in<K>(&mut self, batch: &mut Batch<K>) -> Result<Option<NewPart>, ReshardError> {
        for op in &batch.ops {
            match op {
                Op::Task { position, number, uses, .. } if !self.is_cut => {
                    let outputs = batch.uses[uses.clone()].iter().filter(|used| used.mode.is_output());
                    self.task(*position, outputs.map(|used| Name { tile: used.name.tile, version: *number }));
                }
                Op::Read { position, input, .. } => {
                    self.read_bytes = place_in_log(self.read_bytes, input.bytes as usize).end;
                    if self.is_past_log() && !self.is_cut {
                        self.part.cut.pending.push(*position);
                    }
                }
                _ => {}
            }
        }
        batch.clear();
        let Reached { position, list_hash, lacking, tasks, ended, .. } = batch.reached;
        let &(furthest, saved_hash) = self.checks.last().expect("a save has parts");
        let is_as_saved = list_hash.is_some_and(|hash| lacking.contains(&(hash ^ saved_hash)));
        if !self.is_cut && tasks >= self.last_task && self.read_bytes >= self.longest_log.log_bytes() {
            self.cut_at(batch.reached);
        }
        // A walk that differs at a check fails there, unless it waits at that very position for a read.
        let is_checked = ended || position > furthest || (position == furthest && is_as_saved);
        match (self.is_cut && is_checked, ended || self.is_past_log()) {
            (true, _) => Ok(Some(std::mem::take(&mut self.part))),
            (false, true) => Err(ReshardError::OtherList),
            (false, false) => Ok(None),
        }
    }

    fn task(&mut self, position: Position, outputs: impl Iterator<Item = Name> + Clone) {
        let is_saved = |name: Name| self.newest.get(&name.tile).is_some_and(|&newest| newest >= name.version);
        if outputs.clone().all(is_saved) {
            self.part.cut.tasks += 1;
            self.part.entries.extend(outputs.filter_map(|name| self.saved.get(&name)));
        } else {
            self.part.cut.pending.push(position);
        }
    }

    /// Whether the walk waits for a value that no part has.
    fn is_past_log(&self) -> bool {
        self.read_bytes > self.longest_log.log_bytes()
    }

    fn cut_at(&mut self, reached: Reached) {
        let (cut, log) = (&mut self.part.cut, &self.longest_log);
        (cut.walked, cut.walk_hash, cut.list_hash) = (reached.position, reached.hash, reached.list_hash);
        (cut.layout, cut.log_tail) = (Some(self.layout.clone()), log.cut.log_tail.clone());
        self.part.entries.extend(log.log_segments().map(|entry| (log.node, *entry)));
        self.is_cut = true;
    }
}
