//! Memory that small tiles of one size have left serves those of another. This test is alone in its process.

mod memory;

use memory::{filled, resident_bytes};

#[test]
fn small_tiles_of_many_sizes_in_turn_take_the_memory_of_one() {
    const HELD: usize = 32 << 20;
    let before = resident_bytes();
    let mut tiles = Vec::new();
    for bytes in [1, 3, 4, 5, 6, 7, 8, 10, 12, 14, 16, 20, 24, 28].map(|kib| kib << 10) {
        // The last size leaves in no order, as a node's tiles do when they are spilled.
        tiles.sort_by_key(|(index, _): &(usize, _)| index.wrapping_mul(0x9E37_79B9_7F4A_7C15));
        let (mut old, mut room) = (std::mem::take(&mut tiles).into_iter(), 0);
        for index in 0..HELD / bytes {
            while room < bytes {
                room += old.next().map_or(bytes, |(_, tile): (_, ledgerline_core::Buffer)| tile.bytes().len());
            }
            room -= bytes;
            tiles.push((index, filled(bytes)));
        }
        assert!(tiles.iter().all(|(_, tile)| tile.bytes().iter().all(|&byte| byte == 1)));
    }
    let grown = resident_bytes() - before;
    assert!(grown < 3 * HELD, "{grown} bytes resident for {HELD} in tiles");
}
