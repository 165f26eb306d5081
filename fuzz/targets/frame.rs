//! Any bytes as a frame of each kind. One that is accepted must end where its header says, and survive a round trip.
#![no_main]

use ledgerline_core::control::{Launch, Order, Report};
use ledgerline_store::{Request, Response};
use ledgerline_wire::frame;
use serde::Serialize;
use serde::de::DeserializeOwned;

const LIMIT: usize = 1 << 30;

fn check<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
    let encode = |message: T| frame::encode(&message).unwrap();
    let mut rest = bytes;
    if let Ok(encoded) = frame::read(&mut rest, LIMIT).map(encode) {
        let body = (bytes.len() - rest.len() - frame::HEADER_BYTES) as u32;
        assert_eq!(bytes[..frame::HEADER_BYTES], [&[frame::VERSION][..], &body.to_le_bytes()].concat());
        assert_eq!(encode(frame::read(&mut &encoded[..], LIMIT).unwrap()), encoded);
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let framed = [&[frame::VERSION][..], &(bytes.len() as u32).to_le_bytes(), bytes].concat();
    for check in [check::<Launch>, check::<Order>, check::<Report>, check::<Request>, check::<Response>] {
        check(bytes);
        check(&framed);
    }
});
