//! The names of the files in an output folder.

use std::collections::BTreeSet;

use ledgerline_core::{NodeId, TileId};

use crate::{Error, Result};

/// A line for each tile. It appears last, and only when the run is complete.
pub const TILES_FILE: &str = "tiles.jsonl";
/// How the run ended.
pub const REPORT_FILE: &str = "report.json";
/// The values that `flow.read` handed to the program, with which `verify` takes the same branches.
pub const READS_FILE: &str = "reads.bin";
/// The timeline that `--trace` writes.
pub const TRACE_FILE: &str = "trace.json";
/// Holds the nodes' shares of the timeline until they are joined.
pub(crate) const TRACE_SHARES: &str = "trace.shares";
/// Holds an earlier run's results, from the start of the next run until one is complete and has no error.
pub const EARLIER_FOLDER: &str = "ledgerline-previous";
/// Holds the files that are ready of a run that is not complete.
pub const PARTIAL_FOLDER: &str = "ledgerline-partial";
/// Holds the files that were in the way of a run's own, and that no run had written. Nothing deletes them.
pub const REPLACED_FOLDER: &str = "ledgerline-replaced";
/// Lists the files that a run published, a name a line, so that the next run replaces those and no others.
pub(crate) const FILE_LIST: &str = ".ledgerline-files";
/// The report of a sequential run's latest flow, until its command completes the run.
pub(crate) const PENDING_REPORT: &str = ".ledgerline-pending-report";
/// The same for the tiles.
pub(crate) const PENDING_TILES: &str = ".ledgerline-pending-tiles";
/// Begins the names of the folder's own bookkeeping.
const PRIVATE_PREFIX: &str = ".ledgerline";

/// The file to which `--dump` writes a tile.
pub fn dump_file(tile: TileId) -> String {
    format!("data/{tile}.bin")
}

/// The piece in which a node delivers its share of the timeline: JSON values, each after a comma.
pub fn trace_share(node: NodeId) -> String {
    format!("{TRACE_SHARES}/{node}")
}

/// Refuses a name for a program's file that would leave the output folder or clash with the runtime's files.
pub fn check_file_name(name: &str) -> Result<()> {
    check_piece_name(name)?;
    if matches!(top(name), READS_FILE | TRACE_FILE | TRACE_SHARES | "data") {
        return Err(refusal(name, TAKEN));
    }
    Ok(())
}

/// Like [`check_file_name`], but allows the files that the runtime itself writes as pieces.
pub(crate) fn check_piece_name(name: &str) -> Result<()> {
    if name.split('/').any(|step| matches!(step, "" | "." | "..")) {
        return Err(refusal(name, "give a path inside the output folder, such as \"maps/depth.tif\""));
    }
    if name.contains(char::is_control) {
        return Err(refusal(name, "it has a control character"));
    }
    if name.len() > 1024 || name.split('/').any(|step| step.len() > 255) {
        return Err(refusal(name, "the limits are 1,024 bytes in all and 255 between slashes"));
    }
    if matches!(top(name), TILES_FILE | REPORT_FILE | EARLIER_FOLDER | PARTIAL_FOLDER | REPLACED_FOLDER)
        || name.starts_with(PRIVATE_PREFIX)
    {
        return Err(refusal(name, TAKEN));
    }
    Ok(())
}

/// Like [`check_piece_name`], for the [label](crate::origins) of a piece.
pub(crate) fn check_label(label: &str) -> Result<()> {
    check_piece_name(crate::file_of(label))
}

/// Every folder above the files, each before those inside it.
pub(crate) fn folders_of(files: &[impl AsRef<str>]) -> BTreeSet<&str> {
    files.iter().map(AsRef::as_ref).flat_map(|file| file.match_indices('/').map(|(slash, _)| &file[..slash])).collect()
}

/// The files in which GIS programs cache a raster's overviews, mask and statistics. They would show them for any
/// later raster of that name. Likewise, the page of `ledgerline report` would pass for that of a later flood.
pub(crate) fn sidecars(file: &str) -> impl Iterator<Item = String> {
    let after_name = [".ovr", ".aux.xml", ".msk", ".msk.ovr", ".ovr.aux.xml", ".aux", ".vat.dbf", ".vat.cpg"];
    let raster = file.rsplit_once('.').filter(|(_, kind)| matches!(*kind, "tif" | "tiff" | "png" | "asc" | "nc"));
    let page = (file.rsplit('/').next() == Some("volume.json")).then(|| "report.html".to_owned());
    let caches = raster.into_iter().flat_map(move |(stem, _)| {
        after_name.map(|end| format!("{file}{end}")).into_iter().chain([format!("{stem}.aux"), format!("{stem}.rrd")])
    });
    caches.chain(page)
}

/// Whether a sidecar has nothing but what a GIS program worked out from its raster. A mask or a table is somebody's work,
/// and a name without the raster's ending may belong to another raster.
pub(crate) fn is_cache(sidecar: &str, raster: &str) -> bool {
    matches!(sidecar.strip_prefix(raster), Some(".ovr" | ".aux.xml" | ".ovr.aux.xml" | ".aux"))
}

const TAKEN: &str = "Ledgerline uses that name itself, so choose another";

fn top(name: &str) -> &str {
    name.split_once('/').map_or(name, |(top, _)| top)
}

fn refusal(name: &str, why: &'static str) -> Error {
    Error::Name { name: name.into(), what: "an output file", why }
}
