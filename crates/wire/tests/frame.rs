//! The frame parser, on good frames and on arbitrary and damaged bytes.

use std::io::{self, ErrorKind};

use futures_util::FutureExt;
use ledgerline_core::control::{Order, Report};
use ledgerline_wire::frame;
use proptest::prelude::*;
use serde::de::DeserializeOwned;

type Message = (u64, String, Vec<Option<Vec<u16>>>);

/// The agents' reader. Bytes in memory never make it wait.
fn read_async<T: DeserializeOwned>(bytes: &mut &[u8]) -> io::Result<T> {
    frame::read_async(bytes, 1 << 20).now_or_never().unwrap()
}

proptest! {
    #[test]
    fn frames_come_back_one_at_a_time(messages: Vec<(u64, String)>) {
        let mut bytes = Vec::new();
        messages.iter().for_each(|message| frame::write(&mut bytes, message).unwrap());
        let mut unread = &bytes[..];
        for message in messages {
            let mut twin = unread;
            prop_assert_eq!(&frame::read::<(u64, String)>(&mut unread, 1 << 20).unwrap(), &message);
            prop_assert_eq!((read_async::<(u64, String)>(&mut twin).unwrap(), twin), (message, unread));
        }
        prop_assert!(unread.is_empty());
    }

    #[test]
    fn a_cut_frame_is_never_a_message(message: Message, cut: prop::sample::Index) {
        let bytes = frame::encode(&message).unwrap();
        let mut cut = &bytes[..cut.index(bytes.len())];
        prop_assert_eq!(read_async::<Message>(&mut { cut }).unwrap_err().kind(), ErrorKind::UnexpectedEof);
        prop_assert_eq!(frame::read::<Message>(&mut cut, 1 << 20).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    }

    #[test]
    fn both_parsers_agree_on_any_body(first in 0u8..20, rest: Vec<u8>) {
        let bytes = [&[frame::VERSION][..], &(rest.len() as u32 + 1).to_le_bytes(), &[first], &rest].concat();
        let decoded = read_async::<Report>(&mut &bytes[..]).ok();
        prop_assert_eq!(frame::read::<Report>(&mut &bytes[..], 1 << 20).ok(), decoded);
        let decoded = read_async::<Order>(&mut &bytes[..]).ok();
        prop_assert_eq!(frame::read::<Order>(&mut &bytes[..], 1 << 20).ok(), decoded);
    }

    #[test]
    fn a_damaged_header_is_never_another_message(message: Message, at in 0..frame::HEADER_BYTES, flip in 1u8..) {
        let mut bytes = frame::encode(&message).unwrap().repeat(2);
        bytes[at] ^= flip;
        // A first byte that turns into another protocol of this build is a good header.
        let good = at == 0 && frame::Build::this().protocols.include(frame::Protocol(bytes[0]));
        prop_assert_eq!(frame::read::<Message>(&mut &bytes[..], usize::MAX).ok(), good.then_some(message));
    }
}

#[test]
fn an_oversized_frame_is_refused_on_its_header_alone() {
    let bytes = frame::encode(&[1u8; 32]).unwrap();
    assert!(frame::read::<[u8; 32]>(&mut &bytes[..], 32).is_ok());
    let error = frame::read::<[u8; 32]>(&mut &bytes[..frame::HEADER_BYTES], 31).unwrap_err();
    assert_eq!(error.to_string(), "a frame of 32 bytes is over the limit of 31");
}

#[test]
fn a_list_that_claims_to_be_huge_allocates_nothing() {
    let bytes = frame::encode(&(u64::MAX >> 4)).unwrap();
    assert_eq!(frame::read::<Vec<u64>>(&mut &bytes[..], 64).unwrap_err().kind(), ErrorKind::InvalidData);
}

#[test]
fn a_field_or_a_variant_of_a_later_protocol_is_in_no_frame_of_an_earlier_one() {
    use ledgerline_core::protocol::{NewField, NewVariant, Protocol};

    #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
    enum Later {
        Old(u8, #[serde(default, with = "NewField::<12>")] u8, u8),
        New(#[serde(with = "NewVariant::<12>")] u8),
    }
    let encode = |protocol, message| frame::encode_in(Protocol(protocol), &message).ok();
    let old = encode(11, Later::Old(1, 2, 3)).unwrap();
    assert_eq!(old, [11, 3, 0, 0, 0, 0, 1, 3]);
    assert_eq!(frame::read::<Later>(&mut &old[..], 9).unwrap(), Later::Old(1, 0, 3));
    assert_eq!(encode(12, Later::Old(1, 2, 3)).unwrap(), [12, 4, 0, 0, 0, 0, 1, 2, 3]);
    assert_eq!([11, 12].map(|protocol| encode(protocol, Later::New(4))), [None, Some(vec![12, 2, 0, 0, 0, 1, 4])]);
    assert!(frame::read::<Later>(&mut &[11, 2, 0, 0, 0, 1, 4][..], 9).is_err());
}
