//! Any bytes as a frame of each kind. Both readers must agree, and what they accept must survive a round trip.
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
    let read = frame::read(&mut rest, LIMIT).ok().map(|message| (encode(message), bytes.len() - rest.len()));
    assert_eq!(read, frame::decode(bytes, LIMIT).ok().flatten().map(|(message, used)| (encode(message), used)));
    if let Some((encoded, _)) = read {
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
