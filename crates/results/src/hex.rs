//! Many JSON readers round integers past 2^53, so hashes are written as text.

use std::fmt;

use serde::{Deserializer, Serializer, de};

pub fn serialize<T: Copy + Into<u128>, S: Serializer>(&value: &T, serializer: S) -> Result<S::Ok, S::Error> {
    let bytes = value.into().to_be_bytes();
    let digits = bytes.map(|byte| [byte >> 4, byte & 15].map(|digit| b"0123456789abcdef"[usize::from(digit)]));
    serializer.serialize_str(str::from_utf8(digits[16 - size_of::<T>()..].as_flattened()).expect("digits are ASCII"))
}

pub fn deserialize<'de, T: TryFrom<u128>, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    deserializer.deserialize_str(Digits)?.try_into().map_err(|_| de::Error::custom("too many hex digits"))
}

struct Digits;

impl de::Visitor<'_> for Digits {
    type Value = u128;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("hex digits")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<u128, E> {
        u128::from_str_radix(text, 16).map_err(E::custom)
    }
}

/// The same for a [`Digest`](ledgerline_core::Digest).
pub mod digest {
    use ledgerline_core::Digest;

    pub fn serialize<S: serde::Serializer>(digest: &Digest, serializer: S) -> Result<S::Ok, S::Error> {
        super::serialize(&u128::from_be_bytes(digest.0), serializer)
    }

    pub fn deserialize<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Digest, D::Error> {
        super::deserialize(deserializer).map(|value: u128| Digest(value.to_be_bytes()))
    }
}
