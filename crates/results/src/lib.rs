//! What a run leaves. Each node writes a part file with a [`PartWriter`], and whoever collects the run turns the
//! parts into the output [`Folder`].
//!
//! ```
//! use ledgerline_core::Digest;
//! use ledgerline_results::{PartWriter, Report, prepare};
//!
//! # let scratch = tempfile::tempdir()?;
//! # let (out, part) = (scratch.path().join("out"), scratch.path().join("part"));
//! let folder = prepare(&out)?;
//! let writer = PartWriter::create(&part, 0, Some(folder.staging()))?;
//! writer.tile(0, "a", 0, 7, Digest::of(b"bytes"))?;
//! writer.piece("notes.txt", 0, b"hello")?;
//! writer.finish()?;
//! folder.assemble(&[part], &Report { nodes: 1, tiles: 1, ..Report::default() })?;
//! assert_eq!(std::fs::read(out.join("notes.txt"))?, b"hello");
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod arguments;
mod checksum;
mod contents;
mod earlier;
mod error;
mod folder;
mod gather;
mod headings;
mod hex;
mod names;
mod only;
mod origins;
mod part;
mod partial;
mod provenance;
mod replaced;
mod report;
mod staged;
mod tiles;

pub use arguments::path_in;
pub use checksum::Checksum;
pub use contents::{Contents, Piece, Query};
pub use earlier::{latest_aside, published_files};
pub use error::{Error, Result};
pub use folder::{Folder, prepare};
pub use gather::{Intake, Part};
pub use ledgerline_files::in_parallel;
pub use names::{
    EARLIER_FOLDER, PARTIAL_FOLDER, READS_FILE, REPLACED_FOLDER, REPORT_FILE, TILES_FILE, TRACE_FILE, check_file_name,
    dump_file, trace_share,
};
pub use only::Only;
pub use origins::{file_of, label};
pub use part::{ANY_SIZE, Found, PartWriter, Unpacked, check_part};
pub use provenance::{FIRST_RELEASE, Provenance, RELEASE, START_ENV, Source, Start};
pub use report::{ERROR_FIELD, Report, Status, check_field_name};
pub use tiles::{TileLine, read_tiles};

fn sync(path: &std::path::Path) -> Result<()> {
    error::At::at(ledgerline_files::sync(path), path)
}
