//! The compiled form of a list: about 30 bytes a task, decoded without a branch that depends on the values.
//!
//! All numbers are little-endian.
//!
//! | part | layout |
//! | --- | --- |
//! | file | one frame of [`FRAMING`], whose body is the width of an access in bytes (u8), entries, 8 bytes of padding |
//! | tile | 0 (u8), bytes (u32), group (u64), seed (u64), the name's length (u32), the name |
//! | task | count of accesses (u8, or 255 and then u64), widths (u8), `arg`, `work`, `sleep_us`, accesses |
//! | widths | two bits for each of the three numbers, which choose among [`NUMBER_WIDTHS`] |
//! | access | `tile << 2 \| mode`, in as few bytes as the list's last tile needs |

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use ledgerline::Arg;
use ledgerline::raw::{Access, Mode, TileId};
use ledgerline_files::Framing;
use memmap2::Mmap;

use crate::Error;
use crate::mix::Mix;

/// The last magic byte is the format's version.
const FRAMING: Framing = Framing { magic: b"LLLIST\0\x01", length_bytes: 0 };
const CHECKED_FROM: usize = FRAMING.header_bytes();
/// Lets any number be read as a whole word and then masked.
const PADDING: [u8; 8] = [0; 8];
const TILE: u8 = 0;
const MANY_ACCESSES: u8 = u8::MAX;
const NUMBER_WIDTHS: [usize; 4] = [0, 2, 4, 8];
const NUMBER_MASKS: [u64; 4] = [0, u16::MAX as u64, u32::MAX as u64, u64::MAX];

/// A tile's declaration, with its defaults filled in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tile<'a> {
    /// Its name.
    pub name: &'a str,
    /// Its size, a multiple of 8.
    pub bytes: u32,
    /// Its group.
    pub group: u64,
    /// What its first value is made from.
    pub seed: u64,
}

impl Tile<'_> {
    /// What the tile adds to the list's hash, apart from its size and group.
    #[inline]
    pub fn fingerprint(&self) -> u64 {
        (self.name, self.seed).fold(0)
    }
}

/// One line of a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry<'a> {
    /// The next tile.
    Tile(Tile<'a>),
    /// The next task, and its accesses.
    Task(Mix, &'a [Access]),
}

fn access_width(tiles: usize) -> usize {
    (usize::BITS - tiles.leading_zeros() + 2).div_ceil(8) as usize
}

/// Encodes a stretch of a list.
pub(crate) struct Encoder {
    bytes: Vec<u8>,
    access_width: usize,
}

impl Encoder {
    /// `tiles` counts those of the whole list.
    pub fn new(tiles: usize) -> Self {
        Self { bytes: Vec::new(), access_width: access_width(tiles) }
    }

    pub fn tile(&mut self, tile: Tile) {
        self.bytes.push(TILE);
        self.put(tile.bytes.into(), 4);
        self.put(tile.group, 8);
        self.put(tile.seed, 8);
        self.put(tile.name.len() as u64, 4);
        self.bytes.extend_from_slice(tile.name.as_bytes());
    }

    pub fn task(&mut self, mix: Mix, accesses: &[Access]) {
        let count = u8::try_from(accesses.len()).unwrap_or(MANY_ACCESSES);
        self.bytes.push(count);
        if count == MANY_ACCESSES {
            self.put(accesses.len() as u64, 8);
        }
        let numbers = [mix.arg, mix.work, mix.sleep_us];
        let codes = numbers.map(|number| NUMBER_MASKS.iter().filter(|mask| number > **mask).count());
        self.bytes.push((codes[0] | codes[1] << 2 | codes[2] << 4) as u8);
        for (number, code) in numbers.into_iter().zip(codes) {
            self.put(number, NUMBER_WIDTHS[code]);
        }
        for access in accesses {
            self.put(u64::from(access.tile) << 2 | access.mode as u64, self.access_width);
        }
    }

    pub fn finish(self) -> Vec<u8> {
        self.bytes
    }

    fn put(&mut self, number: u64, width: usize) {
        let end = self.bytes.len() + width;
        self.bytes.extend_from_slice(&number.to_le_bytes());
        self.bytes.truncate(end);
    }
}

/// Writes the encoded stretches of a list of `tiles` tiles.
pub(crate) fn write(path: &Path, tiles: usize, stretches: &[Vec<u8>]) -> io::Result<()> {
    let width = [access_width(tiles) as u8];
    let body =
        Vec::from_iter([&width[..]].into_iter().chain(stretches.iter().map(Vec::as_slice)).chain([&PADDING[..]]));
    // A node of an earlier run may still have the old file mapped, so it is replaced and not truncated.
    let draft = path.with_added_extension("draft");
    let mut file = BufWriter::new(File::create(&draft)?);
    file.write_all(&FRAMING.header(0, &body))?;
    body.iter().try_for_each(|bytes| file.write_all(bytes))?;
    file.flush()?;
    std::fs::rename(draft, path)
}

/// A compiled list, mapped into memory.
pub struct List {
    map: Mmap,
}

impl List {
    /// Maps the file that [`compile`](crate::compile) wrote, and checks its version and checksum.
    pub fn open(path: &Path) -> Result<Self, Error> {
        Self::map(path).map_err(|cause| Error::Unreadable { path: path.into(), cause })
    }

    fn map(path: &Path) -> io::Result<Self> {
        // SAFETY: a compiled list is never written to once it has its name.
        let map = unsafe { Mmap::map(&File::open(path)?) }?;
        if !map.starts_with(FRAMING.magic) || map.len() <= CHECKED_FROM + PADDING.len() {
            return Err(io::Error::other("it is not a list that this version of Ledgerline compiled"));
        }
        if FRAMING.split(0, &map).is_none() || !(1..=8).contains(&map[CHECKED_FROM]) {
            return Err(io::Error::other("the compiled list is damaged; run the command again to remake it"));
        }
        Ok(Self { map })
    }

    /// Its entries, from the first.
    pub fn entries(&self) -> Entries<'_> {
        Entries {
            rest: &self.map[CHECKED_FROM + 1..],
            access_width: self.map[CHECKED_FROM].into(),
            accesses: Vec::new(),
        }
    }
}

/// A pass over a [`List`]. It is no `Iterator`, because each task's accesses are lent from one reused buffer.
pub struct Entries<'a> {
    rest: &'a [u8],
    access_width: usize,
    accesses: Vec<Access>,
}

/// A compiled list has the right checksum, and yet is not one that [`compile`](crate::compile) could have written.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the compiled list is malformed; run the command again to remake it")]
pub struct Malformed;

impl Entries<'_> {
    /// How many bytes of the list are still to come.
    pub fn bytes_left(&self) -> usize {
        self.rest.len()
    }

    /// The next entry, or `None` at the end.
    #[inline(always)]
    pub fn next_entry(&mut self) -> Result<Option<Entry<'_>>, Malformed> {
        if self.rest.len() == PADDING.len() {
            return Ok(None);
        }
        let count = match self.take(1, 0xFF)? as u8 {
            TILE => return Ok(Some(Entry::Tile(self.tile()?))),
            MANY_ACCESSES => self.take(8, u64::MAX)? as usize,
            count => count.into(),
        };
        let codes = self.take(1, 0xFF)? as usize;
        let mix = Mix { arg: self.number(codes)?, work: self.number(codes >> 2)?, sleep_us: self.number(codes >> 4)? };
        let (rest, width) = (self.rest, self.access_width);
        self.rest = rest.get(count.saturating_mul(width)..).ok_or(Malformed)?;
        if self.accesses.len() < count {
            self.accesses.resize(count, Access { tile: 0, mode: Mode::Read });
        }
        let mask = u64::MAX >> (64 - 8 * width);
        for (index, access) in self.accesses[..count].iter_mut().enumerate() {
            let packed = word(rest, index * width)? & mask;
            *access = Access { tile: (packed >> 2) as TileId, mode: Mode::ALL[packed as usize & 3] };
        }
        Ok(Some(Entry::Task(mix, &self.accesses[..count])))
    }

    #[inline(always)]
    fn tile(&mut self) -> Result<Tile<'_>, Malformed> {
        let bytes = self.take(4, u32::MAX.into())? as u32;
        let (group, seed) = (self.take(8, u64::MAX)?, self.take(8, u64::MAX)?);
        let length = self.take(4, u32::MAX.into())? as usize;
        let name = self.rest.split_off(..length).and_then(|name| std::str::from_utf8(name).ok());
        Ok(Tile { name: name.ok_or(Malformed)?, bytes, group, seed })
    }

    #[inline(always)]
    fn number(&mut self, code: usize) -> Result<u64, Malformed> {
        self.take(NUMBER_WIDTHS[code & 3], NUMBER_MASKS[code & 3])
    }

    #[inline(always)]
    fn take(&mut self, width: usize, mask: u64) -> Result<u64, Malformed> {
        let number = word(self.rest, 0)? & mask;
        self.rest = &self.rest[width..];
        Ok(number)
    }
}

#[inline(always)]
fn word(bytes: &[u8], at: usize) -> Result<u64, Malformed> {
    let word = bytes.get(at..at + 8).ok_or(Malformed)?;
    Ok(u64::from_le_bytes(word.try_into().expect("the range is 8 bytes long")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_that_overruns_the_list_is_an_error() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("list");
        for entry in [&[TILE][..], &[200, 0], &[MANY_ACCESSES; 9]] {
            write(&path, 1, &[entry.to_vec()]).unwrap();
            assert_eq!(List::open(&path).unwrap().entries().next_entry(), Err(Malformed));
        }
    }
}
