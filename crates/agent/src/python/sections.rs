//! Tells the builder which parts of a compiled file are the same in equal builds.

use std::io::{self, Write};
use std::path::Path;

use elf::ElfBytes;
use elf::abi::{SHF_ALLOC, SHT_NOBITS, SHT_NOTE};
use elf::endian::AnyEndian;
use elf::section::SectionHeader;

/// Prints the offset and size of each section that a process gets of an ELF file, less the notes. Symbols, debugging data
/// and ids differ in equal builds. A file that lists no sections counts as one.
pub fn print_loaded_sections(file: &Path) -> io::Result<()> {
    let bytes = std::fs::read(file)?;
    let is_loaded =
        |it: &SectionHeader| it.sh_flags & u64::from(SHF_ALLOC) != 0 && ![SHT_NOTE, SHT_NOBITS].contains(&it.sh_type);
    let places = match ElfBytes::<AnyEndian>::minimal_parse(&bytes).ok().and_then(|it| it.section_headers()) {
        Some(sections) => Vec::from_iter(sections.iter().filter(is_loaded).map(|it| (it.sh_offset, it.sh_size))),
        None => vec![(0, bytes.len() as u64)],
    };
    places.iter().try_for_each(|(offset, size)| writeln!(io::stdout(), "{offset} {size}"))
}
