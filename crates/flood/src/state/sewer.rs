//! The water in the sewer at one moment.

use std::collections::BTreeMap;

use bytemuck::Pod;
use ledgerline::Result;
use ledgerline_flood_io::KeptState;
use ledgerline_sewer::{Flow, Network, Store, Water};
use serde::{Deserialize, Serialize};

use crate::sewer::Sewerage;

/// A moment's file of it, if this run or an earlier one had a sewer.
pub const FILE: &str = "sewer.bin";
const VERSION: u32 = 1;

/// Nodes and links are known by their names in upper case, so a continued run may have others.
#[derive(Default, Serialize, Deserialize)]
pub struct KeptSewer {
    /// As in [`Sewerage`].
    initial_m3: f64,
    /// Likewise.
    removed_m3: f64,
    nodes: BTreeMap<String, [u64; size_of::<Store>() / size_of::<u64>()]>,
    links: BTreeMap<String, [u32; size_of::<Flow>() / size_of::<u32>()]>,
}

fn by_name<'a, T: Pod, W: Pod>(names: impl Iterator<Item = &'a String>, states: &[T]) -> BTreeMap<String, W> {
    names.zip(states).map(|(name, &state)| (name.to_ascii_uppercase(), bytemuck::cast(state))).collect()
}

impl KeptSewer {
    /// The bytes of the file, if there is to be one.
    pub fn bytes(
        &Sewerage { ref laid, initial_m3, removed_m3, .. }: &Sewerage,
        water: &Water,
    ) -> Result<Option<Vec<u8>>> {
        let mut kept = Self { initial_m3, removed_m3, ..Self::default() };
        match laid.as_ref().map(|laid| &laid.sewer.network) {
            Some(network) => {
                kept.nodes = by_name(network.nodes.iter().map(|node| &node.name), &water.nodes);
                kept.links = by_name(network.links.iter().map(|link| &link.name), &water.links);
            }
            None if initial_m3 == 0.0 && removed_m3 == 0.0 => return Ok(None),
            None => {}
        }
        Ok(Some(postcard::to_stdvec(&(VERSION, kept))?))
    }

    /// That in one of a state's files.
    pub fn open(state: &KeptState, file: &str) -> Result<Self> {
        let is_sound = |(version, kept): &(u32, Self)| {
            *version == VERSION
                && (kept.initial_m3 + kept.removed_m3).is_finite()
                && kept.nodes.values().all(|&words| bytemuck::cast::<_, Store>(words).is_sound())
                && kept.links.values().all(|&words| bytemuck::cast::<_, Flow>(words).is_sound())
        };
        let read =
            || postcard::from_bytes(&state.bytes(file)?).ok().filter(is_sound).ok_or_else(|| state.damaged(file));
        Ok(state.has(file).then(read).transpose()?.unwrap_or_default().1)
    }

    /// Gives a network's nodes and links what they had, in place of their first water. Returns the water that sewers have then
    /// begun with, which includes that of new nodes, and the water of all the nodes that are gone.
    pub fn recall(&self, sewer: Option<(&Network, &mut Water)>) -> [f64; 2] {
        let (mut gone, mut initial_m3) = (self.nodes.clone(), self.initial_m3);
        if let Some((network, water)) = sewer {
            for (node, store) in network.nodes.iter().zip(&mut water.nodes) {
                match gone.remove(&node.name.to_ascii_uppercase()) {
                    Some(words) => *store = bytemuck::cast(words),
                    None => initial_m3 += store.m3,
                }
            }
            for (link, flow) in network.links.iter().zip(&mut water.links) {
                *flow = self.links.get(&link.name.to_ascii_uppercase()).map_or(*flow, |&words| bytemuck::cast(words));
            }
        }
        [initial_m3, gone.into_values().fold(self.removed_m3, |m3, words| m3 + bytemuck::cast::<_, Store>(words).m3)]
    }
}
