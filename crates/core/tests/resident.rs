//! The process's memory follows its tiles. This test is alone in its process, so that nothing else allocates.

use ledgerline_core::Buffer;

#[allow(clippy::disallowed_methods, reason = "only the kernel knows")]
fn resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kib = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    kib.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

#[test]
fn small_tiles_between_large_ones_waste_no_pages() {
    let before = resident_bytes();
    let filled = |&bytes: &usize| {
        let mut buffer = Buffer::scratch(bytes, 0);
        buffer.bytes_mut().fill(1);
        buffer
    };
    let tiles: Vec<Buffer> = [2 << 20, 2 << 10].iter().cycle().take(200).map(filled).collect();
    let (held, grown) = (tiles.iter().map(|tile| tile.bytes().len()).sum::<usize>(), resident_bytes() - before);
    assert!(grown < held + held / 8, "{grown} bytes resident for {held} in tiles");
}
