//! Blosc, which is Zarr 2's usual compression. Its own C library decodes it.

/// A chunk's bytes, if there are at most so many.
pub(super) fn decode(stored: &[u8], most: usize) -> Result<Vec<u8>, String> {
    let mut len = 0;
    // SAFETY: the library reads only the `stored.len()` bytes that it is told of, and writes only `len`.
    let is_sound = unsafe { blosc_src::blosc_cbuffer_validate(stored.as_ptr().cast(), stored.len(), &mut len) } == 0;
    if !is_sound || len > most {
        return Err("its Blosc header is wrong".to_owned());
    }
    let mut bytes = vec![0u8; len];
    // SAFETY: the buffer has been validated, which the library asks for, and it writes at most `len` bytes.
    let count = unsafe { blosc_src::blosc_decompress_ctx(stored.as_ptr().cast(), bytes.as_mut_ptr().cast(), len, 1) };
    (usize::try_from(count) == Ok(len))
        .then_some(bytes)
        .ok_or_else(|| "it is damaged, or compressed by Snappy".to_owned())
}
