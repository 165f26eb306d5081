//! Any bytes as a voter's log of any format. It must be refused, or give a registry.
#![no_main]

use ledgerline_registry::Registry;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some((&format, state)) = input.split_first() {
        drop(ledgerline_raft::replay::<Registry>(format, state));
    }
});
