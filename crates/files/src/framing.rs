//! Checksums around stored bytes. Every stored format describes itself with one of these two layouts.

use std::hash::Hasher;

use twox_hash::{XxHash3_64, XxHash3_128};

const CHECKSUM_BYTES: usize = 8;

/// The layout of a frame: magic bytes, the body's length, its XXH3-64, and the body. Numbers are little-endian.
///
/// The checksum has a seed. If that is the frame's index, a frame that is lost or moved shows too.
#[derive(Clone, Copy)]
pub struct Framing {
    /// What each frame begins with, if anything.
    pub magic: &'static [u8],
    /// The width of the length, up to 8. With 0, the body is all that follows.
    pub length_bytes: usize,
}

impl Framing {
    /// The size of what comes before a body.
    pub const fn header_bytes(self) -> usize {
        self.magic.len() + self.length_bytes + CHECKSUM_BYTES
    }

    /// What to write before the body that is made of `parts`. The caller sees to it that the length fits.
    pub fn header(self, seed: u64, parts: &[&[u8]]) -> Vec<u8> {
        let checksum = match parts {
            [body] => XxHash3_64::oneshot_with_seed(seed, body),
            _ => {
                let mut hasher = XxHash3_64::with_seed(seed);
                parts.iter().for_each(|part| hasher.write(part));
                hasher.finish()
            }
        };
        let length = parts.iter().map(|part| part.len() as u64).sum::<u64>();
        [self.magic, &length.to_le_bytes()[..self.length_bytes], &checksum.to_le_bytes()].concat()
    }

    /// The length that a header claims, for a reader that has yet to read the body. Nothing has checked it.
    pub fn claimed_length(self, header: &[u8]) -> Option<usize> {
        let mut length = [0; 8];
        length[..self.length_bytes].copy_from_slice(header.strip_prefix(self.magic)?.get(..self.length_bytes)?);
        u64::from_le_bytes(length).try_into().ok()
    }

    /// The body of the frame at the start of `bytes` and what follows it, unless that frame is damaged or cut short.
    pub fn split(self, seed: u64, bytes: &[u8]) -> Option<(&[u8], &[u8])> {
        let (header, rest) = bytes.split_at_checked(self.header_bytes())?;
        let length = if self.length_bytes == 0 { rest.len() } else { self.claimed_length(header)? };
        rest.split_at_checked(length).filter(|(body, _)| self.header(seed, &[body]) == header)
    }
}

/// The layout of a small file that is read whole: magic bytes, a body, and a hash of both.
#[derive(Clone, Copy)]
pub struct Envelope {
    /// What the file begins with.
    pub magic: &'static [u8],
    /// What it ends with.
    pub trailer: Trailer,
}

/// The hash that ends an [`Envelope`].
#[derive(Clone, Copy)]
pub enum Trailer {
    /// 16 bytes, big-endian.
    Xxh3,
    /// 32 bytes.
    Blake3,
}

impl Trailer {
    fn of(self, bytes: &[u8]) -> Vec<u8> {
        match self {
            Self::Xxh3 => XxHash3_128::oneshot(bytes).to_be_bytes().into(),
            Self::Blake3 => blake3::hash(bytes).as_bytes().into(),
        }
    }
}

impl Envelope {
    /// The file that holds `body`.
    pub fn seal(self, body: &[u8]) -> Vec<u8> {
        let mut file = [self.magic, body].concat();
        file.extend(self.trailer.of(&file));
        file
    }

    /// The body of `file`, unless it is damaged or of another kind.
    pub fn open(self, file: &[u8]) -> Option<&[u8]> {
        let (hashed, hash) = file.split_at(file.len().checked_sub(self.trailer.of(&[]).len())?);
        hashed.strip_prefix(self.magic).filter(|_| self.trailer.of(hashed) == hash)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every way to cut `whole` short or to flip one bit of a byte.
    fn spoiled(whole: &[u8]) -> impl Iterator<Item = Vec<u8>> {
        (0..whole.len())
            .flat_map(|at| [whole[..at].to_vec(), [&whole[..at], &[whole[at] ^ 4], &whole[at + 1..]].concat()])
    }

    #[test]
    fn a_frame_comes_back_only_whole_and_in_its_place() {
        for (magic, length_bytes) in [(&b"LL"[..], 8), (b"", 4), (b"LL", 0)] {
            let framing = Framing { magic, length_bytes };
            let frame = [&framing.header(3, &[b"bo", b"dy"])[..], b"body"].concat();
            assert_eq!(framing.split(3, &frame), Some((&b"body"[..], &[][..])));
            assert_eq!(framing.split(4, &frame), None);
            assert!(spoiled(&frame).all(|frame| framing.split(3, &frame).is_none()));
        }
    }

    #[test]
    fn an_envelope_opens_only_whole() {
        for trailer in [Trailer::Xxh3, Trailer::Blake3] {
            let envelope = Envelope { magic: b"LL", trailer };
            let file = envelope.seal(b"body");
            assert_eq!(envelope.open(&file), Some(&b"body"[..]));
            assert!(spoiled(&file).all(|file| envelope.open(&file).is_none()));
        }
    }
}
