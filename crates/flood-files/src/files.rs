//! The one way to a flood's input files. No reader opens, maps or looks for a file by itself, so that what stands
//! behind this module decides where all bytes come from.
//!
//! Under `run` and `submit` the files are those of the run's [catalog](ledgerline_chunks), and each chunk is checked as it
//! is read. Any other file is then absent, even if it is on the disk. Elsewhere, they are read as they are, from the disk or from S3.

use std::ffi::OsString;
use std::fs::{DirEntry, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use ledgerline_chunks::objects::{self, Object};
use ledgerline_chunks::{Access, ENV, Input, Inputs};
use ledgerline_files::is_object;

use crate::{Error, Result, memory};

static INPUTS: LazyLock<Option<Inputs>> = LazyLock::new(|| {
    let access = Access::from_env(&std::env::var_os(ENV)?).ok_or_else(|| io::Error::other(format!("unset {ENV}")));
    Some(access.and_then(Inputs::open).unwrap_or_else(|error| end_process(&error)))
});

/// A reader must never learn that the committed bytes can't be had. It might take the file for another format, or the
/// error for the file's own, and go on.
fn end_process(error: &io::Error) -> ! {
    eprintln!("error: {error}");
    std::process::exit(ledgerline_files::CHANGED_INPUT_EXIT)
}

/// An open input file. Many threads may read it at once.
pub struct Bytes {
    file: Opened,
    len: u64,
}

enum Opened {
    Plain(File),
    Memory(Arc<Vec<u8>>),
    Object(Object),
    Checked(Input<'static>),
}

impl Bytes {
    /// Opens an input.
    pub fn open(path: &Path) -> Result<Bytes> {
        let opened = match INPUTS.as_ref().map(|inputs| inputs.file(path)) {
            _ if let Some(bytes) = memory::find(path) => {
                Ok(Bytes { len: bytes.len() as u64, file: Opened::Memory(bytes) })
            }
            None if is_object(path) => Object::open(path).map(|it| Bytes { len: it.bytes, file: Opened::Object(it) }),
            None => {
                File::open(path).and_then(|file| Ok(Bytes { len: file.metadata()?.len(), file: Opened::Plain(file) }))
            }
            Some(Some(input)) => Ok(Bytes { len: input.bytes(), file: Opened::Checked(input) }),
            Some(None) => {
                Err(io::Error::new(io::ErrorKind::NotFound, "it was not among the inputs when the run began"))
            }
        };
        opened.map_err(|error| Error::unreadable(path, error))
    }

    /// The file that has the run's extract of this name, and its place there.
    pub fn with_extract(name: &str) -> Option<(Bytes, std::ops::Range<u64>)> {
        let (list, place) = INPUTS.as_ref()?.extract(name)?;
        Some((Bytes { len: list.bytes(), file: Opened::Checked(list) }, place))
    }

    /// Its size in bytes.
    #[expect(clippy::len_without_is_empty, reason = "nobody asks")]
    pub fn len(&self) -> u64 {
        self.len
    }

    /// Fills a buffer with the bytes from an offset on.
    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.fill(buffer, offset, buffer.len() as u64 == self.len)
    }

    /// Says that these ranges, each an offset and a length, are about to be read.
    pub fn read_ahead(&self, ranges: impl Iterator<Item = (u64, u64)>) {
        if let Opened::Checked(input) = &self.file {
            input.read_ahead(ranges.map(|(offset, len)| offset..offset.saturating_add(len)));
        }
    }

    fn fill(&self, buffer: &mut [u8], offset: u64, reads_through: bool) -> io::Result<()> {
        let input = match &self.file {
            Opened::Plain(file) => return file.read_exact_at(buffer, offset),
            _ if buffer.is_empty() => return Ok(()),
            Opened::Memory(bytes) => return bytes.get(offset as usize..).unwrap_or_default().read_exact(buffer),
            Opened::Object(object) => {
                return self.check_range(offset, buffer.len()).and_then(|()| object.read_exact_at(buffer, offset));
            }
            Opened::Checked(input) if reads_through => input.read_through(),
            Opened::Checked(input) => *input,
        };
        self.check_range(offset, buffer.len())?;
        input.read_exact_at(buffer, offset).or_else(|error| end_process(&error))
    }

    fn check_range(&self, offset: u64, len: usize) -> io::Result<()> {
        if offset.checked_add(len as u64).is_none_or(|end| end > self.len) {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the file ends too early"));
        }
        Ok(())
    }

    /// So many bytes from an offset on. A length that reaches past the file's end takes no memory.
    pub fn range(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        self.check_range(offset, len)?;
        let mut bytes = vec![0; len];
        self.read_exact_at(&mut bytes, offset).map(|()| bytes)
    }

    /// Its first bytes, up to a count.
    pub fn start(&self, most: usize) -> io::Result<Vec<u8>> {
        self.range(0, self.len.min(most as u64) as usize)
    }

    /// Its bytes from an offset to the end, in order. On a cluster, this brings the whole file to the machine.
    pub fn stream_from(&self, offset: u64) -> impl Read {
        Stream { bytes: self, offset, hasher: None }
    }

    /// Has `read` read it from the start. Also returns the hash of the whole file, with the very bytes that `read` got.
    pub fn hashed<T>(&self, read: impl FnOnce(&mut dyn Read) -> T) -> io::Result<(T, [u8; 32])> {
        let mut hasher = blake3::Hasher::new();
        let mut stream = Stream { bytes: self, offset: 0, hasher: Some(&mut hasher) };
        let outcome = read(&mut stream);
        io::copy(&mut stream, &mut io::sink())?;
        Ok((outcome, hasher.finalize().into()))
    }
}

struct Stream<'a> {
    bytes: &'a Bytes,
    offset: u64,
    hasher: Option<&'a mut blake3::Hasher>,
}

impl Read for Stream<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.bytes.len.saturating_sub(self.offset).min(buffer.len() as u64) as usize;
        self.bytes.fill(&mut buffer[..count], self.offset, true)?;
        self.offset += count as u64;
        self.hasher.iter_mut().for_each(|hasher| _ = hasher.update(&buffer[..count]));
        Ok(count)
    }
}

/// A whole input file.
pub fn read(path: &Path) -> Result<Vec<u8>> {
    Bytes::open(path)?.start(usize::MAX).map_err(|error| Error::unreadable(path, error))
}

/// Says that the tasks of all nodes read the same parts of a file.
pub fn mark_common(path: &Path) {
    INPUTS.iter().filter_map(|inputs| inputs.file(path)).for_each(|input| input.mark_common());
}

/// Says that all nodes read large parts of a file. See [`Input::bring_whole`].
pub fn bring_whole(path: &Path) {
    INPUTS.iter().filter_map(|inputs| inputs.file(path)).for_each(Input::bring_whole);
}

/// Whether an input is a file.
pub fn is_file(path: &Path) -> bool {
    let look = || if is_object(path) { Object::open(path).is_ok() } else { path.is_file() };
    memory::find(path).is_some() || INPUTS.as_ref().map_or_else(look, |inputs| inputs.file(path).is_some())
}

/// Whether an input is a folder.
pub fn is_folder(path: &Path) -> bool {
    let look = || if is_object(path) { objects::is_folder(path) } else { path.is_dir() };
    INPUTS.as_ref().map_or_else(look, |inputs| inputs.is_folder(path))
}

/// Whether an input is a symbolic link.
pub fn is_link(path: &Path) -> bool {
    INPUTS.as_ref().map_or_else(|| path.is_symlink(), |inputs| inputs.is_link(path))
}

/// The file that a link leads to, or else the path itself.
pub fn followed(path: &Path) -> PathBuf {
    let text = |link: &Path| INPUTS.as_ref().map_or_else(|| link.read_link().ok(), |inputs| inputs.read_link(link));
    // The system gives up after so many too.
    let steps = std::iter::successors(Some(path.to_owned()), |link| Some(link.parent()?.join(text(link)?)));
    steps.take(40).last().expect("it has the first")
}

/// The names in a folder, in order, and whether each is a folder. What is no folder has none.
pub fn list(folder: &Path) -> Result<Vec<(OsString, bool)>> {
    if let Some(inputs) = &*INPUTS {
        return Ok(inputs.list(folder));
    }
    let folder = if folder.as_os_str().is_empty() { Path::new(".") } else { folder };
    if !is_folder(folder) {
        return Ok(Vec::new());
    }
    if is_object(folder) {
        return Ok(objects::listing(folder).iter().map(|(name, bytes)| (name.into(), bytes.is_none())).collect());
    }
    let named = |entry: io::Result<DirEntry>| {
        let (entry, kind) = entry.and_then(|entry| entry.file_type().map(|kind| (entry, kind)))?;
        Ok((entry.file_name(), kind.is_dir() || (kind.is_symlink() && is_folder(&entry.path()))))
    };
    let names = std::fs::read_dir(folder).and_then(|entries| entries.map(named).collect::<io::Result<Vec<_>>>());
    let mut names = names.map_err(|error| Error::unreadable(folder, error))?;
    names.sort();
    Ok(names)
}
