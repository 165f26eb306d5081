//! How a machine's state and commands are stored: in MessagePack, which names each field, and then LZ4, which takes
//! back most of the room that the names cost.
//!
//! So a stored type can gain a field that has `#[serde(default)]`, or a variant, without a new format.

use std::collections::HashMap;
use std::io;

use rmpv::Value;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) fn encode(value: &impl Serialize) -> io::Result<Vec<u8>> {
    Ok(lz4_flex::block::compress_prepend_size(&rmp_serde::to_vec_named(value).map_err(io::Error::other)?))
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    rmp_serde::from_slice(&lz4_flex::block::decompress_size_prepended(bytes).map_err(unreadable)?).map_err(unreadable)
}

/// Encodes two values. [`decode`] reads the first alone.
pub(crate) fn encode_both(first: &impl Serialize, second: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut bytes = rmp_serde::to_vec_named(first).map_err(io::Error::other)?;
    rmp_serde::encode::write_named(&mut bytes, second).map_err(io::Error::other)?;
    Ok(lz4_flex::block::compress_prepend_size(&bytes))
}

/// The second value is the default if only one was encoded.
pub(crate) fn decode_both<A: DeserializeOwned, B: DeserializeOwned + Default>(bytes: &[u8]) -> io::Result<(A, B)> {
    let mut rest = &lz4_flex::block::decompress_size_prepended(bytes).map_err(unreadable)?[..];
    let first = rmp_serde::from_read(&mut rest).map_err(unreadable)?;
    Ok((first, if rest.is_empty() { B::default() } else { rmp_serde::from_slice(rest).map_err(unreadable)? }))
}

/// Converts a value from the postcard of format 2, which has the layout of `Old`. It fails unless a `New` keeps all of it.
pub(crate) fn upgrade<Old, New>(bytes: &[u8]) -> io::Result<Vec<u8>>
where
    Old: Serialize + DeserializeOwned,
    New: Serialize + DeserializeOwned,
{
    let old = encode(&postcard::from_bytes::<Old>(bytes).map_err(unreadable)?)?;
    let new = encode(&decode::<New>(&old)?)?;
    dropped(&decode(&old)?, &decode(&new)?).map_or(Ok(new), |part| Err(unreadable(format!("{part} would be lost"))))
}

/// A field or value of `old` that `new` lacks.
fn dropped<'a>(old: &'a Value, new: &Value) -> Option<&'a Value> {
    match (old, new) {
        (Value::Map(old), Value::Map(new)) => {
            let new: HashMap<_, _> = new.iter().map(|(key, value)| (key.to_string(), value)).collect();
            old.iter().find_map(|(key, old)| new.get(&key.to_string()).map_or(Some(key), |new| dropped(old, new)))
        }
        (Value::Array(old), Value::Array(new)) if old.len() <= new.len() => {
            old.iter().zip(new).find_map(|(old, new)| dropped(old, new))
        }
        _ => (old != new).then_some(old),
    }
}

fn unreadable(why: impl std::fmt::Display) -> io::Error {
    let message = format!("the registry's state can't be read ({why}): was it written by a later release?");
    io::Error::new(io::ErrorKind::InvalidData, message)
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, Serialize, Deserialize)]
    struct Old {
        size: u32,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct New {
        #[serde(default)]
        added: u8,
        size: u32,
    }

    #[test]
    fn a_second_value_may_be_missing_or_ignored() {
        let (one, two) = (encode(&7).unwrap(), encode_both(&7, &8).unwrap());
        assert_eq!([&one, &two].map(|it| decode_both(it).unwrap()), [(7, 0), (7, 8)]);
        assert_eq!(decode::<u8>(&two).unwrap(), 7);
    }

    #[test]
    fn a_type_may_gain_a_field_but_never_drops_one() {
        let upgraded = upgrade::<Vec<Old>, Vec<New>>(&[1, 7]).unwrap();
        assert_eq!(decode::<Vec<New>>(&upgraded).unwrap(), [New { added: 0, size: 7 }]);
        assert!(upgrade::<New, Old>(&[1, 7]).unwrap_err().to_string().contains("\"added\" would be lost"));
    }
}
