//! `tiles.jsonl`. A large grid has millions of tiles, so all cores share the writing and the reading.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek, SeekFrom, Write};
use std::path::Path;

use ledgerline_core::{Digest, NodeId};
use ledgerline_files::in_parallel;
use serde::{Deserialize, Serialize};

use crate::error::At;
use crate::{Error, Result, TILES_FILE, hex};

/// How many lines one thread writes at a time, and how many are held as text at once.
const LINES_A_THREAD: usize = 1 << 12;
const LINES_AT_ONCE: usize = 32 * LINES_A_THREAD;
/// One thread reads the lines that begin within so many bytes.
const STRETCH_BYTES: u64 = 1 << 20;

/// A line of `tiles.jsonl`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TileLine {
    /// The tile's name.
    pub tile: String,
    /// The number of the task that last wrote it, or 0.
    pub version: u64,
    /// That version's stamp, written as 16 hex digits.
    #[serde(with = "hex")]
    pub stamp: u64,
    /// The XXH3-128 of its bytes, written as 32 hex digits.
    #[serde(with = "hex::digest")]
    pub xxh3: Digest,
    /// Its owner.
    pub node: NodeId,
}

pub(crate) fn write_tiles<N: Sync>(tiles: &[(N, TileLine)], file: &mut impl Write) -> io::Result<()> {
    let text_of = |tiles: &&[(N, TileLine)]| {
        let mut text = Vec::with_capacity(160 * tiles.len());
        for (_, line) in *tiles {
            serde_json::to_writer(&mut text, line)?;
            text.push(b'\n');
        }
        io::Result::Ok(text)
    };
    for tiles in tiles.chunks(LINES_AT_ONCE) {
        let texts = in_parallel(&Vec::from_iter(tiles.chunks(LINES_A_THREAD)), text_of)?;
        texts.iter().try_for_each(|text| file.write_all(text))?;
    }
    Ok(())
}

/// Reads the tiles in the output folder `out`, in tile order.
pub fn read_tiles(out: &Path) -> Result<Vec<TileLine>> {
    let path = out.join(TILES_FILE);
    let starts = Vec::from_iter((0..path.metadata().at(&path)?.len()).step_by(STRETCH_BYTES as usize));
    let stretches = in_parallel(&starts, |&start| read_stretch(&path, start))?;
    let mut tiles = Vec::with_capacity(stretches.iter().map(Vec::len).sum());
    stretches.into_iter().for_each(|stretch| tiles.extend(stretch));
    Ok(tiles)
}

fn read_stretch(path: &Path, start: u64) -> Result<Vec<TileLine>> {
    let (mut file, mut place) = (BufReader::with_capacity(64 << 10, File::open(path).at(path)?), 0);
    if start > 0 {
        place = file.seek(SeekFrom::Start(start - 1)).at(path)? + file.skip_until(b'\n').at(path)? as u64;
    }
    let (mut tiles, mut line) = (Vec::new(), Vec::new());
    while place < start + STRETCH_BYTES && file.read_until(b'\n', &mut line).at(path)? > 0 {
        if !line.trim_ascii().is_empty() {
            let damaged = |why| Error::damaged(path, format!("in the line that begins at byte {place}: {why}"));
            tiles.push(serde_json::from_slice(&line).map_err(damaged)?);
        }
        place += line.len() as u64;
        line.clear();
    }
    Ok(tiles)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_line_is_read_once_wherever_the_stretches_end() {
        let out = tempfile::tempdir().unwrap();
        let line = |number: usize, letters: usize| {
            let (stamp, xxh3) = (number as u64, Digest::of(&number.to_le_bytes()));
            ((), TileLine { tile: "a".repeat(letters), version: 1, stamp, xxh3, node: 0 })
        };
        let bare = serde_json::to_string(&line(7, 0).1).unwrap();
        let right = format!(r#""stamp":"0000000000000007","xxh3":"{}""#, line(7, 0).1.xxh3);
        assert!(bare.contains(&right), "{bare}");
        // The first line ends just before, at or after a stretch's end, or covers a whole stretch.
        for past in [0, 1, 2, STRETCH_BYTES as usize + 5] {
            let first = line(0, STRETCH_BYTES as usize - bare.len() - 2 + past);
            let tiles = Vec::from_iter([first].into_iter().chain((1..12_000).map(|number| line(number, number % 9))));
            write_tiles(&tiles, &mut File::create(out.path().join(TILES_FILE)).unwrap()).unwrap();
            assert!(read_tiles(out.path()).unwrap().iter().eq(tiles.iter().map(|(_, line)| line)));
        }
    }
}
