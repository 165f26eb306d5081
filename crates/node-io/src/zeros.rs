//! Leaving the zeros out of a payload. The rims of a grid are often mostly dry, still or empty.
//!
//! Each group of 32 words of 4 bytes becomes a mask, followed by those of its words that are not zero.

const GROUP: usize = u32::BITS as usize;
/// How much of a payload is looked at, in a few stretches, to decide whether to pack it.
const SAMPLE: (usize, usize) = (8, 256);

/// Packs a payload, if at least a quarter of it seems to be zeros and that makes it shorter.
pub fn pack(bytes: &[u8]) -> Option<Vec<u8>> {
    let words: &[u32] = bytemuck::try_cast_slice(bytes).ok().filter(|words: &&[u32]| words.len() >= GROUP)?;
    let (mut seen, mut zeros) = (0, 0);
    for stretch in words.chunks(words.len().div_ceil(SAMPLE.0)) {
        let sample = &stretch[..stretch.len().min(SAMPLE.1)];
        (seen, zeros) = (seen + sample.len(), zeros + sample.iter().filter(|&&word| word == 0).count());
    }
    if 4 * zeros < seen {
        return None;
    }
    let mut packed = Vec::new();
    for group in words.chunks(GROUP) {
        let (mut kept, mut count, mut mask) = ([0; GROUP + 1], 1, 0);
        if group.iter().fold(0, |any, word| any | word) != 0 {
            for (bit, &word) in group.iter().enumerate() {
                kept[count] = word;
                (count, mask) = (count + usize::from(word != 0), mask | u32::from(word != 0) << bit);
            }
        }
        kept[0] = mask;
        packed.extend_from_slice(bytemuck::cast_slice(&kept[..count]));
    }
    (packed.len() < bytes.len()).then_some(packed)
}

/// Fills `bytes` from what [`pack`] made of as many. Returns `None` if it is anything else.
pub fn unpack(packed: &[u8], bytes: &mut [u8]) -> Option<()> {
    let mut packed = bytemuck::try_cast_slice::<u8, u32>(packed).ok()?.iter();
    bytes.fill(0);
    for group in bytemuck::try_cast_slice_mut::<u8, u32>(bytes).ok()?.chunks_mut(GROUP) {
        let mut mask = *packed.next()?;
        while mask != 0 {
            *group.get_mut(mask.trailing_zeros() as usize)? = *packed.next()?;
            mask &= mask - 1;
        }
    }
    packed.next().is_none().then_some(())
}

#[cfg(test)]
mod tests {
    use ledgerline_core::Buffer;

    use super::*;

    #[test]
    fn sparse_words_come_back_whole_and_dense_ones_are_left_alone() {
        for (len, one_in) in [(32, 2), (33, 3), (1000, 2), (100_003, 7), (4096, 5000)] {
            let words = Vec::from_iter((1..=len).map(|index: u32| u32::from(index.is_multiple_of(one_in)) * index));
            let packed = Buffer::copy_of(&pack(bytemuck::cast_slice(&words)).unwrap(), 0);
            assert_eq!(packed.bytes().len() as u32, 4 * (len / one_in + len.div_ceil(32)));
            let mut back = vec![1_u32; words.len() + 32];
            unpack(packed.bytes(), bytemuck::cast_slice_mut(&mut back[..words.len()])).unwrap();
            assert_eq!(back[..words.len()], words);
            assert_eq!(unpack(packed.bytes(), bytemuck::cast_slice_mut(&mut back)), None);
        }
        assert_eq!(pack(bytemuck::cast_slice(&Vec::from_iter(0..1000_u32))), None);
    }
}
