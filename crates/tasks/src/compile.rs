//! From a task-list file to its compiled form, in two parallel passes.
//!
//! The first pass only finds the tiles, and ignores mistakes. The second checks every line against that table and
//! encodes it. So chunks don't depend on each other, and the mistake that is reported is always the first in the file.

use std::borrow::Cow;
use std::convert::Infallible;
use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::path::Path;

use foldhash::HashMap;
use ledgerline::raw::{Access, Mode, TileId};
use ledgerline_files::in_parallel;
use memchr::{memchr, memchr_iter, memmem};
use memmap2::Mmap;

use crate::Error;
use crate::compiled::{self, Encoder, Tile};
use crate::line::{self, Line, Text, quoted};

const CHUNK_BYTES: usize = 1 << 20;
const BYTE_ORDER_MARK: &[u8] = "\u{FEFF}".as_bytes();

/// Checks the task list at `list`, which may be a pipe, and writes its compiled form to `target`.
/// The same list always compiles to the same bytes.
pub fn compile(list: &Path, target: &Path) -> Result<(), Error> {
    let text = load(list).map_err(|cause| Error::Unreadable { path: list.into(), cause })?;
    let text = (*text).as_ref();
    let text = text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text);
    let chunks = chunks(text);
    let Ok(declared) = in_parallel(&chunks, |chunk| Ok::<_, Infallible>(declarations(text, chunk.clone())));
    let table = Table::new(text, declared);
    let encoded = in_parallel(&chunks, |chunk| table.encode(chunk.clone()))
        .map_err(|(offset, why)| Error::Refused { path: list.into(), line: line_number(text, offset), why })?;
    compiled::write(target, table.tiles.len(), &encoded)
        .map_err(|cause| Error::Unwritable { path: target.into(), cause })
}

fn load(path: &Path) -> io::Result<Box<dyn AsRef<[u8]>>> {
    let mut file = File::open(path)?;
    if file.metadata()?.is_file() {
        // SAFETY: the map is only read. A list that is rewritten meanwhile gives a refusal or a signal, like any
        // other input that changes while it is being read.
        return Ok(Box::new(unsafe { Mmap::map(&file) }?));
    }
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    Ok(Box::new(bytes))
}

/// Splits the text between lines.
fn chunks(text: &[u8]) -> Vec<Range<usize>> {
    let mut chunks = Vec::new();
    let mut start = 0;
    while start < text.len() {
        let least = text.len().min(start + CHUNK_BYTES);
        let end = memchr(b'\n', &text[least..]).map_or(text.len(), |newline| least + newline + 1);
        chunks.push(start..end);
        start = end;
    }
    chunks
}

/// A chunk's lines, each with its offset in the text.
fn lines(text: &[u8], chunk: Range<usize>) -> impl Iterator<Item = (usize, &[u8])> {
    let mut next = chunk.start;
    memchr_iter(b'\n', &text[chunk.clone()]).chain([chunk.len()]).map(move |newline| {
        let end = chunk.start + newline;
        let start = std::mem::replace(&mut next, end + 1);
        (start, &text[start..end])
    })
}

fn line_number(text: &[u8], offset: usize) -> usize {
    memchr_iter(b'\n', &text[..offset]).count() + 1
}

struct Declaration<'a> {
    name: Cow<'a, str>,
    group: Option<u64>,
    offset: usize,
}

fn declarations(text: &[u8], chunk: Range<usize>) -> Vec<Declaration<'_>> {
    // A line that declares a tile has the key "tile" either as it stands or with an escape in it.
    let key = memmem::Finder::new(b"\"tile\"");
    let may_declare = |bytes: &[u8]| key.find(bytes).is_some() || memchr(b'\\', bytes).is_some();
    if !may_declare(&text[chunk.clone()]) {
        return Vec::new();
    }
    let declaration = |(offset, line)| match line::parse(line) {
        Ok(Line::Tile { name, group, .. }) => Some(Declaration { name, group, offset }),
        _ => None,
    };
    lines(text, chunk).filter(|(_, line)| may_declare(line)).filter_map(declaration).collect()
}

/// A name's first declaration.
struct Declared {
    number: usize,
    group: u64,
    offset: usize,
}

struct Table<'a> {
    text: &'a [u8],
    tiles: HashMap<Cow<'a, str>, Declared>,
}

impl<'a> Table<'a> {
    fn new(text: &'a [u8], declarations: Vec<Vec<Declaration<'a>>>) -> Self {
        let mut tiles = HashMap::default();
        tiles.reserve(declarations.iter().map(Vec::len).sum());
        for (number, Declaration { name, group, offset }) in declarations.into_iter().flatten().enumerate() {
            tiles.entry(name).or_insert(Declared { number, group: group.unwrap_or(number as u64), offset });
        }
        Self { text, tiles }
    }

    /// Encodes a chunk, or gives the offset of its first bad line and what is wrong with it.
    fn encode(&self, chunk: Range<usize>) -> Result<Vec<u8>, (usize, String)> {
        let mut encoder = Encoder::new(self.tiles.len());
        let mut accesses = Vec::new();
        for (offset, line) in lines(self.text, chunk) {
            let encoded = line::parse(line).and_then(|line| match line {
                Line::Blank => Ok(()),
                Line::Tile { name, bytes, seed, .. } => self.declared_here(&name, offset).map(|declared| {
                    let seed = seed.unwrap_or(declared.number as u64);
                    encoder.tile(Tile { name: &name, bytes, group: declared.group, seed });
                }),
                Line::Task { read, update, write, mix } => {
                    // `mix` sets every word of what it writes, so the runtime need not zero it first.
                    let lists = [(Mode::Read, &read[..]), (Mode::Update, &update), (Mode::Fill, &write)];
                    self.resolve(lists, offset, &mut accesses).map(|()| encoder.task(mix, &accesses))
                }
            });
            encoded.map_err(|why| (offset, why))?;
        }
        Ok(encoder.finish())
    }

    fn declared_here(&self, name: &str, offset: usize) -> Result<&Declared, String> {
        let declared = self.tiles.get(name).ok_or("the file changed while it was being read")?;
        if declared.offset != offset {
            let line = line_number(self.text, declared.offset);
            return Err(format!("tile {} is already declared on line {line}; names must be unique", quoted(name)));
        }
        if declared.number >= TileId::MAX as usize {
            return Err(format!("a list has at most {} tiles", TileId::MAX));
        }
        Ok(declared)
    }

    fn declared_before(&self, name: &str, offset: usize) -> Result<&Declared, String> {
        match self.tiles.get(name) {
            Some(declared) if declared.offset < offset => Ok(declared),
            Some(declared) => Err(format!(
                "tile {} is used before it is declared, on line {}; move that line up",
                quoted(name),
                line_number(self.text, declared.offset)
            )),
            None => Err(format!("tile {} is not declared; declare it on an earlier line", quoted(name))),
        }
    }

    /// Turns a task's names into `accesses`, and checks its outputs.
    fn resolve(&self, lists: [(Mode, &[Text]); 3], offset: usize, accesses: &mut Vec<Access>) -> Result<(), String> {
        accesses.clear();
        let mut outputs: Vec<&str> = Vec::new();
        for (mode, names) in lists {
            for Text(name) in names {
                let declared = self.declared_before(name, offset)?;
                accesses.push(Access { tile: declared.number as TileId, mode });
                if mode.is_output() {
                    outputs.push(name);
                }
            }
        }
        outputs.sort_unstable();
        match outputs.windows(2).find(|pair| pair[0] == pair[1]) {
            Some(pair) => Err(format!("tile {} is an output twice; list it once", quoted(pair[0]))),
            None => Ok(()),
        }
    }
}
