//! The thread that touches the pool's next pages, beside threads that take them.

use std::thread;

use ledgerline_core::{Buffer, pool};

#[test]
fn buffers_keep_their_bytes_while_pages_are_touched_ahead() {
    thread::spawn(pool::touch_ahead);
    let filled = |bytes: usize| {
        let mut buffer = Buffer::scratch(bytes, 0);
        buffer.bytes_mut().fill(7);
        buffer
    };
    let take = |bytes: usize| thread::spawn(move || Vec::from_iter((0..(64 << 20) / bytes).map(|_| filled(bytes))));
    let threads = [50_000, 300_000, 3 << 20].map(take);
    for buffer in threads.map(|thread| thread.join().unwrap()).iter().flatten() {
        assert!(buffer.bytes().iter().all(|&byte| byte == 7));
    }
}
