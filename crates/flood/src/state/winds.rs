//! The frames of gridded air that a flood has had, and whether a scenario that continues it agrees with them.

use ledgerline::{Arg, Flow, Result};
use ledgerline_flood_io::{Air, Job, KeptState};
use serde::{Deserialize, Serialize};

use super::digests::{self, FAULTY};
use crate::Model;

/// A state's file of them, after its version. It has none without gridded air, or before scheme 11.
const FILE: &str = "winds.bin";
const VERSION: u32 = 1;

/// For each variable, the time and a hash of each frame.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Winds([Vec<(f64, u64)>; 3]);

impl Winds {
    /// Waits for a model's own.
    pub fn of(flow: &mut Flow, model: &Model) -> Result<Self> {
        let Some(Air::Gridded(variables)) = model.scenario.wind.as_ref().map(|wind| &wind.air) else {
            return Ok(Self::default());
        };
        let (mut own, mut jobs) = (Self::default(), Vec::new());
        for (frames, own) in variables.iter().zip(&mut own.0) {
            for (time_s, read) in frames.iter().flat_map(|frames| frames.history()) {
                own.push((time_s, 0));
                jobs.push(Job::new(1, move || Ok(vec![read().map_or(FAULTY, |values| values.as_slice().fold(0))])));
            }
        }
        let hashes = digests::gather(flow, model, "wind digest", jobs)?;
        own.0.iter_mut().flatten().zip(hashes).for_each(|(frame, hash)| frame.1 = hash);
        Ok(own)
    }

    /// Puts a state's earlier frames before these. Returns whether the two differ in the time that both have.
    pub fn follow(&mut self, state: &KeptState) -> Result<bool> {
        if !state.has(FILE) {
            return Ok(false);
        }
        let kept = postcard::from_bytes::<(u32, Self)>(&state.bytes(FILE)?).ok().filter(|kept| kept.0 == VERSION);
        let mut differs = false;
        for (kept, own) in kept.ok_or_else(|| state.damaged(FILE))?.1.0.iter().zip(&mut self.0) {
            let (Some(&(first_s, _)), Some(&(last_s, _))) = (own.first(), kept.last()) else {
                differs |= own.len() != kept.len();
                continue;
            };
            let (earlier, shared) = kept.split_at(kept.partition_point(|frame| frame.0 < first_s));
            differs |= own.iter().filter(|frame| (kept[0].0..=last_s).contains(&frame.0)).ne(shared);
            *own = [earlier, own].concat();
        }
        Ok(differs)
    }

    /// Writes them into the state if there are any, and returns the file's name there.
    pub fn keep(&self, flow: &mut Flow, model: &Model) -> Result<Option<String>> {
        if self.0.iter().all(Vec::is_empty) {
            return Ok(None);
        }
        flow.write_file(&model.own(&KeptState::result_name(FILE)), postcard::to_stdvec(&(VERSION, self))?);
        Ok(Some(FILE.to_owned()))
    }
}
