//! The tiles' names, and which part of the save has each. With these in the record, naming lost tiles takes no program.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;

use flate2::Compression;
use flate2::bufread::{DeflateDecoder, DeflateEncoder};
use ledgerline_core::control::TileList;
use ledgerline_core::{NodeId, SaveId, TileId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// Every record carries it, so it is packed: each number and name is given by how it differs from the one before.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roster {
    /// The save that it is of, or none if it is of the run's beginning.
    pub save: Option<SaveId>,
    declared: ByteBuf,
    parts: ByteBuf,
    /// The nodes that have yet to name the last tiles that they had declared in a save which was only found on the disks.
    #[serde(default)]
    pub unlisted: BTreeSet<NodeId>,
    /// If its save was only found: the roster of the committed one, to which the run may yet go back.
    #[serde(default)]
    pub committed: Option<Box<Roster>>,
}

/// Each tile's name, with the node that declared it.
type Declared = BTreeMap<TileId, (NodeId, String)>;
/// One of those when packed: the step to its number, its node, how many bytes it has of the last name, and the rest.
type Step = (TileId, NodeId, usize, String);

/// An unpacked [`Roster`].
pub(crate) struct Tiles {
    declared: Declared,
    of_nodes: BTreeMap<NodeId, BTreeSet<TileId>>,
}

impl Roster {
    /// Takes in each node's list for `save`, in order.
    pub fn update(&mut self, save: Option<SaveId>, lists: Vec<TileList>) {
        let tiny = BTreeSet::from_iter(lists.iter().flat_map(|list| &list.tiny));
        let is_kept = |&&(tile, bytes): &&(TileId, u32)| bytes != 1 || tiny.contains(&tile);
        let part = |list: &TileList| BTreeSet::from_iter(list.saved.iter().filter(is_kept).map(|&(tile, _)| tile));
        let parts = Vec::from_iter(lists.iter().map(part));
        let versions = lists.iter().flat_map(|list| &list.saved);
        let mut discarded = BTreeSet::from_iter(versions.filter(|it| !is_kept(it)).map(|&(tile, _)| tile));
        parts.iter().flatten().for_each(|tile| _ = discarded.remove(tile));
        let steps = |tiles: BTreeSet<TileId>| {
            Vec::from_iter(tiles.into_iter().scan(0, |last, tile| Some(tile - std::mem::replace(last, tile))))
        };
        (self.save, self.parts) = (save, pack(&Vec::from_iter(parts.into_iter().map(steps))));
        if !discarded.is_empty() || lists.iter().any(|list| !list.declared.is_empty()) {
            let mut declared = unpack_names(&self.declared);
            for (node, list) in (0..).zip(lists) {
                declared.extend(list.declared.into_iter().map(|(tile, name)| (tile, (node, name))));
            }
            declared.retain(|tile, _| !discarded.contains(tile));
            self.declared = pack_names(&declared);
        }
    }

    /// Takes in a node's list for an earlier save. A tile that had a version there, and has none now, has been discarded.
    pub fn add_late(&mut self, node: NodeId, list: TileList) {
        let Tiles { mut declared, of_nodes } = self.unpack();
        let mut discarded = BTreeSet::from_iter(list.saved.iter().map(|&(tile, _)| tile));
        of_nodes.values().flatten().chain(&list.tiny).for_each(|tile| _ = discarded.remove(tile));
        let kept = list.declared.into_iter().filter(|(tile, _)| !discarded.contains(tile));
        declared.extend(kept.map(|(tile, name)| (tile, (node, name))));
        self.declared = pack_names(&declared);
        self.unlisted.remove(&node);
    }

    pub fn unpack(&self) -> Tiles {
        let (declared, mut of_nodes) = (unpack_names(&self.declared), BTreeMap::<_, BTreeSet<_>>::new());
        let mut unwritten = BTreeMap::from_iter(declared.iter().map(|(&tile, &(node, _))| (tile, node)));
        for (node, steps) in (0..).zip(unpack::<Vec<TileId>>(&self.parts)) {
            let mut tile = 0;
            for step in steps {
                tile += step;
                unwritten.remove(&tile);
                of_nodes.entry(node).or_default().insert(tile);
            }
        }
        unwritten.into_iter().for_each(|(tile, node)| _ = of_nodes.entry(node).or_default().insert(tile));
        Tiles { declared, of_nodes }
    }
}

impl Tiles {
    /// Those of which the node's part has a version, and those that it has declared and no saved task has written.
    pub fn of(&self, node: NodeId) -> impl Iterator<Item = String> {
        self.of_nodes.get(&node).into_iter().flatten().filter_map(|&tile| self.name(tile))
    }

    /// Whether the node has tiles, all with names. The node that declared one may have restarted, and not yet have got there.
    pub fn names_all_of(&self, node: NodeId) -> bool {
        self.of_nodes.get(&node).is_some_and(|tiles| tiles.iter().all(|tile| self.declared.contains_key(tile)))
    }

    pub fn has_any_of(&self, node: NodeId) -> bool {
        self.of_nodes.contains_key(&node)
    }

    pub fn names(&self) -> BTreeSet<&str> {
        self.declared.values().map(|(_, name)| name.as_str()).collect()
    }

    pub fn name(&self, tile: TileId) -> Option<String> {
        Some(self.declared.get(&tile)?.1.clone())
    }
}

fn pack_names(declared: &Declared) -> ByteBuf {
    let steps = declared.iter().scan((0, ""), |last, (&tile, (node, name))| {
        let (last_tile, last_name) = std::mem::replace(last, (tile, name));
        let shared = name.chars().zip(last_name.chars()).map_while(|(a, b)| (a == b).then(|| a.len_utf8())).sum();
        Some((tile - last_tile, *node, shared, name[shared..].to_owned()))
    });
    pack::<Step>(&Vec::from_iter(steps))
}

fn unpack_names(packed: &[u8]) -> Declared {
    let (mut tile, mut name) = (0, String::new());
    let next = |(step, node, shared, rest): Step| {
        tile += step;
        name.replace_range(shared.., &rest);
        (tile, (node, name.clone()))
    };
    unpack(packed).into_iter().map(next).collect()
}

fn pack<T: Serialize>(items: &[T]) -> ByteBuf {
    let (plain, mut packed) = (postcard::to_stdvec(items).expect("they are plain data"), Vec::new());
    DeflateEncoder::new(&plain[..], Compression::default()).read_to_end(&mut packed).expect("it is all in memory");
    packed.into()
}

/// A record from before the run began, or of release 0.6.0, has no bytes here.
fn unpack<T: DeserializeOwned>(packed: &[u8]) -> Vec<T> {
    let mut plain = Vec::new();
    let read = DeflateDecoder::new(packed).read_to_end(&mut plain);
    read.ok().and_then(|_| postcard::from_bytes(&plain).ok()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list(declared: &[(TileId, &str)], saved: &[TileId]) -> TileList {
        let declared = declared.iter().map(|&(tile, name)| (tile, name.into())).collect();
        TileList { declared, tiny: Vec::new(), saved: saved.iter().map(|&tile| (tile, 8)).collect() }
    }

    #[test]
    fn a_tile_is_with_the_parts_that_have_it_or_else_with_the_node_that_declared_it() {
        let mut roster = Roster::default();
        assert_eq!(roster.unpack().of(0).count(), 0);
        roster.update(None, vec![list(&[(0, "è"), (1, "é"), (3, "away")], &[]), list(&[(2, "éa")], &[])]);
        roster.update(None, vec![list(&[(9, "late")], &[9, 0, 0]), list(&[], &[3, 2])]);
        let names = [0, 1].map(|node| Vec::from_iter(roster.unpack().of(node)).join(" "));
        assert_eq!(names, ["è é late", "éa away"]);
    }

    #[test]
    fn a_discarded_tile_is_forgotten_once_no_part_has_an_earlier_version() {
        let (mut roster, mut first) = (Roster::default(), list(&[(0, "flag"), (1, "spent"), (2, "still read")], &[]));
        (first.tiny, first.saved) = (vec![0], vec![(0, 1), (1, 1), (2, 1)]);
        roster.update(None, vec![first, list(&[], &[2])]);
        assert_eq!([0, 1].map(|node| Vec::from_iter(roster.unpack().of(node))), [["flag"], ["still read"]]);
    }

    #[test]
    fn a_late_list_brings_no_discarded_tile_back() {
        let mut roster = Roster::default();
        roster.update(None, vec![list(&[], &[0])]);
        roster.add_late(0, list(&[(0, "kept"), (1, "discarded"), (2, "unwritten")], &[0, 1]));
        assert_eq!(Vec::from_iter(roster.unpack().of(0)), ["kept", "unwritten"]);
    }

    #[test]
    fn a_grid_of_80_000_tiles_on_600_nodes_adds_little_to_the_record() {
        let (mut roster, mut lists) = (Roster::default(), vec![TileList::default(); 600]);
        for tile in 0..80_000 {
            let (row, column) = (tile / 400, tile % 400);
            let list = &mut lists[(row / 10 * 30 + column * 30 / 400) as usize];
            list.declared.push((tile, format!("depth[{row},{column}]")));
            list.saved.push((tile, 8));
        }
        roster.update(None, lists);
        let bytes = roster.declared.len() + roster.parts.len();
        assert!(bytes < 64 << 10, "{bytes}");
        assert_eq!(roster.unpack().of(599).last().unwrap(), "depth[199,399]");
    }
}
