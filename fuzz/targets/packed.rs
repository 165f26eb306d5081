//! Any bytes as a packed version, and as a version that must come back from packing with every bit.
#![no_main]

#[path = "../../crates/node-io/src/packing/bits.rs"]
mod bits;

use ledgerline_core::Buffer;

libfuzzer_sys::fuzz_target!(|input: (u8, &[u8], &[u8])| {
    let (order, versions, packed) = input;
    let count = usize::from(order) % (bits::MOST_ORDER + 1) + 1;
    let len = versions.len() / count;
    if len < size_of::<bits::Group>() {
        return;
    }
    let versions = Vec::from_iter(versions.chunks_exact(len).take(count).map(|bytes| Buffer::copy_of(bytes, 0)));
    let past = Vec::from_iter(versions[1..].iter().map(|version| bits::groups(version.bytes()).to_vec()));
    let version = versions[0].bytes();

    bits::unpack(&Buffer::copy_of(packed, 0), &past, 1 << 20);
    bits::are_numbers(bits::groups(version));
    if let Some(scheme) = bits::Scheme::best(bits::groups(version), &past) {
        assert_eq!(bits::unpack(&scheme.pack(version, &past), &past, len).unwrap().bytes(), version);
    }
});
