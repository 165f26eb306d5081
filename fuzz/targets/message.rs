//! Any headers and payloads between nodes, with right checksums, and any bytes as a save's packed group. However the
//! stream is cut it must give the same messages, and those must survive a round trip.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/node-io/src"]
mod node_io {
    pub mod codec;
    pub mod packing;
}

#[path = "../../crates/saves/src/packing/group.rs"]
mod group;

/// To the codec a loan is 16 bytes.
mod sharing {
    pub type Loan = [u64; 2];
}

use ledgerline_core::Digest;
use ledgerline_core::stamp::fold_bytes;
use node_io::codec::{Frame, Inbox, Outbox};
use node_io::packing;

/// A kind, a detail, a tile, two numbers, a payload and how often it repeats.
type Sent<'a> = (u8, u8, u8, u64, u64, &'a [u8], u8);

fn on_the_wire(&(kind, detail, tile, number, extra, payload, repeats): &Sent) -> Vec<u8> {
    let payload = payload.repeat(repeats.into());
    let fields = [kind, 0, detail, 0].into_iter().chain((payload.len() as u32).to_le_bytes()).chain([tile, 0, 0, 0]);
    let rest =
        Vec::from_iter(fields.chain([number, extra].map(u64::to_le_bytes).concat()).chain(Digest::of(&payload).0));
    [&(fold_bytes(0, &rest) as u32).to_le_bytes()[..], &rest, &payload].concat()
}

fn read(mut stream: &[u8], step: usize) -> Vec<Frame> {
    let (mut inbox, mut scratch, mut frames) = (Inbox::default(), vec![0; step], Vec::new());
    let mut deliver = |frame| {
        frames.push(frame);
        Ok(())
    };
    while inbox.read_from(&mut stream, &mut scratch, &mut deliver).is_ok() {}
    frames
}

fn write(frames: Vec<Frame>, history: Option<packing::History>) -> Vec<u8> {
    let (mut outbox, mut stream) = (Outbox::new(history), Vec::new());
    frames.into_iter().for_each(|frame| outbox.push(frame, None, &mut Vec::new()));
    outbox.write_to(&mut stream, &mut Vec::new()).unwrap();
    stream
}

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Sent>, &[u8])| {
    let (step, sent, tail) = input;
    let stream = Vec::from_iter(sent.iter().flat_map(on_the_wire));
    let plain = write(read(&stream, 1 << 16), None);
    assert!(write(read(&[&stream, tail].concat(), usize::from(step) + 1), None).starts_with(&plain));
    // A node sends each tile at one size.
    let size = |it: &Sent| it.5.len() * usize::from(it.6);
    if sent.iter().all(|a| sent.iter().all(|b| a.2 != b.2 || size(a) == size(b))) {
        let packed = write(read(&plain, 1 << 16), Some(packing::History::default()));
        assert_eq!(write(read(&packed, 1 << 16), None), plain);
    }

    let (mut words, mut back, mut packed) = ([0; group::WORDS], [0; group::WORDS], [0; group::ROOM]);
    if group::unpack(&mut &*tail, &mut words).is_some() {
        let len = group::pack(&words, &mut packed);
        let mut rest = &packed[..len];
        assert!(group::unpack(&mut rest, &mut back).is_some() && rest.is_empty() && back == words);
    }
});
