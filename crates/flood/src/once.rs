//! Working out a value in one task, and giving it to every node.

use std::sync::Arc;

use ledgerline::{Flow, Read, Result};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::settings::MOST_READ_BYTES;

/// The first read has the value's length, and as many of its bytes as fit in this.
const FIRST_BYTES: usize = 1 << 14;

/// Waits for the value of `work`, of any size. `key` stands for all that it depends on.
pub fn value<T: Serialize + DeserializeOwned>(
    flow: &mut Flow,
    (name, key): (&'static str, u64),
    work: impl Fn() -> Result<T> + Send + Sync + 'static,
) -> Result<T> {
    // A second task sends the rest. It works the value out again only if it runs in another process than the first.
    let known = Mutex::new(None::<Arc<[u8]>>);
    let bytes = Arc::new(move || -> Result<Arc<[u8]>> {
        let mut known = known.lock();
        if known.is_none() {
            let bytes = postcard::to_stdvec(&work()?)?;
            *known = Some([&(bytes.len() as u64).to_le_bytes()[..], &bytes].concat().into());
        }
        Ok(known.clone().expect("it has been worked out"))
    });
    let mut fetch = |range: std::ops::Range<usize>| -> Result<Vec<u8>> {
        let (bytes, firsts) = (Arc::clone(&bytes), range.clone().step_by(MOST_READ_BYTES));
        let part =
            |first: usize| flow.tile::<u8>(&format!("{name} {first}"), MOST_READ_BYTES.min(range.end - first), 0);
        let parts = Vec::from_iter(firsts.map(part));
        let accesses = (None::<Read<u8>>, Vec::from_iter(parts.iter().map(|part| part.write())));
        flow.task_with(name, key, accesses, move |_, (_, parts)| -> Result<()> {
            for (part, bytes) in parts.into_iter().zip(bytes()?[range.start..].chunks(MOST_READ_BYTES)) {
                part.iter_mut().zip(bytes).for_each(|(to, byte)| *to = *byte);
            }
            Ok(())
        });
        Ok(parts.into_iter().map(|part| flow.read(part)).collect::<Result<Vec<_>>>()?.concat())
    };
    let mut all = fetch(0..FIRST_BYTES)?;
    let end = size_of::<u64>() + u64::from_le_bytes(*all.first_chunk().expect("it is longer")) as usize;
    if end > FIRST_BYTES {
        all.extend(fetch(FIRST_BYTES..end)?);
    }
    Ok(postcard::from_bytes(&all[size_of::<u64>()..end])?)
}
