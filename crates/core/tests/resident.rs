//! The process's memory follows its tiles. This test is alone in its process, so that nothing else allocates.

mod memory;

use memory::{filled, resident_bytes};

#[test]
fn small_tiles_between_large_ones_waste_no_pages() {
    let before = resident_bytes();
    let tiles: Vec<_> = [2 << 20, 2 << 10].into_iter().cycle().take(200).map(filled).collect();
    let (held, grown) = (tiles.iter().map(|tile| tile.bytes().len()).sum::<usize>(), resident_bytes() - before);
    assert!(grown < held + held / 8, "{grown} bytes resident for {held} in tiles");
}
