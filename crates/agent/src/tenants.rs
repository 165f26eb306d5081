//! Which run has the folder of a run's number.
//!
//! A registry that has lost its last submissions can give a number out again. The new run must not go on from the old one's
//! saves, and the registry that knows the old one may yet return. So those wait among the number's logs, until the admin removes them.
//!
//! A run's *mark* is a folder's name, which a power loss can't tear. These functions block.

use std::ffi::{OsStr, OsString};
use std::path::Path;
use std::{fs, io};

use ledgerline_api::packing::PackingList;
use ledgerline_files::{create_durably, remove_tree, sync};
use ledgerline_host::{folders, node_dir};
use ledgerline_registry::session::Claim;
use ledgerline_registry::{Removed, receipt};

use super::packing;

const MARK: &str = "run-";

/// The claims on this machine's files, each with its file's hash.
type Claims = Vec<([u8; 32], Claim)>;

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
        if is_anothers(&name, secret) {
            move_nodes(dir, &logs.join(&name))?;
            packing::remove_all_but_lists(logs);
            fs::remove_dir(dir.join(name))?;
        }
    }
    Ok(())
}

/// Deletes all that has this run's number, but for other runs' saves and packing lists.
pub(crate) fn remove(dir: &Path, logs: &Path, run: &Removed, claims: impl Fn() -> Claims) -> io::Result<()> {
    if dir.exists() {
        set_others_aside(dir, logs, &run.secret)?;
        remove_tree(dir)?;
    }
    let lists =
        packing::lists_in(logs).filter(|(_, list)| list.as_ref().is_ok_and(|it| is_anothers_list(it, run, &claims)));
    let others_lists = Vec::from_iter(lists.map(|(path, _)| path));
    for entry in fs::read_dir(logs)? {
        let entry = entry?;
        if !is_anothers(&entry.file_name(), &run.secret) && !others_lists.contains(&entry.path()) {
            fs::remove_file(entry.path()).or_else(|_| remove_tree(&entry.path()))?;
        }
    }
    // This fails if any are left.
    fs::remove_dir(logs)
}

/// A list of another end may still be this run's, from a history that the registry has lost.
fn is_anothers_list(list: &PackingList, run: &Removed, claims: impl Fn() -> Claims) -> bool {
    let is_listed = |file| list.parts.iter().chain(&list.early_parts).any(|part| part.hash == file);
    let is_anothers = |(file, claim): (_, Claim)| {
        claim.run == list.run && is_listed(file) && claim.receipt != receipt(&run.secret, &file)
    };
    list.ended != run.ended && claims().into_iter().any(is_anothers)
}

fn is_anothers(name: &OsStr, secret: &[u8; 32]) -> bool {
    name.to_string_lossy().starts_with(MARK) && name != mark(secret)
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
        let removed = |run| Removed { secret: [run; 32], ended: std::time::UNIX_EPOCH };
        let _ = remove(&dir, &logs, &removed(1), Vec::new);
        assert_eq!(Vec::from_iter(fs::read_dir(&logs).unwrap().map(|it| it.unwrap().file_name())), [mark(&[2; 32])]);
        remove(&dir, &logs, &removed(2), Vec::new).unwrap();
        assert!(!dir.exists() && !logs.exists());
    }
}
