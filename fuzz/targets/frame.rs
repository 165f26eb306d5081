//! Any bytes as a frame of each kind that a node sends or gets.
#![no_main]

use ledgerline_core::control::{Launch, Order, Report};
use ledgerline_fuzz::framed;
use ledgerline_saves::{Request, Response};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    framed::<Launch>(bytes);
    framed::<Order>(bytes);
    framed::<Report>(bytes);
    framed::<Request>(bytes);
    framed::<Response>(bytes);
});
