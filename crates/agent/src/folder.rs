//! Making sure that `--dir` is this agent's, before anything in it is changed.

use std::fs;
use std::path::Path;

use anyhow::{Result, bail};
use ledgerline_files::{about, if_present, sync};
use ledgerline_registry::machine_id;

/// It shows that the folder is an agent's, and has its machine's name.
const MARK: &str = "ledgerline-agent";
pub const STORE: &str = "files";
pub const REGISTRY: &str = "registry";
pub const CONFIRMED: &str = "confirmed";
pub const REVOKED: &str = "revoked";
pub const TRUSTED: &str = "trusted";
pub const ENVIRONMENTS: &str = "environments";
/// Releases up to 0.4.0 left no mark, but always the first of these.
const OLDER_MARKS: [&str; 2] = ["files/v1", "registry/raft.log"];

/// Refuses a folder with somebody else's files, since an agent deletes what looks like its own. It blocks.
pub fn check_files(dir: &Path) -> Result<()> {
    let Some(entries) = if_present(fs::read_dir(dir)).map_err(about(dir))? else { return Ok(()) };
    let names = entries.map(|entry| Ok(entry?.file_name())).collect::<std::io::Result<Vec<_>>>().map_err(about(dir))?;
    let is_marked = names.iter().any(|name| name == MARK) || OLDER_MARKS.iter().any(|mark| dir.join(mark).exists());
    if let Some(other) = names.iter().filter(|name| !is_marked && *name != "lost+found").min() {
        bail!(
            "{} holds other files, such as {other:?}, and is no agent's folder. An agent deletes files in its --dir: \
             name a new or empty folder",
            dir.display()
        );
    }
    Ok(())
}

/// Refuses a folder with another machine's registry. A copy must not vote as its original does, and a renamed machine
/// can't just give up its vote, which the majority may need. It blocks.
pub fn check_name(dir: &Path, name: &str) -> Result<()> {
    if ledgerline_raft::owner(&dir.join(REGISTRY)).is_some_and(|owner| owner != machine_id(name)) {
        let former = fs::read_to_string(dir.join(MARK)).ok().filter(|former| !former.is_empty());
        bail!(
            "{} has the registry of a machine that is not called {name}. If this is that machine, start it with --name {}. \
             If the folder is a copy of another machine's, empty it",
            dir.display(),
            former.as_deref().map_or("and its former name", str::trim)
        );
    }
    Ok(())
}

/// Marks a folder that was emptied under its agent, if it holds only what that agent may have written since. It blocks.
pub fn mark_again(dir: &Path, name: &str) {
    let own = [
        STORE,
        REGISTRY,
        ENVIRONMENTS,
        "runs",
        "logs",
        "probe",
        "cluster",
        "cluster.new",
        CONFIRMED,
        REVOKED,
        "revoked.new",
        TRUSTED,
    ];
    let is_own =
        |entry: std::io::Result<fs::DirEntry>| entry.is_ok_and(|it| own.iter().any(|own| it.file_name() == *own));
    if fs::read_dir(dir).is_ok_and(|mut entries| entries.all(is_own)) {
        let _ = mark(dir, name);
    }
}

/// Marks a folder that has passed both checks. It blocks.
pub fn mark(dir: &Path, name: &str) -> std::io::Result<()> {
    let (path, line) = (dir.join(MARK), format!("{name}\n"));
    if fs::read_to_string(&path).is_ok_and(|marked| marked == line) {
        return Ok(());
    }
    fs::write(&path, line).and_then(|()| sync(&path)).and_then(|()| sync(dir)).map_err(about(&path))
}
