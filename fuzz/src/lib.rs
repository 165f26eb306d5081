//! What the fuzz targets share.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use ledgerline::Flow;
use ledgerline_flood::Model;
use ledgerline_flood_io::Scenario;
use ledgerline_wire::frame;
use serde::Serialize;
use serde::de::DeserializeOwned;

const FRAME_LIMIT: usize = 1 << 30;

/// A path in a folder that lasts as long as the process, for the parsers that take files.
pub fn scratch(name: &str) -> PathBuf {
    static FOLDER: LazyLock<tempfile::TempDir> = LazyLock::new(|| tempfile::tempdir().unwrap());
    FOLDER.path().join(name)
}

/// Writes `bytes` to a scratch file.
pub fn file_of(name: &str, bytes: &[u8]) -> impl AsRef<Path> + Sync + use<> {
    let path = scratch(name);
    std::fs::write(&path, bytes).unwrap();
    path
}

/// Reads `bytes` as a frame, and as a frame's body. One that is accepted must end where its header says, and survive a
/// round trip. Returns the body's message.
pub fn framed<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let header = |body: usize| [&[frame::VERSION][..], &(body as u32).to_le_bytes()].concat();
    let read = |bytes: &[u8]| {
        let mut rest = bytes;
        let message: T = frame::read(&mut rest, FRAME_LIMIT).ok()?;
        assert!(bytes.starts_with(&header(bytes.len() - rest.len() - frame::HEADER_BYTES)));
        let encoded = frame::encode(&message).unwrap();
        assert_eq!(frame::encode(&frame::read::<T>(&mut &encoded[..], FRAME_LIMIT).unwrap()).unwrap(), encoded);
        Some(message)
    };
    read(bytes);
    read(&[&header(bytes.len()), bytes].concat())
}

/// Opens the scenario that has this text, and solves it if that is quick. Either may fail, but not panic or hang.
pub fn flood(text: &[u8]) -> Option<Scenario> {
    let scenario = Scenario::open(file_of("s.toml", text).as_ref()).ok()?;
    let is_quick = |it: &Scenario| {
        let (grid, from_s) = (it.terrain.grid(), it.continue_from.as_ref().map_or(0.0, |state| state.time_s()));
        let step_s = it.solver.max_dt_s.unwrap_or(1.0).min(grid.cell_m() / 10.0).min(it.output_every_s);
        grid.rows * grid.cols <= 1024 && it.duration_s - from_s <= 40.0 * step_s && it.snapshots_s.len() <= 4
    };
    let members = || scenario.members.iter().map(|member| &member.scenario);
    if is_quick(&scenario) && members().count() <= 2 && members().all(is_quick) {
        let mut flow = Flow::sequential(None::<&Path>);
        let outcome = Model::new(scenario.clone()).and_then(|model| ledgerline_flood::solve(&mut flow, model));
        drop(flow.close(outcome));
    }
    Some(scenario)
}
