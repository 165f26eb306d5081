//! The water in the sewer at one moment.

use std::collections::{BTreeMap, HashMap};

use ledgerline::Result;
use ledgerline_flood_io::{KeptState, Readings};
use ledgerline_sewer::{Flow, Former, Link, Network, Sewer, Store, Water};
use serde::{Deserialize, Serialize};

use crate::sewer::{LEVELS, Sewerage};

/// A moment's file of it, if this run or an earlier one had a sewer.
pub const FILE: &str = "sewer.bin";
const VERSION: u32 = 2;

type FlowWords = [u32; size_of::<Flow>() / size_of::<u32>()];

/// Nodes and links are known by their names in upper case, so a continued run may have others.
#[derive(Default, Serialize, Deserialize)]
pub struct KeptSewer<Node = KeptNode, Link = KeptLink> {
    /// As in [`Sewerage`].
    initial_m3: f64,
    /// Likewise.
    removed_m3: f64,
    nodes: BTreeMap<String, Node>,
    links: BTreeMap<String, Link>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct KeptNode {
    store: [u64; size_of::<Store>() / size_of::<u64>()],
    level_m: f64,
    /// Version 1 lacks it.
    invert_m: Option<f64>,
}

#[derive(Serialize, Deserialize)]
pub struct KeptLink {
    flow: FlowWords,
    /// The names of its nodes, which version 1 lacks.
    ends: Option<[String; 2]>,
}

/// It has volumes in tables that are gone, and no levels.
type Version1 = KeptSewer<[u64; 9], FlowWords>;

impl Version1 {
    /// Takes its levels from the run's readings at its time.
    fn renewed(self, tables: &[(String, Readings)], time_s: f64) -> Option<KeptSewer> {
        let levels_m = tables.iter().filter(|(file, _)| file == LEVELS).flat_map(|(_, table)| {
            let row = table.times_s.iter().position(|&it| it == time_s);
            let columns = table.names.iter().zip(table.values.chunks(table.times_s.len()));
            columns.filter_map(move |(name, column)| Some((key(name), f64::from(column[row?]))))
        });
        let levels_m = HashMap::<_, _>::from_iter(levels_m);
        let node = |(name, old): (String, [u64; 9])| {
            let old: [u32; 18] = bytemuck::cast(old);
            // Two words are new, and the one after the peak was a volume. Each node sees its street anew.
            let words = [&old[..10], &[0, 0, 0, 0, old[10], 0], &old[12..]].concat();
            let store = bytemuck::pod_read_unaligned(bytemuck::cast_slice(&words));
            levels_m.get(&name).map(|&level_m| (name, KeptNode { store, level_m, invert_m: None }))
        };
        Some(KeptSewer {
            initial_m3: self.initial_m3,
            removed_m3: self.removed_m3,
            nodes: self.nodes.into_iter().map(node).collect::<Option<_>>()?,
            links: self.links.into_iter().map(|(name, flow)| (name, KeptLink { flow, ends: None })).collect(),
        })
    }
}

/// Whether a moment has the levels of any sewer. Version 1 has them only at its end, among its readings.
pub fn has_levels(state: &KeptState, moment: &str) -> bool {
    let file = format!("{moment}/{FILE}");
    !state.has(&file) || state.bytes(&file).is_ok_and(|bytes| bytes.first() != Some(&1))
}

fn key(name: &str) -> String {
    name.to_ascii_uppercase()
}

/// Takes out what was kept under a name. 0.7.0 had one mark for all the letters of a code page.
fn take<T>(all: &mut BTreeMap<String, T>, name: &str) -> Option<T> {
    all.remove(&key(name)).or_else(|| all.remove(&key(name).replace(|letter: char| !letter.is_ascii(), "\u{fffd}")))
}

fn ends(network: &Network, link: &Link) -> [String; 2] {
    link.ends.map(|node| key(&network.nodes[node].name))
}

impl KeptLink {
    /// Its flow in a link that has these ends, unless it shares none with it.
    fn flow(&self, [from, to]: &[String; 2]) -> Option<Flow> {
        let flow: Flow = bytemuck::cast(self.flow);
        match &self.ends {
            Some([first, second]) if first != from && second != to => {
                (first == to || second == from).then(|| flow.reversed())
            }
            _ => Some(flow),
        }
    }
}

impl KeptSewer {
    /// The bytes of the file for a time, if there is to be one.
    pub fn bytes(
        &Sewerage { ref laid, initial_m3, removed_m3, .. }: &Sewerage,
        water: &Water,
        time_s: f64,
    ) -> Result<Option<Vec<u8>>> {
        let mut kept = Self { initial_m3, removed_m3, nodes: BTreeMap::new(), links: BTreeMap::new() };
        match laid.as_ref().map(|laid| &laid.sewer) {
            Some(sewer @ Sewer { network, .. }) => {
                for (number, (node, store)) in network.nodes.iter().zip(&water.nodes).enumerate() {
                    let (level_m, invert_m) = (sewer.level_m(number, store, time_s), Some(node.invert_m));
                    kept.nodes.insert(key(&node.name), KeptNode { store: bytemuck::cast(*store), level_m, invert_m });
                }
                for (link, &flow) in network.links.iter().zip(&water.links) {
                    let own = KeptLink { flow: bytemuck::cast(flow), ends: Some(ends(network, link)) };
                    kept.links.insert(key(&link.name), own);
                }
            }
            None if initial_m3 == 0.0 && removed_m3 == 0.0 => return Ok(None),
            None => {}
        }
        Ok(Some(postcard::to_stdvec(&(VERSION, kept))?))
    }

    /// That in one of a state's files, which is of some time. The state's tables of readings go with it.
    pub fn open(state: &KeptState, file: &str, tables: &[(String, Readings)], time_s: f64) -> Result<Option<Self>> {
        if !state.has(file) {
            return Ok(None);
        }
        let bytes = state.bytes(file)?;
        let kept = match postcard::take_from_bytes::<u32>(&bytes) {
            Ok((VERSION, rest)) => postcard::from_bytes(rest).ok(),
            Ok((1, rest)) => postcard::from_bytes::<Version1>(rest).ok().and_then(|old| old.renewed(tables, time_s)),
            _ => None,
        };
        Ok(Some(kept.filter(Self::is_sound).ok_or_else(|| state.damaged(file))?))
    }

    fn is_sound(&self) -> bool {
        let is_sound = |node: &KeptNode| {
            bytemuck::cast::<_, Store>(node.store).is_sound()
                && (node.level_m + node.invert_m.unwrap_or_default()).is_finite()
        };
        (self.initial_m3 + self.removed_m3).is_finite()
            && self.nodes.values().all(is_sound)
            && self.links.values().all(|link| bytemuck::cast::<_, Flow>(link.flow).is_sound())
    }

    /// As in [`Sewerage`], until the moment.
    pub fn initial_and_removed_m3(&self) -> [f64; 2] {
        [self.initial_m3, self.removed_m3]
    }

    /// The water with which a sewer goes on from the moment, what has been added to it, and what is gone.
    pub fn recall(&self, sewer: Option<&Sewer>, time_s: f64) -> (Water, [f64; 2]) {
        let mut nodes = BTreeMap::from_iter(self.nodes.iter().map(|(name, &node)| (name.clone(), node)));
        let mut links = BTreeMap::from_iter(self.links.iter().map(|(name, link)| (name.clone(), link)));
        let (mut water, mut added_m3, mut gone_m3) = (Water::default(), 0.0, 0.0);
        if let Some(sewer @ Sewer { network, .. }) = sewer {
            let former = Vec::from_iter(network.nodes.iter().map(|node| {
                let KeptNode { store, level_m, invert_m } = take(&mut nodes, &node.name)?;
                Some(Former { store: bytemuck::cast(store), level_m, invert_m: invert_m.unwrap_or(node.invert_m) })
            }));
            let flow = |link: &Link| take(&mut links, &link.name)?.flow(&ends(network, link));
            water = sewer.go_on(&former, &Vec::from_iter(network.links.iter().map(flow)), time_s);
            for (store, former) in water.nodes.iter().zip(former) {
                let m3 = store.m3 - former.map_or(0.0, |former| former.store.m3);
                (added_m3, gone_m3) = (added_m3 + m3.max(0.0), gone_m3 - m3.min(0.0));
            }
        }
        let gone_m3 = nodes.into_values().fold(gone_m3, |m3, node| m3 + bytemuck::cast::<_, Store>(node.store).m3);
        (water, [added_m3, gone_m3])
    }
}
