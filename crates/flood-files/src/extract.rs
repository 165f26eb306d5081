//! One of a run's [extracts](ledgerline_chunks::Extracts).

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::files::Bytes;

/// An extract's bytes.
pub enum Extract {
    /// This process has made it.
    Made(Arc<Vec<u8>>),
    /// It is this part of the run's hash list.
    Committed(Bytes, Range<u64>),
}

impl Extract {
    /// The one with this name, if the run has it.
    pub fn committed(name: &str) -> Option<Extract> {
        Bytes::with_extract(name).map(|(list, place)| Extract::Committed(list, place))
    }

    /// Its size in bytes.
    #[expect(clippy::len_without_is_empty, reason = "nobody asks")]
    pub fn len(&self) -> usize {
        match self {
            Extract::Made(bytes) => bytes.len(),
            Extract::Committed(_, place) => (place.end - place.start) as usize,
        }
    }

    /// The value that [`append`] has written to this part of it.
    pub fn value<T: DeserializeOwned>(&self, part: Range<usize>) -> T {
        let bytes = match self {
            Extract::Made(bytes) => Cow::Borrowed(&bytes[part]),
            Extract::Committed(list, place) => {
                list.range(place.start + part.start as u64, part.len()).expect("it lies inside the list").into()
            }
        };
        postcard::from_bytes(&bytes).expect("this build has written these bytes, and they have been checked")
    }
}

/// Adds a value to the bytes of an extract.
pub fn append(bytes: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, bytes).expect("these types always serialise")
}
