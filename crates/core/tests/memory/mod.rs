//! For the tests of the process's memory.

use ledgerline_core::Buffer;

#[allow(clippy::disallowed_methods, reason = "only the kernel knows")]
pub fn resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kib = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    kib.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

/// A tile of ones.
pub fn filled(bytes: usize) -> Buffer {
    let mut buffer = Buffer::scratch(bytes, 0);
    buffer.bytes_mut().fill(1);
    buffer
}
