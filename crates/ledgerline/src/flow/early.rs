//! Exports of a value at one point of the list.
//!
//! Each is a task that reads the tile and writes the bytes to an early part, so no copy of them is ever a tile. Its
//! output is a receipt, which only gives it a home. Whoever redoes the task writes the same piece again.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, ensure};
use foldhash::{HashMap, HashSet};
use ledgerline_core::Position;
use ledgerline_results::PartWriter;

use crate::exports::Taken;
use crate::raw::{Access, Kernel, Mode, Rows, Shape, TileId, View};
use crate::{Arg, Flow, Group, Result};

const NAME: &str = "export now";

/// Where a process puts what its tasks export.
pub(crate) trait EarlyParts: Send + Sync {
    /// The task at this position is about to write.
    fn reach(&self, _position: Position) {}

    /// What to call a file in a part.
    fn label(&self, file: &str, _origin: u64) -> String {
        file.into()
    }

    /// Has `write` add to a part.
    fn write(&self, write: &dyn Fn(&PartWriter) -> Result<()>) -> Result<()>;

    /// The task that closes these files has run.
    fn closed(&self, _files: &[&str]) -> Result<()> {
        Ok(())
    }
}

/// What the program has put in one file.
#[derive(Clone, Default)]
pub(crate) struct EarlyFile {
    /// Each export's offset, and its rows' count, size and stride. The very same one may be given twice.
    places: HashSet<(u64, usize, usize, usize)>,
    /// The program's own bytes, by offset.
    own: Vec<(u64, Vec<u8>)>,
    /// See [`Whole::origin`]. Its first piece sets it.
    origin: Option<u64>,
}

/// A file whose `export_now` has ended.
#[derive(Clone, Copy)]
pub(crate) struct Whole {
    pub bytes: u64,
    /// Tells it from a file of the same name that another list has made, before the run was resumed.
    pub origin: u64,
}

impl Whole {
    /// The origin of a nested flow's files, which the outer list knows only by their names.
    pub const NESTED: u64 = 0;
}

impl EarlyFile {
    pub fn write(&mut self, offset: u64, bytes: Vec<u8>) {
        self.cover(offset, Rows::whole(0, bytes.len()));
        self.own.push((offset, bytes));
    }

    fn cover(&mut self, offset: u64, rows: Rows) {
        self.places.insert((offset, rows.count, rows.bytes, if rows.count > 1 { rows.file_stride } else { 0 }));
    }

    fn whole(&self) -> Whole {
        let bytes = self.places.iter().map(|&(_, count, bytes, _)| count as u64 * bytes as u64).sum();
        Whole { bytes, origin: self.origin.unwrap_or(Whole::NESTED) }
    }
}

#[derive(Default)]
pub(crate) struct Early {
    /// How many calls of `export_now` have begun and not ended.
    depth: usize,
    /// The backend's answer, once it has been asked.
    parts: Option<Option<Arc<dyn EarlyParts>>>,
    /// By group.
    receipts: HashMap<u64, TileId>,
    /// The group of the last tile that was exported.
    last_group: Option<Group>,
    /// The groups that the present call has exported from.
    groups: HashSet<u64>,
    /// By group, the position at which the last call to export from it ended.
    ended_at: HashMap<u64, Position>,
}

impl Early {
    /// Call it when the list ends.
    pub fn check(&self) -> Result<()> {
        ensure!(self.depth == 0, "an `export_now` has begun and not ended");
        Ok(())
    }

    /// The present call ends at `position`. Returns where the last call that shares a group with it ended.
    fn end_call(&mut self, position: Position) -> Option<Position> {
        self.groups.drain().filter_map(|group| self.ended_at.insert(group, position)).max()
    }

    /// In order.
    pub fn receipts(&self) -> Vec<TileId> {
        let mut all = Vec::from_iter(self.receipts.values().copied());
        all.sort_unstable();
        all
    }

    pub fn is_receipt(&self, tile: TileId, group: Group) -> bool {
        self.receipts.get(&group.id()) == Some(&tile)
    }
}

impl Flow {
    /// Has the exports and files that `export` makes take their present values, and leave the nodes as the run goes on.
    ///
    /// They stay in no node's memory and in no save, and `ledgerline fetch` gets them before the run is complete. Each
    /// file is whole when the call ends, so nothing outside it may write to one. The call doesn't wait for its
    /// own exports, but for the last call's from the same groups to start.
    ///
    /// ```
    /// # fn main() -> std::process::ExitCode { let mut flow = ledgerline::Flow::sequential(None);
    /// let level = flow.tile::<f64>("level", 100, 0);
    /// for hour in 1..=24 {
    ///     flow.task("rise", level.update(), |level| level.iter_mut().for_each(|level| *level += 0.1));
    ///     flow.export_now(|flow| flow.export(level, &format!("level-{hour}.bin"), 0));
    /// }
    /// # flow.close(Ok(())).unwrap(); 0.into() }
    /// ```
    pub fn export_now<V>(&mut self, export: impl FnOnce(&mut Self) -> V) -> V {
        self.begin_export_now();
        let outcome = export(self);
        self.attempt(Self::end_export_now);
        outcome
    }

    /// The start of [`Flow::export_now`], for languages without closures.
    pub fn begin_export_now(&mut self) {
        self.early.depth += 1;
        self.exports.now.get_or_insert_default();
    }

    /// Its end.
    pub fn end_export_now(&mut self) -> Result<()> {
        self.early.depth = self.early.depth.checked_sub(1).context("an `export_now` ends that has not begun")?;
        let files = self.exports.now.take_if(|_| self.early.depth == 0).unwrap_or_default();
        if files.is_empty() {
            return Ok(());
        }
        std::mem::take(&mut self.exports.ranges_now).check_disjoint()?;
        self.exports.whole.extend(files.iter().map(|(name, file)| (name.clone(), file.whole())));
        let group = self.early.last_group.unwrap_or(0.into());
        self.export_task(0, None, group, move |parts, _| {
            parts.write(&|part| {
                for (name, file) in &files {
                    let Whole { bytes, origin } = file.whole();
                    let label = &parts.label(name, origin);
                    file.own.iter().try_for_each(|(offset, bytes)| part.piece(label, *offset, bytes))?;
                    part.whole(label, bytes)?;
                }
                Ok(())
            })?;
            parts.closed(&Vec::from_iter(files.keys().map(|name| &**name)))
        })?;
        if self.replay.is_some() {
            self.early.groups.clear();
            return Ok(());
        }
        // In a long list the next comparison may be far off, and the files would be handed out before it.
        self.backend.mark(&self.walk, format!("task {} ({NAME})", self.walk.tasks()));
        // Nothing else waits for an export. One that fell behind would hold back this node's watermark, and so keep
        // every later version that the node reads in its owner's memory.
        if let Some(earlier) = self.early.end_call(self.walk.position()) {
            self.await_start(earlier, &[]);
        }
        Ok(())
    }

    pub(super) fn export_tile_now(&mut self, tile: TileId, taken: Taken, file: &str) -> Result<()> {
        let (name, (rows, offset)) = (self.exports.name(file)?, taken.place());
        self.exports.now.get_or_insert_default().entry(name.clone()).or_default().cover(offset, rows);
        let fingerprint = taken.fingerprint(tile, file);
        self.exports.fill(&name, offset, rows, self.walk.current(tile).version.fold(fingerprint));
        let group = *self.early.last_group.insert(self.group_raw(tile)?);
        self.early.groups.insert(group.id());
        let origin = self.origin_of(&name, fingerprint);
        self.export_task(fingerprint, Some(tile), group, move |parts, value| {
            let name = parts.label(&name, origin);
            // Other workers wait for the part, so it is not held while a file is packed.
            let packed = if let Taken::Packed(pack) = &taken { Some(pack(value)) } else { None };
            parts.write(&|part| match &packed {
                Some(bytes) => Ok(part.piece(&name, 0, bytes)?),
                None => taken.deliver(value, part, &name),
            })
        })
    }

    /// Call it for each piece of a file, with a hash of what the walk does not yet know of that piece.
    pub(crate) fn origin_of(&mut self, file: &str, piece: u64) -> u64 {
        let is_nested = self.replay.is_some() || !self.backend.is_node();
        let origin = if is_nested { Whole::NESTED } else { piece.fold(self.walk.running_hash()) };
        let file = self.exports.now.as_mut().and_then(|files| files.get_mut(file));
        file.map_or(origin, |file| *file.origin.get_or_insert(origin))
    }

    /// Adds a task at the home of `group` that gives `write` the bytes of `input`.
    fn export_task(
        &mut self,
        fingerprint: u64,
        input: Option<TileId>,
        group: Group,
        write: impl Fn(&dyn EarlyParts, &[u8]) -> Result<()> + Send + Sync + 'static,
    ) -> Result<()> {
        let parts = self.early_parts()?;
        let receipt = Access { tile: self.receipt(group)?, mode: Mode::Update };
        let accesses = Vec::from_iter(input.map(|tile| Access { tile, mode: Mode::Read }).into_iter().chain([receipt]));
        let position = self.walk.position() + 1;
        self.task_raw(NAME, NAME.fold(fingerprint), &accesses, || {
            // An audit runs the kernel twice.
            let is_written = AtomicBool::new(false);
            Kernel::new(NAME, move |views: &mut [View]| match &parts {
                Some(parts) if !is_written.swap(true, Ordering::Relaxed) => {
                    parts.reach(position);
                    write(&**parts, views[0].bytes()).map_err(|error| format!("{error:#}"))
                }
                _ => Ok(()),
            })
        })
    }

    pub(crate) fn early_parts(&mut self) -> Result<Option<Arc<dyn EarlyParts>>> {
        let parts = self.early.parts.take().map_or_else(|| self.backend.early_parts(), Ok)?;
        Ok(self.early.parts.insert(parts).clone())
    }

    fn receipt(&mut self, group: Group) -> Result<TileId> {
        if let Some(&receipt) = self.early.receipts.get(&group.id()) {
            return Ok(receipt);
        }
        let shape = Shape { bytes: 1, group, fingerprint: NAME.fold(0) };
        let receipt = self.declare_raw(shape, || (format!("exports of group {}", group.id()), None))?;
        self.early.receipts.insert(group.id(), receipt);
        Ok(receipt)
    }
}
