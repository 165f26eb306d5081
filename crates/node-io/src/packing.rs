//! Sending a version as its difference from what the tile's earlier versions predict.
//!
//! The rims of a grid change smoothly from one sweep to the next, or are mostly zeros. Both ends of a connection keep
//! the last few versions of such tiles in a [`History`], and only the bits that the prediction gets wrong travel.
//! Every bit comes back. A new connection starts with no history.

mod bits;

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::fast::FixedState;
use ledgerline_core::{Buffer, TileId};

use self::bits::{Group, MOST_ORDER, Scheme};

/// The sizes of the versions that may be packed.
const PACKED_BYTES: RangeInclusive<usize> = 513..=1 << 20;
/// Larger versions are whole blocks that move once, so they are not kept.
const KEEP_UP_TO: usize = 256 << 10;
/// The most that a node keeps of what it sends, and so the most that it can have a peer keep.
const MOST_ROOM: usize = 32 << 20;
/// A tile is forgotten if it has no part in this many bytes of a connection's versions.
const PERIOD_BYTES: usize = 16 << 20;

/// How many more bytes some histories may keep between them.
#[derive(Clone)]
pub struct Room(Arc<AtomicUsize>);

impl Room {
    /// Room for `bytes`, or for as many as a peer accepts.
    pub fn new(bytes: usize) -> Self {
        Self(Arc::new(AtomicUsize::new(bytes.min(MOST_ROOM))))
    }

    fn take(&self, bytes: usize) -> bool {
        self.0.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(bytes)).is_ok()
    }
}

/// One tile's last versions.
struct Past {
    /// The newest is first.
    versions: Vec<Vec<Group>>,
    /// The last period in which it was sent.
    period: usize,
    /// What it has taken from `room`.
    bytes: usize,
    room: Room,
}

impl Drop for Past {
    fn drop(&mut self) {
        self.room.0.fetch_add(self.bytes, Relaxed);
    }
}

/// What has gone one way on a connection. Both ends are told of the same versions in the same order, so they agree.
pub struct History {
    tiles: HashMap<TileId, Past, FixedState>,
    room: Room,
    /// The bytes of all the versions that might have been packed.
    passed: usize,
}

/// The history of a receiver.
impl Default for History {
    fn default() -> Self {
        Self::new(Room::new(MOST_ROOM))
    }
}

/// How a version is sent.
#[derive(Default)]
pub struct Packing {
    /// What goes in place of its bytes, if that is much shorter.
    pub packed: Option<Buffer>,
    /// Whether the receiver has to keep it.
    pub kept: bool,
}

impl History {
    /// The history of a sender.
    pub fn new(room: Room) -> Self {
        Self { tiles: HashMap::default(), room, passed: 0 }
    }

    /// Notes a version that is about to be sent.
    pub fn send(&mut self, tile: TileId, version: &Buffer) -> Packing {
        let (bytes, mut packing) = (version.bytes(), Packing::default());
        if PACKED_BYTES.contains(&bytes.len()) && bits::are_numbers(bits::groups(bytes)) {
            let past = self.past(tile);
            packing.packed = Scheme::best(bits::groups(bytes), past).map(|scheme| scheme.pack(bytes, past));
            packing.kept = bytes.len() <= KEEP_UP_TO && self.keep(tile, bytes);
        }
        self.pass(bytes.len());
        packing
    }

    /// Makes a version from its packed bytes. Returns `None` if they are anything else.
    pub fn unpack(&self, tile: TileId, packed: &Buffer) -> Option<Buffer> {
        bits::unpack(packed, self.past(tile), *PACKED_BYTES.end())
    }

    /// Notes a version that has arrived. Returns `None` if it can't be kept as the sender says.
    pub fn receive(&mut self, tile: TileId, version: &Buffer, kept: bool) -> Option<()> {
        (!kept || self.keep(tile, version.bytes())).then(|| self.pass(version.bytes().len()))
    }

    fn past(&self, tile: TileId) -> &[Vec<Group>] {
        self.tiles.get(&tile).map_or(&[], |past| &past.versions)
    }

    /// Keeps a version if there is room for its tile, and says whether there was.
    fn keep(&mut self, tile: TileId, bytes: &[u8]) -> bool {
        let needed = MOST_ORDER * bytes.len();
        if !self.tiles.contains_key(&tile) && self.room.take(needed) {
            self.tiles.insert(tile, Past { versions: Vec::new(), period: 0, bytes: needed, room: self.room.clone() });
        }
        let Some(past) = self.tiles.get_mut(&tile).filter(|past| past.bytes == needed) else { return false };
        if past.versions.len() < MOST_ORDER {
            past.versions.push(Vec::new());
        }
        past.versions.rotate_right(1);
        bits::groups(bytes).clone_into(&mut past.versions[0]);
        past.period = self.passed / PERIOD_BYTES;
        true
    }

    fn pass(&mut self, bytes: usize) {
        let period = self.passed / PERIOD_BYTES;
        self.passed += if PACKED_BYTES.contains(&bytes) { bytes } else { 0 };
        if self.passed / PERIOD_BYTES > period {
            self.tiles.retain(|_, past| past.period == period);
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_core::stamp::scramble;

    use super::*;

    struct Ends(History, History);

    impl Ends {
        fn new(room: &Room) -> Self {
            Self(History::new(room.clone()), History::default())
        }

        /// Takes a version across, and gives the share of its bytes that travelled.
        fn carry(&mut self, tile: TileId, bytes: &[u8]) -> f64 {
            let version = Buffer::copy_of(bytes, 0);
            let Packing { packed, kept } = self.0.send(tile, &version);
            let back = packed.as_ref().map_or(version, |packed| self.1.unpack(tile, packed).unwrap());
            assert_eq!(back.bytes(), bytes);
            self.1.receive(tile, &back, kept).unwrap();
            packed.map_or(1.0, |packed| packed.bytes().len() as f64 / bytes.len() as f64)
        }
    }

    fn wave(len: usize, time: u32) -> impl Iterator<Item = f64> {
        (0..len).map(move |cell| (cell as f64 * 0.37 + f64::from(time) * 1e-3).sin())
    }

    fn singles(len: usize, time: u32) -> Vec<u8> {
        wave(len, time).flat_map(|value| (value as f32).to_le_bytes()).collect()
    }

    #[test]
    fn smooth_changes_shrink_and_every_bit_comes_back() {
        let mut ends = Ends::new(&Room::new(usize::MAX));
        for time in 0..10 {
            let doubles = Vec::from_iter(wave(1001, time).flat_map(f64::to_le_bytes));
            let shares = [ends.carry(0, &singles(1003, time)), ends.carry(1, &doubles)];
            assert!(time < 3 || shares[0] < 0.2 && shares[1] < 0.5, "{shares:?} at {time}");
        }
    }

    #[test]
    fn zeros_shrink_at_once_and_noise_is_neither_packed_nor_kept() {
        let mut ends = Ends::new(&Room::new(usize::MAX));
        assert!(ends.carry(0, &[0; 1 << 20]) < 0.04);
        let noise = Vec::from_iter((0..1000).flat_map(|word| scramble(word).to_le_bytes()));
        assert_eq!([ends.carry(1, &noise), ends.carry(1, &noise)], [1.0; 2]);
        assert!(ends.0.tiles.is_empty());
    }

    #[test]
    fn cells_that_rest_or_change_alike_take_next_to_no_room() {
        let mut ends = Ends::new(&Room::new(usize::MAX));
        let (mut rain, mut drops) =
            (0, Vec::from_iter((0..5003).map(|cell| 0x3C00_0000 + scramble(cell) as u32 % 99_999)));
        for time in 0..10 {
            // All cells rise by the same amount, which can't be foreseen, and one in 50 by another.
            rain += scramble(time) as u32 % 9999;
            drops
                .iter_mut()
                .zip(0..)
                .step_by(50)
                .for_each(|(word, cell)| *word += scramble(time << 32 | cell) as u32 % 9999);
            let wet = Vec::from_iter(drops.iter().map(|word| word + rain));
            let shares = [ends.carry(0, bytemuck::cast_slice(&drops)), ends.carry(1, bytemuck::cast_slice(&wet))];
            assert!(time == 0 || shares.iter().all(|&share| share < 0.07), "{shares:?} at {time}");
        }
    }

    #[test]
    fn differences_of_every_width_come_back() {
        let mut ends = Ends::new(&Room::new(usize::MAX));
        for round in 0..200 {
            let word = |index: u64| match index % 256 {
                width @ 0..64 => scramble(round << 32 | index) >> width,
                width @ 64..96 => (scramble(round + index) >> (width - 32)) * 0x1_0000_0001,
                _ => index * round.pow(round as u32 / 50),
            };
            let bytes = Vec::from_iter((0..1024).flat_map(|index| word(index).to_le_bytes()));
            assert!(ends.carry(0, &bytes[..8187]) < 1.0);
        }
    }

    #[test]
    fn connections_share_a_bounded_room_and_idle_tiles_give_theirs_back() {
        let (len, room) = (16 << 10, Room::new(2 * MOST_ORDER * (64 << 10)));
        let (mut first, mut second) = (Ends::new(&room), Ends::new(&room));
        let rim = singles(len, 0);
        let twice = |ends: &mut Ends, tile| [0; 2].map(|_| ends.carry(tile, &rim))[1] < 0.1;
        assert_eq!([twice(&mut first, 0), twice(&mut second, 0), twice(&mut second, 1)], [true, true, false]);
        drop(first);
        assert_eq!([twice(&mut second, 1), twice(&mut second, 2)], [true, false]);
        (0..PERIOD_BYTES / rim.len()).for_each(|_| assert!(twice(&mut second, 1)));
        assert!(twice(&mut second, 2));
    }
}
