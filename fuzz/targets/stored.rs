//! Any bytes as a checksummed frame or file, the registry's state or a change to it, and a result's report and tiles.
#![no_main]

use ledgerline_files::{Envelope, Framing, Trailer};
use ledgerline_fuzz::{file_of, scratch};
use ledgerline_registry::{Change, Registry, format_2};
use ledgerline_results::{REPORT_FILE, Report, TILES_FILE, published_files, read_tiles};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    for framing in [0, 4, 8].map(|length_bytes| Framing { magic: b"L", length_bytes }) {
        framing.split(1, bytes);
        let frame = [&framing.header(1, &[bytes]), bytes].concat();
        assert_eq!((framing.split(1, &frame), framing.split(2, &frame)), (Some((bytes, &[][..])), None));
    }
    let envelope = Envelope { magic: b"L", trailer: Trailer::Xxh3 };
    envelope.open(bytes);
    assert_eq!(envelope.open(&envelope.seal(bytes)), Some(bytes));

    drop((rmp_serde::from_slice::<Registry>(bytes), rmp_serde::from_slice::<Change>(bytes)));
    drop((postcard::from_bytes::<format_2::Registry>(bytes), postcard::from_bytes::<format_2::Change>(bytes)));

    let (out, _, _) = (scratch(""), file_of(REPORT_FILE, bytes), file_of(TILES_FILE, bytes));
    drop((Report::read(&out), read_tiles(&out)));
    // These are the files that a later run deletes.
    for file in published_files(&out).into_iter().flatten() {
        assert!(!file.starts_with('/') && file.split('/').all(|step| step != ".."), "{file}");
    }
});
