//! Which run has the folder of a run's number.
//!
//! A registry that has lost its last submissions can give a number out again. The new run must not go on from the old one's
//! saves, and the registry that knows the old one may yet return. So those wait among the number's logs, until it is removed.
//!
//! A run's *mark* is a folder's name, which a power loss can't tear. These functions block.

use std::ffi::OsString;
use std::path::Path;
use std::{fs, io};

use ledgerline_files::{create_durably, sync};
use ledgerline_host::{folders, node_dir};

use super::packing;

const MARK: &str = "run-";

fn mark(secret: &[u8; 32]) -> OsString {
    format!("{MARK}{}", &blake3::hash(secret).to_hex()[..32]).into()
}

/// Makes `dir` the folder of the run with this secret.
pub(crate) fn claim(dir: &Path, logs: &Path, secret: &[u8; 32]) -> io::Result<()> {
    set_others_aside(dir, logs, secret)?;
    create_durably(&dir.join(mark(secret)))?;
    move_nodes(&logs.join(mark(secret)), dir)
}

/// Clears `dir` of any run but the one with this secret.
pub(crate) fn set_others_aside(dir: &Path, logs: &Path, secret: &[u8; 32]) -> io::Result<()> {
    for entry in fs::read_dir(dir)? {
        let name = entry?.file_name();
        if name.to_string_lossy().starts_with(MARK) && name != mark(secret) {
            move_nodes(dir, &logs.join(&name))?;
            packing::remove_all_but_lists(logs);
            fs::remove_dir(dir.join(name))?;
        }
    }
    Ok(())
}

fn move_nodes(from: &Path, to: &Path) -> io::Result<()> {
    folders(from).into_iter().try_for_each(|node| {
        create_durably(to)?;
        fs::rename(node_dir(from, node), node_dir(to, node))?;
        sync(to).and_then(|()| sync(from))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_runs_saves_outlast_another_run_of_its_number() {
        let disk = tempfile::tempdir().unwrap();
        let [dir, logs] = ["run", "logs"].map(|name| disk.path().join(name));
        let save = node_dir(&dir, 0).join("save");
        fs::create_dir(&dir).unwrap();
        for run in [1, 2] {
            claim(&dir, &logs, &[run; 32]).unwrap();
            fs::create_dir(node_dir(&dir, 0)).and_then(|()| fs::write(&save, [run])).unwrap();
        }
        for run in [1, 1, 2] {
            claim(&dir, &logs, &[run; 32]).unwrap();
            assert_eq!(fs::read(&save).unwrap(), [run]);
        }
    }
}
