//! Any bytes as a compiled list with a right checksum. Reading it may fail, but not panic.
#![no_main]

use ledgerline_fuzz::file_of;
use ledgerline_tasks::List;
use twox_hash::XxHash3_64;

libfuzzer_sys::fuzz_target!(|body: &[u8]| {
    let file = [b"LLLIST\0\x01", &XxHash3_64::oneshot(body).to_le_bytes(), body].concat();
    if let Ok(list) = List::open(file_of("compiled", &file).as_ref()) {
        let mut entries = list.entries();
        while let Ok(Some(_)) = entries.next_entry() {}
    }
});
