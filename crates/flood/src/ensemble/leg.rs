//! The kernel of a leg. It runs a member's ordinary solve as a nested flow, until that has done so much work in all.
//!
//! What a leg writes depends on that target and on the tiles' sizes, and not on where earlier legs paused. So the flow may
//! stay alive between legs as a mere cache, and a state that has outgrown its tile costs nothing but its safety.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use ledgerline::private::{Nest, Nested};
use ledgerline::{Flow, Result, ScratchTiles, Tile};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Common;
use super::member::{Ended, Member};
use super::sheet::Corner;
use crate::solve::{Figures, Unstable};
use crate::watch::Progress;

/// What all nodes hear of a member after each leg.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Status {
    pub progress: Progress,
    /// The bytes that its state takes. If its tile is smaller, that still has an earlier state.
    pub bytes: u64,
    /// The work of the state in its tile, or 0 if there is none.
    pub kept_work: u64,
    /// Unless this is 0, it has ended. Its tile then has a [`Summary`] of this length, followed by its sheets' pieces.
    pub summary_bytes: u64,
}

/// What all nodes hear of it in the end.
#[derive(Serialize, Deserialize)]
pub struct Summary {
    /// Its figures and its sheets' pieces, or else why it is unstable.
    pub outcome: Result<(Figures, [Vec<Corner>; 3]), String>,
    pub files: Vec<(String, u64)>,
}

/// A member as this process's last leg left it.
pub type Cache = Arc<Mutex<Option<Live>>>;

pub struct Live {
    progress: Progress,
    sights: Vec<u64>,
    stage: Stage,
}

enum Stage {
    Running(Box<Running>),
    /// The length of its summary, and all that its tile is to have.
    Ended(usize, Vec<u8>),
}

struct Running {
    nested: Nested,
    /// Once it has started.
    member: Option<(Member, Tile<u64>)>,
    tiles: ScratchTiles,
}

pub struct Leg {
    pub common: Arc<Common>,
    pub place: usize,
    pub target: u64,
    pub nest: Nest,
    pub cache: Cache,
}

impl Leg {
    pub fn run(&self, status: &mut Status, sights: &mut [u64], state: &mut [u8]) -> Result<()> {
        // The kernels inside are audited.
        ledgerline::raw::waive_audit();
        if status.summary_bytes > 0 {
            return Ok(());
        }
        let cached = self.cache.lock().take().filter(|live| live.progress.work >= status.kept_work);
        let live = match cached {
            Some(Live { progress, stage: Stage::Running(running), .. }) => {
                self.advance(running, progress, sights.len())?
            }
            Some(ended) => ended,
            None => {
                let nested = Nested::open(&self.nest, if status.kept_work > 0 { state } else { &[] })?;
                let running = Running { nested, member: None, tiles: ScratchTiles::default() };
                self.advance(running.into(), Progress::zeroed(), sights.len())?
            }
        };
        status.progress = live.progress;
        sights.copy_from_slice(&live.sights);
        match &live.stage {
            Stage::Running(_) if live.progress.work == status.kept_work => {}
            Stage::Running(running) => {
                status.bytes = running.nested.save(state) as u64;
                if status.bytes <= state.len() as u64 {
                    status.kept_work = live.progress.work;
                }
            }
            Stage::Ended(summary_bytes, all) => {
                status.bytes = all.len() as u64;
                if let Some(room) = state.get_mut(..all.len()) {
                    room.copy_from_slice(all);
                    status.summary_bytes = *summary_bytes as u64;
                }
            }
        }
        *self.cache.lock() = Some(live).filter(|_| status.summary_bytes == 0 && self.common.all.leg_ns.is_none());
        Ok(())
    }

    /// Takes a member to the target or to its end. Its list of sights has this length.
    fn advance(&self, mut running: Box<Running>, mut progress: Progress, sights: usize) -> Result<Live> {
        let (Running { nested, member, tiles }, Common { all, sites, cuts, .. }) = (&mut *running, &*self.common);
        let mut list = None;
        let outcome = nested.run(&self.nest, |flow: &mut Flow| {
            let (mut own, tile) = match member.take() {
                Some(started) => started,
                None => {
                    let (model, tile) = (self.common.member(self.place)?, flow.tile("sights", sights, 0));
                    let find = |_: &mut Flow, model: &_| sites.edges(all.members[self.place].site, model);
                    (Member::start(flow, tiles, model, tile, find)?, tile)
                }
            };
            (list, progress) = (Some(tile), own.progress());
            while progress.work < self.target {
                if !own.advance(flow, tiles)? {
                    return own.finish(flow, tiles, cuts).map(Some);
                }
                progress = own.progress();
            }
            *member = Some((own, tile));
            Ok(None)
        });
        let sights = list.map_or_else(|| Ok(vec![0; sights]), |list| nested.peek(list));
        let stage = match outcome {
            Ok(None) => Stage::Running(running),
            Ok(Some(ended)) => pack(nested, Ok(ended))?,
            Err(error) => pack(nested, Err(error.downcast::<Unstable>()?))?,
        };
        Ok(Live { progress, sights: sights?, stage })
    }
}

fn pack(nested: &Nested, outcome: Result<Ended, Unstable>) -> Result<Stage> {
    let pieces = outcome.iter().flat_map(|ended| &ended.sheets).flat_map(|sheet| sheet.pieces().map(|(_, tile)| tile));
    let pieces = Vec::from_iter(pieces);
    let corners =
        |Ended { figures, sheets }| (figures, sheets.map(|it| it.pieces().map(|(corner, _)| corner).collect()));
    let mut all =
        postcard::to_stdvec(&Summary { outcome: outcome.map(corners).map_err(|why| why.0), files: nested.files() })?;
    let summary_bytes = all.len();
    for piece in pieces {
        all.extend_from_slice(bytemuck::cast_slice(&nested.peek(piece)?));
    }
    Ok(Stage::Ended(summary_bytes, all))
}
